"""The slow and lossy link between a gateway and its homes.

The gateway sends a request to every home, and repeats it to those that have not answered. The
outcome of every message is drawn when the exchange starts, and rounded up to a *tick*. Messages
are delivered in bulk: those of homes without link delay at their tick, and the others before the
next physics step, which is the first time at which they can have an effect.
"""

import math
from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import BoolArray, UInt8Array
from cellvpp.numerics.compiler import kernel
from cellvpp.simulator.fleet.arrivals import (
    ANSWER,
    ATTEMPT_OFFSETS_S,
    NEVER,
    Impairments,
    draw_arrivals,
)
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler

# The longest that a message waits for its delivery, if the physics steps are longer than this.
_DELIVERY_TIMEOUT_S: Final = 0.7
# The same if steps are skipped. An overloaded process must also merge its deliveries to recover.
_OVERLOAD_TIMEOUT_S: Final = 2.5
_ANSWER_TIMEOUT_S: Final = 5.0  # after which a home is offline, however slow its link is


class Exchange(NamedTuple):
    """One request to the homes. Masks have shape (homes,)."""

    deliver: Callable[[BoolArray], None]  # given the homes that receive a copy now
    # Given every home that has answered so far, and whether the gateway stops waiting.
    collect: Callable[[BoolArray, bool], None]
    is_awaited: BoolArray
    timeout_s: float
    is_urgent: bool = False  # its delivery does not wait for skipped physics steps
    is_dispatch: bool = False  # its answers do not wait for other protocol work


class Transfer:
    """An exchange on a perfect link, where every home answers at once."""

    def __init__(self, exchange: Exchange, scheduler: ScenarioScheduler) -> None:
        self._exchange, self._scheduler = exchange, scheduler
        self.started_s = scheduler.now_s
        self.delay_s: NDArray[np.float32] | None = None
        self.is_complete = True  # `pop_answers` has nothing more to return

    def start(self) -> None:
        every_home = np.ones_like(self._exchange.is_awaited)
        self._exchange.deliver(every_home)
        self._exchange.collect(every_home, True)

    def pop_answers(self) -> tuple[BoolArray, BoolArray]:
        """Mark the answers that have arrived, and those that are overdue, since the last call."""
        every_home = np.ones_like(self._exchange.is_awaited)
        return every_home, ~every_home


