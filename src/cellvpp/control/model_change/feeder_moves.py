"""Finds the feeders between which a model change moves homes."""

import numpy as np

from cellvpp.grid.ids import ABSENT
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import Int32Array


def list_feeder_moves(old: ModelIndex, new: ModelIndex) -> tuple[tuple[int, int], ...]:
    """Return the distinct pairs of old and new feeder id of the homes that change feeder."""
    # Consecutive home ids have the same pair, until an id run or a feeder starts in either model.
    home_ids = np.concatenate([_list_boundary_home_ids(old), _list_boundary_home_ids(new)])
    old_ids, new_ids = _find_feeder_ids(old, home_ids), _find_feeder_ids(new, home_ids)
    is_moved = (old_ids != new_ids) & (old_ids != ABSENT) & (new_ids != ABSENT)
    pairs = zip(old_ids[is_moved].tolist(), new_ids[is_moved].tolist(), strict=True)
    return tuple(sorted(set(pairs)))


def _list_boundary_home_ids(index: ModelIndex) -> Int32Array:
    homes, home_start = index.ids.homes, index.layout.home_start[index.layout.cell_start]
    return np.concatenate([homes.first_id, homes.select_ids(home_start[home_start < len(homes)])])


def _find_feeder_ids(index: ModelIndex, home_ids: Int32Array) -> Int32Array:
    """Return the feeder id of each of `home_ids`, or `ABSENT`."""
    positions = index.ids.homes.find_positions(home_ids)
    home_start = index.layout.home_start[index.layout.cell_start]
    feeders = home_start.searchsorted(positions, side="right") - 1
    return np.where(positions == ABSENT, ABSENT, np.asarray(index.ids.feeders)[feeders])
