"""Saved cohorts and code sets in the builder, on a dataset without a vocabulary."""

import json

import pytest
from playwright.sync_api import expect

from tests.console.cohort_page import add_concept, get_region, open_builder
from tests.support.browser import download_file, get_button, hold_requests, sign_in
from tests.support.diagnoses import DIABETES, publish_extension, start_diagnosis_network


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name):
    with start_diagnosis_network(tmp_path_factory.mktemp(browser_name)) as network:
        with network.create_client() as client:
            client.cohorts.save("pinned", {"entry": DIABETES}, dataset="clinical", title="Pinned")
            comparison = {"kind": "entry", "column": "end", "minimum": "2020-01-05"}
            design = {"entry": DIABETES, "comparison": comparison}
            client.cohorts.save("compared", design, dataset="clinical", title="Compared")
        publish_extension(network)
        yield network


def open_saved_cohort(page, network, name):
    sign_in(page, f"{network.url}/#/cohort/{name}", network.token)
    expect(get_region(page, "Saved version")).to_be_visible()


def test_title_of_a_saved_set_hides_no_typed_code(page, network):
    with network.create_client() as client:
        fields = {"dataset": "clinical", "column": "conditions", "title": "Bleeding (K92.1)"}
        client.code_sets.save("bleeding", {"codes": ["K92.1"]}, **fields)
    open_builder(page, network)
    page.get_by_role("searchbox").first.fill("K92.1")
    expect(get_button(page, "Add Bleeding (K92.1)")).to_be_visible()
    get_button(page, "Add Code K92.1, as typed").click()
    expect(page.locator(".reading")).to_contain_text("first record of code K92.1")


def test_saved_filter_on_a_date_is_editable(page, network):
    design = {"entry": DIABETES | {"filters": [{"column": "start", "minimum": "2020-01-01"}]}}
    with network.create_client() as client:
        client.cohorts.save("dated", design, dataset="clinical", title="Dated")
    open_saved_cohort(page, network, "dated")
    expect(page.get_by_label("Lower comparison")).to_have_value("On or after")
    expect(page.locator(".reading")).to_contain_text("a start date on or after 2020-01-01")


def test_saved_version_keeps_its_definitions_after_an_extension(page, network):
    with network.create_client() as client:
        expected_definitions = client.cohorts.get("pinned").define
    open_saved_cohort(page, network, "pinned@1")
    expect(get_region(page, "Saved version")).to_contain_text("opens in its saved text form")
    expect(page.locator(".reading")).to_contain_text("which the text form defines")
    page.get_by_text("Text form", exact=True).click()
    text_form = json.loads(download_file(page, "Download the text form").read_text())
    assert text_form["define"] == expected_definitions


def test_saved_text_form_keeps_a_criterion_on_the_entry_record(page, network):
    open_saved_cohort(page, network, "compared@1")
    expect(get_region(page, "Saved version")).to_contain_text("opens in its saved text form")
    expect(page.locator(".reading")).to_contain_text(
        "Group A has an entry record with an end date on or after 2020-01-05"
    )


def test_saved_set_that_arrives_late_keeps_the_next_search(page, network):
    with network.create_client() as client:
        fields = {"dataset": "clinical", "column": "conditions", "title": "Reflux"}
        client.code_sets.save("reflux", {"codes": ["K21.0"]}, **fields)
    open_builder(page, network)
    with hold_requests(page, "**/v1/code-sets/reflux*"):
        add_concept(page, "reflux", "Reflux")
        page.get_by_role("searchbox").first.fill("I10")
    expect(page.locator(".selected")).to_contain_text("K21.0")
    assert page.get_by_role("searchbox").first.input_value() == "I10"


def test_saved_cohort_keeps_the_focus_when_later_results_arrive(page, network):
    open_builder(page, network)
    get_button(page, "Open").click()
    link, other_link = (page.get_by_role("link", name=name) for name in ("Pinned", "Compared"))
    expect(other_link).to_be_visible()
    with hold_requests(page, "**/v1/cohorts?*"):
        page.get_by_label("Search by title").fill("pinned")
        link.focus()
    expect(other_link).to_have_count(0)
    assert link.evaluate("(element) => element === document.activeElement")
