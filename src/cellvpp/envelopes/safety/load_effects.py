"""The rows that added load uses. A sweep reads no slot of a tree with no load."""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.flows import SINGLE_SHARE, get_phase_count
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    NO_COLUMNS,
    VOLTAGE,
    add_vector,
    count_largest_span,
    create_bus_zeros,
)
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    load_vector,
    multiply_add,
    pad_lanes,
    prefetch_element,
    repeat_lanes,
    select_larger,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

_PLANNED, _UNITY, _FLOW = range(3)  # effects: on voltage at each power factor, and on flow
_PADDED_SHARE: Final = np.pad(SINGLE_SHARE, ((0, 0), (0, 1)))
_NO_ROWS: Final = np.zeros((0, 0, 0), np.float32)
_PREFETCH_SLOT_COUNT: Final = 512  # as in `sweeps`


def bound_load_effect(
    trees: Trees, load_w: Float32Array, is_single: bool, selected: Int32Array | None = None
) -> Float32Array:
    """Return the rows that added `load_w` uses: at any connections or, if `is_single`, at one.

    Only those of any `selected` trees are initialised.
    """
    load_w = np.ascontiguousarray(load_w, np.float32)
    selected = trees.list_trees() if selected is None else selected
    return _sweep_loads(trees, selected, (load_w, load_w[:0], _NO_ROWS), is_single, False)


def bound_unknown_effect(
    trees: Trees,
    load_w: Float32Array,
    counted_w: Float32Array | None = None,
    terminal_pu: Float32Array = _NO_ROWS,
) -> Float32Array:
    """Return the rows that `load_w` uses, at the worse of unity power factor and the planned one.

    The voltage rows omit its part `counted_w`, and add each tree's `terminal_pu`.
    """
    load_w = np.ascontiguousarray(load_w, np.float32)
    counted_w = load_w[:0] if counted_w is None else np.ascontiguousarray(counted_w, np.float32)
    return _sweep_loads(trees, trees.list_trees(), (load_w, counted_w, terminal_pu), False, True)


@kernel
def sum_port_loads(trees: Trees, loads_w: tuple[Float32Array, ...]) -> Float32Array:
    """Return the sums of three arrays of the homes' loads, in shape (3, ports)."""
    phase_count, cell_count = get_phase_count(trees), len(trees.bus_start) - 1
    port_w, zeros = np.empty((3, cell_count * phase_count), np.float32), create_vector(NO_COLUMNS)
    for cell in range(cell_count):
        first_w = second_w = third_w = zeros
        for home in get_span(trees.connection_start, cell):
            shares = load_vector(_PADDED_SHARE, (trees.connection_set[home],), zeros)
            first_w = multiply_add(shares, loads_w[0][home], first_w)
            second_w = multiply_add(shares, loads_w[1][home], second_w)
            third_w = multiply_add(shares, loads_w[2][home], third_w)
        for phase in range(phase_count):
            port = cell * phase_count + phase
            port_w[0, port], port_w[1, port], port_w[2, port] = (
                first_w[phase],
                second_w[phase],
                third_w[phase],
            )
    return port_w


@inline_kernel
def _merge_vector(
    array: Float32Array, index: tuple[int, ...], own: Vector, is_single: bool
) -> None:
    other = load_vector(array, index, own)
    store_vector(array, index, select_larger(own, other) if is_single else own + other)


@kernel
def _sweep_loads(
    trees: Trees,
    selected: Int32Array,
    inputs: tuple[Float32Array, Float32Array, Float32Array],
    is_single: bool,
    has_unity: bool,
) -> Float32Array:
    """`inputs` has the arrays of `bound_unknown_effect`, of which the last two may be empty."""
    (load_w, counted_w, terminal_pu), row_zeros = inputs, create_bus_zeros(trees)
    zeros, no_load_w = pad_lanes(row_zeros), create_vector((np.float32(0), np.float32(0)))
    rows = np.empty((2, len(trees.branches), len(row_zeros) // 2, 2), np.float32)
    slot_w = np.zeros((count_largest_span(trees.slot_start, selected), 2), np.float32)
    effects = np.zeros((count_largest_span(trees.bus_start, selected), 3, len(zeros)), np.float32)
    for tree in selected:
        first_slot, first_bus = trees.slot_start[tree], trees.bus_start[tree]
        has_load = False
        for connection in get_span(trees.connection_start, tree):
            total_w = load_w[connection]
            voltage_w = total_w - counted_w[connection] if len(counted_w) else total_w
            node = (trees.connection_slot[connection] - first_slot,)
            _merge_vector(slot_w, node, create_vector((voltage_w, total_w)), is_single)
            has_load |= (voltage_w != 0) | (total_w != 0)
        for index in range((trees.slot_start[tree + 1] - first_slot) * has_load - 1, -1, -1):
            own_w = load_vector(slot_w, (index,), no_load_w)
            prefetch_element(trees.slots, trees.slot_start[tree + 1] - index + _PREFETCH_SLOT_COUNT)
            slot = trees.slots[np.uint32(first_slot + index)]
            _merge_vector(slot_w, (slot.parent - first_slot,), own_w, is_single)
            store_vector(slot_w, (index,), no_load_w)
            bus, shares = slot.bus - first_bus, load_vector(slot.share, (0,), slot.share)
            planned_pu = pad_lanes(load_vector(slot.load_effect, (0,), row_zeros)) * own_w[VOLTAGE]
            _merge_vector(effects, (bus, _PLANNED), planned_pu, is_single)
            _merge_vector(
                effects, (bus, _FLOW), pad_lanes(repeat_lanes(shares)) * own_w[FLOW], is_single
            )
            if has_unity:
                unity_pu = load_vector(slot.effect, (IMPORT,), zeros) * own_w[VOLTAGE]
                add_vector(effects, (bus, _UNITY), unity_pu)
        source_pu = load_vector(terminal_pu, (tree,), row_zeros) if len(terminal_pu) else row_zeros
        _store_rows(trees, tree, (effects, has_unity), source_pu, rows)
    return rows


@inline_kernel
def _store_rows(
    trees: Trees, tree: int, sweep: tuple[Float32Array, bool], source_pu: Vector, rows: Float32Array
) -> None:
    """Sum the effects of `sweep` along the paths, write the tree's `rows`, and clear them."""
    (effects, has_unity), first_bus = sweep, trees.bus_start[tree]
    zeros, bus_count = pad_lanes(create_bus_zeros(trees)), trees.bus_start[tree + 1] - first_bus
    for bus in range(bus_count):
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        if parent != bus:
            for kind in (_PLANNED, _UNITY):
                add_vector(effects, (bus, kind), load_vector(effects, (parent, kind), zeros))
        own_pu = load_vector(effects, (bus, _PLANNED), source_pu)
        if has_unity:
            own_pu = select_larger(load_vector(effects, (bus, _UNITY), source_pu), own_pu)
        store_vector(rows, (VOLTAGE, first_bus + bus), own_pu + source_pu)
        flow_w = blend_pairs(create_bus_zeros(trees), load_vector(effects, (bus, _FLOW), source_pu))
        store_vector(rows, (FLOW, first_bus + bus), flow_w)
    for bus in range(bus_count):
        for kind in range(3):
            store_vector(effects, (bus, kind), zeros)
