"""The console in Chromium, against a cluster of real processes."""

import contextlib
import os
import re
import signal

import pytest
from playwright.sync_api import expect

from cellvpp.api.client import Client
from cellvpp.cli.api_client import run_with_client
from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.runtime.credentials import read_client_config
from checks.harness.processes import block_until
from tests.api.browser import (
    click_button,
    expect_post,
    get_card,
    open_page,
    open_view,
    post_target,
    type_text,
)
from tests.live_cluster import start_cluster

UP_ARGUMENTS = ("--preset", "town", "--nodes", "3")
MARKUP = "<img src=x><b>name</b>"


@pytest.fixture
def data_directory(tmp_path):
    with start_cluster(tmp_path / "cluster", *UP_ARGUMENTS):
        yield tmp_path / "cluster"


@contextlib.contextmanager
def freeze_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def refuse_typed_target(route):
    """Refuse -1 MW only, because a renewal can precede it."""
    if (route.request.post_data_json or {}).get("export_change_mw") == -1:
        route.fulfill(status=409, json={"message": "mock refusal", "outcome_unknown": False})
    else:
        route.continue_()


def check_renewal_survives(page):
    """It starts when ticked late, and continues through a refused target and a reload."""
    page.get_by_label("Renew every 4 s").uncheck()
    post_target(page, -2)
    expect(page.get_by_text("Posted")).to_be_visible()
    with expect_post(page, -2):
        page.get_by_label("Renew every 4 s").check()
    with expect_post(page, -2):
        pass
    page.route("**/v1/dispatches", refuse_typed_target)
    post_target(page, -1)
    expect(page.get_by_text("Refused: mock refusal")).to_be_visible()
    page.unroute("**/v1/dispatches")
    with expect_post(page, -2):
        pass
    expect(get_card(page, "Can be held for").locator("strong")).to_contain_text(re.compile(r"\d"))
    expect(page.get_by_role("row", name="30 min")).to_contain_text("MW")
    page.reload()
    expect(get_card(page, "Controlled by")).to_contain_text("Renewing")
    expect(get_card(page, "Tracking")).to_contain_text(re.compile(r"On target.*metered .[12]"))


def check_second_console_takes_control_and_stops(page, console_url):
    with expect_post(page, -2) as renewal:
        second = page.context.new_page()
        second.goto(console_url)
    # The reload has changed the client id, and a warning about the earlier one would be repeated.
    expect(get_card(second, "Controlled by")).to_contain_text(renewal.value.json()["client_id"])
    second.get_by_label("Kind of target").select_option("Net export")
    type_text(second.get_by_label("Target in MW"), "5000")
    expect(second.locator(".confirmation")).to_contain_text(
        re.compile("following console-.*exceeds")
    )
    click_button(second, "Post anyway")
    expect(page.locator("#notice")).to_contain_text("took control")
    expect(get_card(page, "Controlled by")).to_contain_text("Another client")
    expect(get_card(page, "Target")).to_contain_text("5,000 MWNet export")
    expect(get_card(page, "Tracking")).to_contain_text(re.compile("short.*Cause: capacity"))
    renewals = []  # one is delayed until after the Stop
    second.route("**/v1/dispatches", lambda route: renewals.append(route), times=1)
    block_until(lambda: second.wait_for_timeout(50) or renewals)
    with page.expect_response(lambda response: response.request.method == "POST"):
        click_button(page, "Stop")
    renewals[0].continue_()
    expect(get_card(page, "Tracking")).to_contain_text("At baseline")
    expect(second.locator("#notice")).to_contain_text("took control")
    second.close()


def check_suspended_tab_does_not_post_again(page):
    with expect_post(page, -1):
        post_target(page, -1)
    expect(page.get_by_text("Posted")).to_be_visible()
    page.evaluate("() => { const getTime = Date.now; Date.now = () => getTime() + 60000; }")
    expect(page.locator("#notice")).to_contain_text("the tab was suspended")


