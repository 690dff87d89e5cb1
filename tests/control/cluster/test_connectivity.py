import msgspec
import pytest

from cellvpp.consensus.messages import VoteRequest
from cellvpp.control.cluster.connectivity import Connectivity
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.model.topology import DISPATCHER_GROUP, GatewayRange, Topology
from cellvpp.protocol.requests import GetCapacity
from cellvpp.protocol.views import Capacity
from cellvpp.simulator.virtual.network import GATEWAY
from tests.control.support import start_cluster


def cut_link(cluster, *addresses):
    cluster.network.drop_rules.append(
        lambda packet: {packet.source, packet.destination} == set(addresses)
    )


def report_gateway_connection(cluster, node_id, is_connected):
    process = cluster.nodes[node_id].process
    process.run_step(process.machine.report_gateway_connection, 0, is_connected)


def list_heads(cluster):
    return [cluster.find_head_node(group) for group in range(cluster.topology.group_count)]


def check_full_delivery(cluster):
    report = cluster.post_target(-0.5, cluster.find_head_node(DISPATCHER_GROUP))
    assert report.unavailable_cell_count == 0
    assert report.delivered_mw == pytest.approx(-0.5, rel=0.01)


def test_cell_head_leaves_a_node_that_cannot_reach_its_gateway():
    cluster = start_cluster()
    initial_heads = list_heads(cluster)
    isolated_node = initial_heads[cluster.topology.shards[0].cell_group]
    cut_link(cluster, isolated_node, GATEWAY)
    report_gateway_connection(cluster, isolated_node, False)
    cluster.run_for(20)
    check_full_delivery(cluster)
    cluster.network.drop_rules.clear()
    report_gateway_connection(cluster, isolated_node, True)
    cluster.run_for(2)
    assert list_heads(cluster) == initial_heads


@pytest.mark.parametrize("gateways_down_for_all", [set(), {1, 2}])
def test_cell_head_moves_to_the_replica_that_reaches_the_most_cells(gateways_down_for_all):
    cluster = start_cluster()
    gateways = [GatewayRange(cell, cell, 1) for cell in range(9)]
    topology = Topology(msgspec.structs.replace(cluster.topology.index, gateways=gateways))
    group = topology.shards[0].cell_group
    isolated_node = cluster.find_head_node(group)
    for node_id, node in enumerate(cluster.nodes):
        connectivity = Connectivity(cluster.settings, node.process.machine.replicas, Scheduler(0.0))
        connectivity.set_topology(topology)
        for gateway_id in gateways_down_for_all | ({0} if node_id == isolated_node else set()):
            connectivity.record_connection(gateway_id, False, node.process.clock.read_s())
        node.process.machine._connectivity = connectivity
    cluster.run_for(2)
    groups = cluster.get_status().groups
    assert groups[group].head not in (None, isolated_node)
    cluster.run_for(10)
    assert cluster.get_status().groups == groups


@pytest.mark.parametrize("detection_spread_s", [0.2, 0.75])
def test_outage_of_the_gateway_itself_moves_no_head(detection_spread_s):
    cluster = start_cluster()
    initial_groups = cluster.get_status().groups
    for is_connected in (False, True):
        for node_id in range(3):
            report_gateway_connection(cluster, node_id, is_connected)
            cluster.run_for(detection_spread_s / 2)
        cluster.run_for(3)
    assert cluster.get_status().groups == initial_groups


def report_keepalive(cluster, node_id, is_timely):
    process = cluster.nodes[node_id].process
    process.run_step(process.machine.report_gateway_keepalive, 0, is_timely)


def test_short_stalls_of_a_gateway_move_no_head_although_one_node_misses_them():
    cluster = start_cluster()
    initial_groups = cluster.get_status().groups
    for is_timely in [False, True] * 8:
        for node_id in (0, 1):
            report_keepalive(cluster, node_id, is_timely)
        cluster.run_for(0.5)
    assert cluster.get_status().groups == initial_groups


def test_cell_head_leaves_the_only_node_to_which_its_gateway_is_silent():
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group
    node_id = cluster.find_head_node(group)
    report_keepalive(cluster, node_id, False)
    cluster.run_for(1.5)
    assert cluster.find_head_node(group) != node_id


