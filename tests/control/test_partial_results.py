"""What the desk is told when a part of the cluster fails between two messages."""

import pytest

from cellvpp.control.dispatcher.sequencer import MAX_QUEUED_TARGETS
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    Envelopes,
    GatewayFrame,
    MeterReading,
    Setpoints,
)
from cellvpp.protocol.messages import Outcome, Reply, Shares, Summary
from cellvpp.protocol.requests import DerateFeeder, GetCapacity, GetReport, ListReports, Refusal
from cellvpp.protocol.views import Capacity, Report, ReportPage
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.fleet.telemetry import TelemetryCollector
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import (
    hold_messages,
    hold_packets,
    release_packets,
    restart_every_node,
    start_cluster,
)
from tests.simulator.virtual.clusters import EXTENSION_S, record_messages


def drop_frames_of_first_shard(cluster, frame_type):
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, frame_type) and packet.message.shard == 0
    )


def read_metered_report(cluster, report):
    cluster.run_for(7)
    return cluster.send_request(GetReport(report.sequence), Report)


def test_estimate_includes_the_previous_setpoints_of_a_shard_that_has_just_failed():
    cluster = start_cluster()
    cluster.post_target(-2.0)
    drop_frames_of_first_shard(cluster, Setpoints)
    report = cluster.post_target(0.3)
    assert report.shortfall_mw == pytest.approx(0.3 - report.expected_mw)
    assert report.shortfall_by_cause_mw.unconfirmed == report.shortfall_mw
    assert report.expected_mw < report.delivered_mw - 0.2
    assert report.expected_range_mw == pytest.approx((report.expected_mw, 0.3), abs=0.01)


def test_overshoot_includes_the_previous_setpoints_of_cells_that_were_just_cut_off():
    cluster = start_cluster([CutCells(at_s=0.2, cells=3, link="devices")])
    cluster.post_target(-2.0)
    cluster.run_for(0.2)
    report = cluster.post_target(-0.1)
    assert report.unavailable_cell_count == 3
    assert report.overshoot_mw > 0.2


@pytest.mark.parametrize("frame_type", [MeterReading, GatewayFrame])
def test_metered_power_states_the_fraction_of_homes_that_it_covers(frame_type):
    cluster = start_cluster()
    drop_frames_of_first_shard(cluster, frame_type)
    readings = record_messages(cluster, MeterReading)
    report = read_metered_report(cluster, cluster.post_target(-0.5))
    expected_w = sum(int(reading.change_w.sum()) for reading in readings if reading.shard)
    assert -0.45 < report.metered_mw == expected_w / 1e6 < 0
    expected_fraction = 1 - len(cluster.topology.shards[0].homes) / 1800
    assert report.metered_home_fraction == pytest.approx(expected_fraction, abs=1e-6)


def test_refusal_of_one_copy_does_not_deny_that_another_was_dispatched():
    cluster = start_cluster()
    head = cluster.find_head_node(DISPATCHER_GROUP)
    for _ in range(MAX_QUEUED_TARGETS):
        cluster.submit_request(head, cluster.create_target(-0.1), lambda _: None)
    held, responses, request = hold_messages(cluster, Reply), [], cluster.create_target(-0.2)
    cluster.submit_request((head + 1) % 3, request, responses.append)
    cluster.run_for(1)
    release_packets(cluster, held)
    cluster.wait_until(lambda: responses)
    assert held[0].message.response.reason == "overloaded"
    assert cluster.send_request(ListReports(request_id=request.request_id), ReportPage).dispatches
    assert not isinstance(responses[0], Refusal)


def test_new_cell_head_inherits_the_estimate_for_cut_cells():
    cluster = start_cluster([CutCells(at_s=0, cells=3, link="devices")])
    cluster.run_for(30 + EXTENSION_S)
    before = cluster.post_target(-2.0)
    restart_every_node(cluster)
    after = cluster.post_target(-2.0)
    assert before.fallback_mw < -0.1
    assert after.fallback_mw == pytest.approx(
        before.fallback_mw, rel=0.01
    )  # it follows the weather
    assert after.delivered_mw + after.fallback_mw == pytest.approx(-2.0, rel=0.01)
    cluster.run_for(cluster.scenario.timing.baseline_memory_s - 10)
    last = cluster.post_target(-2.0)
    assert last.fallback_mw == 0
    assert last.baseline_mw == pytest.approx(after.baseline_mw + after.fallback_mw, rel=0.05)


