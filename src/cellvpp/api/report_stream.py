"""Follows the dispatcher's reports, through changes of its head.

The dispatcher stores a report before it opens the resource's next dispatch, so no cursor skips one.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import Final

from cellvpp.api.backend import Backend, fetch_report_page
from cellvpp.api.errors import ApiError
from cellvpp.protocol.requests import ListReports
from cellvpp.protocol.views import Report

POLL_INTERVAL_S: Final = 0.2


async def fetch_newest_sequence(backend: Backend, resource: str) -> int:
    page = await fetch_report_page(
        backend, ListReports(limit=1, descending=True, resource=resource)
    )
    return page.dispatches[0].sequence if page.dispatches else 0


async def follow_reports(
    backend: Backend, cursor: int, resource: str
) -> AsyncIterator[list[Report]]:
    """Yield the reports after sequence `cursor`, as one list per poll, empty if none is new.

    Ends when this node cannot reach the dispatcher, so that the client resumes at another node.
    """
    while True:
        try:
            reports = (
                await fetch_report_page(backend, ListReports(cursor=cursor, resource=resource))
            ).dispatches
        except ApiError:
            return
        yield reports
        cursor = reports[-1].sequence if reports else cursor
        await asyncio.sleep(POLL_INTERVAL_S)
