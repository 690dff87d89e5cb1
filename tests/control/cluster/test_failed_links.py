"""Nodes relay their messages around failed links."""

import pytest

from cellvpp.consensus.messages import Heartbeat, StaleTerm
from cellvpp.consensus.storage import DrainFlags
from cellvpp.control.host.relay import HOLD_DOWN_S
from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import Relayed
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet
from tests.control.cluster.test_connectivity import (
    check_full_delivery,
    check_stable_heads,
    cut_gateway,
    cut_link,
    list_epochs,
    list_heads,
)
from tests.control.support import start_cluster
from tests.simulator.virtual.clusters import record_messages


@pytest.mark.parametrize(
    ("failed_links", "indices_without_gateway"),
    [
        ([(0, 3), (0, 4), (1, 2), (2, 3)], [0, 1, 2]),
        ([(0, 2), (0, 3), (1, 2), (1, 4), (2, 4)], [0, 1, 4]),
    ],
    ids=["feeder head", "cell head"],
)
def test_heads_reach_the_replica_that_can_serve_their_shard(failed_links, indices_without_gateway):
    """Links join indices in the shard's placement. Replica 3 has its gateway and a majority."""
    scenario = Scenario(
        grid=GridSpec(homes=60, cells=3, feeders=1), cluster=ClusterTable(nodes=7, replicas=5)
    )
    cluster = VirtualCluster(scenario)
    cluster.wait_until_ready()
    cluster.run_for(5)
    node_ids = cluster.settings.placement[cluster.topology.shards[0].cell_group]
    for first, second in failed_links:
        cut_link(cluster, node_ids[first], node_ids[second])
    for index in indices_without_gateway:
        cut_gateway(cluster, node_ids[index])
    cluster.run_for(60)
    assert cluster.fleet.machine.simulations[0].homes.leases.state.is_leased.all()


def list_relayed_nodes(cluster):
    return [node.process.machine.relay.relayed_nodes for node in cluster.nodes]


def report_disconnect(cluster, *node_ids):
    for node_id, peer in (node_ids, node_ids[::-1]):
        process = cluster.nodes[node_id].process
        process.run_step(process.machine.report_disconnect, peer)


@pytest.mark.parametrize("directions", [[(0, 2)], [(2, 0)], [(0, 2), (2, 0)]], ids=str)
def test_failed_link_to_the_dispatcher_moves_no_head_and_costs_no_cell(directions):
    cluster = start_cluster()
    assert cluster.find_head_node(DISPATCHER_GROUP) == 2
    initial_epochs, status = list_epochs(cluster), cluster.get_status()
    cluster.network.drop_rules.append(lambda each: (each.source, each.destination) in directions)
    check_full_delivery(cluster)
    cluster.run_for(3)
    report_disconnect(cluster, 0, 2)  # as the transport does after 3 s of silence
    for _ in range(40):
        assert cluster.nodes[0].process.machine.get_status().groups == status.groups
        cluster.run_for(0.05)
    check_full_delivery(cluster)

    cluster.network.drop_rules.clear()
    cluster.run_for(HOLD_DOWN_S - 1)
    assert list_relayed_nodes(cluster) == [{2}, set(), {0}]
    cluster.run_for(1.5)
    relayed = record_messages(cluster, Relayed)
    check_full_delivery(cluster)
    assert not relayed
    assert list_epochs(cluster) == initial_epochs


def test_messages_pass_several_relays_when_the_links_form_a_chain():
    cluster = start_cluster(nodes=5, replicas=5)
    for first in range(5):
        for second in range(first + 2, 5):
            cut_link(cluster, first, second)
    relayed = record_messages(cluster, Relayed)
    cluster.run_for(10)
    check_stable_heads(cluster, 5)
    check_full_delivery(cluster)
    assert (0, 1, 2, 3, 4) in {message.path for message in relayed}
    assert all(group.state == "healthy" for group in cluster.get_status().groups)


def test_dead_or_stalled_node_causes_no_relayed_message_but_heartbeats():
    cluster = start_cluster(nodes=5)
    relayed = record_messages(cluster, Relayed)
    for pause_s in (0.16, 0.21, 1.0):
        cluster.nodes[1].process.pause()
        cluster.run_for(pause_s)
        cluster.nodes[1].process.resume()
        cluster.run_for(1)
    cluster.kill_node(1)
    cluster.run_for(3)
    assert {type(each.message) for each in relayed} == {Heartbeat}
    relayed.clear()
    check_full_delivery(cluster)
    cluster.run_for(3)
    assert not relayed


