"""Makes a cluster's data directories from a backup.

The lost cluster ran on after the backup, for an unknown time. Each restored log therefore gets
high-water marks above anything that it can have used. Each group also gets a recovery decision, so
it waits until every earlier lease has expired, and then continues above its mark.

A later model may have raised defaults or lengthened leases, so no timeout bounds what a home holds.
Each home is charged its devices' ratings until it acknowledges a lease, which replaces both.
"""

import math
import os
import secrets
import shutil
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from cellvpp import counters
from cellvpp.backup.credentials import copy_credentials, create_credentials
from cellvpp.backup.layout import BackupDirectory, create_output_directory
from cellvpp.consensus.blobs import Part, list_file_blobs, read_part
from cellvpp.consensus.log import Log
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import (
    HighWaterMarks,
    Record,
    RecoveredState,
    RecoveryDecision,
    TombstoneRecord,
    WriteBatch,
    generate_checkpoint,
)
from cellvpp.control.cell.state import CellState
from cellvpp.control.cluster.placement import adapt_placement
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.feeder.state import FeederState
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.deployment.provisioning import distribute_field_plan, get_host_directory, renew_secrets
from cellvpp.errors import InputError
from cellvpp.grid.ids import GridIds
from cellvpp.grid.model import Grid
from cellvpp.history.spool import get_sample_directory
from cellvpp.history.writer import list_row_directories
from cellvpp.leases.image import LedgerImage
from cellvpp.model.bundle import load_grid
from cellvpp.model.index import ModelIndex, load_index, save_index
from cellvpp.model.register import get_register
from cellvpp.model.renumbering import renumber_index
from cellvpp.model.store import ModelStore
from cellvpp.model.topology import DISPATCHER_GROUP, Topology, get_role, get_shard_id
from cellvpp.protocol.model_change import ModelId
from cellvpp.protocol.operator_log import Operation
from cellvpp.runtime.wal.store import LogStore


def restore_cluster(
    backup: BackupDirectory,
    output_path: Path,
    now: datetime,
    survivor: ClusterDirectory | None = None,
) -> ModelIndex:
    """Write the operator's directory, with every node's log and history, and return the model.

    `survivor` is the lost cluster's operator's directory, if it still exists. Without it, every
    credential is new.
    """
    created_at = backup.verify_files().created_at
    if now <= created_at:
        raise InputError(f"the backup is from {created_at}, but this machine's clock says {now}")
    if counters.count_clock_seconds(now) > counters.MAX_CLOCK_EPOCH:
        raise InputError(f"this machine's clock says {now}, which leaves no epochs or ids")
    with create_output_directory(output_path) as staging_path:
        operator = ClusterDirectory(staging_path)
        _copy_private_files(backup.operator.path, staging_path)
        if survivor:
            copy_credentials(survivor, operator)
        else:
            create_credentials(operator)
        config = operator.load_config()
        checkpoints = _read_checkpoints(backup, config, operator.load_index())
        directories = {
            node.id: get_host_directory(operator, node.host) if config.tls else operator
            for node in config.active_nodes
        }
        logs = {
            node_id: LogStore(directory.claim_node_directory(config, node_id))
            for node_id, directory in directories.items()
        }
        _link_blobs(checkpoints[DISPATCHER_GROUP], logs)
        index = restore_logs(
            checkpoints.__getitem__, operator.store, config.model_digest, logs, created_at, now
        )
        digests = [index.digest, index.previous_digest, *index.list_digests()]
        for host in set(directories.values()) - {operator}:
            host.store.link_files(operator.store, digests)
        _distribute_history(backup, index, _get_placement(checkpoints), directories)
        if config.tls:  # last, because a host's directory can start once it has a cluster file
            distribute_field_plan(operator)
            renew_secrets(operator, None, (), ())
    return index


def _read_checkpoints(
    backup: BackupDirectory, config: ClusterConfig, index: ModelIndex
) -> list[RecoveredState]:
    """Return each group's checkpoint, with its replicas moved off drained and revoked nodes.

    A restored group waits for all of its nodes, and those are not deployed again.
    """
    checkpoints = list(map(backup.read_checkpoint, range(len(config.placement))))
    placement = _get_placement(checkpoints)
    drains = checkpoints[DISPATCHER_GROUP].drains
    used_ids = {node_id for node_ids in placement.values() for node_id in node_ids}
    undrained = [node for node in config.active_nodes if not drains.includes_node(node.id)]
    used = [node for node in undrained if node.id in used_ids]  # the others may have been down
    nodes = next(
        each for each in (used, undrained, config.active_nodes) if len(each) >= config.replicas
    )
    node_ids = {node.id for node in nodes}
    targets = adapt_placement(dict(enumerate(config.placement)), index.shards, nodes)
    for group, checkpoint in enumerate(checkpoints):
        if not node_ids.issuperset(placement[group]):
            stored = checkpoint.groups[group]
            stored.log = Log(stored.log.base, Membership(tuple(sorted(targets[group]))))
    return checkpoints


def _get_placement(checkpoints: list[RecoveredState]) -> dict[int, tuple[int, ...]]:
    return {
        group: checkpoint.groups[group].log.membership.nodes
        for group, checkpoint in enumerate(checkpoints)
    }


def _link_blobs(checkpoint: RecoveredState, logs: dict[int, LogStore]) -> None:
    """Files never change, so they are hard links, and the output needs space for only one copy."""
    stored = checkpoint.groups[DISPATCHER_GROUP]
    first, *others = (logs[each].blobs for each in stored.log.membership.nodes if each in logs)
    for blob in dict.fromkeys(list_file_blobs(stored.snapshot_parts or ())):
        path = first.get_path(blob.reference.digest)
        path.touch(0o600)
        path.write_bytes(blob.read_content())  # the whole output is synced before it is renamed
        for other in others:
            os.link(path, other.get_path(blob.reference.digest))


