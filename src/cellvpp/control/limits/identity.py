"""Finds operator limits and derates whose equipment a change may give another id."""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from cellvpp.control.limits.ranges import Ranges
from cellvpp.control.limits.scope import find_covered_ids
from cellvpp.grid.ids import ABSENT, AXES, Axis
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.limits import OperatorLimit


def find_ambiguous_limit(
    limits: Iterable[OperatorLimit], active: ModelIndex, index: ModelIndex
) -> str | None:
    """Describe a limit whose equipment may leave it in `index`, or return without it later."""
    for limit in limits:
        for axis, finer_axis in pairwise(AXES):
            if len(removed := _list_removed_ids(limit, axis, active, index)):
                return (
                    f"limit {limit.name} names {axis[:-1]} {removed[0]}, which the change removes, "
                    f"and which would return without the limit; limit its {finer_axis} instead, "
                    "or lift the limit"
                )
        split_ids = set(limit.feeders).intersection(index.split_feeder_ids)
        if split_ids and _has_leaving_homes(limit, active, index):
            return (
                f"limit {limit.name} names feeder {min(split_ids)}, a line of which becomes "
                "another feeder and would lose the limit; limit its cells instead"
            )
        if len(renamed := _list_renamed_homes(limit, active, index)):
            return (
                f"limit {limit.name} names home {renamed[0]}, which may have been renamed and "
                "would lose the limit; limit a wider area, or remove and add homes in separate "
                "changes"
            )
    return None


def list_replaced_feeders(active: ModelIndex, index: ModelIndex) -> Int32Array:
    """Return the ids of the feeders whose derates `index` would not keep on the same ratings."""
    ids = np.asarray(active.ids.feeders)
    is_removed = index.ids.feeders.find_positions(ids) == ABSENT
    return np.asarray(ids[is_removed | np.isin(ids, index.split_feeder_ids)])


def describe_lost_derate(feeder_id: int) -> str:
    return (
        f"feeder {feeder_id} would lose its derate, because the change removes it or makes one of "
        "its lines a feeder; limit its cells instead, with a factor of 1 until the change is active"
    )


def _list_removed_ids(
    limit: OperatorLimit, axis: Axis, active: ModelIndex, index: ModelIndex
) -> Int32Array:
    ids = np.array(getattr(limit, axis), np.int32)
    ids = ids[getattr(active.ids, axis).find_positions(ids) != ABSENT]
    return np.asarray(ids[getattr(index.ids, axis).find_positions(ids) == ABSENT])


def _has_leaving_homes(limit: OperatorLimit, active: ModelIndex, index: ModelIndex) -> bool:
    staying_ids = find_covered_ids(limit, active) & Ranges.from_ids(index.ids.homes)
    return bool(staying_ids - find_covered_ids(limit, index))


def _list_renamed_homes(limit: OperatorLimit, active: ModelIndex, index: ModelIndex) -> Int32Array:
    """Return the named homes that are removed while one that may be the same is added outside."""
    if not len(removed := _list_removed_ids(limit, "homes", active, index)):
        return removed
    old_ids = Ranges(np.array([0, active.next_ids.homes]))
    added = Ranges.from_ids(index.ids.homes) - old_ids - find_covered_ids(limit, index)
    cells = _find_cell_ids(added.list_members().astype(np.int32), index)
    if (cells < active.next_ids.cells).all():  # a home can be the same in its own cell or a new one
        return np.asarray(removed[np.isin(_find_cell_ids(removed, active), cells)])
    return removed


def _find_cell_ids(home_ids: Int32Array, index: ModelIndex) -> Int32Array:
    positions = index.ids.homes.find_positions(home_ids)
    return index.ids.cells.select_ids(index.layout.home_start.searchsorted(positions, "right") - 1)
