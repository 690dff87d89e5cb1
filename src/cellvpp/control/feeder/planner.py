"""The optimisation of a shard's feeders: the grants that they aim for."""

from typing import Final

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.control.scheduler import Task
from cellvpp.envelopes.models import CURVE_SIZE, FeederModel

# A new grant makes its cell optimise again and log new limits, so a feeder keeps its allocation
# until a new one gains this fraction of its total, or this much for one cell's budget or band.
MATERIAL_FEEDER_GAIN: Final = 0.005
MATERIAL_CELL_GAIN: Final = 0.02
MATERIAL_BAND_GAIN_UPU: Final = 500

_FEEDERS_PER_SLICE: Final = 8


class GrantPlanner:
    """Recomputes only the feeders whose rating, or one of whose curves, has changed."""

    def __init__(self, model: FeederModel, cell_start: Int32Array, inherited: Int32Array) -> None:
        self._model = model
        self._cell_start = cell_start
        self._curves: Float32Array | None = None
        self._planned_curves: Float32Array = np.full(
            (cell_start[-1], CURVE_SIZE), np.nan, np.float32
        )
        self._planned_factor: Float32Array = np.full(len(cell_start) - 1, np.nan, np.float32)
        self.desired = inherited

    def store_curves(self, curves: Float32Array, present: BoolArray) -> None:
        """A cell that is not present asks only for its default grant."""
        self._curves = np.where(present[:, None], curves, np.float32(0))

    def optimise(self, rating_factor: Float32Array) -> Task:
        curves, first_cells = self._curves, self._cell_start[:-1]
        if curves is None:
            return
        is_rerated = rating_factor != self._planned_factor
        has_new_curve = (curves != self._planned_curves).any(axis=1)
        is_outdated = is_rerated | np.logical_or.reduceat(has_new_curve, first_cells)
        feeders = np.flatnonzero(is_outdated).astype(np.int32)
        if not len(feeders):
            return
        candidate = self.desired.copy()
        for start in range(0, len(feeders), _FEEDERS_PER_SLICE):
            selected = feeders[start : start + _FEEDERS_PER_SLICE]
            self._model.allocate(curves, rating_factor, selected, candidate)
            yield
        is_adopted = is_rerated | self._check_material_gain(candidate)
        self.desired = np.where(
            np.repeat(is_adopted, np.diff(self._cell_start)), candidate, self.desired
        )
        self._planned_curves, self._planned_factor = curves, rating_factor

    def _check_material_gain(self, candidate: Int32Array) -> BoolArray:
        first_cells = self._cell_start[:-1]
        gain = np.maximum(candidate - self.desired, 0)
        budget_w, budget_gain_w = self.desired[:2], gain[:2]
        cell_gains = (budget_gain_w > MATERIAL_CELL_GAIN * budget_w) | (
            gain[2:] > MATERIAL_BAND_GAIN_UPU
        )
        surplus_w = np.add.reduceat(
            budget_gain_w - MATERIAL_FEEDER_GAIN * budget_w, first_cells, axis=1
        )
        gains = np.logical_or.reduceat(cell_gains, first_cells, axis=1) | (surplus_w > 0)
        return np.asarray(gains.any(axis=0))
