"""Finds the *failing* homes: those that are sent leases, but refuse them or get them too late.

Invariant: a home is presumed to take a lease only at the start of a *series* of them. After that,
one that reports a lapse counts as lapsed until it reports a lease. On slow links, homes also lapse
between two polls, so the meters give the ratio of the true lapses to the reported ones.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array, UInt8Array
from cellvpp.numerics.compiler import noalias_kernel
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE

_MAX_GAP_ROUNDS: Final = 2.5  # within a series; a slow home often seems offline for two
_READING_WEIGHT: Final = 1 / 12  # of one meter period, so the ratio covers three rounds


class _Series(NamedTuple):
    """Each home's newest series. Shapes are (homes,)."""

    first_s: Float64Array
    last_s: Float64Array
    has_settled: BoolArray  # in any lease since the home's boot


class LeaseSeries:
    def __init__(self, telemetry: TelemetryStore, is_polled: BoolArray, renewal_s: float) -> None:
        self._telemetry, self._is_direct, self._renewal_s = telemetry, ~is_polled, renewal_s
        first_s, last_s = np.full((2, len(is_polled)), -np.inf)
        self._series = _Series(first_s, last_s, np.zeros(len(is_polled), np.bool_))
        self.is_failing = np.zeros(len(is_polled), np.bool_)
        self._member_counts = np.zeros_like(telemetry.home_counts)  # of the homes in a series
        # The homes in the newest meter reading, and the time of the round before that reading.
        self.metered_counts = np.full(len(self._member_counts), np.inf)
        self.metered_s = self._round_s = -np.inf
        self._sums_w = np.zeros(2)  # of the unreported and the reported lapses

    @property
    def unreported_ratio(self) -> float:
        """The lapses that no status shows, over those shown. The bounds limit a false meter."""
        unreported_w, reported_w = self._sums_w
        return float(np.clip(unreported_w / max(reported_w, 1), -1, 1))

    def record_round(
        self, is_sent: BoolArray, status: UInt8Array, shown_s: Float64Array, now_s: float
    ) -> BoolArray:
        """Return the homes that are expected to hold the lease that `is_sent` to them.

        A home's `status` shows the leases that were sent before its `shown_s`.
        """
        is_member, is_holding = np.empty((2, len(status)), np.bool_)
        times_s = float(now_s), float(now_s - _MAX_GAP_ROUNDS * self._renewal_s)
        homes = is_sent, status, self._telemetry.settled_id, shown_s
        _extend_series(homes, times_s, self._series, is_member, is_holding)
        self.is_failing = (is_member > is_holding) & self._is_direct
        self._member_counts, self._round_s = self._telemetry.count_homes(is_member), now_s
        return np.asarray(is_holding)

    def record_reading(
        self, error_w: Float64Array, home_counts: Float64Array, reported_w: Float64Array
    ) -> None:
        """Compare the failing homes' `reported_w` with what setpoints leave of a meter reading.

        All have shape (cells,). Only a reading that covers those homes counts.
        """
        self.metered_counts, self.metered_s = home_counts, self._round_s
        missing_counts = np.abs(home_counts - self._member_counts)
        is_used = 2 * missing_counts < self._telemetry.count_homes(self.is_failing)
        is_used &= np.isfinite(error_w)
        total_w = reported_w[is_used].sum()
        sums_w = np.sign(total_w) * np.array([error_w[is_used].sum() - total_w, total_w])
        self._sums_w += _READING_WEIGHT * (sums_w - self._sums_w)


@noalias_kernel
def _extend_series(
    homes: tuple[BoolArray, UInt8Array, Int64Array, Float64Array],
    times_s: tuple[float, float],
    series: _Series,
    is_member: BoolArray,
    is_holding: BoolArray,
) -> None:
    """`times_s` has the present, and the time after which a last lease continues its series."""
    (is_sent, status, settled_id, shown_s), (now_s, recent_s) = homes, times_s
    for home in range(len(status)):
        is_online, has_settled = status[home] != OFFLINE, settled_id[home] != 0
        is_recent, had_settled = series.last_s[home] > recent_s, series.has_settled[home]
        has_restarted = is_online & had_settled & (not has_settled)
        if has_restarted | (not is_recent):
            series.first_s[home] = now_s
        if is_online:
            series.has_settled[home] = has_settled
            series.last_s[home] = now_s if is_sent[home] else -np.inf
        is_member[home] = is_sent[home] if is_online else is_recent
        is_presumed = (status[home] == LEASED) | (shown_s[home] < series.first_s[home])
        is_holding[home] = is_sent[home] & is_online & is_presumed
