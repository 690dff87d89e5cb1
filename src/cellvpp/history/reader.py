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

from cellvpp.history.calls import AnyRequest, Caller, CallError, ReadRows, RenderView, StoredRows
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

    async def answer_request(self, request: AnyRequest) -> Any:
        match request:
            case RenderView():
                return await self._render_view(request)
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
        if len(request.replica_ids - replies.keys()) >= max(len(request.replica_ids) / 2, 1):
            return None
        unreachable_ids = sorted(request.disconnected_ids | (request.node_ids - replies.keys()))
        return await asyncio.to_thread(
            render_view, request, list(replies.values()), unreachable_ids
        )


def _list_doubtful_starts_s(replies: Iterable[StoredRows]) -> list[int]:
    """Return the periods with a row that no other node has an equal copy of."""
    rows = pl.concat([SCHEMA.to_frame(), *(pl.read_ipc(reply.table) for reply in replies)])
    return sorted(set(rows.filter(rows.is_unique())["start"].dt.epoch("s")))
