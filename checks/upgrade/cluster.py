"""A provisioned cluster on loopback, whose processes can each run another release."""

import contextlib
import json
import os
import ssl
import subprocess
import time
from pathlib import Path

import httpx
import msgspec

NODE_HOSTS = ("north", "south", "west")
FIELD_HOST = "field"
START_TIMEOUT_S = 600  # includes compiling every kernel
# A node writes its first checkpoint after 16 MiB of log, which takes a small grid days.
RUN_WITH_CHECKPOINTS = (
    "from cellvpp.consensus import checkpoints; checkpoints.MIN_LOG_BYTES = 1 << 16; "
    "from cellvpp.cli.main import main; main()"
)


class Cluster(contextlib.ExitStack):
    """`python` is the interpreter of the release that runs the next command or process."""

    def __init__(self, directory: Path, python):
        super().__init__()
        self.directory, self.python = directory, python
        self.operator_directory = directory / "cluster"
        self._processes = {}
        self.callback(lambda: self.stop_hosts(*self._processes))

    def get_host_directory(self, name):
        return self.operator_directory / "hosts" / name

    def run_command(self, *arguments, check=True):
        environment = os.environ | {"CELLVPP_DATA_DIR": str(self.operator_directory)}
        with (self.directory / "commands.log").open("a") as log:
            command = [self.python, "-m", "cellvpp", *map(str, arguments)]
            print("$", *command, file=log, flush=True)
            result = subprocess.run(command, env=environment, stdout=log, stderr=log, check=check)
        return result.returncode

    def provision_hosts(self, scenario_path, first_port):
        hosts = [
            {"name": name, "site": name, "address": "127.0.0.1"}
            | {"port": first_port + 2 * index, "api_port": first_port + 2 * index + 1}
            for index, name in enumerate(NODE_HOSTS)
        ]
        hosts.append({"name": FIELD_HOST, "address": "127.0.0.1", "nodes": 0, "fleets": 1})
        hosts_path = self.directory / "hosts.toml"
        hosts_path.write_bytes(msgspec.toml.encode({"hosts": hosts}))
        output = self.operator_directory
        self.run_command("init", hosts_path, "--scenario", scenario_path, "--output", output)
        client_config = (output / "client.json").read_bytes()  # a fleet of 0.3.0 needs it
        (self.get_host_directory(FIELD_HOST) / "client.json").write_bytes(client_config)

    def start_node(self, node_id):
        """Node 0 stores only entries, and the others checkpoints too."""
        launcher = ("-c", RUN_WITH_CHECKPOINTS) if node_id else ("-m", "cellvpp")
        self._start_process(NODE_HOSTS[node_id], *launcher, "node", "--id", node_id)

    def start_nodes(self):
        for node_id in range(len(NODE_HOSTS)):
            self.start_node(node_id)

    def start_fleet(self, *options):
        self._start_process(FIELD_HOST, "-m", "cellvpp", "fleet", "--id", 0, *options)

    def stop_hosts(self, *names):
        processes = [self._processes.pop(name) for name in names]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def wait_until_ready(self):
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while self.run_command("wait", "--timeout-s", 5, check=False):
            for name, process in self._processes.items():
                if process.poll() is not None or time.monotonic() > deadline_s:
                    raise RuntimeError(f"not ready; see {self.directory / name}.log")

    def call_api(self, path, body=None):
        config = json.loads((self.operator_directory / "client.json").read_text())
        response = httpx.request(
            "POST" if body else "GET",
            config["urls"][0] + path,
            json=body,
            headers={"Authorization": f"Bearer {config['token']}"},
            verify=ssl.create_default_context(cafile=self.operator_directory / "ca.pem"),
            timeout=30,
        )
        return response.raise_for_status().json()

    def _start_process(self, name, *arguments):
        command = [self.python, *map(str, arguments), "--data-dir", self.get_host_directory(name)]
        log = self.enter_context((self.directory / f"{name}.log").open("a"))
        self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
