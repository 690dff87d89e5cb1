"""The runbook's procedure for the loss of every disk, on real processes."""

import shutil
import time

from cellvpp.backup.layout import BackupDirectory
from cellvpp.control.cell.state import CellState
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.model.bundle import load_grid
from cellvpp.model.register import get_register
from cellvpp.runtime.wal.store import LogStore
from checks.harness.live_cluster import LiveCluster
from checks.harness.processes import block_until, run_cli
from tests.runtime.test_recovery import NODE_HOSTS, SCENARIO, is_every_cell_tracking, post_target


async def change_cluster(client):
    await client.derate_feeder(1, 0.75)
    await client.set_limit("north", feeders=[0], export_limit_mw=5)


async def read_records(client):
    return {
        "reports": [(each.sequence, each.request_id) async for each in client.iterate_reports()],
        "limits": [(each.name, each.feeders) for each in (await client.list_limits()).limits],
        "rating_factor": (await client.get_feeder(1)).rating_factor,
        "model_version": (await client.get_model()).version,
        "operations": [(each.kind, each.outcome) async for each in client.iterate_operations()],
        "node_states": [node.state for node in (await client.get_status()).nodes],
    }


def list_samples(path):
    return {file.name for file in path.rglob("*.sample")}


def check_defaults_are_unknown(operator):
    shard = operator.load_index().shards[0]
    log = LogStore(get_host_directory(operator, NODE_HOSTS[1]).get_node_directory(1))
    state = CellState(shard)
    state.restore_snapshot(log.read_state().groups[shard.cell_group].snapshot_parts)
    installed_w = get_register(load_grid(operator.store, shard.bundle_digest)).installed_w
    assert (state.ledger.default_charges >= installed_w).all()
    assert (state.ledger.defaults < installed_w).any()


def test_restored_cluster_has_the_records_and_reuses_no_number(tmp_path):
    backup_path, settings_path = tmp_path / "backup", tmp_path / "settings.toml"
    settings_path.write_text("[planning]\ndefault_export_kw = 1.0\n")
    with LiveCluster(tmp_path) as cluster:
        hosts = [*map(cluster.create_host, NODE_HOSTS)]
        cluster.initialise_cluster(
            SCENARIO, [*hosts, cluster.create_host("field", nodes=0, fleets=1)]
        )
        cluster.start_hosts(*NODE_HOSTS, "field")
        cluster.wait_until_ready()
        cluster.call_api(change_cluster)
        assert cluster.run_command("model", "apply", "--yes", "--settings", settings_path) == 0
        assert cluster.run_command("drain", 0) == 0
        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        expected = cluster.call_api(read_records)
        assert expected["model_version"] > 1 and len(expected["operations"]) == 4
        samples = list_samples(cluster.operator.path)
        assert cluster.run_command("backup", "--output", backup_path) == 0
        cluster.stop_host(NODE_HOSTS[0])
        assert cluster.run_command("backup", "--output", tmp_path / "without-drained-host") == 0
        options = "--output", tmp_path / "incremental", "--base", backup_path
        assert cluster.run_command("backup", *options) == 0
        BackupDirectory(tmp_path / "incremental").verify_files()
        assert {path.stat().st_nlink for path in backup_path.glob("operator/model/*")} == {2}
        samples &= list_samples(cluster.operator.path)  # the others have been summed meanwhile
        last_sequence, old_groups = post_target(cluster).sequence, cluster.get_status().groups
        for name in (*NODE_HOSTS[1:], "field"):
            cluster.stop_host(name)
        shutil.rmtree(cluster.operator.path)

        damaged_path = shutil.copytree(backup_path, tmp_path / "damaged")
        (damaged_path / "groups" / "1.wal").write_bytes(b"")
        for path, expected_status in ((damaged_path, 2), (backup_path, 0), (backup_path, 2)):
            assert run_cli("restore", path, "--output", cluster.operator.path) == expected_status
        check_defaults_are_unknown(cluster.operator)
        assert samples <= list_samples(cluster.operator.path) != set()
        started_s = time.monotonic()
        cluster.start_hosts(*NODE_HOSTS, "field")
        block_until(lambda: {each.state for each in cluster.get_status().groups} == {"recovering"})
        cluster.call_api(lambda client: client.get_feeder(1))
        assert time.monotonic() - started_s > cluster.operator.load_index().timing.lease_expiry_s
        assert cluster.run_command("wait") == 0

        expected["operations"].append(("restore", "done"))
        records = cluster.call_api(read_records)
        assert records.pop("model_version") > expected.pop("model_version")
        assert records == expected
        assert post_target(cluster).sequence > last_sequence
        block_until(lambda: is_every_cell_tracking(cluster), 0.25)
        for old_group, group in zip(old_groups, cluster.get_status().groups, strict=True):
            assert group.epoch > old_group.epoch
