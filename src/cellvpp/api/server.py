"""Runs the HTTP API on a node's event loop."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Generator
from typing import Final

import uvicorn

from cellvpp.api.admission import AdmissionControl, ApiLimits
from cellvpp.api.application import RequestPipeline, create_application
from cellvpp.api.backend import EventInjector, NodeBackend
from cellvpp.api.connections import ConnectionTable, create_protocol_class
from cellvpp.api.endpoint import Services
from cellvpp.api.metrics import ApiMetrics
from cellvpp.api.read_cache import ReadCache
from cellvpp.api.read_throttle import ReadThrottle
from cellvpp.api.report_stream import POLL_INTERVAL_S
from cellvpp.runtime.cluster_directory import Tokens

KEEP_ALIVE_TIMEOUT_S: Final = 75
SHUTDOWN_TIMEOUT_S: Final = 0.5
CONSOLE_CACHE_AGE_S: Final = 1.0
DEFAULT_LIMITS: Final = ApiLimits()


class _EmbeddedServer(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Leave the signal handlers to the node process."""
        yield

    async def close_sockets(self) -> None:
        """Stop listening, give open requests `SHUTDOWN_TIMEOUT_S`, and close the connections."""
        for listener in self.servers if self.started else ():
            listener.close()
        if self.server_state.tasks:
            await asyncio.wait(self.server_state.tasks, timeout=SHUTDOWN_TIMEOUT_S)
        for connection in list(self.server_state.connections):
            connection.transport.close()


async def serve_api(
    backend: NodeBackend,
    listening_socket: socket.socket,
    tokens: Tokens,
    tls: ssl.SSLContext | None = None,
    *,
    inject_event: EventInjector | None = None,
    limits: ApiLimits = DEFAULT_LIMITS,
) -> None:
    """Serve the API and the console on `listening_socket` until cancelled."""
    services = Services(
        backend=backend,
        reads=ReadThrottle(backend),
        overview_cache=ReadCache(backend, CONSOLE_CACHE_AGE_S),
        console_cache=ReadCache(ReadThrottle(backend), CONSOLE_CACHE_AGE_S),
        stream_cache=ReadCache(ReadThrottle(backend), POLL_INTERVAL_S / 2),
        metrics=ApiMetrics(backend.registry),
        inject_event=inject_event,
    )
    connections = ConnectionTable(limits.max_connection_count)
    admission = AdmissionControl(tokens, limits)
    pipeline = RequestPipeline(services, admission, connections, limits.max_body_bytes)
    config = uvicorn.Config(
        create_application(pipeline),
        http=create_protocol_class(connections, limits.max_header_bytes),
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="error",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=KEEP_ALIVE_TIMEOUT_S,
        ssl_context_factory=(lambda *_: tls) if tls else None,
    )
    server = _EmbeddedServer(config)
    try:
        await server.serve([listening_socket])
    finally:
        await server.close_sockets()
