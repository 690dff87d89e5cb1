"""Bounds on the AC voltages and flows of one tree, over a whole box of powers.

Two sweeps apply sign-split LinDistFlow and add margins for what it omits. Every bound is a sum of
non-decreasing functions of the limits, and none depends on the source voltage. The loss margins
assume that no voltage is under the lower limit, so they are valid whenever the result confirms it.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.network import PHASE_SHARE, Network, Record, RecordArray
from cellvpp.envelopes.safety.zones import regulate_bus
from cellvpp.grid.model import (
    FIXED_GENERATION_VAR,
    FIXED_GENERATION_W,
    FIXED_LOAD_VAR,
    FIXED_LOAD_W,
)
from cellvpp.numerics.arrays import EXPORT, IMPORT, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel

_NO_REQUIREMENT: Final = -4.0  # a headroom of squared voltage that admits any band


class Tree(NamedTuple):
    """One tree's part of a `Network`."""

    branches: RecordArray
    buses: RecordArray  # one more than `branches`: the last is the source
    cell_losses: RecordArray
    zones: RecordArray
    rating_voltage_pu: float
    unbalance_margin: tuple[float, float]
    loss_factor: float
    min_squared_pu: float


@inner_kernel
def load_tree(network: Network, index: int, limits_w: Int32Array) -> Tree:
    """Select a tree, and sum the first two rows of `limits_w` into each bus's `power_w`."""
    start, stop = network.bus_start[index], network.bus_start[index + 1]
    buses = network.buses[: stop - start + 1]
    for bus in buses:
        for phase_set in range(len(bus.power_w)):
            bus.power_w[phase_set, EXPORT] = bus.power_w[phase_set, IMPORT] = 0.0
    first = np.uint32(network.connection_start[index])
    for connection in range(first, np.uint32(network.connection_start[index + 1])):
        power_w = buses[np.uint32(network.connection_bus[connection])].power_w
        power_w[network.connection_set[connection], EXPORT] += limits_w[EXPORT, connection]
        power_w[network.connection_set[connection], IMPORT] += limits_w[IMPORT, connection]
    return Tree(
        network.branches[start:stop],
        buses,
        network.cell_losses[start:stop],
        network.zones[start:stop],
        network.rating_voltage_pu[index],
        (network.unbalance_margin[index, EXPORT], network.unbalance_margin[index, IMPORT]),
        network.loss_factor,
        network.min_squared_pu,
    )


@inner_kernel
def compute_bounds(tree: Tree) -> None:
    """Compute each bus's `deviation` and `squared_flow` from the `power_w` at each bus."""
    branches, buses = tree.branches, tree.buses
    for bus in buses:
        for phase in range(len(bus.loss_w)):
            bus.loss_w[phase] = bus.loss_var[phase] = 0.0
            bus.export_loss_var[phase] = bus.export_angle[phase] = 0.0
    for index in range(len(tree.cell_losses)):
        _add_cell_losses(tree.cell_losses[index], buses[index])
    for index in range(len(branches) - 1, -1, -1):
        branch, bus = branches[index], buses[index]
        parent = buses[branch.parent]
        for phase in range(len(bus.deviation)):
            flows_w = _apply_linear_model(branch, bus, phase)
            _add_losses(branch, bus, parent, phase, flows_w, tree.loss_factor)
        for phase_set in range(len(bus.power_w)):
            parent.power_w[phase_set, EXPORT] += bus.power_w[phase_set, EXPORT]
            parent.power_w[phase_set, IMPORT] += bus.power_w[phase_set, IMPORT]
    for index in range(1, len(branches)):
        _add_upstream_deviations(buses[index], buses[branches[index].parent])
        if len(tree.zones) and tree.zones[index].is_regulated:
            regulate_bus(branches, buses, tree.zones, index)
    for index in range(len(branches) if len(buses[0].deviation) > 1 else 0):
        _apply_phase_coupling(buses[index], tree.unbalance_margin)


@inline_kernel
def _add_upstream_deviations(bus: Record, above: Record) -> None:
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            bus.deviation[phase, direction] += above.deviation[phase, direction]


