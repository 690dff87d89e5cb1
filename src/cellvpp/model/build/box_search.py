"""A hill climb through the boxes of limits that one three-phase cell admits.

The boxes whose AC solution is furthest from the bounds put a few large limits on one or two phases
of one circuit. No policy allocates them for a typical demand, so the climb mutates groups of homes.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, ComplexArray, Float64Array, Int32Array
from cellvpp.compiler import allocating_kernel, borrowing_kernel, inner_kernel, kernel
from cellvpp.envelopes.ac.corners import CornerArrays, Target, climb_gradient
from cellvpp.envelopes.safety.bounds import compute_bounds, compute_required_headroom, load_tree
from cellvpp.envelopes.safety.network import Network, Record, RecordArray
from cellvpp.envelopes.safety.paths import mark_path

LOADING: Final = 2  # the objective after those of the two directions

_DIVERGENCE_STEP: Final = 0.125  # added to the factor for each box that has no AC solution
_MAX_HALVING_COUNT: Final = 20
# A factor hardly depends on the scale of its box. A loading is proportional to it.
_BISECTION_STEP_COUNTS: Final = (1, 1, 7)
_SCALE_FACTORS: Final = (0.0, 0.5, 2.0)
_RESTART_PROBABILITY: Final = (
    0.3  # of a corner search from a random start, not from the best corner
)


class BoxSearch(NamedTuple):
    """One cell of `network`."""

    network: Network
    cell: int
    branches: RecordArray  # the cell's
    corners: CornerArrays
    headroom: Float64Array  # (2,) the rise and the drop of squared voltage that a box may cause
    largest_limits_w: Float64Array  # (2, homes)
    limits_w: Int32Array  # scratch space for all homes of `network`


class ScoredBox(NamedTuple):
    """`score` is the margin's factor that the box needs, or its highest fraction of a rating."""

    score: float
    excess: float  # of the AC deviation over its bound, margin included
    limits_w: Int32Array  # (2, homes)
    effect: ComplexArray  # selects its worst corner


@kernel
def climb_boxes(
    search: BoxSearch,
    objective: int,
    step_count: int,
    safety_factor: float,
    generator: np.random.Generator,
) -> ScoredBox:
    """Return the best box in `step_count` mutations of an empty one, with the largest excess.

    The cell's margin rises to `safety_factor` times each factor as soon as that is found, so the
    climb spends no steps on boxes that the final margin excludes.
    """
    margin = search.network.unbalance_margin[search.cell]
    no_effect = np.zeros((len(search.branches), 3), np.complex128)
    best = ScoredBox(-np.inf, -np.inf, np.zeros(search.largest_limits_w.shape, np.int32), no_effect)
    box_w, max_excess = np.zeros(search.largest_limits_w.shape), -np.inf
    for _ in range(step_count + 1):
        limits_w = np.empty_like(best.limits_w)
        if not _scale_to_fit(search, box_w, _BISECTION_STEP_COUNTS[objective], limits_w):
            break  # unsafe with no device power, which the caller reports by bus
        start = best.effect
        if generator.random() < _RESTART_PROBABILITY:
            start = np.empty_like(no_effect)
            for phase in range(3):
                start[:, phase] = np.sign(generator.random() - 0.5)
        if objective == LOADING:
            scored = _measure_loading(search, limits_w, start)
        else:
            scored = _measure_factor(search, objective, limits_w, start)
            if scored.score == np.inf:
                margin[objective] += safety_factor * _DIVERGENCE_STEP
            else:
                margin[objective] = max(margin[objective], safety_factor * scored.score)
        max_excess = max(max_excess, scored.excess)
        if best.score < scored.score < np.inf:
            best = scored
        _mutate_box(search, best.limits_w, generator, box_w)
    return ScoredBox(best.score, max_excess, best.limits_w, best.effect)


@borrowing_kernel
def _compute_headroom(network: Network, cell: int, limits_w: Int32Array) -> tuple[float, float]:
    tree = load_tree(network, cell, limits_w)
    compute_bounds(tree)
    return compute_required_headroom(tree)


@inner_kernel
def _try_box(search: BoxSearch, box_w: Float64Array, scale: float, limits_w: Int32Array) -> bool:
    """Set `limits_w`, leave their bounds in `network.buses`, and return whether they fit."""
    first_home = search.network.connection_start[search.cell]
    for direction, home in np.ndindex(box_w.shape):
        limits_w[direction, home] = scale * box_w[direction, home]
        search.limits_w[direction, first_home + home] = limits_w[direction, home]
    rise, drop = _compute_headroom(search.network, search.cell, search.limits_w)
    return bool(rise <= search.headroom[EXPORT] and drop <= search.headroom[IMPORT])


@inner_kernel
def _scale_to_fit(
    search: BoxSearch, box_w: Float64Array, bisection_step_count: int, limits_w: Int32Array
) -> bool:
    """`_try_box` with about the largest scale up to 1 that fits."""
    scale = 1.0
    while not _try_box(search, box_w, scale, limits_w):
        if scale < 0.5**_MAX_HALVING_COUNT:
            return False
        scale /= 2
    fits, increment = True, scale
    for _ in range(bisection_step_count if scale < 1.0 else 0):
        increment /= 2
        fits = _try_box(search, box_w, scale + increment, limits_w)
        scale += fits * increment
    return fits or _try_box(search, box_w, scale, limits_w)


