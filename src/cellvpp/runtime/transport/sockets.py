"""Listening, reserving and connecting TCP ports."""

import asyncio
import ipaddress
import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from typing import Annotated, Final

import msgspec

from cellvpp.errors import InputError

LOOPBACK_ADDRESS: Final = "127.0.0.1"

Port = Annotated[int, msgspec.Meta(ge=1, le=65_535)]


def is_ip_address(address: str) -> bool:
    try:
        ipaddress.ip_address(address)
    except ValueError:
        return False
    return True


def is_loopback(address: str) -> bool:
    try:
        return ipaddress.ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def _get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def is_local_address(ip_address: str) -> bool:
    try:
        with socket.socket(_get_family(ip_address)) as probe:
            probe.bind((ip_address, 0))
    except OSError:
        return False
    return True


def bind_socket(address: str, port: int) -> socket.socket:
    """Return a bound, non-blocking socket. It refuses connections until `listen` is called."""
    bound = socket.socket(_get_family(address))
    bound.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    if address == "::":  # IPv4 too, whatever the system's default is
        bound.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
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


async def connect_socket(ip_addresses: Sequence[str], port: int, timeout_s: float) -> socket.socket:
    """Connect to the first of `ip_addresses` that accepts, or raise the last one's `OSError`."""
    for ip_address in ip_addresses[:-1]:
        with suppress(OSError):
            return await _connect_address(ip_address, port, timeout_s)
    return await _connect_address(ip_addresses[-1], port, timeout_s)


async def _connect_address(ip_address: str, port: int, timeout_s: float) -> socket.socket:
    with ExitStack() as cleanup:
        client = cleanup.enter_context(socket.socket(_get_family(ip_address)))
        client.setblocking(False)
        async with asyncio.timeout(timeout_s):
            await asyncio.get_running_loop().sock_connect(client, (ip_address, port))
        cleanup.pop_all()
        return client
