import errno
import time

import psutil
import pytest

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.simulator.clock import DriftingClock
from cellvpp.simulator.fault_state import (
    ActiveFault,
    FaultState,
    NodeOptions,
    compute_fault_state,
)
from cellvpp.simulator.live.disk import FaultyFileSystem
from cellvpp.simulator.live.processes import ClusterProcesses
from cellvpp.simulator.live.waiting import RunError
from cellvpp.simulator.node_events import KillNode, PartitionNode, PauseNode
from checks.harness.processes import block_until


class IdleSupervisor(Supervisor):
    """Starts real processes that only wait for the end of their standard input."""

    def start(self, name, module, *arguments):
        return super().start(name, "json.tool")


@pytest.fixture
def processes(tmp_path):
    directory = ClusterDirectory(tmp_path)
    directory.get_node_directory(0).mkdir()
    with IdleSupervisor(directory.logs) as supervisor:
        processes = ClusterProcesses(supervisor, directory, 1, NodeOptions(0, None, False))
        processes.start_processes(gateway_count=0)
        yield processes


@pytest.mark.parametrize(
    ("disk", "expected"), [("intact", ["new"]), ("stale", ["old"]), ("empty", [])]
)
def test_killed_node_restarts_with_the_chosen_disk(tmp_path, processes, disk, expected):
    (tmp_path / "node-0/log").write_text("old")
    processes.back_up_disks()
    (tmp_path / "node-0/log").write_text("new")
    fault = ActiveFault(KillNode(at_s=0, node=0, disk=disk), [0])
    processes.start_fault(fault)
    block_until(lambda: not processes.get_pids())
    processes.check_processes()
    processes.end_fault(fault)
    assert list(processes.get_pids()) == ["node-0"]
    assert [path.read_text() for path in tmp_path.glob("node-0/*")] == expected


def test_node_runs_only_after_its_last_overlapping_fault(processes):
    events = [KillNode(at_s=0, node=0), KillNode(at_s=1, node=0), PauseNode(at_s=2, node=0)]
    faults = [ActiveFault(event, [0]) for event in events]
    for fault in faults:
        processes.start_fault(fault)
    block_until(lambda: not processes.get_pids())
    processes.end_fault(faults[0])
    assert processes.get_pids() == {}
    processes.end_fault(faults[1])
    process = psutil.Process(processes.get_pids()["node-0"])
    block_until(lambda: process.status() == psutil.STATUS_STOPPED)
    processes.end_fault(faults[2])
    block_until(lambda: process.status() != psutil.STATUS_STOPPED)


def test_unexplained_exit_is_an_error(processes):
    psutil.Process(processes.get_pids()["node-0"]).kill()
    block_until(lambda: not processes.get_pids())
    with pytest.raises(RunError, match="node-0 was ended by signal 9"):
        processes.check_processes()


@pytest.mark.parametrize(
    ("one_way", "expected"), [(False, [{2}, {2}, {0, 1}]), (True, [{2}, {2}, set()])]
)
def test_partition_separates_the_selected_nodes_from_the_others(one_way, expected):
    faults = [ActiveFault(PartitionNode(at_s=0, node=[0, 1], one_way=one_way), [0, 1])]
    assert [compute_fault_state(faults, node, 3).unreachable_nodes for node in range(3)] == expected


def test_partition_of_all_nodes_isolates_each():
    faults = [ActiveFault(PartitionNode(at_s=0, node="all"), [0, 1, 2])]
    assert compute_fault_state(faults, 1, 3).unreachable_nodes == {0, 2}


def test_clock_changes_its_rate_without_a_step():
    clock = DriftingClock(iter([100.0, 110.0, 110.0, 120.0]).__next__, 100.0)
    clock.set_rate(1.5)
    assert (clock.read_s(), clock.read_s()) == (110.0, 125.0)


def test_buffered_write_reaches_the_file_only_after_the_slow_fsync(tmp_path, monkeypatch):
    file_system, path, sleeps = FaultyFileSystem(buffers_unsynced_writes=True), tmp_path / "log", []
    monkeypatch.setattr(time, "sleep", lambda delay_s: sleeps.append((delay_s, path.read_bytes())))
    file_system.faults = FaultState(fsync_s=0.25)
    file_system.create_file(path)
    file_system.write_file(path, 0, b"entry")
    file_system.sync_file(path)
    assert (sleeps, path.read_bytes()) == ([(0.25, b"")], b"entry")


@pytest.mark.parametrize(("failure", "expected"), [("full", errno.ENOSPC), ("fsync", errno.EIO)])
def test_disk_failure_raises_the_system_error(tmp_path, failure, expected):
    file_system, path = FaultyFileSystem(buffers_unsynced_writes=False), tmp_path / "log"
    file_system.create_file(path)
    file_system.faults = FaultState(disk_failures={failure})
    with pytest.raises(OSError, match=f"Errno {expected}"):
        file_system.write_file(path, 0, b"entry")
        file_system.sync_file(path)
