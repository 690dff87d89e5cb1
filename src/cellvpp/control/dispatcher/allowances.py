"""Estimates the allowance that silent homes may use, if capacity appears after their last offer."""

from collections import deque

import numpy as np

from cellvpp.arrays import Int64Array
from cellvpp.control.context import HeadContext
from cellvpp.control.entries import Plan
from cellvpp.market.offers import SILENT_HIGH_W, SILENT_LOW_W, UNAVAILABLE_CELL_COUNT


class LiveAllowances:
    """The plans with an allowance whose setpoints may still be in force."""

    def __init__(self, context: HeadContext, cell_count: int, device_count: int) -> None:
        self._context = context
        self._cell_count = cell_count
        self._device_count = device_count
        self._plans: deque[tuple[float, Plan]] = deque()  # with their expiry

    def record_plan(self, plan: Plan) -> None:
        if plan.allowance_w:
            self._plans.append((self._context.now_s + self._context.timing.target_validity_s, plan))

    def estimate_silent_range_w(self, totals: Int64Array, unavailable_count: int) -> Int64Array:
        """Return the range, of shape (1, 2), to add to the silent range in `totals`.

        Homes that fell silent since a plan hold the same fraction of its allowance as of its
        cleared power, or of the cells if that is more.
        """
        while self._plans and self._plans[0][0] < self._context.now_s:
            self._plans.popleft()
        changes_w = [0]
        for _, plan in self._plans:
            end = SILENT_HIGH_W if plan.allowance_w > 0 else SILENT_LOW_W
            silent_w = abs(totals[end]) - abs(plan.totals[end])
            fraction = max(
                silent_w / max(abs(int(plan.share_w.sum())), 1),
                (unavailable_count - plan.totals[UNAVAILABLE_CELL_COUNT]) / self._cell_count,
                0,
            )
            changes_w.append(round(min(fraction, 1) * plan.allowance_w * self._device_count))
        return np.array([[min(changes_w), max(changes_w)]], np.int64)
