"""Chooses the slow part of a target: the fraction of their offers that polled homes give."""

from typing import Final

from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.protocol.timing import Timing

_MAX_DIRECT_FRACTION: Final = 0.9  # of their offers towards it; the rest covers errors of the caps


class CapPlanner:
    """A cap outlasts its target, so polled homes get only what direct homes cannot deliver.

    The fraction can exceed 1, because each cell head subtracts its polled homes' lapses from it.
    """

    def __init__(self, timing: Timing) -> None:
        self.poll_interval_s = timing.polled.renewal_s if timing.polled else 0.0

    def plan_fraction(self, target_w: int, totals: Offers) -> float:
        """Return the `cap_fraction` of `target_w`. `totals` is the sum of all offers."""
        sign, side = (1, UP) if target_w > 0 else (-1, DOWN)
        direct_w, polled_w = int(totals.available_w[side].sum()), int(totals.polled_w[side])
        uncovered_w = abs(target_w) - _MAX_DIRECT_FRACTION * direct_w
        return sign * uncovered_w / polled_w if polled_w and uncovered_w > 0 else 0.0
