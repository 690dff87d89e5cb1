"""Sums of arrays whose last axis has the kinds. NumPy reduces so short an axis slowly."""

import numpy as np

from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, KIND_COUNT, SOLAR, BoolArray, Float64Array
from cellvpp.numerics.compiler import kernel


def sum_kinds(band_w: Float64Array) -> Float64Array:
    """Sum `band_w` (cells, kinds) by cell."""
    return np.asarray(band_w[:, BATTERY] + band_w[:, EV_CHARGER] + band_w[:, SOLAR])


@kernel
def sum_cells(steps_w: Float64Array, is_counted: BoolArray) -> Float64Array:
    """Sum `steps_w` (rows, cells, kinds) over the counted cells. The others may be NaN."""
    sums_w = np.empty((len(steps_w), KIND_COUNT))
    for command in range(len(steps_w)):
        step_w, battery_w, charger_w, solar_w = steps_w[command].ravel(), 0.0, 0.0, 0.0
        for cell in range(len(is_counted)):
            if is_counted[cell]:
                battery_w += step_w[KIND_COUNT * cell + BATTERY]
                charger_w += step_w[KIND_COUNT * cell + EV_CHARGER]
                solar_w += step_w[KIND_COUNT * cell + SOLAR]
        sums_w[command, BATTERY], sums_w[command, EV_CHARGER] = battery_w, charger_w
        sums_w[command, SOLAR] = solar_w
    return sums_w
