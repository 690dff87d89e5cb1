import shutil
from datetime import UTC, datetime
from itertools import count, pairwise

import pytest
from cryptography import x509

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.endpoints import load_endpoint
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.model.compiler import compile_next_version, export_grid
from cellvpp.runtime.credentials import read_client_config
from cellvpp.runtime.transport.handshake import NodeAddress, Peer
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, bind_socket
from checks.harness.processes import read_tree, run_async, run_cli, wait_until
from tests.deployment.support import interrupt_write
from tests.grid.support import copy_example
from tests.live_cluster import write_scenario
from tests.runtime.support import Process, run_init, write_hosts

NODE_HOSTS = [{"name": site, "site": site, "nodes": 2} for site in ("north", "south", "west")]
HOSTS = [*NODE_HOSTS, {"name": "field", "nodes": 0, "fleets": 2}]


def create_gateway_host(*ranges):
    gateways = [{"first_cell": first, "cell_count": count} for first, count in ranges]
    return {"name": "substation", "nodes": 0, "gateways": gateways}


@pytest.fixture
def operator(tmp_path):
    assert run_init(tmp_path, HOSTS) == 0
    return ClusterDirectory(tmp_path / "operator")


def test_each_host_gets_only_its_own_secrets(operator):
    def list_secrets(host_name):
        return {path.name for path in operator.path.glob(f"hosts/{host_name}/secrets/*")}

    assert list_secrets("south") == {"node-2.pem", "node-3.pem", "tokens.toml"}
    assert list_secrets("field") == {"gateway-0.pem", "gateway-1.pem"}
    token = operator.load_tokens().operate.encode()
    for path, content in read_tree(operator.path).items():
        is_secret = b"PRIVATE KEY" in content or token in content
        assert is_secret == (path.parent.name == "secrets" or path == operator.client_file)
        is_public = path.name in ("ca.pem", "cluster.toml")
        assert path.stat().st_mode & 0o777 == (0o644 if is_public else 0o600)


def test_heads_start_in_the_sites_of_their_gateways_and_of_the_desk(tmp_path):
    field_host = {"name": "field", "site": "west", "nodes": 0, "fleets": 1}
    desk_host = {"name": "desk", "site": "south", "nodes": 0, "desk": True}
    assert run_init(tmp_path, [*NODE_HOSTS, field_host, desk_host]) == 0
    config = ClusterDirectory(tmp_path / "operator").load_config()
    dispatcher_site, *shard_sites = (config.nodes[nodes[0]].site for nodes in config.placement)
    assert (dispatcher_site, set(shard_sites)) == ("south", {"west"})


@pytest.mark.parametrize(("sites", "expected_s"), [("aaa", 0.25), ("abc", 1.0)])
def test_peer_timeout_outlasts_tcp_retransmissions_only_between_sites(tmp_path, sites, expected_s):
    hosts = [host | {"site": site} for host, site in zip(NODE_HOSTS, sites, strict=True)]
    assert run_init(tmp_path, [*hosts, HOSTS[-1]]) == 0
    timing = ClusterDirectory(tmp_path / "operator").load_config().consensus_timing
    assert timing.missed_heartbeat_limit * timing.heartbeat_s == pytest.approx(expected_s)


def test_imported_network_is_private_on_every_host(tmp_path):
    scenario = write_scenario(tmp_path, grid={"network": str(copy_example(tmp_path))})
    assert run_init(tmp_path, HOSTS, scenario) == 0
    stores = list(tmp_path.rglob("model"))
    modes = [{path.stat().st_mode & 0o777 for path in store.iterdir()} for store in stores]
    assert modes == [{0o600}] * 5


def test_certificates_last_two_years_and_expire_days_apart(operator):
    expiries = sorted(
        x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
        for path in operator.path.glob("hosts/*/secrets/*.pem")
    )
    assert len(expiries) > 6
    assert (expiries[0] - datetime.now(UTC)).days >= 729
    assert min(later - earlier for earlier, later in pairwise(expiries)).days >= 2


def test_every_group_spans_all_sites(operator):
    config = get_host_directory(operator, "west").load_config()
    assert config == operator.load_config()
    assert config.urls[:2] == ["https://north:8400", "https://north:8401"]
    assert len(config.placement) == 1 + 2 * len(operator.load_index().shards)
    for replicas in config.placement:
        assert len({config.nodes[node].site for node in replicas}) == 3