def test_death_of_a_node_behind_a_failed_link_is_noticed():
    cluster = start_cluster()
    cut_link(cluster, 0, 2)
    cluster.run_for(3)
    report_disconnect(cluster, 0, 2)
    cluster.kill_node(2, discard_unsynced=False)
    cluster.run_for(0.5)
    assert not cluster.nodes[0].process.machine.replicas.peers.is_reachable(2)
    cluster.run_for(1)
    check_full_delivery(cluster)


@pytest.mark.parametrize(
    ("fault", "sender", "path", "is_delivered"),
    [
        ("none", 1, (0, 1, 2), True),
        ("none", 0, (0, 1, 2), False),
        ("none", 1, (0, 1), False),
        ("revoked source", 1, (0, 1, 2), False),
        ("new connection", 1, (0, 1, 2), False),
        ("new connection", 1, None, False),
    ],
)
def test_message_needs_a_valid_path_and_a_checked_connection(fault, sender, path, is_delivered):
    """After a new connection, only a heartbeat shows whether either end is an old snapshot."""
    cluster = start_cluster()
    node, message = cluster.nodes[2].process.machine, StaleTerm(DISPATCHER_GROUP, 10**9)
    if fault == "revoked source":
        node.replicas.peers.merge_drains(DrainFlags(revoked_nodes=frozenset({0})))
    elif fault == "new connection":
        cut_link(cluster, 1, 2)
        cluster.run_for(1)
        report_disconnect(cluster, 1, 2)
    cluster.network.deliver_packet(Packet(sender, 2, Relayed(path, message) if path else message))
    assert (node.replicas.replicas[DISPATCHER_GROUP].term == message.term) == is_delivered


def test_head_is_stable_when_its_quorum_across_a_partial_partition_needs_a_slow_disk():
    cluster = start_cluster(nodes=5, replicas=5)
    dispatcher_node = cluster.find_head_node(DISPATCHER_GROUP)
    group, nodes = next(
        (group, nodes)
        for group, nodes in cluster.settings.placement.items()
        if dispatcher_node not in nodes[:2]
    )
    head_node, second_node = nodes[:2]
    slow_node, _ = (node for node in nodes[2:] if node != dispatcher_node)
    cluster.nodes[slow_node].fsync_s = cluster.nodes[dispatcher_node].fsync_s = 0.25
    cut_link(cluster, head_node, dispatcher_node)
    cut_link(cluster, head_node, second_node)
    cluster.run_for(5)
    epoch = cluster.get_status().groups[group].epoch
    cluster.run_for(5)
    assert cluster.get_status().groups[group].epoch == epoch
    assert cluster.find_head_node(group) == head_node


def test_dispatcher_head_serves_a_shard_of_which_it_reaches_no_replica_directly():
    cluster = start_cluster(nodes=7)
    placement, initial_heads = cluster.settings.placement, list_heads(cluster)
    dispatcher_node = initial_heads[DISPATCHER_GROUP]
    shard_nodes = next(
        nodes
        for nodes in placement.values()
        if dispatcher_node not in nodes and len({*nodes} & {*placement[DISPATCHER_GROUP]}) < 2
    )
    for node_id in shard_nodes:
        cut_link(cluster, dispatcher_node, node_id)
    cluster.run_for(7)
    check_full_delivery(cluster)
    check_stable_heads(cluster)
    cluster.network.drop_rules.clear()
    cluster.run_for(15)
    assert list_heads(cluster) == initial_heads


def test_no_head_moves_while_a_link_to_the_dispatcher_keeps_failing():
    def flap_link():
        cut_link(cluster, dispatcher_node, faulty_node)
        cluster.run_for(2)
        cluster.network.drop_rules.clear()
        cluster.run_for(2)

    cluster = start_cluster()
    dispatcher_node = cluster.find_head_node(DISPATCHER_GROUP)
    placement = cluster.settings.placement.values()
    faulty_node = next(nodes[0] for nodes in placement if nodes[-1] == dispatcher_node)
    initial_epochs = list_epochs(cluster)
    for _ in range(7):
        flap_link()
    assert list_epochs(cluster) == initial_epochs
