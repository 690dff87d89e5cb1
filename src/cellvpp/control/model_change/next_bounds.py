"""Both tiers of a shard's next model: at the planning bounds for defaults, and on N for leases.

Power readings are true on either network. A voltage reading belongs to the network that is switched
in, so the next model's N takes the active model's residuals.
"""

from collections import defaultdict
from collections.abc import Generator
from copy import copy
from functools import cached_property, reduce
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.host.scheduler import Task
from cellvpp.control.model_change.next_residuals import ResidualMapper
from cellvpp.control.model_change.state import remap_array
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.curves.correction import CurveCorrection, Responses
from cellvpp.envelopes.curves.energisation import select_lease_inverters
from cellvpp.envelopes.curves.settling import CurveSolver
from cellvpp.envelopes.safety.estimation import Readings, State, StateEstimator
from cellvpp.envelopes.safety.planned_state import restrict_state
from cellvpp.envelopes.safety.rows import CellRows, FeederRows, Gains
from cellvpp.leases.image import NO_CEILING
from cellvpp.numerics.arrays import EXPORT, BoolArray, Float32Array, Int32Array

# Above any grant that a feeder can honour. Limits that no grant makes safe need this one.
_IMPOSSIBLE_GRANT: Final = NO_CEILING // 2
# Leases are fitted this far inside the next model, so that their charges fit it despite noise.
# The margin grows in each round, because a noisy feeder would otherwise never be ready.
_FIRST_MARGIN_PU: Final = 0.0004
_MARGIN_GROWTH_PU: Final = 0.0001
_MAX_MARGIN_PU: Final = 0.005


class Observation(NamedTuple):
    """The active model's newest sample. The last axis is the home."""

    readings: Readings
    residual_pu: Float32Array
    rows: CellRows
    responses: Responses | None = None
    can_switch: BoolArray | bool = False  # it may keep a curve that can be de-energised
    has_curve: BoolArray | bool = False  # its gateway has not reported its curves as disabled


class PlannedBounds:
    """The planning bounds. `feeders` selects the feeders that a method evaluates."""

    def __init__(self, model: ShardModel) -> None:
        self.cells, self._feeders = model.cells, model.feeders
        cell_start = model.tiers.grid.mv.connection_start
        self._cell_counts = np.diff(cell_start)
        self._first_homes = model.grid.lv.connection_start[cell_start[:-1]]
        self._has_generator = model.register.installed_w[EXPORT] > 0

    def list_cells(self, feeders: Int32Array) -> Int32Array:
        is_selected = np.isin(np.arange(len(self._cell_counts)), feeders)
        return np.flatnonzero(is_selected.repeat(self._cell_counts)).astype(np.int32)

    def compute_needed_grants(self, limits_w: Int32Array, cells: Int32Array) -> Int32Array:
        """Return the default grants, with those of `cells` raised as far as `limits_w` need."""
        grants = self._feeders.default_grants.copy()
        least_grants = self.cells.compute_least_grants(limits_w, cells)
        grants[:, cells] = least_grants.clip(grants[:, cells], _IMPOSSIBLE_GRANT)
        return grants

    def evaluate_fit(
        self, _rating_factor: Float32Array, limits_w: Int32Array, feeders: Int32Array
    ) -> BoolArray:
        grants = self.compute_needed_grants(limits_w, self.list_cells(feeders))
        default_w = self.cells.signed_defaults_w
        may_generate = ((default_w < 0) & (limits_w > default_w)).any(axis=0) & self._has_generator
        is_unsafe: BoolArray = np.logical_or.reduceat(may_generate, self._first_homes)[feeders]
        return self._feeders.evaluate_fit(grants, feeders) & ~is_unsafe


