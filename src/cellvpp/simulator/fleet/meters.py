"""The meter readings and change notices of a shard's homes, as their gateway receives them."""

from typing import Final

import numpy as np

from cellvpp.arrays import EV_CHARGER, SOLAR, BoolArray, Float32Array, Int16Array, Int32Array
from cellvpp.audit.true_state import ControllerState, HomePowers, compute_baseline_w, sum_devices
from cellvpp.compiler import kernel
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.uplink import Uplink

CHANGE_THRESHOLD_W: Final = 100

# Rows of a reading.
_CHANGE: Final = 0
_NET_EXPORT: Final = 1
_HOME_COUNT: Final = 2
_ROW_COUNT: Final = 3


class Meters:
    """Homes send a reading at every physics step. Without link delay, they are read on demand."""

    def __init__(
        self, measured: HomePowers, state: ControllerState, home_start: Int32Array
    ) -> None:
        self._measured, self._state = measured, state
        self._readings, self._changes = Uplink(home_start, _ROW_COUNT), Uplink(home_start, 1)
        self._is_reachable = np.ones(home_start[-1], np.bool_)
        self._delay_s: Float32Array | None = None
        self._noticed_w = np.zeros(home_start[-1], np.int16)
        self._factor = np.ones(len(home_start) - 1, np.float32)
        self._is_frozen = np.zeros(len(self._factor), np.bool_)
        self._frozen_sums = np.zeros((_ROW_COUNT, len(self._factor)), np.int32)

    @property
    def has_delay(self) -> bool:
        return self._delay_s is not None

    def set_impairments(self, impairments: Impairments | None) -> None:
        self._is_reachable[:] = ~impairments.is_offline if impairments else True
        previous_s = self._delay_s
        delay_s = self._delay_s = impairments.delay_s if impairments else None
        if delay_s is not previous_s and np.any(delay_s != previous_s):
            self._readings.set_delays(delay_s)
            self._changes.set_delays(delay_s)

    def set_faults(self, factor: Float32Array, is_frozen: BoolArray, now_s: float) -> None:
        """Multiply each cell's powers by `factor`, or repeat its present reading."""
        if is_frozen.any():
            self._frozen_sums = self.read_sums(now_s)
        self._factor, self._is_frozen = factor, is_frozen

    def send_samples(self, now_s: float) -> Int32Array:
        """Run one physics step. Return each cell's number of change notices that have arrived."""
        if self.has_delay:
            self._send_readings(now_s)
        has_changed = _find_changes(self._measured, self._is_reachable, self._noticed_w)
        self._changes.send_sample(has_changed, self._is_reachable, now_s)
        counts: Int32Array = self._changes.pop_arrivals(now_s)[0]
        return counts

    def read_sums(self, now_s: float) -> Int32Array:
        """Return the change from baseline, the net export and the home count, as (3, cells)."""
        if not self.has_delay:
            self._send_readings(now_s)
        sums = self._readings.sum_newest(now_s)
        sums[:_HOME_COUNT] = np.rint(sums[:_HOME_COUNT] * self._factor)
        return np.where(self._is_frozen, self._frozen_sums, sums)

    def _send_readings(self, now_s: float) -> None:
        readings = _read_meters(self._measured, self._state)
        self._readings.send_sample(readings, self._is_reachable, now_s)


@kernel
def _read_meters(measured: HomePowers, state: ControllerState) -> Int32Array:
    readings = np.empty((_ROW_COUNT, len(measured.load_w)), np.int32)
    for home in range(len(measured.load_w)):
        total_w = sum_devices(measured.actual_w, home)
        readings[_CHANGE, home] = total_w - compute_baseline_w(measured, state, home)
        readings[_NET_EXPORT, home] = total_w - measured.load_w[home]
        readings[_HOME_COUNT, home] = 1
    return readings


@kernel
def _find_changes(
    measured: HomePowers, is_reachable: BoolArray, noticed_w: Int16Array
) -> Int32Array:
    """Return 1, in shape (1, homes), where solar plus EV demand has moved from `noticed_w`."""
    changes = np.empty((1, len(noticed_w)), np.int32)
    for home in range(len(noticed_w)):
        power_w = measured.preferred_w[SOLAR, home] + measured.preferred_w[EV_CHARGER, home]
        previous_w = noticed_w[home]
        has_changed = is_reachable[home] & (abs(power_w - previous_w) > CHANGE_THRESHOLD_W)
        noticed_w[home] = power_w if has_changed else previous_w
        changes[0, home] = has_changed
    return changes
