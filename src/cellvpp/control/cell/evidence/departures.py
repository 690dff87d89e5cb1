"""Finds the last round that a direct home received before it went offline, on slow links.

Invariant: an offline home is expected to hold the newest lease that it was sent before it left.
Its late answers keep it online in telemetry for up to two more rounds, which it never receives.
Telemetry dates its departure only to within a poll period. The meters' home counts, which arrive
every second, date it within that period.
"""

from collections import deque
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence
from cellvpp.market.flexibility import HomeLimits
from cellvpp.numerics.arrays import Float32Array, Float64Array, Int32Array, Int64Array

_MAX_ROUND_COUNT: Final = 8  # bounds the memory; the window has three, except while homes return


class _SentRound(NamedTuple):
    time_s: float
    limits_w: Int32Array  # (2, homes)
    duration_s: Float32Array  # (homes,) from `time_s` to the expected expiry; NaN without a lease


class _MeterCount(NamedTuple):
    time_s: float
    home_counts: Float64Array  # (cells,)
    age_s: Float64Array  # (cells,) the mean of the direct homes' readings; NaN without any


class Departures:
    def __init__(self, renewal_s: float) -> None:
        self._renewal_s = renewal_s
        self._rounds: deque[_SentRound] = deque(maxlen=_MAX_ROUND_COUNT)
        self._counts: deque[_MeterCount] = deque()
        self._polled_s = np.zeros(0)  # as of the newest round

    def record_counts(self, home_counts: Float64Array, age_s: Float64Array, now_s: float) -> None:
        """Store a meter reading. A missed poll shows a departure within three poll periods."""
        self._counts.append(_MeterCount(now_s, home_counts, age_s))
        while self._counts[0].time_s < now_s - 3 * self._renewal_s:
            self._counts.popleft()

    def record_round(
        self, limits: HomeLimits, expiry_s: Float64Array, polled_s: Float64Array, now_s: float
    ) -> None:
        """Store a round, whose leases are expected to end at `expiry_s` if they arrive.

        `polled_s` (homes,) has the time of the last poll that each home has answered, or NaN.
        """
        duration_s = np.where(limits.is_offering, expiry_s - now_s, np.nan).astype(np.float32)
        self._rounds.append(_SentRound(now_s, limits.limits_w.copy(), duration_s))
        self._polled_s = polled_s
        while self._rounds[0].time_s < now_s - 2.5 * self._renewal_s:
            self._rounds.popleft()

    def discard_rounds(self) -> None:
        self._rounds.clear()

    def restore_leases(self, homes: Int64Array, cells: Int64Array, evidence: Evidence) -> None:
        """Give `homes`, which have just gone offline in `cells`, the last lease that they got."""
        if not (len(homes) and self._rounds):
            return
        left_s = self._estimate_departure_times_s(cells, self._polled_s[homes])
        _, leases, readings, _ = evidence
        expiry_s = leases.expected_expiry_s[homes]
        default_w = readings.default_w[:, homes]
        limits_w = default_w + leases.margin_w[:, homes]
        # Newest first. A home that left before all of these rounds keeps the oldest.
        is_pending = np.isfinite(left_s)
        for sent in reversed(self._rounds):
            duration_s = sent.duration_s[homes].astype(np.float64)
            is_sent = is_pending & np.isfinite(duration_s)
            expiry_s[is_sent] = sent.time_s + duration_s[is_sent]
            limits_w[:, is_sent] = sent.limits_w[:, homes[is_sent]]
            is_pending &= ~(is_sent & (sent.time_s <= left_s))
        leases.expected_expiry_s[homes] = expiry_s.clip(
            leases.earliest_expiry_s[homes], leases.latest_expiry_s[homes]
        )
        readings.default_w[:, homes] = default_w = np.minimum(default_w, limits_w)
        leases.margin_w[:, homes] = limits_w - default_w

    def _estimate_departure_times_s(
        self, cells: Int64Array, polled_s: Float64Array
    ) -> Float64Array:
        """A home left between the last poll that it answered, at `polled_s`, and the next."""
        left_s = np.full(len(cells), np.nan)
        if self._counts:
            left_s = self._date_count_decreases_s()[cells]
        left_s = np.where(np.isnan(left_s), polled_s + self._renewal_s / 2, left_s)
        return np.asarray(np.fmin(np.fmax(left_s, polled_s), polled_s + self._renewal_s))

    def _date_count_decreases_s(self) -> Float64Array:
        """Return the mean time at which each cell's homes stopped sending readings, or NaN."""
        times_s, counts, ages_s = map(np.array, zip(*self._counts, strict=True))
        # A count that recovers was of a lost frame.
        counts = np.maximum.accumulate(counts[::-1])[::-1]
        sent_s = (times_s[:-1, None] + times_s[1:, None]) / 2 - ages_s[:-1]
        decreases = (counts[:-1] - counts[1:]) * np.isfinite(sent_s)
        totals = decreases.sum(axis=0)
        return np.asarray(np.nansum(decreases * sent_s, axis=0) / np.where(totals, totals, np.nan))
