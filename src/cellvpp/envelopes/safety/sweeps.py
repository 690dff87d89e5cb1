"""Linear sweeps over `Trees`.

Powers have shape (2, connections), by direction. *Effects* have shape (3, buses, P, 2), by the
kinds of `trees`. *Rows* have shape (2, buses, P, 2): each side of a bus's voltage, then each
direction of its branch's flow.
"""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.safety.trees import (
    ABSORBING,
    ALIGNED,
    COLUMN_COUNT,
    EITHER,
    OPPOSED,
    THROUGH,
    Trees,
)
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    create_zeros,
    load_vector,
    repeat_lanes,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

VOLTAGE: Final = 0
FLOW: Final = 1
NO_COLUMNS: Final = (np.float32(0),) * COLUMN_COUNT


Box = NDArray[Any]  # the largest powers or, together with a `Reach`, the limits


class Reach(NamedTuple):
    """The most device power under a limit: clip(limit + load, 0, capacity). Shape (2, holders)."""

    load_w: Float32Array  # that devices may cover besides the limit; zero for import
    capacity_w: Float32Array

    @classmethod
    def from_load(cls, load_w: Float32Array, capacity_w: Float32Array) -> "Reach":
        return cls(np.stack([load_w, np.zeros_like(load_w)]), capacity_w)

    def compute_power_w(self, limits_w: Int32Array) -> Float32Array:
        return _compute_reach(self, limits_w)


@inline_kernel
def create_bus_zeros(trees: Trees) -> Vector:
    """Return a vector with a lane for each phase and side of one bus."""
    return create_zeros(trees.slots[0].load_effect)


@inline_kernel
def add_vector(array: NDArray[Any], index: tuple[int, ...], vector: Vector) -> None:
    store_vector(array, index, load_vector(array, index, vector) + vector)


@inner_kernel
def count_largest_span(starts: Int32Array, selected: Int32Array) -> int:
    largest = 0
    for tree in selected:
        largest = max(largest, starts[tree + 1] - starts[tree])
    return largest


@inner_kernel
def sweep_effects(trees: Trees, tree: int, slot_w: Float32Array, effects: Float32Array) -> None:
    """Write one tree's `effects` from `slot_w`, by slot and column, and move it to the root slots.

    Both arrays count from the tree's first slot or bus.
    """
    slots, zeros = trees.slots, create_bus_zeros(trees)
    first_slot, first_bus = trees.slot_start[tree], trees.bus_start[tree]
    bus_count, no_power_w = trees.bus_start[tree + 1] - first_bus, create_vector(NO_COLUMNS)
    for bus in range(bus_count):
        for kind in range(3):
            store_vector(effects, (kind, bus), zeros)
    for index in range(trees.slot_start[tree + 1] - first_slot - 1, -1, -1):
        slot = slots[np.uint32(first_slot + index)]
        own_bus, power_w = slot.bus - first_bus, load_vector(slot_w, (index,), no_power_w)
        store_vector(slot_w, (index,), no_power_w)
        add_vector(slot_w, (slot.parent - first_slot,), power_w)
        by_import = load_vector(slot.effect, (IMPORT,), zeros) * power_w[IMPORT]
        by_export = load_vector(slot.effect, (EXPORT,), zeros) * power_w[EXPORT]
        by_export += load_vector(slot.effect, (ABSORBING,), zeros) * power_w[ABSORBING]
        by_export += load_vector(slot.effect, (EITHER,), zeros) * power_w[EITHER]
        share = repeat_lanes(load_vector(slot.share, (0,), slot.share))
        export_w = share * (power_w[EXPORT] + power_w[ABSORBING] + power_w[EITHER])
        add_vector(effects, (ALIGNED, own_bus), blend_pairs(by_export, by_import))
        add_vector(effects, (OPPOSED, own_bus), blend_pairs(by_import, by_export))
        add_vector(effects, (THROUGH, own_bus), blend_pairs(export_w, share * power_w[IMPORT]))
    for bus in range(1, bus_count):
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        for kind in range(THROUGH if parent != bus else 0):
            add_vector(effects, (kind, bus), load_vector(effects, (kind, parent), zeros))


@inline_kernel
def get_power_w(box_w: Box, reach: Reach | None, direction: int, holder: int) -> Any:
    node = np.uint64(direction), np.uint64(holder)
    power_w = np.float32(box_w[node])
    if reach is None:
        return power_w
    return min(max(power_w + reach.load_w[node], np.float32(0)), reach.capacity_w[node])


@kernel
def _compute_reach(reach: Reach, limits_w: Int32Array) -> Float32Array:
    power_w = np.empty(limits_w.shape, np.float32)
    for direction in range(2):
        for holder in range(limits_w.shape[1]):
            power_w[direction, holder] = get_power_w(limits_w, reach, direction, holder)
    return power_w


def compute_effects(
    trees: Trees, box_w: Box, selected: Int32Array | None = None, reach: Reach | None = None
) -> Float32Array:
    """Return the worst effects of any powers in the box, or zero outside `selected` trees."""
    return _sweep_trees(trees, box_w, reach, trees.list_trees() if selected is None else selected)


