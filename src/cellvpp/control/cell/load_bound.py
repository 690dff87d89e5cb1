"""Compares measured load with the planning bound, wherever the voltage model relies on it."""

import math

import numpy as np

from cellvpp.arrays import BoolArray, Int16Array, UInt8Array
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.control.gateway_protocol import OFFLINE
from cellvpp.envelopes.network import Network
from cellvpp.vectorisation import get_span


@inline_kernel
def _exceeds_bound(load_w: float, home_count: float, bound_kw: tuple[float, float]) -> bool:
    return load_w > 1000 * (bound_kw[0] * home_count + bound_kw[1] * math.sqrt(home_count))


@kernel
def find_excess_load(
    network: Network,
    cell_range: tuple[int, int],
    status: UInt8Array,
    load_w: Int16Array,
    bound_kw: tuple[float, float],
) -> BoolArray:
    """Mark the cells where the online homes below a branch, or those on one phase, are over.

    `bound_kw` is (`load_kw`, `load_diversity_kw`) of `Planning`.
    """
    set_count = network.branches[0].resistance_pu.shape[1]
    is_over = np.zeros(cell_range[1] - cell_range[0], np.bool_)
    for index, cell in enumerate(range(*cell_range)):
        branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
        below_w = np.zeros((len(branches) + 1, set_count), np.int32)
        below_count = np.zeros_like(below_w)
        for home in get_span(network.connection_start, cell):
            slot = np.uint32(network.connection_bus[home]), network.connection_set[home]
            below_w[slot] += load_w[home] * (status[home] != OFFLINE)
            below_count[slot] += 1
        for bus in range(len(branches) - 1, -1, -1):
            total_w = total_count = 0
            for phase_set in range(set_count):
                set_w, home_count = below_w[bus, phase_set], below_count[bus, phase_set]
                below_w[branches[bus].parent, phase_set] += set_w
                below_count[branches[bus].parent, phase_set] += home_count
                total_w, total_count = total_w + set_w, total_count + home_count
                is_over[index] |= _exceeds_bound(set_w, home_count, bound_kw)
            is_over[index] |= _exceeds_bound(total_w, total_count, bound_kw)
    return is_over
