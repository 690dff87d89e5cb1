"""Revocations and added hosts that followed a backup."""

import itertools
import shutil

import pytest
from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.tokens import PersonalToken
from checks.harness.processes import run_cli
from tests.backup.support import create_operator, run_restore, write_backup
from tests.deployment.support import interrupt_write
from tests.runtime.support import write_hosts


def change_credentials(operator, tmp_path):
    for arguments in (
        ["grow", write_hosts(tmp_path, [{"name": "east"}])],
        ["rekey", "--revoke-node", 3, "--revoke-gateway", 0],
        ["token", "issue", "alice", "--permission", "read"],
        ["token", "issue", "bob", "--permission", "read"],
        ["token", "revoke", "alice"],
    ):
        assert run_cli(*arguments, "--data-dir", operator.path) == 0


def read_credentials(directory):
    return directory.load_config(), directory.load_tokens().people, directory.load_tokens().operate


def check_credentials(restored, expected):
    for directory in (restored, get_host_directory(restored, "east")):
        assert read_credentials(directory) == expected


def test_backup_keeps_later_changes_if_the_operators_directory_is_lost(tmp_path):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    change_credentials(operator, tmp_path)
    expected = read_credentials(operator)
    shutil.rmtree(operator.path)
    check_credentials(run_restore(backup, tmp_path / "restored"), expected)


@pytest.mark.parametrize("has_option", [True, False])
def test_moved_backup_gets_later_changes_from_the_operators_directory(
    tmp_path, monkeypatch, has_option
):
    operator = create_operator(tmp_path)
    backup = BackupDirectory(write_backup(operator, tmp_path / "b").path.rename(tmp_path / "moved"))
    change_credentials(operator, tmp_path)
    monkeypatch.setenv("CELLVPP_DATA_DIR", str(tmp_path / "lost" if has_option else operator.path))
    options = ["--data-dir", operator.path] if has_option else []
    restored = run_restore(backup, tmp_path / "restored", *options)
    check_credentials(restored, read_credentials(operator))


def test_moved_backup_gets_later_changes_from_an_earlier_backup(tmp_path):
    operator = create_operator(tmp_path)
    write_backup(operator, tmp_path / "earlier")
    backup = BackupDirectory(write_backup(operator, tmp_path / "b").path.rename(tmp_path / "moved"))
    change_credentials(operator, tmp_path)
    check_credentials(run_restore(backup, tmp_path / "restored"), read_credentials(operator))


def test_directory_restored_from_an_older_copy_does_not_undo_a_newer_backup(tmp_path):
    operator = create_operator(tmp_path)
    older = BackupDirectory(write_backup(operator, tmp_path / "b").path.rename(tmp_path / "moved"))
    change_credentials(operator, tmp_path)
    newer = write_backup(operator, tmp_path / "newer")
    first = run_restore(older, tmp_path / "first")
    second = run_restore(newer, tmp_path / "second", "--data-dir", first.path)
    check_credentials(second, read_credentials(operator))


