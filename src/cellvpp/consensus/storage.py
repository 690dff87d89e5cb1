"""The records that a node writes, and their replay after a restart.

Each record is checked against the state that it extends. So any subset of the records, in order,
replays to a valid and possibly old state, and a damaged disk is no worse than a stale one.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cellvpp.consensus.blobs import (
    Blob,
    BlobReference,
    BlobStore,
    MemoryBlobStore,
    Part,
    list_file_blobs,
)
from cellvpp.consensus.log import ORIGIN, Entry, Log, Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Chunk, ChunkAssembler, ChunkReader, Snapshot


class GroupRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A change to one replica, whose current term is `term`."""

    group: int
    term: int


class TermRecord(GroupRecord, frozen=True, tag=1):
    """A new term. The vote is not stored: no process votes in a term that it read from disk."""


class EntriesRecord(GroupRecord, frozen=True, tag=2):
    """The arguments of `Log.merge_entries`."""

    previous_term: int
    previous_index: int
    entries: tuple[Entry, ...]
    commit_index: int


class ChunkRecord(GroupRecord, frozen=True, tag=3):
    """A chunk of a checkpoint. The last chunk carries the `entries` that follow the snapshot."""

    vote_floor: Position
    chunk: Chunk
    entries: tuple[Entry, ...]


class TombstoneRecord(GroupRecord, frozen=True, tag=4):
    """The configuration committed at `vote_floor` excludes this node, which drops its replica."""

    vote_floor: Position


class BlobRecord(msgspec.Struct, frozen=True, array_like=True, tag=8):
    """A blob in an exported checkpoint, before the chunk that refers to it. No log has one."""

    reference: BlobReference
    content: bytes


class DrainCounts(msgspec.Struct, frozen=True, array_like=True, tag=5):
    """The drain flags as releases up to 0.5.0 stored them. Counts only rose; odd means drained."""

    counts: dict[int, int]

    def convert_to_flags(self) -> "DrainFlags":
        revoked = frozenset(node for node, count in self.counts.items() if count == 2**62 - 1)
        counts = {node: count for node, count in self.counts.items() if node not in revoked}
        drained = frozenset(node for node, count in counts.items() if count % 2)
        return DrainFlags(sum(counts.values()), drained, revoked)


class DrainFlags(msgspec.Struct, frozen=True, array_like=True, tag=7):
    """The nodes that must hold no replica. A higher `version` replaces `drained_nodes`."""

    version: int = 0
    drained_nodes: frozenset[int] = frozenset()
    revoked_nodes: frozenset[int] = frozenset()  # from the cluster files, so they only grow

    def merge_flags(self, other: "DrainFlags") -> "DrainFlags":
        newest = max(self, other, key=lambda flags: (flags.version, sorted(flags.drained_nodes)))
        return replace(newest, revoked_nodes=self.revoked_nodes | other.revoked_nodes)

    def includes_node(self, node: int) -> bool:
        return node in self.drained_nodes or node in self.revoked_nodes


class RecoveryDecision(NamedTuple):
    """An operator lets a group continue from a log that reaches `last`, without `lost_nodes`.

    It holds while `served_term` is the group's mark. A greater decision replaces a lesser one.
    """

    serial: int
    served_term: int
    last: Position
    lost_nodes: tuple[int, ...] = ()
    restart_nodes: tuple[int, ...] = ()  # replace the first placement if no log has survived
    has_skipped_terms: bool = False  # `restore` has put `served_term` above every lost term

    def may_omit_nodes(self, nodes: set[int], membership: Membership) -> bool:
        """Return whether `membership` may re-form without `nodes`.

        If no log has survived, each replacement of a lost node can campaign, so a majority must
        take part. Otherwise both sides of a partition would form the group.
        """
        has_majority = 2 * len(nodes) < len(membership.reformation_nodes)
        return nodes.issubset(self.lost_nodes) and (has_majority or self.last != ORIGIN)


class Reformation(NamedTuple):
    """A group's newest unanimous election. No term between the first two fields has served."""

    term: int = 0
    previous_term: int = 0
    forced_term: int = 0  # of the newest election in which an operator had accepted a loss


class HighWaterMarks(msgspec.Struct, frozen=True, array_like=True, tag=6):
    """The highest term in which each group has served, and the highest dispatch sequence."""

    terms: dict[int, int]
    sequence: int
    recoveries: dict[int, RecoveryDecision] = {}  # by group
    model_version: int = 0  # the highest that may have been activated
    added_nodes: frozenset[int] = frozenset()  # have held a replica, but not in the first placement
    reformations: dict[int, Reformation] = {}  # by group


