"""The volt-var curves of a shard's homes, in each sample of its envelope loop.

A de-energised home has the lowest export limit, `DE_ENERGISED_W`, so the lease rules hold for that
too. Its curve harms while any charge is higher, and relieves only while its lease is. The model
says which defaults must be de-energised.
"""

from collections.abc import Generator
from functools import cache, cached_property, partial
from typing import Final

import numpy as np

from cellvpp.control.cell.alarms import AlarmTable
from cellvpp.control.cell.leasing.issuer import EnvelopeIssuer
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.curves.correction import CurveCorrection, Responses
from cellvpp.envelopes.curves.energisation import Screen, select_lease_inverters
from cellvpp.envelopes.curves.evidence import CurveEvidence
from cellvpp.envelopes.curves.lease_check import LeaseCheck
from cellvpp.envelopes.curves.settling import CurveSolver, IdleSolution
from cellvpp.envelopes.safety.estimation import Readings, State
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.leases.image import NO_CEILING
from cellvpp.leases.selection import select_limits
from cellvpp.leases.transition import Caps
from cellvpp.numerics.arrays import (
    DE_ENERGISED_W,
    EXPORT,
    NO_GENERATION_W,
    BoolArray,
    Float32Array,
    Int32Array,
)
from cellvpp.protocol.gateway_frames import ENERGISATION_CONTROL, OFFLINE, VOLT_VAR_DISABLED

_OFF_LIMITS_W: Final = np.array([[[DE_ENERGISED_W]], [[0]]], np.int32)  # by direction
_MIN_OFF_S: Final = 60.0  # so that a load that comes and goes does not cycle an inverter
_MIN_SAFE_S: Final = 10.0  # a curve's lag, in which it may still answer an earlier voltage


