"""Each field-side counter is zero for a correct run, and non-zero for a faulty head or home."""

import numpy as np
import pytest

from cellvpp.audit.records import (
    CellSummary,
    FeederRatings,
    FeederSample,
    HeldEnvelopes,
    IntervalSample,
    Lapses,
    Violation,
)
from cellvpp.envelopes.planning import Planning
from cellvpp.leases.terms import LeaseId
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import CloudEdge, CutCells, DerateFeeders, SourceVoltage
from cellvpp.simulator.fleet import home_leases
from tests.simulator.fleet.scripted_head import ScriptedHead


def list_violations(head, kind):
    return [record.detail for record in head.list_records(Violation) if record.kind == kind]


def start_idle_homes():
    """Return homes that could exchange much power, under a cloud and with no vehicle charging."""
    head = ScriptedHead(CloudEdge(at_s=0, solar_systems=960, ramp_s=0, irradiance=0))
    head.homes.equipment.grid.homes.ev_charger_w[:] = 12_000
    head.run_for(1)
    return head


def dispatch_once(head):
    head.renew_leases(extra_w=200)
    return head.send_setpoints(head.create_setpoints((0, 0, -300)))


def test_correct_homes_commit_no_violation_through_a_lapse():
    head = ScriptedHead()
    dispatch_once(head)
    head.run_for(16)

    assert head.list_records(Violation) == []


def test_wide_envelopes_break_the_actual_voltage_at_noon():
    head = ScriptedHead(planning=Planning(voltage_max_pu=1.075))
    head.renew_leases(extra_w=10_000)
    head.run_for(1)

    assert any("under every load" in detail for detail in list_violations(head, "voltage"))


@pytest.mark.parametrize("field", ["export_limit_w", "import_limit_w"])
def test_wide_envelopes_break_the_worst_case_even_if_unused_and_replaced_at_once(field):
    head = start_idle_homes()
    head.poll_homes()
    frame = head.create_envelopes()
    getattr(frame, field)[:] = 12_000
    head.send_frame(frame, wait_s=0)
    head.send_frame(head.create_envelopes(), wait_s=1)

    details = list_violations(head, "voltage")  # one for each feeder
    assert [detail.endswith("worst case of the held envelopes") for detail in details] == [True] * 2


def test_voltage_beyond_a_limit_is_excused_only_outside_the_source_band():
    head = ScriptedHead(SourceVoltage(at_s=1, feeders=1, step_pu=0.06), duration_s=4)
    head.run_for(4)

    (summary,) = head.list_records(CellSummary)
    assert summary.voltage_max_pu.max() > 1.10
    assert summary.excused_voltage_count > 0
    assert head.list_records(Violation) == []


def test_clocks_slower_than_the_drift_bound_are_caught(monkeypatch):
    monkeypatch.setattr(home_leases, "_DRIFT_SHARE", 30)
    head = ScriptedHead()
    head.renew_leases(extra_w=400)
    head.send_setpoints(head.create_setpoints((0, 0, -100)))
    head.run_for(16)

    faults = {detail.split(" homes ")[1] for detail in list_violations(head, "expired_lease")}
    assert faults == {
        "hold an expired lease",
        "exceed their envelope",
        "follow an expired setpoint",
    }


def test_lower_sequence_from_a_higher_epoch_is_out_of_order():
    head = ScriptedHead()
    head.renew_leases()
    head.send_setpoints(head.create_setpoints((0, 0, -300), lease_id=LeaseId(1, 8)))
    head.send_setpoints(head.create_setpoints((0, 0, -300), lease_id=LeaseId(2, 8)))
    head.send_setpoints(head.create_setpoints((0, 0, -100), lease_id=LeaseId(3, 7)))
    head.run_for(1)

    assert list_violations(head, "dispatch_order") == [
        "1200 homes applied sequence 7 after a higher one"
    ]


@pytest.mark.parametrize("link", ["devices", "feeder"])
def test_lapses_are_forced_only_in_cut_cells(link):
    head = ScriptedHead(CutCells(at_s=1, cells=2, link=link))
    head.renew_leases()
    head.run_for(13)

    cut_count = head.list_records(IntervalSample)[0].tracking.cut_off_home_count
    lapses = head.list_records(Lapses)
    assert 0 < cut_count == sum(record.forced_count for record in lapses)
    assert 0 < 1200 - cut_count == sum(record.unforced_count for record in lapses)


