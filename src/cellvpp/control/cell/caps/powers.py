"""What a cap does to a polled home. Arrays have one column per polled home of the shard."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import HomeLimits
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
)
from cellvpp.numerics.compiler import inline_kernel, kernel

# Caps and offers have the rows `UP` (the load cap) and `DOWN` (the generation cap).
CAPPED_KINDS: Final = [EV_CHARGER, SOLAR]
NO_DEVICE: Final = -1


class PolledPowers(NamedTuple):
    """Without caps, a home's power is the sum of `device_w`, clipped to `envelope_w`."""

    device_w: Int32Array  # (kinds, homes) the baseline, except that solar is all that is available
    range_end_w: Int32Array  # (2, homes) the charger's highest and the solar's lowest power
    envelope_w: Int32Array  # (2, homes) the lowest and the highest sum of device powers


class PolledDevices:
    """Gathers the polled homes' values, and carries their old solar readings to the present."""

    def __init__(self, table: DeviceTable, register: Register) -> None:
        self.homes = np.flatnonzero(register.is_polled)
        self.cell_start = self.homes.searchsorted(table.home_start)
        band_sizes = np.diff(table.band_start)
        kinds = (np.arange(len(band_sizes)) % KIND_COUNT).repeat(band_sizes)
        indices = np.full((KIND_COUNT, len(register.solar_w)), NO_DEVICE, np.int32)
        indices[kinds, table.home] = np.arange(len(kinds))
        self.indices = indices.take(self.homes, axis=1)  # (kinds, homes) of their devices
        self._rating_w = register.solar_w[self.homes]
        self._reported_w = np.full(len(self.homes), UNKNOWN, np.int32)
        self._reported_irradiance = np.full(len(self.homes), np.nan)

    def read_powers(
        self, ranges: DeviceRanges, baseline_w: Int32Array, limits: HomeLimits
    ) -> PolledPowers:
        """Return the powers as of each home's newest report."""
        shapes = [(row_count, len(self.homes)) for row_count in (KIND_COUNT, 2, 2)]
        powers = PolledPowers(*(np.zeros(shape, np.int32) for shape in shapes))
        _read_powers(self.homes, self.indices, ranges, baseline_w, limits, powers)
        return powers

    def apply_weather(self, reported: PolledPowers, irradiance: Float64Array) -> PolledPowers:
        """Move each available solar power as its cell's `irradiance` has moved since its report."""
        irradiance = irradiance.repeat(np.diff(self.cell_start))
        reported_w, device_w = reported.device_w[SOLAR], reported.device_w.copy()
        np.copyto(
            self._reported_irradiance,
            irradiance,
            where=(reported_w != self._reported_w) | np.isnan(self._reported_irradiance),
        )
        self._reported_w = reported_w
        change_w = np.nan_to_num(irradiance - self._reported_irradiance) * self._rating_w
        device_w[SOLAR] = np.minimum(reported_w + change_w.astype(np.int32), self._rating_w).clip(0)
        return reported._replace(device_w=device_w)


@kernel
def sum_by_cell(rows_w: Float64Array, cell_start: Int64Array) -> Float64Array:
    sums_w = np.zeros((len(rows_w), len(cell_start) - 1))
    for row in range(len(rows_w)):
        for cell in range(len(cell_start) - 1):
            sums_w[row, cell] = rows_w[row, cell_start[cell] : cell_start[cell + 1]].sum()
    return sums_w


@kernel
def compute_changes_w(powers: PolledPowers, caps_w: Int32Array) -> Float64Array:
    """Return the change of each home's power that `caps_w`, of shape (2, homes), make."""
    changes_w = np.zeros(caps_w.shape[1])
    for home in range(len(changes_w)):
        ev_charger_w, solar_w = powers.device_w[EV_CHARGER, home], powers.device_w[SOLAR, home]
        baseline_w = _clip_total(powers, powers.envelope_w, home, ev_charger_w + solar_w)
        if caps_w[UP, home] != UNKNOWN:
            ev_charger_w = max(ev_charger_w, min(-caps_w[UP, home], powers.range_end_w[UP, home]))
        if caps_w[DOWN, home] != UNKNOWN:
            solar_w = min(solar_w, max(caps_w[DOWN, home], powers.range_end_w[DOWN, home]))
        total_w = _clip_total(powers, powers.envelope_w, home, ev_charger_w + solar_w)
        changes_w[home] = total_w - baseline_w
    return changes_w


@kernel
def compute_offers_w(powers: PolledPowers, is_offering: BoolArray) -> Float64Array:
    """Return the magnitudes of the changes that caps can make, in shape (2, homes)."""
    offers_w, limits_w = np.zeros((2, len(is_offering))), powers.envelope_w
    for home in range(len(is_offering)):
        ev_charger_w, solar_w = powers.device_w[EV_CHARGER, home], powers.device_w[SOLAR, home]
        baseline_w = _clip_total(powers, powers.envelope_w, home, ev_charger_w + solar_w)
        high_w = _clip_total(powers, limits_w, home, powers.range_end_w[UP, home] + solar_w)
        low_w = _clip_total(powers, limits_w, home, ev_charger_w + powers.range_end_w[DOWN, home])
        offers_w[UP, home] = max(high_w - baseline_w, 0) * is_offering[home]
        offers_w[DOWN, home] = max(baseline_w - low_w, 0) * is_offering[home]
    return offers_w


def compute_baselines_w(powers: PolledPowers) -> Float64Array:
    total_w = powers.device_w.sum(axis=0, dtype=np.int32)
    return np.asarray(total_w.clip(*powers.envelope_w), np.float64)


def compute_cap_w(powers: PolledPowers, direction: int, change_w: Float64Array) -> Int32Array:
    """Return the cap of `direction` that makes `change_w`."""
    shift_w = compute_baselines_w(powers) - powers.device_w.sum(axis=0) + change_w
    return np.asarray(np.abs(powers.device_w[CAPPED_KINDS[direction]] + shift_w).round(), np.int32)


@inline_kernel
def _clip_total(powers: PolledPowers, limits_w: Int32Array, home: int, capped_kinds_w: int) -> int:
    total_w = powers.device_w[BATTERY, home] + capped_kinds_w
    return int(min(max(total_w, limits_w[0, home]), limits_w[1, home]))


@kernel
def _read_powers(
    homes: Int64Array,
    indices: Int32Array,
    ranges: DeviceRanges,
    baseline_w: Int32Array,
    limits: HomeLimits,
    powers: PolledPowers,
) -> None:
    """A home that does not offer has no `baseline_w`, and gets its preferred powers."""
    for column, home in enumerate(homes):
        for kind in range(KIND_COUNT):
            device = indices[kind, column]
            if device != NO_DEVICE:
                has_baseline = kind != SOLAR and limits.is_offering[home]
                power_w = baseline_w[device] if has_baseline else ranges.preferred_w[device]
                powers.device_w[kind, column] = power_w
                if kind == EV_CHARGER:
                    powers.range_end_w[UP, column] = ranges.maximum_w[device]
                elif kind == SOLAR:
                    powers.range_end_w[DOWN, column] = ranges.minimum_w[device]
        load_w = limits.load_w[home]
        powers.envelope_w[0, column] = -limits.limits_w[IMPORT, home]
        powers.envelope_w[1, column] = max(limits.limits_w[EXPORT, home] + load_w, 0)