@inline_kernel
def _add_cell_losses(cells: Record, bus: Record) -> None:
    export_w = import_w = 0.0
    for phase_set in range(len(bus.power_w)):
        export_w += bus.power_w[phase_set, EXPORT]
        import_w += bus.power_w[phase_set, IMPORT]
    reactive_ratio = cells.reactive_ratio + cells.transformer_pu * import_w
    excess = get_larger(export_w**2 - cells.is_single * (cells.load_w + import_w) ** 2, 0.0)
    export_ratio = cells.export_angle + cells.transformer_pu * excess / get_larger(export_w, 1.0)
    for phase in range(len(bus.loss_w)):
        bus.export_angle[phase] = cells.export_angle + cells.transformer_pu * export_w
        for phase_set in range(len(bus.power_w)):
            share = PHASE_SHARE[phase_set, phase]
            bus.loss_w[phase] += cells.active_ratio * share * bus.power_w[phase_set, IMPORT]
            bus.loss_var[phase] += reactive_ratio * share * bus.power_w[phase_set, IMPORT]
            bus.export_loss_var[phase] += export_ratio * share * bus.power_w[phase_set, EXPORT]


@inline_kernel
def _apply_linear_model(branch: Record, bus: Record, phase: int) -> tuple[float, float]:
    """Set the range of 2 (R P + X Q) on one branch, and return its largest export and import."""
    export_w = 1.0 * branch.flow[phase, FIXED_GENERATION_W]
    import_w = 1.0 * branch.flow[phase, FIXED_LOAD_W]
    rise = 1.0 * branch.deviation[phase, EXPORT]
    drop = 1.0 * branch.deviation[phase, IMPORT]
    for phase_set in range(len(bus.power_w)):
        set_export_w, set_import_w = bus.power_w[phase_set, EXPORT], bus.power_w[phase_set, IMPORT]
        sensitivity = 2.0 * branch.resistance_pu[phase, phase_set]
        rise += sensitivity * (set_export_w if sensitivity >= 0.0 else -set_import_w)
        drop += sensitivity * (set_import_w if sensitivity >= 0.0 else -set_export_w)
        export_w += PHASE_SHARE[phase_set, phase] * set_export_w
        import_w += PHASE_SHARE[phase_set, phase] * set_import_w
        if len(bus.deviation) > 1:
            aligned, opposed = branch.imbalance_pu[0], branch.imbalance_pu[1]
            rise += aligned * set_export_w + opposed * set_import_w
            drop += aligned * set_import_w + opposed * set_export_w
    bus.deviation[phase, EXPORT], bus.deviation[phase, IMPORT] = rise, drop
    return export_w, import_w


@inline_kernel
def _add_losses(
    branch: Record,
    bus: Record,
    parent: Record,
    phase: int,
    flows_w: tuple[float, float],
    loss_factor: float,
) -> None:
    """Complete one branch's bounds by DistFlow, and pass its losses to `parent`.

    With S = P + jQ drawn at the lower end, the squared voltage falls by 2 (R P + X Q) + |Z I|^2,
    and the branch consumes Z |I|^2, where |I| <= |S| / V_min and Z is the positive sequence.
    """
    export_w, import_w = flows_w
    resistance = abs(1.0 * branch.resistance_pu[phase, -1]) * len(bus.loss_w)
    reactance = abs(1.0 * branch.reactance_pu[phase, -1]) * len(bus.loss_w)
    loss_w, loss_var, angle = bus.loss_w[phase], bus.loss_var[phase], bus.export_angle[phase]
    load_var = 1.0 * branch.flow[phase, FIXED_LOAD_VAR]
    generation_var = 1.0 * branch.flow[phase, FIXED_GENERATION_VAR]
    import_var = get_larger(load_var + loss_var, generation_var)
    export_var = get_larger(load_var + angle * export_w, generation_var)
    squared_import = (import_w + loss_w) ** 2 + import_var**2
    squared_export = export_w**2 + export_var**2
    squared_current = squared_import * loss_factor
    squared_impedance = resistance**2 + reactance**2
    drop = 2.0 * (resistance * loss_w + reactance * loss_var) + squared_impedance * squared_current
    # Export lowers the voltage only where its reactive loss outweighs its rise: X * angle > R.
    own_angle = reactance * export_w * loss_factor
    excess_current = get_larger(squared_export - squared_import, 0.0) * loss_factor
    loss_slope = reactance * (angle + 0.5 * own_angle)
    if loss_slope > resistance:
        excess = 2.0 * reactance * bus.export_loss_var[phase] + squared_impedance * excess_current
        drop += excess * (1.0 - resistance / loss_slope)
    bus.deviation[phase, IMPORT] += drop
    bus.squared_flow[phase, EXPORT], bus.squared_flow[phase, IMPORT] = (
        squared_export,
        squared_import,
    )
    parent.export_loss_var[phase] += bus.export_loss_var[phase] + reactance * excess_current
    parent.loss_w[phase] += loss_w + resistance * squared_current
    parent.loss_var[phase] += loss_var + reactance * squared_current
    parent.export_angle[phase] = get_larger(parent.export_angle[phase], angle + own_angle)


