"""Divides the lapses of offline homes into the *usual* ones, which are baseline, and the excess.

Invariant: a lapse is a change unless its home's own link has failed, and such failures were no more
frequent at that time than the shard's usual rate explains. Homes are indistinguishable, so an
excess says only how many lapses are a change. A fixed rank of each home then says which.

The rate is learnt only from departures whose lapses no longer count, so no event hides itself.
"""

from collections import deque
from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.protocol.timing import Timing

_PRIOR_RATE: Final = 5e-5  # of departures per home and second: 3% offline, for 10 minutes each
_PRIOR_DURATION_S: Final = 300.0  # the observation that the prior is worth
_LEARNING_TIME_CONSTANT_S: Final = 3600.0
_WINDOW_LENGTHS: Final = (2, 8, 32, 128)  # in rounds
_MIN_LOG_LIKELIHOOD_RATIO: Final = 7.0  # of an excess; the usual rate passes it in 1e-4 of windows
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2


class UsualLapses:
    """`is_usual` (homes,) holds until a home is online. It and `observed` are logged."""

    def __init__(
        self,
        telemetry: TelemetryStore,
        evidence: Evidence,
        has_devices: BoolArray,
        lease_s: Float64Array,
        timing: Timing,
    ) -> None:
        """`lease_s` (cells,) is the duration of each cell's leases."""
        self._telemetry, self._evidence, self._has_devices = telemetry, evidence, has_devices
        self._lease_s, self._timing = lease_s, timing
        self.is_usual = np.zeros(len(has_devices), np.bool_)
        # Polled homes that register together share an expiry, although they leave at any time. So
        # its second missed poll also bounds the time that stands for a home's departure.
        polled = timing.polled
        self._spare_s = max(polled.lease_s - 2 * polled.renewal_s, 0) if polled else 0
        self._latest_left_s = np.full(len(has_devices), np.inf)
        self.observed = np.zeros(2)  # independent departures, and the homes' online time in s
        self._rounds: deque[tuple[float, int, float]] = deque()  # each time, and its `observed`

    def record_round(self, departed_homes: Int64Array, elapsed_s: float, now_s: float) -> None:
        """Call this once the evidence has the round, which found `departed_homes` offline."""
        evidence, timing = self._evidence, self._timing
        is_offline = evidence.readings.status == OFFLINE
        homes = np.flatnonzero(is_offline)
        if elapsed_s <= timing.offer_validity_s and not evidence.is_common[departed_homes].any():
            online_s = (len(is_offline) - len(homes)) * elapsed_s
            self._rounds.append((now_s, len(departed_homes), online_s))
        self._learn_rate(now_s - timing.baseline_memory_s)
        self.is_usual &= is_offline
        self._latest_left_s[departed_homes] = now_s + self._spare_s
        expiry_s = evidence.leases.latest_expiry_s[homes]
        is_recent = expiry_s > now_s - timing.baseline_memory_s
        count = self._estimate_rate(homes[~is_recent]) * len(is_offline) * timing.renewal_s
        homes, expiry_s = homes[is_recent], expiry_s[is_recent]
        self.is_usual[homes] = False
        # The homes of a silent gateway are offline only in the evidence.
        is_reported = self._telemetry.status[homes] == OFFLINE
        if count and len(homes := homes[is_reported]):
            left_s = expiry_s[is_reported] - self._lease_s[self._telemetry.find_cells(homes)]
            left_s = np.minimum(left_s, self._latest_left_s[homes])
            rounds = (left_s // timing.renewal_s).astype(np.int64)
            rounds -= rounds.min()
            fractions = compute_usual_fractions(np.bincount(rounds), count)
            self.is_usual[homes] = homes * _GOLDEN_RATIO % 1 < fractions[rounds]

    def _learn_rate(self, until_s: float) -> None:
        while self._rounds and self._rounds[0][0] < until_s:
            _, count, online_s = self._rounds.popleft()
            self.observed *= np.exp(-online_s / (len(self.is_usual) * _LEARNING_TIME_CONSTANT_S))
            self.observed += count, online_s

    def _estimate_rate(self, absent_homes: Int64Array) -> float:
        """The prior needs evidence that homes fail at all: one of the long `absent_homes`.

        A home without a device may never report, and one that left in an event is no evidence.
        """
        evidence, prior_s = self._evidence, _PRIOR_DURATION_S * max(len(self.is_usual), 1)
        homes = absent_homes[self._has_devices[absent_homes]]
        is_in_event = evidence.is_common[homes] & (evidence.leases.latest_expiry_s[homes] > -np.inf)
        count, online_s = self.observed.tolist()
        return float(
            (count + _PRIOR_RATE * prior_s * (not is_in_event.all())) / (online_s + prior_s)
        )


def compute_usual_fractions(counts: Int64Array, usual_count: float) -> Float64Array:
    """Return the part of each round's departures, `counts`, that is usual.

    That is all of them, except in a window whose sum refutes a Poisson mean of `usual_count` a
    round. Short windows come first, so a burst does not mark the rounds of a long one.
    """
    usual_counts = counts.astype(np.float64)
    for length in _WINDOW_LENGTHS:
        # Rounds are not aligned with the bins, so a window can have one more than its length.
        window, expected = np.ones(length), (length + 1) * usual_count
        sums = np.convolve(usual_counts, window).clip(expected)
        is_refuted = sums * np.log(sums / expected) - sums + expected > _MIN_LOG_LIKELIHOOD_RATIO
        is_excess = np.convolve(is_refuted, window, "valid") > 0
        np.minimum(usual_counts, usual_count, out=usual_counts, where=is_excess)
    return np.asarray(usual_counts / counts.clip(1))
