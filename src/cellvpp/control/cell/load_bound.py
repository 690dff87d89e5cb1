"""Compares measured load with the planning bound, wherever the voltage model relies on it."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.network import Network
from cellvpp.numerics.arrays import BoolArray, Int32Array, UInt8Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import OFFLINE

_MASK_COUNT: Final = 8  # of three phases; a constant lets LLVM use one vector for each bus
_COUNT_BITS: Final = 24  # the low bits of a packed sum, which count its homes


@kernel
def find_excess_load(
    network: Network,
    cell_range: tuple[int, int],
    status: UInt8Array,
    load_w: Int32Array,
    bound_kw: tuple[float, float, float],
) -> BoolArray:
    """Mark the cells where the online homes below a branch, on any set of phases, are over.

    `bound_kw` is (`load_kw`, `load_diversity_kw`, `load_appliance_kw`) of `Planning`.
    """
    load_bound_w, diversity_w, appliance_w = (
        1000 * bound_kw[0],
        1000 * bound_kw[1],
        1000 * bound_kw[2],
    )
    max_bus_count = 0
    for cell in range(*cell_range):
        max_bus_count = max(max_bus_count, network.bus_start[cell + 1] - network.bus_start[cell])
    # For each bus and mask of phases, the load and the number of the homes on only those phases.
    below = np.empty((max_bus_count + 1, _MASK_COUNT), np.int64)
    is_over = np.zeros(cell_range[1] - cell_range[0], np.bool_)
    for index, cell in enumerate(range(*cell_range)):
        # By Cauchy-Schwarz, any n homes exceed n * load_kw by at most sqrt(n * squared_excess).
        squared_excess, mean_w = 0, int(load_bound_w)
        for home in get_span(network.connection_start, cell):
            squared_excess += max(load_w[home] - mean_w, 0) ** 2
        if squared_excess <= diversity_w**2:
            continue
        branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
        below[: len(branches) + 1] = 0
        for home in get_span(network.connection_start, cell):
            row, phases = np.uint32(network.connection_bus[home]), network.connection_set[home] + 1
            packed = np.int64(load_w[home] * (status[home] != OFFLINE)) << _COUNT_BITS | 1
            for mask in range(_MASK_COUNT):
                below[row, mask] += packed * (phases & mask == phases)
        for bus in range(len(branches) - 1, -1, -1):
            parent, over_count = branches[bus].parent, 0
            for mask in range(_MASK_COUNT):
                home_count = below[bus, mask] & ((1 << _COUNT_BITS) - 1)
                excess_w = (
                    (below[bus, mask] >> _COUNT_BITS) - load_bound_w * home_count - appliance_w
                )
                over_count += (excess_w > 0) & (excess_w**2 > diversity_w**2 * home_count)
            for mask in range(_MASK_COUNT):
                below[parent, mask] += below[bus, mask]
            is_over[index] |= over_count > 0
    return is_over
