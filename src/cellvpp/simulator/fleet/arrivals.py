"""Draws when each message of one exchange arrives, as an index into a short list of ticks."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array, Int32Array, UInt8Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span

ATTEMPT_OFFSETS_S: Final = (0.0, 0.004, 0.008, 0.012, 0.016, 0.032, 0.048, 0.064)
NEVER: Final = 255

# Rows of the ticks.
_DELIVERY: Final = 0
_DUPLICATE: Final = 1
ANSWER: Final = 2

_PROMPT_TICKS_S: Final = (0.0, 0.008, 0.064)
_DELAYED_TICK_COUNT: Final = 200  # evenly spaced over the longest round trip
_COUNTERS_PER_HOME: Final = np.uint64(len(ATTEMPT_OFFSETS_S) + 1)


class Impairments(NamedTuple):
    home_start: Int32Array  # (cells + 1,)
    is_offline: BoolArray  # (homes,)
    loss: Float32Array  # (cells,) per message, as is the following
    duplicate: Float32Array
    delay_s: Float32Array | None = None  # (homes,) of every message; None if all are 0
    max_delay_s: float = 0.0


class _Links(NamedTuple):
    """`Impairments` for a kernel."""

    home_start: Int32Array
    is_offline: BoolArray
    loss: Float32Array
    duplicate: Float32Array
    delay_s: Float32Array
    ticks_per_s: np.float32


def draw_arrivals(
    impairments: Impairments, seed: int
) -> tuple[Float64Array, UInt8Array, BoolArray]:
    """Return the ticks' times, the arrivals' ticks, (3, homes), and the prompt ticks in use."""
    ticks_s, delay_s, ticks_per_s = np.array(_PROMPT_TICKS_S), impairments.delay_s, 0.0
    if delay_s is None:
        delay_s = np.zeros(len(impairments.is_offline), np.float32)
    else:
        ticks_per_s = _DELAYED_TICK_COUNT / (2 * impairments.max_delay_s)
        offsets_s = np.arange(1, _DELAYED_TICK_COUNT + 1) / ticks_per_s
        ticks_s = np.concatenate((ticks_s, ticks_s[-1] + offsets_s))
    links = _Links(*impairments[:4], delay_s, np.float32(ticks_per_s))
    ticks = _draw_ticks(links, np.uint64(seed))
    is_used = np.zeros(len(ticks_s), np.bool_)
    is_used[: len(_PROMPT_TICKS_S)] = True, (ticks == 1).any(), (ticks == 2).any()
    return ticks_s, ticks, is_used


@inline_kernel
def _draw_uniform(counter: np.uint64) -> tuple[float, float]:
    """Return two numbers in [0, 1) from the SplitMix64 output for `counter`."""
    bits = counter * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    signed = int(np.int64(bits ^ bits >> np.uint64(31)))
    return (signed & 0xFFFF) * 2.0**-16, (signed >> 16 & 0xFFFF) * 2.0**-16


@inline_kernel
def _draw_attempts_s(
    counter: np.uint64, loss: float, duplicate: float
) -> tuple[float, float, float]:
    """Return when the first delivered copy, the last of several and the answered one are sent."""
    first_s, last_s, answer_s = np.inf, -np.inf, np.inf
    for attempt in range(len(ATTEMPT_OFFSETS_S)):
        sent_s = ATTEMPT_OFFSETS_S[attempt]
        request, answer = _draw_uniform(counter + np.uint64(attempt))
        if request >= loss:
            first_s, last_s = min(first_s, sent_s), sent_s
            if answer >= loss:
                answer_s = sent_s
                break
    if duplicate > 0 and _draw_uniform(counter + np.uint64(len(ATTEMPT_OFFSETS_S)))[0] < duplicate:
        last_s = max(last_s, first_s + ATTEMPT_OFFSETS_S[1])
    return first_s, last_s if last_s > first_s else np.inf, answer_s


@inline_kernel
def _find_tick(time_s: np.float32, ticks_per_s: np.float32) -> np.uint8:
    late_s = max(time_s - np.float32(_PROMPT_TICKS_S[2]), np.float32(0))
    delayed = min(np.int32(np.ceil(late_s * ticks_per_s)), np.int32(_DELAYED_TICK_COUNT))
    return np.uint8(delayed + (time_s > np.float32(0)) + (time_s > np.float32(_PROMPT_TICKS_S[1])))


@kernel
def _draw_ticks(links: _Links, seed: np.uint64) -> UInt8Array:
    """Return the ticks of the three arrivals, of shape (3, homes)."""
    ticks = np.empty((3, len(links.is_offline)), np.uint8)
    for index in range(len(links.is_offline)):
        never = np.uint8(NEVER * links.is_offline[index])
        delay_s = links.delay_s[index]
        ticks[_DELIVERY, index] = _find_tick(delay_s, links.ticks_per_s) | never
        ticks[_DUPLICATE, index] = NEVER
        ticks[ANSWER, index] = _find_tick(delay_s + delay_s, links.ticks_per_s) | never
    is_repeated = np.empty(len(links.is_offline), np.bool_)
    for cell in range(len(links.loss)):
        loss, duplicate = links.loss[cell], links.duplicate[cell]
        if loss + duplicate == 0:
            continue
        # Most first attempts succeed. This loop vectorises, and the next one cannot.
        for home in get_span(links.home_start, cell):
            request, answer = _draw_uniform(seed + home * _COUNTERS_PER_HOME)
            is_repeated[home] = (min(request, answer) < loss) | (duplicate > 0)
        for home in get_span(links.home_start, cell):
            if is_repeated[home] and not links.is_offline[home]:
                counter = seed + home * _COUNTERS_PER_HOME
                for row, sent_s in enumerate(_draw_attempts_s(counter, loss, duplicate)):
                    time_s = np.float32(sent_s + (1 + (row == ANSWER)) * links.delay_s[home])
                    is_lost = sent_s == np.inf
                    ticks[row, home] = NEVER if is_lost else _find_tick(time_s, links.ticks_per_s)
    return ticks
