"""Divides the room in the rows of an MV tree and its cells among their homes' claims, by prices.

Each row has a price, and each claim takes its weight over the price of the rows that it uses.
Prices move multiplicatively until the rows are just met. In one cell, the fixed point maximises
the sum of weight * log(power): proportional fairness.

A claim's *need* is the power that it is expected to use. The rest is flexibility for a dispatch.
The step row counts needs with their signs, and flexibility only in the direction of its side.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.joint_sweeps import (
    LINK,
    STEP,
    Layout,
    list_links,
    locate_tree,
    sum_sides,
    sweep_joint_effects,
    sweep_prices,
)
from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import FLOW, NO_COLUMNS, VOLTAGE, add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import ABSORBING, ALIGNED, COLUMN_COUNT, OPPOSED, THROUGH, Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    create_zeros,
    load_vector,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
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
_MAX_ITERATION_COUNT: Final = 60  # after which prices only rise, for as many again at most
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
_SCALE, _SPEND, _ERROR, _GAIN, _USAGE = range(5)
_CURSOR: Final = np.dtype(
    [(name, np.int64) for name in ("index", "iteration", "pause_round", "row_count", "link_count")]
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
    """The state of the tree that is being solved. A pair is for all power, and for needs alone."""

    cursor: RecordArray  # (1,)
    claims: RecordArray
    claim_start: Int32Array  # of each cell
    links: RecordArray
    rows: Float32Array  # (buses, 3, 5, P, 2) the state of each kind of row
    slot_w: Float32Array  # (2, slots, columns)
    slot_prices: Float32Array  # (2, slots, columns)
    effects: Float32Array  # (2, 3, buses, P, 2), or their prices
    terminal: Float32Array  # (3, P, 2) one cell's usage or prices at its MV bus


class _Problem(NamedTuple):
    cells: Trees
    feeders: Trees
    layout: Layout
    bus_count: int  # of both tiers
    slot_count: int
    claims: RecordArray
    rows: Rows
    work: _Workspace


def allocate_claims(
    tiers: tuple[Trees, Trees],
    claims: Claims,
    policy: str,
    selected: Int32Array,
    rows: Rows,
    power_w: Float32Array,
) -> Iterator[None]:
    """Write `power_w` for the homes of the `selected` MV trees. `tiers` has the LV trees first."""
    cells, feeders = tiers
    phase_count = cells.phase_count
    cell_start = feeders.connection_start // phase_count
    cell_count, home_count, bus_count, slot_count = (
        int(np.diff(starts)[selected].max())
        for starts in (
            cell_start,
            cells.connection_start[cell_start],
            cells.bus_start[cell_start] + feeders.bus_start,
            cells.slot_start[cell_start] + feeders.slot_start,
        )
    )
    work = _Workspace(
        np.zeros(1, _CURSOR),
        np.empty(2 * home_count, _CLAIM),
        np.zeros(cell_count + 1, np.int32),
        np.empty(cell_count * phase_count * 2 ** (phase_count - 1) * COLUMN_COUNT, LINK),
        np.empty((bus_count, 3, 5, phase_count, 2), np.float32),
        np.empty((2, slot_count, COLUMN_COUNT), np.float32),
        np.empty((2, slot_count, COLUMN_COUNT), np.float32),
        np.empty((2, 3, bus_count, phase_count, 2), np.float32),
        np.empty((3, phase_count, 2), np.float32),
    )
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
        tree = selected[cursor.index] + 0
        layout = locate_tree(cells, feeders, tree)
        bus_count = layout.bus_count + feeders.bus_start[tree + 1] - feeders.bus_start[tree]
        slot_count = layout.slot_count + feeders.slot_start[tree + 1] - feeders.slot_start[tree]
        if not cursor.row_count:
            cursor.link_count = list_links(cells, feeders, layout, work.links)
            _list_claims(cells, layout, claims, work)
        records = work.claims[: work.claim_start[layout.cell_count]]
        problem = _Problem(cells, feeders, layout, bus_count, slot_count, records, rows, work)
        remaining_count -= slot_count
        if not cursor.row_count:
            _evaluate_claims(problem)
            cursor.row_count = _start_rows(problem)
        if cursor.row_count and not _iterate_prices(problem, policy):
            continue
        cursor.iteration, cursor.pause_round = 0, cursor.pause_round + 1
        has_paused = False
        for index in range(layout.cell_count * (cursor.pause_round < _MAX_PAUSE_ROUND_COUNT)):
            first, end = work.claim_start[index], work.claim_start[index + 1]
            has_paused |= _pause_starved_claims(work.claims[first:end])
        if not has_paused:
            _store_rows(problem)
            for claim in problem.claims:
                power_w[claim.direction, claim.connection] = claim.power_w
            cursor.index, cursor.row_count, cursor.pause_round = cursor.index + 1, 0, 0


@inline_kernel
def _get_row_bus(problem: _Problem, bus: int) -> int:
    """Return the index in `Rows` of a bus of the workspace."""
    layout = problem.layout
    first_mv_bus = len(problem.cells.branches) + problem.feeders.bus_start[layout.tree]
    return bus + (
        layout.first_bus if bus < layout.bus_count else int(first_mv_bus) - layout.bus_count
    )


@inline_kernel
def _get_port_node(problem: _Problem, cell: int, phase: int) -> tuple[int, int]:
    """Return the workspace's MV bus, and its phase, for one phase of `cell`."""
    feeders, port = problem.feeders, cell * len(problem.cells.slots[0].share) + phase
    bus = problem.layout.bus_count + feeders.connection_bus[port]
    return bus, (feeders.connection_set[port] + 1) >> 1


