"""Turns the `cap_fraction` of the newest logged dispatch into caps, and reports what they do.

Homes take turns to give their whole offer. A cap is an absolute power that rests on a reading
minutes old, so equal fractions would multiply the error of that reading by 1 / `cap_fraction`.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.control.cell.caps.estimator import CapEstimator, CapForecast
from cellvpp.control.cell.caps.powers import (
    CAPPED_KINDS,
    PolledDevices,
    PolledPowers,
    compute_baselines_w,
    compute_cap_w,
    compute_changes_w,
    compute_offers_w,
    sum_by_cell,
)
from cellvpp.control.cell.telemetry_store import Gateway, TelemetryStore
from cellvpp.leases.terms import LeaseClass, LeaseId, LeaseRequest
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.market.offers import DOWN, UP, Offers, sum_spans
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import KIND_COUNT, UNKNOWN, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.entries import AcceptedShares
from cellvpp.protocol.forecast import FORECAST_STEP_COUNT, Estimate, compute_leads_s
from cellvpp.protocol.gateway_frames import LAPSED, OFFLINE, Envelopes
from cellvpp.protocol.timing import Timing

# Dispatches per rotation, about 4 hours. It is prime, so turns do not repeat daily.
_ROTATION_LENGTH: Final = 3671


class CapDispatch:
    """A new head sends no caps until its first dispatch, as it cannot date the logged one."""

    def __init__(
        self, telemetry: TelemetryStore, register: Register, timing: Timing, terms: LeaseClass
    ) -> None:
        self._telemetry, self._timing, self._terms = telemetry, timing, terms
        self._devices = PolledDevices(telemetry.table, register)
        self._estimator = CapEstimator(self._devices, telemetry, timing, terms)
        table, homes, cell_count = telemetry.table, self._devices.homes, len(telemetry.home_counts)
        self._is_dispatchable = ~register.is_opted_out[homes]
        is_direct = ~(register.is_polled | register.is_opted_out)[table.home]
        band_counts = sum_spans(is_direct.astype(np.int32), table.band_start)
        self._direct_counts = band_counts.reshape(-1, KIND_COUNT).sum(axis=0)
        self._direct_gains: Float64Array = np.ones(KIND_COUNT)
        self._order = np.random.default_rng(0).permutation(len(homes))
        self._shares: AcceptedShares | None = None
        self._expiry_s = self._updated_s = 0.0
        # As of the newest offers:
        self._powers: PolledPowers | None = None  # within the limits that were sent
        self._offers_w = np.zeros((2, len(homes)))
        self.forecast = CapForecast(*np.zeros((4, FORECAST_STEP_COUNT, cell_count)))
        self._total_offers_w = np.zeros(2)
        self.device_change_w = np.zeros(len(table.home), np.int32)  # that the held caps ask for
        self._due_range_w = np.zeros((2, cell_count))  # by which new caps could soon move a cell
        self._lapse_change_w = np.zeros(len(homes))  # of each home, when it last offered
        self._lapsed_w = 0.0
        # As of the newest round:
        self._lease_id, self._sent_fraction = LeaseId(0, 0), 0.0
        self._sent_caps_w = np.full((2, len(homes)), UNKNOWN, np.int32)

    def record_dispatch(self, shares: AcceptedShares, expiry_s: float) -> None:
        """Send caps for the committed `shares` with each round until `expiry_s`."""
        self._shares, self._expiry_s = shares, expiry_s

    def set_direct_gains(self, gains: Float64Array) -> None:
        """Set the closed loop's gain of each kind, which omits the known unresponsive devices."""
        self._direct_gains = gains.clip(0, 1)

    def add_caps(
        self, frame: Envelopes, gateway: Gateway, request: LeaseRequest, now_s: float
    ) -> Envelopes:
        """Return `frame` with the caps of its round."""
        if frame.lease_id != self._lease_id:
            self._lease_id = frame.lease_id
            self._choose_caps(self._shares if now_s < self._expiry_s else None)
        if not self._sent_fraction:
            return frame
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
        irradiance: Float64Array,
        unresponsive_counts: Int64Array,
        offers: Offers,
        now_s: float,
    ) -> None:
        """Update the forecast, and add the polled homes' offers and weather to `offers`.

        Homes hold `limits`, and fetch their next caps together with `sent_limits_w`.
        Until a reading verifies it, a device is as likely to be unresponsive as a direct one.
        """
        devices, estimator, ranges = self._devices, self._estimator, self._telemetry.powers
        reported = devices.read_powers(ranges, flexibility.device_baseline_w, limits)
        powers = devices.apply_weather(reported, irradiance)
        sent_limits = limits._replace(limits_w=sent_limits_w)
        sent = devices.read_powers(ranges, flexibility.device_baseline_w, sent_limits)
        sent = sent._replace(device_w=powers.device_w)
        gains = self._direct_gains * (1 - unresponsive_counts / self._direct_counts.clip(1))
        estimator.record_telemetry(reported, gains[CAPPED_KINDS], now_s)
        is_leased = limits.is_offering[devices.homes]
        # A lapsed home fetches its caps together with its next lease.
        is_offering = (self._telemetry.status[devices.homes] == LAPSED) | is_leased
        is_offering &= np.isfinite(estimator.fetched_s)
        self._offers_w = compute_offers_w(sent, is_offering & self._is_dispatchable)
        self._powers, self._updated_s = sent, now_s
        sent_w = compute_changes_w(sent, self._sent_caps_w)
        self.forecast = estimator.compute_forecast(reported, powers, sent_w, now_s)
        weather_w = compute_baselines_w(powers) - compute_baselines_w(reported)
        offers.baseline_w[:] += self._sum_by_cell(weather_w[None] * is_leased)[0].astype(np.int64)
        offers_w = self._sum_by_cell(self._offers_w * estimator.gains)
        offers.polled_w[:] = offers_w.T
        self._total_offers_w = offers_w.sum(axis=1)
        held_w = compute_changes_w(powers, estimator.held_caps_w)
        capped, self.device_change_w[:] = np.flatnonzero(held_w), 0
        kinds = np.where(held_w[capped] > 0, *CAPPED_KINDS)
        self.device_change_w[devices.indices[kinds, capped]] = held_w[capped]
        range_w = (self._offers_w + np.array([-held_w, held_w])).clip(0)
        self._due_range_w = self._sum_by_cell(range_w * estimator.find_due_homes(now_s))
        lapse_change_w = flexibility.lapse_change_w[devices.homes]
        np.copyto(self._lapse_change_w, lapse_change_w, where=is_leased)
        offers.polled_lapse_change_w[:] = self._sum_by_cell(self._lapse_change_w[None] * is_leased)
        self._lapsed_w = self._predict_lapses_w(now_s + self._terms.renewal_s / 2)

    def add_estimate(self, estimate: Estimate, time_s: float) -> None:
        """Add the change that caps make at `time_s` to the cells' `estimate`."""
        step = np.abs(self._updated_s + compute_leads_s(self._timing) - time_s).argmin()
        expected_w, low_w, high_w, fetched_w = (rows[step] for rows in self.forecast)
        estimate.expected_w[:] += expected_w
        estimate.polled_w[:] += fetched_w
        estimate.bias_w[:] += np.transpose([high_w - expected_w, expected_w - low_w])
        # The next round may send this dispatch's caps in time for the homes that are due.
        fractions = self._sent_fraction, self._shares.terms.cap_fraction if self._shares else 0
        up_w, down_w = self._total_offers_w
        step_w = np.diff(np.interp(fractions, (-1, 0, 1), (-down_w, 0, up_w)))[0]
        range_w = self._due_range_w[UP if step_w > 0 else DOWN]
        factor = min(abs(step_w) / max(range_w.sum(), 1), 1)
        estimate.bias_w[:, UP if step_w > 0 else DOWN] += factor * range_w

    def _choose_caps(self, shares: AcceptedShares | None) -> None:
        self._sent_caps_w = np.full_like(self._sent_caps_w, UNKNOWN)
        self._sent_fraction = fraction = shares.terms.cap_fraction if shares else 0.0
        if not (shares and fraction and self._powers):
            return
        direction = UP if fraction > 0 else DOWN
        offers_w = self._offers_w[direction] * shares.addressed.repeat(
            np.diff(self._devices.cell_start)
        )
        order = np.roll(self._order, shares.sequence * len(self._order) // _ROTATION_LENGTH)
        # A device that ignores its cap adds nothing. It keeps the cap, so it can be verified again.
        expected_w = (offers_w * self._estimator.gains[direction])[order]
        goal_w = abs(fraction) * expected_w.sum() - max(np.sign(fraction) * self._lapsed_w, 0)
        remaining_w = goal_w - (expected_w.cumsum() - expected_w)
        offers_w[order] *= (remaining_w / np.maximum(expected_w, 1)).clip(0, 1)
        cap_w = compute_cap_w(self._powers, direction, np.copysign(offers_w, fraction))
        np.copyto(self._sent_caps_w[direction], cap_w, where=offers_w >= 1)

    def _predict_lapses_w(self, time_s: float) -> float:
        """Return the change from polled homes' lapses at `time_s`. Caps cannot give way to it."""
        telemetry, homes = self._telemetry, self._devices.homes
        status, expiry_s = telemetry.status[homes], telemetry.fetched_expiry_s[homes]
        return_s = telemetry.compute_reading_times_s()[homes] + self._terms.renewal_s
        is_lapsing = (status == OFFLINE) | ((status == LAPSED) & (return_s > time_s))
        is_lapsing &= expiry_s + self._timing.baseline_memory_s > time_s
        return float(self._lapse_change_w[is_lapsing].sum())

    def _sum_by_cell(self, rows_w: Float64Array) -> Float64Array:
        return sum_by_cell(rows_w, self._devices.cell_start)


def create_cap_dispatch(
    telemetry: TelemetryStore, register: Register, timing: Timing
) -> CapDispatch | None:
    """Return None unless the shard leases polled homes."""
    if not (timing.polled and register.is_polled.any()):
        return None
    return CapDispatch(telemetry, register, timing, timing.polled)
