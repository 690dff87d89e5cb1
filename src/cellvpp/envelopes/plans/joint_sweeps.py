"""Linear sweeps over one MV tree together with its cells, and their transpose.

Scratch arrays have the tree's LV buses or slots first, and then its MV ones.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    NO_COLUMNS,
    VOLTAGE,
    add_vector,
    create_bus_zeros,
    sweep_effects,
)
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, EITHER, Trees
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    load_vector,
    repeat_lanes,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

STEP: Final = 2  # a third kind of row, after those of `sweeps`

# `share` of one column of a cell's root slot flows into one column of a port's slot.
LINK: Final = np.dtype([("root", np.uint32), ("port", np.uint32), ("share", np.float32)])


class Layout(NamedTuple):
    """The cells of one MV tree, and the ranges of their buses and slots."""

    tree: int
    first_cell: int
    cell_count: int
    first_bus: int
    bus_count: int
    first_slot: int
    slot_count: int


@inner_kernel
def locate_tree(cells: Trees, feeders: Trees, tree: int) -> Layout:
    phase_count = len(cells.slots[0].share)
    first = feeders.connection_start[tree] // phase_count
    end = feeders.connection_start[tree + 1] // phase_count
    bus, slot = cells.bus_start[first] + 0, cells.slot_start[first] + 0
    bus_count, slot_count = cells.bus_start[end] - bus, cells.slot_start[end] - slot
    return Layout(tree, first, end - first, bus, bus_count, slot, slot_count)


@inner_kernel
def list_links(cells: Trees, feeders: Trees, layout: Layout, links: RecordArray) -> int:
    count, phase_count = 0, len(cells.slots[0].share)
    offset = layout.slot_count - feeders.slot_start[layout.tree]
    for port in get_span(feeders.connection_start, layout.tree):
        cell, phase = divmod(np.int64(port), phase_count)
        for slot in range(cells.slot_start[cell], cells.slot_start[cell + 1]):
            if cells.slots[slot].parent != slot:
                break
            for column in range(COLUMN_COUNT * (cells.slots[slot].share[phase] > 0)):
                link, count = links[count], count + 1
                link.share = cells.slots[slot].share[phase]
                link.root = (slot - layout.first_slot) * COLUMN_COUNT + column
                link.port = (offset + feeders.connection_slot[port]) * COLUMN_COUNT
                link.port += feeders.base_column[port] if column == EXPORT else column
    return count


@inner_kernel
def sweep_joint_effects(
    tiers: tuple[Trees, Trees],
    layout: Layout,
    links: RecordArray,
    slot_w: Float32Array,
    effects: Float32Array,
) -> None:
    """Apply `sweep_effects` to both tiers. A cell's effects exclude those of the MV tree."""
    cells, feeders = tiers
    for cell in range(layout.first_cell, layout.first_cell + layout.cell_count):
        slot = cells.slot_start[cell] - layout.first_slot
        bus = cells.bus_start[cell] - layout.first_bus
        sweep_effects(cells, cell, slot_w[slot:], effects[:, bus:])
    for link in links:
        slot_w.flat[link.port] += link.share * slot_w.flat[link.root]
    sweep_effects(feeders, layout.tree, slot_w[layout.slot_count :], effects[:, layout.bus_count :])


@inner_kernel
def sweep_prices(trees: Trees, tree: int, prices: Float32Array, slot_prices: Float32Array) -> None:
    """Transpose `sweep_effects`, overwriting `prices`. Root slots add to their previous price."""
    zeros, no_prices = create_bus_zeros(trees), create_vector(NO_COLUMNS)
    first_slot, first_bus = trees.slot_start[tree], trees.bus_start[tree]
    for bus in range(trees.bus_start[tree + 1] - first_bus - 1, 0, -1):
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        for kind in (VOLTAGE, STEP):
            add_vector(prices, (kind, parent), load_vector(prices, (kind, bus), zeros))
    for index in range(trees.slot_start[tree + 1] - first_slot):
        slot = trees.slots[np.uint32(first_slot + index)]
        bus, parent = slot.bus - first_bus, slot.parent - first_slot
        voltage = load_vector(prices, (VOLTAGE, bus), zeros)
        step = load_vector(prices, (STEP, bus), zeros)
        share = repeat_lanes(load_vector(slot.share, (0,), slot.share))
        flow = sum_sides(share * load_vector(prices, (FLOW, bus), zeros))
        every = create_vector((flow[EXPORT], flow[IMPORT], flow[EXPORT], flow[EXPORT]))
        every += _price_columns(slot, voltage + step, voltage)
        every += load_vector(slot_prices, (0, parent), no_prices)
        needs = _price_columns(slot, zeros, step) + load_vector(slot_prices, (1, parent), no_prices)
        store_vector(slot_prices, (0, index), every)
        store_vector(slot_prices, (1, index), needs)


@inline_kernel
def _price_columns(slot: Record, aligned: Vector, opposed: Vector) -> Vector:
    """Return the price of each column's effect on the voltage along the slot's branch."""
    by_export, by_import = blend_pairs(aligned, opposed), blend_pairs(opposed, aligned)
    plain = load_vector(slot.effect, (EXPORT,), aligned) * by_export
    imported = load_vector(slot.effect, (IMPORT,), aligned) * by_import
    absorbing = load_vector(slot.effect, (ABSORBING,), aligned) * by_export
    either = load_vector(slot.effect, (EITHER,), aligned) * by_export
    first = sum_sides(blend_pairs(plain, imported) + swap_pairs(blend_pairs(imported, plain)))
    last = sum_sides(blend_pairs(absorbing, either) + swap_pairs(blend_pairs(either, absorbing)))
    return create_vector((first[0], first[1], last[0], last[1]))


@inline_kernel
def sum_sides(values: Vector) -> Vector:
    """Return the two sums over the phases of a bus."""
    sums = create_vector((values[0], values[1]))
    for lane in range(2, len(values), 2):
        sums += create_vector((values[lane], values[lane + 1]))
    return sums
