"""Measures how long true power takes to settle after each step of the target."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_power import TrueInterval

# 400 MW and 50 MW for 3,000,000 homes.
MIN_STEP_PER_HOME_W: Final = 400 / 3
SETTLED_ERROR_PER_HOME_W: Final = 50 / 3
HOLD_S: Final = 12.0


class StepResponse(NamedTuple):
    has_settled: bool
    duration_s: float  # until it settled, or else until the next step or the end of the run


def list_step_responses(
    intervals: Sequence[TrueInterval], interval_s: float, home_count: int
) -> list[StepResponse]:
    sizes_w = [interval.target_w for interval in intervals[:1]]
    sizes_w += [_compute_target_change_w(*pair) for pair in pairwise(intervals)]
    starts = np.flatnonzero(np.abs(sizes_w).round() >= round(MIN_STEP_PER_HOME_W * home_count))
    return [
        _measure_response(intervals[start:stop], sizes_w[start:stop], interval_s, home_count)
        for start, stop in pairwise([*starts, len(intervals)])
    ]


def _compute_target_change_w(previous: TrueInterval, current: TrueInterval) -> float:
    if previous.post.is_absolute == current.post.is_absolute:
        return (current.post.target_mw - previous.post.target_mw) * 1e6
    return current.target_w - previous.target_w


def _measure_response(
    intervals: Sequence[TrueInterval],
    target_changes_w: Sequence[float],
    interval_s: float,
    home_count: int,
) -> StepResponse:
    """Power has settled once its error stays small for `HOLD_S`, or until the target changes."""
    errors_w = np.array([interval.errors_w for interval in intervals])
    is_small, slot_count = errors_w <= SETTLED_ERROR_PER_HOME_W * home_count, errors_w.shape[1]
    slot_s = interval_s / slot_count
    for start, stop in pairwise([*np.flatnonzero(target_changes_w), len(intervals)]):
        held = is_small[start:stop].ravel()
        for slot in np.flatnonzero(held):
            if held[slot : slot + round(HOLD_S / slot_s)].all():
                return StepResponse(True, float(start * interval_s + (slot + 1) * slot_s))
    return StepResponse(False, len(intervals) * interval_s)
