"""Targets that need the polled homes, in virtual time and with every promise checked."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.run import audit_run
from cellvpp.control.cell.caps.dispatch import create_cap_dispatch
from cellvpp.control.cell.caps.estimator import CapEstimator
from cellvpp.control.cell.evidence.record import SentLeases
from cellvpp.control.dispatcher.cap_planner import CapPlanner
from cellvpp.control.model_change.state import remap_shares
from cellvpp.errors import SafetyError
from cellvpp.grid.spec import GridSpec
from cellvpp.market.flexibility import HomeLimits, compute_flexibility
from cellvpp.market.offers import DOWN
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.numerics.arrays import EV_CHARGER, EXPORT, SOLAR
from cellvpp.protocol.gateway_frames import LAPSED, Envelopes, MeterReading
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_events import CloudEdge, EvSurge, FieldLink, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.meters import Meters
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.checkers.recovery import PendingLeaseMonitor, find_recovery_failures
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.known_issues import mark_known_issue
from tests.simulator.virtual.clusters import CELL_GROUP, record_messages

POLL_INTERVAL_S = 32
TARGET_MW = -1.4  # direct homes offer about 1 MW


def start_run(targets_mw, duration_s, *events, is_absolute=False, **field):
    key = "net_export_mw" if is_absolute else "export_change_mw"
    scenario = Scenario(
        duration_s=duration_s,
        grid=GridSpec(homes=600, ev_chargers=200, cells=3, feeders=1),
        field=FieldSettings(polled_fraction=0.7, poll_interval_s=POLL_INTERVAL_S, **field),
        desk=DeskTable(targets=tuple(Target(at_s, **{key: mw}) for at_s, mw in targets_mw.items())),
        events=events,
    )
    cluster = VirtualCluster(scenario, physics_step_s=1, shard_count=1)
    checker, run = watch_promises(cluster), VirtualRun(cluster)
    run.desk.observers.append(checker.check_report)
    return run


def finish_run(run):
    """Return the true power and the report of each interval."""
    records = run.play_to_end()
    result = audit_run(records)
    assert result.findings == []
    reports = [post.report for post in sorted(records.desk, key=lambda post: post.index)]
    return np.array([score.true_mw for score in result.scores]), reports


def test_polled_homes_fetch_their_part_and_direct_homes_offset_it_when_the_target_falls():
    true_mw, reports = finish_run(start_run({0: 0, 16: TARGET_MW, 64: -0.5, 76: 0}, 124))
    first = reports[4]
    assert first.polled_mw == 0
    assert first.shortfall_by_cause_mw.unconfirmed == pytest.approx(first.shortfall_mw, abs=0.01)
    assert first.shortfall_mw > 0.2
    assert true_mw[14:16] == pytest.approx(TARGET_MW, rel=0.02)
    assert true_mw[16:19] == pytest.approx(-0.5, abs=0.05)
    low_mw, high_mw = np.array([report.expected_range_mw for report in reports]).T
    assert ((low_mw <= true_mw) & (true_mw <= high_mw)).all()
    assert (reports[-1].polled_mw, reports[-1].accepted_mw, true_mw[-1]) == (0, 0, 0)


@pytest.mark.parametrize("sign", [-1, 1])
def test_capacity_is_what_an_infeasible_target_gets_at_once_and_after_a_poll_interval(sign):
    run = start_run({0: 0, 80: 9 * sign}, 124, EvSurge(at_s=0, ev_chargers=30, ramp_s=0))
    run.cluster.run_for(79)
    capacity = run.cluster.send_request(GetCapacity(), Capacity)
    direct_mw = capacity.up_mw if sign > 0 else -capacity.down_mw
    polled_mw = capacity.polled_up_mw if sign > 0 else -capacity.polled_down_mw
    true_mw, _ = finish_run(run)
    assert capacity.polled_delay_s == POLL_INTERVAL_S
    assert true_mw[20] == pytest.approx(direct_mw, abs=0.15 * abs(polled_mw))
    assert true_mw[-1] - direct_mw == pytest.approx(polled_mw, rel=0.15)


def test_offers_use_the_sent_limits_and_held_caps_use_the_fetched_limits():
    cluster = start_run({0: TARGET_MW}, 48).cluster
    cluster.run_for(44)
    head = cluster.list_heads(CELL_GROUP)[-1]
    issuer, offering = head.envelopes.issuer, head.envelopes.offering
    limits_w = issuer.ledger.limits.copy()
    leases = SentLeases(
        limits_w, issuer.ledger.defaults, limits_w, issuer.is_leased, issuer.expiry_s
    )
    offering.update_offers(leases)
    offered_w = offering.offers.polled_w[:, DOWN].sum()
    held_w = offering.caps.device_change_w.sum()
    limits_w[EXPORT] = 0
    offering.update_offers(leases)
    assert 0 < offering.offers.polled_w[:, DOWN].sum() < offered_w / 2
    assert offering.caps.device_change_w.sum() == held_w < 0


def test_offers_include_the_surplus_charging_that_a_sent_limit_ends():
    cluster = start_run({0: 0}, 48).cluster
    cluster.run_for(44)
    head = cluster.list_heads(CELL_GROUP)[-1]
    offering, telemetry = head.envelopes.offering, head.telemetry
    devices, powers = offering.caps._devices, telemetry.powers
    is_charger = np.isin(np.arange(len(powers.minimum_w)), devices.indices[EV_CHARGER])
    powers.minimum_w[is_charger], powers.preferred_w[is_charger] = -7400, 0
    is_leased = telemetry.status != LAPSED
    sent_w = np.zeros((2, len(is_leased)), np.int32)
    sent_w[EXPORT] = 1000

    def compute_offers_w(held_w):
        limits = HomeLimits(is_leased, np.zeros_like(sent_w[0]), held_w, held_w)
        flexibility, offers = offering.flexibility, offering.offers
        compute_flexibility(telemetry.table, powers, limits, is_leased, flexibility, offers)
        counts = offering.compliance.counts
        offering.caps.update_offers(limits, sent_w, flexibility, counts, offers, head.context.now_s)
        return offers.polled_w[:, DOWN].tolist()

    assert compute_offers_w(0 * sent_w) == compute_offers_w(sent_w)
    assert offering.offers.polled_w[:, DOWN].all()


def test_caps_end_one_poll_interval_after_their_target_without_any_node():
    cluster = start_run({0: TARGET_MW}, 48).cluster
    state = cluster.fleet.machine.simulations[0].homes.leases.state
    is_polled = cluster.fleet.machine.simulations[0].homes.polled.is_polled
    cluster.run_for(48)
    for node in cluster.nodes:
        node.kill()
    assert state.setpoint_w[SOLAR, is_polled].sum() < -300_000
    cluster.run_for(cluster.scenario.timing.target_validity_s + POLL_INTERVAL_S)
    assert state.is_leased[is_polled].all()
    assert not state.setpoint_w.any()


@pytest.mark.parametrize("group", [DISPATCHER_GROUP, CELL_GROUP])
def test_new_head_continues_the_caps(group):
    run = start_run({0: TARGET_MW}, 124)
    run.cluster.run_for(82)
    run.cluster.kill_node(run.cluster.find_head_node(group))
    true_mw, reports = finish_run(run)
    assert max(report.polled_mw for report in reports[21:]) < 0.6 * reports[20].polled_mw < -0.03
    assert true_mw[20:] == pytest.approx(TARGET_MW, abs=0.032)


def test_target_that_direct_homes_can_deliver_leaves_no_cap():
    cluster = start_run({0: -0.8}, 80).cluster
    state = cluster.fleet.machine.simulations[0].homes.leases.state
    cluster.run_for(80)
    assert state.setpoint_w.sum() / 1e6 == pytest.approx(-0.8, rel=0.02)
    cluster.run_for(cluster.scenario.timing.target_validity_s + 1)
    assert not state.setpoint_w.any()


@pytest.mark.parametrize("failover_s", [80.5, 81.5, 82.5, 83.5])
def test_homes_that_poll_during_a_failover_keep_their_caps(failover_s):
    run = start_run({0: -9}, 100)
    run.cluster.run_for(failover_s)
    homes = run.cluster.fleet.machine.simulations[0].homes

    def count_capped_homes():
        return np.count_nonzero(homes.leases.state.setpoint_w[SOLAR, homes.polled.is_polled])

    capped_count = count_capped_homes()
    run.cluster.kill_node(run.cluster.find_head_node(CELL_GROUP))
    run.cluster.run_for(14)
    assert count_capped_homes() == capped_count > 100
    finish_run(run)


def test_reports_follow_a_cloud_before_the_capped_homes_report_it():
    cloud = CloudEdge(at_s=49, solar_systems=480, ramp_s=0, irradiance=0.3)
    true_mw, reports = finish_run(start_run({0: -9}, 68, cloud))
    assert true_mw[14] > 0.6 * true_mw[11]
    assert [report.expected_mw for report in reports[14:]] == pytest.approx(true_mw[14:], rel=0.1)


def test_homes_that_ignore_their_caps_are_not_counted_once_they_have_reported():
    true_mw, reports = finish_run(
        start_run({0: -0.5, 40: -9}, 120, model="realistic", unresponsive_fraction=0.4)
    )
    assert reports[-1].polled_mw < -0.3
    assert reports[-1].expected_mw == pytest.approx(true_mw[-1], rel=0.04)


def test_absolute_target_is_met_before_polled_homes_report_a_cloud():
    cloud = CloudEdge(at_s=41, solar_systems=480, ramp_s=0, irradiance=0.75)
    run = start_run({0: 1.0}, 60, cloud, is_absolute=True)
    scores = audit_run(run.play_to_end()).scores
    assert [score.true_net_export_mw for score in scores[12:]] == pytest.approx([1] * 3, abs=0.04)


def test_range_covers_polled_homes_that_reboot_with_their_direct_neighbours():
    reboot = RebootDevices(at_s=41, duration_s=40, devices=400)
    true_mw, reports = finish_run(start_run({0: 0}, 80, reboot))
    low_mw, high_mw = np.array([report.expected_range_mw for report in reports]).T
    assert true_mw[12] < -0.1
    assert ((low_mw <= true_mw) & (true_mw <= high_mw))[12:].all()
    assert high_mw[9] - low_mw[9] < 0.001


def test_infeasible_target_caps_every_online_home_although_others_have_lapsed():
    cluster = start_run({0: -9}, 120, FieldLink(at_s=0, offline=0.3)).cluster
    cluster.run_for(120)
    homes = cluster.fleet.machine.simulations[0].homes
    power_w = homes.equipment.powers.actual_w
    is_selected = homes.polled.is_polled & homes.leases.state.is_leased & (power_w[EV_CHARGER] == 0)
    assert is_selected.sum() > 150
    assert power_w[SOLAR, is_selected].max() == 0


def test_poll_that_finds_no_lease_does_not_postpone_the_time_of_a_lapse():
    cluster = start_run({0: 0}, 100, FieldLink(at_s=0, duration_s=80, offline=0.5)).cluster
    cluster.run_for(100)
    head = cluster.list_heads(CELL_GROUP)[-1]
    telemetry, returned_s = head.telemetry, head.context.now_s - 20
    has_returned = (telemetry.status == LAPSED) & (telemetry.fetched_s > returned_s)
    expiry_s = head.envelopes.offering.record.evidence.leases.expected_expiry_s
    assert has_returned.sum() > 50
    assert expiry_s[has_returned].max() < returned_s


@pytest.mark.parametrize(
    ("target_mw", "error"), [(0, "P3: .* caps that no dispatch"), (-9, "P4: caps outlive")]
)
def test_checkers_refuse_unlogged_and_overlong_caps(target_mw, error):
    cluster = start_run({0: target_mw}, 20).cluster
    packets = []
    cluster.network.add_observer(Envelopes, packets.append)
    cluster.run_for(10)
    packet, frame = packets[-1], packets[-1].message
    frame = replace(frame, load_cap_w=frame.import_limit_w, cap_validity_s=2 * frame.cap_validity_s)
    with pytest.raises(SafetyError, match=error):
        cluster.network.send_packet(replace(packet, message=frame))


def test_reading_just_after_a_renewal_of_the_same_cap_verifies_it(monkeypatch):
    _, expected_reports = finish_run(start_run({0: 0, 16: -9}, 120))
    verify_responses = CapEstimator._verify_responses

    def verify_early_readings(estimator, reported):
        with monkeypatch.context() as patch:
            read_s = estimator._telemetry.compute_reading_times_s()
            read_s[estimator._devices.homes] = estimator.fetched_s + 1
            patch.setattr(estimator._telemetry, "compute_reading_times_s", lambda: read_s)
            verify_responses(estimator, reported)

    monkeypatch.setattr(CapEstimator, "_verify_responses", verify_early_readings)
    _, reports = finish_run(start_run({0: 0, 16: -9}, 120))
    assert reports[-1].polled_mw == pytest.approx(expected_reports[-1].polled_mw, rel=0.01)


def test_feedback_uses_the_measured_age_of_readings_in_cells_with_polled_homes(monkeypatch):
    cluster, ages_s = start_run({0: -0.2}, 40, model="realistic").cluster, []
    cluster.run_for(30)
    observer = cluster.list_heads(CELL_GROUP)[-1].tracker.observer
    monkeypatch.setattr(observer, "record_reading", lambda *arguments: ages_s.append(arguments[2]))
    frames = record_messages(cluster, MeterReading)
    cluster.run_for(8)
    expected_s = np.mean([frame.mean_age_ms for frame in frames]) / 1000
    assert np.mean(ages_s) == pytest.approx(expected_s, abs=0.05)
    assert observer.model.link_delay_s + 0.1 < expected_s < 3


def test_feedback_ignores_an_age_that_includes_polled_homes(monkeypatch):
    read_arrays = Meters.read_arrays

    def read_mixed_ages(meters, now_s):
        change_w, net_export_w, home_counts, age_ms, *kinds_w = read_arrays(meters, now_s)
        return [change_w, net_export_w, home_counts, age_ms + 9000, *kinds_w]

    monkeypatch.setattr(Meters, "read_arrays", read_mixed_ages)
    cluster, ages_s = start_run({0: -0.2}, 40, model="realistic").cluster, []
    cluster.run_for(30)
    observer = cluster.list_heads(CELL_GROUP)[-1].tracker.observer
    monkeypatch.setattr(observer, "record_reading", lambda *arguments: ages_s.append(arguments[2]))
    cluster.run_for(8)
    assert np.mean(ages_s) == pytest.approx(observer.model.link_delay_s, abs=0.05)


def test_recovery_check_does_not_excuse_caps_that_were_never_sent(monkeypatch):
    monkeypatch.setattr(CapPlanner, "plan_fraction", lambda *_: 0.0)
    run = start_run({0: TARGET_MW}, 60)
    monitor = PendingLeaseMonitor(run.cluster)
    run.desk.observers.append(monitor.record_post)
    records = run.play_to_end()
    scores, status = audit_run(records).scores, run.cluster.get_status()
    (failure,) = find_recovery_failures(records, scores, status, uncappable_w=monitor.uncappable_w)
    assert failure.startswith("none of the last 3 intervals is on target")


@mark_known_issue("a polled home keeps its cap until its next poll")
def test_plant_does_not_overshoot_a_target_that_falls_to_zero():
    true_mw, _ = finish_run(start_run({0: -9, 64: 0}, 80))
    assert true_mw[16:] == pytest.approx(0, abs=0.05)


@mark_known_issue("a polled home keeps its cap until its next poll")
def test_no_cap_outlives_its_target():
    cluster = start_run({0: TARGET_MW}, 48).cluster
    cluster.run_for(48 + cluster.scenario.timing.target_validity_s + 1)
    assert np.count_nonzero(cluster.fleet.machine.simulations[0].homes.leases.state.setpoint_w) == 0


@pytest.mark.parametrize(
    ("has_opt_out", "has_new_model"), [(True, True), (True, False), (False, True)]
)
def test_caps_of_an_earlier_model_are_not_kept_if_a_home_may_have_opted_out(
    has_opt_out, has_new_model
):
    cluster = start_run({0: -9}, 100).cluster
    frames = record_messages(cluster, Envelopes)
    cluster.run_for(20)
    (head,) = cluster.list_heads(CELL_GROUP)
    register, shares = head.model.register, head.state.shares
    register = register._replace(is_opted_out=register.is_polled & has_opt_out)
    if has_new_model:
        shares = remap_shares(shares, np.arange(3, dtype=np.int32), np.arange(600, dtype=np.int32))
    caps = create_cap_dispatch(
        head.envelopes.offering.record, head.telemetry, register, head.context.timing, None
    )
    caps.inherit_dispatch(shares, np.inf)

    frame = caps.add_caps(frames[-1], None, None, head.context.now_s)

    assert frame.keeps_caps != (has_opt_out and has_new_model)
