"""Finds the feeders between which a model change moves homes."""

from collections import Counter

import numpy as np

from cellvpp.grid.ids import ABSENT
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import Int32Array


def count_feeder_moves(old: ModelIndex, new: ModelIndex) -> dict[tuple[int, int], int]:
    """Return the number of homes that change feeder, by old and new feeder id in sorted order."""
    # Consecutive home ids have the same pair, until a run of ids or a feeder changes.
    home_ids = np.union1d(_list_boundary_home_ids(old), _list_boundary_home_ids(new))
    old_ids, new_ids = _find_feeder_ids(old, home_ids), _find_feeder_ids(new, home_ids)
    is_moved = (old_ids != new_ids) & (old_ids != ABSENT) & (new_ids != ABSENT)
    pairs = zip(old_ids[is_moved].tolist(), new_ids[is_moved].tolist(), strict=True)
    counts = Counter[tuple[int, int]]()
    for pair, count in zip(pairs, np.diff(home_ids)[is_moved[:-1]].tolist(), strict=True):
        counts[pair] += count
    return dict(sorted(counts.items()))


def _list_boundary_home_ids(index: ModelIndex) -> Int32Array:
    homes, home_start = index.ids.homes, index.layout.home_start[index.layout.cell_start]
    feeder_first_ids = homes.select_ids(home_start[home_start < len(homes)])
    end_ids = homes.first_id + np.diff(homes.run_start)
    return np.concatenate([homes.first_id, end_ids, feeder_first_ids])


def _find_feeder_ids(index: ModelIndex, home_ids: Int32Array) -> Int32Array:
    """Return the feeder id of each of `home_ids`, or `ABSENT`."""
    positions = index.ids.homes.find_positions(home_ids)
    home_start = index.layout.home_start[index.layout.cell_start]
    feeders = home_start.searchsorted(positions, side="right") - 1
    return np.where(positions == ABSENT, ABSENT, np.asarray(index.ids.feeders)[feeders])
