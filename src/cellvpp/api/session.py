"""The client's HTTP connections to the nodes of one cluster."""

import asyncio
import random
import ssl
import time
from collections.abc import AsyncGenerator, AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any, BinaryIO, Final

import aiohttp
import msgspec

from cellvpp.api.errors import ApiError, NodeConnectionError
from cellvpp.api.failover import WRITE_SERVICE_S, HedgedRequest
from cellvpp.api.schemas import ErrorBody
from cellvpp.errors import InputError
from cellvpp.protocol.resources import MAX_RESOURCE_COUNT
from cellvpp.runtime.credentials import ClientConfig
from cellvpp.runtime.tokens import parse_revoked_node_ids

KEEP_ALIVE_TIMEOUT_S: Final = 60.0  # below the server's, so that the client closes first
TRANSFER_TIMEOUT_S: Final = 20.0  # without progress
STREAM_IDLE_TIMEOUT_S: Final = 2.0  # a live node writes to a stream several times a second
_CHUNK_BYTES: Final = 1 << 16
_EXCLUDED_NAME_CODE: Final = 48  # OpenSSL's X509_V_ERR_EXCLUDED_VIOLATION


def _create_revocation_error(name: str) -> ssl.SSLCertVerificationError:
    message = f"the certificate of {name or 'this node'} is revoked"
    return ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, message)


def _create_tls_context(config: ClientConfig) -> ssl.SSLContext | bool:
    """Return aiohttp's `ssl` argument. It refuses the revoked nodes that `config.token` lists."""
    revoked_names = {f"node-{node_id}" for node_id in parse_revoked_node_ids(config.token)}
    if not (config.ca_file or revoked_names):
        return True

    class RevocationCheckingConnection(ssl.SSLObject):
        def do_handshake(self) -> None:
            try:
                super().do_handshake()
            except ssl.SSLCertVerificationError as error:
                if error.verify_code != _EXCLUDED_NAME_CODE:
                    raise
                raise _create_revocation_error(" or ".join(sorted(revoked_names))) from error
            certificate: Any = self.getpeercert()
            name = dict(attributes[0] for attributes in certificate["subject"]).get("commonName")
            if name in revoked_names:
                raise _create_revocation_error(str(name))

    try:
        context = ssl.create_default_context(cafile=config.ca_file)
    except OSError as error:
        raise InputError(f"cannot load ca_file {config.ca_file}: {error}") from error
    context.sslobject_class = RevocationCheckingConnection
    return context


def _decode_error(url: str, status_code: int, content: bytes) -> ApiError:
    try:
        body = msgspec.json.decode(content, type=ErrorBody)
    except msgspec.DecodeError:
        return ApiError("outcome_unknown", f"{url} answered with HTTP status {status_code}")
    return ApiError(body.error, body.message)


