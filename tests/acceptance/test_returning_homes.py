"""Reports hold, and the plant does not pass its target, when lapsed homes get leases again."""

import numpy as np
import pytest

from cellvpp.audit.false_report import ROUNDING_MW
from cellvpp.audit.true_power import compute_tolerance_w, list_true_intervals
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.gateway_frames import NO_LEASE, Envelopes, Telemetry
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import CutCells, FieldLink, RebootDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import PauseNode
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series
from tests.acceptance.histories import GRID, create_scenario, get_time_s

SHORT_LEASES = Timing(lease_extension_s=0)


def play_scenario(scenario, physics_step_s=0.5):
    return VirtualRun(VirtualCluster(scenario, physics_step_s=physics_step_s)).play_to_end()


@pytest.mark.parametrize("duration_s", [50.6, 51.3])
def test_plant_offsets_no_lapse_of_homes_that_await_their_leases_after_a_pause(duration_s):
    pause = PauseNode(at_s=4.3, duration_s=duration_s, node="all")
    scenario = create_scenario({0: 0.2}, 64, pause, cluster=ClusterTable(nodes=3))
    records = play_scenario(scenario, physics_step_s=0.1)
    change_w = np.concatenate([interval.change_w for interval in list_true_intervals(records)])
    assert change_w.min() < -2e6
    assert change_w.max() < 0.2e6 + compute_tolerance_w(0.2e6, GRID.homes)
    series = compute_series(records)
    assert series["covered"][series["has_report"]].all()
    assert series["on_target"][-1]


def test_plant_offsets_no_lapse_of_a_shard_that_resumes_after_the_others():
    pause = PauseNode(at_s=4.3, duration_s=23, node="all")
    scenario = create_scenario(
        {0: 0.1}, 36, pause, timing=SHORT_LEASES, cluster=ClusterTable(nodes=3)
    )
    cluster = VirtualCluster(scenario, physics_step_s=0.5)
    run = VirtualRun(cluster)
    cluster.network.drop_rules.append(
        lambda packet: (
            isinstance(packet.message, Telemetry)
            and packet.message.shard == 0
            and 5 < get_time_s(cluster) < 29.5
        )
    )
    reports = [post.report for post in run.play_to_end().desk if post.report]
    assert any(report.fallback_mw < -0.3 and report.confirmed_mw > 0.05 for report in reports)
    assert max(report.confirmed_mw for report in reports) < 0.101


@pytest.mark.parametrize("return_s", [28.1, 29.5, 31])
def test_range_holds_as_homes_return_whose_lapses_the_plant_could_not_offset(return_s):
    event = FieldLink(at_s=0.5, duration_s=return_s - 0.5, offline=0.7)
    records = play_scenario(create_scenario({0: -0.2}, 48, event, timing=SHORT_LEASES))
    before, series = compute_series(records, 24, 28), compute_series(records, from_s=20)
    assert before["true_overshoot_mw"] > 0.5
    # The report at 28 s precedes the return, so its interval must end with every lapse in force.
    unaware = compute_series(records, 28, 32)
    assert unaware["expected_error_mw"] < 0.1
    assert unaware["range_high_mw"] < -0.15  # the target, which growing offers may meet
    assert series["covered"].all()
    assert series["on_target"][-1]


def test_range_holds_as_restarted_homes_return_to_slow_devices():
    scenario = create_scenario(
        {0: -0.6},
        104,
        RebootDevices(at_s=20, duration_s=68, devices=2700),
        grid=GridSpec(homes=9000, cells=45, feeders=6),
        field=FieldSettings(model="realistic", battery_state_of_charge=0.6),
    )
    assert compute_series(play_scenario(scenario), from_s=80)["covered"].all()


def test_returning_homes_get_their_leases_within_two_intervals_of_their_telemetry():
    event, leased_s = FieldLink(at_s=0.5, duration_s=24, offline=0.7), {}
    cluster = VirtualCluster(create_scenario({0: -0.2}, 40, event, timing=SHORT_LEASES))
    run, deliver_packet = VirtualRun(cluster), cluster.network.deliver_packet

    def record_round(packet):
        frame, time_s = packet.message, get_time_s(cluster)
        if isinstance(frame, Envelopes) and time_s > 20 and NO_LEASE not in frame.export_limit_w:
            leased_s.setdefault(frame.shard, time_s)
        deliver_packet(packet)

    cluster.network.deliver_packet = record_round
    run.play_to_end()
    assert len(leased_s) == len(cluster.topology.shards)
    assert max(leased_s.values()) < 24.5 + SHORT_LEASES.renewal_s + 5.6


@pytest.mark.parametrize(
    ("targets_mw", "duration_s"),
    [({0: 0.1, 8: -9, 12: -0.5}, 28), ({0: -2.5}, 60)],
    ids=["setpoints-expire", "leases-expire"],
)
def test_range_holds_the_setpoints_in_force_before_a_timed_correction(targets_mw, duration_s):
    scenario = create_scenario(targets_mw, duration_s, CutCells(at_s=8, cells=3))
    for report in (post.report for post in play_scenario(scenario).desk[3:]):
        (low_mw, high_mw), power_mw = report.expected_range_mw, report.confirmed_mw
        assert low_mw - ROUNDING_MW <= power_mw + report.fallback_mw <= high_mw + ROUNDING_MW
