"""Extracts the dispatch history of each cell group from a node's stored state."""

from typing import Final

from cellvpp.audit.run_records import LoggedShare, ReplicaLog
from cellvpp.codec import create_decoder
from cellvpp.consensus.blobs import read_part
from cellvpp.consensus.storage import RecoveredState, StoredGroup
from cellvpp.model.topology import get_role
from cellvpp.protocol.entries import HISTORY_LENGTH, AcceptedShares, CellEntry, CellSnapshot

_ENTRY_DECODER: Final = create_decoder(CellEntry)
_SNAPSHOT_DECODER: Final = create_decoder(CellSnapshot)


def parse_replica_logs(node: int, recovered: RecoveredState) -> list[ReplicaLog]:
    return [
        _parse_group(node, group, stored)
        for group, stored in recovered.groups.items()
        if get_role(group) == "cell" and not stored.is_tombstone
    ]


def _parse_group(node: int, group: int, stored: StoredGroup) -> ReplicaLog:
    shares, resources = [], []
    if stored.snapshot_parts:
        snapshot = _SNAPSHOT_DECODER.decode(read_part(stored.snapshot_parts[0]))
        shares = [LoggedShare(*share) for share in snapshot.history]
        resources = snapshot.history_resources
    first_sequence = shares[0].sequence if len(shares) >= HISTORY_LENGTH else 0
    for _, _, data in stored.list_commands():
        if isinstance(entry := _ENTRY_DECODER.decode(data), AcceptedShares):
            shares.append(LoggedShare(entry.sequence, int(entry.share_w.sum())))
            resources.append(entry.resource)
    return ReplicaLog(node, group, stored.log.last, shares, first_sequence, resources)
