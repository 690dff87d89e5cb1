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
        self._mapped_share_bytes: dict[int, int] = {}  # by pid, the oldest measurement first

    def sample_processes(self, pids: Mapping[str, int]) -> None:
        """Sample the CPU time of `pids`, by name, and the memory of this process's whole tree."""
        for name, pid in pids.items():
            with suppress(psutil.NoSuchProcess):
                times = psutil.Process(pid).cpu_times()
                self._cpu_s[name, pid] = times.user + times.system
        self.peak_rss_bytes = max(self.peak_rss_bytes, self._measure_memory_bytes())
        self._initial_cpu_s = self._initial_cpu_s or self._cpu_s.copy()

    def _measure_memory_bytes(self) -> int:
        """Count each page of a mapped file once. Only Linux reports those pages.

        A process's share of them takes milliseconds to read, so a call refreshes only the oldest.
        """
        launcher, private_bytes, largest_mapped_bytes = psutil.Process(), 0, 0
        processes = {each.pid: each for each in (launcher, *launcher.children(recursive=True))}
        shares = [item for item in self._mapped_share_bytes.items() if item[0] in processes]
        self._mapped_share_bytes = dict(shares[1:])
        for pid, process in processes.items():
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                memory = process.memory_info()
                mapped_bytes = getattr(memory, "shared", 0)
                private_bytes += memory.rss - mapped_bytes
                largest_mapped_bytes = max(largest_mapped_bytes, mapped_bytes)
                if mapped_bytes and pid not in self._mapped_share_bytes:
                    full = process.memory_full_info()
                    self._mapped_share_bytes[pid] = full.pss - (full.rss - full.shared)
        # The shares omit what unrelated processes have of the same libraries.
        return private_bytes + max(sum(self._mapped_share_bytes.values()), largest_mapped_bytes)

    def sum_cpu_s(self, name_prefix: str) -> float:
        used_s = (
            cpu_s - self._initial_cpu_s.get((name, pid), 0.0)
            for (name, pid), cpu_s in self._cpu_s.items()
            if name.startswith(name_prefix)
        )
        return round(sum(used_s), 2)
