"""Nodes and their gateways as processes, started with the operator's commands.

The nodes bind `NODE_ADDRESS` and advertise `PROXY_ADDRESS`, so every peer dials the proxy.
"""

import csv
import shutil
import socket
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.hosts import Host
from cellvpp.deployment.provisioning import initialise_cluster
from cellvpp.gateways.csip_aus.directory import GatewayDirectory
from cellvpp.gateways.csip_aus.trial import create_test_client
from cellvpp.grid.model import Grid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.bundle import load_grid
from cellvpp.model.index import load_index
from cellvpp.runtime.records import RecordReader
from cellvpp.simulator.scenario import load_scenario
from checks.promises.promise import (
    CSIP_GATEWAY,
    NEW_PLANNING,
    POLLED_BATTERY_FRACTION,
    POLLED_FRACTION,
    POLLED_TERMS,
    choose_cell_move,
)
from checks.promises.record import Record, RunSettings, TrueSample

PROXY_ADDRESS = "127.0.0.1"
NODE_ADDRESS = "127.0.0.2"
GATEWAYS = (0, 1)
CLI_COMMAND = (sys.executable, "-m", "cellvpp")
SCENARIO_DELAY = timedelta(seconds=15)
LIMIT_NAME = "storm"
OPERATOR_NAME = "night-shift"
LIMITS_W_PER_HOME = {"export_limit_mw": 300, "import_limit_mw": 1000}
CLIENT_COUNT = 4
APPLY_TIMEOUT_S = 400
EVENT_COUNT_KEYS = {"solar_systems", "cells", "ev_chargers", "devices"}


