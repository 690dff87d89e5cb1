"""A cluster that has lost committed entries reuses no epoch and no sequence."""

import pytest

from cellvpp.leases.terms import NO_LEASE_ID
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import LEASED, GatewayFrame
from cellvpp.protocol.requests import ListReports, RecoverGroups
from cellvpp.protocol.views import Report, ReportPage, Status
from tests.control.support import hold_messages, restart_every_node, start_cluster
from tests.simulator.virtual.clusters import EXTENSION_S, hold_packets

pytestmark = pytest.mark.usefixtures("current_clock")


def restart_in_turn(cluster):
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        node.start()
        cluster.run_for(2)
        cluster.post_target(-0.1)


def lose_disks(cluster, lost_nodes, disk="empty"):
    """Kill every node, and start those that keep their disks."""
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        if node_id in lost_nodes:
            node.damage_disk(disk)
        else:
            node.start()


def start_all_nodes(cluster):
    for node in cluster.nodes:
        node.start()


def forget_gateway_ids(cluster):
    """Leave the gateways as after their restart."""
    for simulation in cluster.fleet.machine.simulations.values():
        for gateway in simulation.gateways.members.values():
            gateway.telemetry._envelope_id = gateway.telemetry._setpoints_id = NO_LEASE_ID
            gateway.telemetry._checksums, gateway.telemetry._lease_end_s = {}, None


def isolate_nodes(cluster, node_ids):
    other_ids = set(range(len(cluster.nodes))) - set(node_ids)
    hold_packets(
        cluster,
        lambda packet: all(
            {packet.source, packet.destination} & set(side) for side in (node_ids, other_ids)
        ),
    )


def accept_lost_disks(cluster, group):
    """Check that `group` waits for an operator, and that `recover` then waits for old leases."""
    lease_expiry_s = cluster.settings.timing.lease_expiry_s
    cluster.run_for(lease_expiry_s + 5)
    health = cluster.get_status().groups[group]
    assert (health.head, health.state) == (None, "waiting")
    assert "cellvpp recover" in health.detail
    assert isinstance(cluster.send_request(RecoverGroups([]), Status), Status)
    cluster.run_for(lease_expiry_s - 1)
    assert cluster.get_status().groups[group].state == "recovering"
    cluster.run_for(2)


def post_and_verify_target(cluster):
    """Return a report of a target that needs every shard, after checking that it was met."""
    report = cluster.post_target(-2.0)
    assert report.delivered_mw == pytest.approx(-2.0, rel=0.02)
    assert report.unavailable_cell_count == 0
    for shard in cluster.topology.shards:
        [head] = cluster.list_heads(shard.cell_group)
        assert (head.telemetry.status >= LEASED).all()
    return report


@pytest.mark.parametrize("lost_group", [DISPATCHER_GROUP, 2], ids=["dispatcher", "cell"])
def test_group_without_a_survivor_resumes_above_its_old_epoch(lost_group):
    cluster = start_cluster(nodes=6)
    restart_in_turn(cluster)
    cursor = cluster.post_target(-0.1).sequence
    lost_nodes = list(cluster.settings.placement[lost_group])
    lose_disks(cluster, lost_nodes)
    cluster.run_for(23 + EXTENSION_S)
    assert isinstance(cluster.send_request(RecoverGroups(lost_nodes), Status), Status)
    cluster.run_for(1)
    start_all_nodes(cluster)
    cluster.run_for(35 + EXTENSION_S)
    assert post_and_verify_target(cluster).sequence > cursor


def test_group_without_a_survivor_waits_until_its_old_leases_have_expired():
    cluster = start_cluster(nodes=6)
    group = cluster.topology.shards[0].cell_group
    for node_id in cluster.settings.placement[group]:
        cluster.kill_node(node_id)
        cluster.nodes[node_id].damage_disk("empty")
    start_all_nodes(cluster)
    accept_lost_disks(cluster, group)
    cluster.run_for(12)
    post_and_verify_target(cluster)


def test_group_that_formed_out_of_reach_of_the_survivors_catches_up_with_them():
    cluster = start_cluster(nodes=6)
    restart_in_turn(cluster)
    cursor = cluster.post_target(-0.1).sequence
    lost_nodes = cluster.settings.placement[DISPATCHER_GROUP]
    lose_disks(cluster, lost_nodes)
    isolate_nodes(cluster, lost_nodes)
    start_all_nodes(cluster)
    cluster.find_head_node(DISPATCHER_GROUP)
    cluster.network.drop_rules.clear()
    accept_lost_disks(cluster, DISPATCHER_GROUP)
    cluster.run_for(35)
    assert post_and_verify_target(cluster).sequence > cursor


@pytest.mark.parametrize("is_forced", [True, False], ids=["recover", "empty-disks"])
def test_cursor_skips_no_report_after_a_recovery_from_a_lagging_replica(is_forced):
    cluster = start_cluster()
    first_sequence = cluster.post_target(-0.1).sequence
    isolate_nodes(cluster, [0])
    cursor = max(cluster.post_target(-0.1, node_id=1).sequence for _ in range(20))
    lose_disks(cluster, [1, 2])
    cluster.network.drop_rules.clear()
    cluster.run_for(23 + EXTENSION_S)
    if is_forced:
        cluster.send_request(RecoverGroups([1, 2]), Status)
        cluster.run_for(cluster.settings.timing.lease_expiry_s)
    else:
        start_all_nodes(cluster)
        accept_lost_disks(cluster, DISPATCHER_GROUP)
    cluster.run_for(12)
    report = post_and_verify_target(cluster)
    assert cluster.send_request(ListReports(cursor=cursor), ReportPage).dispatches == [report]
    stored = cluster.send_request(ListReports(), ReportPage).dispatches
    assert [stored_report.sequence for stored_report in stored] == [first_sequence, report.sequence]


