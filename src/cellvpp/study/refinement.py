"""Allocation for a study, with the bounds fitted to the one box that it publishes.

A cluster's margins must cover every box. A study replaces them by the error of the bounds at its
own box, measured in AC for each tree, direction and phase. That correction may have either sign.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float64Array, Int32Array
from cellvpp.envelopes.hierarchy import CellModel, FeederModel, allocate_hierarchy
from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.extremes import compute_extremes
from cellvpp.envelopes.safety.grants import BAND, Demand
from cellvpp.envelopes.safety.network import Network
from cellvpp.grid.model import Grid
from cellvpp.model.build.assembly import build_models
from cellvpp.study.joining import join_feeder
from cellvpp.study.verification import RESERVE, Verifier

# Without ratings, the loss margin only steers the allocation away from large flows. All of it is
# too much, and none leaves corrections that do not converge: see journal/study-refinement.md.
# By phase count, these are the shares kept of branch losses, and of LV losses on the feeder.
_UNRATED_LOSS_SHARES: Final = {1: (0.3, 0.25), 3: (0.4, 0.0)}
_FREE_ROUND_COUNTS: Final = {1: 6, 3: 10}  # by phase count; afterwards, corrections only grow
_MAX_ROUND_COUNT: Final = 16
_INITIAL_GAIN: Final = 0.7
_MAX_CHANGE: Final = 0.03  # of squared voltage in one round
# The last check searches each node whose bound is this near a limit, by phase count.
_CHECKED_RANGE: Final = {1: 0.01, 3: 0.1}
_CORRECTED_RANGE: Final = 0.01  # trees further from a limit keep their bounds, except an only cell
_RATING_MARGIN: Final = 1.005
_INITIAL_SHRINK: Final = 0.01
_SHRINK_GROWTH: Final = 1.5


class StudyAllocation(NamedTuple):
    feeder_model: FeederModel
    cell_model: CellModel  # not safe for any other limits
    limits_w: Int32Array
    grants: Int32Array


def allocate_study(grid: Grid, planning: Planning, demand: Demand) -> StudyAllocation:
    """Return the limits for `demand`.

    Balanced margins are small except for `max-total` without ratings, so only that is refined.
    A three-phase cell that shares its feeder with another cell or with unbalanced power keeps its
    margins: `join_feeder` omits their coupling. It also omits single-phase transformers,
    regulators and reverse ratings.
    """
    if grid.lv.resistance_pu.shape[1] == 1:
        is_refined = planning.policy == "max-total" and not planning.thermal_limits
    else:
        is_balanced = grid.mv.unbalanced_power.max(initial=0) < 1
        is_refined = grid.cell_count == grid.feeder_count and is_balanced
    equipment = *grid.supplies.get_shifts_deg(), *grid.regulators, grid.substations.reverse_derating
    if is_refined and not any(array.size for array in equipment):
        models = build_models(grid, planning, climb_count=0)
        if not models[1].withholding.violations:
            allocation = _refine_allocation(grid, planning, models, demand)
            first_homes = grid.lv.connection_start[grid.mv.connection_start[:-1]]
            # A feeder's box shrinks to zero if load alone breaks a limit in AC. The fitted margins
            # below expose that violation, and withhold only the limits that worsen it.
            if np.maximum.reduceat(allocation.limits_w.max(axis=0), first_homes).all():
                return allocation
    models = build_models(grid, planning)
    return StudyAllocation(*models, *allocate_hierarchy(*models, demand))


def _refine_allocation(
    grid: Grid, planning: Planning, models: tuple[FeederModel, CellModel], demand: Demand
) -> StudyAllocation:
    feeder_model, cell_model = models
    mv, lv = _reduce_margins(feeder_model.arrays.network, cell_model.arrays.network, planning)
    feeder_model.arrays = feeder_model.arrays._replace(network=mv)
    indices = np.arange(grid.feeder_count, dtype=np.int32)
    loading = feeder_model.compute_loading(
        cell_model.default_grants, np.ones(grid.feeder_count, np.float32), indices
    )
    cell_model.arrays = cell_model.arrays._replace(
        network=lv, narrowest_bands=loading.narrowest_bands
    )
    feeders = [_Correction(grid, planning, models, each) for each in range(grid.feeder_count)]
    cells, defaults_w = np.arange(grid.cell_count, dtype=np.int32), cell_model.default_limits_w
    for round_index in range(_MAX_ROUND_COUNT):
        bands = cell_model.compute_least_grants(defaults_w, cells)[BAND:]
        cell_model.default_grants[BAND:] = np.minimum(bands, cell_model.arrays.narrowest_bands)
        limits_w, grants = allocate_hierarchy(*models, demand)
        is_final = round_index >= _FREE_ROUND_COUNTS[grid.lv.resistance_pu.shape[1]]
        unsafe = [each for each in feeders if not (is_final and each.is_box_safe(limits_w, grants))]
        if not unsafe:
            break
        for feeder in unsafe:
            feeder.correct_bounds(limits_w, grants, is_final)
    for feeder in unsafe:
        feeder.shrink_box(limits_w, grants)
    np.minimum(defaults_w, limits_w, out=defaults_w)
    return StudyAllocation(*models, limits_w, grants)


def _reduce_margins(mv: Network, lv: Network, planning: Planning) -> tuple[Network, Network]:
    if not planning.thermal_limits:
        branch_share, cell_share = _UNRATED_LOSS_SHARES[lv.buses["deviation"].shape[1]]
        loss_factor = branch_share * lv.loss_factor
        for name in ("active_ratio", "reactive_ratio", "export_angle", "transformer_pu"):
            mv.cell_losses[name] *= cell_share
        mv = mv._replace(loss_factor=loss_factor)
        lv = lv._replace(loss_factor=loss_factor)
    return mv, lv._replace(unbalance_margin=np.zeros_like(lv.unbalance_margin))


class _Correction:
    """Corrects the bounds of a feeder and its cells, through each tree's first branch."""

    def __init__(
        self, grid: Grid, planning: Planning, models: tuple[FeederModel, CellModel], feeder: int
    ) -> None:
        self._mv, self._lv = (model.arrays.network for model in models)
        self._feeder, self._cell_ratio = feeder, grid.lv.voltage_ratio
        self._source_pu = np.sqrt(abs(models[0].arrays.source_squares[:, feeder]))
        joined = join_feeder(grid, feeder)
        self._cells, self._homes = joined.cells, joined.homes
        self._verifier = Verifier(joined, planning, self._source_pu)
        start, stop = grid.lv.bus_start[[self._cells.start, self._cells.stop]]
        self._model_rating_va = self._lv.branches["rating_va"][start:stop]
        self._rating_va = self._model_rating_va * joined.voltage_ratio[start - stop :]
        self._loading: Float64Array = np.zeros(stop - start)  # at the last check
        defaults = models[1].default_limits_w, models[1].default_grants
        self._headroom = -self._verifier.compute_tree_maxima(self._bound_severity(*defaults))
        self._error = np.zeros_like(self._headroom)
        self._gain = np.full_like(self._headroom, _INITIAL_GAIN)
        self._final_gain = np.ones_like(self._headroom)

    def is_box_safe(self, limits_w: Int32Array, grants: Int32Array) -> bool:
        """Return whether no AC corner breaks a voltage limit or an LV rating."""
        if self._measure_excess(limits_w) > 0:
            return False
        bound = self._bound_severity(limits_w, grants)
        is_target = bound > -_CHECKED_RANGE[bound.shape[2]]
        is_target |= self._verifier.select_tree_maxima(bound)
        return self._measure_excess(limits_w, is_target) <= 0

    def correct_bounds(self, limits_w: Int32Array, grants: Int32Array, is_final: bool) -> None:
        """Move the bounds toward the AC values, or if `is_final`, tighten the violated ones."""
        bound = self._bound_severity(limits_w, grants)
        self._verifier.track_worst_nodes(bound)
        is_estimated = self._verifier.select_tree_maxima(bound) & (bound > -_CORRECTED_RANGE)
        severity = self._verifier.measure_box(limits_w, is_estimated=is_estimated).severity
        excess = self._verifier.compute_tree_maxima(severity)
        # Grants vary slightly between rounds. Without slack, some cell fails every final check.
        slack = RESERVE if len(self._cells) > 1 else 0.0
        max_bound = self._verifier.compute_tree_maxima(bound)
        error = excess + slack - max_bound
        self._gain *= np.where(error * self._error < 0, 0.6, 1.0)
        change, self._error = self._gain * error, error
        if is_final:
            change = np.where(excess > 0, self._final_gain * (excess + RESERVE), 0.0)
            self._final_gain *= np.where(excess > 0, 2.0, 1.0)
        # A node with no headroom above the defaults would block every home that affects it.
        change = change.clip(-_MAX_CHANGE, self._headroom / 2)
        is_corrected = np.maximum(excess, max_bound) > -_CORRECTED_RANGE
        is_corrected[:, 1:] |= len(self._cells) == 1
        # A power flow that diverges in one cell gives every node an excess, MV nodes included.
        is_corrected[:, 0] = max_bound[:, 0] > -_CORRECTED_RANGE
        change[:, 0] = np.minimum(change[:, 0], _CORRECTED_RANGE)
        change *= is_corrected
        self._headroom -= change
        self._shift_bounds(change.transpose(1, 2, 0))
        self._model_rating_va /= np.where(self._loading > 1, _RATING_MARGIN * self._loading, 1)

    def shrink_box(self, limits_w: Int32Array, grants: Int32Array) -> None:
        """Scale down whichever direction gains more per watt, until `is_box_safe` passes."""
        box_w, fraction = limits_w[:, self._homes], _INITIAL_SHRINK
        while box_w.any() and not self.is_box_safe(limits_w, grants):
            excess, rates = self._measure_excess(limits_w), []
            for row_w in box_w:
                original_w = row_w.copy()
                row_w[:] = (1 - fraction) * original_w
                gain = excess - self._measure_excess(limits_w)
                rates.append(gain / original_w.sum() if original_w.any() else -np.inf)
                row_w[:] = original_w
            box_w[:] = box_w * (1 - fraction * np.equal(rates, max(rates)))[:, None]
            fraction = min(_SHRINK_GROWTH * fraction, 1.0)

    def _shift_bounds(self, change: Float64Array) -> None:
        """Add `change`, (1 + cells, P, 2), to the bounds of the MV tree and of each cell."""
        self._mv.branches["deviation"][self._mv.bus_start[self._feeder]] += change[0]
        inherited = self._cell_ratio[self._cells, None, None] ** 2 * change[0]
        self._lv.branches["deviation"][self._lv.bus_start[self._cells]] += change[1:] - inherited

    def _measure_excess(self, limits_w: Int32Array, is_target: BoolArray | bool = False) -> float:
        """Return the largest severity or relative overload."""
        severity, current_va = self._verifier.measure_box(limits_w, is_target)
        self._loading = current_va[-len(self._rating_va) :] / self._rating_va
        return float(max(severity.max(), self._loading.max() - 1))

    def _bound_severity(self, limits_w: Int32Array, grants: Int32Array) -> Float64Array:
        mv_pu = compute_extremes(self._mv, self._feeder, grants, self._source_pu).voltage_pu
        voltages_pu = [mv_pu]
        for cell in self._cells:
            highest_pu, lowest_pu = mv_pu[:, self._mv.connection_bus[cell]]
            no_load_pu = self._cell_ratio[cell] * np.array([highest_pu.max(), lowest_pu.min()])
            voltages_pu.append(compute_extremes(self._lv, cell, limits_w, no_load_pu).voltage_pu)
        return self._verifier.compute_severity(np.hstack(voltages_pu))
