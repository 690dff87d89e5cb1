"""The gateway's files, in a subdirectory of its host's data directory."""

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.runtime.transport.handshake import Peer


class GatewayDirectory:
    """Without `gateway_id`, it is that of the cluster's only external gateway."""

    def __init__(self, cluster: ClusterDirectory, gateway_id: int | None) -> None:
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
        self.path = cluster.path / "csip-aus"
        self.certificate_file = self.path / "server.pem"
        self.authority_file = self.path / "ca.pem"
        self.client_table = self.path / "clients.csv"
        self.registrations_file = self.path / f"{self.peer.name}.sqlite"
