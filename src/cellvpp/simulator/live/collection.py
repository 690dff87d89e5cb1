"""Reads a live run's records and node logs from the data directories of its hosts."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

from cellvpp.audit.records import CellSummary, FieldRecord
from cellvpp.audit.replica_logs import parse_replica_logs
from cellvpp.audit.run_records import (
    DerateDelay,
    DeskRecord,
    LimitPeriod,
    NodeOutage,
    ReplicaLog,
    RunRecords,
)
from cellvpp.deployment.cluster_directory import BACKUP_NAME, ClusterDirectory, NodeIdentity
from cellvpp.deployment.cluster_file import ClusterConfig, read_toml_file
from cellvpp.errors import InputError
from cellvpp.model.topology import Topology
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.runtime.records import RecordReader, list_record_names
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.live.desk import (
    DESK_RECORD_NAME,
    DeskEntry,
    RereadReport,
    RunStart,
    StoredReports,
)
from cellvpp.simulator.live.processes import GATEWAY_PREFIX, NODE_PREFIX
from cellvpp.simulator.live.waiting import POLL_INTERVAL_S
from cellvpp.simulator.scenario import Scenario

ORIGIN_TOLERANCE_S: Final = 1.0


def collect_records(
    scenario: Scenario, directories: Sequence[Path], clock_error_s: float = 0.0
) -> RunRecords:
    """Search `directories` recursively, and return the records of the desk's last run."""
    cluster = _find_cluster(directories)
    config, index = cluster.load_config(), cluster.load_index()
    entries = defaultdict[type, list[Any]](list)
    for _, entry in _read_records(directories, DESK_RECORD_NAME, DeskEntry):
        if isinstance(entry, RunStart):
            entries.clear()
        entries[type(entry)].append(entry)
    if not entries[RunStart]:
        raise InputError("the directories hold no desk record; add the output of `cellvpp desk`")
    origin_s = entries[RunStart][0].origin_s
    outages = {(outage.node, outage.start_s): outage for outage in entries[NodeOutage]}
    return RunRecords(
        topology=Topology(index),
        timing=index.timing,
        node_count=len(config.nodes),
        placement=dict(enumerate(config.placement)),
        origin_s=origin_s,
        interval_s=scenario.desk.interval_s,
        dispatch_count=scenario.dispatch_count,
        desk=[post for post in entries[DeskRecord] if post.resource == DEFAULT_RESOURCE],
        other_desks=[post for post in entries[DeskRecord] if post.resource != DEFAULT_RESOURCE],
        stored_reports=entries[StoredReports][0].reports if entries[StoredReports] else None,
        reread_reports=[entry.report for entry in entries[RereadReport]],
        field=read_field_records(directories, origin_s),
        headroom=_read_records(directories, NODE_PREFIX, HeadroomRecord),
        replica_logs=list(_read_replica_logs(directories, config)),
        outages=list(outages.values()),
        derate_delays=entries[DerateDelay],
        limit_periods=list({period.limit.name: period for period in entries[LimitPeriod]}.values()),
        clock_error_s=clock_error_s,
        are_homes_reachable=scenario.keeps_homes_reachable,
    )


def is_simulated_run(directories: Sequence[Path]) -> bool:
    """Return whether the desk was that of `simulate`, which records inside the data directory."""
    paths = _find_files(directories, f"{DESK_RECORD_NAME}*.records")
    return all(ClusterDirectory(path.parents[1]).cluster_file.exists() for path in paths)


async def wait_for_summaries(directory: ClusterDirectory, timeout_s: float) -> None:
    """Wait for every shard's last record. After a timeout, the audit reports it as missing."""
    pending_shards = set(range(len(directory.load_index().shards)))
    readers = _open_readers([directory.path], GATEWAY_PREFIX, FieldRecord)
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while pending_shards:
                await asyncio.sleep(POLL_INTERVAL_S)
                records = (record for reader in readers for _, record in reader.read_new())
                pending_shards -= {each.shard for each in records if isinstance(each, CellSummary)}


def _find_files(directories: Sequence[Path], pattern: str) -> list[Path]:
    paths = (path for directory in directories for path in directory.rglob(pattern))
    return sorted({path.resolve() for path in paths if BACKUP_NAME not in path.parts})


def _find_cluster(directories: Sequence[Path]) -> ClusterDirectory:
    paths = _find_files(directories, "cluster.toml")
    clusters = [ClusterDirectory(path.parent) for path in paths]
    if (cluster_count := len({cluster.load_config().cluster_id for cluster in clusters})) != 1:
        raise InputError(
            f"expected the cluster.toml of one cluster below {', '.join(map(str, directories))}, "
            f"but found {cluster_count} clusters"
        )
    return max(clusters, key=lambda cluster: len(cluster.load_config().nodes))


def _open_readers(directories: Sequence[Path], prefix: str, record_type: Any) -> list[RecordReader]:
    return [
        RecordReader(directory, name, record_type)
        for directory in sorted({path.parent for path in _find_files(directories, "*.records")})
        for name in list_record_names(directory)
        if name.startswith(prefix)
    ]


def _read_records(
    directories: Sequence[Path], prefix: str, record_type: Any
) -> list[tuple[float, Any]]:
    readers = _open_readers(directories, prefix, record_type)
    records = (item for reader in readers for item in reader.read_new())
    return sorted(records, key=lambda item: item[0])


def read_field_records(
    directories: Sequence[Path], origin_s: float
) -> list[tuple[float, FieldRecord]]:
    """Leave out each shard's earlier runs: all up to its last record with an earlier origin."""
    records = _read_records(directories, GATEWAY_PREFIX, FieldRecord)
    earlier_end_s = {
        record.shard: time_s
        for time_s, record in records
        if record.time_s > 0 and time_s - record.time_s <= origin_s - ORIGIN_TOLERANCE_S
    }
    return [(time_s, each) for time_s, each in records if time_s > earlier_end_s.get(each.shard, 0)]


def _read_replica_logs(directories: Sequence[Path], config: ClusterConfig) -> Iterator[ReplicaLog]:
    node_directories: dict[int, Path] = {}
    for path in _find_files(directories, f"{NODE_PREFIX}*/identity.toml"):
        identity = read_toml_file(path, NodeIdentity)
        if identity.cluster_id != config.cluster_id:
            raise InputError(f"{path.parent} belongs to another cluster")
        if (first := node_directories.setdefault(identity.node_id, path.parent)) != path.parent:
            raise InputError(f"both {first} and {path.parent} hold node {identity.node_id}")
        yield from parse_replica_logs(identity.node_id, LogStore(path.parent).read_state())
