"""The directories of a cluster on several hosts.

The operator's directory holds the certificate authority's key. Below it, `hosts/NAME` is the data
directory to copy to each host, with only the secrets of that host's processes.
"""

import shutil
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path

from msgspec.structs import replace

from cellvpp.deployment.certificates import (
    AUTHORITY_NAME,
    choose_validity,
    create_authority,
    create_trust_anchor,
    extract_certificate,
    issue_certificate,
)
from cellvpp.deployment.cluster_directory import (
    ClusterDirectory,
    HostIdentity,
)
from cellvpp.deployment.cluster_file import ClusterConfig, ClusterSpec, GatewayConfig, encode_toml
from cellvpp.deployment.files import write_file_atomically
from cellvpp.deployment.hosts import Host, create_cluster_config, import_network, list_nodes
from cellvpp.deployment.manifest import encode_manifest
from cellvpp.errors import InputError
from cellvpp.model.index import load_index
from cellvpp.runtime.tokens import Tokens, generate_tokens, rotate_tokens
from cellvpp.runtime.transport.handshake import Peer


def get_host_directory(operator: ClusterDirectory, host_name: str) -> ClusterDirectory:
    return ClusterDirectory(operator.path / "hosts" / host_name)


def list_host_names(config: ClusterConfig) -> list[str]:
    names = [node.host for node in config.active_nodes]
    names += [gateway.host for gateway in config.gateways]
    return list(dict.fromkeys(names))


def initialise_cluster(
    operator: ClusterDirectory, spec: ClusterSpec, hosts: Sequence[Host]
) -> ClusterConfig:
    """Write a new cluster into `operator`, which must be absent or empty."""
    if operator.path.exists() and (not operator.path.is_dir() or any(operator.path.iterdir())):
        raise InputError(f"{operator.path} exists and is not an empty directory")
    with import_network(spec) as spec, _remove_on_failure(operator):
        config = create_cluster_config(spec, hosts, tls=True, store=operator.store)
        with operator.lock():
            operator.path.chmod(0o700)
            operator.save_config(config)
            operator.save_tokens(generate_tokens())
            authority = create_authority(config.cluster_id)
            write_file_atomically(operator.get_key_file(AUTHORITY_NAME), authority)
            _write_host_directories(operator, authority, list_host_names(config))
    return operator.load_config()


@contextmanager
def _remove_on_failure(operator: ClusterDirectory) -> Iterator[None]:
    """Leave `operator` absent or empty, as it was, so that the command can be repeated."""
    created = operator.store.path if operator.path.exists() else operator.path
    try:
        yield
    except BaseException:
        if not operator.cluster_file.exists():
            shutil.rmtree(created, ignore_errors=True)
        raise


def add_hosts(operator: ClusterDirectory, hosts: Sequence[Host]) -> ClusterConfig:
    """Add the nodes and external gateways of `hosts`, and write those hosts' directories.

    The ids are saved before any certificate is issued. A repeat finishes an interrupted call.
    """
    authority = read_authority(operator)
    with _lock_secrets(operator):
        config = operator.load_config()
        if not _is_addition_unfinished(operator, config, hosts):
            config = _extend_config(config, hosts)
            operator.save_config(config)
        _write_host_directories(operator, authority, [host.name for host in hosts])
    return config


def _extend_config(config: ClusterConfig, hosts: Sequence[Host]) -> ClusterConfig:
    for host in hosts:
        if host.name in list_host_names(config):
            raise InputError(f"host {host.name} is already in the cluster")
        if host.fleets or (host.gateways and not config.gateways[0].is_external):
            raise InputError(
                f"host {host.name} must have nodes only: `init` fixed the simulated fleets"
            )
        if not (host.nodes or host.gateways):
            raise InputError(f"host {host.name} must have nodes or gateways")
    nodes = list_nodes(hosts, len(config.nodes))
    gateways = _list_gateways(hosts, len(config.gateways))
    return replace(config, nodes=config.nodes + nodes, gateways=config.gateways + gateways)


def _list_gateways(hosts: Sequence[Host], first_id: int) -> tuple[GatewayConfig, ...]:
    ranges = [(cells, host.name) for host in hosts for cells in host.gateways]
    return tuple(
        GatewayConfig(gateway_id, cells.first_cell, cells.cell_count, name, is_external=True)
        for gateway_id, (cells, name) in enumerate(ranges, start=first_id)
    )


def _is_addition_unfinished(
    operator: ClusterDirectory, config: ClusterConfig, hosts: Sequence[Host]
) -> bool:
    """Return whether `config` has exactly these `hosts`, and one directory is incomplete."""
    names = {host.name for host in hosts}
    nodes = tuple(node for node in config.active_nodes if node.host in names)
    gateways = tuple(gateway for gateway in config.gateways if gateway.host in names)

    def is_complete(name: str) -> bool:
        """The directory can be that of a revoked host with the same name."""
        directory, peers = get_host_directory(operator, name), config.list_peers(name)
        files = [directory.cluster_file, *(directory.get_key_file(peer.name) for peer in peers)]
        return all(map(Path.exists, files)) and directory.load_config().list_peers(name) == peers

    return (
        names <= set(list_host_names(config))
        and nodes == list_nodes(hosts, nodes[0].id if nodes else 0)
        and gateways == _list_gateways(hosts, gateways[0].id if gateways else 0)
        and not all(map(is_complete, names))
    )


@contextmanager
def _lock_secrets(operator: ClusterDirectory) -> Iterator[None]:
    """Also exclude `cellvpp token`: a concurrent write of the tokens would undo its change."""
    with operator.lock(), operator.lock("token"):
        yield


