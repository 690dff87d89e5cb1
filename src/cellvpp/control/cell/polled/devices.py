"""The polled homes' last readings. Arrays have one column per polled home of the shard."""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import DeviceRanges
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.market.offers import DOWN, UP
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import AVAILABILITY_READING, BLOCK_CONTROL, OFFLINE

_NO_DEVICE: Final = -1
_MIN_HIDDEN_W: Final = 100  # by which a preferred power exceeds the measured one under a limit


class _Stored(NamedTuple):
    """Each home's values as of when it was last online."""

    ranges: DeviceRanges  # (kinds, homes)
    measured_w: Int32Array  # (kinds, homes)
    is_hidden: BoolArray  # (kinds, homes) where a limit may hide the preferred power
    load_w: Int32Array
    has_block_control: BoolArray
    was_online: BoolArray
    capabilities: UInt8Array


class _Reported(NamedTuple):
    """The whole shard's newest values."""

    status: UInt8Array
    capabilities: UInt8Array
    import_limit_includes_load: BoolArray
    limits: HomeLimits
    device_baseline_w: Int32Array


class _SolarReports(NamedTuple):
    power_w: Int32Array
    irradiance: Float64Array  # of the home's cell, when it first reported that power
    was_unread: BoolArray


class PolledDevices:
    """Keeps the values of each home as of when it was last online."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        self._telemetry, table = telemetry, telemetry.table
        self.homes = homes = np.flatnonzero(register.is_polled)
        self.cells = table.home_start.searchsorted(homes, side="right") - 1
        self.start = homes.searchsorted(table.home_start).astype(np.int32)  # (cells + 1,)
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        indices = np.full((KIND_COUNT, len(register.solar_w)), _NO_DEVICE, np.int32)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices = indices.take(homes, axis=1)  # (kinds, homes) of their devices
        self._battery_columns = np.flatnonzero(self.indices[BATTERY] != _NO_DEVICE)
        self.solar_rating_w = register.solar_w[homes]
        self._charger_rating_w = register.ev_charger_w[homes]
        slots = np.flatnonzero(self.indices != _NO_DEVICE)
        # Each device of a polled home, its home, and its index in a flat (kinds, homes) array.
        devices = self.indices.ravel()[slots]
        self._slots = np.array([devices, table.home[devices], slots], np.uint32)
        self._ranges = DeviceRanges(*np.zeros((3, KIND_COUNT, len(homes)), np.int32))
        self.measured_w = np.where(self.indices == _NO_DEVICE, np.int32(0), np.int32(UNKNOWN))
        self.has_block_control, self._was_online = np.zeros((2, len(homes)), np.bool_)
        self._is_hidden = np.zeros((KIND_COUNT, len(homes)), np.bool_)
        self._stored = _Stored(
            *(self._ranges, self.measured_w, self._is_hidden, np.zeros(len(homes), np.int32)),
            *(self.has_block_control, self._was_online, np.zeros(len(homes), np.uint8)),
        )
        self._solar = _SolarReports(
            np.full(len(homes), UNKNOWN, np.int32),
            np.full(len(homes), np.nan),
            np.zeros(len(homes), np.bool_),
        )

    def gather_batteries(self, values: Int32Array) -> Int32Array:
        """Return each home's battery's element of `values`, (devices,). No battery gives 0."""
        gathered = np.zeros(len(self.homes), np.int32)
        gathered[self._battery_columns] = values[self.indices[BATTERY, self._battery_columns]]
        return gathered

    def get_preferred_w(self, kind: int) -> Int32Array:
        return np.asarray(self._ranges.preferred_w[kind])

    def sum_by_cell(self, values: Float64Array | Int32Array | BoolArray) -> Float64Array:
        return _sum_by_cell(self.start, np.ascontiguousarray(values, np.float64))

    def record_readings(self, limits: HomeLimits, flexibility: Flexibility) -> PolledPowers:
        """Return the powers as reported, inside the envelopes `limits` that the homes hold."""
        telemetry, count = self._telemetry, len(self.homes)
        sources = *telemetry.powers, telemetry.measured_w
        targets = tuple(values.ravel() for values in (*self._ranges, self.measured_w))
        _copy_online_devices(self._slots, telemetry.status, sources, targets)
        reported = _Reported(
            *(telemetry.status, telemetry.capabilities, telemetry.import_limit_includes_load),
            *(limits, flexibility.device_baseline_w),
        )
        shapes = count, count, count, (2, count), (2, count), count
        powers = PolledPowers._make(np.empty(shape, np.int32) for shape in shapes)
        _store_homes(self.homes, self.indices[BATTERY], reported, self._stored, powers)
        return powers

    def apply_weather(self, reported: PolledPowers, irradiance: Float64Array) -> PolledPowers:
        """Move each available solar power as its cell's `irradiance` has moved since its report.

        Only `irradiance` determines a power that is hidden, or of a home without any reading.
        """
        telemetry, preferred_w = self._telemetry, reported.preferred_w.copy()
        is_unread = (telemetry.reading_age_ms == UNKNOWN) & (telemetry.estimated_load_w != UNKNOWN)
        is_unread = is_unread.take(self.homes) | self._is_hidden[SOLAR]
        homes = self.start, self.solar_rating_w, is_unread
        _move_solar(homes, irradiance, self._stored, self._solar, preferred_w)
        return reported._replace(preferred_w=preferred_w)

    def list_hidden_extremes(self, reported: PolledPowers) -> list[PolledPowers]:
        """Return `reported` with the lowest and the highest powers that a limit may hide."""
        is_hidden, preferred_w = self._is_hidden | ~self._was_online, self._ranges.preferred_w
        if not is_hidden.any():
            return [reported, reported]
        known_w = self.measured_w * (self.measured_w != UNKNOWN)
        return [
            reported._replace(
                preferred_w=reported.preferred_w
                + (charger_w - preferred_w[EV_CHARGER]) * is_hidden[EV_CHARGER]
                + (solar_w - preferred_w[SOLAR]) * is_hidden[SOLAR]
            )
            for charger_w, solar_w in (
                (-self._charger_rating_w, known_w[SOLAR]),
                (known_w[EV_CHARGER], self.solar_rating_w),
            )
        ]


@kernel
def _sum_by_cell(start: Int32Array, values: Float64Array) -> Float64Array:
    sums = np.empty(len(start) - 1)
    for cell in range(len(sums)):
        total = 0.0
        for home in get_span(start, cell):
            total += values[home]
        sums[cell] = total
    return sums


@borrowing_kernel
def _copy_online_devices(
    slots: NDArray[np.uint32],
    status: UInt8Array,
    sources: tuple[Int32Array, ...],
    targets: tuple[Int32Array, ...],
) -> None:
    for index in range(slots.shape[1]):
        if status[slots[1, index]] != OFFLINE:
            device, slot = slots[0, index], slots[2, index]
            for row in range(len(sources)):
                targets[row][slot] = sources[row][device]


@noalias_kernel
def _store_homes(
    homes: Int64Array,
    batteries: Int32Array,
    reported: _Reported,
    stored: _Stored,
    powers: PolledPowers,
) -> None:
    """Update the values of `stored` that are not copies of a device's, and fill `powers`."""
    (preferred_w, minimum_w, maximum_w), limits = stored.ranges, reported.limits
    for index in range(len(homes)):  # only this loop gathers, so that the next ones vectorise
        home = np.uint64(homes[index])
        if reported.status[home] != OFFLINE:
            stored.load_w[index], stored.was_online[index] = limits.load_w[home], True
            stored.capabilities[index] = reported.capabilities[home]
        powers.counted_load_w[index] = reported.import_limit_includes_load[home]
        powers.limits_w[EXPORT, index] = limits.limits_w[EXPORT, home]
        powers.limits_w[IMPORT, index] = limits.limits_w[IMPORT, home]
        up_w = down_w = 0
        if batteries[index] != _NO_DEVICE:
            battery_w = preferred_w[BATTERY, index]
            if limits.is_offering[home]:
                battery_w = reported.device_baseline_w[batteries[index]]
            up_w = maximum_w[BATTERY, index] - battery_w
            down_w = battery_w - minimum_w[BATTERY, index]
        powers.battery_range_w[UP, index], powers.battery_range_w[DOWN, index] = up_w, down_w
    for index in range(len(homes)):
        stored.has_block_control[index] = stored.capabilities[index] & BLOCK_CONTROL != 0
        powers.load_w[index] = stored.load_w[index]
        powers.counted_load_w[index] *= stored.load_w[index]
    for kind in range(EV_CHARGER, KIND_COUNT):
        for index in range(len(homes)):
            capabilities = stored.capabilities[index] & (BLOCK_CONTROL | AVAILABILITY_READING)
            shown_w = narrow_int32(
                abs(_get_known_w(stored.measured_w[kind, index])) + _MIN_HIDDEN_W
            )
            is_above = abs(preferred_w[kind, index]) > shown_w
            stored.is_hidden[kind, index] = (capabilities == BLOCK_CONTROL) & is_above
    for sum_w, kind_w in ((powers.preferred_w, preferred_w), (powers.highest_w, maximum_w)):
        for index in range(len(homes)):
            sum_w[index] = kind_w[BATTERY, index] + kind_w[EV_CHARGER, index] + kind_w[SOLAR, index]


