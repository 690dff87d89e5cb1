"""Checks that no home acts on an expired lease or setpoint, or applies setpoints out of order.

The checker is told which homes accepted each frame. It derives their limits and deadlines from
the frame alone, and compares those with the power that the devices really exchange.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    BoolArray,
    Float64Array,
    Int16Array,
    Int32Array,
    Int64Array,
)
from cellvpp.audit.true_state import ControllerState, HomePowers, sum_devices
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.timing import Timing
from cellvpp.vectorisation import get_span, narrow_int32


class _Permissions(NamedTuple):
    """What each home may do. Deadlines are in true time, for the slowest permitted clock."""

    default_w: Int16Array  # (2, homes)
    limits_w: Int16Array  # (2, homes)
    deadline_s: Float64Array
    replaced_w: Int16Array  # (2, homes) what was permitted when `limits_w` arrived
    replaced_at_s: Float64Array
    setpoint_deadline_s: Float64Array
    settle_s: float


class LeaseChecker:
    def __init__(self, default_w: Int16Array, timing: Timing) -> None:
        home_count = default_w.shape[1]
        self._slowest_rate = 1 - timing.margins.clock_drift
        self._sequences = np.zeros(home_count, np.int64)
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf  # at every home
        self._permissions = _Permissions(
            default_w=default_w,
            limits_w=default_w.copy(),
            deadline_s=np.full(home_count, -np.inf),
            replaced_w=default_w.copy(),
            replaced_at_s=np.full(home_count, -np.inf),
            setpoint_deadline_s=np.full(home_count, -np.inf),
            settle_s=float(timing.margins.settle_s),
        )

    def observe_envelopes(
        self, frame: Envelopes, is_accepted: BoolArray, home_start: Int32Array, now_s: float
    ) -> None:
        deadline_s = frame.token.time_s + frame.duration_s.astype(np.float64) / self._slowest_rate
        limits_w = (frame.export_limit_w, frame.import_limit_w)
        _record_envelopes(self._permissions, is_accepted, limits_w, deadline_s, home_start, now_s)
        self._envelopes_live_until_s = self._permissions.deadline_s.min()

    def observe_setpoints(self, frame: Setpoints, is_accepted: BoolArray) -> int:
        """Return the number of homes that accepted `frame` after a higher sequence."""
        count = _record_setpoints(
            self._sequences,
            self._permissions.setpoint_deadline_s,
            is_accepted,
            frame.lease_id.sequence,
            frame.token.time_s + frame.duration_s / self._slowest_rate,
        )
        self._setpoints_live_until_s = self._permissions.setpoint_deadline_s.min()
        return count

    def observe_reboot(self, homes: Int32Array) -> None:
        self._sequences[homes] = 0
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf
        self._permissions.deadline_s[homes] = -np.inf
        self._permissions.replaced_at_s[homes] = -np.inf
        self._permissions.setpoint_deadline_s[homes] = -np.inf

    def check_homes(
        self, powers: HomePowers, state: ControllerState, now_s: float
    ) -> dict[str, int]:
        """Return the number of homes that commit each kind of fault."""
        permissions = self._permissions
        expired_count = dispatched_count = 0
        if not (now_s <= self._envelopes_live_until_s and now_s <= self._setpoints_live_until_s):
            expired_count = _count_expired(permissions, state.is_leased, now_s)
            dispatched_count = _count_dispatched(permissions, powers, state, now_s)
        return {
            "hold an expired lease": expired_count,
            "exceed their envelope": _count_outside(permissions, powers, now_s),
            "follow an expired setpoint": dispatched_count,
        }


@inline_kernel
def _get_permitted_w(permissions: _Permissions, direction: int, home: int, now_s: float) -> int:
    settled_s = now_s - permissions.settle_s
    default_w = permissions.default_w[direction, home]
    limit_w = permissions.limits_w[direction, home]
    replaced_w = permissions.replaced_w[direction, home]
    return narrow_int32(
        max(
            default_w,
            limit_w if settled_s <= permissions.deadline_s[home] else default_w,
            replaced_w if settled_s <= permissions.replaced_at_s[home] else default_w,
        )
    )


@kernel
def _record_envelopes(
    permissions: _Permissions,
    is_accepted: BoolArray,
    limits_w: tuple[Int16Array, Int16Array],
    deadline_s: Float64Array,
    home_start: Int32Array,
    now_s: float,
) -> None:
    for direction in range(2):
        new_w = limits_w[direction]
        for home in range(len(is_accepted)):
            permitted_w = _get_permitted_w(permissions, direction, home, now_s)
            if is_accepted[home]:
                permissions.replaced_w[direction, home] = permitted_w
                permissions.limits_w[direction, home] = new_w[home]
    for cell in range(len(deadline_s)):
        cell_deadline_s = deadline_s[cell]
        for index in get_span(home_start, cell):
            if is_accepted[index]:
                permissions.replaced_at_s[index] = now_s
                permissions.deadline_s[index] = cell_deadline_s


@kernel
def _record_setpoints(
    sequences: Int64Array,
    deadlines_s: Float64Array,
    is_accepted: BoolArray,
    sequence: int,
    deadline_s: float,
) -> int:
    count = 0
    for home in range(len(is_accepted)):
        if is_accepted[home]:
            count += sequence < sequences[home]
            sequences[home] = sequence
            deadlines_s[home] = deadline_s
    return count


@kernel
def _count_expired(permissions: _Permissions, is_leased: BoolArray, now_s: float) -> int:
    count = 0
    for home in range(len(is_leased)):
        count += is_leased[home] & (now_s > permissions.deadline_s[home])
    return count


@kernel
def _count_outside(permissions: _Permissions, powers: HomePowers, now_s: float) -> int:
    count = 0
    for home in range(len(powers.load_w)):
        total_w = sum_devices(powers.actual_w, home)
        export_w, import_w = narrow_int32(total_w - powers.load_w[home]), narrow_int32(-total_w)
        exceeds_export = export_w > _get_permitted_w(permissions, EXPORT, home, now_s)
        count += exceeds_export | (import_w > _get_permitted_w(permissions, IMPORT, home, now_s))
    return count


@kernel
def _count_dispatched(
    permissions: _Permissions, powers: HomePowers, state: ControllerState, now_s: float
) -> int:
    """Count the homes that differ from their baseline without a live lease and setpoint."""
    count = 0
    for home in range(len(powers.load_w)):
        lowest_w = narrow_int32(-state.applied_w[IMPORT, home])
        highest_w = narrow_int32(state.applied_w[EXPORT, home] + powers.load_w[home])
        baseline_w = min(max(sum_devices(powers.preferred_w, home), lowest_w), highest_w)
        deadline_s = min(permissions.deadline_s[home], permissions.setpoint_deadline_s[home])
        count += (now_s > deadline_s) & (sum_devices(powers.actual_w, home) != baseline_w)
    return count
