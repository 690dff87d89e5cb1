"""A real disk, with the faults of a `FaultState` added."""

import errno
import os
import time
from collections import defaultdict
from pathlib import Path

from cellvpp.runtime.wal.file_system import LocalFileSystem
from cellvpp.simulator.fault_state import FaultState


class FaultyFileSystem(LocalFileSystem):
    """With `buffers_unsynced_writes`, writes stay in memory until fsync, so SIGKILL drops them."""

    def __init__(self, buffers_unsynced_writes: bool) -> None:
        super().__init__()
        self.faults = FaultState()
        self._buffers_unsynced_writes = buffers_unsynced_writes
        self._unsynced_writes = defaultdict[Path, list[tuple[int, bytes]]](list)

    def write_file(self, path: Path, offset: int, data: bytes) -> None:
        self._raise_failure("full", errno.ENOSPC, path)
        if self._buffers_unsynced_writes:
            self._unsynced_writes[path].append((offset, data))
        else:
            super().write_file(path, offset, data)

    def sync_file(self, path: Path) -> None:
        self._raise_failure("fsync", errno.EIO, path)
        if delay_s := self.faults.fsync_s:
            time.sleep(delay_s)
        for offset, data in self._unsynced_writes.pop(path, ()):
            super().write_file(path, offset, data)
        super().sync_file(path)

    def _raise_failure(self, failure: str, error_number: int, path: Path) -> None:
        if failure in self.faults.disk_failures:
            raise OSError(error_number, os.strerror(error_number), str(path))
