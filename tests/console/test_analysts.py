"""The administrators' page."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from tests.console.dataset import MARKUP
from tests.support.api import check_problem, create_analyst
from tests.support.browser import enter_token, get_button, sign_in
from tests.support.recovery import restore_coordinator_on_exit


def fetch_analyst(network, name):
    return network.call_api("GET", f"/v1/analysts/{name}").json()


def save_quota(page, text):
    page.get_by_role("dialog").get_by_label("Quota for patients").fill(text)
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_have_count(0)


def test_administrator_manages_an_analyst(page, network):
    name = f"{MARKUP}/?#"
    sign_in(page, f"{network.url}/#/analysts", network.token)
    page.get_by_label("Name").fill(name)
    page.get_by_label("Quota for patients").fill("0.5")
    page.get_by_label("Token valid through").fill("2100-06-15")
    get_button(page, "Create").click()
    old_token = page.locator(".token").inner_text()

    get_button(page, f"Edit quota: {name}, patients").click()
    save_quota(page, "0.25")
    expect(page.get_by_role("row", name=name)).to_contain_text("0.25 left of 0.25")
    expect(page.get_by_role("row", name=name)).to_contain_text("Valid until Jun 15, 2100")
    caller = network.call_api("GET", "/v1/me", token=old_token).json()
    assert (caller["name"], caller["quota"]["patients"]["total"]) == (name, "0.25")

    get_button(page, f"New token: {name}").click()
    get_button(page, "Replace token").click()
    expect(page.locator(".token")).not_to_have_text(old_token)
    token = page.locator(".token").inner_text()
    check_problem(network.call_api("GET", "/v1/me", token=old_token), 401, "unauthenticated")
    assert network.call_api("GET", "/v1/me", token=token).json() == caller
    get_button(page, f"Revoke: {name}").click()
    get_button(page, "Revoke token").click()
    expect(page.get_by_role("row", name=name)).to_contain_text("Revoked")
    check_problem(network.call_api("GET", "/v1/me", token=token), 401, "unauthenticated")


def test_token_is_copied_and_stays_until_dismissed(page, network):
    sign_in(page, f"{network.url}/#/analysts", network.token)
    for name in ("ada", "grace"):
        page.get_by_label("Name").fill(name)
        get_button(page, "Create").click()
        expect(page.get_by_role("status")).to_have_text(f"Created {name}.")
    tokens = page.locator(".token").all_inner_texts()
    assert len(tokens) == 2
    page.get_by_role("link", name="Network").click()
    page.get_by_role("link", name="Analysts").click()
    get_button(page, "Copy").first.click()
    expect(get_button(page, "Copied")).to_be_visible()
    page.get_by_label("Name").press("Control+v")
    expect(page.get_by_label("Name")).to_have_value(tokens[0])
    get_button(page, "Dismiss").first.click()
    expect(page.locator(".token")).to_have_text(tokens[1:])


def test_page_follows_the_server_and_an_unedited_quota_is_saved(page, network):
    create_analyst(network, name="alan", quota={"patients": "0.5"})
    sign_in(page, f"{network.url}/#/analysts", network.token)
    get_button(page, "Edit quota: alan, patients").click()
    network.call_api("PATCH", "/v1/analysts/alan/quota", {"patients": "0.7"})
    expect(page.locator("tr", has_text="alan")).to_contain_text("0.7 left")
    save_quota(page, "0.5")
    assert fetch_analyst(network, "alan")["quota"]["patients"]["total"] == "0.5"


def test_new_analyst_follows_the_default_quota_until_no_limit_is_chosen(page, network):
    sign_in(page, f"{network.url}/#/analysts", network.token)
    page.get_by_label("Name").fill("edsger")
    get_button(page, "Create").click()
    row = page.get_by_role("row", name="edsger")
    expect(row).to_contain_text("0.1 left of 0.1")
    for text, expected_total in (("0.2", "0.2"), ("", "0.1")):
        get_button(page, "Edit default: patients").click()
        save_quota(page, text)
        expect(row).to_contain_text(f"left of {expected_total}")
    get_button(page, "Edit quota: edsger, patients").click()
    page.get_by_role("dialog").get_by_label("Quota for patients").fill("-1")
    get_button(page, "Save").click()
    expect(page.get_by_role("dialog").get_by_role("alert")).to_be_visible()
    page.get_by_role("dialog").get_by_label("No limit").check()
    get_button(page, "Save").click()
    expect(row).to_contain_text("no limit")
    assert fetch_analyst(network, "edsger")["quota"]["patients"]["total"] is None


def test_administrator_stays_signed_in_with_a_new_token(page, network):
    token = create_analyst(network, name="barbara", is_administrator=True)
    sign_in(page, f"{network.url}/#/analysts", token)
    held_routes = []
    page.route("**/barbara/token", lambda route: held_routes.append(route))
    get_button(page, "New token: barbara").click()
    get_button(page, "Replace token").click()
    # A poll is refused before the response with the new token arrives.
    with page.expect_response(lambda response: response.status == 401):
        response = network.call_api("POST", "/v1/analysts/barbara/token").json()
    held_routes[0].fulfill(json=response)
    expect(page.locator(".token")).to_have_text(response["token"])
    page.get_by_role("link", name="Network").click()
    expect(page.get_by_role("heading", name="Pending releases")).to_be_visible()


@pytest.mark.parametrize("is_revoked", [False, True])
def test_new_token_keeps_the_exact_expiry(page, network, is_revoked):
    name, expiry = f"limited-{is_revoked}", "2100-06-15T01:00:00Z"
    create_analyst(network, name=name, expires_at=expiry)
    if is_revoked:
        assert network.call_api("DELETE", f"/v1/analysts/{name}/token").status == 200
    sign_in(page, f"{network.url}/#/analysts", network.token)
    get_button(page, f"New token: {name}").click()
    get_button(page, "Replace token").click()
    expect(page.locator(".token")).to_be_visible()
    assert fetch_analyst(network, name)["token_expires_at"] == expiry


def test_expired_token_is_not_replaced_until_an_expiry_is_chosen(page, network):
    create_analyst(network, name="lapsed")
    expired = {"token_state": "expired", "token_expires_at": "2020-06-15T12:00:00Z"}
    body = {"analysts": [fetch_analyst(network, "lapsed") | expired]}
    page.route("**/v1/analysts", lambda route: route.fulfill(json=body))
    sign_in(page, f"{network.url}/#/analysts", network.token)
    get_button(page, "New token: lapsed").click()
    get_button(page, "Replace token").click()
    expect(page.get_by_role("alert")).to_contain_text("has passed")
    page.get_by_role("dialog").get_by_label("Token valid through").fill("2100-06-15")
    get_button(page, "Replace token").click()
    expect(page.locator(".token")).to_be_visible()
    assert fetch_analyst(network, "lapsed")["token_expires_at"].startswith("2100-06-1")


def test_token_that_arrives_after_sign_out_is_not_shown(page, network):
    sign_in(page, f"{network.url}/#/analysts", network.token)
    page.evaluate("""() => {
      const { fetch } = window;
      window.fetch = (url, options) => options.method !== "POST" ? fetch(url, options) :
        new Promise((resolve) => (window.sendResponse = (body) => resolve(Response.json(body))));
    }""")
    page.get_by_label("Name").fill("late")
    get_button(page, "Create").click()
    get_button(page, "Sign out").click()
    page.evaluate("sendResponse({ name: 'late', token: 'secret' })")
    enter_token(page, create_analyst(network, name="successor", is_administrator=True))
    expect(page.get_by_role("row", name="successor")).to_be_visible()
    assert page.locator(".token").count() == 0


def test_token_is_confirmed_after_a_restore(page, network, tmp_path):
    token = create_analyst(network, name="donald")

    def restore_backup():
        with restore_coordinator_on_exit(network, tmp_path):
            pass

    # Starting a network runs an event loop, and Playwright has this thread's.
    with ThreadPoolExecutor() as executor:
        executor.submit(restore_backup).result()
    sign_in(page, f"{network.url}/#/analysts", token)
    expect(page.get_by_role("alert")).to_contain_text("suspended")
    enter_token(page, network.token)
    get_button(page, "Confirm: donald").click()
    get_button(page, "Confirm token").click()
    expect(page.get_by_role("row", name="donald")).to_contain_text("Active")
    assert network.call_api("GET", "/v1/me", token=token).status == 200


@pytest.mark.parametrize("change", ["revocation", "creation"])
def test_unanswered_change_is_reported_after_leaving_the_page(page, network, change):
    create_analyst(network, name=change)
    sign_in(page, f"{network.url}/#/analysts", network.token)
    page.evaluate("""() => {
      const { fetch } = window;
      window.fetch = (url, options) =>
        ["POST", "DELETE"].includes(options.method)
          ? new Promise((_, reject) => (window.failChange = reject))
          : fetch(url, options);
    }""")
    if change == "creation":
        page.get_by_label("Name").fill("unanswered")
        get_button(page, "Create").click()
    else:
        get_button(page, f"Revoke: {change}").click()
        get_button(page, "Revoke token").click()
    page.evaluate("location.hash = '#/network'")
    expect(page.get_by_role("heading", name="Pending releases")).to_be_visible()
    page.evaluate("failChange()")
    expect(page.get_by_role("alert")).to_contain_text("may still take effect")
    get_button(page, "Dismiss").click()
    expect(page.get_by_role("alert")).to_have_count(0)
