"""Revocations and added hosts that followed a backup."""

import shutil

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.tokens import MAX_PREVIOUS_COUNT, PersonalToken
from checks.harness.processes import run_cli
from tests.backup.support import create_operator, run_restore, write_backup
from tests.known_issues import mark_known_issue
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


def read_files(path):
    return {file: file.read_bytes() for file in path.rglob("*") if file.is_file()}


def is_certificate_trusted(certificate_pem, directory):
    authority = x509.load_pem_x509_certificate(directory.ca_file.read_bytes())
    try:
        x509.load_pem_x509_certificate(certificate_pem).verify_directly_issued_by(authority)
    except InvalidSignature:
        return False
    return True


def read_certificate(operator, host_name, peer_name):
    return get_host_directory(operator, host_name).get_key_file(peer_name).read_bytes()


def test_restore_takes_later_changes_from_the_operators_directory(tmp_path, monkeypatch):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    change_credentials(operator, tmp_path)
    monkeypatch.setenv("CELLVPP_DATA_DIR", str(tmp_path / "lost"))

    restored = run_restore(backup, tmp_path / "restored", "--data-dir", operator.path)

    host = get_host_directory(restored, "east")
    assert read_credentials(restored) == read_credentials(host) == read_credentials(operator)
    assert is_certificate_trusted(read_certificate(operator, "field", "gateway-0"), host)


def test_environment_does_not_keep_the_credentials(tmp_path, monkeypatch):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    monkeypatch.setenv("CELLVPP_DATA_DIR", str(operator.path))

    restored = run_restore(backup, tmp_path / "restored")

    assert not restored.load_tokens().identify_caller(operator.load_tokens().operate).permissions
    assert not is_certificate_trusted(read_certificate(operator, "field", "gateway-0"), restored)


@pytest.mark.parametrize("is_rotated", [False, True])
def test_directory_from_before_a_reset_of_credentials_is_refused(tmp_path, is_rotated):
    operator, output_path = create_operator(tmp_path), tmp_path / "second"
    first = run_restore(write_backup(operator, tmp_path / "backup-1"), tmp_path / "first")
    backup = write_backup(first, tmp_path / "backup-2")
    options = "--data-dir", operator.path
    if is_rotated:
        assert run_cli("rekey", "--tokens", *options) == 0

    assert run_cli("restore", backup.path, "--output", output_path, *options) == 2
    assert not output_path.exists()


def test_directory_is_accepted_after_more_rotations_than_it_keeps(tmp_path):
    operator = create_operator(tmp_path)
    backup, options = write_backup(operator, tmp_path / "backup"), ("--data-dir", operator.path)
    for _ in range(MAX_PREVIOUS_COUNT + 2):
        assert run_cli("rekey", "--tokens", "--overlap-s", 0, *options) == 0

    restored = run_restore(backup, tmp_path / "restored", *options)

    assert read_credentials(restored) == read_credentials(operator)


@mark_known_issue("K11: neither the backup nor the copy has a record of the revocation")
def test_copy_between_the_backup_and_a_revocation_revives_no_token(tmp_path):
    operator, output = create_operator(tmp_path), ClusterDirectory(tmp_path / "restored")
    backup, token = write_backup(operator, tmp_path / "backup"), operator.load_tokens().operate
    copy_path = shutil.copytree(operator.path, tmp_path / "copy")
    run_cli("rekey", "--tokens", "--overlap-s", 0, "--data-dir", operator.path)

    exit_code = run_cli("restore", backup.path, "--output", output.path, "--data-dir", copy_path)

    assert exit_code == 2 or not output.load_tokens().identify_caller(token).permissions


def test_no_command_writes_to_a_backup(tmp_path):
    operator = create_operator(tmp_path)
    backup = write_backup(operator, tmp_path / "backup")
    files = read_files(backup.path)

    change_credentials(operator, tmp_path)
    restored = run_restore(backup, tmp_path / "restored", "--data-dir", operator.path)
    assert run_cli("rekey", "--tokens", "--data-dir", restored.path) == 0

    assert read_files(backup.path) == files


