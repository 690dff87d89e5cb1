"""MV trees together with their cells, and compact copies of some of them.

Arrays of rows have all LV buses, and then all MV buses. A *tree* is an MV tree with its cells. No
row depends on another tree, so a computation on a copy gives the same result for its trees.
"""

from itertools import accumulate
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array

_BUS_AXIS: Final = -3


class Spans:
    """Ranges of indices along `axis`. `edges`, of shape (n, 2), has their starts and ends."""

    def __init__(self, edges: NDArray[Any], axis: int) -> None:
        self._axis, ends = axis, list(accumulate(end - start for start, end in edges.tolist()))
        self._sources = [slice(*each) for each in edges.tolist()]
        self._targets = list(map(slice, [0, *ends], ends))
        prefix, suffix = (...,) * (axis < 0), (slice(None),) * (-1 - axis)
        self._source_indices, self._target_indices = (
            [(*prefix, each, *suffix) for each in slices]
            for slices in (self._sources, self._targets)
        )

    def gather(self, values: Any) -> Any:
        """Return a contiguous copy of the ranges of `values`."""
        return np.concatenate([values[index] for index in self._source_indices], self._axis)

    def scatter(self, values: Any, gathered: Any) -> None:
        """Replace the ranges of `values` by `gathered`."""
        for source, target in zip(self._source_indices, self._target_indices, strict=True):
            values[source] = gathered[target]

    def gather_records(self, records: Any) -> Any:
        """NumPy would copy records field by field."""
        return self.gather(records.view(f"V{records.itemsize}")).view(records.dtype)

    def renumber_indices(self, indices: NDArray[Any], owners: "Spans") -> None:
        """Make `indices`, which `owners` has gathered, refer to what these ranges gather."""
        for own, source, target in zip(owners._targets, self._sources, self._targets, strict=True):
            part = indices[own]
            part -= source.start - target.start


class Selection(NamedTuple):
    """Where the `trees` of a copy are in the arrays of their shard."""

    trees: Int64Array
    cells: Spans  # of shape (cells, ...)
    homes: Spans  # of shape (..., homes)
    lv_buses: Spans  # these three of shape (..., buses, P, 2)
    mv_buses: Spans
    rows: Spans

    def gather_tiers(self, cell_values: Float32Array, feeder_values: Float32Array) -> Float32Array:
        """Return an array of rows."""
        parts = self.lv_buses.gather(cell_values), self.mv_buses.gather(feeder_values)
        return np.concatenate(parts, _BUS_AXIS)


class JointTrees(NamedTuple):
    cells: Trees
    feeders: Trees
    port_nodes: tuple[NDArray[Any], NDArray[Any]]  # selects (cells, P) of the MV rows
    ratio: Float32Array  # (cells,) of the voltage at the LV source to that at the MV bus

    @property
    def cell_start(self) -> Int32Array:
        return self.feeders.connection_start // self.cells.phase_count

    @property
    def home_start(self) -> Int32Array:
        return self.cells.connection_start[self.cell_start]

    def select_trees(self, trees: Int64Array) -> tuple["JointTrees", Selection]:
        """Return a copy of `trees`, which must be ascending and not empty."""
        gaps = np.flatnonzero(np.diff(trees) > 1)
        edges = np.column_stack([trees[np.append(0, gaps + 1)], trees[np.append(gaps, -1)] + 1])
        cell_edges = self.cell_start[edges]
        lv_edges, mv_edges = self.cells.bus_start[cell_edges], self.feeders.bus_start[edges]
        selection = Selection(
            trees,
            cells := Spans(cell_edges, 0),
            Spans(self.cells.connection_start[cell_edges], -1),
            Spans(lv_edges, _BUS_AXIS),
            mv_buses := Spans(mv_edges, _BUS_AXIS),
            Spans(np.vstack([lv_edges, mv_edges + len(self.cells.branches)]), _BUS_AXIS),
        )
        if len(trees) == len(self.feeders.bus_start) - 1:
            return self, selection
        port_buses, port_phases = map(cells.gather, self.port_nodes)
        mv_buses.renumber_indices(port_buses, cells)
        tiers = _copy_trees(self.cells, cell_edges), _copy_trees(self.feeders, edges)
        return JointTrees(*tiers, (port_buses, port_phases), cells.gather(self.ratio)), selection

    def pad_cell_rows(self, values: Float32Array) -> Float32Array:
        zeros = np.zeros((len(self.feeders.branches), *values.shape[1:]), np.float32)
        return np.concatenate([values, zeros])

    def get_terminals(self, voltage_pu: Float32Array) -> Float32Array:
        """Return the rows of each cell's MV bus, in shape (cells, P, 2)."""
        return np.asarray(voltage_pu[len(self.cells.branches) :][self.port_nodes])

    def find_trees(self, is_marked: BoolArray) -> BoolArray:
        """Mark the trees that have a marked row."""
        bus_size, bus_count = 2 * self.cells.phase_count, is_marked.shape[_BUS_AXIS]
        by_lane = is_marked.reshape(-1, bus_count * bus_size).any(axis=0)
        return np.asarray(self._reduce_by_tree(np.logical_or, by_lane, bus_size))

    def minimise_by_tree(self, values: Float32Array) -> Float32Array:
        """Return the least of `values`, of shape (buses, ...), in each tree."""
        return np.asarray(self._reduce_by_tree(np.minimum, values, 1))

    def expand_to_homes(self, is_marked: BoolArray) -> BoolArray:
        """Mark the homes of the marked trees."""
        return is_marked.repeat(np.diff(self.home_start))

    def _reduce_by_tree(self, operation: np.ufunc, values: Any, bus_size: int) -> Any:
        first_buses = self.cells.bus_start[self.cell_start[:-1]]
        starts = np.append(first_buses, len(self.cells.branches) + self.feeders.bus_start[:-1])
        return operation(*np.split(operation.reduceat(values, bus_size * starts), 2))


def _copy_trees(trees: Trees, edges: NDArray[Any]) -> Trees:
    """Return the trees between each pair of `edges`."""
    selected, starts = Spans(edges, 0), (trees.bus_start, trees.slot_start, trees.connection_start)
    buses, slots, connections = (Spans(each[edges], 0) for each in starts)
    bus_start, slot_start, connection_start = (
        np.append(0, np.cumsum(selected.gather(np.diff(each)))).astype(np.int32) for each in starts
    )
    copy = Trees(
        bus_start,
        slot_start,
        connection_start,
        connections.gather(trees.connection_slot),
        connections.gather(trees.connection_bus),
        connections.gather(trees.connection_set),
        buses.gather_records(trees.branches),
        slots.gather_records(trees.slots),
        connections.gather(trees.base_column),
        connections.gather(trees.base_w),
        buses.gather_records(trees.regulators),
    )
    buses.renumber_indices(copy.branches["parent"], buses)
    buses.renumber_indices(copy.slots["bus"], slots)
    slots.renumber_indices(copy.slots["parent"], slots)
    slots.renumber_indices(copy.connection_slot, connections)
    return copy
