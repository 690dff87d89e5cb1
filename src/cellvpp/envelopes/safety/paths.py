"""The buses above and below given buses of one tree."""

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import BoolArray, Int32Array
from cellvpp.numerics.compiler import kernel


def trace_path(parent: Int32Array, bus: int) -> tuple[NDArray[np.intp], Int32Array]:
    """Return the path from the first bus to `bus`, and the index on it where each bus leaves it."""
    is_on_path = np.zeros(len(parent), np.int32)
    junctions = np.zeros(len(parent), np.int32)
    mark_path(parent, int(bus), is_on_path, junctions)
    return np.flatnonzero(is_on_path), junctions


@kernel
def mark_path(parent: Int32Array, bus: int, is_on_path: Int32Array, junctions: Int32Array) -> None:
    is_on_path[0] = 1
    while bus:
        is_on_path[bus] = 1
        bus = parent[bus]
    for index in range(1, len(parent)):
        junctions[index] = junctions[parent[index]] + is_on_path[index]


@kernel
def mark_ancestors(parent: Int32Array, is_marked: BoolArray) -> None:
    """In each column of `is_marked`, of shape (buses, N), mark the buses above a marked bus."""
    for bus in range(len(parent) - 1, 0, -1):
        for column in range(is_marked.shape[1]):
            is_marked[parent[bus], column] |= is_marked[bus, column]


@kernel
def mark_descendants(parent: Int32Array, is_marked: BoolArray) -> None:
    """In each column of `is_marked`, of shape (buses, N), mark the buses below a marked bus."""
    for bus in range(1, len(parent)):
        for column in range(is_marked.shape[1]):
            is_marked[bus, column] |= is_marked[parent[bus], column]
