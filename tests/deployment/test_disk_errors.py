"""A disk error leaves no temporary file, ends no node, and does not pass for success."""

import asyncio
import errno
import os
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from cellvpp.backup.layout import create_output_directory
from cellvpp.deployment import model_cleanup
from cellvpp.deployment.files import write_file_atomically
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.grid.stored import StoredGrid
from checks.harness.processes import run_async, run_cli, wait_until
from tests.cli.test_exit_codes import MODEL

FULL_DISK = OSError(errno.ENOSPC, "No space left on device")


def test_failed_write_keeps_only_the_old_file(tmp_path, monkeypatch):
    write_file_atomically(tmp_path / "file", b"old")
    monkeypatch.setattr(os, "fsync", Mock(side_effect=FULL_DISK))

    with pytest.raises(OSError, match="No space"):
        write_file_atomically(tmp_path / "file", b"new")

    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]


def test_failed_save_of_a_grid_leaves_no_file(tmp_path, monkeypatch):
    grid = StoredGrid(MinimalGrid(1).build(range(1)))
    monkeypatch.setattr(np, "savez_compressed", Mock(side_effect=FULL_DISK))

    with pytest.raises(OSError, match="No space"):
        grid.save(tmp_path)

    assert not list(tmp_path.iterdir())


def test_output_directory_does_not_appear_if_one_file_cannot_be_synced(tmp_path, monkeypatch):
    def write_output():
        with create_output_directory(tmp_path / "backup") as staging_path:
            (staging_path / "groups").mkdir()
            (path := staging_path / "groups/0.wal").write_bytes(b"checkpoint")
            faulty_inodes.append(path.stat().st_ino)

    def sync_file(descriptor):
        if os.fstat(descriptor).st_ino in faulty_inodes:
            raise FULL_DISK

    faulty_inodes = []
    monkeypatch.setattr(os, "fsync", sync_file)
    monkeypatch.setattr(os, "sync", lambda: None)

    with pytest.raises(OSError, match="No space"):
        write_output()

    assert not list(tmp_path.iterdir())


def test_output_directory_is_synced_in_a_write_only_parent(tmp_path, monkeypatch):
    def open_path(path, *arguments, **options):  # file modes do not apply to root
        if path == tmp_path:
            raise PermissionError(errno.EACCES, "Permission denied")
        return original_open(path, *arguments, **options)

    original_open, synced_paths = os.open, []
    monkeypatch.setattr(os, "open", open_path)
    monkeypatch.setattr(os, "sync", lambda: synced_paths.extend(tmp_path.rglob("*")))

    with create_output_directory(tmp_path / "backup") as staging_path:
        (staging_path / "file").touch()

    assert tmp_path / "backup/file" in synced_paths


def test_full_disk_during_a_restore_prints_one_line(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr("cellvpp.cli.restore.restore_cluster", Mock(side_effect=FULL_DISK))

    assert run_cli("restore", tmp_path, "--output", tmp_path / "restored") == 1

    (line,) = capsys.readouterr().err.splitlines()
    assert "No space left" in line


@run_async
async def test_failed_model_cleanup_is_repeated(monkeypatch):
    delete_files = Mock(side_effect=OSError(errno.EIO, "Input/output error"))
    monkeypatch.setattr(model_cleanup, "delete_unused_files", delete_files)
    monkeypatch.setattr(model_cleanup, "_CLEANUP_INTERVAL_S", 0.01)
    runtime = Mock(submit=AsyncMock(return_value=msgspec.json.encode(MODEL)))
    service = asyncio.create_task(model_cleanup.clean_model_store(runtime, Mock(), "first"))

    await wait_until(lambda: delete_files.call_count > 1 or service.done())

    assert service.cancel()
