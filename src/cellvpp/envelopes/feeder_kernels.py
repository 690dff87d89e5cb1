"""The kernels behind `FeederModel`."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.compiler import kernel
from cellvpp.envelopes.bands import round_band_down, square_band
from cellvpp.envelopes.bounds import (
    DEVIATION,
    SQUARED_FLOW,
    Bounds,
    compute_bounds,
    compute_required_headroom,
    create_bounds,
    load_limits,
)
from cellvpp.envelopes.compiler import inner_kernel
from cellvpp.envelopes.curves import (
    EXTENT,
    HALF_SIZE,
    POINT_COUNT,
    PRIORITY,
    SPARE,
    SPARE_W,
    TIER_COUNT,
)
from cellvpp.envelopes.grants import BAND
from cellvpp.envelopes.network import UNLIMITED, Network, get_phase_set
from cellvpp.envelopes.problem import Limits, Problem, create_problem, evaluate_claims
from cellvpp.envelopes.solver import Method, solve_claims

# Squared voltage, about 0.01 pu, that a band includes beyond a curve's extent if it is free. A new
# EV at the far end of a circuit needs about that much.
_SPARE_HEADROOM: Final = 0.02


class FeederArrays(NamedTuple):
    network: Network
    source_squares: Float64Array  # (2, feeders) -V_max^2 and V_min^2 of the buses at no load
    home_counts: Int32Array  # (cells,)
    default_grants: Int32Array
    root_rating_va: Float64Array  # (feeders,) also when thermal limits are off
    default_root_va: Float64Array  # (2, feeders) the rating that the default grants use


class FeederState(NamedTuple):
    """What a set of budgets does to the feeders."""

    narrowest_bands: Int32Array  # (2, cells) with every cell at its full budget
    root_va: Float64Array  # (2, feeders) the rating that the first branch needs


@inner_kernel
def _get_limits(arrays: FeederArrays, rating_factor: Float32Array, feeder: int) -> Limits:
    network = arrays.network
    rating_va = 1.0 * network.rating_va[network.bus_start[feeder]]
    if rating_factor[feeder] < 1.0:
        rating_va = rating_factor[feeder] * arrays.root_rating_va[feeder]
    return Limits(
        (
            arrays.source_squares[EXPORT, feeder] + network.max_squared_pu,
            arrays.source_squares[IMPORT, feeder] - network.min_squared_pu,
        ),
        (UNLIMITED, UNLIMITED),
        (
            max(rating_va, arrays.default_root_va[EXPORT, feeder]),
            max(rating_va, arrays.default_root_va[IMPORT, feeder]),
        ),
    )


@inner_kernel
def _get_narrowest_band(
    arrays: FeederArrays, bounds: Bounds, feeder: int, cell: int, direction: int
) -> int:
    bus = arrays.network.connection_bus[cell]
    deviation = 0.0
    for phase in range(len(arrays.network.phases)):
        deviation = max(deviation, bounds.usage[bus, phase, DEVIATION + direction])
    return round_band_down(arrays.source_squares[direction, feeder] - deviation)


@kernel
def check_grants(
    arrays: FeederArrays,
    grants: Int32Array,
    rating_factor: Float32Array,
    feeders: Int32Array,
    state: FeederState,
) -> BoolArray:
    """Return whether each feeder can honour `grants`, and fill in its part of `state`."""
    network = arrays.network
    fits = np.empty(len(feeders), np.bool_)
    bounds = create_bounds(network)
    for index in range(len(feeders)):
        feeder = np.int64(feeders[index])
        load_limits(network, feeder, grants, bounds.power_w)
        compute_bounds(network, feeder, bounds)
        limits = _get_limits(arrays, rating_factor, feeder)
        required = compute_required_headroom(network, feeder, bounds)
        is_safe = True
        for direction in range(2):
            root_va = 0.0
            for phase in range(len(network.phases)):
                square = arrays.source_squares[IMPORT, feeder]
                square -= bounds.usage[0, phase, DEVIATION + IMPORT] if direction == IMPORT else 0.0
                square = min(max(square, network.min_squared_pu), 1.0)
                root_va = max(
                    root_va, (bounds.usage[0, phase, SQUARED_FLOW + direction] / square) ** 0.5
                )
            state.root_va[direction, feeder] = root_va
            is_safe &= root_va <= limits.root_rating_va[direction]
            is_safe &= required[direction] <= limits.headroom[direction]
            for cell in range(
                network.connection_start[feeder], network.connection_start[feeder + 1]
            ):
                band = _get_narrowest_band(arrays, bounds, feeder, cell, direction)
                state.narrowest_bands[direction, cell] = band
                is_safe &= grants[BAND + direction, cell] <= band
        fits[index] = is_safe
    return fits


@inner_kernel
def _load_claims(arrays: FeederArrays, curves: Float32Array, feeder: int, problem: Problem) -> int:
    """List every tier of every cell, even an empty one: its curve guards the default band."""
    network = arrays.network
    load_limits(network, feeder, arrays.default_grants, problem.base_w)
    count = 0
    for cell in range(network.connection_start[feeder], network.connection_start[feeder + 1]):
        for direction in range(2):
            half = curves[cell, direction * HALF_SIZE :]
            default_square = square_band(arrays.default_grants[BAND + direction, cell])
            for tier in range(TIER_COUNT):
                claim, curve = problem.claims[count], problem.curves[count]
                curve.max_deviation = arrays.source_squares[direction, feeder] - default_square
                curve.extent = 0.0 if tier == SPARE else half[EXTENT]
                span_w = 0.0
                for point in range(POINT_COUNT):
                    column = SPARE_W if tier == SPARE else tier * POINT_COUNT + point
                    curve.points_w[point] = span_w = max(span_w, 1.0 * half[column])
                claim.connection, claim.direction = cell, direction
                claim.bus = network.connection_bus[cell]
                claim.phase_set = get_phase_set(
                    network.connection_phases[cell], len(network.phases)
                )
                claim.power_w = claim.span_w = int(span_w)
                claim.priority = PRIORITY[tier]
                claim.weight = PRIORITY[tier] * span_w / 3000.0 + 1e-9
                count += 1
    return count


@kernel
def allocate_grants(
    arrays: FeederArrays,
    method: Method,
    curves: Float32Array,
    rating_factor: Float32Array,
    feeders: Int32Array,
    grants: Int32Array,
) -> None:
    network, defaults = arrays.network, arrays.default_grants
    problem = create_problem(network)
    for index in range(len(feeders)):
        feeder = np.int64(feeders[index])
        claims = problem.claims[: _load_claims(arrays, curves, feeder, problem)]
        limits = _get_limits(arrays, rating_factor, feeder)
        solve_claims(network, feeder, problem, claims, limits, method)
        evaluate_claims(network, feeder, problem, claims)
        for cell in range(network.connection_start[feeder], network.connection_start[feeder + 1]):
            for direction in range(2):
                half = curves[cell, direction * HALF_SIZE :]
                default_band = defaults[BAND + direction, cell]
                extent = half[EXTENT] + (_SPARE_HEADROOM if half[SPARE_W] > 0.0 else 0.0)
                band = min(
                    round_band_down(square_band(default_band) + extent),
                    _get_narrowest_band(arrays, problem.bounds, feeder, cell, direction),
                )
                grants[BAND + direction, cell] = max(band, default_band)
                grants[direction, cell] = defaults[direction, cell]
        for claim in claims:
            grants[claim.direction, claim.connection] += int(claim.power_w)
