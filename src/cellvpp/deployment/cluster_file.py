"""The cluster file, `cluster.toml`: what every process of a cluster must agree on."""

import os
from datetime import datetime
from pathlib import Path
from typing import Any, Final, Literal, TypeVar

import msgspec
import xxhash

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import GatewayRange
from cellvpp.protocol.timing import Timing
from cellvpp.runtime.transport.handshake import Hello, NodeAddress, Peer
from cellvpp.runtime.transport.sockets import Port, is_loopback

FORMAT_VERSION: Final = 2

_Table = TypeVar("_Table")


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table of a TOML file."""


class NodeConfig(Table, frozen=True):
    """Peers and gateways dial `port`. `bind_address` is for an `address` that is not local."""

    id: int
    site: str
    host: str
    address: str
    port: Port
    api_port: Port
    bind_address: str | None = None

    @property
    def listener(self) -> NodeAddress:
        return NodeAddress(self.id, self.address, self.port)


class GatewayConfig(GatewayRange, frozen=True, omit_defaults=True):
    """`cellvpp fleet` runs a gateway unless it `is_external`."""

    host: str
    is_external: bool = False
    certificate_generation: int = 0  # certificates of a lower generation are revoked


class ClusterSpec(Table, frozen=True):
    """What a cluster runs, apart from where. `shard_count` overrides `cells_per_group`."""

    grid: GridSpec
    planning: Planning = Planning()
    timing: Timing = Timing()
    replicas: int = 3
    shard_count: int | None = None
    cells_per_group: int | None = None
    polled_fraction: float = 0.0  # of the homes without a battery
    polled_battery_fraction: float = 0.0  # of the homes with one
    separate_heads: bool = False
    external_home_count: int = 0  # served by an external gateway, beside the simulated fleets
    has_external_batteries: bool = False  # those homes are direct homes with a battery


class FileFormat(msgspec.Struct):
    """What every release can read of a cluster file."""

    format_version: int


class ClusterConfig(Table, frozen=True, kw_only=True):
    """`placement` lists each group's first replicas. The groups themselves log later changes."""

    format_version: Literal[2] = FORMAT_VERSION
    cluster_id: str
    model_digest: str  # of the index that the groups start from; they log later versions
    tls: bool
    revoked_nodes: tuple[int, ...] = ()  # refused despite a valid certificate
    replicas: int
    placement: tuple[tuple[int, ...], ...]
    head_sites: tuple[str, ...] = ()  # by group, the site of its gateways or of the desk
    consensus_timing: ConsensusTiming = ConsensusTiming()  # a rolling restart can change it
    nodes: tuple[NodeConfig, ...]
    gateways: tuple[GatewayConfig, ...]

    def __post_init__(self) -> None:
        for key, members in (("nodes", self.nodes), ("gateways", self.gateways)):
            if [member.id for member in members] != list(range(len(members))):
                raise InputError(f"the ids of {key} must count up from 0")
        if unknown_ids := set(self.revoked_nodes) - set(range(len(self.nodes))):
            raise InputError(f"there is no node {min(unknown_ids)} to revoke")
        if len(self.active_nodes) < self.replicas:
            raise InputError(f"fewer than replicas = {self.replicas} nodes would remain")
        endpoints = set()
        for node in self.nodes:
            addresses = (node.address, node.bind_address or node.address)
            if not self.tls and not all(map(is_loopback, addresses)):
                raise InputError(f"node {node.id} is not on loopback, so tls must be true")
            for port in (node.port, node.api_port):
                if (node.address, port) in endpoints:
                    raise InputError(f"port {port} on {node.address} is assigned twice")
                endpoints.add((node.address, port))

    @property
    def active_nodes(self) -> list[NodeConfig]:
        return [node for node in self.nodes if node.id not in self.revoked_nodes]

    @property
    def urls(self) -> list[str]:
        return [self.get_url(node) for node in self.active_nodes]

    def get_url(self, node: NodeConfig) -> str:
        address = f"[{node.address}]" if ":" in node.address else node.address
        return f"{'https' if self.tls else 'http'}://{address}:{node.api_port}"

    def get_certificate_generation(self, peer: Peer) -> int:
        return self.gateways[peer.id].certificate_generation if peer.kind == "gateway" else 0

    def compute_fingerprint(self) -> str:
        """Return a digest of the first placement, in which two nodes must not differ."""
        return xxhash.xxh3_64_hexdigest(msgspec.json.encode(self.placement))

    def create_hello(self, peer: Peer) -> Hello:
        """Return the handshake of `peer`. Raises `InputError` if the cluster has no such peer."""
        count = len(self.nodes if peer.kind == "node" else self.gateways)
        if not 0 <= peer.id < count:
            raise InputError(f"there is no {peer.kind} {peer.id}; the ids are 0 to {count - 1}")
        fingerprint = self.compute_fingerprint()
        hello = Hello(cluster_id=self.cluster_id, fingerprint=fingerprint, **peer._asdict())
        if peer.kind == "gateway":
            return hello
        node = self.nodes[peer.id]
        return msgspec.structs.replace(
            hello,
            site=node.site,
            host=node.host,
            url=self.get_url(node),
            pid=os.getpid(),
            listener=node.listener,
        )

    def list_peers(self, host: str) -> list[Peer]:
        """Return the nodes and gateways of `host`."""
        return [Peer("node", node.id) for node in self.active_nodes if node.host == host] + [
            Peer("gateway", gateway.id) for gateway in self.gateways if gateway.host == host
        ]


def read_toml_file(path: Path, table_type: type[_Table]) -> _Table:
    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=table_type)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error


def encode_toml(table: msgspec.Struct) -> bytes:
    return msgspec.toml.encode(_omit_nulls(msgspec.to_builtins(table, builtin_types=[datetime])))


def _omit_nulls(value: Any) -> Any:
    """Drop the keys whose value is None, which TOML cannot express."""
    if isinstance(value, dict):
        return {key: _omit_nulls(item) for key, item in value.items() if item is not None}
    return list(map(_omit_nulls, value)) if isinstance(value, list | tuple) else value
