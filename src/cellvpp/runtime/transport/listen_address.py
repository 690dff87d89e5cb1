"""Chooses the local address of a node's ports."""

import asyncio
import logging
import socket
import time
from typing import Final

from cellvpp.runtime.transport.resolver import HostResolver
from cellvpp.runtime.transport.sockets import is_local_address, is_loopback

ADDRESS_TIMEOUT_S: Final = 10.0
ADDRESS_RETRY_DELAY_S: Final = 1.0

_logger = logging.getLogger(__name__)


class AddressUnavailableError(Exception):
    """The node's address does not resolve, or is on no interface. A later start may succeed."""


async def find_listen_address(host: str) -> str:
    """Return the IP address to bind for `host`. DNS or an interface may be late after a boot."""
    resolver = HostResolver(host)
    deadline_s = time.monotonic() + ADDRESS_TIMEOUT_S
    while True:
        try:
            return _choose_address(host, await resolver.resolve_addresses())
        except OSError as error:
            if time.monotonic() >= deadline_s:
                raise AddressUnavailableError(
                    f"{error}; check this host's `address`, or set its `bind_address`"
                ) from error
            _logger.warning("cannot listen", extra={"reason": str(error)})
        await asyncio.sleep(ADDRESS_RETRY_DELAY_S)


def _choose_address(host: str, ip_addresses: list[str]) -> str:
    candidates = [address for address in ip_addresses if is_loopback(address) == is_loopback(host)]
    if not candidates and not is_loopback(host):
        # Debian maps a machine's own name to 127.0.1.1, which hides the address that peers dial.
        return "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    for ip_address in filter(is_local_address, candidates):
        return ip_address
    raise OSError(f"no local interface has the address of {host} ({', '.join(ip_addresses)})")
