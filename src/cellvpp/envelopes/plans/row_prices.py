"""The prices of the rows of the one tree that the solver works on.

Prices move multiplicatively until the rows are just met. Only rows that some powers can exceed are
listed, by cell and then by kind. The MV tree counts as one more cell, `layout.end_cell`.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.joint_sweeps import (
    NO_PAIR,
    NO_PAIRS,
    STEP,
    Layout,
    SweepSpace,
    create_aligned_zeros,
    create_padded_zeros,
    get_port_node,
    load_port_prices,
    load_terminal,
    sum_sides,
    sweep_prices,
)
from cellvpp.envelopes.safety.network import RecordArray
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import COLUMN_COUNT, Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_absolute,
    create_vector,
    get_largest_lane,
    load_vector,
    resize_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

LEAST_WEIGHT: Final = 1 / 16  # of a claim without a need, and of a side, in bounds on spending
# A home pays this much of the price of its voltage effect through the MV tree. At the full price,
# the weakest cell takes a quarter of its feeder's upward offer. See journal/joint-plans.md.
_SHARED_PRICE_FRACTION: Final = 0.05
_TARGET_USAGE: Final = 0.996
_TOLERANCE: Final = 0.01  # of a row's usage, and of the share of spending on unused room
_MAX_GAIN: Final = 16.0
_MIN_SPEND: Final = 1e-12  # a decay would end as a slow subnormal number
_MAX_SPEND: Final = 1e9  # keeps prices finite
_MAX_STEP: Final = 0.6
_REVIVAL_SHARE: Final = 0.02  # of a direction's spending, from which a row's price can grow back

# The state of a row. Its scale is 1 / room, or 0 if no powers can exceed it. Its spend is its price
# times its room, and its ratio is its usage over its room. Its gain grows until its error changes
# sign.
_SCALE, _COUPLING, _SPEND, _ERROR, _GAIN, _RATIO = range(6)
_CELL: Final = np.dtype(
    [
        ("first_bus", np.int32),  # among those of its tree
        ("is_outdated", np.int32),  # its claims or its prices have changed since they responded
        ("side_spends", np.float32, (2,)),  # of its rows
        ("terminal_prices", np.float32, (3, 8)),  # of its rows at its MV bus, by kind and lane
        ("port_prices", np.float32, (3, 2 * COLUMN_COUNT)),  # by phase, at that response
    ]
)


class Rows(NamedTuple):
    """Arrays have shape (3, buses, P, 2), with all LV buses and then all MV buses."""

    room: Float32Array  # positive; the solver subtracts what it allocates
    coupling: Float32Array  # an LV row's usage per pu of the same kind at its cell's MV bus
    prices: Float32Array  # from which the solver starts, and which it updates


class PriceSpace(NamedTuple):
    """Scratch arrays for any one MV tree, in the lanes of `joint_sweeps`."""

    cells: RecordArray  # and one more, for the last `first_bus`
    row_start: Int32Array  # of each kind of each cell
    row_bus: Int32Array
    rows: Float32Array  # (rows, 6, lanes) their state
    bus_prices: Float32Array  # (buses of a cell or of the MV tree, 3, lanes)
    feeder_prices: Float32Array  # (MV slots, columns, 2)

    @classmethod
    def from_sweeps(cls, sweeps: SweepSpace) -> "PriceSpace":
        (bus_count, _, lane_count), cell_count = sweeps.usage.shape, len(sweeps.port_w) + 2
        return cls(
            np.zeros(cell_count, _CELL),
            np.zeros(3 * cell_count, np.int32),
            np.empty(3 * bus_count, np.int32),
            create_aligned_zeros(3 * bus_count, 6, lane_count),
            create_aligned_zeros(len(sweeps.sums), 3, lane_count),
            create_aligned_zeros(*sweeps.feeder_w.shape),
        )


class PricedTree(NamedTuple):
    feeders: Trees
    layout: Layout
    sweeps: SweepSpace  # has the usage of the present powers
    space: PriceSpace


@inline_kernel
def has_converged(largest_ratio: float, unused_share: float, iteration: int) -> bool:
    is_met = largest_ratio < _TARGET_USAGE + _TOLERANCE
    return is_met and unused_share < _TOLERANCE * (1 + iteration / 10)


@inline_kernel
def _count_cells(layout: Layout) -> int:
    return layout.end_cell - layout.first_cell


@inline_kernel
def _get_row_bus(layout: Layout, bus: int) -> int:
    """Return the index in `Rows` of a bus of the tree."""
    return bus + (layout.first_bus if bus < layout.lv_bus_count else layout.mv_offset)


@inline_kernel
def _load_terminal(tree: PricedTree, index: int, kind: int) -> Vector:
    """Return what the `kind` rows of the tree's cell `index` take from its MV bus."""
    feeders, layout = tree.feeders, tree.layout
    if index == _count_cells(layout) or kind == FLOW:
        return create_padded_zeros(feeders)
    return load_terminal(feeders, layout, layout.first_cell + index, kind, tree.sweeps)


