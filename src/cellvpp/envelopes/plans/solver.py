"""Divides the room in the rows of an MV tree and its cells among their homes' claims, by prices.

Each row has a price, and each claim takes its weight over the price of the rows that it uses.
Prices move multiplicatively until the rows are just met. In one cell, the fixed point maximises
the sum of weight * log(power): proportional fairness.

A claim's *need* is the power that it is expected to use. The rest is flexibility for a dispatch.
The step row counts needs with their signs, and flexibility only in the direction of its side.

A cell whose rows have converged keeps its prices and its powers, until other cells move its rows or
the prices of its ports.
"""

from collections.abc import Iterator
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
    locate_tree,
    price_cell,
    sum_sides,
    sweep_cell,
    sweep_feeder,
    sweep_prices,
)
from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE, add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    compute_absolute,
    create_vector,
    create_zeros,
    get_largest_lane,
    load_vector,
    resize_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
)
from cellvpp.numerics.vectorisation import get_span

POLICIES: Final = ("proportional", "equal", "max-total")
_EQUAL: Final = 1  # every claim pays the highest price of its cell and direction
_MAX_TOTAL: Final = 2  # weights follow the allocation, which converges to the LP's optimum

_LEAST_WEIGHT: Final = 1 / 16  # of a claim without a need, and of a side, in bounds on spending
# A home pays this much of the price of its voltage effect through the MV tree. At the full price,
# the weakest cell takes a quarter of its feeder's upward offer. See journal/joint-plans.md.
_SHARED_PRICE_FRACTION: Final = 0.05
_TARGET_USAGE: Final = 0.996
_TOLERANCE: Final = 0.01  # of a row's usage, and of the share of spending on unused room
# Iterations in which prices may also fall. Later ones only move prices between nearly parallel
# rows, and the next plan continues from them. See journal/planner-cost.md.
COLD_FALL_COUNT: Final = 60
WARM_FALL_COUNT: Final = 8
_MAX_ITERATION_COUNT: Final = 120
_REWEIGHTED_ITERATION_COUNT: Final = 120
_REWEIGHT_RATE: Final = 0.3
_MAX_GAIN: Final = 16.0
_MIN_SPEND: Final = 1e-12  # a decay would end as a slow subnormal number
_MAX_SPEND: Final = 1e9  # keeps prices finite
_MAX_STEP: Final = 0.6
_REVIVAL_SHARE: Final = 0.02  # of a direction's spending, from which a row's price can grow back
_MAX_PAUSE_ROUND_COUNT: Final = 6
_SLOTS_PER_SLICE: Final = 100_000  # times iterations; a few milliseconds

_CLAIM: Final = np.dtype(
    [(name, np.uint32) for name in ("connection", "direction", "base_index", "last_index")]
    + [(name, np.float32) for name in ("need_w", "span_w", "minimum_w", "base_w", "base_share")]
    + [(name, np.float32) for name in ("weight", "flexibility", "power_w")]
)
# The state of a row. Its scale is 1 / room, or 0 if no powers can exceed it. Its spend is its price
# times its room. Its gain grows until its error changes sign.
_SCALE, _SPEND, _ERROR, _GAIN = range(4)
_CURSOR: Final = np.dtype(
    [(name, np.int64) for name in ("index", "iteration", "pause_round", "row_count")]
    + [("ratio", np.float32), ("has_converged", np.int32)]  # of the last iteration
)
# The state of a cell: the spend of its rows, their prices at its MV bus by kind, and the price of
# each port at its last response.
_CELL: Final = np.dtype(
    [
        ("is_outdated", np.int32),  # its claims or its prices have changed since that response
        ("side_spends", np.float32, (2,)),
        ("terminal_prices", np.float32, (3, 8)),
        ("port_prices", np.float32, (3, 2 * COLUMN_COUNT)),
    ]
)


