"""The closed loop on 3,000 homes in one shard, where 1 kW stands for 1 MW at Ruvela's size."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.false_report import find_false_reports
from cellvpp.audit.scoring import count_unforced_lapses
from cellvpp.audit.true_power import compute_tolerance_w, list_true_intervals
from cellvpp.consensus.messages import GroupMessage
from cellvpp.control.cell.tracking.baseline_trend import BaselineTrend
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import BATTERY, SOLAR
from cellvpp.protocol import entries
from cellvpp.protocol.gateway_frames import MeterReading, Setpoints
from cellvpp.protocol.requests import ListUnresponsive
from cellvpp.protocol.timing import Timing
from cellvpp.protocol.unresponsive import UnresponsivePage
from cellvpp.simulator.field_events import CloudEdge, FieldLink, MeterFault, UnresponsiveDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.log import LogChecker
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.cell.test_validation import alter_frames
from tests.control.estimation.test_estimates import measure_change_mw

HELD_TARGET = (Target(0, -1.2),)  # more than batteries and chargers offer


def start_run(duration_s, targets=HELD_TARGET, events=(), model="realistic", seed=11, **field):
    scenario = Scenario(
        seed=seed,
        duration_s=duration_s,
        grid=GridSpec(homes=3000, cells=15, feeders=3),
        field=FieldSettings(model, battery_state_of_charge=0.6, **field),
        desk=DeskTable(targets=targets),
        events=list(events),
    )
    return VirtualRun(VirtualCluster(scenario, shard_count=1))


def get_cell_head(run):
    (head,) = run.cluster.list_heads(run.cluster.topology.shards[0].cell_group)
    return head


def compute_errors_kw(records, from_s):
    intervals = list_true_intervals(records)[from_s // 4 :]
    return np.array([abs(item.tracking.true_w - item.target_w) for item in intervals]) / 1000


@pytest.mark.parametrize(("factor", "settling_s"), [(0.5, 12), (1, 12), (2, 24)])
def test_step_settles_and_stays_settled(factor, settling_s):
    records = start_run(120, (Target(60, -0.8),), response_time_factor=factor).play_to_end()
    assert compute_errors_kw(records, from_s=60 + settling_s - 4).max() < 50
    assert list(find_false_reports(records)) == []


@pytest.mark.parametrize(
    ("event", "recovery_s"),
    [
        (UnresponsiveDevices(at_s=60, fraction=0.3), 40),
        (MeterFault(at_s=60), 0),
        (MeterFault(at_s=60, factor=0.5), 0),
    ],
    ids=["unresponsive", "frozen", "halved"],
)
def test_field_fault_leaves_the_target_held(event, recovery_s):
    records = start_run(128, events=[event]).play_to_end()
    assert compute_errors_kw(records, from_s=60 + recovery_s).max() < 50


def test_infeasible_target_causes_no_windup():
    records = start_run(100, (Target(0, 50), Target(60, 0.3))).play_to_end()
    assert compute_errors_kw(records, from_s=72).max() < 40


def test_corrections_hold_an_absolute_target_under_cloud_and_are_logged_first():
    cloud = CloudEdge(at_s=40, solar_systems=400)
    run = start_run(88, (Target(0, net_export_mw=7.0),), [cloud])
    LogChecker(run.cluster, run.cluster.topology.shards[0])
    revisions = []
    run.cluster.network.add_observer(
        Setpoints, lambda item: revisions.append(item.message.revision)
    )
    assert compute_errors_kw(run.play_to_end(), from_s=40).mean() < 60
    assert max(revisions) >= 3


def test_new_cell_head_continues_with_the_learnt_state():
    run = start_run(100)
    run.cluster.run_for(61)
    old = get_cell_head(run)
    run.cluster.kill_node(old.context.settings.node_id)
    run.cluster.run_for(4)
    new = get_cell_head(run)
    old_model, new_model = (head.tracker.observer.model for head in (old, new))
    assert new_model.compute_rise_times_s(0.5)[SOLAR] == pytest.approx(8.5, abs=1.5)
    assert new_model.values == pytest.approx(old_model.values, abs=0.05)
    old_count, new_count = (len(h.envelopes.offering.compliance.unresponsive) for h in (old, new))
    assert new_count == pytest.approx(old_count, rel=0.1) and new_count > 200
    assert compute_errors_kw(run.play_to_end(), from_s=60).max() < 40


def test_unresponsive_devices_are_listed_tested_and_readmitted():
    failure = UnresponsiveDevices(at_s=0, duration_s=100, fraction=0.2)
    run = start_run(200, (Target(0, 0.8),), [failure], model="ideal")
    cluster = run.cluster
    cluster.run_for(98)
    first = cluster.send_request(ListUnresponsive(10), UnresponsivePage)
    rest = cluster.send_request(ListUnresponsive(1000, first.next_cursor), UnresponsivePage)
    assert (len(first.devices), rest.next_cursor) == (10, None)
    batteries = cluster.fleet.machine.simulations[0].homes.actuators._responses[BATTERY].devices
    failed_homes = set(batteries.home[~batteries.is_responsive])
    listed_homes = {device.home for device in first.devices + rest.devices}
    assert listed_homes <= failed_homes and len(listed_homes) > 0.7 * len(failed_homes)
    head, device = get_cell_head(run), first.devices[0]
    assert (device.home_name, device.kind) == (
        head.model.grid.get_home_name(device.home),
        "battery",
    )
    offering = head.envelopes.offering
    test_setpoints_w = offering.setpoints_w[offering.compliance.unresponsive]
    assert np.count_nonzero(test_setpoints_w) < 0.15 * len(listed_homes)

    assert compute_errors_kw(run.play_to_end(), from_s=60).max() < 16
    assert len(offering.compliance.unresponsive) < len(listed_homes)


def test_learning_stops_once_the_links_are_fast():
    targets = (Target(0, -0.3), Target(32, 0.3), Target(44, -0.2))
    run = start_run(48, targets, [FieldLink(at_s=2, duration_s=14, delay_s=2)], model="ideal")
    run.cluster.run_for(14)
    assert get_cell_head(run).tracker.is_learning
    report = run.play_to_end().desk[-1].report
    assert report.expected_mw == -0.2
    assert report.expected_range_mw == pytest.approx((-0.2, -0.2), abs=0.006)
    assert get_cell_head(run).state.dispatch_logs["default"].tracking is None


@pytest.mark.parametrize("factor", [0.5, 1, 2])
def test_range_covers_a_step_whose_response_is_not_learnt_yet(factor):
    run = start_run(28, (Target(0, -0.6), Target(8, -1.6)), response_time_factor=factor)
    for interval in list_true_intervals(run.play_to_end()):
        true_w = interval.tracking.true_w
        nearest_w = 1e6 * np.clip(true_w / 1e6, *interval.post.report.expected_range_mw)
        assert nearest_w == pytest.approx(true_w, abs=compute_tolerance_w(true_w, 3000))


def test_new_cluster_reports_its_first_steps_truly():
    targets = (Target(0, -0.6), Target(8, -1.6), Target(32, 0.4), Target(44, -1.6))
    for interval in list_true_intervals(start_run(60, targets).play_to_end())[2:]:
        true_mw = interval.tracking.true_w / 1e6
        assert interval.post.report.expected_mw == pytest.approx(true_mw, abs=0.1)


def test_lapse_without_a_quorum_is_no_residual():
    run = start_run(100)
    cluster, group = run.cluster, run.cluster.topology.shards[0].cell_group
    cluster.run_for(20)
    head = get_cell_head(run)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, GroupMessage) and packet.message.group == group
    )
    cluster.run_for(76)
    assert not cluster.fleet.machine.simulations[0].homes.leases.state.is_leased.any()
    assert abs(head.tracker.observer.compute_residual_w(head.context.now_s)) < 50_000


def test_new_head_tests_and_readmits_devices_that_were_logged_as_unresponsive():
    run = start_run(700, (Target(0, -0.8),), model="ideal")
    old = get_cell_head(run)
    flags = np.zeros(3000, np.uint8)
    flags[old.telemetry.table.home[:20]] = 1 << BATTERY
    old.context.commit(entries.UnresponsiveDevices(flags), lambda: None)
    run.cluster.run_for(1)
    run.cluster.kill_node(old.context.settings.node_id)
    run.cluster.run_for(4)
    compliance = get_cell_head(run).envelopes.offering.compliance
    assert len(compliance.unresponsive) == 20
    run.cluster.run_for(150)
    assert len(compliance.unresponsive) <= 17


def test_gain_error_of_direct_homes_is_detected_beside_polled_homes():
    failure = UnresponsiveDevices(at_s=12, fraction=0.1)
    run = start_run(48, (Target(0, 0.3),), [failure], model="ideal", polled_fraction=0.5)
    assert compute_errors_kw(run.play_to_end(), from_s=36).max() < 6


@pytest.mark.parametrize("period_s", [3, 0.7])
@pytest.mark.parametrize("unresponsive_fraction", [0, 0.2])
def test_gain_error_is_detected_when_each_target_precedes_its_predecessors_reading(
    period_s, unresponsive_fraction
):
    grid = GridSpec(homes=3000, cells=15, feeders=3)
    field = FieldSettings("ideal", unresponsive_fraction=unresponsive_fraction)
    cluster = VirtualCluster(Scenario(grid=grid, field=field), shard_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    for index in range(round(30 / period_s)):
        report = cluster.post_target(-1.2 - 0.05 * (index % 2))
        cluster.run_for(period_s)
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    assert head.tracker.is_learning == bool(unresponsive_fraction)
    assert measure_change_mw(cluster) == pytest.approx(report.target_mw, rel=0.05)


def test_instant_devices_with_a_gain_error_are_not_overdriven():
    failure = UnresponsiveDevices(at_s=20, fraction=0.02)
    run = start_run(60, events=[failure], model="ideal")
    errors_kw = compute_errors_kw(run.play_to_end(), from_s=20)
    assert errors_kw.max() < 1.2 * errors_kw[0]
    assert errors_kw[-3:].max() < errors_kw[0] / 2


def test_new_cell_head_divides_past_commands_like_its_predecessor():
    run = start_run(40)
    run.cluster.run_for(29)
    old = get_cell_head(run)
    run.cluster.kill_node(old.context.settings.node_id)
    run.cluster.find_head_node(run.cluster.topology.shards[0].cell_group)
    old_w, new_w = (head.tracker.observer.commands.band_w for head in (old, get_cell_head(run)))
    assert np.abs(new_w - old_w).sum() < 0.1 * np.abs(old_w).sum()


def test_falling_sunlight_takes_no_more_than_the_curtailment(monkeypatch):
    monkeypatch.setattr(BaselineTrend, "predict_step_w", lambda *_: -20e6)
    monkeypatch.setattr(BaselineTrend, "predict_solar_step_w", lambda *_: -20e6)
    run = start_run(32, (Target(0, -50),))
    assert max(post.report.expected_mw for post in run.play_to_end().desk) < 0


def test_battery_that_the_returning_sun_saturates_is_not_learnt_as_slow():
    """The dispatcher would extrapolate an absolute target's baseline over that response time."""
    cloud = CloudEdge(at_s=20, duration_s=40, solar_systems=1000)
    run = start_run(88, (Target(0, -3),), [cloud])
    for _ in range(22):
        run.cluster.run_for(4)
        model = get_cell_head(run).tracker.observer.model
        assert model.compute_rise_times_s(0.5)[BATTERY] <= 3
        assert model.gains[BATTERY] >= 0.85


