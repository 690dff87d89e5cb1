"""Settlement on a live cluster: through HTTP, the client, the command and the browser."""

import asyncio
import csv
import json
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta

import pytest
from marionette_driver import By
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until
from tests.api.browser import (
    call_client,
    click_button,
    edit_responses,
    get_card,
    open_page,
    open_view,
)
from tests.api.firefox import click_element, open_firefox, wait_for_text
from tests.live_cluster import run_command

PATH = "/v1/resources/default/intervals"


@pytest.fixture(scope="module")
def total(running_cluster):
    """Post -0.3 MW for 6 s, and return the total once it has that time."""

    async def post_targets(client):
        await client.post_target(-0.3)
        await asyncio.sleep(6)
        await client.post_target(0)

    def fetch_total():
        return call_client(running_cluster.data_directory, lambda c: c.get_settlement()).total

    block_until(lambda: fetch_total().measured_s, timeout_s=120)
    call_client(running_cluster.data_directory, post_targets)
    block_until(lambda: (fetch_total().target_s or 0) > 17.9, timeout_s=120)
    return fetch_total()


def fetch_text(cluster, path):
    headers = {"authorization": f"Bearer {cluster.token}"}
    request = urllib.request.Request(cluster.urls[0] + path, headers=headers)
    with urllib.request.urlopen(request) as response:
        return response.read().decode()


def test_csv_of_thirty_days_has_every_row_and_leaves_unknown_figures_empty(running_cluster, total):
    since = datetime.now(UTC) - timedelta(days=30)
    text = fetch_text(running_cluster, f"{PATH}.csv?since={since:%Y-%m-%dT%H:%M:%SZ}")
    rows = list(csv.DictReader(text.splitlines()))

    starts_s = [int(datetime.fromisoformat(row["start"]).timestamp()) for row in rows]
    assert len(rows) in (8641, 8642) and starts_s == [*range(starts_s[0], starts_s[-1] + 1, 300)]
    assert [rows[0][name] for name in ("status", "final_mwh", "score")] == ["missing", "", ""]
    assert rows[-1]["status"] == "pending"
    requested_mwh = sum(float(row["requested_mwh"] or 0) for row in rows)
    assert requested_mwh == pytest.approx(total.requested_mwh, abs=2e-6)
    assert total.measured_mwh == pytest.approx(requested_mwh, rel=0.05) and requested_mwh < -4e-4


@pytest.mark.parametrize(
    ("path", "status", "message"),
    [
        (f"{PATH}.csv?since=2020-01-01T00:00:00Z", 422, "at most 31 days"),
        (f"{PATH}?since=2020-01-02T00:00:00Z&until=2020-01-01T00:00:00Z", 422, "after"),
        (f"{PATH}?since=yesterday", 422, "since"),
        ("/v1/resources/south/intervals.csv", 404, "no resource named 'south'"),
    ],
)
def test_bad_query_is_refused(running_cluster, path, status, message):
    with pytest.raises(urllib.error.HTTPError) as caught:
        fetch_text(running_cluster, path)
    with caught.value as error:
        assert error.code == status and message in json.load(error)["message"]


@pytest.mark.parametrize("query", ["until=0001-01-01T00:00:00Z", "since=9999-12-31T23:59:59Z"])
def test_period_at_either_end_of_the_calendar_is_empty(running_cluster, query):
    assert json.loads(fetch_text(running_cluster, f"{PATH}?{query}"))["intervals"] == []


def test_command_prints_the_total_and_writes_all_pages(running_cluster, total, tmp_path):
    since, path = datetime.now(UTC) - timedelta(days=2), tmp_path / "intervals.csv"
    options = "--data-dir", running_cluster.data_directory, "--since", since.isoformat()
    result = run_command("settlement", *options, "--output", path)

    assert result.returncode == 0, result.stderr
    assert f"requested   {total.requested_mwh:+.6f} MWh" in result.stdout
    assert "(2 reports, 0 of them not measured)" in result.stdout
    assert len(path.read_text().splitlines()) in (578, 579)


def test_console_shows_how_well_a_period_was_tracked(running_cluster, total):
    with open_page(read_client_config(running_cluster.data_directory).get_console_url()) as page:
        open_view(page, "Settlement")
        tiles, rows = (
            page.locator(".tile"),
            get_card(page, "Settlement").locator(".scroll tbody tr"),
        )
        expect(tiles.filter(has_text="Performance score")).to_contain_text("The mean of precision")
        expect(tiles.filter(has_text="on target")).to_contain_text("Of 2 measured intervals")
        expect(tiles.filter(has_text="Energy delivered")).to_contain_text("in the measured time.")
        expect(rows).to_have_count(13)
        expect(rows.last.locator("[data-label=Status]")).to_have_text("missing")
        expect(rows.last.locator("[data-label=Final]")).to_have_text("\u2013")

        edit_responses(
            page,
            PATH,
            """content => Object.assign(content.intervals.at(-1), {
                status: "final", measured_s: 300, final_mwh: -2, final_low_mwh: -2.1,
                final_high_mwh: -1.9, score: 0.9, is_score_final: false })""",
        )
        page.get_by_label("Period").select_option("Last 7 days")
        expect(rows.first).to_contain_text("\u22122.1 MWh to \u22121.9 MWh")
        expect(rows.first).to_contain_text("0.900 so far")
        with page.expect_download() as download:
            click_button(page, "Export as CSV")
        assert len(download.value.path().read_text().splitlines()) in (2018, 2019)

        page.get_by_label("Period").select_option("From and until")
        page.get_by_label("From", exact=True).fill("2020-01-01T00:00")
        expect(get_card(page, "Settlement")).to_contain_text("at most 31 days")


def test_firefox_shows_the_settlement_and_the_export_service(running_cluster, total, tmp_path):
    url = read_client_config(running_cluster.data_directory).get_console_url()
    with open_firefox(url, tmp_path, locale="de-DE") as browser:
        wait_for_text(browser, "main", "Post a target")
        click_element(browser, By.LINK_TEXT, "Settlement")
        wait_for_text(browser, ".tile", "Of 2 measured intervals")
        browser.navigate(url.partition("#")[0] + "#/export-service")
        wait_for_text(browser, "main", "The first 15 of 15 cells.")
