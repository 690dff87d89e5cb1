import asyncio
import csv
import time
from collections import Counter
from datetime import UTC, datetime

import httpx
import psutil
import pytest

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.history.files import HistoryFiles
from cellvpp.history.service import MAX_OPEN_READ_COUNT
from checks.harness.processes import block_until, run_async
from tests.history.support import write_rows

START_S = (int(time.time()) // 300 - 100) * 300
PERIOD = {
    name: datetime.fromtimestamp(START_S + offset_s, UTC).isoformat()
    for name, offset_s in (("since", 10), ("until", 900))
}


@pytest.fixture(scope="module")
def client(running_cluster):
    directory = ClusterDirectory(running_cluster.data_directory)
    for node_id, offset_s, observed_s in ((1, 0, 300), (2, 0, 40), (2, 600, 300)):
        root = directory.get_history_directory(node_id)
        block_until(root.exists)  # a writer that starts deletes temporary files
        write_rows(root, START_S + offset_s, [8], observed_s=observed_s)
    headers = {"Authorization": f"Bearer {running_cluster.token}"}
    with httpx.Client(base_url=running_cluster.urls[0], headers=headers, timeout=60) as client:
        yield client


def get_complete_view(client):
    def get_view():
        return client.get("/v1/homes/8/history", params=PERIOD).json()

    block_until(lambda: get_view().get("unreachable_nodes") == [])
    return get_view()


def test_rows_come_from_every_node_and_a_gap_is_null(client):
    rows = get_complete_view(client)["rows"]
    assert [(row["observed_s"], row["net_export_wh"]) for row in rows] == [
        (300, 8),
        (0, None),
        (300, 8),
    ]
    text = client.get("/v1/homes/8/history.csv", params=PERIOD).text
    causes = [row["import_cause"] for row in csv.DictReader(text.splitlines())]
    assert causes == ["operator_limit", "", "operator_limit"]


@run_async
async def test_twice_the_capacity_of_readers_get_the_data_or_a_refusal(client):
    period = PERIOD | {"since": datetime.fromtimestamp(START_S - 30 * 86_400, UTC).isoformat()}
    async with httpx.AsyncClient(
        base_url=client.base_url, headers=client.headers, timeout=60
    ) as http:
        reads = [
            http.get("/v1/homes/8/history.csv", params=period)
            for _ in range(2 * MAX_OPEN_READ_COUNT)
        ]
        responses = await asyncio.gather(*reads)
    counts = Counter(response.status_code for response in responses)
    assert {200, 429} <= counts.keys() <= {200, 429, 503}
    for text in {response.text for response in responses if response.is_success}:
        assert text.count(",complete") == 2


def test_operator_can_list_and_fetch_the_files_of_a_node(client, running_cluster):
    directory = ClusterDirectory(running_cluster.data_directory)
    files, content = HistoryFiles(directory.get_history_directory(0)), bytes(range(256)) * 5000
    path = files.create_file("cells/16384", START_S, START_S + 300, content)
    assert path in client.get("/v1/history/files").json()["paths"]
    assert client.get(f"/v1/history/files/{path}").content == content
    assert client.get("/v1/history/files/%2E%2E/%2E%2E/cluster.toml").status_code == 404
    headers = {"Authorization": f"Bearer {directory.load_tokens().read}"}
    assert client.get(f"/v1/history/files/{path}", headers=headers).status_code == 403


def test_every_node_completes_a_repair(client):
    def count_repaired_nodes():
        nodes = client.get("/v1/history/repairs").json()["nodes"]
        return sum(node["age_s"] is not None for node in nodes)

    block_until(lambda: count_repaired_nodes() == 3)


def test_node_replaces_its_history_process(client, running_cluster):
    expected = get_complete_view(client)
    children = psutil.Process(running_cluster.process.pid).children(recursive=True)
    workers = [child for child in children if "cellvpp.history.worker" in child.cmdline()]
    assert workers
    for worker in workers:
        worker.kill()
    assert get_complete_view(client) == expected


@pytest.mark.parametrize(
    ("path", "status", "message"),
    [
        ("/v1/feeders/3/history", 404, "no feeder 3"),
        ("/v1/cells/0/history?since=0001-01-01T00:00:00Z", 422, "at most 31 days"),
        ("/v1/cells/0/history?since=2020-01-02T00:00:00Z&until=2020-01-01T00:00:00Z", 422, "after"),
    ],
)
def test_bad_query_is_refused(client, path, status, message):
    response = client.get(path)
    assert response.status_code == status and message in response.json()["message"]
