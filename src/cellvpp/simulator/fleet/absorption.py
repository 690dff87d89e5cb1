"""The reactive power that a home absorbs on command, and the export left beside it."""

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.grid.model import Homes
from cellvpp.numerics.arrays import (
    BATTERY,
    EV_CHARGER,
    EXPORT,
    IMPORT,
    MAX_HOME_POWER_W,
    SOLAR,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.fleet.link import select_answers


class Absorption:
    """Keeps `state.applied_w` at `settled_w`, or lower where the inverters cannot carry both."""

    def __init__(self, state: ControllerState) -> None:
        self._state = state
        self.settled_w = state.applied_w.copy()
        self.var_per_kw = np.zeros(len(state.is_leased), np.int32)
        self._cap_w = np.full(len(state.is_leased), MAX_HOME_POWER_W, np.int32)

    def accept_ratios(self, frame: Envelopes, is_accepted: BoolArray) -> None:
        if frame.absorbed_var_per_kw is None:
            self.var_per_kw *= ~is_accepted
        else:
            ratios = select_answers(is_accepted, frame.absorbed_var_per_kw, self.var_per_kw)
            np.maximum(ratios, 0, out=self.var_per_kw)

    def update_export_caps(self, homes: Homes, powers: HomePowers) -> None:
        """A home that has settled on its default absorbs nothing."""
        _update_caps(homes, powers, self._state, self.settled_w, self.var_per_kw, self._cap_w)

    def subtract_absorbed_var(
        self, net_export_w: Float32Array, export_var: Float32Array
    ) -> Float32Array:
        """An inverter that ignores its limit does not absorb either."""
        return _subtract_absorbed_var(
            net_export_w, export_var, self.settled_w[EXPORT], self.var_per_kw
        )

    def apply_limits(self, homes: Int64Array | None) -> None:
        """Call this when `settled_w` has changed for `homes`. None selects every home."""
        _apply_limits(self._state, self.settled_w, self._cap_w, homes)


@inline_kernel
def _compute_export_cap_w(powers: HomePowers, home: int, rating_va: int, var_per_kw: int) -> int:
    """Return the largest export x with min(x + consumed, available)^2 + (k x)^2 <= spare^2.

    `spare` is what charging leaves of `rating_va`, the sum of the solar and battery ratings.
    """
    zero = np.float32(0)
    charging_w = max(narrow_int32(-powers.actual_w[BATTERY, home]), narrow_int32(0))
    discharge_w = powers.maximum_w[BATTERY, home] * (charging_w == 0)
    available_w = np.float32(narrow_int32(powers.maximum_w[SOLAR, home] + discharge_w))
    devices_w = charging_w - powers.actual_w[EV_CHARGER, home]
    consumed_w = np.float32(narrow_int32(powers.load_w[home] + devices_w))
    spare_va = np.float32(narrow_int32(rating_va - charging_w))
    ratio = np.float32(var_per_kw) / np.float32(1000)
    squared_va, gain = spare_va * spare_va, np.float32(1) + ratio * ratio
    root = np.sqrt(max(gain * squared_va - (ratio * consumed_w) * (ratio * consumed_w), zero))
    spare_var = np.sqrt(max(squared_va - available_w * available_w, zero))
    cap_w = max((root - consumed_w) / gain, spare_var / max(ratio, np.float32(1e-3)))
    highest_w = np.float32(MAX_HOME_POWER_W)
    return int(np.int32(min(cap_w, highest_w) if var_per_kw > 0 else highest_w))


@inline_kernel
def _apply_limit(state: ControllerState, settled_w: Int32Array, cap_w: int, home: int) -> None:
    state.applied_w[EXPORT, home] = export_w = min(settled_w[EXPORT, home], cap_w)
    state.applied_w[IMPORT, home] = import_w = settled_w[IMPORT, home]
    if state.is_leased[home]:
        state.remembered_w[EXPORT, home], state.remembered_w[IMPORT, home] = export_w, import_w


@noalias_kernel
def _update_caps(
    homes: Homes,
    powers: HomePowers,
    state: ControllerState,
    settled_w: Int32Array,
    var_per_kw: Int32Array,
    cap_w: Int32Array,
) -> None:
    for home in range(len(cap_w)):
        is_above_default = settled_w[EXPORT, home] > state.default_w[EXPORT, home]
        var_per_kw[home] *= state.is_leased[home] | is_above_default
        rating_va = homes.solar_w[home] + homes.battery_w[home]
        cap_w[home] = _compute_export_cap_w(powers, home, rating_va, var_per_kw[home])
        _apply_limit(state, settled_w, cap_w[home], home)


@noalias_kernel
def _apply_limits(
    state: ControllerState, settled_w: Int32Array, cap_w: Int32Array, homes: Int64Array | None
) -> None:
    for index in range(len(cap_w) if homes is None else len(homes)):
        home = index if homes is None else homes[index]
        _apply_limit(state, settled_w, cap_w[home], home)


@kernel
def _subtract_absorbed_var(
    net_export_w: Float32Array,
    export_var: Float32Array,
    limit_w: Int32Array,
    var_per_kw: Int32Array,
) -> Float32Array:
    remaining_var = np.empty_like(net_export_w)
    for home in range(len(net_export_w)):
        export_w = np.float64(net_export_w[home])
        is_absorbing = (export_w > 0) & (export_w <= limit_w[home])
        absorbed_var = np.float32(export_w * is_absorbing * var_per_kw[home] / 1000)
        remaining_var[home] = export_var[home] - absorbed_var
    return remaining_var
