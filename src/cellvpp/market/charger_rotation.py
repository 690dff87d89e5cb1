"""An EV charger draws nothing below 6 A, so chargers that would get less pool their power."""

from functools import lru_cache
from typing import Final

import numpy as np

from cellvpp.market.devices import DeviceTable
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.offers import DOWN
from cellvpp.numerics.arrays import (
    EV_CHARGER,
    KIND_COUNT,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

MINIMUM_CHARGING_W: Final = 6 * 230
ROTATION_PERIOD_S: Final = 300.0


def rotate_setpoints(
    table: DeviceTable, setpoints_w: Int32Array, flexibility: Flexibility, now_s: float
) -> Int32Array:
    """Return setpoints that leave no charger between 0 and 6 A. Shapes are (devices,).

    Additional charging goes to as few chargers as possible, each at its full offer.
    """
    starts, stops = (table.band_start[EV_CHARGER + end :: KIND_COUNT] for end in (0, 1))
    cells = np.arange(len(starts)).repeat(counts := stops - starts)
    devices = np.arange(len(cells)) + (stops - counts.cumsum())[cells]
    priorities = _draw_priorities(abs(int(now_s // ROTATION_PERIOD_S)), len(setpoints_w))
    demand_w, change_w = -flexibility.device_baseline_w[devices], setpoints_w[devices]
    power_w, raised = demand_w - change_w, np.flatnonzero(change_w < 0)
    raised = raised[priorities[devices[raised]].argsort()]
    totals_w = flexibility.device_w[DOWN, devices[raised]].cumsum()
    totals_w = totals_w.clip(max=-change_w[raised].sum())
    power_w[raised] = demand_w[raised] + np.diff(totals_w, prepend=0)
    is_below_minimum = (power_w > 0) & (power_w < MINIMUM_CHARGING_W)
    if len(pooled := np.flatnonzero(is_below_minimum & (demand_w >= MINIMUM_CHARGING_W))):
        pooled = pooled[np.lexsort((priorities[devices[pooled]], cells[pooled]))]
        power_w[pooled] = _pool_charging_power(power_w[pooled], demand_w[pooled], cells[pooled])
    rotated_w = setpoints_w.copy()
    rotated_w[devices] = demand_w - power_w
    return rotated_w


@kernel
def locate_charging(
    table: DeviceTable, band_w: Int32Array, setpoints_w: Int32Array, cells: BoolArray
) -> Int32Array:
    """Return `band_w` (cells, kinds) with its additional charging where `setpoints_w` have it.

    Only the setpoints of the marked `cells` count.
    """
    sums_w, total_w, sum_w = np.empty(len(cells), np.int64), 0, 0
    for cell in range(len(cells)):
        total_w += min(band_w[cell, EV_CHARGER], 0)
        if cells[cell]:
            for device in get_span(table.band_start, cell * KIND_COUNT + EV_CHARGER):
                sum_w += min(setpoints_w[device], 0)
        sums_w[cell] = sum_w
    located_w, previous_w = band_w.copy(), 0.0
    if total_w and sum_w:
        for cell in range(len(cells)):
            rounded_w = np.rint(total_w * (sums_w[cell] / sum_w))  # so that no watt is lost
            located_w[cell, EV_CHARGER] = max(band_w[cell, EV_CHARGER], 0) + rounded_w - previous_w
            previous_w = rounded_w
    return located_w


def _pool_charging_power(
    power_w: Int32Array, demand_w: Int32Array, cells: Int64Array
) -> Float64Array:
    """Raise as many chargers to 6 A as each cell's pool allows, and lower the rest to 0.

    No cell's sum grows. The chargers are sorted by cell and priority, so between two draws of the
    priorities a change of the pool switches only the chargers at its margin.
    """
    pool_w, ranks = np.bincount(cells, power_w), np.arange(len(cells)) - cells.searchsorted(cells)
    is_charging = (ranks + 1) * MINIMUM_CHARGING_W <= pool_w[cells]
    level_w = pool_w // np.bincount(cells, is_charging).clip(1)
    return np.asarray(np.minimum(level_w[cells], demand_w) * is_charging)


@lru_cache(maxsize=4)  # for the shards of one node
def _draw_priorities(period_index: int, device_count: int) -> Float64Array:
    return np.random.default_rng(period_index).random(device_count)