@inline_kernel
def _apply_phase_coupling(bus: Record, margin: tuple[float, float]) -> None:
    """Add second-order margins, with factors from `calibration`."""
    peak = 0.0
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            peak = get_larger(peak, bus.deviation[phase, direction])
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            bus.deviation[phase, direction] += margin[direction] * peak**2


@inline_kernel
def get_larger(first: float, second: float) -> float:
    """`max` in one instruction: the built-in also orders NaN."""
    return first if first > second else second


@inline_kernel
def get_smaller(first: float, second: float) -> float:
    return first if first < second else second


@inner_kernel
def get_total_w(tree: Tree, direction: int) -> float:
    """Return the sum of the limits at the last `compute_bounds`."""
    total_w = 0.0
    for phase_set in range(len(tree.buses[0].power_w)):
        total_w += tree.buses[0].power_w[phase_set, direction]
    return total_w


@inner_kernel
def compute_required_headroom(tree: Tree) -> tuple[float, float]:
    """Return how far the squared no-load voltage must be from the upper and the lower limit.

    A rating limits current, so a branch near its rating needs more than V_min. The
    result is infinite in a direction in which a flow exceeds its rating at any voltage.
    """
    squared_rating_pu = tree.rating_voltage_pu * tree.rating_voltage_pu
    rise = drop = _NO_REQUIREMENT
    for index in range(len(tree.branches)):
        bus, branch = tree.buses[index], tree.branches[index]
        squared_rating = (1.0 * branch.rating_va) ** 2
        for phase in range(len(bus.deviation)):
            rise = get_larger(rise, bus.deviation[phase, EXPORT] - branch.relaxation[phase, EXPORT])
            drop = get_larger(drop, bus.deviation[phase, IMPORT] - branch.relaxation[phase, IMPORT])
            for direction in range(2):
                flow = bus.squared_flow[phase, direction]
                if (
                    flow <= squared_rating * tree.min_squared_pu
                    or branch.is_rating_waived[phase, direction]
                ):
                    continue
                above_minimum = (
                    get_smaller(flow / squared_rating, squared_rating_pu) - tree.min_squared_pu
                )
                drop = get_larger(
                    drop, _get_loaded_drop(tree, index, phase, direction) + above_minimum
                )
                if flow > squared_rating * squared_rating_pu:
                    rise, drop = (math.inf, drop) if direction == EXPORT else (rise, math.inf)
    return rise, drop


@inline_kernel
def _get_loaded_drop(tree: Tree, index: int, phase: int, direction: int) -> float:
    """Return the largest drop at a bus while its branch carries its largest flow in `direction`."""
    branch, bus = tree.branches[index], tree.buses[index]
    drop: float = bus.deviation[phase, IMPORT]
    if direction == EXPORT:
        swing_w = 1.0 * branch.flow[phase, FIXED_GENERATION_W] + branch.min_load_share_w[phase]
        for phase_set in range(len(bus.power_w)):
            width_w = bus.power_w[phase_set, EXPORT] + bus.power_w[phase_set, IMPORT]
            swing_w += PHASE_SHARE[phase_set, phase] * width_w
        drop -= 2.0 * branch.path_resistance_pu * swing_w
    return drop


@inline_kernel
def get_loading_va(tree: Tree, index: int, phase: int, direction: int, headroom: float) -> float:
    """Return the rating that branch `index` needs, if squared voltage may drop by `headroom`."""
    bus = tree.buses[index]
    unused = get_larger(headroom - _get_loaded_drop(tree, index, phase, direction), 0.0)
    squared_pu = get_smaller(
        tree.min_squared_pu + unused, tree.rating_voltage_pu * tree.rating_voltage_pu
    )
    return math.sqrt(bus.squared_flow[phase, direction] / squared_pu)