@inline_kernel
def _load_usage(tree: PricedTree, rows: Rows, bus: int, kind: int, terminal: Vector) -> Vector:
    coupling = load_vector(rows.coupling, (kind, _get_row_bus(tree.layout, bus)), terminal)
    return load_vector(tree.sweeps.usage, (bus, kind), terminal) + coupling * terminal


@inline_kernel
def _load_prices(space: PriceSpace, row: int, zeros: Vector) -> Vector:
    spend = load_vector(space.rows, (row, _SPEND), zeros)
    return spend * load_vector(space.rows, (row, _SCALE), zeros)


@inner_kernel
def start_rows(tree: PricedTree, bus_start: Int32Array, rows: Rows, weight: float) -> int:
    """List the rows that some powers up to the swept ones exceed, and return their number.

    `bus_start` is that of the LV trees. No row starts with a spend above `weight`.
    """
    layout, space, row = tree.layout, tree.space, 0
    counts = zeros = create_bus_zeros(tree.feeders)
    for index in range(_count_cells(layout) + 1):
        space.cells[index].first_bus = bus_start[layout.first_cell + index] - layout.first_bus
    space.cells[_count_cells(layout) + 1].first_bus = layout.bus_count
    for index in range(_count_cells(layout) + 1):
        for kind in range(3):
            terminal = resize_vector(_load_terminal(tree, index, kind % STEP), zeros)
            for bus in range(space.cells[index].first_bus, space.cells[index + 1].first_bus):
                node = kind, _get_row_bus(layout, bus)
                room = load_vector(rows.room, node, zeros)
                excess = _load_usage(tree, rows, bus, kind % STEP, terminal) - room
                if get_largest_lane(excess) <= 0:
                    continue
                scale = select_by_sign(excess, 1 / room, 0)
                spend = select_smaller(load_vector(rows.prices, node, zeros) * room, weight)
                coupling = load_vector(rows.coupling, node, zeros) * (kind != FLOW)
                state = scale, coupling, select_by_sign(scale, spend, 0), zeros, zeros + 1
                for field, values in enumerate(state):
                    store_vector(space.rows, (row, field), values)
                space.row_bus[row], row = bus, row + 1
                counts += select_by_sign(scale, 1, 0)
            space.row_start[3 * index + kind + 1] = row
        _sum_prices(space, index, create_padded_zeros(tree.feeders))
    return int(sum_sides(counts)[0] + sum_sides(counts)[1])


