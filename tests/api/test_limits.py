import asyncio
from unittest import mock

import pytest

from cellvpp.api.admission import AdmissionControl, ApiLimits
from cellvpp.api.errors import ApiError
from cellvpp.api.read_cache import ReadCache
from cellvpp.api.read_throttle import ReadThrottle
from cellvpp.protocol.requests import GetCapacity, GetHome, GetModel, ListAnomalies, ListLimits
from checks.harness.api import TOKENS, start_fake_cluster
from checks.harness.processes import run_async

HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nhost: a\r\n\r\n"
DRAIN_REQUEST = (
    b"POST /v1/nodes/0/drain HTTP/1.1\r\nhost: a\r\nauthorization: Bearer operate-token\r\n"
    b'content-length: 19\r\n\r\n{"is_drained":true}'
)


async def exchange_bytes(connection, request, terminator):
    reader, writer = connection
    writer.write(request)
    return await reader.readuntil(terminator)


@run_async
async def test_exhausted_read_budget_leaves_the_other_budgets_intact():
    now_s = 0.0
    admission = AdmissionControl(TOKENS, ApiLimits(reads_per_s=2), lambda: now_s)
    header = f"Bearer {TOKENS.operate}"
    for _ in range(2):
        await admission.admit_request(header, "read")
    with pytest.raises(ApiError, match="more than 2 read requests per second"):
        await admission.admit_request(header, "read")
    assert await admission.admit_request(header, "dispatch")
    assert await admission.admit_request(f"Bearer {TOKENS.dispatch}", "read")
    now_s = 0.5
    assert await admission.admit_request(header, "read")


@run_async
async def test_oversized_body_is_refused_with_or_without_a_content_length():
    async def generate_chunks():
        for _ in range(5):
            yield b" " * 1000

    async with start_fake_cluster() as cluster:
        for body in (b" " * 5000, generate_chunks()):
            status, error = await cluster.send_request("POST", "/v1/dispatches", data=body)
            assert (status, error["message"]) == (413, "the request body exceeds 4096 bytes")


@run_async
async def test_oversized_header_is_refused_before_it_ends():
    async with start_fake_cluster() as cluster:
        connection = await asyncio.open_connection(*cluster.nodes[0].address)
        request = b"GET / HTTP/1.1\r\nname: " + b"v" * 20_000
        response = await exchange_bytes(connection, request, b"exceed 16384 bytes")
        assert response.startswith(b"HTTP/1.1 400")


@run_async
async def test_connection_limit_evicts_the_oldest_reader_and_keeps_writers():
    async with start_fake_cluster(limits=ApiLimits(max_connection_count=3)) as cluster:
        operator = await asyncio.open_connection(*cluster.nodes[0].address)
        await exchange_bytes(operator, DRAIN_REQUEST, b"{}}")
        readers = []
        for _ in range(3):
            readers.append(await asyncio.open_connection(*cluster.nodes[0].address))
            await exchange_bytes(readers[-1], HEALTH_REQUEST, b"}")
        assert await readers[0][0].read() == b""
        assert (await exchange_bytes(operator, DRAIN_REQUEST, b"{}}")).startswith(b"HTTP/1.1 200")
        target = {"request_id": "a", "export_change_mw": 1}
        assert (await cluster.send_request("POST", "/v1/dispatches", json=target))[0] == 200


@pytest.mark.parametrize(("max_age_s", "expected_count"), [(3600, 1), (0, 2)])
@run_async
async def test_read_cache_shares_equal_requests_until_they_expire(max_age_s, expected_count):
    async with start_fake_cluster() as cluster:
        (node,) = cluster.nodes
        cache = ReadCache(node, max_age_s)
        await asyncio.gather(*(cache.submit(GetCapacity()) for _ in range(50)))
        await cache.submit(GetHome(1))
        await cache.submit(GetCapacity())
    assert node.requests.count(GetCapacity()) == expected_count
    assert GetHome(1) in node.requests


@run_async
async def test_large_reads_queue_up_to_a_limit_and_small_ones_pass_them(monkeypatch):
    monkeypatch.setattr("cellvpp.api.read_throttle.MAX_QUEUED_READ_COUNT", 2)
    async with start_fake_cluster() as cluster:
        throttle = ReadThrottle(cluster.nodes[0])
        reads = [*map(GetHome, range(4)), GetCapacity()]
        responses = await asyncio.gather(*map(throttle.submit, reads))
    assert responses[3].reason == "overloaded"
    assert cluster.nodes[0].requests == [GetCapacity(), GetHome(0), GetHome(1), GetHome(2)]


@run_async
async def test_model_and_limits_are_read_while_the_queue_of_views_is_full(monkeypatch):
    monkeypatch.setattr("cellvpp.api.read_throttle.MAX_QUEUED_READ_COUNT", 2)
    backend = mock.Mock(submit=mock.AsyncMock(return_value=b"{}"))
    reads = [*map(GetHome, range(4)), GetModel(), ListLimits()]
    responses = await asyncio.gather(*map(ReadThrottle(backend).submit, reads))
    assert responses[3].reason == "overloaded"
    assert responses[4:] == [b"{}", b"{}"]


@run_async
async def test_views_of_shards_queue_by_the_node_of_their_head(monkeypatch):
    monkeypatch.setattr("cellvpp.api.read_throttle.MAX_QUEUED_READ_COUNT", 1)
    heads = enumerate([0, 0, 0, 1])
    groups = [mock.Mock(id=2 + 2 * shard, role="cell", head=head) for shard, head in heads]
    backend = mock.Mock(submit=mock.AsyncMock(return_value=b"{}"))
    backend.get_status.return_value.groups = groups
    reads = [ListAnomalies(1, shard) for shard in range(4)]
    responses = await asyncio.gather(*map(ReadThrottle(backend).submit, reads))
    assert [response == b"{}" for response in responses] == [True, True, False, True]


@run_async
async def test_overview_does_not_queue_behind_large_reads(monkeypatch):
    monkeypatch.setattr("cellvpp.api.read_throttle.MAX_QUEUED_READ_COUNT", 0)
    async with start_fake_cluster() as cluster:
        status, _ = await cluster.send_request("GET", "/v1/cells/0")
        _, overview = await cluster.send_request("GET", "/v1/overview")
    assert status == 429
    assert None not in overview.values()
