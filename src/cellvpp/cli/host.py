"""`cellvpp host`: every node and simulated fleet of one machine."""

import logging
import signal
import time
from typing import Final

from cellvpp.cli.host_options import FieldScenario, HostPath, StartAt, load_field_plan
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.runtime.process.logs import configure_logging
from cellvpp.runtime.process.supervisor import Supervisor
from cellvpp.runtime.transport.handshake import Peer
from cellvpp.simulator.field_plan import write_field_plan

RESTART_INTERVAL_S: Final = 1.0

_logger = logging.getLogger(__name__)


def run_command(
    host_path: HostPath, scenario_name: FieldScenario = None, start_at: StartAt = None
) -> None:
    """Run this machine's nodes and fleets until SIGINT or SIGTERM, and restart any that exits."""
    directory = ClusterDirectory(host_path)
    peers = directory.list_local_peers()
    if not peers:
        raise InputError(f"{host_path} has no node and no simulated fleet to run")
    plan = load_field_plan(directory, scenario_name, start_at)
    with directory.lock("host"), Supervisor(log_directory=None) as supervisor:
        write_field_plan(directory, plan)
        configure_logging("host")
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            _supervise_processes(supervisor, directory, peers)
        except KeyboardInterrupt:
            supervisor.stop()


def _supervise_processes(
    supervisor: Supervisor, directory: ClusterDirectory, peers: list[Peer]
) -> None:
    """Restart a process whatever its status: even bad input, such as a busy port, can be brief."""
    while True:
        for peer in peers:
            if process := supervisor.processes.get(peer.name):
                if (status := process.poll()) is None:
                    continue
                _logger.error("process exited", extra={"child": peer.name, "status": status})
            try:
                _start_process(supervisor, directory, peer)
            except OSError as error:
                _logger.error("cannot start", extra={"child": peer.name, "reason": repr(error)})
        time.sleep(RESTART_INTERVAL_S)


def _start_process(supervisor: Supervisor, directory: ClusterDirectory, peer: Peer) -> None:
    path, process_id = str(directory.path), str(peer.id)
    if peer.kind == "node":
        supervisor.start(peer.name, "cellvpp", "node", "--data-dir", path, "--id", process_id)
    else:
        supervisor.start(peer.name, "cellvpp.simulator.fleet_process", path, process_id)
