"""Headless browsers from PATH, and steps that the console's tests and benchmark share."""

import csv
import shutil
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.sync_api import expect, sync_playwright

from tests.support.network import wait_until

EXECUTABLE_NAMES = {
    "chromium": ("chromium", "chromium-browser", "google-chrome"),
    "firefox": ("firefox-esr", "firefox"),
}
LAUNCH_OPTIONS = {
    "chromium": {
        "args": [
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-gpu",
            "--disable-quic",
            "--disable-sync",
            "--no-first-run",
        ]
    },
    # This channel drives a stock Firefox over WebDriver BiDi, not Playwright's patched build.
    "firefox": {"channel": "moz-firefox"},
}


def find_browser(name):
    return next(filter(None, map(shutil.which, EXECUTABLE_NAMES[name])), None)


@contextmanager
def start_browser(name="chromium"):
    with sync_playwright() as playwright, TemporaryDirectory() as download_directory:
        options = {"downloads_path": download_directory, **LAUNCH_OPTIONS[name]}
        browser = playwright[name].launch(executable_path=find_browser(name), **options)
        browser.download_directory = Path(download_directory)
        try:
            yield browser
        finally:
            browser.close()


def sign_in(page, url, token):
    page.goto(url)
    enter_token(page, token)


def enter_token(page, token):
    page.get_by_label("Token", exact=True).fill(token)
    page.keyboard.press("Enter")


def get_button(page, name):
    return page.get_by_role("button", name=name, exact=True)


@contextmanager
def hold_requests(page, pattern, **response):
    """Delay matching requests, at least one, until the exit. `response` replaces the server's."""
    routes = []
    page.route(pattern, lambda route: routes.append(route))
    yield
    wait_until(lambda: page.evaluate("true") and routes)  # Handlers run only during a call.
    for route in routes:
        route.fulfill(**response) if response else route.continue_()


def wait_for_estimate(page):
    expect(page.locator("form:not(.stale) .cost")).to_be_visible()


def wait_for_release(page, network):
    """Return the document, once the page shows it as verified."""
    expect(page.get_by_text("signatures verified")).to_be_visible()
    return network.get_release(page.evaluate("location.hash").rpartition("/")[2]).json()


def submit_request(page, network):
    wait_for_estimate(page)
    get_button(page, "Release").click()
    return wait_for_release(page, network)


def download_file(page, button_name):
    """Watches the directory, because Playwright gets no download event from a stock Firefox."""
    directory = page.context.browser.download_directory
    for path in directory.iterdir():
        path.unlink()
    get_button(page, button_name).first.click()

    def find_download():
        paths = list(directory.iterdir())
        is_complete = len(paths) == 1 and paths[0].suffix not in (".crdownload", ".part")
        return is_complete and paths[0].stat().st_size and paths[0]

    return wait_until(find_download)


def download_csv(page):
    with download_file(page, "Download CSV").open(newline="") as file:
        return list(csv.DictReader(file))
