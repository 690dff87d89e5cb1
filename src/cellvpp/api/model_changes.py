"""A client's part in a model change: it copies the files, starts the change and follows it."""

import asyncio
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Final, TypeVar

from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.model.index import ModelIndex, load_index, save_index
from cellvpp.model.store import ModelStore
from cellvpp.protocol.model_change import ChangeOptions, ChangeView, ModelView

_Item = TypeVar("_Item")

POLL_INTERVAL_S: Final = 0.25
OUTAGE_TIMEOUT_S: Final = 60.0
# Each file goes to a random node. One connection between lossy sites carries only about 12 MB/s.
CONCURRENT_TRANSFER_COUNT: Final = 8


async def transfer_concurrently(
    items: Iterable[_Item],
    transfer_item: Callable[[_Item], Awaitable[None]],
    task_count: int = CONCURRENT_TRANSFER_COUNT,
) -> None:
    """The first error cancels the other transfers, and is raised."""
    remaining = iter(items)

    async def transfer_remaining() -> None:
        for item in remaining:
            await transfer_item(item)

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(task_count):
                tasks.create_task(transfer_remaining())
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


async def fetch_files(client: Client, digests: Iterable[str], store: ModelStore) -> None:
    async def fetch_file(digest: str) -> None:
        await asyncio.to_thread(store.put, await client.get_model_file(digest))

    await transfer_concurrently({digest for digest in digests if digest not in store}, fetch_file)


async def fetch_index(client: Client, digest: str, store: ModelStore) -> ModelIndex:
    await fetch_files(client, [digest], store)
    return load_index(store, digest)


async def fetch_model(client: Client, store: ModelStore) -> ModelIndex:
    """Return the active version, once `store` has all its files."""
    index = await fetch_index(client, (await client.get_model()).digest, store)
    await fetch_files(client, index.list_digests(), store)
    return index


async def start_change(
    client: Client, active: ModelIndex, index: ModelIndex, store: ModelStore, options: ChangeOptions
) -> ModelView:
    """Start the change to `index`, or join it if it is in progress."""

    async def upload_file(digest: str) -> None:
        await client.store_model_file(await asyncio.to_thread(store.read, digest))

    new_digests = set(index.list_digests()) - set(active.list_digests())
    await transfer_concurrently([*new_digests, save_index(store, index)], upload_file)
    return await client.start_model_change(index.digest, secrets.token_hex(16), options)


async def follow_change(
    client: Client, view: ModelView, report_progress: Callable[[str], object]
) -> ChangeView:
    """Wait until the change of `view` is active or aborted, or waits for a confirmation."""
    previous_line, answered_s, followed = "", time.monotonic(), view.change
    while followed and (change := view.change) and change.digest == followed.digest:
        if (line := format_progress(change, view.shard_count)) != previous_line:
            report_progress(previous_line := line)
        is_held = change.stage == "prepared" and change.activation == "on_confirmation"
        if is_held or change.stage in ("active", "aborted"):
            return change
        await asyncio.sleep(POLL_INTERVAL_S)
        try:
            view, answered_s = await client.get_model(), time.monotonic()
        except ApiError as error:
            if not error.is_retryable or time.monotonic() > answered_s + OUTAGE_TIMEOUT_S:
                raise
    if followed and view.digest == followed.digest:  # the next change began between two polls
        report_progress(format_progress(followed := _mark_as_active(followed), view.shard_count))
        return followed
    raise ApiError("conflict", f"another change has replaced this one; {view.version} is active")


def _mark_as_active(change: ChangeView) -> ChangeView:
    return replace(
        change,
        stage="active",
        blocking_home_count=0,
        blocking_homes=[],
        unready_gateways=[],
        silent_gateways=(),
        id_wait_s=0,
    )


def format_progress(change: ChangeView, shard_count: int) -> str:
    line = f"version {change.version}: {change.stage}"
    if change.stage in ("distributing", "preparing", "activating"):
        line += f", {change.finished_shard_count} of {shard_count} shards"
    if change.id_wait_s:
        line += (
            f"; waiting {math.ceil(change.id_wait_s / 60)} min for its new ids, because only one "
            "a second becomes available after a restore or a recovery"
        )
    if change.unready_gateways:
        line += f"; gateways {change.unready_gateways} are loading it"
    if change.silent_gateways:
        gateway_ids = list(change.silent_gateways)
        line += f"; waiting for gateways {gateway_ids}, whose shards have no readings"
    return line


def format_blocking_homes(change: ChangeView) -> str:
    """Name the homes that keep `change` from being prepared, if any do."""
    if not change.blocking_homes:
        return ""
    names = [home.name + " (removed)" * home.is_removed for home in change.blocking_homes]
    if omitted_count := change.blocking_home_count - len(names):
        names.append(f"and {omitted_count:,} more")
    return f"These homes have not acknowledged lower limits: {', '.join(names)}"
