"""The kernels behind `CellModel`."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Float64Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.bands import round_band_down, square_band
from cellvpp.envelopes.bounds import (
    compute_bounds,
    compute_required_headroom,
    create_bounds,
    load_limits,
)
from cellvpp.envelopes.compiler import inner_kernel
from cellvpp.envelopes.curves import (
    CURVE_SIZE,
    EXTENT,
    HALF_SIZE,
    NEED,
    POINT_COUNT,
    POINT_FRACTIONS,
    PRIORITY,
    SPARE_W,
)
from cellvpp.envelopes.grants import BAND, GRANT_ROW_COUNT, Demand
from cellvpp.envelopes.network import UNLIMITED, Network, get_phase_set
from cellvpp.envelopes.problem import (
    VOLTAGE,
    Limits,
    Problem,
    RecordArray,
    create_problem,
    evaluate_claims,
    list_violated_constraints,
)
from cellvpp.envelopes.solver import Method, iterate_prices, solve_claims, start_prices

# The spare budget that a cell asks for: one EV charger, and more as the cell grows.
_SPARE_W: Final = 11_000.0
_SPARE_PER_HOME_W: Final = 100.0


class CellArrays(NamedTuple):
    network: Network
    squared_ratio: Float64Array  # (cells,) no-load LV voltage over terminal voltage, squared
    default_limits_w: Int32Array
    default_grants: Int32Array
    narrowest_bands: Int32Array  # (2, cells) what the feeder can grant with all at their defaults


@kernel
def compute_least_grants(
    network: Network, squared_ratio: Float64Array, limits_w: Int32Array, cells: Int32Array
) -> Int32Array:
    """Return the least grant under which each cell's `limits_w` are safe, shape (4, len(cells)).

    Where no voltage makes them safe, the band is one that no feeder grants.
    """
    grants = np.empty((GRANT_ROW_COUNT, len(cells)), np.int32)
    bounds = create_bounds(network)
    for index in range(len(cells)):
        cell = np.int64(cells[index])
        load_limits(network, cell, limits_w, bounds.power_w)
        compute_bounds(network, cell, bounds)
        headroom = compute_required_headroom(network, cell, bounds)
        for direction in range(2):
            total_w = 0.0
            for phase_set in range(bounds.power_w.shape[1]):
                total_w += bounds.power_w[0, phase_set, direction]
            grants[direction, index] = total_w
            square = _get_signed_limit(network, direction) + headroom[direction]
            grants[BAND + direction, index] = -round_band_down(-square / squared_ratio[cell])
    return grants


@inner_kernel
def _get_signed_limit(network: Network, direction: int) -> float:
    return -network.max_squared_pu if direction == EXPORT else network.min_squared_pu


@inner_kernel
def get_headroom(arrays: CellArrays, cell: int, bands: tuple[int, int]) -> tuple[float, float]:
    """Return the rise and drop of squared LV voltage that a band leaves."""
    network, squared_ratio = arrays.network, arrays.squared_ratio[cell]
    return (
        squared_ratio * square_band(bands[EXPORT]) + network.max_squared_pu,
        squared_ratio * square_band(bands[IMPORT]) - network.min_squared_pu,
    )


@inner_kernel
def get_limits(arrays: CellArrays, grants: Int32Array, cell: int) -> Limits:
    rating_va = 1.0 * arrays.network.rating_va[arrays.network.bus_start[cell]]
    return Limits(
        get_headroom(arrays, cell, (grants[BAND + EXPORT, cell], grants[BAND + IMPORT, cell])),
        # Limits are whole watts, so half a watt only keeps an exact fit from counting as a miss.
        (grants[EXPORT, cell] + 0.5, grants[IMPORT, cell] + 0.5),
        (rating_va, rating_va),
    )


@inner_kernel
def _load_claims(arrays: CellArrays, demand: Demand, cell: int, problem: Problem) -> int:
    """List each home's need and flexibility above its default, at their full spans."""
    network = arrays.network
    load_limits(network, cell, arrays.default_limits_w, problem.base_w)
    count = 0
    for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
        for direction in range(2):
            floor_w = arrays.default_limits_w[direction, home]
            request_w = demand.request_w[direction, home]
            ceilings_w = (min(demand.need_w[direction, home], request_w), request_w)
            for tier in range(2):
                claim = problem.claims[count]
                claim.connection, claim.direction = home, direction
                claim.bus = network.connection_bus[home]
                claim.phase_set = get_phase_set(
                    network.connection_phases[home], len(network.phases)
                )
                claim.power_w = claim.span_w = ceilings_w[tier] - floor_w
                claim.weight = claim.priority = PRIORITY[tier]
                count += ceilings_w[tier] > floor_w
                floor_w = max(floor_w, ceilings_w[tier])
    return count


