"""How far the feeders' offers, baselines and sun may move beyond their newest summaries.

Invariant: a bound comes only from movement that a head has seen. A *step* is the movement in one
round of offers, and a *swing* is the plant's largest recent change from one step to the next.
"""

from typing import Final

import numpy as np

from cellvpp.market.offers import split_by_side
from cellvpp.numerics.arrays import Float64Array
from cellvpp.protocol.messages import Summary

# Columns, after those of the offers `UP` and `DOWN`.
BASELINE: Final = 2
SUN: Final = 3  # the available solar power of the online homes
_COLUMN_COUNT: Final = 4
# The time constants of the swings. Limits settle within a few rounds, but clouds come in series.
_SWING_MEMORIES_S: Final = np.array([60.0, 60.0, 8.0, 600.0])


class OfferTrend:
    """Times are in rounds of `renewal_s`. Steps add with their signs, so that noise cancels."""

    def __init__(self, feeder_count: int, renewal_s: float) -> None:
        self._renewal_s, self._offered_s = renewal_s, np.full(feeder_count, -np.inf)
        self._values = np.full((feeder_count, _COLUMN_COUNT), np.nan)
        self._unknown_counts = np.zeros(feeder_count, np.int64)
        self._steps_w, self._changes_w = np.zeros((2, feeder_count, _COLUMN_COUNT))
        self._swings_w, self._recorded_s = np.zeros(_COLUMN_COUNT), -np.inf

    def record_summary(self, feeders: slice, summary: Summary, now_s: float) -> None:
        offers, offered_s = summary.offers, now_s - summary.age_s
        solar_w, rated_w = offers.weather_sums[:, 0].T
        # The sun is compared per watt of rating, because homes go offline and return.
        irradiance = solar_w / np.where(rated_w, rated_w, np.nan)
        values = np.c_[offers.available_w.sum(axis=2), offers.baseline_w, irradiance]
        values[~summary.present] = np.nan
        moved_w = values - self._values[feeders]
        moved_w[:, SUN] *= rated_w
        moved_w[:, BASELINE] *= offers.unknown_home_count == self._unknown_counts[feeders]
        ages = (offered_s - self._offered_s[feeders, None]) / self._renewal_s
        # A summary that follows within a round replaces only that part of the previous step.
        kept, previous_w = (1 - ages).clip(0, 1), self._steps_w[feeders]
        steps_w = kept * previous_w + np.nan_to_num(moved_w) / ages.clip(1)
        self._changes_w[feeders] = kept * self._changes_w[feeders] + steps_w - previous_w
        self._steps_w[feeders], self._values[feeders] = steps_w, values
        self._offered_s[feeders] = offered_s
        self._unknown_counts[feeders] = offers.unknown_home_count
        changes_w = (self.compute_leads(now_s) > 0) @ self._changes_w
        self._swings_w = np.maximum(self.compute_swings_w(now_s), np.abs(changes_w))
        self._recorded_s = now_s

    def restore_sun_swing(self, swing_w: float, logged_s: float) -> None:
        """Call this before the first summary, with the swing that a previous head has logged."""
        self._swings_w[SUN], self._recorded_s = swing_w, logged_s

    def compute_leads(self, time_s: float) -> Float64Array:
        """Return the rounds from each feeder's offers to `time_s`, or 0 if they are out of date."""
        leads = (time_s - self._offered_s) / self._renewal_s
        return np.where(leads < 3, leads.clip(1e-9), 0)

    def compute_swings_w(self, now_s: float) -> Float64Array:
        return np.asarray(self._swings_w * np.exp((self._recorded_s - now_s) / _SWING_MEMORIES_S))

    def bound_movement_w(self, leads: Float64Array) -> Float64Array:
        """Return the largest rise and fall within `leads` (feeders,), in shape (columns, 2).

        Each step may end, repeat, or change again as it last did, by at most its own size.
        """
        linear_w = leads @ self._steps_w
        changes_w = self._changes_w.clip(-abs(self._steps_w), abs(self._steps_w))
        quadratic_w = linear_w + (leads * (leads + 1) / 2) @ changes_w
        return np.maximum(split_by_side(linear_w), split_by_side(quadratic_w))