@inner_kernel
def store_rows(tree: PricedTree, rows: Rows) -> None:
    """Subtract the usage from the room of `rows`, and replace their prices."""
    layout, space, zeros = tree.layout, tree.space, create_bus_zeros(tree.feeders)
    for index in range(_count_cells(layout) + 1):
        for kind in range(3):
            terminal = resize_vector(_load_terminal(tree, index, kind), zeros)
            for bus in range(space.cells[index].first_bus, space.cells[index + 1].first_bus):
                node = kind, _get_row_bus(layout, bus)
                add_vector(rows.room, node, -1 * _load_usage(tree, rows, bus, kind, terminal))
                store_vector(rows.prices, node, zeros)
            for row in get_span(space.row_start, 3 * index + kind):
                node = kind, _get_row_bus(layout, space.row_bus[row] + 0)
                store_vector(rows.prices, node, _load_prices(space, row, zeros))


@inner_kernel
def _sum_prices(space: PriceSpace, index: int, zeros: Vector) -> None:
    """Update the state of cell `index` for new prices of its rows."""
    spends, state = zeros, space.cells[index]
    for kind in range(3):
        total = zeros
        for row in get_span(space.row_start, 3 * index + kind):
            spends += load_vector(space.rows, (row, _SPEND), zeros)
            coupling = load_vector(space.rows, (row, _COUPLING), zeros)
            total += coupling * _load_prices(space, row, zeros)
        store_vector(state.terminal_prices, (kind,), total * _SHARED_PRICE_FRACTION)
    store_vector(state.side_spends, (0,), sum_sides(spends))
    state.is_outdated = True


@inner_kernel
def write_bus_prices(space: PriceSpace, index: int, zeros: Vector) -> None:
    """Set `space.bus_prices` to those of the rows of cell `index`."""
    first_bus = space.cells[index].first_bus
    for bus in range(space.cells[index + 1].first_bus - first_bus):
        for kind in range(3):
            store_vector(space.bus_prices, (bus, kind), zeros)
    for kind in range(3):
        for row in get_span(space.row_start, 3 * index + kind):
            node = space.row_bus[row] - first_bus, kind
            store_vector(space.bus_prices, node, _load_prices(space, row, zeros))


@inner_kernel
def price_feeder(tree: PricedTree) -> Vector:
    """Set the prices of the MV slots, and return the spending on each side of all rows."""
    feeders, layout, _, space = tree
    spends, cell_count = create_vector(NO_PAIR) + LEAST_WEIGHT, _count_cells(layout)
    write_bus_prices(space, cell_count, create_padded_zeros(feeders))
    for index in range(cell_count + 1):
        state = space.cells[index]
        spends += load_vector(state.side_spends, (0,), spends)
        for phase in range(len(feeders.slots[0].share) * (index < cell_count)):
            bus, lane = get_port_node(feeders, layout, layout.first_cell + index, phase)
            for kind in (VOLTAGE, STEP):
                prices = load_vector(state.terminal_prices, (kind, 2 * phase), spends)
                add_vector(space.bus_prices, (bus - layout.lv_bus_count, kind, lane), prices)
    for slot in range(feeders.slot_start[layout.tree + 1] - feeders.slot_start[layout.tree]):
        store_vector(space.feeder_prices, (slot,), create_vector(NO_PAIRS))
    sweep_prices(feeders, layout.tree, space.bus_prices, space.feeder_prices)
    return spends