class _ImpairedTransfer(Transfer):
    """Calls `collect` at the prompt ticks, and once with a true flag.

    Overdue ticks are merged. Each costs a pass over the shard, so a late process that ran them
    one by one would accumulate an unbounded backlog.
    """

    def __init__(
        self, exchange: Exchange, scheduler: ScenarioScheduler, impairments: Impairments, seed: int
    ) -> None:
        super().__init__(exchange, scheduler)
        self.delay_s, self.is_complete = impairments.delay_s, False
        ticks_s, self._ticks, self._has_timer = draw_arrivals(impairments, seed)
        timeout_tick = int(np.searchsorted(ticks_s, exchange.timeout_s, side="right")) - 1
        self._final_tick = min(int((self._ticks[ANSWER] * exchange.is_awaited).max()), timeout_tick)
        self._has_timer[self._final_tick] = True
        # A late final acknowledgement misses the report, so a slow link also has one halfway.
        if ticks_s[self._final_tick // 2] > _DELIVERY_TIMEOUT_S:
            self._has_timer[self._final_tick // 2] = True
        # `NEVER` plus 1 wraps to 0.
        self._delivery_tick_count = int((self._ticks[:ANSWER] + np.uint8(1)).max())
        if ticks_s[self._delivery_tick_count - 1] < _DELIVERY_TIMEOUT_S:
            self._has_timer[self._delivery_tick_count - 1] = True
        self._due_s = self.started_s + ticks_s
        self._delivered_tick_count = self._collected_tick_count = self._popped_tick_count = 0
        self._popped_s = -math.inf

    @property
    def is_delivered(self) -> bool:
        return self._delivered_tick_count >= self._delivery_tick_count

    def start(self) -> None:
        for time_s in self._due_s[self._has_timer].tolist():
            if self._exchange.is_dispatch:
                self._scheduler.call_at(time_s, None, self._collect_answers)
            else:
                self._scheduler.schedule_protocol_work(time_s, self._collect_answers)

    def _schedule_delivery(self) -> None:
        tick_count = self._delivered_tick_count

        def deliver_if_overdue() -> None:
            if self._delivered_tick_count == tick_count:
                self.deliver_due()

        self._scheduler.schedule_protocol_work(
            self._scheduler.now_s + _DELIVERY_TIMEOUT_S, deliver_if_overdue
        )

    def deliver_due(self) -> None:
        start, stop = self._delivered_tick_count, self._count_due_ticks()
        if start < stop and not self.is_delivered:
            self._delivered_tick_count = stop
            if self._exchange.is_urgent and self.delay_s is not None:
                self._schedule_delivery()
            if (is_delivered := _find_deliveries(self._ticks, start, stop)).any():
                self._exchange.deliver(is_delivered)

    def pop_answers(self) -> tuple[BoolArray, BoolArray]:
        ticks, elapsed_s = self._ticks[ANSWER], self._scheduler.now_s - self.started_s
        start, stop = self._popped_tick_count, self._count_due_ticks()
        is_overdue = ticks >= stop
        self._deliver_answered(~is_overdue)
        if self.delay_s is not None and elapsed_s < _ANSWER_TIMEOUT_S:
            # The gateway knows each home's usual round trip.
            expected_s = 2 * self.delay_s + np.float32(ATTEMPT_OFFSETS_S[-1])
            is_overdue = (
                (ticks == NEVER) & (self._popped_s < expected_s) & (expected_s <= elapsed_s)
            )
        self._popped_tick_count, self._popped_s = stop, elapsed_s
        self.is_complete = stop == len(self._due_s)
        return (start <= ticks) & (ticks < stop), is_overdue

    def _deliver_answered(self, has_answered: BoolArray) -> None:
        if (has_answered & (self._ticks[0] >= self._delivered_tick_count)).any():
            self.deliver_due()

    def _count_due_ticks(self) -> int:
        return int(self._due_s.searchsorted(self._scheduler.now_s, side="right"))

    def _collect_answers(self) -> None:
        start, stop = self._collected_tick_count, self._count_due_ticks()
        if start < stop:
            self._collected_tick_count = stop
            has_answered = self._ticks[ANSWER] < stop
            is_prompt = self._scheduler.now_s < self.started_s + _DELIVERY_TIMEOUT_S
            if is_prompt or self.delay_s is None:
                self.deliver_due()
            else:
                self._deliver_answered(has_answered)
            self._exchange.collect(has_answered, start <= self._final_tick < stop)


class Link:
    def __init__(
        self, scheduler: ScenarioScheduler, generator: np.random.Generator, physics_step_s: float
    ) -> None:
        has_long_steps = physics_step_s > _DELIVERY_TIMEOUT_S
        self._timeout_s = _DELIVERY_TIMEOUT_S if has_long_steps else _OVERLOAD_TIMEOUT_S
        self._scheduler, self._generator = scheduler, generator
        self.impairments: Impairments | None = None
        self._in_flight: list[_ImpairedTransfer] = []
        self._delivered_s = -math.inf

    @property
    def max_delay_s(self) -> float:
        return self.impairments.max_delay_s if self.impairments else 0.0

    @property
    def max_delivery_s(self) -> float:
        """The time within which a request is delivered to every home that it reaches."""
        delay_s = self.max_delay_s
        return 2 * ATTEMPT_OFFSETS_S[-1] + (delay_s + _DELIVERY_TIMEOUT_S if delay_s else 0.0)

    @property
    def max_merged_delivery_s(self) -> float:
        """`max_delivery_s` for a request that is not urgent, while physics steps are skipped."""
        return self.max_delivery_s + _OVERLOAD_TIMEOUT_S

    def create_transfer(self, exchange: Exchange) -> Transfer:
        if self.impairments is None:
            return Transfer(exchange, self._scheduler)
        seed = int(self._generator.integers(2**63))
        transfer = _ImpairedTransfer(exchange, self._scheduler, self.impairments, seed)
        if self.max_delay_s:
            if not self._in_flight:
                self._restart_timeout()
            self._in_flight.append(transfer)
        return transfer

    def deliver_due(self) -> None:
        """Deliver the delayed messages that have arrived, in the order in which they were sent."""
        for transfer in self._in_flight:
            transfer.deliver_due()
        self._in_flight = [transfer for transfer in self._in_flight if not transfer.is_delivered]
        if self._in_flight:
            self._restart_timeout()

    def _restart_timeout(self) -> None:
        started_s = self._delivered_s = self._scheduler.now_s

        def deliver_if_overdue() -> None:
            if self._delivered_s == started_s:
                self.deliver_due()

        self._scheduler.schedule_protocol_work(started_s + self._timeout_s, deliver_if_overdue)


@kernel
def _find_deliveries(ticks: UInt8Array, start: int, stop: int) -> BoolArray:
    """Mark the homes that receive a copy of the request in ticks `start` to `stop`."""
    is_delivered = np.zeros(ticks.shape[1], np.bool_)
    first, last = np.uint8(start), np.uint8(stop - 1)
    for row in range(ANSWER):
        for home in range(len(is_delivered)):
            is_delivered[home] |= (first <= ticks[row, home]) & (ticks[row, home] <= last)
    return is_delivered


@kernel
def select_answers(is_new: BoolArray, new: NDArray[Any], old: NDArray[Any]) -> NDArray[Any]:
    """`np.where` without its branch, which a random mask mispredicts."""
    answers = np.empty_like(old)
    for index in range(len(is_new)):
        new_value, old_value = new[index], old[index]
        answers[index] = new_value if is_new[index] else old_value
    return answers
