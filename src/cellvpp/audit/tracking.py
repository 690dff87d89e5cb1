"""Measures the homes' true change from baseline, and the range that was feasible."""

from typing import Final

import numpy as np

from cellvpp.arrays import EXPORT, IMPORT, BoolArray, Int16Array, Int32Array, Int64Array
from cellvpp.audit.dispatches import DispatchObserver, sum_answers
from cellvpp.audit.records import Tracking
from cellvpp.audit.true_state import ControllerState, HomePowers, sum_devices
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.control.gateway_protocol import NO_ANSWER
from cellvpp.control.timing import Timing
from cellvpp.vectorisation import narrow_int32

# Rows of the per-home changes.
_TRUE: Final = 0
_MINIMUM: Final = 1
_MAXIMUM: Final = 2
_FALLBACK: Final = 3  # what the fall to the default changes


class TrackingMeter:
    """A cut-off home's uncertain range spans what it does now and what a head last knew of it."""

    def __init__(
        self,
        powers: HomePowers,
        state: ControllerState,
        dispatches: DispatchObserver,
        timing: Timing,
    ) -> None:
        self._powers, self._state, self._dispatches = powers, state, dispatches
        # Rows of what a head knows: the fallback, and the last setpoints confirmed and sent.
        fallback_s = timing.grant_lease_s + timing.baseline_memory_s
        durations_s = np.array(
            [[fallback_s], [timing.target_validity_s], [timing.target_validity_s]]
        )
        self._known_for_s = durations_s + timing.renewal_s + timing.dispatch_interval_s
        self._is_cut_off = np.zeros_like(state.is_leased)
        self._cut_off_homes = np.zeros(0, np.int64)
        self._known_w = np.zeros((3, 0), np.int32)  # one column per cut-off home
        self._range_at_cut_w = np.zeros((2, 0), np.int32)  # the lowest and the highest change
        self._cut_at_s = np.zeros(0)

    def set_cut_off_homes(self, is_cut_off: BoolArray, time_s: float) -> None:
        homes = np.flatnonzero(is_cut_off)
        changes_w = _measure_homes(self._powers, self._state, homes)
        confirmed_w = self._dispatches.confirmed_w[homes]
        confirmed_w[confirmed_w == NO_ANSWER] = 0
        known_w = np.stack((changes_w[_FALLBACK], confirmed_w, confirmed_w))
        range_w = changes_w[[_MINIMUM, _MAXIMUM]]
        cut_at_s = np.full(len(homes), time_s)
        was_cut_off, remains_cut_off = self._is_cut_off[homes], is_cut_off[self._cut_off_homes]
        known_w[:, was_cut_off] = self._known_w[:, remains_cut_off]
        range_w[:, was_cut_off] = self._range_at_cut_w[:, remains_cut_off]
        cut_at_s[was_cut_off] = self._cut_at_s[remains_cut_off]
        self._is_cut_off, self._cut_off_homes = is_cut_off, homes
        self._known_w, self._range_at_cut_w, self._cut_at_s = known_w, range_w, cut_at_s

    def measure_interval(self, time_s: float) -> Tracking:
        powers, state, homes = self._powers, self._state, self._cut_off_homes
        totals_w = _sum_all_homes(powers, state)
        lapsed_count = int(np.count_nonzero(~(state.is_leased | self._is_cut_off)))
        if not len(homes):
            return Tracking(totals_w[_TRUE], *totals_w, 0, 0, 0, 0, lapsed_home_count=lapsed_count)
        changes_w = _measure_homes(powers, state, homes)
        reachable_w = (totals_w - changes_w[:_FALLBACK].sum(axis=1)).tolist()
        is_known = time_s - self._cut_at_s < self._known_for_s
        if is_known[-1].any():
            sent_w = self._dispatches.sum_requested_by_home()[homes]
            # With an allowance, setpoints exceed what a home can do, and no head plans for that.
            np.copyto(self._known_w[-1], sent_w.clip(*self._range_at_cut_w), where=sent_w != 0)
        candidates_w = np.vstack((changes_w[[_TRUE, _FALLBACK]], self._known_w * is_known))
        return Tracking(
            true_w=totals_w[_TRUE],
            reachable_w=reachable_w[_TRUE],
            reachable_minimum_w=reachable_w[_MINIMUM],
            reachable_maximum_w=reachable_w[_MAXIMUM],
            uncertain_minimum_w=int(candidates_w.min(axis=0, initial=0).sum()),
            uncertain_maximum_w=int(candidates_w.max(axis=0, initial=0).sum()),
            cut_off_confirmed_w=sum_answers(self._dispatches.confirmed_w[homes]),
            cut_off_home_count=len(homes),
            lapsed_home_count=lapsed_count,
        )


@inline_kernel
def _clamp_total(power_w: Int16Array, limits_w: Int16Array, load_w: Int16Array, home: int) -> int:
    total_w = max(sum_devices(power_w, home), narrow_int32(-limits_w[IMPORT, home]))
    return min(total_w, narrow_int32(limits_w[EXPORT, home] + load_w[home]))


@inline_kernel
def _measure_home(powers: HomePowers, state: ControllerState, home: int) -> tuple[int, int, int]:
    """Return the true, lowest and highest change from baseline."""
    baseline_w = _clamp_total(powers.preferred_w, state.remembered_w, powers.load_w, home)
    return (
        sum_devices(powers.actual_w, home) - baseline_w,
        _clamp_total(powers.minimum_w, state.applied_w, powers.load_w, home) - baseline_w,
        _clamp_total(powers.maximum_w, state.applied_w, powers.load_w, home) - baseline_w,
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
def _measure_homes(powers: HomePowers, state: ControllerState, homes: Int64Array) -> Int32Array:
    changes_w = np.empty((4, len(homes)), np.int32)
    for index in range(len(homes)):
        home = homes[index]
        for row, change_w in enumerate(_measure_home(powers, state, home)):
            changes_w[row, index] = change_w
        default_w = _clamp_total(powers.preferred_w, state.default_w, powers.load_w, home)
        baseline_w = _clamp_total(powers.preferred_w, state.remembered_w, powers.load_w, home)
        changes_w[_FALLBACK, index] = default_w - baseline_w
    return changes_w
