"""A process that resumes from a snapshot of its machine stops before it votes."""

import copy

import pytest
from msgspec.structs import replace

from cellvpp.consensus.pauses import MAX_PAUSE_S
from cellvpp.consensus.rollback import RollbackError
from checks.harness.consensus import start_cluster


def copy_machine(cluster, node):
    shared = {id(value): value for value in (cluster, *cluster.histories.values())}
    return copy.deepcopy((cluster.processes[node], cluster.disks[node]), shared)


def resume_machine(cluster, node, machine, clock_lag_s):
    cluster.processes[node], cluster.disks[node] = machine
    host = cluster.get_host(node)
    receive, advance = host.receive, host.advance

    def advance_late(now_s):
        ready = advance(now_s - clock_lag_s)
        return replace(ready, wake_at_s=ready.wake_at_s + clock_lag_s)

    host.receive = lambda sender, message, now_s: receive(sender, message, now_s - clock_lag_s)
    host.advance = advance_late
    for other in set(cluster.placement[0]) - {node}:
        cluster.call_host(node, lambda host, other=other: host.report_disconnect(other))


def resume_voter(was_heard, is_clock_restored):
    """Return a cluster whose dead leader has the only copy of a committed command."""
    cluster = start_cluster(seal_after_s=60.0)
    leader, resumed, lagging = cluster.placement[0]
    cluster.cut_links.add((leader, lagging))
    if not was_heard:
        cluster.isolate_node(lagging)
    cluster.run_for(1.0)
    machine, copied_s = copy_machine(cluster, resumed), cluster.now_s
    cluster.commit_command()
    cluster.run_for(5.0)
    for node in (leader, resumed):
        cluster.kill_node(node, closes_connections=True)
    cluster.run_for(5.0)
    cluster.cut_links.clear()

    resume_machine(cluster, resumed, machine, (cluster.now_s - copied_s) * is_clock_restored)
    return cluster


@pytest.mark.parametrize(
    ("was_heard", "is_clock_restored"), [(True, True), (True, False), (False, True)]
)
def test_resumed_voter_cannot_elect_a_lagging_replica(was_heard, is_clock_restored):
    cluster = resume_voter(was_heard, is_clock_restored)
    leader, resumed, lagging = cluster.placement[0]
    with pytest.raises(RollbackError, match=f"node {lagging} has seen it reach"):
        cluster.run_for(5.0)
    for node in (resumed, leader):
        cluster.restart_node(node)
    cluster.run_until(cluster.is_healthy)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_resumed_voter_with_a_corrected_clock_that_the_lagging_replica_did_not_hear():
    cluster = resume_voter(was_heard=False, is_clock_restored=False)
    leader, _, lagging = cluster.placement[0]
    election_count = cluster.count_elections()
    cluster.run_for(30.0)
    assert cluster.count_elections() == election_count
    assert cluster.get_host(lagging).describe_cluster().groups[0].state == "waiting"
    cluster.restart_node(leader)
    cluster.run_until(cluster.is_healthy)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_resumed_leader_does_not_replace_an_entry_that_it_has_forgotten():
    cluster = start_cluster(seal_after_s=60.0)
    leader, follower, lagging = cluster.placement[0]
    cluster.isolate_node(lagging)
    cluster.run_for(1.0)
    machine = copy_machine(cluster, leader)
    lagging_last = cluster.get_host(lagging).replicas[0].log.last
    cluster.commit_command()
    for node in (leader, follower):
        cluster.kill_node(node, closes_connections=True)
    cluster.run_for(10.0)
    cluster.cut_links.clear()
    resume_machine(cluster, leader, machine, 0.0)
    cluster.propose_command()
    cluster.run_for(10.0)

    assert not cluster.list_servers()
    assert cluster.get_host(lagging).replicas[0].log.last == lagging_last


def test_group_that_waits_for_a_dead_leader_after_a_long_pause_can_be_recovered():
    cluster = start_cluster()
    leader, paused, other = cluster.placement[0]
    cluster.commit_command()
    cluster.pause_node(paused, 2 * MAX_PAUSE_S)
    cluster.kill_node(leader)
    lease_expiry_s = cluster.get_host(other).recovery.lease_expiry_s
    cluster.run_for(lease_expiry_s + 2.0)
    assert 0 in cluster.processes[other].force_recovery([leader])
    cluster.run_until(cluster.is_served, timeout_s=lease_expiry_s + 2.0)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


@pytest.mark.parametrize("paused_indices", [[0], [1], [0, 1], [1, 2], [0, 1, 2]])
def test_group_survives_a_failure_after_a_long_pause(paused_indices):
    cluster = start_cluster()
    cluster.commit_command()
    for index in paused_indices:
        cluster.pause_node(cluster.placement[0][index], 2 * MAX_PAUSE_S)
    cluster.run_for(2 * MAX_PAUSE_S + 3.0)
    assert cluster.is_healthy()
    cluster.kill_node(*cluster.list_servers(), closes_connections=True)
    cluster.run_until(cluster.is_served, timeout_s=1.0)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_group_resumes_after_a_long_pause_of_two_replicas_beside_a_dead_one():
    cluster = start_cluster(node_count=5, replica_count=5)
    _, first, second, _, dead = cluster.placement[0]
    cluster.commit_command()
    cluster.kill_node(dead, closes_connections=True)
    cluster.run_for(15.0)
    for node in (first, second):
        cluster.pause_node(node, MAX_PAUSE_S + 2.0)
    cluster.run_for(MAX_PAUSE_S + 30.0)

    assert cluster.is_served()


def test_two_resumed_voters_beside_a_dead_one_cannot_elect_a_lagging_replica():
    cluster = start_cluster(node_count=5, replica_count=5)
    leader, first, second, lagging, dead = cluster.placement[0]
    cluster.kill_node(dead, closes_connections=True)
    cluster.run_for(15.0)
    cluster.isolate_node(lagging)
    cluster.run_for(0.5)
    machines = {node: copy_machine(cluster, node) for node in (first, second)}
    cluster.commit_command()
    for node in (leader, first, second):
        cluster.kill_node(node, closes_connections=True)
    cluster.run_for(10.0)
    cluster.cut_links = {(first, second), (second, first)}  # each would expose the other
    for node, machine in machines.items():
        resume_machine(cluster, node, machine, 0.0)
    cluster.run_for(30.0)
    assert not cluster.list_servers()
    for node in (leader, first, second):
        cluster.restart_node(node)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_served)
    assert len(cluster.get_machine(*cluster.list_servers()).commands) == 1


def test_group_recovers_if_only_a_paused_node_has_the_newest_configuration():
    cluster = start_cluster()
    leader, _, follower = cluster.placement[0]
    log = cluster.get_host(leader).replicas[0].log
    cluster.restart_node(follower)
    cluster.run_until(lambda: len(log.membership.voters) == 2)
    cluster.run_for(0.01)
    cluster.isolate_node(leader)
    cluster.run_for(1.0)
    assert len(log.membership.voters) == 3
    cluster.pause_node(leader, 2 * MAX_PAUSE_S)
    cluster.run_for(2 * MAX_PAUSE_S)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy, 5.0)


def test_tick_just_after_a_heartbeat_is_no_rollback_with_a_long_heartbeat_interval():
    cluster = start_cluster(heartbeat_s=4.0)
    cluster.commit_command()
    for node in cluster.placement[0]:
        for offset_s in (0.05, 3.95):  # from the other nodes' ticks
            cluster.run_for(offset_s - cluster.now_s % 4.0 + 4.0)
            cluster.restart_node(node)
            cluster.run_for(40.0)
    assert cluster.is_healthy()
