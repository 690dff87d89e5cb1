"""Decides when a change of the measured state is worth optimising a cell again."""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array
from cellvpp.control.host.scheduler import Task
from cellvpp.envelopes.measured.cells import MeasuredCells
from cellvpp.envelopes.safety.grants import BAND

MATERIAL_CREDIT_GAIN: Final = 0.02  # of the export that earns a cell's credit
# Credit moves with every reading, so a plan leaves this much of each band unused.
_CREDIT_SLACK_UPU: Final = 200
_CELLS_PER_SLICE: Final = 64


class ConditionTracker:
    def __init__(self, measured: MeasuredCells) -> None:
        self._measured = measured
        self._traced_revision = measured.load_revision.copy()
        self._traced_bands = measured.model.default_grants[BAND:].copy()
        self._planned_credit_w = measured.credited_w.copy()

    def find_outdated_curves(self) -> BoolArray:
        measured = self._measured
        is_outdated: BoolArray = measured.load_revision != self._traced_revision
        is_outdated |= (measured.model.default_grants[BAND:] != self._traced_bands).any(axis=0)
        credit_w = measured.credited_w * measured.has_credit
        return is_outdated | (credit_w > (1 + MATERIAL_CREDIT_GAIN) * self._planned_credit_w)

    def mark_outdated_limits(
        self, desired_w: Int32Array, grants: Int32Array, is_outdated: BoolArray
    ) -> Task:
        """Also mark the cells whose plan does not fit their newest credit."""
        if self._measured.allows_credit:
            cells = np.flatnonzero(~is_outdated).astype(np.int32)
            for start in range(0, len(cells), _CELLS_PER_SLICE):
                selected = cells[start : start + _CELLS_PER_SLICE]
                is_outdated[selected] = ~self._measured.model.evaluate_fit(
                    desired_w, grants, selected
                )
                yield

    def subtract_slack(self, grants: Int32Array) -> Int32Array:
        usable = grants.copy()
        usable[BAND:] -= _CREDIT_SLACK_UPU * self._measured.has_credit
        return usable

    def record_plans(self, cells: Int32Array, traced_cells: Int32Array) -> None:
        measured = self._measured
        self._planned_credit_w[cells] = measured.credited_w[cells] * measured.has_credit[cells]
        self._traced_revision[traced_cells] = measured.load_revision[traced_cells]
        self._traced_bands[:, traced_cells] = measured.model.default_grants[BAND:, traced_cells]
