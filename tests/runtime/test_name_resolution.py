"""Listening and dialling by host name. The resolver is a mock, and sockets stay on loopback."""

import socket
import time

import pytest

from cellvpp.runtime.transport import listen_address, resolver
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.handshake import NodeAddress
from cellvpp.runtime.transport.listen_address import find_listen_address
from cellvpp.runtime.transport.sockets import bind_socket, is_local_address
from checks.harness.processes import run_async, run_cli, wait_until
from tests.runtime.support import NODE, SERVER, Process, create_hello, run_init

HOST = "north.invalid"
needs_ipv6 = pytest.mark.skipif(not is_local_address("::1"), reason="no IPv6 loopback")


class FakeDns:
    def __init__(self):
        self.addresses, self.delay_s, self.failure_count = ["127.0.0.1"], 0.0, 0

    def getaddrinfo(self, host, port, **_):
        assert host == HOST
        time.sleep(self.delay_s)
        if self.failure_count:
            self.failure_count -= 1
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return [
            (socket.AF_INET6 if ":" in address else socket.AF_INET, 0, 0, "", (address, 0))
            for address in self.addresses
        ]


@pytest.fixture(autouse=True)
def dns(monkeypatch):
    dns = FakeDns()
    monkeypatch.setattr(socket, "getaddrinfo", dns.getaddrinfo)
    monkeypatch.setattr(resolver, "REFRESH_INTERVAL_S", 0.0)
    monkeypatch.setattr(listen_address, "ADDRESS_RETRY_DELAY_S", 0.01)
    return dns


def create_server(address, port):
    return Process(Endpoint(create_hello(SERVER), [], bind_socket(address, port)))


@pytest.fixture
def create_client(port, monkeypatch):
    monkeypatch.setattr(
        "cellvpp.runtime.transport.transport.is_loopback", lambda host: host == HOST
    )
    return lambda: Process(Endpoint(create_hello(NODE), [NodeAddress(0, HOST, port)]))


@run_async
async def test_name_that_maps_to_loopback_listens_on_every_interface(dns):
    dns.addresses = ["127.0.1.1"]
    assert await find_listen_address(HOST) in ("::", "0.0.0.0")


@run_async
async def test_name_of_a_local_interface_listens_only_there(dns, monkeypatch):
    monkeypatch.setattr(listen_address, "is_local_address", lambda address: address != "192.0.2.1")
    dns.addresses, dns.failure_count = ["127.0.1.1", "2001:db8::2", "192.0.2.1", "192.0.2.2"], 1
    assert await find_listen_address(HOST) == "192.0.2.2"
    dns.addresses = ["2001:db8::2"]
    assert await find_listen_address(HOST) == "2001:db8::2"


def test_node_whose_name_never_resolves_exits_with_a_status_that_is_restarted(
    dns, tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr(listen_address, "ADDRESS_TIMEOUT_S", 0.05)
    monkeypatch.setattr("cellvpp.deployment.node_process.configure_logging", lambda _: None)
    dns.failure_count = 10**6
    assert run_init(tmp_path, [{"name": HOST, "nodes": 3, "fleets": 1}]) == 0
    assert run_cli("node", "--id", 0, "--data-dir", tmp_path / "operator" / "hosts" / HOST) == 1
    assert f"cannot resolve {HOST}" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("addresses", "delay_s"),
    [
        (["127.0.0.1"], 0.7),
        pytest.param(["::1"], 0, marks=needs_ipv6),
        pytest.param(["127.0.0.1", "::1"], 0, marks=needs_ipv6),
    ],
    ids=["slow", "ipv6-only", "second-address"],
)
@run_async
async def test_peer_is_dialled_by_name(dns, create_client, port, addresses, delay_s):
    dns.addresses, dns.delay_s = addresses, delay_s
    async with create_server(addresses[-1], port), create_client() as client:
        await wait_until(lambda: len(client.lanes) == 2)


@run_async
async def test_redial_uses_the_last_address_while_dns_fails(dns, create_client, port, caplog):
    async with create_client() as client:
        await wait_until(lambda: "cannot connect" in caplog.messages)
        dns.failure_count = 10**6
        await wait_until(lambda: caplog.messages.count("lookup failed") >= 3)
        assert caplog.messages.count("cannot connect") == 1
        async with create_server("127.0.0.1", port):
            await wait_until(client.transport.list_peers)


@needs_ipv6
@run_async
async def test_redial_follows_a_changed_address(dns, create_client, port, caplog):
    async with create_server("::1", port), create_client() as client:
        await wait_until(lambda: "cannot connect" in caplog.messages)
        dns.addresses = ["::1"]
        await wait_until(client.transport.list_peers)
