"""How devices follow their controller's commands: a dead time, then a first-order lag.

The response acts on each device's commanded change from its baseline. Commands are sampled at the
physics steps into a ring, which each device reads at its own dead time.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import BoolArray, Float32Array, Int32Array
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.numerics.vectorisation import get_span
from cellvpp.simulator.field_settings import Span

_SPEED_COUNT: Final = 256  # distinct response times of one device kind
# After this many time constants, the lag has reduced any power to less than 0.5 W.
_DECAY_TIME_CONSTANTS: Final = 12


class _Devices(NamedTuple):
    """Arrays of shape (devices,), sorted by response time so that ring reads are contiguous."""

    home: Int32Array
    speed_start: Int32Array  # (_SPEED_COUNT + 1,) the first device of each response time
    is_responsive: BoolArray
    change_w: Float32Array  # the output of the lag


class _Taps(NamedTuple):
    """For each response time, the two ring rows that hold its input, and its lag's gain."""

    older_row: NDArray[np.uint32]
    newer_row: NDArray[np.uint32]
    newer_weight: Float32Array
    gain: Float32Array


class DeviceResponse:
    """The devices of one kind in one shard."""

    def __init__(
        self, rating_w: Int32Array, span_s: Span, step_s: float, generator: np.random.Generator
    ) -> None:
        home = np.flatnonzero(rating_w).astype(np.int32)
        speed = generator.integers(_SPEED_COUNT, size=len(home), dtype=np.uint8)
        order = np.argsort(speed, kind="stable")
        speed_start = np.searchsorted(speed[order], np.arange(_SPEED_COUNT + 1)).astype(np.int32)
        self.devices = _Devices(
            home[order],
            speed_start,
            np.ones(len(home), np.bool_),
            create_sparse_zeros(home.shape, np.float32),
        )
        self._response_s = np.linspace(*span_s, _SPEED_COUNT)
        self._has_lag = span_s[1] > 0
        row_count = math.ceil(span_s[1] / 2 / step_s) + 3 if self._has_lag else 0
        # The ring is the largest array, so it has 16 bits. A battery can swing twice its rating.
        self._unit_w = np.float32(2 * rating_w.max(initial=0) // np.iinfo(np.int16).max + 1)
        self._commands = np.zeros((row_count, len(home)), np.int16)
        self._times_s: list[float] = []  # of the rows, oldest first
        self._sample_count = 0
        self._time_s = -math.inf

    def get_response_times_s(self) -> Float32Array:
        return self._response_s.astype(np.float32).repeat(np.diff(self.devices.speed_start))

    def reset_homes(self, homes: Int32Array) -> None:
        is_reset = np.isin(self.devices.home, homes)
        self._commands[:, is_reset] = self.devices.change_w[is_reset] = 0

    def follow_commands(self, change_w: Int32Array, now_s: float, is_step: bool) -> None:
        """Replace the commanded `change_w`, of shape (homes,), with what the devices achieve."""
        devices, row_count = self.devices, len(self._commands)
        if not self._has_lag:
            change_w[devices.home[~devices.is_responsive]] = 0
            return
        if is_step or not self._times_s:
            _sample_commands(
                devices, change_w, self._unit_w, self._commands[self._sample_count % row_count]
            )
            self._times_s = [*self._times_s, now_s][-row_count:]
            self._sample_count += 1
        _apply_lag(devices, self._commands, self._unit_w, self._compute_taps(now_s), change_w)
        self._time_s = now_s

    def _compute_taps(self, now_s: float) -> _Taps:
        elapsed_s = max(now_s - max(self._time_s, self._times_s[0]), 1e-9)
        dead_time_s = time_constant_s = self._response_s / 2
        gain = -np.expm1(-elapsed_s / time_constant_s)
        # The mean age of the input over `elapsed_s`, as the lag weights it.
        age_s = time_constant_s - elapsed_s * (1 - gain) / gain
        samples = np.arange(self._sample_count - len(self._times_s), self._sample_count)
        position = np.interp(now_s - dead_time_s - age_s, self._times_s, samples)
        rows = np.array((np.floor(position), np.ceil(position))) % len(self._commands)
        older_row, newer_row = rows.astype(np.uint32)
        return _Taps(
            older_row, newer_row, (position % 1).astype(np.float32), gain.astype(np.float32)
        )


def compute_decay_s(longest_response_s: float, step_s: float) -> float:
    """Return the time after a command's end by which every device is back at its baseline."""
    if not longest_response_s:
        return 0.0
    return longest_response_s / 2 * (1 + _DECAY_TIME_CONSTANTS) + 2 * step_s


@kernel
def _sample_commands(
    devices: _Devices, change_w: Int32Array, unit_w: np.float32, row: NDArray[np.int16]
) -> None:
    scale = np.float32(1) / unit_w
    commands = np.empty(len(change_w), np.int16)  # small enough to be gathered from the cache
    for home in range(len(change_w)):
        commands[home] = np.int32(np.rint(np.float32(change_w[home]) * scale))
    for device in range(len(row)):
        row[device] = commands[np.uint32(devices.home[device])] * devices.is_responsive[device]


@kernel
def _apply_lag(
    devices: _Devices,
    commands: NDArray[np.int16],
    unit_w: np.float32,
    taps: _Taps,
    change_w: Int32Array,
) -> None:
    """change += gain * (command(now - dead time) - change). `commands` is (rows, devices)."""
    for speed in range(_SPEED_COUNT):
        older, newer = commands[taps.older_row[speed]], commands[taps.newer_row[speed]]
        newer_unit_w, gain = taps.newer_weight[speed] * unit_w, taps.gain[speed]
        older_unit_w = unit_w - newer_unit_w
        for device in get_span(devices.speed_start, speed):
            input_w = older_unit_w * older[device] + newer_unit_w * newer[device]
            output_w = devices.change_w[device] + gain * (input_w - devices.change_w[device])
            # A decaying value would otherwise end as a subnormal number, which is slow to multiply.
            devices.change_w[device] = output_w * (abs(output_w) > np.float32(1e-3))
    for index in range(len(devices.home)):
        change_w[np.uint32(devices.home[index])] = np.rint(devices.change_w[index])
