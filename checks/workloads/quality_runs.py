"""Audited runs, live or in virtual time, for the quality benchmarks."""

import subprocess
import sys

import msgspec

from cellvpp.audit.run import audit_run
from cellvpp.deployment.cluster_file import encode_toml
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
    scenario_path.write_bytes(encode_toml(scenario))
    command = ["cellvpp", "simulate", scenario_path, "--output", output_directory]
    subprocess.run([sys.executable, "-m", *command], stdout=sys.stderr, check=True)
    return collect_records(scenario, [output_directory / "cluster"])


def require_no_violation(records):
    result = audit_run(records)
    if result.findings or result.missing_records:
        raise RuntimeError(
            f"the audit failed: {result.count_violations()}, {result.missing_records}"
        )
