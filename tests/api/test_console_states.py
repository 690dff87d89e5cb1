"""The console's warnings, periods and states, on a live cluster that never gets a dispatch.

Setup waits with `wait_for`, because a failed `expect` would count as an expected failure.
"""

import re
from datetime import UTC, datetime, timedelta

import httpx
import pytest

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.local_cluster import prepare_local_cluster
from cellvpp.history.rows import SCHEMA
from cellvpp.runtime.credentials import read_client_config
from cellvpp.simulator.scenario import load_scenario
from checks.harness.processes import block_until, run_cli
from tests.api.browser import call_client, click_button, get_card, open_page, open_view, type_text
from tests.history.support import write_rows
from tests.known_issues import mark_known_issue
from tests.live_cluster import run_command, start_cluster, write_scenario

SCHEDULE_URL = "**/v1/resources/default/schedule"
STOP_TERMS = {"export_limit_mw": 0, "stops_inverters": True}


@pytest.fixture(scope="module")
def cluster_with_token(tmp_path_factory):
    """Yield a cluster whose feeder 1 is the resource `east`, and a token for only that resource."""
    path = tmp_path_factory.mktemp("console")
    grid = {"homes": 120, "cells": 6, "feeders": 2}
    scenario = write_scenario(path, grid=grid, start_time="12:00:30")
    spec, options = load_scenario(scenario).create_cluster_spec(), ("--data-dir", path / "data")
    with prepare_local_cluster(ClusterDirectory(path / "data"), spec, 3, 1, 1):
        terms = "--permission", "dispatch", "--resource", "east"
    token = run_command("token", "issue", "east desk", *terms, *options).stdout.strip()
    with start_cluster(path / "data", "--scenario", scenario) as cluster:
        block_until(lambda: run_cli("resource", "set", "east", 1, *options) == 0, 1.0)
        yield cluster, token


@pytest.fixture
def cluster(cluster_with_token):
    return cluster_with_token[0]


@pytest.fixture
def page(cluster):
    with open_page(read_client_config(cluster.data_directory).get_console_url()) as page:
        wait_for_text(get_card(page, "Capacity on offer"), "From a baseline")
        wait_for_text(page, "No block is scheduled.")
        yield page


@pytest.fixture
def emergency_stop(cluster):
    directory = cluster.data_directory
    call_client(directory, lambda client: client.set_limit("storm", feeders=[0], **STOP_TERMS))
    yield
    call_client(directory, lambda client: client.delete_limit("storm"))


def wait_for_text(parent, text):
    parent.get_by_text(text).first.wait_for()


def create_running_schedule(change_mw):
    starts_at = (datetime.now(UTC) - timedelta(minutes=1)).isoformat()
    block = {"starts_at": starts_at, "duration_s": 3600, "export_change_mw": change_mw}
    return {"version": 2**40, "is_confirmed": True, "blocks": [block]}


def get_query_time(url, name):
    return datetime.fromisoformat(httpx.URL(url).params[name])


def test_block_above_the_capacity_gets_a_warning(page):
    page.get_by_label("Duration (minutes)").fill("5")
    page.get_by_label("Power of the block").fill("1000000")
    click_button(page, "Add block")

    assert "on offer" in page.locator(".confirmation").inner_text()


def test_target_that_exceeds_the_capacity_with_a_running_block_gets_a_warning(page, cluster):
    change_mw = -round(0.75 * call_client(cluster.data_directory, Client.get_capacity).down_mw, 3)
    page.route(SCHEDULE_URL, lambda route: route.fulfill(json=create_running_schedule(change_mw)))
    page.route(
        "**/v1/dispatches*",
        lambda route: route.abort() if route.request.method == "POST" else route.continue_(),
    )
    wait_for_text(page, "Cancel block")

    type_text(page.get_by_label("Target in MW"), str(change_mw))

    assert "With the running block" in page.locator(".confirmation").inner_text()


def test_limited_token_sees_no_settlement_of_another_resource(page, cluster_with_token):
    cluster, token = cluster_with_token
    page.goto(f"{cluster.urls[0]}/?resource=east#/settlement")
    resource = page.get_by_label("Resource", exact=True)
    resource.select_option("default")
    wait_for_text(page, "Targets were in force")

    page.evaluate("token => (location.hash = `token=${token}`)", token)
    wait_for_text(page, "east desk (dispatch)")
    open_view(page, "Settlement")

    assert resource.input_value() == "east"
    assert "default" not in resource.inner_text()


