import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

PHONE_SIZE = {"width": 360, "height": 740}
TIMEOUT_MS = 120_000


@pytest.fixture(scope="module")
def browser():
    assert shutil.which("chromium"), "chromium is missing: run scripts/test, which installs it"
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser):
    """An uncaught error in the page fails the test."""
    errors = []
    with browser.new_context(timezone_id="Asia/Tokyo") as context:
        context.set_default_timeout(TIMEOUT_MS)
        opened = context.new_page()
        opened.on("pageerror", lambda error: errors.append(error))
        yield opened
    assert errors == []


def find_overflow(page):
    """Return the text of each element that passes the right edge of the screen, or is cut off."""
    return page.locator("body *:not(svg *, option)").evaluate_all(
        """elements => elements.filter(element =>
             element.getBoundingClientRect().right > document.documentElement.clientWidth
             || (element.clientWidth && element.scrollWidth > element.clientWidth + 1)
           ).map(element => element.textContent)"""
    )
