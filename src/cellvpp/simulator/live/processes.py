"""The node and fleet processes of a cluster on this machine, and the faults that act on them."""

import shutil
import signal
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.runtime.process.affinity import divide_cores, pin_process
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.simulator.fault_state import ActiveFault, NodeOptions, compute_fault_state
from cellvpp.simulator.live.waiting import RunError
from cellvpp.simulator.node_events import FailDisk, KillNode, PauseNode

NODE_PREFIX: Final = "node-"
GATEWAY_PREFIX: Final = "gateway-"


class ClusterProcesses:
    """Faults may overlap: a node runs again only when the last fault that stops it has ended."""

    def __init__(
        self,
        supervisor: Supervisor,
        directory: ClusterDirectory,
        node_count: int,
        options: NodeOptions,
    ) -> None:
        self.node_count = node_count
        self._supervisor = supervisor
        self._directory = directory
        self._options = options
        self._faults: list[ActiveFault] = []
        self._expected_exits: set[str] = set()
        self._cores: list[list[int]] = []  # of each node, then of each gateway

    def start_processes(self, gateway_count: int) -> None:
        # A node needs a second core for the thread that writes its log.
        self._cores = divide_cores([2] * self.node_count + [1] * gateway_count)
        for gateway in range(gateway_count):
            child = self._supervisor.start(
                f"{GATEWAY_PREFIX}{gateway}",
                "cellvpp.simulator.fleet_process",
                str(self._directory.path),
                str(gateway),
            )
            pin_process(child.pid, self._cores[self.node_count + gateway])
        for node in range(self.node_count):
            self._start_node(node)

    def get_pids(self) -> dict[str, int]:
        """Return the running processes by name."""
        children = self._supervisor.processes
        return {name: child.pid for name, child in children.items() if child.poll() is None}

    def check_processes(self) -> None:
        """Raise `RunError` if a process has ended that no fault explains, once per process."""
        for name, child in self._supervisor.processes.items():
            if child.poll() is not None and name not in self._expected_exits:
                self._expected_exits.add(name)
                log_file = self._directory.logs / f"{name}.log"
                if child.returncode < 0:
                    raise RunError(
                        f"{name} was ended by signal {-child.returncode} (see {log_file})"
                    )
                last_line = log_file.read_text(errors="replace").strip().rpartition("\n")[2]
                raise RunError(
                    f"{name} exited with status {child.returncode}: {last_line} (see {log_file})"
                )

    def rotate_logs(self) -> None:
        self._supervisor.rotate_logs()

    def stop_processes(self, name_prefix: str) -> None:
        """Send SIGKILL. Records and logs need no shutdown to be complete."""
        for name, child in self._supervisor.processes.items():
            if name.startswith(name_prefix):
                self._expected_exits.add(name)
                child.kill()

    def back_up_disks(self) -> None:
        """Copy every node's directory, for a later restart with `disk = "stale"`."""
        for node in range(self.node_count):
            _replace_directory(self._get_backup(node), self._directory.get_node_directory(node))

    def start_fault(self, fault: ActiveFault) -> None:
        self._faults.append(fault)
        for node in fault.nodes:
            name = f"{NODE_PREFIX}{node}"
            if isinstance(fault.event, KillNode | FailDisk):
                self._expected_exits.add(name)
            if isinstance(fault.event, KillNode):
                self._supervisor.processes[name].kill()
        self._update_nodes()

    def end_fault(self, fault: ActiveFault) -> None:
        self._faults.remove(fault)
        for node in fault.nodes:
            name = f"{NODE_PREFIX}{node}"
            if isinstance(fault.event, KillNode) and fault.event.disk != "intact":
                self._supervisor.processes[name].wait()
                backup = self._get_backup(node) if fault.event.disk == "stale" else None
                _replace_directory(self._directory.get_node_directory(node), backup)
            if isinstance(fault.event, KillNode) and fault.event.discard_unsynced:
                for marker_path in self._directory.path.glob(f"cellvpp-*-{name}"):
                    marker_path.unlink()
            if name in self._expected_exits and not self._has_fault(node, KillNode, FailDisk):
                self._start_node(node)
        self._update_nodes()

    def _has_fault(self, node: int, *kinds: type) -> bool:
        return any(isinstance(event, kinds) and node in nodes for event, nodes in self._faults)

    def _get_backup(self, node: int) -> Path:
        return self._directory.path / "backups" / str(node)

    def _start_node(self, node: int) -> None:
        name, module = f"{NODE_PREFIX}{node}", "cellvpp.simulator.live.node_process"
        self._expected_exits.discard(name)
        child = self._supervisor.start(name, module, str(self._directory.path), str(node))
        pin_process(child.pid, self._cores[node])
        self._send_line(node, self._options)
        self._send_line(node, compute_fault_state(self._faults, node, self.node_count))

    def _update_nodes(self) -> None:
        for node in range(self.node_count):
            is_paused = self._has_fault(node, PauseNode)
            child = self._supervisor.processes[f"{NODE_PREFIX}{node}"]
            child.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            self._send_line(node, compute_fault_state(self._faults, node, self.node_count))

    def _send_line(self, node: int, message: msgspec.Struct) -> None:
        if pipe := self._supervisor.processes[f"{NODE_PREFIX}{node}"].stdin:
            with suppress(BrokenPipeError):  # the node is dead, and gets its state at its restart
                pipe.write(msgspec.json.encode(message) + b"\n")


def _replace_directory(destination: Path, source: Path | None) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    if source is not None:
        shutil.copytree(source, destination)
