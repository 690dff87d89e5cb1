"""HTTPS for the clients: authentication, and the limits on size and rate."""

import asyncio
import logging
import ssl
from collections.abc import Callable
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Final, cast
from urllib.parse import parse_qsl

import httptools
from envoy_schema.server.schema.sep2.error import ErrorResponse
from envoy_schema.server.schema.sep2.types import ReasonCodeType

from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.access import ClientAccess, compute_lfdi
from cellvpp.gateways.csip_aus.documents import render_document
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.resources import Reply, Request, Resources
from cellvpp.gateways.csip_aus.versions import select_version, translate_document
from cellvpp.runtime.clock import Clock, read_monotonic_s
from cellvpp.runtime.transport.rate_limiter import RateLimiter

MAX_REQUEST_BYTES: Final = 128 * 1024
MAX_PAGE_LENGTH: Final = 255
REQUESTS_PER_HOME_PER_S: Final = 4
BURST_S: Final = 50
HANDSHAKE_TIMEOUT_S: Final = 15
IDLE_TIMEOUT_S: Final = 15  # a connection closes after one to two times this without a request
REPEAT_INTERVAL_S: Final = 0.5  # of a request whose reply is provisional
_MAX_MESSAGE_LENGTH: Final = 192
_STATUS_LINES: Final = {status: f"HTTP/1.1 {status:d} {status.phrase}\r\n" for status in HTTPStatus}
_CLOSING_STATUSES: Final = (HTTPStatus.FORBIDDEN, HTTPStatus.TOO_MANY_REQUESTS)

_logger = logging.getLogger(__name__)


class HttpServer:
    def __init__(self, resources: Resources, clock: Clock = read_monotonic_s) -> None:
        self._resources, self._clock = resources, clock
        self._limiters: dict[tuple[str, int], RateLimiter] = {}  # by client and rate

    async def listen(
        self, address: str, port: int, tls: ssl.SSLContext, *, start_serving: bool = True
    ) -> asyncio.Server:
        try:
            return await asyncio.get_running_loop().create_server(
                lambda: _Connection(self),
                address,
                port,
                ssl=tls,
                backlog=1024,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
                start_serving=start_serving,
            )
        except OSError as error:
            raise InputError(f"cannot listen on {address}:{port}: {error.strerror}") from error

    def confirm_receipt(self, reply: Reply) -> None:
        if reply.confirm_receipt:
            reply.confirm_receipt(self._clock())

    def admit_request(self, client: str) -> None:
        """Raise `RequestError` unless the LFDI `client` is listed and within its rate limit."""
        rate_per_s = REQUESTS_PER_HOME_PER_S * len(self._get_access(client).home_names)
        if (limiter := self._limiters.get((client, rate_per_s))) is None:
            limiter = RateLimiter(rate_per_s, self._clock, BURST_S)
            self._limiters[client, rate_per_s] = limiter
        if not limiter.try_acquire():
            message = f"the limit is {rate_per_s} requests a second"
            raise RequestError(message, HTTPStatus.TOO_MANY_REQUESTS)

    def handle_request(
        self, client: str, method: str, target: str, body: bytes, version: str
    ) -> Reply:
        path, _, query = target.partition("?")
        try:
            self._get_access(client)
            request = Request(client, self._clock(), body, *_parse_page(query), version)
            reply = self._resources.handle_request(method, path, request)
            return reply._replace(body=translate_document(reply.body, version))
        except RequestError as error:
            return _create_error(str(error), error.status)

    def _get_access(self, client: str) -> ClientAccess:
        if (access := self._resources.registry.access.get(client)) is None:
            raise RequestError(f"LFDI {client} is not in the client table", HTTPStatus.FORBIDDEN)
        return access


