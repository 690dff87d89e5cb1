"""The credit and the voltage thresholds that follow from the AC solution of a cell's readings.

Export on one phase lowers the voltage of the other two. A box of limits cannot count on that,
because any home may stop. In a cell whose exporting homes all reduce their own export at a voltage
threshold, the rise of a bus is instead

    its AC rise at the readings + 2 sum of R (limit - net export) over the homes with R > 0
    + the largest, not the sum, of the effects of the load step, the drift, the source step, and
      the end of all export on the other phases.

Its drop takes no credit for export. It counts only on self-supply: the solar power that covers a
home's own load, which neither a lapse nor a lower limit removes.
Both are stored as a `credit` against the bound without them. That is a constant of the round, so
the check stays monotone in the limits.
"""

from typing import Any, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, ComplexArray, Float32Array, Int32Array
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.measured.loads import LoadBounds, get_load_effect
from cellvpp.envelopes.safety.bounds import get_larger, get_smaller
from cellvpp.envelopes.safety.network import PHASE_SHARE, Network, Record, RecordArray


class HomeState(NamedTuple):
    """Arrays of shape (homes,). A home without readings has its cell's mean load."""

    load_w: Int32Array  # but this is as in the load bounds
    net_export_w: Int32Array
    net_export_var: Int32Array
    limited_w: Int32Array  # the part of `net_export_w` that is within the export limit
    # What the home may stop exporting or start drawing, beside its import limit and the change.
    uncredited_w: Int32Array
    credited_w: Int32Array  # device export that needs no dispatch
    firm_w: Int32Array  # as in `ConnectionReadings`
    import_limit_w: Int32Array
    is_responsive: BoolArray  # exports, and follows voltage thresholds


def create_credit_scratch(network: Network) -> RecordArray:
    _, phase_count, set_count = network.branches["resistance_pu"].shape
    by_set = (
        "home_count",
        "guard_count",
        "load_w",
        "limited_w",
        "uncredited_w",
        "credited_w",
        "self_supply_w",
        "lapsing_w",
        "excess_w",  # export above the limits
        "import_w",
    )
    by_phase = (
        "credit",  # of the rise, before the AC solution and the change
        "step_rise",
        "drift_rise",
        "lapse_rise",  # if the homes that lower this phase keep only their self-supply
        "drop_credit",
        "excess_rise",
        "default_rise",  # from the readings to self-supply and excess export alone
        "change_drop",
        "idle_rise",  # with no credit, plus the drop from the other phases' export
        "unguarded_rise",  # to the highest bus of a lateral with no responsive home
        "branch_rise",
    )
    fields: list[Any] = [(name, np.float64, (set_count,)) for name in by_set]
    fields += [(name, np.float64, (phase_count,)) for name in by_phase]
    return np.zeros(len(network.buses), [*fields, ("implied_mask", np.int64)])


@inner_kernel
def sum_home_states(bounds: LoadBounds, cell: int, homes: HomeState, buses: RecordArray) -> None:
    """Set the fields of `buses` that are by phase set to their sums at and below each bus."""
    network = bounds.network
    branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
    for bus in buses[: len(branches)]:
        for k in range(len(bus.home_count)):
            bus.home_count[k] = bus.load_w[k] = bus.limited_w[k] = bus.uncredited_w[k] = 0.0
            bus.credited_w[k] = bus.import_w[k] = bus.guard_count[k] = 0.0
            bus.self_supply_w[k] = bus.lapsing_w[k] = bus.excess_w[k] = 0.0
    for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
        bus, k = buses[network.connection_bus[home]], network.connection_set[home]
        bus.home_count[k] += 1.0
        bus.load_w[k] += homes.load_w[home]
        bus.limited_w[k] += homes.limited_w[home]
        bus.uncredited_w[k] += homes.uncredited_w[home]
        bus.credited_w[k] += homes.credited_w[home]
        firm_w, load_w = homes.firm_w[home], homes.load_w[home]
        bus.self_supply_w[k] += min(firm_w, load_w + bounds.change.drift_w)
        bus.lapsing_w[k] += max(homes.credited_w[home] - min(firm_w, load_w), 0)
        bus.excess_w[k] += homes.net_export_w[home] - homes.limited_w[home]
        bus.import_w[k] += homes.import_limit_w[home]
        bus.guard_count[k] += homes.is_responsive[home]
    for index in range(len(branches) - 1, 0, -1):
        bus, above = buses[index], buses[branches[index].parent]
        for k in range(len(bus.home_count)):
            above.home_count[k] += bus.home_count[k]
            above.load_w[k] += bus.load_w[k]
            above.limited_w[k] += bus.limited_w[k]
            above.uncredited_w[k] += bus.uncredited_w[k]
            above.credited_w[k] += bus.credited_w[k]
            above.self_supply_w[k] += bus.self_supply_w[k]
            above.lapsing_w[k] += bus.lapsing_w[k]
            above.excess_w[k] += bus.excess_w[k]
            above.import_w[k] += bus.import_w[k]
            above.guard_count[k] += bus.guard_count[k]


