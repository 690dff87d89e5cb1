"""Each archive is a data directory that a release wrote, with the reports that it served."""

import json
import re
import tarfile
from contextlib import ExitStack
from pathlib import Path

import httpx
import pytest

from cellvpp.deployment.cluster_directory import BACKUP_NAME, ClusterDirectory
from cellvpp.deployment.migration import migrate_directory
from cellvpp.errors import InputError
from cellvpp.model.compiler import compile_next_version
from cellvpp.runtime.transport.sockets import reserve_port
from cellvpp.runtime.wal.file_system import LocalFileSystem
from cellvpp.runtime.wal.store import LogStore
from checks.harness.processes import read_tree, run_cli
from checks.upgrade.stored_state import list_differences, read_stored_state
from tests.live_cluster import run_command, start_cluster

NAMES = ["preset-0.1.0", "network-0.1.0", "preset-0.2.0", "network-0.2.0"]


def extract_directory(name, path):
    with tarfile.open(Path(__file__).with_name("released") / f"{name}.tar.xz") as archive:
        archive.extractall(path, filter="data")
    directory = ClusterDirectory(path)
    with ExitStack() as stack:  # the stored ports may be in use

        def choose_port(match):
            return f"{match[1]} = {stack.enter_context(reserve_port()).getsockname()[1]}"

        text = re.sub(
            r"(?m)^((?:api_)?port) = \d+", choose_port, directory.cluster_file.read_text()
        )
    directory.cluster_file.write_text(text)
    return directory