class Claims(NamedTuple):
    """What connections ask for. Arrays have shape (2, connections)."""

    need_w: Float32Array
    span_w: Float32Array  # at least `need_w`
    minimum_w: Float32Array  # below which power is of no use
    weights: Float32Array
    flexibility: Float32Array  # (2,) its weight relative to a need; `max-total` doubles it
    floor_w: Float32Array  # the power that the others count from


class Rows(NamedTuple):
    """Arrays have shape (3, buses, P, 2), with all LV buses and then all MV buses."""

    room: Float32Array  # positive; the solver subtracts what it allocates
    coupling: Float32Array  # an LV row's usage per pu of the same kind at its cell's MV bus
    prices: Float32Array  # from which the solver starts, and which it updates


class _Workspace(NamedTuple):
    """The state of the tree that is being solved, in the lanes of `joint_sweeps`."""

    cursor: RecordArray  # (1,)
    fall_counts: Int32Array  # (trees,)
    claims: RecordArray
    claim_start: Int32Array  # of each cell
    cells: RecordArray  # and then the MV tree
    rows: Float32Array  # (buses, 3, 4, lanes) the state of each kind of row
    coupling: Float32Array  # (buses, 3, lanes)
    row_prices: Float32Array  # (buses of a cell or of the MV tree, 3, lanes)
    slot_prices: Float32Array  # (slots of a cell, columns, 2)
    feeder_prices: Float32Array  # (MV slots, columns, 2)
    sweeps: SweepSpace


class _Problem(NamedTuple):
    cells: Trees
    feeders: Trees
    layout: Layout
    claims: RecordArray
    rows: Rows
    work: _Workspace


