import msgspec
import pytest
from msgspec.structs import asdict, replace

from cellvpp.control.cell.evidence.record import SentLeases
from cellvpp.control.dispatcher.sequencer import MAX_QUEUED_TARGETS
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.protocol.messages import Call, Shares
from cellvpp.protocol.requests import GetCapacity, GetReport, ListReports, Refusal
from cellvpp.protocol.views import Capacity, Report, ReportPage
from cellvpp.simulator.field_events import CloudEdge, CutCells, FieldLink
from tests.control.support import hold_messages, release_packets, start_cluster
from tests.simulator.virtual.clusters import hold_packets, record_messages


def test_setpoints_sum_to_a_feasible_target_and_are_metered():
    cluster = start_cluster()
    frames = record_messages(cluster, Setpoints)
    report = cluster.post_target(-0.5)
    assert sum(int(frame.change_w.sum()) for frame in frames) == -500_000
    assert report.accepted_mw == -0.5
    assert report.delivered_mw == pytest.approx(-0.5, rel=0.01)
    assert report.metered_mw is None
    cluster.run_for(4)
    metered = cluster.send_request(GetReport(report.sequence), Report)
    assert metered.metered_mw == pytest.approx(-0.5, rel=0.02)
    assert metered.metered_net_export_mw == pytest.approx(report.baseline_mw - 0.5, abs=0.1)


@pytest.mark.parametrize(("target_mw", "capacity_name"), [(100, "up_mw"), (-100, "down_mw")])
def test_infeasible_target_falls_short_by_capacity(target_mw, capacity_name):
    cluster = start_cluster()
    available_mw = getattr(cluster.send_request(GetCapacity(), Capacity), capacity_name)
    report = cluster.post_target(target_mw)
    assert report.shortfall_by_cause_mw.capacity == pytest.approx(100 - available_mw)
    assert report.shortfall_mw == pytest.approx(100 - abs(report.delivered_mw))
    assert sum(asdict(report.shortfall_by_cause_mw).values()) == pytest.approx(report.shortfall_mw)


def test_capacity_that_appears_during_an_infeasible_target_is_used_at_once():
    cluster = start_cluster([CloudEdge(at_s=0, duration_s=9, solar_systems=1400, ramp_s=0)])
    cluster.run_for(8)
    report = cluster.post_target(-20)
    cluster.run_for(4)
    metered_mw = cluster.send_request(GetReport(report.sequence), Report).metered_mw
    assert metered_mw < 1.5 * report.expected_mw
    sequence = cluster.post_target(-20).sequence
    cluster.run_for(4)
    assert cluster.send_request(GetReport(sequence), Report).metered_mw < 1.5 * report.delivered_mw


@pytest.mark.parametrize("target_mw", [-8, 3])
def test_infeasible_target_gets_every_offer(target_mw):
    cluster = start_cluster()
    frames = record_messages(cluster, Setpoints)
    capacity = cluster.send_request(GetCapacity(), Capacity)
    report = cluster.post_target(target_mw)
    sent_mw = sum(int(frame.change_w.sum()) for frame in frames) / 1e6
    assert sent_mw == (capacity.up_mw if target_mw > 0 else -capacity.down_mw)
    assert 0.99 < report.delivered_mw / report.accepted_mw <= 1
    assert report.shortfall_by_cause_mw.capacity > 0.1


def test_absolute_target_is_cleared_against_the_baseline():
    cluster = start_cluster()
    request = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
    report = cluster.send_request(request, Report)
    assert report.baseline_mw + report.target_mw == pytest.approx(1.0)
    assert cluster.send_request(request, Report) == report


def test_request_id_names_one_dispatch():
    cluster = start_cluster()
    request = cluster.create_target(-0.1234567)
    report = cluster.send_request(request, Report, node_id=0)
    assert cluster.send_request(request, Report, node_id=1) == report
    other_target = replace(request, export_change_mw=-0.2)
    assert cluster.send_request(other_target, Report).reason == "conflict"


def test_late_retry_cannot_replace_a_newer_target_of_its_client():
    cluster = start_cluster()
    other_client = cluster.create_target(-0.3, client_id="other")
    older = cluster.create_target(-0.1)
    cluster.post_target(-0.2)
    assert cluster.send_request(older, Report).reason == "conflict"
    assert cluster.send_request(other_client, Report).target_mw == -0.3


def test_renewal_cannot_replace_another_client_s_target_that_it_has_not_seen():
    cluster = start_cluster()

    def renew_target(seen_sequence):
        request = replace(cluster.create_target(-0.2), seen_sequence=seen_sequence)
        return cluster.send_request(request, Report)

    first = renew_target(0)
    assert renew_target(0).sequence == first.sequence + 1
    stop = cluster.send_request(cluster.create_target(0, client_id="other"), Report)
    assert renew_target(stop.sequence - 1).reason == "conflict"
    assert renew_target(stop.sequence).sequence == stop.sequence + 1


