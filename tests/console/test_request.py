"""The request page: the form, its messages and its draft."""

import json
import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from stickystats.protocol.document_verification import verify_document
from tests.console.dataset import MARKUP, WARDS, change_source, get_charged
from tests.support.api import build_count, create_analyst, fetch_roster
from tests.support.browser import (
    download_csv,
    download_file,
    enter_token,
    get_button,
    hold_requests,
    sign_in,
    submit_request,
    wait_for_estimate,
    wait_for_release,
)


def test_wrong_token_is_explained_and_sign_out_forgets_the_token(page, network):
    sign_in(page, network.url, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("unknown or revoked")
    sign_in(page, network.url, network.token)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert (
        page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
    )


def test_sign_on_settings_do_not_take_the_focus_from_the_token(page, network):
    page.goto(network.url)
    token_field = page.get_by_label("Token", exact=True)
    expect(token_field).to_be_focused()
    with hold_requests(page, "**/v1/sign-on", json={"is_enabled": True, "issuer": network.url}):
        page.reload()
        token_field.click()
    expect(get_button(page, "Use single sign-on")).to_be_visible()
    assert token_field.evaluate("(element) => element === document.activeElement")


def test_histogram_is_estimated_released_and_downloaded(page, network):
    charged = get_charged(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Where").fill("agee > 17")
    expect(page.get_by_role("alert")).to_contain_text("did you mean 'age'?")
    expect(page.get_by_role("button", name="Release", exact=True)).to_be_disabled()
    page.get_by_label("Where").fill("age > 17")
    page.get_by_role("button", name="Add axis").click()
    page.get_by_label("Group by").last.select_option("age")
    page.get_by_label("Edges").last.fill("18, 65, 121")
    page.get_by_label("Value").fill("20")
    wait_for_estimate(page)
    cost = page.locator(".cost").inner_text().split()[0]
    margin = int(re.search(r"±(\d+) pooled", page.locator(".forecast").inner_text())[1])
    assert get_charged(network) == charged

    document = submit_request(page, network)
    (result,) = document["statistics"]
    assert get_charged(network) - charged == Decimal(cost)
    assert result["pooled"][0]["high"] - result["pooled"][0]["estimate"] == margin <= 20
    rows = page.locator(".cells tbody tr")
    expect(rows.locator("td:nth-child(2)")).to_have_text([*WARDS, "(null)"] * 2)
    expected_counts = [f"{cell['estimate']:,}" for cell in result["pooled"]]
    assert rows.locator("td:nth-child(3)").all_text_contents() == expected_counts

    page.get_by_role("button", name=f"Sites for [65, 121), {MARKUP}").click()
    expected_counts = [f"{site['values'][8]:,}" for site in result["sites"].values()]
    expect(page.locator(".sites td:nth-child(4)")).to_have_text(expected_counts)

    records = download_csv(page)
    expected_labels = ["east", f"'{WARDS[1]}", MARKUP, WARDS[3], f"'{WARDS[4]}", ""]
    assert [record["ward"] for record in records] == expected_labels * 2
    assert [int(record["low"]) for record in records] == [cell["low"] for cell in result["pooled"]]
    assert [int(record["site-02"]) for record in records] == result["sites"]["site-02"]["values"]
    verify_document(download_file(page, "Download signed JSON").read_bytes(), fetch_roster(network))

    page.get_by_role("link", name="New request").click()
    expect(page.get_by_role("button", name="Open release")).to_be_enabled()
    expect(page.get_by_label("Where")).to_have_value("age > 17")
    expect(page.get_by_text("Already paid")).to_be_visible()


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_measure_by_cases(page, network, kind):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option(kind)
    page.get_by_label("Upper clamp").fill("100")
    page.get_by_role("button", name="Add axis").click()
    page.get_by_label("Group by").select_option(label="Cases or exclusion steps")
    page.get_by_label("Cases, one per line").fill("age < 50\nward = 'east'\n")
    page.get_by_label("Accuracy").select_option("rho")
    page.get_by_label("Value").fill("0.5")
    (result,) = submit_request(page, network)["statistics"]
    assert (result["definition"]["kind"], result["definition"]["upper"]) == (kind, "100")
    cell = result["pooled"][0]
    expected_value = cell.get("standard_deviation", cell)["estimate"]
    text = page.locator(".cells tbody tr").first.locator(".number:not(.hint)").last.inner_text()
    assert float(text) == pytest.approx(expected_value, abs=0.00501)
    expect(page.locator(".cells tbody tr").last).to_contain_text("otherwise")
    assert float(download_csv(page)[0]["estimate"]) == cell["estimate"]


def test_schema_suggestions_are_valid(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    for name in ("age", "ward", "last visit"):
        page.get_by_role("button", name=re.compile(f"^{name}")).click()
        page.get_by_label("Group by").select_option(name)
        wait_for_estimate(page)
    expected_filter = """age >= 0 AND ward = 'east' AND "last visit" >= '2000-01-01'"""
    expect(page.get_by_label("Where")).to_have_value(expected_filter)


def test_keyboard_alone_releases_a_count(page, network):
    def press_tab_until(locator):
        for _ in range(30):
            if locator.evaluate("element => element === document.activeElement"):
                return
            page.keyboard.press("Tab")
        raise AssertionError(f"Tab does not reach {locator}")

    sign_in(page, network.url, network.token)
    press_tab_until(page.get_by_label("Where"))
    page.keyboard.type("age = 33")
    press_tab_until(page.get_by_role("button", name="Release", exact=True))
    wait_for_estimate(page)
    page.keyboard.press("Enter")
    expect(page.get_by_role("heading", name="count where age = 33")).to_be_visible()
    expect(page.locator(".sites tbody tr")).to_have_count(2)


def expect_field_error(page, label, text):
    control = page.get_by_label(label).last
    expect(control).to_have_attribute("aria-invalid", "true")
    expect(control).to_have_accessible_description(re.compile(re.escape(text)))
    expect(page.locator("[aria-invalid]")).to_have_count(1)
    expect(get_button(page, "Release")).to_be_disabled()


def test_each_error_is_shown_at_its_field(page, network):
    sign_in(page, network.url, network.token)
    get_button(page, "Add statistic").click()
    page.get_by_label("Kind").last.select_option("mean")
    get_button(page, "Add axis").click()
    page.get_by_label("Group by").select_option("age")
    for label, text, expected_message in (
        ("Edges", "0, 65, 18", "in ascending order, without repeats: 65 is followed by 18."),
        ("Edges", "0, 1,500, 2000", "Put a space after every comma"),
        ("Edges", "0.2, 0.5", "remove one of these edges"),
        ("Edges", "5", "Enter at least two edges"),
        ("Where", "(age > 5", "A parenthesis is not closed; add )."),
        ("Where", "age > 10,000", "write numbers without commas"),
        ("Value", "10,000", "Enter a number without commas"),
        ("Value", "", "Enter the margin."),
        ("Value", "0.0000001", "enter a larger margin"),
        ("Expected rows per cell", "10,000", "Enter a number without commas"),
        ("Expected rows per cell", "", "Enter the rows that you expect"),
        ("Expected rows per cell", "2.5", "Enter a whole number"),
        ("Lower clamp", "130", "Enter a lower clamp below 120, not 130."),
        ("Upper clamp", "-2", "Enter an upper clamp above 0, not -2."),
        ("Upper clamp", "99.5", "use 99 or 100"),
    ):
        control = page.get_by_label(label).last
        valid_text = control.input_value()
        control.fill(text)
        expect_field_error(page, label, expected_message)
        control.fill(valid_text)
    page.get_by_label("Group by").select_option(label="Cases or exclusion steps")
    page.get_by_label("Cases").fill("age < 5\nagee > 7")
    expect_field_error(page, "Cases", "Case 2: ")
    page.get_by_label("Value").last.press("Enter")
    expect(page.get_by_label("Cases")).to_be_focused()


def test_small_margin_and_repeated_axis_are_named(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Value").fill("0.5")
    expect_field_error(page, "Value", "Enter a margin of at least 1.")
    page.get_by_label("Value").fill("50")
    page.get_by_label("Kind").select_option("histogram")
    wait_for_estimate(page)
    get_button(page, "Add axis").click()
    page.get_by_label("Group by").last.select_option("ward")
    expect_field_error(page, "Group by", "is on two axes")


def test_passing_through_options_changes_no_other_field(page, network):
    sign_in(page, network.url, network.token)
    for kind in ("histogram", "mean"):
        page.get_by_label("Kind").select_option(kind)
    assert read_request(page)["statistics"][0]["by"] == []
    get_button(page, "Add axis").click()
    page.get_by_label("Group by").select_option("age")
    for label, text in (("Edges", "0, 33, 77"), ("Upper clamp", "90"), ("Value", "0.7")):
        page.get_by_label(label).fill(text)
    request = read_request(page)
    for label, option in (
        ("Group by", "bmi"),
        ("Column", "bmi"),
        ("Accuracy", "rho"),
        ("Kind", "histogram"),
    ):
        control = page.get_by_label(label)
        original_option = control.input_value()
        control.select_option(option)
        control.select_option(original_option)
        assert read_request(page) == request


def test_clamp_does_not_outlive_its_column(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("mean")
    page.get_by_label("Lower clamp").fill("4")
    page.get_by_label("Upper clamp").fill("14")
    page.get_by_label("Value").fill("0.007")
    page.get_by_label("Column").select_option("bmi")
    expect(page.get_by_label("Value")).not_to_have_value("0.007")
    expect(page.locator(".forecast")).to_contain_text(
        "if a cell has 10,000 rows with a value of bmi"
    )
    (result,) = submit_request(page, network)["statistics"]
    assert (result["definition"]["lower"], result["definition"]["upper"]) == ("10", "80")
    assert result["pooled"][0]["estimate"] == pytest.approx(27.5, abs=1)


def read_request(page):
    wait_for_estimate(page)
    return json.loads(page.locator("aside pre").text_content())


def test_draft_survives_a_reload_and_a_new_sign_in_of_its_analyst(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age>7")
    get_button(page, "Add statistic").click()
    page.get_by_label("Kind").last.select_option("mean")
    page.get_by_label("Column").last.select_option("bmi")
    page.get_by_label("Upper clamp").last.fill("50")
    get_button(page, "Add axis").click()
    page.get_by_label("Group by").select_option("age")
    page.get_by_label("Edges").fill("0, 40, 90")
    page.get_by_label("Value").last.fill("0.3")
    page.get_by_label("Purpose").fill("Study 12")
    request = read_request(page)
    assert request["statistics"][1]["margin"] == "0.3"
    page.reload()
    assert read_request(page) == request
    get_button(page, "Sign out").click()
    enter_token(page, create_analyst(network))
    expect(page.get_by_label("Where")).to_have_value("")
    get_button(page, "Sign out").click()
    enter_token(page, network.token)
    assert read_request(page) == request


def test_release_is_reopened_in_the_form(page, network):
    axes = [{"cases": ["age < 18", f"ward = '{MARKUP}'"]}, {"column": "bmi", "edges": [10, 25.5]}]
    statistics = [
        {"kind": "histogram", "by": axes, "where": "NOT age > 80", "epsilon": "0.03"},
        {"kind": "variance", "column": "bmi", "upper": 60, "by": [{"column": "sex"}], "rho": 0.002},
    ]
    release_id = network.request_release(statistics).json()["id"]
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 1")
    page.evaluate(f"location.hash = '#/releases/{release_id}'")
    get_button(page, "Edit as new request").click()
    get_button(page, "Replace").click()
    get_button(page, "Open release").click()
    assert wait_for_release(page, network)["id"] == release_id


def test_refused_request_is_explained_and_its_draft_is_protected(page, network):
    saved_id = network.request_release([build_count(3)]).json()["id"]
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 71")
    wait_for_estimate(page)
    with change_source(network):
        get_button(page, "Release").click()
        expect(page.get_by_role("heading", name="Refused request")).to_be_visible()
    expect(page.get_by_text("Nothing was charged")).to_be_visible()
    page.evaluate(f"location.hash = '#/releases/{saved_id}'")
    get_button(page, "Edit as new request").click()
    expect(page.get_by_role("dialog")).to_contain_text("Replace your draft?")


def test_refusal_and_share_follow_a_change_of_the_quota(page, network):
    sign_in(page, network.url, create_analyst(network, name="ada", quota={"patients": "0.0001"}))
    page.get_by_label("Accuracy").select_option("rho")
    expect(page.get_by_role("alert")).to_contain_text("0.0001 left")
    expect(get_button(page, "Release")).to_be_disabled()
    expect(page.get_by_role("link", name="Analysts")).to_have_count(0)
    assert network.call_api("PUT", "/v1/analysts/ada/quota", {"patients": "0.05"}).status == 200
    expect(page.get_by_text("2% of your remaining quota")).to_be_visible()
    expect(get_button(page, "Release")).to_be_enabled()


@pytest.mark.parametrize(
    ("declaration", "expected_text"),
    [({"system": "loinc"}, "loinc"), ({"pattern": "<b>.+"}, "<b>.+"), ({}, "icd10 or atc")],
)
def test_codes_column_shows_its_declaration(page, network, declaration, expected_text):
    sign_in(page, network.url, network.token)
    expect(page.locator(".columns")).to_contain_text("codes: .+")
    script = """async (column) => {
        const urls = performance.getEntriesByType("resource").map((entry) => entry.name);
        const module = await import(urls.find((url) => url.includes("request/columns.js")));
        return module.createColumnsCard({ x: column }).querySelector(".columns .hint").textContent;
    }"""
    assert page.evaluate(script, {"type": "codes"} | declaration) == f"codes: {expected_text}"
