"""Bounds on a cell's LV losses, which its feeder must carry on top of its load and budget."""

import numpy as np

from cellvpp.envelopes.safety.bounds import compute_bounds, load_tree
from cellvpp.envelopes.safety.network import CELL_LOSSES, Network, RecordArray
from cellvpp.grid.model import FIXED_LOAD_W
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float64Array, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inner_kernel


def bound_cell_losses(network: Network, headroom: Float64Array) -> tuple[Float64Array, RecordArray]:
    """Return each cell's loss at its load bound, (2, cells) in W and var, and its `CELL_LOSSES`.

    One more watt adds at most 2 * sum(Z * P) / V_min^2 of loss along its path. However the budget
    is spread, the cell keeps 2 * sum(R * P) within `headroom`, of shape (2, cells). On the lines,
    sum(X * P) is at most that sum times the highest ratio of cumulative X to cumulative R.
    """
    cell_count = len(network.bus_start) - 1
    results = np.zeros((3, cell_count))
    zero_limits_w = np.zeros((2, len(network.connection_bus)), np.int32)
    _measure_cells(network, zero_limits_w, np.zeros((len(network.buses), 2)), results)
    base_losses, line_ratio = results[:2], results[2]
    transformers = network.branches[network.bus_start[:-1]]
    load_w = transformers["flow"][..., FIXED_LOAD_W].sum(axis=1)
    ratios = np.maximum(headroom, 0.0) / network.min_squared_pu
    transformer_pu = abs(transformers["reactance_pu"][..., -1]).max(axis=1) / network.min_squared_pu
    transformer_pu *= (1.0 + ratios[IMPORT]) ** 2  # it also carries the lines' losses
    factors = np.zeros(cell_count, CELL_LOSSES)
    factors["active_ratio"] = ratios[IMPORT]
    factors["reactive_ratio"] = line_ratio * ratios[IMPORT] + 2.0 * transformer_pu * load_w
    factors["export_angle"] = line_ratio * ratios[EXPORT] / 2.0
    factors["transformer_pu"] = transformer_pu
    factors["load_w"] = load_w
    return base_losses, factors


@borrowing_kernel
def _measure_cells(
    network: Network, limits_w: Int32Array, path_pu: Float64Array, results: Float64Array
) -> None:
    """Write each cell's active loss, reactive loss and highest X / R to the rows of `results`."""
    for cell in range(results.shape[1]):
        tree = load_tree(network, cell, limits_w)
        compute_bounds(tree)
        source = tree.buses[-1]
        for phase in range(len(source.loss_w)):
            results[0, cell] += source.loss_w[phase]
            results[1, cell] += source.loss_var[phase]
        results[2, cell] = _find_line_ratio(tree.branches, path_pu)


@inner_kernel
def _find_line_ratio(branches: RecordArray, path_pu: Float64Array) -> float:
    """Return the highest ratio of the lines' X to the total R on the path to any bus."""
    path_pu[0, 0], ratio = branches[0].resistance_pu[0, -1] + 1e-15, 0.0
    for index in range(1, len(branches)):
        branch = branches[index]
        path_pu[index, 0] = path_pu[branch.parent, 0] + branch.resistance_pu[0, -1]
        path_pu[index, 1] = path_pu[branch.parent, 1] + branch.reactance_pu[0, -1]
        ratio = max(ratio, path_pu[index, 1] / path_pu[index, 0])
    return ratio
