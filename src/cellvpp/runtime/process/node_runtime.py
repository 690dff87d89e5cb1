"""A `ControlNode` on sockets, a disk and a clock."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from cellvpp.codec import ENCODER, create_decoder
from cellvpp.consensus.messages import Heartbeat
from cellvpp.consensus.storage import Record, WriteBatch
from cellvpp.control.cell.head import CellHead
from cellvpp.control.host.model_transfer import read_chunk
from cellvpp.control.host.settings import NodeInfo
from cellvpp.control.node import ControlNode, Output
from cellvpp.errors import ProtocolError
from cellvpp.model.directory import NameSearch
from cellvpp.model.topology import DISPATCHER_GROUP, Topology
from cellvpp.protocol.gateway_frames import FieldFrame
from cellvpp.protocol.history import HistoryMessage, HistoryPacket
from cellvpp.protocol.messages import FileRequest, NodeMessage, is_bulk
from cellvpp.protocol.model_frames import (
    FileFrame,
    GatewayModelFrame,
    ModelStatus,
    ShardList,
    ShardQuery,
)
from cellvpp.protocol.operator_log import CopyMessage
from cellvpp.protocol.requests import Refusal, Request, Response, WriteRequest
from cellvpp.protocol.views import NodeStatus, Status
from cellvpp.runtime.clock import Clock
from cellvpp.runtime.driver import Driver
from cellvpp.runtime.process.metrics import NodeMetrics
from cellvpp.runtime.process.operation_copier import OperationCopier
from cellvpp.runtime.process.tuning import release_memory
from cellvpp.runtime.records import RecordWriter
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import Hello, Peer
from cellvpp.runtime.transport.transport import Transport, is_bulk_frame
from cellvpp.runtime.wal.writer import LogWriter

HAND_OFF_TIMEOUT_S: Final = 2.0
_GATEWAY_POLL_INTERVAL_S: Final = 0.1
_GATEWAY_REDIAL_TIMEOUT_S: Final = 3.0  # leaves time for a takeover before a lease lapses
_KEEPALIVE_REVIEW_INTERVAL_S: Final = 0.5
_KEEPALIVE_TO_HEARTBEAT_RATIO: Final = 1.25  # above 1, so that a heartbeat replaces the keepalive
_HAND_OFF_POLL_INTERVAL_S: Final = 0.02
_HEAD_POLL_INTERVAL_S: Final = 0.5
_START_ALLOWANCE_FACTOR: Final = 10  # where processes stall, they also start slowly
_REQUEST_DECODER: Final = create_decoder(Request)

_logger = logging.getLogger(__name__)
_get_peer: Final = cache(Peer)  # a lookup is faster than a named tuple's constructor


class _HealthCheck(NamedTuple):
    """One test of the gateways' connections, and its state by gateway id."""

    is_healthy: Callable[[Peer], bool]
    report: Callable[[int, bool, float], None]
    deadlines_s: dict[int, float]
    failed_ids: set[int]  # as reported


