"""A process's connections to its peers.

A gateway dials every node, and a node dials every node with a lower id. A node that is added later
has a higher id, so the running nodes need no configuration for it, and they announce its address to
the gateways.

Each pair has two connections, or lanes, so that an urgent message never waits behind a bulk one in
a socket buffer. Messages are ordered within a lane, and dropped while the peer is disconnected.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, Final, Protocol, get_args

import msgspec

from cellvpp.codec import create_decoder
from cellvpp.errors import ProtocolError
from cellvpp.protocol.gateway_frames import (
    ChangeNotice,
    Envelopes,
    GatewayFrame,
    HomeRegister,
    Telemetry,
)
from cellvpp.protocol.model_frames import FileFrame, GatewayModelFrame, NodeModelFrame
from cellvpp.runtime.transport.acceptor import accept_connections
from cellvpp.runtime.transport.connection import (
    LIVENESS_CHECK_INTERVAL_S,
    Connection,
    TrafficCounters,
)
from cellvpp.runtime.transport.connector import Connector
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.framing import decode_payload
from cellvpp.runtime.transport.handshake import (
    Hello,
    Lane,
    NodeAddress,
    Peer,
    PeerKind,
)
from cellvpp.runtime.transport.rate_limiter import RateLimiter
from cellvpp.runtime.transport.sockets import is_loopback

GATEWAY_FRAMES_PER_S: Final = 500.0  # per lane, in addition to answers
GATEWAY_BURST_S: Final = 2.0
MAX_KEEPALIVE_GAP_S: Final = 1.0
_BULK_FRAME_TYPES: Final = Telemetry, ChangeNotice, Envelopes, HomeRegister, FileFrame

_logger = logging.getLogger(__name__)


def is_bulk_frame(frame: GatewayFrame | NodeAddress | GatewayModelFrame | NodeModelFrame) -> bool:
    return isinstance(frame, _BULK_FRAME_TYPES)


class _GatewayHeader(msgspec.Struct):
    """The fields that every `GatewayFrame` has."""

    type: str
    gateway: int
    shard: int
    model_version: int


_HEADER_DECODER: Final = create_decoder(_GatewayHeader)


class Receiver(Protocol):
    """Receives a transport's events. A `ProtocolError` closes the connection."""

    def handle_connect(self, hello: Hello) -> None: ...

    def handle_message(self, peer: Peer, message: Any) -> None: ...

    def handle_disconnect(self, peer: Peer) -> None: ...


