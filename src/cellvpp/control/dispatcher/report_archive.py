"""One resource's report history, which is part of the dispatcher's replicated state.

The newest reports are kept one by one. Older ones are sealed into compressed *chunks* of
consecutive reports, and chunks into *segments*. A segment is two blobs: its content, and a
summary by which a sequence, a time or a request identifier is found without the content. Only the
summaries and the newest segment's content stay in memory.

Other resources use the sequences in between, so each chunk lists its own. Retention counts reports
and reads no clock, so a wall-clock step cannot erase history.
"""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from datetime import datetime
from operator import attrgetter
from typing import Final

import msgspec
import numpy as np
import xxhash
import zstandard

from cellvpp.consensus.blobs import Blob, Part, create_blob, read_part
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


class _Summary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    earliest: datetime
    latest: datetime
    last_sequence: int
    chunk_indices: memoryview  # sorted uint64
    first_sequences: memoryview  # uint64, of each chunk
    sequence_steps: memoryview  # compressed uint64: the differences of all sequences, from 0
    request_hashes: memoryview  # sorted uint32: the high half of each key in `request_index`


class _Header(msgspec.Struct, frozen=True, array_like=True):
    """0.6.0 and earlier stored only `unsealed`, and no summaries."""

    unsealed: dict[int, _UnsealedReport]


_REPORT_DECODER: Final = msgspec.json.Decoder(Report)
_CONTENT_DECODER: Final = msgspec.msgpack.Decoder(_SegmentContent)
_SUMMARY_DECODER: Final = msgspec.msgpack.Decoder(_Summary)
_HEADER_DECODER: Final = msgspec.msgpack.Decoder(_Header | dict[int, _UnsealedReport])


class _Segment:
    """Up to `_CHUNKS_PER_SEGMENT` chunks, whose indices have the quotient `number`."""

    def __init__(self, summary_blob: Blob, content_blob: Blob) -> None:
        self.summary_blob, self.content_blob = summary_blob, content_blob
        self.summary = summary = _SUMMARY_DECODER.decode(summary_blob.read_content())
        self.request_hashes: Sequence[int] = summary.request_hashes.cast("I")
        self.first_sequence: int = summary.first_sequences.cast("Q")[0]
        self.number: int = summary.chunk_indices.cast("Q")[0] // _CHUNKS_PER_SEGMENT

    def read_content(self) -> _SegmentContent:
        """This reads the disk, unless the segment is the newest."""
        return _CONTENT_DECODER.decode(self.content_blob.read_content())

    def locate_chunk(self, sequence: int) -> int:
        position = bisect_right(self.summary.first_sequences.cast("Q"), sequence)
        chunk_index: int = self.summary.chunk_indices.cast("Q")[max(position - 1, 0)]
        return chunk_index

    def has_sequence(self, sequence: int) -> bool:
        if sequence > self.summary.last_sequence:
            return False
        steps = np.frombuffer(zstandard.decompress(self.summary.sequence_steps), np.uint64)
        return sequence in steps.cumsum()


def _create_segment(encoded_content: bytes, is_newest: bool) -> _Segment:
    content = _CONTENT_DECODER.decode(encoded_content)
    indices = sorted(content.chunks)
    lists = [np.asarray(content.chunks[each].list_sequences(each), np.uint64) for each in indices]
    steps = np.diff(np.concatenate(lists), prepend=np.uint64(0))
    hashes = np.frombuffer(content.request_index, np.uint64) >> np.uint64(32)
    summary = _Summary(
        earliest=content.earliest,
        latest=content.latest,
        last_sequence=int(lists[-1][-1]),
        chunk_indices=memoryview(array("Q", indices).tobytes()),
        first_sequences=memoryview(array("Q", [each[0] for each in lists]).tobytes()),
        sequence_steps=memoryview(zstandard.compress(steps.tobytes(), 1)),
        request_hashes=memoryview(hashes.astype(np.uint32).tobytes()),
    )
    summary_blob = create_blob(msgspec.msgpack.encode(summary), is_resident=True)
    return _Segment(summary_blob, create_blob(encoded_content, is_resident=is_newest))


