"""A page in headless Chromium."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright


@contextlib.contextmanager
def open_page(url):
    """Yield the page at `url`, and fail if one of its scripts raised an error."""
    executable = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error.stack))
        page.goto(url)
        yield page
        assert errors == []
