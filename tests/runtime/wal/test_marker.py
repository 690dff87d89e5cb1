import shutil
import time
from io import BytesIO
from pathlib import Path

import pytest

from cellvpp.consensus.storage import HighWaterMarks, WriteBatch
from cellvpp.runtime.wal import store as log_store
from cellvpp.runtime.wal.marker import LogMarker, open_marker
from cellvpp.simulator.virtual.disk import VirtualDisk


@pytest.fixture(autouse=True)
def shrink_segments(monkeypatch):
    monkeypatch.setattr(log_store, "SEGMENT_BYTES", 50)


def start_store(disk, memory, boot_id):
    store = log_store.LogStore(Path("log"), disk, LogMarker(memory))
    store.recover()
    return store, store.marker.choose_incarnation(boot_id)


def write_batches(store, batch_count):
    for index in range(batch_count):
        store.write(WriteBatch(index, [HighWaterMarks({}, index)]))


def test_incarnation_survives_crashes_and_the_reuse_of_segments():
    disk, memory = VirtualDisk(), BytesIO()
    for boot_id in range(1, 12):
        store, incarnation = start_store(disk, memory, boot_id)
        assert incarnation == 1
        write_batches(store, boot_id - 1)
    assert min(disk.durable_files).stem > f"{10:010d}"


@pytest.mark.parametrize(("batch_count", "expected_incarnation"), [(1, 1), (2, 2)])
def test_log_may_be_only_one_frame_ahead_of_the_marker(batch_count, expected_incarnation):
    disk, memory = VirtualDisk(), BytesIO()
    store, _ = start_store(disk, memory, 1)
    write_batches(store, 1)
    old_memory = BytesIO(memory.getvalue())
    write_batches(store, batch_count)
    assert start_store(disk, old_memory, 2)[1] == expected_incarnation


@pytest.mark.parametrize("fault", ["power", "empty", "stale", "corrupt", "segment", "fsync"])
def test_any_doubt_starts_a_new_incarnation(fault):
    disk, memory = VirtualDisk(), BytesIO()
    store, _ = start_store(disk, memory, 1)
    write_batches(store, 4)
    backup = disk.copy_durable_files()
    write_batches(store, 1)
    match fault:
        case "power":
            memory = BytesIO()
        case "empty" | "stale":
            disk = backup if fault == "stale" else VirtualDisk()
        case "corrupt":
            disk.durable_files[min(disk.durable_files)][-1] ^= 1
        case "segment":
            disk.delete_file(min(disk.durable_files))
        case "fsync":
            disk.failures = ["fsync"]
            with pytest.raises(OSError, match="Input/output"):
                write_batches(store, 1)
            disk.failures = []
    assert start_store(disk, memory, 2)[1] == 2


def test_marker_file_serves_one_process_at_a_time(tmp_path):
    for boot_id in (1, 2):
        with open_marker(tmp_path / "marker") as first, open_marker(tmp_path / "marker") as second:
            assert first.choose_incarnation(boot_id) == 1
            assert second is None


@pytest.mark.parametrize("restore", [shutil.copyfile, shutil.copy2, shutil.move])
def test_restored_copy_of_a_marker_is_void(tmp_path, restore):
    with open_marker(tmp_path / "marker") as marker:
        marker.choose_incarnation(1)
    shutil.copy2(tmp_path / "marker", tmp_path / "copy")
    time.sleep(0.05)
    restore(tmp_path / "copy", tmp_path / "marker")
    with open_marker(tmp_path / "marker") as marker:
        assert marker.choose_incarnation(2) == 2


def test_symbolic_link_or_missing_directory_gives_no_marker(tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "target")
    for name in ("link", "missing/marker"):
        with open_marker(tmp_path / name) as marker:
            assert marker is None
    assert not (tmp_path / "target").exists()


class FullMemory(BytesIO):
    def write(self, data):
        raise OSError("No space left on device")


def test_full_shared_memory_costs_only_the_next_incarnation():
    disk, memory = VirtualDisk(), BytesIO()
    write_batches(start_store(disk, memory, 1)[0], 1)
    full_memory = FullMemory(memory.getvalue())
    for boot_id, expected_incarnation in ((2, 1), (3, 3)):
        store, incarnation = start_store(disk, full_memory, boot_id)
        write_batches(store, 1)
        assert incarnation == expected_incarnation
