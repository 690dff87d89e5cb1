"""One resource's report history, which is part of the dispatcher's replicated state.

The newest reports are kept one by one. Older ones are sealed into compressed *chunks* of
consecutive reports, and chunks into *segments*. A segment is one immutable byte string with a
sorted index of its request identifiers, so it is a snapshot part as it stands.

Other resources use the sequences in between, so each chunk lists its own. Retention counts reports
and reads no clock, so a wall-clock step cannot erase history.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Final, NamedTuple

import msgspec
import numpy as np
import xxhash
import zstandard

from cellvpp.protocol.entries import Finalised
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import Report, ReportPage

RETAINED_REPORT_COUNT: Final = 648_000  # 30 days at one dispatch every 4 s
SEQUENCES_PER_CHUNK: Final = 128
SEQUENCES_PER_SEGMENT: Final = 8192
MAX_PAGE_BYTES: Final = 200_000  # ends a page early, so that it takes the head about 2 ms

_CHUNKS_PER_SEGMENT: Final = SEQUENCES_PER_SEGMENT // SEQUENCES_PER_CHUNK
_MAX_UNSEALED_COUNT: Final = SEQUENCES_PER_CHUNK + 32


class _UnsealedReport(msgspec.Struct, frozen=True, array_like=True):
    request_id: str
    issued_at: datetime
    report_json: bytes


class _Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    earliest: datetime
    latest: datetime
    compressed_reports: memoryview  # a map from sequence to report JSON
    sequences: memoryview | None = None  # sorted uint64; 0.5.0 and earlier stored none

    def list_sequences(self, chunk_index: int) -> Sequence[int]:
        """A chunk without `sequences` may have any whose quotient is its index."""
        if self.sequences is not None:
            return self.sequences.cast("Q")
        return range(chunk_index * SEQUENCES_PER_CHUNK, (chunk_index + 1) * SEQUENCES_PER_CHUNK)


class _SegmentContent(msgspec.Struct, frozen=True, array_like=True):
    earliest: datetime
    latest: datetime
    chunks: dict[int, _Chunk]
    # Sorted uint64: the hash of a request_id, with the chunk's offset in the segment and the
    # sequence modulo `SEQUENCES_PER_CHUNK` in the low 13 bits.
    request_index: memoryview


class _Segment(NamedTuple):
    """An encoded `_SegmentContent`, and views of it that share its memory."""

    encoded: bytes
    content: _SegmentContent
    request_index: Sequence[int]


_REPORT_DECODER: Final = msgspec.json.Decoder(Report)


def _decode_segment(encoded: bytes) -> _Segment:
    content = msgspec.msgpack.decode(encoded, type=_SegmentContent)
    return _Segment(encoded, content, content.request_index.cast("Q"))


def _hash_request_id(request_id: str) -> int:
    return xxhash.xxh3_64_intdigest(request_id.encode()) & -SEQUENCES_PER_SEGMENT


def _overlaps_period(query: ListReports, earliest: datetime, latest: datetime) -> bool:
    return (query.since is None or latest >= query.since) and (
        query.until is None or earliest < query.until
    )


class ReportArchive:
    """At least the newest `retained_count` reports, by sequence and by request identifier."""

    def __init__(self, retained_count: int = RETAINED_REPORT_COUNT) -> None:
        self._retained_count = retained_count
        self._unsealed: dict[int, _UnsealedReport] = {}  # takes precedence over the segments
        self._segments: dict[int, _Segment] = {}
        # Of all chunks, in order. The last sequence is 1 lower than `_sealed_end`.
        self._chunk_indices: list[int] = []
        self._first_sequences: list[int] = []
        self._sealed_end = 0

    def __contains__(self, sequence: int) -> bool:
        """Also true for a sequence that a chunk of 0.5.0 or earlier has skipped."""
        if sequence in self._unsealed:
            return True
        if (chunk := self._get_chunk(chunk_index := self._locate_chunk(sequence))) is None:
            return False
        sequences = chunk.list_sequences(chunk_index)
        return sequences[bisect_left(sequences, sequence, hi=len(sequences) - 1)] == sequence

    def add(self, report: Report) -> None:
        """Store `report`, replacing any report of the same sequence."""
        self._unsealed[report.sequence] = _UnsealedReport(
            report.request_id, report.issued_at, msgspec.json.encode(report)
        )
        if len(self._unsealed) > _MAX_UNSEALED_COUNT:
            self._seal_chunk(self._locate_chunk(min(self._unsealed)))
            self._evict_oldest_segment()

    def set_metered(
        self,
        sequence: int,
        metered_mw: float,
        metered_net_export_mw: float | None,
        home_fraction: float | None = None,
    ) -> None:
        """Add the metered power to a report. An unknown `sequence` is ignored."""
        if report := self.get(sequence):
            self.add(
                msgspec.structs.replace(
                    report,
                    metered_mw=metered_mw,
                    metered_net_export_mw=metered_net_export_mw,
                    metered_home_fraction=home_fraction,
                )
            )

    def set_final(self, entry: Finalised) -> None:
        """Add a report's first final value. An unknown sequence is ignored."""
        if (report := self.get(entry.sequence)) and report.final_mw is None:
            ends = {"final_range_mw": entry.range_mw, "final_end_mw": entry.end_mw}
            self.add(msgspec.structs.replace(report, final_mw=entry.final_mw, **ends))

    def get(self, sequence: int) -> Report | None:
        if unsealed := self._unsealed.get(sequence):
            return _REPORT_DECODER.decode(unsealed.report_json)
        report_json = self._decompress_chunk(self._locate_chunk(sequence)).get(sequence)
        return _REPORT_DECODER.decode(report_json) if report_json else None

    def find(self, request_id: str) -> Report | None:
        for sequence in self._iterate_candidate_sequences(request_id):
            report = self.get(sequence)
            if report and report.request_id == request_id:
                return report
        return None

    def list_page(self, query: ListReports) -> ReportPage:
        """Return the reports after `query.cursor` with `since <= issued_at < until`."""
        reports: list[Report] = []
        page_bytes = 0
        for report_json in self._iterate_after_cursor(query):
            report = _REPORT_DECODER.decode(report_json)
            if not _overlaps_period(query, report.issued_at, report.issued_at):
                continue
            if reports and (len(reports) >= query.limit or page_bytes >= MAX_PAGE_BYTES):
                return ReportPage(dispatches=reports, next_cursor=reports[-1].sequence)
            reports.append(report)
            page_bytes += len(report_json)
        return ReportPage(dispatches=reports, next_cursor=None)

    def create_snapshot(self) -> list[bytes]:
        """Return the unsealed reports, then the segments. No segment is copied."""
        segments = (self._segments[index].encoded for index in sorted(self._segments))
        return [msgspec.msgpack.encode(self._unsealed), *segments]

    def restore_snapshot(self, parts: Sequence[bytes]) -> None:
        self._unsealed = msgspec.msgpack.decode(parts[0], type=dict[int, _UnsealedReport])
        self._segments = {
            min(segment.content.chunks) // _CHUNKS_PER_SEGMENT: segment
            for segment in map(_decode_segment, parts[1:])
        }
        self._chunk_indices, self._first_sequences, self._sealed_end = [], [], 0
        for _, segment in sorted(self._segments.items()):
            for chunk_index, chunk in sorted(segment.content.chunks.items()):
                self._index_chunk(chunk_index, chunk.list_sequences(chunk_index))

    def _index_chunk(self, chunk_index: int, sequences: Sequence[int]) -> None:
        position = bisect_left(self._chunk_indices, chunk_index)
        self._chunk_indices[position : position + 1] = [chunk_index]
        self._first_sequences[position : position + 1] = [sequences[0]]
        self._sealed_end = max(self._sealed_end, sequences[-1] + 1)

    def _locate_chunk(self, sequence: int) -> int:
        """Return the index of the chunk for `sequence`, which may be the next one to be sealed."""
        if sequence >= self._sealed_end:
            return self._chunk_indices[-1] + 1 if self._chunk_indices else 0
        return self._chunk_indices[max(bisect_right(self._first_sequences, sequence) - 1, 0)]

    def _get_chunk(self, chunk_index: int) -> _Chunk | None:
        segment = self._segments.get(chunk_index // _CHUNKS_PER_SEGMENT)
        return segment.content.chunks.get(chunk_index) if segment else None

    def _decompress_chunk(self, chunk_index: int) -> dict[int, bytes]:
        if (chunk := self._get_chunk(chunk_index)) is None:
            return {}
        encoded = zstandard.decompress(chunk.compressed_reports)
        return msgspec.msgpack.decode(encoded, type=dict[int, bytes])

    def _select_unsealed(self, chunk_index: int) -> dict[int, _UnsealedReport]:
        return {
            sequence: unsealed
            for sequence, unsealed in self._unsealed.items()
            if self._locate_chunk(sequence) == chunk_index
        }

    def _read_chunk(self, chunk_index: int) -> dict[int, bytes]:
        """Return the JSON of the chunk's reports, sealed or not, by sequence."""
        reports = self._decompress_chunk(chunk_index)
        for sequence, unsealed in self._select_unsealed(chunk_index).items():
            reports[sequence] = unsealed.report_json
        return reports

    def _seal_chunk(self, chunk_index: int) -> None:
        """Move the chunk's unsealed reports into its segment, which is encoded anew."""
        segment_index = chunk_index // _CHUNKS_PER_SEGMENT
        segment = self._segments.get(segment_index)
        chunks = dict(segment.content.chunks) if segment else {}
        additions = dict(sorted(self._select_unsealed(chunk_index).items())[:SEQUENCES_PER_CHUNK])

        timestamps = [unsealed.issued_at for unsealed in additions.values()]
        if previous := chunks.get(chunk_index):
            timestamps += [previous.earliest, previous.latest]
        reports = self._decompress_chunk(chunk_index)
        reports |= {sequence: unsealed.report_json for sequence, unsealed in additions.items()}
        compressed = memoryview(zstandard.compress(msgspec.msgpack.encode(reports), 1))
        sequences = array("Q", sorted(reports))
        chunks[chunk_index] = _Chunk(
            min(timestamps), max(timestamps), compressed, memoryview(sequences.tobytes())
        )
        self._index_chunk(chunk_index, sequences)

        offset = chunk_index % _CHUNKS_PER_SEGMENT * SEQUENCES_PER_CHUNK
        new_keys = [
            _hash_request_id(unsealed.request_id) + offset + sequence % SEQUENCES_PER_CHUNK
            for sequence, unsealed in additions.items()
        ]
        old_keys = np.asarray(segment.request_index if segment else [], np.uint64)
        keys = np.sort(np.append(old_keys, np.array(new_keys, np.uint64)))
        content = _SegmentContent(
            earliest=min(chunk.earliest for chunk in chunks.values()),
            latest=max(chunk.latest for chunk in chunks.values()),
            chunks=chunks,
            request_index=keys[np.append(True, keys[1:] != keys[:-1])].view(np.uint8).data,
        )
        self._segments[segment_index] = _decode_segment(msgspec.msgpack.encode(content))
        for sequence in additions:
            del self._unsealed[sequence]

    def _evict_oldest_segment(self) -> None:
        oldest, *newer = sorted(self._segments)
        if sum(len(self._segments[index].request_index) for index in newer) >= self._retained_count:
            chunk_count = len(self._segments.pop(oldest).content.chunks)
            del self._chunk_indices[:chunk_count], self._first_sequences[:chunk_count]

    def _iterate_candidate_sequences(self, request_id: str) -> Iterator[int]:
        """Yield the sequences whose request identifier equals `request_id` or shares its hash."""
        for sequence, unsealed in self._unsealed.items():
            if unsealed.request_id == request_id:
                yield sequence
        request_hash = _hash_request_id(request_id)
        for segment_index, segment in self._segments.items():
            keys = segment.request_index
            position = bisect_left(keys, request_hash)
            while position < len(keys) and keys[position] - request_hash < SEQUENCES_PER_SEGMENT:
                offset = segment_index * SEQUENCES_PER_SEGMENT + keys[position] - request_hash
                chunk_index, remainder = divmod(offset, SEQUENCES_PER_CHUNK)
                sequences = segment.content.chunks[chunk_index].list_sequences(chunk_index)
                yield from (each for each in sequences if each % SEQUENCES_PER_CHUNK == remainder)
                position += 1

    def _select_chunks(self, query: ListReports) -> list[int]:
        """Return the indices of the chunks that may match `query`, in its order."""
        selected = set(map(self._locate_chunk, self._unsealed))
        for _, content, _ in self._segments.values():
            if _overlaps_period(query, content.latest, content.earliest):  # wholly in the period
                selected.update(content.chunks)
            elif _overlaps_period(query, content.earliest, content.latest):
                selected.update(
                    chunk_index
                    for chunk_index, chunk in content.chunks.items()
                    if _overlaps_period(query, chunk.earliest, chunk.latest)
                )
        indices = sorted(selected)
        if query.cursor is not None:
            position = bisect_left(indices, self._locate_chunk(query.cursor))
            indices = indices[: position + 1] if query.descending else indices[position:]
        return indices[::-1] if query.descending else indices

    def _iterate_chunks(self, query: ListReports) -> Iterator[dict[int, bytes]]:
        if query.request_id is None:
            yield from map(self._read_chunk, self._select_chunks(query))
        elif report := self.find(query.request_id):
            yield {report.sequence: msgspec.json.encode(report)}

    def _iterate_after_cursor(self, query: ListReports) -> Iterator[bytes]:
        direction = -1 if query.descending else 1
        for reports in self._iterate_chunks(query):
            for sequence in sorted(reports, reverse=query.descending):
                if query.cursor is None or direction * (sequence - query.cursor) > 0:
                    yield reports[sequence]
