"""The reactive power that a home absorbs on command, and the export left beside it."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, MAX_HOME_POWER_W, BoolArray, Float32Array, Int32Array
from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.compiler import kernel
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.fleet.inverter_capacity import InverterState


class Absorption:
    """Keeps `state.applied_w` at `settled_w`, or lower where the inverters cannot carry both."""

    def __init__(self, state: ControllerState) -> None:
        self._state = state
        self.settled_w = state.applied_w.copy()
        self.var_per_kw = np.zeros(len(state.is_leased), np.int32)
        self._cap_w = np.full(len(state.is_leased), MAX_HOME_POWER_W, np.int32)

    def accept_ratios(self, frame: Envelopes, is_accepted: BoolArray) -> None:
        ratios = 0 if frame.absorbed_var_per_kw is None else frame.absorbed_var_per_kw.clip(0)
        np.copyto(self.var_per_kw, ratios, where=is_accepted)

    def update_export_caps(self, rating_va: Int32Array, powers: HomePowers) -> None:
        """A home that has settled on its default absorbs nothing."""
        state, ratios = self._state, self.var_per_kw
        if ratios.any() or self._cap_w.min() < MAX_HOME_POWER_W:
            ratios *= state.is_leased | (self.settled_w[EXPORT] > state.default_w[EXPORT])
            inverters = InverterState.from_devices(
                rating_va, powers.maximum_w.astype(np.int32), powers.actual_w, powers.load_w
            )
            self._cap_w[:] = inverters.compute_export_cap_w(ratios)

    def compute_absorbed_var(self, net_export_w: Float32Array) -> Float32Array:
        """An inverter that ignores its limit ignores this too."""
        return _compute_absorbed_var(net_export_w, self.settled_w[EXPORT], self.var_per_kw)

    def apply_limits(self) -> None:
        state = self._state
        np.minimum(self.settled_w[EXPORT], self._cap_w, out=state.applied_w[EXPORT])
        state.applied_w[IMPORT] = self.settled_w[IMPORT]
        np.copyto(state.remembered_w, state.applied_w, where=state.is_leased)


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
