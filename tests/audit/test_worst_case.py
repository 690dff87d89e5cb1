import numpy as np
import pytest

from cellvpp.arrays import EXPORT, IMPORT, SOLAR
from cellvpp.audit import power_flow
from cellvpp.audit.change_bound import LoadHistory
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.recent_state import RecentState
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.audit.voltage import TOLERANCE_PU, VoltageChecker
from cellvpp.audit.worst_case.checker import WorstCaseChecker
from cellvpp.audit.worst_case.corners import Corners
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.fleet.shard import derive_network_limits
from tests.audit.three_phase import convert_to_three_phase
from tests.envelopes.cable import prepare_cable
from tests.envelopes.model_support import build_single_cell


def test_mixed_corners_are_worse_than_all_export_and_bound_random_points():
    generator = np.random.default_rng(3)
    balanced = open_grid(GridSpec(homes=90, cells=1, feeders=1)).build(range(1))
    grid = convert_to_three_phase(balanced, np.resize(np.uint8([1, 2, 4]), 90))
    limits, held_w = derive_network_limits(grid, Planning()), np.full((2, 90), 2000, np.int32)

    def solve_extremes(injections):
        return PowerFlow(grid).solve_feeders(injections, range(1)).extremes_pu

    corners_pu = np.array(
        [solve_extremes(item) for item in Corners(grid, limits).iterate_injections(held_w)]
    )

    assert corners_pu.max() > corners_pu[:2].max() + 0.01
    assert corners_pu.min() < corners_pu[:2].min() - 0.01
    for _ in range(20):
        active_w = np.float32(np.where(generator.random(90) < 0.5, held_w[EXPORT], -held_w[IMPORT]))
        point_pu = solve_extremes(
            Injections(active_w, 0 * active_w, grid.source_voltage_pu, (0.0, 0.0))
        )
        assert corners_pu.min() < point_pu.min() < point_pu.max() < corners_pu.max()


def test_import_corner_draws_exactly_the_load_bound_of_each_cell_and_of_the_feeder():
    grid, planning = open_grid(GridSpec(homes=600, cells=3, feeders=1)).build(range(1)), Planning()
    corners = Corners(grid, derive_network_limits(grid, planning))

    _, corner = corners.iterate_injections(np.zeros((2, 600), np.int32))

    for load_w in np.split(-corner.active_w, grid.lv.connection_start[1:-1]):
        bounds_w = planning.compute_load_bound_w(1 + np.arange(len(load_w)))
        assert np.sort(load_w)[::-1].cumsum() == pytest.approx(bounds_w, rel=1e-5)
    feeder_w = -corner.active_w.sum() - corner.terminal_va.real.sum()
    assert feeder_w == pytest.approx(planning.compute_load_bound_w(600), rel=1e-5)


def test_undervoltage_from_load_alone_is_excused_only_if_no_envelope_worsens_it():
    grid = open_grid(GridSpec(homes=90, cells=1, feeders=1)).build(range(1))
    limits = derive_network_limits(grid, Planning(load_kw=5))
    corners = Corners(grid, limits)
    checker, counts = VoltageChecker(grid, limits, corners.iterate_load_only_pu), []

    for limit_w in (0, 20):
        _, corner = corners.iterate_injections(np.full((2, 90), limit_w, np.int32))
        solution = PowerFlow(grid, TOLERANCE_PU).solve_feeders(corner, range(1))
        counts.append(checker.check_feeders(solution, range(1), corner.source_pu)[0])

    assert (counts, checker.exempt_count) == ([0, 1], 1)


def test_undervoltage_from_load_alone_excuses_no_other_bus_of_its_cell():
    grid = build_single_cell([-1, 0, 0], [0, 1.5e-5, 5e-6], home_bus=[1, 2])
    limits = derive_network_limits(grid, Planning())
    corners = Corners(grid, limits)
    checker = VoltageChecker(grid, limits, corners.iterate_load_only_pu)

    _, corner = corners.iterate_injections(np.int32([[0, 0], [0, 12_000]]))
    solution = PowerFlow(grid, TOLERANCE_PU).solve_feeders(corner, range(1))

    _, weak_pu, importing_pu = np.abs(solution.lv.voltage_pu)
    assert weak_pu < importing_pu < limits.voltage_min_pu
    assert checker.check_feeders(solution, range(1), corner.source_pu)[0] == 1


