"""The solver's claims: how each responds to prices, and which must pause.

A claim's *need* is the power that it is expected to use. The rest is flexibility for a dispatch.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.plans.joint_sweeps import NO_PAIR
from cellvpp.envelopes.safety.network import Record, RecordArray
from cellvpp.envelopes.safety.sweeps import add_vector
from cellvpp.envelopes.safety.trees import ABSORBING, COLUMN_COUNT, Trees
from cellvpp.numerics.arrays import IMPORT, Float32Array
from cellvpp.numerics.compiler import inline_kernel, inner_kernel
from cellvpp.numerics.simd import (
    Vector,
    create_vector,
    create_zeros,
    load_vector,
    select_by_sign,
    select_larger,
    select_smaller,
)
from cellvpp.numerics.vectorisation import get_span

POLICIES: Final = ("proportional", "equal", "max-total")
_EQUAL: Final = 1  # every claim pays the highest price of its cell and direction
MAX_TOTAL: Final = 2  # weights follow the allocation, which converges to the LP's optimum

# The indices are those of a claim's base and of its last watt, among the columns of its cell.
CLAIM: Final = np.dtype(
    [(name, np.uint32) for name in ("connection", "direction", "base_index", "last_index")]
    + [(name, np.float32) for name in ("need_w", "span_w", "minimum_w", "base_w", "base_share")]
    + [(name, np.float32) for name in ("weight", "flexibility", "power_w")]
)


class Claims(NamedTuple):
    """What connections ask for. Arrays have shape (2, connections)."""

    need_w: Float32Array
    span_w: Float32Array  # at least `need_w`
    minimum_w: Float32Array  # below which power is of no use
    weights: Float32Array
    flexibility: Float32Array  # (2,) its weight relative to a need; `max-total` doubles it
    floor_w: Float32Array  # the power that the others count from


@inner_kernel
def list_claims(trees: Trees, cell: int, claims: Claims, records: RecordArray) -> int:
    """Write the claims of `cell` at their spans, and return their count."""
    count, first_slot = 0, trees.slot_start[cell]
    for direction in range(2):
        for connection in get_span(trees.connection_start, cell):
            claim = records[np.uint32(count)]
            claim.connection, claim.direction = connection, direction
            count += claims.span_w[direction, connection] > 0
    for claim in records[:count]:
        node = direction, connection = claim.direction, claim.connection
        claim.need_w, claim.minimum_w = claims.need_w[node], claims.minimum_w[node]
        claim.power_w = claim.span_w = claims.span_w[node]
        claim.weight, claim.base_w = claims.weights[node], np.inf
        claim.flexibility = claims.flexibility[direction]
        first_index = (trees.connection_slot[connection] - first_slot) * COLUMN_COUNT
        claim.base_index = first_index + (IMPORT if direction else trees.base_column[connection])
        claim.last_index, claim.base_share = claim.base_index, 1
        base_w = max(trees.base_w[connection] - claims.floor_w[node], np.float32(0))
        if direction != IMPORT and claim.span_w > base_w:
            claim.last_index, claim.base_share = first_index + ABSORBING, base_w / claim.span_w
            claim.base_w = base_w
    return count


@inner_kernel
def add_claims(claims: RecordArray, slot_w: Float32Array) -> None:
    """Add the powers of one cell's `claims` to its slots."""
    for claim in claims:
        power_w = select_smaller(create_vector((claim.power_w, claim.need_w)), claim.power_w)
        base_w = select_smaller(power_w, claim.base_w)
        add_vector(slot_w, (0, claim.base_index), base_w)
        add_vector(slot_w, (0, claim.last_index), power_w - base_w)


@inner_kernel
def respond_to_prices(claims: RecordArray, slot_prices: Float32Array, policy: int) -> None:
    factor = np.float32(1 + (policy == MAX_TOTAL))
    export_price = import_price = np.float32(1e-20)
    for claim in claims[: len(claims) * (policy == _EQUAL)]:
        price = _get_prices(claim, slot_prices)[1]
        export_price = max(export_price, price * (claim.direction != IMPORT))
        import_price = max(import_price, price * (claim.direction == IMPORT))
    for claim in claims:
        least = import_price if claim.direction else export_price
        weights = create_vector((factor * claim.flexibility, np.float32(1))) * claim.weight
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
def reweight_claims(claims: RecordArray, rate: float) -> None:
    """Move the weights toward the powers, keeping their sum: a proximal step of the LP."""
    total_weight, total_w = 0.0, 1e-30
    for claim in claims:
        total_weight, total_w = total_weight + claim.weight, total_w + claim.power_w
    for claim in claims:
        claim.weight += rate * (total_weight * claim.power_w / total_w - claim.weight)


@inner_kernel
def pause_starved_claims(claims: RecordArray, ratio: float) -> bool:
    """Withdraw the worse half of the claims that are below their minimum, if there are any.

    The powers will be divided by `ratio`.
    """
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
