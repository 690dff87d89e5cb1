"""How devices follow their controller's commands: a dead time, then a first-order lag.

The response acts on each device's commanded change from its baseline. Commands are sampled at the
physics steps into a ring, which each device reads at its own dead time.
"""

import math
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.numerics.arrays import BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.numerics.compiler import kernel, noalias_kernel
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


# Two arrays of shape (2, _SPEED_COUNT). For each response time: the older and the newer ring row
# that hold its input, and then the weight of the newer row and the lag's gain.
_Taps = tuple[NDArray[np.uint32], Float32Array]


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
        time_constant_s = self._response_s / 2
        return _compute_taps(
            (time_constant_s, -np.expm1(-elapsed_s / time_constant_s)),
            (now_s, elapsed_s),
            np.array(self._times_s, np.float64),
            self._sample_count,
            len(self._commands),
        )


def compute_decay_s(longest_response_s: float, step_s: float) -> float:
    """Return the time after a command's end by which every device is back at its baseline."""
    if not longest_response_s:
        return 0.0
    return longest_response_s / 2 * (1 + _DECAY_TIME_CONSTANTS) + 2 * step_s


@kernel
def _compute_taps(
    lags: tuple[Float64Array, Float64Array],
    clock_s: tuple[float, float],
    times_s: Float64Array,
    sample_count: int,
    row_count: int,
) -> _Taps:
    """`lags` has the time constants and gains, and `clock_s` the time and the elapsed time."""
    (time_constants_s, gains), (now_s, elapsed_s) = lags, clock_s
    rows, weights = np.empty((2, _SPEED_COUNT), np.uint32), np.empty((2, _SPEED_COUNT), np.float32)
    index, last = 0, len(times_s) - 1
    for speed in range(_SPEED_COUNT - 1, -1, -1):
        dead_time_s, gain = time_constants_s[speed], gains[speed]
        # The mean age of the input over `elapsed_s`, as the lag weights it.
        age_s = time_constants_s[speed] - elapsed_s * (1 - gain) / gain
        input_s = now_s - dead_time_s - age_s
        while index and times_s[index] > input_s:
            index -= 1
        while index < last and times_s[index + 1] <= input_s:
            index += 1
        position = float(sample_count - len(times_s) + index)
        if index < last and input_s > times_s[index]:
            position += 1 / (times_s[index + 1] - times_s[index]) * (input_s - times_s[index])
        rows[0, speed] = np.uint32(math.floor(position)) % np.uint32(row_count)
        rows[1, speed] = np.uint32(math.ceil(position)) % np.uint32(row_count)
        weights[0, speed], weights[1, speed] = position - math.floor(position), gain
    return rows, weights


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


@noalias_kernel
def _apply_lag(
    devices: _Devices,
    commands: NDArray[np.int16],
    unit_w: np.float32,
    taps: _Taps,
    change_w: Int32Array,
) -> None:
    """change += gain * (command(now - dead time) - change). `commands` is (rows, devices)."""
    rows, weights = taps
    for speed in range(_SPEED_COUNT):
        older, newer = rows[0, speed], rows[1, speed]
        newer_unit_w, gain = weights[0, speed] * unit_w, weights[1, speed]
        older_unit_w = unit_w - newer_unit_w
        for device in get_span(devices.speed_start, speed):
            input_w = (
                older_unit_w * commands[older, device] + newer_unit_w * commands[newer, device]
            )
            output_w = devices.change_w[device] + gain * (input_w - devices.change_w[device])
            # A decaying value would otherwise end as a subnormal number, which is slow to multiply.
            devices.change_w[device] = output_w * (abs(output_w) > np.float32(1e-3))
    for index in range(len(devices.home)):
        change_w[np.uint32(devices.home[index])] = np.rint(devices.change_w[index])
