"""Runs a sans-IO state machine on the event loop.

A step calls the machine's `advance` once for all the input that one poll of the sockets delivered,
so replies to a burst share one write per peer and one log batch. A step that follows an empty poll
first runs a slice of background work.
"""

import asyncio
import logging
import math
import signal
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Final, Protocol

from cellvpp.errors import ProtocolError
from cellvpp.runtime.clock import Clock
from cellvpp.runtime.recent_maximum import RecentMaximum

STALL_THRESHOLD_S: Final = 0.05
MAX_BACKGROUND_DELAY_S: Final = 0.02  # under continuous input
# For this long after a longer gap between steps, input may be as old as the start of that gap.
_BACKLOG_DURATION_S: Final = 1.0
_STEP_MEMORY_S: Final = 60.0  # at least the interval at which metrics are scraped
_TIMER_RESOLUTION_S: Final = 0.001  # of the event loop
_MAX_SLEEP_S: Final = 0.5  # the loop's own clock can stop during suspend

_logger = logging.getLogger(__name__)


class Schedule(Protocol):
    """When a machine needs its next step."""

    @property
    def wake_at_s(self) -> float: ...

    @property
    def has_background_work(self) -> bool: ...


class Driver(ABC):
    """Any exception from the machine, other than `ProtocolError`, stops it permanently."""

    def __init__(self, clock: Clock) -> None:
        self.clock = clock
        self.longest_step_s = RecentMaximum(_STEP_MEMORY_S)  # also of the handling of an input
        self.stop_requested = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[None] = self._loop.create_future()
        self._has_input = False
        self._has_background_work = False
        self._is_step_scheduled = False
        self._is_step_deferred = False
        self._last_step_s = self._last_slice_s = clock()
        self._gap_start_s = self._gap_end_s = -math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf

    @abstractmethod
    def run_background(self, now_s: float) -> None:
        """Run one slice of the machine's background work."""

    @abstractmethod
    def flush_output(self, now_s: float) -> Schedule:
        """Advance the machine and perform the I/O that it asks for."""

    @abstractmethod
    async def shut_down(self) -> None:
        """Finish the machine's work after a stop was requested. The services still run."""

    async def run_until_stopped(self, services: Iterable[Coroutine[Any, Any, None]]) -> None:
        """Run with `services` until `stop_requested`. Raises the first failure of any of them."""

        async def run_service(service: Coroutine[Any, Any, None]) -> None:
            try:
                await service
            except Exception as error:
                self.stop_with_error(error)

        async def stop_on_request() -> None:
            await self.stop_requested.wait()
            await self.shut_down()
            self._outcome.set_result(None)

        tasks = [asyncio.create_task(run_service(each)) for each in (*services, stop_on_request())]
        self._schedule_step()
        try:
            await self._outcome
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def handle_stop_signals(self) -> None:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            self._loop.add_signal_handler(signal_number, self.stop_requested.set)

    def deliver_input(
        self, method: Callable[..., object], *arguments: object, needs_step: bool = True
    ) -> None:
        """Call the machine's `method` with `arguments` and the time, and schedule a step."""
        if self._outcome.done():
            return
        if needs_step:
            self._has_input = True
            self._schedule_step()
        try:
            method(*arguments, started_s := self.clock())
            self._record_step(started_s)
        except ProtocolError:
            raise
        except Exception as error:
            self.stop_with_error(error)

    def get_earliest_arrival_s(self) -> float:
        """Return the time since which input that is read now may have waited in its socket."""
        is_backlog = self.clock() < self._gap_end_s + _BACKLOG_DURATION_S
        return self._gap_start_s if is_backlog else self._last_step_s

    def stop_with_error(self, error: BaseException) -> None:
        if not self._outcome.done():
            _logger.critical("failed", extra={"reason": repr(error)})
            self._outcome.set_exception(error)

    def _record_step(self, started_s: float) -> None:
        self.longest_step_s.record_value(self.clock() - started_s, started_s)

    def _schedule_step(self) -> None:
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._loop.call_soon(self._run_step)

    def _run_step(self) -> None:
        self._is_step_scheduled = False
        if self._outcome.done():
            return
        earliest_arrival_s = self.get_earliest_arrival_s()
        previous_step_s, self._last_step_s = self._last_step_s, self.clock()
        if self._last_step_s - previous_step_s > _BACKLOG_DURATION_S:
            self._gap_start_s, self._gap_end_s = earliest_arrival_s, self._last_step_s
        has_stalled = self._last_step_s - previous_step_s > STALL_THRESHOLD_S
        self._is_step_deferred = has_stalled and not self._is_step_deferred
        if self._is_step_deferred:
            # Poll once more, so that unread heartbeats arrive before an election timer fires.
            # Only once, because every iteration of an overloaded loop is a stall.
            self._schedule_step()
            return
        try:
            schedule = self._advance_machine(self._last_step_s)
            self._record_step(self._last_step_s)
        except Exception as error:
            self.stop_with_error(error)
            return
        self._has_background_work = schedule.has_background_work
        if schedule.has_background_work:
            self._schedule_step()
        elif schedule.wake_at_s < self._timer_at_s:
            self._set_timer(schedule.wake_at_s)

    def _advance_machine(self, now_s: float) -> Schedule:
        has_input, self._has_input = self._has_input, False
        if not self._has_background_work:
            self._last_slice_s = now_s
        elif not has_input or now_s - self._last_slice_s > MAX_BACKGROUND_DELAY_S:
            self._last_slice_s = now_s
            self.run_background(now_s)
        # `now_s` predates the slice, so a slice that stalls fires no timer before the next poll.
        return self.flush_output(now_s)

    def _set_timer(self, wake_at_s: float) -> None:
        delay_s = wake_at_s - self.clock()
        if delay_s <= 0:
            self._schedule_step()
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_at_s = wake_at_s
        # The loop rounds to the nearest, and a timer that fires early costs a second step.
        delay_s = math.ceil(min(delay_s, _MAX_SLEEP_S) / _TIMER_RESOLUTION_S) * _TIMER_RESOLUTION_S
        self._timer = self._loop.call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_at_s = None, math.inf
        self._schedule_step()
