import os
import queue
import threading
import time

import pytest

from cellvpp.errors import InputError
from cellvpp.runtime.audit_clock import AuditClock
from cellvpp.runtime.records import SYNC_INTERVAL_S, RecordReader, RecordWriter, list_record_names
from checks.harness.processes import TIMEOUT_S


def read_values(reader):
    return [record for _, record in reader.read_new()]


def write_values(directory, values, name="node-1"):
    writer = RecordWriter(directory, name)
    writer.append(values)
    writer.close()
    return max(directory.glob(f"{name}.*"))


def test_reader_follows_a_writer_across_segments(tmp_path):
    writer = RecordWriter(tmp_path, "node-1", segment_bytes=100)
    reader = RecordReader(tmp_path, "node-1", int)
    write_values(tmp_path, [-1], name="node-10")
    for value in range(20):
        before_s = writer.clock.read_s()
        writer.append([value])
        [(time_s, record)] = reader.read_new()
        assert record == value
        assert before_s <= time_s <= writer.clock.read_s()
    writer.close()
    assert list_record_names(tmp_path) == ["node-1", "node-10"]


def test_oldest_segments_are_deleted_beyond_the_limit(tmp_path):
    writer = RecordWriter(tmp_path, "node-1", segment_bytes=500, max_bytes=2000)
    for value in range(1000):
        writer.append([value])
    writer.close()
    assert sum(path.stat().st_size for path in tmp_path.glob("*.records")) <= 2020
    values = read_values(RecordReader(tmp_path, "node-1", int))
    assert len(values) > 50
    assert values == list(range(1000 - len(values), 1000))


@pytest.mark.parametrize("padding", [b"", bytes(100)])
def test_torn_tail_loses_only_its_own_record(tmp_path, padding):
    path = write_values(tmp_path, [{"first": 1}, {"second": 2}])
    path.write_bytes(path.read_bytes()[:-8] + padding)
    write_values(tmp_path, [{"third": 3}])
    reader = RecordReader(tmp_path, "node-1", dict[str, int])
    assert read_values(reader) == [{"first": 1}, {"third": 3}]


def test_corrupt_record_and_foreign_file_are_reported(tmp_path):
    path = write_values(tmp_path, [1, "text", 3])
    with pytest.raises(InputError, match=r"records, byte \d+: malformed"):
        read_values(RecordReader(tmp_path, "node-1", int))
    path.write_bytes(b"cellvpp records 2\n")
    with pytest.raises(InputError, match="format version 1"):
        read_values(RecordReader(tmp_path, "node-1", int))


def test_disk_error_loses_records_but_not_the_writer(tmp_path, caplog):
    directory = tmp_path / "records"
    writer = RecordWriter(directory, "node-1")
    moved = directory.rename(tmp_path / "moved")
    writer.append([1])
    moved.rename(directory)
    writer.append([2])
    writer.close()
    assert "audit records lost" in caplog.text
    assert read_values(RecordReader(directory, "node-1", int)) == [2]


def test_audit_clock_ignores_a_wall_clock_step(tmp_path, monkeypatch):
    first = AuditClock(tmp_path)
    assert first.read_s() == pytest.approx(time.time(), abs=60)
    monkeypatch.setattr(time, "time", lambda: 0.0)
    assert AuditClock(tmp_path).offset_s == first.offset_s


def test_records_are_synced_on_another_thread_once_the_interval_has_passed(tmp_path, monkeypatch):
    writer = RecordWriter(tmp_path, "node-1")
    syncs = queue.SimpleQueue()

    def record_sync(file):
        syncs.put((threading.current_thread(), os.fstat(file.fileno()).st_size))

    monkeypatch.setattr(os, "fsync", record_sync)
    writer.clock.offset_s += SYNC_INTERVAL_S
    writer.append([1])
    writer.close()
    thread, synced_bytes = syncs.get(timeout=TIMEOUT_S)
    assert thread is not threading.current_thread()
    assert [synced_bytes] == [path.stat().st_size for path in tmp_path.glob("*.records")]


def test_other_users_cannot_read_the_records(tmp_path):
    RecordWriter(tmp_path / "records", "gateway-0").close()
    assert (tmp_path / "records").stat().st_mode & 0o077 == 0


def test_stray_file_beside_the_segments_is_ignored(tmp_path):
    write_values(tmp_path, [1])
    (tmp_path / "node-1.copy.records").write_bytes(b"kept")

    write_values(tmp_path, [2])

    assert read_values(RecordReader(tmp_path, "node-1", int)) == [1, 2]
    assert (tmp_path / "node-1.copy.records").read_bytes() == b"kept"
