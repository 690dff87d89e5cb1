"""The meter readings and change notices of a shard's homes, as their gateway receives them."""

from typing import Final

import numpy as np

from cellvpp.arrays import EV_CHARGER, KIND_COUNT, SOLAR, BoolArray, Float32Array, Int32Array
from cellvpp.audit.true_state import (
    REMEMBERED,
    ControllerState,
    HomePowers,
    compute_baseline_w,
    sum_devices,
)
from cellvpp.compiler import kernel
from cellvpp.simulator.fleet.actuation import compute_baseline
from cellvpp.simulator.fleet.arrivals import Impairments
from cellvpp.simulator.fleet.uplink import Sample, Uplink

CHANGE_THRESHOLD_W: Final = 100

# Rows of a reading.
_CHANGE: Final = 0
_NET_EXPORT: Final = 1
_HOME_COUNT: Final = 2
_ROW_COUNT: Final = 3
# Further rows of the sums:
_MEAN_AGE: Final = 3
_KIND_POWER: Final = slice(4, 4 + KIND_COUNT)
_KIND_CHANGE: Final = slice(4 + KIND_COUNT, 4 + 2 * KIND_COUNT)


class Meters:
    """Homes send a reading at every physics step. Without link delay, they are read on demand."""

    def __init__(
        self,
        measured: HomePowers,
        state: ControllerState,
        home_start: Int32Array,
        is_direct: BoolArray,
    ) -> None:
        self._is_direct = is_direct
        self._polled_homes = np.flatnonzero(~is_direct)
        self._polled_start = self._polled_homes.searchsorted(home_start)
        # The polled homes' last reports and their sums. Row `_MEAN_AGE` has the time of the report.
        self._reports = np.zeros((_KIND_CHANGE.stop, len(self._polled_homes)))
        self._report_sums = np.zeros((_KIND_CHANGE.stop, len(home_start) - 1))
        self._measured, self._state = measured, state
        self._readings, self._changes = Uplink(home_start, _ROW_COUNT), Uplink(home_start, 1)
        self._kind_readings = Uplink(home_start, 2 * KIND_COUNT)
        self.has_kind_sums = False
        self._is_reachable = is_direct.copy()
        self._delay_s: Float32Array | None = None
        self._noticed_w = np.zeros(home_start[-1], np.int32)
        self._factor = np.ones(len(home_start) - 1, np.float32)
        self._is_frozen = np.zeros(len(self._factor), np.bool_)
        self._frozen_sums = np.zeros((_KIND_CHANGE.stop, len(self._factor)), np.int32)

    @property
    def has_delay(self) -> bool:
        return self._delay_s is not None

    def set_impairments(self, impairments: Impairments | None) -> None:
        self._is_reachable[:] = self._is_direct & (~impairments.is_offline if impairments else True)
        previous_s = self._delay_s
        delay_s = self._delay_s = impairments.delay_s if impairments else None
        if delay_s is not previous_s and np.any(delay_s != previous_s):
            self._readings.set_delays(delay_s)
            self._kind_readings.set_delays(delay_s)
            self._changes.set_delays(delay_s)

    def set_faults(self, factor: Float32Array, is_frozen: BoolArray, now_s: float) -> None:
        """Multiply each cell's powers by `factor`, or repeat its present reading."""
        if is_frozen.any():
            self._frozen_sums = self._read_sums(now_s)
        self._factor, self._is_frozen = factor, is_frozen

    def send_samples(self, now_s: float) -> Int32Array:
        """Run one physics step. Return each cell's number of change notices that have arrived."""
        if self.has_delay:
            self._send_readings(now_s)
        has_changed = _find_changes(self._measured, self._is_reachable, self._noticed_w)
        self._changes.send_sample(tuple(has_changed), self._is_reachable, now_s)
        counts: Int32Array = self._changes.pop_arrivals(now_s)[0]
        return counts

    def record_reports(self, is_due: BoolArray, is_served: BoolArray, now_s: float) -> None:
        """Replace the reports of the polled homes that are due. One that is not served has none."""
        columns = np.flatnonzero(is_due[self._polled_homes])
        homes = self._polled_homes[columns]
        totals, kinds = (
            [row[homes] for row in read(self._measured, self._state)]
            for read in (_read_meters, _read_devices)
        )
        reports = np.vstack([totals, np.full(len(homes), now_s), kinds]) * is_served[homes]
        reports[_KIND_CHANGE] = 0  # it covers only the homes that take setpoints
        cells = self._polled_start.searchsorted(columns, side="right") - 1
        np.add.at(self._report_sums.T, cells, (reports - self._reports[:, columns]).T)
        self._reports[:, columns] = reports

    def read_arrays(self, now_s: float) -> list[Int32Array]:
        """Return the arrays of a `MeterReading`, in the order of its fields."""
        sums = self._read_sums(now_s)
        kind_rows = (_KIND_POWER, _KIND_CHANGE) if self.has_kind_sums else ()
        return [*sums[: _MEAN_AGE + 1], *(sums[rows].T.ravel() for rows in kind_rows)]

    def _read_sums(self, now_s: float) -> Int32Array:
        if not self.has_delay:
            self._send_readings(now_s)
        totals, kinds = self._readings.sum_newest(now_s), self._kind_readings.sum_newest(now_s)
        time_s = now_s * totals[_HOME_COUNT] - self._readings.sum_ages_s(_HOME_COUNT, now_s)
        true_sums = np.vstack([totals, time_s, kinds]) + self._report_sums
        sums, counts = true_sums * self._factor, true_sums[_HOME_COUNT]
        sums[_HOME_COUNT] = counts
        sums[_MEAN_AGE] = 1000 * (now_s * counts - true_sums[_MEAN_AGE]) / counts.clip(1)
        return np.where(self._is_frozen, self._frozen_sums, np.rint(sums).astype(np.int32))

    def _send_readings(self, now_s: float) -> None:
        readings = _read_meters(self._measured, self._state)
        self._readings.send_sample(readings, self._is_reachable, now_s)
        if self.has_kind_sums:
            readings = _read_devices(self._measured, self._state)
            self._kind_readings.send_sample(readings, self._is_reachable, now_s)