Record = (
    TermRecord
    | EntriesRecord
    | ChunkRecord
    | TombstoneRecord
    | BlobRecord
    | DrainCounts
    | DrainFlags
    | HighWaterMarks
)


def generate_checkpoint(group: int, term: int, snapshot: Snapshot) -> Iterator[Record]:
    """Yield the records of a replica that holds `snapshot`, and no entry after it.

    They lack the blobs, which have to be written first.
    """
    reader, is_last = ChunkReader(snapshot), False
    while not is_last:
        chunk = reader.read_chunk()
        is_last = chunk.is_last
        yield ChunkRecord(group, term, ORIGIN, chunk, ())


def export_checkpoint(group: int, term: int, snapshot: Snapshot) -> Iterator[Record]:
    """Yield the records of a checkpoint that needs no file, reading one blob at a time."""
    for blob in dict.fromkeys(list_file_blobs(snapshot.parts)):
        yield BlobRecord(blob.reference, blob.read_content())
    yield from generate_checkpoint(group, term, snapshot)


class WriteBatch(msgspec.Struct, frozen=True, gc=False):
    """Records to write after `blobs`. The next batch follows `confirm_durable(id)`."""

    id: int
    records: list[Record]
    blobs: Sequence[Blob] = ()
    referenced_blobs: Sequence[Blob] = ()  # keeps their files until `records` are written


@dataclass
class StoredGroup:
    """One replica's durable state. `snapshot_parts` is the state at `log.base`.

    The replica never votes for a log that ends before `vote_floor`: it may have acknowledged
    entries up to there and dropped them since.
    """

    term: int = 0
    vote_floor: Position = ORIGIN
    snapshot_parts: list[Part] | None = None
    log: Log = field(default_factory=lambda: Log(ORIGIN, Membership()))

    @property
    def is_tombstone(self) -> bool:
        return self.log.last < self.vote_floor

    def list_commands(self) -> list[tuple[int, int, bytes]]:
        """Return the index, term and data of each command after the snapshot, committed or not."""
        return [
            (index, entry.term, entry.payload)
            for index, entry in enumerate(self.log.entries, self.log.base.log_index + 1)
            if isinstance(entry.payload, bytes)
        ]


class RecoveredState:
    """What a node's disk holds. A new instance stands for an empty disk."""

    def __init__(self, blobs: BlobStore | None = None) -> None:
        self.blobs = blobs or MemoryBlobStore()
        self.groups: dict[int, StoredGroup] = {}
        self.drains = DrainFlags()
        self.high_water_marks = HighWaterMarks({}, 0)
        self.incarnation: int | None = None  # as the log's marker has chosen it
        self.log_bytes = 0
        self.damaged_bytes = 0  # skipped between valid frames; a torn tail does not count
        self._assemblers: defaultdict[int, ChunkAssembler] = defaultdict(ChunkAssembler)

    def replay_record(self, record: Record) -> None:
        if isinstance(record, DrainCounts | DrainFlags):
            self.drains = record.convert_to_flags() if isinstance(record, DrainCounts) else record
            return
        if isinstance(record, BlobRecord):
            if isinstance(self.blobs, MemoryBlobStore):
                self.blobs.contents[record.reference] = record.content
            return
        if isinstance(record, HighWaterMarks):
            self.high_water_marks = record
            return
        if record.group not in self.groups:
            self.groups[record.group] = StoredGroup()
        stored = self.groups[record.group]
        stored.term = max(stored.term, record.term)
        match record:
            case EntriesRecord():
                stored.log.merge_entries(
                    record.previous_term, record.previous_index, record.entries, record.commit_index
                )
            case ChunkRecord():
                snapshot = self._assemblers[record.group].add_chunk(record.chunk)
                if snapshot and self._open_blobs(snapshot.parts):
                    stored.vote_floor, stored.snapshot_parts = record.vote_floor, snapshot.parts
                    stored.log = Log(snapshot.position, snapshot.membership)
                    stored.log.merge_entries(*snapshot.position, record.entries, 0)
            case TombstoneRecord():
                self.groups[record.group] = StoredGroup(stored.term, record.vote_floor)

    def _open_blobs(self, parts: list[Part]) -> bool:
        """Replace each blob in `parts` with the stored one. Return False if one is missing."""
        for index, part in enumerate(parts):
            if isinstance(part, Blob):
                if (blob := self.blobs.open_blob(part.reference)) is None:
                    return False
                parts[index] = blob
        return True
