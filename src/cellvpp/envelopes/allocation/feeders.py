"""The kernels behind `FeederModel`."""

from typing import Final, NamedTuple

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.compiler import borrowing_kernel, inner_kernel
from cellvpp.envelopes.allocation.curves import EXTENT, HALF_SIZE, SPARE_W, interpolate_curve
from cellvpp.envelopes.allocation.prices import respond_to_prices
from cellvpp.envelopes.allocation.problem import (
    TIER_COUNT,
    VOLTAGE,
    Limits,
    Method,
    Problem,
    define_constraint,
    evaluate_claims,
    list_constraints,
    load_defaults,
)
from cellvpp.envelopes.allocation.solver import (
    MAX_ITERATION_COUNT,
    adjust_prices,
    repair_claims,
    start_prices,
)
from cellvpp.envelopes.safety.bands import round_band_down, square_band
from cellvpp.envelopes.safety.bounds import (
    Tree,
    compute_bounds,
    compute_required_headroom,
    get_loading_va,
    load_tree,
)
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.envelopes.safety.network import UNLIMITED, Network, RecordArray

# Squared voltage, about 0.01 pu, that a band includes beyond a curve's extent if it is free. A new
# EV at the far end of a circuit needs about that much.
_SPARE_HEADROOM: Final = 0.02
_HOME_CLAIM_W: Final = 3000.0  # a cell's claim has the weight of one home's per this much power
_DAMPING: Final = 0.3
_RATE_SCALE: Final = 1.5  # over the iteration count
_SLOPE_WIDTH: Final = 0.1  # of a curve's extent; makes the slope continuous at its points


class FeederArrays(NamedTuple):
    network: Network
    claims: RecordArray  # scratch space
    constraints: RecordArray  # scratch space
    source_squares: Float64Array  # (2, feeders) -V_max^2 and V_min^2 of the buses at no load
    default_grants: Int32Array
    root_rating_va: Float64Array  # (feeders,) also when thermal limits are off
    default_root_va: Float64Array  # (2, feeders) the rating that the default grants need


class FeederLoading(NamedTuple):
    """What a set of budgets does to the feeders."""

    fits: BoolArray  # (feeders,)
    narrowest_bands: Int32Array  # (2, cells) with every cell at its full budget
    root_va: Float64Array  # (2, feeders) the rating that the first branch needs


@inner_kernel
def _get_limits(arrays: FeederArrays, rating_factor: float, feeder: int) -> Limits:
    network = arrays.network
    rating_va = 1.0 * network.branches[network.bus_start[feeder]].rating_va
    if rating_factor < 1.0:
        rating_va = rating_factor * arrays.root_rating_va[feeder]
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
def _get_narrowest_band(tree: Tree, bus: int, direction: int, source_square: float) -> int:
    deviation = -UNLIMITED  # it can be negative behind a regulator
    for phase in range(len(tree.buses[bus].deviation)):
        deviation = max(deviation, tree.buses[bus].deviation[phase, direction])
    if direction == IMPORT and deviation > source_square:
        return 0  # the bound admits a voltage collapse
    return round_band_down(source_square - deviation)


@borrowing_kernel
def check_grants(
    arrays: FeederArrays,
    grants: Int32Array,
    rating_factor: Float32Array,
    feeders: Int32Array,
    loading: FeederLoading,
) -> None:
    """Write the part of `loading` that belongs to `feeders`."""
    network, cell_start = arrays.network, arrays.network.connection_start
    for index in range(len(feeders)):
        feeder = feeders[index] + 0  # widens to int64, so that callees compile once
        tree = load_tree(network, feeder, grants)
        compute_bounds(tree)
        headroom, _, root_rating_va = _get_limits(arrays, rating_factor[feeder], feeder)
        required = compute_required_headroom(tree)
        fits = True
        for direction in range(2):
            root, root_va = tree.buses[0], 0.0
            for phase in range(len(root.deviation)):
                root_va = max(root_va, get_loading_va(tree, 0, phase, direction, headroom[IMPORT]))
            loading.root_va[direction, feeder] = root_va
            fits &= root_va <= root_rating_va[direction]
            fits &= required[direction] <= headroom[direction]
            source = arrays.source_squares[direction, feeder]
            for cell in range(cell_start[feeder], cell_start[feeder + 1]):
                band = _get_narrowest_band(tree, network.connection_bus[cell], direction, source)
                loading.narrowest_bands[direction, cell] = band
                fits &= grants[BAND + direction, cell] <= band
        loading.fits[feeder] = fits


