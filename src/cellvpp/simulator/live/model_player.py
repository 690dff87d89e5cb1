"""Plays a scenario's `apply_model` events through the API, as an operator would."""

import asyncio
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from cellvpp.api import model_changes
from cellvpp.api.client import Client
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.errors import InputError
from cellvpp.model.index import load_index, save_index
from cellvpp.runtime.audit_clock import AuditClock
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.scenario import Scenario


async def play_model_events(
    client: Client,
    local_store: DirectoryStore,
    clock: AuditClock,
    scenario: Scenario,
    origin_s: float,
    report_progress: Callable[[str], object],
    errors: list[str],
) -> None:
    """Append to `errors` as each event ends, as `list_model_failures` expects."""

    def report_line(line: str) -> None:
        report_progress(f"{clock.read_s() - origin_s:8.3f} s  model {line}")

    for event in scenario.model_events:
        await sleep_until(clock, origin_s + event.at_s)
        with local_store.open_overlay() as store:
            active = await retry_request(partial(model_changes.fetch_model, client, store))
            version = (await retry_request(client.get_model)).next_version
            # The desk shares this event loop, so another process compiles.
            pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
            job = pool.submit(_compile_event, event, active.digest, store, scenario.seed, version)
            pool.shutdown(wait=False)
            try:
                index = load_index(store, await asyncio.wrap_future(job))
            except InputError as error:
                report_line(f"change refused: {error}")
                errors.append(str(error))
                continue
            report_line(f"version {index.version}: compiled")
            view = await retry_request(
                partial(model_changes.start_change, client, active, index, store, event.options)
            )
        change = await model_changes.follow_change(client, view, report_line)
        errors.append("" if change.stage == "active" else change.error or change.stage)
        if change.error:
            report_line(f"{change.error}. {model_changes.format_blocking_homes(change)}")


def _compile_event(
    event: ApplyModelEvent, digest: str, store: DirectoryStore, seed: int, version: int
) -> str:
    # Imported here so that only the compiling process loads Numba and Polars.
    from cellvpp.simulator.model_edits import compile_event

    try:
        return save_index(
            store, compile_event(event, load_index(store, digest), store, seed, version)
        )
    except InputError as error:
        raise InputError(str(error)) from None  # a subclass may not survive the process boundary
