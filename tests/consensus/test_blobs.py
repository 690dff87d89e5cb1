"""Snapshots with blobs. `python -m tests.consensus.test_blobs FIRST STOP` runs more fuzz seeds."""

import contextlib
import errno
import sys
from collections import Counter
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from cellvpp.consensus import blob_transfer, blobs, checkpoints, progress
from cellvpp.consensus.blobs import create_blob, read_part
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.virtual.disk import VirtualDisk
from checks.harness import consensus as harness
from tests.consensus import fuzz

COMMANDS_PER_BLOB = 8
RETAINED_BLOB_COUNT = 12


def encode_blobs(commands):
    """Old blobs are evicted, and the newest is resident and replaced by each command."""
    starts = range(0, len(commands), COMMANDS_PER_BLOB)[-RETAINED_BLOB_COUNT:]
    return [
        (msgspec.msgpack.encode(commands[start : start + COMMANDS_PER_BLOB]), start == starts[-1])
        for start in starts
    ]


class BlobMachine(harness.Machine):
    def __init__(self, cluster, group):
        super().__init__(cluster, group)
        self.group, self.blobs = group, []

    def create_expected_blobs(self):
        prefix = bytes([self.group]) * 20
        return [create_blob(prefix + data, flag) for data, flag in encode_blobs(self.commands)]

    def apply(self, index, data):
        super().apply(index, data)
        known = {blob: blob for blob in self.blobs}
        self.blobs = [known.get(blob, blob) for blob in self.create_expected_blobs()]

    def create_snapshot(self):
        return [msgspec.msgpack.encode(self.commands), *self.blobs]

    def restore_snapshot(self, parts):
        self.blobs = [create_blob(part, part is parts[-1]) for part in parts[1:]]
        self.commands = msgspec.msgpack.decode(parts[0], type=list[tuple[int, bytes]])
        self.restore_count += 1
        is_prefix = self.commands == self.history.commands[: len(self.commands)]
        self.require_property(is_prefix and self.blobs == self.create_expected_blobs(), "snapshot")
        self.require_property(all(blob.is_available for blob in self.blobs), "a blob is missing")


class CheckedStore(LogStore):
    """No write may leave a checkpoint without its files, unless a fault has damaged one."""

    def write(self, batch):
        super().write(batch)
        files = self._file_system.durable_files
        for blob in (blob for kept in self._checkpoint_blobs.values() for blob in kept):
            is_stored = self.blobs.get_path(blob.reference.digest) in files
            assert is_stored or blob in self.blobs.list_damaged_blobs()
        assert self._incomplete_groups <= self.initially_incomplete_groups

    def recover(self):
        state = super().recover()
        self.initially_incomplete_groups = set(self._incomplete_groups)
        return state


@contextlib.contextmanager
def use_blobs():
    with (
        mock.patch.multiple(harness, Machine=BlobMachine, LogStore=CheckedStore),
        mock.patch.object(blobs, "MIN_FILE_BYTES", 40),
        mock.patch.multiple(blob_transfer, WINDOW_BYTES=200, REPLY_BYTES=60, LOOKUPS_PER_TICK=5),
        mock.patch.object(checkpoints, "RETAINED_BYTES_WITH_BLOBS", 500),
        mock.patch.object(checkpoints, "LOG_TO_CHECKPOINT_RATIO", 1),
        mock.patch.object(progress, "MAX_LOG_BYTES_PER_FETCH", 3000),
    ):
        yield


def verify_files(cluster):
    for process in cluster.processes.values():
        for digest in process.store.blobs.list_digests():
            process.store.blobs.verify_file(digest)


def check_every_replica(cluster):
    for process in cluster.processes.values():
        for replica in process.host.replicas.values():
            expected = replica.machine.create_expected_blobs()
            assert list(map(read_part, replica.machine.blobs)) == list(map(read_part, expected))


def run_seed(seed):
    with use_blobs():
        cluster = fuzz.run_seed(seed)
        verify_files(cluster)
        stores = [process.store.blobs for process in cluster.processes.values()]
        with fuzz.shrink_limits():
            cluster.run_until(lambda: not any(each.list_damaged_blobs() for each in stores))
        check_every_replica(cluster)
    return cluster


@pytest.mark.parametrize("first_seed", [0, fuzz.FIRST_MARKER_SEED])
def test_groups_with_blobs_stay_safe_under_random_faults_and_then_heal(first_seed):
    seeds = range(first_seed, first_seed + 6)
    counts = sum((run_seed(seed).message_counts for seed in seeds), Counter())
    assert counts["BlobReply"] > 100


@pytest.fixture
def cluster():
    with use_blobs(), fuzz.shrink_limits():
        cluster = harness.start_cluster()
        commit_commands(cluster, 90)
        yield cluster


def commit_commands(cluster, count):
    for _ in range(count):
        cluster.commit_command()
        cluster.run_for(0.1)


