"""Routes that post targets and read reports."""

from collections.abc import AsyncIterator
from datetime import UTC, datetime
from typing import Final

import msgspec
from msgspec.structs import asdict, replace
from starlette.responses import Response, StreamingResponse

from cellvpp.api.backend import Backend, fetch_report_page
from cellvpp.api.endpoint import Call, Endpoint, forward_read, forward_request
from cellvpp.api.report_csv import CSV_HEADER, format_csv_rows
from cellvpp.api.report_stream import fetch_newest_sequence, follow_reports
from cellvpp.api.resource_access import check_resource
from cellvpp.api.schemas import (
    Input,
    PageParameters,
    ReportPeriodParameters,
    SequenceParameters,
    StreamParameters,
    Target,
)
from cellvpp.api.validation import convert_parameters
from cellvpp.protocol.requests import GetReport, ListReports, PostTarget
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Report, ReportPage


async def post_dispatch(call: Call[Input, Target]) -> Response:
    """Dispatch a target and return its report.

    The same `request_id` returns the same dispatch, so a retry is safe. It is a 409 to reuse a
    `request_id` with another target, to post a `client_sequence` that is not the highest so far
    for its `client_id`, or to replace another client's dispatch that is after `seen_sequence`.
    """
    request = PostTarget(issued_at=datetime.now(UTC), **asdict(call.body))
    with call.services.metrics.dispatch_duration.time():
        return await forward_request(call, request)


async def get_dispatch(call: Call[SequenceParameters, None]) -> Response:
    """Return one report."""
    response = await forward_read(call, GetReport(call.parameters.sequence))
    if call.caller.resources is not None:
        check_resource(call.caller, msgspec.json.decode(response.body, type=Report).resource)
    return response


async def list_dispatches(call: Call[PageParameters, None]) -> Response:
    """Return a page of a resource's reports. More follow until `next_cursor` is null."""
    return await forward_read(call, ListReports(**asdict(call.parameters)))


async def export_dispatches(call: Call[ReportPeriodParameters, None]) -> Response:
    """Return the reports of a period as CSV."""
    query = ListReports(**asdict(call.parameters))
    first_page = await fetch_report_page(call.services.reads, query)
    return StreamingResponse(
        _generate_csv(call.services.reads, query, first_page),
        headers={"content-disposition": 'attachment; filename="dispatches.csv"'},
        media_type="text/csv",
    )


async def _generate_csv(
    backend: Backend, query: ListReports, page: ReportPage
) -> AsyncIterator[str]:
    """Yield CSV text. A refusal aborts the response, so that it cannot pass for a whole file."""
    yield CSV_HEADER + format_csv_rows(page.dispatches)
    while page.next_cursor is not None:
        page = await fetch_report_page(backend, replace(query, cursor=page.next_cursor))
        yield format_csv_rows(page.dispatches)


async def stream_dispatches(call: Call[StreamParameters, None]) -> Response:
    """Stream a resource's reports in sequence order as server-sent events.

    Without `cursor` the stream starts after the newest report. To resume at any node, pass the
    last event id as `cursor` or in the `Last-Event-ID` header, which takes precedence.
    """
    cursor, resource = call.parameters.cursor, call.parameters.resource
    if event_id := call.headers.get("last-event-id"):
        cursor = convert_parameters({"cursor": event_id}, StreamParameters).cursor
    if cursor is None or resource != DEFAULT_RESOURCE:  # an unknown resource gets its 404 here
        newest_sequence = await fetch_newest_sequence(call.services.reads, resource)
        cursor = newest_sequence if cursor is None else cursor
    events = _generate_events(call.services.stream_cache, cursor, resource)
    return StreamingResponse(events, media_type="text/event-stream")


async def _generate_events(backend: Backend, cursor: int, resource: str) -> AsyncIterator[bytes]:
    yield b"id: %d\n\n" % cursor
    async for reports in follow_reports(backend, cursor, resource):
        events = b"".join(
            b"data: %b\nid: %d\n\n" % (msgspec.json.encode(report), report.sequence)
            for report in reports
        )
        yield events or b":\n"  # a comment, by which the client knows that this node is alive


ENDPOINTS: Final = (
    Endpoint("POST", "/v1/dispatches", post_dispatch, Report, "dispatch"),
    Endpoint("GET", "/v1/dispatches", list_dispatches, ReportPage),
    Endpoint("GET", "/v1/dispatches.csv", export_dispatches, "text/csv"),
    Endpoint("GET", "/v1/dispatches/stream", stream_dispatches, "text/event-stream"),
    Endpoint("GET", "/v1/dispatches/{sequence}", get_dispatch, Report, admits_limited_tokens=True),
)
