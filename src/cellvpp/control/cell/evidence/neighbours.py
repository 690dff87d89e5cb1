"""A value per cell, which a cell without reachable homes takes from the rest of its shard."""

import numpy as np

from cellvpp.numerics.arrays import Float64Array, Int64Array


class NeighbourMean:
    """A weighted mean over each cell's reachable homes.

    A cell without any moves as the shard's other cells do, or takes their mean if it has no value.
    If no cell has any, all move as the mean of the other shards does.
    """

    def __init__(self, cell_count: int) -> None:
        self.values = np.zeros(cell_count)
        self.is_known = np.zeros(cell_count, np.bool_)
        self._was_measured = np.zeros(cell_count, np.bool_)
        self._outside_mean = np.nan

    def describe_values(self) -> Float64Array:
        """Return `values`, with NaN where they are unknown."""
        return np.where(self.is_known, self.values, np.nan)

    def restore_values(self, cells: Int64Array, values: Float64Array) -> None:
        """Continue from the elements `cells` of a previous `describe_values`."""
        cells, values = cells[np.isfinite(values)], values[np.isfinite(values)]
        self.values[cells], self.is_known[cells], self._was_measured[cells] = values, True, True

    def update_values(
        self, sums: Int64Array, weights: Int64Array, outside_mean: float = np.nan
    ) -> None:
        is_measured = weights > 0
        measured = sums / np.maximum(weights, 1)
        common_weights = weights * self._was_measured
        if not common_weights.any():  # returning cells measure the change during a total outage
            common_weights = weights * self.is_known
        shard_change = (measured - self.values) @ common_weights / max(common_weights.sum(), 1)
        if not is_measured.any():
            shard_change = np.nan_to_num(outside_mean - self._outside_mean)
        self._outside_mean = outside_mean
        shard_mean = sums.sum() / max(weights.sum(), 1)
        inferred = np.where(self.is_known, self.values + shard_change, shard_mean)
        values = np.where(is_measured, measured, inferred)
        self.values, self._was_measured = values, is_measured
        self.is_known |= is_measured.any()
