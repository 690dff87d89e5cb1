"""What a state leaves of each row. Arrays have shape (buses, P, 2), unless stated.

NumPy is slow where it broadcasts over the short last axes, so a bus is one vector here. An array
from `compact_rows` may have one bus for all.
"""

from typing import Any, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_root,
    load_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span


class Ratings(NamedTuple):
    """The power that each branch carries is `rating_va` times its tree's `voltage_pu`."""

    rating_va: Float32Array  # (buses,)
    voltage_pu: Float32Array  # (trees, P, 2)
    export_va_per_w: Float32Array  # (buses,)


class Deductions(NamedTuple):
    """What the homes' box may not use of a cell's rooms."""

    margin_pu: Float32Array  # compact
    terminal_pu: Float32Array  # (trees, P, 2) of the voltage rows
    drop_pu: Float32Array  # (trees, P, 2) of the voltage that the ratings count on


def compact_rows(trees: Trees, values: Any) -> Float32Array:
    """Return `values`, which broadcast to rows, as contiguous float32. A scalar has one bus."""
    shape = len(trees.branches) if np.ndim(values) else 1, trees.phase_count, 2
    if np.shape(values) != shape:
        return np.full(shape, values, np.float32)
    return np.require(values, np.float32, ["C", "W"])


@inline_kernel
def _load_compact(values: Float32Array, bus: int, zeros: Vector) -> Vector:
    return load_vector(values, (bus if len(values) > 1 else np.uint64(0),), zeros)


@kernel
def mark_violated_rows(
    trees: Trees, room_pu: Float32Array, doubt_pu: Float32Array, band_width_pu: float
) -> Float32Array:
    """Return 1 for the voltage rows for which both bounds of N are beyond the limit, and else 0.

    The opposite row has the other bound. Devices cannot take such a bus across its limit.
    `doubt_pu` is compact.
    """
    marks, zeros = np.empty_like(room_pu), create_bus_zeros(trees)
    for bus in range(np.uint64(0), np.uint64(len(room_pu))):
        own_pu = load_vector(room_pu, (bus,), zeros)
        excess_pu = swap_pairs(own_pu - _load_compact(doubt_pu, bus, zeros)) - band_width_pu
        is_beyond = select_by_sign(excess_pu, 1, 0)
        store_vector(marks, (bus,), select_by_sign(zeros - own_pu, is_beyond, 0))
    return marks


@kernel
def compute_flow_room(
    trees: Trees, flow_w: Float32Array, flow_var: Float32Array, ratings: Ratings
) -> Float32Array:
    """Return sqrt(S^2 - Q^2) - P, at least zero. Export's is divided by its VA per watt."""
    room_w, zeros = np.empty_like(flow_w), create_bus_zeros(trees)
    for tree in range(len(trees.bus_start) - 1):
        voltage_pu = load_vector(ratings.voltage_pu, (tree,), zeros)
        for bus in get_span(trees.bus_start, tree):
            rating_va, own_var = (
                voltage_pu * ratings.rating_va[bus],
                load_vector(flow_var, (bus,), zeros),
            )
            active_w = compute_root(select_larger(rating_va * rating_va - own_var * own_var, 0))
            own_w = select_larger(active_w - load_vector(flow_w, (bus,), zeros), 0)
            store_vector(room_w, (bus,), blend_pairs(own_w / ratings.export_va_per_w[bus], own_w))
    return room_w


@kernel
def deduct_from_rooms(
    trees: Trees,
    rooms: tuple[Float32Array, Float32Array],
    gains: Float32Array,
    rating_va: Float32Array,
    deductions: Deductions,
) -> Float32Array:
    """Return the rows' room in the linear model, of shape (2, buses, P, 2), at least zero."""
    room, zeros = np.empty((2, *gains.shape), np.float32), create_bus_zeros(trees)
    for tree in range(len(trees.bus_start) - 1):
        terminal_pu = load_vector(deductions.terminal_pu, (tree,), zeros)
        drop_pu = load_vector(deductions.drop_pu, (tree,), zeros)
        for bus in get_span(trees.bus_start, tree):
            room_pu = load_vector(rooms[VOLTAGE], (bus,), zeros)
            room_pu = room_pu - _load_compact(deductions.margin_pu, bus, zeros) - terminal_pu
            room_pu = select_larger(room_pu, 0) / load_vector(gains, (bus,), zeros)
            room_w = load_vector(rooms[FLOW], (bus,), zeros) - drop_pu * rating_va[bus]
            store_vector(room, (VOLTAGE, bus), room_pu)
            store_vector(room, (FLOW, bus), select_larger(room_w, 0))
    return room


@kernel
def minimise_slack(
    trees: Trees,
    room_pu: Float32Array,
    margin_pu: Float32Array,
    gains: Float32Array,
    usage_pu: Float32Array,
) -> Float32Array:
    """Return each tree's least room - margin - gain * usage, (trees, P, 2).

    The last three arguments are compact.
    """
    zeros = create_bus_zeros(trees)
    slack_pu = np.empty((len(trees.bus_start) - 1, len(zeros) // 2, 2), np.float32)
    for tree in range(len(slack_pu)):
        least_pu = zeros + np.inf
        for bus in get_span(trees.bus_start, tree):
            own_pu = load_vector(room_pu, (bus,), zeros) - _load_compact(margin_pu, bus, zeros)
            own_pu -= _load_compact(gains, bus, zeros) * _load_compact(usage_pu, bus, zeros)
            least_pu = select_smaller(own_pu, least_pu)
        store_vector(slack_pu, (tree,), least_pu)
    return slack_pu


def minimise_by_tree(trees: Trees, values: Float32Array) -> Float32Array:
    """Return each tree's least `values`, of shape (trees, P, 2)."""
    zero = compact_rows(trees, 0)
    return minimise_slack(trees, compact_rows(trees, values), zero, zero, zero)
