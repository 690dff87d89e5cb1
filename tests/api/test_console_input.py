"""Keystrokes and pastes in browsers, against a cluster whose homes have street names."""

import re
from datetime import UTC, datetime

import msgspec
import pytest
from marionette_driver import By
from marionette_driver.keys import Keys
from msgspec.structs import replace
from playwright.sync_api import expect

from cellvpp.protocol.history import HistoryRow, HistoryView
from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import click_button, get_card, open_page, open_view, type_text
from tests.api.firefox import click_element, open_firefox, type_keys, wait_for_text
from tests.live_cluster import start_cluster, write_scenario

HOME_NAMES = [*(f"{number} Hill Road" for number in range(1, 20)), "3", "<b>A&B #1</b>"]
TABLES = {
    "buses.csv": "name,voltage_kv,source_voltage_pu\npole,0.4,1.03\nstreet,0.4,",
    "branches.csv": "from_bus,to_bus,resistance_ohm,reactance_ohm,name\npole,street,0.02,0.01,main",
    "homes.csv": "name,bus,solar_kw\n" + "".join(f"{name},street,5\n" for name in HOME_NAMES),
}
POSTED_MW = {
    "-8,5": -8.5,
    "\N{MINUS SIGN}8": -8,
    "\N{MINUS SIGN}0.25\N{NO-BREAK SPACE}MW": -0.25,
    "500kW": 0.5,
    " +1.5 gw ": 1500,
    "0,125": 0.125,
    "1e3": 1000,
}
REFUSAL_CAUSES = {
    "1,500": "is ambiguous. Write 1500 or 1.500",
    "1e7": "is too large",
    **dict.fromkeys(["8-", "1 5", "5 MWh", "1,234.5", "0x10", "1e999", "(8)"], "is not a power"),
}


@pytest.fixture(scope="module")
def console_url(tmp_path_factory):
    directory = tmp_path_factory.mktemp("console")
    for name, content in TABLES.items():
        (directory / name).write_text(content)
    scenario = write_scenario(directory, grid={"network": "."})
    with start_cluster(directory / "cluster", "--scenario", scenario):
        yield read_client_config(directory / "cluster").get_console_url()


def paste_text(field, text):
    field.page.context.grant_permissions(["clipboard-write"])
    field.clear()
    field.page.evaluate("text => navigator.clipboard.writeText(text)", text)
    field.press("ControlOrMeta+v")
    field.press("Enter")


def check_targets(page, enter_text):
    field, posts = page.get_by_label("Target in MW"), []
    page.on("request", lambda request: request.method == "POST" and posts.append(request))
    page.get_by_label("Renew every 4 s").uncheck()
    for text, cause in REFUSAL_CAUSES.items():
        enter_text(field, text)
        expect(page.get_by_text("Not posted")).to_contain_text(f'"{text}" {cause}')
    assert posts == []
    for text, expected_mw in POSTED_MW.items():
        with page.expect_response(lambda response: response.request.method == "POST") as response:
            enter_text(field, text)
            click_button(page, "Post anyway")
        assert response.value.json()["target_mw"] == expected_mw
        expect(page.get_by_text("Not posted")).to_have_count(0)


def check_home_search(page, enter_text):
    field, result = page.get_by_label("Id or name"), page.locator("#search-result")
    for text, name in {
        " 8 hill road": "8 Hill Road",
        "8": "9 Hill Road",
        "Home 0": "1 Hill Road",
        "17 hill": "17 Hill Road",
        HOME_NAMES[-1]: HOME_NAMES[-1],
    }.items():
        enter_text(field, text)
        expect(page.locator("h1")).to_have_text(re.compile(f". {name}$"))
    enter_text(field, "Hill Road")
    expect(result.get_by_role("link")).to_have_count(19)
    enter_text(field, "3")
    expect(result.get_by_role("link")).to_have_text(
        ["4 Hill Road (Home 3)", "3 (Home 19)", "13 Hill Road (Home 12)", "3 Hill Road (Home 2)"]
    )
    enter_text(field, "Cell 1")
    expect(result).to_contain_text('No feeder, cell or home matches "Cell 1"')
    assert page.url.endswith("#/homes/20")


def test_typed_and_pasted_text_is_understood_or_refused(console_url):
    for enter_text in (type_text, paste_text):
        with open_page(console_url, locale="de-DE") as page:
            check_targets(page, enter_text)
            check_home_search(page, enter_text)


