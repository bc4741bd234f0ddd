"""Each test that takes `page` runs in Chromium and in Firefox, against real processes."""

import re

import pytest
from playwright.sync_api import expect

from tests.console.dataset import SCHEMA, write_rows
from tests.support.browser import EXECUTABLE_NAMES, find_browser, start_browser
from tests.support.network import start_network

TIMEOUT_MS = 60_000
# What Chromium logs for a failed call, and Firefox for a failed connection to another replica.
# A response that lacks its CORS headers gets another reason, which fails the test.
FAILED_CALL_PATTERN = re.compile(
    r"^Failed to load resource|\(Reason: CORS request did not succeed\)\. Status code: \(null\)"
)
RECORD_VIOLATIONS = """addEventListener("securitypolicyviolation", (event) => {
  throw new Error(`${event.violatedDirective} blocked ${event.blockedURI}`);
})"""


@pytest.fixture(scope="module", params=EXECUTABLE_NAMES)
def browser_name(request):
    if find_browser(request.param) is None:
        pytest.skip(f"there is no {request.param} on PATH")
    return request.param


@pytest.fixture(scope="module")
def network_options():
    return {"coordinator_count": 1}


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name, network_options):
    """One per browser, so that each finds no saved release."""
    directory = tmp_path_factory.mktemp(browser_name)
    schema_path = directory / "schema.toml"
    schema_path.write_text(SCHEMA)
    options = {"budget": "rho=10", "replica_count": 1, **network_options}
    with start_network(directory, schema_path=schema_path, **options) as network:
        network.publish_all(source=write_rows(directory / "rows.csv"), as_of="2026-12-31")
        network.url = next(iter(network.urls.values()))
        yield network


@pytest.fixture(scope="module")
def browser(network, browser_name):
    """Starts after `network`: Playwright runs an event loop on this thread until it stops."""
    expect.set_options(timeout=TIMEOUT_MS)
    with start_browser(browser_name) as browser:
        yield browser


@pytest.fixture
def page(browser, network):
    """Fails the test on a script error, a CSP violation, a foreign URL or a token in a URL."""
    errors, urls = [], []
    # A generated cluster has its own certificate authority.
    with browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.add_init_script(RECORD_VIOLATIONS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda item: item.type == "error" and errors.append(item.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        assert page.locator("main img, dialog img").count() == 0
    assert [text for text in errors if not FAILED_CALL_PATTERN.search(text)] == []
    assert all(url.removeprefix("blob:").startswith(tuple(network.urls.values())) for url in urls)
    assert not any(network.token in url for url in urls)