def test_short_leases_are_renewed_in_time_over_slow_links():
    scenario = Scenario(
        duration_s=48,
        grid=GridSpec(homes=300, cells=3, feeders=1),
        field=FieldSettings("realistic"),
        timing=Timing(envelope_lease_s=9, lease_extension_s=0),
    )
    run = VirtualRun(VirtualCluster(scenario))
    run.cluster.run_for(16)
    run.cluster.environment.field_records.clear()
    assert count_unforced_lapses(run.play_to_end()) == 0


@pytest.mark.parametrize("failover_s", [1, 17])
def test_new_head_does_not_take_slow_links_for_slow_devices(failover_s):
    link = FieldLink(at_s=failover_s + 1, duration_s=14, delay_s=2)
    run = start_run(60, events=[link], model="ideal")
    run.cluster.run_for(failover_s)
    run.cluster.kill_node(get_cell_head(run).context.settings.node_id)
    run.cluster.run_for(4.5)
    tracker = get_cell_head(run).tracker
    assert tracker.is_learning and tracker.observer.model.values[:, 0].min() > 0.9
    assert compute_errors_kw(run.play_to_end(), from_s=40).max() < 24


@pytest.mark.parametrize("model", ["ideal", "realistic"])
def test_unresponsive_majority_is_listed_and_offers_nothing(model):
    run = start_run(100, model=model, unresponsive_fraction=0.6)
    records, offering = run.play_to_end(), get_cell_head(run).envelopes.offering
    device_counts = (
        np.diff(get_cell_head(run).telemetry.table.band_start).reshape(-1, 3).sum(axis=0)
    )
    assert 0.5 < offering.compliance.counts[SOLAR] / device_counts[SOLAR] < 0.63
    assert compute_errors_kw(records, from_s=88).max() < 50