def list_files(cluster, node):
    return sorted(path for path in cluster.disks[node].durable_files if path.suffix == ".blob")


def get_oldest_path(cluster, node):
    digest = cluster.get_machine(node).blobs[0].reference.digest
    return cluster.processes[node].store.blobs.get_path(digest)


def find_follower(cluster):
    return (cluster.list_servers()[0] + 1) % 3


def has_caught_up(cluster, node):
    return cluster.get_machine(node).commands == cluster.histories[0].commands


def record_requests(cluster, is_dropped=lambda: False):
    """Return the growing list of the requested blobs."""
    references, handle_message = [], blob_transfer.BlobTransfers.handle_message

    def record_message(transfers, sender, message):
        if isinstance(message, blob_transfer.BlobRequest):
            if is_dropped():
                return
            references.append(message.reference)
        handle_message(transfers, sender, message)

    for process in cluster.processes.values():
        transfers = process.host._blob_transfers
        transfers.handle_message = record_message.__get__(transfers)
    return references


def test_old_blobs_leave_the_memory_and_unused_files_the_disk(cluster):
    commit_commands(cluster, 300)

    for node in range(3):
        in_memory = [blob for blob in cluster.get_machine(node).blobs if blob.content is not None]
        assert len(in_memory) <= 6
        assert len(list_files(cluster, node)) <= RETAINED_BLOB_COUNT + 6
    check_every_replica(cluster)


def test_follower_without_every_blob_acknowledges_no_snapshot_and_does_not_lead(cluster):
    [leader], follower = cluster.list_servers(), find_follower(cluster)
    is_blocked = True
    references = record_requests(cluster, lambda: is_blocked and len(references) >= 5)
    cluster.restart_node(follower, VirtualDisk())
    cluster.run_for(10)
    assert len(list_files(cluster, follower)) == 5
    assert cluster.get_host(follower).replicas[0].log.last_index == 0
    cluster.restart_node(leader)
    references = record_requests(cluster, lambda: is_blocked)
    cluster.run_for(10)
    assert cluster.get_machine(follower).term is None

    is_blocked = False
    cluster.run_until(cluster.is_healthy, 120)

    file_count = len(blobs.list_file_blobs(cluster.get_machine(follower).blobs))
    assert len(set(references)) == file_count - 5
    check_every_replica(cluster)


def test_group_that_restarts_with_an_empty_disk_serves_after_a_long_fetch(cluster):
    expected_count = len(cluster.histories[0].commands)
    for node in range(3):
        cluster.restart_node(node, VirtualDisk() if node == 2 else None)
    start_s = cluster.now_s
    references = record_requests(cluster, lambda: len(references) > (cluster.now_s - start_s) / 5)

    cluster.run_until(lambda: cluster.is_healthy() and has_caught_up(cluster, 2), 300)

    assert len(cluster.get_machine(2).commands) == expected_count
    check_every_replica(cluster)


def test_leader_keeps_a_bounded_log_during_a_long_fetch(cluster):
    [leader], follower = cluster.list_servers(), find_follower(cluster)
    is_blocked = True
    record_requests(cluster, lambda: is_blocked)
    cluster.restart_node(follower, VirtualDisk())
    commit_commands(cluster, 300)
    assert len(cluster.get_host(leader).replicas[0].log.entries) < 100

    is_blocked = False
    cluster.run_until(cluster.is_healthy, 120)
    check_every_replica(cluster)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_file_is_replaced_from_a_peer(cluster, is_deleted):
    leader = cluster.list_servers()[0]
    files, path = cluster.disks[leader].durable_files, get_oldest_path(cluster, leader)
    expected = files.pop(path)
    if not is_deleted:
        files[path] = expected[:-1] + b"?"
    with pytest.raises(blobs.DamagedBlobError):
        cluster.get_machine(leader).blobs[0].read_content()

    cluster.run_until(lambda: files.get(path) == expected)

    check_every_replica(cluster)


def test_damaged_file_is_replaced_from_a_peer_that_has_it_only_in_memory(cluster, monkeypatch):
    monkeypatch.setattr(checkpoints, "MIN_LOG_BYTES", 10**9)
    commit_commands(cluster, RETAINED_BLOB_COUNT * COMMANDS_PER_BLOB)
    follower = find_follower(cluster)
    cluster.restart_node(follower, VirtualDisk())
    cluster.run_until(cluster.is_healthy)
    files, path = cluster.disks[follower].durable_files, get_oldest_path(cluster, follower)
    assert sum(path in disk.durable_files for disk in cluster.disks.values()) == 1
    expected = files.pop(path)
    verify_files(cluster)

    cluster.run_until(lambda: files.get(path) == expected)


