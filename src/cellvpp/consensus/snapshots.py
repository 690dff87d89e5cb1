"""Splits a snapshot into chunks for the network and the disk, and joins them again."""

from typing import Final, NamedTuple

import msgspec

from cellvpp.consensus.blobs import Blob, BlobReference, Part, needs_file, read_part
from cellvpp.consensus.log import Position
from cellvpp.consensus.membership import Membership

CHUNK_BYTES: Final = 256 << 10
_REFERENCE_BYTES: Final = 256  # of a chunk's budget; for the time that its handling takes


class Snapshot(NamedTuple):
    """A state machine's state and the configuration after the entry at `position`."""

    position: Position
    membership: Membership
    parts: list[Part]


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive bytes of a snapshot, as pairs of data and whether the data ends a part.

    A reference stands for a whole part.
    """

    position: Position
    membership: Membership
    ordinal: int
    is_last: bool
    pieces: tuple[tuple[bytes | BlobReference, bool], ...]

    def list_references(self) -> list[BlobReference]:
        return [data for data, _ in self.pieces if not isinstance(data, bytes)]


class ChunkReader:
    """Yields a snapshot's chunks in order, copying one chunk at a time.

    With `is_for_own_log`, a blob that has no file yet is copied into the chunks. The log reuses
    its files, so a checkpoint then succeeds on a full disk too.
    """

    def __init__(self, snapshot: Snapshot, is_for_own_log: bool = False) -> None:
        self.snapshot, self._is_for_own_log = snapshot, is_for_own_log
        self.chunk_blobs: list[Blob] = []  # to which the last chunk refers
        self._ordinal = 0
        self._part_index = 0
        self._offset = 0

    def read_chunk(self) -> Chunk:
        position, membership, parts = self.snapshot
        pieces: list[tuple[bytes | BlobReference, bool]] = []
        free_bytes, self.chunk_blobs = CHUNK_BYTES, []
        while free_bytes > 0 and self._part_index < len(parts):
            part = parts[self._part_index]
            if isinstance(part, Blob) and not self._offset and self._is_referenced(part):
                pieces.append((part.reference, True))
                self.chunk_blobs.append(part)
                free_bytes -= _REFERENCE_BYTES
                self._part_index += 1
                continue
            part = read_part(part)
            data = part[self._offset : self._offset + free_bytes]
            free_bytes -= len(data)
            self._offset += len(data)
            ends_part = self._offset == len(part)
            pieces.append((data, ends_part))
            if ends_part:
                self._part_index, self._offset = self._part_index + 1, 0
        self._ordinal += 1
        is_last = self._part_index == len(parts)
        return Chunk(position, membership, self._ordinal - 1, is_last, tuple(pieces))

    def _is_referenced(self, blob: Blob) -> bool:
        return needs_file(blob) and (blob.store is not None or not self._is_for_own_log)


class ChunkAssembler:
    """Joins the chunks of one snapshot at a time. A chunk out of order is ignored.

    The blobs of the result are not yet available.
    """

    def __init__(self) -> None:
        self.discard_chunks()

    def discard_chunks(self) -> None:
        self._position: Position | None = None
        self._chunk_count = 0
        self._parts: list[Part] = []
        self._pieces: list[bytes] = []

    def count_chunks(self, position: Position) -> int:
        """Return how many chunks of the snapshot at `position` have been added."""
        return self._chunk_count if position == self._position else 0

    def add_chunk(self, chunk: Chunk) -> Snapshot | None:
        """Return the snapshot if `chunk` completes it."""
        if chunk.ordinal == 0:
            self.discard_chunks()
            self._position = chunk.position
        elif chunk.ordinal != self.count_chunks(chunk.position):
            return None
        self._chunk_count += 1
        for data, ends_part in chunk.pieces:
            if not isinstance(data, bytes):
                self._parts.append(Blob(data))
                continue
            self._pieces.append(data)
            if ends_part:
                self._parts.append(b"".join(self._pieces))
                self._pieces = []
        if not chunk.is_last:
            return None
        snapshot = Snapshot(chunk.position, chunk.membership, self._parts)
        self.discard_chunks()
        return snapshot
