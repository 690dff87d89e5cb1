"""Voltage readings that are not current: those of polled homes beside fresh ones, and frozen ones.

Such a reading keeps the restriction that it gave when it was new, and never adds room. What it
shows is how its home differs from its cell, so it follows the cell's fresh readings from then on.
An outlier among them is unconfirmed, until two new readings contradict it.
"""

import numpy as np

from cellvpp.envelopes.safety.outliers import SampleCounter, compute_gaps_pu
from cellvpp.envelopes.safety.residuals import find_outliers, spread_residuals
from cellvpp.envelopes.safety.trees import SIDE_SIGNS, Tier
from cellvpp.numerics.arrays import EXPORT, IMPORT, BoolArray, Float32Array


class HeldReadings:
    """`residual_pu` has shape (2, homes), for the highest and the lowest phase. NaN is none."""

    def __init__(self, cells: Tier) -> None:
        self._cells, home_count = cells, int(cells.trees.connection_start[-1])
        self._reference_pu = np.full(home_count, np.nan, np.float32)  # its cell's, when it was new
        self.residual_pu: Float32Array | None = None  # of all readings, if any is held
        self._samples = [SampleCounter(cells.trees) for _ in SIDE_SIGNS]
        self.gap_pu: Float32Array | float = 0.0  # by which each unconfirmed one is worse, by side

    def add_sample(
        self,
        current_pu: Float32Array,
        first_pu: Float32Array,
        spread_pu: Float32Array,
        is_new: BoolArray,
        is_held: BoolArray,
    ) -> None:
        """`current_pu` has the residuals in use, and `first_pu` each reading's when it was new."""
        trees = self._cells.trees
        sums_pu, counts = (
            np.add.reduceat(values, trees.connection_start[:-1], dtype=np.float32)
            for values in (np.nan_to_num(current_pu[EXPORT]), ~np.isnan(current_pu[EXPORT]))
        )
        mean_pu = trees.expand_to_connections(sums_pu / np.where(counts, counts, np.float32("nan")))
        np.copyto(self._reference_pu, mean_pu, where=is_new)
        self.residual_pu, self.gap_pu = None, 0.0
        if is_held.any():
            high_pu = first_pu + np.nan_to_num(mean_pu - self._reference_pu)
            self.residual_pu = np.where(is_held, [high_pu, high_pu - spread_pu], current_pu)
            self.gap_pu = np.zeros_like(self.residual_pu)
            for side, side_pu in enumerate(self.residual_pu):
                is_outlier = is_held & find_outliers(trees, side_pu)
                is_possible, _ = self._samples[side].judge_outliers(side_pu, is_outlier, is_new)
                if is_possible.any():
                    gap_pu = SIDE_SIGNS[side] * compute_gaps_pu(trees, side_pu, is_outlier)
                    self.gap_pu[side] = gap_pu * is_possible
                side_pu[is_outlier] = np.nan

    def restrict_correction(self, correction_pu: Float32Array) -> Float32Array:
        """Return the worse of `correction_pu`, of shape (buses, P, 2), and that of all readings."""
        if self.residual_pu is None:
            return correction_pu
        trees, unmetered_pu = self._cells.trees, self._cells.unmetered_pu
        sides_pu = [
            spread_residuals(trees, self.residual_pu[side], unmetered_pu)[..., side]
            for side in (EXPORT, IMPORT)
        ]
        return np.asarray(np.fmax(correction_pu, np.dstack(sides_pu)))
