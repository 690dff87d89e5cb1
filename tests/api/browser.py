"""A page in headless Chromium."""

import contextlib
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright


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
