"""Requests and assertions shared by the real-process tests of the HTTP API."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from decimal import Decimal
from itertools import product

from stickystats.client.verification import decode_roster
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.site.server.methods import GetDataset
from stickystats.steward.client import StewardClient
from tests.support.network import wait_until
from tests.support.oracle import Oracle, check_document
from tests.support.policies import create_policy_command

# Those of a connected site in which new releases wait, as docs/runbook.md lists them.
DELAYING_STATES = (
    "incompatible_version",
    "restoring",
    "source_unavailable",
    "store_missing",
    "disk_full",
)


def build_count(minimum_age, rho="0.01"):
    return {"kind": "count", "where": f"age >= {minimum_age}", "rho": rho}


def check_problem(response, status, code):
    """Assert that `response` is a problem document, and return its fields."""
    assert response.status == status, response.body
    assert response.headers["Content-Type"] == "application/problem+json"
    problem = response.json()
    assert (problem["status"], problem["code"]) == (status, code), problem
    assert problem["detail"]
    if status in (429, 503):
        assert int(response.headers["Retry-After"]) >= 1
    return problem


def has_valid_reasons(pending):
    """Return whether the fields of a 202 have only known reasons, of groups that it waits for."""
    allowed = {
        *product(pending.get("waiting_for", ()), DELAYING_STATES),
        ("coordinator", "disk_full"),
    }
    return pending.get("reasons", {}).items() <= allowed


def check_pending(response):
    """Assert that `response` is a 202 with no value in it, and return its fields."""
    assert response.status == 202, response.body
    pending = response.json()
    assert pending.keys() - {"reasons"} == {"id", "status", "waiting_for"}
    assert has_valid_reasons(pending), pending
    assert pending["status"] == "pending"
    assert response.headers["Location"] == f"/v1/releases/{pending['id']}"
    return pending


def check_answers(network, *releases):
    """Compare each (statistics, response) with every site's last published source."""
    with ExitStack() as cleanup:
        oracles = {
            site: cleanup.enter_context(closing(Oracle(SCHEMA_PATH.read_text(), source)))
            for site, source in network.sources.items()
        }
        for statistics, response in releases:
            assert response.status == 200, response.body
            assert [site["name"] for site in response.json()["sites"]] == network.sites
            check_document({"statistics": statistics}, response.json(), oracles)


def check_charged(network, expected_amount):
    """Assert that both ledgers of every site show `expected_amount`, and no reservation."""
    coordinator_budgets = network.get_coordinator_budgets()
    for site in network.sites:
        budget = network.get_budget(site)
        assert budget == coordinator_budgets[site]
        assert (Decimal(budget["charged"]), budget["reserved"]) == (Decimal(expected_amount), "0")
        charges = [entry for entry in network.get_ledger(site) if entry.state == "charged"]
        assert sum(Decimal(entry.cost) for entry in charges) == Decimal(expected_amount)


def create_analyst(network, **fields):
    """Return the token of a new analyst, who has no limit unless `fields` has a quota."""
    fields = {"name": uuid.uuid4().hex, "quota": {network.dataset: None}, **fields}
    response = network.call_api("POST", "/v1/analysts", fields)
    assert response.status == 200, response.body
    return response.json()["token"]


def fetch_estimate(network, statistics, snapshot=None, **options):
    body = {"dataset": network.dataset, "snapshot": snapshot, "statistics": statistics}
    response = network.call_api("POST", "/v1/estimates", body, **options)
    assert response.status == 200, response.body
    return response.json()


def set_policy(network, site, policy):
    """Set a site's policy, and wait until the coordinator knows it."""
    with StewardClient(network.directory / site) as client:
        forbidden = client.call_leader(GetDataset(network.dataset)).policy.forbidden_columns
        command = create_policy_command(network.dataset, policy, forbidden)
        event_number = client.submit_command(command)
        client.wait_for_coordinator(event_number, "the policy")


def fetch_roster(network):
    """Return the dataset's active roster, as the API publishes it."""
    roster_id = network.call_api("GET", f"/v1/datasets/{network.dataset}").json()["roster"]
    return decode_roster(network.call_api("GET", f"/v1/rosters/{roster_id}").body)


def map_concurrently(function, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def wait_until_ready(network, *names):
    def is_ready(name):
        try:
            return network.call_api("GET", "/readyz", node=name).status == 200
        except ConnectionError:
            return False

    wait_until(lambda: all(map(is_ready, names)), description=f"{names} are ready")
