"""How a home lowers its own export limit between the voltage thresholds of its envelope.

The limit falls toward its ramp with a first-order lag, and recovers at a fixed rate. A response
starts after the physics step whose voltage causes it, so the audit sees every excursion.
The limit also falls where the inverters cannot carry it with the reactive power that it absorbs.
"""

import math
from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, MAX_HOME_POWER_W, BoolArray, Float32Array, Int32Array
from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.compiler import kernel
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.fleet.inverter_capacity import InverterState
from cellvpp.simulator.fleet.link import select_answers

# Rows of the response terms of homes' envelopes. They are 0 where a home has none.
THRESHOLDS_MPU: Final = slice(0, 2)  # at which its export starts to fall, and ends
VAR_PER_KW: Final = 2  # that its export absorbs
TERM_COUNT: Final = 3

_MAX_RESPONSE_S: Final = 10.0  # for 95% of a reduction, or `settle_s` if that is less
_RECOVERY_PER_S: Final = 0.02
# All homes of a phase respond to one another, so a physics step is divided until this is stable.
_MAX_SUBSTEP_GAIN: Final = 0.06
_MAX_SUBSTEP_COUNT: Final = 30
_MIN_REDUCTION: Final = 0.01


def read_response_terms(frame: Envelopes) -> Int32Array:
    absent = np.zeros_like(frame.export_limit_w)
    rows = frame.export_reduce_mpu, frame.export_stop_mpu, frame.absorbed_var_per_kw
    return np.stack([absent if row is None else row for row in rows]).clip(0)


class ThresholdResponse:
    """Keeps `state.applied_w` at `settled_w`, scaled by each home's response."""

    def __init__(self, state: ControllerState, settle_s: float) -> None:
        self._state = state
        self._time_constant_s = max(min(settle_s, _MAX_RESPONSE_S) / 3, 1e-3)
        self._factor = np.ones(len(state.is_leased), np.float32)
        self.settled_w = state.applied_w.copy()
        self.terms = np.zeros((TERM_COUNT, len(state.is_leased)), np.int32)
        self._cap_w = np.full(len(state.is_leased), MAX_HOME_POWER_W, np.int32)

    def accept_thresholds(self, frame: Envelopes, is_accepted: BoolArray) -> None:
        for row, new in zip(self.terms, read_response_terms(frame), strict=True):
            row[:] = select_answers(is_accepted, new, row)

    def update_export_caps(self, rating_va: Int32Array, powers: HomePowers) -> None:
        """A home that has settled on its default absorbs nothing."""
        state, ratios = self._state, self.terms[VAR_PER_KW]
        if ratios.any() or self._cap_w.min() < MAX_HOME_POWER_W:
            ratios *= state.is_leased | (self.settled_w[EXPORT] > state.default_w[EXPORT])
            inverters = InverterState.from_devices(
                rating_va, powers.maximum_w.astype(np.int32), powers.actual_w, powers.load_w
            )
            self._cap_w[:] = inverters.compute_export_cap_w(ratios)

    def compute_absorbed_var(self, net_export_w: Float32Array) -> Float32Array:
        """An inverter that ignores its limit ignores this too."""
        return _compute_absorbed_var(net_export_w, self.settled_w[EXPORT], self.terms[VAR_PER_KW])

    def apply_limits(self) -> None:
        """After a lapse, the thresholds act only on what is left of the lease above the default."""
        _apply_limits(self._state, self.settled_w, self._factor, self._cap_w)

    def follow_voltages(
        self,
        network: PowerFlow,
        feeder_home_start: Int32Array,
        injections: Injections,
        measure_voltages_mpu: Callable[[], Int32Array],
        elapsed_s: float,
    ) -> None:
        """Respond for `elapsed_s`, from the state that `network` has solved for `injections`."""
        gain = elapsed_s / self._time_constant_s
        substep_count = min(math.ceil(gain / _MAX_SUBSTEP_GAIN), _MAX_SUBSTEP_COUNT)
        factor, gain = self._factor, min(gain / substep_count, _MAX_SUBSTEP_GAIN)
        for _ in range(substep_count):
            target = self._compute_ramp(measure_voltages_mpu())
            if not len(homes := np.flatnonzero(target < factor - _MIN_REDUCTION)):
                break
            factor[homes] += gain * (target[homes] - factor[homes])
            active_w = _limit_export(injections.active_w, self.settled_w[EXPORT], factor)
            released_var = self.compute_absorbed_var(
                injections.active_w
            ) - self.compute_absorbed_var(active_w)
            reduced = injections._replace(
                active_w=active_w, reactive_var=injections.reactive_var + released_var
            )
            has_reduction = np.diff(homes.searchsorted(feeder_home_start)) > 0
            edges = np.flatnonzero(np.diff(has_reduction, prepend=False, append=False))
            for start, stop in edges.reshape(-1, 2).tolist():
                network.try_solve_feeders(reduced, range(start, stop))
        np.maximum(factor, np.minimum(factor + _RECOVERY_PER_S * elapsed_s, target), out=factor)

    def _compute_ramp(self, voltage_mpu: Int32Array) -> Float32Array:
        reduce_mpu, stop_mpu = self.terms[THRESHOLDS_MPU]
        ramp = np.ones(len(voltage_mpu), np.float32)
        homes = np.flatnonzero((voltage_mpu > reduce_mpu) & (stop_mpu > 0))
        width_mpu = (stop_mpu[homes] - reduce_mpu[homes]).clip(1)
        ramp[homes] = ((stop_mpu[homes] - voltage_mpu[homes]) / width_mpu).clip(0, 1)
        return ramp


@kernel
def _compute_absorbed_var(
    net_export_w: Float32Array, limit_w: Int32Array, var_per_kw: Int32Array
) -> Float32Array:
    absorbed_var = np.empty_like(net_export_w)
    for home in range(len(net_export_w)):
        export_w = np.float64(net_export_w[home])
        is_absorbing = (export_w > 0) & (export_w <= limit_w[home])
        absorbed_var[home] = export_w * is_absorbing * var_per_kw[home] / 1000
    return absorbed_var


@kernel
def _limit_export(
    active_w: Float32Array, limit_w: Int32Array, factor: Float32Array
) -> Float32Array:
    """Return the net export under `factor` * `limit_w`, except where it ignores `limit_w`."""
    limited_w = np.empty_like(active_w)
    for home in range(len(active_w)):
        export_w = active_w[home]
        reduced_w = min(export_w, factor[home] * np.float32(limit_w[home]))
        limited_w[home] = reduced_w if export_w <= limit_w[home] else export_w
    return limited_w


@kernel
def _apply_limits(
    state: ControllerState, settled_w: Int32Array, factor: Float32Array, cap_w: Int32Array
) -> None:
    for home in range(len(factor)):
        limit_w = settled_w[EXPORT, home]
        floor_w = state.default_w[EXPORT, home] * (not state.is_leased[home])
        reduced_w = max(np.int32(np.float64(factor[home]) * limit_w), floor_w)
        is_reduced = (factor[home] < 1) & (limit_w > 0)
        state.applied_w[EXPORT, home] = min(reduced_w if is_reduced else limit_w, cap_w[home])
    for home in range(len(factor)):
        state.applied_w[IMPORT, home] = settled_w[IMPORT, home]
    for direction in range(2):
        for home in range(len(factor)):
            if state.is_leased[home]:
                state.remembered_w[direction, home] = state.applied_w[direction, home]
