"""Times reports with one resource and with many, on a running cluster without resources.

cellvpp up --preset ruvela --data-dir DIR
python -m benchmarks.resources DIR --resources 200

Each resource gets a target every 4 s: either spread over the interval, or all at once. The cases
alternate, and the resources are deleted after each.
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


async def time_reports(client, names, spread_s, interval_count):
    """Return each report's latency at the client in seconds, or infinity if it has failed."""
    capacities = [await client.get_capacity(resource=name) for name in names]
    origin_s = time.monotonic()

    async def time_report(interval, index):
        due_s = origin_s + interval * INTERVAL_S + spread_s * index / len(names)
        await asyncio.sleep(due_s - time.monotonic())
        change_mw = -CAPACITY_FRACTION * capacities[index].down_mw * (1 + interval % 2 / 10)
        try:
            await client.post_target(change_mw, resource=names[index])
        except ApiError:
            return np.inf
        return time.monotonic() - due_s

    intervals = range(WARM_UP_COUNT + interval_count)
    posts = (time_report(interval, index) for interval in intervals for index in range(len(names)))
    return np.array(await asyncio.gather(*posts))[WARM_UP_COUNT * len(names) :]


def print_latencies(label, latencies_s):
    p50_ms, p99_ms = 1000 * np.percentile(latencies_s, (50, 99), method="higher")
    failed_count = np.isinf(latencies_s).sum()
    print(
        f"{label:<24} p50 {p50_ms:7.1f} ms  p99 {p99_ms:7.1f} ms  {failed_count} failed", flush=True
    )


async def run_benchmark(data_directory, resources, intervals, repeats):
    async with Client(read_client_config(data_directory)) as client:
        await client.connect_to_head()
        parts = np.array_split((await client.list_feeders()).id, resources)
        names = [f"region-{index}" for index in range(resources)]
        for _ in range(repeats):
            print_latencies("1 resource", await time_reports(client, ["default"], 0, intervals))
            for name, feeders in zip(names, parts, strict=True):
                await client.set_resource(name, feeders)
            for label, spread_s in (("spread", INTERVAL_S), ("at once", 0)):
                latencies_s = await time_reports(client, names, spread_s, intervals)
                print_latencies(f"{resources} resources, {label}", latencies_s)
            for name in names:
                await client.delete_resource(name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--resources", type=int, default=200)
    parser.add_argument("--intervals", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    asyncio.run(run_benchmark(**vars(parser.parse_args())))
