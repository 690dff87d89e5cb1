"""Each home's own envelope lease, setpoint lease, clock and boot.

Times are kept in true time. A home whose clock runs at rate r ends a lease of duration d after
d / r true seconds.
"""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.audit.true_state import BASELINE_MEMORY_S, ControllerState
from cellvpp.leases.holder import Holders, accept_lease, create_holders
from cellvpp.leases.terms import LeaseId
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import (
    EXPORT,
    IMPORT,
    KIND_COUNT,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Float64Array,
    Int32Array,
    Int64Array,
    UInt8Array,
)
from cellvpp.numerics.compiler import kernel, noalias_kernel
from cellvpp.numerics.vectorisation import get_span
from cellvpp.protocol.gateway_frames import (
    LAPSED,
    LEASED,
    NO_LEASE,
    REVISION_COUNT,
    Envelopes,
    Setpoints,
)
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.fleet.absorption import Absorption
from cellvpp.simulator.fleet.pulses import HomePulses
from cellvpp.simulator.fleet.settling import Settling, settle_homes
from cellvpp.simulator.fleet.timers import find_due_homes, finish_earliest_s, reduce_earliest_s

# Keeps the drawn clock rates inside the drift bound after rounding to float32.
_PACKED_SEQUENCE_COUNT: Final = (1 << 32) // REVISION_COUNT
_DRIFT_SHARE: Final = 0.99


class _Clocks(NamedTuple):
    home_start: Int32Array  # (cells + 1,)
    true_s_per_local_s: Float32Array
    booted_at_s: Float64Array
    token_s: Float64Array  # of the newest request that the gateway has forwarded


