"""An EV charger draws nothing below 6 A, so chargers that would get less pool their power."""

from typing import Final

import numpy as np

from cellvpp.market.devices import DeviceTable
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN, sum_spans
from cellvpp.numerics.arrays import EV_CHARGER, KIND_COUNT, Float64Array, Int32Array, Int64Array

MINIMUM_CHARGING_W: Final = 6 * 230
ROTATION_PERIOD_S: Final = 300.0


def rotate_setpoints(
    table: DeviceTable, setpoints_w: Int32Array, flexibility: Flexibility, now_s: float
) -> Int32Array:
    """Return setpoints that leave no charger between 0 and 6 A. Shapes are (devices,).

    Additional charging goes to as few chargers as possible, each at its full offer.
    """
    is_charger_band = np.arange(len(table.band_start) - 1) % KIND_COUNT == EV_CHARGER
    is_charger = np.repeat(is_charger_band, np.diff(table.band_start))
    baseline_w = flexibility.device_baseline_w
    demand_w, power_w = -baseline_w * is_charger, -(baseline_w + setpoints_w)
    chargers = np.flatnonzero(is_charger & (setpoints_w < 0))
    chargers = chargers[_compute_priorities(chargers, now_s).argsort()]
    totals_w = flexibility.device_w[DOWN, chargers].cumsum().clip(max=-setpoints_w[chargers].sum())
    power_w[chargers] = demand_w[chargers] + np.diff(totals_w, prepend=0)
    return -baseline_w - pool_charging_power(
        power_w, np.zeros_like(power_w), demand_w, table.band_start, now_s
    )


def locate_charging(table: DeviceTable, band_w: Int32Array, setpoints_w: Int32Array) -> Int32Array:
    """Return `band_w` (cells, kinds) with its additional charging where `setpoints_w` have it."""
    if not (total_w := band_w[:, EV_CHARGER].clip(max=0).sum()):
        return band_w
    sums_w = sum_spans(setpoints_w.clip(max=0), table.band_start)[EV_CHARGER::KIND_COUNT].cumsum()
    located_w = band_w.copy()
    if sums_w[-1]:
        charging_w = np.diff(np.rint(total_w * (sums_w / sums_w[-1])), prepend=0)
        located_w[:, EV_CHARGER] = band_w[:, EV_CHARGER].clip(min=0) + charging_w
    return located_w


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
    groups = np.searchsorted(group_start, chargers, side="right") - 1
    chargers = chargers[np.lexsort((_compute_priorities(chargers, now_s), groups))]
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


def _compute_priorities(chargers: Int64Array, now_s: float) -> Float64Array:
    generator = np.random.default_rng(abs(int(now_s // ROTATION_PERIOD_S)))
    return np.asarray(generator.random(chargers.max(initial=0) + 1)[chargers])
