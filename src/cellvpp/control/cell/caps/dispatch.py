"""Turns the `cap_fraction` of the newest logged dispatch into caps, and reports what they do.

Homes take turns to give their whole offer. A cap is an absolute power that rests on a reading
minutes old, so equal fractions would multiply the error of that reading by 1 / `cap_fraction`.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.caps.estimator import CapEstimator
from cellvpp.control.cell.caps.powers import CAPPED_KINDS, PolledDevices, PolledPowers
from cellvpp.control.cell.caps.reboots import RebootEstimator
from cellvpp.control.cell.evidence.record import EvidenceRecord
from cellvpp.control.cell.evidence.weather import IRRADIANCE
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.leases.terms import LeaseClass, LeaseId, LeaseRequest
from cellvpp.market.flexibility import (
    Flexibility,
    HomeLimits,
    compute_flexibility,
    create_flexibility,
)
from cellvpp.market.offers import DOWN, UP, Offers, create_offers, sum_spans
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.entries import AcceptedShares, HomeDigest
from cellvpp.protocol.forecast import Estimate, compute_leads_s
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE, PREFERRED_OUTDATED, Envelopes
from cellvpp.protocol.timing import Timing

# Dispatches per rotation, about 4 hours. It is prime, so turns do not repeat daily.
_ROTATION_LENGTH: Final = 3671
# A cap that has hidden its device's power for this many poll intervals is lifted until a reading
# shows that power again. Homes differ within the range, so their caps do not end together.
_MAX_UNOBSERVED_POLL_COUNTS: Final = (6, 12)


class CapDispatch:
    """A new head cannot date the logged dispatch, but gateways know when its caps expire.

    So its frames tell them to keep those caps, until it has chosen its own.
    """

    def __init__(
        self,
        record: EvidenceRecord,
        telemetry: TelemetryStore,
        register: Register,
        timing: Timing,
        terms: LeaseClass,
        digest: HomeDigest | None,
    ) -> None:
        self._record, self._telemetry, self._timing, self._terms = record, telemetry, timing, terms
        self._devices = PolledDevices(telemetry, register)
        self.estimator = CapEstimator(self._devices, telemetry, timing, terms, digest)
        self._reboots = RebootEstimator(record, telemetry, register.is_polled)
        table, homes, cell_count = telemetry.table, self._devices.homes, len(telemetry.home_counts)
        self._is_dispatchable = ~register.is_opted_out[homes]
        is_direct = ~(register.is_polled | register.is_opted_out)[table.home]
        band_counts = sum_spans(is_direct.astype(np.int32), table.band_start)
        self._direct_counts = band_counts.reshape(-1, KIND_COUNT).sum(axis=0)
        self._direct_gains: Float64Array = np.ones(KIND_COUNT)
        self._order = np.random.default_rng(0).permutation(len(homes))
        poll_counts = np.linspace(*_MAX_UNOBSERVED_POLL_COUNTS, len(homes))[self._order]
        self._max_unobserved_s = terms.renewal_s * poll_counts
        self._shares: AcceptedShares | None = None
        self._expiry_s = 0.0
        self._inherited_fraction, self._inherited_expiry_s = 0.0, -np.inf
        self.is_withdrawn: BoolArray = np.zeros((cell_count, 2), np.bool_)  # by direction
        # As of the newest offers:
        self._powers: PolledPowers | None = None  # within the limits that were sent
        self._load_w = np.zeros(len(register.is_polled), np.int32)
        self._is_offering = np.zeros((2, len(homes)), np.bool_)
        self._offers_w = np.zeros((2, len(homes)))
        self._total_offers_w = np.zeros(2)
        self.device_change_w = np.zeros(len(table.home), np.int32)  # that the held caps ask for
        self._due_range_w: Int64Array = np.zeros((2, cell_count), np.int64)  # of imminent fetches
        self._lapsed_w = 0.0
        # As of the newest round:
        self._lease_id, self._sent_fraction = LeaseId(0, 0), 0.0
        self._keeps_caps = False
        self._sent_caps_w = np.full((2, len(homes)), UNKNOWN, np.int32)

    def inherit_dispatch(self, shares: AcceptedShares, expiry_s: float) -> None:
        """Keep a previous head's caps. `expiry_s` is an estimate, which only forecasts use."""
        is_from_earlier_model = shares.added_homes is not None
        if is_from_earlier_model and not self._is_dispatchable.all():
            return  # a capped home may have opted out since, and gateways keep all caps or none
        self._inherited_fraction, self._inherited_expiry_s = shares.terms.cap_fraction, expiry_s

    def record_dispatch(self, shares: AcceptedShares, expiry_s: float) -> None:
        """Send caps for the committed `shares` with each round until `expiry_s`."""
        self._shares, self._expiry_s = shares, expiry_s
        if shares.terms.cap_fraction * self._inherited_fraction <= 0:
            self._inherited_fraction = 0.0

    def set_direct_gains(self, gains: Float64Array) -> None:
        """Set the closed loop's gain of each kind, which omits the known unresponsive devices."""
        self._direct_gains = gains.clip(0, 1)

    def record_limits(self, limits_w: Int32Array) -> None:
        """Fit the next caps to `limits_w`, which homes fetch together with them."""
        if self._powers:
            envelope_w = self._devices.gather_envelopes(limits_w, self._load_w)
            self._powers = self._powers._replace(envelope_w=envelope_w)

    def add_caps(
        self, frame: Envelopes, gateway: Gateway, request: LeaseRequest, now_s: float
    ) -> Envelopes:
        """Return `frame` with the caps of its round."""
        if frame.lease_id != self._lease_id:
            self._lease_id = frame.lease_id
            self._choose_caps(self._shares if now_s < self._expiry_s else None)
        if not self._sent_fraction:
            return replace(frame, keeps_caps=self._keeps_caps)
        caps_w = np.full_like(self._telemetry.caps_w, UNKNOWN)
        caps_w[:, self._devices.homes] = self._sent_caps_w
        return replace(
            frame,
            generation_cap_w=caps_w[DOWN, gateway.homes],
            load_cap_w=caps_w[UP, gateway.homes],
            cap_validity_s=self._timing.margins.compute_duration_s(request, self._expiry_s),
        )

    def update_offers(
        self,
        limits: HomeLimits,
        sent_limits_w: Int32Array,
        flexibility: Flexibility,
        unresponsive_counts: Int64Array,
        offers: Offers,
        now_s: float,
    ) -> None:
        """Update the estimate, and add the polled homes' offers and weather to `offers`.

        Homes hold `limits`, and fetch their next caps together with `sent_limits_w`.
        Until a reading verifies it, a device is as likely to be unresponsive as a direct one.
        """
        devices, estimator, telemetry = self._devices, self.estimator, self._telemetry
        reported = devices.gather_powers(telemetry.powers, flexibility.device_baseline_w, limits)
        powers = devices.apply_weather(reported, self._record.weather.values[IRRADIANCE])
        sent = self._powers = self._gather_sent_powers(limits._replace(limits_w=sent_limits_w))
        self._load_w = limits.load_w.copy()
        gains = self._direct_gains * (1 - unresponsive_counts / self._direct_counts.clip(1))
        estimator.record_telemetry(reported, gains[CAPPED_KINDS])
        next_caps_w = self._sent_caps_w
        if (self._inherited_fraction or self._keeps_caps) and now_s < self._correct_expiry_s():
            next_caps_w = estimator.held_caps_w  # gateways still serve the previous head's caps
        sent_w = sent.compute_changes_w(next_caps_w)
        estimator.update_estimate(reported, powers, sent_w, sent.envelope_w, now_s)
        offers.capped_w[:] = estimator.capped_w

        is_leased = limits.is_offering[devices.homes]
        # A lapsed home fetches its caps together with its next lease.
        is_offering = (telemetry.status[devices.homes] == LAPSED) | is_leased
        is_offering &= np.isfinite(estimator.fetched_s) & self._is_dispatchable
        is_observed = devices.compute_unobserved_durations_s() < self._max_unobserved_s
        is_observed &= ~devices.find_flagged_devices(PREFERRED_OUTDATED)
        self._is_offering = is_offering & is_observed & ~self.is_withdrawn[devices.cells].T
        self._offers_w = sent.compute_offers_w() * self._is_offering
        offers.polled_w[:] = self._sum_by_cell(self._offers_w * estimator.gains).T
        self._total_offers_w = offers.polled_w.sum(axis=0)
        shift_w = powers.compute_totals_w() - reported.compute_totals_w()
        # `flexibility` lets the devices alone use the whole import limit.
        baseline_w = reported.compute_totals_w() - limits.load_w[devices.homes]
        includes_load = telemetry.import_limit_includes_load[devices.homes]
        shift_w += (baseline_w - flexibility.baseline_w[devices.homes]) * includes_load
        lapse_change_w = flexibility.lapse_change_w[devices.homes] * is_leased
        shift_w, offers.polled_lapse_change_w[:] = self._sum_by_cell(
            np.stack([shift_w * is_leased, lapse_change_w])
        )
        offers.baseline_w[:] += shift_w

        held_w = powers.compute_changes_w(estimator.held_caps_w)
        probabilities = self._reboots.update_probabilities(self._terms.renewal_s, now_s)
        estimator.add_reboots(lapse_change_w - held_w, np.where(is_leased, probabilities, 1))
        capped, self.device_change_w[:] = np.flatnonzero(held_w), 0
        kinds = np.where(held_w[capped] > 0, *CAPPED_KINDS)
        self.device_change_w[devices.indices[kinds, capped]] = held_w[capped]

        due_s = self._timing.predict_polls_s(estimator.fetched_s, now_s)
        is_due = is_offering & (due_s < now_s + compute_leads_s(self._timing)[-1])
        range_w = (self._offers_w + np.stack([-held_w, held_w])).clip(0)
        self._due_range_w = self._sum_by_cell(range_w * is_due)
        self._lapsed_w = self._predict_lapses_w(due_s, now_s + self._terms.renewal_s / 2)

    def apply_caps(self, preferred_w: Float32Array) -> None:
        """Move `preferred_w`, (homes of the shard,), as the caps that the homes hold do."""
        if self._powers:
            shift_w = self._powers.compute_shifts_w(self.estimator.held_caps_w)
            gains = np.where(shift_w > 0, *self.estimator.gains)
            preferred_w[self._devices.homes] += gains * shift_w

    def add_estimate(self, estimate: Estimate, time_s: float) -> None:
        """Add the change that caps make at `time_s` to the cells' `estimate`."""
        for total, part in zip(estimate, self.estimator.compute_estimate(time_s), strict=True):
            total += part
        # The next round may send this dispatch's caps in time for the homes that are due.
        fractions = self._sent_fraction, self._shares.terms.cap_fraction if self._shares else 0
        up_w, down_w = self._total_offers_w
        step_w = np.diff(np.interp(fractions, (-1, 0, 1), (-down_w, 0, up_w)))[0]
        range_w = self._due_range_w[UP if step_w > 0 else DOWN]
        factor = min(abs(step_w) / max(range_w.sum(), 1), 1)
        estimate.bias_w[:, UP if step_w > 0 else DOWN] += factor * range_w

    def _correct_expiry_s(self) -> float:
        """Return the inherited dispatch's expiry. A later fetch of a cap overrules wall clocks."""
        is_capped = (self.estimator.held_caps_w != UNKNOWN).any(axis=0)
        fetched_s = float(self.estimator.fetched_s.max(initial=-np.inf, where=is_capped))
        if fetched_s > self._inherited_expiry_s + self._timing.renewal_s:
            self._inherited_expiry_s = fetched_s + self._timing.target_validity_s
        return self._inherited_expiry_s

    def _gather_sent_powers(self, limits: HomeLimits) -> PolledPowers:
        """Return the powers under `limits`, which decide how much surplus solar a home charges."""
        devices, table, ranges = self._devices, self._telemetry.table, self._telemetry.powers
        flexibility, offers = create_flexibility(table), create_offers(len(self.is_withdrawn))
        compute_flexibility(table, ranges, limits, limits.is_offering, flexibility, offers)
        reported = devices.gather_powers(ranges, flexibility.device_baseline_w, limits)
        return devices.apply_weather(reported, self._record.weather.values[IRRADIANCE])

    def _choose_caps(self, shares: AcceptedShares | None) -> None:
        self._sent_caps_w = np.full_like(self._sent_caps_w, UNKNOWN)
        self._sent_fraction = fraction = shares.terms.cap_fraction if shares else 0.0
        if self._shares and self._powers:
            self._inherited_fraction = 0.0
        self._keeps_caps = bool(self._inherited_fraction)
        if self._keeps_caps:
            self._sent_fraction = 0.0
        if not (shares and fraction and self._powers):
            return
        direction = UP if fraction > 0 else DOWN
        is_eligible = self._is_offering[direction] & shares.addressed[self._devices.cells]
        is_eligible &= self._powers.uncapped_w[direction] > self._powers.least_w[direction]
        offers_w = self._powers.compute_offers_w()[direction] * is_eligible
        parts, gains = np.zeros(len(is_eligible)), self.estimator.gains[direction]
        order = np.roll(self._order, shares.sequence * len(self._order) // _ROTATION_LENGTH)
        # A device that ignores its cap adds nothing. It keeps the cap, so it can be verified again.
        expected_w = (offers_w * gains)[order]
        offered_w = (self._offers_w[direction] * is_eligible * gains).sum()  # `fraction` is of this
        goal_w = abs(fraction) * offered_w - max(np.sign(fraction) * self._lapsed_w, 0)
        remaining_w = goal_w - (expected_w.cumsum() - expected_w)
        parts[order] = ((remaining_w + 1) / (expected_w + 1)).clip(0, 1)
        cap_w = self._powers.compute_cap_w(direction, np.copysign(parts * offers_w, fraction))
        # A home whose offer is 0 gets a cap too, because this round may raise its limit.
        np.copyto(self._sent_caps_w[direction], cap_w, where=is_eligible & (parts > 0))

    def _predict_lapses_w(self, due_s: Float64Array, time_s: float) -> float:
        """Return the change from polled homes' lapses at `time_s`. Caps cannot give way to it."""
        devices, evidence = self._devices, self._record.evidence
        status = self._telemetry.status[devices.homes]
        is_lapsing = (status == OFFLINE) | ((status == LAPSED) & (due_s > time_s))
        homes, cells = devices.homes[is_lapsing], devices.cells[is_lapsing]
        leased_w, default_w = self._record.weather.estimate_powers_w(evidence, homes, cells)
        end_s = evidence.leases.expected_expiry_s[homes] + self._timing.baseline_memory_s
        return float((default_w - leased_w) @ (end_s > time_s))

    def _sum_by_cell(self, rows_w: Float64Array) -> Int64Array:
        return np.stack(
            [sum_spans(row_w, self._devices.cell_start) for row_w in rows_w.astype(np.int32)]
        )


def create_cap_dispatch(
    record: EvidenceRecord,
    telemetry: TelemetryStore,
    register: Register,
    timing: Timing,
    digest: HomeDigest | None,
) -> CapDispatch | None:
    """Return None unless the shard leases polled homes."""
    if not (timing.polled and register.is_polled.any()):
        return None
    return CapDispatch(record, telemetry, register, timing, timing.polled, digest)
