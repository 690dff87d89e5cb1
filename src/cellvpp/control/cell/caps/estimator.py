"""Estimates the change that polled homes make, from the caps that their gateway says they fetched.

    previous caps --last fetch--> held caps --next fetch--> sent caps
                                            --lease expiry--> no caps

Each arrow is a *step*, which a home makes at a uniform time within `settle_s`. The evidence code
estimates the homes' known lapses.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.caps.outages import HeldCaps, OutageEstimator
from cellvpp.control.cell.caps.powers import CAPPED_KINDS, PolledDevices, PolledPowers
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import map_fields, split_by_side, sum_spans
from cellvpp.numerics.arrays import UNKNOWN, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import HomeDigest
from cellvpp.protocol.forecast import Estimate, compute_leads_s, create_estimate
from cellvpp.protocol.gateway_frames import CAP_UNCONFIRMED, LAPSED, OFFLINE, PREFERRED_LOWER_BOUND
from cellvpp.protocol.timing import Timing

_MIN_FETCH_GAP_S: Final = 1.0  # closer times of a fetch differ only by the delay of the telemetry
_MIN_MEASURABLE_CHANGE_W: Final = 200.0
# A reading may be a mean over the poll interval, so caps must have been held for most of that.
_MIN_HELD_FRACTION: Final = 0.9
_PRIOR_HOME_COUNT: Final = 20  # verified homes that weigh as much as the direct homes' response
# Errors, relative to a home's change. The first of each pair is common to all homes, and the
# second independent between them. A home is *verified* once a reading has shown its response.
_VERIFIED_ERRORS: Final = np.array([[0.02], [0.3]])
_UNVERIFIED_ERRORS: Final = np.array([[0.12], [1.0]])


class _Steps(NamedTuple):
    """The steps that are incomplete and start within the forecast. Shapes are (steps,)."""

    cells: Int64Array
    start_s: Float64Array
    change_w: Float64Array
    reported_w: Float64Array  # the part of that which counts in `Estimate.polled_w`
    uncertain_w: Float64Array  # and in `Estimate.uncertain_polled_w`


class CapEstimator:
    """Gateways repeat the caps that homes hold to a new head. Until then it has `digest`."""

    def __init__(
        self,
        devices: PolledDevices,
        telemetry: TelemetryStore,
        timing: Timing,
        terms: LeaseClass,
        digest: HomeDigest | None,
    ) -> None:
        self._devices, self._telemetry = devices, telemetry
        self._timing, self._terms = timing, terms
        self._ramp_s, home_count = max(timing.margins.settle_s, 1e-3), len(devices.homes)
        self._previous_caps_w = self.held_caps_w = np.full((2, home_count), UNKNOWN, np.int32)
        self.fetched_s = self._expiry_s = np.full(home_count, -np.inf)
        self._is_online = np.zeros(home_count, np.bool_)
        self._responses = np.full((2, home_count), np.nan, np.float32)  # 1 or 0 once verified
        self.gains = np.ones((2, home_count))  # the expected fraction of a change that it makes
        self._steps = _Steps(np.zeros(0, np.int64), *np.zeros((4, 0)))
        self._estimate = create_estimate(len(telemetry.home_counts))  # without the steps
        self.outages = OutageEstimator(devices, telemetry, timing, terms, digest)
        self.capped_w = np.zeros(len(telemetry.home_counts), np.int64)  # see `Offers`
        self.held_bins_w: Int32Array | None = None  # see `HomeDigest.held_caps_w`

    def record_telemetry(self, reported: PolledPowers, direct_gains: Float64Array) -> None:
        """`direct_gains`, of shape (2,), are the prior for the homes that are not verified."""
        telemetry, homes = self._telemetry, self._devices.homes
        status, fetched_s = telemetry.status[homes], telemetry.fetched_s[homes]
        self._is_online = (status != OFFLINE) & ~self.outages.find_silent_homes()
        if (self.held_caps_w != UNKNOWN).any():
            self._verify_responses(reported)
        is_verified = np.isfinite(self._responses)
        mean_gains = (self._responses == 1).sum(axis=1) + _PRIOR_HOME_COUNT * direct_gains
        mean_gains /= is_verified.sum(axis=1) + _PRIOR_HOME_COUNT
        self.gains = np.where(is_verified, self._responses, mean_gains[:, None])
        caps_w = np.where(status == LAPSED, UNKNOWN, telemetry.caps_w.take(homes, axis=1))
        replaced_w = np.where(fetched_s < self._expiry_s, self.held_caps_w, UNKNOWN)
        has_fetched = fetched_s > self.fetched_s + _MIN_FETCH_GAP_S
        self._previous_caps_w = np.where(has_fetched, replaced_w, self._previous_caps_w)
        self.held_caps_w, self.fetched_s = caps_w, fetched_s
        self._expiry_s = telemetry.fetched_expiry_s[homes]

    def update_estimate(
        self,
        reported: PolledPowers,
        present: PolledPowers,
        sent_w: Int32Array,
        sent_envelope_w: Int32Array,
        now_s: float,
    ) -> None:
        """`present` is `reported` in the present weather. The range covers both.

        `sent_w` is the change that each home makes once it has fetched the newest caps, which
        come with `sent_envelope_w`.
        """
        stages_w = self._previous_caps_w, self.held_caps_w
        changes_w = np.stack([*map(present.compute_changes_w, stages_w), sent_w])
        weather_w = reported.compute_changes_w(self.held_caps_w) - changes_w[1]
        may_respond = self._responses[(changes_w.sum(axis=0) <= 0) * 1, np.arange(len(sent_w))] != 0
        # An uncapped power expires like a reading. The change may then be 0, or that of the rating.
        is_expired = self._devices.compute_unobserved_durations_s() > 2 * self._terms.renewal_s
        is_expired &= self._devices.is_unobserved
        is_capped = self.held_caps_w != UNKNOWN
        is_lower_bound = self._devices.find_flagged_devices(PREFERRED_LOWER_BOUND)
        is_lower_bound = (is_lower_bound | self._devices.is_inherited) & is_capped
        is_doubtful = (is_expired & is_capped) | is_lower_bound
        rated = self._devices.apply_ratings(present, is_doubtful)
        largest_w = rated.compute_changes_w(self.held_caps_w)
        possible_w = changes_w.copy()
        np.copyto(possible_w[1], largest_w, where=is_lower_bound.any(axis=0))
        self.capped_w, outage_range_w, inherited = self.outages.update_bounds(
            possible_w * may_respond, now_s
        )
        is_expired |= self._devices.find_flagged_devices(CAP_UNCONFIRMED) & is_capped
        may_be_zero = (is_expired | self._devices.is_inherited) & is_capped
        least_w = changes_w[1] * ~may_be_zero.any(axis=0)
        # A higher limit enlarges the change of a lower bound, which `sent_w` does not show.
        polls_s = self._timing.predict_polls_s(self.fetched_s, now_s)
        horizon_s = compute_leads_s(self._timing)[-1]
        raised_w = rated._replace(envelope_w=sent_envelope_w).compute_changes_w(self.held_caps_w)
        may_rise = is_lower_bound.any(axis=0) & (polls_s < now_s + horizon_s)
        largest_w = np.where(may_rise & (np.abs(raised_w) > np.abs(largest_w)), raised_w, largest_w)
        expired_w = np.stack([least_w, largest_w]) - changes_w[1]
        homes = np.flatnonzero(changes_w.any(axis=0))
        changes_w, cells = changes_w.take(homes, axis=1), self._devices.cells[homes]
        devices, is_online = ((changes_w.sum(axis=0) <= 0) * 1, homes), self._is_online[homes]
        previous_w, held_w, next_w = changes_w * self.gains[devices]
        fetched_s, expiry_s = self.fetched_s[homes], self._expiry_s[homes]
        due_s = np.where(is_online, polls_s[homes], np.inf)
        kept_w = held_w * (due_s < expiry_s)
        initial_w = np.where(now_s < fetched_s + self._ramp_s, previous_w, held_w)
        # The part of a held cap's change that the next one retains. The rest is not fetched yet.
        retained_w = next_w.clip(kept_w.clip(max=0), kept_w.clip(min=0))
        # Of a few unverified homes, all may ignore their caps. Of many, the mean gain holds.
        is_unverified = np.isnan(self._responses[devices])
        doubt_w = np.linalg.norm(retained_w * is_unverified)
        weights = is_online * (1 - doubt_w / max(np.abs(held_w).sum(), 1))
        weights *= ~is_expired[devices]
        held = map_fields(
            lambda *values: np.concatenate(values), HeldCaps(cells, held_w, expiry_s), inherited
        )
        self.held_bins_w = self.outages.bin_held_caps(held, now_s)
        ending_w = inherited.change_w * (inherited.expiry_s < now_s + horizon_s)
        parts = [
            _Steps(inherited.cells, inherited.expiry_s, -ending_w, *np.zeros((2, len(ending_w))))
        ]
        for start_s, step_w, is_reported in (
            (fetched_s, held_w - initial_w, True),
            (expiry_s, kept_w - held_w, True),
            (due_s, retained_w - kept_w, True),
            (due_s, next_w - retained_w, False),
        ):
            reported_w = step_w * weights * is_reported
            steps = _Steps(cells, start_s, step_w, reported_w, step_w * is_online - reported_w)
            indices = np.flatnonzero((step_w != 0) & (start_s < now_s + horizon_s))
            parts.append(_Steps._make(values[indices] for values in steps))
        self._steps = map_fields(lambda *values: np.concatenate(values), *parts)

        estimate = self._estimate = create_estimate(len(self._estimate.expected_w))
        errors = np.where(is_unverified, _UNVERIFIED_ERRORS, _VERIFIED_ERRORS)
        common_w, independent_w = errors * np.abs(changes_w[1])
        estimate.expected_w[:] = self._sum_by_cell(cells, initial_w)
        estimate.expected_w[:] += self._sum_by_cell(inherited.cells, inherited.change_w)
        estimate.polled_w[:] = self._sum_by_cell(cells, initial_w * weights)
        estimate.uncertain_polled_w[:] = self._sum_by_cell(cells, initial_w * (is_online - weights))
        estimate.saturation_w2[:] = self._sum_by_cell(cells, independent_w**2)
        # A home that has just started, or restarted, polls before it is due.
        early_w = (next_w - held_w) * (due_s >= now_s + horizon_s)
        early_w *= min(horizon_s / self._terms.renewal_s, 1)
        estimate.bias_w[:] = (
            self._sum_by_cell(cells, common_w)[:, None]
            + split_by_side(sum_spans(weather_w, self._devices.cell_start))
            + split_by_side(self._sum_by_cell(cells, early_w))
            + outage_range_w
        )
        if expired_w.any():
            for side, span_w in enumerate(np.maximum(*map(split_by_side, expired_w)).T):
                estimate.bias_w[:, side] += self._sum_by_cell(self._devices.cells, span_w)

    def add_reboots(self, change_w: Int32Array, probabilities: Float64Array) -> None:
        """Widen the range by each home's `change_w` on a reboot. Its mean is common doubt."""
        homes = np.flatnonzero(change_w * probabilities)
        cells, estimate = self._devices.cells[homes], self._estimate
        change_w, probabilities = change_w[homes], probabilities[homes]
        for side, span_w in enumerate(split_by_side(change_w).T):
            estimate.common_w[:, side] = self._sum_by_cell(cells, span_w * probabilities)
            estimate.independent_w[:, side] = self._sum_by_cell(cells, span_w * (1 - probabilities))
        # A squared span stands for four times a variance.
        variances = change_w**2.0 * probabilities * (1 - probabilities)
        estimate.squared_spans_w2[:] = self._sum_by_cell(cells, 4 * variances)

    def predict_change_w(self, time_s: float) -> Float64Array:
        """Return the change that caps make in each cell at `time_s`."""
        made_w = self._compute_progress(time_s) * self._steps.change_w
        return self._estimate.expected_w + self._sum_by_cell(self._steps.cells, made_w)

    def compute_forecast_w(self, now_s: float) -> Float64Array:
        """Return `Forecast.polled_w`."""
        times_s = now_s + compute_leads_s(self._timing)
        return np.column_stack([self.predict_change_w(time_s) for time_s in times_s])

    def compute_estimate(self, time_s: float) -> Estimate:
        """All steps may be early or late by one dispatch interval, and each one by any time."""
        steps, interval_s = self._steps, self._timing.dispatch_interval_s
        estimate = map_fields(np.copy, self._estimate)
        progress = self._compute_progress(time_s)
        estimate.expected_w[:] = expected_w = self.predict_change_w(time_s)
        estimate.polled_w[:] += self._sum_by_cell(steps.cells, progress * steps.reported_w)
        uncertain_w = progress * steps.uncertain_w
        estimate.uncertain_polled_w[:] += self._sum_by_cell(steps.cells, uncertain_w)
        span_w = steps.change_w * (steps.start_s < time_s + interval_s)
        estimate.saturation_w2[:] += self._sum_by_cell(steps.cells, span_w**2)
        early_w, late_w = map(self.predict_change_w, (time_s + interval_s, time_s - interval_s))
        estimate.bias_w[:] += np.maximum(*map(split_by_side, [early_w, late_w] - expected_w))
        return estimate

    def _compute_progress(self, time_s: float) -> Float64Array:
        return ((time_s - self._steps.start_s) / self._ramp_s).clip(0, 1)

    def _sum_by_cell(self, cells: Int64Array, values: Float64Array) -> Float64Array:
        return np.bincount(cells, values, len(self._estimate.expected_w)).astype(np.float64)

    def _verify_responses(self, reported: PolledPowers) -> None:
        """Compare each reading with the highest caps that the home held in its period."""
        telemetry, terms, held_w = self._telemetry, self._terms, self.held_caps_w
        read_s = telemetry.compute_reading_times_s()[self._devices.homes]
        held_fractions = (read_s - self.fetched_s) / terms.renewal_s
        earlier_w = np.where(held_fractions < _MIN_HELD_FRACTION, self._previous_caps_w, held_w)
        is_capped = (earlier_w != UNKNOWN) & (held_w != UNKNOWN)
        caps_w = np.where(is_capped, np.maximum(earlier_w, held_w), UNKNOWN)
        change_w = np.abs(reported.compute_changes_w(caps_w))
        is_usable = self._is_online & (change_w >= _MIN_MEASURABLE_CHANGE_W)
        is_usable &= held_fractions + 1 >= _MIN_HELD_FRACTION
        is_usable &= read_s < self._expiry_s - terms.clock_allowance_s
        measured_w = self._devices.gather_devices(telemetry.measured_w, CAPPED_KINDS)
        is_measured = is_usable & is_capped & (measured_w != UNKNOWN)
        has_followed = np.abs(measured_w) - np.maximum(caps_w, reported.least_w) < change_w / 2
        np.copyto(self._responses, has_followed, where=is_measured)