def _decompress_chunk(chunk: _Chunk | None) -> dict[int, bytes]:
    if chunk is None:
        return {}
    encoded = zstandard.decompress(chunk.compressed_reports)
    return msgspec.msgpack.decode(encoded, type=dict[int, bytes])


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
        self._segments: list[_Segment] = []  # oldest first

    def __contains__(self, sequence: int) -> bool:
        """Also true for a sequence that a chunk of 0.5.0 or earlier has skipped."""
        if sequence in self._unsealed:
            return True
        return bool(self._segments) and self._locate_segment(sequence).has_sequence(sequence)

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
        if not self._segments or sequence > self._segments[-1].summary.last_sequence:
            return None
        segment = self._locate_segment(sequence)
        chunk = segment.read_content().chunks[segment.locate_chunk(sequence)]
        report_json = _decompress_chunk(chunk).get(sequence)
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

    def create_snapshot(self) -> list[Part]:
        """Return the unsealed reports, then each segment's summary and content."""
        blobs = (blob for each in self._segments for blob in (each.summary_blob, each.content_blob))
        return [msgspec.msgpack.encode(_Header(self._unsealed)), *blobs]

    def restore_snapshot(self, parts: Sequence[Part]) -> None:
        header, last = _HEADER_DECODER.decode(read_part(parts[0])), len(parts) - 1
        if isinstance(header, _Header):
            self._unsealed = header.unsealed
            self._segments = [
                _Segment(
                    create_blob(parts[index - 1], is_resident=True),
                    create_blob(parts[index], is_resident=index == last),
                )
                for index in range(2, len(parts), 2)
            ]
        else:
            self._unsealed = header
            self._segments = [
                _create_segment(read_part(parts[index]), index == last)
                for index in range(1, len(parts))
            ]

    def _locate_segment(self, sequence: int) -> _Segment:
        position = bisect_right(self._segments, sequence, key=attrgetter("first_sequence"))
        return self._segments[max(position - 1, 0)]

    def _locate_chunk(self, sequence: int) -> int:
        """Return the index of the chunk for `sequence`, which may be the next one to be sealed."""
        if not self._segments:
            return 0
        if sequence > (newest := self._segments[-1]).summary.last_sequence:
            return newest.locate_chunk(sequence) + 1
        return self._locate_segment(sequence).locate_chunk(sequence)

    def _select_unsealed(self, chunk_index: int) -> dict[int, _UnsealedReport]:
        return {
            sequence: unsealed
            for sequence, unsealed in self._unsealed.items()
            if self._locate_chunk(sequence) == chunk_index
        }

    def _seal_chunk(self, chunk_index: int) -> None:
        """Move the chunk's unsealed reports into its segment, which is encoded anew."""
        segments, number = self._segments, chunk_index // _CHUNKS_PER_SEGMENT
        position = bisect_left(segments, number, key=attrgetter("number"))
        old = segments[position].read_content() if position < len(segments) else None
        chunks = dict(old.chunks) if old else {}
        additions = dict(sorted(self._select_unsealed(chunk_index).items())[:SEQUENCES_PER_CHUNK])

        timestamps = [unsealed.issued_at for unsealed in additions.values()]
        if previous := chunks.get(chunk_index):
            timestamps += [previous.earliest, previous.latest]
        reports = _decompress_chunk(previous)
        reports |= {sequence: unsealed.report_json for sequence, unsealed in additions.items()}
        compressed = memoryview(zstandard.compress(msgspec.msgpack.encode(reports), 1))
        sequences = array("Q", sorted(reports))
        chunks[chunk_index] = _Chunk(
            min(timestamps), max(timestamps), compressed, memoryview(sequences.tobytes())
        )

        offset = chunk_index % _CHUNKS_PER_SEGMENT * SEQUENCES_PER_CHUNK
        new_keys = [
            _hash_request_id(unsealed.request_id) + offset + sequence % SEQUENCES_PER_CHUNK
            for sequence, unsealed in additions.items()
        ]
        old_keys = np.frombuffer(old.request_index if old else b"", np.uint64)
        keys = np.sort(np.append(old_keys, np.array(new_keys, np.uint64)))
        content = _SegmentContent(
            earliest=min(chunk.earliest for chunk in chunks.values()),
            latest=max(chunk.latest for chunk in chunks.values()),
            chunks=chunks,
            request_index=keys[np.append(True, keys[1:] != keys[:-1])].view(np.uint8).data,
        )
        if segments and not old:
            full_content = create_blob(segments[-1].content_blob.read_content(), is_resident=False)
            segments[-1] = _Segment(segments[-1].summary_blob, full_content)
        is_newest = position >= len(segments) - 1
        segments[position : position + 1] = [
            _create_segment(msgspec.msgpack.encode(content), is_newest)
        ]
        for sequence in additions:
            del self._unsealed[sequence]

    def _evict_oldest_segment(self) -> None:
        if sum(len(each.request_hashes) for each in self._segments[1:]) >= self._retained_count:
            del self._segments[0]

    def _iterate_candidate_sequences(self, request_id: str) -> Iterator[int]:
        """Yield the sequences whose request identifier equals `request_id` or shares its hash."""
        for sequence, unsealed in self._unsealed.items():
            if unsealed.request_id == request_id:
                yield sequence
        request_hash = _hash_request_id(request_id)
        high_half = request_hash >> 32
        for segment in self._segments:
            hashes = segment.request_hashes
            if hashes[bisect_left(hashes, high_half, 0, len(hashes) - 1)] != high_half:
                continue
            content = segment.read_content()
            keys = content.request_index.cast("Q")
            position = bisect_left(keys, request_hash)
            while position < len(keys) and keys[position] - request_hash < SEQUENCES_PER_SEGMENT:
                offset = segment.number * SEQUENCES_PER_SEGMENT + keys[position] - request_hash
                chunk_index, remainder = divmod(offset, SEQUENCES_PER_CHUNK)
                sequences = content.chunks[chunk_index].list_sequences(chunk_index)
                yield from (each for each in sequences if each % SEQUENCES_PER_CHUNK == remainder)
                position += 1

    def _iterate_chunks(self, query: ListReports) -> Iterator[dict[int, bytes]]:
        """Yield the JSON by sequence, sealed or not, of each chunk that may match `query`."""
        if query.request_id is not None:
            if report := self.find(query.request_id):
                yield {report.sequence: msgspec.json.encode(report)}
            return
        unsealed: dict[int, dict[int, bytes]] = {}  # by chunk index
        for sequence, each in self._unsealed.items():
            unsealed.setdefault(self._locate_chunk(sequence), {})[sequence] = each.report_json
        first = None if query.cursor is None else self._locate_chunk(query.cursor)

        def order_indices(indices: set[int], divisor: int) -> list[int]:
            if first is not None:
                sign = -1 if query.descending else 1
                indices = {index for index in indices if sign * (index - first // divisor) >= 0}
            return sorted(indices, reverse=query.descending)

        segments = {each.number: each for each in self._segments}
        numbers = {index // _CHUNKS_PER_SEGMENT for index in unsealed} | {
            number
            for number, each in segments.items()
            if _overlaps_period(query, each.summary.earliest, each.summary.latest)
        }
        for number in order_indices(numbers, _CHUNKS_PER_SEGMENT):
            chunks = segments[number].read_content().chunks if number in segments else {}
            indices = {index for index in unsealed if index // _CHUNKS_PER_SEGMENT == number} | {
                index
                for index, chunk in chunks.items()
                if _overlaps_period(query, chunk.earliest, chunk.latest)
            }
            for index in order_indices(indices, 1):
                yield _decompress_chunk(chunks.get(index)) | unsealed.get(index, {})

    def _iterate_after_cursor(self, query: ListReports) -> Iterator[bytes]:
        direction = -1 if query.descending else 1
        for reports in self._iterate_chunks(query):
            for sequence in sorted(reports, reverse=query.descending):
                if query.cursor is None or direction * (sequence - query.cursor) > 0:
                    yield reports[sequence]
