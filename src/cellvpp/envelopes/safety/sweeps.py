"""Linear sweeps over `Trees`.

Powers have shape (2, connections), by direction. *Rows* have shape (2, buses, P, 2): each side of a
bus's voltage, then each direction of its branch's flow. *Effects* have the three kinds of `trees`.
"""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.safety.tap_rows import (
    apply_gains,
    compute_balanced_effect,
    compute_tap_effect,
    minimise_over_tap,
)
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
from cellvpp.numerics.compiler import allocating_kernel, inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    pad_lanes,
    prefetch_element,
    repeat_lanes,
    resize_vector,
    select_by_sign,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

VOLTAGE: Final = 0
FLOW: Final = 1
_BALANCED: Final = 3  # a fourth kind of effect, which only trees with regulators have
NO_COLUMNS: Final = (np.float32(0),) * COLUMN_COUNT
_ONES: Final = (np.float32(1),) * COLUMN_COUNT
# A sweep descends through its slots, so the processor does not prefetch those of the next trees.
_PREFETCH_SLOT_COUNT: Final = 512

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


class SweptBox(NamedTuple):
    """Limits, and the rows that they use under one `Reach`."""

    limits_w: Int32Array
    usage: Float32Array


class Scratch(NamedTuple):
    """Space for any one tree, indexed from its first slot, bus or connection.

    A bus's lanes are padded to a power of two, so that one instruction moves them.
    """

    slot_w: Float32Array  # (slots, columns) zero between sweeps
    effects: Float32Array  # (4, buses, lanes)
    slot_minima: Float32Array  # (slots, columns)
    connection_w: Float32Array  # (connections * columns,)


@inline_kernel
def create_bus_zeros(trees: Trees) -> Vector:
    """Return a vector with a lane for each phase and side of one bus."""
    return create_zeros(trees.slots[0].load_effect)


@inline_kernel
def add_vector(array: NDArray[Any], index: tuple[int, ...], vector: Vector) -> None:
    store_vector(array, index, load_vector(array, index, vector) + vector)


@inline_kernel
def has_regulator(trees: Trees, bus: Any) -> bool:
    return bool(len(trees.regulators) and trees.regulators[np.uint64(bus)].least_ratio)


@inner_kernel
def count_largest_span(starts: Int32Array, selected: Int32Array) -> int:
    largest = 0
    for tree in selected:
        largest = max(largest, starts[tree + 1] - starts[tree])
    return largest


@allocating_kernel
def create_scratch(trees: Trees, selected: Int32Array) -> Scratch:
    slot_count = count_largest_span(trees.slot_start, selected)
    bus_count = count_largest_span(trees.bus_start, selected)
    return Scratch(
        np.zeros((slot_count, COLUMN_COUNT), np.float32),
        np.empty((4, bus_count, len(pad_lanes(create_bus_zeros(trees)))), np.float32),
        np.empty((slot_count, COLUMN_COUNT), np.float32),
        np.empty(COLUMN_COUNT * count_largest_span(trees.connection_start, selected), np.float32),
    )


@inline_kernel
def _sweep_slots(trees: Trees, tree: int, slot_w: Float32Array, effects: Float32Array) -> None:
    """Write one tree's `effects` from `slot_w`, by slot and column, and move it to the root slots.

    Padding lanes read the slot's next field, and mean nothing.
    """
    zeros = pad_lanes(create_bus_zeros(trees))
    slots, no_power_w = trees.slots, create_vector(NO_COLUMNS)
    first_slot, first_bus = np.int64(trees.slot_start[tree]), np.int64(trees.bus_start[tree])
    bus_count = trees.bus_start[tree + 1] - first_bus
    for bus in range(bus_count):
        for kind in range(3):
            store_vector(effects, (kind, bus), zeros)
        if len(trees.regulators):
            store_vector(effects, (_BALANCED, bus), zeros)
    for index in range(trees.slot_start[tree + 1] - first_slot - 1, -1, -1):
        prefetch_element(slots, trees.slot_start[tree + 1] - index + _PREFETCH_SLOT_COUNT)
        slot, own = slots[np.uint64(first_slot + index)], np.uint64(index)
        own_bus, power_w = slot.bus - first_bus, load_vector(slot_w, (index,), no_power_w)
        plain_w, import_w = slot_w[own, EXPORT], slot_w[own, IMPORT]
        absorbing_w, either_w = slot_w[own, ABSORBING], slot_w[own, EITHER]
        store_vector(slot_w, (index,), no_power_w)
        add_vector(slot_w, (slot.parent - first_slot,), power_w)
        by_import = load_vector(slot.effect, (IMPORT,), zeros) * import_w
        by_export = load_vector(slot.effect, (EXPORT,), zeros) * plain_w
        by_export += load_vector(slot.effect, (ABSORBING,), zeros) * absorbing_w
        by_export += load_vector(slot.effect, (EITHER,), zeros) * either_w
        share = resize_vector(repeat_lanes(load_vector(slot.share, (0,), zeros)), zeros)
        flow_w = blend_pairs(zeros + plain_w + absorbing_w + either_w, zeros + import_w)
        add_vector(effects, (ALIGNED, own_bus), blend_pairs(by_export, by_import))
        add_vector(effects, (OPPOSED, own_bus), blend_pairs(by_import, by_export))
        add_vector(effects, (THROUGH, own_bus), share * flow_w)
        if len(trees.regulators):
            balanced = compute_balanced_effect(trees.regulators[slot.bus], power_w, zeros)
            add_vector(effects, (_BALANCED, own_bus), balanced)
    for bus in range(1, bus_count):
        parent = trees.branches[np.uint64(first_bus + bus)].parent - first_bus
        for kind in range(THROUGH if parent != bus else 0):
            add_vector(effects, (kind, bus), load_vector(effects, (kind, parent), zeros))
        if len(trees.regulators):
            add_vector(effects, (_BALANCED, bus), load_vector(effects, (_BALANCED, parent), zeros))
        if has_regulator(trees, first_bus + bus):
            regulator = trees.regulators[np.uint64(first_bus + bus)]
            aligned = load_vector(effects, (ALIGNED, bus), zeros)
            opposed = load_vector(effects, (OPPOSED, bus), zeros)
            through = load_vector(effects, (THROUGH, bus), zeros)
            balanced = load_vector(effects, (_BALANCED, bus), zeros)
            tap_pu = compute_tap_effect(regulator, aligned + opposed, balanced, through)
            store_vector(effects, (_BALANCED, bus), apply_gains(regulator, balanced) + tap_pu)
            store_vector(effects, (ALIGNED, bus), apply_gains(regulator, aligned))
            store_vector(effects, (OPPOSED, bus), apply_gains(regulator, opposed) + tap_pu)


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


