"""The stable ids of feeders, cells and homes.

An id names one element for the life of a cluster, and is never reused. A position is an index into
the arrays of one shard in one model version.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Final, Literal, NamedTuple, get_args, overload

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from cellvpp.numerics.arrays import Int32Array

Axis = Literal["feeders", "cells", "homes"]
AXES: Final[tuple[Axis, ...]] = get_args(Axis)
ABSENT: Final = -1  # the position of an id that a list does not have


class IdList(msgspec.Struct, dict=True, eq=False):
    """Distinct ids by position, stored as runs of consecutive ids. It is used like a `range`."""

    first_id: Int32Array  # (runs,)
    run_start: Int32Array  # (runs + 1,) the position of each run, then the length

    @classmethod
    def from_range(cls, start: int, stop: int) -> "IdList":
        return cls(np.array([start], np.int32), np.array([0, stop - start], np.int32))

    @classmethod
    def from_array(cls, ids: Int32Array) -> "IdList":
        starts = np.flatnonzero(np.diff(ids, prepend=ids[:1]) != 1)
        return cls(ids[starts].astype(np.int32), np.append(starts, len(ids)).astype(np.int32))

    @classmethod
    def concatenate(cls, parts: Sequence["IdList"]) -> "IdList":
        lengths = np.concatenate([np.diff(part.run_start) for part in parts])
        run_start = np.cumulative_sum(lengths, dtype=np.int32, include_initial=True)
        return cls(np.concatenate([part.first_id for part in parts]), run_start)

    def __len__(self) -> int:
        return int(self.run_start[-1])

    @overload
    def __getitem__(self, position: int | np.integer) -> int: ...

    @overload
    def __getitem__(self, position: slice) -> list[int]: ...

    def __getitem__(self, position: int | np.integer | slice) -> int | list[int]:
        ids: int | list[int] = self.select_ids(range(len(self))[position]).tolist()
        return ids

    def __iter__(self) -> Iterator[int]:
        return map(int, np.asarray(self))

    def __contains__(self, element_id: int) -> bool:
        is_int32 = 0 <= element_id <= np.iinfo(np.int32).max
        return bool(is_int32 and self.find_positions(element_id) != ABSENT)

    def __array__(self, dtype: None = None, copy: bool | None = None) -> Int32Array:
        offsets = (self.first_id - self.run_start[:-1]).repeat(np.diff(self.run_start))
        return np.arange(len(self), dtype=np.int32) + offsets

    def __eq__(self, other: object) -> bool:
        return isinstance(other, IdList) and np.array_equal(self, other)

    def __hash__(self) -> int:
        return hash((self.first_id[0], len(self)))

    def index(self, element_id: int) -> int:
        """Return the position of `element_id`, or raise `ValueError`."""
        if element_id not in self:
            raise ValueError(f"id {element_id} is not in the list")
        return int(self.find_positions(element_id))

    def select_ids(self, positions: ArrayLike) -> Int32Array:
        runs = self.run_start.searchsorted(positions, side="right") - 1
        return np.asarray(np.add(self.first_id[runs] - self.run_start[runs], positions), np.int32)

    def find_positions(self, ids: ArrayLike) -> Int32Array:
        """Return the position of each of `ids`, or `ABSENT`."""
        order, sorted_first_id = self._sorted_runs
        runs = order[sorted_first_id.searchsorted(ids, side="right") - 1]
        offsets = np.subtract(ids, self.first_id[runs], dtype=np.int64)
        positions = self.run_start[runs] + offsets
        is_present = (offsets >= 0) & (positions < self.run_start[runs + 1])
        return np.where(is_present, positions, ABSENT).astype(np.int32)

    @cached_property
    def _sorted_runs(self) -> tuple[Int32Array, Int32Array]:
        order = np.argsort(self.first_id).astype(np.int32)
        return order, self.first_id[order]


class GridIds(NamedTuple):
    feeders: IdList
    cells: IdList
    homes: IdList


def create_ids(counts: Sequence[int], first_ids: Sequence[int] = (0, 0, 0)) -> GridIds:
    """Return consecutive ids for `counts` feeders, cells and homes."""
    pairs = zip(first_ids, counts, strict=True)
    return GridIds(*(IdList.from_range(first_id, first_id + count) for first_id, count in pairs))