@allocating_kernel
def _measure_factor(
    search: BoxSearch, direction: int, limits_w: Int32Array, start: ComplexArray
) -> ScoredBox:
    """Solve the node with the highest linear bound, at the edge of the box's least voltage band.

    factor = (AC deviation - linear bound) / (peak linear deviation of the bus)^2
    """
    network, margin = search.network, search.network.unbalance_margin[search.cell]
    target, target_peak, usage, linear_usage = Target(direction, 0, 0), 0.0, -np.inf, -np.inf
    for bus in range(len(start)):
        bounds, relaxation = network.buses[bus].deviation, search.branches[bus].relaxation
        peak = _compute_linear_peak(bounds, margin)
        for phase in range(3):
            node_usage = bounds[phase, direction] - relaxation[phase, direction]
            usage = max(usage, node_usage)
            # Of equal nodes, the one nearest to the source has the lowest peak and needs the most.
            if node_usage - margin[direction] * peak**2 > linear_usage + 1e-12:
                target, target_peak = Target(direction, bus, phase), peak
                linear_usage = node_usage - margin[direction] * peak**2
    no_load_pu = _compute_no_load_pu(network, direction, usage)
    corner = climb_gradient(search.corners, limits_w, no_load_pu, target, start)
    excess = corner.deviation - network.buses[target.bus].deviation[target.phase, direction]
    factor = (excess + margin[direction] * target_peak**2) / (target_peak**2 + 1e-5)
    return ScoredBox(factor, excess, limits_w, corner.effect)


@inner_kernel
def _compute_linear_peak(bounds: Float64Array, margin: Float64Array) -> float:
    """Solve bound = peak + margin * peak^2 for a bus's `bounds`, of shape (3, 2)."""
    peak = 0.0
    for direction in range(2):
        bound = max(bounds[0, direction], bounds[1, direction], bounds[2, direction], 0.0)
        peak = max(peak, 2 * bound / (1 + np.sqrt(1 + 4 * margin[direction] * bound)))
    return peak


@allocating_kernel
def _measure_loading(search: BoxSearch, limits_w: Int32Array, start: ComplexArray) -> ScoredBox:
    """Solve the worst corner below the branch whose bound is nearest to its rating."""
    target, highest = Target(0, 0, 0), 0.0
    weights = np.empty(start.shape)
    for bus, phase in np.ndindex(start.shape):
        branch: Record = search.branches[bus]
        bounds: Record = search.network.buses[bus]
        is_waived = branch.is_rating_waived[phase, EXPORT] | branch.is_rating_waived[phase, IMPORT]
        weights[bus, phase] = 0.0 if is_waived else 1.0 / branch.rating_va
        for direction in range(2):
            squared_flow = bounds.squared_flow[phase, direction]
            if squared_flow * weights[bus, phase] ** 2 > highest:
                target = Target(direction, bus, phase)
                highest = squared_flow * weights[bus, phase] ** 2
    no_load_pu = _compute_no_load_pu(search.network, IMPORT + 0, search.headroom[IMPORT])
    corner = climb_gradient(search.corners, limits_w, no_load_pu, target, start)
    return ScoredBox((weights * corner.current_va).max(), 0.0, limits_w, corner.effect)


@inner_kernel
def _compute_no_load_pu(network: Network, direction: int, deviation: float) -> float:
    """Return the voltage from which `deviation` reaches the limit of `direction`."""
    if direction == EXPORT:
        return float(np.sqrt(network.max_squared_pu - deviation))
    return float(np.sqrt(network.min_squared_pu + deviation))


@allocating_kernel
def _mutate_box(
    search: BoxSearch, limits_w: Int32Array, generator: np.random.Generator, box_w: Float64Array
) -> None:
    """Give a group of homes one limit in one direction, or rescale it or all other homes."""
    is_selected = _draw_group(search, generator)
    action = int(4 * generator.random())
    share = is_selected.sum() ** -generator.random()
    kept_scale = 0.5 + 0.5 * generator.random()
    scale = _SCALE_FACTORS[int(len(_SCALE_FACTORS) * generator.random())]
    for direction, home in np.ndindex(box_w.shape):
        limit_w, largest_w = (
            1.0 * limits_w[direction, home],
            search.largest_limits_w[direction, home],
        )
        if action >= 2:
            limit_w *= scale if is_selected[home] == (action == 2) else 1.0
        elif is_selected[home]:
            limit_w = share * largest_w * (direction == action)
        else:
            limit_w *= kept_scale
        box_w[direction, home] = min(limit_w, largest_w)


@allocating_kernel
def _draw_group(search: BoxSearch, generator: np.random.Generator) -> BoolArray:
    """Select the homes of a random subtree, usually only those of one phase set."""
    home_bus, parent = search.corners.home_bus, search.corners.tree.parent
    phase_sets = search.network.connection_set[search.network.connection_start[search.cell] :]
    chosen_home = int(len(home_bus) * generator.random())
    junctions = np.zeros_like(parent)
    mark_path(parent, home_bus[chosen_home] + 0, np.zeros_like(parent), junctions)
    home_counts = np.zeros_like(parent)
    for bus in home_bus:
        home_counts[junctions[bus]] += 1
    depth, missing_count = len(parent), int(len(home_bus) ** generator.random())
    while missing_count > 0:
        depth -= 1
        missing_count -= home_counts[depth]
    has_all_phases = generator.random() < 0.2
    is_selected = np.empty(len(home_bus), np.bool_)
    for home, bus in enumerate(home_bus):
        is_on_phase = has_all_phases or phase_sets[home] == phase_sets[chosen_home]
        is_selected[home] = is_on_phase and junctions[bus] >= depth
    return is_selected
