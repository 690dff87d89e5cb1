"""The periods and timeouts of heartbeats."""

import pytest
from msgspec.structs import replace

from cellvpp.consensus.messages import Announcement, Heartbeat, ProgressBound
from cellvpp.consensus.storage import Reformation
from cellvpp.simulator.virtual.disk import VirtualDisk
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


def announce_and_record_marks(cluster, sender, receiver):
    """Return the marks in the heartbeats that carry the next announcement of `sender`."""
    peers, recorded = cluster.get_host(receiver).peers, []
    handle_heartbeat = peers.handle_heartbeat

    def record_marks(node, heartbeat):
        if node == sender and heartbeat.high_water_marks:
            recorded.append(heartbeat.high_water_marks)
        return handle_heartbeat(node, heartbeat)

    peers.handle_heartbeat = record_marks
    cluster.get_host(sender).peers.is_announcement_stale = True
    cluster.run_for(1.0)
    del peers.handle_heartbeat
    return recorded


def test_announcement_has_reformations_only_until_the_peer_has_confirmed_them():
    cluster = start_cluster(0, 9, shard_count=9)
    high_water = cluster.get_host(0).high_water
    for _ in range(2):
        announce_and_record_marks(cluster, 0, 1)
    assert len(high_water.marks.reformations) == 19
    marks = announce_and_record_marks(cluster, 0, 1)
    assert marks and all(each == replace(high_water.marks, reformations={}) for each in marks)

    high_water.merge_reformations({99: Reformation(7, 3)})
    cluster.cut_links.add((0, 1))
    assert not announce_and_record_marks(cluster, 0, 1)
    cluster.cut_links.clear()
    announce_and_record_marks(cluster, 0, 1)
    assert cluster.get_host(1).high_water.marks.reformations == high_water.marks.reformations


def test_confirmation_from_before_a_restart_does_not_omit_reformations():
    peers = start_cluster(0).get_host(0).peers
    peer = peers.by_node[1]
    earlier_bound = ProgressBound(peers._outbox.boot_id + 1, 1, 0.0)
    heartbeat = Heartbeat(peer.incarnation, 10**6, 1, peers.identity.incarnation, 10**6, None)
    peers.handle_heartbeat(
        1, replace(heartbeat, boot_id=peer.boot_id, receiver_bound=earlier_bound)
    )
    assert peers._select_marks(peer).reformations == peers.high_water.marks.reformations != {}


@pytest.mark.parametrize("seed", range(3))
def test_restarted_node_gets_the_reformations_that_its_earlier_process_had_confirmed(seed):
    cluster = start_cluster(seed, 3, shard_count=2)
    for _ in range(3):
        for sender in (0, 2):
            announce_and_record_marks(cluster, sender, 1)
    cluster.cut_links |= {(1, 0), (1, 2)}
    for sender in (0, 2):
        cluster.get_host(sender).peers.is_announcement_stale = True
    cluster.run_for(0.05)
    cluster.restart_node(1, VirtualDisk())  # its peers still address the earlier process
    cluster.run_for(0.15)
    cluster.cut_links.clear()
    cluster.run_for(20)
    expected = cluster.get_host(0).high_water.marks.reformations
    assert cluster.get_host(1).high_water.marks.reformations == expected != {}
