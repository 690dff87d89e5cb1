"""The box of the defaults and the live box each pass at a limit, and fail just beyond it."""

import numpy as np
import pytest

from cellvpp.audit.network.box import Box
from cellvpp.audit.network.default_box import iterate_planning_cases
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.equipment import Supplies
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import DE_ENERGISED_W, NO_GENERATION_W
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from tests.audit.network.support import (
    NetworkHarness,
    build_inductive_street,
    build_regulated_street,
    build_street,
    build_three_phase_cell,
    compute_export_w,
)
from tests.audit.three_phase import convert_to_three_phase
from tests.envelopes.model_support import build_single_cell


def start_harness(grid, load_w=0, **options):
    harness = NetworkHarness(grid, **options)
    harness.load_w[:] = load_w
    harness.run_for(1)
    return harness


def check_defaults(grid, export_w, import_w=0, **planning):
    harness = start_harness(grid, **planning)
    harness.state.default_w[0], harness.state.default_w[1] = export_w, import_w
    return [detail for detail in harness.issue_limits(export_w) if "stored defaults" in detail]


@pytest.mark.parametrize("excess_pu", [0, 0.0003])
def test_defaults_must_hold_at_the_planning_bounds_of_load_and_source(excess_pu):
    export_w = compute_export_w(1.10 + excess_pu, source_pu=1.055)
    import_w = -compute_export_w(0.94 - excess_pu, source_pu=1.045) - 8900

    assert len(check_defaults(build_street(), export_w)) == bool(excess_pu)
    assert len(check_defaults(build_street(), 0, import_w)) == bool(excess_pu)


@pytest.mark.parametrize(("import_w", "is_safe"), [(450, True), (600, False)])
def test_devices_may_add_only_their_allowance_where_load_alone_is_outside(import_w, is_safe):
    assert (not check_defaults(build_street(), 0, import_w, load_kw=30)) == is_safe


def test_load_alone_excuses_no_other_bus_of_its_cell():
    grid = build_single_cell([-1, 0, 0], [0, 1.5e-5, 5e-6], home_bus=[1, 2])

    assert check_defaults(grid, 0) == []
    (detail,) = check_defaults(grid, 0, [0, 12_000])
    assert "0.9026 pu (load alone: 0.9709)" in detail


@pytest.mark.parametrize(("export_w", "is_safe"), [(-400, True), (0, False)])
def test_solar_that_only_covers_its_own_home_is_device_power(export_w, is_safe):
    assert (not check_defaults(build_street(10, source_pu=1.105), export_w)) == is_safe


def test_default_is_checked_even_if_it_falls_before_its_check():
    harness = start_harness(build_street())
    running_check = harness.boxes.end_round(harness.time_s)
    for export_w in (compute_export_w(1.099), 0):  # unsafe only at the highest planned source
        harness.state.default_w[0] = export_w
        harness.boxes.end_round(harness.time_s)
    list(running_check)

    assert ["stored defaults" in failure.detail for failure in harness.failures] == [True]


def test_leases_without_measured_state_are_checked_like_defaults():
    export_w = compute_export_w(1.099)

    assert start_harness(build_street()).issue_limits(export_w) == []
    assert start_harness(build_street(), measured_state=False).issue_limits(export_w)


def test_leases_without_measured_state_need_no_room_for_solar_power_at_night():
    harness = start_harness(build_street(), measured_state=False)
    harness.clear_sky_w[:] = 0

    assert harness.issue_limits(compute_export_w(1.099)) == []


