"""Resources, reserves and limited tokens, in a browser on a live cluster."""

import pytest
from marionette_driver import By
from marionette_driver.keys import Keys
from playwright.sync_api import expect

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.local_cluster import prepare_local_cluster
from cellvpp.runtime.credentials import read_client_config
from cellvpp.simulator.scenario import load_scenario
from checks.harness.processes import block_until, run_cli
from tests.api.browser import (
    call_client,
    click_button,
    edit_responses,
    get_card,
    open_page,
    open_view,
    post_target,
    type_text,
)
from tests.api.firefox import click_element, open_firefox, type_keys, wait_for_text
from tests.live_cluster import run_command, start_cluster, write_scenario

MARKUP = "<img src=x><b>name</b>"


@pytest.fixture(scope="module")
def limited_token(tmp_path_factory):
    """Return a new cluster's directory and a token for `east`, which nodes read at their start."""
    path = tmp_path_factory.mktemp("resources")
    spec = load_scenario(write_scenario(path, start_time="12:00:30")).create_cluster_spec()
    with prepare_local_cluster(ClusterDirectory(path / "data"), spec, 3, 1, 1):
        options = "--permission", "dispatch", "--resource", "east", "--data-dir", path / "data"
    return path, run_command("token", "issue", "east desk", *options).stdout.strip()


@pytest.fixture(scope="module")
def running_cluster(limited_token):
    path, _ = limited_token
    with start_cluster(path / "data", "--scenario", path / "scenario.toml") as cluster:
        yield cluster


def list_feeders_by_resource(directory):
    views = call_client(directory, Client.list_resources).resources
    return {view.name: view.feeders for view in views}


def get_schedule(directory):
    return call_client(directory, lambda client: client.get_schedule("east"))


@pytest.fixture
def directory(running_cluster):
    options = "--data-dir", running_cluster.data_directory
    # The block of another test may still be committed.
    block_until(lambda: run_cli("resource", "set", "east", 1, *options) == 0, 1.0)
    yield running_cluster.data_directory
    assert run_cli("schedule", "clear", "--resource", "east", *options) == 0
    block_until(lambda: run_cli("resource", "delete", "east", *options) == 0, 1.0)


def test_tab_trades_only_its_resource_and_keeps_its_reserve(directory):
    call_client(directory, lambda client: client.set_schedule([], "east", minimum_stored_mwh=0.25))
    with open_page(read_client_config(directory).get_console_url()) as page:
        page.get_by_label("Resource of this tab").select_option("east")
        expect(get_card(page, "Schedule")).to_contain_text("Batteries keep 0.25 MWh")
        expect(page.locator("main")).to_contain_text('apply only to the resource "east"')
        page.get_by_label("Duration (minutes)").fill("5")
        page.get_by_label("Power of the block").fill("-50 kW")
        click_button(page, "Add block")
        click_button(page, "Confirm block")
        expect(get_card(page, "Controlled by")).to_contain_text("The schedule")
        assert call_client(directory, lambda client: client.get_schedule()).blocks == []

        click_button(page, "Stop")
        expect(page.locator("#stop-progress")).to_contain_text("Stopped", timeout=30_000)
        schedule = call_client(directory, lambda client: client.get_schedule("east"))
        assert (schedule.blocks, schedule.minimum_stored_mwh) == ([], 0.25)
        page.get_by_role("link", name="Log").click()
        expect(page.locator("main")).to_contain_text('Give the resource "east" feeders 1')


def test_limited_token_trades_its_resource_and_requests_nothing_else(
    directory, running_cluster, limited_token
):
    url, (_, token) = running_cluster.urls[0], limited_token
    with open_page(f"{url}/?resource=default#token={token}") as page:
        expect(page.locator("#sign-in")).to_contain_text("limited to east, and excludes 'default'")
        expect(page.locator("#sign-in").get_by_role("link")).to_have_text(["east"])

        page.goto(url)
        expect(page.locator("#operator")).to_have_text("east desk (dispatch)")
        refused_urls = []
        page.on("response", lambda each: each.status == 403 and refused_urls.append(each.url))
        expect(page.get_by_label("Resource of this tab").locator("option")).to_have_text(["east"])
        expect(page.locator("nav a:visible")).to_have_text(["Desk", "Dispatches", "Settlement"])
        expect(page.get_by_label("Id or name")).to_be_hidden()
        expect(get_card(page, "Capacity on offer")).to_contain_text("From a baseline")
        expect(get_card(page, "Grid voltage")).to_be_hidden()

        post_target(page, -0.05)
        expect(get_card(page, "Controlled by")).to_contain_text("Renewing")
        click_button(page, "Stop")
        expect(page.locator("#stop-progress")).to_contain_text("Stopped", timeout=30_000)
        expect(page.locator("#banner")).to_be_hidden()
        open_view(page, "Dispatches")
        expect(page.locator("td[data-label=Target]").filter(has_text="50").first).to_be_visible()
        open_view(page, "Settlement")
        expect(page.locator("td[data-label=Status]").first).to_be_visible()
        assert refused_urls == []

        page.evaluate("location.hash = '/network'")
        expect(page.locator("#banner")).to_contain_text("needs a token that is not limited")
        expect(page.locator("main")).to_be_hidden()


