"""Applies a model to a live cluster that follows a regulation signal, and kills a head meanwhile.

    python -m benchmarks.model_change [--preset ruvela] [--seed N] [--head cell_head]

The change adds 1,000 solar systems and 200 homes, upgrades 10 transformers and moves 5 cells. Times
count from the start of its compilation. Check that `--kill-after-s` falls within `preparing`.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.cluster import SUMMARY_KEYS
from benchmarks.workloads.cluster_cases import PEAK_TARGET_MW, create_scenario
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.report.run import read_run

START_S, INTERVAL_S = 8, 4
CHANGE = {
    "kind": "apply_model",
    "at_s": START_S,
    "added_solar_systems": 1000,
    "added_homes": 200,
    "replaced_transformers": 10,
    "moved_cells": 5,
}


def measure_change(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    kill = {"kind": "kill_node", "node": options.head, "duration_s": 5}
    events = [CHANGE, kill | {"at_s": START_S + options.kill_after_s}]
    scenario = create_scenario(options.seed, options.duration_s, INTERVAL_S, options.preset, events)
    if options.signal:
        scenario["desk"] = {"targets_file": str(Path(options.signal).resolve())}
    else:
        scenario["desk"] = {"regulation_mw": PEAK_TARGET_MW[options.preset]}
    scenario["field"] = {"model": options.field, "battery_state_of_charge": 0.6}
    scenario["timing"] = {"lease_extension_s": options.extension_s}
    scenario_path = directory / "scenario.toml"
    output_directory = Path(options.output or directory / "output")
    scenario_path.write_bytes(msgspec.toml.encode(scenario))
    arguments = "simulate", str(scenario_path), "--output", str(output_directory)
    command = [sys.executable, "-m", "cellvpp", *arguments]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    stage_start_s: dict[str, float] = {}
    for time_s, stage in re.findall(r"([\d.]+) s  model version \d+: (\w+)", output):
        stage_start_s.setdefault(stage, round(float(time_s) - START_S, 1))
    summary = json.loads((output_directory / "summary.json").read_text())
    return {
        "stage_start_s": stage_start_s,
        "missed_deadline_at_s": [
            interval.at_s - START_S
            for interval in read_run(output_directory).intervals
            if interval.missed_deadline
        ],
        "violation_count": sum(summary["violations"].values()),
        **{key: summary[key] for key in SUMMARY_KEYS},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", default="ruvela")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10**6)
    parser.add_argument("--head", default="dispatcher_head")
    parser.add_argument("--field", default="ideal")
    parser.add_argument("--signal", help="a table of at_s and export_change_mw; default: generated")
    parser.add_argument("--duration-s", type=float, default=100)
    parser.add_argument("--extension-s", type=float, default=Timing().lease_extension_s)
    parser.add_argument("--kill-after-s", type=float, default=24)
    parser.add_argument("--output", help="a new directory that keeps the run's records and logs")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(vars(arguments) | measure_change(arguments, Path(directory))))
