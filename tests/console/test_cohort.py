"""The cohort builder on the demo's event dataset. Counts are checked against the source rows."""

import csv
import json
import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from tests.console.cohort_page import (
    NOISE_BOUND,
    add_concept,
    check_count,
    get_region,
    open_builder,
    read_estimates,
    run_analysis,
)
from tests.console.dataset import MARKUP, get_charged
from tests.support.api import create_analyst
from tests.support.browser import download_file, get_button, sign_in
from tests.support.cohorts import (
    build_exists_sql,
    count_new_users,
    select_value,
    start_clinical_network,
)

MAX_TAB_COUNT = 80


@pytest.fixture(scope="module")
def network(tmp_path_factory, browser_name):
    with start_clinical_network(tmp_path_factory.mktemp(browser_name)) as network:
        yield network


def press_tab_until(page, locator):
    expect(locator).to_be_visible()
    for _ in range(MAX_TAB_COUNT):
        if locator.evaluate("(element) => element === document.activeElement"):
            return
        page.keyboard.press("Tab")
    pytest.fail(f"Tab does not reach {locator}")


def type_into(page, locator, text):
    press_tab_until(page, locator)
    page.keyboard.press("Control+a")
    page.keyboard.type(text)


def press_button(page, locator):
    expect(locator).to_be_enabled()
    press_tab_until(page, locator)
    page.keyboard.press("Enter")


def type_concept(page, text, name):
    """Search in the focused field, and add the concept `name` with the arrow keys."""
    expect(page.locator("input[type=search]:focus")).to_be_visible()
    page.keyboard.type(text)
    expect(get_button(page, f"Add {name}")).to_be_visible()
    page.keyboard.press("ArrowDown")
    # The results may be those of a prefix. The focus moves when the last search has ended.
    expect(page.locator(".concepts li button:focus")).to_be_visible()
    for _ in range(page.locator(".concepts li").count()):
        if page.evaluate("document.activeElement.ariaLabel") == f"Add {name}":
            break
        page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    expect(page.get_by_text(f"Added {name}.")).to_be_visible()


def test_study_with_an_outcome_by_keyboard_and_without_codes(page, network):
    charged = get_charged(network)
    open_builder(page, network)
    press_tab_until(page, page.get_by_label("Search for the entry"))
    type_concept(page, "nsaid", "Non-steroidal anti-inflammatory drugs (NSAIDs)")
    type_into(page, page.get_by_label("Days observed before"), "365")
    press_button(page, get_button(page, "Add an exclusion step"))
    type_concept(page, "kidney", "Chronic kidney disease")
    type_into(page, page.get_by_label("Within days"), "730")
    press_button(page, get_button(page, "Add an outcome"))
    type_concept(page, "bleeding", "Gastrointestinal bleeding and other digestive diseases")
    type_into(page, page.get_by_label("Days of follow-up"), "730")
    press_button(page, get_button(page, "Compare two groups"))
    type_concept(page, "coxibs", "Coxibs")
    type_into(page, page.get_by_label("Margin of one count"), "1")
    expect(page.locator(".reading")).to_contain_text(
        "Exclude those who have at least 1 record of Chronic kidney disease (N18, with its 1 "
        "narrower concept) in conditions, on or in the 730 days before the day of entry."
    )

    for title in ("Count", "Attrition", "Baseline table", "Incidence", "Survival curve"):
        button = get_region(page, title).get_by_role("button", name="Run for rho")
        price = Decimal(button.inner_text().split()[-1])
        assert get_charged(network) == charged
        press_button(page, button)
        expect(page.get_by_label(f"{title}: result")).to_be_focused()
        charged += price
    assert get_charged(network) == charged

    has_kidney_disease = build_exists_sql("conditions", "N18%", "entry - x.start BETWEEN 0 AND 730")
    steps = ["prior_days >= 365", f"NOT {has_kidney_disease}"]
    assert read_estimates(page, "Count") == pytest.approx(
        [count_new_users(network, *steps)], abs=NOISE_BOUND
    )
    assert read_estimates(page, "Attrition", "td:nth-child(3)") == pytest.approx(
        [count_new_users(network, *steps[:index]) for index in range(3)], abs=NOISE_BOUND
    )
    groups = [[*steps, "has_coxib"], [*steps, "NOT has_coxib"]]
    assert read_estimates(page, "Baseline table", "tr:last-child")[::2] == pytest.approx(
        [count_new_users(network, *group, "sex = 'male'") for group in groups], abs=NOISE_BOUND
    )
    assert read_estimates(page, "Incidence", "td:nth-child(3)") == pytest.approx(
        [count_new_users(network, *group, "has_bled") for group in groups], abs=NOISE_BOUND
    )
    crude, adjusted = read_estimates(page, "Incidence")[-2:]
    assert 0.4 < adjusted < 0.65 < crude
    expect(get_region(page, "Survival curve").locator("polyline")).to_have_count(2)
    # Kaplan and Meier's estimate, from which a life table differs slightly.
    survival_sql = """SELECT 100 * product(1 - events / at_risk) FROM (
        SELECT sum(has_bled::INT) AS events, sum(count(*)) OVER (ORDER BY days DESC) AS at_risk
        FROM new_users WHERE {} GROUP BY days)"""
    assert read_estimates(page, "Survival curve", "tr:last-child")[::2] == pytest.approx(
        [select_value(network, survival_sql.format(" AND ".join(group))) for group in groups],
        abs=0.3,
    )
    assert "<polyline" in download_file(page, "Download image").read_text()

    page.reload()
    expect(page.get_by_text("From the signed release")).to_have_count(5)
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert get_charged(network) == charged


