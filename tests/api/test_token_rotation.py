"""Clients and commands while the nodes of a cluster hold different tokens."""

import asyncio
import contextlib
import shutil
import ssl
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from cellvpp.api.admission import AdmissionControl, ApiLimits
from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.endpoints import load_tls_contexts
from cellvpp.deployment.provisioning import get_host_directory
from cellvpp.protocol.requests import Refusal
from cellvpp.runtime.credentials import ClientConfig
from cellvpp.runtime.tokens import MAX_PREVIOUS_COUNT
from checks.harness.api import TOKENS, start_fake_cluster
from checks.harness.processes import run_async, run_cli
from tests.runtime.support import run_init

OTHER_TOKENS = replace(TOKENS, operate="other-token")


@pytest.fixture
def operator(tmp_path):
    assert run_init(tmp_path, [{"name": "a", "address": "127.0.0.1", "nodes": 4, "fleets": 1}]) == 0
    return ClusterDirectory(tmp_path / "operator")


def run_rekey(operator, *options):
    """Return the tokens that a node loads at its next start."""
    assert run_cli("rekey", *options, "--data-dir", operator.path) == 0
    return get_host_directory(operator, "a").load_tokens()


async def list_permissions(node_tokens, token):
    caller = await AdmissionControl(node_tokens, ApiLimits()).admit_request(f"Bearer {token}", None)
    return caller.permissions


@run_async
async def test_slow_dispatch_returns_its_report_although_a_hedge_is_unauthorized():
    async with (
        start_fake_cluster(2, {1: OTHER_TOKENS}) as cluster,
        Client(cluster.config) as client,
    ):
        cluster.nodes[0].delay_s = 0.5
        assert (await client.post_target(-8)).target_mw == -8


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("second_tokens", [OTHER_TOKENS, TOKENS], ids=["401", "404"])
@run_async
async def test_rejection_does_not_hide_an_unknown_outcome_at_another_node(is_frozen, second_tokens):
    async with (
        start_fake_cluster(2, {1: second_tokens}) as cluster,
        Client(cluster.config, timeout_s=0.6) as client,
    ):
        cluster.nodes[0].is_frozen = is_frozen
        cluster.nodes[0].refusal = Refusal("outcome_unknown", "the head changed")
        cluster.nodes[1].refusal = Refusal("not_found", "no such route")
        with pytest.raises(ApiError) as raised:
            await client.post_target(-8)
    assert raised.value.is_outcome_unknown


@run_async
async def test_every_kind_of_call_finds_the_one_node_that_accepts_the_token():
    async with start_fake_cluster(3, {0: OTHER_TOKENS, 1: OTHER_TOKENS}) as cluster:
        async with Client(cluster.config) as client:
            report = await client.post_target(1)
        async with Client(cluster.config) as client:
            assert (await client.drain_node(0)).node == 2
        async with (
            Client(cluster.config) as client,
            contextlib.aclosing(client.stream_reports(cursor=0)) as stream,
        ):
            assert await anext(stream) == report


@run_async
async def test_wrong_token_is_reported_at_once_although_a_node_is_down():
    async with start_fake_cluster(3) as cluster:
        await cluster.send_request("GET", "/healthz")
        await cluster.nodes[1].stop_server()
        async with Client(replace(cluster.config, token="wrong"), timeout_s=600) as client:
            for call in (
                client.post_target(1),
                client.get_status(),
                anext(client.stream_reports()),
            ):
                with pytest.raises(ApiError, match="missing or invalid") as raised:
                    await call
                assert raised.value.status_code == 401


@run_async
async def test_replaced_tokens_keep_their_permissions_for_a_day(operator, monkeypatch):
    first, second = operator.load_tokens(), run_rekey(operator, "--tokens")
    third = run_rekey(operator, "--tokens")
    for tokens in (first, second, third):
        assert await list_permissions(third, tokens.dispatch) == ["read", "dispatch"]
    tomorrow = datetime.now(UTC) + timedelta(days=1)
    monkeypatch.setattr("cellvpp.runtime.tokens.datetime", Mock(now=lambda _: tomorrow))
    results = [await list_permissions(third, tokens.read) for tokens in (first, second, third)]
    assert results == [[], [], ["read"]]


@pytest.mark.parametrize("options", [["--revoke-node", 3], ["--tokens", "--overlap-s", 0]])
@run_async
async def test_rotation_without_overlap_ends_every_earlier_token(operator, options):
    earlier = [operator.load_tokens(), run_rekey(operator, "--tokens")]
    current = run_rekey(operator, *options)
    assert [await list_permissions(current, tokens.operate) for tokens in earlier] == [[], []]


@pytest.mark.parametrize("restarted_count", [0, 1])
@run_async
async def test_wait_succeeds_during_the_restarts_after_a_revocation(operator, restarted_count):
    old, new = operator.load_tokens(), run_rekey(operator, "--revoke-node", 3)
    async with start_fake_cluster(2, {0: old, 1: new if restarted_count else old}) as cluster:
        config = ClientConfig(cluster.config.urls, new.operate)
        operator.client_file.write_bytes(msgspec.json.encode(config))
        assert await asyncio.to_thread(run_cli, "wait", "--data-dir", operator.path) == 0


