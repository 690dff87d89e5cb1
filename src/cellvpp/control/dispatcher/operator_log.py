"""The operator log, as part of the dispatcher's replicated state.

The newest operations are kept one by one. Older ones are sealed into compressed *segments*, which
are blobs. Of those only the hash of each identifier stays in memory, whatever their arguments.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Final

import msgspec
import xxhash
import zstandard
from msgspec.structs import replace

from cellvpp.codec import ENCODER
from cellvpp.consensus.blobs import Blob, Part, create_blob, read_part
from cellvpp.protocol.operator_log import Operation, OperationPage
from cellvpp.protocol.requests import ListOperations

RETAINED_OPERATION_COUNT: Final = 100_000  # a year, at one every 5 minutes
OPERATIONS_PER_SEGMENT: Final = 256
# An outcome follows its request within a few hundred operations, even with 200 desks.
_MAX_UNSEALED_COUNT: Final = 2 * OPERATIONS_PER_SEGMENT
_HASH_BYTES: Final = 8


class _Header(msgspec.Struct, frozen=True, array_like=True):
    first_number: int
    id_hashes: bytes
    unsealed: list[bytes]


_OPERATION_DECODER: Final = msgspec.msgpack.Decoder(Operation)


def _hash_id(operation_id: str) -> bytes:
    return xxhash.xxh3_64_digest(operation_id.encode())


def _create_segment(operations: list[bytes]) -> Blob:
    compressed = zstandard.compress(msgspec.msgpack.encode(operations), 1)
    # The copy frees an allocation of the uncompressed size.
    return create_blob(memoryview(compressed).tobytes(), is_resident=False)


class OperatorLog:
    """The newest operations, numbered in the order in which they were first logged.

    `operations` are consecutive ones, as a snapshot of 0.6.0 or earlier holds them.
    """

    def __init__(self, operations: Sequence[Operation] = ()) -> None:
        self._first_number = operations[0].number if operations else 1  # that of index 0
        self._id_hashes = bytearray()  # by index
        self._segments: list[Blob] = []
        self._unsealed: list[bytes] = []  # encoded; they follow the segments
        for operation in operations:
            self._append_operation(operation)

    def store_operation(self, operation: Operation) -> None:
        """Add `operation`, or its outcome. A repeated or late copy changes nothing."""
        for index in self._find_indices(operation.id):
            segment_index, offset = divmod(index, OPERATIONS_PER_SEGMENT)
            is_sealed = segment_index < len(self._segments)
            encoded = self._read_segment(segment_index) if is_sealed else self._unsealed
            offset = offset if is_sealed else index - OPERATIONS_PER_SEGMENT * len(self._segments)
            stored = _OPERATION_DECODER.decode(encoded[offset])
            if stored.id != operation.id:
                continue
            if stored.outcome == "unknown":
                encoded[offset] = ENCODER.encode(replace(operation, number=stored.number))
                if is_sealed:
                    self._segments[segment_index] = _create_segment(encoded)
            return
        self._append_operation(operation)

    def list_page(self, query: ListOperations) -> OperationPage:
        indices = self._list_retained_indices()
        if query.cursor is not None:
            index = query.cursor - self._first_number - indices.start
            indices = indices[: max(index, 0)] if query.descending else indices[max(index + 1, 0) :]
        indices = indices[::-1] if query.descending else indices
        operations = list(self._read_operations(indices[: query.limit]))
        next_cursor = operations[-1].number if len(indices) > query.limit else None
        return OperationPage(operations=operations, next_cursor=next_cursor)

    def create_snapshot(self) -> list[Part]:
        header = _Header(self._first_number, bytes(self._id_hashes), self._unsealed)
        return [msgspec.msgpack.encode(header), *self._segments]

    def restore_snapshot(self, parts: Sequence[Part]) -> None:
        header = msgspec.msgpack.decode(read_part(parts[0]), type=_Header)
        self._first_number, self._unsealed = header.first_number, header.unsealed
        self._id_hashes = bytearray(header.id_hashes)
        self._segments = [create_blob(part, is_resident=False) for part in parts[1:]]

    def _list_retained_indices(self) -> range:
        return range(len(self._id_hashes) // _HASH_BYTES)[-RETAINED_OPERATION_COUNT:]

    def _find_indices(self, operation_id: str) -> Iterator[int]:
        """Yield the retained operations whose identifier has the hash of `operation_id`."""
        id_hash, stop = _hash_id(operation_id), len(self._id_hashes)
        start = self._list_retained_indices().start * _HASH_BYTES
        while (offset := self._id_hashes.rfind(id_hash, start, stop)) >= 0:
            if offset % _HASH_BYTES == 0:
                yield offset // _HASH_BYTES
            stop = offset + _HASH_BYTES - 1

    def _append_operation(self, operation: Operation) -> None:
        number = self._first_number + self._list_retained_indices().stop
        self._id_hashes += _hash_id(operation.id)
        self._unsealed.append(ENCODER.encode(replace(operation, number=number)))
        if len(self._unsealed) >= _MAX_UNSEALED_COUNT:
            self._segments.append(_create_segment(self._unsealed[:OPERATIONS_PER_SEGMENT]))
            del self._unsealed[:OPERATIONS_PER_SEGMENT]
        if self._segments and self._list_retained_indices().start >= OPERATIONS_PER_SEGMENT:
            del self._segments[0], self._id_hashes[: OPERATIONS_PER_SEGMENT * _HASH_BYTES]
            self._first_number += OPERATIONS_PER_SEGMENT

    def _read_segment(self, segment_index: int) -> list[bytes]:
        encoded = zstandard.decompress(self._segments[segment_index].read_content())
        return msgspec.msgpack.decode(encoded, type=list[bytes])

    def _read_operations(self, indices: Iterable[int]) -> Iterator[Operation]:
        segments = {len(self._segments): self._unsealed}
        for index in indices:
            segment_index = min(index // OPERATIONS_PER_SEGMENT, len(self._segments))
            if segment_index not in segments:
                segments[segment_index] = self._read_segment(segment_index)
            offset = index - OPERATIONS_PER_SEGMENT * segment_index
            yield _OPERATION_DECODER.decode(segments[segment_index][offset])
