"""One node of the cluster as a sans-IO state machine: messages and time in, `Output` out.

A driver passes in whatever has arrived, each with the monotonic time read after its arrival, and
then calls `advance`. It calls `advance` again by `wake_at_s`, and `run_background` when idle.
"""

import dataclasses
import random
from collections.abc import Callable, Hashable
from functools import partial
from typing import Final, NamedTuple

import msgspec

from cellvpp.consensus.host import Ready, ReplicaHost
from cellvpp.consensus.messages import ConsensusMessage, CreatingMessage, Heartbeat
from cellvpp.consensus.storage import RecoveredState, WriteBatch
from cellvpp.control.cell.head import CellHead
from cellvpp.control.cell.state import CellState
from cellvpp.control.cluster.connectivity import Connectivity
from cellvpp.control.cluster.directory import Cluster
from cellvpp.control.cluster.model_activation import ModelActivator
from cellvpp.control.cluster.rebalancing import RebalancingWindow
from cellvpp.control.cluster.recovery import RecoveryGuard
from cellvpp.control.cluster.replica_admission import ReplicaAdmission
from cellvpp.control.dispatcher.head import DispatcherHead
from cellvpp.control.dispatcher.state import DispatcherState
from cellvpp.control.feeder.head import FeederHead
from cellvpp.control.feeder.state import FeederState
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.frame_queue import FrameQueue
from cellvpp.control.host.log_clock import LogClock
from cellvpp.control.host.model_catalog import ModelCatalog
from cellvpp.control.host.model_transfer import FileTransfers, JobRunner, run_job_now
from cellvpp.control.host.outbox import Outbox
from cellvpp.control.host.relay import Relay
from cellvpp.control.host.replica import Head, RoleReplica
from cellvpp.control.host.router import Router, find_group
from cellvpp.control.host.scheduler import Scheduler
from cellvpp.control.host.settings import NodeInfo, NodeSettings
from cellvpp.control.host.shedding import Priority
from cellvpp.control.host.token_refresh import schedule_token_refresh
from cellvpp.control.shard_model import ShardModel
from cellvpp.counters import compute_epoch_floor
from cellvpp.errors import ProtocolError
from cellvpp.leases.terms import LeaseRequest
from cellvpp.model.index import ModelIndex
from cellvpp.model.topology import DISPATCHER_GROUP, Topology, get_role, get_shard_id
from cellvpp.protocol.entries import OldLeasesExpired
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    FieldFrame,
    HeadFrame,
    MeterReading,
    Telemetry,
)
from cellvpp.protocol.history import HistorySample
from cellvpp.protocol.log_time import LogClockQuery, LogClockReply
from cellvpp.protocol.messages import (
    Beacon,
    Call,
    ClockQuery,
    DirectMessage,
    FileChunk,
    FileRequest,
    HeadMessage,
    HeadToken,
    ModelMessage,
    NodeMessage,
    Outcome,
    Reply,
    RoleMessage,
    SampleReceipt,
    Shares,
)
from cellvpp.protocol.records import HeadroomRecord
from cellvpp.protocol.requests import (
    BackgroundRead,
    DrainNode,
    LogOperation,
    PostTarget,
    RecoverGroups,
    Refusal,
    Request,
    Response,
    WriteRequest,
)
from cellvpp.protocol.views import Status, View

RoleState = DispatcherState | FeederState | CellState

# Per home and phase: 4 times the CPU time from a cell head's start to its first offers.
_TAKEOVER_S_PER_HOME: Final = 4e-6
# Heartbeats leave between large heads. A node that built all at once would stall, and lose them.
_MAX_STEP_TAKEOVER_S: Final = 0.2
# Feedback would take a queued meter reading for a new one, so only a flood of them is queued.
_MIN_READING_GAP_S: Final = 0.25
MAX_QUEUED_CALL_COUNT: Final = 64


class Roles(NamedTuple):
    """Builds the head of each role."""

    dispatcher: Callable[[HeadContext, DispatcherState], DispatcherHead]
    feeder: Callable[[HeadContext, FeederState, ShardModel], FeederHead]
    cell: Callable[[HeadContext, CellState, ShardModel], CellHead]


PRODUCTION_ROLES = Roles(DispatcherHead, FeederHead, CellHead)


