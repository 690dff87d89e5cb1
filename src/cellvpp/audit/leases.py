"""Checks that no home acts on an expired lease or setpoint, or applies setpoints out of order.

The checker is told which homes accepted each frame. It derives their limits and deadlines from
the frame alone, and compares those with the power that the devices really exchange.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.audit.lowered_limits import LoweredLimits, raise_to_lowered_limits
from cellvpp.audit.true_state import (
    APPLIED,
    ControllerState,
    HomePowers,
    clamp_total,
    sum_devices,
)
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    MAX_HOME_POWER_W,
    UNKNOWN,
    BoolArray,
    Float64Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import inline_kernel, kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span, narrow_int32
from cellvpp.protocol.gateway_frames import Envelopes, Setpoints
from cellvpp.protocol.timing import Timing

_FAULTS: Final = ("hold an expired lease", "exceed their envelope", "follow an expired setpoint")
_MAX_LOWERED_COUNT: Final = 8  # parts, each of which costs a call in every check
_CHECK_BLOCK_LENGTH: Final = 1024  # homes whose powers stay in the cache between two checks
_BLOCK_LENGTH: Final = 128  # homes that are searched one by one if any has a lower limit


class _Permissions(NamedTuple):
    """What each home may do. Deadlines are in true time, for the slowest permitted clock."""

    default_w: Int32Array  # (2, homes)
    limits_w: Int32Array  # (2, homes)
    has_lease: BoolArray  # false once the home has fallen to its default
    deadline_s: Float64Array
    setpoint_deadline_s: Float64Array
    settle_s: float


class LeaseChecker:
    def __init__(self, default_w: Int32Array, timing: Timing, decay_s: float = 0.0) -> None:
        """Devices may take `decay_s` to return to their baseline once their setpoints end."""
        self._decay_s = decay_s
        self._lowered: list[LoweredLimits] = []
        home_count = default_w.shape[1]
        self._slowest_rate = 1 - timing.margins.clock_drift
        self._sequences = np.zeros(home_count, np.int64)
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf  # at every home
        self.polled_s = -np.inf  # the time of the token in the newest envelopes
        self._permissions = _Permissions(
            default_w=default_w.copy(),
            limits_w=default_w.copy(),
            has_lease=np.zeros(home_count, np.bool_),
            deadline_s=np.full(home_count, -np.inf),
            setpoint_deadline_s=np.full(home_count, -np.inf),
            settle_s=float(timing.margins.settle_s),
        )

    def observe_envelopes(
        self, frame: Envelopes, is_accepted: BoolArray, home_start: Int32Array, now_s: float
    ) -> None:
        deadline_s = frame.token.time_s + frame.duration_s.astype(np.float64) / self._slowest_rate
        permissions, self.polled_s = self._permissions, frame.token.time_s
        new_homes = np.flatnonzero(is_accepted > permissions.has_lease)
        permissions.has_lease[new_homes] = True
        for direction, new_w in enumerate((frame.export_limit_w, frame.import_limit_w)):
            if len(new_homes):
                homes = new_homes[new_w[new_homes] < permissions.default_w[direction, new_homes]]
                self._keep_lowered(direction, homes, permissions.default_w[direction, homes], now_s)
            homes, old_w = _replace_limits(new_w, is_accepted, permissions.limits_w[direction])
            self._keep_lowered(direction, homes, old_w, now_s, permissions.deadline_s[homes])
        for direction, default_w in enumerate((frame.default_export_w, frame.default_import_w)):
            if default_w is not None:
                is_new = is_accepted & (default_w != UNKNOWN)
                homes, old_w = _replace_limits(default_w, is_new, permissions.default_w[direction])
                self._keep_lowered(direction, homes, old_w, now_s)
        _record_deadlines(self._permissions, is_accepted, deadline_s, home_start)
        self._envelopes_live_until_s = self._permissions.deadline_s.min()
        for end_ms in (frame.block_end_ms, frame.next_block_end_ms):
            if end_ms is not None:  # a polled home's setpoints end with its block and its lease
                end_s = frame.token.time_s + end_ms.clip(0) / 1000 / self._slowest_rate
                end_s = np.minimum(end_s, permissions.deadline_s)
                homes = np.flatnonzero(is_accepted & (end_ms != UNKNOWN))
                permissions.setpoint_deadline_s[homes] = end_s[homes]
                self._setpoints_live_until_s = -np.inf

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

    def count_expired_confirmations(
        self, confirmed_w: Int32Array, is_delivered: BoolArray, now_s: float
    ) -> int:
        """Count the homes in `is_delivered` that confirm a change after their lease's deadline."""
        if now_s <= self._envelopes_live_until_s:
            return 0
        is_expired = self._permissions.deadline_s < now_s
        return int(np.count_nonzero(confirmed_w[is_expired & is_delivered]))

    def find_dispatched_homes(self, sequence: int) -> BoolArray:
        return np.asarray(self._sequences >= sequence)

    def observe_lapses(self, has_lapsed: BoolArray) -> None:
        self._permissions.has_lease[has_lapsed] = False

    def observe_reboot(self, homes: Int32Array) -> None:
        self._sequences[homes] = 0
        self._envelopes_live_until_s = self._setpoints_live_until_s = -np.inf
        self._permissions.deadline_s[homes], self._permissions.has_lease[homes] = -np.inf, False
        for lowered in self._lowered:
            lowered.limits_w[np.isin(lowered.homes, homes)] = -MAX_HOME_POWER_W
        self._permissions.setpoint_deadline_s[homes] = -np.inf

    def check_homes(
        self, powers: HomePowers, state: ControllerState, now_s: float
    ) -> dict[str, int]:
        """Return the number of homes that commit each kind of fault."""
        permissions = self._permissions
        if self._setpoints_live_until_s < now_s <= self._envelopes_live_until_s:
            self._setpoints_live_until_s = permissions.setpoint_deadline_s.min()
        may_expire = now_s > min(self._envelopes_live_until_s, self._setpoints_live_until_s)
        permitted_w = np.full_like(permissions.default_w, -MAX_HOME_POWER_W)
        for lowered in self._lowered:
            raise_to_lowered_limits(lowered, now_s, permitted_w)
        times_s = float(now_s), float(self._decay_s)
        counts = _count_faults(permissions, permitted_w, powers, state, times_s, bool(may_expire))
        return dict(zip(_FAULTS, counts, strict=True))

    def _keep_lowered(
        self,
        direction: int,
        homes: Int64Array,
        old_w: Int32Array,
        now_s: float,
        deadline_s: Float64Array | float = np.inf,
    ) -> None:
        if not len(homes):
            return
        settled_s = np.minimum(deadline_s, np.full(len(homes), now_s)) + self._permissions.settle_s
        directions = np.full(len(homes), direction, np.uint8)
        self._lowered.append(LoweredLimits(directions, homes.astype(np.int32), old_w, settled_s))
        if len(self._lowered) > _MAX_LOWERED_COUNT:
            self._lowered = [LoweredLimits.merge(self._lowered, now_s)]