@inner_kernel
def _list_claims(trees: Trees, layout: Layout, claims: Claims, work: _Workspace) -> None:
    """A claim's indices are those of its base and of its last watt, among all slots' columns."""
    records, count = work.claims, 0
    for index in range(layout.cell_count):
        for direction in range(2):
            for connection in get_span(trees.connection_start, layout.first_cell + index):
                claim = records[np.uint32(count)]
                claim.connection, claim.direction = connection, direction
                count += claims.span_w[direction, connection] > 0
        work.claim_start[index + 1] = count
    for claim in records[:count]:
        node = direction, connection = claim.direction, claim.connection
        claim.need_w, claim.minimum_w = claims.need_w[node], claims.minimum_w[node]
        claim.power_w = claim.span_w = claims.span_w[node]
        claim.weight, claim.base_w = claims.weights[node], np.inf
        claim.flexibility = claims.flexibility[direction]
        first_index = (trees.connection_slot[connection] - layout.first_slot) * COLUMN_COUNT
        claim.base_index = first_index + (IMPORT if direction else trees.base_column[connection])
        claim.last_index, claim.base_share = claim.base_index, 1
        base_w = max(trees.base_w[connection] - claims.floor_w[node], np.float32(0))
        if direction != IMPORT and claim.span_w > base_w:
            claim.last_index, claim.base_share = first_index + ABSORBING, base_w / claim.span_w
            claim.base_w = base_w


@inner_kernel
def _evaluate_claims(problem: _Problem) -> None:
    """Set the usage of each row."""
    cells, layout, work = problem.cells, problem.layout, problem.work
    slot_w, links = work.slot_w, work.links[: work.cursor[0].link_count]
    _clear_slots(slot_w, problem.slot_count)
    for claim in problem.claims:
        power_w = select_smaller(create_vector((claim.power_w, claim.need_w)), claim.power_w)
        base_w = select_smaller(power_w, claim.base_w)
        _add_pair(slot_w, claim.base_index, base_w)
        if claim.last_index != claim.base_index:
            _add_pair(slot_w, claim.last_index, power_w - base_w)
    for part in range(2):
        tiers = cells, problem.feeders
        sweep_joint_effects(tiers, layout, links, slot_w[part], work.effects[part])
    zeros, every, needs = create_bus_zeros(cells), work.effects[0], work.effects[1]
    for bus in range(problem.bus_count):
        aligned = load_vector(every, (ALIGNED, bus), zeros)
        opposed = load_vector(needs, (OPPOSED, bus), zeros)
        relief = swap_pairs(load_vector(needs, (ALIGNED, bus), zeros) + opposed)
        voltage = aligned + load_vector(every, (OPPOSED, bus), zeros)
        store_vector(work.rows, (bus, VOLTAGE, _USAGE), voltage)
        store_vector(work.rows, (bus, FLOW, _USAGE), load_vector(every, (THROUGH, bus), zeros))
        store_vector(work.rows, (bus, STEP, _USAGE), aligned + opposed - relief)
    for cell in range(layout.first_cell, layout.first_cell + layout.cell_count):
        for kind, phase, side in np.ndindex(work.terminal.shape):
            bus, mv_phase = _get_port_node(problem, cell, phase)
            work.terminal[kind, phase, side] = work.rows[bus, kind, _USAGE, mv_phase, side]
        for bus in range(cells.bus_start[cell], cells.bus_start[cell + 1]):
            for kind in (VOLTAGE, STEP):
                usage = load_vector(problem.rows.coupling, (kind, bus), zeros)
                usage = usage * load_vector(work.terminal, (kind,), zeros)
                add_vector(work.rows, (bus - layout.first_bus, kind, _USAGE), usage)