def test_import_case_draws_exactly_the_load_bound_of_each_cell_and_of_the_feeder():
    grid, planning = open_grid(GridSpec(homes=600, cells=3, feeders=1)).build(range(1)), Planning()
    network, box = NetworkHarness(grid).network, Box.from_ratings(grid, np.zeros((2, 600), "i4"))

    _, conditions, _ = next(iterate_planning_cases(network.get_feeder(0), network.limits, box))

    for load_w in np.split(conditions.load_w, grid.lv.connection_start[1:-1]):
        bounds_w = planning.compute_load_bound_w(1 + np.arange(len(load_w)))
        assert np.sort(load_w)[::-1].cumsum() == pytest.approx(bounds_w, rel=1e-5)
    feeder_w = conditions.load_w.sum() - conditions.load_alone.terminal_va.real.sum()
    assert feeder_w == pytest.approx(planning.compute_load_bound_w(600), rel=1e-5)


@pytest.mark.parametrize("excess_pu", [0, 0.0003])
def test_unused_limits_must_hold_at_the_true_load(excess_pu):
    export_w, import_w = compute_export_w(1.10 + excess_pu), -compute_export_w(0.94 - excess_pu)

    for limits_w in ((export_w, 0), (0, import_w - 7000)):
        details = start_harness(build_street(), load_w=7000).issue_limits(*limits_w)
        assert ["held envelopes" in detail for detail in details] == [True] * bool(excess_pu)


def test_box_ends_at_the_clear_sky_power():
    harness = start_harness(build_street())
    harness.clear_sky_w[:] = compute_export_w(1.10)

    assert harness.issue_limits(30_000) == []


@pytest.mark.parametrize(
    ("polled_homes", "age_s", "is_safe"),
    [([], 11, True), ([], 13, False), ([0], 171, True), ([0], 173, False)],
)
def test_growth_may_rest_only_on_a_recent_reading(polled_homes, age_s, is_safe):
    harness = start_harness(build_street(polled_homes=polled_homes), load_w=10_000)
    harness.load_w += 1000
    harness.run_for(age_s)

    assert (not harness.issue_limits(0, -compute_export_w(0.94) - 10_000)) == is_safe


@pytest.mark.parametrize(
    ("status", "reported_w", "is_safe"),
    [(OFFLINE, 10_000, True), (OFFLINE, 10_100, False), (LEASED, 10_000, False)],
)
def test_box_must_hold_at_the_load_last_reported(status, reported_w, is_safe):
    harness = start_harness(build_street(), load_w=reported_w)
    harness.status, harness.load_w[:] = status, 13_000
    harness.run_for(20)

    assert (not harness.issue_limits(0, -compute_export_w(0.94) - 10_000)) == is_safe


def test_exceeded_limit_fails_only_the_growth_that_worsens_it():
    harness = start_harness(build_street(), load_w=10_000)
    import_w = -compute_export_w(0.94) - 10_000
    harness.issue_limits(0, import_w)
    harness.load_w += 3000
    harness.run_for(20)

    assert harness.issue_limits(5000, import_w) == []
    assert len(harness.issue_limits(5000, import_w + 20)) == 1


@pytest.mark.parametrize(("voltage_pu", "is_safe"), [(1.109, True), (1.111, False)])
def test_wrong_records_are_allowed_a_hundredth_on_the_true_network(voltage_pu, is_safe):
    grid = build_street()
    records = grid._replace(lv=grid.lv._replace(resistance_pu=grid.lv.resistance_pu / 2))

    details = start_harness(grid, records=records).issue_limits(compute_export_w(voltage_pu))

    assert (not details) == is_safe


@pytest.mark.parametrize(
    ("band_end_pu", "min_tap", "voltage_pu", "is_safe"),
    [
        (1.04, -16, 1.109, True),
        (1.04, -16, 1.111, False),
        (1.06, -16, 1.101, False),  # the regulator is inside its band
        (1.04, 0, 1.101, False),  # it has no tap left
    ],
)
def test_only_a_tap_that_is_about_to_move_is_allowed_a_hundredth(
    band_end_pu, min_tap, voltage_pu, is_safe
):
    harness = start_harness(build_regulated_street(band_end_pu, min_tap))

    assert (not harness.issue_limits(compute_export_w(voltage_pu))) == is_safe


