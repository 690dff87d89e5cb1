"""Sends one idempotent request to a cluster, hedged across its nodes.

A frozen node neither answers nor closes its connections, and a timeout long enough for a slow
dispatch would cost the whole interval. So after `hedge_delay_s` without an answer the request
also goes to the next node, while the first attempt stays open. The first answer wins.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Final

from cellvpp.api.errors import ApiError, NodeConnectionError

TIMEOUT_S: Final = 4.0
HEDGE_DELAY_S: Final = 0.15
RETRY_DELAY_S: Final = 0.2  # between two attempts at the same node


class HedgedRequest:
    """One request. `send(url)` makes one attempt and raises `ApiError` if it fails."""

    def __init__(self, send: Callable[[str], Awaitable[bytes]], is_write: bool) -> None:
        self._send = send
        self._is_write = is_write
        self._loop = asyncio.get_running_loop()
        self._result: asyncio.Future[tuple[str, bytes]] = self._loop.create_future()
        self._unused_urls: list[str] = []
        self._tasks: list[asyncio.Task[tuple[str, bytes]]] = []
        self._open_attempt_count = 0
        self._is_outcome_unknown = False
        self._last_failure = "no node answered"
        self._last_refusal = ""  # a live node's answer explains more than a dead node's silence

    async def run(
        self, urls: Sequence[str], hedge_delay_s: float, timeout_s: float
    ) -> tuple[str, bytes]:
        """Return the URL of the node that answered first, and its response body."""
        self._unused_urls = list(urls)
        self._hedge_periodically(hedge_delay_s)
        try:
            async with asyncio.timeout(timeout_s):
                return await self._result
        except TimeoutError:
            may_apply = self._is_outcome_unknown or self._open_attempt_count > 0
            raise ApiError(
                "outcome_unknown" if self._is_write and may_apply else "unavailable",
                f"no result within {timeout_s:g} s: {self._last_refusal or self._last_failure}",
            ) from None
        finally:
            self._hedge_timer.cancel()
            for task in self._tasks:
                task.cancel()

    def _hedge_periodically(self, delay_s: float) -> None:
        self._start_next_node()
        self._hedge_timer = self._loop.call_later(delay_s, self._hedge_periodically, delay_s)

    def _start_next_node(self) -> None:
        if self._unused_urls and not self._result.done():
            task = self._loop.create_task(self._retry_at_node(self._unused_urls.pop(0)))
            task.add_done_callback(self._set_result)
            self._tasks.append(task)

    async def _retry_at_node(self, url: str) -> tuple[str, bytes]:
        while True:
            self._open_attempt_count += 1
            try:
                return url, await self._send(url)
            except ApiError as error:
                if not error.is_retryable:
                    raise
                self._is_outcome_unknown |= error.is_outcome_unknown
                self._last_failure = str(error)
                if not isinstance(error, NodeConnectionError):
                    self._last_refusal = str(error)
            finally:
                self._open_attempt_count -= 1
            self._start_next_node()
            await asyncio.sleep(RETRY_DELAY_S)

    def _set_result(self, task: asyncio.Task[tuple[str, bytes]]) -> None:
        if task.cancelled():
            return
        error = task.exception()
        if self._result.done():
            return
        if error:
            self._result.set_exception(error)
        else:
            self._result.set_result(task.result())