@pytest.mark.parametrize(
    ("hosts", "message"),
    [
        (HOSTS[2:], "exceeds the node count of 2"),
        (NODE_HOSTS, "either `fleets` or `gateways`"),
        ([*HOSTS, {"name": "north"}], "listed twice"),
        ([*HOSTS, {"name": "../east"}], "hosts[4].name"),
        ([*HOSTS, {"name": "east", "node": 1}], "unknown field `node`"),
        ([*HOSTS, {"name": "east", "address": "north"}], "port 7400 on north is assigned twice"),
        ([*HOSTS, {"name": "east", "port": 65_535, "nodes": 2}], "above 65535"),
        ([*NODE_HOSTS, create_gateway_host((0, 10), (11, 139))], "a gap at cell 10"),
        ([*NODE_HOSTS, create_gateway_host((0, 10), (9, 141))], "overlap or excess at cell 9"),
    ],
)
def test_invalid_hosts_are_refused_before_anything_is_written(tmp_path, capsys, hosts, message):
    assert run_init(tmp_path, hosts) == 2
    assert message in capsys.readouterr().err
    assert not (tmp_path / "operator").exists()


def test_weak_network_is_accepted_for_real_gateways_with_its_bus_named(tmp_path, capsys):
    network = copy_example(
        tmp_path, buses=["far,0.415"], branches=["service,hill-4,far,0.6,0,100"], homes=["a,far,A"]
    )
    scenario = write_scenario(tmp_path, grid={"network": str(network)})
    assert run_init(tmp_path, [*NODE_HOSTS, create_gateway_host((0, 2))], scenario) == 0
    assert "undervoltage at bus: far" in capsys.readouterr().out


def test_refused_commands_leave_a_cluster_unchanged(operator, tmp_path):
    expected = read_tree(operator.path)
    north = get_host_directory(operator, "north").path
    assert run_init(tmp_path, HOSTS) == 2
    assert run_cli("grow", write_hosts(tmp_path, HOSTS[:1]), "--data-dir", operator.path) == 2
    assert run_cli("grow", write_hosts(tmp_path, [{"name": "east"}]), "--data-dir", north) == 2
    assert run_cli("rekey", "--revoke-node", 6, "--data-dir", operator.path) == 2
    assert run_cli("rekey", "--revoke-gateway", -1, "--data-dir", operator.path) == 2
    assert run_cli("rekey", "--revoke-gateway", 2, "--data-dir", operator.path) == 2
    assert run_cli("rekey", "--overlap-s", 60, "--data-dir", operator.path) == 2
    assert run_cli("host", "--data-dir", operator.path) == 2
    assert run_cli("host", "--data-dir", north, "--scenario", "town", "--start-at", "12:00") == 2
    assert run_cli("node", "--data-dir", north) == 2
    assert read_tree(operator.path) == expected


def test_added_node_is_compatible_with_the_running_ones_and_dials_them_all(operator, tmp_path):
    original = operator.load_config()
    north_secrets = read_tree(get_host_directory(operator, "north").path / "secrets")
    hosts_path = write_hosts(tmp_path, [{"name": "east"}])
    assert run_cli("grow", hosts_path, "--data-dir", operator.path) == 0
    east = get_host_directory(operator, "east")
    [local] = east.list_local_peers()
    endpoint = load_endpoint(east, east.load_config(), local)
    assert endpoint.hello.fingerprint == original.compute_fingerprint()
    assert [peer.id for peer in endpoint.dial_addresses] == list(range(6))
    assert north_secrets.items() <= read_tree(operator.path).items()


def run_interrupted_commands(operator, tmp_path, *arguments):
    """Yield a copy of `operator` for each write of a command, interrupted there and repeated."""
    for write_index in count():
        path = shutil.copytree(operator.path, tmp_path / f"copy-{write_index}")
        with interrupt_write(write_index):
            if run_cli(*arguments, "--data-dir", path) == 0:
                assert write_index > 1
                return
        assert run_cli(*arguments, "--data-dir", path) == 0
        yield ClusterDirectory(path)


def test_repeat_finishes_an_interrupted_grow(operator, tmp_path):
    hosts_path = write_hosts(tmp_path, [{"name": "east"}, {"name": "centre", "nodes": 2}])
    for copy in run_interrupted_commands(operator, tmp_path, "grow", hosts_path):
        config = copy.load_config()
        assert [node.host for node in config.nodes[6:]] == ["east", "centre", "centre"]
        assert read_client_config(copy.path).urls == config.urls
        assert get_host_directory(copy, "field").load_config() == config
        for node in config.nodes:
            directory = get_host_directory(copy, node.host)
            assert directory.load_config() == config
            assert directory.load_tokens() == copy.load_tokens()
            assert load_endpoint(directory, config, Peer("node", node.id)).tls
        assert run_cli("grow", hosts_path, "--data-dir", copy.path) == 2


def test_repeat_finishes_an_interrupted_token_revocation(operator, tmp_path):
    options = ["--permission", "read", "--data-dir", operator.path]
    assert run_cli("token", "issue", "alice", *options) == 0
    for copy in run_interrupted_commands(operator, tmp_path, "token", "revoke", "alice"):
        for host in NODE_HOSTS:
            assert not get_host_directory(copy, host["name"]).load_tokens().people


