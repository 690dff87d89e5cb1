"""The kernels behind `CellModel`."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Float64Array, Int32Array, Int64Array
from cellvpp.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.envelopes.allocation.curves import (
    CURVE_SIZE,
    EXTENT,
    HALF_SIZE,
    POINT_COUNT,
    POINT_FRACTIONS,
    SPARE_W,
)
from cellvpp.envelopes.allocation.prices import respond_to_prices
from cellvpp.envelopes.allocation.problem import (
    BUDGET,
    THERMAL,
    Limits,
    Method,
    Problem,
    evaluate_claims,
    list_constraints,
    load_defaults,
    measure_usage,
)
from cellvpp.envelopes.allocation.solver import (
    MAX_ITERATION_COUNT,
    adjust_prices,
    get_available,
    repair_claims,
    start_prices,
)
from cellvpp.envelopes.safety.bands import round_band_down, square_band
from cellvpp.envelopes.safety.bounds import (
    compute_bounds,
    compute_required_headroom,
    get_total_w,
    load_tree,
)
from cellvpp.envelopes.safety.grants import BAND, Demand
from cellvpp.envelopes.safety.network import MEASURED_MARGINS, UNLIMITED, Network, RecordArray

# The spare budget that a cell asks for: one large EV charger, and more as the cell grows.
_SPARE_W: Final = 11_000.0
_SPARE_PER_HOME_W: Final = 100.0


class CellArrays(NamedTuple):
    network: Network
    claims: RecordArray  # scratch space
    constraints: RecordArray  # scratch space
    squared_ratio: Float64Array  # (cells,) no-load LV voltage over terminal voltage, squared
    default_limits_w: Int32Array
    default_grants: Int32Array
    narrowest_bands: Int32Array  # (2, cells) what the feeder can grant with all at their defaults
    measured_margins: RecordArray = np.zeros(0, MEASURED_MARGINS)
    weights: Float32Array = np.zeros((2, 0), np.float32)  # (2, homes) of claims; empty if all are 1


@borrowing_kernel
def compute_least_grants(
    network: Network,
    squared_ratio: Float64Array,
    limits_w: Int32Array,
    cells: Int32Array,
    grants: Int64Array,
) -> None:
    """Write the least grant under which each cell's limits are safe, shape (4, len(cells)).

    Where no voltage makes them safe, the band is one that no feeder grants.
    """
    voltage_limits = (-network.max_squared_pu, network.min_squared_pu)
    for index in range(len(cells)):
        cell = cells[index] + 0  # widens to int64, so that callees compile once
        tree = load_tree(network, cell, limits_w)
        compute_bounds(tree)
        headroom = compute_required_headroom(tree)
        for direction in range(2):
            grants[direction, index] = get_total_w(tree, direction)
            square = (voltage_limits[direction] + headroom[direction]) / squared_ratio[cell]
            grants[BAND + direction, index] = -round_band_down(-square)


@inner_kernel
def load_problem(
    arrays: CellArrays, method: Method, demand: Demand, grants: Int32Array, cell: int
) -> Problem:
    """List each home's need and flexibility above its default, and evaluate them in full."""
    network = arrays.network
    tree = load_defaults(network, cell, arrays.default_limits_w)
    count = 0
    first_home = np.uint32(network.connection_start[cell])
    for home in range(first_home, np.uint32(network.connection_start[cell + 1])):
        bus, phase_set = network.connection_bus[home], network.connection_set[home]
        for direction in range(2):
            floor_w = arrays.default_limits_w[direction, home]
            request_w = demand.request_w[direction, home]
            need_w = max(min(demand.need_w[direction, home], request_w), floor_w)
            for tier in range(2):
                span_w = request_w - need_w if tier else need_w - floor_w
                claim = arrays.claims[np.uint32(count)]
                claim.connection, claim.direction, claim.tier = home, direction, tier
                claim.bus, claim.phase_set = bus, phase_set
                claim.power_w = claim.span_w = span_w
                claim.weight = method.priorities[tier] * _get_weight(arrays, direction, home)
                count += span_w > 0
    evaluate_claims(tree, arrays.claims[:count])
    squared_ratio, rating_va = arrays.squared_ratio[cell], 1.0 * tree.branches[0].rating_va
    rise = squared_ratio * square_band(grants[BAND + EXPORT, cell]) + network.max_squared_pu
    drop = squared_ratio * square_band(grants[BAND + IMPORT, cell]) - network.min_squared_pu
    # Limits are whole watts, so half a watt only keeps an exact fit from counting as a violation.
    budget_w = (grants[EXPORT, cell] + 0.5, grants[IMPORT, cell] + 0.5)
    limits = Limits((rise, drop), budget_w, (rating_va, rating_va))
    constraint_count = list_constraints(tree, limits, arrays.constraints)
    return Problem(tree, arrays.claims[:count], arrays.constraints[:constraint_count], drop)


@inline_kernel
def _get_weight(arrays: CellArrays, direction: int, home: int) -> float:
    return float(arrays.weights[direction, home]) if arrays.weights.size else 1.0


