"""The accept loop of the peer port and the API port.

A connection holds a file descriptor from `accept`, long before its handshake identifies it. So
handshakes are bounded in count and duration, and cannot take the descriptors that the log needs.
"""

import asyncio
import logging
import resource
import socket
from collections.abc import Callable, Coroutine
from typing import Any, Final

HANDSHAKE_TIMEOUT_S: Final = 3.0
MAX_PENDING_HANDSHAKES: Final = 512
LISTEN_BACKLOG: Final = 1024
ACCEPT_RETRY_DELAY_S: Final = 0.1
# A node has three pools that need no credential: each port's handshakes, and API connections.
_DESCRIPTOR_FRACTION_PER_POOL: Final = 1 / 8

Handshake = Callable[[socket.socket, str], Coroutine[Any, Any, None]]

_logger = logging.getLogger(__name__)


def limit_pool_size(max_count: int) -> int:
    """Return `max_count`, or less if this process's file descriptor limit is too low for it."""
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(max_count, int(soft_limit * _DESCRIPTOR_FRACTION_PER_POOL))


async def accept_connections(listener: socket.socket, run_handshake: Handshake) -> None:
    """Call `run_handshake(socket, remote_address)` for each connection, until cancelled.

    `run_handshake` must end within `HANDSHAKE_TIMEOUT_S`, and close its socket if it is cancelled.
    """
    loop = asyncio.get_running_loop()
    max_pending_count = limit_pool_size(MAX_PENDING_HANDSHAKES)
    listener.setblocking(False)
    listener.listen(LISTEN_BACKLOG)
    pending: dict[asyncio.Task[None], None] = {}  # in order of arrival
    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                accepted, address = await loop.sock_accept(listener)
            except OSError as error:
                _logger.warning("accept failed", extra={"reason": repr(error)})
                await asyncio.sleep(ACCEPT_RETRY_DELAY_S)
                continue
            if len(pending) >= max_pending_count:
                # Evicting the oldest keeps idle connections from locking out real clients.
                oldest = next(iter(pending))
                del pending[oldest]
                oldest.cancel()
            task = tasks.create_task(_log_failure(run_handshake, accepted, address[0]))
            pending[task] = None
            task.add_done_callback(lambda done: pending.pop(done, None))


async def _log_failure(run_handshake: Handshake, accepted: socket.socket, address: str) -> None:
    """A handshake holds no replicated state, so its failure ends only its own connection."""
    try:
        await run_handshake(accepted, address)
    except Exception:
        _logger.exception("handshake failed", extra={"peer": address})
        accepted.close()
