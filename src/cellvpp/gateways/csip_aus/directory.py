"""The CSIP-AUS gateway's files."""

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.gateways.directory import ExternalGatewayDirectory


class GatewayDirectory(ExternalGatewayDirectory):
    def __init__(self, cluster: ClusterDirectory, gateway_id: int | None) -> None:
        super().__init__(cluster, gateway_id, "csip-aus")
        self.certificate_file = self.path / "server.pem"
        self.authority_file = self.path / "ca.pem"
        self.client_table = self.path / "clients.csv"
        self.registrations_file = self.path / f"{self.peer.name}.sqlite"
