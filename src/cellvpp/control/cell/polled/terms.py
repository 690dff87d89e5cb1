"""A polled home's terms for blocks, and the change that they make inside its envelope.

Arrays have one column per polled home of the shard. Powers are sums over a home's devices.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.market.home import clip_to_envelope
from cellvpp.market.offers import DOWN, UP, map_fields
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float64Array,
    Int32Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import narrow_int32


class BlockTerms(NamedTuple):
    """The fields of `BLOCK_TERMS`, of shape (blocks, homes). NaN is no block, or no such term."""

    start_s: Float64Array  # on the head's clock
    end_s: Float64Array
    export_limit_w: Float64Array
    import_limit_w: Float64Array
    battery_w: Float64Array

    def clip_period(
        self, from_s: Float64Array | float, until_s: Float64Array | float
    ) -> "BlockTerms":
        return self._replace(
            start_s=np.maximum(self.start_s, from_s), end_s=np.minimum(self.end_s, until_s)
        )

    def select_rows(self, rows: slice) -> "BlockTerms":
        return map_fields(lambda values: values[rows], self)

    def list_used_rows(self) -> list[int]:
        """Return the rows in which any home has a block."""
        return [row for row, end_s in enumerate(self.end_s) if (self.start_s[row] < end_s).any()]

    def find_active(self, time_s: Float64Array | float) -> BoolArray:
        return np.asarray((self.start_s <= time_s) & (time_s < self.end_s))


def create_terms(block_count: int, home_count: int) -> BlockTerms:
    """Return terms without any block."""
    return BlockTerms(*np.full((len(BlockTerms._fields), block_count, home_count), np.nan))


def join_terms(*terms: BlockTerms) -> BlockTerms:
    """Return the rows of all `terms` in which any home has a block. They may be a view."""
    rows = [(each, row) for each in terms for row in each.list_used_rows()]
    if len(terms) == 1 and rows and rows[-1][1] == len(rows) - 1:
        return terms[0].select_rows(np.s_[: len(rows)])
    joined = np.empty((len(BlockTerms._fields), len(rows), terms[0].end_s.shape[1]))
    for index, (each, row) in enumerate(rows):
        for target, values in zip(joined, each, strict=True):
            target[index] = values[row]
    return BlockTerms(*joined)


def select_terms(is_first: BoolArray, first: BlockTerms, second: BlockTerms) -> BlockTerms:
    if first is second or is_first.all():
        return first
    homes, terms = np.flatnonzero(is_first), BlockTerms(*np.array(second))
    for targets, sources in zip(terms, first, strict=True):  # few homes fetch in one round
        for target, source in zip(targets, sources, strict=True):
            target[homes] = source[homes]
    return terms


class PolledPowers(NamedTuple):
    preferred_w: Int32Array  # with no envelope and no block
    load_w: Int32Array
    counted_load_w: Int32Array  # the part of `load_w` that counts against an import limit
    limits_w: Int32Array  # (2, homes) the envelope
    battery_range_w: Int32Array  # (2, homes) magnitudes, up and down from the battery's baseline
    highest_w: Int32Array  # negative if a vehicle must charge for its departure

    def compute_changes_w(self, terms: BlockTerms) -> Float64Array:
        """Return the change from the baseline while each of `terms` is active."""
        return _compute_changes_w(self, terms)


@inline_kernel
def compute_baseline_w(powers: PolledPowers, limits_w: Int32Array, home: int) -> int:
    """Return the sum of the device powers of column `home` inside the envelopes `limits_w`."""
    import_w = max(
        narrow_int32(limits_w[IMPORT, home] - powers.counted_load_w[home]), narrow_int32(0)
    )
    return clip_to_envelope(
        powers.preferred_w[home], powers.load_w[home], limits_w[EXPORT, home], import_w
    )


@inline_kernel
def clip_power_w(
    powers: PolledPowers, home: int, power_w: float, export_w: float, import_w: float
) -> float:
    """Return `power_w` inside two net limits. A limit of NaN does not apply."""
    if not np.isnan(import_w):
        power_w = max(power_w, -max(import_w - powers.counted_load_w[home], 0.0))
    if not np.isnan(export_w):
        power_w = min(power_w, max(export_w + powers.load_w[home], 0.0))
    return power_w


@inline_kernel
def raise_import_limit_w(powers: PolledPowers, home: int, import_w: float) -> float:
    """Return a block's import limit, or the least that leaves the charging that is needed."""
    needed_w = (powers.counted_load_w[home] - powers.highest_w[home]) * (powers.highest_w[home] < 0)
    return float(needed_w) if needed_w > import_w else import_w


@inline_kernel
def compute_power_w(
    powers: PolledPowers, limits_w: Int32Array, home: int, battery_w: float
) -> float:
    """Return the baseline inside `limits_w`, plus the possible part of the change `battery_w`."""
    range_w = powers.battery_range_w
    battery_w = min(max(battery_w, -range_w[DOWN, home]), range_w[UP, home])
    power_w = compute_baseline_w(powers, limits_w, home) + battery_w
    return clip_power_w(
        powers, home, power_w, float(limits_w[EXPORT, home]), float(limits_w[IMPORT, home])
    )


@kernel
def compute_baselines_w(powers: PolledPowers) -> Int32Array:
    baselines_w = np.empty_like(powers.load_w)
    for home in range(len(baselines_w)):
        baselines_w[home] = compute_baseline_w(powers, powers.limits_w, home)
    return baselines_w


@kernel
def _compute_changes_w(powers: PolledPowers, terms: BlockTerms) -> Float64Array:
    changes_w = np.empty_like(terms.end_s)
    for row in range(len(changes_w)):
        for home in range(len(powers.load_w)):
            changes_w[row, home] = compute_change_w(powers, terms, row, home)
    return changes_w


@inline_kernel
def compute_change_w(powers: PolledPowers, terms: BlockTerms, row: int, home: int) -> float:
    battery_w = 0.0 if np.isnan(terms.battery_w[row, home]) else terms.battery_w[row, home]
    power_w = compute_power_w(powers, powers.limits_w, home, battery_w)
    import_w = raise_import_limit_w(powers, home, terms.import_limit_w[row, home])
    power_w = clip_power_w(powers, home, power_w, terms.export_limit_w[row, home], import_w)
    change_w = power_w - compute_baseline_w(powers, powers.limits_w, home)
    return change_w if terms.start_s[row, home] < terms.end_s[row, home] else 0.0
