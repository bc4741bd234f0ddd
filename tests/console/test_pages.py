"""The catalogue and network pages, and the layout of every page."""

import re

from playwright.sync_api import expect

from tests.console.dataset import MARKUP, change_source, get_charged
from tests.support.api import build_count, create_analyst
from tests.support.browser import get_button, sign_in, wait_for_estimate
from tests.support.network import run_command, wait_until

# Returns the elements that extend past the window, or hide content behind a horizontal scroll bar.
FIND_OVERFLOWS = """() => [...document.querySelectorAll("body *")]
  .filter((element) => element.getBoundingClientRect().right > innerWidth ||
    (element.matches(".scroll") && element.scrollWidth > element.clientWidth))
  .map((element) => element.outerHTML.slice(0, 100))"""


def test_catalogue_is_searched_paged_and_restored(page, network):
    for age in range(30):
        where = f"age > {age} AND ward = '{MARKUP}'"
        assert network.request_release([build_count(0) | {"where": where}]).status == 200
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    page.get_by_label("Search").fill("count onerror")
    expect(page.get_by_role("status")).to_have_text("25 releases so far")
    page.get_by_role("button", name="Show older releases").click()
    expect(page.get_by_role("status")).to_have_text("30 releases")
    page.locator(".entry").last.scroll_into_view_if_needed()
    scroll_offset = page.evaluate("scrollY")
    page.locator(".entry").last.click()
    expect(page.locator(".result h2")).to_contain_text(f"1 AND 120 AND ward = '{MARKUP}'")
    page.evaluate("history.back()")
    expect(page.get_by_label("Search")).to_have_value("count onerror")
    expect(page.locator(".entry")).to_have_count(30)
    assert page.evaluate("scrollY") == scroll_offset > 0


def test_catalogue_finds_an_id_and_a_filter_as_typed(page, network):
    where = "age>64 and not sex='male'"
    release_id = network.request_release([build_count(0) | {"where": where}]).json()["id"]
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    for text in (release_id, release_id[:12], where):
        page.get_by_label("Search").fill(text)
        expect(page.get_by_role("status")).to_have_text("1 release")
        expect(page.locator(".entry")).to_contain_text(release_id[:12])
    page.get_by_label("Search").fill("0" * 12)
    expect(page.get_by_role("status")).to_have_text("0 releases")


def test_catalogue_explains_text_that_it_cannot_parse(page, network):
    release_id = network.request_release([build_count(65)]).json()["id"]
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    for text, expected_message in (
        ("age ≥ 65", "not a valid filter"),
        (release_id[:8], "needs 12 to 64 digits"),
        ("agee >= 65", "did you mean 'age'?"),
    ):
        page.get_by_label("Search").fill(text)
        expect(page.get_by_role("status")).to_contain_text(expected_message)


def test_catalogue_omits_the_negation_of_a_filter(page, network):
    where = "has_code(diagnoses, 'I10*')"
    for text in (where, f"NOT {where}"):
        assert network.request_release([build_count(0) | {"where": text}]).status == 200
    sign_in(page, f"{network.url}/#/catalogue", network.token)
    page.get_by_label("Search").fill(where)
    expect(page.get_by_role("status")).to_have_text("1 release")
    expect(page.locator(".entry")).not_to_contain_text("NOT")


def test_network_shows_a_block_and_drift(page, network):
    token = create_analyst(network, name="blocked")
    options = ("--dataset", "patients", "--block", "blocked")
    run_command("site", "policy", network.directory / "site-01", *options)
    sign_in(page, f"{network.url}/#/network", token)
    row = page.get_by_role("row", name=re.compile("^site-01"))
    expect(row).to_contain_text("blocks blocked")
    with change_source(network):
        assert network.request_release([build_count(91)]).json()["code"] == "data_drift"
        expect(row.locator(".badge")).to_have_text("Data drift")
    wait_until(lambda: network.request_release([build_count(91)]).status == 200)
    expect(row.locator(".badge")).to_have_text("Up")


def test_network_shows_what_is_spent_and_left(page, network):
    token = create_analyst(network, quota={"patients": "0.3"})
    assert network.request_release([build_count(1, "0.28")], token=token).status == 200
    sign_in(page, f"{network.url}/#/network", token)
    expect(page.locator(".quota")).to_contain_text("0.28 spent, 0.02 left of 0.3")
    expect(page.locator(".quota .meter.low span")).to_have_attribute("style", re.compile(" 6.66"))
    charged = get_charged(network)
    row = page.get_by_role("row", name=re.compile("^site-01"))
    expect(row).to_contain_text(f"{charged} spent, {10 - charged} left of 10")
    expect(row).to_contain_text("2026-12-31")


def test_outage_shows_in_health_and_pending_releases(page, network):
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill("age = 44")
    wait_for_estimate(page)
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


def test_nothing_is_cut_off_in_a_narrow_window(page, network):
    axes = [{"column": "ward"}, {"cases": ["age < 18 AND sex = 'male'", "bmi > 30"]}]
    statistics = [
        {"kind": "histogram", "by": axes, "rho": "0.01"},
        {"kind": "variance", "column": "age", "rho": "0.01"},
    ]
    release_id = network.request_release(statistics).json()["id"]
    create_analyst(network)
    page.set_viewport_size({"width": 390, "height": 8000})
    sign_in(page, network.url, network.token)
    page.get_by_label("Kind").select_option("mean")
    get_button(page, "Add axis").click()
    for path, selector in (
        ("request", ".cost"),
        (f"releases/{release_id}", ".sites .interval"),
        ("catalogue", ".entry"),
        ("network", "td .meter"),
        ("analysts", "td button"),
    ):
        page.evaluate(f"location.hash = '#/{path}'")
        expect(page.locator(selector).first).to_be_visible()
        assert page.evaluate(FIND_OVERFLOWS) == []


def test_page_loads_under_a_csp_that_allows_no_trusted_types_policy(page, network):
    response = network.call_api("GET", "/")
    policy = response.headers["Content-Security-Policy"].replace("worker-url", "'none'")
    headers = {"Content-Security-Policy": policy, "Content-Type": "text/html"}
    page.route(f"{network.url}/", lambda route: route.fulfill(body=response.body, headers=headers))
    page.goto(network.url)
    expect(page.get_by_label("Token", exact=True)).to_be_visible()
