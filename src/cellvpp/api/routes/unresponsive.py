"""The route that pages through every shard's unresponsive devices."""

from typing import Annotated, Final

import msgspec
from starlette.responses import Response

from cellvpp.api.endpoint import Call, Endpoint, create_json_response, forward_read
from cellvpp.api.schemas import Index, Input
from cellvpp.protocol.requests import ListUnresponsive
from cellvpp.protocol.unresponsive import UnresponsivePage


class UnresponsiveParameters(Input, frozen=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    cursor: Annotated[Index, msgspec.Meta(description="next_cursor of the previous page")] = 0


async def list_unresponsive_devices(call: Call[UnresponsiveParameters, None]) -> Response:
    """Return the devices that acknowledge setpoints and do not follow them."""
    page, limit = UnresponsivePage([], call.parameters.cursor), call.parameters.limit
    while page.next_cursor is not None and len(page.devices) < limit:
        request = ListUnresponsive(limit - len(page.devices), page.next_cursor)
        part = msgspec.json.decode((await forward_read(call, request)).body, type=UnresponsivePage)
        page = UnresponsivePage(page.devices + part.devices, part.next_cursor)
    return create_json_response(page)


ENDPOINTS: Final = (
    Endpoint("GET", "/v1/unresponsive-devices", list_unresponsive_devices, UnresponsivePage),
)
