"""Times each read route, and dispatch with and without 50 open consoles.

`python -m benchmarks.api_routes` starts its own cluster with `size_skew = 1.0`. With an argument
DIR, it uses the running cluster of `cellvpp up --data-dir DIR`.
"""

import asyncio
import json
import math
import random
import tempfile
import time
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import typer
import uvloop

from benchmarks.api_consoles import CONSOLE_COUNT, count_resources, open_session, start_consoles
from cellvpp.api.client import Client
from cellvpp.grid.spec import GridSpec
from cellvpp.runtime.credentials import read_client_config
from cellvpp.simulator.live.cluster import launch_cluster
from cellvpp.simulator.live.plan import plan_launch
from cellvpp.simulator.scenario import Scenario

WARM_UP_S = 10
DISPATCHES_PER_BLOCK = 10
READS_PER_ROUTE = 30
READ_PATHS = [
    "/healthz",
    "/metrics",
    "/v1/status",
    "/v1/capacity",
    "/v1/overview",
    "/v1/feeders",
    "/v1/feeders/{feeders}",
    "/v1/cells/{cells}",
    "/v1/homes/{homes}",
    "/v1/dispatches/1",
    "/v1/dispatches",
]


class Workload(NamedTuple):
    seed: int
    round_count: int
    dispatch_count: int  # per round, with consoles and again without
    interval_s: float


async def time_reads(session, id_counts, rng):
    for path in READ_PATHS:
        durations_ms = []
        for _ in range(READS_PER_ROUTE):
            await asyncio.sleep(0.05)
            ids = {collection: rng.randrange(count) for collection, count in id_counts.items()}
            started_at_s = time.perf_counter()
            await (await session.get(path.format(**ids))).read()
            durations_ms.append(1000 * (time.perf_counter() - started_at_s))
        print(f"{path:22} p50 {np.median(durations_ms):5.2f}  max {max(durations_ms):5.1f} ms")


async def time_dispatches(client, consoles, workload, rng):
    """Return latencies in ms, from the scheduled post, without consoles and with them.

    The consoles are on for a random one of each two blocks, so both sides see the same noise.
    """
    block_count = workload.dispatch_count // DISPATCHES_PER_BLOCK
    blocks = [rng.sample([False, True], 2) for _ in range(block_count)]
    amplitude_mw = (await client.get_capacity()).down_mw / 15
    latencies_ms, scheduled_s = ([], []), time.perf_counter()
    for is_active in np.repeat(blocks, DISPATCHES_PER_BLOCK).tolist():
        consoles.is_active = is_active
        scheduled_s += workload.interval_s
        await asyncio.sleep(scheduled_s - time.perf_counter())
        await client.post_target(-amplitude_mw * rng.random())
        latencies_ms[is_active].append(1000 * (time.perf_counter() - scheduled_s))
    return latencies_ms


def print_comparison(label, latencies_ms):
    """Print both sides, and the change in p99 with its 95% bootstrap interval."""
    for console_count, samples_ms in zip((0, CONSOLE_COUNT), latencies_ms, strict=True):
        p50, p90, p99, maximum = np.percentile(samples_ms, [50, 90, 99, 100])
        print(
            f"{label}, {console_count:2} consoles: "
            f"p50 {p50:.2f}  p90 {p90:.2f}  p99 {p99:.2f}  max {maximum:.1f} ms"
        )
    blocks = np.reshape(latencies_ms, (2, -1, DISPATCHES_PER_BLOCK))
    indices = np.random.default_rng(0).integers(blocks.shape[1], size=(1000, blocks.shape[1]))
    without_ms, with_ms = np.percentile(blocks[:, indices], 99, axis=(2, 3))
    low, high = np.percentile(with_ms / without_ms - 1, [2.5, 97.5])
    without_ms, with_ms = np.percentile(latencies_ms, 99, axis=1)
    print(f"{label}: p99 {with_ms / without_ms - 1:+.1%} ({low:+.1%} to {high:+.1%})", flush=True)


async def compare_console_load(client, consoles, workload, rng):
    rounds_ms = []
    for index in range(workload.round_count):
        rounds_ms.append(await time_dispatches(client, consoles, workload, rng))
        print_comparison(f"round {index + 1}", rounds_ms[-1])
    latencies_ms = np.hstack(rounds_ms)
    if workload.round_count > 1:
        print_comparison("all rounds", latencies_ms)
    rate_per_s = consoles.request_count / (latencies_ms.shape[1] * workload.interval_s)
    print(
        f"consoles: {rate_per_s:.0f} requests/s, {consoles.incomplete_count} incomplete overviews"
    )
    return latencies_ms


async def run_benchmarks(config, workload):
    """All reads go to the dispatcher's head, which is the worst case for dispatch."""
    rng = random.Random(workload.seed)
    async with Client(config) as client:
        await client.connect_to_head()
        await client.post_target(0)
        status = await client.get_status()
        url = next(node.url for node in status.nodes if node.id == status.dispatcher_head)
        async with open_session(url, config.token) as session:
            id_counts = await count_resources(session)
            print(f"seed {workload.seed}, {len(status.nodes)} nodes, {id_counts['homes']:,} homes")
            with start_consoles(url, config.token, id_counts, workload.seed) as consoles:
                await asyncio.sleep(WARM_UP_S)
                latencies_ms = await compare_console_load(client, consoles, workload, rng)
            if (await client.get_status()).dispatcher_head != status.dispatcher_head:
                raise RuntimeError(f"node {status.dispatcher_head} no longer heads the dispatcher")
            await time_reads(session, id_counts, rng)
    return latencies_ms


async def run_on_new_cluster(preset, workload):
    grid = GridSpec(seed=workload.seed, preset=preset, size_skew=1.0)
    scenario = Scenario(name=preset, seed=workload.seed, duration_s=math.inf, grid=grid)
    with tempfile.TemporaryDirectory() as directory, plan_launch(scenario, print) as plan:
        async with launch_cluster(plan, Path(directory), print) as cluster:
            cluster.write_field_plan(cluster.clock.read_s())
            return await run_benchmarks(read_client_config(Path(directory)), workload)


def main(
    data_directory: Annotated[Path | None, typer.Argument()] = None,
    preset: str = "ruvela",
    seed: int = int(time.time()) % 10**6,
    round_count: int = 3,
    dispatch_count: int = 1000,
    interval_s: float = 0.22,
    samples_file: Path | None = None,
):
    """Keep INTERVAL_S above 0.2: nodes count closer dispatches as one."""
    workload = Workload(seed, round_count, dispatch_count, interval_s)
    latencies_ms = uvloop.run(
        run_benchmarks(read_client_config(data_directory), workload)
        if data_directory
        else run_on_new_cluster(preset, workload)
    )
    if samples_file:
        samples_file.write_text(json.dumps(latencies_ms.tolist()))


if __name__ == "__main__":
    typer.run(main)
