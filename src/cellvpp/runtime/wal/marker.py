"""A record in shared memory by which a restarted process proves that its log is not old.

It survives the process but not the machine. The record holds the time of its own write, so a copy
is void: the kernel gives the copy a later change time, which no tool can set back.
"""

import fcntl
import logging
import os
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

SHARED_MEMORY_DIRECTORY: Final = Path("/dev/shm")

_FORMAT: Final = struct.Struct("<4Q")
_CHECKSUM_MODULUS: Final = 1 << 64
_MAX_WRITE_DELAY_NS: Final = 20_000_000  # twice the resolution of a file's change time

_logger = logging.getLogger(__name__)


class _Record(NamedTuple):
    incarnation: int
    first_segment: int
    checksum: int  # the sum of the checksums of all synced frames, from `first_segment` on
    written_ns: int  # on the wall clock


class LogMarker:
    """Its log store reports every frame. A missing, corrupt or foreign one changes the sum."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._checksums: dict[int, int] = {}  # sums by segment
        self._last_checksum = 0
        self._first_segment = 0
        self._incarnation: int | None = None

    def add_frame(self, segment: int, checksum: int) -> None:
        """Count a replayed frame, or a new one between its fsync and its acknowledgement."""
        self._checksums[segment] = self._checksums.get(segment, 0) + checksum
        self._last_checksum = checksum
        self._store_record()

    def remove_segment(self, segment: int) -> None:
        """Call this before the oldest segment is deleted or reused."""
        self._checksums.pop(segment, None)
        self._first_segment = segment + 1
        self._store_record()

    def choose_incarnation(self, boot_id: int) -> int:
        """Return the previous incarnation if the recovered log is complete, and else `boot_id`."""
        record = _read_record(self._file)
        incarnation = record.incarnation if record and self._matches_log(record) else boot_id
        self._incarnation = incarnation
        self._store_record()
        return incarnation

    def clear_record(self) -> None:
        self._incarnation = None
        self._file.truncate(0)

    def _matches_log(self, record: _Record) -> bool:
        """The previous process may have written one more frame, which it did not acknowledge."""
        checksum = sum(
            value for segment, value in self._checksums.items() if segment >= record.first_segment
        )
        return (checksum - record.checksum) % _CHECKSUM_MODULUS in (0, self._last_checksum)

    def _store_record(self) -> None:
        if self._incarnation is not None:
            checksum = sum(self._checksums.values()) % _CHECKSUM_MODULUS
            record = _Record(self._incarnation, self._first_segment, checksum, time.time_ns())
            self._file.seek(0)
            try:
                self._file.write(_FORMAT.pack(*record))
            except OSError as error:
                self.clear_record()  # an outdated record would match an old copy of the log
                _logger.warning("no log marker", extra={"reason": repr(error)})


def _read_record(file: BinaryIO) -> _Record | None:
    file.seek(0)
    content = file.read(_FORMAT.size)
    return _Record(*_FORMAT.unpack(content)) if len(content) == _FORMAT.size else None


@contextmanager
def open_marker(path: Path) -> Iterator[LogMarker | None]:
    """Yield None unless this process can have the file at `path` to itself."""

    def open_descriptor(name: str, flags: int) -> int:
        return os.open(name, flags | os.O_CREAT | os.O_NOFOLLOW, 0o600)

    with ExitStack() as stack:
        try:
            file = stack.enter_context(open(path, "r+b", buffering=0, opener=open_descriptor))
            status = os.fstat(file.fileno())
            if status.st_uid != os.geteuid() or status.st_nlink != 1:
                raise PermissionError(f"{path} has another owner or another hard link")
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            marker, record = LogMarker(file), _read_record(file)
            if record and abs(status.st_ctime_ns - record.written_ns) > _MAX_WRITE_DELAY_NS:
                marker.clear_record()
        except OSError as error:
            _logger.warning("no log marker", extra={"reason": repr(error)})
            marker = None
        yield marker
