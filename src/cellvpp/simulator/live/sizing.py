"""Chooses process counts for this machine, and refuses a grid that does not fit its memory."""

import math
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import psutil

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.node_counts import count_required_nodes, estimate_node_cores
from cellvpp.deployment.settings import ClusterTable
from cellvpp.errors import InputError
from cellvpp.simulator.field_settings import FieldModelName

HOMES_PER_PROCESS: Final = 250_000  # per fleet; a node takes twice as many
MAX_DEFAULT_NODE_COUNT: Final = 12  # for latency alone
# Busy processes share cores equally. One fleet beside three nodes would get too little for physics.
MIN_FLEET_COUNT: Final = 2

# Fits to measured peaks through a failover; see `journal/process-counts.md`.
PROCESS_BYTES: Final = 250e6  # a node with its history writer
HOME_BYTES: Final = {"ideal": 1800, "realistic": 2300}
THREE_PHASE_HOME_BYTES: Final = 1050  # in addition
HOME_CORES: Final = {"ideal": 0.4e-6, "realistic": 0.66e-6}
THREE_PHASE_HOME_CORES: Final = 0.7e-6  # in addition
_NODE_CORE_FACTORS: Final = {"ideal": 0.5, "realistic": 1.0}

# Processes that share cores stall, and each needless election adds load; see `journal/overload.md`.
_STALL_S_PER_HOME_AND_CORE: Final = 2e-6
_MAX_FAILURE_TIMEOUT_S: Final = 3.0

_CGROUP_ROOT: Final = Path("/sys/fs/cgroup")
_CGROUP_MEMBERSHIP: Final = Path("/proc/self/cgroup")


class Machine(NamedTuple):
    """What this process and its children may use."""

    core_count: int
    memory_bytes: int


class Workload(NamedTuple):
    home_count: int
    field_model: FieldModelName = "ideal"
    phase_count: int = 1
    has_curves: bool = False

    @property
    def memory_bytes(self) -> int:
        extra_bytes = THREE_PHASE_HOME_BYTES * (self.phase_count > 1)
        return self.home_count * (HOME_BYTES[self.field_model] + extra_bytes)

    @property
    def core_count(self) -> int:
        extra_cores = THREE_PHASE_HOME_CORES * (self.phase_count > 1)
        core_count = self.home_count * (HOME_CORES[self.field_model] + extra_cores)
        return math.ceil(max(core_count, self.node_cores))

    @property
    def node_cores(self) -> float:
        node_cores = estimate_node_cores(self.home_count, self.phase_count, self.has_curves)
        return node_cores * _NODE_CORE_FACTORS[self.field_model]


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
    cluster: ClusterTable, workload: Workload, machine: Machine
) -> ProcessCounts:
    """Fill in the counts that `cluster` leaves out. Raise `InputError` if memory is too small."""
    spare_bytes = machine.memory_bytes - workload.memory_bytes
    memory_limit = int(spare_bytes / PROCESS_BYTES / 3)
    limit = min(math.ceil(workload.home_count / HOMES_PER_PROCESS), memory_limit)
    required_count = count_required_nodes(workload.node_cores, cluster.sites)
    node_count = max(
        min(limit // 2, machine.core_count // 4, MAX_DEFAULT_NODE_COUNT),
        min(required_count, memory_limit, machine.core_count // 2),
    )
    fleet_count = max((machine.core_count + 1) // 2, MIN_FLEET_COUNT)
    counts = ProcessCounts(
        cluster.nodes or max(node_count, cluster.replicas, cluster.sites),
        cluster.fleets or max(min(limit, fleet_count), 1),
    )
    check_memory(workload, 1 + sum(counts), machine)
    return counts


def choose_consensus_timing(home_count: int, phase_count: int, machine: Machine) -> ConsensusTiming:
    """Return the default timing, with a longer failure timeout where each core has many homes."""
    default = ConsensusTiming()
    stall_s = _STALL_S_PER_HOME_AND_CORE * home_count * phase_count / machine.core_count
    tick_count = default.count_ticks(min(stall_s, _MAX_FAILURE_TIMEOUT_S))
    return ConsensusTiming(missed_heartbeat_limit=max(tick_count, default.missed_heartbeat_limit))


def check_memory(workload: Workload, process_count: int, machine: Machine) -> None:
    required_bytes = workload.memory_bytes + PROCESS_BYTES * process_count
    if required_bytes > machine.memory_bytes:
        raise InputError(
            f"{workload.home_count:,} homes in {process_count} processes need about "
            f"{required_bytes / 2**30:,.1f} GiB of memory, but {machine.memory_bytes / 2**30:,.1f} "
            "GiB is available; choose fewer nodes, or a smaller grid such as the scenario `city`"
        )