def test_hierarchy_exclusion_and_text_form(page, network):
    open_builder(page, network, margin=1)
    page.get_by_label("Search for the entry").fill("m01ah01")
    get_button(page, "Hierarchy of celecoxib").click()
    broader = page.get_by_role("group", name="Broader")
    broader.get_by_role("button", name="Hierarchy of Coxibs").click()
    narrower = page.get_by_role("group", name="Narrower").locator("li")
    expect(narrower).to_contain_text(["celecoxib", "etoricoxib"])
    get_button(page, "Add Coxibs").click()
    get_button(page, "Leave out etoricoxib").click()
    expect(page.get_by_label("Type of record")).to_have_value("drugs")
    expect(page.locator(".reading")).to_contain_text("but not etoricoxib")
    expected_count = count_new_users(network, build_exists_sql("drugs", "M01AH01"))
    check_count(page, expected_count)
    with download_file(page, "Download CSV").open(newline="") as file:
        (row,) = csv.DictReader(file)
    assert [float(row["Patients (estimate)"])] == read_estimates(page, "Count")

    page.get_by_text("Text form", exact=True).click()
    path = download_file(page, "Download the text form")
    with network.create_client() as client:
        assert client.count("clinical", cohort=path, rho="1000").pooled.estimate == expected_count

    page.get_by_label("Margin of one count").fill("50")
    get_button(page, "Show a saved, more precise answer, for free").click()
    assert read_estimates(page, "Count") == pytest.approx([expected_count], abs=NOISE_BOUND)
    page.get_by_label("Margin of one count").fill("1")
    page.get_by_label("With 2 narrower concepts").uncheck()
    assert get_region(page, "Count").locator(".estimate").count() == 0
    expect(page.locator(".reading")).to_contain_text("without its 2 narrower concepts")
    check_count(page, 0)


def test_steps_with_values_counts_and_patient_fields(page, network):
    open_builder(page, network, margin=1)
    add_concept(page, "anti-inflammatory", "Non-steroidal anti-inflammatory drugs (NSAIDs)")
    get_button(page, "Add an inclusion step").click()
    step = page.get_by_role("group", name="Step 1")
    add_concept(step, "hba1c", "HbA1c (glycated haemoglobin) in percent")
    step.get_by_label("When").select_option("custom")
    step.get_by_label("From day").fill("400")
    step.get_by_label("To day").fill("-400")
    get_button(step, "Limit by a value").click()
    expect(page.locator(".reading")).to_contain_text("Step 1, Criterion 1: The window starts")
    expect(step.get_by_label("Lower limit")).to_have_accessible_description(re.compile("Fill in"))
    step.get_by_label("Lower limit").fill("6,5")
    expect(step.get_by_role("alert")).to_contain_text(["The window starts", "without commas"])
    step.get_by_label("Lower limit").fill("6.5")
    expect(step.get_by_role("alert")).to_have_text(
        ["The window starts on day 400, after its end, -400."]
    )
    expect(get_button(page, "Count: Run")).to_be_disabled()
    step.get_by_label("Lower comparison").select_option("More than")
    step.get_by_label("From day").fill("-400")
    step.get_by_label("To day").fill("400")
    get_button(step, "Add a criterion to this step").click()
    criterion = step.get_by_role("group", name="Criterion 2")
    add_concept(criterion, "diclofenac", "diclofenac")
    criterion.get_by_label("When").select_option("any")
    criterion.get_by_label("How many").select_option("exactly")
    criterion.get_by_label("Records").fill("2")
    get_button(page, "Add an exclusion step").click()
    step = page.get_by_role("group", name="Step 2")
    step.get_by_label("Based on").select_option("patient")
    step.get_by_label("male", exact=True).check()
    get_button(step, "Add a criterion to this step").click()
    step.get_by_label("Based on").last.select_option("age")
    step.get_by_label("At most").fill("64")
    step.get_by_label("Matching").select_option("all")
    reading = page.locator(".reading")
    expect(reading).to_contain_text("with a value above 6.5")
    expect(reading).to_contain_text("sex “male”; and an age at entry of 64 or less")
    text = reading.text_content()

    page.reload()
    expect(reading).to_have_text(text)
    has_result = build_exists_sql("labs", "4548-4", "value > 6.5 AND abs(x.start - entry) <= 400")
    has_two_records = """(SELECT count(*) FROM drugs x
        WHERE x.patient_id = new_users.patient_id AND code = 'M01AB05') = 2"""
    included = f"{has_result} OR {has_two_records}"
    check_count(page, count_new_users(network, included, "NOT (sex = 'male' AND age <= 64)"))
    get_button(page, "Remove step 2").click()
    check_count(page, count_new_users(network, included))


