"""Estimates the change that polled homes make, from the caps that their gateway says they fetched.

    previous caps --last fetch, then a ramp--> held caps --next fetch, then a ramp--> sent caps

A home is expected to fetch one poll interval after its last fetch. The range covers both sides of
every ramp or fetch that may fall into the dispatch interval.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import UNKNOWN, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.control.caps.powers import CAPPED_KINDS, PolledDevices, PolledPowers
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.protocol.forecast import FORECAST_STEP_COUNT
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE
from cellvpp.protocol.timing import Timing

_MIN_FETCH_GAP_S: Final = 1.0  # closer times of a fetch differ only by the delay of the telemetry
_MIN_MEASURABLE_CHANGE_W: Final = 200.0
# A reading may be a mean over the poll interval, so a cap must have been held for most of that.
_MIN_HELD_FRACTION: Final = 0.9
_PRIOR_HOME_COUNT: Final = 20  # verified homes that weigh as much as the direct homes' response
# Errors, relative to a home's change. The first of each pair is common to all homes, and the
# second independent between them. A home is *verified* once a reading has shown its response.
_VERIFIED_ERRORS: Final = (0.02, 0.3)
_UNVERIFIED_ERRORS: Final = (0.12, 1.0)


class CapForecast(NamedTuple):
    """Changes at the end of an interval that starts in each forecast step: (steps, cells)."""

    expected_w: Float64Array
    low_w: Float64Array
    high_w: Float64Array
    fetched_w: Float64Array  # the part of `expected_w` from caps that online homes already hold


class CapEstimator:
    """Logs nothing, because gateways repeat the caps that homes hold to a new head."""

    def __init__(
        self, devices: PolledDevices, telemetry: TelemetryStore, timing: Timing, terms: LeaseClass
    ) -> None:
        self._devices, self._telemetry = devices, telemetry
        self._timing, self._terms = timing, terms
        self._horizon_s = timing.offer_validity_s + timing.dispatch_interval_s
        home_count = len(devices.homes)
        self._previous_caps_w = self.held_caps_w = np.full((2, home_count), UNKNOWN, np.int32)
        self.fetched_s = self._expiry_s = np.full(home_count, -np.inf)
        self._is_online = np.zeros(home_count, np.bool_)
        self._responses = np.full((2, home_count), np.nan)  # 1 or 0 once verified
        self.gains = np.ones((2, home_count))  # the expected fraction of a change that it makes

    def record_telemetry(
        self, reported: PolledPowers, direct_gains: Float64Array, now_s: float
    ) -> None:
        """`direct_gains`, of shape (2,), are the prior for the homes that are not verified."""
        telemetry, homes = self._telemetry, self._devices.homes
        status, fetched_s = telemetry.status[homes], telemetry.fetched_s[homes]
        self._is_online = status != OFFLINE
        if (self.held_caps_w != UNKNOWN).any():
            self._verify_responses(reported)
        is_verified = np.isfinite(self._responses)
        mean_gains = np.nansum(self._responses, axis=1) + _PRIOR_HOME_COUNT * direct_gains
        mean_gains /= is_verified.sum(axis=1) + _PRIOR_HOME_COUNT
        self.gains = np.where(is_verified, self._responses, mean_gains[:, None])
        caps_w = np.where(status == LAPSED, UNKNOWN, telemetry.caps_w[:, homes])
        self._previous_caps_w = np.select(
            [
                now_s > fetched_s + self._timing.margins.settle_s,
                fetched_s < self.fetched_s + _MIN_FETCH_GAP_S,
                fetched_s < self._expiry_s,
            ],
            [caps_w, self._previous_caps_w, self.held_caps_w],
            UNKNOWN,
        )
        self.held_caps_w, self.fetched_s = caps_w, fetched_s
        self._expiry_s = telemetry.fetched_expiry_s[homes]

    def find_due_homes(self, now_s: float) -> BoolArray:
        """Mark the homes that may fetch before the interval of the last forecast step ends."""
        is_due: BoolArray = self.fetched_s + self._terms.renewal_s < now_s + self._horizon_s
        return self._is_online & is_due

    def compute_forecast(
        self, reported: PolledPowers, present: PolledPowers, sent_caps_w: Int32Array, now_s: float
    ) -> CapForecast:
        """`present` is `reported` in the present weather. The range covers both."""
        caps_w = np.array([self._previous_caps_w, self.held_caps_w, sent_caps_w])
        has_cap = (caps_w != UNKNOWN).any(axis=(0, 1))
        caps_w, present = caps_w.compress(has_cap, axis=2), present.select_homes(has_cap)
        changes_w = np.array([present.compute_change_w(stage_w) for stage_w in caps_w])
        weather_w = reported.select_homes(has_cap).compute_change_w(caps_w[1]) - changes_w[1]
        # A home that has just started, or restarted, polls before it is due.
        early_w = (changes_w[2] - changes_w[1]) * ~self.find_due_homes(now_s)[has_cap]
        changes_w[2] -= early_w
        early_w *= min(self._horizon_s / self._terms.renewal_s, 1)
        errors_w = self._compute_errors_w(changes_w, has_cap)
        changes_w *= np.where(changes_w > 0, *self.gains[:, has_cap])
        cells, cell_count = self._devices.cells[has_cap], len(self._telemetry.home_counts)
        step_s = self._timing.offer_validity_s / FORECAST_STEP_COUNT
        sums_w = np.array(
            [
                sum_by_cell(
                    self._predict_homes_w(changes_w, has_cap, now_s, start_s), cells, cell_count
                )
                for start_s in now_s + step_s * (np.arange(FORECAST_STEP_COUNT) + 0.5)
            ]
        )
        expected_w, low_w, high_w, fetched_w = sums_w.swapaxes(0, 1)
        doubts_w = np.array([errors_w, -errors_w, weather_w, early_w])
        doubts_w = sum_by_cell(doubts_w, cells, cell_count)
        low_w += doubts_w.clip(max=0).sum(axis=0)
        high_w += doubts_w.clip(min=0).sum(axis=0)
        return CapForecast(expected_w, low_w, high_w, fetched_w)

    def _predict_homes_w(
        self, changes_w: Float64Array, has_cap: BoolArray, now_s: float, start_s: float
    ) -> Float64Array:
        """Return each home's terms of a `CapForecast`, for an interval from `start_s`."""
        previous_w, held_w, sent_w = changes_w
        fetched_s, is_online = self.fetched_s[has_cap], self._is_online[has_cap]
        due_s, end_s = fetched_s + self._terms.renewal_s, start_s + self._timing.dispatch_interval_s
        ramp_s = max(self._timing.margins.settle_s, 1e-3)
        expiry_s, clock_error_s = self._expiry_s[has_cap], self._terms.clock_allowance_s
        due_s[~is_online | (due_s < now_s - self._timing.offer_validity_s)] = np.inf
        expected_w = previous_w
        for event_s, next_w in ((fetched_s, held_w), (expiry_s, 0 * held_w), (due_s, sent_w)):
            fractions = ((end_s - event_s) / ramp_s).clip(0, 1)
            expected_w = expected_w + fractions * (next_w - expected_w)
        ends_w = np.array(
            [
                np.where(end_s < fetched_s + ramp_s, previous_w, expected_w),
                held_w * (is_online & (end_s < expiry_s - clock_error_s)),
                held_w * (start_s < expiry_s + clock_error_s + ramp_s),
                np.where(is_online, sent_w, 0),
                expected_w,
            ]
        )
        fetched_w = np.median([np.zeros_like(held_w), held_w * is_online, expected_w], axis=0)
        return np.array([expected_w, ends_w.min(axis=0), ends_w.max(axis=0), fetched_w])

    def _compute_errors_w(self, changes_w: Float64Array, has_cap: BoolArray) -> Float64Array:
        """Return each home's part of the shard's error."""
        is_unverified = np.isnan(np.where(changes_w.sum(axis=0) > 0, *self._responses[:, has_cap]))
        fractions = np.where(is_unverified[:, None], _UNVERIFIED_ERRORS, _VERIFIED_ERRORS).T
        common_w, independent_w = fractions * np.abs(changes_w).max(axis=0)
        errors_w: Float64Array = common_w + independent_w**2 / (np.linalg.norm(independent_w) or 1)
        return errors_w

    def _verify_responses(self, reported: PolledPowers) -> None:
        """Compare each reading with the caps that the home held before this telemetry."""
        telemetry, terms = self._telemetry, self._terms
        change_w = np.abs(reported.compute_change_w(self.held_caps_w))
        measured_w = self._devices.gather_values(telemetry.measured_w)[CAPPED_KINDS]
        read_s = telemetry.compute_reading_times_s()[self._devices.homes]
        is_measurable = (self.held_caps_w != UNKNOWN) & (measured_w != UNKNOWN) & self._is_online
        is_measurable &= read_s >= self.fetched_s + _MIN_HELD_FRACTION * terms.renewal_s
        is_measurable &= read_s < self._expiry_s - terms.clock_allowance_s
        is_measurable &= change_w >= _MIN_MEASURABLE_CHANGE_W
        excess_w = np.abs(measured_w) - np.maximum(self.held_caps_w, np.abs(reported.range_end_w))
        np.copyto(self._responses, excess_w < change_w / 2, where=is_measurable)


def sum_by_cell(rows_w: Float64Array, cells: Int64Array, cell_count: int) -> Float64Array:
    return np.array([np.bincount(cells, row_w, cell_count) for row_w in rows_w], np.float64)
