import socket

import pytest
from msgspec.structs import replace

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.cluster_file import ClusterSpec
from cellvpp.deployment.local_cluster import prepare_local_cluster
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, bind_socket
from checks.harness.processes import read_tree, run_cli

SPEC = ClusterSpec(GridSpec(homes=240, cells=12, feeders=6))


@pytest.fixture
def directory(tmp_path):
    return ClusterDirectory(tmp_path / "data")


@pytest.fixture
def config(directory):
    with prepare_local_cluster(directory, SPEC, 3, 1) as config:
        yield config


def test_resumed_cluster_keeps_its_urls_and_tokens(directory):
    with prepare_local_cluster(directory, SPEC, 6, 4, site_count=3) as created:
        tokens = directory.load_tokens()
    assert [node.site[-1] for node in created.nodes] == list("001122")
    assert len(created.gateways) == 4
    assert directory.cluster_file.stat().st_mode & 0o777 == 0o600
    assert sum(gateway.cell_count for gateway in created.gateways) == 12
    with prepare_local_cluster(directory, SPEC, 6, 4) as resumed:
        assert (resumed, directory.load_tokens()) == (created, tokens)


def test_nodes_of_every_site_head_shards(directory):
    with prepare_local_cluster(directory, SPEC, 6, 1, site_count=3) as config:
        assert {nodes[0] for nodes in config.placement[1:]} == set(range(6))


@pytest.mark.parametrize(
    ("spec", "node_count", "setting"),
    [
        (replace(SPEC, grid=replace(SPEC.grid, seed=1)), 3, "grid"),
        (replace(SPEC, planning=Planning(voltage_max_pu=1.09)), 3, "planning"),
        (SPEC, 4, "node count"),
    ],
)
def test_directory_of_another_cluster_is_refused_unchanged(directory, spec, node_count, setting):
    with prepare_local_cluster(directory, SPEC, 3, 1):
        expected = read_tree(directory.path)
    with pytest.raises(InputError, match=f"another {setting}"):
        prepare_local_cluster(directory, spec, node_count, 1).__enter__()
    assert read_tree(directory.path) == expected


def test_directory_in_use_is_refused(directory, config):
    with pytest.raises(InputError, match="is in use"):
        prepare_local_cluster(directory, SPEC, 3, 1).__enter__()


def test_port_in_use_is_refused_before_the_directory_is_created(directory):
    with socket.create_server((LOOPBACK_ADDRESS, 0)) as server:
        port = server.getsockname()[1]
        with pytest.raises(InputError, match=f"port {port} .* in use"):
            prepare_local_cluster(directory, SPEC, 3, 1, api_port=port).__enter__()
    assert not directory.path.exists()


def test_reserved_port_refuses_connections_and_other_sockets_between_restarts(config):
    address = (LOOPBACK_ADDRESS, config.nodes[0].port)
    for _ in range(2):
        with bind_socket(*address) as listener:
            listener.listen()
            socket.create_connection(address).close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(address)
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(address)


@pytest.mark.parametrize(
    ("original", "replacement", "message"),
    [
        (LOOPBACK_ADDRESS, "192.0.2.1", "tls must be true"),
        ("format_version = 2", "format_version = 3", "format_version"),
        ("replicas", "copies", "unknown field `copies`"),
        ("id = 1", "id = 7", "must count up from 0"),
        ("[[nodes]]", "[[nodes", "line"),
    ],
)
def test_invalid_cluster_file_names_the_cause(directory, config, original, replacement, message):
    path = directory.cluster_file
    path.write_text(path.read_text().replace(original, replacement))
    with pytest.raises(InputError, match=message):
        directory.load_config()


def assert_node_is_refused(directory, node_id, message, capsys):
    expected = read_tree(directory.path)
    assert run_cli("node", "--data-dir", directory.path, "--id", node_id) == 2
    [line] = capsys.readouterr().err.splitlines()
    assert message in line
    assert read_tree(directory.path) == expected


def test_node_that_cannot_start_prints_one_error_and_changes_nothing(directory, config, capsys):
    assert_node_is_refused(directory, 3, "there is no node 3", capsys)
    with directory.lock("node-0"):
        assert_node_is_refused(directory, 0, "in use by another node-0", capsys)
    with socket.create_server((LOOPBACK_ADDRESS, config.nodes[0].api_port)):
        assert_node_is_refused(directory, 0, f"port {config.nodes[0].api_port}", capsys)
    directory.claim_node_directory(config, 1).rename(directory.get_node_directory(0))
    assert_node_is_refused(directory, 0, "belongs to another node", capsys)
    directory.claim_node_directory(replace(config, cluster_id="other"), 2)
    assert_node_is_refused(directory, 2, "another node or cluster", capsys)
