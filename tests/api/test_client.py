import asyncio
import contextlib
import math
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.deployment.certificates import create_authority, extract_certificate, issue_certificate
from cellvpp.errors import InputError
from cellvpp.protocol.requests import Refusal
from checks.harness.api import create_report, start_fake_cluster
from checks.harness.processes import run_async


@run_async
async def test_post_is_hedged_past_a_frozen_node_with_the_same_identity():
    async with start_fake_cluster(2) as cluster, Client(cluster.config) as client:
        frozen, healthy = cluster.nodes
        frozen.is_frozen = True
        assert (await client.post_target(-800)).target_mw == -800
        (first,), (second,) = frozen.requests, healthy.requests
        assert replace(first, issued_at=second.issued_at) == second
        assert second.client_sequence == 1


@run_async
async def test_hedge_delay_grows_with_the_open_writes(monkeypatch):
    monkeypatch.setattr("cellvpp.api.session.WRITE_SERVICE_S", 600)
    async with (
        start_fake_cluster(2) as cluster,
        Client(cluster.config, hedge_delay_s=0.01, timeout_s=60) as client,
    ):
        frozen, healthy = cluster.nodes
        frozen.is_frozen = True
        posts = [asyncio.create_task(client.post_target(-800)) for _ in range(2)]
        while len(frozen.requests) < len(posts):
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.2)
        assert not healthy.requests
        for post in posts:
            post.cancel()
        await asyncio.wait(posts)
        assert (await client.post_target(-700)).target_mw == -700


@run_async
async def test_dead_or_refusing_node_fails_over_without_the_hedge_delay():
    async with start_fake_cluster(3) as cluster, Client(cluster.config, hedge_delay_s=60) as client:
        await client.get_status()
        await cluster.nodes[0].stop_server()
        cluster.nodes[1].refusal = Refusal("unavailable", "no quorum")
        assert (await client.post_target(1)).sequence == 1
        assert (await client.get_status()).node == 2


@run_async
async def test_client_prefers_the_dispatcher_head():
    async with start_fake_cluster(3) as cluster, Client(cluster.config, hedge_delay_s=60) as client:
        cluster.head = 2
        await client.connect_to_head()
        await client.post_target(net_export_mw=1)
        assert [len(node.requests) for node in cluster.nodes] == [0, 0, 1]


@run_async
async def test_conflict_is_not_retried():
    async with start_fake_cluster(2) as cluster, Client(cluster.config, hedge_delay_s=60) as client:
        cluster.nodes[0].refusal = Refusal("conflict", "another target")
        with pytest.raises(ApiError, match="another target"):
            await client.post_target(1)
        assert [len(node.requests) for node in cluster.nodes] == [1, 0]


@pytest.mark.parametrize(
    ("reason", "is_frozen", "is_unknown"),
    [("unavailable", False, False), ("outcome_unknown", False, True), ("unavailable", True, True)],
)
@run_async
async def test_timeout_states_whether_the_outcome_is_unknown(
    reason, is_frozen, is_unknown, monkeypatch
):
    monkeypatch.setattr("cellvpp.api.failover.RETRY_DELAY_S", 60)
    async with start_fake_cluster() as cluster, Client(cluster.config, timeout_s=1) as client:
        await cluster.send_request("GET", "/healthz")
        cluster.nodes[0].refusal = Refusal(reason, "cause")
        cluster.nodes[0].is_frozen = is_frozen
        with pytest.raises(ApiError) as raised:
            await client.post_target(1)
    assert raised.value.is_outcome_unknown == is_unknown


@run_async
async def test_repeated_call_keeps_its_client_sequence():
    async with start_fake_cluster() as cluster, Client(cluster.config, timeout_s=1) as client:
        (node,) = cluster.nodes
        node.refusal = Refusal("outcome_unknown", "cause")
        with pytest.raises(ApiError):
            await client.post_target(1, request_id="old")
        node.refusal = None
        await client.post_target(2, request_id="new")
        await client.post_target(1, request_id="old")
    assert [request.client_sequence for request in node.requests[-2:]] == [2, 1]


