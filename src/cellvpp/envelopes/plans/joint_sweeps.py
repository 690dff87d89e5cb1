"""Linear sweeps over one MV tree together with its cells, and their transpose.

A slot has a *pair* of lanes for each column: all power, and needs alone. A bus's lanes are padded
to a power of two, so that one instruction moves them. Padding is finite, and has no meaning.
Arrays of buses have the tree's LV buses first, and then its MV ones.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.network import Record
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    add_vector,
    create_bus_zeros,
    has_regulator,
)
from cellvpp.envelopes.safety.tap_rows import (
    apply_gains,
    compute_balanced_effect,
    compute_tap_effect,
    price_tap_effect,
)
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, EITHER, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    load_vector,
    multiply_add,
    pad_lanes,
    repeat_lanes,
    replace_lane,
    resize_vector,
    select_even_lanes,
    store_vector,
    sum_each_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

# More kinds of row, after those of `sweeps`. The step row counts needs with their signs, and other
# power only in the direction of its side.
STEP: Final = 2
DISPATCHED: Final = 3  # the step row, with no power in the other direction

NO_PAIR: Final = (np.float32(0),) * 2
NO_PAIRS: Final = NO_PAIR * COLUMN_COUNT
# What the slots of a bus add to it, besides `FLOW`, in the order of `_sweep_usage`:
_EXPORT_POWER, _IMPORT_POWER, _EXPORT_NEED, _IMPORT_NEED, _BALANCED = 0, 2, 3, 4, 5


class Layout(NamedTuple):
    """The cells of one MV tree, and the ranges of their buses."""

    tree: int
    first_cell: int
    end_cell: int
    first_bus: int
    lv_bus_count: int
    bus_count: int
    mv_offset: int  # from the index of an MV bus in the tree, to its index among all rows


class SweepSpace(NamedTuple):
    """Scratch arrays for any one MV tree."""

    cell_w: Float32Array  # (slots of a cell, columns, 2) zero between sweeps
    feeder_w: Float32Array  # (MV slots, columns, 2) likewise
    port_w: Float32Array  # (ports, columns, 2)
    sums: Float32Array  # (buses of a cell or of the MV tree, 6, lanes) zero between sweeps
    usage: Float32Array  # (buses, 4, lanes) by kind of row; a cell's excludes the MV tree's effect

    @classmethod
    def from_trees(cls, cells: Trees, feeders: Trees) -> "SweepSpace":
        cell_start = feeders.connection_start // cells.phase_count
        lane_count = 1 << (2 * cells.phase_count - 1).bit_length()
        cell_slots, mv_slots, ports, cell_buses, mv_buses, buses = (
            np.diff(starts).max()
            for starts in (
                cells.slot_start,
                feeders.slot_start,
                feeders.connection_start,
                cells.bus_start,
                feeders.bus_start,
                cells.bus_start[cell_start] + feeders.bus_start,
            )
        )
        return cls(
            create_aligned_zeros(cell_slots, COLUMN_COUNT, 2),
            create_aligned_zeros(mv_slots, COLUMN_COUNT, 2),
            create_aligned_zeros(ports, COLUMN_COUNT, 2),
            create_aligned_zeros(max(cell_buses, mv_buses), 6, lane_count),
            create_aligned_zeros(buses, 4, lane_count),
        )


def create_aligned_zeros(*shape: int) -> Float32Array:
    """Return an array that starts at a cache line, so that no padded vector spans two."""
    array = create_aligned_array(*shape)
    array.fill(0)
    return array


def create_aligned_array(*shape: int) -> Float32Array:
    """Return `create_aligned_zeros`, but uninitialised."""
    size, line_size = math.prod(shape), 16
    buffer = np.empty(size + line_size, np.float32)
    start = -buffer.ctypes.data // buffer.itemsize % line_size
    return buffer[start : start + size].reshape(shape)


@inline_kernel
def create_padded_zeros(trees: Trees) -> Vector:
    return pad_lanes(create_bus_zeros(trees))


@inline_kernel
def locate_tree(cells: Trees, feeders: Trees, tree: int) -> Layout:
    phase_count = len(cells.slots[0].share)
    first = feeders.connection_start[tree] // phase_count
    end = feeders.connection_start[tree + 1] // phase_count
    first_bus, first_mv_bus = cells.bus_start[first] + 0, feeders.bus_start[tree] + 0
    lv_count, mv_count = (
        cells.bus_start[end] - first_bus,
        feeders.bus_start[tree + 1] - first_mv_bus,
    )
    mv_offset = len(cells.branches) + first_mv_bus - lv_count
    return Layout(tree, first, end, first_bus, lv_count, lv_count + mv_count, mv_offset)


@inline_kernel
def get_port_node(feeders: Trees, layout: Layout, cell: int, phase: int) -> tuple[int, int]:
    """Return the MV bus, and the lane of its upper side, for one phase of `cell`."""
    port = np.uint64(cell * len(feeders.slots[0].share) + phase)
    lane = (feeders.connection_set[port] + 1) & ~1
    return layout.lv_bus_count + feeders.connection_bus[port], lane


@inline_kernel
def load_terminal(
    feeders: Trees, layout: Layout, cell: int, kind: int, space: SweepSpace
) -> Vector:
    """Return the usage of the `kind` rows at the MV bus of `cell`, by the cell's phases."""
    terminal = create_padded_zeros(feeders)
    for phase in range(len(feeders.slots[0].share)):
        bus, lane = get_port_node(feeders, layout, cell, phase)
        for side in range(2):
            usage = space.usage[np.uint64(bus), kind, np.uint64(lane + side)]
            terminal = replace_lane(terminal, 2 * phase + side, usage)
    return terminal


