"""Compares one set of readings with the records and with the envelopes."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.assumed_errors import (
    IMPEDANCE_ERROR,
    MAX_GAIN_ERROR,
    READING_ERROR_PU,
    READING_ERROR_W,
)
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, UNKNOWN, BoolArray, Float32Array, Int32Array

_MIN_READING_COUNT: Final = 3


class Observation(NamedTuple):
    """What one assessment found for some homes or cells."""

    is_anomalous: BoolArray
    evidence: Float32Array  # (figures, elements); the first figure's magnitude ranks them


def compare_with_envelopes(
    net_export_w: Int32Array, load_w: Int32Array, charges_w: Int32Array
) -> Observation:
    """The evidence is the excess, the limit and the power, all negative for import."""
    export_w = np.where(net_export_w == UNKNOWN, np.nan, net_export_w.astype(np.float32))
    device_w = np.where(load_w == UNKNOWN, np.nan, export_w + load_w.astype(np.float32))
    is_import = device_w < 0
    power_w = np.where(is_import, device_w, export_w)
    export_limit_w = np.maximum(charges_w[EXPORT], -load_w.clip(0))
    limit_w = np.where(is_import, -charges_w[IMPORT], export_limit_w).astype(np.float32)
    excess_w, tolerance_w = power_w - limit_w, MAX_GAIN_ERROR * abs(export_w) + READING_ERROR_W
    is_anomalous = np.where(is_import, -excess_w, excess_w) > tolerance_w
    return Observation(is_anomalous, np.stack([excess_w, limit_w, power_w]))


def compare_devices_with_envelopes(
    device_w: Float32Array, max_load_w: Int32Array, charges_w: Int32Array
) -> Observation:
    """Compare each home's total device power, or NaN, with what any load would allow.

    The evidence is that of `compare_with_envelopes`, but all of it refers to the devices.
    """
    max_generation_w = (charges_w[EXPORT] + max_load_w.astype(np.float32)).clip(0)
    limit_w = np.where(device_w < 0, -charges_w[IMPORT], max_generation_w).astype(np.float32)
    is_anomalous = (1 - MAX_GAIN_ERROR) * abs(device_w) > abs(limit_w) + READING_ERROR_W
    return Observation(is_anomalous, np.stack([device_w - limit_w, limit_w, device_w]))


def compare_with_records(
    trees: Trees, reading_pu: Float32Array, solved_pu: Float32Array, uncertainty_pu: Float32Array
) -> tuple[Observation, Float32Array]:
    """Return the observation, and the offset between each cell's readings and its solution.

    `reading_pu` is NaN where it is unknown. `uncertainty_pu` is how far power that has no reading
    may move each home's voltage. The evidence is the worst home's error, its position, its reading,
    and the cell's impedance ratio.
    """
    is_known, starts = ~np.isnan(reading_pu - solved_pu), trees.connection_start[:-1]
    counts = np.add.reduceat(is_known, starts, dtype=np.float32)

    def compute_mean(values: Float32Array) -> Float32Array:
        return np.asarray(np.add.reduceat(np.where(is_known, values, 0), starts) / counts.clip(1))

    def subtract_mean(values: Float32Array) -> Float32Array:
        return np.where(is_known, values - trees.expand_to_connections(compute_mean(values)), 0)

    error_pu, spread_pu = subtract_mean(reading_pu - solved_pu), subtract_mean(solved_pu)
    # A wrong phase, bus or service line shows at one home.
    tolerance_pu = 2 * READING_ERROR_PU + IMPEDANCE_ERROR * abs(spread_pu) + uncertainty_pu
    margin_pu = np.where(is_known, tolerance_pu - abs(error_pu), np.inf)
    least_pu = np.minimum.reduceat(margin_pu, starts)
    worst = np.flatnonzero(margin_pu == trees.expand_to_connections(least_pu))
    worst = worst[worst.searchsorted(starts)]
    # A wrong conductor scales the whole spread. Meter errors average out of that regression.
    deviation_pu = np.sqrt(compute_mean(np.square(spread_pu))).clip(1e-6)
    slope = compute_mean(error_pu * spread_pu) / deviation_pu**2
    noise_pu = 2 * READING_ERROR_PU / np.sqrt(counts.clip(1))
    noise_pu += np.sqrt(compute_mean(np.square(subtract_mean(uncertainty_pu))))
    is_scaled = abs(slope) > np.maximum(IMPEDANCE_ERROR, noise_pu / deviation_pu)
    observation = Observation(
        ((least_pu < 0) | is_scaled) & (counts >= _MIN_READING_COUNT),
        np.stack([error_pu[worst], worst, reading_pu[worst], 1 + slope], dtype=np.float32),
    )
    return observation, compute_mean(reading_pu - solved_pu)
