"""The reader process's work: it reads this node's rows, and renders views from every node's.

Any node may hold a part of an element's history, because replicas move.
"""

import asyncio
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final

import polars as pl

from cellvpp.history import export_service
from cellvpp.history.calls import (
    AnyRequest,
    Caller,
    CallError,
    ReadRows,
    RenderExportService,
    RenderView,
    StoredRows,
    SumExportService,
)
from cellvpp.history.files import HistoryFiles
from cellvpp.history.rows import SCHEMA
from cellvpp.history.spool import find_newest_sample_times_s, list_pending_periods
from cellvpp.history.store import HistoryStore, get_directory
from cellvpp.history.views import render_view

# A read that has waited this long is refused, so that no work is done for a caller that has gone.
_QUEUE_TIMEOUT_S: Final = ReadRows.timeout_s - 1


class HistoryReader:
    def __init__(self, root: Path, caller: Caller) -> None:
        self._files, self._caller = HistoryFiles(root), caller
        self._store = HistoryStore(self._files)
        self._executor = ThreadPoolExecutor(1, "reads")
        self._sum_executor = ThreadPoolExecutor(1, "sums")  # so that no read waits for one

    async def answer_request(self, request: AnyRequest) -> Any:
        match request:
            case RenderView():
                return await self._render_view(request)
            case RenderExportService():
                return await self._render_export_service(request)
            case SumExportService():
                sums = self._sum_executor.submit(export_service.sum_part, self._store, request)
                return (
                    (await asyncio.wrap_future(sums)).write_ipc(None, compression="lz4").getvalue()
                )
            case ReadRows():
                deadline_s = time.monotonic() + _QUEUE_TIMEOUT_S
                return await asyncio.wrap_future(
                    self._executor.submit(self._read_rows, request, deadline_s)
                )

    def _read_rows(self, request: ReadRows, deadline_s: float) -> StoredRows:
        if time.monotonic() > deadline_s:
            raise CallError(f"the read was queued for over {_QUEUE_TIMEOUT_S:g} s")
        query, files = request.query, self._files
        pending_periods = list_pending_periods(files)  # first, as the writer may finish one
        newest_sample_times_s = find_newest_sample_times_s(files)
        table = self._store.read_rows(
            query.axis, query.element_id, query.starts_s, request.doubtful_starts_s
        )
        damaged = files.damaged.list_files(get_directory(query.axis, query.element_id))
        return StoredRows(
            table.rechunk().write_ipc(None, compression="lz4").getvalue(),
            [(file.start_s, file.end_s) for file in damaged],
            pending_periods,
            newest_sample_times_s,
        )

    async def _render_view(self, request: RenderView) -> bytes | None:
        """Damage can pass for valid Parquet, so files are verified unless the copies agree."""
        replies = await self._caller.call_nodes(request.node_ids, ReadRows(request.query))
        if starts_s := _list_doubtful_starts_s(replies.values()):
            replies = await self._caller.call_nodes(replies, ReadRows(request.query, starts_s))
        if not _has_majority(request.replica_ids, replies):
            return None
        unreachable_ids = sorted(request.disconnected_ids | (request.node_ids - replies.keys()))
        return await asyncio.to_thread(
            render_view, request, list(replies.values()), unreachable_ids
        )

    async def _render_export_service(self, request: RenderExportService) -> bytes | None:
        """A node that fails once is not asked again, so it costs at most one timeout."""
        node_ids, totals = request.node_ids, None
        async with asyncio.timeout(request.timeout_s):
            for part in export_service.list_parts(request):
                replies = await self._caller.call_nodes(node_ids, part)
                node_ids = set(replies)
                if not all(_has_majority(each, node_ids) for each in request.replica_ids):
                    return None
                totals = await asyncio.to_thread(export_service.add_part, totals, replies.values())
        if totals is None:
            return None
        unreachable_ids = sorted(request.disconnected_ids | (request.node_ids - node_ids))
        return await asyncio.to_thread(
            export_service.render_report, request, totals, unreachable_ids
        )


def _has_majority(replica_ids: set[int], answering_ids: Iterable[int]) -> bool:
    return len(replica_ids.difference(answering_ids)) < max(len(replica_ids) / 2, 1)


def _list_doubtful_starts_s(replies: Iterable[StoredRows]) -> list[int]:
    """Return the periods with a row that no other node has an equal copy of."""
    rows = pl.concat([SCHEMA.to_frame(), *(pl.read_ipc(reply.table) for reply in replies)])
    return sorted(set(rows.filter(rows.is_unique())["start"].dt.epoch("s")))