def test_follower_gets_from_another_node_what_the_leader_has_lost(cluster):
    [leader], follower = cluster.list_servers(), find_follower(cluster)
    cluster.get_host(leader)._blob_transfers.handle_tick = lambda: None  # so it repairs nothing
    cluster.disks[leader].durable_files[get_oldest_path(cluster, leader)][0] ^= 1
    cluster.restart_node(follower, VirtualDisk())

    cluster.run_until(cluster.is_healthy)

    machine = cluster.get_machine(follower)
    assert read_part(machine.blobs[0]) == read_part(machine.create_expected_blobs()[0])


def test_reply_with_other_content_is_not_stored(cluster):
    follower, transfers = find_follower(cluster), blob_transfer.BlobTransfers
    with mock.patch.object(transfers, "_read_content", lambda _, each: bytes(each.size_bytes)):
        cluster.restart_node(follower, VirtualDisk())
        cluster.run_for(5)
    assert cluster.message_counts["BlobReply"] and not list_files(cluster, follower)

    cluster.run_until(cluster.is_healthy)
    check_every_replica(cluster)


def test_replica_with_a_missing_file_gets_a_new_incarnation_and_fetches_little(cluster):
    follower, cluster.has_markers = find_follower(cluster), True
    incarnations = []
    for is_missing in False, False, True:
        path = get_oldest_path(cluster, follower)
        cluster.kill_node(follower, loses_power=False)
        if is_missing:
            del cluster.disks[follower].durable_files[path]
        references = record_requests(cluster)
        cluster.start_node(follower)
        incarnations.append(cluster.get_host(follower).peers.identity.incarnation)
        cluster.run_for(1)
        cluster.run_until(lambda: cluster.is_healthy() and has_caught_up(cluster, follower))

    assert incarnations[0] == incarnations[1] != incarnations[2]
    assert 1 <= len(set(references)) <= 5
    check_every_replica(cluster)


def test_entries_wait_for_at_most_one_blob_in_a_checkpoint_or_a_fetch(cluster):
    blob_counts, write = [], CheckedStore.write

    def count_blobs(store, batch):
        blob_counts.append(sum(blob.store is None for blob in batch.blobs))
        write(store, batch)

    with mock.patch.object(CheckedStore, "write", count_blobs):
        commit_commands(cluster, 80)
        cluster.restart_node(find_follower(cluster), VirtualDisk())
        cluster.run_until(cluster.is_healthy)

    assert max(blob_counts) == 1 and sum(blob_counts) > 2 * RETAINED_BLOB_COUNT


def refuse_blobs(disk):
    """The log's files are reused, so only blobs need new space."""

    def write_file(path, offset, data):
        if path.suffix == ".draft":
            raise OSError(errno.ENOSPC, "No space left on device")
        VirtualDisk.write_file(disk, path, offset, data)

    disk.write_file = write_file
    return disk


def test_full_disks_stop_no_node_and_lose_nothing(cluster):
    for disk in cluster.disks.values():
        refuse_blobs(disk)
    processes, follower = dict(cluster.processes), find_follower(cluster)
    commit_commands(cluster, 100)
    assert cluster.processes == processes
    cluster.restart_node(follower, refuse_blobs(VirtualDisk()))
    cluster.run_until(cluster.is_healthy)

    for node in range(3):
        cluster.restart_node(node)
    cluster.run_until(cluster.is_healthy)
    cluster.run_until(lambda: all(has_caught_up(cluster, node) for node in range(3)))

    check_every_replica(cluster)
    del cluster.disks[follower].write_file
    commit_commands(cluster, 150)
    assert len(list_files(cluster, follower)) > RETAINED_BLOB_COUNT / 2


def test_fetch_onto_a_full_disk_waits_for_space(cluster, monkeypatch):
    monkeypatch.setattr(blob_transfer, "MAX_UNSTORED_BYTES", 100)
    follower, references = find_follower(cluster), record_requests(cluster)
    cluster.restart_node(follower, refuse_blobs(VirtualDisk()))
    cluster.run_for(10)
    assert 0 < len(references) < RETAINED_BLOB_COUNT * 2 / 3

    del cluster.disks[follower].write_file
    cluster.run_until(cluster.is_healthy)
    check_every_replica(cluster)


def test_power_loss_after_any_write_leaves_a_complete_checkpoint(cluster):
    follower, lengths = find_follower(cluster), []
    disk = cluster.disks[follower]

    def check_disk(method):
        def call_method(*arguments):
            method(*arguments)
            stored = LogStore(Path("log"), disk.copy_durable_files()).read_state().groups[0]
            lengths.append(stored.log.last_index)
            assert all(map(read_part, stored.snapshot_parts))

        return call_method

    for name in "sync_file", "rename_file", "delete_file":
        setattr(disk, name, check_disk(getattr(disk, name)))
    first_files = list_files(cluster, follower)
    commit_commands(cluster, 80)

    assert lengths == sorted(lengths) and lengths[0] > 90
    assert set(first_files) - set(list_files(cluster, follower))


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        try:
            run_seed(seed)
        except Exception as error:
            print(f"seed {seed}: {error!r}", flush=True)
