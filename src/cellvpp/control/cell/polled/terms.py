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
from cellvpp.numerics.compiler import inline_kernel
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

    def find_active(self, time_s: Float64Array | float) -> BoolArray:
        return np.asarray((self.start_s <= time_s) & (time_s < self.end_s))


def create_terms(block_count: int, home_count: int) -> BlockTerms:
    """Return terms without any block."""
    return BlockTerms(*np.full((len(BlockTerms._fields), block_count, home_count), np.nan))


def join_terms(*terms: BlockTerms) -> BlockTerms:
    """Return the rows of all `terms` in which any home has a block."""
    is_used = np.concatenate([(each.start_s < each.end_s).any(axis=1) for each in terms])
    if not is_used.any():
        return map_fields(lambda rows: rows[:0], terms[0])
    return map_fields(lambda *fields: np.concatenate(fields)[is_used], *terms)


def select_terms(is_first: BoolArray, first: BlockTerms, second: BlockTerms) -> BlockTerms:
    if first is second:
        return first
    return map_fields(lambda *values: np.where(is_first, *values), first, second)


class PolledPowers(NamedTuple):
    preferred_w: Int32Array  # with no envelope and no block
    load_w: Int32Array
    counted_load_w: Int32Array  # the part of `load_w` that counts against an import limit
    limits_w: Int32Array  # (2, homes) the envelope
    battery_range_w: Int32Array  # (2, homes) magnitudes, up and down from the battery's baseline
    highest_w: Int32Array  # negative if a vehicle must charge for its departure

    def clip_power_w(
        self, power_w: Float64Array, export_w: Float64Array, import_w: Float64Array
    ) -> Float64Array:
        """Return `power_w` inside two net limits. A limit of NaN does not apply."""
        power_w = np.fmax(power_w, -np.maximum(import_w - self.counted_load_w, 0))
        return np.asarray(np.fmin(power_w, np.maximum(export_w + self.load_w, 0)))

    def raise_import_limit_w(self, import_w: Float64Array) -> Float64Array:
        """Return a block's import limit, or the least that leaves the charging that is needed."""
        needed_w = (self.counted_load_w - self.highest_w) * (self.highest_w < 0)
        return np.asarray(np.maximum(import_w, needed_w))

    def compute_power_w(self, battery_w: Float64Array | float = 0.0) -> Float64Array:
        """Return the baseline, plus the part of the change `battery_w` that is possible."""
        baseline_w = self.clip_power_w(self.preferred_w.astype(np.float64), *self.limits_w)
        battery_w = np.clip(battery_w, -self.battery_range_w[DOWN], self.battery_range_w[UP])
        return self.clip_power_w(baseline_w + battery_w, *self.limits_w)

    def compute_changes_w(self, terms: BlockTerms) -> Float64Array:
        """Return the change from the baseline while each of `terms` is active."""
        power_w = self.compute_power_w(np.nan_to_num(terms.battery_w))
        import_w = self.raise_import_limit_w(terms.import_limit_w)
        power_w = self.clip_power_w(power_w, terms.export_limit_w, import_w)
        return (power_w - self.compute_power_w()) * (terms.start_s < terms.end_s)


@inline_kernel
def compute_baseline_w(powers: PolledPowers, limits_w: Int32Array, home: int) -> int:
    """Return the sum of the device powers of column `home` inside the envelopes `limits_w`."""
    import_w = max(
        narrow_int32(limits_w[IMPORT, home] - powers.counted_load_w[home]), narrow_int32(0)
    )
    return clip_to_envelope(
        powers.preferred_w[home], powers.load_w[home], limits_w[EXPORT, home], import_w
    )
