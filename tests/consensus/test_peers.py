"""The periods and timeouts of heartbeats."""

import pytest
from msgspec.structs import replace

from cellvpp.consensus.messages import Announcement, Heartbeat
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


def test_long_failure_timeout_needs_fewer_heartbeats_and_is_not_extended():
    cluster = start_cluster(0, missed_heartbeat_limit=20)
    cluster.run_for(1.0)
    cluster.message_counts.clear()
    cluster.run_for(3.0)
    assert cluster.message_counts["Heartbeat"] == 6 * 20  # on each link, one per 0.15 s
    cluster.kill_node(1)
    assert 0.85 <= cluster.run_until(lambda: not cluster.get_host(0).peers.is_reachable(1)) < 1.07


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"boot_id": 1},
        {"heard_incarnation": None},
        {"announcement": Announcement(9, [], True, {})},
    ],
)
def test_only_a_heartbeat_without_changes_is_routine(changes):
    peers = start_cluster(0).get_host(0).peers
    peer = peers.by_node[1]
    heartbeat = Heartbeat(
        peer.incarnation, 999, 1, peers.identity.incarnation, 1, None, boot_id=peer.boot_id
    )
    assert peers.is_routine_heartbeat(1, replace(heartbeat, **changes)) == (not changes)