def test_engineer_sets_and_lifts_a_limit_on_a_phone(console_url):
    with open_page(console_url, locale="de-DE", viewport={"width": 375, "height": 700}) as page:
        open_view(page, "Limits")
        page.get_by_label("Name of the limit").press_sequentially("<b>storm #1?")
        page.get_by_label("Applies to").select_option("Homes")
        members, export_limit = page.get_by_label("Ids or names"), page.get_by_label("export limit")
        type_text(members, "3")
        type_text(export_limit, "1,5 kW")
        expect(page.get_by_text("Not set")).to_contain_text("ambiguous. Write id:3 or id:19")
        type_text(members, "8 hill road\n\nname:3")
        type_text(export_limit, "15")
        expect(page.locator(".confirmation")).to_contain_text("2 homes (8 Hill Road, 3)")
        export_limit.fill("1,5 kW")
        expect(page.locator(".confirmation")).to_have_count(0)
        export_limit.press("Enter")
        with page.expect_response(lambda response: response.request.method == "PUT") as response:
            click_button(page, "Confirm limit")
        limit = response.value.json()
        assert (limit["homes"], limit["export_limit_mw"]) == ([7, 19], 0.0015)
        expect(page.get_by_role("cell", name="met", exact=True)).to_be_visible()
        assert page.evaluate("document.documentElement.scrollWidth") <= 375
        row = get_card(page, "Operator limits").locator("tbody tr")
        expect(row.get_by_role("link")).to_have_text(["8 Hill Road", "3"])
        assert row.evaluate("row => row.closest('.scroll').scrollWidth") <= 375
        click_button(page, "Lift <b>storm #1?")
        click_button(page, "Confirm lift")
        expect(page.get_by_text("No limit is in force")).to_be_visible()
        open_view(page, "Log")
        expect(page.locator("td[data-label=Request]")).to_have_text(
            [
                'Lift the limit "<b>storm #1?"',
                'Set the limit "<b>storm #1?" on 8 Hill Road, 3: total export at most 1.5 kW',
            ]
        )


def test_history_requests_the_local_day_and_names_the_cause(console_url):
    starts = [datetime(2026, 7, 1, 10, minute, tzinfo=UTC) for minute in (0, 5)]
    observed = HistoryRow(starts[0], 300, 0, 0, "operator_limit", "none", 1, 1.1, 0, 0, 400, 0, 0)
    observed = replace(
        observed,
        observed_s=240,
        estimated_s=60,
        status="partial",
        curtailed_operator_wh=100,
        export_operator_limit="storm",
    )
    rows = [observed, HistoryRow(starts[1], status="unavailable")]
    body = msgspec.json.encode(HistoryView(rows, [2], is_complete=False, observed_fraction=0.4))
    with open_page(console_url, timezone_id="Europe/Berlin") as page:
        type_text(page.get_by_label("Id or name"), "8 Hill Road")
        local_day = re.compile("homes/7/history.since=2026-06-30T22:00.*until=2026-07-01T22:00")
        page.route(local_day, lambda route: route.fulfill(body=body))
        history = get_card(page, "History")
        expect(history).to_be_visible()  # `press_sequentially` does not wait for that
        page.get_by_label("Day").press_sequentially("07012026")
        expect(history).to_contain_text("0.4 kWh by network limits, 0.1 kWh by operator limits")
        expect(history).to_contain_text("cover 40% of the time. For 60 s, power is an estimate")
        expect(history).to_contain_text("Incomplete: 1 period unavailable; no answer from node 2")
        expect(history.locator(".scroll tbody tr")).to_contain_text('the operator limit "storm"')
        expect(history.locator(".scroll tbody tr")).to_contain_text(
            "partial: 240 s, 60 s estimated"
        )
        expect(history.locator("canvas")).to_have_count(2)


def test_firefox_posts_stops_and_searches(console_url, tmp_path):
    with open_firefox(console_url, tmp_path, locale="de-DE") as browser:
        wait_for_text(browser, "main", "Post a target")
        field = browser.find_element(By.CSS_SELECTOR, "main input")
        field.send_keys("-800", Keys.ENTER)
        wait_for_text(browser, ".confirmation", "800")
        field.send_keys(Keys.END, Keys.BACK_SPACE, Keys.BACK_SPACE, ",5")
        assert browser.find_elements(By.CSS_SELECTOR, ".confirmation") == []
        field.send_keys(Keys.ENTER)
        click_element(browser, By.XPATH, "//button[.='Post anyway']")
        wait_for_text(browser, ".tile:nth-child(2)", "\N{MINUS SIGN}8.5")
        wait_for_text(browser, "main", "Posted")
        browser.refresh()
        wait_for_text(browser, ".tile", "Renewing every 4 s")
        click_element(browser, By.XPATH, "//button[.='Stop']")
        wait_for_text(browser, "main", "At baseline")
        assert len(browser.find_elements(By.TAG_NAME, "canvas")) == 3
        click_element(browser, By.LINK_TEXT, "Network")
        click_element(browser, By.XPATH, "//option[.='Homes']")
        wait_for_text(browser, "main", "Hill Road")
        type_keys(browser, "[name=text]", "8 hill road", Keys.ENTER)
        wait_for_text(browser, "h1", "8 Hill Road")
