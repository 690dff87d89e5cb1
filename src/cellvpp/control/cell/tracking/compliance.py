"""Finds the devices that acknowledge setpoints and do not move.

Each telemetry round in which a device ignores a setpoint that its kind has followed, or has had
`RESPONSE_TIMEOUT_S` to follow, adds to its *miss count*. At `_MAX_MISS_COUNT` it is unresponsive:
it offers nothing, and gets only a periodic test setpoint, until following those has returned the
count to zero.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, UP, Offers
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span

TEST_PERIOD_S: Final = 600.0
RESPONSE_TIMEOUT_S: Final = 30.0  # twice the slowest response
_TEST_GROUP_COUNT: Final = 20  # tested in turn, so a test lasts 30 s
_MAX_MISS_COUNT: Final = 9
# A round counts this much, or 1 if an envelope limits the device, which may still be settling.
_ROUND_WEIGHT: Final = 2
# By kind, the smallest setpoint whose effect is measurable. A charger moves in steps.
_MIN_SETPOINT_W: Final = (200, 1000, 100)
_TEST_SETPOINT_W: Final = np.array([500, 1500, 500])
# Fractions of the setpoint:
_MIN_KIND_RESPONSE: Final = 0.5
_MIN_DEVICE_RESPONSE: Final = 0.15


class DeviceReadings(NamedTuple):
    """Shapes are (devices,), except for the masks (homes,)."""

    setpoints_w: Int32Array
    measured_w: Int32Array
    baseline_w: Int32Array
    preferred_w: Int32Array
    is_offering: BoolArray
    is_timely: BoolArray  # its setpoints arrive before their predecessors expire


class ComplianceMonitor:
    """`unresponsive` holds device indices in increasing order, and is replaced on a change."""

    def __init__(self, table: DeviceTable) -> None:
        self._table = table
        self._miss_counts = np.zeros(len(table.home), np.uint8)
        self._tested, self._test_setpoints_w = np.zeros((2, 0), np.int64)
        self._set_unresponsive(np.zeros(len(table.home), np.bool_))

    def restore_flags(self, home_flags: UInt8Array) -> None:
        """Continue from the result of a previous head's `create_flags`."""
        table = self._table
        kinds = np.repeat(np.arange(len(table.band_start) - 1), np.diff(table.band_start))
        self._set_unresponsive(home_flags[table.home] >> kinds % KIND_COUNT & 1 > 0)
        self._miss_counts[self.unresponsive] = _MAX_MISS_COUNT

    def create_flags(self) -> UInt8Array:
        """Return a value per home, in which bit `kind` marks an unresponsive device."""
        homes, bits = self._table.home[self.unresponsive], 1 << self._bands % KIND_COUNT
        return np.bincount(homes, bits, self._table.home_start[-1]).astype(np.uint8)

    def record_readings(
        self, table: DeviceTable, readings: DeviceReadings, is_overdue: BoolArray
    ) -> Float64Array:
        """Return, by kind, the sum of the setpoints of the newly unresponsive devices of `table`.

        `is_overdue` (kinds,) marks the kinds whose command is older than `RESPONSE_TIMEOUT_S`.
        """
        was_unresponsive = self._is_unresponsive
        _count_misses(table, readings, is_overdue, was_unresponsive, self._miss_counts)
        is_unresponsive = self._miss_counts == _MAX_MISS_COUNT
        is_unresponsive |= was_unresponsive & (self._miss_counts > 0)
        if not np.array_equal(is_unresponsive, was_unresponsive):
            self._set_unresponsive(is_unresponsive)
        new_w = readings.setpoints_w[self.unresponsive] * ~was_unresponsive[self.unresponsive]
        return np.bincount(self._bands % KIND_COUNT, new_w, KIND_COUNT).astype(np.float64)

    def choose_test_setpoints(self, flexibility: Flexibility, now_s: float) -> None:
        """Call this before `withdraw_offers`, which clears the devices' flexibility."""
        group = int(now_s / TEST_PERIOD_S * _TEST_GROUP_COUNT) % _TEST_GROUP_COUNT
        is_tested = self.unresponsive % _TEST_GROUP_COUNT == group
        self._tested, kinds = self.unresponsive[is_tested], self._bands[is_tested] % KIND_COUNT
        up_w, down_w = np.minimum(flexibility.device_w[:, self._tested], _TEST_SETPOINT_W[kinds])
        self._test_setpoints_w = np.where(up_w > down_w, up_w, -down_w)

    def withdraw_offers(
        self, powers: DeviceRanges, flexibility: Flexibility, offers: Offers
    ) -> Offers:
        """Clear the unresponsive devices' `flexibility`, and return `offers` without it.

        The part of its home's envelope that such a device leaves goes to the home's other devices.
        """
        available_w, test_w = offers.available_w.copy(), np.zeros(len(self.unresponsive), np.int64)
        is_listed = self._is_unresponsive[self._tested]
        positions = self.unresponsive.searchsorted(self._tested[is_listed])
        test_w[positions] = self._test_setpoints_w[is_listed]
        listed = self.unresponsive, self._bands, test_w
        _transfer_offers(
            self._table, listed, self._is_unresponsive, powers, flexibility, available_w
        )
        return offers._replace(available_w=available_w)

    def add_test_setpoints(self, setpoints_w: Int32Array) -> None:
        setpoints_w[self._tested] = self._test_setpoints_w

    def _set_unresponsive(self, is_unresponsive: BoolArray) -> None:
        self._is_unresponsive, self.unresponsive = is_unresponsive, np.flatnonzero(is_unresponsive)
        self._bands = np.searchsorted(self._table.band_start, self.unresponsive, side="right") - 1
        self.counts = np.bincount(self._bands % KIND_COUNT, minlength=KIND_COUNT)  # by kind


