import msgspec
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Acknowledgement, Telemetry
from cellvpp.protocol.requests import GetReport
from cellvpp.protocol.views import Report
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.support import hold_messages, release_packets, start_cluster


def interrupt_dispatch(cluster, killed_node, api_node):
    """Kill `killed_node` once every cell has accepted its share, and return the responses."""
    held, responses = hold_messages(cluster, Acknowledgement), []
    cluster.submit_request(api_node, cluster.create_target(-0.5), responses.append)
    cluster.wait_until(lambda: len(held) == len(cluster.topology.shards))
    cluster.kill_node(killed_node)
    cluster.network.drop_rules.clear()
    return responses


@pytest.mark.parametrize("separate_heads", [False, True])
@pytest.mark.parametrize("group", [DISPATCHER_GROUP, 1, 2], ids=["dispatcher", "feeder", "cell"])
def test_dispatch_completes_with_its_accepted_shares_when_a_head_dies(group, separate_heads):
    cluster = start_cluster(separate_heads=separate_heads)
    killed_node = cluster.find_head_node(group)
    responses = interrupt_dispatch(cluster, killed_node, api_node=(killed_node + 1) % 3)
    cluster.wait_until(lambda: responses, timeout_s=1.5)
    report = msgspec.json.decode(responses[0], type=Report)
    assert (report.sequence, report.accepted_mw, report.unavailable_cell_count) == (1, -0.5, 0)
    assert report.delivered_mw == pytest.approx(-0.5, rel=0.01)


def test_inherited_target_that_nobody_retries_is_reported_as_unconfirmed():
    cluster = start_cluster()
    killed_node = cluster.find_head_node(DISPATCHER_GROUP)
    interrupt_dispatch(cluster, killed_node, api_node=killed_node)
    cluster.run_for(5)
    report = cluster.send_request(GetReport(1), Report)
    assert (report.delivered_mw, report.unconfirmed_mw, report.shortfall_mw) == (0, -0.5, 0.5)
    assert report.expected_range_mw[0] <= -0.5
    assert cluster.post_target(-0.2).sequence == 2


def test_target_is_refused_while_the_dispatcher_has_no_majority():
    cluster = start_cluster()
    cluster.kill_node(0)
    cluster.kill_node(1)
    cluster.run_for(2)
    assert cluster.post_target(-0.5).reason == "unavailable"


def test_shard_without_a_majority_is_shortfall_by_no_quorum():
    cluster = start_cluster(nodes=9)
    placement = cluster.settings.placement
    killed_nodes = max(
        (set(nodes) - set(placement[DISPATCHER_GROUP]) for nodes in placement.values()), key=len
    )
    for killed_node in sorted(killed_nodes)[:2]:
        cluster.kill_node(killed_node)
    first = cluster.post_target(-0.5)
    assert first.shortfall_by_cause_mw.no_quorum == pytest.approx(0.5 + first.accepted_mw)
    second = cluster.post_target(-0.5)
    assert second.affected_feeders == first.affected_feeders != []
    assert second.latency_ms < 100 < first.latency_ms


def test_new_dispatcher_waits_for_a_shard_whose_new_head_gets_telemetry_late():
    cluster = start_cluster()
    killed_node = cluster.find_head_node(DISPATCHER_GROUP)
    held, responses = hold_messages(cluster, Telemetry), []
    cluster.kill_node(killed_node, discard_unsynced=False)
    cluster.submit_request((killed_node + 1) % 3, cluster.create_target(-0.5), responses.append)
    cluster.run_for(0.7)
    release_packets(cluster, held)
    cluster.wait_until(lambda: responses)
    report = msgspec.json.decode(responses[0], type=Report)
    assert report.unavailable_cell_count == 0
    assert report.delivered_mw == pytest.approx(-0.5, rel=0.01)


def test_late_retry_is_refused_after_many_other_clients_and_a_failover():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=10, cells=1, feeders=1)))
    cluster.wait_until_ready()
    older = cluster.create_target(-0.001)
    cluster.post_target(-0.002)
    for index in range(1025):
        cluster.send_request(cluster.create_target(0, client_id=f"other-{index}"), Report)
    cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP))
    assert cluster.send_request(older, Report).reason == "conflict"
