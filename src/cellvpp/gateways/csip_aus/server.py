"""HTTPS for the clients: authentication, and the limits on size and rate."""

import asyncio
import ssl
from http import HTTPStatus
from pathlib import Path
from typing import Final

from aiohttp import web
from envoy_schema.server.schema.sep2.error import ErrorResponse
from envoy_schema.server.schema.sep2.types import ReasonCodeType

from cellvpp.errors import InputError
from cellvpp.gateways.csip_aus.access import compute_lfdi
from cellvpp.gateways.csip_aus.documents import render_document
from cellvpp.gateways.csip_aus.errors import RequestError
from cellvpp.gateways.csip_aus.resources import Reply, Request, Resources
from cellvpp.runtime.clock import Clock, read_monotonic_s
from cellvpp.runtime.transport.rate_limiter import RateLimiter

MAX_BODY_BYTES: Final = 128 * 1024
MAX_PAGE_LENGTH: Final = 255
REQUESTS_PER_HOME_PER_S: Final = 4
BURST_S: Final = 50
BODY_TIMEOUT_S: Final = 30
_CIPHERS: Final = "ECDHE+ECDSA+AESGCM:ECDHE-ECDSA-AES128-CCM8"
_MAX_MESSAGE_LENGTH: Final = 192


def create_tls_context(certificate_file: Path, authority_file: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.verify_mode = ssl.CERT_REQUIRED
    # From OpenSSL 3.2, the CCM8 suite that IEEE 2030.5 mandates needs security level 0.
    context.set_ciphers(f"{_CIPHERS}:@SECLEVEL=0")
    try:
        context.load_cert_chain(certificate_file)
        context.load_verify_locations(authority_file)
    except OSError as error:
        raise InputError(
            f"cannot load {certificate_file} with {authority_file}: {error}; "
            "`cellvpp gateway test-client` creates test certificates"
        ) from error
    return context


class HttpServer:
    def __init__(self, resources: Resources, clock: Clock = read_monotonic_s) -> None:
        self._resources, self._clock = resources, clock
        self._limiters: dict[tuple[str, int], RateLimiter] = {}  # by client and rate

    async def listen(self, address: str, port: int, tls: ssl.SSLContext) -> asyncio.Server:
        factory = web.Server(self._handle_request, access_log=None, auto_decompress=False)
        try:
            return await asyncio.get_running_loop().create_server(
                factory, address, port, ssl=tls, backlog=1024
            )
        except OSError as error:
            raise InputError(f"cannot listen on {address}:{port}: {error.strerror}") from error

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        try:
            client = self._admit_client(request)
            body = await _read_body(request) if request.body_exists else b""
            reply = self._resources.handle_request(
                request.method,
                request.path,
                Request(client, self._clock(), body, *_parse_page(request)),
            )
        except RequestError as error:
            document = ErrorResponse(
                reasonCode=ReasonCodeType.invalid_request_values,
                message=str(error)[:_MAX_MESSAGE_LENGTH].encode("unicode_escape").decode(),
            )
            reply = Reply(render_document(document), error.status)
        headers = {"Content-Type": "application/sep+xml"}
        if reply.location:
            headers["Location"] = reply.location
        return web.Response(body=reply.body.encode(), status=reply.status, headers=headers)

    def _admit_client(self, request: web.BaseRequest) -> str:
        """Return the LFDI of the client's certificate, if it is listed and within its rate."""
        if (connection := request.get_extra_info("ssl_object")) is None:
            raise RequestError("the connection is closed")
        client = compute_lfdi(connection.getpeercert(binary_form=True))
        if (access := self._resources.registry.access.get(client)) is None:
            raise RequestError(f"LFDI {client} is not in the client table", HTTPStatus.FORBIDDEN)
        rate_per_s = REQUESTS_PER_HOME_PER_S * len(access.home_names)
        if (limiter := self._limiters.get((client, rate_per_s))) is None:
            limiter = RateLimiter(rate_per_s, self._clock, BURST_S)
            self._limiters[client, rate_per_s] = limiter
        if not limiter.try_acquire():
            message = f"the limit is {rate_per_s} requests a second"
            raise RequestError(message, HTTPStatus.TOO_MANY_REQUESTS)
        return client


async def _read_body(request: web.BaseRequest) -> bytes:
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await request.clone(client_max_size=MAX_BODY_BYTES).read()
    except web.HTTPRequestEntityTooLarge:
        message = f"the body exceeds {MAX_BODY_BYTES} bytes"
        raise RequestError(message, HTTPStatus.REQUEST_ENTITY_TOO_LARGE) from None
    except (TimeoutError, ConnectionError):
        message = f"the body did not arrive within {BODY_TIMEOUT_S} s"
        raise RequestError(message, HTTPStatus.REQUEST_TIMEOUT) from None


def _parse_page(request: web.BaseRequest) -> tuple[int, int]:
    """Return the start index and the length of the requested page."""
    start, limit = request.query.get("s", "0"), request.query.get("l", "1")
    if not (start.isdecimal() and limit.isdecimal() and max(len(start), len(limit)) <= 10):
        raise RequestError(f"s and l must be unsigned integers, not {start!r} and {limit!r}")
    return int(start), min(int(limit), MAX_PAGE_LENGTH)