@pytest.mark.parametrize("is_revoked", [True, False])
def test_revocation_survives_the_loss_of_all_but_an_earlier_copy_of_a_backup(
    tmp_path, capsys, is_revoked
):
    """Both histories leave the same bytes, so `restore` must refuse the credentials in both."""
    operator = create_operator(tmp_path)
    options = ["--data-dir", operator.path]
    capsys.readouterr()
    assert run_cli("token", "issue", "ann", "--permission", "operate", *options) == 0
    personal_token, shared = capsys.readouterr().out.strip(), operator.load_tokens()
    tokens = [personal_token, shared.read, shared.dispatch, shared.operate]
    assert all(shared.identify_caller(token).permissions for token in tokens)
    peers = [("field", "gateway-0"), ("host-3", "node-3")]
    certificates = [read_certificate(operator, *peer) for peer in peers]
    backup = BackupDirectory(write_backup(operator, tmp_path / "b").path.rename(tmp_path / "moved"))
    files = read_files(backup.path)
    if is_revoked:
        assert run_cli("rekey", "--revoke-node", 3, "--revoke-gateway", 0, *options) == 0
    shutil.rmtree(operator.path)
    assert read_files(backup.path) == files

    restored = run_restore(backup, tmp_path / "restored")

    for directory in (restored, get_host_directory(restored, "host-0")):
        new_tokens = directory.load_tokens()
        assert not any(new_tokens.identify_caller(token).permissions for token in tokens)
        assert not any(is_certificate_trusted(each, directory) for each in certificates)
        assert new_tokens.identify_caller(restored.load_tokens().operate).permissions
        assert is_certificate_trusted(read_certificate(restored, *peers[0]), directory)
    assert "every token and certificate is new" in capsys.readouterr().err


def test_directory_with_new_credentials_keeps_them_in_the_next_restore(tmp_path):
    backup = write_backup(create_operator(tmp_path), tmp_path / "backup")
    first = run_restore(backup, tmp_path / "first")

    second = run_restore(backup, tmp_path / "second", "--data-dir", first.path)

    assert read_credentials(second) == read_credentials(first)
    assert is_certificate_trusted(read_certificate(first, "field", "gateway-0"), second)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["grow"], "node 4"),
        (["rekey", "--revoke-node", 3], "the revocation of node 3"),
        (["rekey", "--revoke-gateway", 0], "a revocation of gateway 0"),
        (["rekey", "--tokens"], "a revocation or rotation of tokens"),
        (["token", "revoke", "ann"], "a revocation or rotation of tokens"),
    ],
)
def test_directory_that_is_older_than_the_backup_is_refused(tmp_path, capsys, arguments, message):
    operator = create_operator(tmp_path)
    options = ["--data-dir", operator.path]
    assert run_cli("token", "issue", "ann", "--permission", "operate", *options) == 0
    copy_path = shutil.copytree(operator.path, tmp_path / "copy")
    hosts = [write_hosts(tmp_path, [{"name": "east"}])] if arguments == ["grow"] else []
    assert run_cli(*arguments, *hosts, *options) == 0
    backup, output_path = write_backup(operator, tmp_path / "backup"), tmp_path / "restored"

    assert run_cli("restore", backup.path, "--output", output_path, "--data-dir", copy_path) == 2

    assert f"it lacks {message}" in " ".join(capsys.readouterr().err.split())
    assert not output_path.exists()


def test_backup_does_not_restore_a_token_that_0_4_0_has_revoked(tmp_path):
    operator = create_operator(tmp_path)
    tokens = operator.load_tokens()
    operator.save_tokens(replace(tokens, people=(PersonalToken("ann", "operate", "0" * 64),)))
    backup = write_backup(operator, tmp_path / "backup")
    operator.save_tokens(tokens)

    restored = run_restore(backup, tmp_path / "restored", "--data-dir", operator.path)

    assert restored.load_tokens() == tokens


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
        token = run_restore(backup, output_path).load_tokens().operate
        assert token not in (operator.load_tokens().operate, other.load_tokens().operate)
