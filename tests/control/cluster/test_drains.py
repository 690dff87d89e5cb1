"""Drains are decided in the dispatcher's log, and reach every node."""

from functools import partial
from pathlib import Path

import pytest

from cellvpp.consensus.storage import DrainCounts, DrainFlags, RecoveredState, WriteBatch
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import Call
from cellvpp.protocol.requests import DrainNode, Refusal
from cellvpp.protocol.views import Status
from cellvpp.runtime.wal.store import LogStore
from tests.control.cluster.test_recovery import isolate_nodes
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import hold_packets


def list_drained_nodes(cluster):
    """Return the distinct sets of drained nodes that the running nodes know."""
    peers = [process.machine.replicas.peers for process in cluster.list_running_processes()]
    return {tuple(filter(each.is_drained, range(len(cluster.nodes)))) for each in peers}


def test_confirmed_drain_survives_the_loss_of_the_answering_node():
    cluster = start_cluster(nodes=5)
    cluster.nodes[0].fsync_s = 0.1
    packets = hold_packets(cluster, lambda packet: packet.source == 0)
    cluster.loop.call_later(0.15, cluster.network.drop_rules.clear)
    assert isinstance(cluster.send_request(DrainNode(4), Status, node_id=0), Status)
    cluster.kill_node(0)
    cluster.run_for(1)
    assert packets
    assert cluster.get_status().nodes[4].state in ("draining", "drained")


def test_drain_flag_that_no_other_node_can_store_is_not_confirmed():
    cluster = start_cluster(nodes=5)
    isolate_nodes(cluster, [0])
    cluster.run_for(2)
    assert isinstance(cluster.send_request(DrainNode(4), Status, node_id=1), Status)
    response = cluster.send_request(DrainNode(4, is_drained=False), Status, node_id=0)
    assert response.reason == "unavailable"
    cluster.network.drop_rules.clear()
    cluster.run_for(5)
    assert list_drained_nodes(cluster) == {(4,)}


def test_concurrent_drains_leave_enough_nodes_for_the_replicas():
    cluster, responses = start_cluster(nodes=4), []
    for node_id in (0, 1):
        cluster.submit_request(node_id, DrainNode(node_id), responses.append)
    cluster.wait_until(lambda: len(responses) == 2)
    assert any(isinstance(response, Refusal) for response in responses)


@pytest.mark.parametrize(("node_count", "drain_count"), [(4, 2), (4, 4), (5, 2), (5, 3), (6, 4)])
def test_as_many_concurrent_drains_succeed_as_the_replicas_allow(node_count, drain_count):
    cluster, responses = start_cluster(nodes=node_count), {}
    cluster.nodes[-1].fsync_s = 0.1
    for node_id in range(drain_count):
        cluster.submit_request(node_id, DrainNode(node_id), partial(responses.__setitem__, node_id))
    cluster.wait_until(lambda: len(responses) == drain_count)
    accepted = {node_id for node_id, response in responses.items() if isinstance(response, bytes)}
    assert len(accepted) == node_count - 3
    assert all(responses[node_id].reason == "conflict" for node_id in responses.keys() - accepted)
    expected_states = ["drained" if each in accepted else "up" for each in range(node_count)]
    cluster.wait_until(
        lambda: [each.state for each in cluster.get_status().nodes] == expected_states
    )


def test_drains_in_both_halves_of_a_partition_leave_enough_nodes():
    cluster = start_cluster(nodes=6)
    cluster.network.drop_rules.append(
        lambda packet: (
            {packet.source, packet.destination} <= set(range(6))
            and packet.source // 3 != packet.destination // 3
        )
    )
    cluster.run_for(2)
    responses = [
        cluster.send_request(DrainNode(drained), Status, node_id)
        for drained, node_id in ((3, 0), (4, 0), (0, 3), (1, 3))
    ]
    assert any(isinstance(response, Refusal) for response in responses)
    cluster.network.drop_rules.clear()
    cluster.wait_until(lambda: len(list_drained_nodes(cluster)) == 1)
    assert len(*list_drained_nodes(cluster)) <= 3
    cluster.wait_until(lambda: all(each.state != "draining" for each in cluster.get_status().nodes))


def test_drain_is_confirmed_although_another_node_cannot_store_its_flag():
    cluster = start_cluster(nodes=5)
    cluster.nodes[3].fsync_s = 8.0
    assert isinstance(cluster.send_request(DrainNode(4), Status, node_id=0), Status)


def test_revoked_node_stays_drained():
    cluster = start_cluster(nodes=4)
    for is_drained in (True, False):
        assert isinstance(cluster.send_request(DrainNode(3, is_drained), Status), Status)
    cluster.nodes[0].process.machine.replicas.peers.merge_drains(
        DrainFlags(revoked_nodes=frozenset({3}))
    )
    cluster.run_for(10)

    for node_id in range(3):
        refusal = cluster.send_request(DrainNode(3, is_drained=False), Status, node_id=node_id)
        assert "node 3 is revoked" in refusal.message
    assert cluster.get_status().nodes[3].state == "drained"


@pytest.mark.parametrize("has_failover", [False, True])
def test_delayed_copy_of_a_drain_does_not_undo_a_later_request(has_failover):
    cluster, copies = start_cluster(nodes=5), []
    head_node = cluster.find_head_node(DISPATCHER_GROUP)
    caller, drained = sorted(set(range(5)) - {head_node})[:2]
    cluster.network.drop_rules.append(
        lambda packet: copies.append(packet.message) if isinstance(packet.message, Call) else None
    )
    assert isinstance(cluster.send_request(DrainNode(drained), Status, caller), Status)
    drain_call = copies[0]
    assert isinstance(cluster.send_request(DrainNode(drained, False), Status, caller), Status)
    if has_failover:
        cluster.kill_node(head_node, discard_unsynced=False)
        cluster.run_for(1)
    process = cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)].process
    process.run_step(partial(process.machine.receive_from_node, caller, drain_call))
    cluster.run_for(2)

    assert list_drained_nodes(cluster) == {()}


def test_flags_of_an_earlier_release_carry_over_into_the_log():
    cluster = start_cluster(nodes=6)
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        store = LogStore(Path("log"), node.disk)
        store.recover()
        counts = {4: 3_600_000_000_001, 5: 2} if node_id else {5: 1}  # node 0 missed two changes
        store.write(WriteBatch(0, [DrainCounts(counts)]))
        node.start()
    cluster.run_for(10)
    assert list_drained_nodes(cluster) == {(4,)}

    assert isinstance(cluster.send_request(DrainNode(3), Status), Status)
    cluster.run_for(1)
    assert list_drained_nodes(cluster) == {(3, 4)}
    cluster.find_head_node(DISPATCHER_GROUP)
    assert cluster.list_heads(DISPATCHER_GROUP)[0].state.drains.node_ids == {3, 4}


def test_revocation_of_an_earlier_release_stays_final():
    state = RecoveredState()
    state.replay_record(DrainCounts({1: 2**62 - 1, 2: 1}))
    assert state.drains == DrainFlags(1, frozenset({2}), frozenset({1}))
