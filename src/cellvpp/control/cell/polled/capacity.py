"""What polled homes can contribute to a block. Arrays have one column per home.

A limit is a fraction of the home's envelope or rating, so it depends on no reading that it hides.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.cell.polled.terms import (
    BlockTerms,
    PolledPowers,
    clip_power_w,
    compute_baseline_w,
    compute_power_w,
    raise_import_limit_w,
)
from cellvpp.market.endurance import BATTERY_EFFICIENCY
from cellvpp.market.offers import DOWN, HORIZONS_S, UP
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, noalias_kernel
from cellvpp.numerics.simd import (
    create_vector,
    load_vector,
    select_larger,
    select_smaller,
    store_vector,
)
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT

# The levels before the last, which is 1, are the 16 lanes of a vector.
_PARTIAL_LEVELS: Final = tuple(np.linspace(0, 1, LIMIT_LEVEL_COUNT)[:-1].tolist())
_BATCH_SIZE: Final = 512  # homes, whose `_Batch` stays in the L1 cache
_ROUNDING_OFFSET: Final = 1.5 * 2**52  # adding and subtracting it rounds as `np.rint` does


class BlockCapacity(NamedTuple):
    powers: PolledPowers  # inside the envelopes that the homes hold
    limits_w: Int32Array  # (2, homes) the envelopes that they fetch next
    installed_w: Int32Array  # (2, homes)
    battery_w: Int32Array  # its preferred power
    stored_wh: Int32Array  # or `UNKNOWN`
    rated_wh: Int32Array
    usable_fraction: float  # of `rated_wh`, above the owners' mean reserve


class BlockRow(NamedTuple):
    """One part of an order, with its period on the head's clock."""

    index_in_order: int
    side: int
    battery_fraction: float
    limit_level: float  # a magnitude
    horizon_s: float
    start_s: float
    start_ramp_s: float
    end_s: float
    end_ramp_s: float


class _Batch(NamedTuple):
    """Intermediate values of consecutive homes."""

    held_w: Float64Array  # the power with the battery's change, in the held envelope
    next_w: Float64Array  # the same in the next envelope
    largest_w: Float64Array  # these three are from `_compute_limit_range_w`
    lowest_w: Float64Array
    highest_w: Float64Array
    last_change_w: Float64Array  # at the last level


def sum_offers_w(
    capacity: BlockCapacity,
    side: int,
    horizon_s: float,
    weights: Float64Array,
    feeder_start: Int64Array,
) -> tuple[Float64Array, Float64Array, Float64Array]:
    """Return the two fields of `BlockOffers` for `side`, and each home's offer for five minutes.

    Limits add to batteries over `horizon_s`. Each home's offer is multiplied by its weight.
    """
    feeder_count = len(feeder_start) - 1
    sums_w = (
        np.zeros((feeder_count, len(HORIZONS_S))),
        np.zeros((feeder_count, LIMIT_LEVEL_COUNT)),
        np.empty(len(weights)),
    )
    batch = _Batch(*np.empty((len(_Batch._fields), _BATCH_SIZE)))
    _sum_batches(capacity, side, horizon_s, weights, feeder_start, batch, *sums_w)
    return sums_w


@noalias_kernel
def _sum_batches(
    capacity: BlockCapacity,
    side: int,
    horizon_s: float,
    weights: Float64Array,
    feeder_start: Int64Array,
    batch: _Batch,
    sustained_w: Float64Array,
    limited_w: Float64Array,
    total_w: Float64Array,
) -> None:
    for feeder in range(len(feeder_start) - 1):
        for first in range(feeder_start[feeder], feeder_start[feeder + 1], _BATCH_SIZE):
            homes = np.uint64(first), np.uint64(min(first + _BATCH_SIZE, feeder_start[feeder + 1]))
            battery_count = 0
            for home in range(*homes):
                batch.held_w[home - homes[0]] = total_w[home] = 0.0
                battery_count += capacity.rated_wh[home] != 0
            if battery_count:
                sums_w = sustained_w[feeder], total_w, batch.held_w
                _add_batteries(capacity, side, horizon_s, weights, homes, sums_w)
            if side == UP:  # a constant side lets the loops vectorise
                _add_limits(capacity, UP, weights, homes, batch, (limited_w[feeder], total_w))
            else:
                _add_limits(capacity, DOWN, weights, homes, batch, (limited_w[feeder], total_w))


@inline_kernel
def _add_batteries(
    capacity: BlockCapacity,
    side: int,
    horizon_s: float,
    weights: Float64Array,
    homes: tuple[np.uint64, np.uint64],
    sums_w: tuple[Float64Array, Float64Array, Float64Array],
) -> None:
    """`sums_w` has the offers by horizon and by home, and the batch's changes over `horizon_s`."""
    (sustained_w, total_w, changes_w), sign = sums_w, 1 if side == UP else -1
    for home in range(*homes):
        if capacity.rated_wh[home] and weights[home]:
            power_w = _compute_sustained_w(capacity, home, side, horizon_s)
            changes_w[home - homes[0]] = sign * power_w
            for column in range(len(HORIZONS_S)):
                power_w = _compute_sustained_w(capacity, home, side, float(HORIZONS_S[column]))
                sustained_w[column] += weights[home] * power_w
                total_w[home] += weights[home] * power_w * (column == 0)


