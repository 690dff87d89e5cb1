"""The console sends only what was asked for, and a confirmation covers only what it showed."""

import re

import pytest
from playwright.sync_api import expect

from cellvpp.api.client import Client
from cellvpp.deployment.cluster_directory import ClusterDirectory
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


@pytest.fixture
def data_directory(running_cluster):
    return running_cluster.data_directory


@pytest.fixture
def page(data_directory):
    call_client(data_directory, lambda client: client.post_target(0))
    with open_page(read_client_config(data_directory).get_console_url()) as page:
        expect(get_card(page, "Target")).to_contain_text("No change from the baseline")
        yield page


def hold_target(page, target_mw):
    """Return the bodies of later posts. The page's clock moves only when a test sets it."""
    page.clock.set_fixed_time(page.evaluate("Date.now() / 1000"))
    post_target(page, target_mw)
    expect(page.get_by_text(re.compile(r"\d Posted"))).to_be_visible()
    return record_posts(page)


def record_posts(page):
    bodies = []
    page.on(
        "request",
        lambda request: request.method == "POST" and bodies.append(request.post_data_json),
    )
    return bodies


def advance_clock(page, duration_s):
    page.clock.set_fixed_time(page.evaluate("Date.now() / 1000") + duration_s)


def wait_for_refreshes(page, refresh_count=4):
    """Refreshes are at least 2 s apart, so four span a renewal interval."""
    for _ in range(refresh_count):
        page.wait_for_event("response", lambda response: response.url.endswith("/v1/overview"))


def fail_attempts_past_expiry(page):
    """Let 14 s pass in steps that do not count as a suspension, and end the outage."""
    advance_clock(page, 7)
    for _ in range(2):  # the first can belong to a renewal that began before the clock moved
        with page.expect_request(lambda request: request.url.endswith("descending=true&limit=1")):
            pass
        page.wait_for_event("requestfailed", lambda request: request.method == "POST")
    advance_clock(page, 7)
    page.context.set_offline(False)


@pytest.mark.parametrize("is_posted_offline", [False, True])
def test_target_that_expired_in_an_outage_is_not_posted_again(page, is_posted_offline):
    hold_target(page, -0.2)
    page.context.set_offline(True)
    if is_posted_offline:
        post_target(page, -0.3)
    expect(page.locator("#notice")).to_contain_text("The renewal failed")
    fail_attempts_past_expiry(page)
    expect(page.locator("#notice")).to_contain_text("stopped renewing: the target expired")
    posts = record_posts(page)
    wait_for_refreshes(page)
    assert posts == []


def test_notice_of_an_expired_target_ends_with_the_next_target(page):
    hold_target(page, -0.2)
    page.context.set_offline(True)
    advance_clock(page, 17)
    expect(page.locator("#notice")).to_contain_text("stopped renewing")
    page.route("**/v1/**", lambda route: route.abort())
    post_target(page, -0.3)
    expect(page.locator(".outcome").first).to_contain_text("Outcome unknown")
    page.unroute("**/v1/**")

    assert "stopped renewing" not in page.locator("#notice").text_content()
    with expect_post(page, -0.3):
        page.context.set_offline(False)
    expect(page.locator("#notice")).to_be_hidden()


def test_stop_is_retried_through_an_outage(page):
    hold_target(page, -0.2)
    page.context.set_offline(True)
    click_button(page, "Stop")
    expect(page.locator("#notice")).to_contain_text("The Stop failed, and is being retried")

    with expect_post(page, 0):
        page.context.set_offline(False)

    expect(page.locator("#stop-progress")).to_contain_text("Stop")
    expect(page.locator("#notice")).to_be_hidden()


def test_other_desks_see_the_person_who_posted(page):
    edit_responses(page, "/v1/overview", "(overview) => (overview.operator = 'trader-1')")
    expect(page.locator("#operator")).to_contain_text("trader-1")

    with expect_post(page, -0.2) as response:
        post_target(page, -0.2)

    assert response.value.json()["client_id"].startswith("trader-1 (console-")