class Transport:
    """Routes messages over established connections, and monitors them while `run` is running."""

    def __init__(
        self,
        endpoint: Endpoint,
        receiver: Receiver,
        message_types: Mapping[PeerKind, Any],
        is_bulk: Mapping[PeerKind, Callable[[Any], bool]],
        on_gateway_error: Callable[[int, ProtocolError], None] = lambda *_: None,
    ) -> None:
        """`message_types` is what each kind of peer may send. Other kinds cannot connect.

        `on_gateway_error` gets each error that drops a gateway's frame or closes its connection.
        """
        self.counters = TrafficCounters()
        self._endpoint = endpoint
        self._decoders = {kind: create_decoder(union) for kind, union in message_types.items()}
        self._is_bulk = is_bulk
        self._receiver = receiver
        self._on_gateway_error = on_gateway_error
        self._connections: dict[Lane, dict[Peer, Connection]] = {"urgent": {}, "bulk": {}}
        self._connector = Connector(
            endpoint, message_types, self.counters, self._register_connection
        )
        self._node_addresses: dict[int, NodeAddress] = {}  # of every node that has connected
        # A limiter outlives its connection, so a gateway that reconnects gets no new burst.
        self._rate_limiters = defaultdict[tuple[Peer, Lane], RateLimiter](
            lambda: RateLimiter(GATEWAY_FRAMES_PER_S, time.monotonic, GATEWAY_BURST_S)
        )
        self._tasks = asyncio.TaskGroup()

    def list_peers(self) -> list[Peer]:
        return list(self._connections["urgent"])

    def get_certificate_expiries_s(self) -> dict[str, float]:
        """Return the Unix expiry times of this process, its authority and its gateways, by name."""
        expiries_s = dict(self._endpoint.certificate_expiries_s)
        for peer, connection in self._connections["urgent"].items():
            if peer.kind == "gateway" and (expiry_s := connection.get_certificate_expiry_s()):
                expiries_s[peer.name] = expiry_s
        return expiries_s

    def is_connected(self, peer: Peer) -> bool:
        return peer in self._connections["urgent"]

    def is_responsive(self, peer: Peer) -> bool:
        """Return whether `peer` is connected and its keepalive is not overdue."""
        connection = self._connections["urgent"].get(peer)
        return connection is not None and connection.silence_s <= MAX_KEEPALIVE_GAP_S

    def set_keepalive_interval(self, peer: Peer, interval_s: float) -> None:
        for by_peer in self._connections.values():
            if connection := by_peer.get(peer):
                connection.set_keepalive_interval(interval_s)

    def send_messages(self, peer: Peer, messages: Sequence[Any]) -> None:
        """Send `messages` as one batch per lane. The bulk lane is optional for a peer."""
        urgent_connection = self._connections["urgent"].get(peer)
        if urgent_connection is None:
            self.counters.dropped_batches += 1
            return
        is_bulk = self._is_bulk[peer.kind]
        urgent: list[Any] = []
        bulk: list[Any] = []
        for message in messages:
            (bulk if is_bulk(message) else urgent).append(message)
        if urgent:
            urgent_connection.send_messages(urgent)
        if bulk:
            self._connections["bulk"].get(peer, urgent_connection).send_messages(bulk)

    def dial_node(self, node: NodeAddress) -> None:
        """Keep both lanes to `node` connected from now on. Call it only while `run` is running."""
        if not (self._endpoint.tls or is_loopback(node.address)):
            raise ProtocolError(f"node {node.id} is not on loopback, and this cluster has no TLS")
        peer = Peer("node", node.id)
        if peer not in self._connector.dial_addresses:
            for lane in get_args(Lane):
                self._tasks.create_task(self._connector.maintain_connection(peer, lane))
        self._connector.dial_addresses[peer] = node

    async def run(self) -> None:
        async with self._tasks:
            if listener := self._endpoint.listener:
                self._tasks.create_task(
                    accept_connections(listener, self._connector.accept_connection)
                )
            for node in self._endpoint.dial_addresses:
                self.dial_node(node)
            try:
                while True:
                    due_s = time.monotonic() + LIVENESS_CHECK_INTERVAL_S
                    await asyncio.sleep(LIVENESS_CHECK_INTERVAL_S)
                    delay_s = max(time.monotonic() - due_s, 0.0)
                    for connection in self._list_connections():
                        connection.check_liveness(delay_s)
            finally:
                for connection in self._list_connections():
                    connection.abort()

    def _list_connections(self) -> list[Connection]:
        return [each for by_peer in self._connections.values() for each in by_peer.values()]

    def _register_connection(self, connection: Connection, hello: Hello) -> None:
        peer, by_peer = hello.peer, self._connections[hello.lane]
        if replaced := by_peer.get(peer):
            replaced.abort()
            self._unregister_connection(replaced, hello)
        by_peer[peer] = connection
        connection.establish(
            partial(self._handle_payload, peer),
            partial(self._unregister_connection, connection, hello),
            self._rate_limiters[peer, hello.lane] if peer.kind == "gateway" else None,
        )
        if hello.lane == "urgent":
            _logger.info("connected", extra={"peer": peer.name})
            self._announce_nodes(hello)
        self._receiver.handle_connect(hello)

    def _handle_payload(self, peer: Peer, payload: memoryview) -> None:
        """Drop a gateway's frame if only its body is invalid. Its other frames may be valid."""
        try:
            message = decode_payload(self._decoders[peer.kind], payload)
        except ProtocolError as error:
            if peer.kind != "gateway":
                raise
            frame_type = decode_payload(_HEADER_DECODER, payload).type
            self.counters.protocol_errors += 1
            self._on_gateway_error(peer.id, ProtocolError(f"{frame_type!r:.40} is a {error}"))
        else:
            self._receiver.handle_message(peer, message)

    def _announce_nodes(self, hello: Hello) -> None:
        """Tell a new gateway about the nodes, or the gateways about a new node."""
        if hello.kind == "gateway":
            self.send_messages(hello.peer, list(self._node_addresses.values()))
        elif hello.listener and hello.listener != self._node_addresses.get(hello.id):
            self._node_addresses[hello.id] = hello.listener
            for peer in self.list_peers():
                if peer.kind == "gateway":
                    self.send_messages(peer, [hello.listener])

    def _unregister_connection(self, connection: Connection, hello: Hello) -> None:
        by_peer = self._connections[hello.lane]
        if by_peer.get(hello.peer) is not connection:
            return
        del by_peer[hello.peer]
        fields = {"peer": hello.peer.name, "lane": hello.lane}
        if connection.error:
            _logger.warning("connection failed", extra=fields | {"reason": repr(connection.error)})
        if hello.kind == "gateway" and isinstance(connection.error, ProtocolError):
            self._on_gateway_error(hello.id, connection.error)
        if hello.lane == "urgent":
            _logger.info("disconnected", extra={"peer": hello.peer.name})
            self._receiver.handle_disconnect(hello.peer)
