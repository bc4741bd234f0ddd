"""Nothing is charged that the analyst does not see in the form."""

import json

import pytest
from playwright.sync_api import expect

from tests.console.dataset import SCHEMA
from tests.support.browser import (
    get_button,
    sign_in,
    submit_request,
    wait_for_estimate,
    wait_for_release,
)
from tests.support.network import run_command, wait_until

# Longer than the console's delay between two attempts.
RETRY_WAIT_MS = 1500


def list_descriptions(network):
    """Return the saved releases' descriptions, once no release is pending."""
    wait_until(lambda: network.call_api("GET", "/v1/pending").json()["count"] == 0)
    releases = network.call_api("GET", "/v1/releases").json()["releases"]
    return [item["description"] for release in releases for item in release["statistics"]]


def start_retries(page, network, where, failing_pattern="**/v1/**"):
    """Select Release while calls fail. `page.unroute_all()` ends the outage."""
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill(where)
    wait_for_estimate(page)
    page.route(failing_pattern, lambda route: route.abort())
    get_button(page, "Release").click()
    expect(page.get_by_role("status")).to_contain_text("Retrying until you cancel or edit")


def submit_edit(page, label, text):
    """Edit and submit in one task, so that the estimate on display precedes the edit."""
    script = """(control, text) => {
      control.value = text;
      control.dispatchEvent(new Event("input", { bubbles: true }));
      control.form.requestSubmit();
    }"""
    page.get_by_label(label).evaluate(script, text)


CANCELLATIONS = {
    "edit": lambda page: page.get_by_label("Where").fill("age = 12"),
    "addition": lambda page: get_button(page, "Add statistic").click(),
    "button": lambda page: get_button(page, "Cancel sending").click(),
    "navigation": lambda page: page.get_by_role("link", name="Catalogue").click(),
}


@pytest.mark.parametrize("cancellation", CANCELLATIONS)
def test_abandoned_request_is_not_sent(page, network, cancellation):
    descriptions = list_descriptions(network)
    start_retries(page, network, "age = 11")
    CANCELLATIONS[cancellation](page)
    expect(get_button(page, "Cancel sending")).to_have_count(0)
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#banner")).to_be_empty()
    page.wait_for_timeout(RETRY_WAIT_MS)
    assert list_descriptions(network) == descriptions


def test_retry_that_is_not_cancelled_releases(page, network):
    start_retries(page, network, "age = 13")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.get_by_role("heading", name="count where age = 13")).to_be_visible()


def test_cancellation_says_if_the_request_may_have_arrived(page, network):
    start_retries(page, network, "age = 14", "**/v1/releases?view=totals&wait=0")
    get_button(page, "Cancel sending").click()
    expect(page.get_by_role("status")).to_contain_text("is charged if it arrived")
    page.get_by_role("link", name="Check whether it did").click()
    expect(page.get_by_role("alert")).to_contain_text("there is no release")


def test_unanswered_request_is_reported_after_leaving_the_page(page, network):
    start_retries(page, network, "age = 14", "**/v1/releases?view=totals&wait=0")
    page.get_by_role("link", name="Catalogue").click()
    expect(page.get_by_role("alert")).to_contain_text("is charged if it arrived")


def test_enter_directly_after_an_edit_releases_the_edited_request(page, network):
    sign_in(page, network.url, network.token)
    wait_for_estimate(page)
    page.get_by_label("Where").fill("age = 15")
    page.get_by_label("Value").press("Enter")
    expect(page.get_by_role("heading", name="count where age = 15")).to_be_visible()


