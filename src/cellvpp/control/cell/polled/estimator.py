"""Corrects the offers and the estimate for what polled homes have done since their last reading."""

import numpy as np

from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.evidence.weather import IRRADIANCE
from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.reboots import RebootEstimator
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.market.offers import Offers, split_by_side
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import SOLAR, Float64Array, Int32Array
from cellvpp.protocol.forecast import Estimate, create_estimate


class PolledEstimator:
    def __init__(
        self,
        record: EvidenceRecord,
        telemetry: TelemetryStore,
        register: Register,
        terms: LeaseClass,
    ) -> None:
        self._record, self._telemetry, self._terms = record, telemetry, terms
        self.devices = PolledDevices(telemetry, register)
        self._reboots = RebootEstimator(record, telemetry, register.is_polled)
        self._estimate = create_estimate(len(telemetry.home_counts))

    def update_offers(
        self, limits: HomeLimits, flexibility: Flexibility, offers: Offers, now_s: float
    ) -> None:
        """Move the polled homes' baselines in `offers` to the present weather."""
        devices, homes = self.devices, self.devices.homes
        is_leased, envelope_w = limits.is_offering[homes], devices.gather_envelopes(limits)
        other_w = devices.gather_devices(flexibility.device_baseline_w)[:SOLAR].sum(axis=0)
        reported_w = devices.gather_devices(self._telemetry.powers.preferred_w)[SOLAR]
        solar_w = devices.estimate_solar_w(reported_w, self._record.weather.values[IRRADIANCE])
        baseline_w = (other_w + solar_w).clip(*envelope_w) - limits.load_w[homes]
        shift_w = baseline_w - flexibility.baseline_w[homes]
        offers.baseline_w[:] += devices.sum_by_cell(shift_w * is_leased)
        lapse_change_w = flexibility.lapse_change_w[homes] * is_leased
        offers.polled_lapse_change_w[:] = devices.sum_by_cell(lapse_change_w)
        self._estimate = create_estimate(len(offers.baseline_w))
        probabilities = self._reboots.update_probabilities(self._terms.renewal_s, now_s)
        self._add_reboots(lapse_change_w, probabilities)

    def add_estimate(self, estimate: Estimate) -> None:
        for total, part in zip(estimate, self._estimate, strict=True):
            total += part

    def _add_reboots(self, change_w: Int32Array, probabilities: Float64Array) -> None:
        """Widen the range by each home's `change_w` on a reboot. Its mean is common doubt."""
        sum_by_cell, estimate = self.devices.sum_by_cell, self._estimate
        span_w = split_by_side(change_w * (probabilities > 0))
        for side in range(2):
            estimate.common_w[:, side] += sum_by_cell(span_w[:, side] * probabilities)
            estimate.independent_w[:, side] += sum_by_cell(span_w[:, side] * (1 - probabilities))
        # A squared span stands for four times a variance.
        variances = change_w**2.0 * probabilities * (1 - probabilities)
        cell_count = len(estimate.expected_w)
        estimate.squared_spans_w2[:] += np.bincount(self.devices.cells, 4 * variances, cell_count)
