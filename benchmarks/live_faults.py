"""The intervals and leases that each fault costs a live cluster of three sites, in real conditions.

python -m benchmarks.live_faults [--homes 3000000] [--nodes 9] [--seeds 1 2 3] [--faults NAME ...]

Each seed is one `cellvpp simulate`, which plays every fault once. `none` shows the intervals that
are missed without a fault, and the nodes' load: choose `--nodes` or `--homes` to set that.
"""

import argparse
import itertools
import json
import shutil
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.growth import start_simulation
from benchmarks.scorecard.real_condition_rows import POLLED_FIELD
from benchmarks.scorecard.runner import write_scenario

SITE_COUNT = 3
FAULT_DURATION_S = 24
SAMPLE_SPAN_S = 6, 17  # from the start of a fault's period; with the timeout, inside the fault
TIMEOUT_S = 6  # of a node's metrics, which wait for a pass over its homes
# The time from each fault's start to the next fault. It includes the recovery.
FAULT_PERIODS_S = {
    "none": 48,
    "killed-head": 60,
    "paused-head": 60,
    "lost-site": 80,
    "site-cut": 48,
    "slow-fsync": 40,
    "loss-in-model-change": 120,
}


def create_real_table(home_count):
    """Return an uneven three-phase grid of mostly polled homes, with a target of 100 W a home."""
    return {
        "grid": {"homes": home_count, "phases": 3, "size_skew": 1.0},
        "field": POLLED_FIELD | {"battery_state_of_charge": 0.6, "poll_interval_s": 60},
        "desk": {"regulation_mw": 100e-6 * home_count},
    }