def test_resource_can_be_changed_after_the_serving_node_has_failed(page, cluster):
    page.route(f"{cluster.urls[0]}/**", lambda route: route.abort("connectionrefused"))
    page.wait_for_function("() => /Live from node [12]/.test(document.body.innerText)")

    with page.expect_navigation():
        page.get_by_label("Resource of this tab").select_option("east")

    wait_for_text(page, 'apply only to the resource "east"')
    assert page.url.startswith(tuple(cluster.urls[1:]))


def test_exported_curtailment_has_the_period_on_the_screen(page):
    with page.expect_response("**/v1/export-service?*") as shown:
        page.evaluate("() => (location.hash = '/export-service')")
    wait_for_text(page, "The first 6 of 6 cells")
    page.evaluate("() => { const getNow = Date.now; Date.now = () => getNow() + 600_000; }")

    with page.expect_request("**/v1/export-service.csv?*") as exported:
        click_button(page, "Export as CSV")

    difference = get_query_time(exported.value.url, "since") - get_query_time(
        shown.value.url, "since"
    )
    assert abs(difference) < timedelta(minutes=5)


def test_cells_of_a_feeder_have_the_period_of_its_row(page):
    page.evaluate("() => (location.hash = '/export-service?by=feeder')")
    page.get_by_label("Period").select_option("hour")
    page.get_by_role("link", name="Its cells").first.click()
    wait_for_text(page, "Inside")

    since, until = (
        datetime.fromisoformat(page.get_by_label(name, exact=True).input_value())
        for name in ("From", "Until")
    )
    assert timedelta(minutes=55) <= until - since <= timedelta(minutes=65)


@mark_known_issue("C9: curtailed_network_wh includes the loss to a contractual cap")
def test_loss_to_a_contract_is_not_attributed_to_the_network(page, cluster):
    root = ClusterDirectory(cluster.data_directory).get_history_directory(0)
    block_until(root.exists)
    start_s = (int(datetime.now(UTC).timestamp()) // 300 - 12) * 300
    values = {name: 0 for name in SCHEMA if name.endswith(("_wh", "_w", "_s"))}
    values |= {"observed_s": 300, "curtailed_network_wh": 2000, "network_contract_wh": 2000}
    write_rows(root, start_s, [0], **values)

    page.evaluate("() => (location.hash = '/homes/0')")
    wait_for_text(page, "These figures cover")

    text = page.get_by_text("These figures cover").inner_text()
    assert not re.search(r"2(\.0+)?\skWh by network limits", text)


def test_untested_devices_are_not_reported_as_responsive(page):
    open_view(page, "Network")
    card = get_card(page, "Unresponsive devices")

    wait_for_text(card, "Only devices that get setpoints are tested")


def test_row_of_an_emergency_stop_says_that_it_stops_inverters(emergency_stop, page):
    open_view(page, "Limits")

    assert "stop" in page.locator("tr", has_text="storm").inner_text().lower()


def test_row_of_a_limited_feeder_names_its_limit(emergency_stop, page):
    open_view(page, "Network")
    rows = get_card(page, "All feeders").locator("tbody tr")

    wait_for_text(rows.first, "storm")
    assert "storm" not in rows.last.inner_text()


def test_block_is_running_once_the_reloaded_page_is_connected(page):
    overview_routes = []
    page.route(SCHEDULE_URL, lambda route: None)  # later reads never end
    page.route(SCHEDULE_URL, lambda route: route.fulfill(json=create_running_schedule(1)), times=1)
    page.route("**/v1/overview", lambda route: overview_routes.append(route), times=1)
    page.reload()
    state = page.locator("td[data-label=State]")
    state.wait_for()

    overview_routes[0].continue_()
    wait_for_text(page, "Live from node")

    assert state.inner_text() == "running"


@pytest.mark.parametrize(
    ("module", "call", "expected"),
    [
        ("format", "formatWattHours(1984566)", "1.98\N{NO-BREAK SPACE}MWh"),
        ("parse", "parseReserveMwh('4.1 kWh')", 0.0041),
    ],
)
def test_figures_are_rounded_once(page, module, call, expected):
    script = f"async () => (await import(new URL('{module}.js', MAIN_URL))).{call}"
    main_url = "document.querySelector('script[type=module]').src"

    assert page.evaluate(script.replace("MAIN_URL", main_url)) == expected
