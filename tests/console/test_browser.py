"""The console in a real browser, against real processes."""

import csv
import json
import re
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from stickystats.protocol.document_verification import verify_document
from tests.support.api import build_count, check_problem, create_analyst, fetch_roster
from tests.support.browser import BROWSER_PATH, sign_in, start_browser
from tests.support.network import run_command, start_network

pytestmark = pytest.mark.skipif(BROWSER_PATH is None, reason="there is no chromium on PATH")

TIMEOUT_MS = 60_000
MARKUP = "<img src=x onerror=alert(1)>"
WARDS = ["east", '=HYPERLINK("x","y")', MARKUP, "o'clock, +1", "-2+3"]
SCHEMA = f"""
dataset = "patients"
key = "id"
[columns]
age = {{ type = "integer", min = 0, max = 120 }}
ward = {{ type = "category", values = {json.dumps(WARDS)}, nullable = true }}
"last visit" = {{ type = "date", min = 2000-01-01, max = 2030-12-31 }}
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("console")
    schema_path, source_path = directory / "schema.toml", directory / "rows.csv"
    schema_path.write_text(SCHEMA)
    with source_path.open("w", newline="") as file:
        rows = [(index, index % 100, WARDS[index % 5], "2020-05-01") for index in range(5000)]
        csv.writer(file).writerows([("id", "age", "ward", "last visit"), *rows])
    options = {"budget": "rho=10", "replica_count": 1, "coordinator_count": 1}
    with start_network(directory, schema_path=schema_path, **options) as network:
        network.publish_all(source=source_path)
        network.url = next(iter(network.urls.values()))
        yield network


@pytest.fixture(scope="module")
def browser(network):
    """Starts after `network`: Playwright runs an event loop on this thread until it stops."""
    expect.set_options(timeout=TIMEOUT_MS)
    with start_browser() as browser:
        yield browser


@pytest.fixture
def page(browser, network):
    """Fails the test on a script error, a CSP violation, a foreign URL or a token in a URL."""
    errors, urls = [], []
    with browser.new_context() as context:
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda item: item.type == "error" and errors.append(item.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        assert page.locator("main img").count() == 0
    assert [text for text in errors if not text.startswith("Failed to load resource")] == []
    assert all(url.removeprefix("blob:").startswith(network.url) for url in urls)
    assert not any(network.token in url for url in urls)


def get_charged(network):
    return Decimal(network.get_coordinator_budgets()["site-01"]["charged"])


def wait_for_estimate(page):
    expect(page.locator(".stale")).to_have_count(0)


def submit_request(page, network):
    """Select Release, and return the document once the page shows it."""
    page.get_by_role("button", name="Release", exact=True).click()
    expect(page.locator(".result table")).to_be_visible()
    return network.get_release(page.url.rpartition("/")[2]).json()


def download_file(page, button_name):
    with page.expect_download() as download:
        page.get_by_role("button", name=button_name).click()
    return download.value.path()


def download_csv(page):
    with download_file(page, "Download CSV").open(newline="") as file:
        return list(csv.DictReader(file))


def test_wrong_token_is_explained_and_sign_out_forgets_the_token(page, network):
    sign_in(page, network.url, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("unknown or revoked")
    sign_in(page, network.url, network.token)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert (
        page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
    )


def test_histogram_is_estimated_released_and_downloaded(page, network):
    charged = get_charged(network)
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("histogram")
    page.get_by_label("Where").fill("agee > 17")
    expect(page.get_by_role("alert")).to_contain_text("Statistic 1: where")
    expect(page.get_by_role("button", name="Release", exact=True)).to_be_disabled()
    page.get_by_label("Where").fill("age > 17")
    page.get_by_role("button", name="Add axis").click()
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
    assert rows.locator("td:nth-child(2)").all_text_contents() == [*WARDS, "(null)"] * 2
    expected_counts = [f"{cell['estimate']:,}" for cell in result["pooled"]]
    assert rows.locator("td:nth-child(3)").all_text_contents() == expected_counts

    page.get_by_role("button", name=f"Sites for [65, 121), {MARKUP}").click()
    expected_counts = [f"{site['values'][8]:,}" for site in result["sites"].values()]
    assert page.locator(".sites td:nth-child(4)").all_text_contents() == expected_counts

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
    page.get_by_label("Group by").select_option(label="Cases (first match)")
    page.get_by_label("Cases, one per line").fill("age < 50\nward = 'east'\n")
    page.get_by_label("Accuracy").select_option("rho")
    page.get_by_label("Value").fill("0.5")
    (result,) = submit_request(page, network)["statistics"]
    assert (result["definition"]["kind"], result["definition"]["upper"]) == (kind, "100")
    cell = result["pooled"][0]
    expected_value = cell.get("standard_deviation", cell)["estimate"]
    expect(page.locator(".cells tbody tr").first).to_contain_text(f"{expected_value:.2f}")
    expect(page.locator(".cells tbody tr").last).to_contain_text("(no case)")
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


def test_newer_document_format_is_refused(page, network):
    release_id = "0" * 64
    sign_in(page, network.url, network.token)
    page.route(f"**/v1/releases/{release_id}*", lambda route: route.fulfill(json={"format": 2}))
    expect(page.get_by_label("Where")).to_be_visible()
    page.goto(f"{network.url}/#/releases/{release_id}")
    expect(page.get_by_role("alert")).to_contain_text("has format 2; this console reads format 1")


def test_large_release_is_paged_and_filtered(page, network):
    axes = [{"column": "age", "edges": list(range(101))}, {"column": "ward"}]
    document = network.request_release([{"kind": "histogram", "by": axes, "rho": "0.01"}]).json()
    sign_in(page, f"{network.url}/#/releases/{document['id']}", network.token)
    page.get_by_role("button", name="Next").click()
    expect(page.get_by_role("status")).to_have_text("51 to 100 of 600")
    expect(page.locator(".cells tbody tr")).to_have_count(50)
    page.get_by_label("Filter cells").fill("[99, EAST")
    expected_count = document["statistics"][0]["pooled"][99 * 6]["estimate"]
    expect(page.locator(".cells td:nth-child(3)")).to_have_text([str(expected_count)])
    assert len(download_csv(page)) == 600


def test_later_statistics_render_when_they_are_reached(page, network):
    statistics = [build_count(age) for age in range(60, 80)]
    document = network.request_release(statistics).json()
    sign_in(page, f"{network.url}/#/releases/{document['id']}", network.token)
    page.get_by_role("button", name="Download CSV").last.focus()
    expected_count = document["statistics"][-1]["pooled"][0]["estimate"]
    expect(page.locator(".result").last.locator(".cost")).to_have_text(f"{expected_count:,}")


def test_catalogue_is_searched_and_paged(page, network):
    for age in range(30):
        where = f"age > {age} AND ward = '{MARKUP}'"
        assert network.request_release([build_count(0) | {"where": where}]).status == 200
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    page.get_by_label("Search").fill("count onerror")
    expect(page.get_by_role("status")).to_have_text("25 releases so far")
    page.get_by_role("button", name="Show older releases").click()
    expect(page.get_by_role("status")).to_have_text("30 releases")
    page.locator(".entry").first.click()
    expect(page.locator(".result h2")).to_contain_text(f"30 AND 120 AND ward = '{MARKUP}'")


def test_outage_shows_in_health_and_pending_releases(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 44")
    network.kill_node("site-02-r1")
    try:
        page.get_by_role("button", name="Release", exact=True).click()
        expect(page.get_by_role("status")).to_have_text("Waiting for site-02")
        page.get_by_role("link", name="Network").click()
        expect(page.get_by_role("row", name=re.compile("^site-02"))).to_contain_text("Down")
        page.get_by_role("row", name="Waiting for site-02").get_by_role("link").click()
    finally:
        run_command("cluster", "up", network.directory)
    expect(page.get_by_role("heading", name="count where age = 44")).to_be_visible()


def test_analyst_sees_the_quota_and_no_administration(page, network):
    sign_in(page, network.url, create_analyst(network, quota={"patients": "0.0001"}))
    expect(page.get_by_role("alert")).to_contain_text("quota has 0.0001 left")
    expect(page.get_by_role("button", name="Release", exact=True)).to_be_disabled()
    expect(page.get_by_role("link", name="Analysts")).to_have_count(0)
    page.get_by_role("link", name="Network").click()
    expect(page.locator(".quota")).to_contain_text("0 of 0.0001")


def test_administrator_manages_an_analyst(page, network):
    name = f"{MARKUP}/?#"
    page.on("dialog", lambda dialog: dialog.accept())
    sign_in(page, f"{network.url}/#/analysts", network.token)
    page.get_by_label("Name").fill(name)
    page.get_by_label("Quota for patients").fill("0.5")
    page.get_by_role("button", name="Create").click()
    old_token = page.locator(".token").inner_text()

    page.get_by_role("button", name=f"Edit quota: {name}").click()
    page.get_by_role("dialog").get_by_label("Quota for patients").fill("0.25")
    page.keyboard.press("Enter")
    expect(page.get_by_role("row", name=name)).to_contain_text("0 of 0.25")
    caller = network.call_api("GET", "/v1/me", token=old_token).json()
    assert (caller["name"], caller["quota"]["patients"]["total"]) == (name, "0.25")

    page.get_by_role("button", name=f"New token: {name}").click()
    token = page.locator(".token").inner_text()
    check_problem(network.call_api("GET", "/v1/me", token=old_token), 401, "unauthenticated")
    assert network.call_api("GET", "/v1/me", token=token).status == 200
    page.get_by_role("button", name=f"Revoke: {name}").click()
    expect(page.get_by_role("row", name=name)).to_contain_text("Revoked")
    check_problem(network.call_api("GET", "/v1/me", token=token), 401, "unauthenticated")
