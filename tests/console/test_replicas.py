"""The console over TLS, while coordinator replicas stop or pause."""

import json

import pytest
from playwright.sync_api import expect

from tests.support.api import create_analyst, wait_until_ready
from tests.support.browser import (
    enter_token,
    get_button,
    sign_in,
    submit_request,
    wait_for_estimate,
)
from tests.support.network import run_command, wait_until


@pytest.fixture(scope="module")
def network_options():
    return {"coordinator_count": 3, "hosts": ["127.0.0.1", "127.0.0.2", "127.0.0.3"]}


def wait_for_replica_origins(network):
    def lists_all_origins(name):
        page = network.call_api("GET", "/", node=name).body.decode()
        return all(url in page for url in network.urls.values())

    wait_until_ready(network, *network.urls)
    wait_until(lambda: all(map(lists_all_origins, network.urls)))


def count_saved_origins(network):
    paths = network.directory.glob("coordinator/*/*/replica-origins.json")
    return sum(len(json.loads(path.read_bytes())) for path in paths)


def start_replicas(network, *names):
    for name in names:
        run_command("cluster", "up", network.directory, "--node", name)


@pytest.mark.parametrize(("fault", "age"), [("pause_node", 21), ("kill_node", 22)])
def test_page_continues_with_another_replica(page, network, fault, age):
    assert network.url.startswith("https://")
    wait_for_replica_origins(network)
    name = next(iter(network.urls))
    sign_in(page, network.url, network.token)
    page.get_by_label("Where").fill(f"age = {age}")
    wait_for_estimate(page)
    getattr(network, fault)(name)
    try:
        submit_request(page, network)
        expect(page.locator(".sites tbody tr")).to_have_count(2)
        expect(page.locator("#banner")).to_contain_text(f"{network.url} stopped answering")
        page.get_by_role("link", name="Analysts").click()
        page.get_by_label("Name").fill(fault)
        get_button(page, "Create").click()
        expect(page.get_by_role("row", name=fault)).to_be_visible()
        page.set_viewport_size({"width": 390, "height": 500})
        get_button(page, "Dismiss").click()
        get_button(page, f"New token: {fault}").click()
        get_button(page, "Replace token").click()
        expect(page.get_by_role("status")).to_contain_text("Replaced")
        banner_box = page.locator("#banner").bounding_box()
        assert page.locator(".token").bounding_box()["y"] >= banner_box["y"] + banner_box["height"]
    finally:
        network.resume_node(name)
        run_command("cluster", "up", network.directory)
    expect(page.locator("#banner")).to_be_empty()


@pytest.mark.parametrize(
    ("name", "action", "accept_text"),
    [("ada", "Edit quota: ada, patients", "Save"), ("alan", "Revoke: alan", "Revoke token")],
)
def test_cancelled_change_is_not_sent_to_another_replica(page, network, name, action, accept_text):
    wait_for_replica_origins(network)
    create_analyst(network, name=name)
    sign_in(page, f"{network.url}/#/analysts", network.token)
    # A change hangs until `failChange()`, after which the page would fail over.
    page.evaluate("""() => {
      const { fetch } = window;
      window.changeCount = 0;
      window.fetch = (url, options) => {
        if (!["PATCH", "DELETE"].includes(options.method)) return fetch(url, options);
        changeCount++;
        return new Promise((_, reject) => (window.failChange = reject));
      };
    }""")
    get_button(page, action).click()
    get_button(page, accept_text).click()
    get_button(page, "Cancel").click()
    page.evaluate("failChange()")
    assert page.evaluate("changeCount") == 1
    expect(page.get_by_role("status")).to_contain_text("may still take effect")


def test_restarted_replicas_know_the_origins_of_stopped_ones(page, network):
    wait_for_replica_origins(network)
    first_name, *other_names = network.urls
    wait_until(lambda: count_saved_origins(network) == 9)
    network.kill_node(*network.urls)
    try:
        start_replicas(network, first_name)
        page.goto(f"{network.url}/#/network")
        expect(page.get_by_label("Token", exact=True)).to_be_visible()
        network.kill_node(first_name)
        start_replicas(network, *other_names)
        wait_until_ready(network, *other_names)
        enter_token(page, network.token)
        expect(page.get_by_role("heading", name="Pending releases")).to_be_visible()
    finally:
        run_command("cluster", "up", network.directory)


def test_page_learns_of_replicas_that_were_unknown_when_it_loaded(page, network):
    first_name, *other_names = network.urls
    network.kill_node(*network.urls)
    for path in network.directory.glob("coordinator/*/*/replica-origins.json"):
        path.unlink()
    script = 'async () => (await import("/console/api/replicas.js")).getOrigins().length'
    # Its retries could reach a replica that has not yet learned the origin deleted above.
    page.route("**/v1/sign-on", lambda route: route.fulfill(json={"is_enabled": False}))
    try:
        start_replicas(network, first_name)
        page.goto(network.url)
        page.get_by_label("Token", exact=True).fill(network.token)
        assert page.evaluate(script) == 1
        start_replicas(network, *other_names)
        wait_for_replica_origins(network)
        wait_until(lambda: page.evaluate(script) == 3)
        network.kill_node(first_name)
        page.keyboard.press("Enter")
        page.get_by_label("Where").fill("age = 23")
        submit_request(page, network)
        expect(page.locator("#banner")).to_contain_text(f"{network.url} stopped answering")
    finally:
        run_command("cluster", "up", network.directory)


def test_stale_data_is_marked_while_every_replica_is_paused(page, network):
    wait_for_replica_origins(network)
    sign_in(page, f"{network.url}/#/network", network.token)
    expect(page.get_by_role("heading", name="Pending releases")).to_be_visible()
    network.pause_node(*network.urls)
    try:
        expect(page.locator("#banner")).to_contain_text("This page is out of date")
        expect(page.locator("#banner a")).to_have_text(list(network.urls.values())[1:])
    finally:
        network.resume_node(*network.urls)
    expect(page.locator("#banner")).not_to_contain_text("out of date")