@inline_kernel
def sweep_cell(cells: Trees, layout: Layout, cell: int, space: SweepSpace) -> None:
    """Set the usage and the ports of `cell` from `space.cell_w`."""
    usage = space.usage[cells.bus_start[cell] - layout.first_bus :]
    port_w = space.port_w[(cell - layout.first_cell) * len(cells.slots[0].share) :]
    write_cell_usage(cells, cell, space, usage, port_w)


@inline_kernel
def write_cell_usage(
    cells: Trees, cell: int, space: SweepSpace, usage: Float32Array, port_w: Float32Array
) -> None:
    """Do `sweep_cell` into arrays that start at the first bus and the first port of `cell`."""
    phase_count, no_power_w = len(cells.slots[0].share), create_vector(NO_PAIRS)
    _sweep_usage(cells, cell, space.cell_w, space.sums, usage)
    for phase in range(phase_count):
        store_vector(port_w, (phase,), no_power_w)
    for index, slot in enumerate(get_span(cells.slot_start, cell)):
        if cells.slots[slot].parent != slot:
            break
        power_w = load_vector(space.cell_w, (index,), no_power_w)
        store_vector(space.cell_w, (index,), no_power_w)
        for phase in range(phase_count):
            add_vector(port_w, (phase,), power_w * cells.slots[slot].share[phase])


@inner_kernel
def sweep_feeder(feeders: Trees, layout: Layout, space: SweepSpace) -> None:
    """Set the usage of the MV buses from `space.port_w`."""
    tree, no_power_w = layout.tree, create_vector(NO_PAIR)
    for index, port in enumerate(get_span(feeders.connection_start, tree)):
        slot = feeders.connection_slot[port] - feeders.slot_start[tree]
        for column in range(COLUMN_COUNT):
            power_w = load_vector(space.port_w, (index, column), no_power_w)
            add_vector(space.feeder_w, (slot, _get_port_column(feeders, port, column)), power_w)
    _sweep_usage(feeders, tree, space.feeder_w, space.sums, space.usage[layout.lv_bus_count :])
    for slot in range(feeders.slot_start[tree + 1] - feeders.slot_start[tree]):
        store_vector(space.feeder_w, (slot,), create_vector(NO_PAIRS))


@inline_kernel
def _get_port_column(feeders: Trees, port: int, column: int) -> int:
    """Return the column of the MV tree that carries `column` of a cell."""
    return int(feeders.base_column[np.uint64(port)]) if column == EXPORT else column


@inline_kernel
def _load_shares(slot: Record, zeros: Vector) -> Vector:
    return resize_vector(repeat_lanes(load_vector(slot.share, (0,), zeros)), zeros)