def replace_text(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def read_terms(directory):
    groups = LogStore(directory.get_node_directory(0)).read_state().groups
    return {group: stored.term for group, stored in groups.items()}


@pytest.mark.parametrize("name", NAMES)
def test_cluster_resumes_with_its_reports_derate_token_and_epochs(name, tmp_path):
    directory = extract_directory(name, tmp_path)
    old_reports = json.loads((tmp_path / "reports.json").read_text())["dispatches"]
    old_logs, old_terms = read_tree(tmp_path / "node-0"), read_terms(directory)
    headers = {"Authorization": f"Bearer {directory.load_tokens().operate}"}

    with (
        start_cluster(tmp_path) as cluster,
        httpx.Client(base_url=cluster.urls[0], headers=headers) as client,
    ):
        reports = client.get("/v1/dispatches").json()["dispatches"]
        feeder = client.get("/v1/feeders/0").json()
        target = {"request_id": "new", "export_change_mw": -0.01}
        report = client.post("/v1/dispatches", json=target).json()

    assert len(old_reports) == 3
    for old, new in zip(old_reports, reports, strict=True):
        assert [new["shortfall_by_cause_mw"].pop(each) for each in ("overload", "reserve")] == [
            0,
            0,
        ]
        assert {key: new[key] for key in old} == old
    assert feeder["rating_factor"] == pytest.approx(0.8)
    assert report["sequence"] > old_reports[-1]["sequence"]
    assert report["confirmed_mw"] == pytest.approx(-0.01, rel=0.02)
    assert all(term > old_terms[group] for group, term in read_terms(directory).items())
    for path, content in old_logs.items():
        assert (tmp_path / BACKUP_NAME / "node-0" / path.name).read_bytes() == content


@pytest.mark.parametrize("name", ["preset-0.3.0", "network-0.3.0"])
def test_cluster_of_0_3_0_resumes_with_its_limit_and_held_model_change(name, tmp_path):
    """The logs have checkpoints and entries. The preset has polled homes and lagging devices."""
    extract_directory(name, tmp_path)
    stored = json.loads((tmp_path / "state.json").read_text())
    with (
        start_cluster(tmp_path) as cluster,
        httpx.Client(
            base_url=cluster.urls[0], headers={"Authorization": f"Bearer {cluster.token}"}
        ) as client,
    ):
        state = read_stored_state(lambda path: client.get(path).json(), *stored["period"])
        target = {"request_id": "new", "export_change_mw": -0.01}
        report = client.post("/v1/dispatches", json=target).json()
        confirmation, recompilation, repetition = (
            run_command("model", *arguments, "--data-dir", tmp_path).stdout
            for arguments in (["confirm"], ["apply", "--yes"], ["diff"])
        )

    assert list_differences(stored["state"], state) == []
    assert report["sequence"] > len(state["reports"]) >= 10
    assert report["accepted_mw"] < -0.005
    assert "version 3: active" in confirmation
    assert "compiler_version: 1 ->" in recompilation and re.search(
        r"version \d+: active", recompilation
    )
    assert "Nothing differs" in repetition


def test_recompiled_model_of_0_3_0_changes_no_feeder(tmp_path):
    directory = extract_directory("preset-0.3.0", tmp_path)
    old = directory.load_index()
    new = compile_next_version(old, None, old.planning, old.timing, old.gateways, directory.store)
    for before, after in zip(old.shards, new.shards, strict=True):
        assert before.bundle_digest != after.bundle_digest
        assert before.physics_digests == after.physics_digests


def test_migration_that_fails_at_any_write_completes_when_repeated(tmp_path, monkeypatch):
    rename_file, digests = LocalFileSystem.rename_file, set()
    for failing_index in range(100):
        directory = extract_directory("preset-0.2.0", tmp_path / str(failing_index))
        (directory.path / "hosts").mkdir()
        results = iter([False] * failing_index)

        def rename_or_fail(self, source, target, results=results):
            if next(results, True):
                raise OSError("power loss")
            rename_file(self, source, target)

        with monkeypatch.context() as patch:
            patch.setattr(LocalFileSystem, "rename_file", rename_or_fail)
            try:
                migrate_directory(directory, print)
                break
            except OSError:
                assert directory.read_format_version() == 1
        assert run_cli("migrate", directory.path) == 0
        hosts = map(ClusterDirectory, (directory.path / "hosts").iterdir())
        digests |= {host.load_index().digest for host in (directory, *hosts)}
    assert failing_index > 8 and len(digests) == 1


def test_contradictory_timing_keeps_its_leases(tmp_path, capsys):
    directory = extract_directory("preset-0.1.0", tmp_path)
    replace_text(directory.cluster_file, "dispatch_interval_s = 4.0", "dispatch_interval_s = 60.0")
    replace_text(directory.cluster_file, "grant_lease_s = 20.0", "grant_lease_s = 33.0")
    assert run_cli("migrate", tmp_path) == 0
    timing = directory.load_index().timing
    assert (timing.grant_lease_s, timing.target_validity_s) == (33, 180)
    assert "must be below target_validity_s" in capsys.readouterr().out


def test_node_names_the_command_for_an_old_directory(tmp_path):
    with pytest.raises(InputError, match="cellvpp migrate"):
        extract_directory("preset-0.2.0", tmp_path).load_config()


def test_running_node_or_edited_grid_is_refused_and_nothing_changes(tmp_path):
    directory = extract_directory("preset-0.2.0", tmp_path)
    replace_text(directory.cluster_file, "homes = 600", "homes = 601")
    files = read_tree(tmp_path)
    with directory.lock("node-1"), pytest.raises(InputError, match="in use"):
        migrate_directory(directory, print)
    with pytest.raises(InputError, match="fingerprint"):
        migrate_directory(directory, print)
    assert read_tree(tmp_path) == files


def test_node_marks_an_older_log_and_refuses_a_newer_one(tmp_path):
    directory = extract_directory("preset-0.2.0", tmp_path)
    migrate_directory(directory, print)
    config = directory.load_config()
    identity_path = directory.claim_node_directory(config, 0) / "identity.toml"
    replace_text(identity_path, "format_version = 5", "format_version = 4")
    directory.claim_node_directory(config, 0)
    replace_text(identity_path, "format_version = 5", "format_version = 6")
    with pytest.raises(InputError, match="install the release that wrote it"):
        directory.claim_node_directory(config, 0)


def test_audit_ignores_the_copies_from_before_the_migration(tmp_path, capsys):
    migrate_directory(extract_directory("preset-0.2.0", tmp_path), print)
    assert run_cli("audit", "town", tmp_path, "--output", tmp_path / "audit") == 2
    assert "no desk record" in capsys.readouterr().err