def test_search_offers_no_guess_and_a_change_of_type_loses_nothing(page, network):
    open_builder(page, network)
    page.get_by_role("searchbox").fill("XYZ-2")
    expect(page.get_by_text("Nothing in the vocabulary matches")).to_be_visible()
    assert page.locator(".concepts li").count() == 0
    page.get_by_role("searchbox").fill("GI bleed")
    expect(page.get_by_text("These have one of them")).to_be_visible()
    get_button(page, "Add Gastrointestinal bleeding, unspecified").click()
    add_concept(page, "K21*", "Code K21*, as typed")
    reading = page.locator(".reading")
    expect(reading).to_contain_text("(K92.2) or any code that starts with K21")
    text = reading.text_content()
    page.get_by_label("Type of record").select_option("drugs")
    expect(reading).to_contain_text("Search for a concept")
    expect(page.get_by_text("The concepts for Conditions return")).to_be_visible()
    page.get_by_label("Type of record").select_option("conditions")
    expect(reading).to_have_text(text)
    get_button(page, "Add a characteristic").click()
    add_concept(page.get_by_role("group", name="Characteristic 1"), "warfarin", "warfarin")
    expect(reading).to_contain_text("baseline table counts who has at least 1 record of warfarin")


def test_curve_that_falls_into_the_noise_has_a_low_upper_limit(page, network):
    open_builder(page, network, margin=20)
    add_concept(page, "diabetes", "Type 2 diabetes")
    get_button(page, "Add an outcome").click()
    add_concept(get_region(page, "Outcome"), "metformin", "metformin")  # It follows in 14 days.
    run_analysis(page, "Survival curve")
    region = get_region(page, "Survival curve")
    expect(region).to_contain_text("median time to the outcome is between day 0 and day 61")
    expect(region.locator("svg").get_by_text("0%", exact=True)).to_be_visible()
    upper_limit = region.locator("tr:last-child .range").first.inner_text().split()[-1]
    assert float(upper_limit.rstrip("%")) < 15


def test_quota_is_shown_before_spending(page, network):
    token = create_analyst(network, quota={"clinical": "0.01"})
    open_builder(page, network, token=token, margin=1)
    add_concept(page, "warfarin", "warfarin")
    region = get_region(page, "Count")
    expect(region).to_contain_text("Would be refused")
    expect(region.get_by_role("button")).to_be_disabled()
    page.get_by_label("Margin of one count").fill("30")
    expect(region).to_contain_text(re.compile(r"Costs .* \d\d(\.\d)?% of your remaining quota"))
    charged = get_charged(network)
    region.get_by_role("button").click()
    expect(page.get_by_role("dialog")).to_contain_text("of your remaining quota")
    page.keyboard.press("Escape")
    expect(region.get_by_role("button", name="Run for")).to_be_enabled()
    assert get_charged(network) == charged


def test_pending_analysis_names_the_site_and_finishes(page, network):
    open_builder(page, network, margin=1)
    add_concept(page, "metformin", "metformin")
    network.pause_node("site-02-r1")
    try:
        run_analysis(page, "Count")
        expect(get_region(page, "Count")).to_contain_text("Waiting for site-02")
    finally:
        network.resume_node("site-02-r1")
    expected_count = select_value(network, "SELECT count(*) FROM drugs WHERE code = 'A10BA02'")
    assert read_estimates(page, "Count") == pytest.approx([expected_count], abs=NOISE_BOUND)


