"""The page of a decided release whose site is dropped."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from functools import partial

from playwright.sync_api import expect

from tests.integration.test_pooled import change_roster
from tests.support.browser import get_button, sign_in
from tests.support.drops import stall_decided_release


def test_charged_release_offers_the_request_for_the_remaining_sites(page, network):
    remaining_site, dropped_site = network.sites
    send_request = partial(network.request_release, [{"kind": "count", "rho": "0.01"}], wait_s=0)
    with ThreadPoolExecutor(1) as executor:  # Playwright runs an event loop on this thread.
        stalled = executor.submit(stall_decided_release, network, dropped_site, send_request)
        release_id = stalled.result().json()["id"]
        network.kill_node(*network.get_names(dropped_site))
        sign_in(page, f"{network.url}/#/releases/{release_id}", network.token)
        expect(page.get_by_text(f"Waiting for {dropped_site}")).to_be_visible()
        executor.submit(change_roster, network, [remaining_site], [], [dropped_site]).result()
        expect(page.get_by_text("Asking the remaining sites is free.")).to_be_visible()
        text = page.get_by_role("main").inner_text()
        assert "It was charged" in text and "Nothing was charged" not in text
        get_button(page, "Ask the remaining sites").click()
        expect(page.get_by_text("1 signature verified")).to_be_visible()
        budget = executor.submit(network.get_budget, remaining_site).result()
    assert Decimal(budget["charged"]) == Decimal("0.01")
