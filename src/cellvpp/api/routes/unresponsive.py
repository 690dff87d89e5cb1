"""The route that pages through every shard's unresponsive devices."""

from typing import Annotated, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.element_filter import ElementFilter, locate_element
from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read
from cellvpp.api.schemas import Index
from cellvpp.grid.ids import Axis
from cellvpp.protocol.requests import ListUnresponsive
from cellvpp.protocol.unresponsive import CURSOR_SHARD_STRIDE, UnresponsivePage


class UnresponsiveParameters(ElementFilter, frozen=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    cursor: Annotated[Index, msgspec.Meta(description="next_cursor of the previous page")] = 0


async def list_unresponsive_devices(call: Call[UnresponsiveParameters, None]) -> Response:
    """Return the devices that acknowledge setpoints and do not follow them."""
    if element := call.parameters.get_element():
        return create_json_response(await _fetch_element_page(call, *element))
    page, limit = UnresponsivePage([], call.parameters.cursor), call.parameters.limit
    while page.next_cursor is not None and len(page.devices) < limit:
        part = await _fetch_shard_page(call, limit - len(page.devices), page.next_cursor)
        page = UnresponsivePage(page.devices + part.devices, part.next_cursor)
    return create_json_response(page)


async def _fetch_element_page(
    call: Call[UnresponsiveParameters, None], axis: Axis, element_id: int
) -> UnresponsivePage:
    """A shard orders its devices by cell, so an element's cells are one range of cursors."""
    index = call.services.backend.get_topology().index
    homes, shard = locate_element(index, axis, element_id)
    first_cell, last_cell = index.layout.home_start.searchsorted([homes[0], homes[-1]], "right") - 1
    shard_start = index.get_positions(shard, "cells").start
    start, stop = (
        shard.id * CURSOR_SHARD_STRIDE + int(index.layout.device_counts[shard_start:cell].sum())
        for cell in (first_cell, last_cell + 1)
    )
    if axis == "homes":
        page = await _fetch_shard_page(call, stop - start, start)
        return UnresponsivePage([each for each in page.devices if each.home == element_id], None)
    page = await _fetch_shard_page(call, call.parameters.limit, max(start, call.parameters.cursor))
    cell_ids = set(index.ids.cells[first_cell : last_cell + 1])
    return UnresponsivePage(
        [device for device in page.devices if device.cell in cell_ids],
        page.next_cursor if page.next_cursor is not None and page.next_cursor < stop else None,
    )


async def _fetch_shard_page(
    call: Call[UnresponsiveParameters, None], limit: int, cursor: int
) -> UnresponsivePage:
    response = await forward_read(call, ListUnresponsive(limit, cursor))
    return msgspec.json.decode(response.body, type=UnresponsivePage)


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/unresponsive-devices", list_unresponsive_devices, UnresponsivePage),
)
