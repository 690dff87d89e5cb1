"""Measures the homes' true change from baseline, and the range that was feasible."""

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, Int16Array, Int32Array
from cellvpp.audit.records import Tracking
from cellvpp.audit.true_state import ControllerState, HomePowers, sum_devices
from cellvpp.compiler import kernel
from cellvpp.control.gateway_protocol import NO_ANSWER
from cellvpp.control.timing import Timing


class TrackingMeter:
    def __init__(self, powers: HomePowers, state: ControllerState, timing: Timing) -> None:
        self._powers, self._state = powers, state
        self.is_cut_off = np.zeros_like(state.is_leased)
        # A head may believe that a silent home follows its last setpoints for this long.
        self._memory_s = timing.target_validity_s + timing.dispatch_interval_s
        self._sequence = 0
        self._last_confirmed_w = np.zeros_like(powers.load_w)
        self._last_confirmed_at_s = np.zeros(len(powers.load_w), np.float32)

    def measure_interval(self, sequence: int, confirmed_w: Int16Array, time_s: float) -> Tracking:
        """Sum over the homes. `confirmed_w` is the acknowledgement of the newest `sequence`."""
        powers, state = self._powers, self._state
        if sequence != self._sequence:
            self._sequence, has_answered = sequence, confirmed_w != NO_ANSWER
            np.copyto(self._last_confirmed_w, confirmed_w, where=has_answered)
            np.copyto(self._last_confirmed_at_s, time_s, where=has_answered)
        homes = np.flatnonzero(self.is_cut_off).astype(np.int32)
        is_recent = self._last_confirmed_at_s[homes] >= time_s - self._memory_s
        cut_off = _sum_cut_off_homes(
            powers, state, homes, self._last_confirmed_w[homes] * is_recent
        )
        true_w, minimum_w, maximum_w = _sum_all_homes(powers, state)
        return Tracking(
            true_w=true_w,
            reachable_w=true_w - cut_off[0],
            reachable_minimum_w=minimum_w - cut_off[1],
            reachable_maximum_w=maximum_w - cut_off[2],
            uncertain_minimum_w=cut_off[3],
            uncertain_maximum_w=cut_off[4],
            cut_off_confirmed_w=sum_answers(confirmed_w[homes]),
            cut_off_home_count=len(homes),
            lapsed_home_count=int(np.count_nonzero(~(state.is_leased | self.is_cut_off))),
        )


@kernel
def sum_answers(confirmed_w: Int16Array) -> int:
    total_w = 0
    for home in range(len(confirmed_w)):
        total_w += confirmed_w[home] * (confirmed_w[home] != NO_ANSWER)
    return total_w


@kernel
def _clamp_total(power_w: Int16Array, limits_w: Int16Array, load_w: Int16Array, home: int) -> int:
    total_w = max(sum_devices(power_w, home), -limits_w[IMPORT, home])
    return int(min(total_w, limits_w[EXPORT, home] + load_w[home]))


@kernel
def _measure_home(powers: HomePowers, state: ControllerState, home: int) -> tuple[int, int, int]:
    """Return the true, lowest and highest change from baseline."""
    baseline_w = _clamp_total(powers.preferred_w, state.remembered_w, powers.load_w, home)
    return (
        sum_devices(powers.actual_w, home) - baseline_w,
        _clamp_total(powers.minimum_w, state.held_w, powers.load_w, home) - baseline_w,
        _clamp_total(powers.maximum_w, state.held_w, powers.load_w, home) - baseline_w,
    )


@kernel
def _sum_all_homes(powers: HomePowers, state: ControllerState) -> tuple[int, int, int]:
    true_w = minimum_w = maximum_w = 0
    for home in range(len(powers.load_w)):
        changes_w = _measure_home(powers, state, home)
        true_w += changes_w[0]
        minimum_w += changes_w[1]
        maximum_w += changes_w[2]
    return true_w, minimum_w, maximum_w


@kernel
def _sum_cut_off_homes(
    powers: HomePowers, state: ControllerState, homes: Int32Array, recent_setpoint_w: Int16Array
) -> tuple[int, int, int, int, int]:
    """Return the sums of `_measure_home`, and the two ends of the uncertain range."""
    true_w = minimum_w = maximum_w = uncertain_minimum_w = uncertain_maximum_w = 0
    for index in range(len(homes)):
        home = int(homes[index])
        changes_w = _measure_home(powers, state, home)
        true_w += changes_w[0]
        minimum_w += changes_w[1]
        maximum_w += changes_w[2]
        fallback_w = _clamp_total(
            powers.preferred_w, state.default_w, powers.load_w, home
        ) - _clamp_total(powers.preferred_w, state.remembered_w, powers.load_w, home)
        uncertain_minimum_w += min(0, changes_w[0], fallback_w, recent_setpoint_w[index])
        uncertain_maximum_w += max(0, changes_w[0], fallback_w, recent_setpoint_w[index])
    return true_w, minimum_w, maximum_w, uncertain_minimum_w, uncertain_maximum_w
