import csv
import time
from datetime import UTC, datetime

import httpx
import psutil
import pytest

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.history.store import HistoryStore
from checks.harness.processes import block_until
from tests.history.support import create_rows

START_S = (int(time.time()) // 300 - 100) * 300
PERIOD = {
    name: datetime.fromtimestamp(START_S + offset_s, UTC).isoformat()
    for name, offset_s in (("since", 10), ("until", 900))
}


@pytest.fixture(scope="module")
def client(running_cluster):
    directory = ClusterDirectory(running_cluster.data_directory)
    for node_id, offset_s, observed_s in ((1, 0, 300), (2, 0, 40), (2, 600, 300)):
        store = HistoryStore(directory.get_history_directory(node_id))
        store.write_rows(create_rows(START_S + offset_s, [8], observed_s))
    headers = {"Authorization": f"Bearer {running_cluster.token}"}
    with httpx.Client(base_url=running_cluster.urls[0], headers=headers, timeout=30) as client:
        yield client


def get_complete_view(client):
    def get_view():
        return client.get("/v1/homes/8/history", params=PERIOD).json()

    block_until(lambda: not get_view()["unreachable_nodes"])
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
