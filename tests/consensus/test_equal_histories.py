"""A group that waits although a majority runs. Each test has two histories with equal messages.

Serving would be right in the first history, and would lose a committed command in the second.
Both damage only a minority of the disks or memories.
"""

from checks.harness.consensus import start_cluster
from tests.consensus.test_rollback import copy_machine, resume_machine
from tests.consensus.test_sealing import start_sealed_cluster


def connect_only(cluster, *nodes):
    for node in cluster.placement[0]:
        cluster.isolate_node(node)
    cluster.cut_links -= {(first, second) for first in nodes for second in nodes}


def record_deliveries(cluster):
    """Return a list that collects every delivery from now on, with its time and its bytes."""
    deliveries, deliver = [], cluster._deliver_messages

    def record_delivery(*arguments):
        deliveries.append((cluster.now_s, *arguments))
        deliver(*arguments)

    cluster.random.seed(1)
    cluster._deliver_messages = record_delivery
    return deliveries


def check_wait(cluster, observer, awaited_node):
    health = cluster.get_host(observer).describe_cluster().groups[0]
    assert not cluster.list_servers()
    assert health.state == "waiting"
    assert f"start or reconnect node {awaited_node};" in health.detail


def count_commands(cluster):
    cluster.run_until(cluster.list_servers, 5.0)
    return len(cluster.get_machine(*cluster.list_servers()).commands)


def restart_sealed_voter(has_met_the_third_node):
    """The first voter is down for 30 s. Or it runs beside the third node, and gets an old disk."""
    cluster = start_sealed_cluster()
    first, second, third = cluster.placement[0]
    cluster.run_for(0.5)
    disk = cluster.disks[first].copy_durable_files()
    connect_only(cluster, first, third)
    if not has_met_the_third_node:
        cluster.kill_node(first, loses_power=False)
    cluster.run_for(30.0)
    if has_met_the_third_node:
        check_wait(cluster, first, second)  # a command that they committed now would be lost
    connect_only(cluster)
    cluster.run_for(0.1)
    cluster.kill_node(first, loses_power=False)
    connect_only(cluster, first, second)
    deliveries = record_deliveries(cluster)
    cluster.restart_node(first, disk)
    cluster.run_for(2.0)
    assert count_commands(cluster) == 1
    return deliveries


def test_sealed_voter_waits_because_a_later_restart_could_hide_its_commits():
    """The voters must serve after a restart, and cannot tell whether the third node served."""
    assert restart_sealed_voter(False) == restart_sealed_voter(True) != []


def pause_two_replicas(are_snapshots):
    """One of five nodes falls silent. Two others then pause, or serve with it and roll back."""
    cluster = start_cluster(node_count=5, replica_count=5)
    leader, first, second, follower, silent = cluster.placement[0]
    cluster.commit_command()
    cluster.isolate_node(silent)
    cluster.run_for(3.0)
    connect_only(cluster, leader, follower)
    cluster.run_for(0.01)
    resume_s = cluster.now_s + 7.0
    if are_snapshots:
        machines = {node: copy_machine(cluster, node) for node in (first, second)}
        cluster.cut_links -= {(a, b) for a in (first, second, silent) for b in (*machines, silent)}
        cluster.run_for(3.0)
        cluster.commit_command()
        for node in machines:
            cluster.kill_node(node)
    else:
        machines = {n: (cluster.processes.pop(n), cluster.disks[n]) for n in (first, second)}
    cluster.kill_node(silent)
    cluster.run_for(resume_s - cluster.now_s)
    cluster.now_s = resume_s
    cluster.cut_links.clear()
    deliveries = record_deliveries(cluster)
    for node, machine in machines.items():
        resume_machine(cluster, node, machine, 0.0)
    cluster.run_for(30.0)
    check_wait(cluster, leader, silent)
    received = deliveries.copy()
    cluster.start_node(silent)
    assert count_commands(cluster) == 1 + are_snapshots
    return received


def test_two_paused_replicas_wait_because_they_could_be_snapshots():
    assert pause_two_replicas(False) == pause_two_replicas(True) != []