class _Connection(asyncio.Protocol):
    """One HTTP/1.1 connection. `httptools` calls its `on_*` methods.

    It replaces aiohttp's server for speed; journal/csip-aus-gateway.md has the figures.
    """

    def __init__(self, server: HttpServer) -> None:
        self._server = server
        self._parser = httptools.HttpRequestParser(self)
        self._target, self._body = b"", bytearray()
        self._received_bytes = 0  # since the last complete request
        self._is_active = True  # a request was completed since the last timeout check
        self._last_reply = self._earlier_reply = Reply()
        self._media_types = {b"accept": "", b"content-type": ""}
        self._repeat_timer: asyncio.TimerHandle | None = None
        self._send_provisional_reply: Callable[[], None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        self._client = compute_lfdi(certificate)
        self._close_if_idle()

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()
        self._cancel_repeat()
        del self._parser  # a reference cycle would keep the transport's buffers allocated

    def pause_writing(self) -> None:
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._transport.resume_reading()

    def data_received(self, data: bytes) -> None:
        self._received_bytes += len(data)
        if self._received_bytes > MAX_REQUEST_BYTES:
            message = f"the request exceeds {MAX_REQUEST_BYTES} bytes"
            self._send_reply(_create_error(message, HTTPStatus.REQUEST_ENTITY_TOO_LARGE))
            return
        # Requests that arrive together were sent before any of their replies, and prove nothing.
        self._earlier_reply = self._last_reply
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserCallbackError as error:
            _logger.error("request failed", extra={"reason": repr(error.__context__)})
            self._send_reply(Reply(status=HTTPStatus.INTERNAL_SERVER_ERROR))
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._send_reply(_create_error(f"invalid HTTP: {error}", HTTPStatus.BAD_REQUEST))

    def on_message_begin(self) -> None:
        self._server.confirm_receipt(self._earlier_reply)
        self._earlier_reply = Reply()
        if self._send_provisional_reply:  # replies keep the order of their requests
            self._send_provisional_reply()

    def on_url(self, fragment: bytes) -> None:
        self._target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        if (name := name.lower()) in self._media_types:
            previous = self._media_types[name]
            self._media_types[name] = f"{previous}{',' * bool(previous)}{value.decode('latin-1')}"
        elif value == b"100-continue" and name == b"expect":
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, fragment: bytes) -> None:
        self._body += fragment

    def on_message_complete(self) -> None:
        method, target = self._parser.get_method().decode(), self._target.decode("latin-1")
        body, keeps_alive = bytes(self._body), self._parser.should_keep_alive()
        media_types, self._media_types = self._media_types, dict.fromkeys(self._media_types, "")
        self._target, self._body = b"", bytearray()
        self._received_bytes, self._is_active = 0, True
        try:
            self._server.admit_request(self._client)
            version = select_version(*media_types.values())
        except RequestError as error:
            if error.status not in _CLOSING_STATUSES:
                _logger.warning(
                    "version refused", extra={"lfdi": self._client, "reason": str(error)}
                )
            self._finish_request(_create_error(str(error), error.status), keeps_alive)
        else:
            self._serve_request(method, target, body, version, keeps_alive)

    def _serve_request(
        self, method: str, target: str, body: bytes, version: str, keeps_alive: bool
    ) -> None:
        reply = self._server.handle_request(self._client, method, target, body, version)
        if reply.is_provisional:
            self._send_provisional_reply = partial(self._finish_request, reply, keeps_alive)
            self._repeat_timer = asyncio.get_running_loop().call_later(
                REPEAT_INTERVAL_S, self._serve_request, method, target, body, version, keeps_alive
            )
        else:
            self._finish_request(reply, keeps_alive)

    def _finish_request(self, reply: Reply, keeps_alive: bool) -> None:
        self._cancel_repeat()
        self._last_reply = reply
        self._send_reply(reply, keeps_alive and reply.status not in _CLOSING_STATUSES)

    def _cancel_repeat(self) -> None:
        if self._repeat_timer:
            self._repeat_timer.cancel()
        self._repeat_timer = self._send_provisional_reply = None

    def _send_reply(self, reply: Reply, keeps_alive: bool = False) -> None:
        if self._transport.is_closing():
            return
        body, head = reply.body.encode(), _STATUS_LINES[reply.status]
        if body or reply.status != HTTPStatus.NO_CONTENT:
            head += f"Content-Type: application/sep+xml\r\nContent-Length: {len(body)}\r\n"
        if reply.location:
            head += f"Location: {reply.location}\r\n"
        head += "\r\n" if keeps_alive else "Connection: close\r\n\r\n"
        self._transport.write(head.encode() + body)
        if not keeps_alive:
            self._transport.close()

    def _close_if_idle(self) -> None:
        if self._is_active:
            self._is_active = False
            self._timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self._close_if_idle)
        else:
            self._transport.abort()


def _create_error(message: str, status: HTTPStatus) -> Reply:
    text = message.encode("unicode_escape")[:_MAX_MESSAGE_LENGTH].decode()
    document = ErrorResponse(reasonCode=ReasonCodeType.invalid_request_values, message=text)
    return Reply(render_document(document), status)


@lru_cache(maxsize=64)
def _parse_page(query: str) -> tuple[int, int]:
    """Return the start index and the length of the requested page."""
    parameters = dict(parse_qsl(query))
    start, limit = parameters.get("s", "0"), parameters.get("l", "1")
    if not (start.isdecimal() and limit.isdecimal() and max(len(start), len(limit)) <= 10):
        raise RequestError(f"s and l must be unsigned integers, not {start!r} and {limit!r}")
    return int(start), min(int(limit), MAX_PAGE_LENGTH)
