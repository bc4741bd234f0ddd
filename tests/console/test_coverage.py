"""Each page states which rows a statistic omits or keeps, and what a release is."""

import re
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from tests.console.dataset import get_charged
from tests.support.api import build_count, create_analyst
from tests.support.browser import (
    download_csv,
    get_button,
    sign_in,
    submit_request,
    wait_for_estimate,
    wait_for_release,
)
from tests.support.network import run_command


def test_steps_include_or_exclude_and_state_what_happens_to_nulls(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Group by").select_option(label="Attrition steps")
    condition = page.get_by_label("Condition 1")
    for text, expected_message in (
        ("", "Enter a condition"),
        ("(age > 5", "A parenthesis is not closed"),
        ("age > 5) OR (sex = 'male'", "A parenthesis is closed but not opened"),
        ("age >", "the expression ends"),
        ("age > 10,000", "at position 9"),
    ):
        condition.fill(text)
        expect(condition).to_have_accessible_description(re.compile(expected_message))
    condition.fill("age >= 20")
    for number, action, text in ((2, "exclude", "ward = 'east'"), (3, "include", "ward <> '-2+3'")):
        get_button(page, "Add step").click()
        page.get_by_label(f"Step {number}", exact=True).select_option(action)
        page.get_by_label(f"Condition {number}").fill(text)
    page.get_by_label("Value").fill("10")
    page.reload()
    forecast = page.locator(".forecast")
    expect(forecast).to_contain_text("Step 2 keeps the rows with no value of ward.")
    expect(forecast).to_contain_text("Step 3 removes the rows with no value of ward.")
    submit_request(page, network)
    rows = page.locator(".attrition tbody tr")
    expect(rows.nth(1)).to_contain_text("This step keeps the rows with no value of ward.")
    expect(rows.nth(2)).to_contain_text("This step removes the rows with no value of ward.")
    records = download_csv(page)
    assert records[-1]["case"] == "final cohort"
    starts, remainders = (
        [int(record[f"{name}_estimate"]) for record in records] for name in ("start", "remaining")
    )
    assert starts == pytest.approx([10_000, 8000, 6400, 4800], abs=70)
    assert remainders == [*starts[1:], int(records[-1]["estimate"])]


def test_step_with_several_columns_says_what_decides_for_a_missing_value(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Group by").select_option(label="Attrition steps")
    rows, exception = "the rows with no value of ward", "except those that its conditions on age"
    for action, operator, expected in (
        ("include", "OR", f"removes {rows}, {exception} keep."),
        ("include", "AND", f"removes {rows}."),
        ("exclude", "OR", f"keeps {rows}, {exception} remove."),
        ("exclude", "AND", f"keeps {rows}."),
    ):
        page.get_by_label("Step 1", exact=True).select_option(action)
        page.get_by_label("Condition 1").fill(f"ward = 'east' {operator} age > 90")
        expect(page.locator(".forecast")).to_contain_text(f"Step 1 {expected}")


def test_bins_are_shown_and_rows_outside_the_edges_are_stated(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    edges, forecast = page.get_by_label("Edges"), page.locator(".forecast")
    for column, expected_text in (
        ("bmi", "^10(.0)?, 20, .*, 70, 80.1$"),
        ("last visit", "^2000-01-01, .*, 2031-01-01$"),
        ("age", "^0, 10, .*, 110, 121$"),
    ):
        page.get_by_label("Group by").select_option(column)
        expect(edges).to_have_value(re.compile(expected_text))
        wait_for_estimate(page)
        expect(forecast).not_to_contain_text("outside the edges")
    charged = get_charged(network)
    edges.fill("18, 40, 65")
    expect(page.get_by_text("2 bins: [18, 40) [40, 65).")).to_be_visible()
    expect(forecast).to_contain_text("Rows with age below 18, or of 65 or more are outside")
    edges.press("Enter")
    expect(get_button(page, "Cancel sending")).to_have_count(0)
    page.get_by_label("Where").fill("age >= 18")
    expected_note = "Rows with age of 65 or more are outside the edges, and in no cell."
    expect(forecast).to_contain_text(expected_note)
    assert get_charged(network) == charged
    submit_request(page, network)
    expect(page.locator(".result")).to_contain_text(expected_note)


def test_clamps_are_explained_in_the_form_and_the_release(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("mean")
    page.get_by_label("Upper clamp").fill("90")
    explanation = "a value below 0 counts as 0, and one above 90 as 90"
    expect(page.locator(".statistic")).to_contain_text(explanation)
    submit_request(page, network)
    expect(page.locator(".result")).to_contain_text(explanation)


def test_several_mistakes_are_shown_together(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("mean")
    for column in ("age", "bmi"):
        get_button(page, "Add axis").click()
        page.get_by_label("Group by").last.select_option(column)
    get_button(page, "Add statistic").click()
    mistakes = [
        (page.get_by_label("Where").first, "agee > 1"),
        (page.get_by_label("Upper clamp").first, "-2"),
        (page.get_by_label("Edges").first, "5"),
        (page.get_by_label("Edges").last, "30, 20"),
        (page.get_by_label("Value").last, "1,000"),
    ]
    for control, text in mistakes:
        control.fill(text)
    expect(page.locator(".summary")).to_contain_text("Correct the marked fields")
    for control, _ in mistakes:
        expect(control).to_have_attribute("aria-invalid", "true")
    expect(page.locator("[aria-invalid]")).to_have_count(len(mistakes))


def test_mistakes_of_a_new_analyst_are_shown_at_their_fields(page, network):
    create_analyst(network, name="grace")
    sign_in(page, f"{network.url}/#/analysts", network.token)
    expect(page.get_by_role("row", name="grace")).to_be_visible()
    name, quota = page.get_by_label("Name", exact=True), page.get_by_label("Quota for patients")
    for name_text, quota_text, expected_messages in (
        ("grace", "-1", [(name, "already exists"), (quota, "0 or more")]),
        ("..", "", [(name, "not a valid name")]),
        ("alan", "1e40", [(quota, "is not below 1e30")]),
    ):
        name.fill(name_text)
        quota.fill(quota_text)
        get_button(page, "Create").click()
        for control, message in expected_messages:
            expect(control).to_have_accessible_description(re.compile(message))
        expect(page.locator("[aria-invalid]")).to_have_count(len(expected_messages))


def test_code_column_selects_the_text_between_the_quotes(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_role("button", name=re.compile("^diagnoses")).click()
    page.keyboard.type("E11*")
    expect(page.get_by_label("Where")).to_have_value("has_code(diagnoses, 'E11*')")


def test_outage_is_shown_in_the_form_and_a_pending_release_shows_its_request(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 45")
    network.kill_node("site-02-r1")
    try:
        expect(page.locator("aside")).to_contain_text("Down: site-02.")
        wait_for_estimate(page)
        get_button(page, "Release").click()
        expect(page.get_by_role("status")).to_have_text("Waiting for site-02")
        address = page.evaluate("location.hash")
        page.get_by_role("link", name="Catalogue").click()
        page.evaluate(f"location.hash = '{address[:-52]}'")
        expect(page.locator(".card")).to_contain_text("count where age = 45")
        expect(page.locator(".card")).to_contain_text("costs up to rho 0.001")
        other_token = create_analyst(network)
        response = network.call_api("GET", f"/v1/pending?id={address[-64:]}", token=other_token)
        assert response.json()["releases"] == []
    finally:
        run_command("cluster", "up", network.directory)
    wait_for_release(page, network)


def test_edit_as_new_request_shows_margins(page, network):
    statistics = [
        {"kind": "count", "where": "age = 46", "margin": 100},
        {"kind": "mean", "column": "bmi", "margin": 0.5, "expected_count": 3000},
        {"kind": "count", "where": "age = 47", "rho": "0.00123"},
    ]
    release_id = network.request_release(statistics).json()["id"]
    sign_in(page, f"{network.url}/#/releases/{release_id}", network.token)
    get_button(page, "Edit as new request").click()
    expect(get_button(page, "Open release")).to_be_visible()
    accuracies = [control.input_value() for control in page.get_by_label("Accuracy").all()]
    assert accuracies == ["margin", "margin", "rho"]
    expect(page.get_by_label("Value").first).to_have_value("98")


def test_release_has_a_title_date_cost_short_address_and_snapshot_mark(page, network):
    dates = {datetime.now(UTC).date()}
    release_id = network.request_release([build_count(48, "0.002")]).json()["id"]
    dates.add(datetime.now(UTC).date())
    sign_in(page, f"{network.url}/#/releases/{release_id[:12]}", network.token)
    assert wait_for_release(page, network)["id"] == release_id
    expect(page.locator("h1")).to_have_text("Count: age BETWEEN 48 AND 120")
    heading = page.locator(".heading").first
    date_pattern = "|".join(map(str, dates))
    expect(heading).to_contain_text(re.compile(f"of ({date_pattern}) .* cost rho 0.002 "))
    expect(heading).not_to_contain_text("Older snapshot")
    source = network.sources["site-01"]
    options = ("--dataset", "patients", "--snapshot", "next", "--yes", source)
    run_command("site", "publish", network.directory / "site-01", *options)
    page.reload()
    expect(heading).to_contain_text("Older snapshot")
    expect(page.locator(".refinement")).to_contain_text("It uses the same older snapshot.")
    page.evaluate(f"location.hash = '#/releases/{'0' * 12}'")
    expect(page.get_by_role("alert")).to_contain_text("No saved release")
