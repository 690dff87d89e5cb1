"""The box row, and lease rule 6 on it: how far limits must fall, and how far they may rise.

Each function moves a connection only for the rows that it worsens. It needs no bisection,
because a row is linear in the connections' reach. The kernels take one tree through all of its
sweeps, while its slots are in the cache.
"""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    Reach,
    Scratch,
    SweptBox,
    compute_usage,
    count_largest_span,
    create_bus_zeros,
    create_scratch,
    get_minimum,
    load_usage,
    minimise_slots,
    store_usage,
    sweep_box,
)
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import allocating_kernel, inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    get_largest_lane,
    load_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span, narrow_int32

# A round uses this fraction of a voltage row's free slack, so that the next readings can show a
# wrong impedance in time. It may always use `_MIN_GROWTH_PU`.
_GROWTH_FRACTION: Final = 0.5
_MIN_GROWTH_PU: Final = 0.01
_STEP_FRACTIONS: Final = (0.999, 0.9, 0.7, 0.3, 0.0)  # of the free slack, that each step aims for
# By which a voltage and a flow may pass their rows, for the rounding of float32 sums.
_TOLERANCES: Final = np.array([2e-6, 1.0], np.float32)


class _Search(NamedTuple):
    """Scratch space to scale one tree's limits. Rows have shape (2, its buses, lanes)."""

    scratch: Scratch
    base: Float32Array  # the rows that the lower limits use
    free: Float32Array  # above `base`; not negative
    shares: Float32Array  # (its connections,)
    tolerances: Float32Array


def mark_exceeded_rows(room: Float32Array, usage: Float32Array) -> BoolArray:
    return usage > room + _TOLERANCES.reshape(2, 1, 1, 1)


def require_limits(limits_w: Int32Array, shape: tuple[int, ...]) -> Int32Array:
    """Return `limits_w`, broadcast to `shape`, in the one array type that the kernels take."""
    if limits_w.shape != shape:
        return np.full(shape, limits_w, np.int32)
    return np.require(limits_w, np.int32, ["C", "W"])


def reduce_to_fit(
    trees: Trees,
    room: Float32Array,
    reach: Reach,
    floors_w: list[Int32Array],
    limits_w: Int32Array,
    selected: Int32Array | None = None,
) -> Int32Array:
    """Move `limits_w` toward each of `floors_w` in turn, as far as the rows with `room` require.

    Trees outside `selected` keep their limits, and their `room` is not read.
    """
    selected = trees.list_trees() if selected is None else selected
    room, limits_w = np.ascontiguousarray(room, np.float32), limits_w.copy()
    for floor_w in floors_w:
        if len(selected):
            box_w = require_limits(floor_w, limits_w.shape), limits_w
            selected = _reduce_trees(trees, room, reach, box_w, selected, _TOLERANCES)
    return limits_w


def limit_growth(
    trees: Trees,
    room: Float32Array,
    reach: Reach,
    held_w: tuple[Int32Array, Int32Array],
    limits_w: Int32Array,
    *,
    is_gradual: bool,
    swept: SweptBox | None = None,
) -> Int32Array:
    """Return the part of `limits_w` that may be live together with the charges.

    `held_w` has those charges and the previous limits. A holder that worsens a row which the
    charges already exceed gets at most its previous limit. `swept` may have a copy of the charges,
    with their usage. It then changes in place to boxes that the search has swept.
    """
    charges_w, previous_w = held_w
    charges_w, previous_w = (
        require_limits(each, limits_w.shape) for each in (charges_w, previous_w)
    )
    limits_w = limits_w.copy()
    if swept is None:
        swept = SweptBox(charges_w.copy(), compute_usage(trees, charges_w, reach=reach))
    rows = np.ascontiguousarray(room, np.float32), swept
    boxes_w = charges_w, previous_w, np.minimum(previous_w, limits_w), limits_w
    _grow_trees(trees, rows, reach, boxes_w, is_gradual, _TOLERANCES)
    return limits_w


@allocating_kernel
def _create_search(trees: Trees, selected: Int32Array, tolerances: Float32Array) -> _Search:
    scratch = create_scratch(trees, selected)
    shape = 2, scratch.effects.shape[1], scratch.effects.shape[2]
    shares = np.empty(count_largest_span(trees.connection_start, selected), np.float32)
    return _Search(
        scratch, np.empty(shape, np.float32), np.empty(shape, np.float32), shares, tolerances
    )


