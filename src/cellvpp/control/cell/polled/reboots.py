"""A reboot ends a polled home's lease, which no telemetry shows before its next poll."""

import numpy as np

from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import BoolArray, Float64Array
from cellvpp.protocol.gateway_frames import LEASED


class RebootEstimator:
    """If direct homes lose their leases together, the same fraction of polled ones may have."""

    def __init__(
        self, record: EvidenceRecord, telemetry: TelemetryStore, is_polled: BoolArray
    ) -> None:
        self._record, self._telemetry, self._is_direct = record, telemetry, ~is_polled
        self._homes = np.flatnonzero(is_polled)
        self._was_leased = np.zeros_like(is_polled)
        self._probabilities = np.zeros(len(self._homes))
        self._event_s = -np.inf  # when those last rose

    def update_probabilities(self, poll_interval_s: float, now_s: float) -> Float64Array:
        """Return each polled home's probability of a reboot since its last poll."""
        record, telemetry = self._record, self._telemetry
        fetched_s = telemetry.fetched_s[self._homes]
        self._probabilities *= fetched_s < self._event_s
        is_leased = self._is_direct & (record.evidence.readings.status == LEASED)
        # A home that offers without a lease has just reported a lapse.
        has_left = self._was_leased & ~is_leased & (record.evidence.is_common | record.is_offering)
        if has_left.any():
            counts, totals = map(telemetry.count_homes, (has_left, self._was_leased))
            fractions = (counts + counts.sum() / totals.sum()) / (totals + 1)
            cells, self._event_s = telemetry.find_cells(self._homes), now_s
            self._probabilities += (1 - self._probabilities) * fractions[cells]
        self._was_leased, prior = is_leased, self._probabilities
        if not prior.any():
            return prior
        # Bayes' rule: a home that has missed its poll was in the event, or is offline by churn.
        churn = (~is_leased & ~record.evidence.is_common)[self._is_direct].mean()
        posterior = prior / np.maximum(prior + (1 - prior) * churn, np.finfo(float).tiny)
        return np.where(now_s > fetched_s + poll_interval_s, posterior, prior)