class MeasuredBounds:
    """The box rows. A cell head has every cell of a feeder, so it needs no grant to check them."""

    def __init__(self, active: ShardModel, model: ShardModel, old_homes: Int32Array) -> None:
        self._active, self._model, self._old_homes = active, model, old_homes
        self._residuals, self._gains = ResidualMapper(active, model, old_homes), Gains(model.tiers)
        self._estimators = defaultdict[int, StateEstimator](lambda: StateEstimator(model.tiers))
        self._margin_pu = _FIRST_MARGIN_PU
        self._rows: CellRows
        old_w = remap_array(active.register.installed_w[EXPORT], old_homes)
        self.added_va = (model.register.installed_w[EXPORT] - old_w).clip(0).astype(np.float32)
        # The homes whose leases the next model needs de-energised.
        self.is_off: BoolArray = np.zeros(len(old_homes), np.bool_)

    @cached_property
    def _curves(self) -> CurveCorrection:
        return CurveCorrection(self._model.tiers)

    def mark_curves(self, observation: Observation) -> BoolArray:
        """Mark the homes that may have a curve. A new home starts with an unsafe one off."""
        has_curve = np.broadcast_to(observation.has_curve, self._active.grid.home_count)
        return np.asarray(remap_array(has_curve, self._old_homes, ~self._model.has_unsafe_curve))

    def update_rows(
        self, observation: Observation, has_same_supply: BoolArray, largest_w: Int32Array
    ) -> Task:
        """`has_same_supply` marks the cells whose MV network is unchanged.

        `largest_w` has the charges, and the limits that the next round may issue.
        """
        model, old_homes, tiers = self._model, self._old_homes, self._model.tiers
        self._margin_pu = min(self._margin_pu + _MARGIN_GROWTH_PU, _MAX_MARGIN_PU)
        readings = self._remap_readings(observation.readings)
        states = yield from self._estimate_states(
            readings, observation.residual_pu, has_same_supply
        )
        state = reduce(restrict_state, states)
        idle_w = self._active.register.installed_w - observation.rows.reach.capacity_w
        capacity_w = model.register.installed_w - remap_array(idle_w, old_homes, axis=1)
        capacity_w = np.maximum(capacity_w, model.register.battery_w).astype(np.float32)
        responses = self._remap_responses(observation, largest_w)
        if responses.rating_va.any():
            solver = CurveSolver.from_state(tiers, states[-1])
            responses = yield from self._screen_curves(solver, responses, readings.unknown_load_w)
            idle = solver.describe_idle_solution()
            state = yield from self._curves.correct_state(idle, state, capacity_w, responses)
        unabsorbed_w = remap_array(observation.rows.trees.base_w, old_homes, np.inf) - state.load_w
        # Homes that the next model does not ask to absorb still do, until their first lease in it.
        tiers, trees = copy(tiers), tiers.cells.trees
        is_absorbing = np.logical_or.reduceat(unabsorbed_w < np.inf, trees.connection_start[:-1])
        tiers.derate_export(tiers.is_absorbing | is_absorbing)
        unabsorbed_w[~tiers.cells.trees.expand_to_connections(tiers.is_absorbing)] = np.inf
        self._rows = CellRows(tiers, state, capacity_w, self._gains, unabsorbed_w)

    def evaluate_fit(
        self,
        rating_factor: Float32Array,
        limits_w: Int32Array,
        feeders: Int32Array,
        tolerance_pu: Float32Array | float = 0.0,
    ) -> BoolArray:
        """The model's defaults always fit, even where load alone leaves no room.

        `tolerance_pu`, by side, widens the cells' voltage rows.
        """
        rows, default_w = self._rows, self._model.cells.signed_defaults_w
        rows.derate_cables(rating_factor, default_w)
        feeder_rows = self._create_feeder_rows(rating_factor, default_w, limits_w)
        least = rows.compute_least_grant(limits_w)
        default_pu = feeder_rows.compute_allowance_pu(feeder_rows.floor.budget_w)
        excess_pu = np.maximum(default_pu - feeder_rows.floor.allowance_pu, 0)
        slack_pu = least.allowance_pu + excess_pu - feeder_rows.compute_allowance_pu(least.budget_w)
        slack_pu += tolerance_pu
        is_unfit = (slack_pu < -1e-5).any(axis=(1, 2)) | rows.find_overloaded_cells(
            default_w, limits_w
        )
        first_cells = rows.tiers.grid.mv.connection_start[:-1]
        fits = feeder_rows.evaluate_fit(least) & ~np.logical_or.reduceat(is_unfit, first_cells)
        return np.asarray(fits[feeders])

    def reduce_leases(
        self, rating_factor: Float32Array, reserved_w: Int32Array, leases_w: Int32Array
    ) -> Int32Array:
        """Return `leases_w`, moved toward `reserved_w` only where they worsen an exceeded row."""
        rows, feeder_rows = (
            self._rows,
            self._create_feeder_rows(rating_factor, reserved_w, leases_w),
        )
        rows.derate_cables(rating_factor, reserved_w)
        tolerance_pu = np.maximum(feeder_rows.floor.allowance_pu - self._margin_pu, 0)
        grant = feeder_rows.reduce_grant(rows.compute_least_grant(leases_w), tolerance_pu)
        allowance_pu = feeder_rows.compute_allowance_pu(grant.budget_w) + np.float32(
            self._margin_pu
        )
        rows.calibrate_gains(allowance_pu, leases_w)
        return rows.reduce_limits(grant._replace(allowance_pu=allowance_pu), [reserved_w], leases_w)

    def reduce_own_rows(
        self, rating_factor: Float32Array, floor_w: Int32Array, leases_w: Int32Array
    ) -> Int32Array:
        """Like `reduce_leases`, but as in an active model: no margin, and no cell aids another."""
        rows, feeder_rows = self._rows, self._create_feeder_rows(rating_factor, floor_w, leases_w)
        rows.derate_cables(rating_factor, self._model.cells.signed_defaults_w)
        grant = feeder_rows.reduce_grant(rows.compute_least_grant(leases_w))
        grant = grant._replace(allowance_pu=feeder_rows.compute_allowance_pu(grant.budget_w))
        return rows.reduce_limits(grant, [floor_w], leases_w)

    def _remap_responses(self, observation: Observation, largest_w: Int32Array) -> Responses:
        """Return the next model's curves, which include those of the inverters that it adds."""
        model, old_homes = self._model, self._old_homes
        is_absorbing = observation.rows.trees.base_w < np.inf
        sampled = observation.responses or Responses.create_empty(is_absorbing)
        responses = Responses._make(remap_array(values, old_homes, axis=-1) for values in sampled)
        can_switch = np.broadcast_to(observation.can_switch, len(is_absorbing))
        return responses._replace(
            rating_va=responses.rating_va + self.added_va * self.mark_curves(observation),
            largest_w=np.maximum(responses.largest_w, largest_w),
            can_switch=remap_array(can_switch, old_homes),
            is_default_off=responses.is_default_off | model.has_unsafe_curve,
        )

    def _screen_curves(
        self, solver: CurveSolver, responses: Responses, unread_w: Float32Array
    ) -> Generator[None, None, Responses]:
        """Select the homes to de-energise, and return `responses` without them."""
        model, rating_va = self._model, responses.rating_va
        unread_w = unread_w * model.register.installed_w.any(axis=0)
        masks = responses.can_switch, self.is_off, model.has_unsafe_curve
        self.is_off, _ = yield from select_lease_inverters(solver, unread_w, rating_va, masks)
        return responses._replace(
            rating_va=rating_va * ~self.is_off,
            credited_va=responses.credited_va * ~self.is_off,
        )

    def _remap_readings(self, readings: Readings) -> Readings:
        old_homes, tiers = self._old_homes, self._model.tiers
        readings = Readings(*(remap_array(values, old_homes, axis=-1) for values in readings))
        # Unread load may move with the change, so no voltage reading is evidence of it.
        silent_w = readings.divide_unknown_load(tiers).silent_w
        readings.error_w[EXPORT] += silent_w
        readings = readings._replace(unread_load_w=np.zeros_like(silent_w))
        if self._model.bounded_state:
            return readings
        # A new home has no load reading, nor has any home without `measured_state`.
        is_unread = (old_homes < 0) | (self._active.bounded_state is not None)
        unknown_w = tiers.bound_unread_load_w(is_unread)
        return readings._replace(unknown_load_w=readings.unknown_load_w + unknown_w)

    def _estimate_states(
        self, readings: Readings, active_residual_pu: Float32Array, has_same_supply: BoolArray
    ) -> Generator[None, None, list[State]]:
        """Return any state at the planning bounds, and one for each case of `ResidualMapper`."""
        tiers = self._model.tiers
        states = [self._model.bounded_state] if self._model.bounded_state else []
        is_same = tiers.cells.trees.expand_to_connections(has_same_supply)
        cases = self._residuals.list_cases(active_residual_pu, is_same)
        for index, residual_pu in enumerate(cases):
            state = yield from self._estimators[index].estimate_state(readings, residual_pu)
            states.append(state)
        return states

    def _create_feeder_rows(
        self, rating_factor: Float32Array, floors_w: Int32Array, limits_w: Int32Array
    ) -> FeederRows:
        rows, floor = self._rows, self._rows.compute_least_grant(floors_w)
        state, base_w = rows.state.feeders, rows.sum_unabsorbed_export(limits_w)
        return FeederRows(
            rows.tiers, state, rating_factor, floor, floor.total_w, base_w, rows.feeders
        )
