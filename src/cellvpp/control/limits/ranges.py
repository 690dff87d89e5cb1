"""Sets of ids or positions, whose operations cost in proportion to their number of ranges.

Invariant: the ranges are ascending and not empty, and no two overlap or touch.
"""

from collections.abc import Callable
from functools import cached_property
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from cellvpp.grid.ids import ABSENT, IdList
from cellvpp.numerics.arrays import BoolArray, Int32Array, Int64Array

_LEAST_SLICE_LENGTH: Final = 500  # below this mean length, an index array copies faster


class Ranges:
    """`edges` has the start and the end of each range in turn."""

    def __init__(self, edges: NDArray[Any]) -> None:
        self.edges: Int32Array = edges.astype(np.int32)
        self._starts, self._ends = self.edges[::2], self.edges[1::2]
        self._count = int((self._ends - self._starts).sum())

    @classmethod
    def from_spans(cls, starts: NDArray[Any], ends: NDArray[Any]) -> "Ranges":
        """Return the union of the spans from `starts` to `ends`, which may be in any order."""
        edges = np.sort(np.stack([starts, ends])[:, starts < ends]).T.ravel()
        is_kept = np.ones(len(edges), np.bool_)
        is_kept[1:-1] = (edges[1:-1:2] < edges[2::2]).repeat(2)
        return cls(edges[is_kept])

    @classmethod
    def from_ids(cls, ids: IdList) -> "Ranges":
        return cls.from_spans(ids.first_id, ids.first_id + np.diff(ids.run_start))

    def __len__(self) -> int:
        return self._count

    def __and__(self, other: "Ranges") -> "Ranges":
        return self._combine_ranges(other, np.logical_and)

    def __sub__(self, other: "Ranges") -> "Ranges":
        return self._combine_ranges(other, np.greater)

    def mark_members(self, values: NDArray[Any]) -> BoolArray:
        return np.asarray(self.edges.searchsorted(values, "right") & 1, np.bool_)

    def list_members(self) -> Int64Array:
        return _expand_spans(self._starts, self._ends)

    def select_members(self, indices: Int64Array) -> Int64Array:
        """Return `list_members()[indices]`."""
        counts = np.cumsum(self._ends - self._starts)
        ranges = counts.searchsorted(indices, "right")
        return np.asarray(self._ends[ranges] - counts[ranges] + indices)

    def split_ranges(self, cuts: Int32Array) -> tuple[Int32Array, Int32Array]:
        """Return the start and the length of each part between the ascending `cuts`."""
        first, end = cuts.searchsorted(self._starts, "right"), cuts.searchsorted(self._ends)
        inner = cuts[_expand_spans(first, end)]
        starts, ends = (np.sort(np.append(each, inner)) for each in (self._starts, self._ends))
        return starts[starts < ends], (ends - starts)[starts < ends]

    def select_ids(self, ids: IdList) -> "Ranges":
        """Return the elements of `ids` at these positions."""
        starts, lengths = self.split_ranges(ids.run_start)
        first_ids = ids.select_ids(starts)
        return Ranges.from_spans(first_ids, first_ids + lengths)

    def find_positions(self, ids: IdList) -> "Ranges":
        """Return the positions of these ids in `ids`, without those that it does not have."""
        cuts = np.sort(np.append(ids.first_id, ids.first_id + np.diff(ids.run_start)))
        first_ids, lengths = self.split_ranges(cuts)
        starts = ids.find_positions(first_ids)
        return Ranges.from_spans(starts, starts + lengths * (starts != ABSENT))

    def gather(self, values: NDArray[Any]) -> NDArray[Any]:
        """Return a copy of these positions of the last axis of `values`."""
        if self._slices:
            return np.concatenate([values[..., each] for each in self._slices], axis=-1)
        return values.take(self.list_members(), axis=-1)

    def scatter(self, values: NDArray[Any], gathered: NDArray[Any]) -> None:
        """Replace these positions of the last axis of `values` by `gathered`."""
        if not self._slices:
            values[..., self.list_members()] = gathered
        end = 0
        for each in self._slices:
            start, end = end, end + each.stop - each.start
            values[..., each] = gathered[..., start:end]

    @cached_property
    def _slices(self) -> list[slice]:
        """Empty if the ranges are too many for their length."""
        if len(self._starts) > 1 + self._count // _LEAST_SLICE_LENGTH:
            return []
        return list(map(slice, self._starts.tolist(), self._ends.tolist()))

    def _combine_ranges(self, other: "Ranges", operation: Callable[..., BoolArray]) -> "Ranges":
        edges = np.sort(np.append(self.edges, other.edges))
        is_member = operation(self.mark_members(edges), other.mark_members(edges))
        return Ranges(edges[is_member != np.append(False, is_member[:-1])])


NO_RANGES: Final = Ranges(np.zeros(0, np.int32))


def _expand_spans(starts: NDArray[Any], ends: NDArray[Any]) -> Int64Array:
    lengths = ends - starts
    offsets = (ends - np.cumsum(lengths, dtype=np.int64)).repeat(lengths)
    return np.asarray(offsets + np.arange(len(offsets)))