class CurveTracker:
    """A shard whose curves are all disabled solves nothing. Masks have shape (homes,)."""

    def __init__(
        self,
        model: ShardModel,
        telemetry: TelemetryStore,
        issuer: EnvelopeIssuer,
        alarms: AlarmTable,
    ) -> None:
        self._model, self._tiers, self._telemetry = model, model.tiers, telemetry
        self._issuer, self._alarms, ledger = issuer, alarms, issuer.ledger
        # A new head energises no home before its own screens have passed it.
        self.is_off: BoolArray = ledger.limits[EXPORT] == DE_ENERGISED_W
        self._is_default_off: BoolArray = ledger.defaults[EXPORT] == DE_ENERGISED_W
        self._was_unsafe_s: dict[int, float] = {}  # by home, when it was de-energised
        self._safe_since_s: dict[int, float] = {}  # by home, while every sample lets it return

    @cached_property
    def _correction(self) -> CurveCorrection:
        return CurveCorrection(self._tiers)

    @cached_property
    def _check(self) -> LeaseCheck:
        return LeaseCheck(self._tiers)

    @cached_property
    def _evidence(self) -> CurveEvidence:
        return CurveEvidence(self._tiers.planning, len(self.is_off))

    @cached_property
    def _has_device(self) -> BoolArray:
        return np.asarray(self._model.register.installed_w.any(axis=0))

    def hold_de_energised_homes(self, is_stopped: BoolArray, now_s: float) -> None:
        """Restart their minimum time off, because the log does not say when it began.

        An emergency stop has no minimum time, so the homes of `is_stopped` get none.
        """
        homes = np.flatnonzero(self.is_off & ~is_stopped)
        self._was_unsafe_s = dict.fromkeys(homes.tolist(), now_s)

    def find_curves(self) -> BoolArray:
        """Mark the homes whose curves are not reported as disabled."""
        return np.asarray(self._telemetry.capabilities & VOLT_VAR_DISABLED == 0)

    def find_switchable_homes(self) -> BoolArray:
        """Mark the homes that keep a curve and can be de-energised, or are offline and may."""
        capabilities, is_offline = self._telemetry.capabilities, self._telemetry.status == OFFLINE
        may_switch = (capabilities & ENERGISATION_CONTROL > 0) | (is_offline & (capabilities == 0))
        return np.asarray(may_switch & self.find_curves())

    def include_curves(
        self,
        readings: Readings,
        states: tuple[State, State],
        devices: tuple[Float32Array, Float32Array, BoolArray],
        limits_w: tuple[Int32Array, Int32Array],
        now_s: float,
    ) -> Generator[None, None, tuple[State, Responses | None]]:
        """Choose the homes to de-energise, and return the first of `states` with the other curves.

        The second is the measured state, whose voltages the curves follow. `devices` has the
        capacities, the ratings of running inverters and the homes that absorb on command.
        `limits_w` has the charges and the planned limits.
        """
        (state, measured), (capacity_w, running_va, is_absorbing) = states, devices
        telemetry, (charges_w, desired_w) = self._telemetry, limits_w
        is_online = telemetry.status != OFFLINE
        has_curve = self.find_curves()
        can_switch = has_curve & (telemetry.capabilities & ENERGISATION_CONTROL > 0)
        self.is_off = self.is_off & (can_switch | ~is_online)
        is_default_off = can_switch | (self._is_default_off & ~is_online)
        self._is_default_off = is_default_off & self._model.has_unsafe_curve
        if not is_online.any():
            return state, None
        is_uncontrolled, rating_va = np.zeros_like(has_curve), running_va * has_curve
        if not rating_va.any():
            self._set_alarms(is_uncontrolled)
            return state, None
        yield
        unread_w = readings.unknown_load_w * self._has_device
        idle, is_uncontrolled = yield from self._screen_leases(
            measured, unread_w, rating_va, can_switch & is_online, now_s
        )
        if self._model.bounded_state:  # no reading may energise what the planning bounds forbid
            self.is_off = self.is_off | self._is_default_off
        self._set_alarms(is_uncontrolled & ~can_switch)

        desired_w = np.maximum(desired_w, NO_GENERATION_W)
        largest_w = np.maximum(charges_w, self._cap_limits(desired_w, self.is_off))
        is_default_off = self._issuer.ledger.defaults[EXPORT] == DE_ENERGISED_W
        self._evidence.add_sample(readings, rating_va)
        self._evidence.discard_evidence(
            self.is_off | (self._issuer.ledger.limits[EXPORT] == DE_ENERGISED_W)
        )
        credited_va = self._evidence.compute_credited_va(rating_va)
        credited_va *= self._model.bounded_state is None
        rating_va *= (largest_w[EXPORT] > DE_ENERGISED_W) | ~can_switch
        responses = Responses(
            rating_va,
            credited_va,
            is_absorbing,
            charges_w,
            largest_w,
            can_switch,
            is_default_off | self._is_default_off,
        )
        state = yield from self._correction.correct_state(idle, state, capacity_w, responses)
        return state, responses

    def limit_demand(self, demand: Demand) -> Demand:
        """A de-energised home asks for nothing that it cannot get."""
        if not self.is_off.any():
            return demand
        return Demand(*(self._cap_limits(power_w, self.is_off).clip(0) for power_w in demand))

    def energise_homes(self, target: Caps) -> Caps:
        """Raise what earlier rounds have left de-energised. `cap_round` then lowers it again."""
        return Caps(*(np.maximum(limits_w, NO_GENERATION_W) for limits_w in target))

    def cap_round(self, target: Caps, responses: Responses | None) -> Caps:
        """In an MV tree with a curve, also keep to the boxes whose curves were solved."""
        is_off = self.is_off | (target.limits[EXPORT] == DE_ENERGISED_W)  # by a model change
        is_default_off = is_off | self._is_default_off | (target.defaults[EXPORT] == DE_ENERGISED_W)
        target = Caps(*map(self._cap_limits, target, (is_default_off, is_off)))
        if responses is None:
            return target
        home_start = self._tiers.cells.trees.connection_start[self._tiers.grid.mv.connection_start]
        has_curve = np.logical_or.reduceat(responses.rating_va > 0, home_start[:-1])
        defaults_w = np.minimum(responses.largest_w, self._model.cells.signed_defaults_w)
        has_curve, ceilings = (
            has_curve.repeat(np.diff(home_start)),
            (defaults_w, responses.largest_w),
        )
        return Caps(
            *(
                select_limits(has_curve, np.minimum(*pair), pair[0])
                for pair in zip(target, ceilings, strict=True)
            )
        )

    def compute_caps_w(self) -> Int32Array:
        return self._cap_limits(np.full((2, len(self.is_off)), NO_CEILING, np.int32), self.is_off)

    def _cap_limits(self, limits_w: Int32Array, is_off: BoolArray) -> Int32Array:
        """A marked home with a battery also gets no import, which its offers would count on."""
        if not is_off.any():
            return limits_w
        limits_w = limits_w.copy()
        masks = is_off, is_off & (self._model.register.battery_w > 0)
        for row_w, mask, off_w in zip(limits_w[:, None], masks, _OFF_LIMITS_W, strict=True):
            row_w[:] = select_limits(mask, off_w, row_w)
        return limits_w

    def _screen_leases(
        self,
        measured: State,
        unread_w: Float32Array,
        rating_va: Float32Array,
        can_switch: BoolArray,
        now_s: float,
    ) -> Generator[None, None, tuple[IdleSolution, BoolArray]]:
        """Update `is_off` for zero active power, and mark the homes that remain unsafe."""
        get_solver = cache(partial(CurveSolver.from_state, self._tiers, measured))
        self._was_unsafe_s = {
            home: time_s
            for home, time_s in self._was_unsafe_s.items()
            if now_s < time_s + _MIN_OFF_S
        }
        was_off, may_return = self.is_off, self.is_off & can_switch
        may_return[list(self._was_unsafe_s)] = False
        if may_return.any():
            no_power_va = np.zeros(len(rating_va), np.complex64)
            screen = Screen(
                get_solver(), no_power_va, METER_ERROR_PU, self._check.copy_fractions()[1]
            )
            may_return = yield from screen.find_returning(rating_va, was_off, may_return)
        safe_since_s = self._safe_since_s = {
            home: self._safe_since_s.get(home, now_s)
            for home in np.flatnonzero(may_return).tolist()
        }
        if returning := [
            home for home, time_s in safe_since_s.items() if time_s + _MIN_SAFE_S <= now_s
        ]:
            was_off = was_off.copy()
            was_off[returning] = False
        idle, is_safe = yield from self._check.check_state(
            measured, unread_w, rating_va * ~was_off, self._is_default_off
        )
        if is_safe:
            self.is_off = was_off
            return idle, np.zeros_like(was_off)
        masks = can_switch, was_off, self._is_default_off
        self.is_off, is_uncontrolled = yield from select_lease_inverters(
            get_solver(), unread_w, rating_va, masks, self._check.copy_fractions()
        )
        self._was_unsafe_s |= dict.fromkeys(np.flatnonzero(self.is_off & ~was_off).tolist(), now_s)
        return idle, is_uncontrolled

    def _set_alarms(self, is_uncontrolled: BoolArray) -> None:
        text = "is de-energised, because its volt-var curve is unsafe; check its cell's tap"
        self._alarms.set_alarm(None, "home", np.flatnonzero(self.is_off), text)
        text = "has an unsafe volt-var curve that it can neither disable nor de-energise"
        self._alarms.set_alarm(None, "home", np.flatnonzero(is_uncontrolled), text)