@pytest.mark.parametrize("copy_function", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize("is_backup_later", [False, True])
def test_backup_from_a_copy_of_the_operators_directory_undoes_no_change(
    tmp_path, is_backup_later, copy_function
):
    operator = create_operator(tmp_path)
    options = ["--data-dir", operator.path]
    assert run_cli("token", "issue", "ann", "--permission", "operate", *options) == 0
    copy = ClusterDirectory(tmp_path / "copy")
    shutil.copytree(operator.path, copy.path, copy_function=copy_function)
    backup = None if is_backup_later else write_backup(copy, tmp_path / "backup")
    change_credentials(operator, tmp_path)
    assert run_cli("token", "revoke", "ann", *options) == 0
    assert run_cli("rekey", "--tokens", "--overlap-s", 0, *options) == 0
    backup = backup or write_backup(copy, tmp_path / "backup")

    restored = run_restore(backup, tmp_path / "restored", *options)

    check_credentials(restored, read_credentials(operator))


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("is_copy_backed_up", [False, True])
def test_outdated_copy_with_new_file_times_undoes_no_revocation(
    tmp_path, is_copy_backed_up, is_rotated
):
    operator = create_operator(tmp_path)
    options = ["--data-dir", operator.path]
    assert run_cli("token", "issue", "ann", "--permission", "operate", *options) == 0
    archive_path = shutil.copytree(operator.path, tmp_path / "archive")
    assert run_cli("token", "revoke", "ann", *options) == 0
    if is_rotated:
        assert run_cli("rekey", "--tokens", "--overlap-s", 0, *options) == 0
    for name in ("ann", "bob"):
        assert run_cli("token", "issue", name, "--permission", "read", *options) == 0
    backup = None if is_copy_backed_up else write_backup(operator, tmp_path / "backup")
    copy = ClusterDirectory(
        shutil.copytree(archive_path, tmp_path / "copy", copy_function=shutil.copy)
    )
    backup = backup or write_backup(copy, tmp_path / "backup")
    survivor = operator if is_copy_backed_up else copy

    restored = run_restore(backup, tmp_path / "restored", "--data-dir", survivor.path)

    assert read_credentials(restored) == read_credentials(operator)
    again = run_restore(
        write_backup(restored, tmp_path / "b"), tmp_path / "again", "--data-dir", copy.path
    )
    assert read_credentials(again) == read_credentials(operator)


def test_backup_does_not_restore_a_token_that_0_4_0_has_revoked(tmp_path):
    operator = create_operator(tmp_path)
    tokens = operator.load_tokens()
    operator.save_tokens(replace(tokens, people=(PersonalToken("ann", "operate", "0" * 64),)))
    backup = write_backup(operator, tmp_path / "backup")
    operator.save_tokens(tokens)

    restored = run_restore(backup, tmp_path / "restored", "--data-dir", operator.path)

    assert restored.load_tokens() == tokens


def test_repeat_of_an_interrupted_revocation_reaches_the_backup(tmp_path):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    options = ["alice", "--data-dir", operator.path]
    for write_index in itertools.count():
        assert run_cli("token", "issue", *options, "--permission", "read") == 0
        with interrupt_write(write_index):
            if run_cli("token", "revoke", *options) == 0:
                break
        run_cli("token", "revoke", *options)
        assert not run_restore(backup, tmp_path / f"restored-{write_index}").load_tokens().people
    assert write_index > 5


def test_wrong_data_directory_is_refused_as_an_option_and_ignored_in_the_environment(
    tmp_path, monkeypatch
):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    (tmp_path / "other").mkdir()
    other, host = create_operator(tmp_path / "other"), get_host_directory(operator, "host-0")
    for index, path in enumerate([other.path, host.path, tmp_path / "lost"]):
        output_path = tmp_path / f"restored-{index}"
        assert run_cli("restore", backup.path, "--output", output_path, "--data-dir", path) == 2
        monkeypatch.setenv("CELLVPP_DATA_DIR", str(path))
        assert run_restore(backup, output_path).load_tokens() == operator.load_tokens()


@pytest.mark.parametrize("has_survivor", [True, False])
def test_later_change_in_a_trial_restore_undoes_no_revocation(tmp_path, has_survivor):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    leaked_token = operator.load_tokens().operate
    trial = run_restore(backup, tmp_path / "trial")
    assert run_cli("rekey", "--tokens", "--overlap-s", 0, "--data-dir", operator.path) == 0
    assert run_cli("token", "issue", "eve", "--permission", "read", "--data-dir", trial.path) == 0
    options = ["--data-dir", operator.path] if has_survivor else []

    tokens = run_restore(backup, tmp_path / "restored", *options).load_tokens()
    assert not tokens.identify_caller(leaked_token).permissions
    assert tokens.operate == operator.load_tokens().operate


@pytest.mark.parametrize("has_survivor", [True, False])
def test_data_directory_overrides_the_hosts_and_people_of_a_trial_restore(tmp_path, has_survivor):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    trial = run_restore(backup, tmp_path / "trial")
    trial.cluster_file.write_text(trial.cluster_file.read_text().replace("host-0", "trial-0"))
    assert run_cli("rekey", "--data-dir", trial.path) == 0
    assert run_cli("token", "issue", "eve", "--permission", "read", "--data-dir", trial.path) == 0
    options = ["--data-dir", operator.path] if has_survivor else []

    restored = run_restore(backup, tmp_path / "restored", *options)
    assert read_credentials(restored) == read_credentials(operator)


@pytest.mark.parametrize("has_survivor", [True, False])
def test_revocations_of_an_original_and_a_restored_directory_both_hold(tmp_path, has_survivor):
    operator = create_operator(tmp_path)
    for name in ("alice", "bob", "carol"):
        options = ["--permission", "read", "--data-dir", operator.path]
        assert run_cli("token", "issue", name, *options) == 0
    backup = write_backup(operator, tmp_path / "backup")
    first = run_restore(backup, tmp_path / "first")
    assert run_cli("token", "revoke", "alice", "--data-dir", operator.path) == 0
    assert run_cli("token", "revoke", "bob", "--data-dir", first.path) == 0
    options = ["--data-dir", operator.path] if has_survivor else []

    people = run_restore(backup, tmp_path / "second", *options).load_tokens().people
    assert [person.name for person in people] == ["carol"]


def test_restored_data_directory_keeps_its_people_after_a_change_in_the_original(tmp_path):
    operator = create_operator(tmp_path)
    options = ["--permission", "read", "--data-dir"]
    assert run_cli("token", "issue", "bob", *options, operator.path) == 0
    backup = write_backup(operator, tmp_path / "backup")
    first = run_restore(backup, tmp_path / "first")
    assert run_cli("token", "issue", "alice", *options, first.path) == 0
    assert run_cli("token", "revoke", "bob", "--data-dir", operator.path) == 0

    second = run_restore(backup, tmp_path / "second", "--data-dir", first.path)
    assert [person.name for person in second.load_tokens().people] == ["alice"]


@pytest.mark.xfail(strict=True, reason="nothing that survives has a record of the revocation")
def test_revocation_survives_the_loss_of_all_but_an_earlier_copy_of_a_backup(tmp_path):
    operator = create_operator(tmp_path)
    backup = BackupDirectory(write_backup(operator, tmp_path / "b").path.rename(tmp_path / "moved"))
    token = operator.load_tokens().operate
    assert run_cli("rekey", "--tokens", "--overlap-s", 0, "--data-dir", operator.path) == 0
    shutil.rmtree(operator.path)
    tokens = run_restore(backup, tmp_path / "restored").load_tokens()
    assert not tokens.identify_caller(token).permissions