def renew_secrets(
    operator: ClusterDirectory,
    token_overlap: timedelta | None,
    revoked_node_ids: Sequence[int],
    revoked_gateway_ids: Sequence[int],
) -> None:
    """Give every process a new key and certificate, except the revoked nodes.

    A gateway keeps its id and its cells, so only its earlier certificates are revoked. Unless
    `token_overlap` is None the tokens are replaced, and the old ones stay valid for that long.
    """
    authority = read_authority(operator)
    with _lock_secrets(operator):
        config = _advance_generations(operator.load_config(), revoked_gateway_ids)
        _move_restored_data(operator, config)
        revoked_nodes = tuple(sorted({*config.revoked_nodes, *revoked_node_ids}))
        operator.save_config(replace(config, revoked_nodes=revoked_nodes))
        if token_overlap is not None:
            tokens = rotate_tokens(operator.load_tokens(), token_overlap, revoked_nodes)
            operator.save_tokens(tokens)
        _write_host_directories(operator, authority, list_host_names(config))


def _move_restored_data(operator: ClusterDirectory, config: ClusterConfig) -> None:
    """Rename the directory of a renamed host, or its nodes would start as an empty cluster."""
    hosts_path = get_host_directory(operator, "").path
    for old in map(ClusterDirectory, sorted(hosts_path.glob("*/"))):
        nodes = [node for node in config.active_nodes if old.get_node_directory(node.id).exists()]
        names = sorted({node.host for node in nodes})
        if names in ([], [old.path.name]):
            continue
        if len(names) > 1 or (hosts_path / names[0]).exists():
            raise InputError(
                f"{old.path} has the data of nodes {[node.id for node in nodes]}, but the cluster "
                f"file puts them on {', '.join(names)}; give them one host of their own"
            )
        old.path.rename(hosts_path / names[0])


def _advance_generations(config: ClusterConfig, gateway_ids: Sequence[int]) -> ClusterConfig:
    gateways = list(config.gateways)
    for gateway_id in gateway_ids:
        if gateway_id not in range(len(gateways)):
            raise InputError(f"there is no gateway {gateway_id} to revoke")
        generation = gateways[gateway_id].certificate_generation + 1
        gateways[gateway_id] = replace(gateways[gateway_id], certificate_generation=generation)
    return replace(config, gateways=tuple(gateways))


def read_authority(operator: ClusterDirectory) -> bytes:
    path = operator.get_key_file(AUTHORITY_NAME)
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(
            f"cannot read {path}: {error.strerror}; pass the output directory of `cellvpp init`"
        ) from error


def _write_host_directories(
    operator: ClusterDirectory, authority: bytes, rekeyed_host_names: Iterable[str]
) -> None:
    """Update the cluster file of every host, and the secrets of `rekeyed_host_names`."""
    config = operator.load_config()
    revoked_names = [Peer("node", node_id).name for node_id in config.revoked_nodes]
    write_file_atomically(operator.ca_file, create_trust_anchor(authority, revoked_names), 0o644)
    for host_name in rekeyed_host_names:
        directory = get_host_directory(operator, host_name)
        write_file_atomically(directory.host_file, encode_toml(HostIdentity(host_name)))
        write_file_atomically(directory.ca_file, extract_certificate(authority), 0o644)
        for peer in config.list_peers(host_name):
            address = config.nodes[peer.id].address if peer.kind == "node" else None
            generation = config.get_certificate_generation(peer)
            validity = choose_validity(peer)
            certificate = issue_certificate(authority, peer.name, address, generation, validity)
            write_file_atomically(directory.get_key_file(peer.name), certificate)
    distribute_tokens(operator, operator.load_tokens())
    operator.write_client_file()
    distribute_config(operator, config)


def distribute_tokens(operator: ClusterDirectory, tokens: Tokens) -> None:
    """Save `tokens` for each host that has a node, and last in `operator`, so a repeat works."""
    # Expired tokens are withheld, so that a host with a slow wall clock cannot accept them.
    unexpired_tokens = replace(tokens, previous=tokens.list_unexpired())
    for host_name in {node.host for node in operator.load_config().active_nodes}:
        if (directory := get_host_directory(operator, host_name)).host_file.exists():
            directory.save_tokens(unexpired_tokens)
    operator.save_tokens(tokens)


def distribute_field_plan(operator: ClusterDirectory) -> None:
    """Copy the scenario's field plan, if there is one, to each host of a simulated fleet."""
    gateways = operator.load_config().gateways if operator.field_plan_file.exists() else ()
    for host_name in {gateway.host for gateway in gateways if not gateway.is_external}:
        path = get_host_directory(operator, host_name).field_plan_file
        write_file_atomically(path, operator.field_plan_file.read_bytes())


def distribute_config(operator: ClusterDirectory, config: ClusterConfig) -> None:
    """Write the gateways' manifests, the model and then `config` into the hosts' directories.

    Hosts that lack a cluster file come last, so that it is missing after any interruption.
    """
    for gateway in config.gateways:
        if gateway.is_external:
            path = get_host_directory(operator, gateway.host).path / f"gateway-{gateway.id}.json"
            write_file_atomically(path, encode_manifest(config, gateway))
    index = load_index(operator.store, config.model_digest)
    directories = [get_host_directory(operator, name) for name in list_host_names(config)]
    for directory in sorted(directories, key=lambda each: not each.cluster_file.exists()):
        directory.store.link_files(operator.store, [config.model_digest, *index.list_digests()])
        directory.save_config(config)
