"""The homes' energy counters. They integrate measured power, and a reboot resets them."""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers, compute_baseline_w, sum_devices
from cellvpp.numerics.arrays import SOLAR, BoolArray, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, inline_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.gateway_frames import COUNTER_FIELDS, COUNTER_MODULUS, subtract_counters
from cellvpp.simulator.fleet.actuation import compute_baseline, get_devices

# Rows, in the order of `COUNTER_FIELDS`.
_NET_EXPORT: Final = 0
_CHANGE: Final = 1
_CURTAILED_DISPATCH: Final = 2
_RECOVERED_FRACTION: Final = 0.97  # of its baseline, at which solar is back from a dispatch


class EnergyCounters:
    """Arrays have shape (counters, homes).

    A device with a lag keeps its power from one physics step to the next. The simulator moves
    instant devices lazily, so their newest power counts for the time since the previous update.
    """

    def __init__(self, home_count: int, has_lag: bool, now_s: float) -> None:
        shape = len(COUNTER_FIELDS), home_count
        self.energy_ws = np.zeros(shape, np.int32)  # at `updated_s`
        self.read_ws = self.energy_ws if has_lag else self.energy_ws.copy()  # at the newest step
        self.reboot_count = np.zeros(home_count, np.int16)
        self.updated_s, self._has_lag = now_s, has_lag
        self._previous_w = np.zeros(shape, np.int32) if has_lag else None
        # Each is called with the homes' energy of change in a span, its start and its end.
        self.observers: list[Callable[[Int32Array, float, float], None]] = []
        self._is_dispatched = np.zeros(home_count, np.bool_)

    def integrate_powers(
        self, measured: HomePowers, state: ControllerState, now_s: float, is_step: bool
    ) -> None:
        """Devices with a lag are measured only at physics steps."""
        if is_step or (not self._has_lag and now_s > self.updated_s):
            start_s, self.updated_s, start_ws = (
                self.updated_s,
                now_s,
                self.energy_ws[_CHANGE].copy(),
            )
            arrays = self._is_dispatched, self._previous_w, self.energy_ws
            _integrate_powers(measured, state, np.float32(now_s - start_s), *arrays)
            change_ws = subtract_counters(self.energy_ws[_CHANGE], start_ws)
            for observe_energy in self.observers:
                observe_energy(change_ws, start_s, now_s)
        if is_step and not self._has_lag:
            self.read_ws[:] = self.energy_ws

    def reset_homes(self, homes: Int32Array) -> None:
        self.energy_ws[:, homes] = self.read_ws[:, homes] = 0
        self.reboot_count[homes] += 1


@inline_kernel
def _add_energy(
    energy_ws: Int32Array,
    previous_w: Int32Array | None,
    row: int,
    home: int,
    power_w: int,
    duration_s: np.float32,
) -> None:
    mean_w = np.float32(power_w)
    if previous_w is not None:
        mean_w, previous_w[row, home] = np.float32(previous_w[row, home]), power_w
    total_ws = narrow_int32(energy_ws[row, home] + np.int32(np.rint(mean_w * duration_s)))
    energy_ws[row, home] = total_ws & (COUNTER_MODULUS - 1)


@borrowing_kernel
def _integrate_powers(
    measured: HomePowers,
    state: ControllerState,
    duration_s: np.float32,
    is_dispatched: BoolArray,
    previous_w: Int32Array | None,
    energy_ws: Int32Array,
) -> None:
    """A leased home is dispatched from its first setpoint until its solar power has recovered."""
    for home in range(len(is_dispatched)):
        total_w = sum_devices(measured.actual_w, home)
        net_export_w = narrow_int32(total_w - measured.load_w[home])
        _add_energy(energy_ws, previous_w, _NET_EXPORT, home, net_export_w, duration_s)
        change_w = narrow_int32(total_w - compute_baseline_w(measured, state, home))
        _add_energy(energy_ws, previous_w, _CHANGE, home, change_w, duration_s)
    for home in range(len(is_dispatched)):
        baseline_w = compute_baseline(measured, state.applied_w, home).power_w[SOLAR]
        solar_w = measured.actual_w[SOLAR, home]
        is_recovering = np.float32(solar_w) < np.float32(_RECOVERED_FRACTION) * baseline_w
        battery_w, ev_charger_w, setpoint_w = get_devices(state.setpoint_w, home)
        has_setpoint = (battery_w | ev_charger_w | setpoint_w) != 0
        is_counted = state.is_leased[home] & (has_setpoint | (is_dispatched[home] & is_recovering))
        is_dispatched[home] = is_counted
        curtailed_w = narrow_int32(max(narrow_int32(baseline_w - solar_w), 0) * is_counted)
        _add_energy(energy_ws, previous_w, _CURTAILED_DISPATCH, home, curtailed_w, duration_s)
