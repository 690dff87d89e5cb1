"""Runs the `cellvpp` command as a separate process, as a user would."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import msgspec

from checks.harness.processes import START_TIMEOUT_S, block_until

SMALL_GRID = {"homes": 3000, "cells": 15, "feeders": 3}


class RunningCluster(NamedTuple):
    data_directory: Path
    process: subprocess.Popen
    urls: list
    token: str


def write_scenario(directory, **table):
    path = directory / "scenario.toml"
    path.write_bytes(msgspec.toml.encode({"grid": SMALL_GRID} | table))
    return path


def write_street(directory, ratings):
    """Write a network of one cell. Each of `ratings` is `solar_kw,battery_kw,battery_kwh`."""
    rows = [f"home-{index},street,{text}" for index, text in enumerate(ratings)]
    tables = {
        "buses": ["name,voltage_kv,source_voltage_pu", "source,11,1.0", "pole,11,", "street,0.4,"],
        "branches": [
            "name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva",
            "line,source,pole,1,1,3000",
            "transformer,pole,street,0.01,0.03,200",
        ],
        "homes": ["name,bus,solar_kw,battery_kw,battery_kwh", *rows],
    }
    directory.mkdir()
    for name, lines in tables.items():
        (directory / f"{name}.csv").write_text("\n".join(lines))
    return directory


def create_command(*arguments):
    return [sys.executable, "-m", "cellvpp", *map(str, arguments)]


def run_command(*arguments):
    return subprocess.run(create_command(*arguments), capture_output=True, text=True, check=False)


@contextlib.contextmanager
def start_cluster(data_directory, *up_arguments):
    """Run `cellvpp up` until the context exits."""
    client_file = data_directory / "client.json"
    client_file.unlink(missing_ok=True)  # a launcher that got SIGKILL leaves it behind
    command = create_command("up", "--data-dir", data_directory, *up_arguments)
    with subprocess.Popen(command) as process:
        try:
            block_until(
                lambda: client_file.exists() or process.poll() is not None,
                timeout_s=START_TIMEOUT_S,
            )
            yield RunningCluster(data_directory, process, **json.loads(client_file.read_text()))
        finally:
            process.terminate()


def get_clean_exit_code(output):
    """Return the exit code of a live run with no finding. A busy machine makes it skip steps."""
    return int("No violation was found, but this run does not show safety." in output)
