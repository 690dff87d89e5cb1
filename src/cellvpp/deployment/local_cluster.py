"""A cluster on one machine's loopback interface, in one data directory."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig, ClusterSpec
from cellvpp.deployment.hosts import Host, create_cluster_config, import_network
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.runtime.tokens import generate_tokens
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, reserve_port


@contextmanager
def prepare_local_cluster(
    directory: ClusterDirectory,
    spec: ClusterSpec,
    node_count: int,
    fleet_count: int,
    site_count: int = 1,
    api_port: int | None = None,
    keeps_grid: bool = False,
    consensus_timing: ConsensusTiming | None = None,
) -> Iterator[ClusterConfig]:
    """Create or resume a cluster, and hold its directory and ports until the context exits.

    The nodes' API ports count up from `api_port`. By default the kernel chooses them. With
    `keeps_grid`, a cluster resumes whatever `spec.grid` is.
    """
    with ExitStack() as resources:

        def reserve(port: int = 0) -> int:
            return int(resources.enter_context(reserve_port(port)).getsockname()[1])

        def create_host(index: int) -> Host:
            return Host(
                name=f"local-{index}",
                address=LOOPBACK_ADDRESS,
                site=f"site-{index * site_count // node_count}",
                api_port=reserve(api_port + index if api_port else 0),
                port=reserve(),
                fleets=0 if index else fleet_count,
            )

        with import_network(spec) as spec:
            if directory.cluster_file.exists():
                resources.enter_context(directory.lock())
                config = directory.load_config()
                _check_resumable(directory, config, spec, node_count, api_port, keeps_grid)
                for node in config.nodes:
                    reserve(node.api_port)
                    reserve(node.port)
            else:
                hosts = [create_host(index) for index in range(node_count)]
                resources.enter_context(directory.lock())
                config = create_cluster_config(
                    spec, hosts, tls=False, store=directory.store, has_distant_sites=False
                )
                config = replace(config, consensus_timing=consensus_timing or ConsensusTiming())
                directory.save_tokens(generate_tokens())
                directory.save_config(config)
        yield directory.load_config()


def _check_resumable(
    directory: ClusterDirectory,
    config: ClusterConfig,
    spec: ClusterSpec,
    node_count: int,
    api_port: int | None,
    keeps_grid: bool,
) -> None:
    stored_port, index = config.nodes[0].api_port, directory.load_index()
    fingerprint = (
        index.source_fingerprint
        if keeps_grid
        else open_grid(spec.grid, spec.polled_fraction, spec.polled_battery_fraction).fingerprint
    )
    planning = replace(spec.planning, imported_keys=index.planning.imported_keys)
    if index.planning.ambiguous_tap_factor == 1 > planning.ambiguous_tap_factor:
        # Releases up to 0.4.0 stored the effect of ambiguous taps in the band itself.
        band_pu = index.planning.source_voltage_pu
        planning = replace(planning, source_voltage_pu=band_pu, ambiguous_tap_factor=1.0)
    for setting, stored, requested in (
        ("grid", index.source_fingerprint, fingerprint),
        ("planning table", index.planning, planning),
        (
            "timing table",
            index.timing,
            replace(spec.timing, polled=spec.timing.polled or index.timing.polled),
        ),
        ("replica count", config.replicas, spec.replicas),
        ("node count", len(config.nodes), node_count),
        ("port", stored_port, api_port or stored_port),
        ("tls setting", config.tls, False),
    ):
        if stored != requested:
            raise InputError(
                f"data directory {directory.path} holds a cluster with another {setting} "
                f"({stored}, not {requested}); resume it with `cellvpp up --data-dir` alone, "
                "or choose a new directory"
            )