@pytest.mark.parametrize(("voltage_pu", "is_safe"), [(1.1, True), (1.1003, False)])
def test_no_allowance_applies_with_load_alone_just_inside_the_limit(voltage_pu, is_safe):
    harness = start_harness(build_street(source_pu=1.099))

    details = harness.issue_limits(compute_export_w(voltage_pu, source_pu=1.099))

    assert all("held envelopes" not in detail for detail in details) == is_safe


@pytest.mark.parametrize("load_w", [85_000, 91_000, 91_800, 95_000])
def test_zero_import_near_a_voltage_collapse_is_no_worse_than_load_alone(load_w):
    harness = NetworkHarness(build_street())
    harness.load_w[:] = load_w
    harness.run_for(1)
    harness.boxes.request_full_check()

    assert harness.issue_limits(0) == []


def build_curve_cell(source_pu):
    """Return `build_three_phase_cell` with 10 kVA of solar at each home."""
    grid = build_three_phase_cell(source_pu)
    homes = grid.homes._replace(solar_w=np.full(3, 10_000, np.int32), battery_w=np.zeros(3, "i4"))
    return grid._replace(homes=homes)


@pytest.mark.parametrize(
    ("has_curve", "export_w", "is_safe"),
    [(False, 12_000, False), (True, 12_000, True), (True, 18_000, False)],
)
def test_settled_curve_relieves_the_upper_limit(has_curve, export_w, is_safe):
    grid = build_single_cell([-1], [5e-6 + 3e-6j], [0])
    homes = grid.homes._replace(solar_w=np.int32([20_000]), battery_w=np.int32([0]))
    grid = grid._replace(homes=homes, source_voltage_pu=np.float32([1.06]))

    details = start_harness(grid, has_curve=[has_curve]).issue_limits(export_w)

    assert all("held envelopes" not in detail for detail in details) == is_safe


@pytest.mark.parametrize("has_curve", [False, True])
def test_limits_may_add_nothing_to_a_settled_curve_that_breaks_another_phase(has_curve):
    harness = start_harness(build_curve_cell(1.098), has_curve=[has_curve, False, False])

    details = harness.issue_limits([0, 100, 100])

    assert any("held envelopes" in detail for detail in details) == has_curve


@pytest.mark.parametrize(
    ("export_w", "is_safe"), [(DE_ENERGISED_W, True), (NO_GENERATION_W, False)]
)
def test_energising_an_unsafe_curve_is_growth(export_w, is_safe):
    harness = start_harness(build_curve_cell(1.098), has_curve=[True, False, False])
    harness.state.default_w[0] = DE_ENERGISED_W
    harness.boxes.request_full_check()
    harness.issue_limits(DE_ENERGISED_W)

    details = harness.issue_limits([export_w, 0, 0])

    assert all("held envelopes" not in detail for detail in details) == is_safe


def test_power_above_an_envelope_absorbs_nothing_for_its_neighbours():
    harness = NetworkHarness(build_inductive_street(2), noncompliant_homes=[0])
    harness.command_absorption([500, 0])
    harness.device_w[0] = compute_export_w(1.095)
    harness.run_for(20)

    assert any("held envelopes" in detail for detail in harness.issue_limits([0, 4000]))


@pytest.mark.parametrize("has_lapsed", [True, False])
def test_limit_keeps_its_absorption_only_if_it_has_lapsed_with_it(has_lapsed):
    harness, export_w = start_harness(build_inductive_street(2)), compute_export_w(1.11)
    harness.command_absorption(500)
    assert harness.issue_limits([export_w, 0]) == []
    harness.command_absorption(0)
    harness.state.is_leased[0] = not has_lapsed

    assert (harness.issue_limits([0, 100]) == []) == has_lapsed


def test_box_includes_two_phases_that_stop_exporting():
    grid = build_three_phase_cell(source_pu=1.07)
    harness = start_harness(grid)
    harness.device_w[:] = 10_000

    assert harness.run_for(1) == []
    (detail,) = harness.issue_limits(10_000)
    assert "is at 1.106" in detail


