"""A group that may lack a committed entry waits for an operator, and then for old leases."""

import contextlib
import copy

import pytest
from msgspec.structs import replace

from cellvpp.consensus.membership import Membership
from cellvpp.errors import InputError
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness.consensus import create_node_info, start_cluster

LEASE_EXPIRY_S = Timing().lease_expiry_s


def describe_group(cluster, node):
    return cluster.get_host(node).describe_cluster().groups[0]


def force_recovery(cluster, node, lost_nodes):
    return cluster.processes[node].force_recovery(lost_nodes)


def lose_majority_after_a_move():
    """Return a cluster in which one node has a former replica, and one the only complete log."""
    cluster = start_cluster(0, 4, heartbeat_s=0.2, replace_after_s=3.0)
    *lost_nodes, former = cluster.placement[0]
    [survivor] = {0, 1, 2, 3}.difference(cluster.placement[0])
    cluster.kill_node(former)
    cluster.run_until(cluster.is_healthy)
    cluster.commit_command()
    cluster.run_for(1.0)
    for node in lost_nodes:
        cluster.kill_node(node)
    return cluster, lost_nodes, former, survivor


@pytest.mark.parametrize("are_replaced", [False, True])
def test_former_replica_cannot_replace_a_complete_log(are_replaced):
    cluster, lost_nodes, former, survivor = lose_majority_after_a_move()
    cluster.start_node(former)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    force_recovery(cluster, former, lost_nodes)
    cluster.run_for(0.5)
    cluster.kill_node(survivor)
    for node in lost_nodes if are_replaced else ():
        cluster.restart_node(node, VirtualDisk())
    cluster.run_for(2 * LEASE_EXPIRY_S)
    assert describe_group(cluster, former).state == "waiting"
    cluster.start_node(survivor)
    cluster.run_until(cluster.list_servers, LEASE_EXPIRY_S + 5, step_s=0.1)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_recovery_is_refused_while_an_unnamed_node_is_down():
    cluster, lost_nodes, former, survivor = lose_majority_after_a_move()
    cluster.kill_node(survivor)
    cluster.start_node(former)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    with pytest.raises(InputError, match=rf"nodes \[{survivor}\] are unreachable"):
        force_recovery(cluster, former, lost_nodes)


