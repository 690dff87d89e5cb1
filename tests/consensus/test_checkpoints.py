import functools

import pytest

from cellvpp.consensus import checkpoints, snapshots
from cellvpp.consensus.messages import NodeLoad
from cellvpp.runtime.wal import store as log_store
from checks.harness.consensus import start_cluster

ENTRY_BYTES = 10_000


@pytest.fixture
def cluster(monkeypatch):
    """Three groups, each with a snapshot of a constant 100 KB in several chunks."""
    monkeypatch.setattr(checkpoints, "MIN_LOG_BYTES", 200_000)
    monkeypatch.setattr(snapshots, "CHUNK_BYTES", 40_000)
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 100_000)
    machine = "checks.harness.consensus.Machine"
    monkeypatch.setattr(f"{machine}.create_snapshot", lambda _: [bytes(100_000)])
    return start_cluster()


def commit_commands(cluster, count, group=0):
    for _ in range(count):
        cluster.commit_command(group, ENTRY_BYTES)
        cluster.run_for(0.05)


def test_disk_and_memory_stay_flat_and_checkpoints_add_little(cluster):
    disk = cluster.disks[0]
    commit_commands(cluster, 400)
    disk_bytes, written_bytes = sum(map(len, disk.durable_files.values())), disk.written_bytes
    commit_commands(cluster, 1200)
    assert sum(map(len, disk.durable_files.values())) < 1.25 * disk_bytes
    assert disk.written_bytes - written_bytes < 1.3 * 1200 * ENTRY_BYTES
    for node in range(3):
        entry_count = len(cluster.get_host(node).replicas[0].log.entries)
        assert entry_count * ENTRY_BYTES <= checkpoints.RETAINED_BYTES


def test_idle_group_and_drain_flags_survive_segment_reuse(cluster):
    commit_commands(cluster, 1, group=1)
    cluster.announce_drains(0, [7])
    commit_commands(cluster, 400)
    state = log_store.LogStore(
        next(iter(cluster.disks[1].durable_files)).parent, cluster.disks[1]
    ).recover()
    assert min(cluster.disks[1].durable_files).stem != "0000000001"
    assert state.drains.drained_nodes == {7}
    for group, replica in cluster.get_host(1).replicas.items():
        stored = state.groups[group]
        assert (stored.term, stored.log.last) == (replica.term, replica.log.last)
        assert stored.log.membership == replica.log.membership
        assert stored.snapshot_parts == [bytes(100_000)]


def test_busy_follower_acknowledges_entries_but_applies_them_later():
    cluster = start_cluster()
    follower = cluster.placement[0][1]
    host = cluster.get_host(follower)
    host.advance = functools.partial(host.advance, is_busy=True)
    cluster.kill_node(cluster.placement[0][2])
    commit_commands(cluster, 3)
    cluster.run_for(0.2)
    assert cluster.get_machine(follower).commands == []
    del host.advance
    cluster.run_for(0.1)
    assert len(cluster.get_machine(follower).commands) >= 2


def test_node_that_sheds_load_writes_half_as_many_checkpoints(cluster):
    cluster.get_host(1).peers.announce_load(NodeLoad(False, 1), 0.0)
    commit_commands(cluster, 400)
    initial_bytes = [cluster.disks[node].written_bytes for node in (1, 2)]
    commit_commands(cluster, 1200)
    shedding_bytes, normal_bytes = (
        cluster.disks[node].written_bytes - start_bytes - 1200 * ENTRY_BYTES
        for node, start_bytes in zip((1, 2), initial_bytes, strict=True)
    )
    assert 0.3 * normal_bytes < shedding_bytes < 0.7 * normal_bytes
