"""Decides whether one home's reading, far from what its neighbours show, is true.

Invariant: such a reading is in exactly one state.

    contradicted   two other homes of its cell have new readings that disagree: it is ignored
    confirmed      else a second home, or two new samples of its own, agree: it counts in full
    unconfirmed    else: it lowers only its own cell's limits, and stops its feeder's growth

A repeated sample is not new, because its meter may be frozen. `unconfirmed` applies that state.
"""

from typing import Final

import numpy as np

from cellvpp.envelopes.safety.residuals import OUTLIER_GAP_PU, find_outliers
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.numerics.arrays import BoolArray, Float32Array

WITNESS_COUNT: Final = 2
_CONFIRMING_SAMPLE_COUNT: Final = 2


class SampleCounter:
    """Counts the new samples since each suspect reading appeared. Arrays have shape (homes,)."""

    def __init__(self, trees: Trees) -> None:
        self._trees, home_count = trees, int(trees.connection_start[-1])
        self.is_suspect: BoolArray = np.zeros(home_count, np.bool_)
        self._own_counts = np.zeros(home_count, np.uint8)
        self._has_changed = np.zeros(home_count, np.bool_)  # since its cell's newest suspect

    def add_sample(self, is_suspect: BoolArray, is_new: BoolArray) -> tuple[BoolArray, BoolArray]:
        """Return the suspects that their own samples confirm, and the homes whose meters work.

        A meter that changes as a suspect appears may have frozen with that change, so it is known
        to work only in that sample.
        """
        trees, is_first, self.is_suspect = self._trees, is_suspect & ~self.is_suspect, is_suspect
        if not is_suspect.any():
            return is_suspect, is_new
        has_first = np.logical_or.reduceat(is_first, trees.connection_start[:-1])
        self._has_changed = (self._has_changed | is_new) & ~trees.expand_to_connections(has_first)
        self._own_counts = (self._own_counts + is_new).clip(
            max=_CONFIRMING_SAMPLE_COUNT
        ) * ~is_first
        is_confirmed = is_suspect & (self._own_counts == _CONFIRMING_SAMPLE_COUNT)
        return is_confirmed, (self._has_changed | is_new) & ~is_suspect

    def judge_outliers(
        self, residual_pu: Float32Array, is_outlier: BoolArray, is_new: BoolArray
    ) -> tuple[BoolArray, BoolArray]:
        """Add a sample of voltages. Return its uncontradicted outliers, and the confirmed ones."""
        trees, (is_confirmed, is_working) = self._trees, self.add_sample(is_outlier, is_new)
        if not is_outlier.any():
            return is_outlier, is_outlier
        is_other = ~np.isnan(residual_pu) & ~is_outlier
        needed_counts = count_by_cell(trees, is_other).clip(max=WITNESS_COUNT)
        is_possible = is_outlier & (count_by_cell(trees, is_working & is_other) < needed_counts)
        return is_possible, is_possible & is_confirmed


class OutlierFilter:
    """For voltages. One that a second home confirms is no outlier.

    An unconfirmed one first counts as far as a reading that is no outlier can, and then twice as
    far in each sample. That relief moves the meters that work, which then contradict a false one.
    """

    def __init__(self, trees: Trees) -> None:
        self._trees, self._samples = trees, SampleCounter(trees)
        self._no_gap_pu = np.zeros(int(trees.connection_start[-1]), np.float32)
        self.gap_pu: Float32Array = self._no_gap_pu  # of each unconfirmed one from its cell's mean

    @property
    def is_outlier(self) -> BoolArray:
        return self._samples.is_suspect

    def limit_outliers(self, residual_pu: Float32Array, is_new: BoolArray) -> None:
        """Replace each outlier of `residual_pu` with NaN, unless it is confirmed."""
        trees, previous_pu, self.gap_pu = self._trees, self.gap_pu, self._no_gap_pu
        is_outlier, was_outlier = find_outliers(trees, residual_pu), self.is_outlier
        is_possible, is_confirmed = self._samples.judge_outliers(residual_pu, is_outlier, is_new)
        if not is_outlier.any():
            return
        gap_pu = compute_gaps_pu(trees, residual_pu, is_outlier) * (is_possible & ~is_confirmed)
        counted_pu = np.maximum(2 * abs(previous_pu) * was_outlier, np.float32(OUTLIER_GAP_PU))
        self.gap_pu = gap_pu.clip(-counted_pu, counted_pu)
        residual_pu[is_outlier & ~is_confirmed] = np.nan


def count_by_cell(trees: Trees, is_marked: BoolArray) -> Float32Array:
    """Return, for each home, the number of marked homes in its cell."""
    counts = np.add.reduceat(is_marked, trees.connection_start[:-1], dtype=np.float32)
    return np.asarray(trees.expand_to_connections(counts))


def compute_gaps_pu(trees: Trees, residual_pu: Float32Array, is_outlier: BoolArray) -> Float32Array:
    """Return each outlier's residual less the mean of its cell's other ones, and else 0."""
    is_other = ~np.isnan(residual_pu) & ~is_outlier
    sums_pu = np.add.reduceat(np.where(is_other, residual_pu, 0), trees.connection_start[:-1])
    mean_pu = trees.expand_to_connections(sums_pu) / count_by_cell(trees, is_other).clip(1)
    return np.where(is_outlier, residual_pu - mean_pu, np.float32(0))
