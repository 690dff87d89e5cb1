"""Makes the earlier release store every kind of data."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import msgspec

from checks.upgrade.cluster import NODE_HOSTS

HISTORY_PERIOD_S = 300
FIELD_FAULTS = [
    {"at_s": 30, "kind": "cut_cells", "cells": 1, "link": "devices", "duration_s": 60},
    {"at_s": 100, "kind": "cut_cells", "cells": 1, "link": "feeder", "duration_s": 20},
    {"at_s": 130, "kind": "reboot_devices", "devices": 5, "duration_s": 10},
]


def format_start_time(delay_s):
    return (datetime.now(UTC) + timedelta(seconds=delay_s)).isoformat()


def write_toml(path, table):
    path.write_bytes(msgspec.toml.encode(table))
    return path


def run_workload(cluster, case_path, first_port):
    """Leave the cluster running, with a target in force and a held model change."""
    directory, case = cluster.directory, msgspec.toml.decode(case_path.read_bytes())
    if network := case["grid"].get("network"):
        shutil.copytree(case_path.parent / network, directory / network)
    shutil.copy(case_path, directory / "case.toml")
    faults = {"events": FIELD_FAULTS, "duration_s": 3600}
    scenario_path = write_toml(directory / "workload.toml", case | faults)
    target_mw = case["desk"]["targets"][0]["export_change_mw"]

    def hold_target(change_mw, duration_s):
        options = "--export-change-mw", change_mw, "--hold-s", duration_s
        cluster.run_command("dispatch", *options, check=False)

    cluster.provision_hosts(scenario_path, first_port)
    cluster.start_nodes()
    cluster.start_fleet("--scenario", scenario_path, "--start-at", format_start_time(30))
    cluster.wait_until_ready()
    history_end_s = time.monotonic() + HISTORY_PERIOD_S
    hold_target(target_mw, 40)
    hold_target(1000 * -target_mw, 12)
    cluster.run_command("dispatch", "--net-export-mw", 0, "--hold-s", 12)
    cluster.call_api("/v1/feeders/0/derate", {"factor": 0.8})
    for name, scope in {"cell": "--cell", "home": "--home", "lifted": "--feeder"}.items():
        options = scope, 1, "--export-mw", -target_mw / 4, "--timeout", 5
        cluster.run_command("limit", "set", name, *options, check=False)
    cluster.run_command("limit", "lift", "lifted")
    for node_id, name in enumerate(NODE_HOSTS):
        cluster.stop_hosts(name)
        hold_target(target_mw, 8)
        cluster.start_node(node_id)
        cluster.wait_until_ready()
    _add_home(cluster, "first added home")
    hold_target(target_mw, 20)
    _add_home(cluster, "second added home", "--hold")
    hold_target(target_mw, max(60, history_end_s - time.monotonic()))


def _add_home(cluster, name, *options):
    tables = cluster.directory / name
    cluster.run_command("model", "export", tables)
    homes_path = tables / "homes.csv"
    rows = homes_path.read_text().splitlines()
    homes_path.write_text("\n".join([*rows, f"{name},{rows[-1].partition(',')[2]}"]))
    cluster.run_command("model", "apply", tables, "--yes", "--allow-withholding", *options)
