"""Divides the room in a tree's rows among its claims, by prices.

Each row has a price, and each claim takes its weight over the price of the rows that it uses.
Prices move multiplicatively until the rows are just met. The fixed point maximises the sum of
weight * log(power): proportional fairness.

A claim's *need* is the power that it is expected to use. The rest is flexibility for a dispatch.
The step row counts needs with their signs, and flexibility only in the direction of its side.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    NO_COLUMNS,
    VOLTAGE,
    add_vector,
    count_largest_span,
    create_bus_zeros,
    sweep_effects,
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
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array, Int32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    blend_pairs,
    create_vector,
    create_zeros,
    load_vector,
    repeat_lanes,
    select_by_sign,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span

STEP: Final = 2  # a third kind of row, after those of `sweeps`

POLICIES: Final = ("proportional", "equal", "max-total")
_EQUAL: Final = 1  # every claim pays the highest price of its direction
_MAX_TOTAL: Final = 2  # weights follow the allocation, which converges to the LP's optimum

_FLEXIBILITY_WEIGHT: Final = 1 / 16  # relative to a need
_TARGET_USAGE: Final = 0.99
_TOLERANCE: Final = 0.01  # the share of all spending that may be on unused room
_MAX_ITERATION_COUNT: Final = 60  # after which prices only rise, for as many again at most
_REWEIGHTED_ITERATION_COUNT: Final = 120
_REWEIGHT_RATE: Final = 0.3
_MAX_GAIN: Final = 16.0
_MAX_SPEND: Final = 1e9  # keeps prices finite
_MAX_STEP: Final = 0.6
_REVIVAL_SHARE: Final = 0.02  # of a direction's spending, from which a row's price can grow back
_MAX_PAUSE_ROUND_COUNT: Final = 6

_CLAIM: Final = np.dtype(
    [(name, np.uint32) for name in ("connection", "direction", "base_index", "last_index")]
    + [(name, np.float32) for name in ("need_w", "span_w", "minimum_w", "base_w", "base_share")]
    + [(name, np.float32) for name in ("weight", "power_w")]
)
# The state of a row. Its scale is 1 / room, or 0 if no powers can exceed it. Its spend is its price
# times its room. Its gain grows until its error changes sign.
_SCALE, _SPEND, _RATIO, _ERROR, _GAIN = range(5)


class Claims(NamedTuple):
    """What connections ask for. Arrays have shape (2, connections)."""

    need_w: Float32Array
    span_w: Float32Array  # at least `need_w`
    minimum_w: Float32Array  # below which power is of no use
    weights: Float32Array
    floor_w: Float32Array  # the power that the others count from


class _Problem(NamedTuple):
    """One tree, from whose first slot or bus the arrays count.

    Each pair is for all power, and then for the needs alone.
    """

    trees: Trees
    tree: int
    bus_count: int
    claims: RecordArray
    rows: Float32Array  # (buses, 3, 5, P, 2) the state of each kind of row
    slot_w: Float32Array  # (2, slots, columns), zero between evaluations
    slot_prices: Float32Array  # (2, slots, columns)
    effects: tuple[Float32Array, Float32Array]  # or their prices


@kernel
def allocate_claims(
    trees: Trees,
    claims: Claims,
    policy: int,
    selected: Int32Array,
    row_arrays: tuple[Float32Array, Float32Array],
    power_w: Float32Array,
) -> None:
    """Write `power_w` for the `selected` trees, and subtract its usage from the rows' room.

    `row_arrays` has that room, which must be positive, and their prices, from which the next call
    starts. Both have shape (3, buses, P, 2).
    """
    room, prices = row_arrays
    bus_count, phase_count = count_largest_span(trees.bus_start, selected), room.shape[2]
    slot_count = count_largest_span(trees.slot_start, selected)
    slot_w = np.zeros((2, slot_count, COLUMN_COUNT), np.float32)
    effects = np.empty((3, bus_count, phase_count, 2), np.float32)
    rows = np.empty((bus_count, 3, 5, phase_count, 2), np.float32)
    scratch = rows, slot_w, np.empty_like(slot_w), (effects, np.empty_like(effects))
    records = np.empty(2 * count_largest_span(trees.connection_start, selected), _CLAIM)
    for tree in selected:
        claim_count = _list_claims(trees, tree + 0, claims, records, power_w)
        bus_count = trees.bus_start[tree + 1] - trees.bus_start[tree]
        problem = _Problem(trees, tree + 0, bus_count, records[:claim_count], *scratch)
        _evaluate_claims(problem)
        row_count = _start_rows(problem, room, prices)
        for _ in range(_MAX_PAUSE_ROUND_COUNT if row_count else 0):
            _solve_prices(problem, row_count, policy)
            if not _pause_starved_claims(problem.claims):
                break
        _store_rows(problem, room, prices)
        for claim in problem.claims:
            power_w[claim.direction, claim.connection] = claim.power_w


@inner_kernel
def _list_claims(
    trees: Trees, tree: int, claims: Claims, records: RecordArray, power_w: Float32Array
) -> int:
    """A claim's indices are those of its base and of its last watt, among all slots' columns."""
    count, first_slot = 0, trees.slot_start[tree]
    for direction in range(2):
        for connection in get_span(trees.connection_start, tree):
            claim = records[np.uint32(count)]
            claim.connection, claim.direction = connection, direction
            power_w[direction, connection] = 0
            count += claims.span_w[direction, connection] > 0
    for claim in records[:count]:
        node = direction, connection = claim.direction, claim.connection
        claim.need_w, claim.minimum_w = claims.need_w[node], claims.minimum_w[node]
        claim.power_w = claim.span_w = claims.span_w[node]
        claim.weight, claim.base_w = claims.weights[node], np.inf
        first_index = (trees.connection_slot[connection] - first_slot) * COLUMN_COUNT
        claim.base_index = first_index + (IMPORT if direction else trees.base_column[connection])
        claim.last_index, claim.base_share = claim.base_index, 1
        base_w = max(trees.base_w[connection] - claims.floor_w[node], np.float32(0))
        if direction != IMPORT and claim.span_w > base_w:
            claim.last_index, claim.base_share = first_index + ABSORBING, base_w / claim.span_w
            claim.base_w = base_w
    return count


@inner_kernel
def _evaluate_claims(problem: _Problem) -> None:
    slot_w = problem.slot_w
    for claim in problem.claims:
        power_w = select_smaller(create_vector((claim.power_w, claim.need_w)), claim.power_w)
        base_w = select_smaller(power_w, claim.base_w)
        _add_pair(slot_w, claim.base_index, base_w)
        if claim.last_index != claim.base_index:
            _add_pair(slot_w, claim.last_index, power_w - base_w)
    sweep_effects(problem.trees, problem.tree, slot_w[0], problem.effects[0])
    sweep_effects(problem.trees, problem.tree, slot_w[1], problem.effects[1])


@inline_kernel
def _add_pair(slot_values: Float32Array, index: int, pair: Vector) -> None:
    slot_values[0].flat[index] += pair[0]
    slot_values[1].flat[index] += pair[1]


@inline_kernel
def _get_pair(slot_values: Float32Array, index: int) -> Vector:
    return create_vector((slot_values[0].flat[index], slot_values[1].flat[index]))


@inline_kernel
def _get_usage(problem: _Problem, kind: int, bus: int) -> Vector:
    (every, needs), zeros = problem.effects, create_bus_zeros(problem.trees)
    if kind == FLOW:
        return load_vector(every, (THROUGH, bus), zeros)
    aligned = load_vector(every, (ALIGNED, bus), zeros)
    if kind == VOLTAGE:
        return aligned + load_vector(every, (OPPOSED, bus), zeros)
    opposed = load_vector(needs, (OPPOSED, bus), zeros)
    return aligned + opposed - swap_pairs(load_vector(needs, (ALIGNED, bus), zeros) + opposed)


@inline_kernel
def _sum_sides(values: Vector) -> Vector:
    """Return the two sums over the phases of a bus."""
    sums = create_vector((values[0], values[1]))
    for lane in range(2, len(values), 2):
        sums += create_vector((values[lane], values[lane + 1]))
    return sums


@inner_kernel
def _start_rows(problem: _Problem, room: Float32Array, prices: Float32Array) -> int:
    """Return the number of rows that some powers up to the evaluated ones exceed.

    Without earlier `prices`, divide the claims' weight among the rows by their excess.
    """
    rows, first_bus, weight = problem.rows, problem.trees.bus_start[problem.tree], 0.0
    for claim in problem.claims:
        weight += claim.weight * (1.0 if claim.need_w > 0 else _FLEXIBILITY_WEIGHT)
    counts = spends = excesses = zeros = create_bus_zeros(problem.trees)
    for bus in range(problem.bus_count):
        for kind in range(3):
            own_room = load_vector(room, (kind, first_bus + bus), zeros)
            scale = select_by_sign(
                _get_usage(problem, kind % STEP, bus) - own_room, 1 / own_room, 0
            )
            spend = load_vector(prices, (kind, first_bus + bus), zeros) * own_room
            spend = select_by_sign(scale, select_smaller(spend, weight), 0)
            excess = 1 - 1 / select_larger(_get_usage(problem, kind, bus) * scale, 1)
            counts += select_by_sign(scale, 1, 0)
            spends, excesses = spends + spend, excesses + excess
            for field, values in enumerate((scale, spend, excess, zeros, zeros + 1)):
                store_vector(rows, (bus, kind, field), values)
    counts_by_side, spend_sums = _sum_sides(counts), _sum_sides(spends)
    excess_sums = _sum_sides(excesses)
    factor = 0.5 * weight / (1e-9 + excess_sums[0] + excess_sums[1])
    for bus in range(0 if spend_sums[0] + spend_sums[1] else problem.bus_count):
        for kind in range(3):
            excess = load_vector(rows, (bus, kind, _RATIO), zeros)
            store_vector(rows, (bus, kind, _SPEND), factor * excess)
    return int(counts_by_side[0] + counts_by_side[1])


@inline_kernel
def _get_row_prices(problem: _Problem, kind: int, bus: int) -> Vector:
    spend = load_vector(problem.rows, (bus, kind, _SPEND), create_bus_zeros(problem.trees))
    return spend * load_vector(problem.rows, (bus, kind, _SCALE), spend)


@inner_kernel
def _store_rows(problem: _Problem, room: Float32Array, prices: Float32Array) -> None:
    for bus in range(problem.bus_count):
        for kind in range(3):
            index = kind, problem.trees.bus_start[problem.tree] + bus
            add_vector(room, index, -1 * _get_usage(problem, kind, bus))
            store_vector(prices, index, _get_row_prices(problem, kind, bus))


@inner_kernel
def _solve_prices(problem: _Problem, row_count: int, policy: int) -> None:
    """Leave the claims at powers that fit the rows, and evaluated."""
    largest_ratio = 0.0
    first_final = _REWEIGHTED_ITERATION_COUNT if policy == _MAX_TOTAL else 0
    for iteration in range(-first_final, 2 * _MAX_ITERATION_COUNT):
        _respond_to_prices(problem, policy == _EQUAL)
        _evaluate_claims(problem)
        largest_ratio, unused_share = _adjust_prices(
            problem, row_count, iteration < _MAX_ITERATION_COUNT
        )
        if iteration < 0:
            error = max(largest_ratio - 1, unused_share)
            _reweight_claims(problem.claims, _REWEIGHT_RATE / (1 + 9 * error * error))
        elif largest_ratio <= 1 and unused_share < _TOLERANCE * (1 + iteration / 10):
            return
    for claim in problem.claims:
        claim.power_w /= max(largest_ratio, 1.0)
    _evaluate_claims(problem)


@inner_kernel
def _adjust_prices(problem: _Problem, row_count: int, may_fall: bool) -> tuple[float, float]:
    """Return the largest usage ratio, and the largest share of a side's spending that is unused."""
    rows = problem.rows
    ratios = spends = unused = zeros = create_bus_zeros(problem.trees)
    for bus in range(problem.bus_count):
        for kind in range(3):
            ratio = _get_usage(problem, kind, bus) * load_vector(rows, (bus, kind, _SCALE), zeros)
            ratio, spend = select_larger(ratio, 0), load_vector(rows, (bus, kind, _SPEND), zeros)
            store_vector(rows, (bus, kind, _RATIO), ratio)
            ratios, spends = select_larger(ratios, ratio), spends + spend
            unused += spend * select_larger(_TARGET_USAGE - ratio, 0)
    side_spends, largest_ratio = _sum_sides(spends) + 1e-3, 0.0
    side_revivals = side_spends * (_REVIVAL_SHARE / np.sqrt(row_count))
    revival = blend_pairs(zeros + side_revivals[0], side_revivals[1])
    for bus in range(problem.bus_count):
        for kind in range(3):
            ratio = load_vector(rows, (bus, kind, _RATIO), zeros)
            error = (ratio - _TARGET_USAGE) / (ratio + _TARGET_USAGE)
            gain = load_vector(rows, (bus, kind, _GAIN), zeros)
            gain = select_by_sign(
                error * load_vector(rows, (bus, kind, _ERROR), zeros),
                select_smaller(1.3 * gain, _MAX_GAIN),
                select_larger(0.5 * gain, 1),
            )
            step = select_smaller(select_larger(gain * error, -_MAX_STEP * may_fall), _MAX_STEP)
            spend = load_vector(rows, (bus, kind, _SPEND), zeros) * (1 + step) / (1 - step)
            spend = select_smaller(select_larger(spend, revival * error), _MAX_SPEND)
            store_vector(rows, (bus, kind, _SPEND), spend)
            store_vector(rows, (bus, kind, _ERROR), error)
            store_vector(rows, (bus, kind, _GAIN), gain)
    for lane in range(len(ratios)):
        largest_ratio = max(largest_ratio, ratios[lane])
    shares = _sum_sides(unused) / side_spends
    return largest_ratio, max(shares[0], shares[1]) * may_fall


