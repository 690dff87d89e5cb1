"""Values that homes push to the gateway, which needs only their sums per cell.

Each sample is summed at once, per cell and link delay. The gateway then adds up the sums that have
had time to arrive, so the history costs no memory per home.
"""

import math
from collections import deque
from collections.abc import Iterator
from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Float64Array, Int32Array, UInt8Array
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.vectorisation import get_span

_BUCKET_S: Final = 0.1  # link delays are rounded up to multiples of this
_MAX_BUCKET_COUNT: Final = 100  # the gateway discards a sample that takes longer

# Rows of shape (homes,). Numba specialises on a tuple's length, which unrolls the loop over rows.
Sample = tuple[Int32Array, ...]


class Uplink:
    """Each sample has shape (`row_count`, homes), and each sum (`row_count`, cells)."""

    def __init__(self, home_start: Int32Array, row_count: int) -> None:
        self._home_start = home_start
        self._shape = (row_count, len(home_start) - 1)
        self._buckets = np.zeros(0, np.uint8)
        self._bucket_count = 1
        self._samples: deque[tuple[float, Int32Array]] = deque()  # newest first
        self._popped_s = -math.inf

    def set_delays(self, delay_s: Float32Array | None) -> None:
        """Drop the samples in flight, whose sums assume the previous delays."""
        self._samples.clear()
        self._bucket_count = 1
        if delay_s is not None:
            buckets = np.ceil(delay_s / _BUCKET_S).clip(max=_MAX_BUCKET_COUNT)
            self._buckets = buckets.astype(np.uint8)
            self._bucket_count = int(buckets.max()) + 1

    def send_sample(self, values: Sample, is_reachable: BoolArray, now_s: float) -> None:
        sums = _sum_by_bucket(
            values, is_reachable, self._home_start, self._buckets, self._bucket_count
        )
        samples = self._samples
        while len(samples) > 1 and samples[-2][0] + self._bucket_count * _BUCKET_S < samples[0][0]:
            samples.pop()
        samples.appendleft((now_s, sums))

    def sum_newest(self, now_s: float) -> Int32Array:
        """Sum each home's newest sample that has arrived."""
        sums = (sums for _, sums in self._iterate_newest(now_s))
        return sum(sums, np.zeros(self._shape, np.int32))

    def sum_ages_s(self, count_row: int, now_s: float) -> Float64Array:
        """Sum the ages of those samples. Each home sends 1 in `count_row`."""
        ages_s = (age_s * sums[count_row] for age_s, sums in self._iterate_newest(now_s))
        return sum(ages_s, np.zeros(self._shape[1]))

    def pop_arrivals(self, now_s: float) -> Int32Array:
        """Sum every sample that has arrived since the previous call."""
        total = np.zeros(self._shape, np.int32)
        for sent_s, sums in self._samples:
            start = _count_arrived_buckets(self._popped_s - sent_s)
            stop = _count_arrived_buckets(now_s - sent_s)
            total += sums[start:stop].sum(axis=0, dtype=np.int32)
        self._popped_s = now_s
        return total

    def _iterate_newest(self, now_s: float) -> Iterator[tuple[float, Int32Array]]:
        start = 0
        for sent_s, sums in self._samples:
            stop = _count_arrived_buckets(now_s - sent_s)
            yield now_s - sent_s, sums[start:stop].sum(axis=0, dtype=np.int32)
            start = stop


def _count_arrived_buckets(age_s: float) -> int:
    return min(int(age_s / _BUCKET_S + 1e-6) + 1, _MAX_BUCKET_COUNT) if age_s >= 0 else 0


@kernel
def _sum_by_bucket(
    values: Sample,
    is_reachable: BoolArray,
    home_start: Int32Array,
    buckets: UInt8Array,
    bucket_count: int,
) -> Int32Array:
    """Return the sums of the reachable homes' `values`, of shape (buckets, rows, cells)."""
    sums = np.empty((bucket_count, len(values), len(home_start) - 1), np.int32)
    totals = np.zeros(bucket_count * len(values), np.int32)
    for cell in range(len(home_start) - 1):
        if bucket_count == 1:
            for row in range(len(values)):
                total = 0
                for home in get_span(home_start, cell):  # this loop vectorises
                    total += values[row][home] * is_reachable[home]
                totals[row] = total
        else:
            _add_homes(values, is_reachable, buckets, get_span(home_start, cell), totals)
        for bucket in range(bucket_count):
            for row in range(len(values)):
                index = bucket * len(values) + row
                sums[bucket, row, cell], totals[index] = totals[index], 0
    return sums


@inline_kernel
def _add_homes(
    values: Sample, is_reachable: BoolArray, buckets: UInt8Array, homes: range, totals: Int32Array
) -> None:
    for home in homes:
        start, weight = buckets[home] * len(values), is_reachable[home]
        for row in range(len(values)):
            totals[np.uint32(start + row)] += values[row][home] * weight
