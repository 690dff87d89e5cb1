"""Keystrokes and pastes in Chromium, against a cluster whose homes have street names."""

import re

import pytest
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import open_page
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


def type_text(field, text):
    field.clear()
    field.press_sequentially(text)
    field.press("Enter")


def paste_text(field, text):
    field.page.context.grant_permissions(["clipboard-write"])
    field.clear()
    field.page.evaluate("text => navigator.clipboard.writeText(text)", text)
    field.press("ControlOrMeta+v")
    field.press("Enter")


def check_targets(page, enter_text):
    field, posts = page.get_by_label("Target in MW"), []
    page.on("request", lambda request: request.method == "POST" and posts.append(request))
    for text, cause in REFUSAL_CAUSES.items():
        enter_text(field, text)
        expect(page.get_by_text("Not posted")).to_contain_text(f'"{text}" {cause}')
    assert posts == []
    for text, expected_mw in POSTED_MW.items():
        with page.expect_response(lambda response: response.request.method == "POST") as response:
            enter_text(field, text)
        assert response.value.json()["target_mw"] == expected_mw
        expect(page.get_by_text("Not posted")).to_have_count(0)


def check_home_search(page, enter_text):
    field, result = page.get_by_label("Id or name"), page.locator("#search-result")
    page.get_by_label("Kind", exact=True).select_option("Home")
    for text, name in {
        " 8 hill road": "8 Hill Road",
        "8": "9 Hill Road",
        HOME_NAMES[-1]: HOME_NAMES[-1],
    }.items():
        enter_text(field, text)
        expect(page.locator("h1")).to_have_text(re.compile(f". {name}$"))
    enter_text(field, "8 Hill")
    expect(result).to_contain_text('No home is named "8 Hill"')
    enter_text(field, "3")
    expect(result.get_by_role("link")).to_have_text(["id 3", "3 (id 19)"])
    page.get_by_label("Kind", exact=True).select_option("Cell")
    enter_text(field, "0 Hill Road")
    expect(result).to_contain_text("No cell is named")
    assert page.url.endswith("#/homes/20")


def test_typed_and_pasted_text_is_understood_or_refused(console_url):
    for enter_text in (type_text, paste_text):
        with open_page(console_url) as page:
            check_targets(page, enter_text)
            check_home_search(page, enter_text)