@kernel
def _reduce_trees(
    trees: Trees,
    room: Float32Array,
    reach: Reach,
    box_w: tuple[Int32Array, Int32Array],
    selected: Int32Array,
    tolerances: Float32Array,
) -> Int32Array:
    """Move the second of `box_w` toward the first, and return the trees that may not fit yet."""
    (floor_w, limits_w), zeros = box_w, create_bus_zeros(trees)
    search, lower = _create_search(trees, selected, tolerances), create_scratch(trees, selected)
    lower_w, unfit, unfit_count = np.empty_like(limits_w), np.empty_like(selected), 0
    for each in selected:
        tree = each + 0
        if _has_growth(trees, tree, floor_w, limits_w):
            sweep_box(trees, tree, limits_w, reach, search.scratch)
            if not _exceeds_room(trees, tree, room, search):
                continue
            _write_minima(trees, tree, floor_w, limits_w, lower_w)
            sweep_box(trees, tree, lower_w, reach, lower)
            for index, bus in enumerate(get_span(trees.bus_start, tree)):
                for row in (VOLTAGE, FLOW):
                    base = load_usage(lower, row, index, zeros)
                    free = load_vector(room, (row, bus), zeros) - base
                    store_vector(search.base, (row, index), base)
                    store_vector(search.free, (row, index), select_larger(free, 0))
            _scale_growth(trees, tree, reach, (lower_w, limits_w), search)
            if not _exceeds_room(trees, tree, room, search):
                continue
        unfit[unfit_count], unfit_count = tree, unfit_count + 1
    return unfit[:unfit_count]


@kernel
def _grow_trees(
    trees: Trees,
    rows: tuple[Float32Array, SweptBox],
    reach: Reach,
    boxes_w: tuple[Int32Array, Int32Array, Int32Array, Int32Array],
    is_gradual: bool,
    tolerances: Float32Array,
) -> None:
    """`rows` has the room and the charges' usage. The last of `boxes_w` is lowered in place."""
    (room, (upper_w, charged)), zeros = rows, create_bus_zeros(trees)
    charges_w, previous_w, kept_w, limits_w = boxes_w
    selected = np.arange(len(trees.bus_start) - 1, dtype=np.int32)
    search = _create_search(trees, selected, tolerances)
    for tree in range(len(selected)):
        if not _has_growth(trees, tree, previous_w, limits_w):
            continue
        excess = zeros
        for index, bus in enumerate(get_span(trees.bus_start, tree)):
            for row in (VOLTAGE, FLOW):
                base, own = (
                    load_vector(charged, (row, bus), zeros),
                    load_vector(room, (row, bus), zeros),
                )
                excess = select_larger(base - (own + tolerances[row]), excess)
                free = own - base
                share = select_by_sign(-tolerances[row] - free, 0, 1)
                store_vector(search.scratch.effects, (row, index), share)
                if is_gradual and row == VOLTAGE:
                    step_pu = select_larger(free * _GROWTH_FRACTION, _MIN_GROWTH_PU)
                    free = select_smaller(free, step_pu)
                store_vector(search.base, (row, index), base)
                store_vector(search.free, (row, index), select_larger(free, 0))
        if get_largest_lane(excess) > 0:
            _apply_shares(trees, tree, reach, (kept_w, limits_w), search)
        if _has_growth(trees, tree, charges_w, limits_w):
            for direction in range(2):
                for each in get_span(trees.connection_start, tree):
                    upper_w[direction, each] = max(
                        charges_w[direction, each], limits_w[direction, each]
                    )
            sweep_box(trees, tree, upper_w, reach, search.scratch)
            _scale_growth(trees, tree, reach, (charges_w, upper_w), search)
            store_usage(trees, tree, search.scratch, charged)
            _write_minima(trees, tree, upper_w, limits_w, limits_w)


@inline_kernel
def _write_minima(
    trees: Trees, tree: int, first_w: Int32Array, second_w: Int32Array, result_w: Int32Array
) -> None:
    for direction in range(2):
        for each in get_span(trees.connection_start, tree):
            result_w[direction, each] = min(first_w[direction, each], second_w[direction, each])


@inner_kernel
def _has_growth(trees: Trees, tree: int, lower_w: Int32Array, upper_w: Int32Array) -> bool:
    has_growth = False
    for direction in range(2):
        for connection in get_span(trees.connection_start, tree):
            has_growth |= upper_w[direction, connection] > lower_w[direction, connection]
    return has_growth