@inner_kernel
def sweep_box(trees: Trees, tree: int, box_w: Box, reach: Reach | None, scratch: Scratch) -> None:
    """Write the effects of one tree's box to `scratch.effects`."""
    connections, slot_w = get_span(trees.connection_start, tree), scratch.slot_w
    columns_w, zero_w, no_power_w = scratch.connection_w, np.float32(0), create_vector(NO_COLUMNS)
    for index in range(np.int64(connections.stop - connections.start)):  # it vectorises
        connection, first = connections.start + np.uint64(index).item(), COLUMN_COUNT * index
        export_w = get_power_w(box_w, reach, EXPORT, connection)
        base_w = min(export_w, trees.base_w[connection])
        may_absorb = trees.base_column[connection] == EITHER
        columns_w[first + EXPORT] = zero_w if may_absorb else export_w
        columns_w[first + IMPORT] = get_power_w(box_w, reach, IMPORT, connection)
        columns_w[first + ABSORBING] = export_w - base_w if may_absorb else zero_w
        columns_w[first + EITHER] = base_w if may_absorb else zero_w
    first_slot = trees.slot_start[tree]
    for index, connection in enumerate(connections):
        power_w = load_vector(columns_w, (COLUMN_COUNT * index,), no_power_w)
        add_vector(slot_w, (trees.connection_slot[connection] - first_slot,), power_w)
    _sweep_slots(trees, tree, slot_w, scratch.effects)
    for slot in range(min(2 ** len(trees.slots[0].share), len(slot_w))):
        store_vector(slot_w, (slot,), no_power_w)


@inline_kernel
def load_usage(scratch: Scratch, row: int, bus: int, zeros: Vector) -> Vector:
    """Return what the last swept box uses of the `VOLTAGE` or `FLOW` rows of one bus."""
    if row == FLOW:
        return load_vector(scratch.effects, (THROUGH, bus), zeros)
    aligned = load_vector(scratch.effects, (ALIGNED, bus), zeros)
    return aligned + load_vector(scratch.effects, (OPPOSED, bus), zeros)


@inline_kernel
def store_usage(trees: Trees, tree: int, scratch: Scratch, usage: Float32Array) -> None:
    """Write the last swept box's rows to those of `tree` in `usage`."""
    zeros = create_bus_zeros(trees)
    for index, bus in enumerate(get_span(trees.bus_start, tree)):
        for row in (VOLTAGE, FLOW):
            store_vector(usage, (row, bus), load_usage(scratch, row, index, zeros))


def require_box(box_w: Box, reach: Reach | None) -> Box:
    """Return `box_w` in the one array type that the kernels take with `reach`, or with none."""
    return np.require(box_w, np.float32 if reach is None else None, ["C", "W"])


def compute_usage(
    trees: Trees, box_w: Box, selected: Int32Array | None = None, reach: Reach | None = None
) -> Float32Array:
    """Return how much of each row the box uses, or zero outside `selected` trees."""
    shape = 2, len(trees.branches), trees.phase_count, 2
    usage = (np.empty if selected is None else np.zeros)(shape, np.float32)
    selected = trees.list_trees() if selected is None else selected
    _sweep_trees(trees, require_box(box_w, reach), reach, selected, usage)
    return usage


