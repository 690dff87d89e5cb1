"""Finds limits that fit by bisection, for each parent separately."""

from collections.abc import Callable, Iterator
from typing import Final

import numpy as np

from cellvpp.leases.selection import select_limits
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.vectorisation import get_span

# Says, for each of the given parents, whether the limits fit. It must be monotone in the limits.
BoundCheck = Callable[[Int32Array, Int32Array], BoolArray]

_BISECTION_STEP_COUNT: Final = 6
# A parent's bisection ends early once less than this fraction of each row's total is undecided.
_RESOLUTION: Final = 0.005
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
        """Move `upper` toward `lower` until it fits each of `parents`, or equals `lower`."""
        yield
        parents = parents[~evaluate_fit(upper, parents)]
        if not len(parents):
            return
        fitting_fraction = np.zeros(len(parents))
        growth = _measure_growth(lower, upper, self._holder_start, parents)
        trial = upper.copy()
        for step in range(_BISECTION_STEP_COUNT):
            if not len(indices := np.flatnonzero(growth * 0.5**step > _RESOLUTION)):
                break
            yield
            fraction = fitting_fraction[indices] + 0.5 ** (step + 1)
            _interpolate(lower, upper, self._holder_start, parents[indices], fraction, trial)
            fits = evaluate_fit(trial, parents[indices])
            fitting_fraction[indices[fits]] = fraction[fits]
        _interpolate(lower, upper, self._holder_start, parents, fitting_fraction, upper)

    def scale_directions_to_fit(
        self, lower: Int32Array, upper: Int32Array, parents: Int32Array, evaluate_fit: BoundCheck
    ) -> Iterator[None]:
        """Like `scale_to_fit`, but keep the whole of a direction if it fits."""
        for direction in range(_DIRECTION_COUNT):
            yield
            trial = lower.copy()
            trial[direction::_DIRECTION_COUNT] = upper[direction::_DIRECTION_COUNT]
            lower = self.select_fitting(trial, lower, parents, evaluate_fit)
        yield from self.scale_to_fit(lower, upper, parents, evaluate_fit)

    def select_fitting(
        self, trial: Int32Array, fallback: Int32Array, parents: Int32Array, evaluate_fit: BoundCheck
    ) -> Int32Array:
        """Return `trial` for those of `parents` that it fits, and `fallback` elsewhere."""
        return select_limits(
            self.mark_holders(parents[evaluate_fit(trial, parents)]), trial, fallback
        )


@kernel
def _measure_growth(
    lower: Int32Array, upper: Int32Array, holder_start: Int32Array, parents: Int32Array
) -> Float64Array:
    """Return each parent's largest sum(|upper - lower|) / max(sum(lower), 1) over the rows."""
    growth = np.zeros(len(parents))
    for index in range(len(parents)):
        for row in range(len(lower)):
            span = total = 0
            for holder in get_span(holder_start, parents[index]):
                span += abs(upper[row, holder] - lower[row, holder])
                total += lower[row, holder]
            growth[index] = max(growth[index], span / max(total, 1))
    return growth


@kernel
def _interpolate(
    lower: Int32Array,
    upper: Int32Array,
    holder_start: Int32Array,
    parents: Int32Array,
    fraction: Float64Array,
    result: Int32Array,
) -> None:
    """result = lower + floor(fraction * (upper - lower)), for the holders of `parents`."""
    for index in range(len(parents)):
        parent_fraction = fraction[index]
        for row in range(len(lower)):
            for holder in get_span(holder_start, parents[index]):
                span = upper[row, holder] - lower[row, holder]
                result[row, holder] = lower[row, holder] + int(parent_fraction * span)
