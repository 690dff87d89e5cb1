"""Values that homes push to the gateway, which needs only their sums per cell.

Each sample is summed at once, per cell and link delay. The gateway then adds up the sums that have
had time to arrive, so the history costs no memory per home.
"""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float32Array, Float64Array, Int32Array, UInt8Array

_BUCKET_S: Final = 0.1  # link delays are rounded up to multiples of this
_MAX_BUCKET_COUNT: Final = 100  # the gateway discards a sample that takes longer


class Uplink:
    """A sample has shape (`bucket_count`, `row_count`, cells), and a sum (`row_count`, cells)."""

    def __init__(self, home_start: Int32Array, row_count: int) -> None:
        self._shape = (row_count, len(home_start) - 1)
        self.bucket_count = 1
        # Newest first: the time, the first bucket that is still needed, and the sums from it.
        self._samples: list[tuple[float, int, Int32Array]] = []
        self._popped_s = -math.inf

    def set_bucket_count(self, bucket_count: int) -> None:
        """Drop the samples in flight, whose sums assume the previous delays."""
        self._samples.clear()
        self.bucket_count = bucket_count

    def send_sample(self, sums: Int32Array, now_s: float) -> None:
        """Call `pop_arrivals`, if at all, between any two samples."""
        samples, self._samples = self._samples, [(now_s, 0, sums)]
        start = 0
        for sent_s, first, old_sums in samples:
            if start < self.bucket_count:
                kept = old_sums[start - first :]
                if 2 * (self.bucket_count - start) < self.bucket_count:  # frees the other buckets
                    kept = kept.copy("K")
                self._samples.append((sent_s, start, kept))
            start = _count_arrived_buckets(samples[0][0] - sent_s)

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
        for sent_s, first, sums in self._samples:
            start = _count_arrived_buckets(self._popped_s - sent_s) - first
            stop = _count_arrived_buckets(now_s - sent_s) - first
            total += sums[start:stop].sum(axis=0, dtype=np.int32)
        self._popped_s = now_s
        return total

    def _iterate_newest(self, now_s: float) -> Iterator[tuple[float, Int32Array]]:
        start = 0
        for sent_s, first, sums in self._samples:
            stop = _count_arrived_buckets(now_s - sent_s)
            yield now_s - sent_s, sums[start - first : stop - first].sum(axis=0, dtype=np.int32)
            start = stop


def compute_buckets(delay_s: Float32Array) -> UInt8Array:
    return np.asarray(np.ceil(delay_s / _BUCKET_S).clip(max=_MAX_BUCKET_COUNT), np.uint8)


def _count_arrived_buckets(age_s: float) -> int:
    return min(int(age_s / _BUCKET_S + 1e-6) + 1, _MAX_BUCKET_COUNT) if age_s >= 0 else 0
