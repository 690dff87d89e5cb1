"""One node's disk or stall does not keep a command from the others."""

import asyncio
import errno
import socket
import threading
from pathlib import Path

import pytest

from cellvpp.api import operation_recorder
from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.protocol.requests import Refusal
from cellvpp.runtime.credentials import ClientConfig
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async


@pytest.mark.parametrize("fault", ["full disk", "no quorum"])
@run_async
async def test_command_that_a_node_refuses_without_effect_goes_to_another(fault, monkeypatch):
    write_file = operation_recorder.write_file_atomically

    def write_unless_full(path, content):
        if fault == "full disk" and path.is_relative_to(cluster.nodes[0].node_directory):
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(path, content)

    monkeypatch.setattr(operation_recorder, "write_file_atomically", write_unless_full)
    async with (
        start_fake_cluster(3) as cluster,
        Client(cluster.config, timeout_s=30, hedge_delay_s=30) as client,
    ):
        cluster.nodes[0].refusal = Refusal("unavailable", "no quorum")

        await client._session.send_once(
            "POST", "/v1/feeders/0/derate", b'{"factor": 0.5, "rating_version": 0}'
        )

    assert sum(len(node.requests) for node in cluster.nodes[1:]) == 1


@run_async
async def test_command_runs_on_full_disks_once_the_log_has_its_record(monkeypatch):
    def raise_full_disk(path, content):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(operation_recorder, "write_file_atomically", raise_full_disk)
    async with start_fake_cluster() as cluster, Client(cluster.config, timeout_s=30) as client:
        await client._session.send_once(
            "POST", "/v1/feeders/0/derate", b'{"factor": 0.5, "rating_version": 0}'
        )

    assert len(cluster.nodes[0].requests) == 1


@run_async
async def test_command_leaves_a_node_whose_disk_hangs_and_is_logged_as_refused(monkeypatch):
    write_file, is_disk_responsive = operation_recorder.write_file_atomically, threading.Event()

    def write_after_hang(path, content):
        if path.is_relative_to(cluster.nodes[0].node_directory):
            is_disk_responsive.wait(30)
        else:
            write_file(path, content)

    monkeypatch.setattr(operation_recorder, "write_file_atomically", write_after_hang)
    async with (
        start_fake_cluster(3) as cluster,
        Client(cluster.config, timeout_s=20, hedge_delay_s=20) as client,
    ):
        try:
            await client._session.send_once("POST", "/v1/nodes/2/drain", b'{"is_drained": true}')
        finally:
            is_disk_responsive.set()
        outcomes = [operation.outcome async for operation in client.iterate_operations()]

    assert (outcomes.count("done"), set(outcomes)) == (1, {"done", "refused"})
    assert not cluster.nodes[0].requests


@run_async
async def test_record_that_cannot_be_deleted_fails_neither_command_nor_node(monkeypatch):
    def fail_to_delete(path, missing_ok=False):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(Path, "unlink", fail_to_delete)
    async with start_fake_cluster() as cluster:
        for has_log_quorum in (True, False):
            cluster.has_log_quorum = has_log_quorum
            path, body = "/v1/feeders/0/derate", {"factor": 0.5, "rating_version": 0}
            assert (await cluster.send_request("POST", path, json=body))[0] == 200
        cluster.has_log_quorum = True

        _, page = await cluster.send_request("GET", "/v1/operations")

        assert [operation["outcome"] for operation in page["operations"]] == ["done", "done"]
        assert not cluster.nodes[0].server_task.done()


@run_async
async def test_damaged_record_is_kept_and_does_not_stop_the_node(tmp_path, caplog):
    (path := tmp_path / "record.json").write_bytes(b'{"id": "\xff')

    operation_recorder.OperationRecorder(backend=None, directory=tmp_path)

    assert path.exists() and str(path) in caplog.records[0].reason


@run_async
async def test_upload_to_a_node_that_stops_reading_times_out():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = ClientConfig([f"http://127.0.0.1:{listener.getsockname()[1]}"], "token")
        async with Client(config) as client, asyncio.timeout(20):
            with pytest.raises(ApiError, match="stalled"):
                await client._session.send_in_turn(
                    "/v1/model/files", memoryview(bytes(64 << 20)), 1, timeout_s=0.2
                )


@run_async
async def test_target_from_a_client_that_offers_http2_is_dispatched():
    body = b'{"request_id": "a", "export_change_mw": -1}'
    async with start_fake_cluster() as cluster:
        reader, writer = await asyncio.open_connection(*cluster.nodes[0].address)
        headers = (
            f"Host: node\r\nAuthorization: Bearer {cluster.config.token}\r\nUpgrade: h2c\r\n"
            f"Connection: Upgrade, close\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        writer.write(b"POST /v1/dispatches HTTP/1.1\r\n" + headers.encode() + body)
        status_line = await reader.readline()
        writer.close()
    assert status_line.split()[1] == b"200"
