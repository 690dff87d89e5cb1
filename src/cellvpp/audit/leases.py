"""Checks that no home acts on an expired lease or setpoint, or applies setpoints out of order.

The checker is told which homes accepted each frame. It derives their limits and deadlines from
the frame alone, and compares those with the power that the devices really exchange.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.arrays import (
    EXPORT,
    IMPORT,
    MAX_HOME_POWER_W,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.audit.true_state import (
    APPLIED,
    ControllerState,
    HomePowers,
    clamp_total,
    create_compact_zeros,
    sum_devices,
)
from cellvpp.compiler import inline_kernel, kernel
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.timing import Timing
from cellvpp.vectorisation import get_span, narrow_int32


class _Permissions(NamedTuple):
    """What each home may do. Deadlines are in true time, for the slowest permitted clock."""

    default_w: Int32Array  # (2, homes)
    limits_w: Int32Array  # (2, homes)
    deadline_s: Float64Array
    setpoint_deadline_s: Float64Array
    settle_s: float


class _ReplacedLimits(NamedTuple):
    """The limits that one round replaced. Each stays permitted while its home may settle."""

    origin_s: float
    limits_w: Int32Array  # (2, homes)
    settled_after_s: Float32Array  # counted from `origin_s`


class LeaseChecker:
    def __init__(self, default_w: Int32Array, timing: Timing, decay_s: float = 0.0) -> None:
        """Devices may take `decay_s` to return to their baseline once their setpoints end."""
        self._decay_s, self._highest_w = decay_s, int(default_w.max(initial=0))
        # By lease id, with the time by which all its homes have settled.
        self._replaced: dict[object, tuple[float, _ReplacedLimits]] = {}
        home_count = default_w.shape[1]
        self._slowest_rate = 1 - timing.margins.clock_drift
        self._sequences = np.zeros(home_count, np.int64)
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf  # at every home
        self._permissions = _Permissions(
            default_w=default_w.copy(),
            limits_w=default_w.copy(),
            deadline_s=np.full(home_count, -np.inf),
            setpoint_deadline_s=np.full(home_count, -np.inf),
            settle_s=float(timing.margins.settle_s),
        )

    def observe_envelopes(
        self, frame: Envelopes, is_accepted: BoolArray, home_start: Int32Array, now_s: float
    ) -> None:
        deadline_s = frame.token.time_s + frame.duration_s.astype(np.float64) / self._slowest_rate
        limits_w = (frame.export_limit_w, frame.import_limit_w)
        held_w, highest_w = self._permissions.limits_w, self._highest_w
        if (key := (frame.lease_id, highest_w > np.iinfo(np.int16).max)) in self._replaced:
            _, replaced = self._replaced[key]
        else:
            replaced = _ReplacedLimits(
                now_s,
                create_compact_zeros(held_w.shape, highest_w),
                np.zeros(len(is_accepted), np.float32),
            )
        self._replaced[key] = now_s + self._permissions.settle_s, replaced
        new_w = _replace_limits(self._permissions, is_accepted, limits_w, replaced, now_s)
        self._highest_w = max(highest_w, new_w)
        self._record_defaults(frame, is_accepted, now_s)
        _record_deadlines(self._permissions, is_accepted, deadline_s, home_start)
        for cap_w in (frame.generation_cap_w, frame.load_cap_w):
            if cap_w is not None:
                deadlines_s = self._permissions.setpoint_deadline_s, self._permissions.deadline_s
                np.copyto(*deadlines_s, where=is_accepted & (cap_w >= 0))
        self._envelopes_live_until_s = self._permissions.deadline_s.min()

    def observe_setpoints(self, frame: Setpoints, is_accepted: BoolArray) -> int:
        """Return the number of homes that accepted `frame` after a higher sequence."""
        deadline_s = frame.token.time_s + frame.duration_s / self._slowest_rate
        self._setpoints_live_until_s = min(self._setpoints_live_until_s, deadline_s)
        return _record_setpoints(
            self._sequences,
            self._permissions.setpoint_deadline_s,
            is_accepted,
            frame.lease_id.sequence,
            deadline_s,
        )

    def find_dispatched_homes(self, sequence: int) -> BoolArray:
        return np.asarray(self._sequences >= sequence)

    def observe_reboot(self, homes: Int32Array) -> None:
        self._sequences[homes] = 0
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf
        self._permissions.deadline_s[homes] = -np.inf
        for _, replaced in self._replaced.values():
            replaced.limits_w[:, homes] = 0
        self._permissions.setpoint_deadline_s[homes] = -np.inf

    def check_homes(
        self, powers: HomePowers, state: ControllerState, now_s: float
    ) -> dict[str, int]:
        """Return the number of homes that commit each kind of fault."""
        permissions = self._permissions
        expired_count = dispatched_count = 0
        if self._setpoints_live_until_s < now_s <= self._envelopes_live_until_s:
            self._setpoints_live_until_s = permissions.setpoint_deadline_s.min()
        if not (now_s <= self._envelopes_live_until_s and now_s <= self._setpoints_live_until_s):
            expired_count, dispatched_count = _count_expired(
                permissions, powers, state, now_s, self._decay_s
            )
        return {
            "hold an expired lease": expired_count,
            "exceed their envelope": self._count_outside(powers, now_s),
            "follow an expired setpoint": dispatched_count,
        }

    def _record_defaults(self, frame: Envelopes, is_accepted: BoolArray, now_s: float) -> None:
        """A default that the frame replaces stays permitted while its home may settle."""
        default_w, settle_s = self._permissions.default_w, self._permissions.settle_s
        for direction, new_w in enumerate((frame.default_export_w, frame.default_import_w)):
            if new_w is None:
                continue
            is_replaced = is_accepted & (new_w >= 0)
            if (is_replaced & (new_w < default_w[direction])).any():
                settled_after_s = np.full(len(new_w), settle_s, np.float32)
                replaced = _ReplacedLimits(now_s, default_w * is_replaced, settled_after_s)
                self._replaced[object()] = now_s + settle_s, replaced
            np.copyto(default_w[direction], new_w, where=is_replaced)

    def _count_outside(self, powers: HomePowers, now_s: float) -> int:
        """Count the homes beyond their default and every limit that they held within `settle_s`."""
        self._replaced = {key: item for key, item in self._replaced.items() if item[0] >= now_s}
        homes = np.flatnonzero(_find_homes_outside(self._permissions, powers, now_s))
        unpermitted_w = _list_unpermitted_w(self._permissions, powers, now_s, homes)
        for _, replaced in reversed(self._replaced.values()):
            homes = homes[: _clear_permitted(replaced, now_s, unpermitted_w, homes)]
        return len(homes)


@kernel
def _replace_limits(
    permissions: _Permissions,
    is_accepted: BoolArray,
    limits_w: tuple[Int32Array, Int32Array],
    replaced: _ReplacedLimits,
    now_s: float,
) -> int:
    """Return the highest of `limits_w`."""
    highest_w = narrow_int32(0)
    for direction in range(2):
        row_w = limits_w[direction]
        for home in range(len(is_accepted)):
            new_w, held_w = max(row_w[home], narrow_int32(0)), permissions.limits_w[direction, home]
            old_w = replaced.limits_w[direction, home]
            replaced.limits_w[direction, home] = held_w if is_accepted[home] else old_w
            permissions.limits_w[direction, home] = new_w if is_accepted[home] else held_w
            highest_w = max(highest_w, new_w)
    offset_s = permissions.settle_s - replaced.origin_s
    for home in range(len(is_accepted)):
        new_s = np.float32(min(permissions.deadline_s[home], now_s) + offset_s)
        old_s = replaced.settled_after_s[home]
        replaced.settled_after_s[home] = new_s if is_accepted[home] else old_s
    return highest_w


@kernel
def _record_deadlines(
    permissions: _Permissions,
    is_accepted: BoolArray,
    deadline_s: Float64Array,
    home_start: Int32Array,
) -> None:
    for cell in range(len(deadline_s)):
        cell_deadline_s = deadline_s[cell]
        for index in get_span(home_start, cell):
            if is_accepted[index]:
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
        previous, previous_s = sequences[home], deadlines_s[home]
        count += is_accepted[home] & (sequence < previous)
        sequences[home] = sequence if is_accepted[home] else previous
        deadlines_s[home] = deadline_s if is_accepted[home] else previous_s
    return count


@kernel
def _find_homes_outside(permissions: _Permissions, powers: HomePowers, now_s: float) -> BoolArray:
    """Mark the homes that are beyond both their default and their newest limit."""
    is_outside = np.empty(len(powers.load_w), np.bool_)
    for home in range(len(is_outside)):
        export_w, import_w = _compute_unpermitted_w(permissions, powers, now_s, home)
        is_outside[home] = (export_w | import_w) != 0
    return is_outside


@kernel
def _list_unpermitted_w(
    permissions: _Permissions, powers: HomePowers, now_s: float, homes: Int64Array
) -> Int32Array:
    """Return an array of shape (2, len(`homes`))."""
    unpermitted_w = np.empty((2, len(homes)), np.int32)
    for index, home in enumerate(homes):
        powers_w = _compute_unpermitted_w(permissions, powers, now_s, home)
        unpermitted_w[EXPORT, index], unpermitted_w[IMPORT, index] = powers_w
    return unpermitted_w


@inline_kernel
def _compute_unpermitted_w(
    permissions: _Permissions, powers: HomePowers, now_s: float, home: int
) -> tuple[int, int]:
    """Return the home's export and import, or 0 where the default or newest limit allows it."""
    total_w = sum_devices(powers.actual_w, home)
    is_live = now_s - permissions.settle_s <= permissions.deadline_s[home]
    return (
        _keep_excess_w(permissions, EXPORT, home, is_live, total_w - powers.load_w[home]),
        _keep_excess_w(permissions, IMPORT, home, is_live, -total_w),
    )


