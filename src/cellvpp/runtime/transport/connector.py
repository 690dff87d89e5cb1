"""Dials peers, and takes dialled and accepted connections through TLS and the handshake."""

import asyncio
import itertools
import logging
import socket
import ssl
from collections.abc import Callable, Container
from functools import cache, partial
from typing import Final

import msgspec

from cellvpp.errors import ProtocolError
from cellvpp.runtime.transport.acceptor import HANDSHAKE_TIMEOUT_S
from cellvpp.runtime.transport.connection import Connection, TrafficCounters
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import (
    Hello,
    Lane,
    NodeAddress,
    Peer,
    PeerKind,
    Rejection,
    decode_hello,
    get_wire_version,
)
from cellvpp.runtime.transport.resolver import HostResolver
from cellvpp.runtime.transport.sockets import connect_socket

# Attempts alternate. The first timeout skips a dead address quickly. The second allows any round
# trip that a handshake does, and ends before the kernel's SYN retransmissions are over 1 s apart.
CONNECT_TIMEOUTS_S: Final = (0.5, 2.0)
REDIAL_DELAY_S: Final = 0.1
REDIAL_DELAY_AFTER_REJECTION_S: Final = 2.0

_logger = logging.getLogger(__name__)


class Connector:
    """Passes each authenticated connection from one of `peer_kinds` to `register_connection`."""

    def __init__(
        self,
        endpoint: Endpoint,
        peer_kinds: Container[PeerKind],
        counters: TrafficCounters,
        register_connection: Callable[[Connection, Hello], None],
    ) -> None:
        self.dial_addresses: dict[Peer, NodeAddress] = {}
        self._endpoint = endpoint
        self._peer_kinds = peer_kinds
        self._counters = counters
        self._register_connection = register_connection
        self._get_resolver = cache(HostResolver)

    async def accept_connection(self, accepted: socket.socket, address: str) -> None:
        tls = self._endpoint.tls
        connection = Connection(self._answer_hello, self._counters)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: connection, accepted, ssl=tls.server if tls else None
                )
                await connection.handshake_ended.wait()
        except OSError as error:
            connection.abort(error)
        finally:
            self._end_handshake(connection, address)

    async def maintain_connection(self, peer: Peer, lane: Lane) -> None:
        logged_reason = None  # a peer that stays unreachable for one reason is logged once
        timeouts_s = itertools.cycle(CONNECT_TIMEOUTS_S)
        while True:
            delay_s, node = REDIAL_DELAY_S, self.dial_addresses[peer]
            try:
                ip_addresses = await self._get_resolver(node.address).resolve_addresses()
                connected = await connect_socket(ip_addresses, node.port, next(timeouts_s))
            except OSError as error:
                if lane == "urgent" and repr(error) != logged_reason:
                    logged_reason = repr(error)
                    fields = {"peer": peer.name, "address": node.address, "port": node.port}
                    _logger.warning("cannot connect", extra=fields | {"reason": logged_reason})
            else:
                logged_reason, timeouts_s = None, itertools.cycle(CONNECT_TIMEOUTS_S)
                connection = await self._start_handshake(connected, peer, lane)
                if connection.is_established:
                    await connection.closed.wait()
                elif isinstance(connection.error, ProtocolError | ssl.SSLError):
                    delay_s = REDIAL_DELAY_AFTER_REJECTION_S
            await asyncio.sleep(delay_s)

    async def _start_handshake(
        self, connected: socket.socket, peer: Peer, lane: Lane
    ) -> Connection:
        tls = self._endpoint.tls
        connection = Connection(partial(self._check_answer, peer, lane), self._counters)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection,
                    sock=connected,
                    ssl=tls.client if tls else None,
                    server_hostname=peer.name if tls else None,
                )
                self._send_hello(connection, peer.kind, lane)
                await connection.handshake_ended.wait()
        except OSError as error:
            connection.abort(error)
        finally:
            self._end_handshake(connection, peer.name)
        return connection

    def _end_handshake(self, connection: Connection, peer_name: str) -> None:
        if not connection.is_established:
            connection.abort()
            self._counters.failed_handshakes += 1
            reason = repr(connection.error) if connection.error else "closed"
            _logger.warning("handshake failed", extra={"peer": peer_name, "reason": reason})

    def _send_hello(self, connection: Connection, remote_kind: PeerKind, lane: Lane) -> None:
        local = self._endpoint.hello
        version = get_wire_version(local.kind, remote_kind)
        connection.send_messages([msgspec.structs.replace(local, version=version, lane=lane)])

    def _answer_hello(self, connection: Connection, payload: memoryview) -> None:
        try:
            hello = self._authenticate_peer(connection, payload)
        except ProtocolError as error:
            connection.send_messages([Rejection(f"{error!s:.500}")])
            raise
        self._send_hello(connection, hello.kind, hello.lane)
        self._register_connection(connection, hello)

    def _check_answer(
        self, peer: Peer, lane: Lane, connection: Connection, payload: memoryview
    ) -> None:
        hello = self._authenticate_peer(connection, payload)
        if (hello.peer, hello.lane) != (peer, lane):
            raise ProtocolError(f"dialled {peer.name}, but {hello.peer.name} answered")
        self._register_connection(connection, hello)

    def _authenticate_peer(self, connection: Connection, payload: memoryview) -> Hello:
        local = self._endpoint.hello
        hello = decode_hello(payload, local)
        if hello.kind not in self._peer_kinds or hello.peer == local.peer:
            raise ProtocolError(f"{hello.peer.name} cannot connect to {local.peer.name}")
        self._endpoint.check_identity(hello.peer, connection.get_certificate_subject())
        return hello