def test_commands_that_write_tokens_exclude_each_other(operator, tmp_path):
    hosts_path = write_hosts(tmp_path, [{"name": "east"}])
    with operator.lock("token"):
        assert run_cli("rekey", "--data-dir", operator.path) == 2
        assert run_cli("grow", hosts_path, "--data-dir", operator.path) == 2


def test_added_gateway_gets_a_certificate_and_its_homes_in_the_next_model(tmp_path):
    assert run_init(tmp_path, [*NODE_HOSTS, create_gateway_host((0, 150))]) == 0
    operator = ClusterDirectory(tmp_path / "operator")
    hosts_path = write_hosts(tmp_path, [create_gateway_host((0, 1)) | {"name": "depot"}])
    assert run_cli("grow", hosts_path, "--data-dir", operator.path) == 0
    assert get_host_directory(operator, "depot").get_key_file("gateway-1").exists()
    active, gateways = operator.load_index(), operator.load_config().gateways
    source = export_grid(active, operator.store)
    source.grid.contracts.gateway[0] = 1
    index = compile_next_version(
        active, source, active.planning, active.timing, gateways, operator.store
    )
    assert index.shards[0].gateway_ids == (0, 1)


def test_rekey_replaces_keys_and_tokens_and_withholds_them_from_revoked_nodes(operator):
    north, west = (get_host_directory(operator, name) for name in ("north", "west"))
    original = read_tree(operator.path)
    options = ["--revoke-node", 4, "--revoke-node", 5]
    assert run_cli("rekey", *options, "--data-dir", operator.path) == 0
    changed = {path for path, _ in read_tree(operator.path).items() - original.items()}
    assert {north.get_key_file("node-0"), north.tokens_file, operator.client_file} <= changed
    assert not {north.ca_file, west.get_key_file("node-4"), west.tokens_file} & changed
    endpoint = load_endpoint(north, north.load_config(), Peer("node", 0))
    assert endpoint.revoked_peers == {Peer("node", 4), Peer("node", 5)}


@pytest.mark.parametrize("options", [[], ["--tokens"]])
def test_rekey_without_a_revocation_replaces_tokens_only_on_request(operator, options):
    tokens = operator.load_tokens()
    assert run_cli("rekey", *options, "--data-dir", operator.path) == 0
    assert (operator.load_tokens() != tokens) == bool(options)


def load_host_endpoint(operator, host_name, peer):
    directory = get_host_directory(operator, host_name)
    return load_endpoint(directory, directory.load_config(), peer)._replace(dial_addresses=[])


async def is_accepted(node, gateway, port):
    addresses = [NodeAddress(0, LOOPBACK_ADDRESS, port)]
    async with (
        Process(node._replace(listener=bind_socket(LOOPBACK_ADDRESS, port))) as server,
        Process(gateway._replace(dial_addresses=addresses)),
    ):
        await wait_until(lambda: len(server.lanes) + server.transport.counters.protocol_errors >= 2)
    return bool(server.lanes)


@run_async
async def test_revoking_a_gateway_refuses_only_its_earlier_certificates(operator, port):
    other_gateway = load_host_endpoint(operator, "field", Peer("gateway", 1))
    nodes, gateways = [], [load_host_endpoint(operator, "field", Peer("gateway", 0))]
    for options in ([], ["--revoke-gateway", 0], []):
        assert run_cli("rekey", *options, "--data-dir", operator.path) == 0
        nodes.append(load_host_endpoint(operator, "north", Peer("node", 0)))
        gateways.append(load_host_endpoint(operator, "field", Peer("gateway", 0)))
    results = [await is_accepted(nodes[-1], gateway, port) for gateway in gateways]
    assert results == [False, False, True, True]
    assert await is_accepted(nodes[-1], other_gateway, port)
    assert await is_accepted(nodes[0], gateways[-1], port)  # before the node's restart


def test_repeat_finishes_an_interrupted_grow_that_reuses_a_revoked_name(tmp_path):
    hosts = [{"name": f"host-{index}"} for index in range(4)]
    run_init(tmp_path, [*hosts, {"name": "field", "nodes": 0, "fleets": 1}])
    if status := run_cli("rekey", "--revoke-node", 3, "--data-dir", tmp_path / "operator"):
        raise RuntimeError(f"rekey exited with {status}")
    hosts_path = write_hosts(tmp_path, [{"name": "host-3", "port": 15000, "api_port": 15100}])

    for write_index in count():
        path = shutil.copytree(tmp_path / "operator", tmp_path / f"copy-{write_index}")
        with interrupt_write(write_index):
            if run_cli("grow", hosts_path, "--data-dir", path) == 0:
                break
        run_cli("grow", hosts_path, "--data-dir", path)

        operator = ClusterDirectory(path)
        if operator.load_config().nodes[-1].id != 4:
            raise RuntimeError("the repeated grow added no node 4")
        assert get_host_directory(operator, "host-3").load_config() == operator.load_config()