class NodeRuntime(Driver):
    """Performs a node's I/O. It is also the backend of the node's API."""

    def __init__(
        self,
        node: ControlNode,
        endpoint: Endpoint,
        write_batch: Callable[[WriteBatch], object],
        records: RecordWriter,
        node_directory: Path,
        history_directory: Path,
        clock: Clock,
        is_unreachable: Callable[[Peer], bool] | None = None,
    ) -> None:
        super().__init__(clock)
        self.node = node
        self.node_directory = node_directory
        self.operation_copier = OperationCopier(
            len(node.settings.placement[DISPATCHER_GROUP]) // 2,
            self.list_connected_nodes,
            lambda node_id, message: self._send_messages(Peer("node", node_id), [message]),
        )
        self.transport = Transport(
            endpoint,
            self,
            {
                "node": NodeMessage | HistoryMessage | CopyMessage,
                "gateway": FieldFrame | GatewayModelFrame,
            },
            {"node": is_bulk, "gateway": is_bulk_frame},
            lambda gateway_id, error: self.deliver_input(
                self._report_gateway_error, gateway_id, error
            ),
        )
        self._redial_deadlines_s: dict[int, float] = {}  # by gateway, after its last protocol error
        self.metrics = NodeMetrics(self.transport, node.relay, self.longest_step_s, self.get_status)
        self.model_store = node.settings.store
        self.name_search = NameSearch(node.settings.store)
        self.registry = self.metrics.registry
        self._log_writer = LogWriter(write_batch, self._confirm_durable, self.stop_with_error)
        self._records = records
        self.history_directory = history_directory
        self.on_history: Callable[[HistoryMessage], None] = lambda _: None
        self._is_unreachable = is_unreachable
        self._pending_request_count = 0

    async def submit(self, request: Request) -> Response:
        """Forward `request` to the head that can answer it."""
        try:
            # It will be sent and logged inside a step, where an exception stops the node.
            _REQUEST_DECODER.decode(ENCODER.encode(request))
        except (msgspec.MsgspecError, ValueError, OverflowError) as error:
            return Refusal("invalid_request", f"the request has an invalid value: {error}")
        future: asyncio.Future[Response] = self._loop.create_future()

        def respond(response: Response) -> None:
            if not future.done():
                future.set_result(response)

        def refuse_after_stop(_: object) -> None:
            is_write = isinstance(request, WriteRequest)
            respond(
                Refusal("outcome_unknown" if is_write else "unavailable", "the node has stopped")
            )

        self._pending_request_count += 1
        self._outcome.add_done_callback(refuse_after_stop)
        try:
            self.deliver_input(self.node.submit, request, respond)
            return await future
        finally:
            self._outcome.remove_done_callback(refuse_after_stop)
            self._pending_request_count -= 1

    def start_write_timer(self) -> Callable[[], bool]:
        """Return a test of whether a request that is read now has become too old to start."""
        deadline_s = self.get_earliest_arrival_s() + self.node.settings.timing.request_timeout_s
        return lambda: self.clock() > deadline_s

    async def export_group(self, group: int) -> Iterator[Record] | None:
        """Return a checkpoint once a quorum has confirmed that this node leads `group`, or None."""
        replicas, is_confirmed = self.node.replicas, asyncio.Event()
        if replicas.get_leader(group) != self.node.settings.node_id:
            return None

        def confirm_leadership(_now_s: float) -> None:
            if self.node.get_head(group):
                replicas.confirm_leadership(group, is_confirmed.set)

        self.deliver_input(confirm_leadership)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.node.settings.timing.request_timeout_s):
                await is_confirmed.wait()
            return replicas.export_group(group)
        return None

    def get_status(self) -> Status:
        return self.node.get_status()

    def send_history(self, packet: HistoryPacket) -> None:
        self._send_messages(Peer("node", packet.destination.node_id), [packet])

    def list_connected_nodes(self) -> list[int]:
        return [peer.id for peer in self.transport.list_peers() if peer.kind == "node"]

    def get_topology(self) -> Topology:
        return self.node.settings.topology

    def is_ready(self) -> bool:
        """Return whether every replica here has caught up and a dispatch can be forwarded."""
        status = self.get_status()
        return (
            not self.stop_requested.is_set()
            and status.dispatcher_head is not None
            and _get_local_status(status).state == "up"
        )

    async def monitor_gateways(self) -> None:
        """Report each gateway that is disconnected, or silent well before its connection ends."""
        node, transport = self.node, self.transport
        allowance_s = node.settings.consensus_timing.stall_allowance_s
        first_deadline_s = self.clock() + _START_ALLOWANCE_FACTOR * allowance_s
        checks = (
            _HealthCheck(transport.is_connected, node.report_gateway_connection, {}, set()),
            _HealthCheck(transport.is_responsive, node.report_gateway_keepalive, {}, set()),
        )
        while True:
            for check in checks:
                self._report_changes(check, allowance_s, first_deadline_s)
            await asyncio.sleep(_GATEWAY_POLL_INTERVAL_S)

    async def adapt_keepalives(self) -> None:
        """Send a node keepalives no more often than heartbeats, whose periods both sides know."""
        tick_s = self.node.settings.consensus_timing.heartbeat_s
        while True:
            for node_id, peer in self.node.replicas.peers.by_node.items():
                period_s = tick_s * min(peer.period_ticks, peer.promised_period_ticks)
                interval_s = _KEEPALIVE_TO_HEARTBEAT_RATIO * period_s
                self.transport.set_keepalive_interval(_get_peer("node", node_id), interval_s)
            await asyncio.sleep(_KEEPALIVE_REVIEW_INTERVAL_S)

    async def free_stopped_heads(self) -> None:
        """A stopped head is a reference cycle with several hundred bytes per home."""
        previous: set[tuple[int, int | None]] = set()
        while True:
            replicas = self.node.role_replicas.items()
            running = {(group, replica.term) for group, replica in replicas if replica.head}
            if stopped := sorted(group for group, _ in previous - running):
                _logger.info("heads stopped", extra={"groups": stopped})
                release_memory()
            previous = running
            await asyncio.sleep(_HEAD_POLL_INTERVAL_S)

    def handle_connect(self, hello: Hello) -> None:
        if hello.kind == "node":
            info = NodeInfo(hello.id, hello.site, hello.host, hello.url, hello.pid)
            self.deliver_input(self.node.register_node, info)

    def handle_disconnect(self, peer: Peer) -> None:
        if peer.kind == "node":
            self.deliver_input(self.node.report_disconnect, peer.id)

    def handle_message(self, peer: Peer, message: Any) -> None:
        node = self.node
        if type(message) is Heartbeat:
            needs_step = not node.replicas.peers.is_routine_heartbeat(peer.id, message)
            self.deliver_input(node.receive_from_node, peer.id, message, needs_step=needs_step)
        elif isinstance(message, HistoryPacket):
            self.on_history(message)
        elif isinstance(message, CopyMessage):
            self.operation_copier.handle_message(peer.id, message)
        elif peer.kind == "node":
            self.deliver_input(node.receive_from_node, peer.id, message)
        elif isinstance(message, GatewayModelFrame):
            self._answer_model_frame(peer, message)
        else:
            self.deliver_input(node.receive_from_gateway, peer.id, message)

    def run_background(self, now_s: float) -> None:
        self.node.run_background(now_s)

    def flush_output(self, now_s: float) -> Output:
        output = self.node.advance(now_s)
        if output.records:
            self._records.append(output.records)
        for sample in output.history:
            self.on_history(sample)
        if output.write_batch is not None:
            self._log_writer.submit_batch(output.write_batch)
        for node_id, messages in output.node_messages.items():
            self._send_messages(_get_peer("node", node_id), messages)
        frames_by_gateway: dict[int, list[Any]] = defaultdict(list)
        for gateway_id, frame in output.gateway_frames:
            frames_by_gateway[gateway_id].append(frame)
        for gateway_id, frames in frames_by_gateway.items():
            self._send_messages(_get_peer("gateway", gateway_id), frames)
        return output

    async def shut_down(self) -> None:
        """Hand off every head and answer the pending requests, for up to `HAND_OFF_TIMEOUT_S`."""
        self.deliver_input(self.node.begin_shutdown)
        deadline_s = self._loop.time() + HAND_OFF_TIMEOUT_S
        while self._loop.time() < deadline_s and not self._is_hand_off_complete():
            await asyncio.sleep(_HAND_OFF_POLL_INTERVAL_S)
        _logger.info("stopped", extra={"is_hand_off_complete": self._is_hand_off_complete()})

    def close(self) -> None:
        self._log_writer.close()
        self._records.close()

    def _report_gateway_error(self, gateway_id: int, error: ProtocolError, now_s: float) -> None:
        """Any node would close that connection, so a head that moved would take the fault along."""
        if not self.transport.is_connected(Peer("gateway", gateway_id)):
            self._redial_deadlines_s[gateway_id] = now_s + _GATEWAY_REDIAL_TIMEOUT_S
        for replica in self.node.role_replicas.values():
            if isinstance(replica.head, CellHead):
                replica.head.handle_protocol_error(gateway_id, error)

    def _report_changes(
        self, check: _HealthCheck, allowance_s: float, first_deadline_s: float
    ) -> None:
        """Report each change of `check.is_healthy`. A failure must outlast `allowance_s`."""
        now_s, failed_ids = self.clock(), set()
        for gateway in self.node.settings.topology.gateways:
            may_redial = now_s < self._redial_deadlines_s.get(gateway.id, -math.inf)
            if may_redial or check.is_healthy(_get_peer("gateway", gateway.id)):
                check.deadlines_s[gateway.id] = now_s + allowance_s
            elif now_s >= check.deadlines_s.get(gateway.id, first_deadline_s):
                failed_ids.add(gateway.id)
        for gateway_id in failed_ids ^ check.failed_ids:
            check.failed_ids.symmetric_difference_update([gateway_id])
            self.deliver_input(check.report, gateway_id, gateway_id not in failed_ids)

    def _answer_model_frame(self, peer: Peer, frame: GatewayModelFrame) -> None:
        if isinstance(frame, ShardQuery):
            index = self.node.settings.topology.index
            shard_ids = [shard.id for shard in index.shards if peer.id in shard.gateway_ids]
            self._send_messages(peer, [ShardList(index.version, shard_ids)])
        elif peer.id not in self.node.settings.simulated_gateway_ids:
            raise ProtocolError(f"{peer.name} is not simulated, so it may not read the model")
        elif isinstance(frame, ModelStatus):
            offer = self.node.activator.answer_gateway(peer.id, frame, self.clock())
            self._send_messages(peer, [offer])
        elif isinstance(frame.message, FileRequest) and (
            chunk := read_chunk(self.model_store, frame.message)
        ):
            self._send_messages(peer, [FileFrame(chunk)])

    def _is_hand_off_complete(self) -> bool:
        return not (self._pending_request_count or _get_local_status(self.get_status()).head_count)

    def _send_messages(self, peer: Peer, messages: list[Any]) -> None:
        if self._is_unreachable and self._is_unreachable(peer):
            messages = []
        self.transport.send_messages(peer, messages)

    def _confirm_durable(self, batch: WriteBatch, duration_s: float) -> None:
        self.deliver_input(self.node.confirm_durable, batch.id)
        self.metrics.log_write_seconds.observe(duration_s)


def _get_local_status(status: Status) -> NodeStatus:
    return next(node for node in status.nodes if node.id == status.node)
