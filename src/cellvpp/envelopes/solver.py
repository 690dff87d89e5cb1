"""Allocation by prices, for one tree.

Each constraint has a price, and each claim takes its weight over the price of the constraints that
it loads. Prices move multiplicatively until the constraints are just met. The fixed point maximises
the sum of weight * log(power): proportional fairness. The other policies change the weights or the
prices that claims see.
"""

import math
from typing import Final, NamedTuple

from cellvpp.arrays import EXPORT, IMPORT
from cellvpp.envelopes.bounds import DEVIATION, SQUARED_FLOW, USAGE_COUNT
from cellvpp.envelopes.compiler import inner_kernel
from cellvpp.envelopes.curves import NEED, PRIORITY, choose_power
from cellvpp.envelopes.network import PHASE_SHARE, Network
from cellvpp.envelopes.problem import (
    BUDGET,
    CURVE,
    THERMAL,
    VOLTAGE,
    Limits,
    Problem,
    Record,
    RecordArray,
    evaluate_claims,
    get_usage,
    list_violated_constraints,
)

_ROUNDING: Final = 1e-9  # relative; keeps a solution inside `check_fit` despite other arithmetic
_MIN_PRICE: Final = 1e-30
_MAX_STEP: Final = 8.0
_MAX_REPAIR_COUNT: Final = 60
_REWEIGHT_RATE: Final = 0.2


class Method(NamedTuple):
    """How a policy runs the price iteration."""

    iteration_count: int
    curve_iteration_count: int  # for each point of a capacity curve
    equalize: bool = False  # every claim pays the highest price of any
    maximize: bool = False  # weights follow the allocation, which converges to the largest total


@inner_kernel
def solve_claims(
    network: Network,
    tree: int,
    problem: Problem,
    claims: RecordArray,
    limits: Limits,
    method: Method,
) -> None:
    """Set each claim's `power_w`, which starts at its span, to whole watts that fit `limits`."""
    evaluate_claims(network, tree, problem, claims)
    count = list_violated_constraints(network, tree, problem, len(claims), limits)
    constraints = problem.constraints[:count]
    if not start_prices(network, tree, problem, claims, constraints, limits):
        return
    iterate_prices(
        network, tree, problem, claims, constraints, limits, method, method.iteration_count
    )
    # Repair: only raise prices, ever faster, so that claims at their span stay there.
    gain = 2.0
    for _ in range(_MAX_REPAIR_COUNT):
        for claim in claims:
            claim.power_w = math.floor(claim.power_w)
        if measure_ratios(network, tree, problem, claims, constraints, limits) <= 1.0:
            return
        for constraint in constraints:
            if constraint.ratio > 1.0:
                constraint.price *= 1.0 + gain * (min(constraint.ratio, _MAX_STEP) - 0.9995)
        gain *= 2.0
        respond_to_prices(network, tree, problem, claims, constraints, method)
    for claim in claims:
        claim.power_w = 0.0


@inner_kernel
def start_prices(
    network: Network,
    tree: int,
    problem: Problem,
    claims: RecordArray,
    constraints: RecordArray,
    limits: Limits,
) -> bool:
    """Estimate prices from the evaluation at full spans. Return whether any is needed."""
    is_violated = False
    for constraint in constraints:
        constraint.ratio = get_usage(network, problem, limits, constraint)
        is_violated |= constraint.ratio > constraint.capacity * (1.0 - _ROUNDING)
    if not is_violated:
        return False
    evaluate_claims(network, tree, problem, claims[:0])
    for constraint in constraints:
        constraint.base = get_usage(network, problem, limits, constraint)
        constraint.ratio = (constraint.ratio - constraint.base) / _get_available(constraint)
        constraint.price, constraint.step = 1e-6 / _get_available(constraint), 1.0
    need_weight = other_weight = 0.0
    for claim in claims:
        if claim.priority == PRIORITY[NEED]:
            need_weight += claim.weight
        else:
            other_weight += claim.weight
            claim.power_w = 0.0
    _spread_weight(constraints, other_weight)
    measure_ratios(network, tree, problem, claims, constraints, limits)
    _spread_weight(constraints, need_weight)
    return True


@inner_kernel
def _get_available(constraint: Record) -> float:
    available: float = max(constraint.capacity * (1.0 - _ROUNDING) - constraint.base, 1e-15)
    return available


@inner_kernel
def _spread_weight(constraints: RecordArray, weight: float) -> None:
    """At the optimum, price * available sums to the weight of the claims that are cut short."""
    total_excess = 1e-9
    for constraint in constraints:
        total_excess += 1.0 - 1.0 / max(constraint.ratio, 1.0)
    for constraint in constraints:
        excess = 1.0 - 1.0 / max(constraint.ratio, 1.0)
        constraint.price += weight * excess * excess / (total_excess * _get_available(constraint))


@inner_kernel
def measure_ratios(
    network: Network,
    tree: int,
    problem: Problem,
    claims: RecordArray,
    constraints: RecordArray,
    limits: Limits,
) -> float:
    """Evaluate the claims, set each constraint's ratio, and return the largest."""
    evaluate_claims(network, tree, problem, claims)
    max_ratio = 0.0
    for constraint in constraints:
        used = get_usage(network, problem, limits, constraint) - constraint.base
        constraint.ratio = used / _get_available(constraint)
        max_ratio = max(max_ratio, constraint.ratio)
    return max_ratio


