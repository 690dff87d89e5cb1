"""Runs the HTTP API on a node's event loop."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable, Generator
from functools import partial
from typing import Final

import uvicorn

from cellvpp.api.admission import AdmissionControl, ApiLimits
from cellvpp.api.application import RequestPipeline, create_application
from cellvpp.api.backend import EventInjector, NodeBackend
from cellvpp.api.connections import ConnectionTable, create_protocol_class
from cellvpp.api.endpoint import Services
from cellvpp.api.metrics import ApiMetrics
from cellvpp.api.operation_recorder import OperationRecorder
from cellvpp.api.read_cache import ReadCache
from cellvpp.api.read_throttle import ReadThrottle
from cellvpp.api.recent_result import RecentResult
from cellvpp.api.report_stream import POLL_INTERVAL_S
from cellvpp.api.routes.names import MAX_SCAN_COUNT
from cellvpp.history.service import HistoryService
from cellvpp.runtime.tokens import Tokens
from cellvpp.runtime.transport.acceptor import (
    HANDSHAKE_TIMEOUT_S,
    accept_connections,
    limit_pool_size,
)

KEEP_ALIVE_TIMEOUT_S: Final = 75
SHUTDOWN_TIMEOUT_S: Final = 0.5
_MAX_TOTALS_AGE_S: Final = 90.0  # above the default scrape interval of Prometheus
_TOTALS_REFRESH_TIMEOUT_S: Final = 0.15
CONSOLE_CACHE_AGE_S: Final = 1.0
DEFAULT_LIMITS: Final = ApiLimits()


class _EmbeddedServer(uvicorn.Server):
    """A server with no listener: uvicorn's own would accept any number of TLS handshakes."""

    @contextlib.contextmanager
    def capture_signals(self) -> Generator[None, None, None]:
        """Leave the signal handlers to the node process."""
        yield

    async def main_loop(self) -> None:
        """Only update the `Date` header. uvicorn's own loop wakes ten times as often."""
        while not await self.on_tick(0):
            await asyncio.sleep(1)

    async def accept_connection(
        self, tls: ssl.SSLContext | None, accepted: socket.socket, _address: str
    ) -> None:
        protocol_class: Callable[..., asyncio.Protocol] = self.config.http_protocol_class
        create_protocol = partial(protocol_class, self.config, self.server_state, app_state={})
        with contextlib.suppress(OSError):
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                loop = asyncio.get_running_loop()
                await loop.connect_accepted_socket(create_protocol, accepted, ssl=tls)

    async def close_connections(self) -> None:
        """Give open requests `SHUTDOWN_TIMEOUT_S`, and close the connections."""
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
        history=HistoryService(backend),
        metrics=ApiMetrics(backend.registry),
        metric_totals=RecentResult(_MAX_TOTALS_AGE_S, _TOTALS_REFRESH_TIMEOUT_S),
        inject_event=inject_event,
        name_scans=asyncio.Semaphore(MAX_SCAN_COUNT),
    )
    connections = ConnectionTable(limit_pool_size(limits.max_connection_count))
    admission = AdmissionControl(tokens, limits)
    recorder = OperationRecorder(backend, backend.node_directory / "operations")
    pipeline = RequestPipeline(services, admission, connections, recorder, limits.max_body_bytes)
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
    )
    config.load()
    server = _EmbeddedServer(config)
    try:
        with listening_socket:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(server.serve(sockets=[]))
                tasks.create_task(recorder.commit_stored_operations())
                tasks.create_task(backend.operation_copier.store_copies(recorder.store_copy))
                tasks.create_task(services.history.run())
                await accept_connections(listening_socket, partial(server.accept_connection, tls))
    finally:
        await server.close_connections()
