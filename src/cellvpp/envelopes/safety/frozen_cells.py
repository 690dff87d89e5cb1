"""Finds the cells whose voltage meters have all frozen, although no modelled power has moved.

Invariant: the cells of one regulator zone share a source, so their residuals move together. A cell
is frozen if none of its readings has changed while its residual has left the zone's median.
"""

import numpy as np

from cellvpp.envelopes.safety.reading_memory import FROZEN_MOVEMENT_PU
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span


class FrozenCellDetector:
    """Uses only the readings that are fresh and current."""

    def __init__(self, tiers: Tiers) -> None:
        self._trees, roots = tiers.cells.trees, tiers.regulation.zone_trees.branches["parent"]
        while (roots != roots[roots]).any():
            roots = roots[roots]
        self._zones = np.unique(roots[tiers.port_buses], return_inverse=True)[1]
        self._offset_pu = np.full(len(self._zones), np.nan, np.float32)  # at its last change

    def add_sample(
        self,
        residual_pu: Float32Array,
        is_stale: BoolArray,
        has_changed: BoolArray,
        is_frozen: BoolArray,
    ) -> None:
        """Mark the homes of each frozen cell in `is_frozen`."""
        starts, zones = self._trees.connection_start, self._zones
        mean_pu, is_working = _summarise_cells(starts, residual_pu, is_stale, has_changed)
        sorted_pu, sizes = mean_pu[np.lexsort((mean_pu, zones))], np.bincount(zones)
        counts = np.bincount(zones[~np.isnan(mean_pu)], minlength=len(sizes)).clip(1)
        first = sizes.cumsum() - sizes
        median_pu = (sorted_pu[first + (counts - 1) // 2] + sorted_pu[first + counts // 2]) / 2
        offset_pu = mean_pu - median_pu[zones]
        is_new = is_working | (np.isnan(self._offset_pu) & ~np.isnan(offset_pu))
        np.copyto(self._offset_pu, offset_pu, where=is_new)
        has_moved = abs(offset_pu - self._offset_pu) > FROZEN_MOVEMENT_PU
        if has_moved.any():
            is_fresh = ~is_stale & ~np.isnan(residual_pu)
            is_frozen |= self._trees.expand_to_connections(has_moved) & is_fresh


@kernel
def _summarise_cells(
    home_start: Int32Array, residual_pu: Float32Array, is_stale: BoolArray, has_changed: BoolArray
) -> tuple[Float32Array, BoolArray]:
    """Return each cell's mean fresh residual or NaN, and whether a fresh reading has changed."""
    mean_pu = np.empty(len(home_start) - 1, np.float32)
    is_working = np.empty(len(mean_pu), np.bool_)
    for cell in range(len(mean_pu)):
        total_pu, count, change_count = np.float32(0), 0, 0
        for home in get_span(home_start, cell):
            is_fresh = not (is_stale[home] | np.isnan(residual_pu[home]))
            total_pu += residual_pu[home] if is_fresh else np.float32(0)
            count, change_count = count + is_fresh, change_count + (is_fresh & has_changed[home])
        mean_pu[cell], is_working[cell] = total_pu / np.float32(count), change_count > 0
    return mean_pu, is_working
