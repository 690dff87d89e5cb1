"""The gateway's side of wire version 2: frames and time in, frames out.

`BaseUplink` keeps each shard's registers, lease ids and due readings. A subclass has the homes.
"""

import math
from abc import ABC, abstractmethod
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final, Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from cellvpp.gateways.registers import RegisterOrder
from cellvpp.leases.terms import NO_LEASE_ID, LeaseId, Token
from cellvpp.protocol.gateway_frames import (
    ANY_VERSION,
    Acknowledgement,
    Envelopes,
    FieldFrame,
    HeadFrame,
    HomeRegister,
    MeterReading,
    Poll,
    RegisterRequest,
    Setpoints,
    Telemetry,
    check_lengths,
)
from cellvpp.protocol.model_frames import ShardList

# Shards activate a model at different times. A home that moves keeps its name in between.
OLD_REGISTER_TIMEOUT_S: Final = 8.0

RegisterT = TypeVar("RegisterT", bound=RegisterOrder)


class _PendingReading(NamedTuple, Generic[RegisterT]):
    due_s: float
    node_id: int
    register: RegisterT
    sequence: int | None
    cell_ids: frozenset[int] = frozenset()  # that its dispatch addressed


@dataclass
class _ShardState(Generic[RegisterT]):
    registers: dict[int, RegisterT] = field(default_factory=dict)  # by model version
    used_s: dict[int, float] = field(default_factory=dict)  # when each last arrived or was polled
    polled_version: int = ANY_VERSION
    envelopes_id: LeaseId = NO_LEASE_ID
    lease_end_s: float | None = None  # of `envelopes_id`
    lease_checksum: int = 0
    setpoints_id: LeaseId = NO_LEASE_ID
    setpoints_checksum: int = 0
    meter_period_s: float = 0.0
    periodic_reading: _PendingReading[RegisterT] | None = None
    # Dispatches of different resources run concurrently, so only each cell's ids are in order.
    setpoints_ids: dict[int, LeaseId] = field(default_factory=dict)  # the highest, by cell id
    dispatch_readings: dict[LeaseId, _PendingReading[RegisterT]] = field(default_factory=dict)