@inner_kernel
def _exceeds_room(trees: Trees, tree: int, room: Float32Array, search: _Search) -> bool:
    """Return whether the last swept box exceeds a row of `tree`."""
    excess = zeros = create_bus_zeros(trees)
    for index, bus in enumerate(get_span(trees.bus_start, tree)):
        for row in (VOLTAGE, FLOW):
            allowed = load_vector(room, (row, bus), zeros) + search.tolerances[row]
            excess = select_larger(load_usage(search.scratch, row, index, zeros) - allowed, excess)
    return bool(get_largest_lane(excess) > 0)


@inner_kernel
def _scale_growth(
    trees: Trees, tree: int, reach: Reach, box_w: tuple[Int32Array, Int32Array], search: _Search
) -> None:
    """Move the second of `box_w` toward the first, until its growth fits `search.free`.

    `search.scratch` has its effects before and after. One step is exact unless a holder starts to
    absorb on its way. The last step leaves no growth that worsens an exceeded row.
    """
    scratch, zeros = search.scratch, create_bus_zeros(trees)
    bus_count = trees.bus_start[tree + 1] - trees.bus_start[tree]
    for fraction in _STEP_FRACTIONS:
        excess = zeros
        for bus in range(bus_count):
            for row in (VOLTAGE, FLOW):
                growth = load_usage(scratch, row, bus, zeros) - load_vector(
                    search.base, (row, bus), zeros
                )
                allowed = load_vector(search.free, (row, bus), zeros) + search.tolerances[row]
                excess = select_larger(growth - allowed, excess)
        if get_largest_lane(excess) <= 0:
            return
        for bus in range(bus_count):
            for row in (VOLTAGE, FLOW):  # which overwrite only effects that have been read
                growth = load_usage(scratch, row, bus, zeros) - load_vector(
                    search.base, (row, bus), zeros
                )
                free = load_vector(search.free, (row, bus), zeros)
                over = growth - (free + search.tolerances[row])
                store_vector(
                    scratch.effects, (row, bus), select_by_sign(over, free * fraction / growth, 1)
                )
        _apply_shares(trees, tree, reach, box_w, search)
        sweep_box(trees, tree, box_w[1], reach, scratch)


@inner_kernel
def _apply_shares(
    trees: Trees, tree: int, reach: Reach, box_w: tuple[Int32Array, Int32Array], search: _Search
) -> None:
    """Interpolate each limit by the least share, in `search.scratch`, of the rows it worsens."""
    (lower_w, upper_w), connections = box_w, get_span(trees.connection_start, tree)
    minimise_slots(trees, tree, search.scratch)
    for direction in range(2):
        is_lowered = False
        for connection in connections:
            share = get_minimum(trees, tree, search.scratch, direction, connection)
            search.shares[connection - connections.start] = share
            is_lowered |= share < 1
        if is_lowered:
            for connection in connections:
                node, share = (
                    (np.uint64(direction), connection),
                    search.shares[connection - connections.start],
                )
                upper_w[node] = _interpolate_limit(reach, node, lower_w[node], upper_w[node], share)


@inline_kernel
def _interpolate_limit(
    reach: Reach, node: tuple[Any, Any], lower_w: int, upper_w: int, share: float
) -> int:
    load_w, capacity_w = reach.load_w[node], reach.capacity_w[node]
    start_w = min(max(lower_w + load_w, 0.0), capacity_w)
    span_w = min(max(upper_w + load_w, 0.0), capacity_w) - start_w
    limit_w = narrow_int32(np.floor(start_w + max(share, 0.0) * span_w - load_w))
    return max(limit_w, lower_w) if (share < 1) & (span_w > 0) else upper_w


@kernel
def interpolate_limits(
    reach: Reach, lower_w: Int32Array, upper_w: Int32Array, shares: Float32Array
) -> Int32Array:
    """Return the limits whose reach is at most `shares` of the way from `lower_w` to `upper_w`."""
    limits_w = np.empty_like(upper_w)
    for direction in range(2):
        for holder in range(limits_w.shape[1]):
            node = np.uint64(direction), np.uint64(holder)
            limits_w[node] = _interpolate_limit(
                reach, node, lower_w[node], upper_w[node], shares[node]
            )
    return limits_w
