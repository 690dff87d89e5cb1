"""Learns from their readings which polled homes follow their block terms."""

from typing import Final

import numpy as np

from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.terms import BlockTerms, PolledPowers, compute_baselines_w
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import BATTERY, KIND_COUNT, SOLAR, UNKNOWN, BoolArray, Float64Array

_MIN_MEASURABLE_CHANGE_W: Final = 200.0
# A reading may be of an instant, or a mean over the poll interval. So terms must be active from
# before it until after it, by a margin for the home's clock. These are fractions of that interval.
_WINDOW_FRACTIONS: Final = (-0.9, 0.02)
_MAX_GAP_FRACTION: Final = 0.01  # as between adjacent blocks
_LIMIT_LAG_FRACTION: Final = 0.1
_PRIOR_HOME_COUNT: Final = 20  # verified homes that weigh as much as the direct ones


class ResponseMonitor:
    """A home that ignores its terms keeps getting them, so a later reading can verify it again."""

    def __init__(self, devices: PolledDevices, lease_class: LeaseClass, settle_s: float) -> None:
        self._devices, self._interval_s, self._settle_s = devices, lease_class.renewal_s, settle_s
        self._responses = np.full(len(devices.homes), np.nan)  # 1 or 0 once verified
        self._gap_s = np.full(len(devices.homes), -np.inf)  # when it last may have lacked its terms
        self._asked_s = np.full(len(devices.homes), np.inf)  # since when all readings were usable
        self._main_kinds = np.where(devices.indices[BATTERY] >= 0, BATTERY, SOLAR)
        self.direct_gains = np.ones(KIND_COUNT)  # of the closed loop, without listed devices
        self.gains = np.ones(len(devices.homes))  # the expected fraction of a change that it makes

    @property
    def is_verified(self) -> BoolArray:
        return np.asarray(np.isfinite(self._responses))

    def record_gaps(self, may_lack_terms: BoolArray, now_s: float) -> None:
        """A reading says nothing of a home that may have lapsed or restarted just before it."""
        np.putmask(self._gap_s, may_lack_terms, now_s)

    def compute_last_times_s(self, read_s: Float64Array) -> Float64Array:
        """Return the last times whose limits apply to readings taken at `read_s`."""
        return read_s - _LIMIT_LAG_FRACTION * self._interval_s

    def record_readings(
        self, reported: PolledPowers, terms: BlockTerms, read_s: Float64Array
    ) -> None:
        """Compare each reading, taken at `read_s`, with the least change that `terms` asked for.

        `reported.limits_w` are the envelopes that homes held at `compute_last_times_s`. A device
        may need `settle_s` to follow a change, so an earlier reading cannot show that it does not.
        """
        changes_w, measured_w = reported.compute_changes_w(terms), self._devices.measured_w
        from_s, until_s = (read_s + each * self._interval_s for each in _WINDOW_FRACTIONS)
        active = terms.clip_period(from_s, until_s)
        durations_s = np.fmax(active.end_s - active.start_s, 0)  # 0 for a row of NaN
        highest_w = changes_w.max(axis=0, where=durations_s > 0, initial=-np.inf)
        lowest_w = changes_w.min(axis=0, where=durations_s > 0, initial=np.inf)
        covered_fraction = np.ptp(_WINDOW_FRACTIONS) - _MAX_GAP_FRACTION
        is_covered = durations_s.sum(axis=0) >= covered_fraction * self._interval_s
        asked_w = np.where(is_covered, np.maximum(lowest_w, -highest_w), 0)
        is_usable = (asked_w >= _MIN_MEASURABLE_CHANGE_W) & (measured_w != UNKNOWN).all(axis=0)
        is_usable &= self._gap_s < read_s - self._interval_s / 2
        made_w = (measured_w.sum(axis=0) - compute_baselines_w(reported)) * np.sign(highest_w)
        first_s = np.fmin(self._asked_s, from_s)
        self._asked_s, has_followed = np.where(is_usable, first_s, np.inf), made_w > asked_w / 2
        is_usable &= has_followed | (read_s >= self._asked_s + self._settle_s)
        np.copyto(self._responses, has_followed, where=is_usable)

    def update_gains(self, unlisted_fraction: float) -> None:
        """`unlisted_fraction` of the direct devices are not listed as unresponsive."""
        is_verified, priors = self.is_verified, self.direct_gains.clip(0, 1) * unlisted_fraction
        verified = np.flatnonzero(is_verified)
        gains = self._responses[verified].sum() + _PRIOR_HOME_COUNT * priors
        self.gains = (gains / (len(verified) + _PRIOR_HOME_COUNT)).take(self._main_kinds)
        self.gains[verified] = self._responses[verified]
