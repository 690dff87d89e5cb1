"""Loads a process's network identity from its data directory."""

import ssl

from cellvpp.deployment.certificates import AUTHORITY_NAME, read_expiry_s
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterConfig
from cellvpp.errors import InputError
from cellvpp.runtime.transport.endpoint import Endpoint, TlsContexts
from cellvpp.runtime.transport.handshake import Peer


def load_endpoint(directory: ClusterDirectory, config: ClusterConfig, local: Peer) -> Endpoint:
    hello = config.create_hello(local)
    addresses = [
        node.listener
        for node in config.active_nodes
        if local.kind == "gateway" or node.id < local.id
    ]
    tls = load_tls_contexts(directory, local.name) if config.tls else None
    revoked_peers = {Peer("node", node_id) for node_id in config.revoked_nodes}
    generations = {
        Peer("gateway", each.id): each.certificate_generation for each in config.gateways
    }
    paths = {local.name: directory.get_key_file(local.name), AUTHORITY_NAME: directory.ca_file}
    expiries_s = {name: read_expiry_s(path) for name, path in paths.items()} if tls else {}
    return Endpoint(hello, addresses, None, tls, revoked_peers, generations, expiries_s)


def load_tls_contexts(directory: ClusterDirectory, name: str) -> TlsContexts:
    """Return contexts that present the certificate of `name` and trust only the cluster's CA."""
    contexts = TlsContexts(
        server=ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
        client=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT),
        api=ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
    )
    key_file = directory.get_key_file(name)
    try:
        for context in contexts:
            context.load_cert_chain(key_file)
        for context in (contexts.server, contexts.client):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(directory.ca_file)
    except OSError as error:
        raise InputError(
            f"cannot load {key_file} with {directory.ca_file}: {error}; "
            f"{name} must run in the directory that `cellvpp init` wrote for its host"
        ) from error
    return contexts
