"""The homes that a limit covers, and each shard's fraction of it, in one model version.

Ids that the version does not have are ignored, so a limit outlasts the removal of an element.
Each function costs in proportion to what its limit names, and not to the size of the grid.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.control.limits.ranges import Ranges
from cellvpp.grid.ids import AXES
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.numerics.arrays import BATTERY, EV_CHARGER, SOLAR, Float64Array, Int64Array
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
    ids = find_covered_ids(limit, next_index)
    if not ids - find_covered_ids(limit, index):
        return NextScope(frozenset(), 0)
    positions = ids.find_positions(index.ids.homes)
    shard_stops = np.cumsum([len(shard.homes) for shard in index.shards], dtype=np.int32)
    shard_ids = shard_stops.searchsorted(positions.split_ranges(shard_stops)[0], "right")
    return NextScope(frozenset(shard_ids.tolist()), len(ids) - len(positions))


def divide_limit(limit: OperatorLimit, index: ModelIndex) -> Division:
    home_start = index.layout.home_start
    starts, lengths = _find_covered_positions(limit, index).split_ranges(home_start)
    cells, indices = np.unique(home_start.searchsorted(starts, "right") - 1, return_inverse=True)
    covered_counts, device_counts = np.bincount(indices, lengths), index.layout.device_counts[cells]
    # The layout has only each cell's mean number of devices, which may be zero.
    device_counts = device_counts.T[[SOLAR, EV_CHARGER]] + device_counts[:, BATTERY]
    weights = covered_counts * device_counts.clip(1) / (home_start[cells + 1] - home_start[cells])
    shards = np.cumsum([len(shard.cells) for shard in index.shards]).searchsorted(cells, "right")
    totals = np.stack(
        [np.bincount(shards, row, len(index.shards)) for row in (covered_counts, *weights)]
    )
    fractions = totals[1:] / totals[1:].sum(axis=1, keepdims=True).clip(1e-9)
    return Division(totals[0].astype(np.int64), fractions)


def has_same_part(limit: OperatorLimit, old: ModelIndex, new: ModelIndex, shard: Shard) -> bool:
    """Return whether `shard`, which is equal in both versions, has the same part of `limit`."""
    if not locate_homes(limit, old, shard):
        return True
    return all(map(np.array_equal, divide_limit(limit, old), divide_limit(limit, new)))


def locate_homes(limit: OperatorLimit, index: ModelIndex, shard: Shard) -> Ranges:
    """Return the positions in `shard` of the homes that `limit` covers."""
    homes = index.get_positions(shard, "homes")
    edges = _find_covered_positions(limit, index).edges.clip(homes.start, homes.stop) - homes.start
    return Ranges.from_spans(edges[::2], edges[1::2])


def select_homes(limit: OperatorLimit, index: ModelIndex, shard: Shard) -> Int64Array:
    """Return the members of `locate_homes`."""
    return locate_homes(limit, index, shard).list_members()


def find_covered_ids(limit: OperatorLimit, index: ModelIndex) -> Ranges:
    """Return the ids of the homes in all shards that `limit` covers."""
    return _find_covered_positions(limit, index).select_ids(index.ids.homes)


def _find_covered_positions(limit: OperatorLimit, index: ModelIndex) -> Ranges:
    spans = [index.locate_homes(axis, ids) for axis in AXES if (ids := getattr(limit, axis))]
    return Ranges.from_spans(*np.hstack([np.zeros((2, 0), np.int32), *spans]))
