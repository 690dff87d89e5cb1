"""A node's write-ahead log: numbered segment files that all its groups share.

A process never appends to a segment that an earlier one wrote, so recovery changes no byte. A
segment is obsolete once every group has a later checkpoint. Its file is then reused, because an
fsync that allocates no block takes half as long.

A checkpoint refers only to blobs that are already synced, and replays only if all exist.
"""

import logging
import math
import re
from collections import deque
from collections.abc import Iterator
from io import BytesIO
from pathlib import Path
from typing import Final, NamedTuple

from cellvpp.consensus.blobs import Blob
from cellvpp.consensus.log import Position
from cellvpp.consensus.storage import (
    ChunkRecord,
    DrainCounts,
    DrainFlags,
    GroupRecord,
    Record,
    RecoveredState,
    TombstoneRecord,
    WriteBatch,
)
from cellvpp.runtime.wal.blob_files import BlobFiles
from cellvpp.runtime.wal.file_system import FileSystem, LocalFileSystem
from cellvpp.runtime.wal.format import decode_frames, encode_frame, read_checksum
from cellvpp.runtime.wal.marker import LogMarker

SEGMENT_BYTES: Final = 4 << 20
CHUNKS_PER_FRAME: Final = 16  # a frame's length has 32 bits, and a batch can hold a whole snapshot
MAX_OBSOLETE_PER_LIVE_SEGMENT: Final = 8
SPARE_SEGMENT_COUNT: Final = 6  # enough to last until the first checkpoints free some
# A restored log counts from 1. If it is copied again, it must not overwrite live segments.
_FIRST_SPARE_SEGMENT: Final = 1_000_001

# Linux caches a large write as one large page, and would later write all of it back for each fsync.
_ZERO_PAGE: Final = bytes(4096)
_SEGMENT_NAME: Final = re.compile(r"\d{10}\.wal", re.ASCII)

_logger = logging.getLogger(__name__)


class _OpenCheckpoint(NamedTuple):
    first_segment: int
    position: Position
    chunk_count: int
    blobs: list[Blob | None]