def list_events(name, at_s, node_count):
    sites = [
        [node for node in range(node_count) if node * SITE_COUNT // node_count == site]
        for site in range(SITE_COUNT)
    ]
    fault = {"at_s": at_s, "duration_s": FAULT_DURATION_S}
    kill = fault | {"kind": "kill_node", "node": "dispatcher_head"}
    change = {"at_s": at_s, "kind": "apply_model", "added_solar_systems": 10}
    return {
        "none": [],
        "killed-head": [kill],
        "paused-head": [fault | {"kind": "pause_node", "node": "dispatcher_head"}],
        "lost-site": [kill | {"node": sites[0]}],
        "site-cut": [fault | {"kind": "cut_links", "node": sites[1], "peers": sites[2]}],
        "slow-fsync": [fault | {"kind": "slow_disk", "node": "all", "fsync_ms": 500}],
        "loss-in-model-change": [change, kill | {"at_s": at_s + 4, "node": "cell_head"}],
    }[name]


def read_metrics(config):
    """Return the unlabelled metrics of each node that answers, by URL."""

    def read_node(url):
        request = urllib.request.Request(
            f"{url}/metrics", headers={"authorization": f"Bearer {config['token']}"}
        )
        with suppress(OSError), urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            families = text_string_to_metric_families(response.read().decode())
            samples = (sample for family in families for sample in family.samples)
            metrics[url] = {sample.name: sample.value for sample in samples if not sample.labels}
            metrics[url]["time_s"] = time.monotonic()

    metrics = {}
    with ThreadPoolExecutor(len(config["urls"])) as pool:
        list(pool.map(read_node, config["urls"]))
    return metrics


def describe_load(first, last):
    def list_rates(name):
        return [
            (last[url].get(name, 0) - first[url].get(name, 0))
            / (last[url]["time_s"] - first[url]["time_s"])
            for url in first.keys() & last.keys()
        ]

    if not (loads := list_rates("process_cpu_seconds_total")):
        return "no node answered both requests for its metrics"
    step_s = max((each.get("cellvpp_longest_step_seconds", 0) for each in last.values()), default=0)
    return (
        f"load {min(loads):.0%} to {max(loads):.0%} on {len(loads)} nodes, "
        f"longest step {1000 * step_s:.0f} ms, "
        f"{sum(list_rates('cellvpp_transport_sent_bytes_total')) / 1000:,.0f} kB/s sent, "
        f"{sum(list_rates('cellvpp_forwarded_messages_total')):,.0f} messages/s forwarded"
    )


def sample_loads(output_directory, starts_s):
    """Call this at the first dispatch. Return a description of each fault's load."""
    origin_s, descriptions = time.monotonic(), []
    config = json.loads((output_directory / "cluster" / "client.json").read_text())
    for start_s in starts_s:
        samples = []
        for offset_s in SAMPLE_SPAN_S:
            time.sleep(max(origin_s + start_s + offset_s - time.monotonic(), 0))
            samples.append(read_metrics(config))
        descriptions.append(describe_load(*samples))
    return descriptions


def mark_interval(row):
    if row["error"] is not None or row["missed_deadline"]:
        return "R"
    if row["unavailable_cell_count"]:
        return "u" if row["on_target"] else "U"
    return "." if row["on_target"] else "x"


def run_seed(options, seed, directory):
    """Print one run, and count the intervals that are off target or incomplete, by fault."""
    periods_s = map(FAULT_PERIODS_S.__getitem__, options.faults)
    times_s, random = list(itertools.accumulate(periods_s, initial=options.warm_up_s)), Random(seed)
    events = [
        event
        for name, start_s in zip(options.faults, times_s, strict=False)
        for event in list_events(name, start_s + round(random.uniform(0, 4), 2), options.nodes)
    ]
    table = create_real_table(options.homes) | {
        "seed": seed,
        "duration_s": times_s[-1],
        "cluster": {"nodes": options.nodes, "sites": SITE_COUNT},
        "events": events,
    }
    table["grid"] |= {"feeders": options.feeders} if options.feeders else {}
    path = write_scenario(directory / f"faults-{seed}.toml", table)
    output_directory = directory / f"run-{seed}"
    with start_simulation(path, output_directory):
        # Nodes on separate hosts share no derived tables, so a new replica must build its own.
        shutil.rmtree(output_directory / "cluster" / "derived-model", ignore_errors=True)
        loads = sample_loads(output_directory, times_s[:-1])
    summary = json.loads((output_directory / "summary.json").read_text())
    rows = list(map(json.loads, (output_directory / "dispatches.jsonl").read_text().splitlines()))
    print(
        f"{seed=}: {summary['unforced_lapse_count']} unforced lapses, "
        f"{sum(summary['violations'].values())} violations, failures: {summary['failures']}"
    )
    miss_counts = Counter()
    spans_s = itertools.pairwise(times_s)
    for name, (start_s, end_s), load in zip(options.faults, spans_s, loads, strict=True):
        selected = [row for row in rows if start_s <= row["at_s"] < end_s]
        marks = "".join(map(mark_interval, selected))
        miss_counts[name, "off target"] = sum(not row["on_target"] for row in selected)
        miss_counts[name, "incomplete"] = sum(map(marks.count, "RuU"))
        slowest_s = max(row["desk_latency_ms"] or 0 for row in selected) / 1000
        print(f"  {name:21} {marks:30} slowest report {slowest_s:.1f} s, {load}", flush=True)
    return miss_counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homes", type=int, default=3_000_000)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--feeders", type=int, help="a small grid needs one for each node")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--faults", nargs="+", choices=FAULT_PERIODS_S, default=[*FAULT_PERIODS_S])
    parser.add_argument("--warm-up-s", type=int, default=240)
    parser.add_argument("--output", type=Path, help="an existing directory that keeps the runs")
    options = parser.parse_args()
    print("One character per interval: . on target, x off target, R no timely report;")
    print("with an unavailable cell: u on target, U off target")
    worst_counts = Counter()
    with tempfile.TemporaryDirectory() as directory:
        for seed in options.seeds:
            worst_counts |= run_seed(options, seed, options.output or Path(directory))
    print("In the worst seed: intervals off target; without a timely report of every cell; in all")
    for name in options.faults:
        counts = worst_counts[name, "off target"], worst_counts[name, "incomplete"]
        print(f"  {name:21} {counts[0]:3} {counts[1]:3} {FAULT_PERIODS_S[name] // 4:3}")


if __name__ == "__main__":
    main()
