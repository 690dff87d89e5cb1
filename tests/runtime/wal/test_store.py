import os
import shutil
from pathlib import Path
from random import Random

import pytest

from cellvpp.consensus.log import ORIGIN, Entry, Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Chunk
from cellvpp.consensus.storage import (
    ChunkRecord,
    DrainCounts,
    DrainFlags,
    EntriesRecord,
    WriteBatch,
)
from cellvpp.errors import InputError
from cellvpp.runtime.wal import format as log_format
from cellvpp.runtime.wal import store as log_store
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.virtual.disk import VirtualDisk


def create_entry_record(index, term=1, previous_term=1):
    entry = Entry(term, b"command %d" % index)
    return EntriesRecord(0, term, previous_term if index > 1 else 0, index - 1, (entry,), 0)


def create_chunk_record(index, ordinal=0, is_last=True):
    chunk = Chunk(Position(1, index), Membership(), ordinal, is_last, ((b"state", is_last),))
    return ChunkRecord(0, 1, ORIGIN, chunk, ())


def write_records(directory, records):
    store = LogStore(directory)
    store.recover()
    for record in records:
        store.write(WriteBatch(0, [record]))


def write_entries(directory, indices):
    write_records(directory, map(create_entry_record, indices))


def read_group(directory):
    return LogStore(directory).read_state().groups[0]


def test_version_1_frame_bytes_are_stable():
    frame = log_format.encode_frame([create_entry_record(1)], 1)
    assert frame[:18].hex() == "c157414c8358502a6cd28fae010016000000"
    assert frame[18:].hex() == "91970200010000919201c409636f6d6d616e64203100"


def test_entries_survive_restarts_and_a_new_term_replaces_a_suffix(tmp_path):
    write_entries(tmp_path, [1, 2, 3])
    write_records(tmp_path, [create_entry_record(2, term=2)])
    (tmp_path / "identity.json").write_text("{}")
    stored = read_group(tmp_path)
    assert stored.term == 2
    assert stored.list_commands() == [(1, 1, b"command 1"), (2, 2, b"command 2")]


def test_tail_torn_at_any_byte_loses_only_the_last_batch(tmp_path):
    write_entries(tmp_path, [1, 2])
    [path] = tmp_path.iterdir()
    data = path.read_bytes()
    for length in range(len(data) // 2, len(data)):
        path.write_bytes(data[:length])
        state = LogStore(tmp_path).read_state()
        assert (state.groups[0].log.last_index, state.damaged_bytes) == (1, 0)
        assert path.read_bytes() == data[:length]
    write_entries(tmp_path, [2, 3])
    assert read_group(tmp_path).log.last_index == 3


def test_corruption_loses_the_entries_up_to_the_next_checkpoint(tmp_path):
    write_entries(tmp_path, [1, 2, 3])
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes().replace(b"command 2", b"command 7"))
    assert read_group(tmp_path).log.last_index == 1
    assert LogStore(tmp_path).recover().damaged_bytes == path.stat().st_size // 3
    write_records(tmp_path, [create_chunk_record(3), create_entry_record(4)])
    assert read_group(tmp_path).list_commands() == [(4, 1, b"command 4")]


def test_unfinished_checkpoint_keeps_the_older_segments(tmp_path, monkeypatch):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)
    write_entries(tmp_path, [1, 2])
    write_records(tmp_path, [create_chunk_record(2, is_last=False), create_entry_record(3)])
    write_entries(tmp_path, [4, 5])
    assert len(read_group(tmp_path).list_commands()) == 5


def test_checkpoint_with_a_damaged_inner_chunk_keeps_the_older_segments(tmp_path):
    write_entries(tmp_path, [1, 2])
    chunks = [create_chunk_record(2, ordinal, ordinal == 2) for ordinal in range(3)]
    write_records(tmp_path, chunks)
    data = bytearray((path := max(tmp_path.iterdir())).read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)

    write_entries(tmp_path, [3])

    assert read_group(tmp_path).log.last_index == 3


def test_reused_file_does_not_replay_its_old_frames(tmp_path):
    write_records(
        tmp_path, [create_entry_record(1), create_entry_record(2), create_chunk_record(1)]
    )
    write_records(tmp_path, [create_chunk_record(5, is_last=False), create_chunk_record(5, 1)])
    write_entries(tmp_path, [6])
    assert sorted(path.name for path in tmp_path.iterdir()) == ["0000000002.wal", "0000000003.wal"]
    assert b"command 2" in (tmp_path / "0000000003.wal").read_bytes()
    stored = read_group(tmp_path)
    assert (stored.snapshot_parts, stored.log.last) == ([b"statestate"], (1, 6))


@pytest.mark.parametrize("restarts_before_writing", [False, True])
def test_entries_outlast_the_spare_segments(tmp_path, monkeypatch, restarts_before_writing):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)
    for indices in [[]] * restarts_before_writing + [range(1, 4), range(4, 10)]:
        store = LogStore(tmp_path)
        assert store.recover().damaged_bytes == 0
        store.preallocate_segments()
        assert len(list(tmp_path.iterdir())) == log_store.SPARE_SEGMENT_COUNT
        for index in indices:
            store.write(WriteBatch(0, [create_entry_record(index)]))
    assert len(read_group(tmp_path).list_commands()) == 9


