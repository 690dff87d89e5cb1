"""A home's devices follow a higher limit at once, and a lower one after the home's own delay."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Float32Array, Float64Array
from cellvpp.audit.true_state import ControllerState
from cellvpp.compiler import inline_kernel, kernel


class Settling:
    """Moves `state.applied_w` to `state.held_w`."""

    def __init__(self, state: ControllerState, delay_s: Float32Array) -> None:
        self._state, self._delay_s = state, delay_s
        self._settled_at_s = np.full(len(delay_s), np.inf)

    def apply_limits(self, expiry_s: Float64Array, now_s: float) -> bool:
        """Return whether any home is still settling. A lapsed home settles from its `expiry_s`."""
        return _apply_limits(self._state, expiry_s, self._delay_s, self._settled_at_s, now_s)


@inline_kernel
def is_settling(state: ControllerState, home: int) -> bool:
    return bool(
        (state.applied_w[EXPORT, home] > state.held_w[EXPORT, home])
        | (state.applied_w[IMPORT, home] > state.held_w[IMPORT, home])
    )


@kernel
def _apply_limits(
    state: ControllerState,
    expiry_s: Float64Array,
    delay_s: Float32Array,
    settled_at_s: Float64Array,
    now_s: float,
) -> bool:
    remaining_count = 0
    for home in range(len(delay_s)):
        due_s = min(settled_at_s[home], min(now_s, expiry_s[home]) + delay_s[home])
        is_waiting = is_settling(state, home) & (now_s < due_s)
        settled_at_s[home] = due_s if is_waiting else np.inf
        remaining_count += is_waiting
    for direction in range(2):
        for home in range(len(delay_s)):
            held_w = state.held_w[direction, home]
            waiting_w = max(held_w, state.applied_w[direction, home])
            state.applied_w[direction, home] = waiting_w if settled_at_s[home] < np.inf else held_w
    return remaining_count > 0
