"""Estimates the change that polled homes make, from the caps that their gateway says they fetched.

    previous caps --last fetch, then a ramp--> held caps --next fetch, then a ramp--> sent caps

A home is expected to fetch one poll interval after its last fetch. The range covers both sides of
every ramp or fetch that may fall into the dispatch interval.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.caps.powers import (
    CAPPED_KINDS,
    NO_DEVICE,
    PolledDevices,
    PolledPowers,
    compute_changes_w,
)
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.leases.terms import LeaseClass
from cellvpp.market.offers import DOWN, UP
from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Float64Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.protocol.forecast import FORECAST_STEP_COUNT, compute_leads_s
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
    """Changes at each forecast step: (steps, cells)."""

    expected_w: Float64Array
    low_w: Float64Array
    high_w: Float64Array
    fetched_w: Float64Array  # the part of `expected_w` from caps that online homes already hold


class _CappedHomes(NamedTuple):
    """Times count from the present."""

    changes_w: tuple[Float64Array, Float64Array, Float64Array]  # by previous, held and sent caps
    reported_change_w: Float64Array  # by the held caps, in the weather of the home's report
    gains: Float64Array
    responses: Float64Array
    fetched_s: Float64Array
    expiry_s: Float64Array
    is_online: BoolArray


class _Durations(NamedTuple):
    step_s: float  # of a forecast
    interval_s: float  # of a dispatch
    horizon_s: float  # to its last step
    ramp_s: float
    poll_s: float
    clock_error_s: float


class CapEstimator:
    """Logs nothing, because gateways repeat the caps that homes hold to a new head."""

    def __init__(
        self, devices: PolledDevices, telemetry: TelemetryStore, timing: Timing, terms: LeaseClass
    ) -> None:
        self._devices, self._telemetry = devices, telemetry
        self._timing, self._terms = timing, terms
        self._durations = _Durations(
            float(compute_leads_s(timing)[1]),
            float(timing.dispatch_interval_s),
            timing.offer_validity_s + timing.dispatch_interval_s,
            float(max(timing.margins.settle_s, 1e-3)),
            float(terms.renewal_s),
            float(terms.clock_allowance_s),
        )
        home_count = len(devices.homes)
        self._previous_caps_w = self.held_caps_w = np.full((2, home_count), UNKNOWN, np.int32)
        self.fetched_s = self._expiry_s = np.full(home_count, -np.inf)
        self._held_since_s = self.fetched_s  # the first fetch of the held caps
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
        caps_w = np.where(status == LAPSED, UNKNOWN, telemetry.caps_w.take(homes, axis=1))
        self._previous_caps_w = np.select(
            [
                now_s > fetched_s + self._timing.margins.settle_s,
                fetched_s < self.fetched_s + _MIN_FETCH_GAP_S,
                fetched_s < self._expiry_s,
            ],
            [caps_w, self._previous_caps_w, self.held_caps_w],
            UNKNOWN,
        )
        is_renewed = (caps_w == self.held_caps_w).all(axis=0) & (fetched_s < self._expiry_s)
        self._held_since_s = np.where(is_renewed, self._held_since_s, fetched_s)
        self.held_caps_w, self.fetched_s = caps_w, fetched_s
        self._expiry_s = telemetry.fetched_expiry_s[homes]

    def find_due_homes(self, now_s: float) -> BoolArray:
        """Mark the homes that may fetch before the interval of the last forecast step ends."""
        is_due: BoolArray = (
            self.fetched_s + self._terms.renewal_s < now_s + self._durations.horizon_s
        )
        return self._is_online & is_due

    def compute_forecast(
        self, reported: PolledPowers, present: PolledPowers, sent_w: Float64Array, now_s: float
    ) -> CapForecast:
        """`present` is `reported` in the present weather. The range covers both.

        `sent_w` is the change that each home makes once it has fetched the newest caps.
        """
        stages_w = self._previous_caps_w, self.held_caps_w
        previous_w, held_w = (compute_changes_w(present, caps_w) for caps_w in stages_w)
        homes = _CappedHomes(
            (previous_w, held_w, sent_w),
            compute_changes_w(reported, self.held_caps_w),
            self.gains,
            self._responses,
            self.fetched_s - now_s,
            self._expiry_s - now_s,
            self._is_online,
        )
        cell_start = self._devices.cell_start
        forecast = CapForecast(*np.zeros((4, FORECAST_STEP_COUNT, len(cell_start) - 1)))
        weather_w, early_w, error_w, variance = _sum_homes(
            homes, cell_start, self._durations, forecast
        )
        error_w += variance / (variance.sum() ** 0.5 or 1)
        # A home that has just started, or restarted, polls before it is due.
        early_w *= min(self._durations.horizon_s / self._terms.renewal_s, 1)
        forecast.low_w[:] += weather_w.clip(max=0) + early_w.clip(max=0) - error_w
        forecast.high_w[:] += weather_w.clip(min=0) + early_w.clip(min=0) + error_w
        # Of a few unverified homes, all may ignore their caps. Of many, the mean gain holds.
        is_unverified = np.isnan(np.where(held_w > 0, *self._responses))
        doubt_w = np.square(held_w * is_unverified).sum() ** 0.5
        forecast.fetched_w[:] *= 1 - doubt_w / max(np.abs(held_w).sum(), 1)
        return forecast

    def _verify_responses(self, reported: PolledPowers) -> None:
        """Compare each reading with the caps that the home held before this telemetry."""
        telemetry, terms = self._telemetry, self._terms
        read_s = telemetry.compute_reading_times_s()[self._devices.homes]
        is_recent = read_s >= self._held_since_s + _MIN_HELD_FRACTION * terms.renewal_s
        is_recent &= read_s < self._expiry_s - terms.clock_allowance_s
        homes = np.flatnonzero(is_recent & self._is_online)
        change_w = np.abs(compute_changes_w(reported, self.held_caps_w)[homes])
        caps_w, devices = self.held_caps_w[:, homes], self._devices.indices[:, homes][CAPPED_KINDS]
        measured_w = np.where(devices == NO_DEVICE, UNKNOWN, telemetry.measured_w[devices])
        is_measurable = (caps_w != UNKNOWN) & (measured_w != UNKNOWN)
        is_measurable &= change_w >= _MIN_MEASURABLE_CHANGE_W
        excess_w = np.abs(measured_w) - np.maximum(caps_w, np.abs(reported.range_end_w[:, homes]))
        has_followed = excess_w < change_w / 2
        self._responses[:, homes] = np.where(is_measurable, has_followed, self._responses[:, homes])


@kernel
def _sum_homes(
    homes: _CappedHomes, cell_start: Int64Array, durations: _Durations, forecast: CapForecast
) -> Float64Array:
    """Add the homes to `forecast`, and return four further sums for each cell.

    Those are the change without the weather, less that with it; the change of the homes that are
    not due, should they fetch; the common error; and the sum of the squared independent errors.
    """
    sums = np.zeros((4, len(cell_start) - 1))
    for cell in range(len(cell_start) - 1):
        for home in range(cell_start[cell], cell_start[cell + 1]):
            previous_w, held_w = homes.changes_w[0][home], homes.changes_w[1][home]
            sent_w = homes.changes_w[2][home]
            sums[0, cell] += homes.reported_change_w[home] - held_w
            due_s = homes.fetched_s[home] + durations.poll_s
            if not (homes.is_online[home] and due_s < durations.horizon_s):
                sums[1, cell] += sent_w - held_w
                sent_w = held_w
            largest_w = max(abs(previous_w), abs(held_w), abs(sent_w))
            if largest_w > 0:
                direction = UP if previous_w + held_w + sent_w > 0 else DOWN
                is_unverified = np.isnan(homes.responses[direction, home])
                common, independent = _UNVERIFIED_ERRORS if is_unverified else _VERIFIED_ERRORS
                sums[2, cell] += common * largest_w
                sums[3, cell] += (independent * largest_w) ** 2
                gain = homes.gains[direction, home]
                changes_w = gain * previous_w, gain * held_w, gain * sent_w
                _add_home(homes, home, changes_w, durations, forecast, cell)
    return sums


@inline_kernel
def _add_home(
    homes: _CappedHomes,
    home: int,
    changes_w: tuple[float, float, float],
    durations: _Durations,
    forecast: CapForecast,
    cell: int,
) -> None:
    (previous_w, held_w, sent_w), ramp_s = changes_w, durations.ramp_s
    fetched_s, expiry_s, is_online = (
        homes.fetched_s[home],
        homes.expiry_s[home],
        homes.is_online[home],
    )
    due_s = fetched_s + durations.poll_s
    if not is_online or due_s < durations.interval_s - durations.horizon_s:
        due_s = np.inf
    for step in range(FORECAST_STEP_COUNT):
        expected_w, end_s = previous_w, step * durations.step_s
        start_s = end_s - durations.interval_s
        for event_s, next_w in ((fetched_s, held_w), (expiry_s, 0.0), (due_s, sent_w)):
            expected_w += min(max((end_s - event_s) * (1 / ramp_s), 0), 1) * (next_w - expected_w)
        ends_w = (
            previous_w if end_s < fetched_s + ramp_s else expected_w,
            held_w * (is_online and end_s < expiry_s - durations.clock_error_s),
            held_w * (start_s < expiry_s + durations.clock_error_s + ramp_s),
            sent_w * is_online,
            expected_w,
        )
        forecast.expected_w[step, cell] += expected_w
        forecast.low_w[step, cell] += min(ends_w)
        forecast.high_w[step, cell] += max(ends_w)
        if is_online:
            forecast.fetched_w[step, cell] += min(max(expected_w, min(held_w, 0)), max(held_w, 0))
