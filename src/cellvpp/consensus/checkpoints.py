"""Keeps a node's memory and disk bounded.

In memory, a log keeps only a short tail of applied entries, because a snapshot can be taken on
demand. On disk, a pass rewrites every group as a checkpoint, one chunk per tick, after which the
log store deletes the older segments. A blob is written once.
"""

from collections.abc import Iterator
from itertools import repeat
from typing import Final

from cellvpp.consensus.blobs import Blob, Part, list_file_blobs
from cellvpp.consensus.log import ENTRY_OVERHEAD_BYTES
from cellvpp.consensus.outbox import Outbox
from cellvpp.consensus.peers import Peers
from cellvpp.consensus.replica import Replica
from cellvpp.consensus.snapshots import ChunkReader
from cellvpp.consensus.storage import (
    EntriesRecord,
    TombstoneRecord,
    WriteBatch,
)

RETAINED_BYTES: Final = 256 << 10
RETAINED_ENTRY_COUNT: Final = 64
RETAINED_BYTES_WITH_BLOBS: Final = 8 << 20  # such a snapshot is slow to send and to install
BLOB_PAUSE_FACTOR: Final = 4  # so blobs take at most a fifth of a slow disk's time
_MAX_BLOB_WAIT_TICKS: Final = 100
_NO_GROUP: Final = -1  # is being written, but the pass continues
# A pass starts once the entries since the last one are this many times its size, so checkpoints
# add at most a quarter to the bytes written.
LOG_TO_CHECKPOINT_RATIO: Final = 4
MIN_LOG_BYTES: Final = 16 << 20
# A group's replicas reach the limit together. Without spare capacity, a fast pass would stall all.
BUSY_TICKS_PER_CHUNK: Final = 4
SHEDDING_LOG_FACTOR: Final = 2  # an overloaded node spends disk space to halve its passes


class Checkpointer:
    """Applies the followers' entries off the critical path, and then compacts."""

    def __init__(
        self,
        replicas: dict[int, Replica],
        tombstones: dict[int, TombstoneRecord],
        peers: Peers,
        outbox: Outbox,
        log_bytes: int,
    ) -> None:
        self.active_groups: set[int] = set()  # whose commit index may have advanced
        self.written_batches: list[WriteBatch] = []
        self._replicas = replicas
        self._tombstones = tombstones
        self._peers = peers
        self._outbox = outbox
        self._log_bytes = log_bytes
        self._checkpoint_bytes = self._tick_count = 0
        self._pass: Iterator[int] = iter(())
        self._group_being_written: int | None = None
        for replica in replicas.values():
            _trim_log(replica)

    def handle_tick(self) -> None:
        for group in self.active_groups:
            if replica := self._replicas.get(group):
                replica.apply_entries()
                if group != self._group_being_written:
                    _trim_log(replica)
        self.active_groups.clear()
        self._log_bytes += sum(map(_estimate_log_bytes, self.written_batches))
        self.written_batches.clear()
        self._tick_count += 1
        load = self._peers.get_load(self._peers.identity.node)
        if self._tick_count % BUSY_TICKS_PER_CHUNK and not load.has_spare_capacity:
            return
        limit_bytes = max(MIN_LOG_BYTES, LOG_TO_CHECKPOINT_RATIO * self._checkpoint_bytes)
        limit_bytes *= SHEDDING_LOG_FACTOR if load.shed_count else 1
        if self._group_being_written is None and self._log_bytes > limit_bytes:
            self._pass = self._write_checkpoints()
        self._group_being_written = next(self._pass, None)

    def _write_checkpoints(self) -> Iterator[int]:
        """Rewrite all durable state. Yield the group after each chunk."""
        self._log_bytes = self._checkpoint_bytes = 0
        self._outbox.records += [
            self._peers.drains,
            self._peers.high_water.marks,
            *self._tombstones.values(),
        ]
        for group in list(self._replicas):
            if replica := self._replicas.get(group):
                snapshot = replica.create_snapshot()
                if new_blobs := [b for b in list_file_blobs(snapshot.parts) if b.store is None]:
                    yield from self._write_blobs(new_blobs)
                    snapshot = replica.create_snapshot()  # the log has been trimmed meanwhile
                log, reader = replica.log, ChunkReader(snapshot, is_for_own_log=True)
                self._checkpoint_bytes += sum(map(_count_chunk_bytes, snapshot.parts))
                has_more = True
                # A tombstone or an installed snapshot supersedes the checkpoint.
                while has_more and self._replicas.get(group) is replica and replica.log is log:
                    has_more = replica.write_chunk(reader)
                    yield group

    def _write_blobs(self, blobs: list[Blob]) -> Iterator[int]:
        """Entries wait for a blob's fsyncs, so a slow disk gets a pause after each."""
        for blob in blobs:
            self._outbox.blobs.append(blob)
            yield _NO_GROUP
            tick_count = 0
            while self._outbox.has_unwritten_blobs and tick_count < _MAX_BLOB_WAIT_TICKS:
                tick_count += 1
                yield _NO_GROUP
            yield from repeat(_NO_GROUP, BLOB_PAUSE_FACTOR * tick_count)


def _count_chunk_bytes(part: Part) -> int:
    if isinstance(part, bytes):
        return len(part)
    return 0 if part.store else part.reference.size_bytes


def _estimate_log_bytes(batch: WriteBatch) -> int:
    return sum(
        sum(entry.size_bytes for entry in record.entries)
        if isinstance(record, EntriesRecord)
        else ENTRY_OVERHEAD_BYTES
        for record in batch.records
    )


def _trim_log(replica: Replica) -> None:
    """Discard old applied entries, except those that a follower's catch-up will need."""
    log = replica.log
    if replica.has_blobs:
        tail_base = log.find_tail_base(len(log.entries), RETAINED_BYTES_WITH_BLOBS)
    else:
        tail_base = log.find_tail_base(RETAINED_ENTRY_COUNT, RETAINED_BYTES)
    limits = [replica.applied_index, tail_base]
    if replica.leader:
        followers = replica.leader.followers.values()
        limits += [progress.sent_index for progress in followers if not progress.is_paused]
    if min(limits) > log.base.log_index:
        log.discard_prefix(min(limits))