@kernel
def _sweep_trees(
    trees: Trees, box_w: Box, reach: Reach | None, selected: Int32Array
) -> Float32Array:
    phase_count = len(trees.slots[0].load_effect)
    effects = np.zeros((3, len(trees.branches), phase_count, 2), np.float32)
    slot_w = np.zeros((count_largest_span(trees.slot_start, selected), COLUMN_COUNT), np.float32)
    for tree in selected:
        _sum_slots(trees, tree + 0, box_w, reach, slot_w)
        sweep_effects(trees, tree + 0, slot_w, effects[:, trees.bus_start[tree] :])
        slot_w[: 2**phase_count] = 0
    return effects


@inner_kernel
def _sum_slots(
    trees: Trees, tree: int, box_w: Box, reach: Reach | None, slot_w: Float32Array
) -> None:
    first_slot, zero_w = trees.slot_start[tree], np.float32(0)
    for connection in get_span(trees.connection_start, tree):
        export_w = get_power_w(box_w, reach, EXPORT, connection)
        import_w = get_power_w(box_w, reach, IMPORT, connection)
        columns_w = export_w, import_w, zero_w, zero_w
        if trees.base_column[connection] == EITHER:
            base_w = min(export_w, trees.base_w[connection])
            columns_w = zero_w, import_w, export_w - base_w, base_w
        slot = trees.connection_slot[connection] - first_slot
        add_vector(slot_w, (slot,), create_vector(columns_w))


def merge_effects(effects: Float32Array) -> Float32Array:
    """Return the rows of a box, as a view of `effects`. That overwrites its opposed kind."""
    effects[OPPOSED] += effects[ALIGNED]
    return effects[OPPOSED:]


def compute_usage(
    trees: Trees, box_w: Box, selected: Int32Array | None = None, reach: Reach | None = None
) -> Float32Array:
    """Return how much of each row the box uses."""
    return merge_effects(compute_effects(trees, box_w, selected, reach))


def find_trees(trees: Trees, is_marked: BoolArray) -> Int32Array:
    """Return the trees that have a marked row."""
    starts = trees.bus_start[:-1] * (2 * trees.phase_count)
    by_kind = is_marked.reshape(-1, 2 * trees.phase_count * len(trees.branches))
    has_mark = np.logical_or.reduceat(by_kind.any(axis=0), starts)
    return np.flatnonzero(has_mark).astype(np.int32)


@kernel
def minimise_over_rows(trees: Trees, values: Float32Array, selected: Int32Array) -> Float32Array:
    """Return, by direction and connection, the least of `values` over the rows that it worsens.

    The result is at most 1. This overwrites `values`, which has the shape of rows.
    """
    slots, phase_count = trees.slots, len(trees.slots[0].load_effect)
    by_slot = np.ones((len(slots), COLUMN_COUNT), np.float32)
    result = np.ones((2, len(trees.connection_slot)), np.float32)
    for tree in selected:
        for bus in range(trees.bus_start[tree + 1] - 1, trees.bus_start[tree], -1):
            for phase in range(phase_count):
                for side in range(2):
                    above = VOLTAGE, trees.branches[bus].parent, phase, side
                    values[above] = min(values[above], values[VOLTAGE, bus, phase, side])
        for index in get_span(trees.slot_start, tree):
            slot = slots[index]
            for column in range(COLUMN_COUNT):
                least = by_slot[slot.parent, column]
                for phase in range(phase_count):
                    flow = values[FLOW, slot.bus, phase, int(column == IMPORT)]
                    least = min(least, flow if slot.share[phase] else least)
                    for side in range(2):
                        value = values[VOLTAGE, slot.bus, phase, side]
                        least = min(least, value if slot.is_harmful[column, phase, side] else least)
                by_slot[index, column] = least
        for connection in get_span(trees.connection_start, tree):
            own = np.uint32(trees.connection_slot[connection])
            result[EXPORT, connection] = by_slot[own, trees.base_column[connection]]
            result[IMPORT, connection] = by_slot[own, IMPORT]
    return result


@kernel
def bound_load_effect(trees: Trees, load_w: Float32Array, is_single: bool) -> Float32Array:
    """Return the rows that added `load_w` uses: at any connections or, if `is_single`, at one."""
    slots, phase_count = trees.slots, len(trees.slots[0].load_effect)
    rows = np.zeros((2, len(trees.branches), phase_count, 2), np.float32)
    slot_w = np.zeros(len(slots), np.float32)
    for connection in range(len(load_w)):
        own, power_w = np.uint32(trees.connection_slot[connection]), load_w[connection]
        slot_w[own] = max(slot_w[own], power_w) if is_single else slot_w[own] + power_w
    for index in range(len(slots) - 1, -1, -1):
        slot, power_w = slots[index], slot_w[index]
        if slot.parent != index:
            above_w = slot_w[slot.parent]
            slot_w[slot.parent] = max(above_w, power_w) if is_single else above_w + power_w
        for phase in range(phase_count):
            for row, side in ((VOLTAGE, 0), (VOLTAGE, 1), (FLOW, 1)):
                per_w = slot.share[phase] if row else slot.load_effect[phase, side]
                used = rows[row, slot.bus, phase, side]
                added = max(per_w * power_w - used, 0) if is_single else per_w * power_w
                rows[row, slot.bus, phase, side] = used + added
    for bus in range(len(trees.branches)):
        parent = trees.branches[bus].parent
        for phase in range(phase_count if parent != bus else 0):
            for side in range(2):
                rows[VOLTAGE, bus, phase, side] += rows[VOLTAGE, parent, phase, side]
    return rows
