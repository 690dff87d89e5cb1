"""Bounds on the AC voltages and flows of one tree, over a whole box of powers.

Two sweeps apply sign-split LinDistFlow and add margins for what it omits. Every bound is a
non-decreasing function of every limit, and none depends on the source voltage. The margins assume
that no voltage is under the lower limit, so the bounds are valid whenever they confirm that.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float64Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.compiler import inner_kernel
from cellvpp.envelopes.network import (
    ACTIVE_LOSS,
    EXPORT_ANGLE,
    PHASE_SHARE,
    REACTIVE_LOSS,
    TRANSFORMER_REACTANCE,
    Network,
    get_phase_set,
    split_by_sign,
)
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
)

# Columns of `Bounds.usage`. Add the direction: the rise of squared voltage belongs to EXPORT and
# its drop to IMPORT.
DEVIATION: Final = 0
SQUARED_FLOW: Final = 2
USAGE_COUNT: Final = 4


class Bounds(NamedTuple):
    """Scratch arrays for one tree, indexed by bus from the tree's first."""

    power_w: Float64Array  # (buses, K, 2) limits at each bus, and after the sweeps below it
    losses: Float64Array  # (buses, P, 3) ACTIVE_LOSS, REACTIVE_LOSS and EXPORT_ANGLE below each bus
    usage: Float64Array  # (buses, P, USAGE_COUNT)


@kernel
def create_bounds(network: Network) -> Bounds:
    """Allocate for the largest tree. The extra last row, index -1, stands for the source."""
    row_count = network.max_bus_count + 1
    _, phase_count, set_count = network.resistance_pu.shape
    return Bounds(
        np.zeros((row_count, set_count, 2)),
        np.zeros((row_count, phase_count, 3)),
        np.zeros((row_count, phase_count, USAGE_COUNT)),
    )


@inner_kernel
def load_limits(network: Network, tree: int, limits_w: Int32Array, power_w: Float64Array) -> None:
    """Sum the first two rows of `limits_w`, one column per connection, into `power_w` by bus."""
    phase_count = len(network.phases)
    for bus in range(network.bus_start[tree + 1] - network.bus_start[tree]):
        for phase_set in range((1 << phase_count) - 1):
            power_w[bus, phase_set, EXPORT] = power_w[bus, phase_set, IMPORT] = 0.0
    for connection in range(network.connection_start[tree], network.connection_start[tree + 1]):
        bus = network.connection_bus[connection]
        phase_set = get_phase_set(network.connection_phases[connection], phase_count)
        power_w[bus, phase_set, EXPORT] += limits_w[EXPORT, connection]
        power_w[bus, phase_set, IMPORT] += limits_w[IMPORT, connection]


@inner_kernel
def compute_bounds(network: Network, tree: int, bounds: Bounds) -> None:
    """Compute `bounds.usage` from the limits at each bus in `bounds.power_w`."""
    phase_count = len(network.phases)
    root = network.bus_start[tree]
    bus_count = network.bus_start[tree + 1] - root
    power_w, losses, usage = bounds
    for bus in range(-1, bus_count):
        for phase in range(phase_count):
            for column in range(3):
                losses[bus, phase, column] = 0.0
    if len(network.cell_losses):
        _add_cell_losses(network, root, bus_count, bounds)
    for bus in range(bus_count - 1, -1, -1):
        for phase in range(phase_count):
            _bound_branch(network, root + bus, bus, phase, bounds)
        if bus:
            parent = network.parent[root + bus]
            for phase_set in range((1 << phase_count) - 1):
                power_w[parent, phase_set, EXPORT] += power_w[bus, phase_set, EXPORT]
                power_w[parent, phase_set, IMPORT] += power_w[bus, phase_set, IMPORT]
    for bus in range(1, bus_count):
        parent = network.parent[root + bus]
        for phase in range(phase_count):
            usage[bus, phase, DEVIATION + EXPORT] += usage[parent, phase, DEVIATION + EXPORT]
            usage[bus, phase, DEVIATION + IMPORT] += usage[parent, phase, DEVIATION + IMPORT]


@inner_kernel
def _add_cell_losses(network: Network, root: int, bus_count: int, bounds: Bounds) -> None:
    """Start each MV bus with the LV losses that its cells' budgets can cause."""
    for bus in range(bus_count):
        factors = network.cell_losses[root + bus]
        for phase in range(len(network.phases)):
            bounds.losses[bus, phase, EXPORT_ANGLE] = factors[EXPORT_ANGLE]
            for phase_set in range(bounds.power_w.shape[1]):
                export_w = bounds.power_w[bus, phase_set, EXPORT]
                import_w = bounds.power_w[bus, phase_set, IMPORT]
                phase_w = PHASE_SHARE[phase_set, phase] * import_w
                reactive_ratio = factors[REACTIVE_LOSS] + factors[TRANSFORMER_REACTANCE] * import_w
                bounds.losses[bus, phase, ACTIVE_LOSS] += factors[ACTIVE_LOSS] * phase_w
                bounds.losses[bus, phase, REACTIVE_LOSS] += reactive_ratio * phase_w
                bounds.losses[bus, phase, EXPORT_ANGLE] += factors[TRANSFORMER_REACTANCE] * export_w


