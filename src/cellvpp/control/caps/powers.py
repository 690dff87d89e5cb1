"""What a cap does to a polled home. Arrays have one column per polled home of the shard."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import (
    EV_CHARGER,
    EXPORT,
    IMPORT,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.control.estimation.weather import NeighbourMean
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import HomeLimits
from cellvpp.market.offers import DOWN, UP, sum_spans
from cellvpp.model.register import Register

# Caps and offers have the rows `UP` (the load cap) and `DOWN` (the generation cap).
CAPPED_KINDS: Final = [EV_CHARGER, SOLAR]


class PolledPowers(NamedTuple):
    """Without caps, a home's power is the sum of `device_w`, clipped to `envelope_w`."""

    device_w: (
        Float64Array  # (kinds, homes) the baseline, except that solar is all that is available
    )
    range_end_w: Int32Array  # (2, homes) the charger's highest and the solar's lowest power
    envelope_w: Int32Array  # (2, homes) the lowest and the highest sum of device powers

    def compute_total_w(self, caps_w: Int32Array | None = None) -> Float64Array:
        battery_w, ev_charger_w, solar_w = self.device_w
        if caps_w is not None:
            load_w, generation_w = np.where(caps_w == UNKNOWN, np.inf, caps_w)
            ev_charger_w = np.maximum(ev_charger_w, np.minimum(-load_w, self.range_end_w[UP]))
            solar_w = np.minimum(solar_w, np.maximum(generation_w, self.range_end_w[DOWN]))
        total_w: Float64Array = (battery_w + ev_charger_w + solar_w).clip(*self.envelope_w)
        return total_w

    def compute_change_w(self, caps_w: Int32Array) -> Float64Array:
        return self.compute_total_w(caps_w) - self.compute_total_w()

    def compute_offers_w(self, dispatch_envelope_w: Int32Array) -> Float64Array:
        """Return the magnitudes of the changes that caps can make inside `dispatch_envelope_w`."""
        totals_w = self.device_w.sum(axis=0) - self.device_w[CAPPED_KINDS] + self.range_end_w
        offers_w: Float64Array = totals_w.clip(*dispatch_envelope_w) - self.compute_total_w()
        offers_w[DOWN] *= -1
        return offers_w.clip(0)

    def compute_cap_w(self, direction: int, change_w: Float64Array) -> Int32Array:
        """Return the cap of `direction` that makes `change_w`."""
        others_w = self.device_w.sum(axis=0) - self.device_w[CAPPED_KINDS[direction]]
        return np.asarray(np.abs(self.compute_total_w() + change_w - others_w).round(), np.int32)

    def select_homes(self, is_selected: BoolArray) -> "PolledPowers":
        return PolledPowers(*(rows.compress(is_selected, axis=1) for rows in self))


class PolledDevices:
    """Gathers the polled homes' values, and carries their old solar readings to the present."""

    def __init__(self, table: DeviceTable, register: Register) -> None:
        self._home_start, self._is_direct = table.home_start, ~register.is_polled
        self._solar_rating_w = register.solar_w
        self.homes = np.flatnonzero(register.is_polled)
        self.cells = table.home_start.searchsorted(self.homes, side="right") - 1
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        # An absent device has the index after the last one.
        indices = np.full((KIND_COUNT, len(register.solar_w)), len(kinds), np.int32)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices, self._solar_indices = indices[:, self.homes], indices[SOLAR].copy()
        self._irradiance = NeighbourMean(len(table.home_start) - 1)
        self._reported_w, self._reported_irradiance = np.full((2, len(self.homes)), np.nan)

    def gather_values(self, device_values: Int32Array) -> Int32Array:
        """Return shape (kinds, polled homes), with 0 for an absent device."""
        return np.append(device_values, np.int32(0))[self.indices]

    def compute_envelope_w(self, limits_w: Int32Array, load_w: Int32Array) -> Int32Array:
        homes = self.homes
        return np.array([-limits_w[IMPORT, homes], limits_w[EXPORT, homes] + load_w[homes]])

    def read_powers(
        self, ranges: DeviceRanges, baseline_w: Int32Array, limits: HomeLimits
    ) -> PolledPowers:
        """Return the powers as of each home's newest report."""
        device_w = self.gather_values(ranges.preferred_w).astype(np.float64)
        has_baseline = limits.is_offering[self.homes]
        np.copyto(device_w[:SOLAR], self.gather_values(baseline_w)[:SOLAR], where=has_baseline)
        highest_w, lowest_w = map(self.gather_values, (ranges.maximum_w, ranges.minimum_w))
        return PolledPowers(
            device_w,
            np.array([highest_w[EV_CHARGER], lowest_w[SOLAR]]),
            self.compute_envelope_w(limits.limits_w, limits.load_w),
        )

    def apply_weather(
        self, reported: PolledPowers, preferred_w: Int32Array, is_offering: BoolArray
    ) -> PolledPowers:
        """Move each available solar power as that of the cell's direct homes has moved since."""
        is_counted, rating_w = is_offering & self._is_direct, self._solar_rating_w
        solar_w = np.append(preferred_w, np.int32(0))[self._solar_indices]
        self._irradiance.update_values(
            *(sum_spans(power_w * is_counted, self._home_start) for power_w in (solar_w, rating_w))
        )
        has_weather = (rating_w * is_counted).any()
        irradiance = np.where(has_weather, self._irradiance.values, np.nan)[self.cells]
        reported_w, device_w = reported.device_w[SOLAR], reported.device_w.copy()
        is_new = (reported_w != self._reported_w) | np.isnan(self._reported_irradiance)
        self._reported_w = reported_w
        np.copyto(self._reported_irradiance, irradiance, where=is_new)
        change = np.nan_to_num(irradiance - self._reported_irradiance)
        device_w[SOLAR] = (reported_w + change * rating_w[self.homes]).clip(0, rating_w[self.homes])
        return reported._replace(device_w=device_w)
