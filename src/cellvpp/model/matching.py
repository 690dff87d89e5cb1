"""Gives the elements of a changed grid the ids and shards that they had in the previous version."""

from collections import Counter

import numpy as np

from cellvpp.errors import InputError
from cellvpp.grid.ids import ABSENT, AXES, Axis, GridIds, IdList
from cellvpp.grid.model import Grid
from cellvpp.grid.substations import find_outlets, find_suppliers
from cellvpp.model.index import ModelIndex, NextIds
from cellvpp.numerics.arrays import Int32Array


def match_ids(grid: Grid, previous: Grid, next_ids: NextIds) -> tuple[GridIds, NextIds]:
    """Return the ids of `grid`, and the ids that are free afterwards.

    Elements are matched by name. A cell or feeder with a new name is taken to be renamed if one of
    its homes or cells comes from a cell or feeder whose name is gone. Limits and derates follow
    ids, so this raises `InputError` where the names leave an identity ambiguous.
    """
    homes = _match_names(grid, previous, "homes")
    cells = _match_names(grid, previous, "cells")
    _match_renamed_trees(cells, homes, grid, previous, "cells")
    feeders = _match_names(grid, previous, "feeders")
    _match_lines(feeders, grid, previous)
    _match_renamed_trees(feeders, cells, grid, previous, "feeders")
    id_lists, free_ids = [], []
    for axis, positions, next_id in zip(AXES, (feeders, cells, homes), next_ids, strict=True):
        ids, is_new = np.asarray(getattr(previous.ids, axis))[positions], positions == ABSENT
        free_ids.append(next_id + int(is_new.sum()))
        ids[is_new] = np.arange(next_id, free_ids[-1])
        id_lists.append(IdList.from_array(ids))
    return GridIds(*id_lists), NextIds(*free_ids)


def list_split_feeders(grid: Grid, previous: Grid) -> tuple[int, ...]:
    """Return the ids of the feeders that start at a source in `previous`, and lose a line.

    A cell of such a feeder is now in a feeder that starts at a busbar, and did not before.
    """
    old_outlet_ids, outlet_ids = (
        each.ids.feeders.select_ids(find_outlets(each)[0]) for each in (previous, grid)
    )
    old_ids, ids = (
        np.asarray(each.ids.feeders).repeat(np.diff(each.mv.connection_start))
        for each in (previous, grid)
    )
    is_on_new_outlet = np.isin(ids, np.setdiff1d(outlet_ids, old_outlet_ids))
    cells = previous.ids.cells.find_positions(np.asarray(grid.ids.cells)[is_on_new_outlet])
    return tuple(np.setdiff1d(old_ids[cells[cells != ABSENT]], old_outlet_ids).tolist())


def assign_feeders(grid: Grid, previous: ModelIndex) -> list[Int32Array]:
    """Return each shard's feeders as positions in `grid`, each after its supplier.

    A new feeder joins the shard of its source, or else the smallest one.
    """
    shard_of = np.full(grid.feeder_count, ABSENT)
    for shard in previous.shards:
        positions = grid.ids.feeders.find_positions(shard.feeders)
        shard_of[positions[positions != ABSENT]] = shard.id
    home_counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
    is_new = shard_of == ABSENT
    totals = np.bincount(shard_of[~is_new], home_counts[~is_new], len(previous.shards))
    suppliers, source_shards = find_suppliers(grid), np.full(grid.feeder_count, ABSENT)
    source_shards[suppliers[~is_new]] = shard_of[~is_new]
    for feeder in np.flatnonzero(~is_new & (shard_of != source_shards[suppliers]))[:1].tolist():
        raise InputError(
            f"feeder {grid.get_feeder_name(feeder)} is in shard {shard_of[feeder]}, but would "
            f"share its source with a feeder in shard {source_shards[suppliers[feeder]]}"
        )
    for feeder in np.flatnonzero(is_new):
        if source_shards[suppliers[feeder]] == ABSENT:
            source_shards[suppliers[feeder]] = totals.argmin()
        shard_of[feeder] = source_shards[suppliers[feeder]]
        totals[shard_of[feeder]] += home_counts[feeder]
    if not totals.all():
        shard = previous.shards[totals.argmin()]
        names = previous.feeder_names[previous.get_positions(shard, "feeders")]
        raise InputError(
            f"shard {shard.id} would have no feeder; keep one of its feeders, such as {names[0]}"
        )
    ids = np.asarray(grid.ids.feeders)
    by_id = np.lexsort([ids, ids != ids[suppliers], ids[suppliers]]).astype(np.int32)
    return [by_id[shard_of[by_id] == shard.id] for shard in previous.shards]