@borrowing_kernel
def allocate_limits(
    arrays: CellArrays,
    method: Method,
    demand: Demand,
    grants: Int32Array,
    cells: Int32Array,
    limits_w: Int32Array,
) -> None:
    home_start = arrays.network.connection_start
    for index in range(len(cells)):
        cell = cells[index] + 0  # widens to int64, so that callees compile once
        problem = load_problem(arrays, method, demand, grants, cell)
        measure_usage(problem)
        fits = True
        for constraint in problem.constraints:
            fits &= constraint.usage < constraint.capacity
        if not fits:
            start_prices(problem)
            respond_to_prices(problem, method.equalise, 1.0)
            for iteration in range(MAX_ITERATION_COUNT):
                if adjust_prices(problem, method, iteration) < method.tolerance:
                    break
            repair_claims(problem, method)
        for direction in range(2):
            for home in range(np.uint32(home_start[cell]), np.uint32(home_start[cell + 1])):
                limits_w[direction, home] = arrays.default_limits_w[direction, home]
        for claim in problem.claims:
            limits_w[claim.direction, claim.connection] += int(claim.power_w)


@borrowing_kernel
def trace_curves(
    arrays: CellArrays, method: Method, demand: Demand, cells: Int32Array, curves: Float32Array
) -> None:
    """Solve each cell at each point of its curve, starting from the prices of the point before."""
    for index in range(len(cells)):
        cell = cells[index] + 0  # widens to int64, so that callees compile once
        curve = curves[cell]
        problem = load_problem(arrays, method, demand, arrays.default_grants, cell)
        rise, drop = _start_curve(arrays, cell, compute_required_headroom(problem.tree), curve)
        problem = _merge_claims(problem)
        for point in range(POINT_COUNT):
            step = POINT_FRACTIONS[point] - (POINT_FRACTIONS[point - 1] if point else 0.0)
            problem = _add_headroom(problem, (step * rise, step * drop))
            if point == 0:
                start_prices(problem)
            respond_to_prices(problem, method.equalise, 1.0)
            for iteration in range(MAX_ITERATION_COUNT):
                if adjust_prices(problem, method, iteration) < method.curve_tolerance:
                    break
            for claim in problem.claims:
                column = claim.direction * HALF_SIZE + claim.tier * POINT_COUNT + point
                curve[np.uint32(column)] += np.float32(claim.power_w)
                claim.weight = method.priorities[claim.tier]


@inner_kernel
def _merge_claims(problem: Problem) -> Problem:
    """Sum the claims that pay the same price at the same priority: a curve needs only totals."""
    tree, claims, constraints, import_headroom = problem
    for claim in claims:
        tree.buses[claim.bus].merged_claim[claim.phase_set, claim.direction, claim.tier] = len(
            claims
        )
    count = 0
    for claim in claims:
        slots = tree.buses[claim.bus].merged_claim
        index = min(slots[claim.phase_set, claim.direction, claim.tier], count)
        slots[claim.phase_set, claim.direction, claim.tier] = index
        claims[count] = claim
        is_merged = index < count  # multiplied in, because a branch on it is unpredictable
        claims[index].span_w += is_merged * claim.span_w
        claims[index].weight += is_merged * claim.weight
        claims[index].power_w = claims[index].span_w
        count += not is_merged
    return Problem(tree, claims[:count], constraints, import_headroom)


@inner_kernel
def _start_curve(
    arrays: CellArrays, cell: int, required: tuple[float, float], curve: Float32Array
) -> tuple[float, float]:
    """Set the spare budgets and the extents, and return the extents on the LV side.

    A curve ends at the `required` headroom of the whole request, or at the narrowest band.
    """
    network, squared_ratio = arrays.network, arrays.squared_ratio[cell]
    home_count = network.connection_start[cell + 1] - network.connection_start[cell]
    for column in range(CURVE_SIZE):
        curve[column] = 0.0
    for direction, limit in enumerate((-network.max_squared_pu, network.min_squared_pu)):
        narrowest = square_band(arrays.narrowest_bands[direction, cell])
        extent = min((limit + required[direction]) / squared_ratio, narrowest)
        extent -= square_band(arrays.default_grants[BAND + direction, cell])
        curve[direction * HALF_SIZE + EXTENT] = max(extent, 0.0)
        curve[direction * HALF_SIZE + SPARE_W] = _SPARE_W + _SPARE_PER_HOME_W * home_count
    return curve[EXTENT] * squared_ratio, curve[HALF_SIZE + EXTENT] * squared_ratio


@inner_kernel
def _add_headroom(problem: Problem, headroom: tuple[float, float]) -> Problem:
    """Lift the budgets and relax the voltage constraints, predicting their new prices."""
    tree, claims, constraints, import_headroom = problem
    for constraint in constraints:
        if constraint.kind == BUDGET:
            constraint.capacity = UNLIMITED
        elif constraint.kind != THERMAL:
            available = get_available(constraint)
            exempt = min(constraint.exemption, headroom[constraint.direction])
            constraint.exemption -= exempt
            constraint.capacity += headroom[constraint.direction] - exempt
            constraint.scale = 1.0 / get_available(constraint)
            constraint.error = constraint.step = 0.0
            constraint.price *= (available * constraint.scale) ** 2
    return Problem(tree, claims, constraints, import_headroom + headroom[IMPORT])
