"""Operations under load, on simulated replica hosts."""

import pytest

from cellvpp.errors import InputError
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness.consensus import start_cluster
from tests.simulator.virtual.clusters import EXTENSION_S


def describe_nodes(cluster, node=0):
    return cluster.get_host(node).describe_cluster().nodes


def test_growth_from_six_to_twelve_nodes_balances_replicas_and_heads():
    cluster = start_cluster(0, 6, shard_count=12, head_return_s=1.0)
    cluster.start_load(0.5)
    for _ in range(6):
        cluster.add_node()
    for _ in range(200):
        cluster.run_for(0.05)
        cluster.run_until(cluster.is_served, 0.02)
    assert cluster.is_healthy()
    for health in describe_nodes(cluster).values():
        assert 4 <= health.replica_count <= 8
        assert health.head_count <= 4
    for shard in cluster.shards:
        assert cluster.list_servers(shard.feeder_group) == cluster.list_servers(shard.cell_group)


def test_drained_node_stays_empty_through_a_full_restart_until_it_is_undrained():
    cluster = start_cluster(0, 4, shard_count=4, head_return_s=1.0)
    initial = describe_nodes(cluster)
    cluster.start_load(0.5)
    cluster.set_drained(0, 1, True)
    cluster.run_until(lambda: describe_nodes(cluster, 2)[1].state == "drained")
    cluster.run_for(0.1)
    for node in range(4):
        cluster.restart_node(node)
    cluster.run_for(5.0)
    assert cluster.is_healthy()
    assert cluster.get_host(1).replicas == {}
    cluster.set_drained(3, 1, False)
    cluster.run_until(lambda: describe_nodes(cluster) == initial)


def test_dead_node_is_replaced_after_the_timeout_so_a_second_may_die():
    cluster = start_cluster(0, 5, shard_count=5, replace_after_s=5.0)
    cluster.start_load(0.5)
    cluster.kill_node(1)
    cluster.run_for(4.0)
    assert describe_nodes(cluster)[1].replica_count > 0
    cluster.run_until(cluster.is_healthy)
    cluster.kill_node(2)
    cluster.run_until(cluster.is_served, 0.4)


def test_former_nodes_cannot_form_a_group_that_has_moved_away():
    cluster = start_cluster(head_return_s=0.1)
    for _ in range(3):
        cluster.add_node()
    cluster.run_for(1.0)
    for node in range(3):
        cluster.set_drained(3, node, True)
    cluster.run_until(lambda: not any(cluster.get_host(node).replicas for node in range(3)))
    cluster.commit_command()
    cluster.cut_links = {(new, old) for new in range(3, 6) for old in range(3)}
    for node in range(3):
        cluster.restart_node(node, VirtualDisk() if node else None)
    cluster.run_for(10.0)
    assert [node >= 3 for node in cluster.list_servers()] == [True]


@pytest.mark.parametrize("were_partitioned", [False, True])
def test_forced_recovery_serves_from_one_survivor_and_overrides_the_others(were_partitioned):
    cluster = start_cluster()
    cluster.commit_command()
    cluster.run_for(0.1)
    cluster.checks_safety = False
    if were_partitioned:
        cluster.isolate_node(0)
    else:
        cluster.kill_node(1)
        cluster.kill_node(2)
    cluster.start_load(0.5)
    cluster.run_for(30.0 + EXTENSION_S)
    assert cluster.processes[0].force_recovery([1, 2]) == [0, 1, 2]
    cluster.run_for(Timing().lease_expiry_s)
    assert cluster.get_machine(0).term is None
    cluster.run_for(1.0)
    assert cluster.get_machine(0).term > 1000
    expected = cluster.get_machine(0).commands.copy()
    assert expected[0] == cluster.histories[0].commands[0]
    cluster.cut_links.clear()
    for node in () if were_partitioned else (1, 2):
        cluster.start_node(node)
    cluster.run_for(5.0)
    assert [health.replica_count for health in describe_nodes(cluster).values()] == [3, 3, 3]
    for node in range(3):
        assert cluster.get_machine(node).commands[: len(expected)] == expected


def test_unsafe_commands_are_refused():
    cluster = start_cluster()
    operations = cluster.processes[0].operations
    with pytest.raises(InputError, match="there is no node 9"):
        operations.plan_drains(9, True)
    with pytest.raises(InputError, match="leave 2 reachable nodes for 3 replicas"):
        operations.plan_drains(1, True)
    with pytest.raises(InputError, match="node 1 is reachable"):
        cluster.processes[0].force_recovery([1])
    cluster.kill_node(1)
    cluster.run_for(5.0)
    with pytest.raises(InputError, match="its leases may be live"):
        cluster.processes[0].force_recovery([1])
    cluster.run_for(25.0 + EXTENSION_S)
    with pytest.raises(InputError, match="no group"):
        cluster.processes[0].force_recovery([1])


def test_node_that_restarts_in_a_loop_is_replaced():
    def fail_write(batch):
        raise OSError("no space left on device")

    cluster = start_cluster(0, 4, replace_after_s=5.0)
    node = cluster.placement[0][1]
    cluster.start_load(0.5)
    for _ in range(15):
        cluster.restart_node(node)
        cluster.processes[node].store.write = fail_write
        cluster.fsync_s[node] = 0.2  # the process sends heartbeats before its first write fails
        cluster.run_for(2.0)
    assert describe_nodes(cluster, *cluster.list_servers())[node].replica_count == 0