@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_homes_accept_leases_after_every_disk_is_lost(disk):
    cluster = start_cluster()
    restart_in_turn(cluster)
    lose_disks(cluster, range(3), disk)
    cluster.run_for(22)
    start_all_nodes(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)
    cluster.run_for(15)
    post_and_verify_target(cluster)


def test_rolling_restart_skips_no_sequence():
    cluster = start_cluster()
    sequence = cluster.post_target(-0.1).sequence
    restart_in_turn(cluster)
    assert cluster.post_target(-0.1).sequence == sequence + 4


def test_restart_with_one_empty_disk_needs_no_recover():
    cluster = start_cluster()
    sequence = cluster.post_target(-0.1).sequence
    lose_disks(cluster, [1])
    start_all_nodes(cluster)
    report = cluster.post_target(-0.1)
    stored = cluster.send_request(ListReports(), ReportPage).dispatches
    assert [each.sequence for each in stored] == [sequence, report.sequence]


def test_old_copies_on_every_disk_reuse_no_sequence():
    cluster = start_cluster()
    cursor = cluster.post_target(-0.1).sequence
    lose_disks(cluster, range(3), "stale")
    start_all_nodes(cluster)
    cluster.run_for(10)
    response = cluster.post_target(-0.2)
    assert not isinstance(response, Report) or response.sequence > cursor


def test_cluster_with_empty_disks_reuses_no_sequence_before_a_gateway_reports():
    cluster = start_cluster()
    cursor = cluster.post_target(-0.1).sequence
    hold_messages(cluster, GatewayFrame)
    lose_disks(cluster, range(3))
    start_all_nodes(cluster)
    cluster.run_for(10)
    response = cluster.post_target(-0.2)
    assert not isinstance(response, Report) or response.sequence > cursor


@pytest.mark.parametrize("lost_entry", ["dispatch", "round"])
@pytest.mark.parametrize("restart_count", [0, 1])
def test_old_copies_on_every_disk_wait_for_recover(lost_entry, restart_count):
    cluster = start_cluster()
    lost_sequence = 0
    if lost_entry == "dispatch":
        lost_sequence = cluster.post_target(-0.1).sequence
    else:
        cluster.run_for(2 * cluster.settings.timing.renewal_s)
    hold_messages(cluster, GatewayFrame)
    lose_disks(cluster, range(3), "stale")
    start_all_nodes(cluster)
    for _ in range(restart_count):
        cluster.run_for(4)
        restart_every_node(cluster)
    cluster.network.drop_rules.clear()

    accept_lost_disks(cluster, DISPATCHER_GROUP)
    cluster.run_for(15)
    assert post_and_verify_target(cluster).sequence > lost_sequence


def test_old_disks_with_restarted_gateways_reuse_no_sequence():
    cluster = start_cluster()
    cursor = cluster.post_target(-0.1).sequence
    lose_disks(cluster, range(3), "stale")
    forget_gateway_ids(cluster)
    start_all_nodes(cluster)
    cluster.run_for(10)
    response = cluster.post_target(-0.2)
    assert not isinstance(response, Report) or response.sequence > cursor


def test_restart_after_an_accepted_loss_needs_no_second_recover():
    cluster = start_cluster()
    cluster.post_target(-0.1)
    lose_disks(cluster, range(3), "stale")
    start_all_nodes(cluster)
    accept_lost_disks(cluster, DISPATCHER_GROUP)
    for _ in range(3):
        restart_every_node(cluster)

    post_and_verify_target(cluster)


@pytest.mark.parametrize("disk", ["empty", "stale", "intact"])
def test_sequences_rise_after_each_start_that_no_gateway_witnesses(disk):
    cluster = start_cluster()
    sequences = [cluster.post_target(-0.1).sequence]
    hold_messages(cluster, GatewayFrame)
    for _ in range(2):
        lose_disks(cluster, range(3), disk)
        start_all_nodes(cluster)
        cluster.run_for(cluster.settings.timing.envelope_lease_s + 2)
        sequences.append(cluster.post_target(-0.1).sequence)

    assert sequences == sorted(set(sequences))


def test_restart_with_late_gateways_needs_no_recover():
    cluster = start_cluster()
    sequence = cluster.post_target(-0.1).sequence
    hold_messages(cluster, GatewayFrame)
    restart_every_node(cluster)
    cluster.run_for(60)
    cluster.network.drop_rules.clear()
    cluster.run_for(5)

    assert post_and_verify_target(cluster).sequence > sequence


def test_old_copies_on_the_disks_of_the_dispatcher_alone_wait_for_recover():
    cluster = start_cluster(nodes=6)
    dispatcher_nodes = cluster.settings.placement[DISPATCHER_GROUP]
    cursor = cluster.post_target(-0.1).sequence
    hold_messages(cluster, GatewayFrame)  # so that only the other nodes know of the dispatch
    for node_id in dispatcher_nodes:
        cluster.kill_node(node_id)
        cluster.nodes[node_id].damage_disk("stale")
    start_all_nodes(cluster)

    accept_lost_disks(cluster, DISPATCHER_GROUP)
    cluster.network.drop_rules.clear()
    cluster.run_for(15)
    assert post_and_verify_target(cluster).sequence > cursor