def test_targets_run_in_order_and_the_queue_is_bounded():
    cluster = start_cluster()
    responses = []
    for index in range(MAX_QUEUED_TARGETS + 1):
        cluster.submit_request(0, cluster.create_target(-index / 100), responses.append)
    cluster.run_for(1)
    refusal, *bodies = responses
    assert refusal.reason == "overloaded"
    targets_mw = [msgspec.json.decode(body, type=Report).target_mw for body in bodies]
    assert targets_mw == [-index / 100 for index in range(MAX_QUEUED_TARGETS)]


def test_target_that_was_held_up_between_nodes_is_dropped():
    cluster = start_cluster()
    other_node = (cluster.find_head_node(DISPATCHER_GROUP) + 1) % 3
    held = hold_messages(cluster, Call)
    request = replace(cluster.create_target(-0.1), client_sequence=None)
    assert cluster.send_request(request, Report, other_node).reason == "outcome_unknown"
    release_packets(cluster, held)
    cluster.run_for(1)
    assert cluster.send_request(ListReports(), ReportPage).dispatches == []


def deliver_late_shares(delay_s):
    """Return the report, and the setpoints of shares that arrive `delay_s` after their post."""
    cluster = start_cluster()
    held, release_s = hold_messages(cluster, Shares), cluster.loop.now_s + delay_s
    report = cluster.post_target(-0.5)
    assert report.shortfall_by_cause_mw.no_quorum == -report.unconfirmed_mw > 0
    assert report.unavailable_cell_count > 0
    cluster.loop.run_until(release_s)
    frames = record_messages(cluster, Setpoints)
    release_packets(cluster, [packet for packet in held if not packet.message.terms.correction])
    hold_packets(
        cluster, lambda item: isinstance(item.message, Shares) and item.message.terms.correction
    )
    cluster.run_for(1)
    assert held
    return report, frames


def test_share_that_arrives_after_its_interval_is_not_actuated():
    assert not deliver_late_shares(4.05)[1]


def test_share_that_misses_the_report_is_actuated_inside_its_range():
    report, frames = deliver_late_shares(3.0)
    late_w = sum({frame.shard: int(frame.change_w.sum()) for frame in frames}.values())
    assert late_w / 1e6 == pytest.approx(report.unconfirmed_mw, abs=0.001)
    assert report.expected_range_mw[0] <= report.confirmed_mw + late_w / 1e6


def test_other_cells_make_up_for_cut_cells_without_overshoot():
    cluster = start_cluster([CutCells(at_s=1, cells=3, link="devices")])
    reports = []
    for _ in range(14):
        reports.append(cluster.post_target(-2.0))
        cluster.run_for(4)
    assert all(report.latency_ms < 500 for report in reports)
    report = reports[-1]
    assert report.unavailable_cell_count == 3
    assert pytest.approx(report.fallback_mw, rel=0.02) == report.unconfirmed_mw < 0
    assert report.delivered_mw + report.unconfirmed_mw == pytest.approx(-2.0, rel=0.01)
    assert report.expected_mw == pytest.approx(-2.0, abs=0.02)
    assert (
        report.shortfall_mw == report.shortfall_by_cause_mw.unconfirmed < -1.5 * report.fallback_mw
    )
    assert cluster.post_target(-100).shortfall_by_cause_mw.unreachable > 0.1


def test_capacity_of_offline_homes_is_shortfall_by_unreachable():
    cluster = start_cluster([FieldLink(at_s=0, offline=0.5)])
    cluster.run_for(20)
    report = cluster.post_target(-100)
    assert report.shortfall_by_cause_mw.unreachable == pytest.approx(-report.delivered_mw, rel=0.2)


def test_unknown_report_is_not_found():
    refusal = start_cluster().send_request(GetReport(7), Report)
    assert refusal == Refusal("not_found", "there is no report with sequence 7")


def test_setpoints_follow_offers_that_change_while_the_shares_commit():
    cluster = start_cluster()
    for node in cluster.nodes:
        node.fsync_s = 0.02

    def withdraw_offers():
        for shard in cluster.topology.shards:
            [head] = cluster.list_heads(shard.cell_group)
            offering, issuer = head.envelopes.offering, head.envelopes.issuer
            ledger, is_leased = issuer.ledger, ~offering.is_offering
            offering.update_offers(
                SentLeases(
                    ledger.limits, ledger.defaults, ledger.limits, is_leased, issuer.expiry_s
                )
            )

    frames = record_messages(cluster, Setpoints)
    cluster.loop.call_at(cluster.loop.now_s + 0.035, withdraw_offers)
    assert cluster.post_target(-0.5).accepted_mw == -0.5
    assert frames
    assert not any(frame.change_w.any() for frame in frames if not frame.revision)
