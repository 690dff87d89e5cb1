"""A page in headless Firefox. Playwright drives only its own build, so this uses Marionette."""

import contextlib
import shutil
import subprocess

import pytest
from marionette_driver import By, errors
from marionette_driver.marionette import Marionette

from tests.live_cluster import block_until

# The element is absent, hidden or replaced, so the command had no effect.
NOT_READY_ERRORS = (
    errors.NoSuchElementException,
    errors.ElementNotInteractableException,
    errors.ElementClickInterceptedException,
    errors.StaleElementException,
)


@contextlib.contextmanager
def open_firefox(url, profile_directory, locale):
    executable = shutil.which("firefox-esr") or pytest.skip("firefox-esr is not on PATH")
    (profile_directory / "user.js").write_text(
        f'user_pref("marionette.port", 0); user_pref("intl.accept_languages", "{locale}");'
    )
    port_file = profile_directory / "MarionetteActivePort"
    command = [executable, "--headless", "--marionette", "--profile", profile_directory]
    with subprocess.Popen(command) as process:
        try:
            block_until(lambda: port_file.exists() and port_file.read_text(), timeout_s=60)
            browser = Marionette("127.0.0.1", int(port_file.read_text()))
            browser.start_session()
            browser.navigate(url)
            yield browser
            browser.delete_session()
        finally:
            process.terminate()


def retry_until_ready(action):
    """Marionette, unlike Playwright, does not wait for an element to be rendered."""

    def try_action():
        with contextlib.suppress(*NOT_READY_ERRORS):
            return action() is not False

    block_until(try_action, timeout_s=60)


def wait_for_text(browser, selector, text):
    def has_text():
        return any(text in match.text for match in browser.find_elements(By.CSS_SELECTOR, selector))

    retry_until_ready(has_text)


def click_element(browser, method, target):
    retry_until_ready(lambda: browser.find_element(method, target).click())


def type_keys(browser, selector, *keys):
    retry_until_ready(lambda: browser.find_element(By.CSS_SELECTOR, selector).send_keys(*keys))