def check_chart_keeps_its_zoom_and_scale(page):
    page.evaluate("""async () => {
        const { createChart } = await import("/console/charts.js");
        const construct = (Plot, options) => (window.plot = new Plot(...options));
        window.uPlot = new Proxy(uPlot, { construct });
        const series = [{ color: "blue" }, { color: "red", isClipped: true }];
        window.chart = createChart({ series, unit: "MW", xUnit: "" });
        chart.setData([[0], [1], [999999]]);
        document.querySelector("main").replaceChildren(chart.element);
    }""")
    area = page.locator(".u-over")
    area.hover()
    read_scales = "[plot.scales.x.min, plot.scales.x.max, plot.scales.y.max]"
    assert page.evaluate(read_scales) == pytest.approx([-0.5, 0.5, 1.1])
    page.evaluate("chart.setData([[0, 100], [1, 1], [1, 1]])")
    area.drag_to(area, source_position={"x": 100, "y": 50})
    zoomed_scales = page.evaluate(read_scales)
    page.evaluate("chart.setData([[0, 200], [1, 1], [1, 1]])")
    assert page.evaluate(read_scales) == zoomed_scales and zoomed_scales[1] < 60


def check_rankings_and_sorting(page):
    open_view(page, "Network")
    page.get_by_label("Rank", exact=True).select_option("Homes")
    page.get_by_label("Rank by").select_option("Most curtailed by any cause")
    get_card(page, "Ranking").get_by_role("link", name=re.compile("^home-")).first.click()
    expect(get_card(page, "Net export")).to_contain_text(re.compile(r"[1-9]\d*\skW of solar"))
    page.go_back()
    expect(page.get_by_label("Rank by")).to_have_value("curtailment")

    type_text(page.get_by_label("Id or name"), "Feeder-2")
    table = get_card(page, "Cells and their grants")
    table.get_by_role("button", name="Highest voltage").press("Enter")
    voltages = table.locator("td:nth-child(6)").all_inner_texts()
    assert voltages == sorted(voltages, reverse=True) and voltages[0] != voltages[-1]
    link = table.get_by_role("link", name=table.get_by_role("link").last.inner_text(), exact=True)
    link.press("Enter")
    expect(get_card(page, "Grant lease")).to_be_visible()
    page.go_back()
    expect(link).to_be_focused()
    expect(link).to_be_in_viewport()


def check_dispatch_pages(page):
    open_view(page, "Dispatches")
    expect(page.locator("tbody tr")).to_have_count(100)
    click_button(page, "Older")
    expect(page.get_by_role("cell", name=MARKUP)).to_be_visible()
    assert MARKUP in download_csv(page)
    page.get_by_label("Issued before").fill("2020-01-01T00:00")
    expect(page.get_by_text("no dispatch before this time")).to_be_visible()


def download_csv(page):
    with page.expect_download() as download:
        page.get_by_role("button", name="CSV").click()
    return download.value.path().read_text()


async def post_two_pages_of_targets(client):
    await client.post_target(-1, request_id=MARKUP)
    for _ in range(100):
        await client.post_target(-1)


def check_drill_down(page):
    open_view(page, "Network")
    expect(page.locator(".feeder-map a")).to_have_count(2 * 9)
    page.get_by_title(re.compile("^Feeder 2:")).first.click()
    page.get_by_role("link", name=re.compile("^Cell ")).first.click()
    expect(page.locator(".tile", has_text="Grant lease")).to_contain_text("s left")
    page.get_by_role("link", name=re.compile("^home-")).first.click()
    expect(page.locator("h1")).to_have_text(re.compile(r"Feeder 2 . Cell \d+ . home-\d+"))
    expect(page.locator(".tile", has_text="Envelope lease")).to_contain_text("s left")
    page.evaluate("location.hash = '#/feeders/999'")
    expect(page.get_by_role("alert")).to_contain_text(re.compile("Not available.*999"))


def check_long_table_grows_on_scroll(page):
    page.evaluate("""async () => {
        const { createTable } = await import("/console/table.js");
        const table = createTable({ Index: String });
        table.element.id = "long";
        document.querySelector("main").append(table.element);
        table.setItems([...Array(300).keys()]);
    }""")
    rows = page.locator("#long tbody tr")
    expect(rows).to_have_count(250)
    rows.last.scroll_into_view_if_needed()
    expect(rows.last).to_have_text("299")


def check_unauthorized_hedge_does_not_hide_a_report(page):
    results = page.evaluate("""async () => {
        const { ClusterApi, sleep } = await import("/console/api.js");
        const realFetch = window.fetch;
        const api = new ClusterApi("token");
        api.addNodes([{ url: `${location.origin}/rekeyed` }]);
        const postTarget = (answerFirstAttempt) => {
            window.fetch = async (url, options) => {
                if (!url.endsWith("/mock")) return realFetch(url, options);
                return url.includes("rekeyed") ? rejectToken() : answerFirstAttempt();
            };
            const response = api.post("/mock", {});
            return response.catch((error) => [error.status, error.isOutcomeUnknown]);
        };
        const rejectToken = () => Response.json({ outcome_unknown: false }, { status: 401 });
        const results = [
            await postTarget(() => sleep(1200).then(() => Response.json("report"))),
            await postTarget(() => Promise.reject(new TypeError("connection reset"))),
            await postTarget(rejectToken),
        ];
        window.fetch = realFetch;
        return results;
    }""")
    assert results == ["report", [503, True], [401, False]]


