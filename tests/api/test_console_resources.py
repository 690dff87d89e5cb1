"""A tab that trades one resource, in a browser on a live cluster."""

import pytest
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until, run_cli
from tests.api.browser import call_client, click_button, get_card, open_page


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