class HomeLeases:
    def __init__(
        self,
        default_w: Int32Array,
        home_start: Int32Array,
        timing: Timing,
        now_s: float,
        generator: np.random.Generator,
        settle_delay_s: Float32Array | None,
        can_absorb: bool = False,
    ) -> None:
        """Without `settle_delay_s`, each home draws a delay of up to `settle_s`."""
        count: int = default_w.shape[1]
        self.state = ControllerState(
            is_leased=np.zeros(count, np.bool_),
            default_w=default_w,
            held_w=default_w.copy(),
            applied_w=default_w.copy(),
            remembered_w=default_w.copy(),
            setpoint_w=np.zeros((KIND_COUNT, count), np.int32),
            has_usual_lapse=np.zeros(count, np.bool_),
        )
        self._timing = timing
        rates = 1 + _DRIFT_SHARE * timing.margins.clock_drift * generator.uniform(-1, 1, count)
        self._clocks = _Clocks(
            home_start,
            (1 / rates).astype(np.float32),
            np.full(count, now_s),
            np.full(count, -np.inf),
        )
        self._envelopes, self._setpoints = create_holders(count), create_holders(count)
        self.pulses = HomePulses(count)
        # A packed id has 28 bits for a dispatch's sequence, which it counts from `_base_sequence`.
        self._base_sequence, self._newest_setpoint_id = 0, LeaseId(0, 0)
        if settle_delay_s is None:
            settle_delay_s = generator.random(count, np.float32) * np.float32(
                timing.margins.settle_s
            )
        self.absorption: Absorption | None = None
        self._settled = self.state  # without the cap that absorption needs
        if can_absorb:
            self.absorption = Absorption(self.state)
            self._settled = self.state._replace(applied_w=self.absorption.settled_w)
        self._settling = Settling.from_delays(settle_delay_s)
        # The limits of each home's last lease, set when that lease ends.
        self._ended_limits_w = np.full_like(default_w, np.iinfo(np.int32).max)
        self._last_boot_s = now_s
        self._oldest_token_s = -np.inf  # among the leased homes
        # By the time of a gateway's token: the homes' tokens that it stands for. Oldest first.
        # The newest is the present array, until that changes.
        self._past_tokens_s: dict[float, Float64Array] = {}
        # Lower bounds on the next change of each kind, so that most updates cost nothing.
        self.next_lapse_s = self._next_forget_s = self._next_setpoint_expiry_s = np.inf
        self._is_settling = False
        self._settled_s = -np.inf
        self.has_new_commands = True  # set with each change of the applied limits or setpoints

    @property
    def true_s_per_local_s(self) -> Float32Array:
        return self._clocks.true_s_per_local_s

    def record_tokens(
        self, has_answered: BoolArray, polled_s: float, delay_s: Float32Array | None
    ) -> None:
        """Each home that has answered took its token at `polled_s` plus its `delay_s`."""
        self._copy_published_tokens()
        _record_tokens(self._clocks.token_s, has_answered, polled_s, delay_s)

    def publish_tokens(self, time_s: float) -> None:
        """Call this after a series of `record_tokens`, with the time of the gateway's token."""
        self._copy_published_tokens()
        first_s = time_s - self._timing.target_validity_s - self._timing.renewal_s
        past = {key: tokens_s for key, tokens_s in self._past_tokens_s.items() if key >= first_s}
        self._past_tokens_s = past | {time_s: self._clocks.token_s}
        self._oldest_token_s = _find_oldest_token_s(self._clocks.token_s, self.state.is_leased)

    def reboot_homes(self, homes: Int32Array, now_s: float) -> None:
        state = self.state
        self._clocks.booted_at_s[homes] = self._last_boot_s = now_s
        for holders in (self._envelopes, self._setpoints):
            holders.lease_id[homes] = 0
            holders.expiry_s[homes] = np.minimum(holders.expiry_s[homes], now_s)
        self._end_leases(homes[state.is_leased[homes]])
        self._settling.settled_ids[homes] = 0
        self._settling.settled_at_s[homes] = np.inf
        state.held_w[:, homes] = state.applied_w[:, homes] = state.default_w[:, homes]
        self._settled.applied_w[:, homes] = state.default_w[:, homes]
        self._settle_baselines(homes)
        self._drop_setpoints(homes)
        self._next_forget_s = min(self._next_forget_s, now_s + BASELINE_MEMORY_S)

    def accept_envelopes(
        self, frame: Envelopes, is_delivered: BoolArray, now_s: float
    ) -> BoolArray:
        is_accepted: BoolArray = is_delivered & (frame.export_limit_w != NO_LEASE)
        is_accepted &= frame.import_limit_w >= 0
        self.next_lapse_s = self._offer_lease(
            self._envelopes, frame, frame.duration_s, is_accepted, now_s
        )
        _copy_limits(frame.export_limit_w, NO_LEASE, is_accepted, self.state.held_w[EXPORT])
        _copy_limits(frame.import_limit_w, 0, is_accepted, self.state.held_w[IMPORT])
        for direction, new_w, minimum_w in (
            (EXPORT, frame.default_export_w, UNKNOWN + 1),
            (IMPORT, frame.default_import_w, 0),
        ):
            if new_w is not None:
                _copy_limits(new_w, minimum_w, is_accepted, self.state.default_w[direction])
        if self.absorption:
            self.absorption.accept_ratios(frame, is_accepted)
        if len(new_homes := np.flatnonzero(is_accepted > self.state.is_leased)):
            self.state.is_leased[new_homes], self.state.has_usual_lapse[new_homes] = True, False
            self._oldest_token_s = min(self._oldest_token_s, self._clocks.token_s[new_homes].min())
        self._settle_devices(None, now_s)
        return is_accepted

    def will_accept_setpoints(self, frame: Setpoints, now_s: float) -> bool:
        """Return True only if the token of `frame` is valid and unexpired at every leased home."""
        oldest_s, tokens_s = self._oldest_token_s, self._get_tokens_s(frame)
        if tokens_s is not self._clocks.token_s:
            oldest_s = _find_oldest_token_s(tokens_s, self.state.is_leased)
        token_s = min(frame.token.time_s, oldest_s)
        shortest_s = frame.duration_s / (1 + self._timing.margins.clock_drift)
        return token_s >= self._last_boot_s and now_s < token_s + shortest_s

    def accept_setpoints(
        self, frame: Setpoints, table: DeviceTable, is_delivered: BoolArray, now_s: float
    ) -> BoolArray:
        # Rounded down, so that the conversion to float32 never extends the lease.
        duration_s = np.full(len(frame.addressed), np.nextafter(np.float32(frame.duration_s), 0))
        is_accepted, pulses = is_delivered & self.state.is_leased, self.pulses
        self._update_base_sequence(frame.lease_id)
        expiry_s = self._offer_lease(self._setpoints, frame, duration_s, is_accepted, now_s)
        pulse_w = frame.change_w[:0] if frame.pulse_w is None else frame.pulse_w
        targets_w = self.state.setpoint_w, pulses.held_w
        _copy_setpoints(table, frame.change_w, pulse_w, (is_accepted, pulses.is_capable), targets_w)
        pulses.is_running &= ~is_accepted
        if frame.pulse_w is not None:
            pulses.start_pulses(is_accepted, frame.pulse_s, self.true_s_per_local_s, now_s)
        self.has_new_commands = True
        self._next_setpoint_expiry_s = min(self._next_setpoint_expiry_s, expiry_s)
        self._expire_setpoints(now_s)
        return is_accepted

    def find_setpoint_holders(self, lease_id: LeaseId) -> BoolArray:
        """Mark the homes that accepted `lease_id` and have not dropped its setpoints."""
        packed_id = self._pack_setpoint_id(lease_id)
        return _find_holders(
            self._setpoints, packed_id, self.state.setpoint_w, self.pulses.is_running
        )

    def expire_leases(self, now_s: float) -> BoolArray | None:
        """Apply everything that is due by `now_s`. Return the homes that lapsed, if any did."""
        state, has_lapsed = self.state, None
        if now_s >= self.next_lapse_s:
            self._next_forget_s = min(self._next_forget_s, self.next_lapse_s + BASELINE_MEMORY_S)
            homes, self.next_lapse_s = find_due_homes(self._envelopes.expiry_s, -np.inf, now_s)
            homes, has_lapsed = homes[state.is_leased[homes]], np.zeros_like(state.is_leased)
            has_lapsed[homes] = True
            self._end_leases(homes)
            self._drop_setpoints(homes)
            state.held_w[:, homes] = state.default_w[:, homes]
            self._settle_devices(homes, now_s)
        self._expire_setpoints(now_s)
        if now_s >= self._next_forget_s:
            self._forget_envelopes(now_s)
        if self._is_settling and now_s > self._settled_s:
            homes, next_due_s = find_due_homes(self._settling.settled_at_s, -np.inf, now_s)
            self._settled_s, self._is_settling = now_s, next_due_s < np.inf
            self._settle_devices(homes, now_s)
        return has_lapsed

    def report_leases(self, homes: Int64Array) -> tuple[UInt8Array, Int32Array, Int32Array]:
        """Return each home's status, and the epoch and sequence of its newest settled lease."""
        return _report_leases(self.state.is_leased, self._settling.settled_ids, homes)

    def _update_base_sequence(self, lease_id: LeaseId) -> None:
        """Move the base if the newest id is out of its range, as after a restore."""
        self._newest_setpoint_id = max(self._newest_setpoint_id, lease_id)
        is_in_range = 0 <= lease_id.sequence - self._base_sequence < _PACKED_SEQUENCE_COUNT
        if lease_id == self._newest_setpoint_id and not is_in_range:
            self._base_sequence = max(lease_id.sequence - _PACKED_SEQUENCE_COUNT // 2, 0)
            held_ids, previous = self._setpoints.lease_id, (lease_id.epoch, lease_id.sequence - 1)
            max_id = (self._pack_setpoint_id(LeaseId(*previous)) + 1) * REVISION_COUNT - 1
            np.minimum(held_ids, max_id, out=held_ids)

    def _pack_setpoint_id(self, lease_id: LeaseId) -> int:
        offset = min(max(lease_id.sequence - self._base_sequence, 0), _PACKED_SEQUENCE_COUNT - 1)
        return lease_id.epoch * _PACKED_SEQUENCE_COUNT + offset

    def _offer_lease(
        self,
        holders: Holders,
        frame: Envelopes | Setpoints,
        duration_s: Float32Array,
        is_offered: BoolArray,
        now_s: float,
    ) -> float:
        """Reduce `is_offered` to the homes that accept. Return the next expiry of `holders`."""
        if isinstance(frame, Setpoints):
            packed_id = self._pack_setpoint_id(frame.lease_id) * REVISION_COUNT + frame.revision
        else:
            packed_id = frame.lease_id.pack()
        lease = (packed_id, float(frame.token.time_s))
        clocks = self._clocks._replace(token_s=self._get_tokens_s(frame))
        return _offer_lease(clocks, holders, lease, duration_s.copy(), is_offered, now_s)

    def _copy_published_tokens(self) -> None:
        for time_s, tokens_s in self._past_tokens_s.items():
            if tokens_s is self._clocks.token_s:
                self._past_tokens_s[time_s] = tokens_s.copy()

    def _get_tokens_s(self, frame: Envelopes | Setpoints) -> Float64Array:
        """Return each home's newest token that the gateway had at the token of `frame`."""
        later_s = [time_s for time_s in self._past_tokens_s if time_s >= frame.token.time_s]
        return self._past_tokens_s[later_s[0]] if len(later_s) > 1 else self._clocks.token_s

    def _expire_setpoints(self, now_s: float) -> None:
        if now_s >= self._next_setpoint_expiry_s:
            homes, self._next_setpoint_expiry_s = find_due_homes(
                self._setpoints.expiry_s, self._next_setpoint_expiry_s, now_s
            )
            self._drop_setpoints(homes)
        self.has_new_commands |= self.pulses.end_due_pulses(self.state.setpoint_w, now_s)

    def _drop_setpoints(self, homes: Int32Array | Int64Array) -> None:
        self.state.setpoint_w[:, homes] = self.pulses.is_running[homes] = 0
        self.has_new_commands |= len(homes) > 0

    def _forget_envelopes(self, now_s: float) -> None:
        oldest_s = now_s - BASELINE_MEMORY_S
        homes, expiry_s = find_due_homes(self._envelopes.expiry_s, -np.inf, oldest_s)
        self.state.remembered_w[:, homes] = self.state.default_w[:, homes]
        self._next_forget_s = expiry_s + BASELINE_MEMORY_S

    def _settle_devices(self, homes: Int64Array | None, now_s: float) -> None:
        if homes is not None and not len(homes):
            return
        state, leases, self.has_new_commands = self._settled, self._envelopes, True
        self._is_settling |= settle_homes(self._settling, state, leases, homes, now_s)
        if self.absorption:
            self.absorption.apply_limits(homes)
        if homes is not None:
            self._settle_baselines(homes[~state.is_leased[homes]])

    def _end_leases(self, homes: Int32Array | Int64Array) -> None:
        self.state.is_leased[homes] = False
        self._ended_limits_w[:, homes] = self.state.held_w[:, homes]

    def _settle_baselines(self, homes: Int32Array | Int64Array) -> None:
        """Lower `remembered_w` of the unleased `homes` with `applied_w`, down to their last lease.

        A lease can end before the devices have followed its limits.
        """
        state = self.state
        limits_w = np.maximum(state.applied_w[:, homes], self._ended_limits_w[:, homes])
        state.remembered_w[:, homes] = np.minimum(state.remembered_w[:, homes], limits_w)


@noalias_kernel
def _offer_lease(
    clocks: _Clocks,
    holders: Holders,
    lease: tuple[int, float],
    duration_s: Float32Array,
    is_offered: BoolArray,
    now_s: float,
) -> float:
    """Each home times the lease from its own token, and ignores one that has already expired."""
    lease_id, gateway_token_s = lease
    first_cell, home_start, next_expiry_s = 0, clocks.home_start, np.inf
    for cell in range(len(duration_s)):
        if cell + 1 < len(duration_s) and duration_s[cell + 1] == duration_s[cell]:
            continue  # one long loop has fewer scalar remainders
        for home in range(np.uint64(home_start[first_cell]), np.uint64(home_start[cell + 1])):
            token_s = min(clocks.token_s[home], gateway_token_s)
            true_s = np.float64(duration_s[cell]) * clocks.true_s_per_local_s[home]
            is_valid = (token_s >= clocks.booted_at_s[home]) & (now_s < token_s + true_s)
            is_valid &= is_offered[home]
            expiry_s = holders.expiry_s[home]
            is_accepted = accept_lease(holders, home, lease_id, is_valid, token_s, true_s)
            is_offered[home] = is_accepted
            expiry_s = token_s + true_s if is_accepted else expiry_s
            next_expiry_s = reduce_earliest_s(next_expiry_s, expiry_s, expiry_s > now_s)
        first_cell = cell + 1
    return finish_earliest_s(next_expiry_s)


@kernel
def _copy_limits(
    source_w: Int32Array, minimum_w: int, is_accepted: BoolArray, target_w: Int32Array
) -> None:
    """Copy the accepted elements that are at least `minimum_w`."""
    for home in range(len(is_accepted)):
        if is_accepted[home] & (source_w[home] >= minimum_w):
            target_w[home] = source_w[home]


@kernel
def _copy_setpoints(
    table: DeviceTable,
    change_w: Int32Array,
    pulse_w: Int32Array,
    flags: tuple[BoolArray, BoolArray],
    targets_w: tuple[Int32Array, Int32Array],
) -> None:
    """Copy from the protocol's device order to shape (KIND_COUNT, homes). `pulse_w` may be empty.

    `flags` mark the homes that accept and those that can pulse. `targets_w` are the setpoints, and
    those that follow a pulse.
    """
    (is_accepted, is_capable), (setpoint_w, held_w) = flags, targets_w
    devices = np.empty(len(is_accepted) + 1, np.uint32)  # the accepted ones of a band
    for band in range(len(table.band_start) - 1):
        kind, count = np.uint64(band % KIND_COUNT), np.uint64(0)
        for device in get_span(table.band_start, band):
            devices[count] = device
            count += np.uint64(is_accepted[np.uint32(table.home[device])])
        for index in range(count):
            device = devices[index]
            home = np.uint32(table.home[device])
            if len(pulse_w) and is_capable[home]:
                setpoint_w[kind, home], held_w[kind, home] = pulse_w[device], change_w[device]
            else:
                setpoint_w[kind, home] = change_w[device]


@kernel
def _find_holders(
    holders: Holders, lease_id: int, setpoint_w: Int32Array, has_pulse: BoolArray
) -> BoolArray:
    is_holder = np.empty(len(holders.lease_id), np.bool_)
    for home in range(len(is_holder)):
        has_setpoints = (setpoint_w[0, home] | setpoint_w[1, home] | setpoint_w[2, home]) != 0
        has_setpoints |= has_pulse[home]
        is_holder[home] = has_setpoints & (holders.lease_id[home] // REVISION_COUNT == lease_id)
    return is_holder


@kernel
def _record_tokens(
    tokens_s: Float64Array, has_answered: BoolArray, polled_s: float, delay_s: Float32Array | None
) -> None:
    for home in range(len(tokens_s)):
        token_s = polled_s if delay_s is None else polled_s + delay_s[home]
        if has_answered[home] & (token_s > tokens_s[home]):
            tokens_s[home] = token_s


@kernel
def _find_oldest_token_s(tokens_s: Float64Array, is_leased: BoolArray) -> float:
    oldest_s = np.inf
    for home in range(len(tokens_s)):
        oldest_s = reduce_earliest_s(oldest_s, tokens_s[home], is_leased[home])
    return finish_earliest_s(oldest_s)


@kernel
def _report_leases(
    is_leased: BoolArray, settled_ids: Int64Array, homes: Int64Array
) -> tuple[UInt8Array, Int32Array, Int32Array]:
    statuses = np.empty(len(homes), np.uint8)
    epochs, sequences = np.empty(len(statuses), np.int32), np.empty(len(statuses), np.int32)
    for index in range(len(homes)):
        home = np.uint64(homes[index])
        statuses[index] = LEASED if is_leased[home] else LAPSED
        epochs[index], sequences[index] = settled_ids[home] >> 32, settled_ids[home] & 0x7FFF_FFFF
    return statuses, epochs, sequences