@pytest.mark.parametrize("is_saved", [False, True])
def test_cost_above_the_one_on_display_needs_a_confirmation(page, network, is_saved):
    if is_saved:
        network.request_release([{"kind": "count", "where": "age >= 50", "margin": 62}])
    descriptions = list_descriptions(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age >= 50")
    wait_for_estimate(page)
    cost = page.locator(".cost").inner_text().split()[0]
    assert (cost == "0") == is_saved
    submit_edit(page, "Value", "10")
    expect(page.get_by_role("dialog")).to_contain_text(f"The cost has risen from {cost},")
    assert list_descriptions(network) == descriptions


def test_click_directly_after_the_confirmation_opens_is_ignored(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 1 AND age = 2")
    wait_for_estimate(page)
    # No timer with a delay fires, so the second click follows the first at once on any machine.
    page.evaluate("""() => {
      const { setTimeout } = window;
      window.setTimeout = (callback, delayMs) => (delayMs ? 0 : setTimeout(callback));
    }""")
    get_button(page, "Release").click()
    box = page.get_by_role("button", name="Spend").bounding_box()
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    assert page.locator("dialog[open]").count() == 1
    expect(get_button(page, "Cancel")).to_be_focused()


def test_cells_that_must_be_empty_need_a_confirmation(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    for where, column, label, text, expected_subject in (
        ("", "", "Cases", "age < 18\nage < 10", "case 2"),
        ("age >= 65", "", "Cases", "age < 18", "case 1"),
        ("", "age", "Edges", "200, 300", "the edges of 'age'"),
    ):
        page.get_by_label("Where").fill(where)
        page.get_by_label("Group by").select_option(column)
        page.get_by_label(label).fill(text)
        wait_for_estimate(page)
        get_button(page, "Release").click()
        expect(page.get_by_role("dialog")).to_contain_text(f"Statistic 1: {expected_subject}")
        page.keyboard.press("Escape")
        expect(get_button(page, "Cancel sending")).to_have_count(0)


def test_retries_of_a_request_are_copies_of_one_call(page, network):
    requests = []
    page.on("request", lambda item: item.url.endswith("&wait=0") and requests.append(item))
    start_retries(page, network, "age = 18", "**/v1/releases?view=totals&wait=0")
    page.unroute_all(behavior="ignoreErrors")
    wait_for_release(page, network)
    call_ids = [request.headers["call-id"] for request in requests]
    assert len(call_ids) > 1
    assert call_ids == [f"{call_ids[0][:32]}.{number}" for number in range(len(call_ids))]


def test_enter_in_a_list_or_in_the_filter_releases_nothing(page, network):
    descriptions = list_descriptions(network)
    sign_in(page, network.url, network.token)
    wait_for_estimate(page)
    page.get_by_label("Where").press("Enter")
    # Only some platforms submit on Enter in a list.
    page.get_by_label("Kind").evaluate("(list) => { list.focus(); list.form.requestSubmit(); }")
    page.wait_for_timeout(RETRY_WAIT_MS)
    assert list_descriptions(network) == descriptions


def test_large_share_of_the_budget_needs_a_confirmation(page, network):
    descriptions = list_descriptions(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Accuracy").select_option("rho")
    page.get_by_label("Value").fill("2")
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_contain_text("20% of the smallest remaining site budget")
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_have_count(0)
    expect(get_button(page, "Cancel sending")).to_have_count(0)
    assert list_descriptions(network) == descriptions
    get_button(page, "Release").click()
    get_button(page, "Spend rho 2").click()
    assert wait_for_release(page, network)["statistics"][0]["definition"]["rho"] == "2"


def test_doubtful_filters_are_explained_before_spending(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("has_code(diagnoses, 'E11') and not age <= 64")
    expect(page.locator(".forecast code")).to_contain_text("age BETWEEN 65 AND 120")
    expect(page.locator(".forecast .warning")).to_contain_text("write 'E11*'")
    page.get_by_label("Where").fill("sex = 'female' AND sex = 'male'")
    expect(page.locator(".forecast .warning")).to_contain_text("The filter can match nobody")
    get_button(page, "Release").click()
    expect(page.get_by_role("dialog")).to_contain_text("can match nobody")
    get_button(page, "Cancel").click()
    submit_edit(page, "Where", "has_code(diagnoses, 'I10')")
    expect(page.get_by_role("dialog")).to_contain_text("write 'I10*'")


def test_saved_release_is_not_charged_again_unseen_after_a_rotation(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 16")
    document = submit_request(page, network)
    old_datasets = network.call_api("GET", "/v1/datasets").json()
    page.route("**/v1/datasets", lambda route: route.fulfill(json=old_datasets))
    page.get_by_role("link", name="New request", exact=True).click()
    expect(get_button(page, "Open release")).to_be_visible()
    options = ("--dataset", "patients", "--snapshot", "s2", network.sources["site-01"])
    run_command("site", "publish", network.directory / "site-01", *options)
    get_button(page, "Open release").click()
    expect(page.get_by_role("dialog")).to_contain_text("The cost has risen from 0")
    get_button(page, "Cancel").click()
    page.get_by_role("link", name="saved answer on an earlier snapshot").click()
    assert wait_for_release(page, network) == document


def approve_offer(directory):
    def list_offers():
        return json.loads(run_command("site", "offers", directory, "--json").stdout)["offers"]

    (offer,) = wait_until(list_offers)
    run_command("site", "approve", directory, offer["digest"], "--budget", "epsilon=1")


def test_new_dataset_breaks_no_page_and_charges_no_other_dataset(page, network, tmp_path):
    descriptions = list_descriptions(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 17")
    schema_path = tmp_path / "schema.toml"
    schema_path.write_text(SCHEMA.replace('"patients"', '"cohort"'))
    options = ("--schema", schema_path, "--unit", "epsilon")
    run_command("network", "create-dataset", network.directory / "coordinator", *options)
    page.get_by_label("Dataset").select_option("cohort")
    expect(page.get_by_label("Where")).to_have_value("")
    expect(page.get_by_role("alert")).to_contain_text("cohort")
    expect(get_button(page, "Release")).to_be_disabled()
    page.get_by_label("Value").press("Enter")
    page.get_by_label("Dataset").select_option("patients")
    expect(page.get_by_label("Where")).to_have_value("age = 17")
    page.get_by_role("link", name="Network").click()
    expect(page.get_by_text("has no active roster")).to_be_visible()
    options = ("--dataset", "cohort", "--add", "site-01", "--add", "site-02")
    run_command("network", "roster", network.directory / "coordinator", *options)
    expect(page.get_by_text("have yet to approve this dataset")).to_be_visible()
    for site in network.sites:
        approve_offer(network.directory / site)
    expect(page.get_by_text("site-01, site-02 have yet to publish a snapshot")).to_be_visible()
    expect(page.get_by_text("have yet to approve")).to_have_count(0)
    page.get_by_role("link", name="Analysts").click()
    expect(page.get_by_label("Quota for cohort (epsilon)")).to_be_visible()
    expect(get_button(page, "Edit default: cohort")).to_be_visible()
    assert list_descriptions(network) == descriptions


def test_auto_repeat_of_enter_neither_closes_the_confirmation_nor_submits(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 19")
    wait_for_estimate(page)
    page.get_by_role("main").focus()
    page.keyboard.down("Enter")  # Until `up`, each further `down` is an auto-repeat.
    page.evaluate("() => addEventListener('submit', () => (window.isSubmitted = true))")
    page.get_by_label("Value").focus()
    page.keyboard.down("Enter")
    assert not page.evaluate("() => window.isSubmitted")
    submit_edit(page, "Value", "10")
    expect(get_button(page, "Cancel")).to_be_focused()
    page.keyboard.down("Enter")
    assert page.locator("dialog[open]").count() == 1


@pytest.mark.parametrize("totals", [["0.1"], ["0", "0.1"]])
def test_exactly_a_tenth_of_the_budget_needs_a_confirmation(page, network, totals):
    page.goto(network.url)
    script = """async (totals) => {
      const { listConcerns } = await import("/console/request/estimate.js");
      const sites = totals.map((total) => ({ budget: { total, charged: "0", reserved: "0" } }));
      const estimate = { cost: "0.01", statistics: [], warnings: [] };
      return listConcerns(estimate, estimate, { dataset: { sites }, caller: { quota: {} } });
    }"""
    (concern,) = page.evaluate(script, totals)
    assert "10% of the smallest remaining site budget" in concern


def test_refusal_during_the_confirmation_stays_on_display(page, network):
    descriptions = list_descriptions(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 3 AND age = 4")
    wait_for_estimate(page)
    old_datasets = network.call_api("GET", "/v1/datasets").json()
    page.route("**/v1/datasets", lambda route: route.fulfill(json=old_datasets))
    get_button(page, "Release").click()
    expect(page.get_by_role("dialog")).to_be_visible()
    options = ("--dataset", "patients", "--snapshot", "s3", "--retire-previous")
    source = network.sources["site-01"]
    run_command("site", "publish", network.directory / "site-01", *options, source)
    page.get_by_role("button", name="Spend").click()
    expect(page.get_by_role("alert").first).to_contain_text("retired")
    with page.expect_response("**/v1/estimates"):  # The next poll finds the new snapshot.
        page.unroute_all(behavior="ignoreErrors")
    expect(get_button(page, "Release")).to_be_enabled()
    (text,) = page.get_by_role("alert").all_inner_texts()
    assert "Nothing was sent" in text and "retired" in text
    assert list_descriptions(network) == descriptions