async def _prevent_repeat(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp sends a PUT or DELETE again after these errors, unless a middleware replaces them."""
    try:
        return await send(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        if request.method == "GET" or isinstance(error, aiohttp.ClientConnectorError):
            raise
        raise aiohttp.ClientConnectionError(str(error)) from error


async def _iterate_chunks(
    body: memoryview, timeout: asyncio.Timeout, idle_timeout_s: float
) -> AsyncIterator[memoryview]:
    """Restart `timeout` with each chunk. aiohttp has no timeout until it has written a body."""
    for start in range(0, len(body), _CHUNK_BYTES):
        with suppress(RuntimeError):  # an early response has ended the timeout
            timeout.reschedule(asyncio.get_running_loop().time() + idle_timeout_s)
        yield body[start : start + _CHUNK_BYTES]


async def _read_body(response: aiohttp.ClientResponse, output: BinaryIO | None) -> bytes:
    if output is None:
        return await response.read()
    output.seek(0)
    output.truncate()
    async for data in response.content.iter_any():
        output.write(data)
    return b""


class ClusterSession:
    """Sends requests to `preferred_url` first, which follows the node that answered last."""

    def __init__(self, config: ClientConfig, timeout_s: float, hedge_delay_s: float) -> None:
        self.urls = [url.rstrip("/") for url in config.urls]
        self.preferred_url = self.urls[0]
        self._discovered_urls: list[str] = []
        self._tokens = config.token, *config.previous_tokens
        self._timeout_s = timeout_s
        self._hedge_delay_s = hedge_delay_s
        self._open_write_count = 0
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=_create_tls_context(config),
                keepalive_timeout=KEEP_ALIVE_TIMEOUT_S,
                limit=0,
            ),
            headers={"content-type": "application/json"},
            cookie_jar=aiohttp.DummyCookieJar(),
            middlewares=[_prevent_repeat],
        )

    async def close(self) -> None:
        await self._http.close()

    def update_discovered_urls(self, node_urls: Iterable[str]) -> None:
        """Keep added nodes as a fallback. A session with one configured URL uses only that."""
        if len(self.urls) > 1:
            scheme = self.urls[0].partition("//")[0]
            self._discovered_urls = [
                url for url in node_urls if url.startswith(scheme) and url not in self.urls
            ]

    def order_urls(self) -> list[str]:
        """Return the preferred URL, then the others shuffled, as neighbours often share a site."""
        others = [*random.sample(self.urls, len(self.urls)), *self._discovered_urls]
        return [self.preferred_url, *(url for url in others if url != self.preferred_url)]

    async def send_request(
        self, path: str, body: bytes | None = None, *, is_conflict_permanent: bool = False
    ) -> bytes:
        """GET `path`, or POST `body` to it, with hedging and retries. It must be idempotent."""

        async def send_attempt(url: str) -> bytes:
            async with self._open_response(url, path, body) as response:
                return await response.read()

        def compute_hedge_delay_s() -> float:
            other_count = min(self._open_write_count - is_write, MAX_RESOURCE_COUNT)
            return self._hedge_delay_s + WRITE_SERVICE_S * other_count

        urls, is_write = self.order_urls(), body is not None
        request = HedgedRequest(send_attempt, is_write, is_conflict_permanent)
        self._open_write_count += is_write
        try:
            answering_url, content = await request.run(urls, compute_hedge_delay_s, self._timeout_s)
        finally:
            self._open_write_count -= is_write
        if answering_url != urls[0]:
            self.preferred_url = answering_url
        return content

    async def send_once(self, method: str, path: str, body: bytes | None) -> bytes:
        """Send to one live node. A late duplicate could undo a newer command.

        So another node is tried only after an answer that the request has had no effect.
        """
        await self.send_request("/v1/status")  # selects a node that accepts the token
        deadline_s = time.monotonic() + self._timeout_s
        errors: list[ApiError] = []
        for url in self.order_urls():
            try:
                async with self._open_response(url, path, body, self._timeout_s, method) as answer:
                    return await answer.read()
            except ApiError as error:
                if error.reason != "unavailable" and not (errors and error.status_code == 401):
                    raise
                errors.append(error)
            if time.monotonic() >= deadline_s:
                break
        raise errors[0]

    async def send_in_turn(
        self,
        path: str,
        body: memoryview | None,
        node_count: int,
        first_url: str | None = None,
        timeout_s: float = TRANSFER_TIMEOUT_S,
        output: BinaryIO | None = None,
    ) -> bytes:
        """Send a large transfer to one node after another, until `node_count` have answered.

        Fewer will do if no more can. The preferred node, usually the dispatcher's, comes last,
        unless it is `first_url`. With `output`, the answer replaces its content and isn't returned.
        """
        answers: list[bytes] = []
        errors: list[ApiError] = []
        urls = sorted(self.order_urls(), key=lambda url: url == first_url)
        for url in reversed(urls):
            try:
                async with self._open_response(url, path, body, timeout_s) as response:
                    answers.append(await _read_body(response, output))
            except ApiError as error:
                errors.append(error)
            if len(answers) == node_count:
                break
        if not answers:
            raise min(errors, key=lambda error: isinstance(error, NodeConnectionError))
        return answers[0]

    async def stream_lines(self, url: str, path: str) -> AsyncGenerator[bytes, None]:
        """Yield the lines of one node's response. A silent node raises `ApiError`."""
        async with self._open_response(url, path, None, STREAM_IDLE_TIMEOUT_S) as response:
            async for line in response.content:
                yield line

    @asynccontextmanager
    async def _open_response(
        self,
        url: str,
        path: str,
        body: bytes | memoryview | None,
        idle_timeout_s: float | None = None,
        method: str | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        method = method or ("GET" if body is None else "POST")
        timeout = aiohttp.ClientTimeout(connect=idle_timeout_s, sock_read=idle_timeout_s)
        try:
            for token in self._tokens:  # a request that gets 401 has had no effect
                headers, write_timeout = {"authorization": f"Bearer {token}"}, asyncio.timeout(None)
                data: Any = body
                if body and idle_timeout_s and len(body) > _CHUNK_BYTES:
                    headers["content-length"] = str(len(body))
                    data = _iterate_chunks(memoryview(body), write_timeout, idle_timeout_s)
                async with write_timeout:
                    response = await self._http.request(
                        method,
                        url + path,
                        data=data,
                        headers=headers,
                        timeout=timeout,
                        allow_redirects=False,
                    )
                async with response:
                    if response.status == 200:
                        yield response
                        return
                    if response.status != 401 or token == self._tokens[-1]:
                        raise _decode_error(url, response.status, await response.read())
        except aiohttp.ClientConnectorError as error:
            raise NodeConnectionError(
                "unavailable", f"cannot connect to {url}: {error.os_error}"
            ) from error
        except (aiohttp.ClientError, TimeoutError) as error:
            raise NodeConnectionError(
                "outcome_unknown", f"connection to {url} failed: {str(error) or 'it has stalled'}"
            ) from error
