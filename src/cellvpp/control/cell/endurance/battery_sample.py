"""A sample of a shard's batteries: their energy, and what it would be without any dispatch.

A battery that balances its home's load and solar is assumed to keep doing so. Those without solar
follow their daily profile, and any other keeps its preferred power until it is empty or full.
"""

from typing import Final

import numpy as np

from cellvpp.control.cell.endurance.daily_profile import ADMITTED_FRACTION, GRID_BATTERY, LOAD
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.market.endurance import BATTERY_EFFICIENCY, TAPER_H
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, UP, sum_spans
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    BATTERY,
    KIND_COUNT,
    SOLAR,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
)

MAX_SAMPLE_COUNT: Final = 512
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2
_BALANCE_TOLERANCE_W: Final = 100
_LIMITED_FRACTION: Final = 0.95  # of its range or rating, below which a battery is limited


class BatterySample:
    """Arrays have a column per sampled battery, and are as of `record_telemetry`."""

    def __init__(self, telemetry: TelemetryStore, register: Register) -> None:
        table, self._telemetry = telemetry.table, telemetry
        bands = np.repeat(np.arange(len(table.band_start) - 1), np.diff(table.band_start))
        batteries, solar = (np.flatnonzero(bands % KIND_COUNT == kind) for kind in (BATTERY, SOLAR))
        self._devices = batteries[:: len(batteries) // MAX_SAMPLE_COUNT + 1]
        self._homes, self._cells = table.home[self._devices], bands[self._devices] // KIND_COUNT
        solar_by_home = np.zeros(len(register.solar_w), np.int64)
        solar_by_home[table.home[solar]] = solar
        self._solar_devices = solar_by_home[self._homes]
        self.solar_rating_w = register.solar_w[self._homes].astype(np.float64)
        self._rating_w = register.battery_w[self._homes].astype(np.float64)
        self._capacity_wh = register.battery_wh[self._homes].astype(np.float64)
        self._cell_capacity_wh = sum_spans(register.battery_wh, table.home_start)
        # (cells,) from a sum over the sample to each cell's
        self.cell_scales = self._cell_capacity_wh / max(self._capacity_wh.sum(), 1)
        self._ranks = np.arange(len(self._devices)) * _GOLDEN_RATIO % 1  # evenly spread
        self._has_reading = np.zeros(len(self._devices), np.bool_)
        self._stored_wh, self.deficits_wh, self._unlimited_w = np.zeros((3, len(self._devices)))

    def record_telemetry(self, flexibility: Flexibility, is_offering: BoolArray) -> None:
        telemetry, devices = self._telemetry, self._devices
        self._is_offering = is_offering[self._homes]
        preferred_w, minimum_w, maximum_w = (power_w[devices] for power_w in telemetry.powers)
        self._record_energies(-minimum_w)
        self.solar_w = telemetry.powers.preferred_w[self._solar_devices].astype(np.float64)
        self.solar_w *= self.solar_rating_w > 0
        balancing_w = telemetry.load_w[self._homes] - self.solar_w
        error_w = np.abs(balancing_w.clip(minimum_w, maximum_w) - preferred_w)
        self._is_balancing = error_w < _BALANCE_TOLERANCE_W
        # A full battery hides the power at which it would charge, so the last one is kept.
        other_w = np.where(
            self._unlimited_w.clip(minimum_w) == preferred_w, self._unlimited_w, preferred_w
        )
        self._unlimited_w = np.where(self._is_balancing, balancing_w, other_w)
        self._baseline_w = flexibility.device_baseline_w[devices]
        self._envelope_shift_w = self._baseline_w - preferred_w
        self._offer_w = flexibility.device_w[:, devices]
        self._range_w = np.array([maximum_w - self._baseline_w, self._baseline_w - minimum_w])
        self._is_limited = self._offer_w < _LIMITED_FRACTION * self._range_w

    def integrate_powers(self, setpoints_w: Int32Array, elapsed_s: float) -> None:
        """Advance each battery, and its undispatched twin, which has `deficits_wh` more energy."""
        change_w = setpoints_w[self._devices].clip(-self._offer_w[DOWN], self._offer_w[UP])
        twin_change_w = self._compute_preferred_w(self.deficits_wh) - self._compute_preferred_w(0.0)
        power_w = (self._baseline_w + np.array([change_w, twin_change_w])) * self._is_offering
        drain_w = np.maximum(power_w / BATTERY_EFFICIENCY, power_w * BATTERY_EFFICIENCY)
        drain_wh, twin_drain_wh = drain_w * min(elapsed_s / 3600, TAPER_H)
        self._stored_wh -= drain_wh
        self.deficits_wh += drain_wh - twin_drain_wh

    def compute_profile_values(self) -> tuple[float, float]:
        """Return the columns `GRID_BATTERY` and `ADMITTED_FRACTION`."""
        is_counted = self._is_offering & (self.solar_rating_w == 0)
        range_w = max(self._range_w[UP].sum(where=self._is_offering), 1)
        grid_battery_w = self._unlimited_w @ is_counted / max(is_counted.sum(), 1)
        return grid_battery_w, self._offer_w[UP].sum() / range_w

    def forecast_offers(
        self, direction: int, forecast: Float64Array, solar_change_w: Float64Array
    ) -> list[Float64Array]:
        """Return the batteries' arrays of an `OfferForecast`.

        `forecast` has the columns of `DailyProfile`. Both arguments have a row per lead.
        """
        changes_w = forecast - forecast[0]
        sign, load_change_w = 1 if direction == UP else -1, changes_w[:, LOAD, None]
        preferred_w = self._unlimited_w + np.where(
            self.solar_rating_w > 0,
            self._is_balancing * (load_change_w - solar_change_w),
            changes_w[:, GRID_BATTERY, None],
        )
        preferred_w = (preferred_w + self._envelope_shift_w).clip(-self._rating_w, self._rating_w)
        # An import limit does not count the load.
        freed_w = load_change_w - solar_change_w if direction == UP else solar_change_w
        envelope_w = sign * self._baseline_w + self._offer_w[direction] + freed_w
        limit_w = np.where(self._is_limited[direction], envelope_w, np.inf)
        is_admitted = self._offer_w.any(axis=0) & self._is_offering
        if direction == UP:
            # Congestion excludes whole homes, so the forecast removes a share of the batteries.
            fractions = 1 + changes_w[:, ADMITTED_FRACTION, None] / max(
                forecast[0, ADMITTED_FRACTION], 0.1
            )
            is_admitted = is_admitted & (self._ranks < fractions)
        limit_w = np.where(is_admitted, limit_w, -np.inf).clip(sign * preferred_w, self._rating_w)
        energies_wh = [self._stored_wh * BATTERY_EFFICIENCY, self._storable_wh / BATTERY_EFFICIENCY]
        return [sign * preferred_w, limit_w, *energies_wh[::sign]]

    def _record_energies(self, charge_limit_w: Int32Array) -> None:
        """A battery that has never sent its energy takes its cell's state of charge."""
        telemetry, cells = self._telemetry, self._cells
        portions = self._capacity_wh / self._cell_capacity_wh[cells].clip(1)
        mean_wh = portions * telemetry.stored_wh[cells]
        reading_wh = telemetry.battery_energy_wh[self._devices]
        is_read = (reading_wh != UNKNOWN) & self._is_offering
        self._has_reading |= is_read
        np.copyto(self._stored_wh, mean_wh, where=~self._has_reading)
        np.copyto(self._stored_wh, reading_wh, where=is_read)
        # Telemetry has no battery's own reserve, but a tapered charge limit shows its vacancy.
        vacancy_wh = mean_wh + portions * telemetry.storable_wh[cells] - self._stored_wh
        is_tapered = charge_limit_w < _LIMITED_FRACTION * self._rating_w
        shown_wh = charge_limit_w * TAPER_H
        estimated_wh = (vacancy_wh - shown_wh).clip(0) * ~is_tapered
        # That discards only the estimates that are too low, so the cells' total bounds the others.
        total_wh = telemetry.storable_wh.sum() / (self.cell_scales.sum() or 1)
        spare_wh = max(total_wh - shown_wh @ self._is_offering, 0)
        factor = min(spare_wh / max(estimated_wh @ self._is_offering, 1), 1)
        self._storable_wh = shown_wh + factor * estimated_wh

    def _compute_preferred_w(self, added_wh: Float64Array | float) -> Float64Array:
        energies_wh = [
            (self._stored_wh + added_wh) * BATTERY_EFFICIENCY,
            self._storable_wh - added_wh,
        ]
        up_w, down_w = np.minimum(np.array(energies_wh) / TAPER_H, self._rating_w)
        preferred_w: Float64Array = self._unlimited_w.clip(-down_w, up_w)
        return preferred_w
