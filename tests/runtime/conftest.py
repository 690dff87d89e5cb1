import pytest

from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.endpoints import load_tls_contexts
from cellvpp.deployment.files import write_file_atomically
from cellvpp.runtime.transport import transport
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS


@pytest.fixture
def create_tls(tmp_path):
    trusted_authority = create_authority("cluster")

    def create_contexts(peer, authority=trusted_authority):
        directory = ClusterDirectory(tmp_path)
        address = LOOPBACK_ADDRESS if peer.kind == "node" else None
        certificate = issue_certificate(authority, peer.name, address)
        write_file_atomically(directory.get_key_file(peer.name), certificate)
        write_file_atomically(directory.ca_file, extract_certificate(trusted_authority))
        return load_tls_contexts(directory, peer.name)

    return create_contexts


@pytest.fixture
def short_timeouts(monkeypatch):
    """Run the liveness checks 25 times as often."""
    monkeypatch.setattr(transport, "LIVENESS_CHECK_INTERVAL_S", 0.005)
