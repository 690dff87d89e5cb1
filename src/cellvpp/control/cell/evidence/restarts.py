"""Infers the restarts of polled homes, which no telemetry shows before their next poll.

Invariant: if direct homes lose their leases together, the same fraction of their polled neighbours
may have. That is *expected* as far as the direct homes prove to have restarted, and no longer
possible as far as they prove not to have.
"""

from typing import Final

import numpy as np

from cellvpp.control.cell.evidence.arrays import Evidence
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import (
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.masks import sum_marked
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE
from cellvpp.protocol.timing import Timing

# With fewer of its direct homes still leased, a gateway may itself have restarted.
_MIN_LEASED_FRACTION: Final = 0.1
_MIN_DIVISOR: Final = float(np.finfo(float).tiny)


class RestartEvents:
    """`columns`, of shape (4, cells), describes the newest event. It is a stored format."""

    def __init__(self, telemetry: TelemetryStore, is_polled: BoolArray, timing: Timing) -> None:
        self._telemetry, self._is_direct = telemetry, ~is_polled
        self._interval_s = (timing.polled or LeaseClass()).renewal_s
        # A poll may be a round late, and telemetry shows it a round later.
        self._missed_after_s = self._interval_s + 2 * timing.renewal_s
        self._homes = np.flatnonzero(is_polled)
        self._start = self._homes.searchsorted(telemetry.table.home_start).astype(np.int32)
        self.columns = np.zeros((4, len(telemetry.home_counts)))
        # Its time, the fraction of the power that left, and the direct homes that have returned.
        self._event_s, self._fractions, self._return_counts, self._restart_counts = self.columns
        self._event_s[:] = -np.inf
        # The direct homes that are logged as leased, while their gateway has yet to answer.
        self._is_awaited = np.zeros_like(is_polled)

    def compute_restart_probabilities(self) -> tuple[float, float]:
        """Return the expected and the highest probability that a home in the event has restarted.

        One restart is no event.
        """
        return_count, restart_count = self._return_counts.sum(), self._restart_counts.sum()
        expected = max(restart_count - 1, 0) / max(return_count, 1)
        left_count = max(self._fractions @ self._telemetry.count_homes(self._is_direct), 1)
        return expected, max(1 - (return_count - restart_count) / left_count, expected)

    def record_statuses(
        self, evidence: Evidence, has_reading: BoolArray, status: UInt8Array, now_s: float
    ) -> None:
        """Compare `status` with that in `evidence`. Without `has_reading`, that is a logged one."""
        telemetry, previous = self._telemetry, evidence.readings.status
        is_compared, is_lapsed = has_reading.copy(), status == LAPSED
        for gateway, _ in telemetry.list_requests():  # the others have yet to answer a new head
            is_compared[gateway.homes] = True
        was_leased = (self._is_direct & (previous == LEASED)) | self._is_awaited
        self._is_awaited, was_leased = was_leased > is_compared, was_leased & is_compared
        has_left = was_leased & (is_lapsed | ((status == OFFLINE) & evidence.is_common))
        if has_left.any():
            weights = np.maximum(np.add(*evidence.leases.lapse_range_w), 1)
            left, total = (
                sum_marked(weights, each, telemetry.table.home_start)
                for each in (has_left, was_leased)
            )
            # Each cell also counts one home of the shard's mean.
            count = np.count_nonzero(was_leased)
            self._add_event((left + left.sum() / count) / (total + total.sum() / count), now_s)
        has_returned = (previous == OFFLINE) & (is_lapsed | (has_reading & (status == LEASED)))
        has_returned &= (
            self._is_direct & evidence.is_common & (evidence.leases.latest_expiry_s > -np.inf)
        )
        has_returned |= has_left & is_lapsed
        if has_returned.any():
            # A home that has only lapsed still reports the last lease in which it settled.
            has_restarted = has_returned & is_lapsed & (telemetry.settled_id == 0)
            for gateway in telemetry.gateways.values():
                statuses = status[gateway.homes].compress(self._is_direct[gateway.homes])
                if np.count_nonzero(statuses == LEASED) < _MIN_LEASED_FRACTION * len(statuses):
                    has_returned[gateway.homes] = has_restarted[gateway.homes] = False
            self._return_counts += telemetry.count_homes(has_returned)
            self._restart_counts += telemetry.count_homes(has_restarted)

    def compute_probabilities(self, evidence: Evidence, now_s: float) -> Float64Array:
        """Return each polled home's probability of being in an event since its last poll."""
        is_churning = (evidence.readings.status != LEASED) & self._is_direct & ~evidence.is_common
        # A model change may have removed the last direct home since the event.
        churn = int(np.count_nonzero(is_churning)) / max(len(is_churning) - len(self._homes), 1)
        times_s = float(now_s), float(self._event_s.max()), float(self._missed_after_s)
        fetched_s = self._telemetry.fetched_s
        return _compute_posteriors(
            self._start, self._homes, fetched_s, self._fractions, churn, times_s
        )

    def _add_event(self, fractions: Float64Array, now_s: float) -> None:
        """The larger of the new event and the unpolled rest of the previous one dates both."""
        remaining = max(1 - (now_s - self._event_s.max()) / self._interval_s, 0)
        if fractions.sum() > remaining * self._fractions.sum():
            self.columns[1:] *= remaining
            self._event_s[:] = now_s
        self._fractions += (1 - self._fractions) * fractions


@kernel
def _compute_posteriors(
    start: Int32Array,
    homes: Int64Array,
    fetched_s: Float64Array,
    priors: Float64Array,
    churn: float,
    times_s: tuple[float, float, float],
) -> Float64Array:
    """Apply Bayes' rule: a home that has missed its poll was in the event, or is offline by churn.

    `start` divides `homes` by cell. `times_s` has the present, the event's time, and the age of a
    fetch after which the next has been missed.
    """
    (now_s, event_s, missed_after_s), probabilities = times_s, np.empty(len(homes))
    for cell, prior in enumerate(priors):
        posterior = prior / max(prior + (1 - prior) * churn, _MIN_DIVISOR)
        for index in get_span(start, cell):
            time_s = fetched_s[np.uint64(homes[index])]
            probability = posterior if now_s > time_s + missed_after_s else prior
            probabilities[index] = probability * (time_s < event_s)
    return probabilities