def test_held_sums_follow_growth_and_lapse_between_long_physics_steps():
    head = ScriptedHead(physics_step_s=60, interval_s=60)
    head.renew_leases(extra_w=200)
    head.run_for(12.3)

    first, grown, *_, last = head.list_records(HeldEnvelopes)
    assert np.array_equal(first.held_w, head.list_records(FeederRatings)[0].default_w)
    assert (grown.held_w - first.held_w).sum(axis=1).tolist() == [200 * 1200, 0]
    assert np.array_equal(last.held_w, first.held_w)


def test_ratings_are_recorded_when_a_derate_starts_and_ends():
    head = ScriptedHead(DerateFeeders(at_s=1, duration_s=2, feeders=1, factor=0.5))
    head.run_for(20)

    factors = [
        (item.time_s, sorted(item.rating_factor)) for item in head.list_records(FeederRatings)
    ]
    assert factors == [(0, [1, 1]), (1, [0.5, 1]), (3, [1, 1])]


@pytest.mark.parametrize(("change_w", "bound"), [(-10_000, "minimum"), (10_000, "maximum")])
def test_infeasible_setpoints_reach_the_end_of_the_feasible_range(change_w, bound):
    head = ScriptedHead()
    head.renew_leases(extra_w=200)
    setpoints = head.create_setpoints((change_w, change_w, 2 * change_w))
    confirmed_w = head.send_setpoints(setpoints).confirmed_w.sum()
    head.run_for(4)

    (sample,) = head.list_records(IntervalSample)
    assert 0 < confirmed_w / setpoints.change_w.sum() < 0.5
    assert sample.tracking.true_w == getattr(sample.tracking, f"reachable_{bound}_w")
    assert sample.tracking.true_w == pytest.approx(confirmed_w, rel=0.02)
    assert (sample.interval, sample.sequence) == (0, 1)
    assert 3.8 < sample.time_s < 4


def test_lapse_of_cut_off_homes_counts_until_their_baseline_is_the_default():
    head = ScriptedHead(CutCells(at_s=1, cells=6), physics_step_s=4)
    confirmed_w = dispatch_once(head).confirmed_w.sum()
    head.run_for(340)

    samples = [record.tracking for record in head.list_records(IntervalSample)]
    following, lapsed, expired = samples[1], samples[5], samples[-1]
    assert all(item.reachable_w == item.reachable_minimum_w == 0 for item in samples)
    assert confirmed_w == pytest.approx(following.true_w, rel=0.01)
    assert -200 * 1200 < lapsed.true_w < -50 * 1200
    assert expired.true_w == 0


def test_summary_and_feeder_sample_agree_with_the_interval_samples():
    head = ScriptedHead(duration_s=40, sampled_feeders=[0, 1], feeder_sample_stride=10)
    head.run_for(50)

    (summary,), feeders = head.list_records(CellSummary), head.list_records(FeederSample)
    totals = [record.devices for record in head.list_records(IntervalSample)]
    curtailed_wh = sum(item.solar_available_w - item.solar_w for item in totals) * 4 / 3600
    assert len(totals) == 10
    assert 0 < summary.curtailed_wh.sum() == pytest.approx(curtailed_wh, rel=0.03)
    assert summary.curtailment_histogram.sum() == 960
    assert len(summary.binding_element) == 6
    assert summary.worst_case_max_pu > summary.voltage_max_pu.max()
    assert sum(item.load_w.sum() for item in feeders) == totals[-1].load_w
    assert (
        sum(item.limits_w[EXPORT].sum() for item in feeders) == head.state.default_w[EXPORT].sum()
    )


def test_overloaded_fleet_checks_the_newest_round_and_counts_those_it_skips():
    head = start_idle_homes()
    head.poll_homes()
    for extra_w in (*range(1, 9), 12_000, 0):  # each round enqueues the check of the previous one
        head.fleet.receive(0, head.create_envelopes(extra_w), head.now_s)
    head.run_for(1)
    head.fleet.record_summaries(head.now_s)
    head.run_for(0)

    assert len(list_violations(head, "voltage")) == 2
    assert head.list_records(CellSummary)[0].skipped_worst_case_count == 9 - 4