def test_limit_form_shows_progress_and_the_list_shows_who_set_a_long_name(page, data_directory):
    name = "W" * 64
    call_client(data_directory, lambda client: client.set_limit(name, cells=[0], export_limit_mw=9))
    open_view(page, "Limits")
    expect(page.locator("td[data-label='Set by']")).to_have_text("a shared token")
    expect(page.get_by_role("button", name=f"Lift {name}")).to_be_in_viewport(ratio=1)
    call_client(data_directory, lambda client: client.delete_limit(name))

    page.route("**/v1/search*", lambda route: None)  # never answered
    page.get_by_label("Name of the limit").fill("storm")
    page.get_by_label("Ids or names, one per line").fill("0")
    type_text(page.get_by_label("Total export limit (MW)"), "1")
    expect(page.get_by_text("Looking up the names")).to_be_visible()


def test_target_expires_and_data_is_stale_after_a_backward_clock_step(page):
    hold_target(page, -0.2)
    page.context.set_offline(True)
    expect(page.locator("#notice")).to_contain_text("The renewal failed")
    advance_clock(page, -3600)
    page.wait_for_event("requestfailed", lambda request: request.method == "POST")
    advance_clock(page, 7)
    expect(page.get_by_text("Stale data: no answer from any node")).to_be_visible()
    page.wait_for_event("requestfailed", lambda request: "descending=true&limit=1" in request.url)
    advance_clock(page, 7)
    expect(page.locator("#notice")).to_contain_text("stopped renewing: the target expired")


def test_target_expires_after_a_backward_clock_step_between_two_loads(page):
    hold_target(page, -0.2)
    module_url = re.compile(r"/console/clock\.js")
    now_s = page.evaluate("Date.now() / 1000")

    def step_clock(route):  # the old load has ended, and the new one has not read the clock
        page.clock.set_fixed_time(now_s - 3600)
        route.continue_()

    page.route(module_url, step_clock, times=1)
    with expect_post(page, -0.2):
        page.reload()
    page.context.set_offline(True)
    expect(page.locator("#notice")).to_contain_text("The renewal failed")
    fail_attempts_past_expiry(page)
    expect(page.locator("#notice")).to_contain_text("stopped renewing: the target expired")


def test_target_is_not_posted_under_the_next_token(page, data_directory):
    hold_target(page, -0.2)
    refusal = {"message": "unknown token", "outcome_unknown": False}
    page.route("**/v1/**", lambda route: route.fulfill(status=401, json=refusal))
    expect(page.get_by_text("The cluster refused this token")).to_be_visible()
    page.get_by_label("API token").fill(ClusterDirectory(data_directory).load_tokens().dispatch)
    posts = record_posts(page)
    page.get_by_label("API token").press("Enter")
    page.unroute("**/v1/**")
    expect(page.locator("#operator")).to_have_text("Shared token (dispatch)")
    wait_for_refreshes(page)
    assert posts == []
    expect(page.locator("#notice")).to_contain_text("stopped renewing")


def test_link_with_another_token_waits_for_the_stop(page, data_directory):
    hold_target(page, -0.2)
    open_link = f"location.hash = 'token={ClusterDirectory(data_directory).load_tokens().read}'"
    page.evaluate(open_link)
    expect(page.locator("#notice")).to_contain_text("Stop the renewed target before you sign in")
    with expect_post(page, 0) as response:
        click_button(page, "Stop")
    assert response.value.ok
    page.evaluate(open_link)
    expect(page.locator("#operator")).to_have_text("Shared token (read)")


def test_copy_of_a_tab_does_not_take_over_its_target(page):
    hold_target(page, -0.2)
    with page.context.expect_page() as opened:
        page.evaluate("void open(location.href)")  # copies the session storage, as a duplicate does
    copy = opened.value
    posts = record_posts(copy)
    expect(get_card(copy, "Controlled by")).to_contain_text("Another client")
    copy.reload()
    wait_for_refreshes(copy)
    assert posts == []
    copy.close()
    with expect_post(page, -0.2) as response:
        pass
    assert response.value.ok


def test_cleared_renewal_stays_clear_through_a_reload(page):
    renewal = page.get_by_label("Renew every 4 s")
    renewal.uncheck()
    posts = hold_target(page, -0.2)
    page.reload()
    wait_for_refreshes(page, 2)
    expect(renewal).not_to_be_checked()
    assert posts == []
    with expect_post(page, -0.2):
        renewal.check()