class LogStore:
    """Call `recover` once, and then `write` from one thread."""

    def __init__(
        self,
        directory: Path,
        file_system: FileSystem | None = None,
        marker: LogMarker | None = None,
    ) -> None:
        self.marker = marker or LogMarker(BytesIO())
        self._directory = directory
        self._file_system = file_system or LocalFileSystem()
        self.blobs = BlobFiles(directory, self._file_system)
        self._segments: list[int] = []
        self._min_new_segment = 1
        self._path: Path | None = None
        self._offset = 0
        self._failure: OSError | None = None
        # By group, the first segment that its state needs. Other records are under their type.
        self._first_segments: dict[int | type, int] = {}
        self._open_checkpoints: dict[int, _OpenCheckpoint] = {}  # by group
        self._checkpoint_blobs: dict[int, list[Blob | None]] = {}  # by group; keeps their files
        self._incomplete_groups: set[int] = set()  # whose newest checkpoint lacks a blob
        self._has_released_blobs = False

    def read_state(self) -> RecoveredState:
        """Replay the log, skipping torn and corrupt frames. This only reads."""
        state = RecoveredState(self.blobs)
        paths = self._file_system.list_files(self._directory)
        self._segments = sorted(
            int(path.stem) for path in paths if _SEGMENT_NAME.fullmatch(path.name)
        )
        sizes = {segment: self._replay_segment(segment, state) for segment in self._segments}
        live_segments = self._segments[self._count_obsolete_segments() :]
        state.log_bytes = sum(sizes[segment] for segment in live_segments)
        return state

    def recover(self) -> RecoveredState:
        """Return the stored state, once it and the log's directory are durable."""
        state = self.read_state()
        self._has_released_blobs = False  # a replica may need any file for its next snapshot
        self.blobs.delete_drafts()
        if self._incomplete_groups:
            _logger.warning("blob is missing", extra={"groups": sorted(self._incomplete_groups)})
            # Every frame is intact, so no marker can tell whether a start has found the blob.
            self.marker.clear_record()
            self.marker = LogMarker(BytesIO())
        if self._segments:
            self._sync_last_frame(self._segments[-1])
        self._file_system.sync_directory(self._directory.parent)
        return state

    def preallocate_segments(self) -> None:
        """Give a new log segments to reuse, so that its first fsyncs are as fast as later ones."""
        if self._segments:
            return
        self._segments = [_FIRST_SPARE_SEGMENT + index for index in range(SPARE_SEGMENT_COUNT)]
        for path in map(self._get_path, self._segments):
            self._file_system.create_file(path)
            for offset in range(0, SEGMENT_BYTES, len(_ZERO_PAGE)):
                self._file_system.write_file(path, offset, _ZERO_PAGE)
            self._file_system.sync_file(path)

    def leave_low_segments(self) -> bool:
        """Continue above the numbers of a restored log. Return whether a live segment has one.

        A log that 0.5.0 or earlier started has them too, so it needs a checkpoint at once.
        """
        self._min_new_segment = _FIRST_SPARE_SEGMENT
        return any(first < _FIRST_SPARE_SEGMENT for first in self._first_segments.values())

    def write(self, batch: WriteBatch) -> None:
        """Make `batch` durable with one write and one fsync for each `CHUNKS_PER_FRAME` chunks.

        After an `OSError`, every later call raises it too: the kernel may have dropped the failed
        pages, so a second fsync that succeeds proves nothing.
        """
        if self._failure:
            raise self._failure
        try:
            for blob in batch.blobs:
                self.blobs.write_blob_unless_full(blob)
            for records in _split_into_frames(batch.records):
                self._write_frame(records)
            if self._has_released_blobs:
                self._has_released_blobs = False
                self.blobs.find_unused_files()
            self.blobs.delete_unused_files()
        except OSError as error:
            self._failure = error
            self.marker.clear_record()
            raise

    def _write_frame(self, records: list[Record]) -> None:
        if self._path is None or self._offset >= SEGMENT_BYTES:
            self._path, self._offset = self._start_segment(), 0
        frame = encode_frame(records, self._segments[-1])
        self._file_system.write_file(self._path, self._offset, frame)
        self._file_system.sync_file(self._path)
        self.marker.add_frame(self._segments[-1], read_checksum(frame))
        self._offset += len(frame)
        self._track_records(records, self._segments[-1])

    def _replay_segment(self, segment: int, state: RecoveredState) -> int:
        """Return the offset after the last valid frame."""
        offset, data = 0, self._file_system.read_file(self._get_path(segment))
        for frame in decode_frames(data, segment):
            self.marker.add_frame(segment, read_checksum(data, frame.start))
            state.damaged_bytes += frame.start - offset
            offset = frame.stop
            self._track_records(frame.records, segment)
            for record in frame.records:
                state.replay_record(record)
        return offset

    def _sync_last_frame(self, segment: int) -> None:
        """Sync the only frame that the previous process may have left in the page cache alone.

        It is written again, because Linux marks a page as clean when its fsync has failed.
        """
        path = self._get_path(segment)
        data = self._file_system.read_file(path)
        for frame in deque(decode_frames(data, segment), maxlen=1):
            self._file_system.write_file(path, frame.start, data[frame.start : frame.stop])
        self._file_system.sync_file(path)

    def _track_records(self, records: list[Record], segment: int) -> None:
        first_segments = self._first_segments
        for record in records:
            if not isinstance(record, GroupRecord):
                is_drain = isinstance(record, DrainCounts)  # which `DrainFlags` supersedes
                first_segments[DrainFlags if is_drain else type(record)] = segment
            elif record.group not in first_segments or isinstance(record, TombstoneRecord):
                first_segments[record.group] = segment
            if isinstance(record, TombstoneRecord):
                self._open_checkpoints.pop(record.group, None)
                self._keep_blobs(record.group, [])
            if isinstance(record, ChunkRecord):
                self._track_chunk(record, segment)

    def _track_chunk(self, record: ChunkRecord, segment: int) -> None:
        """A checkpoint that lacks a chunk does not replay, so it frees no earlier segment."""
        chunk, checkpoint = record.chunk, self._open_checkpoints.pop(record.group, None)
        if chunk.ordinal == 0:
            checkpoint = _OpenCheckpoint(segment, chunk.position, 0, [])
        if not checkpoint or checkpoint[1:3] != (chunk.position, chunk.ordinal):
            return
        checkpoint.blobs.extend(map(self.blobs.open_blob, chunk.list_references()))
        if not chunk.is_last:
            self._open_checkpoints[record.group] = checkpoint._replace(
                chunk_count=chunk.ordinal + 1
            )
        elif all(checkpoint.blobs):
            self._first_segments[record.group] = checkpoint.first_segment
            self._keep_blobs(record.group, checkpoint.blobs)
        else:
            self._incomplete_groups.add(record.group)

    def _keep_blobs(self, group: int, blobs: list[Blob | None]) -> None:
        """A replica that starts blank after damage releases nothing, so it fetches little."""
        self._incomplete_groups.discard(group)
        if blobs or group in self._checkpoint_blobs:
            self._checkpoint_blobs[group], self._has_released_blobs = blobs, True

    def _count_obsolete_segments(self) -> int:
        first_live = min(self._first_segments.values(), default=math.inf)
        return sum(segment < first_live for segment in self._segments)

    def _start_segment(self) -> Path:
        segment = max(max(self._segments, default=0) + 1, self._min_new_segment)
        path = self._get_path(segment)
        obsolete_count = self._count_obsolete_segments()
        live_count = max(len(self._segments) - obsolete_count, 1)
        if obsolete_count > MAX_OBSOLETE_PER_LIVE_SEGMENT * live_count:
            self._file_system.delete_file(self._release_oldest_segment())
        if obsolete_count:
            self._file_system.rename_file(self._release_oldest_segment(), path)
        else:
            self._file_system.create_file(path)
        self._segments.append(segment)
        return path

    def _release_oldest_segment(self) -> Path:
        self.marker.remove_segment(self._segments[0])
        return self._get_path(self._segments.pop(0))

    def _get_path(self, segment: int) -> Path:
        return self._directory / f"{segment:010d}.wal"


def _split_into_frames(records: list[Record]) -> Iterator[list[Record]]:
    """A crash between two frames leaves an incomplete checkpoint, which does not replay."""
    start = chunk_count = 0
    for index, record in enumerate(records):
        chunk_count += isinstance(record, ChunkRecord)
        if chunk_count > CHUNKS_PER_FRAME:
            yield records[start:index]
            start, chunk_count = index, 1
    if records:
        yield records[start:]