@inner_kernel
def _bound_branch(network: Network, branch: int, bus: int, phase: int, bounds: Bounds) -> None:
    """Bound one branch by DistFlow, and pass its losses to its parent.

    With S = P + jQ drawn at the lower end, the squared voltage falls by 2 (R P + X Q) + |Z I|^2,
    and the branch consumes Z |I|^2, where |I| <= |S| / V_min.
    """
    power_w, losses, usage = bounds
    all_phases = (1 << len(network.phases)) - 2
    flow = network.uncontrolled_flow
    export_w = 1.0 * flow[branch, phase, FIXED_GENERATION_W]
    import_w = 1.0 * flow[branch, phase, FIXED_LOAD_W]
    rise = 1.0 * network.uncontrolled_deviation[branch, phase, EXPORT]
    drop = 1.0 * network.uncontrolled_deviation[branch, phase, IMPORT]
    for phase_set in range(all_phases + 1):
        set_export_w, set_import_w = power_w[bus, phase_set, 0], power_w[bus, phase_set, 1]
        sensitivity = 2.0 * network.resistance_pu[branch, phase, phase_set]
        set_rise, set_drop = split_by_sign(sensitivity, set_export_w, set_import_w)
        rise += set_rise
        drop += set_drop
        export_w += PHASE_SHARE[phase_set, phase] * set_export_w
        import_w += PHASE_SHARE[phase_set, phase] * set_import_w

    resistance = abs(1.0 * network.resistance_pu[branch, phase, all_phases]) * len(network.phases)
    reactance = abs(1.0 * network.reactance_pu[branch, phase, all_phases]) * len(network.phases)
    loss_w, loss_var = losses[bus, phase, ACTIVE_LOSS], losses[bus, phase, REACTIVE_LOSS]
    angle = losses[bus, phase, EXPORT_ANGLE]
    load_var = flow[branch, phase, FIXED_LOAD_VAR]
    generation_var = 1.0 * flow[branch, phase, FIXED_GENERATION_VAR]
    import_var = max(load_var + loss_var, generation_var)
    export_var = max(load_var + angle * export_w, generation_var)
    squared_import = (import_w + loss_w) * (import_w + loss_w) + import_var * import_var
    inverse_min = 1.0 / network.min_squared_pu
    squared_current = squared_import * inverse_min
    drop += 2.0 * (resistance * loss_w + reactance * loss_var)
    drop += (resistance * resistance + reactance * reactance) * squared_current
    # Export lowers the voltage only where its reactive loss outweighs its rise: X * angle > R.
    own_angle = reactance * export_w * inverse_min
    drop += max(reactance * (2.0 * angle + own_angle) - 2.0 * resistance, 0.0) * export_w

    usage[bus, phase, DEVIATION + EXPORT] = rise
    usage[bus, phase, DEVIATION + IMPORT] = drop
    usage[bus, phase, SQUARED_FLOW + EXPORT] = export_w * export_w + export_var * export_var
    usage[bus, phase, SQUARED_FLOW + IMPORT] = squared_import
    parent = network.parent[branch]
    losses[parent, phase, ACTIVE_LOSS] += loss_w + resistance * squared_current
    losses[parent, phase, REACTIVE_LOSS] += loss_var + reactance * squared_current
    parent_angle = losses[parent, phase, EXPORT_ANGLE]
    losses[parent, phase, EXPORT_ANGLE] = max(parent_angle, angle + own_angle)


@inner_kernel
def compute_required_headroom(network: Network, tree: int, bounds: Bounds) -> tuple[float, float]:
    """Return how far the squared no-load voltage must be from the upper and the lower limit.

    A rating limits current, so a branch that imports near its rating needs more than V_min. The
    result is infinite in a direction in which a flow exceeds its rating at any voltage.
    """
    root = network.bus_start[tree]
    squared_export_pu = network.export_voltage_pu[tree] * network.export_voltage_pu[tree]
    rise = drop = 0.0
    for bus in range(network.bus_start[tree + 1] - root):
        squared_rating = 1.0 * network.rating_va[root + bus] * network.rating_va[root + bus]
        for phase in range(len(network.phases)):
            bus_drop = bounds.usage[bus, phase, DEVIATION + IMPORT]
            squared_import = bounds.usage[bus, phase, SQUARED_FLOW + IMPORT]
            if squared_import > squared_rating:
                bus_drop = math.inf
            elif squared_import > squared_rating * network.min_squared_pu:
                bus_drop += squared_import / squared_rating - network.min_squared_pu
            if bounds.usage[bus, phase, SQUARED_FLOW + EXPORT] > squared_rating * squared_export_pu:
                rise = math.inf
            rise = max(rise, bounds.usage[bus, phase, DEVIATION + EXPORT])
            drop = max(drop, bus_drop)
    return rise, drop
