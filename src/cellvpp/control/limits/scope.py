"""The homes that a limit covers, and each shard's fraction of it, in one model version.

Ids that the version does not have are ignored, so a limit outlasts the removal of an element.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.grid.ids import ABSENT, Axis
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    SOLAR,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.limits import OperatorLimit


class Division(NamedTuple):
    """How a limit divides among the shards. Every head derives the same one from the index."""

    home_counts: Int64Array  # (shards,)
    fractions: Float64Array  # (2, shards) by the number of devices that can export, and import


class NextScope(NamedTuple):
    """The homes that a limit covers in the next model. Empty if it covers them all already."""

    shard_ids: frozenset[int]  # that have some of them in the active model
    new_home_count: int  # that the active model lacks


def find_next_scope(limit: OperatorLimit, index: ModelIndex, next_index: ModelIndex) -> NextScope:
    ids = list_covered_ids(limit, next_index)
    if mark_covered_ids(limit, index, ids).all():
        return NextScope(frozenset(), 0)
    positions = index.ids.homes.find_positions(ids)
    shard_stops = np.cumsum([len(shard.homes) for shard in index.shards])
    shard_ids = np.unique(shard_stops.searchsorted(positions[positions != ABSENT], "right"))
    return NextScope(frozenset(shard_ids.tolist()), int(np.count_nonzero(positions == ABSENT)))


def divide_limit(limit: OperatorLimit, index: ModelIndex) -> Division:
    layout = index.layout
    home_counts = np.diff(layout.home_start)
    cells = layout.home_start.searchsorted(_find_positions(limit, index, "homes"), "right") - 1
    covered_counts = np.where(
        _mark_whole_cells(limit, index), home_counts, np.bincount(cells, minlength=len(home_counts))
    )
    # The layout has only each cell's mean number of devices, which may be zero.
    device_counts = layout.device_counts.T[[SOLAR, EV_CHARGER]] + layout.device_counts[:, BATTERY]
    weights = covered_counts * device_counts.clip(1) / home_counts.clip(1)
    shards = np.arange(len(index.shards)).repeat([len(shard.cells) for shard in index.shards])
    totals = np.stack(
        [np.bincount(shards, row, len(index.shards)) for row in (covered_counts, *weights)]
    )
    fractions = totals[1:] / totals[1:].sum(axis=1, keepdims=True).clip(1e-9)
    return Division(totals[0].astype(np.int64), fractions)


def has_same_part(limit: OperatorLimit, old: ModelIndex, new: ModelIndex, shard: Shard) -> bool:
    """Return whether `shard`, which is equal in both versions, has the same part of `limit`."""
    before, after = divide_limit(limit, old), divide_limit(limit, new)
    return not before.home_counts[shard.id] or all(map(np.array_equal, before, after))


def select_homes(limit: OperatorLimit, index: ModelIndex, shard: Shard) -> Int64Array:
    """Return the positions in `shard` of the homes that `limit` covers."""
    cells = index.get_positions(shard, "cells")
    home_counts = np.diff(index.layout.home_start)[cells]
    is_covered = _mark_whole_cells(limit, index)[cells].repeat(home_counts)
    positions = shard.homes.find_positions(np.array(limit.homes, np.int32))
    is_covered[positions[positions != ABSENT]] = True
    return np.flatnonzero(is_covered)


def list_covered_ids(limit: OperatorLimit, index: ModelIndex) -> Int32Array:
    """Return the ids of the homes in all shards that `limit` covers."""
    is_covered = _mark_whole_cells(limit, index).repeat(np.diff(index.layout.home_start))
    is_covered[_find_positions(limit, index, "homes")] = True
    return index.ids.homes.select_ids(np.flatnonzero(is_covered))


def mark_covered_ids(limit: OperatorLimit, index: ModelIndex, home_ids: Int32Array) -> BoolArray:
    """Mark the `home_ids` that `index` has and `limit` covers."""
    positions = index.ids.homes.find_positions(home_ids)
    cells = index.layout.home_start.searchsorted(positions, "right") - 1
    is_covered = _mark_whole_cells(limit, index)[cells] | np.isin(home_ids, limit.homes)
    return np.asarray(is_covered & (positions != ABSENT))


def _mark_whole_cells(limit: OperatorLimit, index: ModelIndex) -> BoolArray:
    cell_counts = np.diff(index.layout.cell_start)
    is_named = np.isin(np.arange(len(cell_counts)), _find_positions(limit, index, "feeders"))
    is_covered = is_named.repeat(cell_counts)
    is_covered[_find_positions(limit, index, "cells")] = True
    return is_covered


def _find_positions(limit: OperatorLimit, index: ModelIndex, axis: Axis) -> Int64Array:
    positions = getattr(index.ids, axis).find_positions(np.array(getattr(limit, axis), np.int32))
    return np.unique(positions[positions != ABSENT]).astype(np.int64)
