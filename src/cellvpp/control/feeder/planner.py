"""The optimisation of a shard's feeders: the grants that they aim for."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Int32Array
from cellvpp.control.host.scheduler import Task
from cellvpp.envelopes.models import CURVE_SIZE, FeederModel
from cellvpp.envelopes.safety.grants import BAND

# A new grant makes its cell optimise again and log new limits, so a feeder keeps its allocation in
# a direction until a new one gains more than one of these. Import has the lower thresholds because
# one EV must be enough, and because few homes have an import limit to log.
MATERIAL_FEEDER_GAIN: Final = 0.01  # of the feeder's total budget
MATERIAL_EXPORT_GAIN: Final = 0.04  # of one cell's budget
MATERIAL_IMPORT_GAIN_W: Final = 1000  # for one cell's budget
MATERIAL_BAND_GAIN_UPU: Final = (1000, 250)  # for one cell's band, per direction

# After new import grants, a feeder waits for its cells' releases for up to this many periods.
MAX_DEFERRAL_PERIODS: Final = 1.5

_FEEDERS_PER_SLICE: Final = 8


class GrantPlanner:
    """Recomputes only the feeders whose rating, conditions or curves have changed."""

    def __init__(
        self, model: FeederModel, cell_start: Int32Array, inherited: Int32Array, renewal_s: float
    ) -> None:
        self._model = model
        self._cell_start = cell_start
        self._cell_counts = np.diff(cell_start)
        self._curves: Float32Array | None = None
        self._planned_curves: Float32Array = np.full(
            (cell_start[-1], CURVE_SIZE), np.nan, np.float32
        )
        self._planned_factor: Float32Array = np.full_like(model.full_rating_factor, np.nan)
        self._max_deferral_s = MAX_DEFERRAL_PERIODS * renewal_s
        self._import_adopted_s = np.full(len(cell_start) - 1, -np.inf)
        self._is_deferred: BoolArray = np.zeros(len(cell_start) - 1, np.bool_)
        self.has_new_conditions: BoolArray = np.zeros(len(cell_start) - 1, np.bool_)
        self.desired = inherited

    def store_curves(self, curves: Float32Array, present: BoolArray) -> None:
        """A cell that is not present asks only for its default grant."""
        self._curves = np.where(present[:, None], curves, np.float32(0))

    def optimise(self, rating_factor: Float32Array, is_releasing: BoolArray, now_s: float) -> Task:
        """Update `desired`. `is_releasing` marks the cells that still hold an older grant."""
        curves, first_cells = self._curves, self._cell_start[:-1]
        if curves is None:
            self._widen_bands(rating_factor)
            return
        is_rerated = rating_factor != self._planned_factor
        if outlets := self._model.outlets:
            is_rerated = np.logical_or.reduceat(is_rerated, outlets.source_start[:-1])
        has_new_curve = (curves != self._planned_curves).any(axis=1)
        is_outdated = self._is_deferred | np.logical_or.reduceat(has_new_curve, first_cells)
        is_outdated |= self.has_new_conditions
        is_unfit = self._pop_unfit_feeders(rating_factor)
        # A grant that shrank in every round would never let its cell raise a limit (rule 6).
        self._is_deferred = is_outdated & (now_s < self._import_adopted_s + self._max_deferral_s)
        self._is_deferred &= np.logical_or.reduceat(is_releasing, first_cells)
        feeders = np.flatnonzero(is_rerated | is_unfit | (is_outdated & ~self._is_deferred)).astype(
            np.int32
        )
        if not len(feeders):
            return
        candidate = self.desired.copy()
        for start in range(0, len(feeders), _FEEDERS_PER_SLICE):
            selected = feeders[start : start + _FEEDERS_PER_SLICE]
            self._model.allocate(curves, rating_factor, selected, candidate)
            yield
        is_adopted = self._adopt_gains(
            candidate, rating_factor, np.stack([is_rerated, is_rerated | is_unfit])
        )
        self._import_adopted_s[is_adopted[IMPORT] & ~is_rerated] = now_s
        self._planned_curves, self._planned_factor = curves, rating_factor

    def _widen_bands(self, rating_factor: Float32Array) -> None:
        """Fit inherited bands to new conditions. The ledger would widen them far more."""
        feeders = np.arange(len(self._cell_counts), dtype=np.int32)
        bands = self._model.compute_loading(self.desired, rating_factor, feeders).narrowest_bands
        self.desired = np.vstack([self.desired[:BAND], np.minimum(self.desired[BAND:], bands)])

    def _pop_unfit_feeders(self, rating_factor: Float32Array) -> BoolArray:
        """Mark the feeders whose new conditions `desired` does not fit."""
        is_unfit, self.has_new_conditions = (
            self.has_new_conditions,
            np.zeros_like(self._is_deferred),
        )
        if is_unfit.any():
            self.desired = np.maximum(self.desired, self._model.default_grants)
            feeders = np.flatnonzero(is_unfit).astype(np.int32)
            is_unfit[feeders] = ~self._model.evaluate_fit(self.desired, rating_factor, feeders)
        return is_unfit

    def _adopt_gains(
        self, candidate: Int32Array, rating_factor: Float32Array, is_forced: BoolArray
    ) -> BoolArray:
        """Adopt each direction that gains materially, and the other too if the mix does not fit."""
        is_adopted = is_forced | self._has_material_gain(candidate)
        mixed = np.flatnonzero(is_adopted[EXPORT] != is_adopted[IMPORT]).astype(np.int32)
        fits = self._model.evaluate_fit(
            self._merge_grants(candidate, is_adopted), rating_factor, mixed
        )
        is_adopted[:, mixed[~fits]] = True
        self.desired = self._merge_grants(candidate, is_adopted)
        return is_adopted

    def _merge_grants(self, candidate: Int32Array, is_adopted: BoolArray) -> Int32Array:
        is_new = np.concatenate((is_adopted, is_adopted)).repeat(self._cell_counts, axis=1)
        return np.where(is_new, candidate, self.desired)

    def _has_material_gain(self, candidate: Int32Array) -> BoolArray:
        """Return an array of shape (2, feeders)."""
        first_cells = self._cell_start[:-1]
        budget_w = self.desired[:2]
        gain_w, band_gain_upu = np.maximum(candidate - self.desired, 0).reshape(2, 2, -1)
        cell_gains = band_gain_upu > np.array(MATERIAL_BAND_GAIN_UPU)[:, None]
        cell_gains[EXPORT] |= gain_w[EXPORT] > MATERIAL_EXPORT_GAIN * budget_w[EXPORT]
        cell_gains[IMPORT] |= gain_w[IMPORT] > MATERIAL_IMPORT_GAIN_W
        surplus_w = np.add.reduceat(gain_w - MATERIAL_FEEDER_GAIN * budget_w, first_cells, axis=1)
        return np.asarray(np.logical_or.reduceat(cell_gains, first_cells, axis=1) | (surplus_w > 0))