@inline_kernel
def _add_limits(
    capacity: BlockCapacity,
    side: int,
    weights: Float64Array,
    homes: tuple[np.uint64, np.uint64],
    batch: _Batch,
    sums_w: tuple[Float64Array, Float64Array],
) -> None:
    """`batch.held_w` has the batteries' changes. `sums_w` has the offers by level and by home.

    The first loop vectorises over homes, and the second over levels. Sums keep the homes' order.
    """
    (limited_w, total_w), powers, sign = sums_w, capacity.powers, 1 if side == UP else -1
    for home in range(*homes):
        slot = home - homes[0]
        battery_w = batch.held_w[slot]
        batch.held_w[slot] = held_w = compute_baseline_w(powers, powers.limits_w, home) + battery_w
        batch.next_w[slot] = next_w = compute_power_w(powers, capacity.limits_w, home, battery_w)
        range_w = _compute_limit_range_w(capacity, home, side)
        batch.largest_w[slot], batch.lowest_w[slot], batch.highest_w[slot] = range_w
        export_w, import_w = _compute_limits_w(capacity, home, side, 1.0)
        change_w = sign * (clip_power_w(powers, home, next_w, export_w, import_w) - held_w)
        batch.last_change_w[slot] = change_w
        total_w[home] += weights[home] * max(change_w, 0.0)
    remaining = 1 - create_vector(_PARTIAL_LEVELS)
    partial_w, last_w = load_vector(limited_w, (0,), remaining), limited_w[-1]
    for home in range(*homes):
        slot = home - homes[0]
        limits_w = remaining * batch.largest_w[slot] + _ROUNDING_OFFSET - _ROUNDING_OFFSET
        limits_w = select_larger(limits_w, batch.lowest_w[slot])
        limits_w = select_smaller(limits_w, batch.highest_w[slot])
        if side == UP:  # as in `clip_power_w`
            bounds_w = select_smaller(powers.counted_load_w[home] - limits_w, 0)
            changes_w = select_larger(bounds_w, batch.next_w[slot]) - batch.held_w[slot]
        else:
            bounds_w = select_larger(limits_w + powers.load_w[home], 0)
            changes_w = batch.held_w[slot] - select_smaller(bounds_w, batch.next_w[slot])
        partial_w += weights[home] * changes_w
        last_w += weights[home] * batch.last_change_w[slot]
    store_vector(limited_w, (0,), partial_w)
    limited_w[-1] = last_w


@borrowing_kernel
def store_terms(
    capacity: BlockCapacity,
    block: BlockRow,
    homes: tuple[BoolArray, Float64Array],
    time_s: float,
    is_shifted: BoolArray,
    terms: BlockTerms,
) -> None:
    """Write `block` to `terms`. `homes` marks the eligible ones, and has their positions in a ramp.

    A home that the first block has left by `time_s`, or omits, `is_shifted`: its others move up.
    """
    is_eligible, phases = homes
    for home, phase in enumerate(phases):
        row = block.index_in_order - is_shifted[home]
        if not is_eligible[home] or row >= len(terms.end_s):
            continue
        battery_w, end_s = 0.0, block.end_s + block.end_ramp_s * phase
        if block.battery_fraction:
            sustained_w = _compute_sustained_w(capacity, home, block.side, block.horizon_s)
            battery_w = np.rint(block.battery_fraction * sustained_w)
        if not (battery_w or block.limit_level) or (row < 0 and end_s <= time_s):
            continue
        if row < 0:
            row, is_shifted[home] = 0, False
        terms.start_s[row, home] = block.start_s + block.start_ramp_s * phase
        terms.end_s[row, home], terms.battery_w[row, home] = (
            end_s,
            battery_w if battery_w else np.nan,
        )
        if block.limit_level:
            limits_w = _compute_limits_w(capacity, home, block.side, block.limit_level)
            terms.export_limit_w[row, home], terms.import_limit_w[row, home] = limits_w


@inline_kernel
def _compute_limits_w(
    capacity: BlockCapacity, home: int, side: int, level: float
) -> tuple[float, float]:
    """Return the export and the import limit that remove `level` for a change to `side`."""
    largest_w, lowest_w, highest_w = _compute_limit_range_w(capacity, home, side)
    limit_w = min(max(float(np.rint((1 - level) * largest_w)), lowest_w), highest_w)
    return (limit_w, np.nan) if side == DOWN else (np.nan, limit_w)


@inline_kernel
def _compute_limit_range_w(
    capacity: BlockCapacity, home: int, side: int
) -> tuple[float, float, float]:
    """Return the limit of which a level removes a fraction, and the bounds on the result."""
    powers, limits_w, installed_w = capacity.powers, capacity.limits_w, capacity.installed_w
    if side == DOWN:
        return float(max(min(limits_w[EXPORT, home], installed_w[EXPORT, home]), 0)), 0.0, np.inf
    import_w = limits_w[IMPORT, home]
    largest_w = min(import_w, installed_w[IMPORT, home] + powers.counted_load_w[home])
    return float(largest_w), raise_import_limit_w(powers, home, 0.0), float(max(import_w, 0))


@inline_kernel
def _compute_sustained_w(capacity: BlockCapacity, home: int, side: int, horizon_s: float) -> float:
    """Return the magnitude of the change that the home's battery can hold for `horizon_s`.

    A term arrives with the next envelope, so that one bounds it.
    """
    powers, stored_wh, sign = capacity.powers, capacity.stored_wh[home], 1 if side == UP else -1
    energy_wh = stored_wh * BATTERY_EFFICIENCY
    if side == DOWN:
        energy_wh = capacity.rated_wh[home] * capacity.usable_fraction - stored_wh
    # The baseline's own power uses the same energy, and stopping an opposite power uses none.
    power_w = 3600 * max(energy_wh, 0.0) / max(horizon_s, HORIZONS_S[0])
    power_w -= sign * capacity.battery_w[home]
    if power_w <= 0 or stored_wh == UNKNOWN:
        return 0.0
    changed_w = compute_power_w(powers, capacity.limits_w, home, sign * power_w)
    return sign * (changed_w - compute_baseline_w(powers, capacity.limits_w, home))