@inline_kernel
def _clear_slots(slot_values: Float32Array, slot_count: int) -> None:
    for part in range(2):
        for slot in range(slot_count):
            store_vector(slot_values, (part, slot), create_vector(NO_COLUMNS))


@inline_kernel
def _add_pair(slot_values: Float32Array, index: int, pair: Vector) -> None:
    slot_values[0].flat[index] += pair[0]
    slot_values[1].flat[index] += pair[1]


@inline_kernel
def _get_pair(slot_values: Float32Array, index: int) -> Vector:
    return create_vector((slot_values[0].flat[index], slot_values[1].flat[index]))


@inner_kernel
def _start_rows(problem: _Problem) -> int:
    """Return the number of rows that some powers up to the evaluated ones exceed."""
    rows, weight = problem.work.rows, 0.0
    for claim in problem.claims:
        weight += claim.weight * (1.0 if claim.need_w > 0 else _LEAST_WEIGHT)
    counts = zeros = create_bus_zeros(problem.cells)
    for bus in range(problem.bus_count):
        for kind in range(3):
            index = kind, _get_row_bus(problem, bus)
            room = load_vector(problem.rows.room, index, zeros)
            usage = load_vector(rows, (bus, kind % STEP, _USAGE), zeros)
            scale = select_by_sign(usage - room, 1 / room, 0)
            spend = load_vector(problem.rows.prices, index, zeros) * room
            spend = select_by_sign(scale, select_smaller(spend, weight), 0)
            counts += select_by_sign(scale, 1, 0)
            for field, values in enumerate((scale, spend, zeros, zeros + 1)):
                store_vector(rows, (bus, kind, field), values)
    return int(sum_sides(counts)[0] + sum_sides(counts)[1])


@inline_kernel
def _get_row_prices(problem: _Problem, kind: int, bus: int) -> Vector:
    spend = load_vector(problem.work.rows, (bus, kind, _SPEND), create_bus_zeros(problem.cells))
    return spend * load_vector(problem.work.rows, (bus, kind, _SCALE), spend)


@inner_kernel
def _store_rows(problem: _Problem) -> None:
    for bus in range(problem.bus_count):
        for kind in range(3):
            index, prices = (kind, _get_row_bus(problem, bus)), _get_row_prices(problem, kind, bus)
            usage = load_vector(problem.work.rows, (bus, kind, _USAGE), prices)
            add_vector(problem.rows.room, index, -1 * usage)
            store_vector(problem.rows.prices, index, prices)


@inner_kernel
def _iterate_prices(problem: _Problem, policy: int) -> bool:
    """Return True once the claims are at their final powers."""
    cursor, claims = problem.work.cursor[0], problem.claims
    iteration = cursor.iteration - _REWEIGHTED_ITERATION_COUNT * (policy == _MAX_TOTAL)
    cursor.iteration += 1
    _price_slots(problem)
    for index in range(problem.layout.cell_count):
        first, end = problem.work.claim_start[index], problem.work.claim_start[index + 1]
        _respond_to_prices(claims[first:end], problem.work.slot_prices, policy)
    _evaluate_claims(problem)
    largest_ratio, unused_share = _adjust_prices(problem, iteration < _MAX_ITERATION_COUNT)
    if iteration < 0:
        error = max(largest_ratio - 1, unused_share)
        _reweight_claims(claims, _REWEIGHT_RATE / (1 + 9 * error * error))
        return False
    has_converged = largest_ratio < _TARGET_USAGE + _TOLERANCE
    has_converged &= unused_share < _TOLERANCE * (1 + iteration / 10)
    if not has_converged and iteration < 2 * _MAX_ITERATION_COUNT:
        return False
    for claim in claims:
        if claim.power_w < claim.span_w or not has_converged:
            claim.power_w /= max(largest_ratio, 1.0)
    return True