@inner_kernel
def _sweep_usage(
    trees: Trees, tree: int, slot_w: Float32Array, sums: Float32Array, usage: Float32Array
) -> None:
    """Write one tree's `usage` from `slot_w`, and move that to the root slots."""
    zeros, no_power_w = create_padded_zeros(trees), create_vector(NO_PAIRS)
    first_slot, first_bus = np.int64(trees.slot_start[tree]), np.int64(trees.bus_start[tree])
    # The slots of a bus are adjacent, and sums in memory would each wait for the last store.
    export_pu = import_pu = export_need_pu = import_need_pu = through_w = zeros
    for index in range(trees.slot_start[tree + 1] - first_slot - 1, -1, -1):
        slot, power_w = trees.slots[np.uint64(first_slot + index)], slot_w[np.uint64(index)]
        bus = slot.bus - first_bus
        for column in (EXPORT, ABSORBING, EITHER):
            effect = load_vector(slot.effect, (column,), zeros)
            export_pu = multiply_add(effect, power_w[column, 0], export_pu)
            export_need_pu = multiply_add(effect, power_w[column, 1], export_need_pu)
        effect = load_vector(slot.effect, (IMPORT,), zeros)
        import_pu = multiply_add(effect, power_w[IMPORT, 0], import_pu)
        import_need_pu = multiply_add(effect, power_w[IMPORT, 1], import_need_pu)
        export_w = power_w[EXPORT, 0] + power_w[ABSORBING, 0] + power_w[EITHER, 0]
        through_w += _load_shares(slot, zeros) * blend_pairs(zeros + export_w, power_w[IMPORT, 0])
        if not index or trees.slots[np.uint64(first_slot + index - 1)].bus != slot.bus:
            for kind, total in enumerate(
                (export_pu, through_w, import_pu, export_need_pu, import_need_pu)
            ):
                store_vector(sums, (bus, kind), total)
            export_pu = import_pu = export_need_pu = import_need_pu = through_w = zeros
        below_w = load_vector(slot_w, (index,), no_power_w)
        if len(trees.regulators):
            record, columns_w = trees.regulators[slot.bus], select_even_lanes(below_w)
            add_vector(sums, (bus, _BALANCED), compute_balanced_effect(record, columns_w, zeros))
        store_vector(slot_w, (index,), no_power_w)
        add_vector(slot_w, (slot.parent - first_slot,), below_w)
    for bus in range(trees.bus_start[tree + 1] - first_bus):
        export_pu = load_vector(sums, (bus, _EXPORT_POWER), zeros)
        import_pu = load_vector(sums, (bus, _IMPORT_POWER), zeros)
        export_need_pu = load_vector(sums, (bus, _EXPORT_NEED), zeros)
        import_need_pu = load_vector(sums, (bus, _IMPORT_NEED), zeros)
        store_vector(usage, (bus, FLOW), load_vector(sums, (bus, FLOW), zeros))
        for kind in range(5):
            store_vector(sums, (bus, kind), zeros)
        aligned_pu = blend_pairs(export_pu, import_pu)
        opposed_pu = blend_pairs(import_need_pu, export_need_pu)
        box_pu, dispatched_pu = export_pu + import_pu, aligned_pu - swap_pairs(opposed_pu)
        step_pu = aligned_pu + opposed_pu - swap_pairs(export_need_pu + import_need_pu)
        parent = trees.branches[np.uint64(first_bus + bus)].parent - first_bus
        if parent != bus:
            box_pu += load_vector(usage, (parent, VOLTAGE), zeros)
            step_pu += load_vector(usage, (parent, STEP), zeros)
            dispatched_pu += load_vector(usage, (parent, DISPATCHED), zeros)
            if len(trees.regulators):
                add_vector(sums, (bus, _BALANCED), load_vector(sums, (parent, _BALANCED), zeros))
        if has_regulator(trees, first_bus + bus):
            regulator = trees.regulators[np.uint64(first_bus + bus)]
            balanced_pu = load_vector(sums, (bus, _BALANCED), zeros)
            through_w = load_vector(usage, (bus, FLOW), zeros)
            tap_pu = compute_tap_effect(regulator, box_pu, balanced_pu, through_w)
            store_vector(sums, (bus, _BALANCED), apply_gains(regulator, balanced_pu) + tap_pu)
            box_pu, step_pu = (
                apply_gains(regulator, box_pu) + tap_pu,
                apply_gains(regulator, step_pu) + tap_pu,
            )
            dispatched_pu = apply_gains(regulator, dispatched_pu) + tap_pu
        store_vector(usage, (bus, VOLTAGE), box_pu)
        store_vector(usage, (bus, STEP), step_pu)
        store_vector(usage, (bus, DISPATCHED), dispatched_pu)
    for bus in range(trees.bus_start[tree + 1] - first_bus if len(trees.regulators) else 0):
        store_vector(sums, (bus, _BALANCED), zeros)


