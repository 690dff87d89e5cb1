"""From a list of hosts to a cluster file."""

import secrets
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Final

import msgspec
from msgspec.structs import replace

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.control.cluster.placement import place_groups
from cellvpp.deployment.cluster_file import (
    ClusterConfig,
    ClusterSpec,
    GatewayConfig,
    NodeConfig,
    Table,
)
from cellvpp.deployment.external_homes import ExternalHomesGrid
from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import GridSource, open_grid
from cellvpp.model.build.preparation import prepare_grid
from cellvpp.model.index import ModelIndex, save_index
from cellvpp.model.sharding import choose_shard_count, split_into_shards
from cellvpp.model.topology import DISPATCHER_GROUP, Shard
from cellvpp.protocol.timing import Timing
from cellvpp.runtime.transport.sockets import Port

DEFAULT_PORT: Final = 7400
DEFAULT_API_PORT: Final = 8400
# Between sites, one TCP retransmission outlasts the default 0.25 s. See journal/lossy-sites.md.
_MULTI_SITE_TIMING: Final = ConsensusTiming(missed_heartbeat_limit=20)

Name = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}\Z")]
ProcessCount = Annotated[int, msgspec.Meta(ge=0, le=1000)]


class CellRange(Table, frozen=True):
    """The cells of an external gateway."""

    first_cell: Annotated[int, msgspec.Meta(ge=0)]
    cell_count: Annotated[int, msgspec.Meta(ge=1)]


class Host(Table, frozen=True):
    """One machine. Its nodes take consecutive ports, and `address` defaults to `name`."""

    name: Name
    address: Address | None = None
    bind_address: Address | None = None
    site: Name = "main"
    nodes: ProcessCount = 1
    fleets: ProcessCount = 0
    gateways: tuple[CellRange, ...] = ()
    desk: bool = False  # the desk posts from this host's site
    port: Port = DEFAULT_PORT
    api_port: Port = DEFAULT_API_PORT

    def __post_init__(self) -> None:
        if max(self.port, self.api_port) + self.nodes > 65_536:
            raise InputError(f"the {self.nodes} nodes of {self.name} need ports above 65535")