class Deployment:
    def __init__(self, directory: Path, settings: RunSettings) -> None:
        self.processes: dict[str, subprocess.Popen] = {}
        self.nodes = range(settings.node_count)
        self.proxy_sockets = [socket.create_server((PROXY_ADDRESS, 0)) for _ in self.nodes]
        self.api_sockets = [socket.create_server((PROXY_ADDRESS, 0)) for _ in self.nodes]
        self.csip_socket = socket.create_server((PROXY_ADDRESS, 0))
        self._directory = directory
        self._host_directory = directory / "cluster/hosts/local"
        self._scenario_file = directory / "scenario.toml"
        scenario = msgspec.toml.decode(Path(__file__).with_name("scenario.toml").read_bytes())
        scenario["seed"], scenario["grid"]["preset"] = settings.seed, settings.preset
        scenario["field"] = {"model": settings.field_model}
        scenario["field"] |= dict.fromkeys(("volt_var", "volt_watt"), settings.has_curves)
        scenario["grid"]["phases"] = settings.phase_count
        if settings.has_polled_homes:
            scenario["timing"] = {"polled": POLLED_TERMS}
            scenario["field"]["polled_fraction"] = POLLED_FRACTION
            scenario["field"]["polled_battery_fraction"] = POLLED_BATTERY_FRACTION
            scenario["field"]["poll_interval_s"] = POLLED_TERMS["renewal_s"]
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
        client_count = CLIENT_COUNT * settings.has_polled_homes
        self._initialise_cluster(client_count)
        self.config = self._configure_proxy()
        self.client_files = dict(self._create_client() for _ in range(client_count))
        tokens_file = directory / "cluster/secrets/tokens.toml"
        self.tokens = msgspec.toml.decode(tokens_file.read_bytes())
        self.tokens[OPERATOR_NAME] = self._issue_personal_token()
        self.urls = [f"http://{NODE_ADDRESS}:{node['api_port']}" for node in self.config["nodes"]]
        client_config = {"urls": self.urls, "token": self.tokens["operate"]}
        (directory / "cluster/client.json").write_bytes(msgspec.json.encode(client_config))
        self.start_at = datetime.now(UTC) + SCENARIO_DELAY

    def start_process(self, command: str, index: int) -> None:
        """Start `cellvpp node`, `cellvpp fleet` or `cellvpp gateway csip-aus`."""
        arguments = [command, "--data-dir", self._host_directory, "--id", str(index)]
        if command == "fleet":
            start_at = self.start_at.isoformat()
            arguments += ["--scenario", self._scenario_file, "--start-at", start_at]
        elif command == "gateway":
            port = str(self.csip_socket.getsockname()[1])
            arguments[1:1] = ["csip-aus", "--bind-address", NODE_ADDRESS, "--port", port]
        name = f"{command}-{index}"
        with (self._directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*CLI_COMMAND, *arguments], stdout=log, stderr=log
            )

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
        """Apply `NEW_PLANNING` and move a cell, and wait until the new model is active."""
        settings_file, tables = self._directory / "new-settings.toml", self._directory / "tables"
        settings_file.write_bytes(msgspec.toml.encode({"planning": NEW_PLANNING}))
        self._run_model_command("export", tables)
        grids = self._load_shard_grids(self.config["model_digest"])
        grid = next(grid for grid in grids if grid.feeder_count > 1)
        cell, feeder = choose_cell_move(grid)
        _move_cell(tables, grid.first_cell + cell, grid.first_feeder + feeder)
        options = "--settings", settings_file, "--allow-withholding", "--yes"
        self._run_model_command("apply", tables, *options)

    def load_grids(self, record: Record) -> dict[int, list[Grid]]:
        """Return the grid of each shard, by model version."""
        digests = {1: self.config["model_digest"]}
        for each in record.exchanges:
            if (each.path, each.status) == ("/v1/model", 200):
                model = each.response["change"] or each.response
                digests[model["version"]] = model["digest"]
        return {version: self._load_shard_grids(digest) for version, digest in digests.items()}

    def read_field_records(self, record: Record) -> None:
        samples = record.true_samples
        for gateway in GATEWAYS:
            reader = RecordReader(self._host_directory / "records", f"gateway-{gateway}", dict)
            for wall_time_s, fields in reader.read_new():
                header = _, time_s = fields["shard"], wall_time_s - record.wall_clock_offset_s
                if fields["type"] == "StepSample":
                    samples.append(TrueSample(*header, fields["net_export_w"], fields["change_w"]))
                elif fields["type"] == "LimitSample":
                    _shape, power_w = fields["power_w"]
                    samples.append(TrueSample(*header, int(power_w[0]), None))
                elif fields["type"] == "Violation":
                    record.field_violations.append(f"at {time_s:.2f} s, {fields['detail']}")
                    if fields["kind"] == "expired_lease":
                        record.expiry_violations.append(record.field_violations[-1])
        samples.sort(key=lambda sample: sample.time_s)

    def _load_shard_grids(self, digest: str) -> list[Grid]:
        store = ClusterDirectory(self._host_directory).store
        return [load_grid(store, shard.bundle_digest) for shard in load_index(store, digest).shards]

    def _create_limit(self) -> dict:
        """Return an operator limit on the first and the last feeder, which are in two shards."""
        layout = open_grid(GridSpec(**self.grid_table)).layout
        home_counts = np.diff(layout.home_start[layout.cell_start])
        feeders = [0, len(home_counts) - 1]
        home_count = int(home_counts[feeders].sum())
        limits_mw = {key: home_w * home_count / 1e6 for key, home_w in LIMITS_W_PER_HOME.items()}
        return {"feeders": feeders} | limits_mw

    def _run_model_command(self, *options: str | Path) -> None:
        arguments = [*CLI_COMMAND, "model", *options, "--data-dir", self._directory / "cluster"]
        with (self._directory / "model.log").open("ab") as log:
            subprocess.run(arguments, check=True, stdout=log, timeout=APPLY_TIMEOUT_S)

    def _issue_personal_token(self) -> str:
        arguments = [*CLI_COMMAND, "token", "issue", OPERATOR_NAME, "--permission", "operate"]
        arguments += ["--data-dir", self._directory / "cluster"]
        return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout.strip()

    def _initialise_cluster(self, client_count: int) -> None:
        """As `cellvpp init`, which has no option for external homes beside simulated fleets."""
        spec = load_scenario(str(self._scenario_file)).create_cluster_spec()
        spec = msgspec.structs.replace(spec, external_home_count=client_count)
        host = Host("local", PROXY_ADDRESS, nodes=len(self.nodes), fleets=len(GATEWAYS))
        initialise_cluster(ClusterDirectory(self._directory / "cluster"), spec, [host])

    def _create_client(self) -> tuple[int, Path]:
        """Return the home id and the configuration file of a new CSIP-AUS client."""
        directory = GatewayDirectory(ClusterDirectory(self._host_directory), CSIP_GATEWAY)
        home, config_file = create_test_client(directory, self.csip_socket.getsockname()[1])
        return home.id, config_file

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


def _move_cell(tables: Path, cell: int, feeder: int) -> None:
    rows, buses = (
        list(csv.DictReader((tables / name).read_text(encoding="utf-8-sig").splitlines()))
        for name in ("cells.csv", "feeder_buses.csv")
    )
    bus = [bus for bus in buses if bus["name"] == "bus-0"][feeder]
    rows[cell] |= {"feeder": bus["feeder"], "bus": bus["name"]}
    with (tables / "cells.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
