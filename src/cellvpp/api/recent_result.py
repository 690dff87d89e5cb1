"""Answers with the previous result of a slow read, while the next one is computed."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

_Result = TypeVar("_Result")


class RecentResult(Generic[_Result]):
    """One read runs at a time, and it outlives the requests that wait for it."""

    def __init__(self, max_age_s: float, refresh_timeout_s: float) -> None:
        self._max_age_s, self._refresh_timeout_s = max_age_s, refresh_timeout_s
        self._task: asyncio.Task[None] | None = None
        self._result: _Result | None = None
        self._started_s = -math.inf  # of the read that gave `_result`

    @property
    def age_s(self) -> float:
        return time.monotonic() - self._started_s

    async def fetch_result(
        self, read: Callable[[], Coroutine[Any, Any, _Result | None]], timeout_s: float
    ) -> _Result | None:
        """Wait for `read` for `timeout_s`, or for `refresh_timeout_s` if there is a recent result.

        A `read` that fails must return None, which then replaces the previous result.
        """
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._store_result(read))
        task = self._task
        await asyncio.wait([task], timeout=min(self._refresh_timeout_s, timeout_s))
        if self._get_recent_result() is None:
            await asyncio.wait([task], timeout=max(timeout_s - self._refresh_timeout_s, 0))
        if task.done():
            task.result()
        return self._get_recent_result()

    def _get_recent_result(self) -> _Result | None:
        return self._result if self.age_s < self._max_age_s else None

    async def _store_result(self, read: Callable[[], Coroutine[Any, Any, _Result | None]]) -> None:
        started_s = time.monotonic()
        self._result, self._started_s = await read(), started_s
