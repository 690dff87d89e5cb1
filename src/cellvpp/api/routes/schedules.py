"""Routes for a resource's schedule of blocks."""

import secrets
from collections.abc import Callable
from functools import partial
from typing import Any, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.backend import fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, forward_read, forward_request
from cellvpp.api.schemas import Input, ResourceParameters, ScheduleParameters, ScheduleTerms
from cellvpp.protocol.requests import CancelBlock, GetSchedule, SetSchedule
from cellvpp.protocol.schedule import MAX_BLOCK_COUNT, Block
from cellvpp.protocol.views import ScheduleView

_MAX_BODY_BYTES: Final = 400 * MAX_BLOCK_COUNT
_PATH: Final = "/v1/resources/{name}/schedule"


async def get_schedule(call: Call[ResourceParameters, None]) -> Response:
    """Return the blocks that have not ended."""
    return await forward_read(call, GetSchedule(call.parameters.name))


async def set_schedule(call: Call[ScheduleParameters, ScheduleTerms]) -> Response:
    """Replace all blocks, and the reserve if given. This also confirms them after a restore.

    Polled homes may follow a removed or changed block until `committed_until`.
    """
    blocks = tuple(Block(**msgspec.structs.asdict(terms)) for terms in call.body.blocks)
    create_request = partial(
        SetSchedule, call.parameters.name, blocks, minimum_stored_mwh=call.body.minimum_stored_mwh
    )
    return await _change_schedule(call, create_request)


async def cancel_block(call: Call[ScheduleParameters, Input]) -> Response:
    """Remove the block that is running, if there is one. Later blocks remain.

    Polled homes may follow it until `committed_until`. Until then direct homes offset it.
    """
    return await _change_schedule(call, lambda *fields: CancelBlock(call.parameters.name, *fields))


async def _change_schedule(
    call: Call[ScheduleParameters, Any],
    create_request: Callable[[int, str], SetSchedule | CancelBlock],
) -> Response:
    """Send a request that names the schedule's version, so that a late copy cannot undo another."""
    version = call.parameters.read_version
    if version is None:
        view = await fetch_view_json(call.services.backend, GetSchedule(call.parameters.name))
        version = msgspec.json.decode(view, type=ScheduleView).version
    return await forward_request(call, create_request(version, secrets.token_hex(8)))


ENDPOINTS: Final = (
    Endpoint("GET", _PATH, get_schedule, ScheduleView),
    Endpoint("PUT", _PATH, set_schedule, ScheduleView, "dispatch", _MAX_BODY_BYTES, "set_schedule"),
    Endpoint(
        "POST", f"{_PATH}/cancel", cancel_block, ScheduleView, "dispatch", logged_as="cancel_block"
    ),
)
