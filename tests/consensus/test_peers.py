"""Heartbeats between nodes that share no group."""

from checks.harness.consensus import start_cluster


def test_idle_peers_get_few_heartbeats_but_the_hub_notices_their_loss_early():
    cluster = start_cluster(0, 41, shard_count=41)
    peers = cluster.get_host(0).peers
    cluster.run_for(3.0)
    hub, idle, *_ = sorted(peers.by_node.keys() - peers.neighbours)
    assert peers.by_node[hub].period_ticks == peers.by_node[idle].period_ticks == 40
    for process in cluster.processes.values():
        process.host.peers.hub_node = hub
    cluster.run_for(0.6)
    cluster.kill_node(0)
    cluster.run_until(lambda: not cluster.get_host(hub).peers.is_reachable(0), 1.25)
    assert cluster.get_host(idle).peers.is_reachable(0)
    cluster.run_until(lambda: not cluster.get_host(idle).peers.is_reachable(0), 4.0)


def test_idle_peer_that_does_not_confirm_an_announcement_is_unreachable_early():
    cluster = start_cluster(0, 41, shard_count=41)
    host = cluster.get_host(0)
    cluster.run_for(3.0)
    lost, *others = sorted(host.peers.by_node.keys() - host.peers.neighbours)
    cluster.cut_links.add((lost, 0))
    host.peers.is_announcement_stale = True
    cluster.run_for(1.3)
    assert not host.peers.is_reachable(lost)
    assert min(map(host.peers.get_state_age_s, others)) > 3.0
