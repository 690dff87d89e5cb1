"""The box row, and lease rule 6 on it: how far limits must fall, and how far they may rise.

Each function moves a connection only for the rows that it worsens. It needs no bisection,
because a row is linear in the connections' reach.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.sweeps import (
    VOLTAGE,
    Reach,
    compute_usage,
    find_trees,
    minimise_over_rows,
)
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel

# A round uses this fraction of a voltage row's free slack, so that the next readings can show a
# wrong impedance in time. It may always use `_MIN_GROWTH_PU`.
_GROWTH_FRACTION: Final = 0.5
_MIN_GROWTH_PU: Final = 0.01
_STEP_FRACTIONS: Final = (0.999, 0.9, 0.7, 0.3, 0.0)  # of the free slack, that each step aims for
# By which a voltage and a flow may pass their rows, for the rounding of float32 sums.
_TOLERANCES: Final = np.array([2e-6, 1.0], np.float32).reshape(2, 1, 1, 1)


def mark_exceeded_rows(room: Float32Array, usage: Float32Array) -> BoolArray:
    return usage > room + _TOLERANCES


def find_exceeded_trees(trees: Trees, room: Float32Array, usage: Float32Array) -> Int32Array:
    return find_trees(trees, mark_exceeded_rows(room, usage))


def reduce_to_fit(
    trees: Trees, room: Float32Array, reach: Reach, floors_w: list[Int32Array], limits_w: Int32Array
) -> Int32Array:
    """Move `limits_w` toward each of `floors_w` in turn, as far as the rows with `room` require."""
    selected = trees.list_trees()
    for floor_w in floors_w:
        usage = compute_usage(trees, limits_w, selected, reach)
        if not len(selected := find_exceeded_trees(trees, room, usage)):
            break
        lower_w = np.minimum(floor_w, limits_w)
        base = compute_usage(trees, lower_w, selected, reach)
        limits_w = _scale_growth(trees, (base, room - base), reach, lower_w, limits_w, selected)
    return limits_w


def limit_growth(
    trees: Trees,
    room: Float32Array,
    reach: Reach,
    held_w: tuple[Int32Array, Int32Array],
    limits_w: Int32Array,
    *,
    is_gradual: bool,
) -> Int32Array:
    """Return the part of `limits_w` that may be live together with the charges.

    `held_w` has those charges and the previous limits. A holder that worsens a row which the
    charges already exceed gets at most its previous limit.
    """
    charges_w, previous_w = held_w
    is_growing = np.logical_or.reduceat(
        (limits_w > previous_w).any(axis=0), trees.connection_start[:-1]
    )
    if not len(selected := np.flatnonzero(is_growing).astype(np.int32)):
        return limits_w
    base = compute_usage(trees, charges_w, selected, reach)
    free = room - base
    if len(exceeded := find_exceeded_trees(trees, room, base)):
        shares = minimise_over_rows(trees, (free >= -_TOLERANCES).astype(np.float32), exceeded)
        limits_w = interpolate_limits(reach, np.minimum(previous_w, limits_w), limits_w, shares)
    if is_gradual:
        step_pu = np.maximum(_GROWTH_FRACTION * free[VOLTAGE], _MIN_GROWTH_PU)
        np.minimum(free[VOLTAGE], step_pu, out=free[VOLTAGE])
    upper_w = np.maximum(charges_w, limits_w)
    return np.minimum(
        limits_w, _scale_growth(trees, (base, free), reach, charges_w, upper_w, selected)
    )


def _scale_growth(
    trees: Trees,
    rows: tuple[Float32Array, Float32Array],
    reach: Reach,
    lower_w: Int32Array,
    upper_w: Int32Array,
    selected: Int32Array,
) -> Int32Array:
    """Return limits from `lower_w` to `upper_w` that have been evaluated, or else `lower_w`.

    `rows` has the usage of `lower_w`, and what is free above it. One step is exact unless a holder
    starts to absorb on its way.
    """
    base, free = rows[0], np.maximum(rows[1], 0)
    for fraction in _STEP_FRACTIONS:
        growth = compute_usage(trees, upper_w, selected, reach) - base
        if not len(selected := find_exceeded_trees(trees, free, growth)):
            break
        is_over = growth > free + _TOLERANCES
        ratios = np.divide(fraction * free, growth, out=np.ones_like(free), where=is_over)
        upper_w = interpolate_limits(
            reach, lower_w, upper_w, minimise_over_rows(trees, ratios, selected)
        )
    return upper_w


@kernel
def interpolate_limits(
    reach: Reach, lower_w: Int32Array, upper_w: Int32Array, shares: Float32Array
) -> Int32Array:
    """Return the limits whose reach is at most `shares` of the way from `lower_w` to `upper_w`."""
    limits_w = np.empty_like(upper_w)
    for direction in range(2):
        for holder in range(limits_w.shape[1]):
            node = np.uint64(direction), np.uint64(holder)
            load_w, capacity_w = reach.load_w[node], reach.capacity_w[node]
            start_w = min(max(lower_w[node] + load_w, 0.0), capacity_w)
            span_w = min(max(upper_w[node] + load_w, 0.0), capacity_w) - start_w
            limit_w = np.int32(np.floor(start_w + max(shares[node], 0.0) * span_w - load_w))
            is_lowered = (shares[node] < 1) & (span_w > 0)
            limits_w[node] = max(limit_w, lower_w[node]) if is_lowered else upper_w[node]
    return limits_w
