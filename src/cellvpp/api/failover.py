"""Sends one idempotent request to a cluster, hedged across its nodes.

A frozen node neither answers nor closes its connections, and a timeout long enough for a slow
dispatch would cost the whole interval. So after `hedge_delay_s` without an answer the request
also goes to the next node, while the first attempt stays open. The first answer wins. The delay
grows with the client's open writes, because copies of a whole burst would slow a healthy cluster.

A node's rejection says nothing about the attempts at other nodes, which may hold other tokens. So
the caller gets a rejection only if no attempt can have taken effect.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Final

from cellvpp.api.errors import ApiError, NodeConnectionError

TIMEOUT_S: Final = 4.0
HEDGE_DELAY_S: Final = 0.15
WRITE_SERVICE_S: Final = 0.005  # added to the hedge delay for each other open write
RETRY_DELAY_S: Final = 0.2  # between two attempts at the same node
LIMIT_ATTEMPT_COUNT: Final = 5  # of a request that conflicts with changes of the limit table


class HedgedRequest:
    """One request. `send(url)` makes one attempt and raises `ApiError` if it fails.

    `is_conflict_permanent` means that the head reports a conflict to every attempt or to none.
    """

    def __init__(
        self, send: Callable[[str], Awaitable[bytes]], is_write: bool, is_conflict_permanent: bool
    ) -> None:
        self._send = send
        self._is_write = is_write
        self._is_conflict_permanent = is_conflict_permanent
        self._loop = asyncio.get_running_loop()
        self._result: asyncio.Future[tuple[str, bytes]] = self._loop.create_future()
        self._unused_urls: list[str] = []
        self._undecided_urls: set[str] = set()  # whose first attempt has not ended
        self._tasks: list[asyncio.Task[tuple[str, bytes] | None]] = []
        self._open_attempt_count = 0
        self._is_outcome_unknown = False
        self._last_failure = "no node answered"
        self._last_refusal = ""  # a live node's answer explains more than a dead node's silence
        self._rejection: ApiError | None = None  # an error that a retry at its node would repeat

    async def run(
        self, urls: Sequence[str], compute_hedge_delay_s: Callable[[], float], timeout_s: float
    ) -> tuple[str, bytes]:
        """Return the URL of the node that answered first, and its response body."""
        self._unused_urls = list(urls)
        self._undecided_urls = set(urls)
        self._hedge_periodically(compute_hedge_delay_s, -math.inf)
        try:
            async with asyncio.timeout(timeout_s):
                return await self._result
        except TimeoutError:
            raise self._create_timeout_error(timeout_s) from None
        finally:
            self._hedge_timer.cancel()
            for task in self._tasks:
                task.cancel()

    def _hedge_periodically(self, compute_delay_s: Callable[[], float], hedged_s: float) -> None:
        """`hedged_s` is the time of the previous hedge. The delay may have grown since."""
        now_s, delay_s = self._loop.time(), compute_delay_s()
        if now_s >= hedged_s + delay_s:
            hedged_s = now_s
            self._start_next_node()
        self._hedge_timer = self._loop.call_at(
            hedged_s + delay_s, self._hedge_periodically, compute_delay_s, hedged_s
        )

    def _start_next_node(self) -> None:
        if self._unused_urls and not self._result.done():
            task = self._loop.create_task(self._retry_at_node(self._unused_urls.pop(0)))
            task.add_done_callback(self._set_result)
            self._tasks.append(task)

    async def _retry_at_node(self, url: str) -> tuple[str, bytes] | None:
        """Return the answer, raise the request's final error, or return None to leave this node."""
        while True:
            try:
                return url, await self._send_attempt(url)
            except ApiError as error:
                if self._is_final(error):
                    raise
                self._record_failure(error)
                if self._rejection and self._is_rejected_everywhere():
                    raise self._rejection from None
                self._start_next_node()
                if not error.is_retryable:
                    return None
            await asyncio.sleep(RETRY_DELAY_S)

    async def _send_attempt(self, url: str) -> bytes:
        self._open_attempt_count += 1
        try:
            return await self._send(url)
        finally:
            self._open_attempt_count -= 1
            self._undecided_urls.discard(url)

    def _is_final(self, error: ApiError) -> bool:
        if error.is_retryable or error.reason == "unauthorized":
            return False
        is_permanent = self._is_conflict_permanent and error.reason == "conflict"
        return is_permanent or not self._may_have_applied()

    def _may_have_applied(self) -> bool:
        return self._is_write and (self._is_outcome_unknown or self._open_attempt_count > 0)

    def _is_rejected_everywhere(self) -> bool:
        """Return whether each node has rejected the request or was unreachable."""
        return not (self._undecided_urls or self._last_refusal or self._may_have_applied())

    def _record_failure(self, error: ApiError) -> None:
        self._is_outcome_unknown |= error.is_outcome_unknown
        self._last_failure = str(error)
        if not error.is_retryable:
            self._rejection = error
        elif not isinstance(error, NodeConnectionError):
            self._last_refusal = str(error)

    def _create_timeout_error(self, timeout_s: float) -> ApiError:
        message = f"no result within {timeout_s:g} s: {self._last_refusal or self._last_failure}"
        if self._may_have_applied():
            return ApiError("outcome_unknown", message)
        if self._rejection and not self._last_refusal:
            return self._rejection
        return ApiError("unavailable", message)

    def _set_result(self, task: asyncio.Task[tuple[str, bytes] | None]) -> None:
        if task.cancelled():
            return
        error = task.exception()
        if self._result.done():
            return
        if error:
            self._result.set_exception(error)
        elif answer := task.result():
            self._result.set_result(answer)
