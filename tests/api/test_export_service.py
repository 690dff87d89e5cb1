"""The export service report on a live cluster: through HTTP, the command and the browser."""

import csv
import time
from datetime import UTC, datetime, timedelta
from unittest.mock import AsyncMock, Mock

import httpx
import numpy as np
import polars as pl
import pytest
from playwright.sync_api import expect

from cellvpp.api.routes import export_service
from cellvpp.counters import compute_epoch_floor, compute_first_id
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.errors import InputError
from cellvpp.grid.ids import IdList
from cellvpp.history.files import HistoryFiles
from cellvpp.history.rows import SCHEMA
from cellvpp.history.store import HistoryStore
from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until, run_async
from tests.api.browser import click_button, get_card, open_page, open_view
from tests.live_cluster import run_command

START_S = (int(time.time()) // 300 - 100) * 300
PATH = "/v1/export-service"


@pytest.fixture(scope="module")
def client(running_cluster):
    """In one earlier period, the network has cost each element 1,000 kWh times its id."""
    root = ClusterDirectory(running_cluster.data_directory).get_history_directory(1)
    block_until(root.exists)  # a writer that starts deletes temporary files
    for axis, count in ("feeders", 3), ("cells", 15), ("homes", 2000):
        ids = list(range(count))
        values = dict.fromkeys(SCHEMA, 0) | {"id": ids, "start": 1000 * START_S, "observed_s": 300}
        values |= {name: None for name in SCHEMA if name.endswith(("_cause", "_limit"))}
        values |= {"curtailed_network_wh": [10**6 * each for each in ids], "limited_s": 75}
        rows = pl.DataFrame(values).cast(SCHEMA)
        HistoryStore(HistoryFiles(root)).write_rows(axis, START_S, rows)
    headers = {"Authorization": f"Bearer {running_cluster.token}"}
    with httpx.Client(base_url=running_cluster.urls[0], headers=headers, timeout=60) as client:
        block_until(lambda: client.get(PATH).json().get("unreachable_nodes") == [])
        yield client


def test_filter_selects_the_elements_inside_it_and_ranks_them(client):
    cell_ids = []
    for feeder_id in range(3):
        view = client.get(PATH, params={"feeder": feeder_id}).json()
        cell_ids += [each["id"] for each in reversed(view["elements"])]
        assert client.get(f"/v1/cells/{cell_ids[-1]}").json()["feeder"] == feeder_id
    assert cell_ids == list(range(15))

    view = client.get(PATH, params={"by": "home", "cell": 1, "limit": 1}).json()
    [home] = view["elements"]
    assert view["element_count"] > 100 and home["network_wh"] // 10**6 == home["id"]
    details = client.get(f"/v1/homes/{home['id']}").json()
    assert (details["cell"], details["name"]) == (1, home["name"])


@pytest.mark.parametrize(
    ("query", "status", "message"),
    [
        ("by=street", 422, "by"),
        ("by=feeder&cell=1", 422, "a cell has no feeders"),
        ("feeder=9", 404, "no feeder 9"),
        ("since=2020-01-01T00:00:00Z", 422, "at most 31 days"),
        ("since=9999-01-01T00:00:00Z", 422, "has ended"),
    ],
)
def test_bad_query_is_refused(client, query, status, message):
    response = client.get(f"{PATH}.csv?{query}")
    assert response.status_code == status and message in response.json()["message"]


def test_command_prints_the_ranking_and_writes_every_row(running_cluster, client, tmp_path):
    options, path = (
        ("curtailment", "--data-dir", running_cluster.data_directory),
        tmp_path / "a.csv",
    )
    lines = run_command(*options).stdout.splitlines()
    assert lines[2].endswith("all 15 cells") and "cell 14" in lines[3] and "14,00" in lines[3]

    assert run_command(*options, "--by", "home", "--output", path).returncode == 0
    rows = list(csv.DictReader(path.read_text().splitlines()))
    assert (len(rows), rows[0]["id"]) == (3000, "1999")


def test_console_ranks_cells_and_leads_to_their_homes(running_cluster, client):
    with open_page(read_client_config(running_cluster.data_directory).get_console_url()) as page:
        open_view(page, "Network")
        page.get_by_role("link", name="Curtailment over a period").click()
        card = get_card(page, "Export service")
        rows = card.locator("tbody tr")
        expect(rows).to_have_count(15)
        expect(rows.first).to_contain_text("Cell 14")
        expect(rows.first.locator("[data-label='Lost to the network']")).to_have_text("14 MWh")
        expect(card.locator(".tile").first).to_contain_text("105 MWh")

        rows.last.get_by_role("link", name="Its homes").click()
        expect(card).to_contain_text("Insidecell 0")
        expect(rows).to_have_count(100)
        with page.expect_download() as download:
            click_button(page, "Export as CSV")
        assert len(download.value.path().read_text().splitlines()) > 101

        page.get_by_label("Rows").select_option("By feeder")
        expect(card).to_contain_text("a cell has no feeders")


@run_async
async def test_month_of_20000_homes_can_be_exported_after_one_is_added():
    start = datetime(2026, 1, 1, tzinfo=UTC)
    added_id = compute_first_id(20_000, 1, compute_epoch_floor(start))
    call = Mock(
        parameters=export_service.ExportParameters(
            by="home", since=start, until=start + timedelta(days=30)
        )
    )
    backend, history = call.services.backend, call.services.history
    backend.get_topology().index.ids.homes = IdList.from_array(np.int32([*range(20_000), added_id]))
    backend.name_search.find_by_ids.return_value = {}
    history.configure_mock(is_summing=False, render_export_service=AsyncMock(return_value=b"id"))

    await export_service.export_export_service(call)

    assert history.render_export_service.await_count == 1

    backend.get_topology().index.ids.homes = IdList.from_array(np.arange(40_000, dtype=np.int32))
    with pytest.raises(InputError, match="allow 26 UTC days"):
        await export_service.export_export_service(call)
