"""What voltage readings prove about buses elsewhere, beside power that no meter reads.

That power is unmetered load, generation and capacitors, and the load of silent homes. A reading
contains its present effect, so only its effect between the reading and a bus is unknown.

Invariant: each bound is a mean of readings, each plus the most that unread power can add on the
path from it to the bus. The weights depend on no reading, so the bound holds if every reading is
within its meter's error, and one false reading moves it by only that reading's share. A reading of
several phases is their mean, so it reaches each one across what unbalanced power can add.

A *residual* is a true voltage less the model's. Bounds have shape (buses, P, 2): the highest
residual, and minus the lowest. A branch's *distance* is what it can add to each of those.
"""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.flows import (
    SINGLE_SHARE,
    count_scratch_rows,
    get_phase_count,
    prefetch_branch,
)
from cellvpp.envelopes.safety.residuals import list_readings, select_reading_rows, sum_phases
from cellvpp.envelopes.safety.sweeps import add_vector, count_largest_span, create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Float64Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    compute_absolute,
    convert_lanes,
    load_vector,
    select_by_sign,
    select_smaller,
    store_vector,
    swap_pairs,
)

# Evidence has shape (buses, 2, P, 2): the weighted sums of the bounds, and their weights.
SUM: Final = 0
WEIGHT: Final = 1
_MIN_WEIGHT: Final = 1e-6  # less is the rounding error of a difference
_READING_WIDTH_PU: Final = 2 * METER_ERROR_PU  # a branch of this width halves a reading's weight
_SINGLE: Final = np.float32(0)  # selects the precision of `convert_lanes`
_DOUBLE: Final = np.float64(0)
_SHARE_BY_PHASE_SET: Final = SINGLE_SHARE.max(axis=1)


class Imbalance(NamedTuple):
    """Bounds on the unread power that is not equal on all phases."""

    source_pu: Float32Array  # (cells,) by which the residuals of two phases of an LV source differ
    path_pu: Float32Array  # (buses, P, 2) its effect from there to each bus


class Bounds(NamedTuple):
    """Without the meter's error. A bound with no reading is infinite."""

    all_pu: Float32Array  # from every reading of the bus's tree
    outside_pu: Float32Array  # from those that are not below the bus


def compute_attenuation(weight: Any, width_pu: Any) -> Any:
    """Return the part of `weight` that crosses a branch whose distances sum to +-`width_pu`."""
    return 1 / (1 + weight * width_pu * (1 / _READING_WIDTH_PU))


_compute_attenuation = inline_kernel(compute_attenuation)


@inline_kernel
def _cross_branch(sums_pu: Vector, weights: Vector, distance_pu: Vector) -> tuple[Vector, Vector]:
    factors = _compute_attenuation(weights, compute_absolute(distance_pu + swap_pairs(distance_pu)))
    return factors * (sums_pu + weights * distance_pu), factors * weights


@inline_kernel
def _bound_deviation(path_pu: Vector, source_pu: Any, is_read: Vector, share: Any) -> Vector:
    """Return how far each row may be from the mean of the phases that `is_read` marks.

    r_p - mean(r) = (1 - share) r_p - share * (the sum of the other phases' r)
    """
    opposite_pu = swap_pairs(path_pu) * is_read
    return (path_pu + source_pu) * (1 - share) + (sum_phases(opposite_pu) - opposite_pu) * share


@inline_kernel
def _load_evidence(evidence: Float64Array, bus: int, zeros: Vector) -> tuple[Vector, Vector]:
    return load_vector(evidence, (bus, SUM), zeros), load_vector(evidence, (bus, WEIGHT), zeros)


@inline_kernel
def _add_evidence(evidence: Float64Array, bus: Any, sums_pu: Vector, weights: Vector) -> None:
    add_vector(evidence, (bus, SUM), convert_lanes(sums_pu, _DOUBLE))
    add_vector(evidence, (bus, WEIGHT), convert_lanes(weights, _DOUBLE))


@inline_kernel
def _store_bound(bound_pu: Float32Array, bus: int, sums_pu: Vector, weights: Vector) -> None:
    sums_pu, weights = convert_lanes(sums_pu, _SINGLE), convert_lanes(weights, _SINGLE)
    store_vector(bound_pu, (bus,), select_by_sign(weights, sums_pu / weights, np.inf))