def test_slow_field_links_get_no_healthy_device_listed():
    events = [FieldLink(at_s=20, duration_s=110, delay_s=10)]
    run = start_run(145, events=events, unresponsive_fraction=0.0)
    run.play_to_end()
    assert get_cell_head(run).envelopes.offering.compliance.counts.sum() < 30  # 1% of the homes


def test_intermittent_field_delay_gets_no_healthy_device_listed():
    events = [FieldLink(at_s=30 + 32 * index, duration_s=22, delay_s=10) for index in range(4)]
    run = start_run(160, (Target(0, -3),), events=events, unresponsive_fraction=0.0)
    run.play_to_end()
    assert get_cell_head(run).envelopes.offering.compliance.counts.sum() <= 5


def test_unanswered_dispatch_does_not_show_a_new_head_that_devices_are_instant():
    outage = FieldLink(at_s=0, duration_s=24, offline=1.0)
    grid = GridSpec(homes=600, cells=3, feeders=1)
    cluster = VirtualCluster(Scenario(grid=grid, field=FieldSettings("realistic"), events=[outage]))
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(14)
    cluster.post_target(-0.3)
    group = cluster.topology.shards[0].cell_group
    cluster.kill_node(cluster.find_head_node(group))
    cluster.run_for(24)

    cluster.post_target(-0.3)

    tracker = cluster.list_heads(group)[-1].tracker
    assert tracker.is_learning and tracker.observer.model.values[SOLAR, 0] < 0.5


