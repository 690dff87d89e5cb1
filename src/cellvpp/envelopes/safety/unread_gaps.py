"""Decides whether unread power can explain the gap between two voltage readings of one cell.

Invariant: a gap counts as unexplained only if it exceeds `OUTLIER_GAP_PU` plus the most that
unmetered power and the unread homes can cause on the path between the two homes.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.flows import SINGLE_SHARE, get_phase_count
from cellvpp.envelopes.safety.load_effects import bound_load_effect
from cellvpp.envelopes.safety.residuals import OUTLIER_GAP_PU
from cellvpp.envelopes.safety.sweeps import VOLTAGE
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

# A few homes may draw more than their shares of their cell's load bound. At its default values,
# twice those shares and one home's bound cover the bound of any number of homes.
_SHARE_FACTOR: Final = np.float32(2)


class UnreadGaps(NamedTuple):
    """`load_w` has each home's load that no meter reads."""

    tiers: Tiers
    load_w: Float32Array

    def count_witnesses(
        self, homes: Int64Array, residual_pu: Float32Array, is_working: BoolArray
    ) -> Int32Array:
        """Count the `is_working` homes of each home's cell that have an unexplained gap to it."""
        tiers, trees = self.tiers, self.tiers.cells.trees
        cells = (trees.connection_start.searchsorted(homes, side="right") - 1).astype(np.int32)
        single_w = np.float32(tiers.planning.compute_load_bound_w(1)) * (self.load_w > 0)
        selected = np.unique(cells)
        paths_pu = (
            tiers.cell_unmetered_pu,
            bound_load_effect(trees, _SHARE_FACTOR * self.load_w, False, selected)[VOLTAGE],
            bound_load_effect(trees, single_w, True, selected)[VOLTAGE],
        )
        return _count_witnesses(trees, (homes, cells), residual_pu, is_working, paths_pu)


def compile_gap_kernels(tiers: Tiers) -> None:
    """Only a shard with an outlier needs them."""
    zeros = np.zeros_like(tiers.planned_load_w)
    UnreadGaps(tiers, zeros).count_witnesses(np.zeros(1, np.int64), zeros, zeros > 0)


@kernel
def _count_witnesses(
    trees: Trees,
    suspects: tuple[Int64Array, Int32Array],
    residual_pu: Float32Array,
    is_working: BoolArray,
    paths_pu: tuple[Float32Array, Float32Array, Float32Array],
) -> Int32Array:
    """The sum of `paths_pu` is what unread power can add to each row, from its cell's source."""
    (homes, cells), counts = suspects, np.zeros(len(suspects[0]), np.int32)
    for index, home in enumerate(homes):
        first, stop = trees.bus_start[cells[index]], trees.bus_start[cells[index] + 1]
        path_pu = paths_pu[0][first:stop] + paths_pu[1][first:stop] + paths_pu[2][first:stop]
        own_bus = bus = trees.connection_bus[home]
        ancestors = np.full(stop - first, -1, np.int64)  # the last that each shares with `own_bus`
        while ancestors[bus] < 0:
            ancestors[bus] = bus
            bus = trees.branches[first + bus].parent - first
        for bus in range(stop - first):
            if ancestors[bus] < 0:
                ancestors[bus] = ancestors[trees.branches[first + bus].parent - first]
        for other in get_span(trees.connection_start, cells[index]):
            gap_pu, bus = residual_pu[home] - residual_pu[other], trees.connection_bus[other]
            side, explained_pu = int(gap_pu < 0), OUTLIER_GAP_PU
            for phase in range(get_phase_count(trees)):
                own_share = SINGLE_SHARE[trees.connection_set[home], phase]
                share = SINGLE_SHARE[trees.connection_set[other], phase]
                explained_pu += own_share * path_pu[own_bus, phase, side]
                explained_pu += share * path_pu[bus, phase, 1 - side]
                explained_pu -= min(own_share, share) * path_pu[ancestors[bus], phase].sum()
            counts[index] += is_working[other] & (abs(gap_pu) > explained_pu)
    return counts
