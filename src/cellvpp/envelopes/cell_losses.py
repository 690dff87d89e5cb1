"""Bounds on a cell's LV losses, which its feeder must carry on top of its load and budget."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Float64Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.bounds import compute_bounds, create_bounds, load_limits
from cellvpp.envelopes.network import (
    ACTIVE_LOSS,
    EXPORT_ANGLE,
    REACTIVE_LOSS,
    TRANSFORMER_REACTANCE,
    Network,
)
from cellvpp.grid.model import FIXED_LOAD_W


@kernel
def bound_cell_losses(
    network: Network, zero_limits_w: Int32Array, headroom: Float64Array
) -> tuple[Float32Array, Float32Array]:
    """Return each cell's W and var of loss at its load bound, and its `Network.cell_losses`.

    One more watt adds at most 2 * sum(Z * P) / V_min^2 of loss along its path. However the budget
    is spread, the cell keeps 2 * sum(R * P) within `headroom`, of shape (2, cells), and sum(X * P)
    is at most that times the highest ratio of cumulative X to cumulative R.
    """
    cell_count = len(network.bus_start) - 1
    phase_count = len(network.phases)
    base_losses = np.zeros((cell_count, 2), np.float32)
    factors = np.zeros((cell_count, 4), np.float32)
    bounds = create_bounds(network)
    path_impedance = np.zeros((network.max_bus_count, 2), np.float32)
    for cell in range(cell_count):
        root = network.bus_start[cell]
        load_limits(network, cell, zero_limits_w, bounds.power_w)
        compute_bounds(network, cell, bounds)
        load_w = 0.0
        for phase in range(phase_count):
            base_losses[cell, ACTIVE_LOSS] += bounds.losses[-1, phase, ACTIVE_LOSS]
            base_losses[cell, REACTIVE_LOSS] += bounds.losses[-1, phase, REACTIVE_LOSS]
            load_w += network.uncontrolled_flow[root, phase, FIXED_LOAD_W]
        path_impedance[0, 0] = network.resistance_pu[root, 0, -1] + 1e-20
        line_ratio = 0.0
        for bus in range(1, network.bus_start[cell + 1] - root):
            parent = network.parent[root + bus]
            resistance = path_impedance[parent, 0] + network.resistance_pu[root + bus, 0, -1]
            reactance = path_impedance[parent, 1] + network.reactance_pu[root + bus, 0, -1]
            path_impedance[bus, 0], path_impedance[bus, 1] = resistance, reactance
            line_ratio = max(line_ratio, reactance / resistance)
        active_loss = max(headroom[IMPORT, cell], 0.0) / network.min_squared_pu
        gain = (1.0 + active_loss) * (1.0 + active_loss)
        transformer = gain * network.reactance_pu[root, 0, -1] / network.min_squared_pu
        factors[cell, ACTIVE_LOSS] = active_loss
        factors[cell, REACTIVE_LOSS] = line_ratio * active_loss + 2.0 * transformer * load_w
        factors[cell, EXPORT_ANGLE] = line_ratio * max(headroom[EXPORT, cell], 0.0) / 2.0
        factors[cell, TRANSFORMER_REACTANCE] = transformer
    return base_losses, factors
