"""Waits for a time on the audit clock, or for a cluster to answer."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Final, TypeVar

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.protocol.schedule import ALL_RESOURCES
from cellvpp.protocol.views import Status
from cellvpp.runtime.audit_clock import AuditClock
from cellvpp.simulator.field_settings import FieldSettings

POLL_INTERVAL_S: Final = 0.1
TIMER_RESOLUTION_S: Final = 0.002

ResultT = TypeVar("ResultT")


class RunError(Exception):
    """A run cannot continue, for a reason other than its input."""


async def sleep_until(clock: AuditClock, time_s: float) -> None:
    """Return at `time_s` and never earlier. It polls for the part that timers cannot resolve."""
    while (remaining_s := time_s - clock.read_s()) > 0:
        # Linux may extend a timeout by 0.1% of its length, so no single sleep is long.
        await asyncio.sleep(min(remaining_s - TIMER_RESOLUTION_S, 0.5))


async def retry_request(send: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat `send` for as long as the cluster is unavailable."""
    while True:
        try:
            return await send()
        except ApiError as error:
            if not error.is_retryable:
                raise
        await asyncio.sleep(POLL_INTERVAL_S)


async def wait_until_ready(
    client: Client,
    field: FieldSettings,
    timeout_s: float,
    excluded_home_count: int = 0,
    excludes_recovery: bool = False,
) -> None:
    """Wait until all nodes are up and all online homes hold leases, then connect to the head.

    `excluded_home_count` homes need no lease: they are silent, or have an external gateway.
    With `excludes_recovery`, `timeout_s` counts from the end of the groups' wait for old leases.
    """
    state = "no node has answered"
    try:
        async with asyncio.timeout(timeout_s) as timeout:
            while True:
                status = await retry_request(client.get_status)
                if excludes_recovery and any(each.state == "recovering" for each in status.groups):
                    timeout.reschedule(asyncio.get_running_loop().time() + timeout_s)
                state = await _describe_unready_state(client, status, field, excluded_home_count)
                if not state:
                    break
                await asyncio.sleep(POLL_INTERVAL_S)
            await retry_request(client.connect_to_head)
    except TimeoutError:
        raise RunError(f"the cluster is not ready after {timeout_s:g} s: {state}") from None


async def _describe_unready_state(
    client: Client, status: Status, field: FieldSettings, excluded_home_count: int
) -> str:
    for node in status.nodes:
        if node.state in ("down", "catching_up"):
            return f"node {node.id} is {node.state}"
    for group in status.groups:
        if group.state == "recovering":
            return f"group {group.id} is recovering: {group.detail}"
    capacity = await retry_request(lambda: client.get_capacity(resource=ALL_RESOURCES))
    online_count = field.count_initially_online(capacity.home_count) - excluded_home_count
    if capacity.leased_home_count < online_count:
        return f"{capacity.leased_home_count:,} of {capacity.home_count:,} homes hold a lease"
    return ""
