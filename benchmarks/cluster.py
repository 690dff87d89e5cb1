"""Runs `cellvpp simulate` on one case, with fsync and the audit on, and prints its figures."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import psutil

from benchmarks.workloads import cluster_cases
from cellvpp.audit.records import FeederSample
from cellvpp.grid.source import open_grid
from cellvpp.simulator.live.collection import collect_records
from cellvpp.simulator.scenario import load_scenario
from checks.reference.released_capacity import compute_released_shares

SUMMARY_KEYS = (
    *("node_count", "dispatch_count", "on_target_count", "missed_deadline_count"),
    *("unforced_lapse_count", "latency_ms", "peak_rss_mb", "startup_s", "failures"),
)


class Case(NamedTuple):
    """The default interval does not divide the envelope period, so dispatches meet every phase."""

    duration_s: float = 135
    interval_s: float = 0.45
    list_events: Callable[[float], list[dict[str, Any]]] = lambda _: []
    preset: str = "ruvela"
    core_count: int | None = None


CASES = {
    "calm": Case(),
    "cloud": Case(list_events=cluster_cases.list_cloud_edges),
    "lossy": Case(list_events=cluster_cases.list_lossy_links),
    "killed": Case(148, 4, cluster_cases.list_node_faults("kill_node")),
    "frozen": Case(148, 4, cluster_cases.list_node_faults("pause_node")),
    "two-cores": Case(1200, 4, cluster_cases.list_cloud_edges, core_count=2),
    "national": Case(390, 1.3, preset="national"),
    "hour": Case(3600, 4),
}


class Usage(NamedTuple):
    """Totals over the node processes."""

    time_s: float
    written_bytes: int  # to the block device
    resident_bytes: int
    stored_bytes: int


def sample_usage(launcher: psutil.Process, output_directory: Path) -> Usage:
    nodes = [child for child in launcher.children() if "node_process" in " ".join(child.cmdline())]
    return Usage(
        time.monotonic(),
        sum(node.io_counters().write_bytes for node in nodes),
        sum(node.memory_info().rss for node in nodes),
        sum(path.stat().st_size for path in output_directory.glob("cluster/node-*/*")),
    )


def run_simulation(
    command: list[str], output_directory: Path, core_count: int | None
) -> list[Usage]:
    """Run `command`, and sample the nodes every 5 s while it dispatches."""
    cores = sorted(os.sched_getaffinity(0))[-(core_count or 0) :]
    samples: list[Usage] = []
    with psutil.Popen(
        [*command, "--output", str(output_directory)],
        stdout=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: os.sched_setaffinity(0, cores),
    ) as launcher:
        for line in launcher.stdout:
            if " s  target " in line and (not samples or time.monotonic() > samples[-1].time_s + 5):
                with suppress(psutil.Error, FileNotFoundError):
                    samples.append(sample_usage(launcher, output_directory))
    return samples


def summarise_usage(samples: list[Usage], replicated_home_count: int) -> dict[str, Any]:
    """Return the write rate after the first quarter, and the peak sizes in each quarter."""
    first, last = samples[len(samples) // 4], samples[-1]
    rate = (last.written_bytes - first.written_bytes) / (last.time_s - first.time_s)
    peaks_mb = np.array([part.max(axis=0) for part in np.array_split(samples, 4)]) // 10**6
    return {
        "log_bytes_per_home_s": round(rate / replicated_home_count, 4),
        "node_memory_mb": peaks_mb[:, 2].astype(int).tolist(),
        "node_disk_mb": peaks_mb[:, 3].astype(int).tolist(),
    }


def inspect_records(scenario_path: Path, output_directory: Path) -> dict[str, Any]:
    scenario = load_scenario(str(scenario_path))
    records = collect_records(scenario, [output_directory / "cluster"])
    samples = [record for _, record in records.field if isinstance(record, FeederSample)]
    epochs = {
        (record.first_feeder, record.lease_id.epoch)
        for time_s, record in records.headroom
        if time_s > records.origin_s
    }
    return {
        "released": compute_released_shares(samples, open_grid(scenario.grid), scenario.planning),
        "feeder_head_changes": len(epochs) - len(records.topology.shards),
    }


def measure_case(
    case: Case, seed: int, directory: Path, python: str = sys.executable, **cluster: Any
) -> dict[str, Any]:
    """`python` may belong to another checkout, whose feeders are then not sampled."""
    events = case.list_events(case.duration_s)
    scenario = cluster_cases.create_scenario(
        seed, case.duration_s, case.interval_s, case.preset, events, **cluster
    )
    if python != sys.executable:
        del scenario["sampled_feeders"], scenario["feeder_sample_stride"]
    scenario_path, output_directory = directory / "scenario.toml", directory / "output"
    scenario_path.write_bytes(msgspec.toml.encode(scenario))
    command = [python, "-u", "-m", "cellvpp", "simulate", str(scenario_path)]
    usage = run_simulation(command, output_directory, case.core_count)

    summary = json.loads((output_directory / "summary.json").read_text())
    result = {key: summary[key] for key in SUMMARY_KEYS}
    result["violation_count"] = sum(summary["violations"].values())
    result["cores"] = {
        name: round(cpu_s / case.duration_s, 3) for name, cpu_s in summary["cpu_s"].items()
    }
    if fault_times_s := {int(event["at_s"]) for event in events if "node" in event}:
        rows = map(json.loads, (output_directory / "dispatches.jsonl").read_text().splitlines())
        result["failover_ms"] = [
            row["desk_latency_ms"] for row in rows if row["at_s"] in fault_times_s
        ]
    else:
        result |= summarise_usage(usage, summary["home_count"] * cluster.get("replicas", 3))
    if python == sys.executable:
        result |= inspect_records(scenario_path, output_directory)
    return result


def parse_arguments(description: str | None) -> tuple[Case, int, dict[str, Any]]:
    """Return the case, the seed and the options for `measure_case` from the command line."""
    parser = argparse.ArgumentParser(description=description, argument_default=argparse.SUPPRESS)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10**6)
    parser.add_argument("--preset")
    parser.add_argument("--python", help="the interpreter of another checkout to measure")
    parser.add_argument("--separate-heads", action="store_true")
    for name in ("--duration-s", "--interval-s"):
        parser.add_argument(name, type=float)
    for name in ("--core-count", "--nodes", "--fleets", "--cells-per-group"):
        parser.add_argument(name, type=int)
    options = vars(parser.parse_args())
    overrides = {name: options.pop(name) for name in Case._fields if name in options}
    return CASES[options.pop("case")]._replace(**overrides), options.pop("seed"), options


if __name__ == "__main__":
    case, seed, options = parse_arguments(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps({"seed": seed} | measure_case(case, seed, Path(directory), **options)))
