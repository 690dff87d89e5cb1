"""A sample of a shard's batteries, and the offers that they will make in the next hours.

A battery that balances its home's load and solar is assumed to keep doing so. Those without solar
follow their daily profile, and any other keeps its preferred power until it is empty or full.
"""

from typing import Final

import numpy as np

from cellvpp.control.cell.endurance.daily_profile import ADMITTED_FRACTION, GRID_BATTERY, LOAD
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.cell.undispatched.estimator import ReboundEstimator
from cellvpp.market.endurance import BATTERY_EFFICIENCY
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import UP, sum_spans
from cellvpp.model.register import Register
from cellvpp.numerics.arrays import (
    KIND_COUNT,
    SOLAR,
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

    def __init__(
        self, telemetry: TelemetryStore, register: Register, rebounds: ReboundEstimator
    ) -> None:
        table, self._telemetry = telemetry.table, telemetry
        bands = np.repeat(np.arange(len(table.band_start) - 1), np.diff(table.band_start))
        solar, batteries = np.flatnonzero(bands % KIND_COUNT == SOLAR), rebounds.batteries
        self._rebounds = rebounds
        self._sample = np.s_[:: len(batteries.device) // MAX_SAMPLE_COUNT + 1]
        self._devices, self._homes = batteries.device[self._sample], batteries.home[self._sample]
        solar_by_home = np.zeros(len(register.solar_w), np.int64)
        solar_by_home[table.home[solar]] = solar
        self._solar_devices = solar_by_home[self._homes]
        self.solar_rating_w = register.solar_w[self._homes].astype(np.float64)
        self._rating_w = register.battery_w[self._homes].astype(np.float64)
        # (cells,) from a sum over the sample to each cell's
        self.cell_scales = sum_spans(register.battery_wh, table.home_start) / max(
            register.battery_wh[self._homes].sum(), 1
        )
        self._ranks = np.arange(len(self._devices)) * _GOLDEN_RATIO % 1  # evenly spread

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
        wish_w = self._rebounds.states.wish_w[self._sample]
        self._unlimited_w = np.where(self._is_balancing, balancing_w, wish_w)
        self._baseline_w = flexibility.device_baseline_w[devices]
        self._envelope_shift_w = self._baseline_w - preferred_w
        self._offer_w = flexibility.device_w[:, devices]
        self._range_w = np.array([maximum_w - self._baseline_w, self._baseline_w - minimum_w])
        self._is_limited = self._offer_w < _LIMITED_FRACTION * self._range_w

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
        deficit_wh = sign * self._deficit_wh * BATTERY_EFFICIENCY**sign
        return [sign * preferred_w, limit_w, *energies_wh[::sign], deficit_wh]

    def _record_energies(self, charge_limit_w: Int32Array) -> None:
        telemetry, states = self._telemetry, self._rebounds.states
        self._stored_wh = np.nan_to_num(states.energy_wh[self._sample].astype(np.float64))
        self._deficit_wh = self._rebounds.compute_deficits_wh()[self._sample].astype(np.float64)
        vacancy_wh = np.nan_to_num(states.full_wh[self._sample] - self._stored_wh)
        is_tapered = charge_limit_w < _LIMITED_FRACTION * self._rating_w
        shown_wh = charge_limit_w * self._rebounds.taper_h
        estimated_wh = (vacancy_wh - shown_wh).clip(0) * ~is_tapered
        # The full energy of an untapered battery is an estimate, which the cells' total bounds.
        total_wh = telemetry.storable_wh.sum() / (self.cell_scales.sum() or 1)
        spare_wh = max(total_wh - shown_wh @ self._is_offering, 0)
        factor = min(spare_wh / max(estimated_wh @ self._is_offering, 1), 1)
        self._storable_wh = shown_wh + factor * estimated_wh
