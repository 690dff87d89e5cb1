"""A stream ends with its token and with its connection."""

import asyncio
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest

from cellvpp.api.routes import dispatches
from cellvpp.runtime.tokens import rotate_tokens
from checks.harness.api import TOKENS, start_fake_cluster
from checks.harness.processes import run_async
from tests.api.test_limits import HEALTH_REQUEST

STREAM_REQUEST = (
    b"%b /v1/dispatches/stream HTTP/1.1\r\nhost: a\r\nauthorization: Bearer read-token\r\n\r\n"
)


@run_async
async def test_stream_is_aborted_when_its_token_expires():
    tokens = rotate_tokens(TOKENS, timedelta(hours=1), ())
    async with start_fake_cluster(tokens_by_node={0: tokens}) as cluster, asyncio.timeout(20):
        reader, writer = await asyncio.open_connection(*cluster.nodes[0].address)
        writer.write(STREAM_REQUEST % b"GET")
        await reader.readuntil(b"id: 0")
        with mock.patch("cellvpp.runtime.tokens.datetime") as clock:
            clock.now.return_value = datetime.now(UTC) + timedelta(hours=2)
            cluster.add_report()
            remainder = await reader.read()
        writer.close()
    assert b"data:" not in remainder
    assert not remainder.endswith(b"0\r\n\r\n")


@pytest.mark.parametrize("next_request", [b"", HEALTH_REQUEST])
@run_async
async def test_stream_ends_when_its_connection_closes(next_request, monkeypatch):
    is_ended = asyncio.Event()

    async def follow_reports(backend, cursor, resource):
        try:
            yield []
            await asyncio.Event().wait()
        finally:
            is_ended.set()

    monkeypatch.setattr(dispatches, "follow_reports", follow_reports)
    async with start_fake_cluster() as cluster, asyncio.timeout(20):
        reader, writer = await asyncio.open_connection(*cluster.nodes[0].address)
        writer.write(STREAM_REQUEST % b"GET" + next_request)
        await reader.readuntil(b":\n")
        writer.close()
        await is_ended.wait()


@run_async
async def test_head_of_a_stream_completes():
    async with start_fake_cluster() as cluster, asyncio.timeout(20):
        reader, writer = await asyncio.open_connection(*cluster.nodes[0].address)
        writer.write(STREAM_REQUEST % b"HEAD" + HEALTH_REQUEST)
        assert b"text/event-stream" in await reader.readuntil(b"alive")
        writer.close()
