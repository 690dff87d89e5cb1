"""Times the routes of a running cluster, and dispatch with and without 50 open consoles.

Start `cellvpp up --data-dir DIR`, then run `python -m benchmarks.api_routes DIR`.
"""

import asyncio
import multiprocessing
import random
import time
from pathlib import Path

import aiohttp
import typer
import uvloop

from benchmarks.timing.percentiles import print_percentiles
from cellvpp.api.client import Client
from cellvpp.runtime.credentials import read_client_config

CONSOLE_COUNT = 50
CONSOLE_REFRESH_INTERVAL_S = 2
DISPATCHES_PER_BLOCK = 10
READ_PATHS = [
    "/healthz",
    "/readyz",
    "/metrics",
    "/v1/status",
    "/v1/capacity",
    "/v1/overview",
    "/v1/feeders",
    "/v1/feeders/0",
    "/v1/cells/0",
    "/v1/homes/0",
    "/v1/dispatches/1",
    "/v1/dispatches",
    "/v1/dispatches.csv",
]


def open_session(url, token):
    return aiohttp.ClientSession(
        url, headers={"authorization": f"Bearer {token}"}, raise_for_status=True
    )


async def play_console(url, token, is_active, index):
    """Send what one open console sends. Every fifth shows a cell of its own."""
    paths = ["/v1/overview"] + ([f"/v1/cells/{index}"] if index % 5 == 0 else [])
    await asyncio.sleep(random.uniform(0, CONSOLE_REFRESH_INTERVAL_S))
    async with open_session(url, token) as session:
        while True:
            for path in paths if is_active.value else ():
                await (await session.get(path, headers={"cache-control": "max-stale"})).read()
            await asyncio.sleep(CONSOLE_REFRESH_INTERVAL_S)


def run_consoles(url, token, is_active):
    async def play_consoles():
        await asyncio.gather(
            *(play_console(url, token, is_active, index) for index in range(CONSOLE_COUNT))
        )

    uvloop.run(play_consoles())


async def time_dispatches(client, count, interval_s):
    amplitude_mw = (await client.get_capacity()).down_mw / 30
    durations_ms = []
    for _ in range(count):
        await asyncio.sleep(random.uniform(0.5, 1.5) * interval_s)
        started_at_s = time.perf_counter()
        await client.post_target(random.uniform(-2 * amplitude_mw, 0))
        durations_ms.append(1000 * (time.perf_counter() - started_at_s))
    return durations_ms


async def time_reads(url, token):
    async with open_session(url, token) as session:
        for path in READ_PATHS:
            durations_ms = []
            for _ in range(20):
                await asyncio.sleep(0.05)
                started_at_s = time.perf_counter()
                content = await (await session.get(path)).read()
                durations_ms.append(1000 * (time.perf_counter() - started_at_s))
            print_percentiles(f"{path} ({len(content):,} B)", durations_ms)


async def compare_console_load(client, url, token, round_count, dispatch_count, interval_s):
    """Switch the consoles on and off every few dispatches, so that both see the same noise."""
    context = multiprocessing.get_context("spawn")
    is_active = context.Value("b", False)
    consoles = context.Process(target=run_consoles, args=(url, token, is_active), daemon=True)
    consoles.start()
    await asyncio.sleep(2 * CONSOLE_REFRESH_INTERVAL_S)
    for _ in range(round_count):
        durations_ms = {0: [], CONSOLE_COUNT: []}
        for console_count in dispatch_count // DISPATCHES_PER_BLOCK * list(durations_ms):
            is_active.value = console_count > 0
            samples_ms = await time_dispatches(client, DISPATCHES_PER_BLOCK, interval_s)
            durations_ms[console_count] += samples_ms
        if not consoles.is_alive():
            raise RuntimeError("a console's request failed")
        for console_count, samples_ms in durations_ms.items():
            print_percentiles(f"dispatch, {console_count} consoles", samples_ms)


def main(
    data_directory: Path, round_count: int = 3, dispatch_count: int = 300, interval_s: float = 0.05
):
    """All reads go to the dispatcher's head, which is the worst case for dispatch."""
    config = read_client_config(data_directory)

    async def run_benchmarks():
        async with Client(config) as client:
            await client.connect_to_head()
            await client.post_target(0)
            status = await client.get_status()
            url = next(node.url for node in status.nodes if node.id == status.dispatcher_head)
            await time_reads(url, config.token)
            await compare_console_load(
                client, url, config.token, round_count, dispatch_count, interval_s
            )

    uvloop.run(run_benchmarks())


if __name__ == "__main__":
    typer.run(main)
