"""Unreachable homes share the weather and the EV charging of their reachable neighbours."""

from typing import Final

import numpy as np

from cellvpp.arrays import (
    BATTERY,
    EXPORT,
    KIND_COUNT,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.compiler import kernel
from cellvpp.control.estimation.chargers import ChargerModel, ChargerSteps
from cellvpp.control.estimation.neighbours import NeighbourMean as NeighbourMean
from cellvpp.market.devices import DeviceRanges, DeviceTable
from cellvpp.market.flexibility import HomeLimits
from cellvpp.vectorisation import get_span

# A digest has no limits. At 1, noise in the weather could only shrink an inherited lapse change.
_INHERITED_MARGIN: Final = 1.25


class LapseModel:
    """How weather and EV charging move the export that an unreachable home loses by a lapse."""

    def __init__(self, table: DeviceTable, solar_w: Int32Array) -> None:
        self._table, self._solar_w = table, solar_w
        self._solar_yield = NeighbourMean(len(table.home_start) - 1)
        # (homes,) preferred net export and leased export limit, both less the default limit.
        self._surplus_w, self.margin_w = np.zeros((2, len(solar_w)), np.int32)
        # (homes,) the lowest and the highest change that the battery can make.
        self._battery_low_w, self._battery_high_w = np.zeros((2, len(solar_w)), np.int32)
        self._chargers = ChargerModel(table)
        self._charger_steps: ChargerSteps | None = None
        self._charger_change_w = np.zeros(len(solar_w), np.int32)  # part of the lapse change

    def restore_homes(self, homes: Int64Array, lapse_change_w: Int32Array) -> None:
        self._surplus_w[homes] = np.maximum(-lapse_change_w, 0)
        self.margin_w[homes] = _INHERITED_MARGIN * self._surplus_w[homes]

    def record_telemetry(
        self, limits: HomeLimits, powers: DeviceRanges, surplus_w: Int32Array
    ) -> None:
        is_reachable = limits.is_offering
        _store_margins(limits, surplus_w, self._surplus_w, self.margin_w)
        _store_battery_ranges(
            self._table, powers, is_reachable, self._battery_low_w, self._battery_high_w
        )
        if steps := self._charger_steps:
            self._charger_change_w[steps.homes[is_reachable[steps.homes]]] = 0
        self._charger_steps = self._chargers.estimate_steps(limits, powers)
        self._solar_yield.update_values(
            *_sum_solar_power(self._table, powers.preferred_w, self._solar_w, is_reachable)
        )

    def apply_weather(
        self, homes: Int64Array, cells: Int64Array, default_limit_w: Int32Array
    ) -> Int32Array:
        """Move `homes` with the weather of their `cells`, and return their lapse changes' step."""
        solar_step_w = (
            (self._solar_w[homes] * self._solar_yield.change[cells]).round().astype(np.int32)
        )
        previous_w = self._compute_lapse_change_w(homes) + self._charger_change_w[homes]
        battery_step_w = self._compute_battery_step_w(homes, solar_step_w, default_limit_w)
        self._battery_low_w[homes] -= battery_step_w
        self._battery_high_w[homes] -= battery_step_w
        self._surplus_w[homes] += solar_step_w + battery_step_w
        if (steps := self._charger_steps) and len(steps.homes):
            self._charger_change_w[steps.homes] = self._estimate_chargers(steps, default_limit_w)
        return self._compute_lapse_change_w(homes) + self._charger_change_w[homes] - previous_w

    def _estimate_chargers(self, steps: ChargerSteps, default_limit_w: Int32Array) -> Float64Array:
        """Return the expected effect of `steps` on the lapse changes, through all four limits."""
        homes, step_w = steps.homes, steps.step_w.astype(np.int32)
        step_w += self._compute_battery_step_w(homes, step_w, default_limit_w)
        changes_w = []
        for added_w in (0, step_w):
            default_w, leased_w = (steps.import_bounds_w - self._surplus_w[homes] - added_w).clip(0)
            changes_w.append(self._compute_lapse_change_w(homes, added_w) + default_w - leased_w)
        return np.asarray(steps.probability * (changes_w[1] - changes_w[0]))

    def _compute_battery_step_w(
        self, homes: Int64Array, step_w: Int32Array, default_limit_w: Int32Array
    ) -> Int32Array:
        """A battery in self-consumption opposes `step_w` while that brings net export nearer 0."""
        net_export_w = self._surplus_w[homes] + default_limit_w[homes] + step_w
        opposing_w: Int32Array = -net_export_w.clip(np.minimum(step_w, 0), np.maximum(step_w, 0))
        return opposing_w.clip(self._battery_low_w[homes], self._battery_high_w[homes])

    def _compute_lapse_change_w(
        self, homes: Int64Array, added_w: Int32Array | int = 0
    ) -> Int32Array:
        surplus_w, margin_w = self._surplus_w[homes] + added_w, self.margin_w[homes]
        change_w: Int32Array = np.minimum(surplus_w, 0) - np.minimum(surplus_w, margin_w)
        return change_w


@kernel
def _store_margins(
    limits: HomeLimits, new_surplus_w: Int32Array, surplus_w: Int32Array, margin_w: Int32Array
) -> None:
    for home in range(len(surplus_w)):
        if limits.is_offering[home]:
            surplus_w[home] = new_surplus_w[home]
            margin_w[home] = limits.limits_w[EXPORT, home] - limits.default_limits_w[EXPORT, home]


@kernel
def _store_battery_ranges(
    table: DeviceTable,
    powers: DeviceRanges,
    is_reachable: BoolArray,
    low_w: Int32Array,
    high_w: Int32Array,
) -> None:
    for cell in range(len(table.home_start) - 1):
        for device in get_span(table.band_start, cell * KIND_COUNT + BATTERY):
            home, power_w = np.uint32(table.home[device]), powers.preferred_w[device]
            if is_reachable[home]:
                low_w[home] = min(powers.minimum_w[device] - power_w, 0)
                high_w[home] = max(powers.maximum_w[device] - power_w, 0)


@kernel
def _sum_solar_power(
    table: DeviceTable, preferred_w: Int32Array, rating_w: Int32Array, is_reachable: BoolArray
) -> Int64Array:
    """Return the reachable homes' available and rated solar power, of shape (2, cells)."""
    sums_w = np.empty((2, len(table.home_start) - 1), np.int64)
    for cell in range(sums_w.shape[1]):
        available_w = rated_w = 0
        for device in get_span(table.band_start, cell * KIND_COUNT + SOLAR):
            home = np.uint32(table.home[device])
            available_w += preferred_w[device] * is_reachable[home]
            rated_w += rating_w[home] * is_reachable[home]
        sums_w[:, cell] = available_w, rated_w
    return sums_w
