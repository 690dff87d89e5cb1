"""The manifest that tells an external gateway its identity and the cluster's nodes."""

import msgspec

from cellvpp.deployment.cluster_file import ClusterConfig, GatewayConfig


def encode_manifest(config: ClusterConfig, gateway: GatewayConfig) -> bytes:
    manifest = {
        "cluster_id": config.cluster_id,
        "gateway_id": gateway.id,
        "nodes": [
            {"id": node.id, "address": node.address, "port": node.port}
            for node in config.active_nodes
        ],
        "revoked_nodes": config.revoked_nodes,
    }
    return msgspec.json.encode(manifest)
