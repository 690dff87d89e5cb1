"""Times reports with one resource and with many, on a running cluster without resources.

cellvpp up --preset ruvela --data-dir DIR
python -m benchmarks.resources DIR --resources 200

Each resource gets a target every 4 s: either spread over the interval, or all at once. The cases
alternate, and the resources are deleted after each. A report that answers another target stops the
run, and one that misses its target, which is well within the capacity, is counted as short.
"""

import argparse
import asyncio
import time
from pathlib import Path

import numpy as np

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.runtime.credentials import read_client_config

INTERVAL_S = 4.0
WARM_UP_COUNT = 2
CAPACITY_FRACTION = 0.3
MAX_ERROR_FRACTION = 0.1  # of the target


def divide_feeders(feeder_ids, resource_count, is_uneven):
    """Return each resource's feeder ids. If `is_uneven`, three resources have half of them."""
    half = len(feeder_ids) // 2
    parts = (
        np.array_split(feeder_ids[:half], 3) + np.array_split(feeder_ids[half:], resource_count - 3)
        if is_uneven
        else np.array_split(feeder_ids, resource_count)
    )
    return {f"region-{index}": part.tolist() for index, part in enumerate(parts)}


async def time_reports(client, names, spread_s, interval_count):
    """Return each report's latency in seconds, or infinity if it has failed, and if it is short."""
    capacities = [await client.get_capacity(resource=name) for name in names]
    origin_s = time.monotonic()

    async def time_report(interval, index):
        due_s = origin_s + interval * INTERVAL_S + spread_s * index / len(names)
        await asyncio.sleep(due_s - time.monotonic())
        change_mw = -CAPACITY_FRACTION * capacities[index].down_mw * (1 + interval % 2 / 10)
        try:
            report = await client.post_target(change_mw, resource=names[index])
        except ApiError:
            return np.inf, False
        latency_s = time.monotonic() - due_s
        if report.resource != names[index] or abs(report.target_mw - change_mw) > 1e-6:
            raise ValueError(f"{names[index]} posted {change_mw} MW, and got {report}")
        is_short = abs(report.expected_mw - change_mw) > MAX_ERROR_FRACTION * abs(change_mw)
        return latency_s, is_short or report.unavailable_cell_count > 0

    intervals = range(WARM_UP_COUNT + interval_count)
    posts = (time_report(interval, index) for interval in intervals for index in range(len(names)))
    return np.array(await asyncio.gather(*posts))[WARM_UP_COUNT * len(names) :].T


def print_latencies(label, latencies_s, is_short):
    p50_ms, p99_ms = 1000 * np.percentile(latencies_s, (50, 99), method="higher")
    counts = f"{np.isinf(latencies_s).sum()} failed, {is_short.sum():.0f} short"
    print(f"{label:<24} p50 {p50_ms:7.1f} ms  p99 {p99_ms:7.1f} ms  {counts}", flush=True)


async def run_benchmark(data_directory, resources, intervals, repeats, uneven):
    async with Client(read_client_config(data_directory)) as client:
        await client.connect_to_head()
        parts = divide_feeders((await client.list_feeders()).id, resources, uneven)
        for _ in range(repeats):
            print_latencies("1 resource", *await time_reports(client, ["default"], 0, intervals))
            for name, feeders in parts.items():
                await client.set_resource(name, feeders)
            for label, spread_s in (("spread", INTERVAL_S), ("at once", 0)):
                results = await time_reports(client, list(parts), spread_s, intervals)
                print_latencies(f"{resources} resources, {label}", *results)
            for name in parts:
                await client.delete_resource(name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--resources", type=int, default=200)
    parser.add_argument("--intervals", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--uneven", action="store_true", help="3 resources get half of the feeders")
    asyncio.run(run_benchmark(**vars(parser.parse_args())))