@inline_kernel
def load_port_prices(feeders: Trees, layout: Layout, port: int, prices: Float32Array) -> Vector:
    """Return the price of each column of a cell's `port`, from the `prices` of the MV slots."""
    slot = feeders.connection_slot[np.uint64(port)] - feeders.slot_start[layout.tree]
    columns = load_vector(prices, (slot,), create_vector(NO_PAIRS))
    for part in range(2):
        price = prices[slot, _get_port_column(feeders, port, EXPORT), part]
        columns = replace_lane(columns, 2 * EXPORT + part, price)
    return columns


@inline_kernel
def price_cell(
    cells: Trees,
    cell: int,
    port_prices: Float32Array,
    row_prices: Float32Array,
    slot_prices: Float32Array,
) -> None:
    """Transpose `sweep_cell`, into `slot_prices`. This overwrites `row_prices`."""
    for index, slot in enumerate(get_span(cells.slot_start, cell)):
        if cells.slots[slot].parent != slot:
            break
        total = create_vector(NO_PAIRS)
        for phase, share in enumerate(cells.slots[slot].share):
            total += load_vector(port_prices, (phase,), total) * share
        store_vector(slot_prices, (index,), total)
    sweep_prices(cells, cell, row_prices, slot_prices)


@inner_kernel
def sweep_prices(trees: Trees, tree: int, prices: Float32Array, slot_prices: Float32Array) -> None:
    """Transpose `_sweep_usage`, overwriting `prices`, whose padding must be zero.

    Root slots add to their previous price.
    """
    zeros, no_prices = create_padded_zeros(trees), create_vector(NO_PAIRS)
    first_slot, first_bus = np.int64(trees.slot_start[tree]), np.int64(trees.bus_start[tree])
    for bus in range(trees.bus_start[tree + 1] - first_bus - 1, 0, -1):
        parent = trees.branches[np.uint64(first_bus + bus)].parent - first_bus
        if has_regulator(trees, first_bus + bus):
            regulator = trees.regulators[np.uint64(first_bus + bus)]
            voltage = load_vector(prices, (bus, VOLTAGE), zeros)
            step = load_vector(prices, (bus, STEP), zeros)
            by_input, by_flow = price_tap_effect(regulator, voltage + step)
            store_vector(prices, (bus, VOLTAGE), apply_gains(regulator, voltage) + by_input)
            store_vector(prices, (bus, STEP), apply_gains(regulator, step))
            add_vector(prices, (bus, FLOW), by_flow)
        add_vector(prices, (parent, VOLTAGE), load_vector(prices, (bus, VOLTAGE), zeros))
        add_vector(prices, (parent, STEP), load_vector(prices, (bus, STEP), zeros))
    for index in range(trees.slot_start[tree + 1] - first_slot):
        slot = trees.slots[np.uint64(first_slot + index)]
        bus = slot.bus - first_bus
        voltage = load_vector(prices, (bus, VOLTAGE), zeros)
        step = load_vector(prices, (bus, STEP), zeros)
        flow = _load_shares(slot, zeros) * load_vector(prices, (bus, FLOW), zeros)
        upper, lower = blend_pairs(step, zeros), blend_pairs(zeros, step)
        by_export, export_flow = voltage + upper, blend_pairs(flow, zeros)
        plain = load_vector(slot.effect, (EXPORT,), zeros)
        imported = load_vector(slot.effect, (IMPORT,), zeros)
        absorbing = load_vector(slot.effect, (ABSORBING,), zeros)
        either = load_vector(slot.effect, (EITHER,), zeros)
        own = sum_each_vector(
            (
                multiply_add(plain, by_export, export_flow),
                plain * lower,
                multiply_add(imported, voltage + lower, blend_pairs(zeros, flow)),
                imported * upper,
                multiply_add(absorbing, by_export, export_flow),
                absorbing * lower,
                multiply_add(either, by_export, export_flow),
                either * lower,
            )
        )
        above = load_vector(slot_prices, (slot.parent - first_slot,), no_prices)
        store_vector(slot_prices, (index,), own + above)


@inline_kernel
def sum_sides(values: Vector) -> Vector:
    """Return the two sums over the phases of a bus."""
    sums = create_vector((values[0], values[1]))
    for lane in range(2, len(values), 2):
        sums += create_vector((values[lane], values[lane + 1]))
    return sums