def test_reserve_is_set_and_removed_and_blocks_remain(directory):
    url = read_client_config(directory).get_console_url().replace("#", "?resource=east#")
    with open_page(url) as page:
        card, field = get_card(page, "Schedule"), page.get_by_label("Reserve in MWh")
        expect(card).to_contain_text("No block is scheduled.")
        for text, cause in {"-1": "0 or more", "5 kW": "not an energy", MARKUP: MARKUP}.items():
            type_text(field, text)
            expect(card.locator(".outcome")).to_contain_text(cause)
        page.get_by_label("Duration (minutes)").fill("5")
        page.get_by_label("Power of the block").fill("10 kW")
        page.get_by_label("Its own reserve").fill("0,1")
        click_button(page, "Add block")
        click_button(page, "Confirm block")
        expect(card).to_contain_text("keep 0.1 MWh")
        (block,) = get_schedule(directory).blocks
        assert block.minimum_stored_mwh == 0.1

        type_text(field, "300 kWh")
        click_button(page, "Confirm reserve")
        expect(card).to_contain_text("Batteries keep 0.3 MWh")
        schedule = get_schedule(directory)
        assert (schedule.blocks, schedule.minimum_stored_mwh) == ([block], 0.3)

        type_text(field, "0")
        call_client(directory, lambda client: client.set_schedule([], "east"))
        click_button(page, "Confirm reserve")
        expect(card).to_contain_text("Refused")
        assert get_schedule(directory).blocks == []
        expect(card).to_contain_text("No block is scheduled.")
        type_text(field, "0")
        click_button(page, "Confirm reserve")
        expect(card).not_to_contain_text("Batteries keep")
        assert get_schedule(directory).minimum_stored_mwh == 0


def test_resource_is_created_changed_and_deleted(directory):
    with open_page(read_client_config(directory).get_console_url()) as page:
        names = f"['2', 'feeder-1', '{MARKUP}']"
        edit_responses(
            page, "/v1/overview", f"(body) => body.feeders && (body.feeders.name = {names})"
        )
        page.wait_for_event("response", lambda response: "/overview" in response.url)
        open_view(page, "Resources")
        table, outcome = get_card(page, "Resources"), get_card(page, "Define").locator(".outcome")
        feeders = page.get_by_label("Feeder ids or names")
        expect(table.locator("td[data-label=Name]")).to_have_text(["default", "east"])

        def submit_form(name, lines, expected_text):
            page.get_by_label("Name of the resource").fill(name)
            feeders.fill(lines)
            click_button(page, "Set resource")
            expect(outcome).to_contain_text(expected_text)
            expect(page.locator("main img, main b")).to_have_count(0)

        submit_form(MARKUP, "0", f'"{MARKUP}" is not a name')
        submit_form("Default", "0", "always has the feeders")
        submit_form("west", "<b>9", 'there is no feeder "<b>9"')
        submit_form("west", "2", '"2" is ambiguous. Write id:0 or id:2')
        submit_form("west", "FEEDER-1", "Create")
        click_button(page, "Confirm resource")
        expect(outcome).to_contain_text("Refused: feeder 1 is in resource 'east'")
        submit_form("west", f"name:2\n\n {MARKUP}\nid:2", f"Feeder 0 (2), Feeder 2 ({MARKUP})?")
        click_button(page, "Confirm resource")
        expect(outcome).to_contain_text('"west" has 2 feeders')
        assert list_feeders_by_resource(directory) == {"default": [], "east": [1], "west": [0, 2]}

        click_button(page, "Edit west")
        expect(feeders).to_have_value(f"id:0\n{MARKUP}")
        call_client(directory, lambda client: client.set_resource("west", [0]))
        expect(table.locator("tr", has_text="west").get_by_role("link")).to_have_count(1)
        submit_form("west", MARKUP, '"default" gets Feeder 0')
        click_button(page, "Confirm resource")
        expect(outcome).to_contain_text("Refused: resource 'west' has version")
        click_button(page, "Set resource")
        click_button(page, "Confirm resource")
        expect(outcome).to_contain_text('"west" has 1 feeder')
        assert list_feeders_by_resource(directory)["west"] == [2]

        expect(table.locator("tr", has_text="west")).to_contain_text("Feeder 2")
        click_button(page, "Delete west")
        click_button(page, "Confirm deletion")
        expect(table.locator("td[data-label=Name]")).to_have_text(["default", "east"])
        assert list_feeders_by_resource(directory) == {"default": [0, 2], "east": [1]}


def test_firefox_sets_a_reserve_with_a_limited_token(
    directory, running_cluster, limited_token, tmp_path
):
    url = f"{running_cluster.urls[0]}/#token={limited_token[1]}"
    with open_firefox(url, tmp_path, locale="de-DE") as browser:
        block_until(lambda: "resource=east" in browser.get_url())
        wait_for_text(browser, "main", "No block is scheduled.")
        type_keys(browser, "[aria-label='Reserve in MWh']", "0,25", Keys.ENTER)
        click_element(browser, By.XPATH, "//button[.='Confirm reserve']")
        wait_for_text(browser, "main", "Batteries keep 0.25 MWh")
    assert get_schedule(directory).minimum_stored_mwh == 0.25
