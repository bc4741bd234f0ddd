"""Single sign-on in the console, against a real provider."""

import pytest
from playwright.sync_api import expect

from tests.console.conftest import RECORD_VIOLATIONS, TIMEOUT_MS
from tests.support.browser import enter_token, get_button, submit_request
from tests.support.identity_provider import start_provider
from tests.support.network import run_command, wait_until

SIGN_ON_BUTTON = "Use single sign-on"


@pytest.fixture(scope="module")
def network_options():
    return {"coordinator_count": 3}


@pytest.fixture(scope="module")
def provider(tmp_path_factory, network):
    with start_provider(tmp_path_factory.mktemp("provider"), network) as provider:
        provider.enable_sign_on()
        yield provider


@pytest.fixture
def page(provider, browser, network):
    """Unlike the shared fixture, it allows the provider's URLs."""
    errors, urls = [], []
    with browser.new_context() as context:
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.add_init_script(RECORD_VIOLATIONS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    allowed_prefixes = (*network.urls.values(), provider.issuer, "data:")
    assert all(url.startswith(allowed_prefixes) for url in urls)


def sign_on_by_keyboard(page, subject):
    expect(get_button(page, SIGN_ON_BUTTON)).to_be_focused()
    page.keyboard.press("Enter")
    page.get_by_label("Subject").fill(subject)
    page.keyboard.press("Enter")


def get_token(page):
    return page.evaluate("sessionStorage.getItem('stickystats.token')")


def test_analyst_signs_in_releases_through_a_failover_and_signs_out(page, network, provider):
    page.goto(f"{network.url}/#/catalogue")
    sign_on_by_keyboard(page, provider.set_user("s-1", "<b>Ada</b>"))
    expect(page.locator("#account")).to_contain_text("<b>ada</b>")
    assert page.evaluate("location.href") == f"{network.url}/#/catalogue"
    expect(page.get_by_role("link", name="Analysts")).to_have_count(0)
    network.create_client().set_quota("<b>ada</b>", {network.dataset: None})
    token, replica = get_token(page), next(iter(network.urls))

    network.kill_node(replica)
    page.get_by_role("link", name="New request").click()
    submit_request(page, network)
    run_command("cluster", "up", network.directory, "--node", replica)
    get_button(page, "Sign out").click()
    wait_until(lambda: network.call_api("GET", "/v1/me", token=token).status == 401)

    # The provider still has its own session, and must ask for the login again.
    sign_on_by_keyboard(page, "s-1")
    expect(page.locator("#account")).to_contain_text("<b>ada</b>")


def test_administrator_signs_in_again_after_the_session_ends(page, network, provider):
    page.goto(f"{network.url}/#/analysts")
    sign_on_by_keyboard(page, provider.set_user("root", groups=["administrators"]))
    expect(page.get_by_role("heading", name="All analysts")).to_be_visible()
    network.call_api("DELETE", "/v1/sessions/current", token=get_token(page))
    expect(page.get_by_role("heading", name="Sign in")).to_be_visible()
    get_button(page, SIGN_ON_BUTTON).click()
    expect(page.get_by_role("heading", name="All analysts")).to_be_visible()


def test_failed_sign_in_is_explained_and_a_token_still_works(page, network, provider):
    page.goto(network.url)
    get_button(page, SIGN_ON_BUTTON).click()
    get_button(page, "Deny").click()
    expect(page.get_by_role("alert")).to_contain_text("access_denied")
    with provider.change_id_tokens(nonce="other"):
        sign_on_by_keyboard(page, provider.set_user("outsider", groups=[]))
        expect(page.get_by_role("alert")).to_contain_text("nonce")
    get_button(page, SIGN_ON_BUTTON).click()
    expect(page.get_by_role("alert")).to_contain_text("none with a role")
    assert get_token(page) is None
    enter_token(page, network.token)
    expect(page.locator("#account")).to_contain_text("admin")


def test_response_without_the_advertised_iss_is_refused(page, network):
    page.goto(network.url)
    get_button(page, SIGN_ON_BUTTON).click()
    expect(page.get_by_label("Subject")).to_be_visible()
    page.goto(network.url)
    state = page.evaluate("JSON.parse(sessionStorage.getItem('stickystats.sign-on.flow')).state")
    page.goto(f"{network.url}/?code=any&state={state}")
    expect(page.get_by_role("alert")).to_contain_text("does not name its identity provider")


def test_response_that_this_tab_did_not_request_is_ignored(page, network, provider):
    code = provider.create_grant(provider.set_user("other"))["code"]
    page.goto(f"{network.url}/?code={code}&state=other")
    expect(page.get_by_role("alert")).to_contain_text("not started in this tab")
    assert get_token(page) is None and page.evaluate("location.search") == ""
