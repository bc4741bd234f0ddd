"""The cohort builder keeps what was typed, and marks every mistake at its field."""

import csv
import re

import pytest
from playwright.sync_api import expect

from tests.console.cohort_page import add_concept, get_region, open_builder, run_analysis
from tests.support.browser import download_file, get_button
from tests.support.cohorts import start_clinical_network

INTEGER_ERROR = re.compile("Enter a whole number")


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name):
    with start_clinical_network(tmp_path_factory.mktemp(browser_name)) as network:
        yield network


def add_step(page, network):
    open_builder(page, network)
    add_concept(page, "warfarin", "warfarin")
    get_button(page, "Add an exclusion step").click()
    step = page.get_by_role("group", name="Step 1")
    add_concept(step, "kidney", "Chronic kidney disease")
    return step


def check_text_is_kept(page, field, text):
    field.fill(text)
    page.reload()
    expect(field).to_have_accessible_description(INTEGER_ERROR)
    page.get_by_role("link", name="Network").click()
    expect(field).to_be_hidden()
    page.evaluate("history.back()")
    expect(field).to_have_accessible_description(INTEGER_ERROR)
    expect(field).to_have_value(text)
    expect(get_button(page, "Count: Run")).to_be_disabled()


def test_invalid_window_survives_reload_and_back(page, network):
    step = add_step(page, network)
    for window, texts in (
        ("until", ["2 years", "1,000", "0", "-730"]),
        ("after", ["730 days", "0", "99999"]),
        ("custom", ["a", "-99999"]),
    ):
        step.get_by_label("When").select_option(window)
        for text in texts:
            field = step.get_by_label("From day" if window == "custom" else "Within days")
            check_text_is_kept(page, field, text)
            expect(step.get_by_label("When")).to_have_value(window)


def test_empty_required_number_gets_no_default(page, network):
    add_step(page, network)
    get_button(page, "Add an outcome").click()
    add_concept(get_region(page, "Outcome"), "metformin", "metformin")
    for label in ("Records", "Days of follow-up", "Margin of one count"):
        check_text_is_kept(page, field := page.get_by_label(label), "")
        field.fill("200")
        expect(page.locator(".reading")).to_contain_text("Patients enter")


def test_every_mistake_is_marked_at_once(page, network):
    step = add_step(page, network)
    step.get_by_label("Records").fill("0")
    step.get_by_label("Within days").fill("x")
    for kind in ("age", "age", "patient", "event"):
        get_button(step, "Add a criterion to this step").click()
        step.get_by_label("Based on").last.select_option(kind)
    ages = step.get_by_role("group", name="Criterion 3")
    ages.get_by_label("At least").fill("70")
    ages.get_by_label("At most").fill("9")
    for field, text in (
        (step.get_by_label("Records").first, "Enter 1 or more"),
        (step.get_by_label("Within days").first, "Enter a whole number"),
        (step.get_by_role("group", name="Criterion 2").get_by_label("At least"), "Fill in"),
        (ages.get_by_label("At most"), "The minimum, 70, exceeds the maximum, 9"),
        (step.get_by_label("female"), "Tick at least one value"),
        (step.get_by_role("searchbox").last, "Search for a concept"),
    ):
        expect(field).to_have_accessible_description(re.compile(text))
    expect(page.locator(".reading")).to_contain_text("See 5 other marked fields too.")


def test_change_of_kind_or_window_erases_nothing(page, network):
    step, reading = add_step(page, network), page.locator(".reading")
    step.get_by_label("Within days").fill("730")
    expect(reading).to_contain_text("730 days before")
    text = reading.text_content()
    step.get_by_label("Based on").select_option("age")
    expect(reading).to_contain_text("Fill in")
    step.get_by_label("Based on").select_option("event")
    expect(reading).to_have_text(text)
    step.get_by_label("When").select_option("custom")
    expect(step.get_by_label("From day")).to_have_value("-730")
    expect(step.get_by_label("To day")).to_have_value("0")


def test_release_of_an_analysis_has_the_names_of_its_design(page, network):
    add_step(page, network)
    run_analysis(page, "Baseline table")
    get_region(page, "Baseline table").get_by_role("link", name="release").click()
    expect(page.locator("h1")).to_contain_text("Count by study_age: exists(cohort)")
    get_button(page, "Edit as new request").click()
    expect(page.get_by_label("study_age", exact=True)).to_be_visible()
    expect(get_button(page, "Open release")).to_be_visible()


def test_downloads_name_the_cohort_and_the_release(page, network):
    def download_rows():
        with download_file(page, "Download CSV").open(newline="", encoding="utf-8-sig") as file:
            return list(csv.DictReader(file))

    open_builder(page, network)
    add_concept(page, "diclofenac", "diclofenac")
    get_button(page, "Add an outcome").click()
    add_concept(get_region(page, "Outcome"), "metformin", "metformin")
    run_analysis(page, "Survival curve")
    link = get_region(page, "Survival curve").get_by_role("link", name="release")
    release_id = link.get_attribute("href").rpartition("/")[2]
    first, *others = download_rows()
    assert first["Cohort"].startswith("Patients enter at their first record of diclofenac")
    assert first["Release"] == release_id and "record of metformin" in first["Notes"]
    assert [row["Notes"] for row in others] == [""] * 6
    get_button(page, "Save").click()
    page.get_by_role("dialog").get_by_label("Title").fill('=Users, "new"')
    get_button(page.get_by_role("dialog"), "Save").click()
    expect(get_region(page, "Saved version")).to_contain_text("users-new@1")
    assert download_rows()[0]["Cohort"] == """'=Users, "new" (users-new@1)"""
    image = download_file(page, "Download image").read_text()
    assert 'Cohort: =Users, "new" (users-new@1)' in image and release_id[:40] in image
