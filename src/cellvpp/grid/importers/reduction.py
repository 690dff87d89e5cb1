"""Removes the LV buses that only give a cable's route, which are most of a surveyed network's."""

import numpy as np

from cellvpp.numerics.arrays import BoolArray, ComplexArray, Float64Array, Int32Array, Int64Array


def reduce_buses(
    parent: Int32Array,
    impedance_pu: ComplexArray,
    ratings_va: tuple[Float64Array, ...],
    is_removable: BoolArray,
) -> BoolArray:
    """Change `parent` and `impedance_pu` in place, and mark the buses that are no longer needed."""
    is_removed = is_removable.copy()
    for bus in reversed(range(len(parent))):
        if parent[bus] >= 0:
            is_removed[parent[bus]] &= is_removed[bus]
    parent[is_removed] = -1  # they carry no current, so they have the voltage of the bus above
    is_removed[_merge_series_branches(parent, impedance_pu, ratings_va, is_removable)] = True
    return is_removed


def _merge_series_branches(
    parent: Int32Array,
    impedance_pu: ComplexArray,
    ratings_va: tuple[Float64Array, ...],
    is_removable: BoolArray,
) -> Int64Array:
    """Merge each removable bus into its only child, in place, and return the merged buses.

    The two branches must have equal ratings and proportional impedances. They carry one current,
    so the removed bus's voltage phasors lie between those of the ends.
    """
    child_counts = np.bincount(parent[parent >= 0], minlength=len(parent))
    children = np.flatnonzero((parent >= 0) & (is_removable & (child_counts == 1))[parent])
    norm_pu = np.linalg.norm(impedance_pu, axis=(1, 2), keepdims=True)
    shape = impedance_pu / np.where(norm_pu > 0, norm_pu, 1)
    is_alike = abs(shape[children] - shape[parent[children]]).max(axis=(1, 2), initial=0) < 1e-5
    for rating_va in ratings_va:
        is_alike &= rating_va[children] == rating_va[parent[children]]
    merged: Int64Array = parent[children[is_alike]].astype(np.int64)
    for child, bus in zip(children[is_alike].tolist(), merged.tolist(), strict=True):
        impedance_pu[child] += impedance_pu[bus]
        parent[child] = parent[bus]
    return merged
