import asyncio
import csv
import io
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.operation_recorder import OperationRecorder
from cellvpp.control.dispatcher import operator_log
from cellvpp.protocol.operator_log import Operation
from cellvpp.protocol.requests import ConfirmDisconnection, ListOperations, Refusal
from cellvpp.runtime.tokens import add_personal_token
from checks.harness.api import START_TIME, TOKENS, list_operations, start_fake_cluster
from checks.harness.processes import run_async

NAMED_TOKENS, PERSONAL_TOKEN = add_personal_token(TOKENS, "=operator-1", "operate", ())


def send_drain(cluster, **options):
    return cluster.send_request("POST", "/v1/nodes/2/drain", json={"is_drained": True}, **options)


def send_disconnection(cluster):
    return cluster.send_request("POST", "/v1/homes/2/disconnection", json={})


def create_operation(index):
    return Operation(
        id=str(index), requested_at=START_TIME, operator=None, kind="drain", arguments={}
    )


@run_async
async def test_requests_are_listed_with_their_operator_time_and_outcome():
    async with start_fake_cluster(tokens_by_node={0: NAMED_TOKENS}) as cluster:
        started_at = datetime.now(UTC)
        await send_drain(cluster, token=PERSONAL_TOKEN)
        for reason in ("conflict", "outcome_unknown"):
            cluster.nodes[0].refusal = Refusal(reason, "message")
            await send_drain(cluster)
        async with Client(cluster.config) as client:
            operations = [operation async for operation in client.iterate_operations()]
        _, text = await cluster.send_request("GET", "/v1/operations.csv", token=TOKENS.read)
        assert not list(cluster.nodes[0].node_directory.rglob("*.json"))
    assert [(each.number, each.operator, each.outcome, each.error) for each in operations] == [
        (1, "=operator-1", "done", None),
        (2, None, "refused", "message"),
        (3, None, "unknown", "message"),
    ]
    assert operations[0].arguments == {"id": 2, "is_drained": True}
    assert started_at <= operations[0].requested_at <= datetime.now(UTC)
    assert [row["operator"] for row in csv.DictReader(io.StringIO(text))] == [
        "'=operator-1",
        "",
        "",
    ]


@run_async
async def test_without_a_quorum_only_urgent_requests_run_and_a_restarted_node_logs_them():
    async with start_fake_cluster() as cluster:
        node, cluster.has_log_quorum = cluster.nodes[0], False
        assert (await send_disconnection(cluster))[0] == 200
        assert (await cluster.send_request("DELETE", "/v1/limits/north"))[0] == 503
        assert node.requests == [ConfirmDisconnection(2)]
        await node.stop_server()
        cluster.has_log_quorum = True
        recorder = OperationRecorder(node, node.node_directory / "operations")
        task = asyncio.create_task(recorder.commit_stored_operations())
        await asyncio.sleep(0)
        task.cancel()
    assert {(each.kind, each.outcome) for each in list_operations(cluster.operator_log)} == {
        ("confirm_disconnection", "done"),
        ("lift_limit", "refused"),
    }


@run_async
async def test_record_of_an_urgent_request_survives_the_loss_of_its_node():
    async with start_fake_cluster(3) as cluster:
        log, cluster.has_log_quorum = cluster.operator_log, False
        await cluster.nodes[2].stop_server()
        assert (await send_disconnection(cluster))[0] == 200
        await cluster.nodes[0].stop_server()
        cluster.has_log_quorum = True
        async with asyncio.timeout(30):
            while list(cluster.nodes[1].node_directory.rglob("*.json")):
                await asyncio.sleep(0.05)
    assert [(each.kind, each.outcome) for each in list_operations(log)] == [
        ("confirm_disconnection", "done")
    ]


@run_async
async def test_only_a_recovery_runs_with_its_record_on_one_disk():
    async with start_fake_cluster(3) as cluster:
        cluster.has_log_quorum = False
        for node in cluster.nodes[1:]:
            await node.stop_server()
        status, error = await send_disconnection(cluster)
        assert (status, error["outcome_unknown"], cluster.nodes[0].requests) == (503, False, [])
        status, _ = await cluster.send_request("POST", "/v1/recovery", json={"lost_nodes": [1, 2]})
        assert status == 200


def test_late_copy_of_a_request_does_not_replace_its_outcome():
    log, request = operator_log.OperatorLog([]), create_operation(0)
    for operation in (request, replace(request, outcome="done"), request):
        log.store_operation(operation)
    assert list_operations(log) == [replace(request, number=1, outcome="done")]


@pytest.mark.parametrize(
    ("query", "expected_numbers", "expected_cursor"),
    [
        (ListOperations(2), [3, 4], 4),
        (ListOperations(2, cursor=1), [3, 4], 4),
        (ListOperations(3, cursor=4), [5, 6, 7], None),
        (ListOperations(2, descending=True), [7, 6], 6),
        (ListOperations(2, cursor=4, descending=True), [3], None),
        (ListOperations(2, cursor=1, descending=True), [], None),
    ],
)
def test_pages_cover_the_retained_operations(monkeypatch, query, expected_numbers, expected_cursor):
    monkeypatch.setattr(operator_log, "RETAINED_OPERATION_COUNT", 5)
    log = operator_log.OperatorLog([])
    for index in range(7):
        log.store_operation(create_operation(index))
    page = log.list_page(query)
    assert [operation.number for operation in page.operations] == expected_numbers
    assert page.next_cursor == expected_cursor
