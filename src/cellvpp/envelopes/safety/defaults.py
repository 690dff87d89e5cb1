"""The check of defaults at the planning bounds: a cell's against a grant, and a feeder's grants."""

import math
from typing import NamedTuple

from cellvpp.envelopes.safety.bounds import (
    Tree,
    compute_bounds,
    compute_required_headroom,
    get_total_w,
    load_tree,
)
from cellvpp.envelopes.safety.grants import BAND, BAND_UNIT_PU
from cellvpp.envelopes.safety.network import UNLIMITED, Network
from cellvpp.numerics.arrays import IMPORT, BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel


class CellArrays(NamedTuple):
    network: Network
    squared_ratio: Float64Array  # (cells,) no-load LV voltage over terminal voltage, squared
    default_limits_w: Int32Array  # 0 in place of a negative default
    default_grants: Int32Array
    narrowest_bands: Int32Array  # (2, cells) what the feeder can grant with all at their defaults


class FeederArrays(NamedTuple):
    network: Network
    source_squares: Float64Array  # (2, feeders) -V_max^2 and V_min^2 of the buses at no load
    default_grants: Int32Array


class FeederLoading(NamedTuple):
    """What a set of budgets does to the feeders."""

    fits: BoolArray  # (feeders,)
    narrowest_bands: Int32Array  # (2, cells) with every cell at its full budget


@borrowing_kernel
def compute_least_grants(
    arrays: CellArrays, limits_w: Int32Array, cells: Int32Array, grants: Int64Array
) -> None:
    """Write the least grant under which each cell's limits are safe, shape (4, len(cells)).

    Where no voltage makes them safe, the band is one that no feeder grants.
    """
    network = arrays.network
    voltage_limits = (-network.max_squared_pu, network.min_squared_pu)
    for index in range(len(cells)):
        cell = cells[index] + 0  # widens to int64, so that callees compile once
        tree = load_tree(network, cell, limits_w)
        compute_bounds(tree)
        headroom = compute_required_headroom(tree)
        for direction in range(2):
            grants[direction, index] = get_total_w(tree, direction)
            square = (voltage_limits[direction] + headroom[direction]) / arrays.squared_ratio[cell]
            square = max(square, 0.0) if direction == IMPORT else square
            grants[BAND + direction, index] = -_round_band_down(-square)


@borrowing_kernel
def check_grants(
    arrays: FeederArrays, grants: Int32Array, feeders: Int32Array, loading: FeederLoading
) -> None:
    """Write the part of `loading` that belongs to `feeders`."""
    network, cell_start = arrays.network, arrays.network.connection_start
    voltage_limits = (-network.max_squared_pu, network.min_squared_pu)
    for index in range(len(feeders)):
        feeder = feeders[index] + 0
        tree = load_tree(network, feeder, grants)
        compute_bounds(tree)
        required, fits = compute_required_headroom(tree), True
        for direction in range(2):
            source = arrays.source_squares[direction, feeder]
            fits &= required[direction] <= source - voltage_limits[direction]
            for cell in range(cell_start[feeder], cell_start[feeder + 1]):
                band = _get_narrowest_band(tree, network.connection_bus[cell], direction, source)
                loading.narrowest_bands[direction, cell] = band
                fits &= grants[BAND + direction, cell] <= band
        loading.fits[feeder] = fits


@inner_kernel
def _get_narrowest_band(tree: Tree, bus: int, direction: int, source_square: float) -> int:
    deviation = -UNLIMITED  # it can be negative behind a regulator
    for phase in range(len(tree.buses[bus].deviation)):
        deviation = max(deviation, tree.buses[bus].deviation[phase, direction])
    if direction == IMPORT and deviation > source_square:
        return 0  # the bound admits a voltage collapse
    return _round_band_down(source_square - deviation)


@inner_kernel
def _round_band_down(signed_square: float) -> int:
    """Convert -V_max^2 or V_min^2 to a band row, rounding toward the wider band."""
    voltage_pu = math.copysign(math.sqrt(min(abs(signed_square), 4.0)), signed_square)
    return math.floor(voltage_pu / BAND_UNIT_PU)
