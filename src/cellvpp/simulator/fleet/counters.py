"""The homes' energy counters. They integrate measured power, and a reboot resets them."""

from collections.abc import Callable
from typing import Final

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers, compute_baseline_w, sum_devices
from cellvpp.numerics.arrays import SOLAR, BoolArray, Int32Array
from cellvpp.numerics.compiler import inline_kernel, noalias_kernel
from cellvpp.numerics.vectorisation import narrow_int32
from cellvpp.protocol.gateway_frames import COUNTER_FIELDS, COUNTER_MODULUS
from cellvpp.simulator.fleet.actuation import compute_baseline, get_devices

# Rows, in the order of `COUNTER_FIELDS`.
_NET_EXPORT: Final = 0
_CHANGE: Final = 1
_CURTAILED_DISPATCH: Final = 2
_RECOVERED_FRACTION: Final = 0.97  # of its baseline, at which solar is back from a dispatch
_COMMAND_RESOLUTION_S: Final = 0.1  # commands within it share one update of the powers
_BLOCK_LENGTH: Final = 512  # homes whose counters stay in the first-level cache

_Homes = tuple[HomePowers, ControllerState]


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
            self._advance_counters((time_s, time_s), None)
            self._has_command = True

    def has_earlier_command(self, time_s: float) -> bool:
        """Return whether the next power would count from a command before that of `time_s`."""
        return self._has_command and time_s > self.updated_s + _COMMAND_RESOLUTION_S

    def update_powers(
        self, measured: HomePowers, state: ControllerState, now_s: float, is_step: bool
    ) -> None:
        """Devices with a lag are measured only at physics steps, so each counts half a step."""
        if not (is_step or self._has_command):
            return
        middle_s = (self.updated_s + now_s) / 2 if self._has_lag else now_s
        ends_s = self.updated_s if self._has_command else middle_s, now_s
        self._has_command = False
        self._advance_counters(ends_s, (measured, state))
        if is_step and not self._has_lag:
            self.read_ws[:] = self.energy_ws

    def reset_homes(self, homes: Int32Array) -> None:
        self.energy_ws[:, homes] = self.read_ws[:, homes] = 0
        self.reboot_count[homes] += 1

    def _advance_counters(self, ends_s: tuple[float, float], homes: _Homes | None) -> None:
        """Integrate up to the first of `ends_s`, measure any `homes`, and go on to the second."""
        start_s = self.updated_s
        middle_s = max(start_s, ends_s[0])
        end_s = self.updated_s = max(middle_s, ends_s[1])
        if not homes and end_s == start_s:
            return
        spans_s, counters = ((start_s, middle_s), (middle_s, end_s)), (self.power_w, self.energy_ws)
        change_ws = np.empty((2, len(self._is_dispatched)), np.int32)
        durations_s = middle_s - start_s, end_s - middle_s
        _advance_counters(homes, self._is_dispatched, durations_s, counters, change_ws)
        for span_ws, span_s in zip(change_ws, spans_s, strict=True):
            for observe_energy in self.observers if span_s[0] < span_s[1] else ():
                observe_energy(span_ws, *span_s)


@noalias_kernel
def _advance_counters(
    homes: _Homes | None,
    is_dispatched: BoolArray,
    durations_s: tuple[float, float],
    counters: tuple[Int32Array, Int32Array],
    change_ws: Int32Array,
) -> None:
    """`change_ws`, of shape (2, homes), gets the increments of the change in both spans."""
    for start in range(0, len(is_dispatched), _BLOCK_LENGTH):
        block = range(np.uint64(start), np.uint64(min(start + _BLOCK_LENGTH, len(is_dispatched))))
        if durations_s[0]:
            _add_energy(counters, np.float32(durations_s[0]), block, change_ws[0])
        if homes is not None:
            _measure_powers(homes[0], homes[1], is_dispatched, block, counters[0])
        if durations_s[1]:
            _add_energy(counters, np.float32(durations_s[1]), block, change_ws[1])


@inline_kernel
def _add_energy(
    counters: tuple[Int32Array, Int32Array],
    duration_s: np.float32,
    homes: range,
    change_ws: Int32Array,
) -> None:
    """energy += power * duration, modulo `COUNTER_MODULUS`."""
    power_w, energy_ws = counters
    for row in (_NET_EXPORT, _CURTAILED_DISPATCH, _CHANGE):
        for home in homes:
            change_ws[home] = np.rint(np.float32(power_w[row, home]) * duration_s)
            total_ws = narrow_int32(energy_ws[row, home] + change_ws[home])
            energy_ws[row, home] = total_ws & (COUNTER_MODULUS - 1)


@inline_kernel
def _measure_powers(
    measured: HomePowers,
    state: ControllerState,
    is_dispatched: BoolArray,
    homes: range,
    power_w: Int32Array,
) -> None:
    """A leased home is dispatched from its first setpoint until its solar power has recovered."""
    for home in homes:
        total_w = sum_devices(measured.actual_w, home)
        power_w[_NET_EXPORT, home] = total_w - measured.load_w[home]
        power_w[_CHANGE, home] = total_w - compute_baseline_w(measured, state, home)
        baseline_w = compute_baseline(measured, state.applied_w, home).power_w[SOLAR]
        solar_w = measured.actual_w[SOLAR, home]
        is_recovering = np.float32(solar_w) < np.float32(_RECOVERED_FRACTION) * baseline_w
        battery_w, ev_charger_w, setpoint_w = get_devices(state.setpoint_w, home)
        has_setpoint = (battery_w | ev_charger_w | setpoint_w) != 0
        is_counted = state.is_leased[home] & (has_setpoint | (is_dispatched[home] & is_recovering))
        is_dispatched[home] = is_counted
        power_w[_CURTAILED_DISPATCH, home] = max(narrow_int32(baseline_w - solar_w), 0) * is_counted