def sweep_changed_trees(
    trees: Trees, limits_w: Int32Array, reach: Reach, swept: SweptBox | None
) -> Float32Array:
    """Return the usage of `limits_w`, in that of `swept`. Trees with its limits cost no sweep."""
    if swept is None:
        return compute_usage(trees, limits_w, reach=reach)
    is_changed = np.logical_or(*(limits_w != swept.limits_w))
    changed = np.flatnonzero(np.logical_or.reduceat(is_changed, trees.connection_start[:-1]))
    _sweep_trees(trees, limits_w, reach, changed.astype(np.int32), swept.usage)
    return swept.usage


@kernel
def _sweep_trees(
    trees: Trees, box_w: Box, reach: Reach | None, selected: Int32Array, usage: Float32Array
) -> None:
    scratch = create_scratch(trees, selected)
    for tree in selected:
        sweep_box(trees, tree + 0, box_w, reach, scratch)
        store_usage(trees, tree + 0, scratch, usage)


def find_trees(trees: Trees, is_marked: BoolArray) -> Int32Array:
    """Return the trees that have a marked row."""
    starts = trees.bus_start[:-1] * (2 * trees.phase_count)
    by_kind = is_marked.reshape(-1, 2 * trees.phase_count * len(trees.branches))
    has_mark = np.logical_or.reduceat(by_kind.any(axis=0), starts)
    return np.flatnonzero(has_mark).astype(np.int32)


@inner_kernel
def minimise_slots(trees: Trees, tree: int, scratch: Scratch) -> None:
    """Set `scratch.slot_minima` to the least value, up to 1, of the rows that a column worsens.

    `scratch.effects` has the values of the `VOLTAGE` and `FLOW` rows, and is overwritten.
    """
    values, minima, zeros = scratch.effects, scratch.slot_minima, create_bus_zeros(trees)
    first_slot, first_bus = np.int64(trees.slot_start[tree]), np.int64(trees.bus_start[tree])
    for bus in range(trees.bus_start[tree + 1] - first_bus - 1, 0, -1):
        parent = trees.branches[np.uint64(first_bus + bus)].parent - first_bus
        above, own = (
            load_vector(values, (VOLTAGE, parent), zeros),
            load_vector(values, (VOLTAGE, bus), zeros),
        )
        if has_regulator(trees, first_bus + bus):
            own = minimise_over_tap(trees.regulators[np.uint64(first_bus + bus)], own)
            store_vector(values, (VOLTAGE, bus), own)
        store_vector(values, (VOLTAGE, parent), select_smaller(own, above))
    ones = create_vector(_ONES)
    for index in range(trees.slot_start[tree + 1] - first_slot):
        slot = trees.slots[np.uint64(first_slot + index)]
        bus, parent = slot.bus - first_bus, slot.parent - first_slot
        least = ones if parent == index else load_vector(minima, (parent,), ones)
        voltage = load_vector(values, (VOLTAGE, bus), zeros)
        flow = load_vector(values, (FLOW, bus), zeros)
        if get_largest_lane(1 - select_smaller(voltage, flow)) > 0:
            for phase in range(len(zeros) // 2):
                if slot.share[phase]:
                    export, imported = flow[2 * phase + EXPORT], flow[2 * phase + IMPORT]
                    least = select_smaller(create_vector((export, imported, export, export)), least)
                for side in range(2):
                    value, harms = voltage[2 * phase + side], slot.is_harmful[:, phase, side]
                    if value < 1:
                        signs = create_vector(
                            (
                                np.float32(harms[EXPORT]),
                                np.float32(harms[IMPORT]),
                                np.float32(harms[ABSORBING]),
                                np.float32(harms[EITHER]),
                            )
                        )
                        least = select_smaller(select_by_sign(signs, value, ones), least)
        store_vector(minima, (index,), least)


@inline_kernel
def get_minimum(trees: Trees, tree: int, scratch: Scratch, direction: int, connection: int) -> Any:
    """Return a connection's value after `minimise_slots`."""
    slot = np.uint64(trees.connection_slot[connection] - trees.slot_start[tree])
    column = np.uint8(IMPORT) if direction == IMPORT else trees.base_column[connection]
    return scratch.slot_minima[slot, column]


@kernel
def minimise_over_rows(trees: Trees, values: Float32Array, selected: Int32Array) -> Float32Array:
    """Return, by direction and connection, the least of `values` over the rows that it worsens.

    The result is at most 1. `values` has the shape of rows.
    """
    scratch, zeros = create_scratch(trees, selected), create_bus_zeros(trees)
    result = np.ones((2, len(trees.connection_slot)), np.float32)
    for tree in selected:
        for index, bus in enumerate(get_span(trees.bus_start, tree)):
            for row in (VOLTAGE, FLOW):
                store_vector(scratch.effects, (row, index), load_vector(values, (row, bus), zeros))
        minimise_slots(trees, tree + 0, scratch)
        for direction in range(2):
            for connection in get_span(trees.connection_start, tree):
                least = get_minimum(trees, tree + 0, scratch, direction, connection)
                result[direction, connection] = least
    return result
