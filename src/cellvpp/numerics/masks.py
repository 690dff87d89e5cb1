"""Single passes over the elements that a mask or an index array selects."""

import numpy as np

from cellvpp.numerics.arrays import UNKNOWN, BoolArray, Int32Array, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32


def find_marked_range(is_marked: BoolArray) -> slice:
    """Return the shortest slice that contains every marked element."""
    indices = np.flatnonzero(is_marked)
    return slice(int(indices[0]), int(indices[-1]) + 1) if len(indices) else slice(0, 0)


@kernel
def count_marked(is_marked: BoolArray, start: Int32Array) -> Int32Array:
    """Count the marked elements from each element of `start` to the next."""
    counts = np.empty(len(start) - 1, np.int32)
    for span in range(len(counts)):
        count = narrow_int32(0)
        for index in get_span(start, span):
            count = narrow_int32(count + is_marked[index])
        counts[span] = count
    return counts


@kernel
def sum_marked(values: Int32Array, is_marked: BoolArray, start: Int32Array) -> Int64Array:
    """Sum the marked `values` from each element of `start` to the next."""
    sums = np.empty(len(start) - 1, np.int64)
    for span in range(len(sums)):
        total = 0
        for index in get_span(start, span):
            total += values[index] * is_marked[index]
        sums[span] = total
    return sums


@kernel
def expand_marks(is_marked: BoolArray, start: Int32Array) -> BoolArray:
    """Repeat each mark from its element of `start` to the next."""
    expanded = np.empty(start[-1], np.bool_)
    for span, mark in enumerate(is_marked):
        for index in get_span(start, span):
            expanded[index] = mark
    return expanded


@kernel
def find_spans(indices: Int64Array, start: Int32Array) -> Int64Array:
    """Return the span of `start` that contains each of the ascending `indices`."""
    spans, span = np.empty_like(indices), 0
    for position, index in enumerate(indices):
        while index >= start[span + 1]:
            span += 1
        spans[position] = span
    return spans


@kernel
def select_known(values: Int32Array, is_marked: BoolArray) -> Int32Array:
    """Return `values`, with 0 for those that are unmarked or `UNKNOWN`."""
    selected = np.empty_like(values)
    for index in range(len(values)):
        selected[index] = values[index] * (is_marked[index] & (values[index] != UNKNOWN))
    return selected


@inline_kernel
def get_contiguous_start(indices: Int64Array) -> int:
    """Return the first of the ascending `indices` if they have no gap, and otherwise -1."""
    return int(indices[0]) if indices[-1] - indices[0] == len(indices) - 1 else -1


@inline_kernel
def get_selected_index(indices: Int64Array, contiguous_start: int, position: int) -> np.uint64:
    """Return `indices[position]`. LLVM vectorises the loop over contiguous `indices` apart."""
    return np.uint64(contiguous_start + position if contiguous_start >= 0 else indices[position])
