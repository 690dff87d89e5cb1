"""Append-only files of timestamped audit records.

A process's records are in segments `NAME.INDEX.records`. A segment starts with `_MAGIC` and holds
one frame `[time_s, record]` per record. Each start of the process opens a new segment, so a torn
frame can only be a segment's last.
"""

import logging
import os
import re
import threading
from collections.abc import Iterator, Sequence
from contextlib import suppress
from io import FileIO
from pathlib import Path
from typing import Any, Final

from cellvpp.codec import create_decoder
from cellvpp.errors import InputError, ProtocolError
from cellvpp.runtime.audit_clock import AuditClock
from cellvpp.runtime.transport.framing import HEADER, decode_payload, encode_frames

SEGMENT_BYTES: Final = 32 << 20
MAX_RECORD_BYTES: Final = 1 << 30  # per process
SYNC_INTERVAL_S: Final = 5.0

_MAGIC: Final = b"cellvpp records 1\n"
_SEGMENT_NAME: Final = re.compile(r"(.+)\.[0-9]+\.records")

_logger = logging.getLogger(__name__)


def _get_process_name(path: Path) -> str | None:
    """Return None for a file that is not a segment, such as an operator's copy of one."""
    match = _SEGMENT_NAME.fullmatch(path.name)
    return match[1] if match else None


def _get_segment_index(path: Path) -> int:
    return int(path.name.rsplit(".", 2)[1])


def _list_segments(directory: Path, name: str) -> list[Path]:
    paths = (path for path in directory.glob("*.records") if _get_process_name(path) == name)
    return sorted(paths, key=_get_segment_index)


def list_record_names(directory: Path) -> list[str]:
    """Return the names of the processes that have records in `directory`."""
    return sorted(set(filter(None, map(_get_process_name, directory.glob("*.records")))))


def _start_sync(segment: FileIO) -> threading.Thread:
    """Sync `segment` on a new thread. The caller may close it meanwhile."""
    duplicate = FileIO(os.dup(segment.fileno()), "w")

    def sync_duplicate() -> None:
        try:
            with duplicate:
                os.fsync(duplicate)
        except OSError as error:
            _logger.error("audit records not synced", extra={"reason": repr(error)})

    thread = threading.Thread(target=sync_duplicate, daemon=True)
    thread.start()
    return thread


class RecordWriter:
    """Appends one process's records, and deletes its oldest segments beyond `max_bytes`.

    Records reach the kernel before `append` returns, so they survive SIGKILL. A thread syncs them
    about every `SYNC_INTERVAL_S`, which bounds what a power loss drops.
    """

    def __init__(
        self,
        directory: Path,
        name: str,
        segment_bytes: int = SEGMENT_BYTES,
        max_bytes: int = MAX_RECORD_BYTES,
    ) -> None:
        self.clock = AuditClock(directory)
        self._directory = directory
        self._name = name
        self._segment_bytes = segment_bytes
        self._max_bytes = max_bytes
        self._segment: FileIO | None = None
        self._sync_thread = threading.Thread()
        self._next_sync_s = self.clock.read_s() + SYNC_INTERVAL_S

    def append(self, records: Sequence[object], time_s: float | None = None) -> None:
        """Write `records`, by default with the present time. A disk error is only logged."""
        time_s = self.clock.read_s() if time_s is None else time_s
        frames = encode_frames((time_s, record) for record in records)
        try:
            self._segment = self._segment or self._open_segment()
            if self._segment.write(frames) != len(frames):
                raise OSError(f"short write to {self._segment.name}")
            is_full = self._segment.tell() >= self._segment_bytes
            if is_full or (time_s >= self._next_sync_s and not self._sync_thread.is_alive()):
                self._next_sync_s = time_s + SYNC_INTERVAL_S
                self._sync_thread = _start_sync(self._segment)
            if is_full:
                self.close()
        except OSError as error:
            _logger.error("audit records lost", extra={"reason": repr(error)})
            with suppress(OSError):
                self.close()

    def close(self) -> None:
        segment, self._segment = self._segment, None
        if segment is not None:
            segment.close()

    def _open_segment(self) -> FileIO:
        paths = _list_segments(self._directory, self._name)
        index = _get_segment_index(paths[-1]) + 1 if paths else 0
        total_bytes = self._segment_bytes
        for path in reversed(paths):
            size_bytes = path.stat().st_size
            total_bytes += size_bytes
            if total_bytes > self._max_bytes or size_bytes <= len(_MAGIC):
                path.unlink()
        self._segment = FileIO(self._directory / f"{self._name}.{index:06}.records", "xb")
        self._segment.write(_MAGIC)
        return self._segment


class RecordReader:
    """Reads one process's records, also while that process appends to them."""

    def __init__(self, directory: Path, name: str, record_type: Any) -> None:
        self._directory = directory
        self._name = name
        self._decoder = create_decoder(tuple[float, record_type])
        self._segment_index = -1
        self._offset = 0

    def read_new(self) -> Iterator[tuple[float, Any]]:
        """Yield `(time_s, record)` for each complete record that no earlier call has yielded."""
        for path in _list_segments(self._directory, self._name):
            index = _get_segment_index(path)
            if index > self._segment_index:
                self._segment_index, self._offset = index, len(_MAGIC)
            if index == self._segment_index:
                yield from self._read_segment(path)

    def _read_segment(self, path: Path) -> Iterator[tuple[float, Any]]:
        with path.open("rb") as segment:
            if not _MAGIC.startswith(segment.read(len(_MAGIC)).rstrip(b"\0")):
                raise InputError(f"{path} is not a record file of format version 1")
            segment.seek(self._offset)
            while len(header := segment.read(HEADER.size)) == HEADER.size:
                (length,) = HEADER.unpack(header)
                if length == 0 or len(payload := segment.read(length)) < length:
                    return
                try:
                    record = decode_payload(self._decoder, payload)
                except ProtocolError as error:
                    if not any(payload[-1:] + segment.read()):
                        return  # a power loss left the unsynced tail as zeros
                    raise InputError(f"{path}, byte {self._offset}: {error}") from error
                self._offset = segment.tell()
                yield record