@kernel
def allocate_limits(
    arrays: CellArrays,
    method: Method,
    demand: Demand,
    grants: Int32Array,
    cells: Int32Array,
    limits_w: Int32Array,
) -> None:
    network = arrays.network
    problem = create_problem(network)
    for index in range(len(cells)):
        cell = np.int64(cells[index])
        claims = problem.claims[: _load_claims(arrays, demand, cell, problem)]
        solve_claims(network, cell, problem, claims, get_limits(arrays, grants, cell), method)
        for direction in range(2):
            for home in range(network.connection_start[cell], network.connection_start[cell + 1]):
                limits_w[direction, home] = arrays.default_limits_w[direction, home]
        for claim in claims:
            limits_w[claim.direction, claim.connection] += int(claim.power_w)


@kernel
def trace_curves(
    arrays: CellArrays, method: Method, demand: Demand, cells: Int32Array, curves: Float32Array
) -> None:
    network = arrays.network
    problem = create_problem(network)
    for index in range(len(cells)):
        cell = np.int64(cells[index])
        curve = curves[cell]
        for column in range(CURVE_SIZE):
            curve[column] = 0.0
        claims = problem.claims[: _load_claims(arrays, demand, cell, problem)]
        _trace_curve(arrays, method, cell, problem, claims, curve)
        home_count = network.connection_start[cell + 1] - network.connection_start[cell]
        curve[SPARE_W] = curve[HALF_SIZE + SPARE_W] = _SPARE_W + _SPARE_PER_HOME_W * home_count


@inner_kernel
def _trace_curve(
    arrays: CellArrays,
    method: Method,
    cell: int,
    problem: Problem,
    claims: RecordArray,
    curve: Float32Array,
) -> None:
    """Solve at each point, starting from the prices of the point before."""
    network = arrays.network
    evaluate_claims(network, cell, problem, claims)
    least, _, rating_va = get_limits(arrays, arrays.default_grants, cell)
    bands = arrays.narrowest_bands
    most = get_headroom(arrays, cell, (bands[EXPORT, cell], bands[IMPORT, cell]))
    required = compute_required_headroom(network, cell, problem.bounds)
    rise = max(min(required[EXPORT], most[EXPORT]) - least[EXPORT], 0.0)
    drop = max(min(required[IMPORT], most[IMPORT]) - least[IMPORT], 0.0)
    curve[EXTENT] = rise / arrays.squared_ratio[cell]
    curve[HALF_SIZE + EXTENT] = drop / arrays.squared_ratio[cell]
    constraints = problem.constraints[:0]
    is_constrained = False
    for point in range(POINT_COUNT):
        fraction = POINT_FRACTIONS[point]
        headroom = (least[EXPORT] + fraction * rise, least[IMPORT] + fraction * drop)
        limits = Limits(headroom, (UNLIMITED, UNLIMITED), rating_va)
        if point == 0:
            count = list_violated_constraints(network, cell, problem, len(claims), limits)
            constraints = problem.constraints[:count]
            is_constrained = start_prices(network, cell, problem, claims, constraints, limits)
        if is_constrained:
            for constraint in constraints:
                if constraint.kind == VOLTAGE and constraint.capacity > constraint.base:
                    ratio = constraint.capacity - constraint.base
                    constraint.capacity = headroom[constraint.direction]
                    ratio /= constraint.capacity - constraint.base
                    constraint.price *= ratio * ratio
            count = method.curve_iteration_count
            iterate_prices(network, cell, problem, claims, constraints, limits, method, count)
        for claim in claims:
            tier = int(claim.priority != PRIORITY[NEED])
            fits = fraction == 1.0 and required[claim.direction] <= most[claim.direction]
            column = claim.direction * HALF_SIZE + tier * POINT_COUNT + point
            curve[column] += claim.span_w if fits else claim.power_w