class Output(msgspec.Struct, frozen=True, gc=False):
    """What the driver must do next. It stores `records` before it sends anything."""

    node_messages: dict[int, list[NodeMessage]]
    gateway_frames: list[tuple[int, HeadFrame]]
    write_batch: WriteBatch | None
    records: list[HeadroomRecord]
    history: list[HistorySample]
    wake_at_s: float
    has_background_work: bool


class ControlNode:
    """Hosts the replicas that the placement gives this node, and routes messages to their heads."""

    def __init__(
        self,
        settings: NodeSettings,
        recovered: RecoveredState,
        now_s: float,
        roles: Roles = PRODUCTION_ROLES,
        run_job: JobRunner = run_job_now,
    ) -> None:
        self.settings = settings  # with the newest model that this node knows
        self._roles = roles
        self._first_topology = settings.topology
        self._scheduler = Scheduler(now_s)
        self._rebalancing = RebalancingWindow()
        self._has_deferred_local = False
        self._next_reading_s: dict[Hashable, float] = {}
        self._step_takeover_s = 0.0  # of the heads that were built since the last output
        self.role_replicas: dict[int, RoleReplica] = {}
        self.replicas: ReplicaHost = ReplicaHost(
            settings.node_id,
            settings.boot_id,
            settings.placement,
            recovered,
            self._create_replica,
            random.Random(settings.boot_id),
            settings.consensus_timing,
            now_s,
            settings.timing.lease_expiry_s,
            self._estimate_takeover_s,
            lambda: compute_epoch_floor(settings.read_wall_clock()),
        )
        self.cluster = Cluster(settings, self.replicas)
        self._connectivity = Connectivity(settings, self.replicas, self._scheduler)
        self._outbox = Outbox(
            settings.node_id, self.cluster.nodes, self.replicas.get_leader, self.replicas.list_nodes
        )
        self.relay = Relay(self.replicas.peers, settings.consensus_timing, self._outbox)
        self._recovery = RecoveryGuard(
            self.replicas, self.role_replicas, self._scheduler, self._outbox, lambda: self.settings
        )
        self._router = Router(settings, self._scheduler, self._outbox)
        self._clock = LogClock(settings, self._scheduler, self._outbox, self.role_replicas)
        self.frame_queue = FrameQueue(self._scheduler)
        self._reads = FrameQueue(self._scheduler)
        self._transfers = FileTransfers(settings.store, self._scheduler, self._outbox, run_job)
        self.catalog = ModelCatalog(settings, self._scheduler, self._transfers, run_job)
        self._admission = ReplicaAdmission(self.catalog, self._scheduler, self.replicas.peers)
        self.activator = ModelActivator(
            self.catalog,
            self.replicas,
            self.role_replicas,
            self._scheduler,
            self._outbox,
            self._adopt_index,
        )
        self.activator.load_stored_models()

    def receive_from_node(self, sender: int, message: NodeMessage, now_s: float) -> None:
        self._scheduler.now_s = now_s
        if delivery := self.relay.receive_message(sender, message):
            self._handle_message(*delivery, now_s)

    def _handle_message(self, sender: int, message: DirectMessage, now_s: float) -> None:
        match message:
            case Heartbeat():  # most messages are, so they skip the other cases
                self.replicas.receive(sender, message, now_s)
            case Call():
                self._handle_call(message)
            case HeadToken():
                self._store_child_token(message, now_s)
            case HeadMessage():
                self._deliver_to_head(message, now_s)
            case Reply():
                self._router.handle_reply(message)
            case Beacon():
                self._router.handle_beacon(message)
                self.replicas.high_water.merge_sequence(message.last_sequence)
            case ClockQuery() | LogClockQuery() | LogClockReply():
                self._clock.handle_message(sender, message)
            case HeadroomRecord() | HistorySample():
                self._store_record(sender, message)
            case ModelMessage():
                self.activator.handle_message(message)
            case FileRequest() | FileChunk():
                self._transfers.handle_message(sender, message)
            case _ if not self._is_awaiting_model(message):
                self.replicas.receive(sender, message, now_s)

    def receive_from_gateway(self, gateway_id: int, frame: FieldFrame, now_s: float) -> None:
        """Raises `ProtocolError` for a frame that names another gateway or an unknown shard."""
        self._scheduler.now_s = now_s
        shards = self.settings.topology.shards
        if frame.gateway != gateway_id:
            raise ProtocolError(f"gateway {gateway_id} sent a frame of gateway {frame.gateway}")
        if not 0 <= frame.shard < len(shards):
            raise ProtocolError(f"there is no shard {frame.shard}")
        key, deliver = (type(frame), frame.shard, gateway_id), partial(self._deliver_frame, frame)
        match frame:
            case Telemetry():
                # The leases that a new head inherits have already waited for its takeover.
                group = shards[frame.shard].cell_group
                is_urgent = group in self._scheduler.urgent_groups
                self.frame_queue.submit_frame(key, Priority.RENEWAL - is_urgent, deliver, group)
            case MeterReading(sequence=None) if now_s < self._next_reading_s.get(key, now_s):
                self.frame_queue.submit_frame(key, Priority.METER_FEEDBACK, deliver)
            case Acknowledgement():
                self._submit_acknowledgement(frame, key, deliver)
            case _:
                self._next_reading_s[key] = now_s + _MIN_READING_GAP_S
                deliver()

    def submit(self, request: Request, respond: Callable[[Response], None], now_s: float) -> None:
        self._scheduler.now_s = now_s
        if isinstance(request, RecoverGroups):
            self.cluster.handle_request(request, lambda result: respond(_encode_response(result)))
        else:
            self._router.submit(request, respond)

    def register_node(self, node: NodeInfo, now_s: float) -> None:
        """Learn of a node that has connected, which may be new to the cluster."""
        self._scheduler.now_s = now_s
        self.cluster.operations.register_node(node)

    def report_disconnect(self, node_id: int, now_s: float) -> None:
        self._scheduler.now_s = now_s
        if self.relay.record_disconnect(node_id):
            self.replicas.report_disconnect(node_id)

    def report_gateway_connection(self, gateway_id: int, is_connected: bool, now_s: float) -> None:
        """A gateway counts as connected until this reports otherwise."""
        self._scheduler.now_s = now_s
        self._connectivity.record_connection(gateway_id, is_connected, now_s)
        for replica in self.role_replicas.values():
            if isinstance(replica.head, CellHead):
                replica.head.handle_connection(gateway_id, is_connected)

    def report_gateway_keepalive(self, gateway_id: int, is_timely: bool, now_s: float) -> None:
        """A gateway's keepalives count as timely until this reports otherwise."""
        self._scheduler.now_s = now_s
        self._connectivity.record_silence(gateway_id, not is_timely)

    def begin_shutdown(self, now_s: float) -> None:
        """Start to hand off every head."""
        self._scheduler.now_s = now_s
        self.replicas.begin_shutdown()

    def confirm_durable(self, batch_id: int, now_s: float) -> None:
        self._scheduler.now_s = now_s
        self.replicas.confirm_durable(batch_id, now_s)

    def run_background(self, now_s: float) -> None:
        """Do one slice of envelope work, or answer one queued read."""
        self._scheduler.now_s = now_s
        self._scheduler.run_slice()

    def advance(self, now_s: float) -> Output:
        """Fire the timers that are due, deliver this node's messages to itself, and collect."""
        scheduler, outbox = self._scheduler, self._outbox
        scheduler.now_s = now_s
        scheduler.prevent_starvation()
        scheduler.fire_timers()
        self.cluster.operations.review_placement(now_s)
        self.activator.review_replicas()
        self._connectivity.review_groups(now_s, self.activator.unready_groups)
        # Other nodes get their messages first, so that they work in parallel with this one.
        while outbox.local_messages and (self._has_deferred_local or not outbox.node_messages):
            self.receive_from_node(self.settings.node_id, outbox.local_messages.popleft(), now_s)
        if self.replicas.is_tick_due(now_s):
            self.replicas.allow_rebalancing(self._rebalancing.is_open(self.settings.timing, now_s))
            self.relay.handle_tick()
        ready = self.replicas.advance(now_s, is_busy=scheduler.is_paused)
        if ready.messages or ready.leader_changes or ready.removed_groups:
            self._handle_ready(ready)
        self._has_deferred_local = bool(outbox.local_messages)
        self.relay.route_messages(outbox.node_messages)
        output = Output(
            outbox.node_messages,
            outbox.gateway_frames,
            ready.write_batch,
            outbox.records,
            outbox.history,
            now_s if outbox.local_messages else min(ready.wake_at_s, scheduler.wake_at_s),
            scheduler.has_ready_task and not outbox.local_messages,
        )
        outbox.clear()
        self._step_takeover_s = 0.0
        scheduler.record_step(output.wake_at_s)
        return output

    def get_status(self) -> Status:
        return self.cluster.get_status()

    def get_head(self, group: int) -> Head | None:
        """Return the head of `group` if it is on this node."""
        replica = self.role_replicas.get(group)
        return replica.head if replica else None

    def _submit_acknowledgement(
        self, frame: Acknowledgement, key: Hashable, deliver: Callable[[], None]
    ) -> None:
        head = self.get_head(self.settings.topology.shards[frame.shard].cell_group)
        sequence = frame.lease_id.sequence
        loop = head.dispatches.find_loop(sequence) if isinstance(head, CellHead) else None
        key = key, loop and loop.scope.resource
        if self._scheduler.is_renewal_late and not (loop and loop.is_answer_awaited(frame)):
            self.frame_queue.enqueue_frame(key, Priority.METER_FEEDBACK, deliver)
        else:
            self.frame_queue.discard_frame(key)  # this one repeats all of its answers
            deliver()

    def _deliver_frame(self, frame: FieldFrame) -> None:
        shard = self.settings.topology.shards[frame.shard]
        head = self.get_head(shard.cell_group)
        if isinstance(head, CellHead):
            head.handle_frame(frame.gateway, frame)
            if isinstance(frame, Telemetry):
                self._recovery.verify_cell_log(head.context, frame)
        if isinstance(frame, Telemetry):
            self._recovery.record_version(frame)
            head = self.get_head(DISPATCHER_GROUP)
            if isinstance(head, DispatcherHead):
                head.lease_probe.handle_telemetry(shard, frame.gateway, frame)

    def _store_child_token(self, message: HeadToken, now_s: float) -> None:
        if head := self.get_head(message.group):
            head.context.child_tokens[message.child_group] = LeaseRequest(message.token, now_s)

    def _store_record(self, sender: int, record: HeadroomRecord | HistorySample) -> None:
        self._outbox.store_record(record)
        shards = self.settings.topology.shards
        if isinstance(record, HistorySample) and record.shard < len(shards):
            receipt = SampleReceipt(
                shards[record.shard].cell_group,
                self.settings.node_id,
                record.time_s,
                model_version=record.model_version,
            )
            self._outbox.send_to_node(sender, receipt)

    def _deliver_to_head(self, message: RoleMessage, now_s: float) -> None:
        if isinstance(message, Shares):
            self.replicas.high_water.merge_sequence(message.sequence)
            self._rebalancing.record_shares(message.sequence, now_s)
            self._prepare_for_dispatch(now_s)
        elif isinstance(message, Outcome):
            self._rebalancing.record_outcome(now_s)
        head = self.get_head(message.group)
        if head and message.model_version == head.context.topology.index.version:
            head.handle_message(message)

    def _is_awaiting_model(self, message: ConsensusMessage) -> bool:
        """Return whether `message` would create a replica before its model. The sender retries."""
        return (
            isinstance(message, CreatingMessage)
            and message.group not in self.role_replicas
            and 0 <= message.group < self.settings.topology.group_count
            and not self._admission.admit_message(message, self.activator.newest)
        )

    def _prepare_for_dispatch(self, now_s: float) -> None:
        """Every cell head is about to log its shares."""
        self._scheduler.pause_tasks()
        cell_groups = (group for group in self.role_replicas if get_role(group) == "cell")
        self.replicas.expect_entries(cell_groups, now_s)

    def _handle_ready(self, ready: Ready) -> None:
        for node_id, messages in ready.messages.items():
            self._outbox.node_messages[node_id].extend(messages)
        for group in ready.leader_changes:
            self._handle_new_head(group)
        for group in ready.removed_groups:
            self._remove_replica(group)

    def _handle_call(self, call: Call) -> None:
        if isinstance(call.request, PostTarget):
            self._rebalancing.record_target(call.request.request_id, self._scheduler.now_s)
            self._scheduler.pause_tasks()
        key, reads = (call.caller, call.call_id), self._reads
        if not isinstance(call.request, BackgroundRead):
            self._answer_call(call)
        elif key in reads.handlers or len(reads.handlers) < MAX_QUEUED_CALL_COUNT:
            reads.enqueue_frame(key, Priority.HISTORY_AND_VIEWS, partial(self._answer_call, call))
        else:
            message = f"{MAX_QUEUED_CALL_COUNT} reads are queued at node {self.settings.node_id}"
            self._send_reply(call, Refusal("overloaded", message))

    def _answer_call(self, call: Call) -> None:
        """A call that only another model version routes here is dropped, and is sent again."""
        if not (head := self.get_head(call.group)):
            return
        topology, respond = head.context.topology, partial(self._send_reply, call)
        group = find_group(topology, call.request)
        if group != call.group:
            if isinstance(group, Refusal) and topology.index.version >= call.model_version:
                respond(group)
        elif isinstance(call.request, DrainNode) and self.cluster.drains:
            self.cluster.drains.handle_call(call, call.request, respond)
        elif isinstance(call.request, WriteRequest | LogOperation):
            head.handle_call(call, respond)
        else:
            with head.context.guard_read(respond):
                head.handle_call(call, respond)

    def _send_reply(self, call: Call, result: View | Refusal) -> None:
        reply = Reply(call.call_id, _encode_response(result), call.copy_index)
        self._outbox.send_to_node(call.caller, reply)

    def _handle_new_head(self, group: int) -> None:
        self._router.handle_new_head(group)
        self._clock.query_heads([group])
        for child_group in self.settings.topology.list_child_groups(group):
            if head := self.get_head(child_group):
                head.handle_new_parent()

    def _adopt_index(self, index: ModelIndex) -> None:
        self.settings = self._router.settings = _select_model(self.settings, index)
        self._clock.raise_drift(self.settings)
        self._connectivity.set_topology(self.settings.topology)
        self.replicas.raise_lease_expiry(index.timing.lease_expiry_s)
        self.replicas.high_water.merge_model_version(index.version)

    def _create_replica(self, group: int) -> RoleReplica:
        state: RoleState
        if group == DISPATCHER_GROUP:
            state = DispatcherState()
        else:
            state_type = FeederState if get_role(group) == "feeder" else CellState
            state = state_type(self._first_topology.get_shard(group))
        self.role_replicas[group] = RoleReplica(state, partial(self._create_head, group, state))
        return self.role_replicas[group]

    def _estimate_takeover_s(self, group: int) -> float:
        topology = self.settings.topology
        home_count = len(topology.get_shard(group).homes) if get_role(group) == "cell" else 0
        return _TAKEOVER_S_PER_HOME * home_count * topology.index.phase_count

    def _create_head(self, group: int, state: RoleState, epoch: int) -> Head | None:
        """Return None if the head must wait for its model or for a step. A review retries it."""
        active = state.model.active
        index = self.catalog.poll_index(active)
        has_time = self._step_takeover_s < _MAX_STEP_TAKEOVER_S or get_role(group) != "cell"
        may_start = has_time and self.activator.may_start_head(group, active)
        if not (index and may_start and self._recovery.prepare_epoch(epoch, state)):
            self.activator.request_review()
            return None
        self._step_takeover_s += self._estimate_takeover_s(group)
        settings = _select_model(self.settings, index)
        context = HeadContext(
            settings,
            self._scheduler,
            self._outbox,
            self.replicas,
            self.catalog,
            self._clock,
            self._router.convert_to_dispatcher_time,
            group,
            epoch,
        )
        schedule_token_refresh(context)
        if old_lease_s := state.model.old_lease_s:
            context.call_later(
                old_lease_s, lambda: context.commit(OldLeasesExpired(), lambda: None)
            )
        if isinstance(state, DispatcherState):
            return self._start_dispatcher(context, state)
        model = self.catalog.get_shard(active, get_shard_id(group))
        if isinstance(state, FeederState):
            return self._roles.feeder(context, state, model)
        self._scheduler.urgent_groups.add(group)  # a dispatch may be waiting for its first offers
        self._scheduler.starting_groups.add(group)
        context.discount_recent_round()
        self._recovery.start_cell_epoch(context, state)
        return self._roles.cell(context, state, model)

    def _start_dispatcher(self, context: HeadContext, state: DispatcherState) -> DispatcherHead:
        self._recovery.start_dispatcher_epoch(context, state)
        self.cluster.start_dispatcher_epoch(context, state)
        return self._roles.dispatcher(context, state)

    def _remove_replica(self, group: int) -> None:
        if group not in self.replicas.replicas:
            self.role_replicas.pop(group, None)


def _select_model(settings: NodeSettings, index: ModelIndex) -> NodeSettings:
    if index.version == settings.topology.index.version:
        return settings
    return dataclasses.replace(
        settings, topology=Topology(index), planning=index.planning, timing=index.timing
    )


def _encode_response(result: View | Refusal) -> Response:
    return result if isinstance(result, Refusal) else msgspec.json.encode(result)