@borrowing_kernel
def _transfer_offers(
    table: DeviceTable,
    listed: tuple[Int64Array, Int64Array, Int64Array],
    is_unresponsive: BoolArray,
    powers: DeviceRanges,
    flexibility: Flexibility,
    available_w: Int64Array,
) -> None:
    """Pass each listed device's offers, less its test setpoint, on in its home's merit order.

    `listed` has the unresponsive devices, their bands and their test setpoints. `available_w` holds
    the sums of the offers, and no offer exceeds its device's range.
    """
    (devices, bands, test_w), offer_w = listed, flexibility.device_w
    for index, device in enumerate(devices):
        cell, kind = divmod(bands[index], KIND_COUNT)
        for direction, sign, bound_w in ((UP, 1, powers.maximum_w), (DOWN, -1, powers.minimum_w)):
            released_w = offer_w[direction, device] - max(sign * test_w[index], 0)
            available_w[cell, direction, kind] -= offer_w[direction, device]
            offer_w[direction, device] = 0
            for other_kind in range(kind + 1, KIND_COUNT * (released_w > 0)):
                other = _find_device(table, cell * KIND_COUNT + other_kind, table.home[device])
                if other >= 0 and not is_unresponsive[other]:
                    range_w = sign * (bound_w[other] - flexibility.device_baseline_w[other])
                    step_w = min(released_w, max(range_w - offer_w[direction, other], 0))
                    released_w -= step_w
                    offer_w[direction, other] += step_w
                    available_w[cell, direction, other_kind] += step_w


@inline_kernel
def _find_device(table: DeviceTable, band: int, home: int) -> int:
    """Return the device of `home` in `band`, or -1."""
    device = table.band_start[band]
    for other in get_span(table.band_start, band):  # it vectorises, unlike a binary search
        device += table.home[other] < home
    return int(device) if device < table.band_start[band + 1] and table.home[device] == home else -1


@kernel
def _count_misses(
    table: DeviceTable,
    readings: DeviceReadings,
    is_overdue: BoolArray,
    is_unresponsive: BoolArray,
    miss_counts: UInt8Array,
) -> None:
    """Update `miss_counts` for the kinds that have followed their setpoints, or are overdue."""
    responses = np.full(len(miss_counts), np.nan, np.float32)
    response_sums, counts = np.zeros(KIND_COUNT), np.zeros(KIND_COUNT)
    for band in range(len(table.band_start) - 1):
        kind = band % KIND_COUNT
        for device in get_span(table.band_start, band):
            setpoint_w, measured_w = readings.setpoints_w[device], readings.measured_w[device]
            is_measurable = abs(setpoint_w) >= _MIN_SETPOINT_W[kind] and measured_w != UNKNOWN
            if is_measurable and readings.is_offering[table.home[device]]:
                responses[device] = (measured_w - readings.baseline_w[device]) / setpoint_w
                if not is_unresponsive[device]:
                    response_sums[kind] += min(max(responses[device], -1), 1)
                    counts[kind] += 1
    for band in range(len(table.band_start) - 1):
        kind = band % KIND_COUNT
        is_due = is_overdue[kind] or response_sums[kind] >= _MIN_KIND_RESPONSE * counts[kind]
        for device in get_span(table.band_start, band):
            if responses[device] >= _MIN_DEVICE_RESPONSE:
                count = max(int(miss_counts[device]), _ROUND_WEIGHT) - _ROUND_WEIGHT
                miss_counts[device] = count * is_unresponsive[device]
            elif not readings.is_timely[table.home[device]]:
                # Its setpoints may expire in between, so its response starts again.
                miss_counts[device] *= is_unresponsive[device]
            elif responses[device] < _MIN_DEVICE_RESPONSE and is_due:
                is_limited = readings.baseline_w[device] != readings.preferred_w[device]
                weight = 1 if is_limited else _ROUND_WEIGHT
                miss_counts[device] = min(miss_counts[device] + weight, _MAX_MISS_COUNT)
