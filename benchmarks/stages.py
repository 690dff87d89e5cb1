"""Shows where the time of a live run goes: python -m benchmarks.stages [--homes 3000000] [--real]

An uneven three-phase grid in the realistic field follows a regulation signal. A cloud passes, and a
cell head is killed. The Markdown tables give each phase of a dispatch and of a round of envelopes.
"""

import argparse
import json
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path

import numpy as np

from benchmarks.cluster import SUMMARY_KEYS
from benchmarks.growth import start_simulation
from benchmarks.live_faults import create_real_table
from benchmarks.scorecard.runner import write_scenario
from benchmarks.timing.stage_points import DISPATCH_POINTS, ROUND_POINTS
from benchmarks.timing.traces import USES, Request, Trace, group_requests, measure_phases
from cellvpp.runtime.clock import read_monotonic_s

INTERVAL_S = 4
CLUSTER_KEYS = ("nodes", "fleets", "cells_per_group")
FLOOR_BYTES_PER_HOME = 500  # that a round and its dispatch must move; see journal/time-table.md


def create_table(options: argparse.Namespace) -> dict:
    table, duration_s = create_real_table(options.homes), options.duration_s
    if not options.real:
        table["field"] = {"model": "realistic"}
    cloud = {"kind": "cloud_edge", "at_s": duration_s // 4, "duration_s": 36, "ramp_s": 30}
    kill_s = INTERVAL_S * (duration_s * 3 // 4 // INTERVAL_S) + 0.003
    counts = {name: getattr(options, name) for name in CLUSTER_KEYS}
    return table | {
        "seed": options.seed,
        "start_time": "12:00",
        "duration_s": duration_s,
        "cluster": {name: count for name, count in counts.items() if count},
        "events": [
            cloud | {"solar_systems": options.homes * 2 // 15, "irradiance": 0.2},
            {"kind": "kill_node", "node": "cell_head", "at_s": kill_s, "duration_s": 14},
        ],
    }


def measure_bandwidth_bytes_per_s() -> float:
    """Return the best rate at which one core reads and writes memory in a copy."""
    source, target, durations_s = np.ones(1 << 26), np.ones(1 << 26), []
    for _ in range(3):
        start_s = time.perf_counter()
        np.copyto(target, source)
        durations_s.append(time.perf_counter() - start_s)
    return 2 * source.nbytes / min(durations_s)


def print_row(cells: Iterable[object]) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*titles: str) -> None:
    print()
    print_row(titles)
    print_row(["---"] * len(titles))


def format_ms(durations_s: Iterable[float]) -> str:
    return "; ".join(f"{1000 * duration_s:.0f}" for duration_s in durations_s)


def format_percentages(uses_s: np.ndarray) -> list[str]:
    return [f"{100 * use_s / max(uses_s.sum(), 1e-9):.0f}" for use_s in uses_s]


def print_phases(title: str, requests: Iterable[Request]) -> None:
    """Times are in ms since the request's start. Uses are percentages, up to the 90%."""
    phases = defaultdict(list)
    for request in requests:
        for point, phase in measure_phases(request):
            phases[point].append(phase)
    print_header(
        *(title, "typical: half; 90%; last", "slowest 1%", *USES, "waiting for"),
        "the last had, over the median",
    )
    for point, samples in phases.items():
        quantiles_s, uses_s, excess_s, work_ratios = map(np.array, zip(*samples, strict=True))
        mean_excess_s = excess_s.mean(axis=0)
        causes = [
            f"{1000 * mean_excess_s[use]:.0f} ms {USES[use]}"
            for use in np.argsort(-mean_excess_s)[:2]
            if mean_excess_s[use] >= 0.001
        ]
        causes += [f"{work_ratios.mean():.2f} times the homes"] * bool(point.shard_path)
        slowest_s = np.quantile(quantiles_s, 0.99, axis=0, method="inverted_cdf")
        times_ms = format_ms(np.median(quantiles_s, axis=0)), format_ms(slowest_s)
        percentages = format_percentages(uses_s.sum(axis=0))
        print_row([point.phase, *times_ms, *percentages, point.awaited, ", ".join(causes)])


def print_tables(directory: Path, traces: list[Trace]) -> None:
    summary = json.loads((directory / "summary.json").read_text())
    rows = map(json.loads, (directory / "dispatches.jsonl").read_text().splitlines())
    rows = {row["sequence"]: row for row in rows if row["error"] is None}
    offset_s = read_monotonic_s() - time.time()
    starts_s = {
        sequence: datetime.fromisoformat(row["issued_at"]).timestamp() + offset_s
        for sequence, row in rows.items()
    }
    first_s, end_s = min(starts_s.values()), min(starts_s.values()) + summary["duration_s"]
    home_s = summary["home_count"] * summary["duration_s"]
    bandwidth = measure_bandwidth_bytes_per_s()
    figures = {key: summary[key] for key in ("home_count", *SUMMARY_KEYS, "skipped_fraction")}
    figures["violation_count"] = sum(summary["violations"].values())
    figures["ns_per_home_s"] = {
        role: round(1e9 * cpu_s / home_s) for role, cpu_s in summary["cpu_s"].items()
    }
    figures["copy_gb_per_s"] = round(bandwidth / 1e9, 1)
    figures["floor_ns_per_home_s"] = round(1e9 * FLOOR_BYTES_PER_HOME / bandwidth / INTERVAL_S, 1)
    print(json.dumps(figures))

    def find_dispatch(sequence: int, time_s: float) -> tuple[int, float] | None:
        """A new head's resumption of a dispatch, after its report, is no part of it."""
        start_s = starts_s.get(sequence)
        is_open = start_s and time_s < start_s + rows[sequence]["desk_latency_ms"] / 1000
        return (sequence, start_s) if is_open else None

    def find_round(requested_us: int, _time_s: float) -> tuple[int, float] | None:
        start_s = requested_us / 1e6
        return (int(start_s // INTERVAL_S), start_s) if first_s < start_s < end_s else None

    print_phases("dispatch", group_requests(traces, DISPATCH_POINTS, find_dispatch).values())
    print_phases("round", group_requests(traces, ROUND_POINTS, find_round).values())
    print_header("whole run", *USES)
    for role in ("node", "fleet"):
        uses_s = sum(each.measure_uses_s(first_s, end_s) for each in traces if each.role == role)
        print_row([f"{role} processes", *format_percentages(uses_s)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=3_000_000)
    parser.add_argument("--real", action="store_true", help="polled homes and standard curves")
    parser.add_argument("--duration-s", type=int, default=160)
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10**6)
    for name in CLUSTER_KEYS:
        parser.add_argument(f"--{name.replace('_', '-')}", type=int)
    options, root = parser.parse_args(), Path(__file__).resolve().parent
    with (
        tempfile.TemporaryDirectory() as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as trace_directory,
    ):
        paths = [str(root / "timing"), str(root.parent), os.environ.get("PYTHONPATH")]
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
        os.environ["CELLVPP_TRACE_DIRECTORY"] = trace_directory
        scenario = write_scenario(Path(directory) / "stages.toml", create_table(options))
        with start_simulation(scenario, Path(directory) / "run"):
            print(f"seed {options.seed}", flush=True)
        traces = list(map(Trace, Path(trace_directory).iterdir()))
        print_tables(Path(directory) / "run", traces)


if __name__ == "__main__":
    main()
