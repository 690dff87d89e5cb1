"""Compares a shard's envelopes with its next model, in both tiers at once.

Envelopes fit the next model if its feeders can honour the least grants that they need there. A cell
head has every cell of those feeders, so it needs no grant of that model to know this. A feeder
with unchanged physics always fits, because the active model's ledgers already keep it safe.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.control.model_change.state import find_old_positions, remap_array, scatter_limits
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.hierarchy import CellModel
from cellvpp.grid.ids import ABSENT
from cellvpp.leases.image import NO_CEILING, LedgerImage, compute_total_charges, remap_image
from cellvpp.leases.scaling import LimitScaler
from cellvpp.leases.transition import (
    Caps,
    TransitionPlan,
    compute_fixed_charges,
    get_fence,
    measure_departures,
    plan_transition,
)
from cellvpp.model.index import ModelIndex
from cellvpp.model.physics_digest import mark_unchanged_feeders
from cellvpp.protocol.model_change import MAX_NAMED_HOME_COUNT, BlockingHome, MovedHomes

# Above any grant that a feeder can honour. Limits that no grant makes safe need this one.
_IMPOSSIBLE_GRANT: Final = NO_CEILING // 2
_UNREPORTED: Final = -1


class Neighbours(NamedTuple):
    """What a cell head has been told about the other heads' parts of a change."""

    departures: MovedHomes  # the charges of the homes that leave any shard
    requested_defaults: MovedHomes  # that their destinations will give them
    rating_factor: Float32Array  # (feeders,) of the active model


class Assessment(NamedTuple):
    """A shard's committed charges, measured against the next model."""

    caps: Caps  # in the active model's order of homes
    is_ready: bool
    departures: MovedHomes  # those whose leases have been waited out
    blocking_home_count: int
    blocking_homes: list[BlockingHome]


def compute_needed_grants(model: CellModel, limits_w: Int32Array, cells: Int32Array) -> Int32Array:
    """Return the default grants, with those of `cells` raised as far as `limits_w` need."""
    grants = model.default_grants.copy()
    grants[:, cells] = model.compute_least_grants(limits_w, cells).clip(max=_IMPOSSIBLE_GRANT)
    return np.maximum(grants, model.default_grants)


