"""Three nodes and their gateways as processes, started with the operator's commands.

The nodes bind `NODE_ADDRESS` and advertise `PROXY_ADDRESS`, so every peer dials the proxy.
"""

import shutil
import socket
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np

from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.runtime.records import RecordReader
from checks.promises.promise import NEW_PLANNING
from checks.promises.record import RunSettings, TrueSample

PROXY_ADDRESS = "127.0.0.1"
NODE_ADDRESS = "127.0.0.2"
NODES = (0, 1, 2)
GATEWAYS = (0, 1)
EXECUTABLE = Path(sys.executable).with_name("cellvpp")
SCENARIO_DELAY = timedelta(seconds=15)
LIMIT_NAME = "storm"
LIMIT_W_PER_HOME = 300
APPLY_TIMEOUT_S = 400
EVENT_COUNT_KEYS = {"solar_systems", "cells", "ev_chargers", "devices"}


class Deployment:
    def __init__(self, directory: Path, settings: RunSettings) -> None:
        self.processes: dict[str, subprocess.Popen] = {}
        self.proxy_sockets = [socket.create_server((PROXY_ADDRESS, 0)) for _ in NODES]
        self.api_sockets = [socket.create_server((PROXY_ADDRESS, 0)) for _ in NODES]
        self._directory = directory
        self._host_directory = directory / "cluster/hosts/local"
        self._scenario_file = directory / "scenario.toml"
        scenario = msgspec.toml.decode(Path(__file__).with_name("scenario.toml").read_bytes())
        scenario["seed"], scenario["grid"]["preset"] = settings.seed, settings.preset
        scenario["field"] = {"model": settings.field_model}
        if settings.preset == "town":  # a tenth of the city, for which the events are sized
            for event in scenario["events"]:
                event |= {key: event[key] // 10 for key in event.keys() & EVENT_COUNT_KEYS}
        self.grid_table = scenario["grid"] | {"seed": settings.seed}
        self.limit = self._create_limit()
        # The fleets record the true power of this event's homes. The desk sets the limit itself.
        scenario["events"].append(
            {"at_s": 0, "kind": "operator_limit", "name": LIMIT_NAME} | self.limit
        )
        self._scenario_file.write_bytes(msgspec.toml.encode(scenario))
        self._run_init("cluster", {"fleets": len(GATEWAYS)})
        self.config = self._configure_proxy()
        tokens_file = directory / "cluster/secrets/tokens.toml"
        self.tokens = msgspec.toml.decode(tokens_file.read_bytes())
        self.urls = [f"http://{NODE_ADDRESS}:{node['api_port']}" for node in self.config["nodes"]]
        client_config = {"urls": self.urls, "token": self.tokens["operate"]}
        (directory / "cluster/client.json").write_bytes(msgspec.json.encode(client_config))
        self.start_at = datetime.now(UTC) + SCENARIO_DELAY

    def start_process(self, command: str, index: int) -> None:
        """Start `cellvpp node` or `cellvpp fleet`."""
        arguments = [EXECUTABLE, command, "--data-dir", self._host_directory, "--id", str(index)]
        if command == "fleet":
            start_at = self.start_at.isoformat()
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

    def apply_model(self) -> None:
        """Run `cellvpp model apply` with `NEW_PLANNING` until the new model is active."""
        settings_file = self._directory / "new-settings.toml"
        settings_file.write_bytes(msgspec.toml.encode({"planning": NEW_PLANNING}))
        options = ["--settings", settings_file, "--data-dir", self._directory / "cluster", "--yes"]
        with (self._directory / "model-apply.log").open("ab") as log:
            arguments = [EXECUTABLE, "model", "apply", *options]
            subprocess.run(arguments, check=True, stdout=log, timeout=APPLY_TIMEOUT_S)

    def read_true_samples(self, wall_clock_offset_s: float) -> list[TrueSample]:
        samples = []
        for gateway in GATEWAYS:
            reader = RecordReader(self._host_directory / "records", f"gateway-{gateway}", dict)
            for wall_time_s, fields in reader.read_new():
                header = fields["shard"], wall_time_s - wall_clock_offset_s
                if fields["type"] == "StepSample":
                    samples.append(TrueSample(*header, fields["net_export_w"], fields["change_w"]))
                elif fields["type"] == "LimitSample":
                    _shape, power_w = fields["power_w"]
                    samples.append(TrueSample(*header, int(power_w[0]), None))
        return sorted(samples, key=lambda sample: sample.time_s)

    def _create_limit(self) -> dict:
        """Return an operator limit on the first and the last feeder, which are in two shards."""
        layout = open_grid(GridSpec(**self.grid_table)).layout
        home_counts = np.diff(layout.home_start[layout.cell_start])
        feeders = [0, len(home_counts) - 1]
        limit_w = LIMIT_W_PER_HOME * int(home_counts[feeders].sum())
        return {"feeders": feeders, "export_limit_mw": limit_w / 1e6}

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
        for node in config["nodes"]:
            node["bind_address"] = NODE_ADDRESS
            node["port"] = self.proxy_sockets[node["id"]].getsockname()[1]
            node["api_port"] = self.api_sockets[node["id"]].getsockname()[1]
        cluster_file.write_bytes(msgspec.toml.encode(config))
        return config
