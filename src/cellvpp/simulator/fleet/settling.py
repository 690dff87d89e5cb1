"""A home's devices follow a higher limit at once, and a lower one after the home's own delay."""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Float32Array, Float64Array, Int64Array
from cellvpp.audit.true_state import ControllerState
from cellvpp.compiler import inline_kernel, kernel


class _Timers(NamedTuple):
    """Arrays of shape (homes,)."""

    delay_s: Float32Array
    is_running: BoolArray
    due_s: Float64Array  # valid while the timer is running


class Settling:
    """Moves `state.applied_w` to `state.held_w`."""

    def __init__(
        self, state: ControllerState, max_delay_s: float, generator: np.random.Generator
    ) -> None:
        home_count = len(state.is_leased)
        delay_s = generator.random(home_count, np.float32) * np.float32(max_delay_s)
        self._state = state
        self._timers = _Timers(delay_s, np.zeros(home_count, np.bool_), np.zeros(home_count))

    def apply_limits(self, expiry_s: Float64Array, now_s: float) -> bool:
        """Return whether any home is still settling. A lapsed home settles from its `expiry_s`."""
        (homes,) = _mark_settling_homes(self._state, self._timers.is_running).nonzero()
        return _apply_limits(self._state, self._timers, homes, expiry_s, now_s)


@inline_kernel
def is_settling(state: ControllerState, home: int) -> bool:
    return bool(
        (state.applied_w[EXPORT, home] > state.held_w[EXPORT, home])
        | (state.applied_w[IMPORT, home] > state.held_w[IMPORT, home])
    )


@kernel
def _mark_settling_homes(state: ControllerState, is_running: BoolArray) -> BoolArray:
    """Also stop the timers of the other homes."""
    is_marked = np.empty(len(is_running), np.bool_)
    for home in range(len(is_running)):
        is_marked[home] = is_settling(state, home)
        is_running[home] &= is_marked[home]
    return is_marked


@kernel
def _apply_limits(
    state: ControllerState, timers: _Timers, homes: Int64Array, expiry_s: Float64Array, now_s: float
) -> bool:
    running_count = 0
    for index in range(len(homes)):
        settling_home = np.uint64(homes[index])
        due_s = min(now_s, expiry_s[settling_home]) + timers.delay_s[settling_home]
        if timers.is_running[settling_home]:
            due_s = min(due_s, timers.due_s[settling_home])
        timers.due_s[settling_home], timers.is_running[settling_home] = due_s, now_s < due_s
        running_count += now_s < due_s
    for direction in range(2):
        applied_w, held_w = state.applied_w[direction], state.held_w[direction]
        for home in range(len(applied_w)):
            larger_w = max(applied_w[home], held_w[home])
            applied_w[home] = larger_w if timers.is_running[home] else held_w[home]
    return running_count > 0
