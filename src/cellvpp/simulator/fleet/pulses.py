"""The pulses that homes follow before their setpoints. A home ends its pulse by its own clock."""

import numpy as np

from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float32Array, Int32Array, Int64Array
from cellvpp.numerics.sparse_arrays import create_sparse_zeros


class HomePulses:
    """While a home's pulse runs, `held_w` (kinds, homes) has the setpoints that follow it."""

    def __init__(self, home_count: int) -> None:
        self.is_capable: BoolArray = np.ones(home_count, np.bool_)  # the others ignore pulses
        self.is_running: BoolArray = np.zeros(home_count, np.bool_)
        self.held_w: Int32Array = create_sparse_zeros((KIND_COUNT, home_count), np.int32)
        self._end_s = create_sparse_zeros((home_count,), np.float64)
        self._next_end_s = np.inf  # a lower bound

    def start_pulses(
        self,
        is_started: BoolArray,
        duration_s: float,
        true_s_per_local_s: Float32Array,
        now_s: float,
    ) -> None:
        homes = np.flatnonzero(is_started)
        end_s = now_s + duration_s * true_s_per_local_s[homes].astype(np.float64)
        self.is_running[homes], self._end_s[homes] = True, end_s
        self._next_end_s = min(self._next_end_s, end_s.min(initial=np.inf))

    def end_due_pulses(self, setpoint_w: Int32Array, now_s: float) -> bool:
        """Copy `held_w` into `setpoint_w` where a pulse is due. Return whether any was."""
        if now_s < self._next_end_s:
            return False
        homes: Int64Array = np.flatnonzero(self.is_running & (self._end_s <= now_s))
        setpoint_w[:, homes], self.is_running[homes] = self.held_w[:, homes], False
        self._next_end_s = self._end_s.min(initial=np.inf, where=self.is_running)
        return len(homes) > 0
