"""Divides the room in a tree's rows among its claims, by prices.

Each row has a price, and each claim takes its weight over the price of the rows that it uses.
Prices move multiplicatively until the rows are just met. The fixed point maximises the sum of
weight * log(power): proportional fairness.

A claim's *need* is the power that it is expected to use. The rest is flexibility for a dispatch.
The step row counts needs with their signs, and flexibility only in the direction of its side.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import IMPORT, Float32Array, Int32Array
from cellvpp.compiler import inline_kernel, inner_kernel, kernel
from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import (
    FLOW,
    VOLTAGE,
    clear_effects,
    sweep_effects,
)
from cellvpp.envelopes.safety.trees import ABSORBING, ALIGNED, COLUMN_COUNT, OPPOSED, THROUGH, Trees
from cellvpp.vectorisation import get_span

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
    [(name, np.uint32) for name in ("connection", "slot", "direction", "column")]
    + [(name, np.float32) for name in ("need_w", "span_w", "minimum_w", "base_w")]
    + [(name, np.float32) for name in ("weight", "power_w")]
)
_ROW: Final = np.dtype(
    [(name, np.uint32) for name in ("kind", "bus", "phase", "side")]
    + [(name, np.float32) for name in ("scale", "spend", "ratio", "error", "gain")]
)


class Claims(NamedTuple):
    """What connections ask for. Arrays have shape (2, connections)."""

    need_w: Float32Array
    span_w: Float32Array  # at least `need_w`
    minimum_w: Float32Array  # below which power is of no use
    weights: Float32Array
    floor_w: Float32Array  # the power that the others count from


class _Problem(NamedTuple):
    """One tree. Each pair of arrays is for all power, and then for the needs alone."""

    trees: Trees
    tree: int
    claims: RecordArray
    slot_values: tuple[Float32Array, Float32Array]  # (slots, columns) powers or prices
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
    slot_w, effects = np.empty((len(trees.slots), COLUMN_COUNT), np.float32), np.empty_like(room)
    scratch = (slot_w, np.empty_like(slot_w)), (effects, np.empty_like(room))
    all_claims, rows = np.empty(power_w.size, _CLAIM), np.empty(room.size, _ROW)
    for tree in selected:
        claim_count = _list_claims(trees, tree + 0, claims, all_claims, power_w)
        problem = _Problem(trees, tree + 0, all_claims[:claim_count], scratch[0], scratch[1])
        _evaluate_claims(problem)
        row_count = _visit_rows(problem, room, rows)
        _start_prices(problem.claims, rows[:row_count], prices)
        clear_effects(trees, tree + 0, prices)
        for _ in range(_MAX_PAUSE_ROUND_COUNT if row_count else 0):
            _solve_prices(problem, rows[:row_count], policy)
            if not _pause_starved_claims(problem.claims):
                break
        _visit_rows(problem, room, rows[:0])
        for row in rows[:row_count]:
            prices[row.kind, row.bus, row.phase, row.side] = row.spend * row.scale
        for claim in problem.claims:
            power_w[claim.direction, claim.connection] = claim.power_w


@inner_kernel
def _list_claims(
    trees: Trees, tree: int, claims: Claims, records: RecordArray, power_w: Float32Array
) -> int:
    count = 0
    for direction in range(2):
        for connection in get_span(trees.connection_start, tree):
            claim, node = records[np.uint32(count)], (direction, connection)
            claim.connection, claim.direction = connection, direction
            claim.slot, claim.weight = trees.connection_slot[connection], claims.weights[node]
            claim.need_w, claim.minimum_w = claims.need_w[node], claims.minimum_w[node]
            claim.power_w = claim.span_w = claims.span_w[node]
            claim.column = IMPORT if direction else trees.base_column[connection]
            claim.base_w = (
                np.inf if direction else max(trees.base_w[connection] - claims.floor_w[node], 0)
            )
            power_w[node] = 0
            count += claim.span_w > 0
    return count


@inner_kernel
def _evaluate_claims(problem: _Problem) -> None:
    trees, tree, claims, (all_w, need_w), effects = problem
    for slot in get_span(trees.slot_start, tree):
        for column in range(COLUMN_COUNT):
            all_w[slot, column] = need_w[slot, column] = 0
    for claim in claims:
        _add_power(claim, claim.power_w, all_w)
        _add_power(claim, min(claim.power_w, claim.need_w), need_w)
    sweep_effects(trees, tree, all_w, effects[0])
    sweep_effects(trees, tree, need_w, effects[1])


@inline_kernel
def _add_power(claim: Record, power_w: float, slot_w: Float32Array) -> None:
    slot_w[claim.slot, claim.column] += min(power_w, claim.base_w)
    slot_w[claim.slot, ABSORBING] += power_w - min(power_w, claim.base_w)


@inline_kernel
def _get_price(claim: Record, slot_price: Float32Array) -> float:
    """Return the price of a claim's last watt, or else what its base adds to the mean price."""
    base_price = slot_price[claim.slot, claim.column]
    if claim.span_w <= claim.base_w:
        return float(base_price)
    return float(max(slot_price[claim.slot, ABSORBING], base_price * claim.base_w / claim.span_w))