def test_recovery_is_refused_while_a_peer_hears_a_named_node():
    cluster = start_cluster(0, 4, shard_count=2, heartbeat_s=0.2)
    cluster.cut_links = {(0, 1), (1, 0), (0, 2), (2, 0)}
    cluster.run_for(LEASE_EXPIRY_S + 2)
    with pytest.raises(InputError, match="node 3 hears node 1"):
        force_recovery(cluster, 0, [1, 2])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_wait_for_leases_counts_from_the_command_after_a_partition(is_restarted):
    cluster = start_cluster(heartbeat_s=0.2)
    cluster.isolate_node(0)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    cluster.kill_node(1)
    cluster.kill_node(2)
    force_recovery(cluster, 0, [1, 2])
    cluster.run_for(1.0)
    if is_restarted:
        cluster.restart_node(0)
    assert cluster.run_until(cluster.is_served, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S - 1
    assert describe_group(cluster, 0)[3:] == ("degraded", "it has 1 of 3 replicas")


def recover_with_two_survivors():
    cluster = start_cluster(heartbeat_s=0.2)
    for node in range(3):
        cluster.kill_node(node)
    for node in (0, 1):
        cluster.start_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    force_recovery(cluster, 0, [2])
    return cluster


def test_link_failure_between_survivors_does_not_restart_the_wait_for_leases():
    cluster = recover_with_two_survivors()
    cluster.run_for(LEASE_EXPIRY_S - 10)
    cluster.isolate_node(1)
    cluster.run_for(3.0)
    assert not cluster.get_host(0).peers.is_reachable(1)
    cluster.cut_links.clear()
    assert cluster.run_until(cluster.is_served, 10.0, 0.1) > 6


@pytest.mark.parametrize("is_empty", [False, True])
def test_restart_of_a_survivor_restarts_the_wait_for_leases(is_empty):
    cluster = recover_with_two_survivors()
    cluster.run_for(LEASE_EXPIRY_S - 10)
    cluster.restart_node(1, VirtualDisk() if is_empty else None)
    assert cluster.run_until(cluster.is_served, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S - 1


def test_decision_does_not_outlive_a_partition_that_heals_within_one_term():
    cluster = start_cluster(heartbeat_s=0.2)
    *lost_nodes, follower = cluster.placement[0]
    cluster.isolate_node(follower)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    force_recovery(cluster, follower, lost_nodes)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy)
    cluster.run_for(3.0)
    cluster.isolate_node(follower)
    cluster.run_for(2 * LEASE_EXPIRY_S)
    assert describe_group(cluster, follower).state == "waiting"
    assert cluster.histories[0].served_terms == [1]


def test_longest_lease_that_any_node_knows_counts():
    cluster = start_cluster(0, 5, 5, heartbeat_s=0.2)
    cluster.get_host(1).raise_lease_expiry(300.0)
    for node in (2, 3, 4):
        cluster.kill_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    with pytest.raises(InputError, match="may be live for 300 s"):
        force_recovery(cluster, 0, [2, 3, 4])


@pytest.mark.parametrize("was_leader", [False, True])
def test_majority_with_empty_disks_waits_for_an_operator(was_leader):
    cluster = start_cluster(heartbeat_s=0.2)
    lagging = cluster.placement[0][0 if was_leader else 2]
    others = sorted({0, 1, 2} - {lagging})
    cluster.isolate_node(lagging)
    cluster.pause_node(lagging, 6.0)
    cluster.run_for(5.0)
    cluster.commit_command()
    for node in others:
        cluster.restart_node(node, VirtualDisk())
    cluster.cut_links.clear()
    cluster.run_for(2 * LEASE_EXPIRY_S)
    for node in range(3):
        health = describe_group(cluster, node)
        assert (health.head, health.state) == (None, "waiting")
        assert f"node {others[0]}, node {others[1]} came back without its log" in health.detail
    cluster.checks_safety = False
    force_recovery(cluster, others[0], [])
    assert cluster.run_until(cluster.is_healthy, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S


def test_new_learner_does_not_count_as_a_lost_disk():
    cluster = start_cluster(0, 4)
    leader, follower, former = cluster.placement[0]
    [learner] = {0, 1, 2, 3}.difference(cluster.placement[0])
    cluster.run_for(1.0)
    cluster.commit_command()
    cluster.isolate_node(learner)
    cluster.run_for(1.0)
    head = cluster.get_host(leader).replicas[0].leader
    membership = cluster.get_host(leader).replicas[0].log.membership
    added = Membership((leader, follower, former, learner), membership.voters)
    cluster.call_host(leader, lambda _: head.change_membership(added))
    cluster.run_for(0.002)
    for node in range(4):
        cluster.restart_node(node, VirtualDisk() if node == follower else None)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 10.0)


def test_spare_node_does_not_count_as_a_lost_disk_after_a_recovery():
    cluster = start_cluster(0, 4, heartbeat_s=0.2)
    survivor, *lost_nodes = cluster.placement[0]
    [spare] = {0, 1, 2, 3}.difference(cluster.placement[0])
    cluster.run_for(1.0)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    force_recovery(cluster, survivor, lost_nodes)
    host = cluster.get_host(survivor)
    cluster.run_until(lambda: host.replicas[0].leader, LEASE_EXPIRY_S + 5, step_s=0.01)
    cluster.run_until(lambda: spare in host.replicas[0].log.membership.nodes, 90, step_s=1e-4)
    cluster.kill_node(spare)
    cluster.run_for(1.0)

    cluster.restart_node(survivor)
    cluster.start_node(spare)

    cluster.run_until(cluster.list_servers, 10.0, step_s=0.1)


def test_restarted_nodes_name_and_recover_a_lost_node_that_was_added_later():
    cluster = start_cluster(heartbeat_s=0.2, head_return_s=0.1)
    for _ in range(2):
        cluster.add_node()
    cluster.run_for(3.0)
    for node in (0, 1):
        cluster.set_drained(2, node, True)
    cluster.run_until(lambda: not (cluster.get_host(0).replicas or cluster.get_host(1).replicas))
    cluster.run_for(1.0)
    cluster.kill_node(4)
    cluster.kill_node(3)
    del cluster.infos[3:]  # the first hosts keep their cluster file
    for node in range(3):
        cluster.restart_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    health = cluster.get_host(0).describe_cluster()
    assert health.groups[0].detail.startswith("no quorum: start or reconnect node 3, node 4;")
    assert health.nodes[4].state == "down"
    force_recovery(cluster, 0, [3, 4])
    cluster.run_until(cluster.is_served, LEASE_EXPIRY_S + 5, step_s=0.1)


def test_decision_of_an_empty_survivor_also_delays_nodes_that_return_empty():
    cluster = start_cluster(heartbeat_s=0.2)
    for node in (1, 2):
        cluster.kill_node(node)
    cluster.restart_node(0, VirtualDisk())
    cluster.run_for(LEASE_EXPIRY_S + 2)
    force_recovery(cluster, 0, [1, 2])
    for node in (1, 2):
        cluster.restart_node(node, VirtualDisk())
    assert cluster.run_until(cluster.is_served, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S


def test_status_tells_an_old_log_from_a_missing_one():
    cluster = start_cluster()
    cluster.call_host(0, lambda host: host.report_lost_logs(1))
    cluster.run_for(2.0)
    assert describe_group(cluster, 0).detail.startswith("the logs may be old copies")
    cluster.restart_node(2, VirtualDisk())
    cluster.run_for(2.0)
    assert describe_group(cluster, 0).detail.startswith("node 2 came back without its log")


def test_restarted_node_reports_that_a_moved_group_waits_for_dead_nodes():
    cluster = start_cluster(head_return_s=0.1)
    for _ in range(3):
        cluster.add_node()
    cluster.run_for(1.0)
    for node in range(3):
        cluster.set_drained(3, node, True)
    cluster.run_until(lambda: not any(cluster.get_host(node).replicas for node in range(3)))
    cluster.run_for(1.0)
    for node in range(3, 6):
        cluster.kill_node(node)
    cluster.restart_node(0)
    cluster.run_for(3.0)
    health = describe_group(cluster, 0)
    assert health.state == "waiting"
    assert "start or reconnect node 3, node 4, node 5" in health.detail


@pytest.mark.parametrize("is_survivor_restarted", [False, True])
@pytest.mark.parametrize("are_replaced_first", [False, True])
def test_group_that_left_its_first_nodes_restarts_after_the_loss_of_every_replica(
    are_replaced_first, is_survivor_restarted
):
    cluster = start_cluster(0, 7, heartbeat_s=0.2)
    first_nodes = set(cluster.placement[0])
    for node in first_nodes:
        cluster.set_drained(node, node, True)
    cluster.run_for(20)
    for node in first_nodes:
        cluster.kill_node(node)
    other_nodes = set(range(7)) - first_nodes
    lost_nodes = describe_group(cluster, min(other_nodes)).replicas
    [survivor] = other_nodes.difference(lost_nodes)
    for node in lost_nodes:
        cluster.kill_node(node)
    if is_survivor_restarted:
        cluster.kill_node(survivor)
        cluster.start_node(survivor)
    for node in lost_nodes if are_replaced_first else ():
        cluster.restart_node(node, VirtualDisk())
    cluster.run_for(LEASE_EXPIRY_S + 10)  # an idle peer is suspected late
    assert describe_group(cluster, survivor).state == "waiting"

    named_nodes = [] if are_replaced_first else lost_nodes
    if is_survivor_restarted:  # no node knows that the group has left its first nodes
        named_nodes = [*named_nodes, *first_nodes]
    force_recovery(cluster, survivor, named_nodes)
    for node in () if are_replaced_first else lost_nodes:
        cluster.restart_node(node, VirtualDisk())
    cluster.run_for(LEASE_EXPIRY_S - 1)
    assert not cluster.list_servers()
    cluster.run_for(20)

    group = describe_group(cluster, survivor)
    assert group.state == "healthy"
    assert first_nodes.isdisjoint(group.replicas)


def move_group_and_restart_first_nodes(drained_nodes=()):
    """Return a cluster whose group is on nodes 3 to 5, which are down and in no cluster file."""
    cluster = start_cluster(heartbeat_s=0.2, head_return_s=0.1)
    for _ in range(3):
        cluster.add_node()
    cluster.run_for(3.0)
    for node in range(3):
        cluster.set_drained(3, node, True)
    cluster.run_until(lambda: not any(cluster.get_host(node).replicas for node in range(3)))
    for node in range(3, 6):
        cluster.kill_node(node)
    cluster.announce_drains(0, drained_nodes)
    cluster.run_for(3.0)
    del cluster.infos[3:]
    for node in range(3):
        cluster.kill_node(node)
    for node in range(3):
        cluster.start_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    return cluster


@pytest.mark.parametrize("drained_nodes", [(), (3, 4, 5)])
def test_recovery_is_refused_while_added_nodes_are_down_after_a_restart(drained_nodes):
    cluster = move_group_and_restart_first_nodes(drained_nodes)
    with pytest.raises(InputError, match=r"nodes \[3, 4, 5\] are unreachable"):
        force_recovery(cluster, 0, [])


def test_added_nodes_can_be_named_as_lost_after_a_restart():
    cluster = move_group_and_restart_first_nodes()
    cluster.checks_safety = False
    force_recovery(cluster, 0, [3, 4, 5])
    assert cluster.run_until(cluster.list_servers, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S - 1


def test_single_named_node_that_returns_with_its_log_needs_a_second_recovery():
    cluster = start_cluster(0, 4, heartbeat_s=0.2)
    returning, *lost_nodes = cluster.placement[0]
    [survivor] = {0, 1, 2, 3}.difference(cluster.placement[0])
    cluster.run_for(3.0)
    cluster.commit_command()
    for node in cluster.placement[0]:
        cluster.kill_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 10)
    force_recovery(cluster, survivor, [returning, *lost_nodes])
    cluster.start_node(returning)
    cluster.run_for(2 * LEASE_EXPIRY_S)
    assert describe_group(cluster, survivor).state == "waiting"

    force_recovery(cluster, survivor, lost_nodes)
    cluster.run_until(cluster.list_servers, LEASE_EXPIRY_S + 5, step_s=0.1)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def upgrade_after_a_move(is_outdated=False):
    """Return a cluster whose group is on nodes 3 to 5, which are down and which no disk lists.

    If `is_outdated`, node 2 was down during the move, and has a log instead of a tombstone.
    """
    cluster = start_cluster(heartbeat_s=0.2, head_return_s=0.1)
    cluster.run_for(1.0)
    if is_outdated:
        cluster.kill_node(2)
    for _ in range(3):
        cluster.add_node()
    cluster.run_for(3.0)
    for node in range(3):
        cluster.set_drained(3, node, True)
    cluster.run_until(lambda: sorted(describe_group(cluster, 3).replicas) == [3, 4, 5], 120)
    cluster.run_for(1.0)
    cluster.commit_command()
    for node in range(3, 6):
        cluster.kill_node(node)

    def remove_added_nodes(host):
        host.high_water.marks = replace(host.high_water.marks, added_nodes=frozenset())
        host.high_water.write_changes()

    for node in cluster.processes:
        cluster.isolate_node(node)
    cluster.run_for(1.0)
    for node in cluster.processes:
        cluster.call_host(node, remove_added_nodes)
    cluster.run_for(1.0)
    del cluster.infos[3:]
    for node in range(3):
        cluster.kill_node(node)
    cluster.cut_links.clear()
    for node in range(3):
        cluster.start_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    assert list(cluster.get_host(0).describe_cluster().nodes) == [0, 1, 2]
    return cluster


@pytest.mark.parametrize("is_outdated", [False, True])
@pytest.mark.parametrize("node", [0, 2])
def test_recovery_is_refused_while_tombstones_show_a_move_to_unknown_nodes(node, is_outdated):
    cluster = upgrade_after_a_move(is_outdated)
    for named_nodes in ([], [3], [3, 3, 3], [3, 4, 5]):
        with pytest.raises(InputError, match="added nodes that have not connected"):
            force_recovery(cluster, node, named_nodes)
    cluster.run_for(2 * LEASE_EXPIRY_S)
    for _ in range(3):
        cluster.add_node()
    cluster.run_until(cluster.is_served)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_added_nodes_can_be_named_as_lost_once_the_cluster_file_lists_them():
    cluster = upgrade_after_a_move()
    cluster.checks_safety = False
    cluster.infos += [create_node_info(node, 1) for node in range(3, 6)]
    cluster.restart_node(0)
    cluster.run_for(LEASE_EXPIRY_S + 2)
    with pytest.raises(InputError, match="there is no node 6"):
        force_recovery(cluster, 0, [6, 7, 8])
    with pytest.raises(InputError, match=r"nodes \[5\] are unreachable"):
        force_recovery(cluster, 0, [3, 4])
    force_recovery(cluster, 0, [3, 4, 5])
    for node in range(3, 6):
        cluster.restart_node(node, VirtualDisk())
    assert cluster.run_until(cluster.list_servers, 2 * LEASE_EXPIRY_S, 0.1) > LEASE_EXPIRY_S - 1


def test_unknown_node_cannot_be_named_if_known_nodes_account_for_every_replica():
    cluster = move_group_and_restart_first_nodes()
    with pytest.raises(InputError, match="there is no node 6"):
        force_recovery(cluster, 0, [3, 4, 5, 6])


@pytest.mark.parametrize("rank", range(3))
def test_isolated_replacement_does_not_restart_an_empty_group_alone(rank):
    cluster = start_cluster(0, 4, heartbeat_s=0.2)
    lost_nodes = list(cluster.placement[0])
    [survivor] = {0, 1, 2, 3}.difference(lost_nodes)
    cluster.run_for(3.0)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.run_for(LEASE_EXPIRY_S + 10)
    force_recovery(cluster, survivor, lost_nodes)
    for node in lost_nodes:
        cluster.restart_node(node, VirtualDisk())
    cluster.run_for(5.0)
    isolated_node = lost_nodes[rank]
    cluster.isolate_node(isolated_node)
    cluster.run_for(2 * LEASE_EXPIRY_S)

    [head] = cluster.list_servers()
    assert head != isolated_node
    assert describe_group(cluster, isolated_node).state == "waiting"
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy)


def test_recovery_after_an_upgrade_is_refused_if_it_names_other_ids_than_the_added_nodes():
    cluster = upgrade_after_a_move()
    with contextlib.suppress(InputError):
        force_recovery(cluster, 0, [6, 7, 8])
    assert cluster.get_host(0).recovery.get_decision(0) is None


def test_tombstone_on_an_old_disk_does_not_count_as_an_unknown_node():
    cluster = start_cluster(0, 4, heartbeat_s=0.2)
    first, second, _ = cluster.placement[0]

    def move_replica(node):
        expected_nodes = sorted({0, 1, 2, 3} - {node})
        cluster.set_drained(expected_nodes[0], node, True)
        cluster.run_until(
            lambda: sorted(describe_group(cluster, expected_nodes[0]).replicas) == expected_nodes,
            120,
        )
        cluster.run_for(5.0)

    move_replica(first)
    old_disks = {node: copy.deepcopy(cluster.disks[node]) for node in range(4) if node != second}
    cluster.set_drained(second, first, False)
    cluster.run_for(1.0)
    move_replica(second)
    cluster.checks_safety = False
    for node in range(4):
        cluster.kill_node(node)
    cluster.start_node(second)
    for node, disk in old_disks.items():
        cluster.restart_node(node, disk)
    cluster.run_for(LEASE_EXPIRY_S + 2)

    assert not cluster.get_host(second).recovery.has_unknown_replicas(0)
