import numpy as np
import pytest

from cellvpp.numerics import masks
from cellvpp.numerics.arrays import UNKNOWN

START = np.int32([0, 0, 3, 3, 70, 200, 200])  # with an empty first, inner and last span
SPANS = np.arange(len(START) - 1).repeat(np.diff(START))


@pytest.fixture
def is_marked():
    return np.random.default_rng(1).random(START[-1]) < 0.6


def test_counts_and_sums_cover_the_marked_elements_of_each_span_without_overflow(is_marked):
    values = np.random.default_rng(2).integers(2**30, 2**31, START[-1], np.int32)
    counts, sums = (np.bincount(SPANS, each, 6) for each in (is_marked, values * is_marked))

    assert masks.count_marked(is_marked, START).tolist() == counts.tolist()
    assert masks.sum_marked(values, is_marked, START).tolist() == sums.tolist()


def test_indices_and_marks_skip_empty_spans(is_marked):
    indices, span_marks = np.flatnonzero(is_marked), np.array([1, 0, 1, 1, 0, 1], np.bool_)

    assert masks.find_spans(indices, START).tolist() == SPANS[indices].tolist()
    assert masks.expand_marks(span_marks, START).tolist() == span_marks[SPANS].tolist()


def test_unknown_and_unmarked_values_become_zero():
    values, is_marked = np.int32([UNKNOWN, -5, 7]), np.array([True, True, False])

    assert masks.select_known(values, is_marked).tolist() == [0, -5, 0]


@pytest.mark.parametrize(
    ("marks", "expected"), [([0, 1, 0, 1, 0], slice(1, 4)), ([1], slice(0, 1)), ([0], slice(0, 0))]
)
def test_marked_range_spans_the_first_and_the_last_mark(marks, expected):
    assert masks.find_marked_range(np.array(marks, np.bool_)) == expected
