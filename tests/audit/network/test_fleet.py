"""Excursions, overloads and divergence, under a head that never reacts to them."""

import numpy as np
import pytest

from cellvpp.audit.records import CellSummary, Violation
from cellvpp.envelopes.planning import Planning
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import EvSurge, SourceVoltage
from tests.simulator.fleet.scripted_head import ScriptedHead

NOON_S, EVENING_S = 12 * 3600, 20 * 3600


def play_source_steps(step_pu, periods_s, *other_events, **settings):
    events = [
        SourceVoltage(at_s=start_s, duration_s=end_s - start_s, feeders=2, step_pu=step_pu)
        for start_s, end_s in periods_s
    ]
    head = ScriptedHead(*events, *other_events, duration_s=92, **settings)
    head.run_for(92)
    (summary,) = head.list_records(CellSummary)
    return summary.longest_voltage_excursion_s, head.list_records(Violation)


@pytest.mark.parametrize(
    ("step_pu", "start_time_s", "cell_count", "feeder_count"),
    [(0.06, NOON_S, 6, 0), (-0.15, EVENING_S, 1, 1)],
)
def test_relievable_excursion_is_one_violation_per_cell_after_30_s(
    step_pu, start_time_s, cell_count, feeder_count
):
    surge = EvSurge(at_s=0, ev_chargers=120 if step_pu < 0 else 1)

    longest_s, violations = play_source_steps(step_pu, [(1, 41)], surge, start_time_s=start_time_s)

    assert longest_s == pytest.approx(40, abs=0.5)
    mv_count = sum(item.count for item in violations if item.detail.startswith("MV bus"))
    assert sum(violation.count for violation in violations) - mv_count == cell_count
    assert mv_count == feeder_count
    assert all(item.kind == "voltage" and 31 < item.time_s <= 32 for item in violations)


def test_separate_excursions_of_under_30_s_are_timed_and_allowed():
    longest_s, violations = play_source_steps(0.06, [(1, 28), (60, 85)])

    assert (longest_s, violations) == (pytest.approx(27, abs=0.5), [])


def test_oscillation_is_one_excursion():
    longest_s, violations = play_source_steps(0.06, [(1, 15), (16, 30), (55, 69)])

    assert longest_s == pytest.approx(42, abs=0.5)
    assert {57 < violation.time_s <= 58 for violation in violations} == {True}


@pytest.mark.parametrize(("start_time_s", "is_relievable"), [(NOON_S, True), (0, False)])
def test_excursion_under_zero_limits_is_relievable_only_with_self_supply(
    start_time_s, is_relievable
):
    longest_s, violations = play_source_steps(
        0.08,
        [(1, 41)],
        planning=Planning(default_export_kw=0, default_import_kw=0),
        start_time_s=start_time_s,
    )

    assert (longest_s, bool(violations)) == (pytest.approx(40, abs=0.5), is_relievable)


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
    assert {"worst case" in item.detail for item in violations} == {False, True}


def test_envelopes_that_allow_a_voltage_collapse_are_a_violation():
    head = ScriptedHead(duration_s=4)
    head.poll_homes()
    frame = head.create_envelopes()
    frame.import_limit_w[:] = head.homes.equipment.grid.homes.ev_charger_w[:] = 32_000
    head.send_frame(frame, wait_s=4)

    (summary,) = head.list_records(CellSummary)
    assert any("does not converge" in item.detail for item in head.list_records(Violation))
    assert summary.diverged_corner_count > 0
    assert np.isfinite([summary.worst_case_min_pu, summary.worst_case_max_pu]).all()
    assert summary.worst_case_min_pu < 0.94


def test_defaults_of_every_feeder_are_checked_in_a_run_without_leases():
    head = ScriptedHead(start_time_s=0, duration_s=4)
    head.state.default_w[EXPORT, -300:] = 10_000
    head.run_for(4)

    assert any("stored defaults" in item.detail for item in head.list_records(Violation))