def test_new_dispatcher_head_inherits_the_estimate_for_an_unreachable_shard():
    cluster = start_cluster()
    drop_frames_of_first_shard(cluster, Envelopes)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, Summary) and packet.message.shard == 0
    )
    cluster.run_for(30 + EXTENSION_S)
    before = cluster.post_target(-2.0)
    restart_every_node(cluster)
    assert cluster.post_target(-2.0).fallback_mw == before.fallback_mw < -0.1


def test_previous_setpoints_of_cut_cells_count_when_their_shard_fails_next():
    cluster = start_cluster([CutCells(at_s=0.2, cells=3, link="devices")])
    cluster.post_target(-2.0)
    cluster.run_for(0.2)
    first = cluster.post_target(0)
    assert first.overshoot_mw > 0.2
    hold_messages(cluster, Shares)
    assert cluster.post_target(0).overshoot_mw == pytest.approx(first.overshoot_mw, rel=0.01)


@pytest.mark.parametrize("killed_node", range(3))
def test_previous_setpoints_count_when_a_head_dies_just_after_the_gateway(killed_node):
    cluster = start_cluster()
    cluster.post_target(-2.0)
    hold_messages(cluster, GatewayFrame)
    cluster.kill_node(killed_node)
    for _ in range(3):
        report = cluster.post_target(0)
        assert report.overshoot_mw > abs(report.delivered_mw - 2.0) - 0.02
        cluster.run_for(1)


def test_new_cell_head_without_telemetry_expects_no_lapse_of_inherited_leases():
    cluster = start_cluster()
    cluster.post_target(-2.0)
    hold_messages(cluster, GatewayFrame)
    cluster.kill_node(cluster.find_head_node(cluster.topology.shards[0].cell_group))
    cluster.run_for(2)
    report = cluster.post_target(-2.0)
    assert report.fallback_mw == 0
    assert report.expected_mw == pytest.approx(-2.0, abs=0.02)


def post_unacknowledged_target(lost_type, previous_mw, connected_s):
    """Post -2 MW while frames of `lost_type` are lost. Cut all gateways `connected_s` later."""
    cluster = start_cluster()
    cluster.post_target(previous_mw)
    hold_messages(cluster, lost_type)
    cluster.post_target(-2.0)
    cluster.run_for(connected_s)
    hold_messages(cluster, GatewayFrame)
    return cluster


@pytest.mark.parametrize("previous_mw", [0, -0.5])
@pytest.mark.parametrize("lost_type", [Acknowledgement, Setpoints])
def test_later_reports_cover_setpoints_without_an_acknowledgement(
    lost_type, previous_mw, monkeypatch
):
    """No telemetry has `setpoints_id`, so nothing shows what has arrived."""
    monkeypatch.setattr(TelemetryCollector, "observe_setpoints", lambda *_: None)
    cluster = post_unacknowledged_target(lost_type, previous_mw, connected_s=0)
    for _ in range(3):
        report = cluster.post_target(0)
        assert report.expected_range_mw[0] <= -1.99 < 0 <= report.expected_range_mw[1]
        assert report.expected_mw == pytest.approx(previous_mw, abs=0.01)
        cluster.run_for(1)


@pytest.mark.parametrize("previous_mw", [0, -0.5])
@pytest.mark.parametrize("lost_type", [Acknowledgement, Setpoints])
def test_telemetry_shows_whether_unacknowledged_setpoints_arrived(lost_type, previous_mw):
    report = post_unacknowledged_target(lost_type, previous_mw, connected_s=4).post_target(0)

    expected_mw = -2.0 if lost_type is Acknowledgement else previous_mw
    assert report.overshoot_mw == -report.expected_mw == pytest.approx(-expected_mw, abs=0.01)
    assert report.expected_range_mw[0] <= -1.99 < 0 <= report.expected_range_mw[1]


@pytest.mark.parametrize("previous_mw", [0, -0.5])
@pytest.mark.parametrize("lost_type", [Acknowledgement, Setpoints])
def test_range_covers_unacknowledged_setpoints_after_an_immediate_cut(lost_type, previous_mw):
    cluster = post_unacknowledged_target(lost_type, previous_mw, connected_s=0)
    for _ in range(3):
        report = cluster.post_target(0)
        assert report.expected_range_mw[0] <= -1.99 < 0 <= report.expected_range_mw[1]
        cluster.run_for(1)


