"""Finds limits that fit by bisection, for each parent separately."""

from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from cellvpp.leases.selection import select_limits
from cellvpp.numerics.arrays import BoolArray, Int32Array

# Says, for each of the given parents, whether the limits fit. It must be monotone in the limits.
BoundCheck = Callable[[Int32Array, Int32Array], BoolArray]

_BISECTION_STEP_COUNT: Final = 6
_DIRECTION_COUNT: Final = 2  # rows alternate between export and import


class LimitScaler:
    """Each parent has a contiguous range of holders. The generators yield between checks."""

    def __init__(self, holder_start: Int32Array) -> None:
        self._holder_start = holder_start
        self._holder_counts = np.diff(holder_start)
        self.parents = np.arange(len(holder_start) - 1, dtype=np.int32)

    def find_parents(self, is_marked: BoolArray) -> Int32Array:
        has_mark = np.logical_or.reduceat(is_marked, self._holder_start[:-1])
        return self.parents.compress(has_mark)

    def mark_holders(self, parents: Int32Array) -> BoolArray:
        is_marked = np.zeros(len(self.parents), np.bool_)
        is_marked[parents] = True
        return is_marked.repeat(self._holder_counts)

    def scale_to_fit(
        self, lower: Int32Array, upper: Int32Array, parents: Int32Array, evaluate_fit: BoundCheck
    ) -> Iterator[None]:
        """Move `upper` toward `lower` until it fits each of `parents`, or equals `lower`.

        The whole of a direction is kept if it fits.
        """
        if not len(parents):
            return
        yield
        if not len(parents := parents[~evaluate_fit(upper, parents)]):
            return
        for direction in range(_DIRECTION_COUNT):
            yield
            trial = lower.copy()
            trial[direction::_DIRECTION_COUNT] = upper[direction::_DIRECTION_COUNT]
            is_fitting = self.mark_holders(parents[evaluate_fit(trial, parents)])
            lower = select_limits(is_fitting, trial, lower)
        holders, counts = np.flatnonzero(self.mark_holders(parents)), self._holder_counts[parents]
        start, fraction = lower[:, holders], np.zeros(len(holders))
        span = upper[:, holders] - start
        for step in range(1, _BISECTION_STEP_COUNT + 1):
            yield
            upper[:, holders] = start + (span * (fraction + 0.5**step)).astype(np.int32)
            fraction += 0.5**step * evaluate_fit(upper, parents).repeat(counts)
        upper[:, holders] = start + (span * fraction).astype(np.int32)
