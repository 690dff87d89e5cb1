"""Follows the dispatcher's reports in sequence order, through changes of its head."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Final

from cellvpp.api.backend import Backend, fetch_report_page
from cellvpp.api.errors import ApiError
from cellvpp.control.requests import ListReports
from cellvpp.control.views import Report

POLL_INTERVAL_S: Final = 0.2
# Dispatches overlap, so a report can be stored before its predecessor. This exceeds the report
# cutoff plus a failover; a sequence that is still missing afterwards is skipped.
GAP_TIMEOUT_S: Final = 5.0


async def fetch_newest_sequence(backend: Backend) -> int:
    page = await fetch_report_page(backend, ListReports(limit=1, descending=True))
    return page.dispatches[0].sequence if page.dispatches else 0


def _take_consecutive(reports: list[Report]) -> list[Report]:
    return [
        report
        for offset, report in enumerate(reports)
        if report.sequence == reports[0].sequence + offset
    ]


async def follow_reports(backend: Backend, cursor: int) -> AsyncIterator[list[Report]]:
    """Yield the reports after sequence `cursor`, as one list per poll, empty if none is new.

    Ends when this node cannot reach the dispatcher, so that the client resumes at another node.
    """
    gap_deadline_s = time.monotonic() + GAP_TIMEOUT_S
    while True:
        try:
            page = await fetch_report_page(backend, ListReports(cursor=cursor))
        except ApiError:
            return
        reports = _take_consecutive(page.dispatches)
        if reports and reports[0].sequence > cursor + 1 and time.monotonic() < gap_deadline_s:
            yield []
        else:
            yield reports
            cursor = reports[-1].sequence if reports else cursor
            gap_deadline_s = time.monotonic() + GAP_TIMEOUT_S
        await asyncio.sleep(POLL_INTERVAL_S)
