"""Audited runs, live or in virtual time, for the quality benchmarks."""

import subprocess
import sys

import msgspec

from cellvpp.audit.run import audit_run
from cellvpp.simulator.live.collection import collect_records
from cellvpp.simulator.scenario import Scenario


def create_scenario(seed, start_time, duration_s, preset="town", policy="proportional", **keys):
    """Return a scenario on an uneven grid. Without a `desk` in `keys`, its target is zero."""
    table = {
        "seed": seed,
        "start_time": start_time,
        "duration_s": duration_s,
        "grid": {"seed": seed, "preset": preset, "size_skew": 1.0},
        "planning": {"policy": policy},
        "cluster": {"nodes": 3, "fleets": 1},
    }
    return msgspec.convert(table | keys, Scenario)


def run_live(scenario, directory):
    """Play `scenario` on real processes under `directory`, and return its records."""
    scenario_path, output_directory = directory / "scenario.toml", directory / "output"
    scenario_path.write_bytes(msgspec.toml.encode(drop_nulls(msgspec.to_builtins(scenario))))
    command = ["cellvpp", "simulate", scenario_path, "--output", output_directory]
    subprocess.run([sys.executable, "-m", *command], stdout=sys.stderr, check=True)
    return collect_records(scenario, [output_directory / "cluster"])


def drop_nulls(value):
    if isinstance(value, dict):
        return {key: drop_nulls(item) for key, item in value.items() if item is not None}
    return list(map(drop_nulls, value)) if isinstance(value, list | tuple) else value


def require_no_violation(records):
    result = audit_run(records)
    if result.findings:
        raise RuntimeError(f"the audit found violations: {result.count_violations()}")
