"""From the constraints' prices to the power that each claim takes."""

from typing import Final

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.compiler import inline_kernel, inner_kernel
from cellvpp.envelopes.allocation.problem import IDLE_VOLTAGE, THERMAL, VOLTAGE, Problem
from cellvpp.envelopes.safety.bounds import Tree, get_peak_deviation, get_smaller
from cellvpp.envelopes.safety.network import PHASE_SHARE, Record, RecordArray
from cellvpp.envelopes.safety.zones import compute_swing_per_w

_MIN_PRICE: Final = 1e-30


@inner_kernel
def respond_to_prices(problem: Problem, equalise: bool, rate: float) -> None:
    """Set each bus's `power_price` by the transposed sweeps, and each claim's `power_w`.

    A claim moves by the fraction `rate` of the way to what it takes at its price.
    """
    tree, claims, constraints, _ = problem
    branches, buses = tree.branches, tree.buses
    _assign_prices(tree, constraints)
    for index in range(len(branches) - 1, 0, -1):
        bus, above = buses[index], buses[branches[index].parent]
        if len(tree.zones) and tree.zones[index].is_regulated:
            _refer_prices_to_input(tree, index)
        for phase in range(len(bus.deviation)):
            for direction in range(2):
                above.deviation_price[phase, direction] += bus.deviation_price[phase, direction]
                if len(bus.deviation) > 1 or direction == IMPORT:
                    above.export_price[phase, direction] += bus.export_price[phase, direction]
    for index in range(len(branches)):
        _add_branch_price(branches[index], buses[index], buses[branches[index].parent])
    if equalise:
        _equalise_prices(buses, claims)
    for claim in claims:
        power_w = claim.weight / buses[claim.bus].power_price[claim.phase_set, claim.direction]
        power_w = rate * get_smaller(power_w, 2.0 * claim.span_w) + (1.0 - rate) * claim.power_w
        claim.power_w = get_smaller(power_w, claim.span_w)


@inner_kernel
def _refer_prices_to_input(tree: Tree, index: int) -> None:
    """Within its band, a regulated bus prices the flow on its path, in both directions."""
    bus, zone, band_price = tree.buses[index], tree.zones[index], 0.0
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            node = phase, direction
            price = bus.deviation_price[node] * (not zone.is_at_last_tap[node])
            band_price += price
            for other in range(len(bus.flow_price)):
                for flow in range(2):
                    bus.flow_price[other, flow] += price * zone.compensation_per_w[direction, flow]
            bus.deviation_price[node] *= zone.last_tap_gain[direction] * zone.is_at_last_tap[node]
            bus.export_price[node] *= zone.last_tap_gain[direction] * zone.is_at_last_tap[node]
    while index < len(tree.branches):
        branch, flow_price = tree.branches[index], tree.buses[index].flow_price
        for phase in range(len(flow_price)):
            for direction in range(2):
                flow_price[phase, direction] += band_price * compute_swing_per_w(branch, zone)
        index = branch.parent + 0


@inline_kernel
def _assign_prices(tree: Tree, constraints: RecordArray) -> None:
    """Put each constraint's price on its bus, and the budgets' prices on the source."""
    for bus in tree.buses:
        for phase in range(len(bus.flow_price)):
            bus.flow_price[phase, EXPORT] = bus.flow_price[phase, IMPORT] = 0.0
            bus.deviation_price[phase, EXPORT] = bus.deviation_price[phase, IMPORT] = 0.0
            bus.export_price[phase, EXPORT] = bus.export_price[phase, IMPORT] = 0.0
    for constraint in constraints:
        bus, phase, direction = tree.buses[constraint.bus], constraint.phase, constraint.direction
        price = constraint.price + constraint.surcharge
        if constraint.kind == VOLTAGE:
            bus.deviation_price[phase, direction] += price
            bus.export_price[phase, direction] += price
            if len(bus.deviation) > 1 and price > 0.0 and not tree.has_credit:
                _assign_peak_price(bus, price * tree.unbalance_margin[direction])
        elif constraint.kind == IDLE_VOLTAGE:
            bus.deviation_price[phase, direction] += price
        elif constraint.kind == THERMAL:
            bus.flow_price[phase, direction] += price
            if direction == IMPORT:  # the current rises as the voltage falls
                bus.deviation_price[phase, IMPORT] += 0.5 * price * constraint.usage
        else:
            for phase_set in range(len(bus.power_price)):
                tree.buses[-1].power_price[phase_set, direction] = price + _MIN_PRICE


@inline_kernel
def _assign_peak_price(bus: Record, price: float) -> None:
    """Divide the `price` of the squared peak deviation among the deviations near the peak."""
    total = 1e-30
    for phase in range(len(bus.deviation)):
        total += bus.deviation[phase, EXPORT] ** 8 + bus.deviation[phase, IMPORT] ** 8
    scale = 2.0 * price * get_peak_deviation(bus) / total
    for phase in range(len(bus.deviation)):
        for direction in range(2):
            bus.deviation_price[phase, direction] += scale * bus.deviation[phase, direction] ** 8


@inline_kernel
def _add_branch_price(branch: Record, bus: Record, parent: Record) -> None:
    for phase_set in range(len(bus.power_price)):
        export_price = import_price = 0.0
        for phase in range(len(bus.flow_price)):
            sensitivity = 2.0 * branch.resistance_pu[phase, phase_set]
            rise_price = bus.deviation_price[phase, EXPORT]
            drop_price = bus.deviation_price[phase, IMPORT]
            prices = bus.export_price if len(bus.flow_price) > 1 else bus.deviation_price
            export_price += sensitivity * (
                prices[phase, EXPORT] if sensitivity >= 0.0 else -prices[phase, IMPORT]
            )
            import_price += sensitivity * (drop_price if sensitivity >= 0.0 else -rise_price)
            if len(bus.flow_price) > 1:
                aligned, opposed = branch.imbalance_pu[0], branch.imbalance_pu[1]
                if not branch.is_export_balanced:
                    export_price += aligned * rise_price + opposed * drop_price
                import_price += aligned * drop_price + opposed * rise_price
            loss_price = bus.export_slope[phase] * bus.export_price[phase, IMPORT]
            export_price += PHASE_SHARE[phase_set, phase] * loss_price
            export_price += PHASE_SHARE[phase_set, phase] * bus.flow_price[phase, EXPORT]
            import_price += PHASE_SHARE[phase_set, phase] * bus.flow_price[phase, IMPORT]
        bus.power_price[phase_set, EXPORT] = parent.power_price[phase_set, EXPORT] + export_price
        bus.power_price[phase_set, IMPORT] = parent.power_price[phase_set, IMPORT] + import_price


@inline_kernel
def _equalise_prices(buses: RecordArray, claims: RecordArray) -> None:
    highest = buses[-1].power_price
    for claim in claims:
        price = buses[claim.bus].power_price[claim.phase_set, claim.direction]
        highest[0, claim.direction] = max(highest[0, claim.direction], price)
    for claim in claims:
        buses[claim.bus].power_price[claim.phase_set, claim.direction] = highest[0, claim.direction]
