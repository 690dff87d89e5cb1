"""What the network's screens state about limits, faults and model changes."""

import csv
import re

import pytest
from playwright.sync_api import expect

from cellvpp.runtime.credentials import read_client_config
from tests.api.browser import (
    call_client,
    click_button,
    edit_responses,
    get_card,
    open_page,
    open_view,
    search_text,
)
from tests.live_cluster import run_command, start_cluster, write_scenario


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    """A cluster in which every solar inverter ignores its envelope."""
    directory = tmp_path_factory.mktemp("console")
    grid = {"homes": 120, "solar_systems": 120, "cells": 6, "feeders": 2}
    scenario = write_scenario(directory, grid=grid, field={"noncompliant_fraction": 1.0})
    with start_cluster(directory / "cluster", "--scenario", scenario):
        yield directory / "cluster"


@pytest.fixture
def page(data_directory):
    with open_page(read_client_config(data_directory).get_console_url()) as page:
        yield page


def expect_condition(page, pattern):
    expect(page.locator(".condition", has_text=re.compile(pattern))).to_be_visible()


def test_ignored_limit_is_exceeded_on_every_page_that_it_concerns(page, data_directory):
    call_client(
        data_directory, lambda client: client.set_limit("storm", cells=[0], export_limit_mw=0)
    )
    open_view(page, "Limits")
    expect(page.locator("td[data-label=Export]")).to_contain_text("0 kW0 kW permitted")
    expect(page.locator("td[data-label=State]")).to_have_text("exceeded")
    for text in ("Feeder 0", "Cell 0"):
        search_text(page, text)
        expect(page.locator("h1")).to_have_text(re.compile(f"{text}$"))
        expect_condition(page, 'Operator limit "storm" on Cell 0.*exceeded')
        if text == "Feeder 0":
            expect(get_card(page, "Export headroom")).to_contain_text('limit "storm" also applies')
    page.locator(".condition").get_by_role("link", name="home-").first.click()
    expect_condition(page, "Its newest reading.*is above its export limit")
    expect_condition(page, 'Operator limit "storm"')
    call_client(data_directory, lambda client: client.delete_limit("storm"))
    expect(page.get_by_text('Operator limit "storm"')).to_have_count(0)


def test_every_misbehaving_home_is_listed_and_says_so_on_its_page(page):
    edit_responses(
        page,
        "/v1/anomalies",
        """(list, query) => {
            const firstId = query.get("first_id") ?? query.get("home") ?? 0;
            const ids = [...Array(120).keys()].slice(firstId);
            const figures = { evidence: "it exports 5,000 W", duration_s: 120, age_s: 3 };
            list.home_count = ids.length;
            list.homes = ids.slice(0, 100).map((id) => ({ id, name: `home-${id}`, ...figures }));
        }""",
    )
    edit_responses(
        page,
        "/v1/unresponsive-devices",
        """(list, query) => {
            const home = Number(query.get("cursor") ?? query.get("home"));
            list.devices = [{ home, home_name: `home-${home}`, cell: 5, kind: "battery" }];
            list.next_cursor = home ? null : 119;
        }""",
    )
    open_view(page, "Network")
    homes, devices = get_card(page, "Homes above"), get_card(page, "Unresponsive")
    expect(homes).to_contain_text("1 to 100 of 120")
    homes.get_by_label("Order").select_option("All, by id")
    for card in (homes, devices):
        card.get_by_role("button", name="Next").click()
        expect(card.get_by_role("link", name="home-119")).to_be_attached()
        expect(card.get_by_role("button", name="Next")).to_be_disabled()
        expect(card.get_by_role("button", name="Next")).to_be_focused()
    expect(homes).to_contain_text("101 to 120 of 120")
    devices.get_by_role("link", name="home-119").click()
    expect_condition(page, "Battery is unresponsive")
    expect_condition(page, "Above its limit.*it exports 5,000 W")


def test_refresh_keeps_the_sort_order_and_the_focus(page):
    page.evaluate("window.sign = 1")
    edit_responses(
        page,
        "/v1/cells/0",
        "({ homes }) => homes.forEach((home) => (home.voltage_pu = 1 + (sign * home.id) / 1000))",
    )
    search_text(page, "Cell 0")
    table = get_card(page, "Homes and their envelopes")
    table.get_by_role("button", name="Voltage").click()
    expect(table.get_by_role("link").last).to_have_text("home-0")
    table.get_by_role("link").last.focus()
    page.evaluate("sign = -1")
    expect(table.get_by_role("link").first).to_have_text("home-0")
    expect(table.get_by_role("link").first).to_be_focused()


def edit_homes(path):
    """Move home-1 to the bus of home-119, and remove home-2."""
    with path.open(encoding="utf-8-sig") as file:
        homes = {row["name"]: row for row in csv.DictReader(file)}
    homes["home-1"] |= {column: homes["home-119"][column] for column in ("cell", "bus")}
    del homes["home-2"]
    with path.open("w") as file:
        writer = csv.DictWriter(file, homes["home-1"])
        writer.writeheader()
        writer.writerows(homes.values())


def test_held_model_change_is_shown_confirmed_and_followed(page, data_directory, tmp_path):
    tables, options = tmp_path / "tables", ("--data-dir", data_directory)
    assert run_command("model", "export", tables, *options).returncode == 0
    edit_homes(tables / "homes.csv")
    for name in ("home-2", "home-1"):
        search_text(page, name)
        expect(page.locator("h1")).to_have_text(re.compile(f"Feeder 0 . Cell 0 . {name}"))
    result = run_command("model", "apply", tables, "--hold", "--yes", *options)
    assert result.returncode == 0, result.stderr
    version = re.search(r"version (\d+): prepared", result.stdout)[1]
    banner = page.locator("#model-change")
    expect(banner).to_contain_text(f"Model version {version} is prepared. It waits for an operator")
    banner.get_by_role("link").click()
    expect(get_card(page, "Model")).to_contain_text("Version 1 is active")
    click_button(page, "Activate")
    click_button(page, "Confirm activation")
    expect(get_card(page, "Model")).to_contain_text(
        re.compile(f"Version {version} is active.*119 homes")
    )
    expect(banner).to_be_hidden()
    page.go_back()
    expect(page.locator("h1")).to_have_text(re.compile("Feeder 1 . Cell 5 . home-1"))
    page.go_back()
    expect(page.get_by_role("alert")).to_have_text(
        "Not available: there is no home 2: it was removed"
    )
    expect(page.locator("h1")).to_be_hidden()
    open_view(page, "Log")
    expect(page.locator("td[data-label=Request]")).to_contain_text(
        ["Confirm the model change", "active on confirmation"]
    )
