"""A round between two polls, such as for a new operator limit, may not reach every home."""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array

# The round's mean effect on a home's lapse change, times the age of the telemetry. That age is in
# proportion to the probability that a home was cut off before the round.
_MATERIAL_HOME_WS: Final = 10.0


class UnconfirmedRounds:
    """Restores the lapse estimate of homes that prove to be offline just after such a round.

    On slow links a cut shows up to `status_delay_s` later, so such a home may hold either lease.
    Its estimate is then between the two, and `error_w` reaches both.
    `lapse_change_w` and `margin_w` are the (homes,) estimates, which are changed in place.
    """

    def __init__(self, lapse_change_w: Int32Array, margin_w: Int32Array) -> None:
        self._estimates_w = lapse_change_w, margin_w
        self._confirmed_w: Int32Array | None = None  # (2, homes) the estimates before the round
        self._is_unconfirmed = np.zeros(len(margin_w), np.bool_)
        self._telemetry_s = self._round_s = -np.inf
        self._has_new_telemetry, self._is_poll_due = True, False
        self.status_delay_s = 0.0
        self.error_w: Int32Array | None = None  # (homes,) None if all are zero

    def record_telemetry(
        self, homes: slice | Int64Array, is_online: BoolArray, now_s: float
    ) -> None:
        if self._confirmed_w is not None and now_s >= self._round_s + self.status_delay_s:
            self._is_unconfirmed[homes] &= ~is_online
        self._telemetry_s, self._has_new_telemetry = now_s, True

    def record_round(
        self, is_reachable: BoolArray, lapse_change_w: Int32Array, now_s: float
    ) -> None:
        """Call this before the round's `lapse_change_w` replaces the estimate."""
        if self._confirmed_w is not None:
            self._restore_offline_homes(self._confirmed_w, is_reachable, now_s)
        if self.error_w is not None:
            self.error_w[is_reachable] = 0
            self.error_w = self.error_w if self.error_w.any() else None
        if not self._has_new_telemetry and is_reachable.any():
            step_w = np.abs(lapse_change_w - self._estimates_w[0]) * is_reachable
            if step_w.mean() * (now_s - self._telemetry_s) > _MATERIAL_HOME_WS:
                older_w = self._estimates_w if self._confirmed_w is None else self._confirmed_w
                self._confirmed_w = np.where(self._is_unconfirmed, older_w, self._estimates_w)
                self._is_unconfirmed |= is_reachable
                self._round_s, self._is_poll_due = now_s, True
        self._has_new_telemetry = False

    def pop_poll_request(self) -> bool:
        """Return whether to poll at once, which finds the homes that have missed the round."""
        is_due, self._is_poll_due = self._is_poll_due, False
        return is_due

    def _restore_offline_homes(
        self, confirmed_w: Int32Array, is_reachable: BoolArray, now_s: float
    ) -> None:
        steps_w = (confirmed_w - self._estimates_w) * (self._is_unconfirmed & ~is_reachable)
        probability = 1.0  # that the round was missed
        if self.status_delay_s:
            probability = max(1 - (now_s - self._round_s) / self.status_delay_s, 0)
            error_w = (np.abs(steps_w[0]) * max(probability, 1 - probability)).astype(np.int32)
            self.error_w = error_w if self.error_w is None else self.error_w + error_w
        for estimate_w, step_w in zip(self._estimates_w, steps_w, strict=True):
            estimate_w[:] += (probability * step_w).astype(np.int32)
        self._is_unconfirmed &= is_reachable
        if not self._is_unconfirmed.any():
            self._confirmed_w = None
