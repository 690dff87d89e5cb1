"""Commits, catch-up and idle cost. All times are virtual."""

import pytest

from cellvpp.consensus.messages import Append, NodeLoad
from cellvpp.errors import ProtocolError, SafetyError
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness.consensus import Cluster, start_cluster


@pytest.mark.parametrize(("node_count", "replica_count"), [(3, 3), (7, 5)])
def test_every_node_learns_that_the_preferred_nodes_lead(node_count, replica_count):
    cluster = start_cluster(1, node_count, replica_count, shard_count=7)
    for node in range(node_count):
        leaders = [cluster.get_host(node).get_leader(group) for group in cluster.placement]
        assert leaders == [nodes[0] for nodes in cluster.placement.values()]


def test_first_boot_waits_for_every_replica():
    cluster = Cluster()
    cluster.isolate_node(2)
    cluster.run_for(5.0)
    assert cluster.count_elections() == 0
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 1.0)


def test_commit_takes_one_append_and_one_acknowledgement_per_follower():
    cluster = start_cluster()
    cluster.run_for(1.0)
    cluster.message_counts.clear()
    assert cluster.commit_command() < 2 * cluster.delay_s + 1.5 * cluster.fsync_s[0]
    cluster.run_for(1.0)
    del cluster.message_counts["Heartbeat"]
    assert cluster.message_counts == {"Append": 2, "AppendAccepted": 2}


def test_idle_groups_send_and_write_nothing():
    cluster = start_cluster(shard_count=30)
    cluster.run_for(1.0)
    cluster.message_counts.clear()
    sync_count = cluster.disks[0].sync_count
    cluster.run_for(1.0)
    assert cluster.message_counts == {"Heartbeat": 3 * 2 * 20}
    assert cluster.disks[0].sync_count == sync_count


def test_entries_of_many_groups_share_one_fsync():
    cluster = start_cluster(shard_count=30)
    cluster.run_for(1.0)
    groups = [group for group, nodes in cluster.placement.items() if nodes[0] == 0]
    sync_counts = [cluster.disks[node].sync_count + 1 for node in range(3)]
    cluster.call_host(0, lambda host: [host.propose(group, b"x") for group in groups])
    cluster.run_for(0.1)
    assert all(cluster.histories[group].commands for group in groups)
    assert [cluster.disks[node].sync_count for node in range(3)] == sync_counts


@pytest.mark.parametrize("slow_node", range(3))
def test_one_slow_disk_does_not_slow_a_commit(slow_node):
    cluster = start_cluster()
    cluster.fsync_s[slow_node] = 0.25
    assert max(cluster.commit_command() for _ in range(20)) < 0.002


def test_slow_disks_on_every_node_keep_the_leaders_and_allow_a_failover():
    cluster = start_cluster(shard_count=3)
    cluster.fsync_s.update(dict.fromkeys(range(3), 0.25))
    cluster.start_load()
    cluster.run_for(20.0)
    assert cluster.count_elections() == len(cluster.placement)
    cluster.kill_node(0)
    cluster.run_until(cluster.is_served, 1.5)
    assert max(history.served_terms[-1] for history in cluster.histories.values()) == 2


def test_minority_commits_nothing_and_its_leader_steps_down():
    cluster = start_cluster()
    [leader] = cluster.list_servers()
    assert cluster.get_host(leader).has_quorum(0)
    cluster.isolate_node(leader)
    cluster.propose_command()
    cluster.run_for(1.0)
    assert cluster.histories[0].commands == []
    assert cluster.get_machine(leader).term is None
    assert not cluster.get_host(leader).has_quorum(0)


def test_busy_leader_without_a_quorum_steps_down_later():
    cluster = start_cluster()
    [leader] = cluster.list_servers()
    cluster.get_host(leader).peers.announce_load(NodeLoad(has_spare_capacity=False), stall_s=0.0)
    cluster.isolate_node(leader)
    cluster.run_for(1.0)
    assert cluster.get_machine(leader).term is not None
    assert set(cluster.list_servers()) - {leader}
    cluster.run_for(1.0)
    assert cluster.get_machine(leader).term is None


@pytest.mark.parametrize("loss", [0.0, 0.1])
def test_empty_follower_receives_a_chunked_snapshot_under_load(loss):
    cluster = start_cluster()
    cluster.padding_bytes = 3 << 20
    for _ in range(200):
        cluster.commit_command()
    cluster.start_load()
    cluster.loss = loss
    follower = cluster.placement[0][1]
    cluster.restart_node(follower, VirtualDisk())
    cluster.run_until(cluster.is_healthy)
    assert cluster.message_counts["InstallChunk"] >= 13
    assert cluster.get_machine(follower).restore_count == 1
    assert len(cluster.get_machine(follower).commands) >= 200


def test_proposal_on_a_follower_raises():
    cluster = start_cluster()
    with pytest.raises(SafetyError, match="does not lead group 0"):
        cluster.get_host(cluster.placement[0][1]).propose(0, b"x")


def test_message_for_an_unknown_group_raises():
    with pytest.raises(ProtocolError, match="no group 99"):
        start_cluster().get_host(0).receive(1, Append(99, 1, 0, 0, (), 0), 0.0)
