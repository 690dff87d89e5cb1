"""Bounds the share of a head's time that large reads take.

A rate limit alone does not: a page of 1,000 reports costs the dispatcher's head several
milliseconds, so a few hundred a second would delay every dispatch.
"""

import asyncio
import time
from collections import defaultdict
from typing import Final

from cellvpp.api.backend import Backend
from cellvpp.api.read_cache import ReadCache
from cellvpp.model.topology import get_shard_id
from cellvpp.protocol.requests import (
    BackgroundRead,
    GetCapacity,
    GetModel,
    GetReport,
    ListAnomalies,
    RankElements,
    Refusal,
    Request,
    Response,
)

MAX_QUEUED_READ_COUNT: Final = 128
PAUSE_FACTOR: Final = 4
# A read that takes longer is waiting for the network or an election, and uses no head's time.
MAX_READ_DURATION_S: Final = 0.01
_STATUS_AGE_S: Final = 1.0


class ReadThrottle:
    """A `Backend` for reads. Overloaded heads shed views, so other large reads queue apart.

    The parts of a view of all shards queue by their head's node, so the nodes work in parallel.
    """

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._views, self._pages = _ReadQueue(backend), _ReadQueue(backend)
        self._shard_views = defaultdict[int | None, _ReadQueue](lambda: _ReadQueue(backend))
        self._status_cache = ReadCache(backend, _STATUS_AGE_S)
        self.get_status = backend.get_status

    async def submit(self, request: Request) -> Response:
        if isinstance(request, GetCapacity | GetReport | GetModel):
            return await self._backend.submit(request)
        return await self._select_queue(request).submit(request)

    def _select_queue(self, request: Request) -> "_ReadQueue":
        match request:
            case RankElements(shard=shard_id) | ListAnomalies(shard=shard_id, element=None):
                groups = self._status_cache.get_status().groups
                cell_groups = (group for group in groups if group.role == "cell")
                heads = (group.head for group in cell_groups if get_shard_id(group.id) == shard_id)
                return self._shard_views[next(heads, None)]
        return self._views if isinstance(request, BackgroundRead) else self._pages


class _ReadQueue:
    """Sends one read at a time, then pauses for `PAUSE_FACTOR` as long."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._lock = asyncio.Lock()
        self._queued_count = 0

    async def submit(self, request: Request) -> Response:
        if self._queued_count >= MAX_QUEUED_READ_COUNT:
            return Refusal("overloaded", f"{MAX_QUEUED_READ_COUNT} reads are queued at this node")
        self._queued_count += 1
        try:
            await self._lock.acquire()
        finally:
            self._queued_count -= 1
        started_at_s = time.monotonic()
        response = asyncio.create_task(self._backend.submit(request))
        try:
            await asyncio.wait([response], timeout=MAX_READ_DURATION_S)
        finally:
            duration_s = min(time.monotonic() - started_at_s, MAX_READ_DURATION_S)
            asyncio.get_running_loop().call_later(PAUSE_FACTOR * duration_s, self._lock.release)
        return await response