@noalias_kernel
def _move_solar(
    homes: tuple[Int32Array, Int32Array, BoolArray],
    irradiance: Float64Array,
    stored: _Stored,
    reports: _SolarReports,
    preferred_w: Int32Array,
) -> None:
    """`homes` has each cell's first column, the solar ratings, and the unread systems."""
    start, ratings_w, is_unread = homes
    for cell, present in enumerate(irradiance):
        for home in get_span(start, cell):
            reported_w, rating_w = stored.ranges.preferred_w[SOLAR, home], ratings_w[home]
            earlier = reports.irradiance[home]
            is_new = np.isnan(earlier) | (reported_w != reports.power_w[home])
            if is_new | (is_unread[home] != reports.was_unread[home]):
                earlier = reported_w / max(rating_w, 1) if is_unread[home] else present
                reports.irradiance[home], reports.power_w[home] = earlier, reported_w
                reports.was_unread[home] = is_unread[home]
            rise = 0.0 if np.isnan(present - earlier) else present - earlier
            solar_w = min(reported_w + np.int32(rise * rating_w), rating_w)
            least_w = _get_known_w(stored.measured_w[SOLAR, home]) * stored.is_hidden[SOLAR, home]
            preferred_w[home] += max(solar_w, least_w) - reported_w


@inline_kernel
def _get_known_w(power_w: int) -> int:
    return narrow_int32(power_w * (power_w != UNKNOWN))
