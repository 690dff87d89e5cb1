"""The first frame in each direction, which identifies the sender and its cluster."""

from typing import Final, Literal, NamedTuple

import msgspec

from cellvpp.codec import create_decoder
from cellvpp.errors import ProtocolError
from cellvpp.runtime.transport.framing import decode_payload
from cellvpp.runtime.transport.sockets import Port

GATEWAY_WIRE_VERSION: Final = 2  # between a gateway and a node; docs/gateway-protocol.md
NODE_WIRE_VERSION: Final = 7  # between two nodes; raise it when a node message changes
MAX_HELLO_BYTES: Final = 4096

PeerKind = Literal["node", "gateway"]
Lane = Literal["urgent", "bulk"]


class Peer(NamedTuple):
    """The identity of a process."""

    kind: PeerKind
    id: int

    @property
    def name(self) -> str:
        """The name in the process's certificate, and of its log and record files."""
        return f"{self.kind}-{self.id}"


class NodeAddress(msgspec.Struct, frozen=True, tag=True):
    """Where a node listens. Nodes pass it on to gateways, which so discover added nodes."""

    id: int
    address: str
    port: Port


class Hello(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """The dialling side sends it first. Fields after `lane` are for nodes."""

    version: int = GATEWAY_WIRE_VERSION
    cluster_id: str
    kind: PeerKind
    id: int
    lane: Lane = "urgent"
    fingerprint: str = ""
    site: str = ""
    host: str = ""
    url: str = ""
    pid: int | None = None
    listener: NodeAddress | None = None

    @property
    def peer(self) -> Peer:
        return Peer(self.kind, self.id)


class Rejection(msgspec.Struct, frozen=True, tag=True):
    """Replaces the accepting side's `Hello`."""

    reason: str


_DECODER: Final = create_decoder(Hello | Rejection)


def get_wire_version(local_kind: PeerKind, remote_kind: PeerKind) -> int:
    return NODE_WIRE_VERSION if local_kind == remote_kind == "node" else GATEWAY_WIRE_VERSION


def decode_hello(payload: memoryview, local: Hello) -> Hello:
    """Return the peer's `Hello`, or raise `ProtocolError` if it is incompatible with `local`."""
    remote: Hello | Rejection = decode_payload(_DECODER, payload)
    if isinstance(remote, Rejection):
        raise ProtocolError(f"rejected by the peer: {remote.reason}")
    if remote.version != (version := get_wire_version(local.kind, remote.kind)):
        raise ProtocolError(
            f"{remote.peer.name} uses wire version {remote.version}, but {local.peer.name} uses "
            f"{version}: upgrade the older of the two as CHANGELOG.md describes"
        )
    causes = {"cluster_id": "the processes belong to different clusters"}
    if remote.kind == local.kind == "node":
        causes["fingerprint"] = "the cluster files differ in placement"
    for field, cause in causes.items():
        if (received := getattr(remote, field)) != getattr(local, field):
            # The peer gets this message. Without TLS, `cluster_id` is the only credential.
            raise ProtocolError(f"unexpected {field} {received!r}: {cause}")
    return remote