def allocate_claims(
    tiers: tuple[Trees, Trees],
    claims: Claims,
    policy: str,
    fall_counts: Int32Array,
    rows: Rows,
    power_w: Float32Array,
) -> Iterator[None]:
    """Write `power_w` for the homes of each MV tree whose `fall_counts` is not 0.

    `tiers` has the LV trees first.
    """
    cells, feeders = tiers
    sweeps = SweepSpace.from_trees(cells, feeders)
    bus_count, _, lane_count = sweeps.usage.shape
    home_count = np.diff(
        cells.connection_start[feeders.connection_start // cells.phase_count]
    ).max()
    work = _Workspace(
        np.zeros(1, _CURSOR),
        fall_counts,
        np.empty(2 * home_count + 1, _CLAIM),
        np.zeros(len(sweeps.port_w) + 1, np.int32),
        np.zeros(len(sweeps.port_w) + 1, _CELL),
        create_aligned_zeros(bus_count, 3, 4, lane_count),
        create_aligned_zeros(bus_count, 3, lane_count),
        create_aligned_zeros(len(sweeps.sums), 3, lane_count),
        create_aligned_zeros(*sweeps.cell_w.shape),
        create_aligned_zeros(*sweeps.feeder_w.shape),
        sweeps,
    )
    selected = np.flatnonzero(fall_counts).astype(np.int32)
    while work.cursor["index"][0] < len(selected):
        yield
        solve_slice(cells, feeders, claims, POLICIES.index(policy), (selected, rows, work), power_w)


@borrowing_kernel
def solve_slice(
    cells: Trees,
    feeders: Trees,
    claims: Claims,
    policy: int,
    state: tuple[Int32Array, Rows, _Workspace],
    power_w: Float32Array,
) -> None:
    """Continue `allocate_claims` from the workspace's cursor, for `_SLOTS_PER_SLICE`."""
    selected, rows, work = state
    cursor, remaining_count = work.cursor[0], _SLOTS_PER_SLICE
    while cursor.index < len(selected) and remaining_count > 0:
        layout = locate_tree(cells, feeders, selected[cursor.index] + 0)
        cell_count = layout.end_cell - layout.first_cell
        if not cursor.row_count:
            _list_claims(cells, layout, claims, work)
        records = work.claims[: work.claim_start[cell_count]]
        problem = _Problem(cells, feeders, layout, records, rows, work)
        remaining_count -= cells.slot_start[layout.end_cell] - cells.slot_start[layout.first_cell]
        if not cursor.row_count:
            for cell in range(layout.first_cell, layout.end_cell):
                _evaluate_claims(problem, cell)
            sweep_feeder(feeders, layout, work.sweeps)
            cursor.row_count, cursor.ratio = _start_rows(problem), 1
        if cursor.row_count and not _iterate_prices(problem, policy):
            continue
        cursor.iteration, cursor.pause_round = 0, cursor.pause_round + 1
        has_paused = False
        for index in range(cell_count * (cursor.pause_round < _MAX_PAUSE_ROUND_COUNT)):
            if _pause_starved_claims(
                records[_get_claims(problem, layout.first_cell + index)], cursor.ratio
            ):
                work.cells[index].is_outdated = has_paused = True
        if not has_paused:
            _store_rows(problem)
            for claim in problem.claims:
                is_scaled = claim.power_w < claim.span_w or not cursor.has_converged
                ratio = cursor.ratio if is_scaled else np.float32(1)
                power_w[claim.direction, claim.connection] = claim.power_w / ratio
            cursor.index, cursor.row_count, cursor.pause_round = cursor.index + 1, 0, 0


@inline_kernel
def _get_claims(problem: _Problem, cell: int) -> slice:
    index, starts = cell - problem.layout.first_cell, problem.work.claim_start
    return slice(starts[index], starts[index + 1])


@inline_kernel
def _get_buses(problem: _Problem, cell: int) -> range:
    """Return the workspace's buses of `cell`, or those of the MV tree for `layout.end_cell`."""
    layout, starts = problem.layout, problem.cells.bus_start
    end = layout.bus_count if cell == layout.end_cell else starts[cell + 1] - layout.first_bus
    return range(starts[cell] - layout.first_bus, end)


@inline_kernel
def _get_row_bus(layout: Layout, bus: int) -> int:
    """Return the index in `Rows` of a bus of the workspace."""
    return bus + (layout.first_bus if bus < layout.lv_bus_count else layout.mv_offset)


@inline_kernel
def _load_terminals(problem: _Problem, cell: int) -> tuple[Vector, Vector, Vector]:
    """Return the usage at the MV bus of `cell` by kind of row, or zeros for `layout.end_cell`."""
    feeders, layout, sweeps = problem.feeders, problem.layout, problem.work.sweeps
    zeros = create_padded_zeros(feeders)
    if cell == layout.end_cell:
        return zeros, zeros, zeros
    voltage_pu = load_terminal(feeders, layout, cell, VOLTAGE, sweeps)
    return voltage_pu, zeros, load_terminal(feeders, layout, cell, STEP, sweeps)


@inline_kernel
def _load_usage(work: _Workspace, bus: int, kind: int, terminal: Vector) -> Vector:
    shared = load_vector(work.coupling, (bus, kind), terminal) * terminal
    return load_vector(work.sweeps.usage, (bus, kind), terminal) + shared


@inline_kernel
def _load_prices(work: _Workspace, bus: int, kind: int, zeros: Vector) -> Vector:
    spend = load_vector(work.rows, (bus, kind, _SPEND), zeros)
    return spend * load_vector(work.rows, (bus, kind, _SCALE), zeros)


@inner_kernel
def _list_claims(trees: Trees, layout: Layout, claims: Claims, work: _Workspace) -> None:
    """A claim's indices are those of its base and of its last watt, among its cell's columns."""
    records, count = work.claims, 0
    for cell in range(layout.first_cell, layout.end_cell):
        first = count
        for direction in range(2):
            for connection in get_span(trees.connection_start, cell):
                claim = records[np.uint32(count)]
                claim.connection, claim.direction = connection, direction
                count += claims.span_w[direction, connection] > 0
        work.claim_start[cell - layout.first_cell + 1] = count
        for claim in records[first:count]:
            node = direction, connection = claim.direction, claim.connection
            claim.need_w, claim.minimum_w = claims.need_w[node], claims.minimum_w[node]
            claim.power_w = claim.span_w = claims.span_w[node]
            claim.weight, claim.base_w = claims.weights[node], np.inf
            claim.flexibility = claims.flexibility[direction]
            first_index = (
                trees.connection_slot[connection] - trees.slot_start[cell]
            ) * COLUMN_COUNT
            claim.base_index = first_index + (
                IMPORT if direction else trees.base_column[connection]
            )
            claim.last_index, claim.base_share = claim.base_index, 1
            base_w = max(trees.base_w[connection] - claims.floor_w[node], np.float32(0))
            if direction != IMPORT and claim.span_w > base_w:
                claim.last_index, claim.base_share = first_index + ABSORBING, base_w / claim.span_w
                claim.base_w = base_w


@inner_kernel
def _evaluate_claims(problem: _Problem, cell: int) -> None:
    """Set the own usage of each row of `cell`, and the power of its ports."""
    slot_w = problem.work.sweeps.cell_w
    for claim in problem.claims[_get_claims(problem, cell)]:
        power_w = select_smaller(create_vector((claim.power_w, claim.need_w)), claim.power_w)
        base_w = select_smaller(power_w, claim.base_w)
        add_vector(slot_w, (0, claim.base_index), base_w)
        add_vector(slot_w, (0, claim.last_index), power_w - base_w)
    sweep_cell(problem.cells, problem.layout, cell, problem.work.sweeps)


@inner_kernel
def _start_rows(problem: _Problem) -> int:
    """Return the number of rows that some powers up to the evaluated ones exceed."""
    work, layout, weight = problem.work, problem.layout, 0.0
    for claim in problem.claims:
        weight += claim.weight * (1.0 if claim.need_w > 0 else _LEAST_WEIGHT)
    counts = zeros = create_bus_zeros(problem.cells)
    for cell in range(layout.first_cell, layout.end_cell + 1):
        terminals = _load_terminals(problem, cell)
        for bus in _get_buses(problem, cell):
            for kind in range(3):
                index = kind, _get_row_bus(layout, bus)
                coupling = load_vector(problem.rows.coupling, index, zeros)
                store_vector(work.coupling, (bus, kind), coupling * (kind != FLOW))
                room = load_vector(problem.rows.room, index, zeros)
                terminal = resize_vector(terminals[kind % STEP], zeros)
                usage = _load_usage(work, bus, kind % STEP, terminal)
                scale = select_by_sign(usage - room, 1 / room, 0)
                spend = load_vector(problem.rows.prices, index, zeros) * room
                spend = select_by_sign(scale, select_smaller(spend, weight), 0)
                counts += select_by_sign(scale, 1, 0)
                for field, values in enumerate((scale, spend, zeros, zeros + 1)):
                    store_vector(work.rows, (bus, kind, field), values)
        _sum_prices(problem, cell)
    return int(sum_sides(counts)[0] + sum_sides(counts)[1])


@inner_kernel
def _store_rows(problem: _Problem) -> None:
    work, layout, zeros = problem.work, problem.layout, create_bus_zeros(problem.cells)
    for cell in range(layout.first_cell, layout.end_cell + 1):
        terminals = _load_terminals(problem, cell)
        for bus in _get_buses(problem, cell):
            for kind in range(3):
                index = kind, _get_row_bus(layout, bus)
                usage = _load_usage(work, bus, kind, resize_vector(terminals[kind], zeros))
                add_vector(problem.rows.room, index, -1 * usage)
                store_vector(problem.rows.prices, index, _load_prices(work, bus, kind, zeros))


@inner_kernel
def _iterate_prices(problem: _Problem, policy: int) -> bool:
    """Return True once the claims are at their final powers."""
    work, layout, claims = problem.work, problem.layout, problem.claims
    cursor, zeros = work.cursor[0], create_padded_zeros(problem.cells)
    iteration = cursor.iteration - _REWEIGHTED_ITERATION_COUNT * (policy == _MAX_TOTAL)
    cursor.iteration += 1
    side_spends = _price_feeder(problem)
    for cell in range(layout.first_cell, layout.end_cell):
        state = work.cells[cell - layout.first_cell]
        state.is_outdated |= policy == _MAX_TOTAL and iteration <= 0
        if not _update_port_prices(problem, cell):
            continue
        state.is_outdated = False
        for index, bus in enumerate(_get_buses(problem, cell)):
            for kind in range(3):
                store_vector(work.row_prices, (index, kind), _load_prices(work, bus, kind, zeros))
        price_cell(problem.cells, cell, state.port_prices, work.row_prices, work.slot_prices)
        _respond_to_prices(claims[_get_claims(problem, cell)], work.slot_prices, policy)
        _evaluate_claims(problem, cell)
    sweep_feeder(problem.feeders, layout, work.sweeps)
    largest_ratio, unused_share = _adjust_prices(problem, side_spends, iteration)
    if iteration < 0:
        error = max(largest_ratio - 1, unused_share)
        _reweight_claims(claims, _REWEIGHT_RATE / (1 + 9 * error * error))
        return False
    has_converged = _has_converged(largest_ratio, unused_share, iteration)
    if not has_converged and iteration < _MAX_ITERATION_COUNT:
        return False
    work.cursor[0].ratio, work.cursor[0].has_converged = max(largest_ratio, 1.0), has_converged
    return True


@inner_kernel
def _sum_prices(problem: _Problem, cell: int) -> None:
    """Update the state of `cell` for new prices of its rows."""
    work, state = problem.work, problem.work.cells[cell - problem.layout.first_cell]
    spends = zeros = create_padded_zeros(problem.cells)
    for kind in range(3):
        total = zeros
        for bus in _get_buses(problem, cell):
            spends += load_vector(work.rows, (bus, kind, _SPEND), zeros)
            coupling = load_vector(work.coupling, (bus, kind), zeros)
            total += coupling * _load_prices(work, bus, kind, zeros)
        store_vector(state.terminal_prices, (kind,), total * _SHARED_PRICE_FRACTION)
    store_vector(state.side_spends, (0,), sum_sides(spends))
    state.is_outdated = True


@inner_kernel
def _price_feeder(problem: _Problem) -> Vector:
    """Set the prices of the MV slots, and return the spending on each side of all rows."""
    feeders, layout, work = problem.feeders, problem.layout, problem.work
    zeros, spends = create_padded_zeros(feeders), create_vector(NO_PAIR) + _LEAST_WEIGHT
    for index, bus in enumerate(_get_buses(problem, layout.end_cell)):
        for kind in range(3):
            store_vector(work.row_prices, (index, kind), _load_prices(work, bus, kind, zeros))
    for cell in range(layout.first_cell, layout.end_cell + 1):
        state = work.cells[cell - layout.first_cell]
        spends += load_vector(state.side_spends, (0,), spends)
        for phase in range(len(feeders.slots[0].share) * (cell < layout.end_cell)):
            bus, lane = get_port_node(feeders, layout, cell, phase)
            for kind in (VOLTAGE, STEP):
                prices = load_vector(state.terminal_prices, (kind, 2 * phase), spends)
                add_vector(work.row_prices, (bus - layout.lv_bus_count, kind, lane), prices)
    for slot in range(feeders.slot_start[layout.tree + 1] - feeders.slot_start[layout.tree]):
        store_vector(work.feeder_prices, (slot,), create_vector(NO_PAIRS))
    sweep_prices(feeders, layout.tree, work.row_prices, work.feeder_prices)
    return spends


@inner_kernel
def _update_port_prices(problem: _Problem, cell: int) -> bool:
    """Return whether `cell` must respond, and if so store the prices of its ports.

    It need not if it would pay about the same for its present power.
    """
    feeders, layout, work = problem.feeders, problem.layout, problem.work
    index, phase_count = cell - layout.first_cell, len(feeders.slots[0].share)
    state = work.cells[index]
    spends = changes = create_vector(NO_PAIRS)
    for phase in range(phase_count):
        prices = load_port_prices(feeders, layout, cell * phase_count + phase, work.feeder_prices)
        power_w = load_vector(work.sweeps.port_w, (index * phase_count + phase,), prices)
        changes += power_w * compute_absolute(
            prices - load_vector(state.port_prices, (phase,), prices)
        )
        spends += power_w * prices
    is_outdated = state.is_outdated > 0
    for side in range(2):
        change, spend = np.float32(0), state.side_spends[side]
        for lane in range(len(spends)):
            if (lane // 2 == IMPORT) == (side == IMPORT):
                change, spend = change + changes[lane], spend + spends[lane]
        is_outdated |= change > _TOLERANCE * (spend + _LEAST_WEIGHT)
    for phase in range(phase_count * is_outdated):
        prices = load_port_prices(feeders, layout, cell * phase_count + phase, work.feeder_prices)
        store_vector(state.port_prices, (phase,), prices)
    return bool(is_outdated)


@inner_kernel
def _adjust_prices(problem: _Problem, side_spends: Vector, iteration: int) -> tuple[float, float]:
    """Return the largest usage ratio, and the largest share of a side's spending that is unused."""
    work, layout, rows = problem.work, problem.layout, problem.work.rows
    zeros, may_fall = create_padded_zeros(problem.cells), iteration < work.fall_counts[layout.tree]
    count = work.cursor[0].row_count * (layout.end_cell - layout.first_cell)
    side_revivals = side_spends * (_REVIVAL_SHARE / np.sqrt(count))
    revival = blend_pairs(zeros + side_revivals[0], side_revivals[1])
    largest_ratio, side_unused = 0.0, create_vector(NO_PAIR)
    for cell in range(layout.first_cell, layout.end_cell + 1):
        terminals, ratios, unused = _load_terminals(problem, cell), zeros, zeros
        for bus in _get_buses(problem, cell):
            for kind in range(3):
                ratio = _load_ratio(work, bus, kind, terminals[kind])
                ratios = select_larger(ratios, ratio)
                spend = load_vector(rows, (bus, kind, _SPEND), zeros)
                unused += spend * select_larger(_TARGET_USAGE - ratio, 0)
        largest_ratio = max(largest_ratio, get_largest_lane(ratios))
        side_unused += sum_sides(unused)
        spends = load_vector(work.cells[cell - layout.first_cell].side_spends, (0,), side_unused)
        share = get_largest_lane(sum_sides(unused) / (spends + _LEAST_WEIGHT)) * may_fall
        if iteration >= 0 and _has_converged(get_largest_lane(ratios), share, iteration):
            continue
        for bus in _get_buses(problem, cell):
            for kind in range(3):
                ratio = _load_ratio(work, bus, kind, terminals[kind])
                error = (ratio - _TARGET_USAGE) / (ratio + _TARGET_USAGE)
                gain = load_vector(rows, (bus, kind, _GAIN), zeros)
                gain = select_by_sign(
                    error * load_vector(rows, (bus, kind, _ERROR), zeros),
                    select_smaller(1.3 * gain, _MAX_GAIN),
                    select_larger(0.5 * gain, 1),
                )
                step = select_smaller(select_larger(gain * error, -_MAX_STEP * may_fall), _MAX_STEP)
                spend = load_vector(rows, (bus, kind, _SPEND), zeros)
                spend = select_larger(spend * (1 + step) / (1 - step), revival * error)
                spend = select_by_sign(spend - _MIN_SPEND, select_smaller(spend, _MAX_SPEND), 0)
                store_vector(rows, (bus, kind, _SPEND), spend)
                store_vector(rows, (bus, kind, _ERROR), error)
                store_vector(rows, (bus, kind, _GAIN), gain)
        _sum_prices(problem, cell)
    return largest_ratio, get_largest_lane(side_unused / side_spends) * may_fall


@inline_kernel
def _load_ratio(work: _Workspace, bus: int, kind: int, terminal: Vector) -> Vector:
    scale = load_vector(work.rows, (bus, kind, _SCALE), terminal)
    return select_larger(_load_usage(work, bus, kind, terminal) * scale, 0)


@inline_kernel
def _has_converged(largest_ratio: float, unused_share: float, iteration: int) -> bool:
    is_met = largest_ratio < _TARGET_USAGE + _TOLERANCE
    return is_met and unused_share < _TOLERANCE * (1 + iteration / 10)


@inner_kernel
def _respond_to_prices(claims: RecordArray, slot_prices: Float32Array, policy: int) -> None:
    factor = 1 + (policy == _MAX_TOTAL)
    export_price = import_price = np.float32(1e-20)
    for claim in claims[: len(claims) * (policy == _EQUAL)]:
        price = _get_prices(claim, slot_prices)[1]
        export_price = max(export_price, price * (claim.direction != IMPORT))
        import_price = max(import_price, price * (claim.direction == IMPORT))
    for claim in claims:
        least = import_price if claim.direction else export_price
        weights = (
            create_vector((np.float32(factor * claim.flexibility), np.float32(1))) * claim.weight
        )
        bought_w = weights / select_larger(_get_prices(claim, slot_prices), least)
        power_w = select_smaller(bought_w + claim.need_w, claim.span_w)
        needed_w = select_smaller(power_w, bought_w[1])
        claim.power_w = select_by_sign(create_zeros(power_w) + claim.need_w, needed_w, power_w)[0]


@inline_kernel
def _get_prices(claim: Record, slot_prices: Float32Array) -> Vector:
    """Return a claim's prices for flexibility and for its need.

    Each counts its last watt, or else what its base adds to the mean price.
    """
    pair = create_vector(NO_PAIR)
    base = load_vector(slot_prices, (0, claim.base_index), pair) * claim.base_share
    prices = select_larger(load_vector(slot_prices, (0, claim.last_index), pair), base)
    return create_vector((prices[0], prices[0] + prices[1]))


@inner_kernel
def _reweight_claims(claims: RecordArray, rate: float) -> None:
    """Move the weights toward the powers, keeping their sum: a proximal step of the LP."""
    total_weight, total_w = 0.0, 1e-30
    for claim in claims:
        total_weight, total_w = total_weight + claim.weight, total_w + claim.power_w
    for claim in claims:
        claim.weight += rate * (total_weight * claim.power_w / total_w - claim.weight)


@inner_kernel
def _pause_starved_claims(claims: RecordArray, ratio: float) -> bool:
    """Withdraw the worse half of the claims that are below their minimum, if there are any."""
    total, count = 0.0, 0
    for claim in claims:
        if _is_starved(claim, ratio):
            total, count = total + claim.power_w / claim.minimum_w, count + 1
    remaining_count = (count + 1) // 2
    for claim in claims[: len(claims) * (count > 0)]:
        is_worse = claim.power_w <= 1.001 * claim.minimum_w * total / count
        if remaining_count and _is_starved(claim, ratio) and is_worse:
            claim.power_w = claim.span_w = 0
            remaining_count -= 1
    return count > 0


@inline_kernel
def _is_starved(claim: Record, ratio: float) -> bool:
    power_w = claim.power_w / ratio if claim.power_w < claim.span_w else claim.power_w
    return bool(power_w < claim.minimum_w <= claim.span_w)
