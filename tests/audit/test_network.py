"""Excursions, overloads and divergence, under a head that never reacts to them."""

from functools import partial

import numpy as np
import pytest

from cellvpp.audit.excursions import ExcursionChecker
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.ratings import RatingChecker
from cellvpp.audit.records import CellSummary, Violation
from cellvpp.audit.worst_case.corners import Corners
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import SourceVoltage
from cellvpp.simulator.fleet.shard import derive_network_limits
from tests.envelopes.model_support import build_single_cell
from tests.simulator.fleet.scripted_head import ScriptedHead

NOON_S, EVENING_S = 12 * 3600, 20 * 3600


def play_source_steps(step_pu, periods_s, **settings):
    events = [
        SourceVoltage(at_s=start_s, duration_s=end_s - start_s, feeders=2, step_pu=step_pu)
        for start_s, end_s in periods_s
    ]
    head = ScriptedHead(*events, duration_s=92, **settings)
    head.run_for(92)
    (summary,) = head.list_records(CellSummary)
    return summary.longest_voltage_excursion_s, head.list_records(Violation)


def build_three_phase_cell():
    """Return one home on each phase, at the end of one branch with a resistive neutral."""
    return build_single_cell([-1], [2e-6 * (np.eye(3) + 1)], [0, 0, 0], 10_000, [1, 2, 4])


def solve_cell(grid, active_w, source_pu=1.0):
    active_w = np.float32(active_w)
    injections = Injections(active_w, 0 * active_w, np.float32([source_pu]), (0.0, 0.0))
    return PowerFlow(grid).solve_feeders(injections, range(1)), injections


@pytest.mark.parametrize(
    ("step_pu", "start_time_s", "cell_count"), [(0.06, NOON_S, 6), (-0.15, EVENING_S, 1)]
)
def test_relievable_excursion_is_one_violation_per_cell_after_30_s(
    step_pu, start_time_s, cell_count
):
    longest_s, violations = play_source_steps(step_pu, [(1, 41)], start_time_s=start_time_s)

    assert longest_s == pytest.approx(40, abs=0.5)
    (violation,) = violations
    assert (violation.kind, violation.count) == ("voltage", cell_count)
    assert 31 < violation.time_s <= 32


def test_separate_excursions_of_under_30_s_are_timed_and_allowed():
    longest_s, violations = play_source_steps(0.06, [(1, 28), (60, 85)])

    assert (longest_s, violations) == (pytest.approx(27, abs=0.5), [])


def test_oscillation_is_one_excursion():
    longest_s, violations = play_source_steps(0.06, [(1, 15), (16, 30), (55, 69)])

    assert longest_s == pytest.approx(42, abs=0.5)
    (violation,) = violations
    assert 57 < violation.time_s <= 58


def test_excursion_with_every_limit_at_zero_is_timed_and_allowed():
    planning = Planning(default_export_kw=0, default_import_kw=0)

    longest_s, violations = play_source_steps(0.08, [(1, 41)], planning=planning)

    assert (longest_s, violations) == (pytest.approx(40, abs=0.5), [])


def test_overvoltage_from_import_on_another_phase_is_relievable():
    grid = build_three_phase_cell()
    limits = derive_network_limits(grid, Planning())
    state = solve_cell(grid, [-10_000, 0, 0], source_pu=1.095)

    for load_w, expected in ((0, [0, 1]), (10_000, [0, 0])):
        checker = ExcursionChecker(grid, limits, np.int32([load_w, 0, 0]), partial(np.minimum, 0))
        assert [checker.check_feeders(*state, range(1), at_s)[0] for at_s in (0, 31)] == expected


@pytest.mark.parametrize(
    ("side", "bus", "expected"),
    [
        ("mv", 0, "branch 0 of feeder 0"),
        ("lv", 0, "branch 0 of cell 0"),
        ("lv", 1, "branch 1 of cell 0"),
    ],
)
def test_underrated_branch_is_overloaded_in_the_step_and_in_the_worst_case(side, bus, expected):
    head = ScriptedHead()
    getattr(head.fleet.simulations[0].grid, side).rating_va[bus] = 1000
    head.renew_leases(extra_w=1)
    head.run_for(1)

    violations = head.list_records(Violation)
    assert {(item.kind, expected in item.detail) for item in violations} == {("overload", True)}
    assert {item.detail.startswith("worst case") for item in violations} == {False, True}


def test_neutral_is_overloaded_by_opposed_phases_unless_load_alone_does_as_much():
    grid = build_three_phase_cell()
    checker = RatingChecker(grid.lv._replace(neutral_rating_va=grid.lv.rating_va), "cell {}".format)
    opposed_pu, aligned_pu = (
        solve_cell(grid, [first_w, 7000, 7000])[0].lv.current_pu for first_w in (-7000, 7000)
    )

    count, detail = checker.evaluate_trees(opposed_pu, range(1), lambda: 0 * opposed_pu)

    assert (count, detail[:42]) == (1, "the neutral of branch 0 of cell 0 is at 14")
    assert checker.evaluate_trees(aligned_pu, range(1), lambda: 0 * aligned_pu)[0] == 0
    assert checker.evaluate_trees(opposed_pu, range(1), lambda: opposed_pu)[0] == 0


def test_large_shard_is_checked_in_every_corner_of_one_round(monkeypatch):
    head = ScriptedHead(grid=GridSpec(homes=2400, cells=12, feeders=1, phases=3))
    solve_corner, corner_counts = Corners.solve_corner, []

    def record_corner(corners, *arguments):
        corner_counts.append(corners.count)
        return solve_corner(corners, *arguments)

    monkeypatch.setattr(Corners, "solve_corner", record_corner)
    head.poll_homes()
    frame = head.create_envelopes()
    frame.export_limit_w[:] = frame.import_limit_w[:] = 8000  # unsafe in every corner
    head.send_frame(frame, wait_s=1)

    assert len(corner_counts) == corner_counts[0] > 16


def test_envelopes_that_allow_a_voltage_collapse_are_a_violation():
    head = ScriptedHead(duration_s=4)
    head.poll_homes()
    frame = head.create_envelopes()
    frame.import_limit_w[:] = 32_000
    head.send_frame(frame, wait_s=4)

    (summary,) = head.list_records(CellSummary)
    assert any("does not converge" in item.detail for item in head.list_records(Violation))
    assert summary.diverged_corner_count > 0
    assert np.isfinite([summary.worst_case_min_pu, summary.worst_case_max_pu]).all()
    assert summary.worst_case_min_pu < 0.94
