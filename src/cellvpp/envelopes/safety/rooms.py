"""What a state leaves of each row. Arrays have shape (buses, P, 2), unless stated.

NumPy is slow where it broadcasts over the short last axes, so a bus is one vector here. An array
from `compact_rows` may have one bus for all.
"""

from typing import Any, Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, create_bus_zeros
from cellvpp.envelopes.safety.trees import IMPORT_VA_PER_W, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_root,
    get_largest_lane,
    load_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

_IMPORT_VA_PER_W: Final = np.float32(abs(IMPORT_VA_PER_W))


class Ratings(NamedTuple):
    """The power that each branch carries is `rating_va` times its `voltage_pu`."""

    rating_va: Float32Array  # (buses,)
    voltage_pu: Float32Array  # compact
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


@inline_kernel
def _subtract_flow(
    rating_va: Vector, flow_w: Float32Array, flow_var: Float32Array, bus: int
) -> Vector:
    """Return sqrt(S^2 - Q^2) - P, at least zero."""
    own_var = load_vector(flow_var, (bus,), rating_va)
    active_w = compute_root(select_larger(rating_va * rating_va - own_var * own_var, 0))
    return select_larger(active_w - load_vector(flow_w, (bus,), rating_va), 0)


@kernel
def compute_flow_room(
    trees: Trees, flow_w: Float32Array, flow_var: Float32Array, ratings: Ratings
) -> Float32Array:
    """Return the room of the cells' flow rows. Export's is divided by its VA per watt."""
    room_w, zeros = np.empty_like(flow_w), create_bus_zeros(trees)
    for bus in range(np.uint64(0), np.uint64(len(room_w))):
        rating_va = _load_compact(ratings.voltage_pu, bus, zeros) * ratings.rating_va[bus]
        own_w = _subtract_flow(rating_va, flow_w, flow_var, bus)
        store_vector(room_w, (bus,), blend_pairs(own_w / ratings.export_va_per_w[bus], own_w))
    return room_w


@kernel
def bound_rated_voltages(
    trees: Trees,
    room_pu: Float32Array,
    shift_pu: Float32Array,
    above_limit_pu: Float32Array,
    constants: tuple[float, float],
) -> Float32Array:
    """Return the least voltage of each bus while its branch carries its rating, by direction.

    Import has the lower limit. Export has its own rise above what other homes' import leaves, up to
    its tree's `above_limit_pu`. `shift_pu` is `Tiers.cell_export_shift_pu`, and `constants` has the
    lower limit and the source's step.
    """
    voltage_pu, zeros = np.empty_like(room_pu), create_bus_zeros(trees)
    for tree in range(len(trees.bus_start) - 1):
        ceiling_pu = load_vector(above_limit_pu, (tree,), zeros)
        for bus in get_span(trees.bus_start, tree):
            lower_pu = swap_pairs(load_vector(room_pu, (bus,), zeros)) - constants[1]
            rise_pu = load_vector(shift_pu, (bus,), zeros)
            unused_pu = select_smaller(select_larger(lower_pu - swap_pairs(rise_pu), 0), lower_pu)
            own_pu = select_smaller(select_larger(unused_pu + rise_pu, 0), ceiling_pu)
            store_vector(voltage_pu, (bus,), own_pu + constants[0])
    return voltage_pu


@kernel
def compute_feeder_flow_room(
    trees: Trees,
    flow: tuple[Float32Array, Float32Array],
    rating_va: Float32Array,
    mixes_phases: BoolArray,
    export_va_per_w: float,
) -> Float32Array:
    """Behind delta windings a phase carries (4 a + b + c) / 6, so an excess in a limits b and c.

    Elsewhere a conductor carries only its own phase, so its import takes no room from any export.
    `flow` has the watts and the var. `mixes_phases` has shape (buses,).
    """
    (flow_w, flow_var), zeros = flow, create_bus_zeros(trees)
    room_w, zero_w = np.empty_like(flow_w), np.float32(0)
    load_va = np.empty((len(zeros) // 2, 2), np.float32)
    for bus in range(len(room_w)):
        excess_va = zero_w
        for phase in range(len(load_va) * mixes_phases[bus]):
            for side in range(2):
                row = bus, phase, side
                load_va[phase, side] = np.hypot(max(flow_w[row], zero_w), flow_var[row])
                excess_va = max(excess_va, load_va[phase, side] - rating_va[row])
        shared_va = select_larger(load_vector(rating_va, (bus,), zeros) - 2 * excess_va, 0)
        own_w = _subtract_flow(shared_va, flow_w, flow_var, bus)
        store_vector(room_w, (bus,), blend_pairs(own_w / export_va_per_w, own_w / _IMPORT_VA_PER_W))
        if mixes_phases[bus] and len(load_va) > 1:
            _close_unrelieving_phases(load_va, rating_va, room_w, bus)
    return room_w


@inline_kernel
def _close_unrelieving_phases(
    load_va: Float32Array, rating_va: Float32Array, room_w: Float32Array, bus: int
) -> None:
    """Zero the export room of the phases whose export worsens an overloaded conductor.

    Behind delta windings a conductor carries sqrt((a^2 + a b + b^2) / 3) of two phases' load.
    Export on c does not relieve it, and shifts the neutral, which changes the angle between them.
    If every conductor is overloaded, only the worst closes a phase, so that export on the other two
    still relieves it. `load_va`, of shape (3, 2), is overwritten.
    """
    overloaded_count, conductor_va = 0, load_va[:, EXPORT]
    for phase in range(3):
        a_va, b_va = load_va[phase - 1, IMPORT], load_va[phase - 2, IMPORT]
        conductor_va[phase] = np.sqrt((a_va * a_va + a_va * b_va + b_va * b_va) / np.float32(3))
        overloaded_count += conductor_va[phase] > rating_va[bus, phase, IMPORT]
    for phase in range(3):
        is_worst = conductor_va[phase] > max(conductor_va[phase - 1], conductor_va[phase - 2])
        if conductor_va[phase] > rating_va[bus, phase, IMPORT] and (
            is_worst or overloaded_count < 3
        ):
            room_w[bus, phase, EXPORT] = 0


@kernel
def find_loaded_buses(
    trees: Trees, flow_w: Float32Array, flow_var: Float32Array, threshold_va: Float32Array
) -> Int64Array:
    """Return the buses with a flow above their `threshold_va`, of shape (buses,)."""
    is_loaded, zeros = np.empty(len(flow_w), np.bool_), create_bus_zeros(trees)
    for bus in range(len(flow_w)):
        own_w, own_var = load_vector(flow_w, (bus,), zeros), load_vector(flow_var, (bus,), zeros)
        largest = get_largest_lane(own_w * own_w + own_var * own_var)
        is_loaded[bus] = largest > threshold_va[bus] * threshold_va[bus]
    return np.flatnonzero(is_loaded)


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