def check_renewal_without_page_timers(page):
    """A browser runs the timers of a hidden tab once a minute, and a target lapses after 12 s."""
    request_ids = set()

    def is_renewal(request):
        if request.method == "POST" and request.post_data_json["export_change_mw"] == -3:
            request_ids.add(request.post_data_json["request_id"])
        return len(request_ids) > 1

    page.evaluate("() => { window.setInterval = window.setTimeout = () => 0; }")
    with page.expect_request(is_renewal):
        post_target(page, -3)


def test_desk_renews_yields_and_stops(data_directory):
    config = read_client_config(data_directory)
    run_with_client(data_directory, post_two_pages_of_targets)
    with open_page(config.get_console_url()) as page:
        check_renewal_survives(page)
        assert config.token not in page.url
        check_second_console_takes_control_and_stops(page, config.get_console_url())
        check_suspended_tab_does_not_post_again(page)
        check_dispatch_pages(page)
        check_long_table_grows_on_scroll(page)
        check_unauthorized_hedge_does_not_hide_a_report(page)
        check_chart_keeps_its_zoom_and_scale(page)


def test_engineer_signs_in_ranks_and_finds_cut_cells(data_directory):
    config = read_client_config(data_directory)
    with open_page(config.urls[0]) as page:
        type_text(page.get_by_label("API token"), "wrong")
        expect(page.get_by_text("refused this token")).to_be_visible()
        type_text(
            page.get_by_label("API token"), ClusterDirectory(data_directory).load_tokens().read
        )
        expect(get_card(page, "Controlled by")).to_contain_text("Nobody")
        expect(page.get_by_role("button")).to_have_text(["Sign out"])
        check_rankings_and_sorting(page)
        check_drill_down(page)
        page.goto(f"{config.urls[0]}/#/homes/abc")
        expect(page.get_by_text("Page not found")).to_be_visible()
        click_button(page, "Sign out")
        expect(page.get_by_label("API token")).to_be_visible()

        page.goto(config.get_console_url())
        click_button(page, "Cut cells")
        expect(get_card(page, "Grid voltage")).to_contain_text("10 cells unavailable")
        open_view(page, "Network")
        expect(get_card(page, "Unreachable cells").get_by_role("link")).to_have_count(10)
        get_card(page, "Unreachable cells").get_by_role("link").first.click()
        expect(page.get_by_text("cut off from all its homes")).to_be_visible()
        expect(page.get_by_text("unavailable to its feeder")).to_be_visible()
        page.locator("h1").get_by_role("link").click()
        expect(page.get_by_text(re.compile("cells? unavailable: Cell"))).to_be_visible()
        open_view(page, "Desk")
        with page.expect_response(lambda response: response.status == 409):
            page.get_by_role("button", name="Kill a head").dblclick()


def test_console_outlives_its_node_and_marks_stale_data(data_directory):
    pids = [node.pid for node in run_with_client(data_directory, Client.get_status).nodes]
    with open_page(read_client_config(data_directory).get_console_url()) as page:
        connection, banner = page.locator("#connection"), page.get_by_role("alert")
        expect(connection).to_contain_text("Live from node")

        open_view(page, "Dispatches")
        os.kill(pids[0], signal.SIGSTOP)
        try:
            assert download_csv(page).startswith("sequence,")
        finally:
            os.kill(pids[0], signal.SIGKILL)
        expect(connection).to_have_text(re.compile("Live from node [12]"))
        open_view(page, "Cluster")
        expect(page.locator("tbody tr").first).to_contain_text("down")
        open_view(page, "Desk")
        post_target(page, -2)
        expect(get_card(page, "Tracking")).to_contain_text("On target")

        with freeze_process(pids[1]):
            expect(banner).to_contain_text("Stale data: no answer from the dispatcher")
            with freeze_process(pids[2]):
                expect(banner).to_contain_text("Stale data: no answer from any node")
                expect(page.locator(".tile").last).to_have_css("filter", "grayscale(1)")
        expect(banner).to_be_hidden()
        check_renewal_without_page_timers(page)
