import asyncio
import contextlib
import gc
import math
import weakref
from datetime import UTC, datetime
from unittest.mock import MagicMock

import numpy as np
import pytest

from cellvpp.codec import ENCODER
from cellvpp.control.cell.head import CellHead
from cellvpp.control.host.replica import RoleReplica
from cellvpp.control.node import Output
from cellvpp.protocol.gateway_frames import ChangeNotice, RegisterRequest
from cellvpp.protocol.requests import GetCapacity, GetReport, ListReports, PostTarget
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.process.node_runtime import NodeRuntime
from cellvpp.runtime.transport.endpoint import Endpoint
from cellvpp.runtime.transport.framing import HEADER, encode_frames
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS, bind_socket
from checks.harness.processes import run_async, wait_until
from tests.runtime.support import GATEWAY, SERVER, create_hello


def test_requests_are_refused_once_the_node_has_stopped(tmp_path):
    async def collect_responses():
        node, endpoint, write_batch, records = (MagicMock() for _ in range(4))
        runtime = NodeRuntime(
            node, endpoint, write_batch, records, tmp_path, tmp_path, read_monotonic_s
        )
        node.advance.side_effect = OSError("the node stops at its first step")
        running = asyncio.create_task(runtime.run_until_stopped([]))
        try:
            pending = await runtime.submit(PostTarget("first", datetime.now(UTC), -1.0))
            with pytest.raises(OSError, match="first step"):
                await running
            return pending, await runtime.submit(GetCapacity())
        finally:
            runtime.close()

    responses = asyncio.run(asyncio.wait_for(collect_responses(), 10))
    assert [response.reason for response in responses] == ["outcome_unknown", "unavailable"]


def test_stopped_head_is_freed_without_an_automatic_collection(tmp_path):
    class CyclicHead:
        def __init__(self, epoch):
            self.context, self.cycle = MagicMock(), self

    async def stop_head():
        node, endpoint, write_batch, records = (MagicMock() for _ in range(4))
        runtime = NodeRuntime(
            node, endpoint, write_batch, records, tmp_path, tmp_path, read_monotonic_s
        )
        replica = RoleReplica(MagicMock(), CyclicHead)
        node.role_replicas = {1: replica}
        replica.start_leading(1)
        get_head = weakref.ref(replica.head)
        service = asyncio.create_task(runtime.free_stopped_heads())
        try:
            await asyncio.sleep(0)
            replica.stop_leading()
            replica.start_leading(2)
            assert get_head()
            while get_head():
                await asyncio.sleep(0.05)
        finally:
            service.cancel()
            runtime.close()

    gc.disable()
    try:
        asyncio.run(asyncio.wait_for(stop_head(), 10))
    finally:
        gc.enable()


@pytest.mark.parametrize(
    "invalid_request",
    [
        ListReports(until=datetime.fromisoformat("9999-12-31T23:59:59-05:00")),
        ListReports(request_id="\udc80"),
        GetReport(2**64),
    ],
)
def test_request_that_cannot_be_encoded_does_not_reach_the_node(tmp_path, invalid_request):
    node, endpoint, write_batch, records = (MagicMock() for _ in range(4))

    async def submit_request():
        runtime = NodeRuntime(
            node, endpoint, write_batch, records, tmp_path, tmp_path, read_monotonic_s
        )
        try:
            return await runtime.submit(invalid_request)
        finally:
            runtime.close()

    assert asyncio.run(asyncio.wait_for(submit_request(), 10)).reason == "invalid_request"
    node.submit.assert_not_called()


@pytest.mark.parametrize(("is_confirmed", "expected"), [(True, "records"), (False, None)])
def test_checkpoint_needs_a_quorum_to_confirm_its_head(tmp_path, is_confirmed, expected):
    node, endpoint, write_batch, records = (MagicMock() for _ in range(4))
    node.replicas.get_leader.return_value = node.settings.node_id
    node.replicas.export_group.return_value = "records"
    node.replicas.confirm_leadership = lambda _, on_confirmed: is_confirmed and on_confirmed()
    node.settings.timing.request_timeout_s = 0.05
    node.advance.return_value = Output({}, [], None, [], [], math.inf, False)

    async def export_group():
        runtime = NodeRuntime(
            node, endpoint, write_batch, records, tmp_path, tmp_path, read_monotonic_s
        )
        try:
            return await runtime.export_group(0)
        finally:
            runtime.close()

    assert asyncio.run(export_group()) == expected


@contextlib.asynccontextmanager
async def connect_gateway(directory, port):
    """Yield a runtime whose node has a cell head, that head, and its gateway's stream writer."""
    node, head, listener = MagicMock(), MagicMock(CellHead), bind_socket(LOOPBACK_ADDRESS, port)
    listener.listen()
    node.role_replicas = {2: MagicMock(head=head)}
    node.settings.topology.gateways = [GATEWAY]
    node.settings.consensus_timing.stall_allowance_s = 0.0
    node.advance.return_value = Output({}, [], None, [], [], math.inf, False)
    endpoint = Endpoint(create_hello(SERVER), [], listener)
    runtime = NodeRuntime(
        node, endpoint, MagicMock(), MagicMock(), directory, directory, read_monotonic_s
    )
    tasks = [asyncio.create_task(runtime.transport.run())]
    _, writer = await asyncio.open_connection(LOOPBACK_ADDRESS, port)
    try:
        writer.write(encode_frames([create_hello(GATEWAY)]))
        await wait_until(runtime.transport.list_peers)
        tasks.append(asyncio.create_task(runtime.monitor_gateways()))
        yield runtime, head, writer
    finally:
        writer.close()
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        listener.close()
        runtime.close()


@run_async
async def test_gateway_frame_with_a_wrong_array_type_is_dropped_with_an_alarm(tmp_path, port):
    valid_frame = RegisterRequest(GATEWAY.id, 0, 1)
    payload = ENCODER.encode(ChangeNotice(GATEWAY.id, 0, 1, np.zeros(1, np.float32)))
    async with connect_gateway(tmp_path, port) as (runtime, head, writer):
        writer.write(HEADER.pack(len(payload)) + payload + encode_frames([valid_frame]))
        await wait_until(lambda: runtime.node.receive_from_gateway.called)
        assert runtime.node.receive_from_gateway.call_args.args[1] == valid_frame
        gateway_id, error = head.handle_protocol_error.call_args.args
        assert gateway_id == GATEWAY.id and "changed_home_count" in str(error)


@run_async
async def test_gateway_has_time_to_redial_after_a_protocol_error(tmp_path, port):
    async with connect_gateway(tmp_path, port) as (runtime, head, writer):
        sent_s, report = read_monotonic_s(), runtime.node.report_gateway_connection
        writer.write(HEADER.pack(1) + b"\xc1")
        await wait_until(lambda: report.called)
        _, is_connected, reported_s = report.call_args.args
        assert not is_connected and reported_s > sent_s + 2
        head.handle_protocol_error.assert_called_once()
