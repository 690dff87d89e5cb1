"""A gateway's identity, and the subdirectory for its files in its host's data directory."""

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.runtime.transport.handshake import Peer


class ExternalGatewayDirectory:
    """Without `gateway_id`, it is that of the cluster's only external gateway."""

    def __init__(self, cluster: ClusterDirectory, gateway_id: int | None, name: str) -> None:
        ids = [gateway.id for gateway in cluster.load_config().gateways if gateway.is_external]
        if not ids:
            raise InputError(
                f"the cluster in {cluster.path} has no external gateway; create it with "
                "`cellvpp up --external-homes`, or with `gateways` in the hosts file"
            )
        if gateway_id is None and len(ids) == 1:
            gateway_id = ids[0]
        if gateway_id is None or gateway_id not in ids:
            raise InputError(f"--id must be one of the external gateways {ids}")
        self.cluster, self.peer = cluster, Peer("gateway", gateway_id)
        self.path = cluster.path / name
