"""Which nodes get the replicas and the history of a backup."""

import pytest

from cellvpp.deployment.provisioning import get_host_directory
from checks.harness.processes import run_cli
from tests.backup.support import create_operator, read_node_state, run_restore, write_backup

HISTORY_PATHS = [f"homes/{block}/rows" for block in range(8)]


@pytest.mark.parametrize("removal", ["drain", "revoke"])
def test_node_that_is_out_of_service_gets_no_replica_and_no_history(tmp_path, removal):
    operator = create_operator(tmp_path)
    config = operator.load_config()
    removed_id = config.placement[0][0]
    drained_ids = [removed_id] if removal == "drain" else []
    backup = write_backup(
        operator, tmp_path / "backup", drained_node_ids=drained_ids, history_paths=HISTORY_PATHS
    )
    if removal == "revoke":
        assert run_cli("rekey", "--revoke-node", removed_id, "--data-dir", operator.path) == 0
    restored = run_restore(backup, tmp_path / "restored", "--data-dir", operator.path)

    expected_ids, history_paths = {node.id for node in config.nodes} - {removed_id}, []
    for node_id in expected_ids:
        groups = read_node_state(restored, node_id).groups
        for group in range(len(config.placement)):
            assert set(groups[group].log.membership.nodes) == expected_ids
        history = restored.path / f"hosts/host-{node_id}/history/node-{node_id}"
        history_paths += [str(path.relative_to(history)) for path in history.rglob("rows")]
    assert sorted(history_paths) == sorted(HISTORY_PATHS * len(expected_ids))


def test_history_goes_to_every_replica_that_keeps_it(tmp_path):
    """No block may depend on one host, which can have been retired since the backup."""
    operator = create_operator(tmp_path)
    placement = operator.load_config().placement
    replica_ids = [set(placement[shard.cell_group]) for shard in operator.load_index().shards]
    assert replica_ids[0] != replica_ids[1]
    expected = {f"{axis}/0/rows": set.union(*replica_ids) for axis in ("homes", "cells", "feeders")}
    expected |= {f"samples/{shard}/rows": node_ids for shard, node_ids in enumerate(replica_ids)}
    expected["homes/16384/rows"] = replica_ids[0]  # of homes that the model no longer has
    backup = write_backup(operator, tmp_path / "backup", history_paths=expected)
    restored = run_restore(backup, tmp_path / "restored")

    for path, node_ids in expected.items():
        copies = list(restored.path.glob(f"hosts/*/history/*/{path}"))
        assert {copy.parents[2].name for copy in copies} == {f"node-{each}" for each in node_ids}
        assert {copy.read_bytes() for copy in copies} == {b"rows"}
        assert len({copy.stat().st_ino for copy in copies}) == 1


def test_restored_fleet_keeps_its_field_plan(tmp_path):
    operator = create_operator(tmp_path)
    restored = run_restore(write_backup(operator, tmp_path / "backup"), tmp_path / "restored")

    original, copy = (get_host_directory(each, "field") for each in (operator, restored))
    assert copy.field_plan_file.read_bytes() == original.field_plan_file.read_bytes()