def test_gateway_that_disconnects_from_every_head_soon_stops_moving_it():
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group
    epochs = []
    for _ in range(24):
        node_id = cluster.find_head_node(group)
        for is_connected, duration_s in ((False, 1.0), (True, 0.2)):
            report_gateway_connection(cluster, node_id, is_connected)
            cluster.run_for(duration_s)
        epochs.append(cluster.get_status().groups[group].epoch)
    assert epochs[-1] == epochs[10]

    cut_link(cluster, node_id, GATEWAY)
    report_gateway_connection(cluster, node_id, False)
    cluster.run_for(4)
    assert cluster.find_head_node(group) != node_id


def test_dispatch_waits_for_the_head_to_leave_a_node_that_lost_its_gateway():
    cluster = start_cluster()
    isolated_node = cluster.find_head_node(cluster.topology.shards[0].cell_group)
    cut_link(cluster, isolated_node, GATEWAY)
    report_gateway_connection(cluster, isolated_node, False)
    check_full_delivery(cluster)


def test_disconnected_gateway_delays_no_report_and_serves_again_at_once():
    cluster = start_cluster()
    for node_id in range(3):
        cut_link(cluster, node_id, GATEWAY)
        report_gateway_connection(cluster, node_id, False)
    cluster.run_for(1.1)
    report = cluster.post_target(-0.5)
    assert report.latency_ms < 100
    assert report.unavailable_cell_count == 9
    cluster.network.drop_rules.clear()
    for node_id in range(3):
        report_gateway_connection(cluster, node_id, True)
    cluster.run_for(0.3)
    check_full_delivery(cluster)


def test_every_replica_records_the_published_headroom():
    cluster = start_cluster()
    recording_nodes = set()

    def observe_step(address, output):
        if address != GATEWAY and any(record.first_feeder == 0 for record in output.records):
            recording_nodes.add(address)

    cluster.environment.step_observers.append(observe_step)
    cluster.run_for(5)
    assert recording_nodes == {0, 1, 2}


def delay_links(cluster, node_ids, delay_s):
    """Delay every message between `node_ids` and any other node."""

    def delay_packet(packet):
        addresses = {packet.source, packet.destination}
        if is_delayed := GATEWAY not in addresses and bool(addresses & set(node_ids)):
            cluster.loop.call_later(delay_s, cluster.network.deliver_packet, packet)
        return is_delayed

    cluster.network.drop_rules.append(delay_packet)


@pytest.mark.parametrize("delay_s", [0.2, 0.35])
def test_heads_leave_a_node_with_slow_links_until_they_recover(delay_s):
    cluster = start_cluster()
    initial_heads = list_heads(cluster)
    slow_node = initial_heads[DISPATCHER_GROUP]
    delay_links(cluster, [slow_node], delay_s)
    for _ in range(8):
        cluster.run_for(4)
        assert slow_node not in list_heads(cluster)
        check_full_delivery(cluster)
    cluster.network.drop_rules.clear()
    cluster.run_for(10)
    assert list_heads(cluster) == initial_heads


def test_heads_are_stable_when_every_link_is_slow():
    cluster = start_cluster()
    delay_links(cluster, range(3), 0.16)
    cluster.run_for(15)
    heads = [cluster.list_heads(group) for group in range(cluster.topology.group_count)]
    cluster.run_for(30)
    assert [cluster.list_heads(group) for group in range(cluster.topology.group_count)] == heads


@pytest.mark.parametrize("outages_s", [(1, 1, 35), (35, 35, 35)])
def test_cell_head_leaves_a_node_that_loses_a_gateway_with_earlier_outages(outages_s):
    cluster = start_cluster()
    for outage_s in outages_s:
        for is_connected, duration_s in ((False, outage_s), (True, 5)):
            for node_id in range(3):
                report_gateway_connection(cluster, node_id, is_connected)
            cluster.run_for(duration_s)
    group = cluster.topology.shards[0].cell_group
    isolated_node = cluster.find_head_node(group)
    cut_link(cluster, isolated_node, GATEWAY)
    report_gateway_connection(cluster, isolated_node, False)
    cluster.run_for(7)
    assert cluster.find_head_node(group) != isolated_node
    check_full_delivery(cluster)


def test_cell_head_stays_off_a_node_whose_gateway_link_keeps_resetting():
    cluster = start_cluster()
    for is_connected, duration_s in ((False, 2), (True, 5)) * 4:
        for node_id in range(3):
            report_gateway_connection(cluster, node_id, is_connected)
        cluster.run_for(duration_s)
    group = cluster.topology.shards[0].cell_group
    faulty_node, head_nodes = cluster.find_head_node(group), []
    cut_link(cluster, faulty_node, GATEWAY)
    for is_connected, duration_s in ((False, 2), (True, 0.05)) * 30:
        report_gateway_connection(cluster, faulty_node, is_connected)
        cluster.run_for(duration_s)
        head_nodes.append(cluster.find_head_node(group))
    assert faulty_node not in head_nodes[20:]


