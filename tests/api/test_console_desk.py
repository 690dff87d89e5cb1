"""What the desk's screen states through stops, reloads and outages."""

import re

import pytest
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import (
    call_client,
    click_button,
    edit_responses,
    expect_post,
    get_card,
    open_page,
    open_view,
    post_target,
    search_text,
    type_text,
)
from tests.api.test_console_figures import CREATE_STORE


@pytest.fixture
def page(running_cluster):
    with open_page(read_client_config(running_cluster.data_directory).get_console_url()) as page:
        expect(get_card(page, "Capacity on offer")).to_contain_text("From a baseline")
        yield page


def test_edit_or_navigation_cancels_a_confirmation(page):
    field, confirmation = page.get_by_label("Target in MW"), page.locator(".confirmation")

    def leave_and_return():
        open_view(page, "Cluster")
        expect(get_card(page, "Nodes")).to_be_visible()
        open_view(page, "Desk")
        expect(field).to_be_visible()

    for change_form in (
        lambda: field.fill("-8"),
        lambda: page.get_by_label("Kind of target").select_option("Net export"),
        leave_and_return,
    ):
        type_text(field, "-800")
        expect(confirmation).to_contain_text("\N{MINUS SIGN}800 MW?")
        change_form()
        expect(confirmation).to_have_count(0)


def test_stop_lasts_until_meters_show_it_and_yields_to_a_script(page, running_cluster):
    progress = page.locator("#stop-progress")
    page.evaluate("window.isLagging = true")
    edit_responses(
        page,
        "/v1/overview",
        """({ reports }) => reports?.dispatches.forEach((report) => {
            if (report.metered_mw !== null) report.metered_mw = isLagging ? -0.5 : 0.005;
        })""",
    )
    click_button(page, "Stop")
    expect(progress).to_contain_text("Stopping: the metered change was \N{MINUS SIGN}500 kW")
    expect(get_card(page, "Tracking")).to_contain_text("Not yet at baseline")
    with expect_post(page, 0):
        pass
    page.evaluate("isLagging = false")
    expect(progress).to_contain_text("Stopped: the metered change was 5 kW")
    call_client(running_cluster.data_directory, lambda client: client.post_target(-0.1))
    expect(get_card(page, "Controlled by")).to_contain_text("Another client")
    expect(progress).to_contain_text("Running again")
    click_button(page, "Stop")
    expect(progress).to_contain_text(re.compile("Stopping, unless .* posts again"))
    expect(get_card(page, "Controlled by")).not_to_contain_text("Another client")
    with page.expect_response(lambda response: response.request.method == "POST"):
        click_button(page, "Stop")  # the second press must remember the other client
    page.wait_for_event("response", lambda response: "/overview" in response.url)
    assert progress.inner_text().startswith("Stopping, unless")
    call_client(running_cluster.data_directory, lambda client: client.post_target(-0.1))
    expect(progress).to_contain_text("Not stopped")


def test_dispatch_that_no_meter_answered_has_no_metered_power(page):
    for path in ("/v1/overview", "/v1/dispatches"):
        edit_responses(
            page,
            path,
            """(content) => (content.reports ?? content).dispatches?.forEach((report) => {
                report.metered_mw = report.metered_home_fraction = 0;
            })""",
        )
    post_target(page, -0.1)
    expect(get_card(page, "Tracking")).to_contain_text(re.compile("Not metered.*no meter answered"))
    open_view(page, "Dispatches")
    expect(page.locator("td[data-label=Metered]").first).to_have_text("no meter answered")


def test_estimate_that_meters_contradict_is_not_on_target(page):
    edit_responses(
        page,
        "/v1/overview",
        """({ reports }) => reports?.dispatches.forEach((report) => {
            Object.assign(report, { metered_mw: 0.2, metered_home_fraction: 1 });
        })""",
    )
    post_target(page, -0.1)
    expect(get_card(page, "Tracking")).to_contain_text("Meters disagree")


def reload_with_failing_path(page, path):
    page.route(f"**{path}", lambda route: route.abort())
    page.reload()
    page.wait_for_event("requestfailed", lambda request: request.url.endswith(path))
    page.unroute(f"**{path}")


def test_renewal_survives_reloads_that_interrupt_its_resumption(page):
    with expect_post(page, -0.2):
        post_target(page, -0.2)
    # Fixed wall time keeps a slow machine from counting as a suspended tab.
    page.clock.set_fixed_time(page.evaluate("Date.now() / 1000"))
    for path in ("/v1/overview", "/v1/dispatches"):
        reload_with_failing_path(page, path)
    page.reload()
    with expect_post(page, -0.2):
        expect(get_card(page, "Controlled by")).to_contain_text("This consoleRenewing")
    expect(page.locator("#notice")).to_be_hidden()


def test_failure_messages_end_with_the_outage(page):
    page.context.set_offline(True)
    post_target(page, -0.1)
    search_text(page, "Cell 1")
    for text in ("Search failed", "The renewal failed", "Stale data"):
        expect(page.get_by_text(text)).to_be_visible()
    expect(page.locator(".outcome").first).to_contain_text("Outcome unknown")
    page.context.set_offline(False)
    expect(page.get_by_text("The cluster now answers again")).to_be_visible()
    expect(page.get_by_text(re.compile("no node answers|Stale"))).to_have_count(0)


@pytest.mark.parametrize("character", ["\N{ZERO WIDTH SPACE}", "\N{RIGHT DOUBLE QUOTATION MARK}"])
def test_token_with_a_stray_character_leads_to_the_sign_in(running_cluster, character):
    config = read_client_config(running_cluster.data_directory)
    with open_page(config.get_console_url() + character) as page:
        expect(page.get_by_text("This token has a stray character")).to_be_visible()
        type_text(page.get_by_label("API token"), f" {config.token} ")
        expect(page.locator("#operator")).to_have_text("Shared token (operate)")


def test_operator_and_shed_work_are_shown(page):
    edit_responses(
        page,
        "/v1/overview",
        """(overview) => {
            overview.operator = "<b>operator-1";
            overview.status.load_shedding = { 0: [], 1: ["history_and_views", "replanning"] };
        }""",
    )
    expect(page.locator("#operator")).to_have_text("<b>operator-1 (operate)")
    expect(get_card(page, "Cluster")).to_contain_text("1 node overloaded")
    open_view(page, "Cluster")
    expect(page.locator("td[data-label='Slowed by overload']")).to_have_text(
        ["none", "history and views, replanning", "\N{EN DASH}"]
    )


@pytest.mark.parametrize(("fraction", "expected"), [(0.97, "Stopped"), (0.69, "Stopping")])
def test_stop_is_complete_only_if_nearly_all_homes_are_metered(page, fraction, expected):
    script = f"""async (fraction) => {{
        const {{ StopProgress }} = await import("/console/desk/stop.js");
        const store = ({CREATE_STORE})([["console", 0, 0, 0]]);
        store.capacity.lapsed_home_count = 0;
        Object.assign(store.reports[0], {{ metered_home_fraction: fraction, fallback_mw: 0 }});
        return new StopProgress(store, store.reports[0]).describeProgress()[0];
    }}"""

    assert page.evaluate(script, fraction).split(":")[0] == expected
