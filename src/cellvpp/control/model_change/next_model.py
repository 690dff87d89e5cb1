"""Compares a shard's envelopes with its next model, in both tiers at once.

Envelopes fit the next model if its feeders can honour the least grants that they need there. A cell
head has every cell of those feeders, so it needs no grant of that model to know this. A feeder
with unchanged physics always fits, because the active model's ledgers already keep it safe, unless
it gains an inverter that may have a volt-var curve.

Each horizon is checked under its own bounds. New readings can make charges that once fitted exceed
them. Rule 6 then keeps the feeder safe, as in the active model, so it stays ready.

On any feeder, a home's own charges must also fit its ceiling: a lowered contractual cap, the
negative default of a home that gets its first generator, or the end of an unsafe volt-var curve.
On a changed feeder, its default must also be safe with the curves that stay energised.
"""

from collections.abc import Generator
from functools import partial
from typing import Final, NamedTuple

import numpy as np

from cellvpp.control.model_change.next_bounds import MeasuredBounds, Observation, PlannedBounds
from cellvpp.control.model_change.next_curves import OldDefaultScreen
from cellvpp.control.model_change.state import find_old_positions, remap_array, scatter_limits
from cellvpp.control.shard_model import ShardModel
from cellvpp.grid.ids import ABSENT
from cellvpp.grid.selection import select_feeders
from cellvpp.leases.horizons import Horizon
from cellvpp.leases.image import (
    NO_CEILING,
    Arrivals,
    LedgerImage,
    compute_total_charges,
    remap_image,
)
from cellvpp.leases.scaling import LimitScaler
from cellvpp.leases.transition import (
    Caps,
    compute_fixed_charges,
    get_fence,
    measure_departures,
    plan_transition,
    select_horizon,
)
from cellvpp.model.index import ModelIndex
from cellvpp.model.physics_digest import mark_unchanged_feeders
from cellvpp.numerics.arrays import (
    DE_ENERGISED_W,
    EXPORT,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.protocol.entries import PrepareModel
from cellvpp.protocol.model_change import MAX_NAMED_HOME_COUNT, BlockingHome, MovedHomes

_UNREPORTED: Final = -NO_CEILING


class Neighbours(NamedTuple):
    """What a cell head has been told about the other heads' parts of a change."""

    departures: MovedHomes  # the charges of the homes that leave any shard
    requested_defaults: MovedHomes  # that their destinations will give them
    rating_factor: Float32Array  # (feeders,) of the active model


class Assessment(NamedTuple):
    """A shard's committed charges, measured against the next model."""

    caps: Caps  # in the active model's order of homes
    is_ready: bool
    departures: MovedHomes  # those whose polled leases have been waited out
    blocking_home_count: int
    blocking_homes: list[BlockingHome]


class NextModel:
    """One shard in two consecutive versions."""

    def __init__(
        self, active: ShardModel, model: ShardModel, active_index: ModelIndex, index: ModelIndex
    ) -> None:
        old, new = active.shard, model.shard
        self._active, self._model, self.index = active, model, index
        self._old_homes = find_old_positions(old.homes, new.homes)
        self._new_homes = find_old_positions(new.homes, old.homes)
        self._old_cells = find_old_positions(old.cells, new.cells)
        self._old_feeders = find_old_positions(old.feeders, new.feeders)
        is_known = np.asarray(new.homes) < active_index.next_ids.homes
        self._arriving = np.flatnonzero((self._old_homes == ABSENT) & is_known)
        missing = np.flatnonzero(self._new_homes == ABSENT)
        is_removed = index.ids.homes.find_positions(old.homes.select_ids(missing)) == ABSENT
        self._removed, self._leaving = missing[is_removed], missing[~is_removed]
        # Feeders that share a source count as one, as in `model.feeders`.
        cell_start = model.tiers.grid.mv.connection_start
        first_feeders = model.grid.mv.connection_start.searchsorted(cell_start[:-1])
        home_start = model.grid.lv.connection_start
        self._cells_by_feeder = LimitScaler(cell_start)
        self._homes_by_cell = LimitScaler(home_start)
        self._homes_by_feeder = LimitScaler(home_start[cell_start])
        is_unchanged = mark_unchanged_feeders(old, new)
        self._is_unchanged = is_unchanged[first_feeders]
        has_generator = remap_array(model.register.installed_w[EXPORT] > 0, self._new_homes, False)
        has_generator[self._leaving] = True  # their next register is not loaded, so they may
        # In the active model's order.
        self.gains_generator = has_generator & (active.register.installed_w[EXPORT] == 0)
        self._largest_w = model.register.cap_w
        self._ceiling_w = self._compute_ceilings_w()
        self._was_reachable = np.zeros(len(new.homes), np.bool_)  # at the previous assessment
        self._rating_factor = np.ones(len(new.feeders), np.float32)
        timing, self._round_count = active_index.timing, 0
        self._polled_lease_round_count = timing.lease_expiry_s / timing.renewal_s
        self._planned = PlannedBounds(model)
        self._measured = MeasuredBounds(active, model, self._old_homes)
        self.old_defaults = OldDefaultScreen(model, self._homes_by_feeder)
        has_same_supply = [
            is_same or self._has_same_mv_network(feeder)
            for feeder, is_same in enumerate(is_unchanged)
        ]
        self._has_same_supply = np.logical_and.reduceat(has_same_supply, first_feeders).repeat(
            np.diff(cell_start)
        )
        self._arrival_w = np.zeros((2, 2, len(self._arriving)), np.int32)
        self._has_fitted = self._is_unchanged.copy()  # since `_arrival_w` last rose
        default_w = model.cells.signed_defaults_w[:, self._arriving]
        # In place of its charges, each home has its default for the case that it keeps a curve.
        with_curve_w = default_w.copy()
        self._is_unsafe = model.has_unsafe_curve & (model.register.installed_w[EXPORT] > 0)
        with_curve_w[EXPORT, self._is_unsafe[self._arriving]] = DE_ENERGISED_W
        self.requested_defaults = MovedHomes(
            new.homes.select_ids(self._arriving), default_w, with_curve_w
        )

    @property
    def _changed(self) -> Int32Array:
        return self._cells_by_feeder.parents[~self._is_unchanged]

    def assess_charges(
        self,
        image: LedgerImage,
        desired: Caps,
        is_reachable: BoolArray,
        neighbours: Neighbours,
        observation: Observation,
        pending: PrepareModel,
    ) -> Generator[None, None, Assessment]:
        """Measure the committed `image`, and cap the round that follows it."""
        self._round_count += 1
        self._rating_factor = remap_array(neighbours.rating_factor, self._old_feeders, 1)
        default_w = self._model.cells.signed_defaults_w
        reported_w = np.stack(
            scatter_limits(neighbours.departures, self._model.shard.homes, _UNREPORTED)
        )
        unreported = self._arriving[reported_w[0, 0, self._arriving] == _UNREPORTED]
        arrival_w = np.maximum(reported_w, np.minimum(default_w, 0))
        arrival_w[..., unreported] = default_w[:, unreported]
        new_image = remap_image(image, self._old_homes, Arrivals(*arrival_w))
        is_energised = self._mark_energised_homes(image, is_reachable)
        is_reachable = remap_array(is_reachable, self._old_homes, False)
        has_curve = self._measured.mark_curves(observation)
        feeders = self._homes_by_feeder.find_parents(has_curve & (self._measured.added_va > 0))
        self._has_fitted[feeders] &= ~self._is_unchanged[feeders]
        self._is_unchanged[feeders] = False
        can_switch = np.broadcast_to(observation.can_switch, len(self._new_homes))
        self._has_fitted &= (arrival_w[..., self._arriving] <= self._arrival_w).all()
        self._has_fitted |= pending.arrivals is not None  # an earlier head may have logged that
        self._arrival_w = arrival_w[..., self._arriving]
        yield
        horizons = self._list_horizons(image)
        if len(self._changed):
            desired_w = remap_array(desired.limits, self._old_homes, default_w, axis=1)
            largest_w = np.maximum(compute_total_charges(new_image), desired_w)
            yield from self._measured.update_rows(observation, self._has_same_supply, largest_w)
        caps, fits = yield from self._plan_horizons(horizons, new_image, desired, is_reachable)
        ceilings = self._add_de_energised_homes(can_switch)
        caps = Caps(*map(np.minimum, caps, ceilings))
        self._has_fitted |= fits & self._mark_observed(new_image, is_reachable, observation)
        self._was_reachable = is_reachable
        yield
        charges_w = compute_total_charges(image)
        is_charged = (charges_w[:, self._removed] > 0).any(axis=0) & (
            not pending.are_removed_homes_disconnected
        )
        removed = self._removed[is_charged]
        fixed_w = compute_fixed_charges(new_image, is_reachable, default_w)
        default_charges_w = compute_total_charges(select_horizon(new_image, Horizon.DEFAULT))
        is_above = compute_total_charges(new_image) > ceilings.limits
        has_curve &= self._homes_by_feeder.mark_holders(self._changed)
        above_ceiling = np.flatnonzero(
            (is_above | (default_charges_w > ceilings.defaults)).any(axis=0)
            | self.old_defaults.find_blocking_homes(default_charges_w, fixed_w, has_curve)
        )
        kept = np.union1d(
            self._find_blocking_homes(new_image, fixed_w, self._has_fitted | fits), above_ceiling
        )
        requested = scatter_limits(
            neighbours.requested_defaults, self._active.shard.homes, NO_CEILING
        )
        requested_w = np.where(can_switch, requested.charges, requested.defaults)
        energised = np.flatnonzero((requested_w[EXPORT] == DE_ENERGISED_W) & is_energised)
        is_waiting = len(unreported) + len(above_ceiling) + len(energised) > 0
        return Assessment(
            self._convert_caps(caps, image, requested_w),
            bool(self._has_fitted.all()) and not is_waiting and not len(removed),
            self._list_departures(image),
            len(removed) + len(energised) + len(kept),
            _name_homes(self._active, removed, True)
            + _name_homes(self._active, energised, False)
            + _name_homes(self._model, kept, False),
        )

    def _compute_ceilings_w(self) -> Int32Array:
        """Return the limits that the next model's register sets, and the active one did not."""
        old, new = self._active.register, self._model.register
        old_cap_w = remap_array(old.cap_w, self._old_homes, NO_CEILING, axis=1)
        ceiling_w = np.where(new.cap_w < old_cap_w, new.cap_w, np.int32(NO_CEILING))
        had_generator = remap_array(old.installed_w[EXPORT] > 0, self._old_homes, True)
        default_w = self._model.cells.signed_defaults_w[EXPORT]
        is_stopped = (default_w < 0) & (new.installed_w[EXPORT] > 0) & ~had_generator
        np.copyto(ceiling_w[EXPORT], default_w, where=is_stopped)
        return ceiling_w

    def _add_de_energised_homes(self, can_switch: BoolArray) -> Caps:
        """Return the ceilings, with those of the curves that only the next model makes unsafe."""
        ceilings = Caps(self._ceiling_w.copy(), self._ceiling_w.copy())
        is_off = self._measured.is_off & self._homes_by_feeder.mark_holders(self._changed)
        was_safe = remap_array(can_switch & ~self._active.has_unsafe_curve, self._old_homes)
        ceilings.defaults[EXPORT, is_off | (was_safe & self._is_unsafe)] = DE_ENERGISED_W
        ceilings.limits[EXPORT, is_off] = DE_ENERGISED_W
        return ceilings

    def _mark_energised_homes(self, image: LedgerImage, is_reachable: BoolArray) -> BoolArray:
        """Mark the active model's homes whose lease or default may be energised.

        A register can have de-energised the default of a home that has never acknowledged one.
        """
        default_w = compute_total_charges(select_horizon(image, Horizon.DEFAULT))[EXPORT]
        off_w = np.where(self._active.has_unsafe_curve & ~is_reachable, default_w, DE_ENERGISED_W)
        return np.asarray(compute_total_charges(image)[EXPORT] > off_w)

    def _mark_observed(
        self, image: LedgerImage, is_reachable: BoolArray, observation: Observation
    ) -> BoolArray:
        """Mark the feeders that the sample has readings of, or whose homes hold only defaults.

        A sample has every home that was reachable in the round before, with or without a voltage.
        """
        has_voltage = remap_array(~np.isnan(observation.readings.voltage_pu), self._old_homes)
        default_w = compute_total_charges(select_horizon(image, Horizon.DEFAULT))
        scaler, is_observed = self._homes_by_feeder, np.ones_like(self._is_unchanged)
        is_leased = np.logical_or.reduce(compute_total_charges(image) > default_w)
        is_observed[scaler.find_parents(is_leased)] = False
        is_observed[scaler.find_parents(has_voltage | (is_reachable & self._was_reachable))] = True
        return is_observed

    def _has_same_mv_network(self, feeder: int) -> bool:
        """If so, a terminal voltage implies the same source voltage in both models."""
        if (old_feeder := self._old_feeders[feeder]) == ABSENT:
            return False
        old = select_feeders(self._active.grid, [old_feeder])
        new = select_feeders(self._model.grid, [feeder])
        arrays = (
            (np.asarray(grid.ids.cells), grid.source_voltage_pu, *grid.mv) for grid in (old, new)
        )
        return all(map(np.array_equal, *arrays))

    def _list_horizons(self, image: LedgerImage) -> list[Horizon]:
        has_slow_leases = image.slow_charges is not None or self._active.register.is_polled.any()
        return [horizon for horizon in Horizon if has_slow_leases or horizon != Horizon.SLOW]

    def _plan_horizons(
        self, horizons: list[Horizon], image: LedgerImage, desired: Caps, is_reachable: BoolArray
    ) -> Generator[None, None, tuple[Caps, BoolArray]]:
        """Return caps in the next model's order, and mark the feeders whose charges fit.

        A feeder that cannot become ready gets no caps.
        """
        scaler = self._homes_by_feeder
        is_polled = remap_array(self._active.register.is_polled, self._old_homes, False)
        is_leased = np.stack([np.zeros_like(is_polled), is_polled, np.ones_like(is_polled)])
        fixed_w = compute_fixed_charges(image, is_reachable, self._model.cells.signed_defaults_w)
        defaults_w = yield from self._fit_defaults(desired, fixed_w)
        limits_w = np.minimum(remap_array(desired.limits, self._old_homes, axis=1), self._largest_w)
        caps = Caps(*np.full((2, *limits_w.shape), NO_CEILING, np.int32))
        fits, is_feasible = np.ones((2, len(scaler.parents)), np.bool_)
        for horizon in horizons:
            bounds = self._planned if horizon == Horizon.DEFAULT else self._measured
            reserved_w = np.maximum(fixed_w, defaults_w)
            is_free = is_leased[horizon] & is_reachable
            leases_w = np.where(is_free, np.maximum(reserved_w, limits_w), reserved_w)
            held = select_horizon(image, horizon)
            if horizon != Horizon.DEFAULT and len(self._changed):
                leases_w = yield from self._reduce_leases(held, reserved_w, leases_w)
            plan = yield from plan_transition(
                held,
                Caps(defaults_w, leases_w),
                is_reachable,
                scaler,
                partial(self._evaluate_fit, bounds),
            )
            if held.slow_charges is not None and not plan.fits.all():
                floor_w = np.maximum(reserved_w, held.slow_charges)
                yield from self._fit_beside_slow_charges(floor_w, plan.caps, plan.fits)
            fits &= plan.fits
            is_feasible &= plan.is_feasible
            is_capped = scaler.mark_holders(scaler.parents[is_feasible | self._has_fitted])
            is_full = scaler.mark_holders(scaler.parents[~is_feasible])
            np.copyto(caps.defaults, plan.caps.defaults, where=is_capped)
            cap_w = np.where(is_full, plan.caps.defaults, plan.caps.limits)
            np.copyto(caps.limits, cap_w, where=is_capped & is_leased[horizon])
            defaults_w, limits_w = map(np.minimum, (defaults_w, limits_w), caps)
        return caps, fits

    def _reduce_leases(
        self, image: LedgerImage, reserved_w: Int32Array, leases_w: Int32Array
    ) -> Generator[None, None, Int32Array]:
        """Lower the changed feeders' leases row by row, so that no whole feeder needs scaling.

        A plan can exceed what rule 6 lets it issue. So growth above the charges gets only the room
        that they leave, and lowers no other lease.
        """
        reduce_leases = partial(self._measured.reduce_leases, self._rating_factor)
        charges_w = np.maximum(compute_total_charges(image), reserved_w)
        reduced_w = reduce_leases(reserved_w, np.minimum(leases_w, charges_w))
        yield
        grown_w = reduce_leases(charges_w, np.maximum(leases_w, charges_w))
        reduced_w = np.where(grown_w > charges_w, grown_w, reduced_w)
        return np.where(self._homes_by_feeder.mark_holders(self._changed), reduced_w, leases_w)

    def _fit_beside_slow_charges(
        self, floor_w: Int32Array, caps: Caps, fits: BoolArray
    ) -> Generator[None, None, None]:
        """Lower `caps` in place on unfit feeders, toward the charges that outlast this round.

        A ready feeder does so at once, because its network may be switched, and keeps only its
        defaults if those charges alone leave the emergency band or exceed a rating. Any other
        first waits for one polled lease, in which its polled homes fetch limits that fit.
        """
        scaler, measured, factor = self._homes_by_feeder, self._measured, self._rating_factor
        limits_w, upper_w = caps.limits, np.maximum(floor_w, caps.limits)
        if len(feeders := scaler.parents[~fits & self._has_fitted]):
            yield
            reduced_w = measured.reduce_own_rows(factor, floor_w, upper_w)
            np.minimum(limits_w, reduced_w, out=limits_w, where=scaler.mark_holders(feeders))
            yield
            margins_pu = self._model.tiers.planning.emergency_margins_pu
            full = feeders[~measured.evaluate_fit(factor, floor_w, feeders, margins_pu)]
            np.minimum(limits_w, caps.defaults, out=limits_w, where=scaler.mark_holders(full))
        feeders = scaler.parents[~fits & ~self._has_fitted]
        if len(feeders) and self._round_count > self._polled_lease_round_count:
            yield
            feeders = feeders[self._evaluate_fit(measured, floor_w, feeders)]
            yield
            reduced_w = measured.reduce_leases(factor, floor_w, upper_w)
            np.minimum(limits_w, reduced_w, out=limits_w, where=scaler.mark_holders(feeders))

    def _evaluate_fit(
        self, bounds: PlannedBounds | MeasuredBounds, limits_w: Int32Array, feeders: Int32Array
    ) -> BoolArray:
        fits = self._is_unchanged[feeders]
        if len(changed := feeders[~fits]):
            fits[~fits] = bounds.evaluate_fit(self._rating_factor, limits_w, changed)
        return fits

    def _fit_defaults(
        self, desired: Caps, fixed_w: Int32Array
    ) -> Generator[None, None, Int32Array]:
        """Keep each cell to the grant that it needs now, so that its change spares its feeder."""
        model = self._model.cells
        old_cells = np.arange(len(self._active.shard.cells), dtype=np.int32)
        grants = PlannedBounds(self._active).compute_needed_grants(desired.defaults, old_cells)
        grants = remap_array(grants, self._old_cells, model.default_grants, axis=1)
        np.maximum(grants, model.default_grants, out=grants)
        defaults_w = remap_array(desired.defaults, self._old_homes, axis=1)
        np.minimum(defaults_w, model.signed_defaults_w, out=defaults_w)
        reserved_w = np.maximum(fixed_w, defaults_w)

        def evaluate_fit(limits_w: Int32Array, cells: Int32Array) -> BoolArray:
            return model.evaluate_fit(limits_w, grants, cells)

        yield
        cells = self._planned.list_cells(self._changed)
        cells = cells[evaluate_fit(fixed_w, cells) & ~evaluate_fit(reserved_w, cells)]
        yield from self._homes_by_cell.scale_to_fit(fixed_w, reserved_w, cells, evaluate_fit)
        return np.asarray(np.minimum(defaults_w, reserved_w))

    def _convert_caps(self, caps: Caps, image: LedgerImage, requested_w: Int32Array) -> Caps:
        """A removed home gets nothing. One that leaves gets its default, which can only fall."""
        fence_w = np.minimum(get_fence(image), requested_w)[:, self._leaving]
        caps = Caps(*(remap_array(cap_w, self._new_homes, axis=1) for cap_w in caps))
        for cap_w in caps:
            cap_w[:, self._leaving] = fence_w
        return caps

    def _list_departures(self, image: LedgerImage) -> MovedHomes:
        is_settled, charges_w = measure_departures(image)
        leaving = self._leaving[is_settled[self._leaving]]
        return MovedHomes(
            self._active.shard.homes.select_ids(leaving), *np.stack(charges_w)[..., leaving]
        )

    def _find_blocking_homes(
        self, image: LedgerImage, fixed_w: Int32Array, fits: BoolArray
    ) -> Int64Array:
        """Return the homes of unfit feeders that are above their new default and stay there."""
        scaler, default_w = self._homes_by_feeder, self._model.cells.signed_defaults_w
        is_unreleased = compute_total_charges(image) > np.maximum(default_w, image.limits)
        is_above = (is_unreleased | (fixed_w > default_w)).any(axis=0)
        return np.flatnonzero(scaler.mark_holders(scaler.parents[~fits]) & is_above)


def _name_homes(model: ShardModel, homes: Int64Array, is_removed: bool) -> list[BlockingHome]:
    return [
        BlockingHome(model.shard.homes[home], model.grid.get_home_name(home), is_removed)
        for home in homes[:MAX_NAMED_HOME_COUNT].tolist()
    ]
