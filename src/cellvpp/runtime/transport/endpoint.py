"""A process's network identity."""

import socket
import ssl
from collections.abc import Collection, Mapping
from typing import NamedTuple

from cellvpp.errors import ProtocolError
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer


class TlsContexts(NamedTuple):
    """`server` and `client` are mutual. Clients of `api` authenticate with a token instead."""

    server: ssl.SSLContext
    client: ssl.SSLContext
    api: ssl.SSLContext


class Endpoint(NamedTuple):
    """Who a process is, and whom it dials."""

    hello: Hello
    dial_addresses: Collection[NodeAddress]
    listener: socket.socket | None = None
    tls: TlsContexts | None = None
    revoked_peers: Collection[Peer] = ()
    certificate_generations: Mapping[Peer, int] = {}
    certificate_expiries_s: Mapping[str, float] = {}  # Unix times, by the certificate's name

    def check_identity(self, peer: Peer, subject: Mapping[str, str]) -> None:
        """Raise `ProtocolError` unless a certificate with `subject` may connect as `peer`."""
        if self.tls and (name := subject.get("commonName")) != peer.name:
            raise ProtocolError(f"the certificate names {name}, not {peer.name}")
        if peer in self.revoked_peers:
            raise ProtocolError(f"{peer.name} is revoked")
        if int(subject.get("generationQualifier", 0)) < self.certificate_generations.get(peer, 0):
            raise ProtocolError(f"this certificate of {peer.name} is revoked")
