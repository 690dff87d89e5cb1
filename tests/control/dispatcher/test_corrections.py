"""Corrections of an absolute target between dispatches."""

from msgspec.structs import replace

from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import MeteredBaseline, Shares, Summary
from cellvpp.protocol.requests import DerateFeeder
from cellvpp.protocol.views import FeederView, Report
from cellvpp.simulator.field_events import CloudEdge
from tests.control.estimation.test_estimates import measure_change_mw
from tests.control.support import hold_messages, start_cluster
from tests.simulator.virtual.clusters import record_messages


def test_head_survives_correcting_a_dispatch_that_addressed_no_shard():
    cluster = start_cluster()
    (head,) = cluster.list_heads(DISPATCHER_GROUP)
    head.market.store_baseline(MeteredBaseline(DISPATCHER_GROUP, 0, 0, 0.0, 1.0))
    hold_messages(cluster, Summary)
    head.market.offers.withdraw_offers(slice(None))
    target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
    assert cluster.send_request(target, Report).accepted_mw == 0
    cluster.run_for(2)
    assert cluster.list_heads(DISPATCHER_GROUP) == [head]


def test_corrections_of_a_new_head_follow_those_of_the_previous_one():
    cluster = start_cluster([CloudEdge(at_s=0, solar_systems=1400, ramp_s=30)])
    messages, numbers = record_messages(cluster, Shares), []
    for _ in range(2):
        node_id = cluster.find_head_node(DISPATCHER_GROUP)
        messages.clear()
        target = replace(cluster.create_target(0), export_change_mw=None, net_export_mw=1.0)
        cluster.send_request(target, Report, node_id)
        cluster.run_for(6)
        numbers.append({message.terms.correction for message in messages} - {0})
        cluster.kill_node(node_id)
        cluster.nodes[node_id].start()
        cluster.run_for(4)
    assert max(numbers[0]) < min(numbers[1])


def test_infeasible_target_takes_new_capacity_before_its_next_report():
    cluster = start_cluster()
    feeder_ids = range(len(cluster.topology.index.ids.feeders))
    for feeder_id in feeder_ids:
        cluster.send_request(DerateFeeder(feeder_id, 0.2, 0), FeederView)
    cluster.run_for(40)
    report = cluster.post_target(-100)
    for feeder_id in feeder_ids:
        cluster.send_request(DerateFeeder(feeder_id, 1.0, 1), FeederView)
    cluster.run_for(10)
    true_mw = measure_change_mw(cluster)
    assert true_mw < 1.1 * report.expected_mw
    assert cluster.post_target(-100).delivered_mw < 1.1 * report.delivered_mw
