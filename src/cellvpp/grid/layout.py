"""The sizes and positions of a generated grid's feeders and cells."""

import math
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from cellvpp.grid.model import Layout, accumulate_starts
from cellvpp.grid.spec import MAX_CELLS_PER_FEEDER, MAX_HOMES_PER_CELL, GridSpec
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    KIND_COUNT,
    SOLAR,
    Float32Array,
    Float64Array,
    Int32Array,
)

FEEDER_PITCH_KM: Final = 3.0

# Lognormal sigma of a device kind's uptake between feeders, and again between their cells.
_UPTAKE_SKEW: Final = {SOLAR: 0.08, BATTERY: 0.3, EV_CHARGER: 0.7}


def generate_layout(spec: GridSpec) -> Layout:
    """Divide the spec's counts among feeders and cells, with exact totals."""
    counts = spec.resolve_counts()
    rng = np.random.default_rng(spec.seed)
    cell_counts = _draw_sizes(rng, spec, counts.cells, counts.feeders, MAX_CELLS_PER_FEEDER)
    home_counts = _draw_sizes(rng, spec, counts.homes, counts.cells, MAX_HOMES_PER_CELL)
    cell_feeder = np.repeat(np.arange(counts.feeders, dtype=np.int32), cell_counts)
    device_counts = np.empty((counts.cells, KIND_COUNT), np.int32)
    totals = {
        BATTERY: counts.batteries,
        EV_CHARGER: counts.ev_chargers,
        SOLAR: counts.solar_systems,
    }
    for kind, total in totals.items():
        uptake = rng.lognormal(0, _UPTAKE_SKEW[kind], counts.feeders)[cell_feeder]
        uptake *= rng.lognormal(0, _UPTAKE_SKEW[kind], counts.cells)
        device_counts[:, kind] = apportion_total(total, uptake * home_counts, home_counts)
    return Layout(
        cell_start=accumulate_starts(cell_counts),
        home_start=accumulate_starts(home_counts),
        device_counts=device_counts,
        position_km=draw_positions_km(rng, cell_feeder),
    )


def apportion_total(total: int, weights: Float64Array, maximum: ArrayLike) -> Int32Array:
    """Return integers of at most `maximum` that sum to `total`, in proportion to `weights`."""
    capacity = np.broadcast_to(np.asarray(maximum, np.float64), weights.shape)
    shares = weights * (total / weights.sum())
    while (shares > capacity).any():
        is_open = shares < capacity
        shares = np.minimum(shares, capacity)
        remainder = total - shares[~is_open].sum()
        shares[is_open] = weights[is_open] * remainder / weights[is_open].sum()
    parts: Int32Array = shares.astype(np.int32)
    by_fraction = np.argsort(parts - shares, kind="stable")
    parts[by_fraction[: total - parts.sum()]] += 1
    return parts


def draw_positions_km(rng: np.random.Generator, cell_feeder: Int32Array) -> Float32Array:
    """Scatter each feeder's cells over a square. Consecutive feeders get adjacent squares."""
    column_count = math.ceil(math.sqrt(cell_feeder[-1] + 1))
    row, column = np.divmod(cell_feeder, column_count)
    column = np.where(row % 2, column_count - 1 - column, column)
    corner = np.stack([column, row], axis=1)
    return np.asarray((corner + rng.random(corner.shape)) * FEEDER_PITCH_KM, np.float32)


def _draw_sizes(
    rng: np.random.Generator, spec: GridSpec, total: int, part_count: int, maximum: int
) -> Int32Array:
    """Return `part_count` lognormal sizes from 1 to `maximum` that sum to `total`."""
    weights = rng.lognormal(0, spec.size_skew, part_count)
    return 1 + apportion_total(total - part_count, weights, maximum - 1)
