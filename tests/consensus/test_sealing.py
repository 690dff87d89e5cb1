"""A group without a spare voter is sealed, so that it survives the restart of another node."""

import pytest

from cellvpp.protocol.timing import Timing
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness.consensus import start_cluster
from tests.simulator.virtual.clusters import EXTENSION_S


def start_sealed_cluster(replica_count=3):
    cluster = start_cluster(0, replica_count, replica_count)
    for node in cluster.placement[0][replica_count // 2 + 1 :]:
        cluster.isolate_node(node)
    cluster.run_for(3.0)
    cluster.commit_command()
    return cluster


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_sealed_group_reforms_without_the_lost_minority(replica_count, rank, is_disk_lost):
    cluster = start_sealed_cluster(replica_count)
    cluster.restart_node(cluster.placement[0][rank], VirtualDisk() if is_disk_lost else None)
    cluster.run_for(2.0)
    cluster.commit_command()
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 2


def test_returned_node_votes_again_so_another_may_die():
    cluster = start_sealed_cluster()
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 0.5)
    cluster.kill_node(cluster.placement[0][0])
    cluster.run_until(cluster.is_served, 1.0)
    cluster.commit_command()


def test_demoted_node_cannot_replace_a_voter_of_a_sealed_group():
    cluster = start_sealed_cluster()
    leader, follower, _ = cluster.placement[0]
    cluster.kill_node(follower)
    cluster.cut_links.clear()
    cluster.run_for(5.0)
    health = cluster.get_host(leader).describe_cluster().groups[0]
    assert f"start or reconnect node {follower};" in health.detail
    cluster.run_for(20.0 + EXTENSION_S)
    cluster.processes[leader].force_recovery([follower])
    cluster.run_for(Timing().lease_expiry_s)
    assert not cluster.list_servers()
    cluster.run_until(cluster.is_served, 1.0)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def start_cluster_with_a_dead_node():
    cluster = start_cluster(0, 5, 5)
    cluster.kill_node(cluster.placement[0][4])
    cluster.run_for(15.0)
    cluster.commit_command()
    return cluster


@pytest.mark.parametrize("restart_count", [2, 4])
def test_four_of_five_nodes_reform_with_two_lost_disks(restart_count):
    cluster = start_cluster_with_a_dead_node()
    for rank, node in enumerate(cluster.placement[0][:restart_count]):
        cluster.restart_node(node, VirtualDisk() if rank < 2 else None)
    cluster.run_until(cluster.is_served, 3.0)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


@pytest.mark.parametrize("rank", [0, 1])
def test_sealed_group_with_a_spare_voter_survives_a_death_and_then_a_restart(rank):
    cluster = start_cluster_with_a_dead_node()
    cluster.kill_node(cluster.placement[0][rank], closes_connections=True)
    cluster.run_until(cluster.is_served, 0.5)
    cluster.commit_command()
    cluster.run_for(3.0)
    cluster.restart_node(cluster.placement[0][2])
    cluster.run_for(2.0)
    cluster.commit_command()


def test_node_keeps_its_vote_through_a_short_outage_if_the_group_has_a_spare_voter():
    cluster = start_cluster(0, 5, 5)
    cluster.isolate_node(cluster.placement[0][4])
    cluster.run_for(8.0)
    for node in cluster.placement[0][:2]:
        cluster.kill_node(node)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_served, 2.0)


def test_group_that_was_sealed_while_a_replica_moved_survives_a_failure():
    cluster = start_cluster(0, 4, replace_after_s=5.0)
    leader, follower, drained = cluster.placement[0]
    [learner] = {0, 1, 2, 3}.difference(cluster.placement[0])
    log = cluster.get_host(leader).replicas[0].log
    cluster.set_drained(leader, drained, True)
    cluster.run_until(lambda: learner in log.membership.nodes, step_s=1e-4)
    cluster.kill_node(learner)
    cluster.run_until(lambda: log.membership.is_sealed)
    cluster.set_drained(leader, drained, False)
    cluster.run_until(cluster.is_healthy)
    cluster.kill_node(follower)
    cluster.run_for(1.0)
    cluster.commit_command()


def test_node_that_only_the_head_cannot_reach_keeps_its_vote_beside_a_spare_voter():
    cluster = start_cluster(0, 5, 5)
    head, far_node, other_node, *_ = cluster.placement[0]
    cluster.cut_links = {(head, far_node), (far_node, head)}
    cluster.run_for(15.0)
    for node in (head, other_node):
        cluster.kill_node(node)
    cluster.run_for(10.0)

    assert cluster.is_served()