@inline_kernel
def _get_usage(problem: _Problem, kind: int, bus: int, phase: int, side: int) -> float:
    every, needs = problem.effects
    if kind == FLOW:
        return float(every[THROUGH, bus, phase, side])
    if kind == VOLTAGE:
        return float(every[ALIGNED, bus, phase, side] + every[OPPOSED, bus, phase, side])
    other = np.uint32(1 - side)
    relief = needs[ALIGNED, bus, phase, other] + needs[OPPOSED, bus, phase, other]
    return float(every[ALIGNED, bus, phase, side] + needs[OPPOSED, bus, phase, side] - relief)


@inner_kernel
def _visit_rows(problem: _Problem, room: Float32Array, rows: RecordArray) -> int:
    """List the `rows` that some powers up to the evaluated ones exceed, and return their count.

    With no space in `rows`, subtract the evaluated usage from `room` instead.
    """
    count = 0
    for kind in range(3):
        for bus in get_span(problem.trees.bus_start, problem.tree):
            for phase in range(len(problem.trees.slots[0].load_effect)):
                for side in range(2):
                    node, usage = (
                        (kind, bus, phase, side),
                        _get_usage(problem, kind, bus, phase, side),
                    )
                    if not len(rows):
                        room[node] -= usage
                    elif _get_usage(problem, kind % STEP, bus, phase, side) > room[node]:
                        row = rows[np.uint32(count)]
                        row.kind, row.bus, row.phase, row.side = node
                        row.scale, row.ratio = 1 / room[node], usage / room[node]
                        count += 1
    return count


@inner_kernel
def _start_prices(claims: RecordArray, rows: RecordArray, prices: Float32Array) -> None:
    """Without earlier `prices`, divide the claims' weight among the rows by their excess."""
    weight, excess, has_prices = 0.0, 1e-9, False
    for claim in claims:
        weight += claim.weight * (1.0 if claim.need_w > 0 else _FLEXIBILITY_WEIGHT)
    for row in rows:
        row.spend = min(prices[row.kind, row.bus, row.phase, row.side] / row.scale, weight)
        row.error, row.gain = 0.0, 1.0
        excess, has_prices = excess + 1 - 1 / max(row.ratio, 1.0), has_prices or row.spend > 0
    for row in rows[: len(rows) * (not has_prices)]:
        row.spend = 0.5 * weight * (1 - 1 / max(row.ratio, 1.0)) / excess


