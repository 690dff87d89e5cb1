"""Compares `Ranges` with Python's sets."""

import numpy as np
import pytest

from cellvpp.control.limits.ranges import NO_RANGES, Ranges
from cellvpp.grid.ids import IdList


def draw_ranges(rng, size):
    starts, ends = rng.integers(0, size + 1, (2, rng.integers(0, 8)))
    ends = np.minimum(ends, starts + rng.integers(0, size // 2))
    members = {each for span in zip(starts, ends, strict=True) for each in range(*span)}
    return Ranges.from_spans(starts, ends), members


def assert_members(ranges, members):
    assert ranges.list_members().tolist() == sorted(members)
    assert len(ranges) == len(members)
    assert (np.diff(ranges.edges) > 0).all()


@pytest.mark.parametrize("size", [12, 6000])
def test_operations_equal_those_of_sets(size):
    rng = np.random.default_rng(size)
    for _ in range(100):
        (first, first_set), (second, second_set) = draw_ranges(rng, size), draw_ranges(rng, size)
        members, values = np.array(sorted(first_set), np.int64), rng.integers(1, 99, (2, size))
        scattered = np.zeros_like(values)

        first.scatter(scattered, first.gather(values))

        assert_members(first, first_set)
        assert_members(first & second, first_set & second_set)
        assert_members(first - second, first_set - second_set)
        assert_members(first - NO_RANGES, first_set)
        assert np.array_equal(first.select_members(np.arange(len(first))), members)
        assert np.array_equal(first.gather(values), values[:, members])
        assert np.array_equal(scattered, values * first.mark_members(np.arange(size)))


def test_ids_and_positions_follow_a_list_with_gaps_and_unordered_runs():
    rng = np.random.default_rng(1)
    for _ in range(200):
        runs = np.split(np.arange(60, dtype=np.int32), np.sort(rng.integers(1, 60, 7)))
        ids = np.concatenate([[70], *(runs[each] for each in rng.permutation(8)[:6])])
        id_list = IdList.from_array(ids)
        (positions, position_set), (named, named_set) = (
            draw_ranges(rng, size) for size in (max(len(ids), 2), 75)
        )
        positions &= Ranges(np.array([0, len(ids)]))

        assert_members(Ranges.from_ids(id_list), set(ids))
        assert_members(
            positions.select_ids(id_list), {ids[each] for each in position_set if each < len(ids)}
        )
        assert_members(
            named.find_positions(id_list), set(np.flatnonzero(np.isin(ids, list(named_set))))
        )
