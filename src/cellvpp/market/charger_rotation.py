"""An EV charger draws nothing below 6 A, so chargers that would get less pool their power."""

from typing import Final

import numpy as np

from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import EV_CHARGER, KIND_COUNT, Int32Array

MINIMUM_CHARGING_W: Final = 6 * 230
ROTATION_PERIOD_S: Final = 300.0


def rotate_setpoints(
    table: DeviceTable, setpoints_w: Int32Array, baseline_w: Int32Array, now_s: float
) -> Int32Array:
    """Return setpoints that leave no charger between 0 and 6 A. Shapes are (devices,)."""
    is_charger_band = np.arange(len(table.band_start) - 1) % KIND_COUNT == EV_CHARGER
    demand_w = -baseline_w * np.repeat(is_charger_band, np.diff(table.band_start))
    power_w = -(baseline_w + setpoints_w)
    return -baseline_w - pool_charging_power(
        power_w, np.zeros_like(power_w), demand_w, table.band_start, now_s
    )


def pool_charging_power(
    power_w: Int32Array,
    floor_w: Int32Array,
    demand_w: Int32Array,
    group_start: Int32Array,
    now_s: float,
) -> Int32Array:
    """Raise as many chargers to 6 A as each group's pool allows, and lower the rest to `floor_w`.

    No group's sum grows. The order is drawn once per `ROTATION_PERIOD_S`, so between draws a
    change of the pool switches only the chargers at its margin.
    """
    is_below_minimum = (power_w > floor_w) & (power_w < MINIMUM_CHARGING_W)
    chargers = np.flatnonzero(is_below_minimum & (demand_w >= MINIMUM_CHARGING_W))
    if not len(chargers):
        return power_w
    priorities = np.random.default_rng(abs(int(now_s // ROTATION_PERIOD_S))).random(len(power_w))
    groups = np.searchsorted(group_start, chargers, side="right") - 1
    chargers = chargers[np.lexsort((priorities[chargers], groups))]
    pool_w = np.bincount(groups, power_w[chargers] - floor_w[chargers])
    cost_w = MINIMUM_CHARGING_W - floor_w[chargers]
    cumulative_w = np.cumsum(cost_w)
    cumulative_w -= (cumulative_w - cost_w)[np.searchsorted(groups, groups)]
    is_charging = cumulative_w <= pool_w[groups]
    surplus_w = pool_w - np.bincount(groups, cost_w * is_charging)
    level_w = MINIMUM_CHARGING_W + surplus_w // np.bincount(groups, is_charging).clip(1)
    result_w = power_w.copy()
    result_w[chargers] = np.where(
        is_charging, np.minimum(level_w[groups], demand_w[chargers]), floor_w[chargers]
    )
    return result_w
