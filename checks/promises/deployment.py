"""Three nodes and their gateways as processes, started with the operator's commands.

The nodes bind `NODE_ADDRESS` and advertise `PROXY_ADDRESS`, so every peer dials the proxy.
"""

import contextlib
import shutil
import socket
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec

PROXY_ADDRESS = "127.0.0.1"
NODE_ADDRESS = "127.0.0.2"
NODES = (0, 1, 2)
GATEWAYS = (0, 1)
EXECUTABLE = Path(sys.executable).with_name("cellvpp")
SCENARIO_DELAY = timedelta(seconds=15)


class Deployment:
    def __init__(self, directory: Path, preset: str, seed: int) -> None:
        self.processes: dict[str, subprocess.Popen] = {}
        self.proxy_sockets = [socket.create_server((PROXY_ADDRESS, 0)) for _ in NODES]
        self._directory = directory
        self._host_directory = directory / "cluster/hosts/local"
        self._scenario_file = directory / "scenario.toml"
        scenario = msgspec.toml.decode(Path(__file__).with_name("scenario.toml").read_bytes())
        scenario["seed"], scenario["grid"]["preset"] = seed, preset
        self.grid_table = scenario["grid"] | {"seed": seed}
        self._scenario_file.write_bytes(msgspec.toml.encode(scenario))
        self._run_init("cluster", {"fleets": len(GATEWAYS)})
        self.config = self._configure_proxy()
        tokens_file = directory / "cluster/secrets/tokens.toml"
        self.tokens = msgspec.toml.decode(tokens_file.read_bytes())
        self.urls = [f"http://{NODE_ADDRESS}:{node['api_port']}" for node in self.config["nodes"]]
        self._start_at = datetime.now(UTC) + SCENARIO_DELAY

    def start_process(self, command: str, index: int) -> None:
        """Start `cellvpp node` or `cellvpp fleet`."""
        arguments = [EXECUTABLE, command, "--data-dir", self._host_directory, "--id", str(index)]
        if command == "fleet":
            start_at = self._start_at.isoformat()
            arguments += ["--scenario", self._scenario_file, "--start-at", start_at]
        name = f"{command}-{index}"
        with (self._directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log)

    def kill_process(self, name: str) -> bool:
        """Return whether the process had already exited by itself."""
        process = self.processes.pop(name)
        has_exited = process.poll() is not None
        process.kill()
        process.wait()
        return has_exited

    def back_up_disk(self, node: int) -> None:
        shutil.copytree(self._host_directory / f"node-{node}", self._directory / f"stale-{node}")

    def replace_disk(self, node: int, disk: str) -> None:
        """Leave the directory of `node` `intact`, make it `empty`, or restore its `stale` copy."""
        node_directory = self._host_directory / f"node-{node}"
        if disk != "intact":
            shutil.rmtree(node_directory)
        if disk == "stale":
            shutil.copytree(self._directory / f"stale-{node}", node_directory)

    def _run_init(self, name: str, host_options: dict) -> None:
        host = {"name": "local", "address": PROXY_ADDRESS, "nodes": len(NODES)} | host_options
        hosts_file = self._directory / f"{name}-hosts.toml"
        hosts_file.write_bytes(msgspec.toml.encode({"hosts": [host]}))
        options = ["--scenario", self._scenario_file, "--output", self._directory / name]
        subprocess.run(
            [EXECUTABLE, "init", hosts_file, *options], check=True, stdout=subprocess.PIPE
        )

    def _configure_proxy(self) -> dict:
        cluster_file = self._host_directory / "cluster.toml"
        config = msgspec.toml.decode(cluster_file.read_bytes())
        config["tls"] = False  # permitted on loopback
        with contextlib.ExitStack() as stack:
            for node, proxy_socket in zip(config["nodes"], self.proxy_sockets, strict=True):
                api_socket = stack.enter_context(socket.create_server((NODE_ADDRESS, 0)))
                node["bind_address"] = NODE_ADDRESS
                node["port"] = proxy_socket.getsockname()[1]
                node["api_port"] = api_socket.getsockname()[1]
        cluster_file.write_bytes(msgspec.toml.encode(config))
        return config
