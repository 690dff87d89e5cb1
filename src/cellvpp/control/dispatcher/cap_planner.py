"""Chooses the slow part of a target: the fraction of their offers that polled homes give."""

from collections import deque
from typing import Final

import numpy as np

from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.numerics.arrays import EV_CHARGER, SOLAR
from cellvpp.protocol.timing import Timing

_MAX_OFFSET_FRACTION: Final = 0.5  # of the direct homes' offers against the target
_MAX_DIRECT_FRACTION: Final = 0.9  # of their offers towards it; the rest covers errors of the caps


class CapPlanner:
    """A cap cannot be recalled for one poll interval, so polled homes get the larger of:

    - the part of the newest target that direct homes cannot deliver;
    - their pro rata part, in merit order, of the least target of the last poll interval. Direct
      homes must be able to offset that part if the target ends, so it is limited by their offers.

    The fraction can exceed 1, because each cell head subtracts its polled homes' lapses from it.
    """

    def __init__(self, timing: Timing) -> None:
        self.poll_interval_s = timing.polled.renewal_s if timing.polled else 0.0
        self._validity_s = timing.target_validity_s
        # (time_s, pro rata fraction), of one sign and in increasing order of time and magnitude.
        self._fractions: deque[tuple[float, float]] = deque()

    def inherit_fraction(self, cap_fraction: float, now_s: float) -> None:
        """Assume that the previous head's last target has just been posted."""
        self._fractions.append((now_s, cap_fraction))

    def plan_fraction(self, target_w: int, totals: Offers, now_s: float) -> float:
        """Record `target_w`, and return its `cap_fraction`. `totals` is the sum of all offers."""
        if not self.poll_interval_s:
            return 0.0
        sign, side, kind = (1, UP, EV_CHARGER) if target_w > 0 else (-1, DOWN, SOLAR)
        direct_w, polled_w = totals.available_w[side], int(totals.polled_w[side])
        pro_rata = (abs(target_w) - direct_w[:kind].sum()) / max(direct_w[kind] + polled_w, 1)
        self._record_fraction(sign * float(np.clip(pro_rata, 0, 1)), now_s)
        offset_w = _MAX_OFFSET_FRACTION * int(totals.available_w.sum() - direct_w.sum())
        sustained = min(abs(self._fractions[0][1]), offset_w / max(polled_w, 1))
        uncovered = (abs(target_w) - _MAX_DIRECT_FRACTION * int(direct_w.sum())) / max(polled_w, 1)
        return sign * max(sustained, uncovered) if polled_w else 0.0

    def _record_fraction(self, fraction: float, now_s: float) -> None:
        fractions = self._fractions
        previous_s, previous_fraction = fractions[-1] if fractions else (-np.inf, 0.0)
        if previous_s + self._validity_s < now_s or previous_fraction * fraction < 0:
            fractions.clear()
            fractions.append((now_s, 0.0))
        while fractions and abs(fractions[-1][1]) >= abs(fraction):
            fractions.pop()
        fractions.append((now_s, fraction))
        while fractions[0][0] < now_s - self.poll_interval_s:
            fractions.popleft()