class NextModel:
    """One shard in two consecutive versions."""

    def __init__(
        self, active: ShardModel, model: ShardModel, active_index: ModelIndex, index: ModelIndex
    ) -> None:
        old, new = active.shard, model.shard
        self._active, self._model = active, model
        self._old_homes = find_old_positions(old.homes, new.homes)
        self._new_homes = find_old_positions(new.homes, old.homes)
        self._old_cells = find_old_positions(old.cells, new.cells)
        self._old_feeders = find_old_positions(old.feeders, new.feeders)
        is_known = np.asarray(new.homes) < active_index.next_ids.homes
        self._arriving = np.flatnonzero((self._old_homes == ABSENT) & is_known)
        missing = np.flatnonzero(self._new_homes == ABSENT)
        is_removed = index.ids.homes.find_positions(old.homes.select_ids(missing)) == ABSENT
        self._removed, self._leaving = missing[is_removed], missing[~is_removed]
        cell_start, home_start = model.grid.mv.connection_start, model.grid.lv.connection_start
        self._cells_by_feeder = LimitScaler(cell_start)
        self._homes_by_cell = LimitScaler(home_start)
        self._homes_by_feeder = LimitScaler(home_start[cell_start])
        self._is_unchanged = mark_unchanged_feeders(old, new)
        unchanged = self._cells_by_feeder.parents[self._is_unchanged]
        self._changed_cells = self._list_cells(self._cells_by_feeder.parents[~self._is_unchanged])
        is_exempt = self._homes_by_feeder.mark_holders(unchanged)
        self._largest_w = model.register.cap_w * (model.cells.withholding.is_allowed | is_exempt)
        self._rating_factor = np.ones(len(new.feeders), np.float32)
        self.requested_defaults = MovedHomes(
            new.homes.select_ids(self._arriving), model.cells.default_limits_w[:, self._arriving]
        )

    def assess_charges(
        self,
        image: LedgerImage,
        desired: Caps,
        is_reachable: BoolArray,
        neighbours: Neighbours,
        are_removed_homes_disconnected: bool,
    ) -> Generator[None, None, Assessment]:
        """Measure the committed `image`, and cap the round that follows it."""
        self._rating_factor = remap_array(neighbours.rating_factor, self._old_feeders, 1)
        default_w = self._model.cells.default_limits_w
        reported_w = scatter_limits(neighbours.departures, self._model.shard.homes, _UNREPORTED)
        unreported = self._arriving[reported_w[0, self._arriving] == _UNREPORTED]
        arrival_w = reported_w.clip(min=0)
        arrival_w[:, unreported] = default_w[:, unreported]
        new_image = remap_image(image, self._old_homes, arrival_w)
        is_reachable = remap_array(is_reachable, self._old_homes, False)
        yield
        fixed_w = compute_fixed_charges(new_image, is_reachable)
        new_desired = yield from self._fit_cells(desired, fixed_w)
        plan = yield from plan_transition(
            new_image, new_desired, is_reachable, self._homes_by_feeder, self._check_feeders
        )
        yield
        charges_w = compute_total_charges(image)
        is_charged = charges_w[:, self._removed].any(axis=0) & (not are_removed_homes_disconnected)
        removed = self._removed[is_charged]
        kept = self._find_blocking_homes(new_image, fixed_w, plan.fits)
        return Assessment(
            self._convert_caps(plan, image, neighbours.requested_defaults),
            bool(plan.fits.all()) and not len(removed) and not len(unreported),
            self._list_departures(image),
            len(removed) + len(kept),
            _name_homes(self._active, removed, True) + _name_homes(self._model, kept, False),
        )

    def _list_cells(self, feeders: Int32Array) -> Int32Array:
        return self._homes_by_cell.parents[self._cells_by_feeder.mark_holders(feeders)]

    def _check_feeders(self, limits_w: Int32Array, feeders: Int32Array) -> BoolArray:
        fits = self._is_unchanged[feeders]
        if len(changed := feeders[~fits]):
            grants = compute_needed_grants(self._model.cells, limits_w, self._list_cells(changed))
            fits[~fits] = self._model.feeders.evaluate_fit(grants, self._rating_factor, changed)
        return fits

    def _fit_cells(self, desired: Caps, fixed_w: Int32Array) -> Generator[None, None, Caps]:
        """Keep each cell to the grant that it needs now, so that its change spares its feeder."""
        model, scaler = self._model.cells, self._homes_by_cell
        old_cells = np.arange(len(self._active.shard.cells), dtype=np.int32)
        grants = compute_needed_grants(self._active.cells, np.maximum(*desired), old_cells)
        grants = remap_array(grants, self._old_cells, model.default_grants, axis=1)
        np.maximum(grants, model.default_grants, out=grants)

        def check_cells(limits_w: Int32Array, cells: Int32Array) -> BoolArray:
            return model.evaluate_fit(limits_w, grants, cells)

        yield
        cells = self._changed_cells[check_cells(fixed_w, self._changed_cells)]
        defaults_w, limits_w = (remap_array(array, self._old_homes, axis=1) for array in desired)
        defaults_w = np.minimum(defaults_w, model.default_limits_w)
        reserved_w = np.maximum(fixed_w, defaults_w)
        yield from scaler.scale_directions_to_fit(fixed_w, reserved_w, cells, check_cells)
        limits_w = np.maximum(reserved_w, np.minimum(limits_w, self._largest_w))
        yield from scaler.scale_directions_to_fit(reserved_w, limits_w, cells, check_cells)
        return Caps(np.minimum(defaults_w, reserved_w), limits_w)

    def _convert_caps(
        self, plan: TransitionPlan, image: LedgerImage, requested: MovedHomes
    ) -> Caps:
        """A removed home gets nothing. One that leaves gets its default, which can only fall."""
        scaler = self._homes_by_feeder
        is_capped = scaler.mark_holders(scaler.parents[plan.is_feasible])
        requested_w = scatter_limits(requested, self._active.shard.homes, NO_CEILING)
        fence_w = np.minimum(get_fence(image), requested_w)[:, self._leaving]
        caps = []
        for cap_w in plan.caps:
            caps.append(
                remap_array(np.where(is_capped, cap_w, NO_CEILING), self._new_homes, axis=1)
            )
            caps[-1][:, self._leaving] = fence_w
        return Caps(*caps)

    def _list_departures(self, image: LedgerImage) -> MovedHomes:
        is_settled, charges_w = measure_departures(image)
        leaving = self._leaving[is_settled[self._leaving]]
        return MovedHomes(self._active.shard.homes.select_ids(leaving), charges_w[:, leaving])

    def _find_blocking_homes(
        self, image: LedgerImage, fixed_w: Int32Array, fits: BoolArray
    ) -> Int64Array:
        """Return the homes of unfit feeders that are above their new default and stay there."""
        scaler, default_w = self._homes_by_feeder, self._model.cells.default_limits_w
        is_unreleased = compute_total_charges(image) > np.maximum(default_w, image.limits)
        is_above = (is_unreleased | (fixed_w > default_w)).any(axis=0)
        return np.flatnonzero(scaler.mark_holders(scaler.parents[~fits]) & is_above)


def _name_homes(model: ShardModel, homes: Int64Array, is_removed: bool) -> list[BlockingHome]:
    return [
        BlockingHome(model.shard.homes[home], model.grid.get_home_name(home), is_removed)
        for home in homes[:MAX_NAMED_HOME_COUNT].tolist()
    ]