def _copy_private_files(source: Path, target: Path) -> None:
    """Copy a tree with mode 0600, because an archive of the backup may not have kept the modes."""
    for file in filter(Path.is_file, source.rglob("*")):
        copy = target / file.relative_to(source)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(file, copy)
        copy.chmod(0o600)


def restore_logs(
    read_checkpoint: Callable[[int], RecoveredState],
    store: ModelStore,
    first_digest: str,
    logs: dict[int, LogStore],
    created_at: datetime,
    now: datetime,
) -> ModelIndex:
    """Write each group's checkpoint to `logs`, by node id, and return the model, renumbered.

    Gateways cache registers by model version, and refuse a lower version for a home that has moved.
    """
    floor, age_s = counters.compute_epoch_floor(now), math.ceil((now - created_at).total_seconds())

    def advance_counter(value: int, rate_per_s: int = 1) -> int:
        """A counter that was ahead of the clock at the backup may have stayed ahead."""
        return max(value + rate_per_s * age_s + 1, rate_per_s * floor)

    dispatcher = _restore_dispatcher(read_checkpoint(DISPATCHER_GROUP), created_at, now)
    index = load_index(store, dispatcher.model.active.digest or first_digest)
    version = advance_counter(index.version)
    index = renumber_index(index, version, floor)
    dispatcher.model = dispatcher.model._replace(active=ModelId(version, save_index(store, index)))
    terms, recoveries, drains = {}, {}, read_checkpoint(DISPATCHER_GROUP).drains
    for group in range(Topology(index).group_count):
        checkpoint = read_checkpoint(group)
        stored = checkpoint.groups[group]
        if group == DISPATCHER_GROUP:
            parts: list[Part] = dispatcher.create_snapshot()
        else:
            stored_parts = list(map(read_part, stored.snapshot_parts or ()))
            parts = [*_restore_shard_group(store, index, group, stored_parts)]
        membership = Membership(stored.log.membership.nodes, stored.log.membership.voters)
        snapshot = Snapshot(stored.log.base, membership, parts)
        for node_id, log in logs.items():
            if node_id in membership.nodes:
                for blob in list_file_blobs(parts):
                    log.blobs.write_blob(blob)
                _write_records(log, generate_checkpoint(group, stored.term, snapshot))
            else:  # the group's first nodes must not form it a second time
                _write_records(log, [TombstoneRecord(group, stored.term, stored.log.base)])
        terms[group] = advance_counter(stored.term)
        recoveries[group] = RecoveryDecision(
            1, terms[group], stored.log.base, has_skipped_terms=True
        )
    sequence = advance_counter(dispatcher.last_sequence, counters.SEQUENCES_PER_EPOCH)
    for log in logs.values():
        _write_records(log, [drains, HighWaterMarks(terms, sequence, recoveries)])
    return index


def _restore_dispatcher(
    checkpoint: RecoveredState, created_at: datetime, now: datetime
) -> DispatcherState:
    state = DispatcherState()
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


def _restore_shard_group(
    store: ModelStore, index: ModelIndex, group: int, parts: list[bytes]
) -> list[bytes]:
    shard = index.shards[get_shard_id(group)]
    state = CellState(shard) if get_role(group) == "cell" else FeederState(shard)
    state.restore_snapshot(parts)
    state.model = state.model._replace(active=ModelId(index.version, index.digest), pending=None)
    if isinstance(state, CellState):
        state.ledger = _charge_ratings(state.ledger, load_grid(store, shard.bundle_digest))
    return state.create_snapshot()


def _charge_ratings(ledger: LedgerImage, grid: Grid) -> LedgerImage:
    """Charge each home its devices' ratings as its default, which no timeout releases."""
    installed_w = get_register(grid).installed_w
    if ledger.default_charges is None:
        zeros_w = np.zeros_like(installed_w)
        ledger = ledger._replace(limits=zeros_w, charges=zeros_w, defaults=zeros_w)
    else:
        installed_w = np.maximum(installed_w, ledger.default_charges)
    return ledger._replace(default_charges=installed_w)


def _write_records(log: LogStore, records: Iterable[Record]) -> None:
    for record in records:
        log.write(WriteBatch(0, [record]))


def _distribute_history(
    backup: BackupDirectory,
    index: ModelIndex,
    placement: dict[int, tuple[int, ...]],
    directories: dict[int, ClusterDirectory],
) -> None:
    """Give each block to every replica that keeps it, because some host may never be deployed.

    The replicas of shard 0 keep the blocks of removed elements. Files never change, so they are
    hard links, and the output needs space for only one copy.
    """
    replica_ids: dict[str, set[int]] = defaultdict(set)
    for shard in index.shards:
        names = list_row_directories([GridIds(shard.feeders, shard.cells, shard.homes)])
        for name in (*names, get_sample_directory(shard.id)):
            replica_ids[name].update(placement[shard.cell_group])
    for block in {file.parent for file in backup.history.glob("*/*/*")}:
        name = block.relative_to(backup.history).as_posix()
        first_copy, *other_copies = (
            directories[node_id].get_history_directory(node_id) / name
            for node_id in replica_ids[name] or placement[index.shards[0].cell_group]
        )
        _copy_private_files(block, first_copy)
        for copy in other_copies:
            shutil.copytree(first_copy, copy, copy_function=os.link)