@inner_kernel
def _spread_tree(
    trees: Trees,
    tree: int,
    distance_pu: Float32Array,
    scratch: tuple[Float64Array, Float64Array],
    bounds: Bounds,
) -> None:
    """Combine the evidence at each bus, the first of `scratch`, with that of its whole tree.

    `scratch` counts from the tree's first bus. Weights combine as conductances, with a branch's
    width as resistance. `bounds.outside_pu` may be empty.
    """
    (evidence, sent), zeros, first_bus = scratch, create_bus_zeros(trees), trees.bus_start[tree]
    bus_count = trees.bus_start[tree + 1] - first_bus
    for bus in range(bus_count - 1, 0, -1):
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        if parent != bus:
            own_pu = convert_lanes(load_vector(distance_pu, (first_bus + bus,), zeros), _DOUBLE)
            crossed = _cross_branch(*_load_evidence(evidence, bus, zeros), swap_pairs(own_pu))
            for kind in range(2):
                store_vector(sent, (bus, kind), crossed[kind])
                add_vector(evidence, (parent, kind), crossed[kind])
    for bus in range(bus_count):
        sums_pu, weights = _load_evidence(evidence, bus, zeros)
        outside_pu = outside_weights = convert_lanes(zeros, _DOUBLE)
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        if parent != bus:
            above, own = _load_evidence(evidence, parent, zeros), _load_evidence(sent, bus, zeros)
            excess = above[WEIGHT] - own[WEIGHT] - _MIN_WEIGHT
            outside_pu, outside_weights = _cross_branch(
                select_by_sign(excess, above[SUM] - own[SUM], 0),
                select_by_sign(excess, above[WEIGHT] - own[WEIGHT], 0),
                convert_lanes(load_vector(distance_pu, (first_bus + bus,), zeros), _DOUBLE),
            )
            sums_pu, weights = sums_pu + outside_pu, weights + outside_weights
            store_vector(evidence, (bus, SUM), sums_pu)
            store_vector(evidence, (bus, WEIGHT), weights)
        _store_bound(bounds.all_pu, first_bus + bus, sums_pu, weights)
        if len(bounds.outside_pu):
            _store_bound(bounds.outside_pu, first_bus + bus, outside_pu, outside_weights)


@kernel
def spread_evidence(trees: Trees, distance_pu: Float32Array, evidence: Float64Array) -> Bounds:
    """Return the bounds from the `evidence` at each bus, which this overwrites."""
    bounds = Bounds(np.empty_like(distance_pu), np.empty_like(distance_pu))
    sent = np.empty_like(evidence)  # to each bus's parent
    for tree in range(len(trees.bus_start) - 1):
        _spread_tree(trees, tree, distance_pu, (evidence[trees.bus_start[tree] :], sent), bounds)
    return bounds


def allocate_cell_evidence(trees: Trees) -> tuple[Float32Array, Float64Array]:
    """Return uninitialised `results` for `spread_readings`."""
    shape = trees.phase_count, 2
    bound_pu = np.empty((len(trees.branches), *shape), np.float32)
    return bound_pu, np.empty((len(trees.bus_start) - 1, 2, *shape))


@kernel
def spread_readings(
    trees: Trees,
    selected: Int32Array,
    distances: tuple[Float32Array, Imbalance],
    residual_pu: Float32Array,
    results: tuple[Float32Array, Float64Array],
) -> None:
    """Write `Bounds.all_pu` and the root's evidence of each `selected` tree to `results`.

    `residual_pu` has the connections' residuals, or NaN.
    """
    (distance_pu, imbalance), (bound_pu, root_evidence) = distances, results
    bounds = Bounds(bound_pu, bound_pu[:0])
    evidence = np.empty((count_scratch_rows(trees), 2, get_phase_count(trees), 2))
    sent, zeros = np.empty_like(evidence), convert_lanes(create_bus_zeros(trees), _DOUBLE)
    indices = np.empty(count_largest_span(trees.connection_start, selected), np.uint32)
    for tree in selected:
        for bus in range(trees.bus_start[tree + 1] - trees.bus_start[tree]):
            prefetch_branch(trees, trees.bus_start[tree] + bus)
            store_vector(evidence, (bus, SUM), zeros)
            store_vector(evidence, (bus, WEIGHT), zeros)
        first, stop = trees.connection_start[tree], trees.connection_start[tree + 1]
        tree_pu = residual_pu[first:stop]
        for index in range(list_readings((tree_pu, tree_pu), len(tree_pu), indices)):
            connection = np.uint32(first + indices[index])
            bus, own = trees.connection_bus[connection], residual_pu[connection]
            own_pu, is_read = select_reading_rows(
                trees, connection, (own, own), create_bus_zeros(trees)
            )
            read_pu = select_by_sign(is_read, own_pu, 0)
            share = _SHARE_BY_PHASE_SET[trees.connection_set[connection]]
            if share < 1:
                path_pu = load_vector(imbalance.path_pu, (trees.bus_start[tree] + bus,), is_read)
                deviation_pu = _bound_deviation(path_pu, imbalance.source_pu[tree], is_read, share)
                sums_pu, weights = _cross_branch(read_pu, is_read, deviation_pu)
                _add_evidence(evidence, bus, sums_pu, weights)
            else:
                _add_evidence(evidence, bus, read_pu, is_read)
        _spread_tree(trees, tree + 0, distance_pu, (evidence, sent), bounds)
        for kind in range(2):
            store_vector(root_evidence, (tree, kind), load_vector(evidence, (0, kind), zeros))