def test_unsuitable_files_are_refused_and_keep_the_draft(page, network, tmp_path):
    open_builder(page, network)
    add_concept(page, "ramipril", "ramipril")
    for name, content, expected_text in (
        ("notes.txt", "patients", "not hold a JSON object"),
        ("atlas.json", json.dumps({"PrimaryCriteria": {}}), "needs a dataset with the OMOP schema"),
    ):
        (tmp_path / name).write_text(content)
        page.locator("input[type=file]").set_input_files(tmp_path / name)
        expect(page.get_by_role("alert")).to_contain_text(expected_text)
    expect(page.locator(".reading")).to_contain_text("ramipril")


def save_item(page, title):
    dialog = page.get_by_role("dialog")
    expect(dialog.get_by_label("Title")).to_be_focused()
    dialog.get_by_label("Title").fill(title)
    page.keyboard.press("Enter")
    return dialog


def test_saved_cohort_and_code_set_are_shared_by_name(page, network):
    author = create_analyst(network, quota={"clinical": "0"})
    open_builder(page, network, token=author)
    get_button(page, "Save").click()
    expect(page.get_by_role("alert")).to_contain_text("Not saved. Who enters the cohort: Search")
    add_concept(page, "etoricoxib", "etoricoxib")
    add_concept(page, "diclofenac", "diclofenac")
    get_button(page, "Save as a code set").click()
    save_item(page, "Two painkillers")
    expect(page.get_by_text("Saved two-painkillers@1")).to_be_visible()
    get_button(page, "Save").click()
    save_item(page, f"Études {MARKUP}")
    origin, name = get_region(page, "Saved version"), "etudes-img-src-x-onerror-alert-1"
    expect(origin).to_contain_text(f"{name}@1")
    expect(origin.get_by_text("Changed since")).to_be_hidden()
    page.get_by_label("Days observed before").fill("365")
    page.reload()
    expect(origin.get_by_text("Changed since")).to_be_visible()
    get_button(page, "Save").click()
    save_item(page, "New users of two painkillers")
    expect(origin).to_contain_text(f"{name}@2")
    get_button(page, "Sign out").click()

    open_builder(page, network, margin=1)
    add_concept(page, "painkillers", "Two painkillers")
    expect(page.get_by_label("Type of record")).to_have_value("drugs")
    is_user = f"NOT {build_exists_sql('drugs', 'M01AH01')}"
    check_count(page, count_new_users(network, is_user))
    get_button(page, "Save").click()
    dialog = save_item(page, name)
    expect(dialog).to_contain_text("has this name")
    page.keyboard.press("Escape")
    get_button(page, "Open").click()
    page.keyboard.type("new painkillers")
    press_button(page, page.get_by_role("link", name="New users of two painkillers"))
    expect(page.get_by_role("dialog")).to_contain_text("is not saved")
    page.keyboard.press("Shift+Tab")
    page.keyboard.press("Enter")
    expect(origin.get_by_text("Changed since")).to_be_hidden()
    expect(page.locator(".reading")).to_contain_text("365 days of observation")
    expected_count = count_new_users(network, is_user, "prior_days >= 365")
    check_count(page, expected_count)
    with network.create_client() as client:
        release = client.count("clinical", saved_cohort=name, rho="1000")
    assert release.pooled.estimate == expected_count
    origin.get_by_text("All versions").click()
    origin.get_by_role("link", name=MARKUP).click()
    expect(origin).to_contain_text(f"{name}@1")
    assert read_estimates(page, "Count") == pytest.approx(
        [count_new_users(network, is_user)], abs=NOISE_BOUND
    )


def test_catalogue_finds_a_saved_cohort_and_its_answer_by_title(page, network):
    open_builder(page, network)
    add_concept(page, "warfarin", "warfarin")
    run_analysis(page, "Count")
    expected_estimates = read_estimates(page, "Count")
    get_button(page, "Save").click()
    save_item(page, "Anticoagulant users")
    expect(get_region(page, "Saved version")).to_contain_text("anticoagulant-users@1")

    page.evaluate("sessionStorage.clear()")
    page.goto("about:blank")
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    search_field = page.get_by_label("Search", exact=True)
    search_field.fill("anticoagulant")
    link = get_region(page, "Saved cohorts").get_by_role("link", name="Anticoagulant users")
    expect(link).to_be_visible()
    expect(page.get_by_role("status")).to_have_text("0 releases")
    search_field.fill(" AND ".join(["birth_year > 2020"] * 40))
    expect(link).to_be_hidden()
    expect(page.get_by_role("status")).to_have_text("0 releases")
    search_field.fill("anticoagulant")
    link.click()
    assert read_estimates(page, "Count") == expected_estimates
