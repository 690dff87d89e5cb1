"""The pulses that homes follow before their setpoints. A home ends its pulse by its own clock."""

import numpy as np

from cellvpp.numerics.arrays import KIND_COUNT, BoolArray, Float32Array, Float64Array, Int32Array
from cellvpp.numerics.compiler import noalias_kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.simulator.fleet.timers import finish_earliest_s, reduce_earliest_s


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
        is_accepted: BoolArray,
        duration_s: float,
        true_s_per_local_s: Float32Array,
        now_s: float,
    ) -> None:
        """Start a pulse at the homes in `is_accepted` that are capable of one."""
        flags, span_s = (is_accepted, self.is_capable), (now_s, float(duration_s))
        end_s = _start_pulses(flags, span_s, true_s_per_local_s, self.is_running, self._end_s)
        self._next_end_s = min(self._next_end_s, end_s)

    def end_due_pulses(self, setpoint_w: Int32Array, now_s: float) -> bool:
        """Copy `held_w` into `setpoint_w` where a pulse is due. Return whether any was."""
        if now_s < self._next_end_s:
            return False
        has_ended, self._next_end_s = _end_pulses(
            self.is_running, self._end_s, self.held_w, setpoint_w, now_s
        )
        return has_ended


@noalias_kernel
def _start_pulses(
    flags: tuple[BoolArray, BoolArray],
    span_s: tuple[float, float],
    true_s_per_local_s: Float32Array,
    is_running: BoolArray,
    ends_s: Float64Array,
) -> float:
    """Return the earliest end of the pulses that start."""
    (is_accepted, is_capable), (now_s, duration_s), next_end_s = flags, span_s, np.inf
    for home in range(len(is_running)):
        is_started = is_accepted[home] & is_capable[home]
        end_s, old_s = now_s + duration_s * np.float64(true_s_per_local_s[home]), ends_s[home]
        is_running[home] |= is_started
        ends_s[home] = end_s if is_started else old_s
        next_end_s = reduce_earliest_s(next_end_s, end_s, is_started)
    return finish_earliest_s(next_end_s)


@noalias_kernel
def _end_pulses(
    is_running: BoolArray,
    ends_s: Float64Array,
    held_w: Int32Array,
    setpoint_w: Int32Array,
    now_s: float,
) -> tuple[bool, float]:
    """Return whether any pulse has ended, and the earliest end of the others."""
    ended_count, next_end_s = 0, np.inf
    for home in range(len(is_running)):
        end_s, was_running = ends_s[home], is_running[home]
        is_due = was_running & (end_s <= now_s)
        is_running[home] = was_running ^ is_due
        next_end_s = reduce_earliest_s(next_end_s, end_s, was_running ^ is_due)
        ended_count += is_due
        for kind in range(KIND_COUNT):
            new_w, old_w = held_w[kind, home], setpoint_w[kind, home]
            setpoint_w[kind, home] = new_w if is_due else old_w
    return ended_count > 0, finish_earliest_s(next_end_s)