def test_import_corner_has_the_recent_load_the_drift_and_one_step_per_feeder():
    grid = open_grid(GridSpec(homes=600, cells=3, feeders=1)).build(range(1))
    corners = Corners(grid, derive_network_limits(grid, Planning(), Timing()))
    corners.set_state(RecentState(np.full(600, 500, np.int32)))

    _, corner = corners.iterate_injections(np.zeros((2, 600), np.int32))

    assert -corner.active_w.sum() == pytest.approx(600 * 700 + 3 * 12_000)
    assert corner.terminal_va.real.sum() == pytest.approx(2 * 12_000)


def create_checker(grid, planning, load_w, response_terms=None, applied_w=0):
    """Return a `WorstCaseChecker`, the powers that it observes, and the list of its findings."""
    powers, findings = HomePowers(load_w, *np.zeros((5, 3, len(load_w)), np.int32)), []
    checker = WorstCaseChecker(
        grid,
        derive_network_limits(grid, planning, Timing()),
        powers,
        ControllerState(None, *np.full((5, 2, len(load_w)), applied_w, np.int32)),
        response_terms,
        lambda kind, count, detail: findings.extend([detail] * count),
    )
    return checker, powers, findings


@pytest.mark.parametrize("import_limit_w", [0, 20])
def test_overlapping_checks_compare_each_corner_with_its_own_load(import_limit_w, monkeypatch):
    monkeypatch.setattr(power_flow, "_BUSES_PER_SLICE", 1)
    grid = open_grid(GridSpec(homes=180, cells=2, feeders=2)).build(range(2))
    checker, powers, findings = create_checker(grid, Planning(load_kw=9), np.int32([5000] * 180))
    held_w = np.int32([[0] * 180, [import_limit_w] * 180])
    checker.observe_powers(0.0)
    first_task = checker.enqueue_check(held_w)
    for _ in range(3):  # up to the second feeder of the import corner
        next(first_task)

    powers.load_w[:] = 4000
    checker.observe_powers(1.0)
    list(checker.enqueue_check(held_w) or ())
    list(first_task)

    assert checker.network.voltages.minimum_pu.max() < 0.94
    assert bool(findings) == bool(import_limit_w)


@pytest.mark.parametrize("resistance_pu", [2.5e-5, 2.65e-5, 2.7e-5])
def test_zero_limits_near_a_voltage_collapse_are_no_worse_than_load_alone(resistance_pu):
    grid = build_single_cell([-1, 0], [0, resistance_pu], home_bus=[1])
    checker, _, findings = create_checker(grid, Planning(), np.int32([500]))
    for _ in range(8):  # each warm start converges further
        list(checker.enqueue_check(np.zeros((2, 1), np.int32)))
    assert checker.network.voltages.minimum_pu[0] < 0.75 and not findings


@pytest.mark.parametrize(
    ("limit_w", "var_per_kw", "stop_mpu", "is_safe"),
    [
        (700, 600, 1085, True),
        (1200, 600, 1085, False),  # too high before homes respond to two phases that stop
        (700, 600, 1200, False),  # no response ends that together with the change bound
    ],
)
def test_corners_of_credit_cover_a_lapse_and_the_response(
    limit_w, var_per_kw, stop_mpu, is_safe, tmp_path
):
    spec, planning = prepare_cable(tmp_path)
    terms = np.int32([[stop_mpu - 5], [stop_mpu], [var_per_kw]]).repeat(75, axis=1)
    grid, load_w = open_grid(spec).build(range(1)), np.full(75, 300, np.int32)
    checker, powers, findings = create_checker(grid, planning, load_w, terms, limit_w)
    powers.maximum_w[SOLAR] = 5000
    checker.observe_powers(0.0)
    list(checker.enqueue_check(np.int32([[limit_w] * 75, [0] * 75])))
    assert (not findings) == is_safe, findings


@pytest.mark.parametrize(("step_w", "exit_count"), [(12_000, 0), (20_000, 1), (200_000, 3)])
def test_exits_from_the_change_bound_are_counted_by_cell(step_w, exit_count):
    grid = open_grid(GridSpec(homes=600, cells=3, feeders=1)).build(range(1))
    load_w = np.full(600, 500, np.int32)
    history = LoadHistory(grid, derive_network_limits(grid, Planning(), Timing()).change, load_w)
    history.observe_load(0.0)
    load_w[0] += step_w
    history.observe_load(100.0)
    assert (history.exit_count, history.window_count) == (exit_count, 3)
    assert history.get_least_load_w().max() == 500