def _replace_limits(
    new_w: Int32Array, is_accepted: BoolArray, limits_w: Int32Array
) -> tuple[Int64Array, Int32Array]:
    """Return the homes whose limit falls, and their previous limits."""
    homes, previous_w = np.empty(len(limits_w) + 1, np.int64), np.empty(len(limits_w) + 1, np.int32)
    count = _store_limits(new_w, is_accepted, limits_w, homes, previous_w)
    return homes[:count], previous_w[:count].copy()


@noalias_kernel
def _store_limits(
    new_w: Int32Array,
    is_accepted: BoolArray,
    limits_w: Int32Array,
    homes: Int64Array,
    previous_w: Int32Array,
) -> int:
    count = np.uint64(0)
    for start in range(0, len(limits_w), _BLOCK_LENGTH):
        block = range(np.uint64(start), np.uint64(min(start + _BLOCK_LENGTH, len(limits_w))))
        has_lowered = False
        for home in block:
            has_lowered |= is_accepted[home] & (new_w[home] < limits_w[home])
        if has_lowered:
            for home in block:
                homes[count], previous_w[count] = home, limits_w[home]
                count += np.uint64(is_accepted[home] & (new_w[home] < limits_w[home]))
        for home in block:
            old_w, limit_w = limits_w[home], new_w[home]
            limits_w[home] = limit_w if is_accepted[home] else old_w
    return np.int64(count)  # type: ignore[return-value]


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
    sequences: NDArray[np.int64],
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


