"""Targets in a plant with polled homes, in virtual time and with every promise checked."""

import numpy as np
import pytest

from cellvpp.audit.run import audit_run
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import LAPSED, MeterReading
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.field_events import CloudEdge, EvSurge, FieldLink, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.fleet.meters import Meters
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.simulator.virtual.clusters import CELL_GROUP, record_messages

POLL_INTERVAL_S = 32
EV_SURGE = EvSurge(at_s=0, ev_chargers=30, ramp_s=0)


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


def get_offering(cluster):
    return cluster.list_heads(CELL_GROUP)[-1].envelopes.offering


def finish_run(run):
    """Return the true power and the report of each interval."""
    records = run.play_to_end()
    result = audit_run(records)
    assert result.findings == []
    reports = [post.report for post in sorted(records.desk, key=lambda post: post.index)]
    return np.array([score.true_mw for score in result.scores]), reports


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


def test_poll_that_finds_no_lease_does_not_postpone_the_time_of_a_lapse():
    cluster = start_run({0: 0}, 100, FieldLink(at_s=0, duration_s=80, offline=0.5)).cluster
    cluster.run_for(100)
    head = cluster.list_heads(CELL_GROUP)[-1]
    telemetry, returned_s = head.telemetry, head.context.now_s - 20
    has_returned = (telemetry.status == LAPSED) & (telemetry.fetched_s > returned_s)
    expiry_s = head.envelopes.offering.record.evidence.leases.expected_expiry_s
    assert has_returned.sum() > 50
    assert expiry_s[has_returned].max() < returned_s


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


def test_plant_does_not_overshoot_a_target_that_falls_to_zero():
    true_mw, _ = finish_run(start_run({0: -9, 64: 0}, 80))
    assert true_mw[16:] == pytest.approx(0, abs=0.05)


def test_no_command_outlives_an_infeasible_target():
    cluster = start_run({0: -9}, 48).cluster
    homes = cluster.fleet.machine.simulations[0].homes
    cluster.run_for(47)
    assert homes.leases.state.setpoint_w[:, homes.polled.is_direct].sum() < -500_000
    assert not homes.leases.state.setpoint_w[:, homes.polled.is_polled].any()
    cluster.run_for(cluster.scenario.timing.target_validity_s + 2)
    assert not homes.leases.state.setpoint_w.any()


def test_infeasible_target_gets_the_capacity_of_direct_homes_and_reports_the_rest():
    run = start_run({0: 0, 80: -9}, 124)
    run.cluster.run_for(79)
    capacity = run.cluster.send_request(GetCapacity(), Capacity)
    true_mw, reports = finish_run(run)
    assert true_mw[20:] == pytest.approx(-capacity.down_mw, rel=0.05)
    assert reports[-1].shortfall_by_cause_mw.capacity == pytest.approx(9 + true_mw[-1], abs=0.02)
    assert reports[-1].polled_mw == reports[-1].capped_mw == 0


@pytest.mark.parametrize(
    ("event", "is_expected"),
    [
        (RebootDevices(at_s=21, duration_s=8, devices=200), True),
        (FieldLink(at_s=21, duration_s=8, offline=0.3), False),
        (FieldLink(at_s=21, duration_s=56, offline=0.3), False),
    ],
    ids=["reboot", "lost-link", "lapse"],
)
def test_reboots_are_expected_only_if_some_direct_homes_prove_theirs(event, is_expected):
    cluster = start_run({0: 0}, 100, event).cluster
    cluster.run_for(event.end_s + 8)
    restarts = cluster.list_heads(CELL_GROUP)[-1].envelopes.offering.record.restarts
    expected, highest = restarts.compute_restart_probabilities()
    assert expected == pytest.approx(float(is_expected), abs=0.1)
    assert highest == pytest.approx(float(is_expected), abs=0.2)


def test_reboot_of_all_direct_homes_of_a_gateway_says_nothing_of_polled_ones():
    cluster = start_run({0: 0}, 100).cluster
    cluster.run_for(21)
    homes = cluster.fleet.machine.simulations[0].homes
    homes.reboot_homes(np.flatnonzero(homes.polled.is_direct).astype(np.int32))
    cluster.run_for(12)
    restarts = cluster.list_heads(CELL_GROUP)[-1].envelopes.offering.record.restarts
    assert restarts.columns[1].min() > 0.9  # the range allows for it
    assert restarts.compute_restart_probabilities() == (0, 1)


def test_range_holds_the_correction_of_an_absolute_target_near_the_baseline():
    records = start_run({120: 1.38}, 172, is_absolute=True).play_to_end()
    scores = audit_run(records).scores
    for post, report in records.list_received_reports()[30:]:
        low_mw, high_mw = report.expected_range_mw
        assert low_mw - 0.001 <= scores[post.index].true_mw <= high_mw + 0.001


def test_inherited_reboot_event_needs_no_direct_home():
    cluster = start_run({0: 0}, 100, RebootDevices(at_s=21, duration_s=8, devices=200)).cluster
    cluster.run_for(37)
    record = get_offering(cluster).record
    record.restarts._is_direct = np.zeros_like(record.restarts._is_direct)
    late_s = record.round_s + 2 * POLL_INTERVAL_S
    probabilities = record.restarts.compute_probabilities(record.evidence, late_s)
    assert probabilities.max() == 1
