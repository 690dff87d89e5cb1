"""The steps that higher limits cause in a shard's baseline, which are known before any reading.

Devices follow a higher limit at once. They follow a lower one each after its own delay, so that
makes a ramp like the weather's.
"""

from collections import deque
from typing import Final

import numpy as np

from cellvpp.market.flexibility import HomeLimits
from cellvpp.market.home import clip_to_envelope
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Int32Array
from cellvpp.numerics.compiler import noalias_kernel
from cellvpp.numerics.masks import find_marked_range
from cellvpp.numerics.vectorisation import get_span, narrow_int32

_STEP_COUNT: Final = 3  # rounds, which outlast the longest round trip


class LimitSteps:
    """Sums count from this head's first round. Polled homes fetch their limits one by one."""

    def __init__(self, is_direct: BoolArray, renewal_s: float) -> None:
        self._is_direct, self._renewal_s = is_direct, renewal_s
        homes = find_marked_range(is_direct)
        self._bounds = np.array([homes.start, homes.stop], np.int32)
        self._applied_w: Int32Array | None = None  # (2, homes) the limits that devices follow
        self._steps = deque([(-float("inf"), 0)], _STEP_COUNT)  # (sent_s, step_w)
        self._total_w = 0

    def record_limits(self, limits: HomeLimits, baseline_w: Int32Array, now_s: float) -> None:
        if self._applied_w is None:
            self._applied_w = limits.limits_w.copy()
        step_w = _apply_limits(limits, self._is_direct, self._bounds, baseline_w, self._applied_w)
        self._steps.append((now_s, step_w))
        self._total_w += step_w

    def sum_metered_w(self, time_s: float, round_trip_s: float) -> float:
        """Sum the steps that a reading shows, if round trips are uniform with that mean."""
        return self._total_w - sum(
            step_w * (1 - (time_s - sent_s) / (2 * round_trip_s))
            for sent_s, step_w in self._steps
            if time_s < sent_s + 2 * round_trip_s
        )

    def predict_sum_w(self, time_s: float) -> float:
        """The next round repeats the smallest recent step, which arrives over half a period."""
        progress = 2 * ((time_s - self._steps[-1][0]) / self._renewal_s - 1)
        step_w = min((step_w for _, step_w in self._steps), key=abs)
        return self._total_w + step_w * min(max(progress, 0), 1)


@noalias_kernel
def _apply_limits(
    homes: HomeLimits,
    is_direct: BoolArray,
    bounds: Int32Array,
    baseline_w: Int32Array,
    applied_w: Int32Array,
) -> int:
    """Sum the baseline beyond `applied_w`. Then raise that to the limits, or lower it half way.

    `bounds` has the start and the stop of a range that contains all the direct homes.
    """
    step_w = 0
    for home in get_span(bounds, 0):
        load_w, is_counted = homes.load_w[home], homes.is_offering[home] & is_direct[home]
        power_w, old_w = (
            baseline_w[home] + load_w,
            (applied_w[EXPORT, home], applied_w[IMPORT, home]),
        )
        step_w += narrow_int32(power_w - clip_to_envelope(power_w, load_w, *old_w)) * is_counted
    for side in range(2):  # in a loop of its own, or LLVM vectorises neither
        limits_w, values_w = homes.limits_w[side], applied_w[side]
        for home in get_span(bounds, 0):
            change_w = narrow_int32(limits_w[home] - values_w[home])
            change_w = narrow_int32(change_w * (homes.is_offering[home] & is_direct[home]))
            values_w[home] += max(change_w, narrow_int32(change_w >> 1))
    return step_w
