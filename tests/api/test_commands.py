"""Operator commands over HTTP apply at most once, and their errors state the true outcome."""

import asyncio
from unittest import mock

import msgspec
import pytest

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.protocol.limits import LimitList
from cellvpp.protocol.model_change import ChangeOptions
from cellvpp.protocol.requests import ListLimits, Refusal, SetLimit
from cellvpp.runtime.credentials import ClientConfig
from checks.harness.api import list_operations, start_fake_cluster
from checks.harness.processes import run_async
from tests.api.test_limits import DRAIN_REQUEST


async def wait_until(is_done):
    async with asyncio.timeout(30):
        while not is_done():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
@run_async
async def test_command_whose_connection_breaks_is_not_repeated(method):
    methods = []

    async def close_after_request(reader, writer):
        methods.append((await reader.readuntil(b"\r\n\r\n")).split()[0].decode())
        writer.close()

    async with await asyncio.start_server(close_after_request, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with Client(ClientConfig([url], "token"), timeout_s=30) as client:
            client._session.send_request = mock.AsyncMock()
            with pytest.raises(ApiError) as raised:
                await client._session.send_once(method, "/v1/limits/storm", None)
    assert (methods, raised.value.is_outcome_unknown) == ([method], True)


@pytest.mark.parametrize(
    ("reason", "versions", "expected_versions"),
    [
        ("outcome_unknown", [1, 2], [1]),
        ("conflict", [1, 1, 1], [1]),
        ("conflict", [1, 2, 3, 3, 3], [1, 3]),
    ],
)
@run_async
async def test_limit_names_the_version_that_its_client_read(reason, versions, expected_versions):
    remaining_versions, sent_versions = iter(versions), []

    async def answer_request(request):
        if isinstance(request, ListLimits):
            return msgspec.json.encode(LimitList(version=next(remaining_versions), limits=[]))
        if isinstance(request, SetLimit):
            sent_versions.append(request.read_version)
            return Refusal(reason, "message")
        return b"{}"

    async with start_fake_cluster() as cluster, Client(cluster.config, timeout_s=30) as client:
        cluster.nodes[0].submit = answer_request
        with pytest.raises(ApiError) as raised:
            await client.set_limit("storm", cells=[0], export_limit_mw=1)
    assert (raised.value.reason, sent_versions) == (reason, expected_versions)


@run_async
async def test_command_does_not_run_after_its_client_has_disconnected():
    async with start_fake_cluster() as cluster:
        node, log = cluster.nodes[0], cluster.operator_log
        reader, writer = await asyncio.open_connection(*node.address)
        submit = node.submit

        async def submit_after_close(request):
            await reader.read()  # until the server has seen the end of the connection
            await asyncio.sleep(0)
            return await submit(request)

        node.submit = submit_after_close
        writer.write(DRAIN_REQUEST)
        writer.write_eof()
        await wait_until(lambda: any(each.outcome != "unknown" for each in list_operations(log)))
        writer.close()
    assert (node.requests, list_operations(log)[0].outcome) == ([], "refused")


@run_async
async def test_conflict_of_a_model_change_is_not_final_while_another_attempt_can_apply():
    async with start_fake_cluster(2) as cluster, Client(cluster.config, timeout_s=1) as client:
        cluster.nodes[0].is_frozen = True
        cluster.nodes[1].refusal = Refusal("conflict", "another change is open")
        with pytest.raises(ApiError) as raised:
            await client.start_model_change("0" * 64, "a", ChangeOptions())
    assert raised.value.is_outcome_unknown


@pytest.mark.parametrize(("method", "path"), [("GET", ""), ("POST", "/disconnection")])
@run_async
async def test_failed_handler_answers_with_json_and_the_true_outcome(method, path):
    async with start_fake_cluster() as cluster:
        cluster.nodes[0]._create_view = mock.Mock(side_effect=OSError)
        status, error = await cluster.send_request(method, f"/v1/homes/1{path}")
    assert (status, error["outcome_unknown"]) == (503, method == "POST")
