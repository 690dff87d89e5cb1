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
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel, kernel
from cellvpp.protocol.schedule import LIMIT_LEVEL_COUNT

_LEVELS: Final = np.linspace(0, 1, LIMIT_LEVEL_COUNT)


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


@kernel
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
    powers, sign, feeder_count = capacity.powers, 1 if side == UP else -1, len(feeder_start) - 1
    sustained_w = np.zeros((feeder_count, len(HORIZONS_S)))
    limited_w, total_w = np.zeros((feeder_count, len(_LEVELS))), np.zeros(len(weights))
    for feeder in range(feeder_count):
        for home in range(feeder_start[feeder], feeder_start[feeder + 1]):
            weight = weights[home]
            if weight == 0:
                continue
            battery_w = change_w = 0.0
            if capacity.rated_wh[home]:
                battery_w = sign * _compute_sustained_w(capacity, home, side, horizon_s)
                for column in range(len(HORIZONS_S)):
                    power_w = _compute_sustained_w(capacity, home, side, float(HORIZONS_S[column]))
                    sustained_w[feeder, column] += weight * power_w
                    total_w[home] += weight * power_w * (column == 0)
            held_w = compute_baseline_w(powers, powers.limits_w, home) + battery_w
            next_w = compute_power_w(powers, capacity.limits_w, home, battery_w)
            for column in range(len(_LEVELS)):
                export_w, import_w = _compute_limits_w(capacity, home, side, _LEVELS[column])
                change_w = sign * (clip_power_w(powers, home, next_w, export_w, import_w) - held_w)
                limited_w[feeder, column] += weight * change_w
            total_w[home] += weight * max(change_w, 0.0)
    return sustained_w, limited_w, total_w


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
    powers, limits_w, installed_w = capacity.powers, capacity.limits_w, capacity.installed_w
    if side == DOWN:
        largest_w = max(min(limits_w[EXPORT, home], installed_w[EXPORT, home]), 0)
        return float(np.rint((1 - level) * largest_w)), np.nan
    import_w = limits_w[IMPORT, home]
    largest_w = min(import_w, installed_w[IMPORT, home] + powers.counted_load_w[home])
    limit_w = raise_import_limit_w(powers, home, np.rint((1 - level) * largest_w))
    return np.nan, max(min(limit_w, import_w), 0.0)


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