@pytest.mark.parametrize("has_new_ca_file", [False, True])
@pytest.mark.parametrize("node_id", [2, 3])
@run_async
async def test_new_token_is_never_sent_to_a_revoked_certificate(
    operator, node_id, has_new_ca_file, monkeypatch
):
    # A retry that is still in its handshake at the timeout would make the outcome unknown.
    monkeypatch.setattr("cellvpp.api.failover.RETRY_DELAY_S", 10)
    old_ca_file = shutil.copy(operator.ca_file, operator.path / "old-ca.pem")
    ca_file = operator.ca_file if has_new_ca_file else old_ca_file
    old_tls = load_tls_contexts(get_host_directory(operator, "a"), f"node-{node_id}").api
    tokens = run_rekey(operator, "--revoke-node", 3)
    requests = []

    async def record_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            requests.append(await reader.read(4096))

    async with await asyncio.start_server(record_request, "127.0.0.1", 0, ssl=old_tls) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        config = ClientConfig([url], tokens.dispatch, str(ca_file))
        async with Client(config, timeout_s=1) as client:
            with pytest.raises(ApiError) as raised:
                await client.post_target(1)
    is_revoked = node_id == 3
    assert (tokens.dispatch.encode() in b"".join(requests)) != is_revoked
    assert ("certificate of node-3 is revoked" in str(raised.value)) == is_revoked
    assert raised.value.is_outcome_unknown != is_revoked


@pytest.mark.parametrize("is_renewed", [False, True])
@run_async
async def test_standard_tls_client_accepts_the_other_nodes_after_a_revocation(operator, is_renewed):
    old_tls = load_tls_contexts(get_host_directory(operator, "a"), "node-2").api
    old_client_tls = ssl.create_default_context(cafile=operator.ca_file)
    run_rekey(operator, "--revoke-node", 3)
    new_tls = load_tls_contexts(get_host_directory(operator, "a"), "node-2").api
    client_tls = ssl.create_default_context(cafile=operator.ca_file)
    client_tls.verify_flags |= ssl.VERIFY_X509_STRICT
    server = await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=new_tls if is_renewed else old_tls
    )
    async with server:
        for tls in (old_client_tls, client_tls):
            _, writer = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=tls)
            assert (("commonName", "node-2"),) in writer.get_extra_info("peercert")["subject"]
            writer.close()


@run_async
async def test_standard_tls_client_refuses_a_revoked_certificate(operator):
    old_tls = load_tls_contexts(get_host_directory(operator, "a"), "node-3").api
    run_rekey(operator, "--revoke-node", 3)
    client_tls = ssl.create_default_context(cafile=operator.ca_file)
    server = await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=old_tls
    )
    async with server:
        with pytest.raises(ssl.SSLCertVerificationError):
            _, writer = await asyncio.open_connection(
                *server.sockets[0].getsockname(), ssl=client_tls
            )
            writer.close()


def test_personal_token_names_its_owner_until_it_is_revoked(operator, capsys):
    def run_token(*arguments):
        capsys.readouterr()
        return run_cli("token", *arguments, "--data-dir", operator.path)

    host = get_host_directory(operator, "a")
    assert run_token("issue", "Operator 1", "--permission", "dispatch") == 0
    token, expected = capsys.readouterr().out.strip(), (["read", "dispatch"], "Operator 1", None)
    assert host.load_tokens().identify_caller(token) == expected
    assert token not in host.tokens_file.read_text()
    for name in ("operator 1", "", "line\nbreak"):
        assert run_token("issue", name, "--permission", "read") == 2
    assert run_rekey(operator, "--tokens").identify_caller(token) == expected
    assert run_token("revoke", "operator 1") == 0
    assert host.load_tokens().identify_caller(token) == ([], None, None)
    assert run_token("revoke", "operator 1") == 2


def test_no_number_of_rotations_ends_an_overlap_early(operator):
    first_token = operator.load_tokens().operate
    for _ in range(MAX_PREVIOUS_COUNT + 2):
        tokens = run_rekey(operator, "--tokens")

    assert tokens.identify_caller(first_token).permissions
    run_rekey(operator, "--tokens", "--overlap-s", 0)
    assert len(operator.load_tokens().previous) == MAX_PREVIOUS_COUNT


def test_list_has_each_personal_token_until_it_expires(operator, capsys):
    def list_tokens():
        capsys.readouterr()
        assert run_cli("token", "list", *options) == 0
        return capsys.readouterr().out

    options = ["--data-dir", operator.path]
    assert run_cli("token", "issue", "ann", "--permission", "operate", *options) == 0
    expires_at = run_rekey(operator, "--tokens").previous[0].expires_at
    assert list_tokens() == f"operate  ann (until {expires_at:%Y-%m-%dT%H:%M:%SZ})\n"
    run_rekey(operator, "--tokens", "--overlap-s", 0)
    assert list_tokens() == ""
