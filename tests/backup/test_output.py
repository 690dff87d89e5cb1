"""What `restore` leaves on the disk."""

import multiprocessing
import os
import signal
from datetime import UTC, datetime
from unittest import mock

import pytest

from cellvpp.backup import restore
from cellvpp.backup.layout import create_output_directory
from cellvpp.errors import InputError
from tests.backup.support import create_operator, read_node_state, run_restore, write_backup


def kill_restore(backup, output_path):
    def kill_process(*_):
        os.kill(os.getpid(), signal.SIGKILL)

    with mock.patch.object(restore, "_write_records", kill_process):
        run_restore(backup, output_path)


def test_killed_restore_leaves_no_host_that_can_start_and_can_be_repeated(tmp_path):
    backup = write_backup(create_operator(tmp_path), tmp_path / "backup")
    output_path = tmp_path / "parent" / "restored"
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=kill_restore, args=(backup, output_path))
    process.start()
    process.join()
    assert process.exitcode == -signal.SIGKILL
    assert not output_path.exists()
    assert not list(output_path.parent.rglob("hosts/*/cluster.toml"))

    assert read_node_state(run_restore(backup, output_path), 0).high_water_marks.sequence
    assert list(output_path.parent.iterdir()) == [output_path]


def test_second_command_with_the_same_output_is_refused(tmp_path):
    with create_output_directory(tmp_path / "output") as staging_path:
        (staging_path / "file").touch()
        with (
            pytest.raises(InputError, match="in use"),
            create_output_directory(tmp_path / "output"),
        ):
            pytest.fail("the output is not locked")
    assert (tmp_path / "output" / "file").exists()


def test_restored_files_are_private_whatever_their_modes_in_the_backup(tmp_path):
    history_paths = ["homes/0/rows"]
    backup = write_backup(create_operator(tmp_path), tmp_path / "b", history_paths=history_paths)
    for path in backup.path.rglob("*"):
        path.chmod(0o755)
    restored = run_restore(backup, tmp_path / "restored")
    for pattern in ("model/*", "secrets/*", "history/*/*/*/*"):
        assert {path.stat().st_mode & 0o777 for path in restored.path.rglob(pattern)} == {0o600}


def test_clock_that_would_overflow_the_epochs_is_refused(tmp_path):
    backup = write_backup(create_operator(tmp_path), tmp_path / "backup")
    with pytest.raises(InputError, match="leaves no epochs"):
        restore.restore_cluster(backup, tmp_path / "restored", datetime(2090, 1, 1, tzinfo=UTC))
    assert not (tmp_path / "restored").exists()