@inline_kernel
def update_port_prices(tree: PricedTree, index: int) -> bool:
    """Return whether cell `index` must respond, and if so store the prices of its ports.

    It need not if it would pay about the same for its present power.
    """
    feeders, layout, sweeps, space = tree
    state, phase_count = space.cells[index], len(feeders.slots[0].share)
    spends = changes = create_vector(NO_PAIRS)
    first_port = (layout.first_cell + index) * phase_count
    for phase in range(phase_count):
        prices = load_port_prices(feeders, layout, first_port + phase, space.feeder_prices)
        power_w = load_vector(sweeps.port_w, (index * phase_count + phase,), prices)
        previous = load_vector(state.port_prices, (phase,), prices)
        changes += power_w * compute_absolute(prices - previous)
        spends += power_w * prices
    is_outdated, state.is_outdated = state.is_outdated > 0, False
    for side in range(2):
        change, spend = np.float32(0), state.side_spends[side]
        for lane in range(len(spends)):
            if (lane // 2 == IMPORT) == (side == IMPORT):
                change, spend = change + changes[lane], spend + spends[lane]
        is_outdated |= change > _TOLERANCE * (spend + LEAST_WEIGHT)
    for phase in range(phase_count * is_outdated):
        prices = load_port_prices(feeders, layout, first_port + phase, space.feeder_prices)
        store_vector(state.port_prices, (phase,), prices)
    return bool(is_outdated)


@inner_kernel
def adjust_prices(
    tree: PricedTree, side_spends: Vector, row_count: int, iteration: int, may_fall: bool
) -> tuple[float, float]:
    """Return the largest usage ratio, and the largest share of a side's spending that is unused.

    From `iteration` 0, a cell that has converged keeps its prices.
    """
    space, zeros, cell_count = (
        tree.space,
        create_padded_zeros(tree.feeders),
        _count_cells(tree.layout),
    )
    side_revivals = side_spends * (_REVIVAL_SHARE / np.sqrt(row_count * cell_count))
    revival = blend_pairs(zeros + side_revivals[0], side_revivals[1])
    rows, largest_ratio, side_unused = space.rows, 0.0, create_vector(NO_PAIR)
    for index in range(cell_count + 1):
        ratios = unused = zeros
        for kind in range(3):
            terminal = _load_terminal(tree, index, kind)
            for row in get_span(space.row_start, 3 * index + kind):
                usage = load_vector(tree.sweeps.usage, (space.row_bus[row], kind), zeros)
                usage += load_vector(rows, (row, _COUPLING), zeros) * terminal
                ratio = select_larger(usage * load_vector(rows, (row, _SCALE), zeros), 0)
                store_vector(rows, (row, _RATIO), ratio)
                ratios, spend = (
                    select_larger(ratios, ratio),
                    load_vector(rows, (row, _SPEND), zeros),
                )
                unused += spend * select_larger(_TARGET_USAGE - ratio, 0)
        largest_ratio = max(largest_ratio, get_largest_lane(ratios))
        side_unused += sum_sides(unused)
        spends = load_vector(space.cells[index].side_spends, (0,), side_unused)
        share = get_largest_lane(sum_sides(unused) / (spends + LEAST_WEIGHT)) * may_fall
        if iteration < 0 or not has_converged(get_largest_lane(ratios), share, iteration):
            for row in range(space.row_start[3 * index], space.row_start[3 * index + 3]):
                _adjust_row(rows, row, revival, may_fall)
            _sum_prices(space, index, zeros)
    return largest_ratio, get_largest_lane(side_unused / side_spends) * may_fall


@inline_kernel
def _adjust_row(rows: Float32Array, row: int, revival: Vector, may_fall: bool) -> None:
    ratio, gain = (
        load_vector(rows, (row, _RATIO), revival),
        load_vector(rows, (row, _GAIN), revival),
    )
    error = (ratio - _TARGET_USAGE) / (ratio + _TARGET_USAGE)
    gain = select_by_sign(
        error * load_vector(rows, (row, _ERROR), revival),
        select_smaller(1.3 * gain, _MAX_GAIN),
        select_larger(0.5 * gain, 1),
    )
    step = select_smaller(select_larger(gain * error, -_MAX_STEP * may_fall), _MAX_STEP)
    spend = load_vector(rows, (row, _SPEND), revival)
    spend = select_larger(spend * (1 + step) / (1 - step), revival * error)
    spend = select_by_sign(spend - _MIN_SPEND, select_smaller(spend, _MAX_SPEND), 0)
    store_vector(rows, (row, _SPEND), spend)
    store_vector(rows, (row, _ERROR), error)
    store_vector(rows, (row, _GAIN), gain)
