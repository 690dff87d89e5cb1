"""Routes for a resource's 5-minute settlement table."""

from collections.abc import AsyncIterator
from datetime import timedelta
from typing import Final

import msgspec
from msgspec.structs import replace
from starlette.responses import Response, StreamingResponse

from cellvpp.api.backend import Backend, fetch_view_json
from cellvpp.api.endpoint import Call, Endpoint, forward_read
from cellvpp.api.schemas import SettlementParameters
from cellvpp.api.settlement_csv import CSV_HEADER, format_csv_rows
from cellvpp.protocol.requests import ListIntervals
from cellvpp.protocol.settlement import SettlementPage

_PATH: Final = "/v1/resources/{name}/intervals"


async def list_intervals(call: Call[SettlementParameters, None]) -> Response:
    """Return a period's total, and up to a day of its 5-minute rows.

    For the next rows, repeat the request with `next_since` as `since`.
    """
    return await forward_read(call, _create_query(call.parameters))


async def export_intervals(call: Call[SettlementParameters, None]) -> Response:
    """Return the requested, baseline and final energy and the score of each 5 minutes as CSV."""
    query = _create_query(call.parameters)
    return StreamingResponse(
        _generate_csv(call.services.reads, query, await _fetch_page(call.services.reads, query)),
        headers={"content-disposition": 'attachment; filename="intervals.csv"'},
        media_type="text/csv",
    )


def _create_query(parameters: SettlementParameters) -> ListIntervals:
    return ListIntervals(parameters.name, parameters.since, parameters.until)


async def _fetch_page(backend: Backend, query: ListIntervals) -> SettlementPage:
    return msgspec.json.decode(await fetch_view_json(backend, query), type=SettlementPage)


async def _generate_csv(
    backend: Backend, query: ListIntervals, page: SettlementPage
) -> AsyncIterator[str]:
    """Yield CSV text. A refusal aborts the response, so that it cannot pass for a whole file."""
    until = page.total.start + timedelta(seconds=page.total.duration_s)
    yield CSV_HEADER + format_csv_rows(page.intervals)
    while page.next_since:
        page = await _fetch_page(backend, replace(query, since=page.next_since, until=until))
        yield format_csv_rows(page.intervals)


ENDPOINTS: Final = (
    Endpoint("GET", _PATH, list_intervals, SettlementPage),
    Endpoint("GET", f"{_PATH}.csv", export_intervals, "text/csv"),
)
