"""How devices follow their controller's commands: a dead time, then a first-order lag.

The response acts on each device's commanded change from its baseline. Commands are sampled at the
physics steps into a ring, which each device reads at its own dead time.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.arrays import BoolArray, Float32Array, Int32Array, UInt8Array
from cellvpp.compiler import kernel
from cellvpp.simulator.field_settings import Span

_SPEED_COUNT: Final = 256  # distinct response times of one device kind
# After this many time constants, the lag has reduced any power to less than 0.5 W.
_DECAY_TIME_CONSTANTS: Final = 12


class _Devices(NamedTuple):
    """Arrays of shape (devices,)."""

    home: Int32Array
    speed: UInt8Array  # the index of its response time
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
        self.devices = _Devices(
            home, speed, np.ones(len(home), np.bool_), np.zeros(len(home), np.float32)
        )
        self._response_s = np.linspace(*span_s, _SPEED_COUNT)
        self._has_lag = span_s[1] > 0
        row_count = math.ceil(span_s[1] / 2 / step_s) + 3 if self._has_lag else 0
        self._commands_w = np.zeros((row_count, len(home)), np.int32)
        self._times_s: list[float] = []  # of the rows, oldest first
        self._sample_count = 0
        self._time_s = -math.inf

    def get_response_times_s(self) -> Float32Array:
        return self._response_s.astype(np.float32)[self.devices.speed]

    def reset_homes(self, homes: Int32Array) -> None:
        is_reset = np.isin(self.devices.home, homes)
        self._commands_w[:, is_reset] = self.devices.change_w[is_reset] = 0

    def follow_commands(self, change_w: Int32Array, now_s: float, is_step: bool) -> None:
        """Replace the commanded `change_w`, of shape (homes,), with what the devices achieve."""
        devices, row_count = self.devices, len(self._commands_w)
        if not self._has_lag:
            change_w[devices.home[~devices.is_responsive]] = 0
            return
        if is_step or not self._times_s:
            _sample_commands(devices, change_w, self._commands_w[self._sample_count % row_count])
            self._times_s = [*self._times_s, now_s][-row_count:]
            self._sample_count += 1
        _apply_lag(devices, self._commands_w, self._compute_taps(now_s), change_w)
        self._time_s = now_s

    def _compute_taps(self, now_s: float) -> _Taps:
        elapsed_s = max(now_s - max(self._time_s, self._times_s[0]), 1e-9)
        dead_time_s = time_constant_s = self._response_s / 2
        gain = -np.expm1(-elapsed_s / time_constant_s)
        # The mean age of the input over `elapsed_s`, as the lag weights it.
        age_s = time_constant_s - elapsed_s * (1 - gain) / gain
        samples = np.arange(self._sample_count - len(self._times_s), self._sample_count)
        position = np.interp(now_s - dead_time_s - age_s, self._times_s, samples)
        rows = np.array((np.floor(position), np.ceil(position))) % len(self._commands_w)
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
def _sample_commands(devices: _Devices, change_w: Int32Array, row_w: Int32Array) -> None:
    for device in range(len(row_w)):
        row_w[device] = change_w[np.uint32(devices.home[device])] * devices.is_responsive[device]


@kernel
def _apply_lag(
    devices: _Devices, commands_w: Int32Array, taps: _Taps, change_w: Int32Array
) -> None:
    """change += gain * (command(now - dead time) - change). `commands_w` is (rows, devices)."""
    for device in range(len(devices.home)):
        speed = devices.speed[device]
        older_w = np.float32(commands_w[taps.older_row[speed], device])
        newer_w = np.float32(commands_w[taps.newer_row[speed], device])
        input_w = older_w + taps.newer_weight[speed] * (newer_w - older_w)
        output_w = devices.change_w[device]
        output_w += taps.gain[speed] * (input_w - output_w)
        # A decaying value would otherwise end as a subnormal number, which is slow to multiply.
        devices.change_w[device] = output_w * (abs(output_w) > np.float32(1e-3))
        change_w[np.uint32(devices.home[device])] = np.rint(output_w)
