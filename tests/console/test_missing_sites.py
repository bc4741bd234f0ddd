"""The release page names the sites that were dropped under standing approvals."""

from playwright.sync_api import expect

from tests.support.browser import sign_in, wait_for_release


def test_release_page_names_the_missing_sites(page, network):
    document = network.request_release([{"kind": "count", "rho": "0.000124"}])
    release_id, response = document.json()["id"], {"headers": {"Missing-Sites": "a, b"}}
    pattern = f"**/v1/releases/{release_id}?*"
    page.context.route(pattern, lambda route: route.fulfill(body=document.body, **response))
    sign_in(page, f"{network.url}/#/releases/{release_id}", network.token)
    wait_for_release(page, network)
    expect(page.get_by_text("Missing sites: a, b")).to_be_visible()