def test_brief_mismatch_starts_no_feedback_although_it_spans_several_targets():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1)))
    cluster.wait_until_ready()
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    cluster.post_target(-0.3)
    alter_frames(cluster, MeterReading, lambda frame: replace(frame, change_w=2 * frame.change_w))

    for _ in range(4):
        cluster.run_for(0.5)
        cluster.post_target(-0.3)

    assert not head.tracker.is_learning


def test_gain_error_is_detected_between_recurring_zero_targets():
    field = FieldSettings("ideal", unresponsive_fraction=0.15)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.start_scenario()
    for target_mw in (-0.3, -0.3, -0.3, 0) * 8:
        cluster.post_target(target_mw)
        cluster.run_for(1)
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    assert head.tracker.is_learning


@pytest.mark.parametrize("other_target_mw", [0, -0.002])
def test_gain_error_is_detected_if_every_other_target_is_too_small_to_show_it(other_target_mw):
    field = FieldSettings("ideal", unresponsive_fraction=0.15)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.start_scenario()
    for target_mw in (-0.3, other_target_mw) * 3:
        cluster.post_target(target_mw)
        cluster.run_for(4)
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    assert head.tracker.is_learning


def test_matching_reading_between_two_brief_mismatches_prevents_feedback():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1)))
    cluster.wait_until_ready()
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    factor = [1]
    alter_frames(
        cluster, MeterReading, lambda frame: replace(frame, change_w=factor[0] * frame.change_w)
    )

    for factor[0], target_mw in (2, -0.3), (1, -0.1), (2, -0.3), (1, -0.1):
        cluster.post_target(target_mw)
        cluster.run_for(4)

    assert not head.tracker.is_learning


def test_feedback_ends_only_on_a_change_that_is_large_enough_to_show_the_gain_error():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1)))
    cluster.wait_until_ready()
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    factor = [0.85]
    alter_frames(
        cluster,
        MeterReading,
        lambda frame: replace(frame, change_w=(factor[0] * frame.change_w).astype(np.int32)),
    )
    learning_states = []

    for factor[0], target_mw, count in (0.85, -0.3, 2), (1, -0.002, 5), (1, -0.3, 5):
        for _ in range(count):
            cluster.post_target(target_mw)
            cluster.run_for(4)
        learning_states.append(head.tracker.is_learning)

    assert learning_states == [True, True, False]


def test_passing_offset_between_matching_readings_starts_no_feedback():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=3, feeders=1)))
    cluster.wait_until_ready()
    (head,) = cluster.list_heads(cluster.topology.shards[0].cell_group)
    alter_frames(cluster, MeterReading, lambda frame: replace(frame, change_w=2 * frame.change_w))

    for target_mw in (-0.3, 0) * 3:
        cluster.post_target(target_mw)
        cluster.run_for(1)

    assert not head.tracker.is_learning
