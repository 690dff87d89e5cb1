"""Voltage readings that are not current: those of polled homes beside fresh ones, and frozen ones.

Such a reading keeps the restriction that it gave when it was new, and never adds room. What it
shows is how its home differs from its cell, so it follows the cell's fresh readings from then on.
An outlier among them is unconfirmed, until two new readings contradict it.
"""

import numpy as np

from cellvpp.envelopes.safety.outliers import SampleCounter
from cellvpp.envelopes.safety.residuals import find_outliers, spread_residuals
from cellvpp.envelopes.safety.trees import SIDE_SIGNS, Tier
from cellvpp.envelopes.safety.unread_gaps import UnreadGaps
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import noalias_kernel
from cellvpp.numerics.vectorisation import get_span


class HeldReadings:
    """`residual_pu` has shape (2, homes), for the highest and the lowest phase. NaN is none."""

    def __init__(self, cells: Tier) -> None:
        self._cells, home_count = cells, int(cells.trees.connection_start[-1])
        self._reference_pu = np.full(home_count, np.nan, np.float32)  # its cell's, when it was new
        self.residual_pu: Float32Array | None = None  # of all readings, if any is held
        self._samples = [SampleCounter(cells.trees) for _ in SIDE_SIGNS]
        self.gap_pu: Float32Array | None = None  # by which each unconfirmed one is worse, by side

    def add_sample(
        self,
        current_pu: Float32Array,
        first_pu: Float32Array,
        spread_pu: Float32Array,
        is_new: BoolArray,
        is_held: BoolArray,
        gaps: UnreadGaps,
    ) -> None:
        """`current_pu` has the residuals in use, and `first_pu` each reading's when it was new."""
        trees = self._cells.trees
        residual_pu, sample = np.empty_like(current_pu), (first_pu, spread_pu, is_new, is_held)
        _follow_cells(trees.connection_start, current_pu, sample, self._reference_pu, residual_pu)
        self.residual_pu, self.gap_pu = None, None
        if not is_held.any():
            return
        self.residual_pu = residual_pu
        for side, side_pu in enumerate(residual_pu):
            is_outlier = is_held & find_outliers(trees, side_pu)
            if outliers := self._samples[side].judge_outliers(side_pu, is_outlier, is_new, gaps):
                if self.gap_pu is None:
                    self.gap_pu = np.zeros_like(residual_pu)
                self.gap_pu[side, outliers.homes] = (
                    SIDE_SIGNS[side] * outliers.gap_pu * outliers.is_possible
                )
                side_pu[outliers.homes] = np.nan

    def compute_correction_pu(self) -> Float32Array:
        """Return the correction of all readings, (buses, P, 2). It is empty if none is held."""
        if self.residual_pu is None:
            return np.zeros((0, 0, 0), np.float32)
        (high_pu, low_pu), cells = self.residual_pu, self._cells
        return spread_residuals(cells.trees, high_pu, low_pu, cells.unmetered_pu)


@noalias_kernel
def _follow_cells(
    home_start: Int32Array,
    current_pu: Float32Array,
    sample: tuple[Float32Array, Float32Array, BoolArray, BoolArray],
    references_pu: Float32Array,
    residual_pu: Float32Array,
) -> None:
    """Give each new reading its cell's mean as a reference, and shift held ones by its change."""
    first_pu, spread_pu, is_new, is_held = sample
    for cell in range(len(home_start) - 1):
        total_pu, count = np.float32(0), 0
        for home in get_span(home_start, cell):
            own_pu = current_pu[EXPORT, home]
            total_pu += np.float32(0) if np.isnan(own_pu) else own_pu
            count += not np.isnan(own_pu)
        mean_pu = total_pu / np.float32(count)
        for home in get_span(home_start, cell):
            reference_pu = references_pu[home]
            reference_pu = references_pu[home] = mean_pu if is_new[home] else reference_pu
            change_pu = mean_pu - reference_pu
            held_pu = first_pu[home] + (np.float32(0) if np.isnan(change_pu) else change_pu)
            high_pu, low_pu = current_pu[EXPORT, home], current_pu[IMPORT, home]
            held_low_pu = held_pu - spread_pu[home]
            residual_pu[EXPORT, home] = held_pu if is_held[home] else high_pu
            residual_pu[IMPORT, home] = held_low_pu if is_held[home] else low_pu
