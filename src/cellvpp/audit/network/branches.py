"""A grid's MV buses and then its LV buses, as one forest in which parents precede their children.

Each bus also stands for the branch that supplies it.
"""

import numpy as np

from cellvpp.grid.model import Grid
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.numerics.compiler import kernel


def join_forests(grid: Grid) -> tuple[Int32Array, Int32Array]:
    """Return each bus's parent, which is -1 for a source, and each home's bus."""
    supply_bus, parents, offset = np.full(grid.feeder_count, -1, np.int32), [], 0
    for forest in (grid.mv, grid.lv):
        roots, sizes = forest.bus_start[:-1] + offset, np.diff(forest.bus_start)
        parent = forest.parent + roots.repeat(sizes)
        parents.append(np.where(forest.parent < 0, supply_bus.repeat(sizes), parent))
        supply_bus = forest.connection_bus + roots.repeat(np.diff(forest.connection_start))
        offset += len(parent)
    return np.concatenate(parents), supply_bus


@kernel
def reduce_subtrees(parent: Int32Array, values: Float64Array, takes_maximum: bool) -> Float64Array:
    """Return the sum, or the maximum, of `values` over each bus and all buses below it."""
    results = values.copy()
    for bus in range(len(parent) - 1, -1, -1):
        if parent[bus] >= 0:
            above, own = results[parent[bus]], results[bus]
            results[parent[bus]] = max(above, own) if takes_maximum else above + own
    return results


@kernel
def sum_paths(parent: Int32Array, values: Float64Array) -> Float64Array:
    """Return the sum of `values` over each bus and all buses above it."""
    sums = values.copy()
    for bus in range(len(parent)):
        if parent[bus] >= 0:
            sums[bus] += sums[parent[bus]]
    return sums


def mark_subtree(parent: Int32Array, bus: int) -> BoolArray:
    return sum_paths(parent, (np.arange(len(parent)) == bus).astype(np.float64)) > 0
