"""The rows that added load uses. A sweep reads only the slots that have load below them."""

import numpy as np

from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    load_vector,
    repeat_lanes,
    select_larger,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span


def bound_load_effect(trees: Trees, load_w: Float32Array, is_single: bool) -> Float32Array:
    """Return the rows that added `load_w` uses: at any connections or, if `is_single`, at one."""
    load_w = np.ascontiguousarray(load_w, np.float32)
    return _sweep_loads(trees, (load_w, load_w), is_single, False)


def bound_unknown_effect(
    trees: Trees, voltage_w: Float32Array, flow_w: Float32Array
) -> Float32Array:
    """Return the voltage rows that the loads `voltage_w` use, and the flow rows of `flow_w`.

    Each voltage row takes the worse of unity power factor and the planned one.
    """
    voltage_w, flow_w = (np.ascontiguousarray(each, np.float32) for each in (voltage_w, flow_w))
    return _sweep_loads(trees, (voltage_w, flow_w), False, True)


@inline_kernel
def _merge_vector(
    array: Float32Array, index: tuple[int, ...], own: Vector, is_single: bool
) -> None:
    other = load_vector(array, index, own)
    store_vector(array, index, select_larger(own, other) if is_single else own + other)


@kernel
def _sweep_loads(
    trees: Trees, loads_w: tuple[Float32Array, Float32Array], is_single: bool, has_unity: bool
) -> Float32Array:
    zeros, no_load_w = create_bus_zeros(trees), create_vector((np.float32(0), np.float32(0)))
    rows = np.zeros((2, len(trees.branches), len(zeros) // 2, 2), np.float32)
    slot_count = bus_count = 0
    for tree in range(len(trees.bus_start) - 1):
        slot_count = max(slot_count, trees.slot_start[tree + 1] - trees.slot_start[tree])
        bus_count = max(bus_count, trees.bus_start[tree + 1] - trees.bus_start[tree])
    slot_w = np.zeros((slot_count, 2), np.float32)
    paths_pu = np.zeros((bus_count, 2, 8), np.float32)  # at the planned power factor, and at unity
    for tree in range(len(trees.bus_start) - 1):
        first_slot, first_bus = trees.slot_start[tree], trees.bus_start[tree]
        for connection in get_span(trees.connection_start, tree):
            own_w = create_vector((loads_w[VOLTAGE][connection], loads_w[FLOW][connection]))
            _merge_vector(
                slot_w, (trees.connection_slot[connection] - first_slot,), own_w, is_single
            )
        for index in range(trees.slot_start[tree + 1] - first_slot - 1, -1, -1):
            own_w = load_vector(slot_w, (index,), no_load_w)
            if (own_w[VOLTAGE] == 0) & (own_w[FLOW] == 0):
                continue
            slot = trees.slots[np.uint32(first_slot + index)]
            _merge_vector(slot_w, (slot.parent - first_slot,), own_w, is_single)
            store_vector(slot_w, (index,), no_load_w)
            planned_pu = load_vector(slot.load_effect, (0,), zeros) * own_w[VOLTAGE]
            _merge_vector(paths_pu, (slot.bus - first_bus, 0), planned_pu, is_single)
            if has_unity:
                unity_pu = load_vector(slot.effect, (IMPORT,), zeros) * own_w[VOLTAGE]
                add_vector(paths_pu, (slot.bus - first_bus, 1), unity_pu)
            flow_w = repeat_lanes(load_vector(slot.share, (0,), slot.share)) * own_w[FLOW]
            _merge_vector(rows, (FLOW, slot.bus), blend_pairs(zeros, flow_w), is_single)
        bus_count = trees.bus_start[tree + 1] - first_bus
        for bus in range(bus_count):
            parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
            for kind in range(2 if parent != bus else 0):
                add_vector(paths_pu, (bus, kind), load_vector(paths_pu, (parent, kind), zeros))
            own_pu = load_vector(paths_pu, (bus, 0), zeros)
            if has_unity:
                own_pu = select_larger(load_vector(paths_pu, (bus, 1), zeros), own_pu)
            store_vector(rows, (VOLTAGE, first_bus + bus), own_pu)
        paths_pu[:bus_count] = 0
    return rows