def _match_names(grid: Grid, previous: Grid, axis: Axis) -> Int32Array:
    """Return the position in `previous` of each element of `grid`, or `ABSENT`."""
    names, previous_names = grid.list_names(axis), previous.list_names(axis)
    if np.array_equal(names, previous_names):
        return np.arange(len(names), dtype=np.int32)
    # `return_index` selects a merge sort, which takes linear time for names in sorted runs.
    distinct, _, codes = np.unique(
        np.concatenate([names, previous_names]), return_index=True, return_inverse=True
    )
    codes, previous_codes = np.split(codes, [len(names)])
    if (counts := np.bincount(codes)).max() > 1:
        raise InputError(
            f"{counts.max()} {axis} are named {distinct[counts.argmax()].decode()}, "
            "so they cannot be matched between model versions"
        )
    positions = np.full(len(distinct), ABSENT, np.int32)
    positions[previous_codes] = np.arange(len(previous_codes))
    # A name that `previous` repeats identifies none of its elements, so they are all replaced.
    positions[np.bincount(previous_codes, minlength=len(distinct)) > 1] = ABSENT
    return positions[codes]


def _match_lines(feeders: Int32Array, grid: Grid, previous: Grid) -> None:
    """Complete `feeders` where a line becomes, or ceases to be, its substation's only one.

    The import then renames its feeder, but the line keeps its name.
    """
    new = np.flatnonzero(feeders == ABSENT).tolist()
    old = np.setdiff1d(np.arange(previous.feeder_count), feeders).tolist()
    pairs = _pair_outlets(grid, new, previous, old)
    pairs |= {pair[::-1] for pair in _pair_outlets(previous, old, grid, new)}
    new_counts, old_counts = (Counter(pair[side] for pair in pairs) for side in (0, 1))
    for feeder, old_feeder in pairs:
        if new_counts[feeder] == old_counts[old_feeder] == 1:
            feeders[feeder] = old_feeder


def _pair_outlets(
    grid: Grid, feeders: list[int], other: Grid, other_feeders: list[int]
) -> set[tuple[int, int]]:
    """Pair each of `feeders` that starts at a busbar with those that have its line further down."""
    if not len(grid.names.mv_branches):
        return set()
    outlets, buses = find_outlets(grid)
    is_listed = np.isin(outlets, feeders)
    outlets, names = outlets[is_listed], grid.names.mv_branches[buses[is_listed]]
    pairs: set[tuple[int, int]] = set()
    for other_feeder in set(other_feeders) - set(find_outlets(other)[0].tolist()):
        branches = other.names.mv_branches[slice(*other.mv.bus_start[other_feeder:][:2])]
        matches = outlets[np.isin(names, branches) & (names != b"")]
        pairs.update((feeder, other_feeder) for feeder in matches.tolist())
    return pairs


def _match_renamed_trees(
    trees: Int32Array, connections: Int32Array, grid: Grid, previous: Grid, axis: Axis
) -> None:
    """Complete `trees` from `connections`. Both hold positions in `previous`, or `ABSENT`."""
    start, old_start = (
        (each.lv if axis == "cells" else each.mv).connection_start for each in (grid, previous)
    )
    is_kept, old_count = connections != ABSENT, len(old_start) - 1
    parents = np.arange(len(trees)).repeat(np.diff(start))[is_kept]
    old_parents = np.arange(old_count).repeat(np.diff(old_start))[connections[is_kept]]
    # Each pair of a tree and an old tree that have a connection in common.
    new, old = np.divmod(np.unique(parents * old_count + old_parents), old_count)
    is_named = np.isin(old, trees)
    is_renamed = (trees[new] == ABSENT) & ~is_named
    is_only_pair = (np.bincount(old)[old] == 1) & ~np.isin(new, new[trees[new] == old])
    is_reused = is_only_pair & is_named
    is_shared = is_renamed & (
        (np.bincount(old, is_renamed)[old] > 1) | (np.bincount(new, is_renamed)[new] > 1)
    )
    if (is_ambiguous := is_reused | is_shared).any():
        pair = is_ambiguous.argmax()
        is_listed = is_ambiguous & ((old == old[pair]) | (new == new[pair]))
        old_names, names = (
            b" or ".join(each.list_names(axis)[np.unique(positions[is_listed])]).decode()
            for each, positions in ((previous, old), (grid, new))
        )
        raise InputError(
            f"{axis}: {old_names} may have been renamed to {names}, so it is ambiguous which keeps "
            "the id, the limits and the derate; rename in one change, and move "
            f"{'homes' if axis == 'cells' else 'cells'} or reuse a name in the next"
        )
    trees[new[is_renamed]] = old[is_renamed]
