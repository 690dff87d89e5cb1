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
from tests.api.browser import open_page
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


def post_target(page, target_mw):
    page.get_by_label("Target in MW").fill(str(target_mw))
    page.get_by_label("renew every 4 s").check()
    page.get_by_role("button", name="Post target").click()


def check_drill_down(page):
    page.get_by_title(re.compile("^Feeder 2:")).first.click()
    page.get_by_role("link", name=re.compile("^Cell ")).first.click()
    expect(page.locator(".tile", has_text="Grant lease")).to_contain_text("s left")
    page.get_by_role("link", name=re.compile("^home-")).first.click()
    expect(page.locator("h1")).to_have_text(re.compile(r"Feeder 2 . Cell \d+ . home-\d+"))
    expect(page.locator(".tile", has_text="Envelope lease")).to_contain_text("s left")
    page.get_by_label("Id or name").fill("999")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text(re.compile("Not available.*999"))


def check_long_table_grows_on_scroll(page):
    page.evaluate("""async () => {
        const { createTable } = await import("/console/elements.js");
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
            const response = api.post("/mock", {}, { isIdempotent: true });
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


def test_user_dispatches_drills_down_and_starts_an_event(data_directory):
    config = read_client_config(data_directory)
    run_with_client(data_directory, lambda client: client.post_target(-1, request_id=MARKUP))
    with open_page(config.urls[0]) as page:
        page.get_by_label("API token").fill(ClusterDirectory(data_directory).load_tokens().read)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(".feeder-map a")).to_have_count(2 * 9)
        expect(page.get_by_role("button")).to_have_count(0)

        page.goto(config.get_console_url())
        post_target(page, -5000)
        expect(page.locator(".tile").first).to_contain_text("MW short")
        post_target(page, -2)
        expect(page.locator(".tile").first).to_contain_text("On target")
        assert config.token not in page.url

        check_drill_down(page)

        page.get_by_role("link", name="Dispatches").click()
        expect(page.get_by_role("cell", name=MARKUP)).to_be_visible()
        with page.expect_download() as download:
            page.get_by_role("button", name="CSV").click()
        assert MARKUP in download.value.path().read_text()
        check_long_table_grows_on_scroll(page)
        check_unauthorized_hedge_does_not_hide_a_report(page)

        page.get_by_role("link", name="Overview").click()
        page.get_by_role("button", name="Cut cells").click()
        expect(page.locator(".tile", has_text="Grid voltage")).to_contain_text(
            "10 cells unavailable"
        )


def test_console_outlives_its_node_and_marks_stale_data(data_directory):
    pids = [node.pid for node in run_with_client(data_directory, Client.get_status).nodes]
    with open_page(read_client_config(data_directory).get_console_url()) as page:
        connection, banner = page.locator("#connection"), page.get_by_role("alert")
        expect(connection).to_contain_text("Live from node")

        os.kill(pids[0], signal.SIGKILL)
        expect(connection).to_have_text(re.compile("Live from node [12]"))
        expect(page.locator(".node", has_text="Node 0")).to_contain_text("down")
        post_target(page, -2)
        expect(page.locator(".tile").first).to_contain_text("On target")

        with freeze_process(pids[1]):
            expect(banner).to_contain_text("Stale data: no answer from the dispatcher")
            with freeze_process(pids[2]):
                expect(banner).to_contain_text("Stale data: no answer from any node")
                expect(page.locator(".tile").last).to_have_css("filter", "grayscale(1)")
        expect(banner).to_be_hidden()
        check_renewal_without_page_timers(page)