@pytest.mark.parametrize("phase", range(3))
def test_one_round_checks_the_mixed_corners_of_every_phase(phase):
    is_own = np.arange(3) == phase
    for source_pu, is_exporting in ((1.075, is_own), (0.97, ~is_own)):
        harness = start_harness(build_three_phase_cell(source_pu), load_kw=0.1)

        assert harness.issue_limits(5000 * is_exporting) == []
        assert len(harness.issue_limits(5000 * is_exporting, 5000 * ~is_exporting)) == 1


def test_corners_bound_random_points_of_a_three_phase_box():
    generator = np.random.default_rng(3)
    balanced = open_grid(GridSpec(homes=90, cells=1, feeders=1)).build(range(1))
    grid = convert_to_three_phase(balanced, np.resize(np.uint8([1, 2, 4]), 90))
    grid.homes.battery_w[:] = 2000
    harness = start_harness(grid)
    harness.issue_limits(2000, 2000)

    lowest_pu, highest_pu = harness.boxes.live_box.voltages.compute_overall_pu()
    for _ in range(20):
        active_w = generator.choice(np.float32([-2000, 2000]), 90)
        point = Injections(active_w, 0 * active_w, grid.source_voltage_pu, (0.0, 0.0))
        point_pu = PowerFlow(grid).solve_feeders(point, range(1)).extremes_pu
        assert lowest_pu < point_pu.min() < point_pu.max() < highest_pu


def test_corners_split_single_phase_cells_by_the_phase_of_their_transformer():
    balanced = open_grid(GridSpec(homes=30, cells=3, feeders=1)).build(range(1))
    grid = convert_to_three_phase(balanced, np.ones(30, np.uint8))
    shifts_deg = np.float32([0, 60, 120])  # A, B reversed, and C
    grid = grid._replace(supplies=grid.supplies._replace(shift_a_deg=shifts_deg))

    box = Box.from_ratings(grid, np.zeros((2, 30), np.int32))

    assert (box.home_bit == np.repeat([1, 2, 4], np.diff(grid.lv.connection_start))).all()
    assert len(box.list_corners()) == 8


@pytest.mark.parametrize("shifts_deg", [(30, 30, 30), (-30, -30, -30), (0, -60, 0), (120, 60, 0)])
def test_corners_split_shifted_phases_and_the_halves_of_a_centre_tapped_winding(shifts_deg):
    grid = build_single_cell([-1], [2e-6 * np.eye(3)], [0, 0], 1e9, [1, 2])
    grid = grid._replace(supplies=Supplies(*np.float32([0, *shifts_deg])[:, None]))

    assert len(Box.from_ratings(grid, np.zeros((2, 2), np.int32)).list_corners()) == 4


def test_opposed_phases_overload_a_neutral_at_safe_voltages():
    grid = build_three_phase_cell()
    harness = start_harness(grid._replace(lv=grid.lv._replace(neutral_rating_va=np.float32([5e3]))))

    assert harness.issue_limits(3500) == []
    (detail,) = harness.issue_limits(3500, 3500)
    assert detail.startswith("the neutral of branch 0 of cell 0 is at 1")


def test_reserve_cases_add_the_whole_change_bound_and_are_no_violation():
    harness = start_harness(build_street(), load_w=10_000)
    import_w = -compute_export_w(0.94) - 10_000

    assert harness.issue_limits(0, import_w) == []
    boxes = harness.boxes
    for voltages, drawn_w in ((boxes.step_voltages, 0), (boxes.coincidence_voltages, import_w)):
        lowest_pu, highest_pu = voltages.compute_overall_pu()
        assert compute_export_w(lowest_pu, 1.045) == pytest.approx(-22_200 - drawn_w, rel=2e-3)
        assert highest_pu == pytest.approx(1.055)