@kernel
def tighten_bounds(trees: Trees, distance_pu: Float32Array, bound_pu: Float32Array) -> None:
    """Lower each of `bound_pu`, in place, to its parent's plus its distance."""
    zeros = create_bus_zeros(trees)
    for bus in range(len(trees.branches)):
        parent = trees.branches[bus].parent
        if parent != bus:
            above_pu = load_vector(bound_pu, (parent,), zeros) + load_vector(
                distance_pu, (bus,), zeros
            )
            store_vector(
                bound_pu, (bus,), select_smaller(above_pu, load_vector(bound_pu, (bus,), zeros))
            )


@kernel
def refer_evidence(
    evidence: Float64Array,
    distance_pu: Float32Array,
    ports: tuple[Int64Array, Int64Array, Float32Array],
    port_evidence: Float64Array,
) -> None:
    """Move each cell's `evidence` across its first branch, to the zeros of its MV bus.

    `ports` has each cell's own MV bus, the MV phase of each of its phases, and its ratio. A cell
    has at most the weight of one reading, because a wrong tap shifts all of its own.
    """
    (buses, port_phases, ratios), phases = ports, range(evidence.shape[2])
    for cell in range(len(evidence)):
        own = port_evidence[buses[cell]]
        for side in range(2):
            for phase in phases:
                weight, back_pu = (
                    evidence[cell, WEIGHT, phase, side],
                    distance_pu[cell, phase, 1 - side],
                )
                sum_pu = (evidence[cell, SUM, phase, side] + weight * back_pu) / ratios[cell]
                factor = _compute_attenuation(weight, abs(distance_pu[cell, phase, side] + back_pu))
                own[SUM, port_phases[cell, phase], side] += factor * sum_pu
                own[WEIGHT, port_phases[cell, phase], side] += factor * weight
            for phase in phases:
                divisor = max(own[WEIGHT, phase, side], 1)
                own[SUM, phase, side] /= divisor
                own[WEIGHT, phase, side] /= divisor


@kernel
def apply_prior(bound_pu: Float32Array, buses: Int64Array, prior_pu: Float32Array) -> None:
    """Lower each side of `buses` to its `prior_pu`, unless the other side of a phase refutes it."""
    phases = range(bound_pu.shape[1])
    for index, bus in enumerate(buses):
        upper_pu = lower_pu = np.float32(-np.inf)  # the worst bound of each refuted side
        for side in range(2):
            is_refuted, worst_pu = False, np.float32(-np.inf)
            for phase in phases:
                own_pu, planned_pu = bound_pu[bus, phase, side], prior_pu[index, phase, side]
                is_refuted |= -bound_pu[bus, phase, 1 - side] > planned_pu
                worst_pu = np.maximum(worst_pu, own_pu if np.isfinite(own_pu) else planned_pu)
            if is_refuted:
                upper_pu, lower_pu = (upper_pu, worst_pu) if side else (worst_pu, lower_pu)
        for phase in phases:
            for side in range(2):
                allowed_pu = np.maximum(
                    prior_pu[index, phase, side], lower_pu if side else upper_pu
                )
                bound_pu[bus, phase, side] = np.minimum(bound_pu[bus, phase, side], allowed_pu)
