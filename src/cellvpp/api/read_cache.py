"""Shares the answers to reads, so that the load on the heads does not grow with the readers."""

import asyncio
from typing import Final

from cellvpp.api.backend import Backend
from cellvpp.protocol.requests import Request, Response
from cellvpp.protocol.views import Status

MAX_ENTRY_COUNT: Final = 256


class ReadCache:
    """A `Backend` for reads. Equal requests share one answer until it is `max_age_s` old."""

    def __init__(self, backend: Backend, max_age_s: float) -> None:
        self._backend = backend
        self._max_age_s = max_age_s
        self._responses: dict[Request, asyncio.Task[Response]] = {}
        self._status: Status | None = None

    async def submit(self, request: Request) -> Response:
        if request not in self._responses:
            if len(self._responses) >= MAX_ENTRY_COUNT:
                return await self._backend.submit(request)
            self._responses[request] = asyncio.create_task(self._fetch_response(request))
        return await asyncio.shield(self._responses[request])

    def get_status(self) -> Status:
        if self._status is None:
            self._status = self._backend.get_status()
            asyncio.get_running_loop().call_later(self._max_age_s, self._expire_status)
        return self._status

    async def _fetch_response(self, request: Request) -> Response:
        loop = asyncio.get_running_loop()
        try:
            return await self._backend.submit(request)
        finally:
            loop.call_later(self._max_age_s, self._responses.pop, request)

    def _expire_status(self) -> None:
        self._status = None