@inline_kernel
def _keep_excess_w(
    permissions: _Permissions, direction: int, home: int, is_live: bool, power_w: int
) -> int:
    limit_w = narrow_int32(permissions.limits_w[direction, home] * is_live)
    is_excess = narrow_int32(power_w) > max(permissions.default_w[direction, home], limit_w)
    return narrow_int32(min(narrow_int32(power_w), narrow_int32(MAX_HOME_POWER_W + 1)) * is_excess)


@kernel
def _clear_permitted(
    replaced: _ReplacedLimits, now_s: float, unpermitted_w: Int32Array, homes: Int64Array
) -> int:
    """Move the `homes` still beyond their limits, and their powers, to the front. Count them."""
    elapsed_s, count = np.float32(now_s - replaced.origin_s), 0
    for index, home in enumerate(homes):
        has_settled = elapsed_s > replaced.settled_after_s[home]
        for direction in range(2):
            power_w = unpermitted_w[direction, index]
            is_excess = has_settled | (power_w > replaced.limits_w[direction, home])
            unpermitted_w[direction, count] = power_w * is_excess
        homes[count] = home
        count += (unpermitted_w[EXPORT, count] | unpermitted_w[IMPORT, count]) != 0
    return count


@kernel
def _count_expired(
    permissions: _Permissions,
    powers: HomePowers,
    state: ControllerState,
    now_s: float,
    decay_s: float,
) -> tuple[int, int]:
    """Count the homes that hold an expired lease, and those that follow expired setpoints.

    The latter still command the setpoints, or are off their baseline `decay_s` later.
    """
    lease_count = count = 0
    for home in range(len(powers.load_w)):
        lease_count += state.is_leased[home] & (now_s > permissions.deadline_s[home])
        baseline_w = clamp_total(powers.preferred_w, state.applied_w, powers.load_w, home)
        baseline_w += powers.rounding_w[APPLIED, home]
        is_off_baseline = sum_devices(powers.actual_w, home) != baseline_w
        setpoint_w = state.setpoint_w
        is_commanding = (setpoint_w[0, home] | setpoint_w[1, home] | setpoint_w[2, home]) != 0
        expired_s = now_s - min(permissions.deadline_s[home], permissions.setpoint_deadline_s[home])
        count += ((expired_s > 0) & is_commanding) | ((expired_s > decay_s) & is_off_baseline)
    return lease_count, count
