"""Bounds on connections and on the bytes that one connection can make the server buffer.

uvicorn's own `limit_concurrency` refuses every client once it is reached, the desk included.
Here a new connection is always accepted and evicts the oldest one that has only read.
"""

import asyncio
from typing import Any, Final

import httptools
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol, RequestResponseCycle

MAX_PIPELINED_REQUEST_COUNT: Final = 16
_PARSE_BLOCK_BYTES: Final = 4096

Address = tuple[str, int | None] | None
AddressPair = tuple[Address, Address]  # client and server: a node may listen on several addresses


class ConnectionTable:
    """The open connections by their addresses, oldest first."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._readers: dict[AddressPair, asyncio.Transport] = {}
        self._writers: dict[AddressPair, asyncio.Transport] = {}

    def add(self, addresses: AddressPair, transport: asyncio.Transport) -> None:
        if len(self._readers) + len(self._writers) >= self._max_count:
            candidates = self._readers or self._writers
            candidates.pop(next(iter(candidates))).abort()
        self._readers[addresses] = transport

    def mark_as_writer(self, addresses: AddressPair) -> None:
        """Record that the connection carried an authorised dispatch or operator request."""
        if transport := self._readers.pop(addresses, None):
            self._writers[addresses] = transport

    def abort_connection(self, addresses: AddressPair) -> None:
        if transport := self._readers.get(addresses) or self._writers.get(addresses):
            transport.abort()

    def remove(self, addresses: AddressPair) -> None:
        self._readers.pop(addresses, None)
        self._writers.pop(addresses, None)


class _PipeliningProtocol(HttpToolsProtocol):
    """Reports a disconnection to the running request. uvicorn reports it only to the newest."""

    _running_cycle: RequestResponseCycle | None = None

    def connection_lost(self, exc: Exception | None) -> None:
        if (cycle := self._running_cycle) and not cycle.response_complete:
            cycle.disconnected = True
            cycle.message_event.set()
        super().connection_lost(exc)

    def _start_asgi_task(self, cycle: RequestResponseCycle, app: Any) -> None:
        self._running_cycle = cycle
        super()._start_asgi_task(cycle, app)


class _UpgradeIgnoringProtocol(_PipeliningProtocol):
    """Serves a request that offers another protocol, such as h2c, over HTTP/1.1 (RFC 9110, 7.8).

    httptools skips the body of such a request, so it is parsed again without its `Upgrade` header.
    """

    def data_received(self, data: bytes | memoryview) -> None:
        self._unset_keepalive_if_required()
        while self.parser is not None:
            try:
                self.parser.feed_data(data)
            except httptools.HttpParserError:
                self.send_400_response("invalid HTTP request")
            except httptools.HttpParserUpgrade as upgrade:
                if self._should_upgrade():
                    data = self._encode_head_without_upgrade() + data[upgrade.args[0] :]
                    self.parser = httptools.HttpRequestParser(self)
                    self.parser.set_dangerous_leniencies(lenient_data_after_close=True)
                    continue
                self.parser = None  # type: ignore[assignment]  # CONNECT: no request follows
            return

    def _should_upgrade(self) -> bool:
        """uvicorn starts no handler for an upgrade request if this is true."""
        return any(name == b"upgrade" for name, _ in self.headers)

    def _encode_head_without_upgrade(self) -> bytes:
        method, version = self.parser.get_method(), self.parser.get_http_version().encode()
        fields = (b"%b: %b\r\n" % field for field in self.headers if field[0] != b"upgrade")
        return b"%b %b HTTP/%b\r\n%b\r\n" % (method, self.url, version, b"".join(fields))


def create_protocol_class(table: ConnectionTable, max_header_bytes: int) -> type[asyncio.Protocol]:
    """Return uvicorn's HTTP/1.1 protocol with bounds on connections, headers and pipelining."""

    class BoundedHttpProtocol(_UpgradeIgnoringProtocol):
        _header_bytes = 0
        _is_reading_body = False

        def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
            super().connection_made(transport)
            table.add((self.client, self.server), transport)

        def connection_lost(self, exc: Exception | None) -> None:
            table.remove((self.client, self.server))
            super().connection_lost(exc)

        def data_received(self, data: bytes | memoryview) -> None:
            for start in range(0, len(data), _PARSE_BLOCK_BYTES):
                if not self.transport.is_closing():
                    self._parse_block(data[start : start + _PARSE_BLOCK_BYTES])

        def on_headers_complete(self) -> None:
            self._header_bytes = 0
            self._is_reading_body = True
            super().on_headers_complete()

        def on_message_complete(self) -> None:
            self._is_reading_body = False
            super().on_message_complete()

        def _parse_block(self, block: bytes | memoryview) -> None:
            if not self._is_reading_body:
                self._header_bytes += len(block)
            super().data_received(block)
            if len(self.pipeline) > MAX_PIPELINED_REQUEST_COUNT:
                self.transport.abort()
            elif self._header_bytes >= max_header_bytes and not self.transport.is_closing():
                self.send_400_response(f"request headers exceed {max_header_bytes} bytes")

    return BoundedHttpProtocol
