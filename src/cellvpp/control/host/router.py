"""Forwards users' requests to the right head, and sends them again through a failover.

A head refuses one copy of a write. Another copy may have applied, or may still apply. So the caller
gets a refusal only if every copy was refused, and otherwise `outcome_unknown`. The exception is a
target's conflict, which is permanent.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Literal

from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeSettings
from cellvpp.leases.terms import Token
from cellvpp.model.topology import DISPATCHER_GROUP, Topology, get_role
from cellvpp.protocol.messages import Beacon, Call, Reply
from cellvpp.protocol.requests import (
    ConfirmDisconnection,
    DerateFeeder,
    GetCell,
    GetFeeder,
    GetHome,
    ListAnomalies,
    ListUnresponsive,
    PostTarget,
    RankElements,
    Refusal,
    Request,
    Response,
    WriteRequest,
)
from cellvpp.protocol.unresponsive import CURSOR_SHARD_STRIDE


@dataclass
class _PendingCall:
    group: int
    request: Request
    respond: Callable[[Response], None]
    submitted_s: float
    send_count: int = 0
    refused_indices: set[int] = field(default_factory=set)  # of the copies
    refusal: Refusal | None = None  # once it is set, no further copy is sent

    def record_refusal(self, refusal: Refusal, copy_index: int) -> bool:
        """Return whether `refusal` is the outcome of the whole call."""
        self.refused_indices.add(copy_index)
        if refusal.reason == "overloaded":
            return self.send_count == 1
        self.refusal = refusal
        can_apply = isinstance(self.request, WriteRequest) and not (
            isinstance(self.request, PostTarget) and refusal.reason == "conflict"
        )
        return not can_apply or len(self.refused_indices) == self.send_count


class Router:
    """Answers every request exactly once, by `request_timeout_s` at the latest."""

    def __init__(self, settings: NodeSettings, scheduler: Scheduler, outbox: Outbox) -> None:
        self.settings = settings
        self._scheduler = scheduler
        self._outbox = outbox
        self._call_numbers = itertools.count()
        self._calls: dict[tuple[int, int], _PendingCall] = {}
        self._beacon: Beacon | None = None
        self._beacon_received_s = 0.0

    def submit(self, request: Request, respond: Callable[[Response], None]) -> None:
        group = find_group(self.settings.topology, request)
        if isinstance(group, Refusal):
            respond(group)
            return
        call_id = self.settings.boot_id, next(self._call_numbers)
        self._calls[call_id] = _PendingCall(group, request, respond, self._scheduler.now_s)
        self._send_until_answered(call_id)

    def handle_reply(self, reply: Reply) -> None:
        call, response = self._calls.get(reply.call_id), reply.response
        if call and (
            isinstance(response, bytes) or call.record_refusal(response, reply.copy_index)
        ):
            self._calls.pop(reply.call_id).respond(response)

    def handle_beacon(self, beacon: Beacon) -> None:
        previous = self._beacon
        if previous and (beacon.epoch, beacon.token) <= (previous.epoch, previous.token):
            return
        self._beacon, self._beacon_received_s = beacon, self._scheduler.now_s
        if not previous or beacon.epoch > previous.epoch:
            self.handle_new_head(DISPATCHER_GROUP)

    def handle_new_head(self, group: int) -> None:
        for call_id, call in self._calls.items():
            if call.group == group:
                self._send_call(call_id, call)

    def _send_until_answered(self, call_id: tuple[int, int]) -> None:
        call, timing, now_s = self._calls.get(call_id), self.settings.timing, self._scheduler.now_s
        if call is None:
            return
        deadline_s = call.submitted_s + timing.request_timeout_s
        if now_s >= deadline_s:
            self._calls.pop(call_id).respond(_describe_timeout(call))
            return
        # A model change can move the element. If it removes it, the head refuses the request.
        if isinstance(group := find_group(self.settings.topology, call.request), int):
            call.group = group
        self._send_call(call_id, call)
        # A repeated read is answered again, so each of its delays is as long as all before it.
        backoff_s = 0.0 if isinstance(call.request, WriteRequest) else now_s - call.submitted_s
        retry_at_s = min(now_s + max(timing.retry_s, backoff_s), deadline_s)
        self._scheduler.call_at(retry_at_s, None, lambda: self._send_until_answered(call_id))

    def _send_call(self, call_id: tuple[int, int], call: _PendingCall) -> None:
        posted = self.convert_to_dispatcher_time(call.submitted_s)
        if call.refusal or self._outbox.get_head(call.group) is None:
            return
        if posted or not isinstance(call.request, PostTarget):
            node_id, version = self.settings.node_id, self.settings.topology.index.version
            self._outbox.send_to_head(
                Call(
                    call.group,
                    node_id,
                    call_id,
                    call.request,
                    posted,
                    call.send_count,
                    model_version=version,
                )
            )
            call.send_count += 1

    def convert_to_dispatcher_time(self, time_s: float) -> Token | None:
        """Return a lower bound, so that a delay on the way can only shorten a target's life."""
        if self._beacon is None:
            return None
        elapsed_s, ratio = (
            time_s - self._beacon_received_s,
            self.settings.timing.margins.rate_ratio,
        )
        boot_id, beacon_s = self._beacon.token
        return Token(boot_id, beacon_s + min(elapsed_s / ratio, elapsed_s * ratio))


def find_group(topology: Topology, request: Request) -> int | Refusal:
    """Return the group that answers `request` in the model version of `topology`."""
    axis: Literal["feeders", "cells", "homes"]
    match request:
        case GetFeeder(index) | DerateFeeder(index):
            axis = "feeders"
        case ListAnomalies(element=tuple(element)):
            axis, index = element
        case ListAnomalies(shard=shard_id) | RankElements(shard_id):
            return topology.shards[shard_id].cell_group
        case ListUnresponsive(cursor=cursor):
            if cursor >= len(topology.shards) * CURSOR_SHARD_STRIDE:
                return Refusal("not_found", f"cursor {cursor} is beyond the last page")
            return topology.shards[cursor // CURSOR_SHARD_STRIDE].cell_group
        case GetCell(index):
            axis = "cells"
        case GetHome(index) | ConfirmDisconnection(index):
            axis = "homes"
        case _:
            return DISPATCHER_GROUP
    if shard := topology.find_shard(axis, index):
        is_for_feeder = axis == "feeders" and not isinstance(request, ListAnomalies)
        return shard.feeder_group if is_for_feeder else shard.cell_group
    name, next_id = axis.removesuffix("s"), getattr(topology.index.next_ids, axis)
    cause = "it was removed" if 0 <= index < next_id else f"ids run from 0 to {next_id - 1}"
    return Refusal("not_found", f"there is no {name} {index}: {cause}")


def _describe_timeout(call: _PendingCall) -> Refusal:
    group = f"{get_role(call.group)} group {call.group}"
    if call.refusal:
        message = f"{group} refused one copy of the request, and did not answer another"
        return Refusal("outcome_unknown", f"{message}: {call.refusal.message}")
    if call.send_count and isinstance(call.request, WriteRequest):
        return Refusal("outcome_unknown", f"{group} did not answer; send the same request again")
    if call.send_count:
        return Refusal("unavailable", f"{group} did not answer; it is overloaded or unreachable")
    return Refusal("unavailable", f"{group} has no head that this node can reach")