class BaseUplink(ABC, Generic[RegisterT]):
    """Answers the heads, and never waits for a device."""

    def __init__(self, boot_id: int) -> None:
        self._boot_id = boot_id
        self._shards = defaultdict[int, _ShardState[RegisterT]](_ShardState)

    def receive_frame(self, node_id: int, frame: HeadFrame, now_s: float) -> list[FieldFrame]:
        """Return the replies to `node_id`."""
        shard = self._shards[frame.shard]
        if isinstance(frame, HomeRegister):
            shard.registers[frame.model_version] = self._add_register(frame, now_s)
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
        if frame.token.boot_id != self._boot_id:
            return []
        if isinstance(frame, Setpoints):
            return self._answer_setpoints(node_id, frame, register, now_s)
        if is_newest := frame.lease_id > shard.envelopes_id:
            shard.envelopes_id, shard.lease_checksum = frame.lease_id, frame.checksum
            shard.lease_end_s = frame.token.time_s + float(frame.duration_s.min())
        self._accept_envelopes(frame, register, is_newest)
        return []

    def receive_shard_list(self, frame: ShardList, now_s: float) -> None:
        """If no head will poll this gateway, no ledger charges its homes' defaults any more."""
        if not frame.shards:
            self._remove_old_registers(frame.model_version, now_s)
            self._activate_version(frame.model_version, None, now_s)

    def pop_due_frames(self, now_s: float) -> list[tuple[int, FieldFrame]]:
        """Return each frame that is due, with the id of its node."""
        due = []
        for shard in self._shards.values():
            readings = shard.dispatch_readings
            due += [readings.pop(key) for key in list(readings) if readings[key].due_s <= now_s]
            if (pending := shard.periodic_reading) and pending.due_s <= now_s:
                due.append(pending)
                shard.periodic_reading = pending._replace(due_s=now_s + shard.meter_period_s)
        return [
            (each.node_id, self._build_reading(each.register, each.sequence, now_s)) for each in due
        ]

    @abstractmethod
    def _add_register(self, frame: HomeRegister, now_s: float) -> RegisterT:
        """Add a register, whose version may never become active."""

    @abstractmethod
    def _remove_register(self, register: RegisterT) -> None:
        """Remove a register of a version that is no longer active."""

    @abstractmethod
    def _activate_version(self, version: int, register: RegisterT | None, now_s: float) -> None:
        """Handle a poll of `register`, or with None, a `version` in which there is no home."""

    @abstractmethod
    def _accept_envelopes(self, frame: Envelopes, register: RegisterT, is_newest: bool) -> None:
        """Handle a frame of this boot. `is_newest`: its lease id is its shard's highest so far."""

    @abstractmethod
    def _accept_setpoints(
        self, node_id: int, frame: Setpoints, register: RegisterT, now_s: float
    ) -> Acknowledgement:
        """Handle a frame of this boot, which may be a repeat or a revision."""

    @abstractmethod
    def _build_telemetry(
        self, register: RegisterT, token: Token, lease_id: LeaseId, setpoints_id: LeaseId
    ) -> Telemetry: ...

    @abstractmethod
    def _build_reading(
        self, register: RegisterT, sequence: int | None, now_s: float
    ) -> MeterReading: ...

    def _answer_poll(
        self, node_id: int, frame: Poll, register: RegisterT, now_s: float
    ) -> FieldFrame:
        shard = self._shards[frame.shard]
        if frame.model_version != ANY_VERSION:
            shard.polled_version, shard.used_s[frame.model_version] = frame.model_version, now_s
            self._remove_old_registers(frame.model_version, now_s)
            self._activate_version(frame.model_version, register, now_s)
            shard.meter_period_s = frame.meter_period_s or math.inf
            due_s = now_s + shard.meter_period_s
            if frame.meter_period_s and shard.periodic_reading:
                due_s = min(due_s, shard.periodic_reading.due_s)
            shard.periodic_reading = _PendingReading(due_s, node_id, register, None)
        telemetry = self._build_telemetry(
            register, Token(self._boot_id, now_s), shard.envelopes_id, shard.setpoints_id
        )
        return replace(
            telemetry,
            lease_end_s=shard.lease_end_s,
            lease_checksum=shard.lease_checksum,
            setpoints_checksum=shard.setpoints_checksum,
        )

    def _remove_old_registers(self, active_version: int, now_s: float) -> None:
        """This covers every shard, because one that has lost all its homes sends no register."""
        for shard in self._shards.values():
            for version, used_s in list(shard.used_s.items()):
                if version < active_version and now_s >= used_s + OLD_REGISTER_TIMEOUT_S:
                    del shard.used_s[version]
                    self._remove_register(shard.registers.pop(version))

    def _answer_setpoints(
        self, node_id: int, frame: Setpoints, register: RegisterT, now_s: float
    ) -> list[FieldFrame]:
        shard = self._shards[frame.shard]
        cell_ids = frozenset(register.frame.cell_ids[frame.addressed != 0].tolist())
        held_ids = {cell: shard.setpoints_ids.get(cell, NO_LEASE_ID) for cell in cell_ids}
        if frame.lease_id < min(held_ids.values(), default=shard.setpoints_id):
            return []
        if frame.lease_id > shard.setpoints_id:
            shard.setpoints_id, shard.setpoints_checksum = frame.lease_id, frame.checksum
        new_cell_ids = {cell for cell, held_id in held_ids.items() if held_id < frame.lease_id}
        shard.setpoints_ids |= dict.fromkeys(new_cell_ids, frame.lease_id)
        readings = shard.dispatch_readings
        replies: list[FieldFrame] = []
        for lease_id, pending in list(readings.items()):
            if lease_id < frame.lease_id and not pending.cell_ids.isdisjoint(new_cell_ids):
                del readings[lease_id]
                if pending.node_id == node_id:
                    replies.append(self._build_reading(pending.register, pending.sequence, now_s))
        if new_cell_ids:
            due_s, sequence = now_s + frame.meter_after_s, frame.lease_id.sequence
            pending = _PendingReading(due_s, node_id, register, sequence)
            pending = readings.get(frame.lease_id, pending)
            readings[frame.lease_id] = pending._replace(cell_ids=pending.cell_ids | new_cell_ids)
        return [*replies, self._accept_setpoints(node_id, frame, register, now_s)]