@run_async
async def test_operator_command_is_sent_only_once():
    async with start_fake_cluster(2) as cluster, Client(cluster.config, timeout_s=1) as client:
        await cluster.send_request("GET", "/healthz")
        for node in cluster.nodes:
            node.is_frozen = True
        with pytest.raises(ApiError) as raised:
            await client.drain_node(0)
    assert raised.value.is_outcome_unknown
    assert sum(len(node.requests) for node in cluster.nodes) == 1


@pytest.mark.parametrize("target_mw", [math.nan, -math.inf])
@run_async
async def test_non_finite_target_is_refused_before_sending(target_mw):
    async with start_fake_cluster() as cluster, Client(cluster.config) as client:
        with pytest.raises(InputError, match=f"export_change_mw={target_mw}"):
            await client.post_target(target_mw)
        assert not cluster.nodes[0].requests


@run_async
async def test_reports_are_read_by_period_sequence_and_request_id():
    async with start_fake_cluster() as cluster, Client(cluster.config) as client:
        reports = [cluster.add_report(request_id=f"a&b +%41/{index}") for index in range(600)]
        period = (reports[10].issued_at, reports[590].issued_at)
        assert [report async for report in client.iterate_reports(*period)] == reports[10:590]
        assert await client.get_report(3) == await client.find_report("a&b +%41/2") == reports[2]
        assert await client.find_report("absent") is None


@pytest.mark.parametrize("fault", ["stopped", "frozen", "partitioned"])
@run_async
async def test_stream_resumes_at_another_node_without_gap_or_duplicate(fault):
    async with (
        start_fake_cluster(2) as cluster,
        Client(cluster.config) as client,
        contextlib.aclosing(client.stream_reports()) as stream,
    ):
        node = cluster.nodes[0]
        cluster.add_report()
        first_report = asyncio.ensure_future(anext(stream))
        while not node.requests:
            await asyncio.sleep(0.01)
        assert cluster.add_report() == await first_report
        if fault == "stopped":
            await node.stop_server()
        node.is_frozen = fault == "frozen"
        node.refusal = Refusal("unavailable", "no quorum")
        for _ in range(3):
            cluster.add_report()
        assert [await anext(stream) for _ in range(3)] == list(map(create_report, (3, 4, 5)))


@pytest.mark.parametrize("stalled_count", [1, 2])
@run_async
async def test_stream_includes_reports_that_are_made_while_it_seeks_a_node(stalled_count):
    async with (
        start_fake_cluster(2) as cluster,
        Client(cluster.config) as client,
        contextlib.aclosing(client.stream_reports()) as stream,
        asyncio.timeout(20),
    ):
        first, second = cluster.nodes
        cluster.add_report(issued_at=datetime.now(UTC) - timedelta(seconds=1))
        first.is_frozen = True
        second.refusal = Refusal("unavailable", "no head") if stalled_count == 2 else None
        streamed = asyncio.ensure_future(anext(stream))
        await asyncio.sleep(0)  # starts the stream, so its timeout precedes the next sleep's end
        await asyncio.sleep(1)  # longer than the start's timeout, and shorter than a stream's
        reports = [cluster.add_report(issued_at=datetime.now(UTC)) for _ in range(2)]
        second.refusal = None
        assert [await streamed, await anext(stream)] == reports


@run_async
async def test_https_needs_the_cluster_authority(tmp_path):
    authority = create_authority("cluster")
    (tmp_path / "ca.pem").write_bytes(extract_certificate(authority))
    (tmp_path / "node.pem").write_bytes(issue_certificate(authority, "node-0", "127.0.0.1"))
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(tmp_path / "node.pem")
    async with start_fake_cluster(tls=tls) as cluster:
        config = replace(cluster.config, urls=[cluster.nodes[0].url.replace("http", "https")])
        async with Client(replace(config, ca_file=str(tmp_path / "ca.pem"))) as client:
            assert (await client.post_target(1)).sequence == 1
        async with Client(config, timeout_s=1) as client:
            with pytest.raises(ApiError, match="certificate verify failed"):
                await client.get_status()


@run_async
async def test_timeout_names_a_refusal_in_preference_to_a_connection_failure():
    async with start_fake_cluster(2) as cluster, Client(cluster.config, timeout_s=4) as client:
        await client.get_status()
        cluster.nodes[0].refusal = Refusal("unavailable", "no quorum")
        await cluster.nodes[1].stop_server()
        with pytest.raises(ApiError, match="no quorum"):
            await client.post_target(1)
