"""The default margin and output, refinement, and saved answers that are more precise."""

import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from tests.console.dataset import get_charged
from tests.support.api import create_analyst
from tests.support.browser import (
    get_button,
    sign_in,
    submit_request,
    wait_for_estimate,
    wait_for_release,
)
from tests.support.network import run_command


@pytest.fixture
def token(network):
    return create_analyst(network, quota={"patients": "default"})


def set_policy(network, *options):
    for site in network.sites:
        run_command("site", "policy", network.directory / site, "--dataset", "patients", *options)


def get_margin(document):
    (cell,) = document["statistics"][0]["pooled"]
    return cell["high"] - cell["estimate"]


def confirm_dialog(page):
    expect(page.locator("dialog:not(.opening)")).to_be_visible()
    page.get_by_role("button", name="Spend").click()


def test_default_quota_buys_100_default_counts_or_means(page, network, token):
    sign_in(page, network.url, token)
    expect(page.get_by_label("Value")).to_have_value("62")
    expect(page.get_by_label("Output")).to_have_value("sites")
    expect(page.locator(".summary")).to_contain_text("You have 100 such answers left.")
    expect(page.locator(".summary")).to_contain_text("Rho measures privacy loss")
    assert get_margin(submit_request(page, network)) == 62
    page.get_by_role("link", name="New request").click()
    page.get_by_label("Kind").select_option("mean")
    expect(page.locator(".summary")).to_contain_text("You have 99 such answers left.")


def test_administrator_sets_the_default_margin(page, network):
    sign_in(page, f"{network.url}/#/analysts", network.token)
    for text, expected_margin in (("200", "200"), ("", "62")):
        page.get_by_role("link", name="Analysts").click()
        get_button(page, "Edit margin: patients").click()
        margin = page.get_by_label("Margin of a count")
        for invalid_text in ("1.5", "2000000"):
            margin.fill(invalid_text)
            margin.press("Enter")
            expect(margin).to_have_attribute("aria-invalid", "true")
        margin.fill(text)
        margin.press("Enter")
        expect(page.get_by_text(f"±{expected_margin}")).to_be_visible()
        page.get_by_role("link", name="New request").click()
        expect(page.get_by_label("Value")).to_have_value(expected_margin)


def test_output_is_pooled_where_the_stewards_allow_it(page, network, token):
    set_policy(network, "--pooled-max-colluding", 0)
    try:
        sign_in(page, network.url, token)
        expect(page.get_by_label("Output")).to_have_value("pooled")
        page.get_by_label("Where").fill("age = 5")
        expect(page.locator(".summary")).to_contain_text("You have 200 such answers left.")
        assert submit_request(page, network)["format"] == 2
        expect(page.locator(".refinement")).to_contain_text("±31 costs rho 0.002.")
    finally:
        set_policy(network, "--pooled-max-colluding", "none")


def test_refinement_charges_its_price_and_is_then_offered_for_free(page, network, token):
    sign_in(page, network.url, token)
    page.get_by_label("Where").fill("age = 6")
    coarse_id, charged = submit_request(page, network)["id"], get_charged(network)
    offer = "Refining to ±31 costs rho 0.004."
    expect(page.locator(".refinement")).to_contain_text(f"{offer} You have 24 such answers left.")
    get_button(page, "Refine").click()
    expect(page.get_by_role("dialog")).to_contain_text(offer)
    assert get_charged(network) == charged
    confirm_dialog(page)
    expect(page.locator(".refinement")).to_contain_text("Refining to ±15")
    document = wait_for_release(page, network)
    assert (get_margin(document), get_charged(network) - charged) == (31, Decimal("0.004"))

    link = page.get_by_role("link", name="more precise answer (±31), for free")
    page.evaluate(f"location.hash = '#/releases/{coarse_id}'")
    expect(link).to_have_attribute("href", f"#/releases/{document['id']}")
    page.get_by_role("link", name="New request").click()
    page.get_by_label("Value").fill("190")
    wait_for_estimate(page)
    expect(link).to_have_attribute("href", f"#/releases/{document['id']}")
    get_button(page, "Release").click()
    expect(page.get_by_role("dialog")).to_contain_text("at least as precise, and free")


def test_required_purpose_is_requested_at_its_field(page, network, token):
    set_policy(network, "--require-purpose")
    try:
        sign_in(page, network.url, token)
        page.get_by_label("Where").fill("age = 7")
        purpose = page.get_by_label("Purpose")
        expect(purpose).to_have_accessible_description(re.compile("Enter a purpose"))
        page.get_by_label("Kind").select_option("mean")
        page.get_by_label("Where").fill("agee = 7")
        expect(page.locator("[aria-invalid]")).to_have_count(2)
        page.get_by_label("Where").fill("age = 7")
        purpose.fill("Study 7")
        coarse_id = submit_request(page, network)["id"]
        expect(page.locator(".refinement")).to_contain_text("Refining to half the margins")
        expect(purpose).to_have_value("Study 7")
        purpose.fill("")
        get_button(page, "Refine").click()
        expect(purpose).to_have_attribute("aria-invalid", "true")
        purpose.fill("Study 8")
        get_button(page, "Refine").click()
        confirm_dialog(page)
        page.wait_for_function("id => !location.hash.endsWith(id)", arg=coarse_id)
        (result,) = wait_for_release(page, network)["statistics"]
        assert Decimal(result["definition"]["rho"]) in (Decimal("0.004"), Decimal("0.005"))
    finally:
        set_policy(network, "--no-require-purpose")
