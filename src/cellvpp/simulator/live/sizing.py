"""Chooses process counts for this machine, and refuses a grid that does not fit its memory."""

import math
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import psutil

from cellvpp.errors import InputError
from cellvpp.simulator.scenario import ClusterTable

HOMES_PER_PROCESS: Final = 250_000  # per fleet; a node takes twice as many
MAX_DEFAULT_NODE_COUNT: Final = 12

# A fit to measured resident sets; see `journal/process-counts.md`.
PROCESS_BYTES: Final = 200e6
HOME_BYTES: Final = 650

_CGROUP_ROOT: Final = Path("/sys/fs/cgroup")
_CGROUP_MEMBERSHIP: Final = Path("/proc/self/cgroup")


class Machine(NamedTuple):
    """What this process and its children may use."""

    core_count: int
    memory_bytes: int


class ProcessCounts(NamedTuple):
    nodes: int
    fleets: int


def measure_machine(
    cgroup_root: Path = _CGROUP_ROOT, membership_file: Path = _CGROUP_MEMBERSHIP
) -> Machine:
    """Return the cores and the available memory, within the CPU affinity and the cgroup limits."""
    memory_bytes = psutil.virtual_memory().available
    if sys.platform != "linux":
        return Machine(os.cpu_count() or 1, memory_bytes)
    core_count = len(os.sched_getaffinity(0))
    for group in _list_cgroups(cgroup_root, membership_file):
        match _read_limits(group, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            case [quota_us, period_us]:
                core_count = min(core_count, math.ceil(quota_us / period_us))
        for limit_bytes in _read_limits(group, "memory.max", "memory.limit_in_bytes"):
            memory_bytes = min(memory_bytes, limit_bytes)
    return Machine(core_count, memory_bytes)


def _list_cgroups(root: Path, membership_file: Path) -> Iterator[Path]:
    """Yield the directories of this process's cgroups (version 1 or 2) and of their ancestors."""
    for line in membership_file.read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        path = Path(name.lstrip("/"))
        yield from (root / controllers / group for group in (path, *path.parents))


def _read_limits(group: Path, *names: str) -> list[int]:
    """Return the numbers in the files that exist. "max" and -1 mean no limit and are left out."""
    texts = [(group / name).read_text() for name in names if (group / name).is_file()]
    return [int(word) for text in texts for word in text.split() if word.isdigit()]


def choose_process_counts(
    cluster: ClusterTable, home_count: int, machine: Machine
) -> ProcessCounts:
    """Fill in the counts that `cluster` leaves out. Raise `InputError` if memory is too small."""
    spare_bytes = machine.memory_bytes - HOME_BYTES * home_count
    limit = min(math.ceil(home_count / HOMES_PER_PROCESS), int(spare_bytes / PROCESS_BYTES / 3))
    node_count = min(limit // 2, machine.core_count // 4, MAX_DEFAULT_NODE_COUNT)
    counts = ProcessCounts(
        cluster.nodes or max(node_count, cluster.replicas, cluster.sites),
        cluster.fleets or max(min(limit, machine.core_count // 2), 1),
    )
    check_memory(home_count, 1 + sum(counts), machine)
    return counts


def check_memory(home_count: int, process_count: int, machine: Machine) -> None:
    required_bytes = HOME_BYTES * home_count + PROCESS_BYTES * process_count
    if required_bytes > machine.memory_bytes:
        raise InputError(
            f"{home_count:,} homes in {process_count} processes need about "
            f"{required_bytes / 2**30:,.1f} GiB of memory, but {machine.memory_bytes / 2**30:,.1f} "
            "GiB is available; choose a smaller grid or fewer nodes"
        )
