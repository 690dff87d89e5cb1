"""Decides whether one home's reading, far from what its neighbours show, is true.

Invariant: such a reading is in exactly one state.

    contradicted   two other homes of its cell have new readings that disagree, by more than
                   unread load can explain: it is ignored
    confirmed      else a second home, or two new samples of its own, agree: it counts in full
    unconfirmed    else: it lowers only its own cell's limits, and stops its feeder's growth

A repeated sample is not new, because its meter may be frozen. `unconfirmed` applies that state.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.bus_rows import list_members
from cellvpp.envelopes.safety.residuals import OUTLIER_GAP_PU, find_outliers
from cellvpp.envelopes.safety.trees import Trees
from cellvpp.envelopes.safety.unread_gaps import UnreadGaps
from cellvpp.numerics.arrays import BoolArray, Float32Array, Int64Array

WITNESS_COUNT: Final = 2
_CONFIRMING_SAMPLE_COUNT: Final = 2


class CellHomes(NamedTuple):
    """All homes of some cells. The methods take and return an element for each of `homes`."""

    homes: Int64Array
    counts: Int64Array  # by cell

    @classmethod
    def select_marked(cls, trees: Trees, is_marked: BoolArray) -> "CellHomes":
        """Return the cells that have a marked home."""
        cells = trees.connection_start.searchsorted(np.flatnonzero(is_marked), side="right") - 1
        return cls(*list_members(trees.connection_start, np.unique(cells)))

    def sum_by_cell(self, values: BoolArray | Float32Array) -> Float32Array:
        starts = self.counts.cumsum() - self.counts
        return np.add.reduceat(values, starts, dtype=np.float32).repeat(self.counts)


class Outliers(NamedTuple):
    """Arrays have an element for each outlier."""

    homes: Int64Array
    is_possible: BoolArray  # it is not contradicted
    is_confirmed: BoolArray
    gap_pu: Float32Array  # its residual less the mean of its cell's other ones


class SampleCounter:
    """Counts the new samples since each suspect reading appeared, in the cells that have one."""

    def __init__(self, trees: Trees) -> None:
        self._trees, home_count = trees, int(trees.connection_start[-1])
        self.is_suspect: BoolArray = np.zeros(home_count, np.bool_)
        self._own_counts = np.zeros(home_count, np.uint8)
        self._has_changed = np.zeros(home_count, np.bool_)  # since its cell's newest suspect

    def add_sample(
        self, is_suspect: BoolArray, is_new: BoolArray
    ) -> tuple[CellHomes, BoolArray, BoolArray] | None:
        """Return any cells with a suspect, and two masks of their homes.

        Those mark the suspects that their own samples confirm, and the homes whose meters work. A
        meter that changes as a suspect appears may have frozen with that change, so it is known to
        work only in that sample.
        """
        was_suspect, self.is_suspect = self.is_suspect, is_suspect
        if not is_suspect.any():
            return None
        cells = CellHomes.select_marked(self._trees, is_suspect)
        homes = cells.homes
        is_suspect, is_new = is_suspect[homes], is_new[homes]
        is_first = is_suspect & ~was_suspect[homes]
        has_changed = (self._has_changed[homes] | is_new) & (cells.sum_by_cell(is_first) == 0)
        counts = np.minimum(self._own_counts[homes] + is_new, _CONFIRMING_SAMPLE_COUNT) * ~is_first
        self._has_changed[homes], self._own_counts[homes] = has_changed, counts
        is_confirmed = is_suspect & (counts == _CONFIRMING_SAMPLE_COUNT)
        return cells, is_confirmed, (has_changed | is_new) & ~is_suspect

    def judge_outliers(
        self, residual_pu: Float32Array, is_outlier: BoolArray, is_new: BoolArray, gaps: UnreadGaps
    ) -> Outliers | None:
        """Add a sample of voltages, and return its outliers, if it has any."""
        if not (suspects := self.add_sample(is_outlier, is_new)):
            return None
        cells, is_confirmed, is_working = suspects
        homes, is_witness = np.flatnonzero(is_outlier), np.zeros_like(is_outlier)
        is_witness[cells.homes] = is_working
        witness_counts = gaps.count_witnesses(homes, residual_pu, is_witness)
        residual_pu, is_outlier = residual_pu[cells.homes], is_outlier[cells.homes]
        is_other = ~np.isnan(residual_pu) & ~is_outlier
        counts = cells.sum_by_cell(is_other)
        is_possible = witness_counts < np.minimum(counts[is_outlier], WITNESS_COUNT)
        mean_pu = cells.sum_by_cell(np.where(is_other, residual_pu, 0)) / np.maximum(counts, 1)
        return Outliers(
            homes,
            is_possible,
            is_possible & is_confirmed[is_outlier],
            np.subtract(residual_pu, mean_pu, dtype=np.float32)[is_outlier],
        )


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

    def limit_outliers(
        self, residual_pu: Float32Array, is_new: BoolArray, gaps: UnreadGaps
    ) -> None:
        """Replace each outlier of `residual_pu` with NaN, unless it is confirmed."""
        trees, previous_pu, self.gap_pu = self._trees, self.gap_pu, self._no_gap_pu
        is_outlier, was_outlier = find_outliers(trees, residual_pu), self.is_outlier
        if not (outliers := self._samples.judge_outliers(residual_pu, is_outlier, is_new, gaps)):
            return
        homes, is_possible, is_confirmed, gap_pu = outliers
        counted_pu = 2 * abs(previous_pu[homes]) * was_outlier[homes]
        counted_pu = np.maximum(counted_pu, np.float32(OUTLIER_GAP_PU))
        self.gap_pu = np.zeros_like(previous_pu)
        self.gap_pu[homes] = (gap_pu * (is_possible & ~is_confirmed)).clip(-counted_pu, counted_pu)
        residual_pu[homes[~is_confirmed]] = np.nan