def freeze_reports(page):
    """Keep the page's overview at its present reports and time, as a slow refresh does."""
    edit_responses(
        page,
        "/v1/overview",
        "(overview) => overview.reports && Object.assign("
        "overview, JSON.parse(window.frozen ??= JSON.stringify(overview)))",
    )
    page.wait_for_function("() => window.frozen")


@pytest.mark.parametrize("is_store_behind", [False, True])
def test_post_asks_again_if_another_client_has_taken_control(page, data_directory, is_store_behind):
    confirmation = page.locator(".confirmation")
    edit_responses(  # the other client's target must not expire on a slow machine
        page,
        "/v1/overview",
        "({ reports }) => reports?.dispatches.forEach((report) => (report.valid_for_s = 600))",
    )
    if is_store_behind:
        freeze_reports(page)
    type_text(page.get_by_label("Target in MW"), "-800")
    expect(confirmation).to_contain_text("exceeds")
    report = call_client(data_directory, lambda client: client.post_target(-0.1))
    if not is_store_behind:
        expect(get_card(page, "Target")).to_contain_text("100 kW")
    click_button(page, "Post anyway")
    expect(confirmation).to_contain_text(f"The plant is following {report.client_id}.")
    with page.expect_response(lambda response: response.request.method == "POST") as response:
        click_button(page, "Post anyway")
    assert response.value.json()["sequence"] == report.sequence + 1


def test_confirmation_covers_the_renewals_of_the_client_that_it_named(page, data_directory):
    url, token = (config := read_client_config(data_directory)).urls[0], config.token

    def post_as_script(request_id):
        body = {"request_id": request_id, "client_id": "script", "export_change_mw": -0.1}
        headers = {"authorization": f"Bearer {token}"}
        assert page.request.post(f"{url}/v1/dispatches", data=body, headers=headers).ok

    post_as_script("first")
    expect(get_card(page, "Controlled by")).to_contain_text("script")
    freeze_reports(page)
    type_text(page.get_by_label("Target in MW"), "-0.2")
    expect(page.locator(".confirmation")).to_contain_text("following script")
    post_as_script("second")
    click_button(page, "Post anyway")
    expect(page.get_by_text(re.compile(r"\d Posted"))).to_be_visible()


def set_limit(data_directory, name, export_limit_mw):
    call_client(
        data_directory,
        lambda client: client.set_limit(name, cells=[0], export_limit_mw=export_limit_mw),
    )


def get_export_limits_mw(data_directory):
    limits = call_client(data_directory, Client.list_limits).limits
    return {limit.name: limit.export_limit_mw for limit in limits}


def test_limit_that_changed_under_a_confirmation_is_shown_again(page, data_directory):
    confirmation = page.locator(".confirmation")
    open_view(page, "Limits")
    page.get_by_label("Name of the limit").fill("storm")
    page.get_by_label("Ids or names").fill("id:0")
    type_text(page.get_by_label("export limit"), "5")
    expect(confirmation).to_contain_text("until lifted?")
    set_limit(data_directory, "storm", 0)
    click_button(page, "Confirm limit")
    expect(confirmation).to_contain_text(re.compile(r'changed.*replaces the limit "storm".* 0\skW'))
    assert get_export_limits_mw(data_directory) == {"storm": 0}
    click_button(page, "Confirm limit")
    expect(page.locator("td[data-label=Export]")).to_contain_text(re.compile(r"^5\sMW"))

    click_button(page, "Lift storm")
    set_limit(data_directory, "storm", 0)
    click_button(page, "Confirm lift")
    expect(confirmation).to_contain_text(re.compile(r'changed. Lift "storm".* 0\skW'))
    assert get_export_limits_mw(data_directory) == {"storm": 0}
    set_limit(data_directory, "unrelated", 9)
    click_button(page, "Confirm lift")
    expect(page.get_by_text('"storm" was lifted')).to_be_visible()
    assert get_export_limits_mw(data_directory) == {"unrelated": 9}


def test_link_to_the_limit_form_replaces_an_earlier_edit(page):
    members = page.get_by_label("Ids or names")
    for _ in range(2):
        search_text(page, "Cell 4")
        page.get_by_role("link", name="Set a limit").click()
        expect(members).to_have_value("id:4")
        members.fill("id:7")
