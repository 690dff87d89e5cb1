"""Makes a cluster's data directories from a backup.

The lost cluster ran on after the backup, for an unknown time. Each restored log therefore gets
high-water marks above anything that it can have used. A group that finds its log behind its mark
waits until every earlier lease has expired, and then continues above the mark, as after `recover`.
"""

import itertools
import math
import secrets
import shutil
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory, create_output_directory
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import (
    DrainRecord,
    HighWaterMarks,
    Record,
    TombstoneRecord,
    WriteBatch,
    generate_checkpoint,
)
from cellvpp.control.cell.state import CellState
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.provisioning import get_host_directory, renew_secrets
from cellvpp.errors import InputError
from cellvpp.model.bundle import load_grid
from cellvpp.model.index import ModelIndex, load_index
from cellvpp.model.register import get_register
from cellvpp.model.topology import DISPATCHER_GROUP, get_role, get_shard_id
from cellvpp.protocol.operator_log import Operation
from cellvpp.runtime.wal.store import LogStore

# Bounds on the lost cluster's average rates. A dispatch takes three fsyncs in sequence.
_MAX_EPOCHS_PER_S: Final = 0.1
_MAX_SEQUENCES_PER_S: Final = 1000


def restore_cluster(backup: BackupDirectory, output_path: Path, now: datetime) -> ModelIndex:
    """Write the operator's directory, with every node's log and history, and return the model."""
    created_at = backup.verify_files().created_at
    if (elapsed_s := (now - created_at).total_seconds()) <= 0:
        raise InputError(f"the backup is from {created_at}, but this machine's clock says {now}")
    operator, dispatcher = (
        ClusterDirectory(output_path),
        _restore_dispatcher(backup, created_at, now),
    )
    with create_output_directory(output_path):
        shutil.copytree(backup.operator.path, output_path, dirs_exist_ok=True)
        output_path.chmod(0o700)
        config = operator.load_config()
        index = load_index(operator.store, dispatcher.model.active.digest or config.model_digest)
        directories = dict.fromkeys((node.id for node in config.active_nodes), operator)
        if config.tls:
            renew_secrets(operator, None, (), ())
            for node in config.active_nodes:
                directories[node.id] = host = get_host_directory(operator, node.host)
                host.store.link_files(operator.store, [index.digest, *index.list_digests()])
        logs = {
            node_id: LogStore(directory.claim_node_directory(config, node_id))
            for node_id, directory in directories.items()
        }
        _write_logs(backup, logs, dispatcher, index, elapsed_s)
        _distribute_history(backup, directories)
    return index


def _restore_dispatcher(
    backup: BackupDirectory, created_at: datetime, now: datetime
) -> DispatcherState:
    state, checkpoint = DispatcherState(), backup.read_checkpoint(DISPATCHER_GROUP)
    state.restore_snapshot(checkpoint.groups[DISPATCHER_GROUP].snapshot_parts or [])
    if state.change and state.change.is_open:
        state.change = replace(state.change, stage="aborted", error="the cluster was restored")
    state.operator_log.store_operation(
        Operation(
            id=secrets.token_hex(8),
            requested_at=now,
            operator=None,
            kind="restore",
            arguments={"created_at": created_at.isoformat()},
            outcome="done",
        )
    )
    return state


def _restore_cells(
    operator: ClusterDirectory, index: ModelIndex, shard_id: int, parts: list[bytes]
) -> list[bytes]:
    """Charge each home its devices' ratings as its default, until it acknowledges a new one."""
    state = CellState(index.shards[shard_id])
    state.restore_snapshot(parts)
    installed_w = get_register(
        load_grid(operator.store, index.shards[shard_id].bundle_digest)
    ).installed_w
    ledger, zeros_w = state.ledger, np.zeros_like(installed_w)
    if ledger.default_charges is None:
        ledger = ledger._replace(limits=zeros_w, charges=zeros_w, defaults=zeros_w)
    else:
        installed_w = np.maximum(installed_w, ledger.default_charges)
    state.ledger = ledger._replace(default_charges=installed_w)
    state.model = state.model._replace(pending=None)
    return state.create_snapshot()


def _write_logs(
    backup: BackupDirectory,
    logs: dict[int, LogStore],
    dispatcher: DispatcherState,
    index: ModelIndex,
    elapsed_s: float,
) -> None:
    terms, drain_counts = {}, {}
    for group in range(len(backup.operator.load_config().placement)):
        checkpoint = backup.read_checkpoint(group)
        stored = checkpoint.groups[group]
        parts = stored.snapshot_parts or []
        if group == DISPATCHER_GROUP:
            parts, drain_counts = dispatcher.create_snapshot(), checkpoint.drain_counts
        elif get_role(group) == "cell":
            parts = _restore_cells(backup.operator, index, get_shard_id(group), parts)
        membership = Membership(stored.log.membership.nodes, stored.log.membership.voters)
        snapshot = Snapshot(stored.log.base, membership, parts)
        for node_id, log in logs.items():
            if node_id in membership.nodes:
                _write_records(log, generate_checkpoint(group, stored.term, snapshot))
            else:  # the group's first nodes must not form it a second time
                _write_records(log, [TombstoneRecord(group, stored.term, stored.log.base)])
        terms[group] = stored.term + math.ceil(_MAX_EPOCHS_PER_S * elapsed_s)
    sequence = dispatcher.last_sequence + math.ceil(_MAX_SEQUENCES_PER_S * elapsed_s)
    for log in logs.values():
        _write_records(log, [DrainRecord(drain_counts), HighWaterMarks(terms, sequence)])


def _write_records(log: LogStore, records: Iterable[Record]) -> None:
    for record in records:
        log.write(WriteBatch(0, [record]))


def _distribute_history(backup: BackupDirectory, directories: dict[int, ClusterDirectory]) -> None:
    """Give each block to one node. Reads ask every node, and a block's replicas then fetch it."""
    blocks = sorted(backup.history.glob("*/*"))
    for block, (node_id, directory) in zip(blocks, itertools.cycle(directories.items())):
        target = directory.get_history_directory(node_id) / block.relative_to(backup.history)
        shutil.copytree(block, target)