@inner_kernel
def iterate_prices(
    network: Network,
    tree: int,
    problem: Problem,
    claims: RecordArray,
    constraints: RecordArray,
    limits: Limits,
    method: Method,
    iteration_count: int,
) -> None:
    """Move each log price by twice its log ratio, with a momentum of one quarter."""
    respond_to_prices(network, tree, problem, claims, constraints, method)
    for iteration in range(iteration_count):
        measure_ratios(network, tree, problem, claims, constraints, limits)
        for constraint in constraints:
            step = constraint.ratio * constraint.ratio * math.sqrt(math.sqrt(constraint.step))
            constraint.step = min(max(step, 1.0 / _MAX_STEP), _MAX_STEP)
            constraint.price *= constraint.step
            constraint.price = max(constraint.price, 1e-6 / _get_available(constraint))
        if method.maximize and iteration < 0.8 * iteration_count:
            _reweight_claims(claims)
        respond_to_prices(network, tree, problem, claims, constraints, method)


@inner_kernel
def _reweight_claims(claims: RecordArray) -> None:
    """Move the weights toward priority * power, keeping their sum: a proximal step of the LP."""
    total_weight, total_value = 0.0, 1e-30
    for claim in claims:
        total_weight += claim.weight
        total_value += claim.priority * claim.power_w
    scale = total_weight / total_value
    for claim in claims:
        claim.weight += _REWEIGHT_RATE * (scale * claim.priority * claim.power_w - claim.weight)


@inner_kernel
def respond_to_prices(
    network: Network,
    tree: int,
    problem: Problem,
    claims: RecordArray,
    constraints: RecordArray,
    method: Method,
) -> None:
    """Set each claim's `power_w` to what it takes at the constraints' prices."""
    _propagate_prices(network, tree, problem, constraints)
    prices = problem.bus_prices
    if method.equalize:
        _equalize_prices(problem, claims)
    for claim in claims:
        price = prices[claim.bus, claim.phase_set, claim.direction]
        claim.power_w = min(claim.span_w, claim.weight / price)
    for constraint in constraints:
        if constraint.kind == CURVE:
            claim, curve = claims[constraint.index], problem.curves[constraint.index]
            price = prices[claim.bus, claim.phase_set, claim.direction]
            extent_price = constraint.price * curve.extent
            claim.power_w = choose_power(curve.points_w, claim.weight, price, extent_price)


@inner_kernel
def _equalize_prices(problem: Problem, claims: RecordArray) -> None:
    prices = problem.bus_prices
    for claim in claims:
        price = prices[claim.bus, claim.phase_set, claim.direction]
        prices[-1, 0, claim.direction] = max(prices[-1, 0, claim.direction], price)
    for claim in claims:
        prices[claim.bus, claim.phase_set, claim.direction] = prices[-1, 0, claim.direction]


@inner_kernel
def _propagate_prices(
    network: Network, tree: int, problem: Problem, constraints: RecordArray
) -> None:
    """Compute `bus_prices` by the transpose of the linear part of `compute_bounds`."""
    phase_count = len(network.phases)
    set_count = (1 << phase_count) - 1
    root = network.bus_start[tree]
    bus_count = network.bus_start[tree + 1] - root
    branch_prices, prices = problem.branch_prices, problem.bus_prices
    _place_prices(problem, constraints, bus_count, network.phases)
    for bus in range(bus_count - 1, 0, -1):
        parent = network.parent[root + bus]
        for phase in range(phase_count):
            for column in range(DEVIATION, DEVIATION + 2):
                branch_prices[parent, phase, column] += branch_prices[bus, phase, column]
    for bus in range(bus_count):
        parent = network.parent[root + bus]
        for phase_set in range(set_count):
            export_price = import_price = 0.0
            for phase in range(phase_count):
                sensitivity = 2.0 * network.resistance_pu[root + bus, phase, phase_set]
                rise_price = sensitivity * branch_prices[bus, phase, DEVIATION + EXPORT]
                drop_price = sensitivity * branch_prices[bus, phase, DEVIATION + IMPORT]
                share = PHASE_SHARE[phase_set, phase]
                export_price += max(rise_price, -drop_price)
                export_price += share * branch_prices[bus, phase, SQUARED_FLOW + EXPORT]
                import_price += max(drop_price, -rise_price)
                import_price += share * branch_prices[bus, phase, SQUARED_FLOW + IMPORT]
            prices[bus, phase_set, EXPORT] = prices[parent, phase_set, EXPORT] + export_price
            prices[bus, phase_set, IMPORT] = prices[parent, phase_set, IMPORT] + import_price


@inner_kernel
def _place_prices(
    problem: Problem, constraints: RecordArray, bus_count: int, phases: tuple[int, ...]
) -> None:
    """Put each constraint's price on its bus, and the budgets' prices on the source."""
    branch_prices = problem.branch_prices
    for bus in range(bus_count):
        for phase in range(len(phases)):
            for column in range(USAGE_COUNT):
                branch_prices[bus, phase, column] = 0.0
    for constraint in constraints:
        direction, price = constraint.direction, constraint.price
        if constraint.kind == VOLTAGE:
            branch_prices[constraint.index, constraint.phase, DEVIATION + direction] += price
        elif constraint.kind == THERMAL:
            branch_prices[constraint.index, constraint.phase, SQUARED_FLOW + direction] += price
        elif constraint.kind == BUDGET:
            for phase_set in range((1 << len(phases)) - 1):
                problem.bus_prices[-1, phase_set, direction] = price + _MIN_PRICE
        else:
            for phase in range(len(phases)):
                bus = problem.claims[constraint.index].bus
                branch_prices[bus, phase, DEVIATION + direction] += price / len(phases)