def test_write_error_is_permanent():
    disk = VirtualDisk()
    store = LogStore(Path("log"), disk)
    for failures in (["full"], []):
        disk.failures = failures
        with pytest.raises(OSError, match="No space"):
            store.write(WriteBatch(0, [create_entry_record(1)]))
    assert disk.written_bytes == 0


def test_state_recovered_after_a_failed_fsync_survives_a_power_loss():
    disk = VirtualDisk()
    store = LogStore(Path("log"), disk)
    store.write(WriteBatch(0, [create_entry_record(1)]))
    disk.failures = ["fsync"]
    with pytest.raises(OSError, match="Input/output"):
        store.write(WriteBatch(0, [create_entry_record(2)]))
    disk.failures = []
    assert LogStore(Path("log"), disk).recover().groups[0].log.last_index == 2
    disk.lose_power(Random(0))
    assert LogStore(Path("log"), disk).read_state().groups[0].log.last_index == 2


def test_recovery_syncs_the_parent_of_the_log_directory(tmp_path, monkeypatch):
    synced_inodes = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino)
    )
    (tmp_path / "node-0").mkdir()
    LogStore(tmp_path / "node-0").recover()
    assert tmp_path.stat().st_ino in synced_inodes


def test_other_format_version_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(log_format, "FORMAT_VERSION", 2)
        write_entries(tmp_path, [1])
    with pytest.raises(InputError, match="has format version 2"):
        LogStore(tmp_path).recover()


def test_intact_frame_with_an_unknown_record_is_refused():
    with pytest.raises(InputError, match="unknown record"):
        list(log_format.decode_frames(log_format.encode_frame([[99, 0]], 1), 1))


def test_decoder_returns_exactly_the_undamaged_frames():
    random = Random(0)
    batches = [[create_entry_record(index)] for index in range(1, 9)]
    frames = [log_format.encode_frame(records, 1) for records in batches]
    for _ in range(5000):
        data = bytearray(b"".join(frames))
        for _ in range(random.randint(1, 4)):
            start, length = random.randrange(len(data)), random.choice([0, 1, 5, 60])
            garbage = [random.randbytes(length), bytes(length), b"", b"\xc1WAL", frames[0][:20]]
            data[start : start + length] = random.choice(garbage)
        expected = [batch for batch, frame in zip(batches, frames, strict=True) if frame in data]
        assert [frame.records for frame in log_format.decode_frames(bytes(data), 1)] == expected


def test_copy_of_a_restored_log_overwrites_no_segment_of_a_log_that_started_empty(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)  # each write starts a segment
    restored_path, live_path = tmp_path / "restored", tmp_path / "live"
    restored_path.mkdir()
    live_path.mkdir()
    chunk_count = log_store.SPARE_SEGMENT_COUNT + 4
    write_records(
        restored_path,
        [create_chunk_record(1, each, each == chunk_count - 1) for each in range(chunk_count)],
    )
    LogStore(live_path).preallocate_segments()
    write_records(live_path, [create_chunk_record(5), *map(create_entry_record, (6, 7))])
    expected = read_group(live_path).list_commands()

    shutil.copytree(restored_path, live_path, dirs_exist_ok=True)

    assert [index for index, _, _ in expected] == [6, 7]
    assert read_group(live_path).list_commands() == expected


@pytest.mark.parametrize("frame_count", range(4))
def test_received_snapshot_is_stored_in_several_frames(tmp_path, frame_count):
    """The earlier state replays until the last frame is on the disk."""
    write_entries(tmp_path, [1, 2])
    count = 2 * log_store.CHUNKS_PER_FRAME + 1
    store = LogStore(tmp_path)
    store.recover()
    store.write(WriteBatch(0, [create_chunk_record(9, n, n == count - 1) for n in range(count)]))
    data = (path := max(tmp_path.iterdir())).read_bytes()
    frames = list(log_format.decode_frames(data, 2))
    assert [len(frame.records) for frame in frames] == [count // 2, count // 2, 1]

    path.write_bytes(data[: [0, *(frame.stop for frame in frames)][frame_count]])

    assert read_group(tmp_path).log.last_index == (9 if frame_count == 3 else 2)


def test_copy_of_a_restored_log_overwrites_no_segment_of_an_earlier_release(tmp_path, monkeypatch):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)  # each write starts a segment
    restored_path, live_path = tmp_path / "restored", tmp_path / "live"
    restored_path.mkdir()
    live_path.mkdir()
    write_records(restored_path, [create_chunk_record(1, each, each == 19) for each in range(20)])
    write_records(live_path, [create_chunk_record(5), create_entry_record(6)])  # from segment 1
    for records in [create_chunk_record(6), create_entry_record(7)], [create_entry_record(8)]:
        store = LogStore(live_path)
        store.recover()
        assert store.leave_low_segments() == isinstance(records[0], ChunkRecord)
        store.write(WriteBatch(0, records))

    shutil.copytree(restored_path, live_path, dirs_exist_ok=True)

    assert [index for index, _, _ in read_group(live_path).list_commands()] == [7, 8]


def test_drain_counts_of_0_5_0_keep_no_segment_after_a_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 1)
    write_records(tmp_path, [DrainCounts({2: 1})])
    for index in range(1, 20):
        write_records(tmp_path, [DrainFlags(1, frozenset([2])), create_chunk_record(index)])

    assert len(list(tmp_path.iterdir())) < 5
    assert LogStore(tmp_path).read_state().drains.drained_nodes == {2}
