"""Failover and stability. All times are virtual."""

import pytest

from checks.harness.consensus import start_cluster


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("replica_count", "delay_s", "limit_s"), [(3, 0.0002, 0.32), (5, 0.0002, 0.32), (5, 0.01, 0.4)]
)
def test_dead_node_fails_over_in_one_term_to_several_nodes(seed, replica_count, delay_s, limit_s):
    cluster = start_cluster(seed, 6, replica_count, shard_count=18)
    cluster.delay_s = delay_s
    cluster.start_load()
    cluster.run_for(cluster.random.uniform(0.2, 0.3))
    groups = [group for group, nodes in cluster.placement.items() if nodes[0] == 2]
    cluster.kill_node(2)
    cluster.run_until(cluster.is_served, limit_s)
    assert all(cluster.histories[group].served_terms == [1, 2] for group in groups)
    assert len({cluster.get_host(0).get_leader(group) for group in groups}) == 3


def test_closed_connection_starts_the_election_early():
    cluster = start_cluster(shard_count=3)
    cluster.kill_node(0, closes_connections=True)
    assert cluster.run_until(cluster.is_served) < 0.07


def test_second_successor_takes_over_at_once_if_the_first_lacks_an_entry():
    cluster = start_cluster()
    leader, first, second = cluster.placement[0]
    cluster.cut_links.add((leader, first))
    cluster.commit_command()
    cluster.kill_node(leader)
    cluster.run_until(cluster.is_served, 0.36)
    assert cluster.list_servers() == [second]


@pytest.mark.parametrize("is_inbound", [False, True])
def test_leader_behind_a_one_way_partition_is_replaced(is_inbound):
    cluster = start_cluster()
    leader, *followers = cluster.placement[0]
    cluster.cut_links = {(node, leader) if is_inbound else (leader, node) for node in followers}
    cluster.run_for(0.7)
    assert cluster.list_servers() == followers[:1]
    cluster.commit_command()


@pytest.mark.parametrize(
    "inject_fault",
    [
        lambda cluster, leader, follower: cluster.pause_node(follower, 2.0),
        lambda cluster, leader, follower: cluster.isolate_node(follower),
        lambda cluster, leader, follower: cluster.cut_links.add((leader, follower)),
        lambda cluster, leader, follower: cluster.get_host(follower).report_disconnect(leader),
        lambda cluster, leader, follower: cluster.pause_node(leader, 0.19),
        lambda cluster, leader, follower: [cluster.pause_node(node, 2.0) for node in range(3)],
    ],
    ids=["paused", "isolated", "one link", "false disconnect", "short stall", "all stalled"],
)
def test_working_leader_is_not_deposed(inject_fault):
    cluster = start_cluster()
    inject_fault(cluster, *cluster.placement[0][:2])
    cluster.run_for(3.0)
    cluster.cut_links.clear()
    cluster.run_until(cluster.is_healthy)
    cluster.commit_command()
    assert cluster.histories[0].served_terms == [1]


def test_distant_lossy_links_cause_no_election():
    cluster = start_cluster(0, 5, 5)
    cluster.delay_s, cluster.jitter_s, cluster.loss = 0.02, 0.05, 0.02
    cluster.start_load(1.0)
    cluster.run_for(60.0)
    assert cluster.count_elections() == len(cluster.placement)


def test_leader_with_a_full_disk_is_replaced_and_acknowledges_nothing_more():
    cluster = start_cluster()
    leader, successor, third = cluster.placement[0]
    cluster.disks[leader].failures = ["full"]
    cluster.commit_command()
    cluster.run_for(0.15)
    assert cluster.list_servers() == [successor]
    cluster.disks[leader].failures = []
    cluster.kill_node(third)
    with pytest.raises(TimeoutError):
        cluster.commit_command()


def test_node_with_a_hung_disk_withdraws_until_the_write_completes():
    cluster = start_cluster(disk_timeout_s=1.0)
    leader, successor, _ = cluster.placement[0]
    cluster.fsync_s[leader] = 3.0
    cluster.commit_command()
    cluster.fsync_s.clear()
    cluster.run_for(2.0)
    assert cluster.list_servers() == [successor]
    cluster.run_until(cluster.is_healthy, 2.0)


def test_stopping_node_hands_off_every_head_and_takes_none_back():
    cluster = start_cluster(shard_count=9, head_return_s=0.1)
    cluster.start_load(0.02)
    cluster.call_host(0, lambda host: host.begin_shutdown())
    for duration_s in (0.06, 1.0):
        cluster.run_for(duration_s)
        assert cluster.is_served()
        assert cluster.get_host(1).describe_cluster().nodes[0][:2] == ("draining", 0)


def test_heads_return_gradually_to_a_restarted_node():
    cluster = start_cluster(shard_count=12)
    head_count = cluster.get_host(0).describe_cluster().nodes[2].head_count
    cluster.start_load()
    cluster.restart_node(2)
    counts = []
    for _ in range(80):
        cluster.run_for(0.1)
        counts.append(cluster.get_host(0).describe_cluster().nodes[2].head_count)
    assert (counts[45], counts[-1]) == (0, head_count)
    assert len(set(counts)) > head_count // 2


@pytest.mark.parametrize("lead_s", [0.05, 0.1, 0.15])
def test_crossing_pre_votes_on_a_slow_link_do_not_split_the_vote(lead_s):
    cluster = start_cluster(0, missed_heartbeat_limit=20)
    cluster.delay_s = 0.03
    cluster.run_for(1.0)
    leader, first, second = cluster.placement[0]
    term = cluster.get_host(first).replicas[0].term
    cluster.cut_links.add((leader, second))
    cluster.run_for(lead_s)
    cluster.kill_node(leader)
    cluster.run_until(cluster.is_served, 1.6)
    assert cluster.get_host(first).replicas[0].term == term + 1


def test_survivor_that_times_out_first_wins_only_its_own_groups():
    cluster = start_cluster(shard_count=12)
    groups = [group for group, nodes in cluster.placement.items() if nodes[0] == 0]
    cluster.get_host(2).peers.by_node[0].timeout_ticks = 12  # as on a node that ticks less often
    cluster.get_host(1).peers.by_node[0].timeout_ticks = 6
    cluster.kill_node(0)
    cluster.run_until(cluster.is_served, 1.0)
    assert [cluster.list_servers(group) for group in groups] == [
        [cluster.placement[group][1]] for group in groups
    ]