@borrowing_kernel
def allocate_grants(
    arrays: FeederArrays,
    method: Method,
    curves: Float32Array,
    rating_factor: Float32Array,
    feeders: Int32Array,
    grants: Int32Array,
) -> None:
    network, cell_start = arrays.network, arrays.network.connection_start
    for index in range(len(feeders)):
        feeder = feeders[index] + 0  # widens to int64, so that callees compile once
        problem = _load_problem(arrays, method, curves, rating_factor[feeder], feeder)
        start_prices(problem)
        respond_to_prices(problem, method.equalise, 1.0)
        for iteration in range(MAX_ITERATION_COUNT):
            if adjust_prices(problem, method, iteration) < method.tolerance:
                break
            # A constant rate oscillates. `maximise` keeps one, to follow its moving weights.
            rate = _DAMPING if method.maximise else min(_DAMPING, _RATE_SCALE / (iteration + 1))
            _follow_curves(problem, curves, rate)
        repair_claims(problem, method)
        for cell in range(cell_start[feeder], cell_start[feeder + 1]):
            for direction in range(2):
                half = curves[cell, direction * HALF_SIZE :]
                default_band = arrays.default_grants[BAND + direction, cell]
                extent = half[EXTENT] + (_SPARE_HEADROOM if half[SPARE_W] > 0.0 else 0.0)
                bus, source = network.connection_bus[cell], arrays.source_squares[direction, feeder]
                band = min(
                    round_band_down(square_band(default_band) + extent),
                    _get_narrowest_band(problem.tree, bus, direction, source),
                )
                grants[BAND + direction, cell] = max(band, default_band)
                grants[direction, cell] = arrays.default_grants[direction, cell]
        for claim in problem.claims:
            grants[claim.direction, claim.connection] += int(claim.power_w)


@inner_kernel
def _load_problem(
    arrays: FeederArrays, method: Method, curves: Float32Array, rating_factor: float, feeder: int
) -> Problem:
    """List, for each cell and direction, a claim per tier and a default band limit per phase."""
    network, claims, constraints = arrays.network, arrays.claims, arrays.constraints
    tree = load_defaults(network, feeder, arrays.default_grants)
    claim_count = count = 0
    for cell in range(network.connection_start[feeder], network.connection_start[feeder + 1]):
        bus = network.connection_bus[cell] + 0
        for direction in range(2):
            capacity = arrays.source_squares[direction, feeder]
            capacity -= square_band(arrays.default_grants[BAND + direction, cell])
            for phase in range(len(tree.buses[bus].deviation)):
                define_constraint(constraints[count], (VOLTAGE, direction, bus, phase), capacity)
                count += 1
            for tier in range(TIER_COUNT):
                claim = claims[claim_count]
                claim.connection, claim.direction, claim.tier = cell, direction, tier
                claim.bus, claim.phase_set = bus, network.connection_set[cell]
                span_w = interpolate_curve(curves[cell, direction * HALF_SIZE :], tier, UNLIMITED)
                claim.power_w = claim.span_w = span_w
                claim.weight = method.priorities[tier] * span_w / _HOME_CLAIM_W
                claim_count += 1
    evaluate_claims(tree, claims[:claim_count])
    limits = _get_limits(arrays, rating_factor, feeder)
    count += list_constraints(tree, limits, constraints[count:])
    return Problem(tree, claims[:claim_count], constraints[:count], limits.headroom[IMPORT])


@inner_kernel
def _follow_curves(problem: Problem, curves: Float32Array, rate: float) -> None:
    """Move each span toward what the cell can use at its present terminal voltage.

    A cell that its curve holds back charges its neighbours for moving that voltage: the surcharge
    is its surplus per watt times the curve's slope.
    """
    tree, claims, constraints, _ = problem
    phase_count = len(tree.buses[0].deviation)
    for index in range(len(claims) // TIER_COUNT):
        bands = constraints[index * phase_count : (index + 1) * phase_count]
        headroom, surcharge = UNLIMITED, 0.0
        for band in bands:
            headroom = min(headroom, band.capacity - band.usage)
        for tier in range(TIER_COUNT - 1):
            claim = claims[index * TIER_COUNT + tier]
            half = curves[claim.connection, claim.direction * HALF_SIZE :]
            claim.span_w += rate * (interpolate_curve(half, tier, headroom) - claim.span_w)
            width = _SLOPE_WIDTH * half[EXTENT] + 1e-9
            gain_w = interpolate_curve(half, tier, headroom + width)
            gain_w -= interpolate_curve(half, tier, headroom - width)
            price = tree.buses[claim.bus].power_price[claim.phase_set, claim.direction]
            surplus = claim.weight / (claim.span_w + 1.0) - price
            surcharge += max(surplus, 0.0) * max(gain_w, 0.0) / (2.0 * width)
        for band in bands:
            band.surcharge += rate * (surcharge / phase_count - band.surcharge)
