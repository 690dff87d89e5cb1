"""Compares one set of readings with the records and with the envelopes."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.anomalies.prediction import CellRange
from cellvpp.envelopes.assumed_errors import (
    IMPEDANCE_ERROR,
    MAX_GAIN_ERROR,
    READING_ERROR_PU,
    READING_ERROR_W,
)
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)

_MIN_READING_COUNT: Final = 3


class Observation(NamedTuple):
    """What one assessment found for some homes or cells."""

    is_anomalous: BoolArray
    evidence: Float64Array  # (figures, elements); the first figure's magnitude ranks them


def compare_with_envelopes(
    net_export_w: Int32Array, load_w: Int32Array, charges_w: Int32Array
) -> Observation:
    """The evidence is the excess, the limit and the power, all negative for import."""
    export_w = np.where(net_export_w == UNKNOWN, np.nan, net_export_w)
    device_w = np.where(load_w == UNKNOWN, np.nan, export_w + load_w)
    is_export = export_w > 0
    power_w = np.where(is_export, export_w, np.minimum(device_w, 0))
    limit_w = np.where(is_export, charges_w[EXPORT].clip(0), -charges_w[IMPORT])
    tolerance_w = MAX_GAIN_ERROR * abs(export_w) + READING_ERROR_W
    is_anomalous = abs(power_w) > abs(limit_w) + tolerance_w
    return Observation(is_anomalous, np.stack([power_w - limit_w, limit_w, power_w]))


def compare_with_records(
    cells: CellRange,
    voltage_mpu: Int32Array,
    solved_pu: Float64Array,
    uncertainty_pu: Float64Array,
) -> tuple[Observation, Float64Array]:
    """Return the observation, and the offset between each cell's readings and its solution.

    `uncertainty_pu` is how far power that has no reading may move each home's voltage. The evidence
    is the worst home's error, its position, its reading, and the cell's impedance ratio.
    """
    is_known = (voltage_mpu != UNKNOWN) & ~np.isnan(solved_pu)
    counts = cells.reduce(np.add, is_known.astype(np.int64))

    def compute_mean(values: Float64Array) -> Float64Array:
        return np.asarray(cells.reduce(np.add, np.where(is_known, values, 0)) / counts.clip(1))

    def subtract_mean(values: Float64Array) -> Float64Array:
        return np.where(is_known, values - cells.expand(compute_mean(values)), 0)

    reading_pu = voltage_mpu / 1000
    error_pu, spread_pu = subtract_mean(reading_pu - solved_pu), subtract_mean(solved_pu)
    # A wrong phase, bus or service line shows at one home.
    tolerance_pu = 2 * READING_ERROR_PU + IMPEDANCE_ERROR * abs(spread_pu) + uncertainty_pu
    margin_pu = np.where(is_known, tolerance_pu - abs(error_pu), np.inf)
    worst: Int64Array = cells.find_minimum(margin_pu)
    # A wrong conductor scales the whole spread. Meter errors average out of that regression.
    deviation_pu = np.sqrt(compute_mean(spread_pu**2)).clip(1e-6)
    slope = compute_mean(error_pu * spread_pu) / deviation_pu**2
    noise_pu = 2 * READING_ERROR_PU / np.sqrt(counts.clip(1))
    noise_pu += np.sqrt(compute_mean(subtract_mean(uncertainty_pu) ** 2))
    is_scaled = abs(slope) > np.maximum(IMPEDANCE_ERROR, noise_pu / deviation_pu)
    observation = Observation(
        ((margin_pu[worst] < 0) | is_scaled) & (counts >= _MIN_READING_COUNT),
        np.stack([error_pu[worst], cells.homes.start + worst, reading_pu[worst], 1 + slope]),
    )
    return observation, compute_mean(reading_pu - solved_pu)
