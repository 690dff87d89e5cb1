"""HTTP features that the API does not use get an ordinary answer."""

import asyncio
import re

import pytest

from cellvpp.protocol.requests import PostTarget
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async


def encode_upgrade_request(token, request_id, is_chunked, connection="Upgrade"):
    body = f'{{"request_id": "{request_id}", "export_change_mw": -1}}'
    framing = f"Content-Length: {len(body)}\r\n\r\n{body}"
    if is_chunked:
        framing = f"Transfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n{body}\r\n0\r\n\r\n"
    return (
        f"POST /v1/dispatches HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"Connection: {connection}\r\nUpgrade: h2c\r\n{framing}"
    ).encode()


async def exchange_bytes(cluster, content, segment_bytes):
    """Return the status codes that arrive before the server closes the connection."""
    reader, writer = await asyncio.open_connection(*cluster.nodes[0].address)
    for start in range(0, len(content), segment_bytes):
        writer.write(content[start : start + segment_bytes])
        await asyncio.sleep(0)
    responses = await asyncio.wait_for(reader.read(), 20)
    writer.close()
    return list(map(int, re.findall(rb"HTTP/1.1 (\d{3})", responses)))


@pytest.mark.parametrize("segment_bytes", [1, 4096])
@pytest.mark.parametrize("is_chunked", [False, True])
@run_async
async def test_each_upgrade_request_of_a_connection_keeps_its_body(is_chunked, segment_bytes):
    async with start_fake_cluster() as cluster:
        token = cluster.config.token
        content = encode_upgrade_request(token, "a", is_chunked)
        content += encode_upgrade_request(token, "b", is_chunked, "Upgrade, close")

        assert await exchange_bytes(cluster, content, segment_bytes) == [200, 200]

    requests = cluster.nodes[0].requests
    assert [(type(each), each.request_id) for each in requests] == [
        (PostTarget, "a"),
        (PostTarget, "b"),
    ]


@pytest.mark.parametrize("headers", [b"", b"Connection: Upgrade\r\nUpgrade: websocket\r\n"])
@run_async
async def test_bytes_after_a_connect_request_are_not_read_as_a_request(headers):
    async with start_fake_cluster() as cluster:
        content = b"CONNECT /healthz HTTP/1.1\r\nHost: node\r\n%b\r\n" % headers
        content += encode_upgrade_request(cluster.config.token, "a", is_chunked=False)

        assert await exchange_bytes(cluster, content, 4096) == [405]

    assert not cluster.nodes[0].requests


@pytest.mark.parametrize("path", ["/v1/status/", "/v1/groups/9/checkpoint"])
@run_async
async def test_path_that_names_nothing_gets_a_json_404(path):
    async with start_fake_cluster() as cluster:
        status, body = await cluster.send_request("GET", path, allow_redirects=False)

    assert (status, body["error"]) == (404, "not_found")
