"""Passes over arrays of shape (buses, P, 2), for which NumPy's short inner loops are slow."""

import numpy as np

from cellvpp.envelopes.safety.sweeps import add_vector, create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.simd import load_vector, select_larger, store_vector, swap_pairs
from cellvpp.numerics.vectorisation import get_span


def list_members(starts: Int32Array, selected: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the indices in the `selected` ranges of `starts`, and the length of each range."""
    counts = (starts[selected + 1] - starts[selected]).astype(np.int64)
    offsets = starts[selected] - (counts.cumsum() - counts)
    return np.arange(counts.sum()) + offsets.repeat(counts), counts


def add_terminal_rows(
    trees: Trees, rows: Float32Array, terminal_rows: Float32Array
) -> Float32Array:
    """Return `rows` plus each tree's `terminal_rows`, which broadcast to shape (trees, P, 2)."""
    tree_rows = np.full((len(terminal_rows), *rows.shape[1:]), terminal_rows, np.float32)
    return _add_tree_rows(trees, rows, tree_rows)


@kernel
def _add_tree_rows(trees: Trees, rows: Float32Array, tree_rows: Float32Array) -> Float32Array:
    sums, zeros = np.empty_like(rows), create_bus_zeros(trees)
    for tree in range(len(tree_rows)):
        own = load_vector(tree_rows, (tree,), zeros)
        for bus in get_span(trees.bus_start, tree):
            store_vector(sums, (bus,), load_vector(rows, (bus,), zeros) + own)
    return sums


@kernel
def negate_other_side(trees: Trees, rows: Float32Array) -> Float32Array:
    """Return `-rows[..., ::-1]`."""
    result, zeros = np.empty_like(rows), create_bus_zeros(trees)
    for bus in range(len(rows)):
        store_vector(result, (bus,), -1 * swap_pairs(load_vector(rows, (bus,), zeros)))
    return result


@kernel
def compute_increments(trees: Trees, path_pu: Float32Array) -> Float32Array:
    """Return by how much `path_pu` rises along each bus's branch."""
    increments_pu, zeros = np.empty_like(path_pu), create_bus_zeros(trees)
    for bus in range(len(path_pu)):
        own_pu = load_vector(path_pu, (bus,), zeros)
        parent = trees.branches[bus].parent
        if parent != bus:
            own_pu -= load_vector(path_pu, (parent,), zeros)
        store_vector(increments_pu, (bus,), select_larger(zeros, own_pu))
    return increments_pu


@kernel
def accumulate_increments(trees: Trees, increments_pu: Float32Array) -> Float32Array:
    """Return the sums of `increments_pu` from each bus to its root."""
    path_pu, zeros = increments_pu.copy(), create_bus_zeros(trees)
    for bus in range(len(path_pu)):
        parent = trees.branches[bus].parent
        if parent != bus:
            add_vector(path_pu, (bus,), load_vector(path_pu, (parent,), zeros))
    return path_pu
