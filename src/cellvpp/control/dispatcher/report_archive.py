"""The dispatcher's report history, which is part of its replicated state.

The newest reports are kept one by one. Older ones are sealed into compressed *chunks* of
consecutive sequences, and chunks into *segments*. A segment is one immutable byte string with a
sorted index of its request identifiers, so it is a snapshot part as it stands.

Retention counts reports and reads no clock, so a wall-clock step cannot erase history.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Final, NamedTuple

import msgspec
import numpy as np
import xxhash
import zstandard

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


class _SegmentContent(msgspec.Struct, frozen=True, array_like=True):
    earliest: datetime
    latest: datetime
    chunks: dict[int, _Chunk]
    # Sorted uint64: the hash of a request_id, with the sequence's offset in the low 13 bits.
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

    def add(self, report: Report) -> None:
        """Store `report`, replacing any report of the same sequence."""
        self._unsealed[report.sequence] = _UnsealedReport(
            report.request_id, report.issued_at, msgspec.json.encode(report)
        )
        if len(self._unsealed) > _MAX_UNSEALED_COUNT:
            self._seal_chunk(min(self._unsealed) // SEQUENCES_PER_CHUNK)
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

    def set_final(self, sequence: int, final_mw: float, range_mw: tuple[float, float]) -> None:
        """Add a report's first final value. An unknown `sequence` is ignored."""
        if (report := self.get(sequence)) and report.final_mw is None:
            self.add(msgspec.structs.replace(report, final_mw=final_mw, final_range_mw=range_mw))

    def get(self, sequence: int) -> Report | None:
        if unsealed := self._unsealed.get(sequence):
            return _REPORT_DECODER.decode(unsealed.report_json)
        report_json = self._decompress_chunk(sequence // SEQUENCES_PER_CHUNK).get(sequence)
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

    def _decompress_chunk(self, chunk_index: int) -> dict[int, bytes]:
        segment = self._segments.get(chunk_index // _CHUNKS_PER_SEGMENT)
        if segment is None or chunk_index not in segment.content.chunks:
            return {}
        encoded = zstandard.decompress(segment.content.chunks[chunk_index].compressed_reports)
        return msgspec.msgpack.decode(encoded, type=dict[int, bytes])

    def _select_unsealed(self, chunk_index: int) -> dict[int, _UnsealedReport]:
        return {
            sequence: unsealed
            for sequence, unsealed in self._unsealed.items()
            if sequence // SEQUENCES_PER_CHUNK == chunk_index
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
        additions = self._select_unsealed(chunk_index)

        timestamps = [unsealed.issued_at for unsealed in additions.values()]
        if previous := chunks.get(chunk_index):
            timestamps += [previous.earliest, previous.latest]
        compressed = zstandard.compress(msgspec.msgpack.encode(self._read_chunk(chunk_index)), 1)
        chunks[chunk_index] = _Chunk(min(timestamps), max(timestamps), memoryview(compressed))

        new_keys = [
            _hash_request_id(unsealed.request_id) + sequence % SEQUENCES_PER_SEGMENT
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
            del self._segments[oldest]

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
                yield segment_index * SEQUENCES_PER_SEGMENT + keys[position] - request_hash
                position += 1

    def _select_chunks(self, query: ListReports) -> list[int]:
        """Return the indices of the chunks that may match `query`, in its order."""
        selected = {sequence // SEQUENCES_PER_CHUNK for sequence in self._unsealed}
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
            position = bisect_left(indices, query.cursor // SEQUENCES_PER_CHUNK)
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
