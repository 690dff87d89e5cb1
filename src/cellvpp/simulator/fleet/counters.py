"""The homes' energy counters. They integrate measured power, and a reboot resets them."""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers, compute_baseline_w, sum_devices
from cellvpp.numerics.arrays import SOLAR, BoolArray, Int32Array
from cellvpp.numerics.compiler import borrowing_kernel, kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.gateway_frames import COUNTER_FIELDS, COUNTER_MODULUS
from cellvpp.simulator.fleet.actuation import compute_baseline, get_devices

# Rows, in the order of `COUNTER_FIELDS`.
_NET_EXPORT: Final = 0
_CHANGE: Final = 1
_CURTAILED_DISPATCH: Final = 2
_RECOVERED_FRACTION: Final = 0.97  # of its baseline, at which solar is back from a dispatch


class EnergyCounters:
    """Arrays have shape (counters, homes).

    A power counts until the next update. The simulator moves instant devices lazily, so after a
    command their next power counts from the time of that command.
    """

    def __init__(self, home_count: int, has_lag: bool, now_s: float) -> None:
        self.power_w, self.energy_ws = np.zeros((2, len(COUNTER_FIELDS), home_count), np.int32)
        self.read_ws = self.energy_ws if has_lag else self.energy_ws.copy()  # at the newest step
        self.reboot_count = np.zeros(home_count, np.int16)
        self.updated_s, self._has_lag, self._has_command = now_s, has_lag, False
        # Each is called with the homes' energy of change in a span, its start and its end.
        self.observers: list[Callable[[Int32Array, float, float], None]] = []
        self._is_dispatched = np.zeros(home_count, np.bool_)

    def record_command(self, time_s: float) -> None:
        if not (self._has_lag or self._has_command):
            self._integrate_powers(time_s)
            self._has_command = True

    def update_powers(
        self, measured: HomePowers, state: ControllerState, now_s: float, is_step: bool
    ) -> None:
        """Devices with a lag are measured only at physics steps, so each counts half a step."""
        if not (is_step or self._has_command):
            return
        if not self._has_command:
            self._integrate_powers((self.updated_s + now_s) / 2 if self._has_lag else now_s)
        _measure_powers(measured, state, self._is_dispatched, self.power_w)
        self._has_command = False
        self._integrate_powers(now_s)
        if is_step and not self._has_lag:
            self.read_ws[:] = self.energy_ws

    def reset_homes(self, homes: Int32Array) -> None:
        self.energy_ws[:, homes] = self.read_ws[:, homes] = 0
        self.reboot_count[homes] += 1

    def _integrate_powers(self, end_s: float) -> None:
        if end_s > self.updated_s:
            start_s, self.updated_s = self.updated_s, end_s
            change_ws = _add_energy(self.power_w, np.float32(end_s - start_s), self.energy_ws)
            for observe_energy in self.observers:
                observe_energy(change_ws, start_s, end_s)


@kernel
def _add_energy(power_w: Int32Array, duration_s: np.float32, energy_ws: Int32Array) -> Int32Array:
    """energy += power * duration, modulo `COUNTER_MODULUS`. Return the increments of the change."""
    added_ws = np.empty(power_w.shape[1], np.int32)
    for row in (_NET_EXPORT, _CURTAILED_DISPATCH, _CHANGE):
        for home in range(len(added_ws)):
            added_ws[home] = np.rint(np.float32(power_w[row, home]) * duration_s)
            total_ws = narrow_int32(energy_ws[row, home] + added_ws[home])
            energy_ws[row, home] = total_ws & (COUNTER_MODULUS - 1)
    return added_ws


@borrowing_kernel
def _measure_powers(
    measured: HomePowers, state: ControllerState, is_dispatched: BoolArray, power_w: Int32Array
) -> None:
    """A leased home is dispatched from its first setpoint until its solar power has recovered."""
    for home in range(len(is_dispatched)):
        total_w = sum_devices(measured.actual_w, home)
        power_w[_NET_EXPORT, home] = total_w - measured.load_w[home]
        power_w[_CHANGE, home] = total_w - compute_baseline_w(measured, state, home)
    for home in range(len(is_dispatched)):
        baseline_w = compute_baseline(measured, state.applied_w, home).power_w[SOLAR]
        solar_w = measured.actual_w[SOLAR, home]
        is_recovering = np.float32(solar_w) < np.float32(_RECOVERED_FRACTION) * baseline_w
        battery_w, ev_charger_w, setpoint_w = get_devices(state.setpoint_w, home)
        has_setpoint = (battery_w | ev_charger_w | setpoint_w) != 0
        is_counted = state.is_leased[home] & (has_setpoint | (is_dispatched[home] & is_recovering))
        is_dispatched[home] = is_counted
        power_w[_CURTAILED_DISPATCH, home] = max(narrow_int32(baseline_w - solar_w), 0) * is_counted
