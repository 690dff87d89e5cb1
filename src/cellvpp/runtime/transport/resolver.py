"""Host name resolution that tolerates a slow or failing DNS server."""

import asyncio
import logging
import math
import socket
import threading
import time
from concurrent.futures import Future
from typing import Final

from cellvpp.runtime.transport.sockets import is_ip_address

REFRESH_INTERVAL_S: Final = 1.0

_logger = logging.getLogger(__name__)


class HostResolver:
    """Resolves one host, with at most one lookup in progress.

    Once a lookup has succeeded, callers get the latest result at once, and it is refreshed in the
    background. So a reconnection never waits for DNS, and succeeds while DNS is down.
    """

    def __init__(self, host: str) -> None:
        self.host = host
        self._ip_addresses: list[str] = []
        self._lookup = Future[None]()
        self._next_lookup_s = -math.inf
        self._failure = ""

    async def resolve_addresses(self) -> list[str]:
        """Return the host's IP addresses, IPv4 first. Raises `socket.gaierror` if none is known."""
        if is_ip_address(self.host):
            return [self.host]
        if time.monotonic() >= self._next_lookup_s:
            self._next_lookup_s = math.inf
            self._lookup = Future()
            self._lookup.set_running_or_notify_cancel()  # one caller cannot cancel it for another
            # In an executor, slow lookups would delay each other and the exit of the process.
            threading.Thread(target=self._run_lookup, args=[self._lookup], daemon=True).start()
        if not self._ip_addresses:
            await asyncio.wrap_future(self._lookup)
        if not self._ip_addresses:
            raise socket.gaierror(f"cannot resolve {self.host}: {self._failure}")
        return self._ip_addresses

    def _run_lookup(self, lookup: Future[None]) -> None:
        try:
            results = socket.getaddrinfo(self.host, None, type=socket.SOCK_STREAM)
            results = sorted(results, key=lambda result: result[0] != socket.AF_INET)
            self._ip_addresses = list(dict.fromkeys(str(address[0]) for *_, address in results))
        except (OSError, UnicodeError) as error:  # the IDNA codec refuses an empty or long label
            self._failure = str(error)
            _logger.warning("lookup failed", extra={"host": self.host, "reason": self._failure})
        finally:
            self._next_lookup_s = time.monotonic() + REFRESH_INTERVAL_S
            lookup.set_result(None)
