"""Listening, reserving and connecting TCP ports."""

import asyncio
import ipaddress
import socket
from contextlib import ExitStack
from typing import Annotated, Final

import msgspec

from cellvpp.errors import InputError

LOOPBACK_ADDRESS: Final = "127.0.0.1"
CONNECT_TIMEOUT_S: Final = 0.5  # shorter than the kernel's first SYN retransmission
LISTEN_BACKLOG: Final = 1024

Port = Annotated[int, msgspec.Meta(ge=1, le=65_535)]


def is_loopback(address: str) -> bool:
    try:
        return ipaddress.ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def _get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def bind_socket(address: str, port: int) -> socket.socket:
    """Return a bound, non-blocking socket. It refuses connections until `listen` is called."""
    bound = socket.socket(_get_family(address))
    bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    bound.setblocking(False)
    try:
        bound.bind((address, port))
    except (OSError, OverflowError) as error:
        bound.close()
        raise InputError(f"cannot use port {port} on {address}: {error}") from error
    return bound


def reserve_port(port: int = 0) -> socket.socket:
    """Keep the kernel from assigning `port` (default: a free one) to any other socket.

    The reservation never listens, so the port refuses connections while its node is down. It binds
    the wildcard address because macOS lets a node bind a reserved port only on another address.
    """
    if port:
        bind_socket(LOOPBACK_ADDRESS, port).close()
    return bind_socket("0.0.0.0", port)


async def connect_socket(address: str, port: int) -> socket.socket | None:
    """Return a connected socket, or None if the peer refuses or does not answer in time."""
    with ExitStack() as cleanup:
        client = cleanup.enter_context(socket.socket(_get_family(address)))
        client.setblocking(False)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().sock_connect(client, (address, port))
        except OSError:
            return None
        cleanup.pop_all()
        return client
