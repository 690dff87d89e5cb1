"""The bounds of one tree as voltages and loadings, for reports, error messages and references."""

from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.safety.bounds import compute_bounds, get_loading_va, load_tree
from cellvpp.envelopes.safety.network import Network, get_branches
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float64Array, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel


class Extremes(NamedTuple):
    """The worst cases over a box. The first axis is the direction."""

    voltage_pu: Float64Array  # (2, buses, P) the highest and the lowest
    loading: Float64Array  # (2, buses, P) fractions of the rating
    deviation: Float64Array  # (2, buses, P) of squared voltage
    headroom: Float64Array  # (2,) the deviation at which a voltage reaches its limit


def compute_extremes(
    network: Network, index: int, limits_w: Int32Array, no_load_pu: Float64Array
) -> Extremes:
    """Bound tree `index`, whose no-load voltage has the maximum and minimum `no_load_pu`."""
    branches = get_branches(network, index)
    loading_va = np.empty((2, *branches["flow"].shape[:2]))
    headroom = ([network.max_squared_pu, network.min_squared_pu] - no_load_pu**2) * [1, -1]
    _evaluate_tree(network, int(index), limits_w, float(headroom[IMPORT]), loading_va)
    deviation = network.buses["deviation"][: len(branches)].transpose(2, 0, 1).copy()
    highest = no_load_pu[EXPORT] ** 2 + deviation[EXPORT]
    lowest = np.maximum(no_load_pu[IMPORT] ** 2 - deviation[IMPORT], 0.0)
    loading = loading_va / branches["rating_va"][:, None]
    return Extremes(np.sqrt([highest, lowest]), loading, deviation, headroom)


@borrowing_kernel
def _evaluate_tree(
    network: Network, index: int, limits_w: Int32Array, headroom: float, loading_va: Float64Array
) -> None:
    tree = load_tree(network, index, limits_w)
    compute_bounds(tree)
    for direction, bus, phase in np.ndindex(loading_va.shape):
        value_va = get_loading_va(tree, bus, phase, direction, headroom)
        loading_va[direction, bus, phase] = value_va
