import asyncio
import csv
import io
import re

import msgspec
import pytest
from prometheus_client import Gauge

from cellvpp.api.application import ENDPOINTS
from cellvpp.protocol import requests
from checks.harness.api import TOKENS, start_fake_cluster
from checks.harness.processes import run_async

TARGET = {"request_id": "a", "export_change_mw": -800}


@run_async
async def test_target_reaches_the_dispatcher_with_all_its_fields():
    body = {"request_id": "a", "net_export_mw": 5, "client_id": "desk", "client_sequence": 3}
    async with start_fake_cluster() as cluster:
        status, report = await cluster.send_request("POST", "/v1/dispatches", json=body)
        (request,) = cluster.nodes[0].requests
    assert (status, report["sequence"]) == (200, 1)
    assert request == requests.PostTarget(issued_at=request.issued_at, **body)


@run_async
async def test_routes_forward_their_parameters():
    expected_requests = {
        ("/v1/dispatches/4", None): requests.GetReport(4),
        ("/v1/dispatches?request_id=null", None): requests.ListReports(request_id="null"),
        ("/v1/dispatches?limit=2&cursor=9&descending=true", None): requests.ListReports(2, 9, True),
        ("/v1/capacity", None): requests.GetCapacity(),
        ("/v1/feeders", None): requests.ListFeeders(),
        ("/v1/feeders/1", None): requests.GetFeeder(1),
        ("/v1/cells/2", None): requests.GetCell(2),
        ("/v1/homes/3", None): requests.GetHome(3),
        ("/v1/feeders/1/derate", '{"factor": 0.5, "rating_version": 2}'): (
            requests.DerateFeeder(1, 0.5, 2)
        ),
        ("/v1/homes/3/disconnection", "{}"): requests.ConfirmDisconnection(3),
        ("/v1/homes/4/disconnection", ""): requests.ConfirmDisconnection(4),
        ("/v1/nodes/2/drain", '{"is_drained": false}'): requests.DrainNode(2, False),
        ("/v1/recovery", '{"lost_nodes": [1]}'): requests.RecoverGroups([1]),
    }
    async with start_fake_cluster() as cluster:
        for path, body in expected_requests:
            await cluster.send_request("GET" if body is None else "POST", path, data=body)
        assert cluster.nodes[0].requests == list(expected_requests.values())


@pytest.mark.parametrize(
    ("path", "body", "expected_text"),
    [
        ("/v1/dispatches", b'{"request_id": "a", "export_change_mw": NaN}', "finite"),
        ("/v1/dispatches", b'{"request_id": "a", "export_change_mw": -Infinity}', "finite"),
        ("/v1/dispatches", b'{"request_id": "a", "export_change_mw": 1e999}', "export_change_mw"),
        ("/v1/dispatches", b'{"request_id": "a", "export_change_mw": "1"}', "export_change_mw"),
        ("/v1/dispatches", b'{"request_id": "a", "export_change_kw": 1}', "export_change_kw"),
        ("/v1/dispatches", b'{"request_id": "a"}', "exactly one"),
        ("/v1/dispatches", b'{"request_id":"a","export_change_mw":1,"net_export_mw":1}', "one of"),
        ("/v1/dispatches", b'{"request_id": "\xff", "export_change_mw": 1}', "invalid body"),
        ("/v1/dispatches", b'{"export_change_mw": 1}', "request_id"),
        ("/v1/feeders/0/derate", b'{"factor": 1.5}', "factor"),
        ("/v1/homes/-1", None, "id"),
        ("/v1/homes/99999999999999999999999", None, "id"),
        ("/v1/homes/1?id=2", None, "more than once"),
        ("/v1/dispatches?limit=1001", None, "limit"),
        ("/v1/dispatches?since=2030-01-01T00:00:00", None, "timezone"),
        ("/v1/dispatches?until=2030-01-01", None, "such as 2030-01-31T00:00:00Z"),
        ("/v1/dispatches?until=9999-12-31T23:59:59-05:00", None, "`until` = 9999"),
        ("/v1/dispatches.csv?since=0001-01-01T00:00:00%2B10:00", None, "`since` = 0001"),
        ("/v1/dispatches?after=1", None, "after"),
    ],
)
@run_async
async def test_invalid_input_names_the_cause_and_reaches_no_head(path, body, expected_text):
    async with start_fake_cluster() as cluster:
        status, error = await cluster.send_request("POST" if body else "GET", path, data=body)
        assert (status, cluster.nodes[0].requests) == (422, [])
        assert expected_text in error["message"]


@pytest.mark.parametrize(
    ("reason", "expected_status", "is_unknown"),
    [
        ("conflict", 409, False),
        ("overloaded", 429, False),
        ("unavailable", 503, False),
        ("outcome_unknown", 503, True),
    ],
)
@run_async
async def test_refusal_states_whether_the_outcome_is_unknown(reason, expected_status, is_unknown):
    async with start_fake_cluster() as cluster:
        cluster.nodes[0].refusal = requests.Refusal(reason, "cause")
        status, error = await cluster.send_request("POST", "/v1/dispatches", json=TARGET)
    assert status == expected_status
    assert error == {"error": reason, "message": "cause", "outcome_unknown": is_unknown}