@inline_kernel
def square_magnitude(value: complex) -> float:
    return value.real**2 + value.imag**2


@inner_kernel
def write_credit(
    bounds: LoadBounds,
    cell: int,
    buses: RecordArray,
    voltage_pu: ComplexArray,
    squares: tuple[float, float, float],
) -> float:
    """Set `credit` and `is_leaf`, after `sum_home_states`. Return the largest rise with no export.

    `squares` has, in squared voltage: the no-load voltage of the solution `voltage_pu`, the source
    step, and the least margin for a change.
    """
    span = slice(bounds.network.bus_start[cell], bounds.network.bus_start[cell + 1])
    branches, planned = bounds.network.branches[span], bounds.planned[span]
    no_load, source_step, min_margin = squares
    idle_rise, coupling = 0.0, bounds.network.unbalance_margin[cell, EXPORT]
    drop_headroom = no_load - source_step - bounds.network.min_squared_pu
    for index in range(len(branches)):
        branch, bus = branches[index], buses[index]
        for phase in range(len(bus.credit)):
            _set_branch_terms(bounds, branch, planned[index], bus, phase)
            if index:
                above = buses[branch.parent]
                bus.credit[phase] += above.credit[phase]
                bus.step_rise[phase] += above.step_rise[phase]
                bus.drift_rise[phase] += above.drift_rise[phase]
                bus.lapse_rise[phase] += above.lapse_rise[phase]
                bus.drop_credit[phase] += above.drop_credit[phase]
                bus.idle_rise[phase] += above.idle_rise[phase]
                bus.excess_rise[phase] += above.excess_rise[phase]
                bus.default_rise[phase] += above.default_rise[phase]
                bus.change_drop[phase] += above.change_drop[phase]
            margin = max(bus.step_rise[phase], bus.drift_rise[phase], source_step)
            solved_rise = square_magnitude(voltage_pu[index, phase]) - no_load
            # Export above the limits is a change of its own. The backstop covers it plus another.
            rise = bus.idle_rise[phase] - bus.credit[phase] + margin - bus.excess_rise[phase]
            rise = solved_rise + get_larger(rise, bus.default_rise[phase] + source_step)
            # The terminal's voltage band already includes the source step.
            idle_rise = get_larger(idle_rise, rise - source_step)
            rise = solved_rise + get_larger(margin, min_margin)
            lapsed_rise = solved_rise + bus.lapse_rise[phase]
            rise = get_larger(rise, lapsed_rise + coupling * lapsed_rise**2) - source_step
            branch.credit[phase, EXPORT] = get_larger(bus.credit[phase] - rise, 0.0)
            branch.credit[phase, IMPORT] = get_smaller(
                bus.drop_credit[phase], bus.change_drop[phase]
            )
            # Beyond this, the other phases' export would pass the limit with no change of load.
            uncredited = bus.change_drop[phase] - branch.credit[phase, IMPORT]
            branch.max_exempt_drop[phase] = drop_headroom + uncredited
    _mark_unimplied_buses(branches, buses)
    return idle_rise


@inner_kernel
def clear_credit(network: Network, cell: int, buses: RecordArray) -> None:
    branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
    for branch in branches:
        for phase in range(len(branch.credit)):
            branch.credit[phase, EXPORT] = branch.credit[phase, IMPORT] = 0.0
    _mark_unimplied_buses(branches, buses)


@inline_kernel
def _get_metered_deviation(branch: Record, planned: Record, node: tuple[int, int]) -> float:
    return float(branch.deviation[node] - planned.deviation[node] + planned.metered_deviation[node])


