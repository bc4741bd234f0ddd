"""Steps on the cohort builder's page."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import get_button, sign_in

# With a margin of 1, a sum of six cells has a standard deviation of about 1.5.
NOISE_BOUND = 10


def open_builder(page, network, token=None, margin=None):
    sign_in(page, f"{network.url}/#/cohort", token or network.token)
    expect(page.locator(".reading")).to_contain_text("Search for a concept")
    if margin:
        page.get_by_label("Margin of one count").fill(str(margin))


def get_region(page, title):
    return page.get_by_role("region", name=title, exact=True)


def add_concept(container, text, name):
    container.get_by_role("searchbox").first.fill(text)
    get_button(container, f"Add {name}").click()


def run_analysis(page, title):
    get_region(page, title).get_by_role("button", name="Run for").click()


def read_estimates(page, title, selector=""):
    estimates = get_region(page, title).locator(f"{selector} .estimate")
    expect(estimates.first).to_be_visible()
    return [float(text.replace(",", "").rstrip("%")) for text in estimates.all_inner_texts()]


def check_count(page, expected_count):
    run_analysis(page, "Count")
    assert read_estimates(page, "Count") == pytest.approx([expected_count], abs=NOISE_BOUND)