@inner_kernel
def _adjust_prices(problem: _Problem, may_fall: bool) -> tuple[float, float]:
    """Return the largest usage ratio, and the largest share of a side's spending that is unused."""
    rows, row_count = problem.work.rows, problem.work.cursor[0].row_count
    ratios = spends = unused = zeros = create_bus_zeros(problem.cells)
    for bus in range(problem.bus_count):
        for kind in range(3):
            spends += load_vector(rows, (bus, kind, _SPEND), zeros)
    side_spends, largest_ratio = sum_sides(spends) + _LEAST_WEIGHT, 0.0
    side_revivals = side_spends * (_REVIVAL_SHARE / np.sqrt(row_count * problem.layout.cell_count))
    revival = blend_pairs(zeros + side_revivals[0], side_revivals[1])
    for bus in range(problem.bus_count):
        for kind in range(3):
            ratio = load_vector(rows, (bus, kind, _USAGE), zeros)
            ratio = select_larger(ratio * load_vector(rows, (bus, kind, _SCALE), zeros), 0)
            spend = load_vector(rows, (bus, kind, _SPEND), zeros)
            ratios = select_larger(ratios, ratio)
            unused += spend * select_larger(_TARGET_USAGE - ratio, 0)
            error = (ratio - _TARGET_USAGE) / (ratio + _TARGET_USAGE)
            gain = load_vector(rows, (bus, kind, _GAIN), zeros)
            gain = select_by_sign(
                error * load_vector(rows, (bus, kind, _ERROR), zeros),
                select_smaller(1.3 * gain, _MAX_GAIN),
                select_larger(0.5 * gain, 1),
            )
            step = select_smaller(select_larger(gain * error, -_MAX_STEP * may_fall), _MAX_STEP)
            spend = select_larger(spend * (1 + step) / (1 - step), revival * error)
            spend = select_by_sign(spend - _MIN_SPEND, select_smaller(spend, _MAX_SPEND), 0)
            store_vector(rows, (bus, kind, _SPEND), spend)
            store_vector(rows, (bus, kind, _ERROR), error)
            store_vector(rows, (bus, kind, _GAIN), gain)
    for lane in range(len(ratios)):
        largest_ratio = max(largest_ratio, ratios[lane])
    shares = sum_sides(unused) / side_spends
    return largest_ratio, max(shares[0], shares[1]) * may_fall


@inner_kernel
def _price_slots(problem: _Problem) -> None:
    """Transpose `_evaluate_claims`."""
    cells, layout, work = problem.cells, problem.layout, problem.work
    prices, slot_prices, zeros = work.effects[0], work.slot_prices, create_bus_zeros(cells)
    for bus in range(problem.bus_count):
        for kind in range(3):
            store_vector(prices, (kind, bus), _get_row_prices(problem, kind, bus))
    for cell in range(layout.first_cell, layout.first_cell + layout.cell_count):
        for kind in (VOLTAGE, STEP):
            total = zeros
            for bus in range(cells.bus_start[cell], cells.bus_start[cell + 1]):
                coupling = load_vector(problem.rows.coupling, (kind, bus), zeros)
                total += coupling * load_vector(prices, (kind, bus - layout.first_bus), zeros)
            for lane in range(len(total)):
                bus, mv_phase = _get_port_node(problem, cell, lane // 2)
                prices[kind, bus, mv_phase, lane % 2] += _SHARED_PRICE_FRACTION * total[lane]
    _clear_slots(slot_prices, problem.slot_count)
    own_prices = prices[:, layout.bus_count :]
    sweep_prices(problem.feeders, layout.tree, own_prices, slot_prices[:, layout.slot_count :])
    for link in work.links[: work.cursor[0].link_count]:
        _add_pair(slot_prices, link.root, _get_pair(slot_prices, link.port) * link.share)
    for cell in range(layout.first_cell, layout.first_cell + layout.cell_count):
        own_prices = prices[:, cells.bus_start[cell] - layout.first_bus :]
        slot = cells.slot_start[cell] - layout.first_slot
        sweep_prices(cells, cell, own_prices, slot_prices[:, slot:])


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
    base = _get_pair(slot_prices, claim.base_index) * claim.base_share
    prices = select_larger(_get_pair(slot_prices, claim.last_index), base)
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
def _pause_starved_claims(claims: RecordArray) -> bool:
    """Withdraw the worse half of the claims that are below their minimum, if there are any."""
    total, count = 0.0, 0
    for claim in claims:
        if _is_starved(claim):
            total, count = total + claim.power_w / claim.minimum_w, count + 1
    remaining_count = (count + 1) // 2
    for claim in claims[: len(claims) * (count > 0)]:
        is_worse = claim.power_w <= 1.001 * claim.minimum_w * total / count
        if remaining_count and _is_starved(claim) and is_worse:
            claim.power_w = claim.span_w = 0
            remaining_count -= 1
    return count > 0


@inline_kernel
def _is_starved(claim: Record) -> bool:
    return bool(claim.power_w < claim.minimum_w <= claim.span_w)