@inline_kernel
def _set_branch_terms(
    bounds: LoadBounds, branch: Record, planned: Record, bus: Record, phase: int
) -> None:
    credit = _get_metered_deviation(branch, planned, (phase, EXPORT))
    # Where the planning bound caps a branch's drop, that includes only a part of the step.
    change_drop = _get_metered_deviation(branch, planned, (phase, IMPORT))
    step_rise = drift_rise = step_drop = drift_drop = lapse_rise = supplied_drop = 0.0
    bus.idle_rise[phase] = branch.deviation[phase, EXPORT]
    bus.excess_rise[phase] = bus.default_rise[phase] = 0.0
    for k in range(len(bus.home_count)):
        if not bus.home_count[k]:
            continue
        per_w, per_var = 2.0 * branch.resistance_pu[phase, k], 2.0 * branch.reactance_pu[phase, k]
        credit += per_w * (bus.limited_w[k] if per_w >= 0.0 else bus.uncredited_w[k])
        lapse_rise += get_larger(-per_w, 0.0) * bus.lapsing_w[k]
        bus.idle_rise[phase] += get_larger(-per_w, 0.0) * bus.credited_w[k]
        bus.excess_rise[phase] += get_larger(per_w, 0.0) * bus.excess_w[k]
        removed_w = bus.uncredited_w[k] + bus.lapsing_w[k] - bus.excess_w[k]
        bus.default_rise[phase] -= per_w * removed_w
        rise = get_load_effect(-per_w, -per_var, bounds.reactive_ratio)
        step_rise, drift_rise = get_larger(step_rise, rise), drift_rise + rise * bus.home_count[k]
        drop = get_load_effect(per_w, per_var, bounds.reactive_ratio)
        step_drop, drift_drop = get_larger(step_drop, drop), drift_drop + drop * bus.home_count[k]
        change_drop -= drop * bus.load_w[k]
        supplied_drop += get_smaller(get_larger(per_w, 0.0), drop) * bus.self_supply_w[k]
    step_w, drift_w = bounds.change
    bus.credit[phase], bus.lapse_rise[phase] = credit, lapse_rise
    bus.step_rise[phase], bus.drift_rise[phase] = step_w * step_rise, drift_w * drift_rise
    full_drop = step_w * step_drop + drift_w * drift_drop
    bus.change_drop[phase] = get_smaller(full_drop, get_larger(change_drop, 0.0))
    omitted_drop = full_drop - bus.change_drop[phase]
    bus.drop_credit[phase] = get_larger(supplied_drop - omitted_drop, 0.0)


@inner_kernel
def _mark_unimplied_buses(branches: RecordArray, buses: RecordArray) -> None:
    """Set `is_leaf` where, for some phase and direction, no child's bound is at least as large."""
    for bus in buses[: len(branches)]:
        bus.implied_mask = 0
    for index in range(1, len(branches)):
        branch, above = branches[index], branches[branches[index].parent]
        for phase in range(len(branch.credit)):
            for direction in range(2):
                node = phase, direction
                is_larger = branch.deviation[node] >= branch.credit[node] - above.credit[node]
                buses[branch.parent].implied_mask |= is_larger << (2 * phase + direction)
    for index in range(len(branches)):
        full_mask = (1 << 2 * len(branches[index].credit)) - 1
        branches[index].is_leaf = buses[index].implied_mask != full_mask


@inner_kernel
def write_threshold_margins(
    network: Network, cell: int, buses: RecordArray, voltage_pu: ComplexArray, margins: Float32Array
) -> None:
    """Set by how much a bus without a responsive home can be above each home, in squared voltage.

    Such a bus branches off the home's path, and the other phases' import raises it further. Half of
    the home's own rise since the junction counts against that: it shrinks as homes respond.
    """
    branches = network.branches[network.bus_start[cell] : network.bus_start[cell + 1]]
    for bus in buses[: len(branches)]:
        for phase in range(len(bus.credit)):
            bus.unguarded_rise[phase] = 0.0
    for index in range(len(branches) - 1, 0, -1):
        branch, bus = branches[index], buses[index]
        for phase in range(len(bus.credit)):
            rise = square_magnitude(voltage_pu[index, phase])
            rise -= square_magnitude(voltage_pu[branch.parent, phase])
            bus.branch_rise[phase], guard_count = rise, 0.0
            for k in range(len(bus.home_count)):
                guard_count += PHASE_SHARE[k, phase] * bus.guard_count[k]
                drawn_w = get_larger(bus.import_w[k] + bus.uncredited_w[k], 0.0)
                rise += get_larger(-2.0 * branch.resistance_pu[phase, k], 0.0) * drawn_w
            if not guard_count:
                above = buses[branch.parent].unguarded_rise
                above[phase] = get_larger(above[phase], rise + bus.unguarded_rise[phase])
    for index in range(1, len(branches)):
        bus, above = buses[index], buses[branches[index].parent].unguarded_rise
        for phase in range(len(bus.credit)):
            inherited = above[phase] - 0.5 * get_larger(bus.branch_rise[phase], 0.0)
            bus.unguarded_rise[phase] = get_larger(bus.unguarded_rise[phase], inherited)
    for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
        bus, margins[home] = buses[network.connection_bus[home]], 0.0
        for phase in range(len(bus.credit)):
            if PHASE_SHARE[network.connection_set[home], phase]:
                margins[home] = get_larger(margins[home], bus.unguarded_rise[phase])
