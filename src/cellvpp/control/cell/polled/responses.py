"""Learns from their readings which polled homes follow their block terms."""

from typing import Final

import numpy as np

from cellvpp.control.cell.polled.devices import PolledDevices
from cellvpp.control.cell.polled.terms import BlockTerms, PolledPowers, compute_baselines_w
from cellvpp.leases.terms import LeaseClass
from cellvpp.numerics.arrays import (
    BATTERY,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import noalias_kernel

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
        changes_w, baselines_w = reported.compute_changes_w(terms), compute_baselines_w(reported)
        _verify_responses(
            (terms.start_s, terms.end_s, changes_w),
            (read_s, self._devices.measured_w, baselines_w),
            (float(self._interval_s), float(self._settle_s)),
            *(self._gap_s, self._asked_s, self._responses),
        )

    def update_gains(self, unlisted_fraction: float) -> None:
        """`unlisted_fraction` of the direct devices are not listed as unresponsive."""
        is_verified, priors = self.is_verified, self.direct_gains.clip(0, 1) * unlisted_fraction
        verified = np.flatnonzero(is_verified)
        gains = self._responses[verified].sum() + _PRIOR_HOME_COUNT * priors
        self.gains = (gains / (len(verified) + _PRIOR_HOME_COUNT)).take(self._main_kinds)
        self.gains[verified] = self._responses[verified]


@noalias_kernel
def _verify_responses(
    blocks: tuple[Float64Array, Float64Array, Float64Array],
    readings: tuple[Float64Array, Int32Array, Int32Array],
    durations_s: tuple[float, float],
    gap_s: Float64Array,
    asked_s: Float64Array,
    responses: Float64Array,
) -> None:
    """`blocks` has the starts, ends and changes, and `durations_s` the interval and `settle_s`.

    `readings` has their times, the measured powers (kinds, homes) and the baselines.
    """
    (start_s, end_s, changes_w), (read_s, measured_w, baselines_w) = blocks, readings
    (interval_s, settle_s), (first, last) = durations_s, _WINDOW_FRACTIONS
    for home in range(len(read_s)):
        from_s, until_s = read_s[home] + first * interval_s, read_s[home] + last * interval_s
        covered_s, lowest_w, highest_w = 0.0, np.inf, -np.inf
        for row in range(len(changes_w)):
            active_s = np.minimum(end_s[row, home], until_s) - np.maximum(
                start_s[row, home], from_s
            )
            is_active, change_w = active_s > 0, changes_w[row, home]  # NaN without a block
            covered_s += active_s if is_active else 0.0
            lowest_w = min(lowest_w, change_w if is_active else np.inf)
            highest_w = max(highest_w, change_w if is_active else -np.inf)
        asked_w, total_w = max(lowest_w, -highest_w), 0
        is_usable = covered_s >= (last - first - _MAX_GAP_FRACTION) * interval_s
        is_usable &= asked_w >= _MIN_MEASURABLE_CHANGE_W
        is_usable &= gap_s[home] < read_s[home] - interval_s / 2
        for kind in range(KIND_COUNT):
            total_w += measured_w[kind, home]
            is_usable &= measured_w[kind, home] != UNKNOWN
        has_followed = (total_w - baselines_w[home]) * np.sign(highest_w) > asked_w / 2
        asked_s[home] = min(asked_s[home], from_s) if is_usable else np.inf
        is_usable &= has_followed | (read_s[home] >= asked_s[home] + settle_s)
        responses[home] = has_followed if is_usable else responses[home]