def restart_periodically(cluster, node, count, period_s):
    for _ in range(count):
        cluster.restart_node(node)
        cluster.run_for(period_s)


def test_replicas_return_once_a_restart_loop_has_ended():
    cluster = start_cluster(0, 4, replace_after_s=5.0)
    observer, node, _ = cluster.placement[0]
    initial_count = describe_nodes(cluster, observer)[node].replica_count
    restart_periodically(cluster, node, 4, 3.0)
    for _ in range(5):
        assert describe_nodes(cluster, observer)[node].replica_count == 0
        restart_periodically(cluster, node, 1, 3.0)
    cluster.run_until(
        lambda: describe_nodes(cluster, observer)[node].replica_count == initial_count
    )


def test_looping_node_that_seldom_connects_is_replaced():
    cluster = start_cluster(0, 4, replace_after_s=10.0)
    observer, node, _ = cluster.placement[0]
    for _ in range(2):
        cluster.kill_node(node)
        cluster.run_for(8.0)
        cluster.start_node(node)
        cluster.run_for(0.2)
    cluster.kill_node(node)
    cluster.run_for(4.0)
    assert describe_nodes(cluster, observer)[node].replica_count == 0


def test_restart_followed_by_maintenance_is_no_loop():
    cluster = start_cluster(0, 4, replace_after_s=10.0)
    cluster.run_for(2.0)  # a review records the first process
    restart_periodically(cluster, 3, 1, 3.0)
    cluster.kill_node(3)
    cluster.run_for(12.0)
    cluster.start_node(3)
    cluster.run_for(3.0)
    assert cluster.processes[0].operations.describe_node_shortage(2) is None


def test_refused_drain_names_the_looping_node_and_the_remaining_time():
    cluster = start_cluster(0, 4, replace_after_s=10.0)
    cluster.run_for(2.0)  # a review records the first process
    restart_periodically(cluster, 3, 5, 3.0)
    operations = cluster.processes[0].operations
    with pytest.raises(InputError, match=r"2 stable nodes .* node 3 has restarted .* [78] s; wait"):
        operations.plan_drains(2, True)
    cluster.run_for(9.0)
    assert operations.describe_node_shortage(2) is None


@pytest.mark.parametrize(("count", "period_s"), [(3, 1.5), (4, 8.0)])
def test_brief_or_infrequent_restarts_move_no_replica(count, period_s):
    cluster = start_cluster(0, 4, replace_after_s=5.0)
    [spare] = {0, 1, 2, 3}.difference(cluster.placement[0])
    restart_periodically(cluster, cluster.placement[0][1], count, period_s)
    for _ in range(10):
        assert 0 not in cluster.get_host(spare).replicas
        cluster.run_for(1.0)


def test_drained_node_does_not_replace_a_dead_one():
    cluster = start_cluster(0, 4, shard_count=4, replace_after_s=2.0)
    cluster.set_drained(0, 1, True)
    cluster.run_until(lambda: describe_nodes(cluster)[1].state == "drained")
    cluster.kill_node(3)
    cluster.run_for(10.0)
    assert cluster.is_served()
    assert cluster.get_host(1).replicas == {}


def test_moved_group_starts_empty_after_it_loses_every_replica():
    cluster = start_cluster(shard_count=2, heartbeat_s=0.2, head_return_s=1.0)
    cluster.add_node()
    cluster.run_for(20.0)
    groups = cluster.get_host(3).describe_cluster().groups
    group = next(group for group, health in groups.items() if 3 in health.replicas)
    lost_nodes = list(groups[group].replicas)
    [survivor] = {0, 1, 2}.difference(lost_nodes)
    cluster.checks_safety = False
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.run_for(Timing().lease_expiry_s + 2)
    cluster.processes[survivor].force_recovery(lost_nodes)
    cluster.run_for(1.0)
    for node in lost_nodes:
        cluster.restart_node(node, VirtualDisk())
    cluster.run_for(3 * Timing().lease_expiry_s)
    assert cluster.list_servers(group)


def test_heads_of_a_grown_cluster_are_stable_while_one_link_is_down():
    cluster = start_cluster(replace_after_s=5.0, head_return_s=1.0)
    for _ in range(2):
        cluster.add_node()
    cluster.run_for(10.0)
    cluster.cut_links = {(0, 1), (1, 0)}
    cluster.run_for(15.0)
    initial_count = cluster.count_elections()
    cluster.run_for(10.0)
    assert cluster.count_elections() - initial_count == 0


def test_head_returns_to_a_restarted_node_that_has_not_yet_replaced_a_dead_one():
    cluster = start_cluster(0, 4, replace_after_s=20.0, head_return_s=1.0)
    dead_node, next_node, _ = cluster.placement[0]
    cluster.kill_node(dead_node)
    cluster.run_for(25.0)
    cluster.restart_node(next_node)
    cluster.run_for(5.0)
    assert cluster.list_servers() == [next_node]


def test_partition_between_two_sites_leaves_every_group_able_to_lose_a_node():
    cluster = start_cluster(0, 6, shard_count=6, site_count=3)
    cluster.cut_links = {(a, b) for a in range(6) for b in range(6) if {a % 3, b % 3} == {0, 1}}
    cluster.run_for(15.0)
    cluster.kill_node(2)
    cluster.run_for(15.0)
    cluster.cut_links = set()
    cluster.run_for(10.0)
    assert [group for group in cluster.placement if not cluster.list_servers(group)] == []