@pytest.mark.parametrize("token", [None, "wrong", "é"])
@run_async
async def test_only_the_probes_answer_without_a_valid_token(token):
    async with start_fake_cluster() as cluster:
        for endpoint in ENDPOINTS:
            status, _ = await cluster.send_request(endpoint.method, endpoint.path, token)
            assert status == (200 if endpoint.path in ("/healthz", "/readyz") else 401)


@pytest.mark.parametrize(
    ("token", "expected_paths"),
    [
        (TOKENS.read, []),
        (TOKENS.dispatch, ["/v1/dispatches", "/v1/resources/{name}/schedule/cancel"]),
    ],
)
@run_async
async def test_token_cannot_post_beyond_its_permission(token, expected_paths):
    paths = [endpoint.path for endpoint in ENDPOINTS if endpoint.method == "POST"]
    async with start_fake_cluster() as cluster:
        statuses = {path: (await cluster.send_request("POST", path, token))[0] for path in paths}
        assert (await cluster.send_request("GET", "/v1/status", token))[0] == 200
    assert [path for path, status in statuses.items() if status != 403] == expected_paths


@run_async
async def test_simulation_events_need_an_injector():
    async def inject_event(kind):
        return f"started {kind}"

    arguments = {"method": "POST", "path": "/v1/simulation/events", "json": {"kind": "kill_head"}}
    async with start_fake_cluster() as cluster:
        assert (await cluster.send_request(**arguments))[0] == 404
    async with start_fake_cluster(inject_event=inject_event) as cluster:
        assert await cluster.send_request(**arguments) == (200, {"message": "started kill_head"})


@run_async
async def test_csv_export_spans_pages_and_escapes_formulas():
    async with start_fake_cluster() as cluster:
        for index in range(250):
            cluster.add_report(request_id=f'=SUM("{index}",\n1)', target_mw=-8.0)
        _, text = await cluster.send_request("GET", "/v1/dispatches.csv")
    rows = list(csv.DictReader(io.StringIO(text)))
    assert [int(row["sequence"]) for row in rows] == list(range(1, 251))
    assert (rows[0]["request_id"], rows[0]["target_mw"]) == ('\'=SUM("0",\n1)', "-8.0")


@run_async
async def test_openapi_document_resolves_all_references():
    async with start_fake_cluster() as cluster:
        _, document = await cluster.send_request("GET", "/openapi.json", token=None)
    schemas = document["components"]["schemas"]
    references = re.findall(r"#/components/schemas/(\w+)", msgspec.json.encode(document).decode())
    assert set(references) == set(schemas)
    assert schemas["Target"]["required"] == ["request_id"]
    assert document["paths"]["/v1/homes/{id}"]["get"]["parameters"][0]["in"] == "path"


@run_async
async def test_metrics_cover_the_node_the_api_and_the_newest_report():
    async with start_fake_cluster() as cluster:
        Gauge("node_metric", "", registry=cluster.nodes[0].registry).set(3)
        await cluster.send_request("POST", "/v1/dispatches", json=TARGET)
        _, text = await cluster.send_request("GET", "/metrics")
    assert "node_metric 3.0" in text
    assert 'cellvpp_http_responses_total{operation="post_dispatch",status="200"} 1.0' in text
    assert 'cellvpp_dispatch_mw{quantity="target"} -800.0' in text


@run_async
async def test_monitoring_answers_while_the_dispatcher_does_not():
    async with start_fake_cluster() as cluster:
        cluster.nodes[0].is_frozen = True
        cluster.nodes[0].refusal = requests.Refusal("unavailable", "no quorum")
        paths = ("/v1/overview", "/metrics", "/healthz", "/readyz")
        responses = await asyncio.gather(*(cluster.send_request("GET", path) for path in paths))
    assert [status for status, _ in responses] == [200, 200, 200, 503]
    assert responses[0][1]["capacity"] is None
    assert "cellvpp_capacity_mw" not in responses[1][1]


@pytest.mark.parametrize("query", ["", "?cursor=0"])
@run_async
async def test_stream_resumes_after_the_last_event_id_header(query):
    path = f"/v1/dispatches/stream{query}"
    headers = {"authorization": f"Bearer {TOKENS.read}", "last-event-id": "1"}
    async with start_fake_cluster() as cluster:
        for _ in range(3):
            cluster.add_report()
        async with cluster.http.get(cluster.nodes[0].url + path, headers=headers) as response:
            assert await response.content.readuntil(b"\n\n") == b"id: 1\n\n"
            assert (await response.content.readline()).startswith(b'data: {"sequence":2,')
        status, _ = await cluster.send_request("GET", path, headers={"last-event-id": "x"})
    assert status == 422
