"""The gateway's side of wire version 2: frames and time in, frames out."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from msgspec.structs import replace

from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.reports import ShardRegister, ShardReport
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId, Token
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    Envelopes,
    FieldFrame,
    HeadFrame,
    HomeRegister,
    Poll,
    RegisterRequest,
    Setpoints,
    check_lengths,
)
from cellvpp.protocol.model_frames import ShardList

# Shards activate a model at different times. A home that moves keeps its name in between.
_OLD_REGISTER_TIMEOUT_S: Final = 8.0


class _PendingReading(NamedTuple):
    due_s: float
    node_id: int
    register: ShardRegister
    sequence: int | None


@dataclass
class _ShardState:
    registers: dict[int, ShardRegister] = field(default_factory=dict)  # by model version
    used_s: dict[int, float] = field(default_factory=dict)  # when each last arrived or was polled
    polled_version: int = ANY_VERSION
    envelopes_id: LeaseId = NO_LEASE_ID
    lease_end_s: float | None = None  # of `envelopes_id`
    lease_checksum: int = 0
    setpoints_id: LeaseId = NO_LEASE_ID
    setpoints_checksum: int = 0
    meter_period_s: float = 0.0
    periodic_reading: _PendingReading | None = None
    dispatch_reading: _PendingReading | None = None


class Uplink:
    """Answers the heads from `homes`, and never waits for a client."""

    def __init__(self, homes: HomeTable, boot_id: int) -> None:
        self._homes, self._boot_id = homes, boot_id
        self._shards = defaultdict[int, _ShardState](_ShardState)

    def receive_frame(self, node_id: int, frame: HeadFrame, now_s: float) -> list[FieldFrame]:
        """Return the replies to `node_id`."""
        shard = self._shards[frame.shard]
        if isinstance(frame, HomeRegister):
            shard.registers[frame.model_version] = ShardRegister(frame, self._homes, now_s)
            shard.used_s[frame.model_version] = now_s
            return []
        is_any_version = isinstance(frame, Poll) and frame.model_version == ANY_VERSION
        register = shard.registers.get(
            shard.polled_version if is_any_version else frame.model_version
        )
        if register is None:
            request = RegisterRequest(frame.gateway, frame.shard, frame.model_version)
            return [request] if isinstance(frame, Poll) and not is_any_version else []
        check_lengths(frame, register.lengths)
        if isinstance(frame, Poll):
            return [self._answer_poll(node_id, frame, register, now_s)]
        if isinstance(frame, Setpoints):
            return self._answer_setpoints(node_id, frame, register, now_s)
        self._accept_envelopes(frame, register)
        return []

    def receive_shard_list(self, frame: ShardList, now_s: float) -> None:
        """If no head will poll this gateway, no ledger charges its clients' defaults any more."""
        if not frame.shards:
            self._remove_old_registers(frame.model_version, now_s)
            self._homes.has_terms = True

    def pop_due_readings(self, now_s: float) -> list[tuple[int, FieldFrame]]:
        """Return each `MeterReading` that is due, with the id of its node."""
        due = []
        for shard in self._shards.values():
            if (pending := shard.dispatch_reading) and pending.due_s <= now_s:
                due.append(pending)
                shard.dispatch_reading = None
            if (pending := shard.periodic_reading) and pending.due_s <= now_s:
                due.append(pending)
                shard.periodic_reading = pending._replace(due_s=now_s + shard.meter_period_s)
        return [(pending.node_id, self._build_reading(pending, now_s)) for pending in due]

    def _answer_poll(
        self, node_id: int, frame: Poll, register: ShardRegister, now_s: float
    ) -> FieldFrame:
        shard = self._shards[frame.shard]
        if frame.model_version != ANY_VERSION:
            shard.polled_version, shard.used_s[frame.model_version] = frame.model_version, now_s
            self._remove_old_registers(frame.model_version, now_s)
            self._update_terms()
            shard.meter_period_s = frame.meter_period_s or math.inf
            due_s = now_s + shard.meter_period_s
            if frame.meter_period_s and shard.periodic_reading:
                due_s = min(due_s, shard.periodic_reading.due_s)
            shard.periodic_reading = _PendingReading(due_s, node_id, register, None)
        telemetry = ShardReport(register, self._homes, now_s).build_telemetry(
            Token(self._boot_id, now_s), shard.envelopes_id, shard.setpoints_id
        )
        return replace(
            telemetry,
            lease_end_s=shard.lease_end_s,
            lease_checksum=shard.lease_checksum,
            setpoints_checksum=shard.setpoints_checksum,
        )

    def _update_terms(self) -> None:
        """Take the timing of the newest polled version. One that is only received may abort."""
        for shard in sorted(self._shards.values(), key=lambda shard: shard.polled_version):
            register = shard.registers.get(shard.polled_version)
            if register and register.frame.polled_timing:
                self._homes.terms, self._homes.has_terms = register.frame.polled_timing, True

    def _remove_old_registers(self, active_version: int, now_s: float) -> None:
        """This covers every shard, because one that has lost all its homes sends no register."""
        for shard in self._shards.values():
            for version, used_s in list(shard.used_s.items()):
                if version < active_version and now_s >= used_s + _OLD_REGISTER_TIMEOUT_S:
                    del shard.used_s[version]
                    self._homes.remove_register(shard.registers.pop(version).frame)

    def _accept_envelopes(self, frame: Envelopes, register: ShardRegister) -> None:
        if frame.token.boot_id == self._boot_id:
            shard = self._shards[frame.shard]
            if is_newest := frame.lease_id > shard.envelopes_id:
                shard.envelopes_id, shard.lease_checksum = frame.lease_id, frame.checksum
                shard.lease_end_s = frame.token.time_s + float(frame.duration_s.min())
            self._homes.accept_leases(frame, register.frame, register.indices, is_newest)

    def _answer_setpoints(
        self, node_id: int, frame: Setpoints, register: ShardRegister, now_s: float
    ) -> list[FieldFrame]:
        shard = self._shards[frame.shard]
        if frame.token.boot_id != self._boot_id or frame.lease_id < shard.setpoints_id:
            return []
        replies: list[FieldFrame] = []
        if frame.lease_id > shard.setpoints_id:
            if (pending := shard.dispatch_reading) and pending.node_id == node_id:
                replies.append(self._build_reading(pending, now_s))
            shard.setpoints_id, shard.setpoints_checksum = frame.lease_id, frame.checksum
            shard.dispatch_reading = _PendingReading(
                now_s + frame.meter_after_s, node_id, register, frame.lease_id.sequence
            )
        return [*replies, ShardReport(register, self._homes, now_s).build_acknowledgement(frame)]

    def _build_reading(self, pending: _PendingReading, now_s: float) -> FieldFrame:
        return ShardReport(pending.register, self._homes, now_s).build_meter_reading(
            pending.sequence
        )
