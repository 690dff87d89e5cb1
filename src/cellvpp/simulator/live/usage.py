"""Measures the CPU time and memory of a run's processes from outside."""

from collections.abc import Mapping
from contextlib import suppress

import psutil


class UsageMonitor:
    """CPU time counts from the first sample. A process that has ended keeps its last sample."""

    def __init__(self) -> None:
        self.peak_rss_bytes = 0
        self._initial_cpu_s: dict[tuple[str, int], float] = {}
        self._cpu_s: dict[tuple[str, int], float] = {}

    def sample_processes(self, pids: Mapping[str, int]) -> None:
        """Sample the CPU time of `pids`, by name, and the memory of this process's whole tree."""
        for name, pid in pids.items():
            with suppress(psutil.NoSuchProcess):
                times = psutil.Process(pid).cpu_times()
                self._cpu_s[name, pid] = times.user + times.system
        launcher, private_bytes, shared_bytes = psutil.Process(), 0, 0
        for process in (launcher, *launcher.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                # The processes map the same libraries and model files. Only Linux reports them.
                mapped_bytes = getattr(memory, "shared", 0)
                private_bytes += memory.rss - mapped_bytes
                shared_bytes = max(shared_bytes, mapped_bytes)
        self.peak_rss_bytes = max(self.peak_rss_bytes, private_bytes + shared_bytes)
        self._initial_cpu_s = self._initial_cpu_s or self._cpu_s.copy()

    def sum_cpu_s(self, name_prefix: str) -> float:
        used_s = (
            cpu_s - self._initial_cpu_s.get((name, pid), 0.0)
            for (name, pid), cpu_s in self._cpu_s.items()
            if name.startswith(name_prefix)
        )
        return round(sum(used_s), 2)