@pytest.mark.parametrize("separate_heads", [True, False], ids=["one link", "expired certificate"])
def test_shard_keeps_its_leases_without_the_link_between_its_heads(separate_heads):
    cluster = start_cluster(separate_heads=separate_heads)
    dispatcher_node = cluster.find_head_node(DISPATCHER_GROUP)
    shard = next(
        shard
        for shard in cluster.topology.shards
        if dispatcher_node not in cluster.settings.placement[shard.cell_group][:2]
    )
    first_node, second_node, _ = cluster.settings.placement[shard.cell_group]
    cut_link(cluster, first_node, second_node)
    if not separate_heads:  # the restarted gateway cannot connect either
        cut_link(cluster, first_node, GATEWAY)
        report_gateway_connection(cluster, first_node, False)
    cluster.run_for(55)
    assert cluster.send_request(GetCapacity(), Capacity).leased_home_count == 1800


def cut_gateway(cluster, node_id):
    cut_link(cluster, node_id, GATEWAY)
    report_gateway_connection(cluster, node_id, False)


def list_epochs(cluster):
    """Return the highest term of each group, which a failed election also raises."""
    tables = [process.machine.replicas.replicas for process in cluster.list_running_processes()]
    groups = range(cluster.topology.group_count)
    return [max(table[group].term for table in tables if group in table) for group in groups]


def check_stable_heads(cluster, duration_s=20):
    initial_epochs = list_epochs(cluster)
    cluster.run_for(duration_s)
    assert list_epochs(cluster) == initial_epochs


def test_dispatcher_head_stays_when_a_shard_loses_its_majority():
    cluster = start_cluster(nodes=7)
    placement, initial_epoch = cluster.settings.placement, list_epochs(cluster)[DISPATCHER_GROUP]
    other_nodes = ({*nodes} - {*placement[DISPATCHER_GROUP]} for nodes in placement.values())
    for node_id in list(max(other_nodes, key=len))[:2]:
        cluster.kill_node(node_id)
    cluster.run_for(15)
    assert not all(map(cluster.list_heads, placement))
    assert list_epochs(cluster)[DISPATCHER_GROUP] == initial_epoch


def test_cell_head_serves_from_the_only_node_with_a_gateway_across_a_failed_link():
    cluster = start_cluster()
    dispatcher_node = cluster.find_head_node(DISPATCHER_GROUP)
    connected_node, other_node = {0, 1, 2} - {dispatcher_node}
    cut_link(cluster, dispatcher_node, connected_node)
    cluster.run_for(3)
    for node_id in (dispatcher_node, other_node):
        cut_gateway(cluster, node_id)
    cluster.run_for(10)
    check_full_delivery(cluster)
    check_stable_heads(cluster)


def test_cell_head_leaves_a_node_without_its_gateway_while_the_dispatcher_has_no_head():
    cluster = start_cluster()
    cluster.network.drop_rules.append(
        lambda packet: (
            isinstance(packet.message, VoteRequest) and packet.message.group == DISPATCHER_GROUP
        )
    )
    process = cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)].process
    process.run_step(lambda _: process.machine.replicas.step_down(DISPATCHER_GROUP, 0))
    cluster.run_for(2)
    group = cluster.topology.shards[0].cell_group
    isolated_node = cluster.find_head_node(group)
    cut_gateway(cluster, isolated_node)
    cluster.run_for(2)
    assert not cluster.list_heads(DISPATCHER_GROUP)
    assert cluster.find_head_node(group) != isolated_node


def test_heads_are_stable_while_a_node_reaches_only_one_other_directly():
    cluster = start_cluster(nodes=5, replicas=5)
    preferred_node, _, *other_nodes = cluster.settings.placement[DISPATCHER_GROUP]
    for node_id in other_nodes:
        cut_link(cluster, preferred_node, node_id)
    cluster.run_for(10)
    check_stable_heads(cluster)
    check_full_delivery(cluster)


def test_cell_head_does_not_return_to_a_cut_off_node_during_an_outage_of_the_gateway():
    cluster = start_cluster()
    group = cluster.topology.shards[0].cell_group
    isolated_node, *other_nodes = cluster.settings.placement[group]
    cut_gateway(cluster, isolated_node)
    cluster.run_for(5)
    for node_id in other_nodes:
        report_gateway_connection(cluster, node_id, False)
    check_stable_heads(cluster, duration_s=10)
