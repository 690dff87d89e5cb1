"""A page in headless Chromium."""

import contextlib
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect, sync_playwright

from cellvpp.cli.api_client import run_with_client


@contextlib.contextmanager
def open_page(url, **context_options):
    """Yield the page at `url`, and fail if one of its scripts raised an error."""
    executable = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = (
            playwright.chromium.launch(executable_path=executable)
            .new_context(**context_options)
            .new_page()
        )
        errors = []
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(url)
        yield page
        assert errors == []


def type_text(field, text):
    field.clear()
    field.press_sequentially(text)
    field.press("Enter")


def get_card(page, title):
    return page.locator(".card", has=page.get_by_role("heading", name=re.compile(f"^{title}")))


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def open_view(page, name):
    page.locator("nav").get_by_role("link", name=name).click()


def post_target(page, target_mw):
    """Type a target, and confirm it if the console asks."""
    type_text(page.get_by_label("Target in MW"), str(target_mw))
    if page.get_by_role("button", name="Post anyway").is_visible():
        click_button(page, "Post anyway")


def expect_post(page, target_mw):
    def is_match(response):
        return (response.request.post_data_json or {}).get("export_change_mw") == target_mw

    return page.expect_response(is_match)


def call_client(data_directory, operation):
    """Run a client's `operation` on a thread, because Playwright owns this one's event loop."""
    with ThreadPoolExecutor() as executor:
        return executor.submit(run_with_client, data_directory, operation).result()


def search_text(page, text):
    type_text(page.get_by_label("Id or name"), text)


def edit_responses(page, path, edit_script):
    """Pass each later JSON response from `path` to the JavaScript function `edit_script`."""
    page.evaluate(
        f"""path => {{
            const previousFetch = fetch;
            window.fetch = async (url, options) => {{
                const response = await previousFetch(url, options);
                if (new URL(url).pathname !== path || !response.ok) return response;
                const content = await response.json();
                ({edit_script})(content, new URL(url).searchParams);
                return Response.json(content);
            }};
        }}""",
        path,
    )
