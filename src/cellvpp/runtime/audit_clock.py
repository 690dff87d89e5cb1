"""The clock that dates audit records."""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from cellvpp.runtime.clock import read_monotonic_s


def _read_boot_id() -> str:
    if sys.platform == "linux":
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    command = ["/usr/sbin/sysctl", "-n", "kern.bootsessionuuid"]
    return subprocess.check_output(command, text=True).strip()


def _store_offset(path: Path) -> None:
    """Create `path` with the wall clock's offset. Of several concurrent callers, one succeeds."""
    with tempfile.NamedTemporaryFile("w", dir=path.parent) as draft, suppress(FileExistsError):
        print(time.time() - read_monotonic_s(), file=draft, flush=True)
        os.fsync(draft.fileno())
        os.link(draft.name, path)


class AuditClock:
    """Unix time that never steps: the monotonic clock plus one offset per boot of the host.

    The first process to use `directory` after a boot stores the offset there. Processes on one
    host therefore agree exactly, and hosts agree as well as their wall clocks did at that moment.
    """

    def __init__(self, directory: Path) -> None:
        directory.mkdir(0o700, parents=True, exist_ok=True)  # records hold reports and homes' data
        path = directory / f"{_read_boot_id()}.offset"
        if not path.exists():
            _store_offset(path)
        self.offset_s = float(path.read_text())

    def read_s(self) -> float:
        return read_monotonic_s() + self.offset_s
