"""The lossy link between the gateway and its homes.

The gateway sends a request to every home, and repeats it to those that have not answered. The
outcome of every message is drawn when the exchange starts, and rounded up to a few *ticks*, at
which the messages are delivered in bulk.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Float64Array, Int32Array, UInt8Array
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.simulator.fleet.scheduler import ScenarioScheduler
from cellvpp.vectorisation import get_span

ATTEMPT_OFFSETS_S: Final = (0.0, 0.004, 0.008, 0.012, 0.016, 0.032, 0.048, 0.064)

_PROMPT_TICKS_S: Final = (0.0, 0.008, 0.064)
_DELAYED_TICK_COUNT: Final = 16
_COUNTERS_PER_HOME: Final = np.uint64(len(ATTEMPT_OFFSETS_S) + 1)
_NEVER: Final = 255
_DELIVERY: Final = 0
_DUPLICATE: Final = 1
_ANSWER: Final = 2


class Impairments(NamedTuple):
    home_start: Int32Array  # (cells + 1,)
    is_offline: BoolArray  # (homes,)
    loss: Float32Array  # (cells,) per message, as are the following
    duplicate: Float32Array
    max_delay_s: Float32Array


class Exchange(NamedTuple):
    """One request to the homes. Masks have shape (homes,)."""

    deliver: Callable[[BoolArray], None]  # given the homes that receive a copy now
    # Given every home that has answered so far, and whether the gateway stops waiting.
    collect: Callable[[BoolArray, bool], None]
    is_awaited: BoolArray
    timeout_s: float


def start_exchange(
    exchange: Exchange, impairments: Impairments, scheduler: ScenarioScheduler, seed: int
) -> None:
    """Call `exchange.collect` at each tick, with a true flag at exactly one of them.

    Overdue ticks are merged. Each costs a pass over the shard, so a late process that ran them
    one by one would accumulate an unbounded backlog.
    """
    ticks_s = _list_ticks_s(float(impairments.max_delay_s.max()))
    ticks, has_event = _draw_ticks(impairments, ticks_s, np.uint64(seed))
    timeout_tick = int(np.searchsorted(ticks_s, exchange.timeout_s, side="right")) - 1
    final_tick = min(int((ticks[_ANSWER] * exchange.is_awaited).max()), timeout_tick)
    has_event[final_tick] = True
    due_s = scheduler.now_s + ticks_s
    next_tick = 0

    def run_due_ticks() -> None:
        nonlocal next_tick
        first_tick, next_tick = next_tick, int(due_s.searchsorted(scheduler.now_s, side="right"))
        if first_tick == next_tick:
            return
        is_due = (first_tick <= ticks[:_ANSWER]) & (ticks[:_ANSWER] < next_tick)
        is_delivered = is_due[_DELIVERY] | is_due[_DUPLICATE]
        if is_delivered.any():
            exchange.deliver(is_delivered)
        exchange.collect(ticks[_ANSWER] < next_tick, first_tick <= final_tick < next_tick)

    for time_s in due_s[has_event].tolist():
        scheduler.call_at(time_s, None, run_due_ticks)


@lru_cache
def _list_ticks_s(max_delay_s: float) -> Float64Array:
    last_attempt_s = ATTEMPT_OFFSETS_S[-1]
    delayed_s = np.geomspace(last_attempt_s, last_attempt_s + 2 * max_delay_s, _DELAYED_TICK_COUNT)
    return np.unique(np.round([*_PROMPT_TICKS_S, *delayed_s], 6))


@inline_kernel
def _draw_uniform(counter: np.uint64) -> tuple[float, float, float, float]:
    """Return four numbers in [0, 1) from the SplitMix64 output for `counter`."""
    bits = counter * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    signed = int(np.int64(bits ^ bits >> np.uint64(31)))
    return (
        (signed & 0xFFFF) * 2.0**-16,
        (signed >> 16 & 0xFFFF) * 2.0**-16,
        (signed >> 32 & 0xFFFF) * 2.0**-16,
        (signed >> 48 & 0xFFFF) * 2.0**-16,
    )


@inline_kernel
def _draw_arrivals_s(
    counter: np.uint64, loss: float, duplicate: float, max_delay_s: float
) -> tuple[float, float, float]:
    """Return when the first copy, the last of several copies and the first answer arrive."""
    first_s, last_s, answer_s = np.inf, -np.inf, np.inf
    for attempt in range(len(ATTEMPT_OFFSETS_S)):
        sent_s = ATTEMPT_OFFSETS_S[attempt]
        if answer_s <= sent_s:
            break
        request, answer, request_delay, answer_delay = _draw_uniform(counter + np.uint64(attempt))
        if request >= loss:
            arrival_s = sent_s + request_delay * max_delay_s
            first_s, last_s = min(first_s, arrival_s), max(last_s, arrival_s)
            if answer >= loss:
                answer_s = min(answer_s, arrival_s + answer_delay * max_delay_s)
    if duplicate > 0:
        chance, delay, _, _ = _draw_uniform(counter + np.uint64(len(ATTEMPT_OFFSETS_S)))
        if chance < duplicate:
            last_s = max(last_s, first_s + ATTEMPT_OFFSETS_S[1] + delay * max_delay_s)
    return first_s, last_s if last_s > first_s else np.inf, answer_s


@inline_kernel
def _find_tick(ticks_s: Float64Array, time_s: float) -> int:
    tick = 0
    while tick < len(ticks_s) - 1 and ticks_s[tick] < time_s:
        tick += 1
    return tick


@kernel
def _draw_ticks(
    impairments: Impairments, ticks_s: Float64Array, seed: np.uint64
) -> tuple[UInt8Array, BoolArray]:
    """Return the ticks of the three arrivals, of shape (3, homes), and a mask of those used."""
    ticks = np.empty((3, len(impairments.is_offline)), np.uint8)
    has_event = np.zeros(len(ticks_s), np.bool_)
    has_event[0] = True
    for cell in range(len(impairments.loss)):
        loss, duplicate = impairments.loss[cell], impairments.duplicate[cell]
        max_delay_s = impairments.max_delay_s[cell]
        # Most first attempts succeed at once. This loop vectorises, and the next one cannot.
        for home in get_span(impairments.home_start, cell):
            request, answer, _, _ = _draw_uniform(seed + home * _COUNTERS_PER_HOME)
            is_prompt = (min(request, answer) >= loss) & (max_delay_s + duplicate == 0)
            tick = 0 if is_prompt & (not impairments.is_offline[home]) else _NEVER
            ticks[_DELIVERY, home] = ticks[_ANSWER, home] = tick
            ticks[_DUPLICATE, home] = _NEVER
        for home in get_span(impairments.home_start, cell):
            if ticks[_ANSWER, home] == _NEVER and not impairments.is_offline[home]:
                counter = seed + home * _COUNTERS_PER_HOME
                for row, time_s in enumerate(
                    _draw_arrivals_s(counter, loss, duplicate, max_delay_s)
                ):
                    if time_s < np.inf:
                        tick = ticks[row, home] = _find_tick(ticks_s, time_s)
                        has_event[tick] = True
    return ticks, has_event
