"""Splits a snapshot into chunks for the network and the disk, and joins them again."""

from typing import Final, NamedTuple

import msgspec

from cellvpp.consensus.log import Position
from cellvpp.consensus.membership import Membership

CHUNK_BYTES: Final = 256 << 10


class Snapshot(NamedTuple):
    """A state machine's state and the configuration after the entry at `position`."""

    position: Position
    membership: Membership
    parts: list[bytes]


class Chunk(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive bytes of a snapshot, as pairs of data and whether the data ends a part."""

    position: Position
    membership: Membership
    ordinal: int
    is_last: bool
    pieces: tuple[tuple[bytes, bool], ...]


class ChunkReader:
    """Yields a snapshot's chunks in order, copying one chunk at a time."""

    def __init__(self, snapshot: Snapshot) -> None:
        self.snapshot = snapshot
        self._ordinal = 0
        self._part_index = 0
        self._offset = 0

    def read_chunk(self) -> Chunk:
        position, membership, parts = self.snapshot
        pieces = []
        free_bytes = CHUNK_BYTES
        while free_bytes and self._part_index < len(parts):
            part = parts[self._part_index]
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


class ChunkAssembler:
    """Joins the chunks of one snapshot at a time. A chunk out of order is ignored."""

    def __init__(self) -> None:
        self.discard_chunks()

    def discard_chunks(self) -> None:
        self._position: Position | None = None
        self._chunk_count = 0
        self._parts: list[bytes] = []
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
            self._pieces.append(data)
            if ends_part:
                self._parts.append(b"".join(self._pieces))
                self._pieces = []
        if not chunk.is_last:
            return None
        snapshot = Snapshot(chunk.position, chunk.membership, self._parts)
        self.discard_chunks()
        return snapshot
