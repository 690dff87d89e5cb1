"""Backups of a cluster that has never run, written without any process."""

import shutil
from datetime import UTC, datetime, timedelta

from cellvpp.backup.layout import BackupDirectory
from cellvpp.consensus.log import Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import DrainCounts, generate_checkpoint
from cellvpp.control.cell.state import CellState
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.feeder.state import FeederState
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, encode_frame
from cellvpp.runtime.wal.store import LogStore
from checks.harness.processes import run_cli
from tests.live_cluster import write_scenario
from tests.runtime.support import run_init

NODE_HOSTS = [{"name": f"host-{node_id}"} for node_id in range(4)]


def create_operator(tmp_path):
    scenario = write_scenario(tmp_path, grid={"homes": 120, "cells": 6, "feeders": 2})
    hosts = [*NODE_HOSTS, {"name": "field", "nodes": 0, "fleets": 1}]
    assert run_init(tmp_path, hosts, scenario) == 0
    return ClusterDirectory(tmp_path / "operator")


def write_backup(operator, path, age=timedelta(hours=1), drained_node_ids=(), history_paths=()):
    backup, states = BackupDirectory(path), [DispatcherState()]
    ignore = shutil.ignore_patterns("hosts", "locks", "client.json")
    shutil.copytree(operator.path, backup.operator.path, ignore=ignore)
    for shard in operator.load_index().shards:
        states += [FeederState(shard), CellState(shard)]
    for group, nodes in enumerate(operator.load_config().placement):
        snapshot = Snapshot(Position(1, 1), Membership(nodes), states[group].create_snapshot())
        records = [DrainCounts(dict.fromkeys(drained_node_ids, 1))]  # as up to 0.5.0
        records += generate_checkpoint(group, 1, snapshot)
        content = encode_frame(records, EXPORTED_SEGMENT)
        write_file_atomically(backup.get_checkpoint_file(group), content)
    for history_path in history_paths:
        write_file_atomically(backup.history / history_path, b"rows")
    backup.write_manifest(datetime.now(UTC) - age)
    return backup


def run_restore(backup, output_path, *options):
    assert run_cli("restore", backup.path, "--output", output_path, *options) == 0
    return ClusterDirectory(output_path)


def read_node_state(operator, node_id):
    host = get_host_directory(operator, operator.load_config().nodes[node_id].host)
    return LogStore(host.get_node_directory(node_id)).read_state()