@inline_kernel
def _get_permitted_w(
    permissions: _Permissions, settling_w: Int32Array, direction: int, home: int, is_live: bool
) -> int:
    limit_w, default_w = (
        permissions.limits_w[direction, home],
        permissions.default_w[direction, home],
    )
    old_w = settling_w[direction, home]
    limit_w, default_w = (
        limit_w if is_live else old_w,
        old_w if permissions.has_lease[home] else default_w,
    )
    return narrow_int32(max(old_w, limit_w, default_w))


@noalias_kernel
def _count_faults(
    permissions: _Permissions,
    permitted_w: Int32Array,
    powers: HomePowers,
    state: ControllerState,
    times_s: tuple[float, float],
    may_expire: bool,
) -> tuple[int, int, int]:
    """Return a count for each of `_FAULTS`. `times_s` has the time, and the devices' decay time."""
    lease_count = outside_count = setpoint_count = 0
    home_count, (now_s, decay_s) = len(powers.load_w), times_s
    for start in range(0, home_count, _CHECK_BLOCK_LENGTH):
        homes = range(np.uint64(start), np.uint64(min(start + _CHECK_BLOCK_LENGTH, home_count)))
        outside_count += _count_outside(permissions, permitted_w, powers, homes, now_s)
        if may_expire:
            counts = _count_expired(permissions, powers, state, homes, now_s, decay_s)
            lease_count, setpoint_count = lease_count + counts[0], setpoint_count + counts[1]
    return lease_count, outside_count, setpoint_count


@inline_kernel
def _count_outside(
    permissions: _Permissions,
    permitted_w: Int32Array,
    powers: HomePowers,
    homes: range,
    now_s: float,
) -> int:
    """Count the homes that are beyond both `permitted_w` and their newest limit or default."""
    count, settled_s = 0, now_s - permissions.settle_s
    for home in homes:
        total_w = sum_devices(powers.actual_w, home)
        is_live = settled_s <= permissions.deadline_s[home]
        export_w = _get_permitted_w(permissions, permitted_w, EXPORT, home, is_live)
        import_w = _get_permitted_w(permissions, permitted_w, IMPORT, home, is_live)
        maximum_w = max(narrow_int32(export_w + powers.load_w[home]), narrow_int32(0))
        count += (total_w > maximum_w) | (-total_w > import_w)
    return count


@inline_kernel
def _count_expired(
    permissions: _Permissions,
    powers: HomePowers,
    state: ControllerState,
    homes: range,
    now_s: float,
    decay_s: float,
) -> tuple[int, int]:
    """Count the homes that hold an expired lease, and those that follow expired setpoints.

    The latter still command the setpoints, or are off their baseline `decay_s` later.
    """
    lease_count = count = 0
    for home in homes:
        lease_count += state.is_leased[home] & (now_s > permissions.deadline_s[home])
        baseline_w = clamp_total(powers.preferred_w, state.applied_w, powers.load_w, home)
        baseline_w += powers.rounding_w[APPLIED, home]
        is_off_baseline = sum_devices(powers.actual_w, home) != baseline_w
        setpoint_w = state.setpoint_w
        is_commanding = (setpoint_w[0, home] | setpoint_w[1, home] | setpoint_w[2, home]) != 0
        expired_s = now_s - min(permissions.deadline_s[home], permissions.setpoint_deadline_s[home])
        count += ((expired_s > 0) & is_commanding) | ((expired_s > decay_s) & is_off_baseline)
    return lease_count, count