@inner_kernel
def _respond_to_prices(problem: _Problem, is_equal: bool) -> None:
    trees, claims, every = problem.trees, problem.claims, problem.effects[0]
    zeros, first_bus = create_bus_zeros(trees), trees.bus_start[problem.tree]
    for bus in range(problem.bus_count):
        for kind in range(3):
            store_vector(every, (kind, bus), _get_row_prices(problem, kind, bus))
    for bus in range(problem.bus_count - 1, 0, -1):
        parent = trees.branches[np.uint32(first_bus + bus)].parent - first_bus
        for kind in (VOLTAGE, STEP):
            add_vector(every, (kind, parent), load_vector(every, (kind, bus), zeros))
    _sweep_prices(trees, problem.tree, every, problem.slot_prices)
    export_price = import_price = np.float32(1e-20)
    for claim in claims[: len(claims) * is_equal]:
        price = _get_prices(claim, problem.slot_prices)[1]
        export_price = max(export_price, price * (claim.direction != IMPORT))
        import_price = max(import_price, price * (claim.direction == IMPORT))
    for claim in claims:
        least = import_price if claim.direction else export_price
        weights = create_vector((np.float32(_FLEXIBILITY_WEIGHT), np.float32(1))) * claim.weight
        bought_w = weights / select_larger(_get_prices(claim, problem.slot_prices), least)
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
def _sweep_prices(trees: Trees, tree: int, prices: Float32Array, slot_prices: Float32Array) -> None:
    """Transpose `sweep_effects`. `prices` has each flow row's, and the others' sums below a bus."""
    zeros, no_prices = create_bus_zeros(trees), create_vector(NO_COLUMNS)
    first_slot, first_bus = trees.slot_start[tree], trees.bus_start[tree]
    for index in range(trees.slot_start[tree + 1] - first_slot):
        slot = trees.slots[np.uint32(first_slot + index)]
        bus, parent = slot.bus - first_bus, slot.parent - first_slot
        voltage = load_vector(prices, (VOLTAGE, bus), zeros)
        step = load_vector(prices, (STEP, bus), zeros)
        share = repeat_lanes(load_vector(slot.share, (0,), slot.share))
        flow = _sum_sides(share * load_vector(prices, (FLOW, bus), zeros))
        every = create_vector((flow[EXPORT], flow[IMPORT], flow[EXPORT], flow[EXPORT]))
        every += _price_columns(slot, voltage + step, voltage)
        needs = _price_columns(slot, zeros, step)
        if parent != index:
            every += load_vector(slot_prices, (0, parent), no_prices)
            needs += load_vector(slot_prices, (1, parent), no_prices)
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
    first = _sum_sides(blend_pairs(plain, imported) + swap_pairs(blend_pairs(imported, plain)))
    last = _sum_sides(blend_pairs(absorbing, either) + swap_pairs(blend_pairs(either, absorbing)))
    return create_vector((first[0], first[1], last[0], last[1]))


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