@pytest.mark.parametrize("previous_mw", [0, -0.5])
def test_setpoints_whose_acknowledgement_was_lost_count_in_later_reports(previous_mw):
    cluster = post_unacknowledged_target(Acknowledgement, previous_mw, connected_s=0)
    for _ in range(4):
        report = cluster.post_target(0)
        assert report.expected_range_mw[0] <= -1.99
        assert report.overshoot_mw == -report.expected_mw == pytest.approx(2.0, abs=0.01)
        cluster.run_for(1)
    # A report is for the end of its interval, at which the setpoints of the fifth have just ended.
    report = cluster.post_target(0)
    assert report.expected_range_mw[0] <= -1.99
    assert report.overshoot_mw == -report.expected_mw
    cluster.run_for(4)
    assert measure_change_mw(cluster) > -0.3
    cluster.run_for(0.2)
    assert report.expected_mw == pytest.approx(measure_change_mw(cluster), abs=0.01)


@pytest.mark.parametrize("target_mw", [-7.0, 2.0])
def test_report_omits_power_that_envelopes_clipped_while_it_waited_for_another_shard(target_mw):
    cluster = start_cluster()
    cluster.submit_request(0, DerateFeeder(2, 0.1), lambda _: None)
    cluster.run_for(1)  # the reduced envelopes follow within the next second
    drop_frames_of_first_shard(cluster, Setpoints)
    report = cluster.post_target(target_mw)
    # A later reading would include the corrections that follow the report.
    true_mw = measure_change_mw(cluster)
    assert abs(true_mw) < 0.9 * abs(report.accepted_mw - report.unconfirmed_mw)
    assert report.delivered_mw == pytest.approx(true_mw, rel=0.02)


def test_metered_power_of_a_zero_target_does_not_cover_a_shard_that_has_just_failed():
    cluster = start_cluster()
    cluster.post_target(-2.0)
    drop_frames_of_first_shard(cluster, GatewayFrame)
    report = read_metered_report(cluster, cluster.post_target(0))
    expected_fraction = 1 - len(cluster.topology.shards[0].homes) / 1800
    assert report.metered_home_fraction == pytest.approx(expected_fraction, abs=1e-6)


def test_capacity_omits_the_batteries_of_a_silent_gateway_until_it_returns():
    cluster = start_cluster()

    def read_energies_mwh():
        cluster.run_for(12)
        capacity = cluster.send_request(GetCapacity(), Capacity)
        return capacity.stored_mwh, capacity.storable_mwh

    initial_mwh = read_energies_mwh()
    assert min(initial_mwh) > 0
    drop_frames_of_first_shard(cluster, GatewayFrame)
    for energy_mwh, total_mwh in zip(read_energies_mwh(), initial_mwh, strict=True):
        assert 0 < energy_mwh < 0.9 * total_mwh
    cluster.network.drop_rules.clear()
    assert read_energies_mwh() == pytest.approx(initial_mwh, rel=0.02)


def test_share_of_a_gateway_that_missed_one_dispatch_moves_to_other_cells():
    cluster = start_cluster()
    drop_frames_of_first_shard(cluster, GatewayFrame)
    assert cluster.post_target(-2.0).latency_ms > 1500
    cluster.run_for(0.1)
    report = cluster.post_target(-2.0)
    assert report.latency_ms < 100
    assert report.delivered_mw == pytest.approx(report.accepted_mw, rel=0.01)
    assert report.delivered_mw + report.unconfirmed_mw == pytest.approx(-2.0, rel=0.01)


def test_shard_whose_outcome_misses_the_cutoff_is_in_the_next_dispatch():
    cluster = start_cluster(separate_heads=True)
    for _ in range(8):  # phases of the renewal period
        packets = hold_packets(
            cluster, lambda each: isinstance(each.message, Outcome) and each.message.group == 1
        )
        assert cluster.post_target(-1.0).unavailable_cell_count
        cluster.run_for(0.1)
        release_packets(cluster, packets)
        cluster.run_for(1.9)
        assert cluster.post_target(-1.0).unavailable_cell_count == 0
        cluster.run_for(8.5)
