"""Checks the currents in transformers, conductors and neutrals against their ratings."""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array
from cellvpp.audit.sweeps import ComplexArray, Flow, square_magnitude
from cellvpp.compiler import kernel
from cellvpp.grid.model import Forest

TOLERANCE: Final = 2e-3  # of a rating; currents lag the voltages by one sweep, or up to 1e-3
_PHASES: Final = 0
_NEUTRAL: Final = 1


class RatingChecker:
    """Checks one forest. `describe_tree` names a tree in findings."""

    def __init__(self, forest: Forest, describe_tree: Callable[[int], str]) -> None:
        self._forest, self._describe_tree = forest, describe_tree
        self.peak_loading = 0.0
        self.is_overloaded = np.zeros(len(forest.bus_start) - 1, np.bool_)  # at its last check

    def evaluate_trees(
        self,
        current_pu: ComplexArray,
        trees: range,
        compute_load_only: Callable[[], ComplexArray],
        find_exempt: Callable[[], BoolArray] | None = None,
    ) -> tuple[int, str]:
        """Return the number of `trees` that devices overload, and the worst branch.

        `compute_load_only` returns the currents of the same case with every envelope at zero. An
        overload counts only if it is worse than with those, in a tree that is not exempt.
        """
        bus_start = self._forest.bus_start[trees.start : trees.stop + 1]
        buses = slice(bus_start[0], bus_start[-1])
        loading = self._compute_loading(current_pu, buses)
        peak_loading = float(loading.max())
        self.peak_loading = max(self.peak_loading, peak_loading)
        self.is_overloaded[trees.start : trees.stop] = False
        if peak_loading <= 1 + TOLERANCE:
            return 0, ""

        load_only = self._compute_loading(compute_load_only(), buses)
        is_overloaded = loading > load_only.clip(min=1) * (1 + TOLERANCE)
        bus_trees = np.repeat(np.arange(len(trees)), np.diff(bus_start))
        self.is_overloaded[trees.start + bus_trees[is_overloaded.any(axis=0)]] = True
        if find_exempt and is_overloaded.any():
            is_overloaded &= ~find_exempt()[bus_trees]
        row, bus = divmod(int(np.argmax(loading * is_overloaded)), len(bus_trees))
        tree = bus_trees[bus]
        return len(np.unique(bus_trees[is_overloaded.any(axis=0)])), (
            f"{'the neutral' if row == _NEUTRAL else 'a phase'} of branch "
            f"{buses.start + bus - bus_start[tree]} of "
            f"{self._describe_tree(trees[tree])} is at {loading[row, bus]:.1%} of its rating"
        )

    def find_over_rating(self, current_pu: ComplexArray, trees: range) -> BoolArray:
        bus_start = self._forest.bus_start[trees.start : trees.stop + 1]
        loading = self._compute_loading(current_pu, slice(bus_start[0], bus_start[-1])).max(axis=0)
        return np.asarray(
            np.maximum.reduceat(loading, bus_start[:-1] - bus_start[0]) > 1 + TOLERANCE
        )

    def _compute_loading(self, current_pu: ComplexArray, buses: slice) -> Float32Array:
        """Return current over rating, as (1, buses), or as (2, buses) if neutrals are rated."""
        forest, phase_count = self._forest, self._forest.resistance_pu.shape[1]
        return _compute_loading(
            current_pu[buses.start * phase_count : buses.stop * phase_count],
            forest.rating_va[buses],
            forest.neutral_rating_va[buses],
        )


def scale_reverse_currents(flow: Flow, derating: Float32Array) -> ComplexArray:
    """Return currents that load the forward ratings as those of `flow` load either rating."""
    current_pu = flow.current_pu.reshape(len(derating), -1)
    with np.errstate(all="ignore"):  # the currents of unsolved trees are uninitialised
        direction = (flow.voltage_pu / abs(flow.voltage_pu)).reshape(current_pu.shape)
        reverse_pu = ((current_pu / direction).real.mean(axis=1) / (1 - derating))[:, None]
        return np.where(reverse_pu > abs(current_pu), reverse_pu * direction, current_pu).ravel()


@kernel
def _compute_loading(
    current_pu: ComplexArray, rating_va: Float32Array, neutral_rating_va: Float32Array
) -> Float32Array:
    """Return max |I| / rating and |sum I| / neutral rating, from currents of shape (buses * P,)."""
    bus_count = len(rating_va)
    is_balanced = len(current_pu) == bus_count
    has_neutral = not is_balanced and len(neutral_rating_va) > 0
    loading = np.empty((1 + has_neutral, bus_count), np.float32)
    if is_balanced:
        for bus in range(bus_count):
            loading[_PHASES, bus] = np.sqrt(square_magnitude(current_pu[bus])) / rating_va[bus]
        return loading
    for bus in range(bus_count):
        first, second, third = current_pu[3 * bus], current_pu[3 * bus + 1], current_pu[3 * bus + 2]
        squared = max(square_magnitude(first), square_magnitude(second), square_magnitude(third))
        loading[_PHASES, bus] = np.sqrt(squared) / rating_va[bus]
        if has_neutral:
            squared = square_magnitude(first + second + third)
            loading[_NEUTRAL, bus] = np.sqrt(squared) / neutral_rating_va[bus]
    return loading
