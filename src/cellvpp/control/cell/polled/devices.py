"""The polled homes' last readings. Arrays have one column per polled home of the shard."""

from typing import Final

import numpy as np

from cellvpp.control.cell.polled.terms import PolledPowers
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.devices import DeviceRanges
from cellvpp.market.flexibility import Flexibility, HomeLimits
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.protocol.gateway_frames import AVAILABILITY_READING, BLOCK_CONTROL, OFFLINE

_NO_DEVICE: Final = -1
_MIN_HIDDEN_W: Final = 100  # by which a preferred power exceeds the measured one under a limit


class PolledDevices:
    """Keeps the values of each home as of when it was last online."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        self._telemetry, table = telemetry, telemetry.table
        self.homes = homes = np.flatnonzero(register.is_polled)
        self.cells = table.home_start.searchsorted(homes, side="right") - 1
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        indices = np.full((KIND_COUNT, len(register.solar_w)), _NO_DEVICE)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices = indices.take(homes, axis=1)  # (kinds, homes) of their devices
        self.solar_rating_w = register.solar_w[homes]
        self._charger_rating_w = register.ev_charger_w[homes]
        self._ranges = DeviceRanges(*np.zeros((3, KIND_COUNT, len(homes)), np.int32))
        self.measured_w = np.full((KIND_COUNT, len(homes)), UNKNOWN, np.int32)
        self._load_w = np.zeros(len(homes), np.int32)
        self.has_block_control, self._was_online = np.zeros((2, len(homes)), np.bool_)
        # (kinds, homes) where a limit may hide the preferred power.
        self._is_hidden = np.zeros((KIND_COUNT, len(homes)), np.bool_)
        self._reported_w = np.full(len(homes), UNKNOWN, np.int32)  # of the solar systems
        self._reported_irradiance = np.full(len(homes), np.nan)
        self._was_unread = np.zeros(len(homes), np.bool_)

    def gather_devices(self, power_w: Int32Array) -> Int32Array:
        """Return `power_w`, (devices,), in shape (kinds, homes). No device gives 0."""
        return np.append(power_w, np.int32(0)).take(self.indices)

    def get_preferred_w(self, kind: int) -> Int32Array:
        return np.asarray(self._ranges.preferred_w[kind])

    def sum_by_cell(self, values: Float64Array | Int32Array | BoolArray) -> Float64Array:
        cell_count = len(self._telemetry.home_counts)
        return np.asarray(np.bincount(self.cells, values, cell_count), np.float64)

    def record_readings(self, limits: HomeLimits, flexibility: Flexibility) -> PolledPowers:
        """Return the powers as reported, inside the envelopes `limits` that the homes hold."""
        telemetry, homes = self._telemetry, self.homes
        is_online, capabilities = telemetry.status[homes] != OFFLINE, telemetry.capabilities[homes]
        stored = *self._ranges, self.measured_w
        for values, power_w in zip(stored, (*telemetry.powers, telemetry.measured_w), strict=True):
            np.copyto(values, self.gather_devices(power_w), where=is_online)
        np.copyto(self._load_w, limits.load_w[homes], where=is_online)
        np.copyto(self.has_block_control, capabilities & BLOCK_CONTROL != 0, where=is_online)
        self._was_online |= is_online
        preferred_w, minimum_w, maximum_w = self._ranges
        is_hidden = np.abs(preferred_w) > np.abs(self._get_known_w()) + _MIN_HIDDEN_W
        is_hidden &= self.has_block_control & (capabilities & AVAILABILITY_READING == 0)
        np.copyto(self._is_hidden[EV_CHARGER:], is_hidden[EV_CHARGER:], where=is_online)
        battery_w = self.gather_devices(flexibility.device_baseline_w)[BATTERY]
        battery_w = np.where(limits.is_offering[homes], battery_w, preferred_w[BATTERY])
        return PolledPowers(
            preferred_w.sum(axis=0, dtype=np.int32),
            self._load_w.copy(),
            self._load_w * telemetry.import_limit_includes_load[homes],
            limits.limits_w.take(homes, axis=1),
            np.stack([maximum_w[BATTERY] - battery_w, battery_w - minimum_w[BATTERY]]),
            maximum_w.sum(axis=0, dtype=np.int32),
        )

    def apply_weather(self, reported: PolledPowers, irradiance: Float64Array) -> PolledPowers:
        """Move each available solar power as its cell's `irradiance` has moved since its report.

        Only `irradiance` determines a power that is hidden, or of a home without any reading.
        """
        irradiance, rating_w = irradiance[self.cells], self.solar_rating_w
        reported_w = self._ranges.preferred_w[SOLAR].copy()
        is_unread = self._telemetry.reading_age_ms[self.homes] == UNKNOWN
        is_unread &= self._telemetry.estimated_load_w[self.homes] != UNKNOWN
        is_unread |= self._is_hidden[SOLAR]
        is_new = np.isnan(self._reported_irradiance) | (reported_w != self._reported_w)
        is_new |= is_unread != self._was_unread
        new_irradiance = np.where(is_unread, reported_w / rating_w.clip(1), irradiance)
        np.copyto(self._reported_irradiance, new_irradiance, where=is_new)
        self._reported_w, self._was_unread = reported_w, is_unread
        step_w = np.nan_to_num(irradiance - self._reported_irradiance) * rating_w
        solar_w = np.minimum(reported_w + step_w.astype(np.int32), rating_w)
        solar_w = np.maximum(solar_w, self._get_known_w()[SOLAR] * self._is_hidden[SOLAR])
        return reported._replace(preferred_w=reported.preferred_w + solar_w - reported_w)

    def list_hidden_extremes(self, reported: PolledPowers) -> list[PolledPowers]:
        """Return `reported` with the lowest and the highest powers that a limit may hide."""
        is_hidden, preferred_w = self._is_hidden | ~self._was_online, self._ranges.preferred_w
        if not is_hidden.any():
            return []
        known_w = self._get_known_w()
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

    def _get_known_w(self) -> Int32Array:
        return np.where(self.measured_w == UNKNOWN, 0, self.measured_w)