@inner_kernel
def _solve_prices(problem: _Problem, rows: RecordArray, policy: int) -> None:
    """Leave the claims at powers that fit `rows`, and evaluated."""
    largest_ratio = 0.0
    first_final = _REWEIGHTED_ITERATION_COUNT if policy == _MAX_TOTAL else 0
    for iteration in range(-first_final, 2 * _MAX_ITERATION_COUNT):
        _respond_to_prices(problem, rows, policy == _EQUAL)
        _evaluate_claims(problem)
        largest_ratio, unused_share = _adjust_prices(
            problem, rows, iteration < _MAX_ITERATION_COUNT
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
def _adjust_prices(problem: _Problem, rows: RecordArray, may_fall: bool) -> tuple[float, float]:
    """Return the largest usage ratio, and the largest share of a side's spending that is unused.

    A row's `spend` is its price times its room. Its gain grows until its error changes sign.
    """
    largest_ratio, upper, lower, upper_unused, lower_unused = 0.0, 1e-3, 1e-3, 0.0, 0.0
    for row in rows:
        row.ratio = max(_get_usage(problem, row.kind, row.bus, row.phase, row.side) * row.scale, 0)
        largest_ratio = max(largest_ratio, row.ratio)
        unused = row.spend * max(_TARGET_USAGE - row.ratio, 0.0)
        upper, lower = upper + row.spend * (1 - row.side), lower + row.spend * row.side
        upper_unused += unused * (1 - row.side)
        lower_unused += unused * row.side
    for row in rows:
        error = (row.ratio - _TARGET_USAGE) / (row.ratio + _TARGET_USAGE)
        row.gain = min(1.3 * row.gain, _MAX_GAIN) if error * row.error > 0 else max(row.gain / 2, 1)
        row.error = error
        step = min(max(row.gain * error, -_MAX_STEP * may_fall), _MAX_STEP)
        revived = _REVIVAL_SHARE * (lower if row.side else upper) * error / len(rows) ** 0.5
        row.spend = min(max(row.spend * (1 + step) / (1 - step), revived), _MAX_SPEND)
    return largest_ratio, max(upper_unused / upper, lower_unused / lower) * may_fall


@inner_kernel
def _respond_to_prices(problem: _Problem, rows: RecordArray, is_equal: bool) -> None:
    trees, tree, claims, (all_price, need_price), (every, needs) = problem
    clear_effects(trees, tree, every)
    clear_effects(trees, tree, needs)
    for row in rows:
        price = row.spend * row.scale
        every[THROUGH if row.kind == FLOW else ALIGNED, row.bus, row.phase, row.side] += price
        every[OPPOSED, row.bus, row.phase, row.side] += price * (row.kind == VOLTAGE)
        needs[OPPOSED, row.bus, row.phase, row.side] += price * (row.kind == STEP)
    _sweep_prices(trees, tree, every, all_price)
    _sweep_prices(trees, tree, needs, need_price)
    export_price = import_price = 1e-20
    for claim in claims[: len(claims) * is_equal]:
        price = _get_price(claim, all_price) + _get_price(claim, need_price)
        export_price = max(export_price, price * (claim.direction != IMPORT))
        import_price = max(import_price, price * (claim.direction == IMPORT))
    for claim in claims:
        price, least = (
            _get_price(claim, all_price),
            import_price if claim.direction else export_price,
        )
        needed_w = claim.weight / max(price + _get_price(claim, need_price), least)
        flexible_w = _FLEXIBILITY_WEIGHT * claim.weight / max(price, least)
        power_w = min(claim.need_w + flexible_w, claim.span_w)
        claim.power_w = min(power_w, needed_w) if claim.need_w > 0 else power_w


@inner_kernel
def _sweep_prices(trees: Trees, tree: int, prices: Float32Array, slot_price: Float32Array) -> None:
    """Transpose `sweep_effects`: turn the `prices` of effects into each slot's price per watt."""
    phase_count = len(trees.slots[0].load_effect)
    for position in range(trees.bus_start[tree + 1] - 1, trees.bus_start[tree], -1):
        bus = np.uint32(position)
        parent = trees.branches[bus].parent
        for kind in range(THROUGH):
            for phase in range(phase_count):
                for side in range(2):
                    prices[kind, parent, phase, side] += prices[kind, bus, phase, side]
    for index in get_span(trees.slot_start, tree):
        slot = trees.slots[index]
        for column in range(COLUMN_COUNT):
            price = slot_price[slot.parent, column] if slot.parent != index else np.float32(0)
            side, other = (1, 0) if column == IMPORT else (0, 1)
            for phase in range(phase_count):
                price += (
                    slot.effect[column, phase, side] * prices[ALIGNED, slot.bus, phase, side]
                    + slot.effect[column, phase, other] * prices[OPPOSED, slot.bus, phase, other]
                    + slot.share[phase] * prices[THROUGH, slot.bus, phase, side]
                )
            slot_price[index, column] = price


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