class HostsFile(Table, frozen=True):
    """The input of `cellvpp init` and `cellvpp grow`."""

    hosts: Annotated[tuple[Host, ...], msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        names = sorted(host.name for host in self.hosts)
        for previous, name in pairwise(names):
            if name == previous:
                raise InputError(f"host {name} is listed twice")
        if len(desk_sites := sorted({host.site for host in self.hosts if host.desk})) > 1:
            raise InputError(f"desk = true must be set in one site only, not in {desk_sites}")


@contextmanager
def import_network(spec: ClusterSpec) -> Iterator[ClusterSpec]:
    """Prepare the grid in a temporary directory, so that a later error leaves no file behind."""
    with tempfile.TemporaryDirectory() as directory:
        grid, planning = prepare_grid(spec.grid, spec.planning, Path(directory))
        yield replace(spec, grid=grid, planning=planning)


def list_nodes(hosts: Sequence[Host], first_id: int = 0) -> tuple[NodeConfig, ...]:
    slots = [(host, index) for host in hosts for index in range(host.nodes)]
    return tuple(
        NodeConfig(
            id=node_id,
            site=host.site,
            host=host.name,
            address=host.address or host.name,
            port=host.port + index,
            api_port=host.api_port + index,
            bind_address=host.bind_address,
        )
        for node_id, (host, index) in enumerate(slots, start=first_id)
    )


def create_cluster_config(
    spec: ClusterSpec,
    hosts: Sequence[Host],
    tls: bool,
    store: DirectoryStore,
    has_distant_sites: bool = True,
) -> ClusterConfig:
    """Compile the prepared grid of `spec` into `store`, and place its groups on `hosts`.

    Without `has_distant_sites`, no site is nearer to a gateway, so heads are placed by load alone.
    """
    nodes = list_nodes(hosts)
    if len(nodes) < spec.replicas:
        raise InputError(f"replicas = {spec.replicas} exceeds the node count of {len(nodes)}")
    source = open_grid(spec.grid, spec.polled_fraction, spec.polled_battery_fraction)
    shard_count = spec.shard_count or choose_shard_count(
        source.layout, source.phase_count, len(nodes), spec.cells_per_group
    )
    shards = split_into_shards(source.layout, shard_count)
    gateways = _list_gateways(hosts, shards)
    head_sites = _list_head_sites(hosts, shards, gateways) if has_distant_sites else ()
    placement = place_groups(shards, nodes, spec.replicas, spec.separate_heads, head_sites)
    if spec.external_home_count:
        source = ExternalHomesGrid(
            source, spec.external_home_count, len(gateways), spec.has_external_batteries
        )
        gateways += (GatewayConfig(len(gateways), 0, 0, hosts[0].name, is_external=True),)
    config = ClusterConfig(
        cluster_id=secrets.token_hex(16),
        model_digest="",
        tls=tls,
        replicas=spec.replicas,
        placement=tuple(placement[group] for group in sorted(placement)),
        head_sites=head_sites,
        consensus_timing=_MULTI_SITE_TIMING if head_sites else ConsensusTiming(),
        nodes=nodes,
        gateways=gateways,
    )
    spec.timing.check_maximum_renewal()
    index = compile_first_model(
        source, spec.planning, spec.timing, shard_count, config.gateways, store
    )
    return replace(config, model_digest=save_index(store, index))


def compile_first_model(
    source: GridSource,
    planning: Planning,
    timing: Timing,
    shard_count: int,
    gateways: Sequence[GatewayConfig],
    store: DirectoryStore,
) -> ModelIndex:
    # Imported here because Numba loads slowly, and `grow` and `rekey` compile nothing.
    from cellvpp.model.compiler import compile_model
    from cellvpp.model.parallel import choose_job_mapper

    return compile_model(
        source,
        planning,
        timing,
        shard_count,
        gateways,
        store,
        is_simulated=not gateways[0].is_external,
        map_jobs=choose_job_mapper(source.layout, source.phase_count),
    )


def _list_gateways(hosts: Sequence[Host], shards: Sequence[Shard]) -> tuple[GatewayConfig, ...]:
    """Return the external gateways, or else simulated fleets that share the shards evenly."""
    fleet_hosts = [host.name for host in hosts for _ in range(host.fleets)][: len(shards)]
    ranges = sorted(
        (cells.first_cell, cells.cell_count, host.name) for host in hosts for cells in host.gateways
    )
    if bool(fleet_hosts) == bool(ranges):
        raise InputError("the hosts must have either `fleets` or `gateways`, but not both")
    for index, host_name in enumerate(fleet_hosts):
        first, stop = (len(shards) * each // len(fleet_hosts) for each in (index, index + 1))
        cells = range(shards[first].cells[0], shards[stop - 1].cells[-1] + 1)
        ranges.append((cells.start, len(cells), host_name))
    _check_coverage(ranges, shards[-1].cells[-1] + 1)
    return tuple(
        GatewayConfig(gateway_id, *fields, is_external=not fleet_hosts)
        for gateway_id, fields in enumerate(ranges)
    )


def _list_head_sites(
    hosts: Sequence[Host], shards: Sequence[Shard], gateways: Sequence[GatewayConfig]
) -> tuple[str, ...]:
    """Return by group the site of the desk, or of the gateways with most of the shard's cells."""
    if len({host.site for host in hosts if host.nodes}) == 1:
        return ()
    host_sites = {host.name: host.site for host in hosts}
    cell_sites = [
        host_sites[gateway.host] for gateway in gateways for _ in range(gateway.cell_count)
    ]
    sites = {DISPATCHER_GROUP: next((host for host in hosts if host.desk), hosts[0]).site}
    for shard in shards:
        [(site, _)] = Counter(cell_sites[cell] for cell in shard.cells).most_common(1)
        sites[shard.feeder_group] = sites[shard.cell_group] = site
    return tuple(sites[group] for group in sorted(sites))


def _check_coverage(ranges: Sequence[tuple[int, int, str]], total_cell_count: int) -> None:
    next_cell = 0
    for first_cell, cell_count, _ in [*ranges, (total_cell_count, 0, "")]:
        if first_cell != next_cell:
            raise InputError(
                f"gateways must cover cells 0 to {total_cell_count - 1} exactly once, but there is "
                f"{'a gap' if first_cell > next_cell else 'an overlap or excess'} "
                f"at cell {min(first_cell, next_cell)}"
            )
        next_cell += cell_count
