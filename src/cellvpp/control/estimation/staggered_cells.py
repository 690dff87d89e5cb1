"""The cells below a head's children, whose leases end one after another.

All cells of a shard renew together. So a head keeps one *base* expiry for each child, and each
cell's leases end its own extension after that.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import SOLAR, Float64Array, Int64Array
from cellvpp.model.index import ModelIndex
from cellvpp.protocol.forecast import Holders


class CellHolders(NamedTuple):
    """Some children as one holder per cell."""

    holders: Holders
    rows: Int64Array  # (cells,) the index among those children
    weights: Float64Array  # (cells,) the part of its child's power

    def compute_errors_w(self, now_s: float) -> Int64Array:
        """Return, per child, by how much its lapsed cells may differ from their weights."""
        has_lapsed = self.holders.sent_lease_expiry_s <= now_s
        fractions = [
            np.bincount(self.rows, self.weights * flags) for flags in (has_lapsed, ~has_lapsed)
        ]
        squares = np.bincount(self.rows, self.holders.lapse_change_w.astype(np.float64) ** 2)
        return np.asarray(np.sqrt(np.prod(fractions, axis=0) * squares), np.int64)


class StaggeredCells:
    """A child's power is divided among its cells by their numbers of solar systems."""

    def __init__(
        self, cell_counts: Int64Array, extension_s: Float64Array, sizes: Float64Array
    ) -> None:
        self.counts, self._extension_s = cell_counts, extension_s
        self._first_cells = cell_counts.cumsum() - cell_counts
        self._weights = sizes / np.add.reduceat(sizes, self._first_cells).repeat(cell_counts)
        self._weight_ends = self._weights.cumsum() - np.arange(len(cell_counts)).repeat(cell_counts)
        self.longest_extension_s = np.maximum.reduceat(extension_s, self._first_cells)

    @classmethod
    def from_index(
        cls, index: ModelIndex, cells: slice, cell_counts: Int64Array
    ) -> "StaggeredCells":
        """`cell_counts` divides the positions `cells` among the children."""
        solar_counts = index.layout.device_counts[cells, SOLAR]
        return cls(cell_counts, index.lease_extensions_s[cells], np.maximum(solar_counts, 1.0))

    def expand_holders(self, holders: Holders, children: Int64Array) -> CellHolders:
        counts = self.counts[children]
        rows = np.arange(len(children)).repeat(counts)
        cells = (
            np.arange(len(rows)) + (self._first_cells[children] + counts - counts.cumsum())[rows]
        )
        weights, ends = self._weights[cells], self._weight_ends[cells]
        expanded = Holders._make(values[children].repeat(counts) for values in holders)
        for power_w in (
            expanded.setpoint_w,
            expanded.low_w,
            expanded.high_w,
            expanded.lapse_change_w,
        ):
            power_w[:] = np.rint(power_w * ends) - np.rint(power_w * (ends - weights))
        for expiry_s in (expanded.confirmed_lease_expiry_s, expanded.sent_lease_expiry_s):
            expiry_s[:] += self._extension_s[cells]
        return CellHolders(expanded, rows, weights)