def _read_devices(measured: HomePowers, state: ControllerState) -> Sample:
    """Return each kind's power, and then its change."""
    return (*measured.actual_w.astype(np.int32, copy=False), *_measure_changes(measured, state))


@kernel
def _measure_changes(measured: HomePowers, state: ControllerState) -> Int32Array:
    change_w = np.empty(measured.actual_w.shape, np.int32)
    for home in range(len(measured.load_w)):
        baseline_w = compute_baseline(measured, state.remembered_w, home).power_w
        rounding_w = measured.rounding_w[REMEMBERED, home]
        change_w[0, home] = measured.actual_w[0, home] - baseline_w[0]
        change_w[1, home] = measured.actual_w[1, home] - baseline_w[1] - rounding_w
        change_w[2, home] = measured.actual_w[2, home] - baseline_w[2]
    return change_w


@kernel
def _read_meters(measured: HomePowers, state: ControllerState) -> Sample:
    readings = np.empty((_ROW_COUNT, len(measured.load_w)), np.int32)
    for home in range(len(measured.load_w)):
        total_w = sum_devices(measured.actual_w, home)
        readings[_CHANGE, home] = total_w - compute_baseline_w(measured, state, home)
        readings[_NET_EXPORT, home] = total_w - measured.load_w[home]
        readings[_HOME_COUNT, home] = 1
    return readings[_CHANGE], readings[_NET_EXPORT], readings[_HOME_COUNT]


@kernel
def _find_changes(
    measured: HomePowers, is_reachable: BoolArray, noticed_w: Int32Array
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
