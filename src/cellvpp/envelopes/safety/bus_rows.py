"""Passes over arrays of shape (buses, P, 2), for which NumPy's short inner loops are slow."""

from typing import Any, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.sweeps import create_bus_zeros
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.simd import (
    Vector,
    load_vector,
    select_larger,
    select_smaller,
    store_vector,
    swap_pairs,
)
from cellvpp.numerics.vectorisation import get_span


class Prior(NamedTuple):
    """The cells' correction with no reading is the sum of these."""

    source_pu: Float32Array  # (cells, P, 2)
    path_pu: Float32Array  # (buses, P, 2) from each cell's MV bus


@inline_kernel
def load_prior(prior: Prior, cell: int, bus: Any, zeros: Vector) -> Vector:
    return load_vector(prior.source_pu, (cell,), zeros) + load_vector(prior.path_pu, (bus,), zeros)


def list_members(starts: Int32Array, selected: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the indices in the `selected` ranges of `starts`, and the length of each range."""
    counts = (starts[selected + 1] - starts[selected]).astype(np.int64)
    offsets = starts[selected] - (counts.cumsum() - counts)
    return np.arange(counts.sum()) + offsets.repeat(counts), counts


@kernel
def add_increments(
    trees: Trees,
    selected: Int32Array,
    added_pu: Float32Array,
    base_pu: Float32Array,
    result: tuple[Float32Array, Float32Array],
) -> None:
    """Add each branch's rise of `added_pu` to `base_pu`, in the `selected` trees.

    `result` receives those sums, and then their totals from each bus to its root.
    """
    (distance_pu, path_pu), zeros = result, create_bus_zeros(trees)
    for tree in selected:
        for bus in get_span(trees.bus_start, tree):
            own_pu, above_pu = load_vector(added_pu, (bus,), zeros), zeros
            parent = trees.branches[bus].parent
            if parent != bus:
                own_pu -= load_vector(added_pu, (parent,), zeros)
                above_pu = load_vector(path_pu, (parent,), zeros)
            own_pu = select_larger(zeros, own_pu) + load_vector(base_pu, (bus,), zeros)
            store_vector(distance_pu, (bus,), own_pu)
            store_vector(path_pu, (bus,), above_pu + own_pu)


def compute_increments(trees: Trees, added_pu: Float32Array) -> tuple[Float32Array, Float32Array]:
    """Return each branch's rise of `added_pu`, and the sums of those from each bus to its root."""
    result = np.empty_like(added_pu), np.empty_like(added_pu)
    add_increments(trees, trees.list_trees(), added_pu, np.zeros_like(added_pu), result)
    return result


@kernel
def raise_corrections(
    trees: Trees,
    correction_pu: Float32Array,
    bound_pu: Float32Array,
    common_pu: Float32Array,
    prior: Prior,
) -> None:
    """Raise `correction_pu` to `bound_pu`, and to `common_pu` as far as the prior explains that.

    `bound_pu` may be empty. `common_pu` has shape (trees, P, 2).
    """
    zeros = create_bus_zeros(trees)
    for tree in range(len(common_pu)):
        for bus in get_span(trees.bus_start, tree):
            least_pu = -1 * swap_pairs(load_prior(prior, tree, bus, zeros))
            own_pu = select_smaller(load_vector(common_pu, (tree,), zeros), least_pu)
            if len(bound_pu):
                own_pu = select_larger(load_vector(bound_pu, (bus,), zeros), own_pu)
            store_vector(
                correction_pu,
                (bus,),
                select_larger(own_pu, load_vector(correction_pu, (bus,), zeros)),
            )
