"""The desk's schedule, in a browser on a live cluster."""

from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect

from cellvpp.protocol.schedule import Block
from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import (
    call_client,
    click_button,
    edit_responses,
    expect_post,
    get_card,
    open_page,
    post_target,
)

PATH = "/v1/resources/default/schedule"


@pytest.fixture
def page(running_cluster):
    with open_page(read_client_config(running_cluster.data_directory).get_console_url()) as page:
        expect(get_card(page, "Schedule")).to_contain_text("No block is scheduled.")
        yield page
    call_client(running_cluster.data_directory, lambda client: client.set_schedule([]))


def set_later_block(cluster, change_mw):
    block = Block(datetime.now(UTC) + timedelta(hours=1), 300, export_change_mw=change_mw)
    return call_client(cluster.data_directory, lambda client: client.set_schedule([block]))


def list_blocks(cluster):
    return call_client(cluster.data_directory, lambda client: client.get_schedule()).blocks


def test_block_is_added_and_stop_cancels_only_that_one(page, running_cluster):
    card, (later,) = get_card(page, "Schedule"), set_later_block(running_cluster, 0.1).blocks
    expect(card).to_contain_text("scheduled")
    expect(card).to_contain_text("100")
    page.get_by_label("Duration (minutes)").fill("5")
    page.get_by_label("Power of the block").fill("-300 kW")
    click_button(page, "Add block")
    click_button(page, "Confirm block")

    expect(card).to_contain_text("running")
    expect(get_card(page, "Controlled by")).to_contain_text("The schedule")
    assert [block.export_change_mw for block in list_blocks(running_cluster)] == [-0.3, 0.1]

    click_button(page, "Stop")
    expect(page.locator("#stop-progress")).to_contain_text("Stopped", timeout=30_000)
    assert list_blocks(running_cluster) == [later]


def test_removal_is_refused_if_the_schedule_has_changed_since_its_question(page, running_cluster):
    card = get_card(page, "Schedule")
    set_later_block(running_cluster, 0.1)
    card.get_by_role("button", name="Remove Export change").click()
    view = set_later_block(running_cluster, 0.2)
    click_button(page, "Confirm removal")
    expect(card).to_contain_text("Refused")
    assert list_blocks(running_cluster) == view.blocks

    expect(card).to_contain_text("200")
    card.get_by_role("button", name="Remove Export change").click()
    click_button(page, "Confirm removal")
    expect(card).to_contain_text("No block is scheduled.")


def test_unconfirmed_schedule_and_commitment_are_shown(page, running_cluster):
    card, view = get_card(page, "Schedule"), set_later_block(running_cluster, 0.1)
    changes = f"{{ is_confirmed: body.version !== {view.version}, committed_until: new Date() }}"
    edit_responses(page, PATH, f"(body) => Object.assign(body, {changes})")
    expect(card).to_contain_text("No block runs after a restore")
    expect(card).to_contain_text("Polled homes may hold a removed block until")

    click_button(page, "Confirm schedule")
    click_button(page, "Run them")

    expect(card).not_to_contain_text("No block runs after a restore")
    assert list_blocks(running_cluster) == view.blocks


def set_blocks(cluster, *starts_s):
    now = datetime.now(UTC)
    blocks = [Block(now + timedelta(seconds=each), 300, export_change_mw=-0.1) for each in starts_s]
    return call_client(cluster.data_directory, lambda client: client.set_schedule(blocks)).blocks


def test_stop_cancels_a_block_that_started_after_the_newest_overview(page, running_cluster):
    edit_responses(page, "/v1/overview", "(body) => (body.created_at = new Date(Date.now() - 6e4))")
    set_blocks(running_cluster, 0)
    expect(get_card(page, "Schedule")).to_contain_text("scheduled")
    click_button(page, "Stop")
    expect(get_card(page, "Schedule")).to_contain_text("No block is scheduled.")


def test_stop_continues_after_a_reload(page, running_cluster):
    set_blocks(running_cluster, 0)
    expect(get_card(page, "Schedule")).to_contain_text("running")
    page.evaluate("() => { window.fetch = () => new Promise(() => {}); }")
    click_button(page, "Stop")
    page.reload()
    expect(get_card(page, "Schedule")).to_contain_text("No block is scheduled.")


def test_stopped_plant_names_the_next_block_and_shows_its_start(page, running_cluster):
    progress = page.locator("#stop-progress")
    set_blocks(running_cluster, -10, 290)
    click_button(page, "Stop")
    expect(progress).to_contain_text("Stopped")
    expect(progress).to_contain_text("A scheduled block runs from")
    expect(progress).to_have_class("warning")

    set_blocks(running_cluster, 0)

    expect(progress).to_contain_text("Running again: the block from")


def test_duration_and_ramp_take_a_decimal_comma(page, running_cluster):
    page.get_by_label("Power of the block").fill("-0.1")
    page.get_by_label("Duration (minutes)").press_sequentially("1e300")
    click_button(page, "Add block")
    expect(get_card(page, "Schedule")).to_contain_text("is not a number of minutes from 5 to 2880")

    page.get_by_label("Duration (minutes)").clear()
    for label in ("Duration (minutes)", "Ramp (seconds)"):
        page.get_by_label(label).press_sequentially("8,5")
    click_button(page, "Add block")
    click_button(page, "Confirm block")

    expect(get_card(page, "Schedule")).to_contain_text("running")
    assert [(each.duration_s, each.ramp_s) for each in list_blocks(running_cluster)] == [(510, 8.5)]


def test_post_during_a_pending_stop_does_not_keep_the_block(page, running_cluster):
    set_blocks(running_cluster, 0)
    expect(get_card(page, "Schedule")).to_contain_text("running")
    page.evaluate(
        """() => {
            const [previousFetch, released] = [fetch, Promise.withResolvers()];
            window.releaseSchedule = released.resolve;
            window.fetch = async (url, options) => {
                if (url.endsWith("/schedule")) await released.promise;
                return previousFetch(url, options);
            };
        }"""
    )
    with expect_post(page, 0):
        click_button(page, "Stop")
    with expect_post(page, -0.05):
        post_target(page, -0.05)

    page.evaluate("releaseSchedule()")

    expect(get_card(page, "Schedule")).to_contain_text("No block is scheduled.")
