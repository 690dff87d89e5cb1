"""Compares measured load with the planning bound, wherever the voltage model relies on it."""

import math

import numpy as np

from cellvpp.envelopes.safety.network import Network
from cellvpp.numerics.arrays import BoolArray, Int32Array, UInt8Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import OFFLINE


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
    set_count = network.branches[0].resistance_pu.shape[1]
    is_over = np.zeros(cell_range[1] - cell_range[0], np.bool_)
    for index, cell in enumerate(range(*cell_range)):
        # By Cauchy-Schwarz, any n homes exceed n * load_kw by at most sqrt(n * squared_excess).
        squared_excess, mean_w = 0, int(1000 * bound_kw[0])
        for home in get_span(network.connection_start, cell):
            squared_excess += max(load_w[home] - mean_w, 0) ** 2
        if squared_excess <= (1000 * bound_kw[1]) ** 2:
            continue
        branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
        below_w = np.zeros((len(branches) + 1, set_count), np.int64)
        below_count = np.zeros_like(below_w)
        for home in get_span(network.connection_start, cell):
            slot = np.uint32(network.connection_bus[home]), network.connection_set[home]
            below_w[slot] += load_w[home] * (status[home] != OFFLINE)
            below_count[slot] += 1
        for bus in range(len(branches) - 1, -1, -1):
            for phase_set in range(set_count):
                below_w[branches[bus].parent, phase_set] += below_w[bus, phase_set]
                below_count[branches[bus].parent, phase_set] += below_count[bus, phase_set]
                total_w = home_count = 0
                for subset in range(phase_set + 1):
                    is_subset = (subset + 1) & ~(phase_set + 1) == 0
                    total_w += below_w[bus, subset] * is_subset
                    home_count += below_count[bus, subset] * is_subset
                bound_w = 1000 * (bound_kw[0] * home_count + bound_kw[1] * math.sqrt(home_count))
                is_over[index] |= total_w > bound_w + 1000 * bound_kw[2]
    return is_over
