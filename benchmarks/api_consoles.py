"""Scripted consoles, which send the requests of `api/console/main.js` and `store.js`."""

import asyncio
import multiprocessing
import os
import random
from collections.abc import Iterator
from contextlib import contextmanager
from ctypes import Structure, c_bool, c_int

import aiohttp
import msgspec
import uvloop

from cellvpp.api.routes.monitoring import Overview

CONSOLE_COUNT = 50
VIEWS = ("feeders", "cells", "homes", "overview", "dispatches", "cluster")
REFRESH_INTERVAL_S = 2
REFRESHES_PER_RESOURCE = 5
HISTORY_PATH = "/v1/dispatches?descending=true&limit=225"
CHROMIUM_HEADERS = {
    "accept-encoding": "gzip, deflate, br, zstd",
    "accept-language": "en-US,en;q=0.9",
    "cache-control": "max-stale",
    "connection": "keep-alive",
    "sec-ch-ua": '"Chromium";v="156"',
    "sec-ch-ua-mobile": "?0",
    "sec-ch-ua-platform": '"Linux"',
    "sec-fetch-dest": "empty",
    "sec-fetch-mode": "cors",
    "sec-fetch-site": "same-origin",
}


class ConsoleState(Structure):
    """Shared between the benchmark and the consoles' process."""

    _fields_ = (("is_active", c_bool), ("request_count", c_int), ("incomplete_count", c_int))


def open_session(url, token, headers=()):
    headers = dict(headers, authorization=f"Bearer {token}")
    return aiohttp.ClientSession(url, headers=headers, raise_for_status=True)


class ScriptedConsole:
    def __init__(self, session, state, rng):
        self._session = session
        self._state = state
        self._rng = rng

    async def poll_overview(self):
        """Every view polls the overview, and loads the history if its reports leave a gap."""
        newest_sequence = 0
        await asyncio.sleep(self._rng.uniform(0, REFRESH_INTERVAL_S))
        while True:
            await self._wait_for_refresh()
            overview = msgspec.json.decode(await self._fetch_json("/v1/overview"), type=Overview)
            if not (overview.capacity and overview.feeders and overview.reports):
                self._state.incomplete_count += 1
                continue
            if (overview.reports.next_cursor or 0) > newest_sequence:
                await self._fetch_json(HISTORY_PATH)
            newest_sequence = overview.reports.dispatches[0].sequence

    async def poll_resource(self, collection, id_count):
        """A feeder, cell or home view also polls its resource, on a timer of its own."""
        await asyncio.sleep(self._rng.uniform(0, REFRESH_INTERVAL_S))
        while True:
            path = f"/v1/{collection}/{self._rng.randrange(id_count)}"
            for _ in range(REFRESHES_PER_RESOURCE):
                await self._wait_for_refresh()
                await self._fetch_json(path)

    async def _wait_for_refresh(self):
        """The jitter keeps a console from locking to one phase of the dispatch interval."""
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_S * self._rng.uniform(0.9, 1.1))
            if self._state.is_active:
                return

    async def _fetch_json(self, path):
        self._state.request_count += 1
        return await (await self._session.get(path)).read()


async def count_resources(session):
    overview = await (await session.get("/v1/overview")).json()
    feeder_count = len(overview["feeders"]["is_fresh"])
    last_feeder = await (await session.get(f"/v1/feeders/{feeder_count - 1}")).json()
    return {
        "feeders": feeder_count,
        "cells": last_feeder["cells"][-1]["id"] + 1,
        "homes": overview["capacity"]["home_count"],
    }


def _run_consoles(url, token, id_counts, seed, state):
    async def play_console(index):
        view = VIEWS[index % len(VIEWS)]
        async with open_session(url, token, CHROMIUM_HEADERS | {"referer": url}) as session:
            console = ScriptedConsole(session, state, random.Random(seed * CONSOLE_COUNT + index))
            polls = [console.poll_resource(view, id_counts[view])] if view in id_counts else []
            await asyncio.gather(console.poll_overview(), *polls)

    async def play_consoles():
        await asyncio.gather(*map(play_console, range(CONSOLE_COUNT)))

    # Real consoles run on other machines, so this process must not take a core from the cluster.
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    uvloop.run(play_consoles())


@contextmanager
def start_consoles(url, token, id_counts, seed) -> Iterator[ConsoleState]:
    """Run the consoles in another process. They send requests only while `is_active` is set."""
    context = multiprocessing.get_context("spawn")
    state = context.RawValue(ConsoleState)
    process = context.Process(target=_run_consoles, args=(url, token, id_counts, seed, state))
    process.start()
    try:
        yield state
        if not process.is_alive():
            raise RuntimeError(f"the consoles' process exited with code {process.exitcode}")
    finally:
        process.terminate()
        process.join()
