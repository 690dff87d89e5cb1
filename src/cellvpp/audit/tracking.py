"""Measures the homes' true change from baseline, and the range that was feasible."""

import numpy as np

from cellvpp.audit.records import Tracking
from cellvpp.audit.true_state import (
    ControllerState,
    HomePowers,
    clamp_total,
    compute_true_baseline_w,
    sum_devices,
)
from cellvpp.numerics.arrays import BATTERY, BoolArray, Int64Array
from cellvpp.numerics.compiler import inline_kernel, kernel


class TrackingMeter:
    """Measures one shard, and apart from it the homes that the scenario has not cut off."""

    def __init__(self, powers: HomePowers, state: ControllerState, is_polled: BoolArray) -> None:
        self._powers, self._state, self._is_polled = powers, state, is_polled
        self.set_cut_off_homes(np.zeros_like(state.is_leased))

    def set_cut_off_homes(self, is_cut_off: BoolArray) -> None:
        self._is_cut_off, self._cut_off_homes = is_cut_off, np.flatnonzero(is_cut_off)

    def measure_step(self) -> tuple[int, int]:
        """Return the true change from baseline and the net export."""
        return _sum_true_power(self._powers, self._state)

    def measure_homes(self, members: BoolArray) -> tuple[int, int]:
        """Return `measure_step` of the homes `members`."""
        powers, homes = self._powers, np.flatnonzero(members)
        net_export_w = powers.actual_w[:, homes].sum(dtype=np.int64) - powers.load_w[homes].sum()
        return int(_sum_homes(powers, self._state, homes)[0]), int(net_export_w)

    def measure_interval(
        self,
        lacks_setpoints: BoolArray | bool = False,
        is_unaddressed: BoolArray | bool = False,
        members: BoolArray | bool = True,
    ) -> Tracking:
        """`lacks_setpoints` marks the direct homes that the newest dispatch has not reached."""
        powers, state, homes = self._powers, self._state, self._cut_off_homes
        if isinstance(members, bool):
            true_w, minimum_w, maximum_w = _sum_all_homes(powers, state)
        else:
            homes = homes[members[homes]]
            true_w, minimum_w, maximum_w = _sum_homes(
                powers, state, np.flatnonzero(members)
            ).tolist()
        cut_off_w, cut_off_minimum_w, cut_off_maximum_w = _sum_homes(powers, state, homes).tolist()
        # A polled home takes no setpoints, so only a block can move it from its true change.
        polled = np.flatnonzero(self._is_polled & ~self._is_cut_off & members)
        polled_w, polled_minimum_w, polled_maximum_w = _sum_homes(powers, state, polled).tolist()
        block_w = _sum_block_ranges(powers, state, polled).tolist()
        is_undispatched = (self._is_cut_off | is_unaddressed) & lacks_setpoints
        undispatched_w, lapsed_w = (
            int(_sum_homes(powers, state, np.flatnonzero(mask & members))[0])
            for mask in (is_undispatched, ~(is_undispatched | state.is_leased))
        )
        return Tracking(
            true_w=true_w,
            reachable_w=true_w - cut_off_w,
            reachable_minimum_w=minimum_w - cut_off_minimum_w - polled_minimum_w + polled_w,
            reachable_maximum_w=maximum_w - cut_off_maximum_w - polled_maximum_w + polled_w,
            cut_off_home_count=len(homes),
            undispatched_w=undispatched_w,
            lapsed_w=lapsed_w,
            polled_w=polled_w,
            polled_change_minimum_w=block_w[0],
            polled_change_maximum_w=block_w[1],
            polled_net_export_minimum_w=block_w[2],
            polled_net_export_maximum_w=block_w[3],
        )


@inline_kernel
def _measure_home(powers: HomePowers, state: ControllerState, home: int) -> tuple[int, int, int]:
    """Return the true, lowest and highest change from baseline."""
    baseline_w = compute_true_baseline_w(powers, state, home)
    return (
        sum_devices(powers.actual_w, home) - baseline_w,
        clamp_total(powers.minimum_w, state.applied_w, powers.load_w, home) - baseline_w,
        clamp_total(powers.maximum_w, state.applied_w, powers.load_w, home) - baseline_w,
    )


@kernel
def _sum_true_power(powers: HomePowers, state: ControllerState) -> tuple[int, int]:
    change_w = net_export_w = 0
    for home in range(len(powers.load_w)):
        total_w = sum_devices(powers.actual_w, home)
        change_w += total_w - compute_true_baseline_w(powers, state, home)
        net_export_w += total_w - powers.load_w[home]
    return change_w, net_export_w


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
def _sum_homes(powers: HomePowers, state: ControllerState, homes: Int64Array) -> Int64Array:
    sums_w = np.zeros(3, np.int64)
    for home in homes:
        for index, change_w in enumerate(_measure_home(powers, state, home)):
            sums_w[index] += change_w
    return sums_w


@kernel
def _sum_block_ranges(powers: HomePowers, state: ControllerState, homes: Int64Array) -> Int64Array:
    """Return the lowest and highest change in a block of a change, and then of a net export.

    Batteries serve both kinds. For a net export, the export or the import limit can also be zero.
    """
    sums_w = np.zeros(4, np.int64)
    for home in homes:
        baseline_w = compute_true_baseline_w(powers, state, home)
        _, minimum_w, maximum_w = _measure_home(powers, state, home)
        others_w = sum_devices(powers.preferred_w, home) - powers.preferred_w[BATTERY, home]
        low_w = min(max(others_w + powers.minimum_w[BATTERY, home] - baseline_w, minimum_w), 0)
        high_w = max(min(others_w + powers.maximum_w[BATTERY, home] - baseline_w, maximum_w), 0)
        sums_w[0] += low_w
        sums_w[1] += high_w
        sums_w[2] += min(low_w, max(powers.load_w[home] - baseline_w, minimum_w))
        sums_w[3] += max(high_w, min(-baseline_w, maximum_w))
    return sums_w
