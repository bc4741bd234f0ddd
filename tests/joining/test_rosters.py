"""Roster and schema changes on real processes."""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import count

import pytest

from stickystats.client.errors import RosterChanged
from stickystats.privacy.amounts import parse_amount, parse_cost
from stickystats.query.schema.model import parse_schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward import operations as steward
from tests.support import ages
from tests.support.drops import stall_decided_release
from tests.support.network import wait_until
from tests.support.organisations import add_site, approve_all, get_operator, list_approvals

COST = "0.001"
RELEASE_PATH = "/v1/releases?wait=60"


@pytest.fixture
def network(create_network, tmp_path):
    network = create_network(
        site_count=3, schema_path=ages.write_schema(tmp_path), budget=ages.BUDGET, replica_count=1
    )
    for index, site in enumerate(network.sites, 1):
        ages.publish_rows(network, site, "s1", 10 * index)
    return network


def create_noisy_count(index):
    """The noise has a standard deviation of 1,400, so a second draw would almost surely differ."""
    return {"kind": "count", "epsilon": f"{COST}{index:06d}"}


@contextmanager
def generate_load(network):
    """Yield the list of (statistic index, response). Each client alternates new and old ones."""
    results, is_stopped, indexes = [], threading.Event(), count(1)

    def run_client(node):
        was_refused = False  # The drop can refuse the one request that is pending then.
        while not is_stopped.is_set():
            new_index = next(indexes)
            for index in (new_index, 1 + new_index // 7):
                response = network.request_release([create_noisy_count(index)], node=node)
                if response.status == 409 and not was_refused:
                    ages.assert_refused(response, "roster_changed", ["site-02"])
                    was_refused = True
                    if response.json().get("is_charged"):
                        body = response.json()["request"]
                        results.append((index, network.call_api("POST", RELEASE_PATH, body)))
                else:
                    results.append((index, response))

    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(run_client, node) for node in 2 * list(network.urls)]
        try:
            yield results
        finally:
            is_stopped.set()
    for client in clients:
        client.result()


def wait_for_releases(results, sites):
    def count_releases():
        return sum(list(ages.get_counts(response)) == sites for _, response in results[-100:])

    wait_until(lambda: count_releases() >= 50)


def get_pending_steps(network):
    sites = get_operator(network).get_dataset("people").sites
    return {site.name: site.pending_steps for site in sites if site.pending_steps}


def test_add_and_drop_under_load_never_redraw_or_charge_twice(network):
    operator = get_operator(network)
    with generate_load(network) as results:
        wait_for_releases(results, ["site-01", "site-02", "site-03"])
        add_site(network, "site-04", replica_count=3)
        operator.change_roster("people", added_sites=["site-04"])
        approve_all(network.directory / "site-01")
        assert get_pending_steps(network) == {
            "site-02": ["approve roster"],
            "site-03": ["approve roster"],
            "site-04": ["approve dataset", "publish"],
        }
        for site in ("site-02", "site-03", "site-04"):
            approve_all(network.directory / site, ages.BUDGET)
        ages.publish_rows(network, "site-04", "s1", 40)
        wait_for_releases(results, ["site-01", "site-02", "site-03", "site-04"])
        operator.change_roster("people", dropped_sites=["site-02"])
        network.sites = ["site-01", "site-03", "site-04"]
        for site in network.sites:
            approve_all(network.directory / site)
        wait_for_releases(results, network.sites)

    values, rosters = defaultdict(set), defaultdict(set)
    for index, response in results:
        rosters[index].add(response.json().get("roster"))
        for site, (_, value) in ages.get_counts(response).items():
            values[site, index].add(value)
    assert any(len(roster_ids) > 1 for roster_ids in rosters.values())
    assert {len(drawn) for drawn in values.values()} == {1}
    for site, budget in ages.get_settled_budgets(network).items():
        indexes = [index for name, index in values if name == site]
        expected = sum(parse_amount(create_noisy_count(index)["epsilon"]) for index in indexes)
        assert parse_amount(budget["charged"]) == expected
    wait_until(lambda: network.get_budget("site-02")["reserved"] == "0")


def test_drop_of_a_dead_site_refuses_undecided_releases_at_no_cost(network):
    saved = network.request_release([ages.create_new_count()])
    statistics = [ages.create_new_count() for _ in range(2)]
    network.pause_node("site-03-r1")
    prepared = network.request_release(statistics[:1], wait_s=0)
    wait_until(lambda: network.get_budget("site-01")["reserved"] != "0")
    network.kill_node("site-03-r1")
    queued = network.request_release(statistics[1:], wait_s=0.2)
    assert (prepared.status, queued.status) == (202, 202)

    operator = get_operator(network)
    with pytest.raises(RpcError, match="is in a roster of people"):
        operator.remove_site("site-03")
    operator.change_roster("people", dropped_sites=["site-03"])
    network.sites.remove("site-03")
    for site in network.sites:
        approve_all(network.directory / site)
    operator.remove_site("site-03")

    with network.create_client() as client:
        for pending in (prepared, queued):
            with pytest.raises(RosterChanged, match="drops site-03; nothing was charged"):
                client.get_release(pending.json()["id"])
    assert [entry.state for entry in network.get_ledger("site-01")].count("charged") == 1
    assert network.get_budget("site-01")["reserved"] == "0"
    for statistic in statistics:
        response = network.request_release([statistic])
        assert ages.get_counts(response) == {"site-01": ("s1", 10), "site-02": ("s1", 20)}
    assert network.get_release(saved.json()["id"]).body == saved.body
    ages.get_settled_budgets(network)
    assert [entry.state for entry in network.get_ledger("site-01")] == 3 * ["charged"]
    with pytest.raises(RpcError, match="removed sites: site-03"):
        operator.change_roster("people", added_sites=["site-03"])


def test_replacing_a_site_charges_only_the_added_one_for_a_decided_release(network):
    statistic = ages.create_new_count()
    send_request = partial(network.request_release, [statistic], wait_s=0)
    release_id = stall_decided_release(network, "site-03", send_request).json()["id"]
    add_site(network, "site-04")
    get_operator(network).change_roster("people", ["site-04"], ["site-03"])
    approve_all(network.directory / "site-04", ages.BUDGET)
    ages.publish_rows(network, "site-04", "s1", 40)
    approve_all(network.directory / "site-02")
    directory = network.directory / "site-01"
    (proposed,) = list_approvals(directory)
    steward.approve_offer(directory, proposed.digest)

    sites = ["site-01", "site-02", "site-04"]
    with network.create_client() as client:
        with pytest.raises(RosterChanged) as refusal:
            client.get_release(release_id)
        assert refusal.value.is_charged
        assert list(client.release(**refusal.value.request).verify().site_names) == sites
    charges = {parse_amount(network.get_budget(site)["charged"]) for site in sites}
    assert charges == {parse_amount(statistic["epsilon"])}
    assert list(ages.request_new_counts(network)) == sites
    network.resume_node("site-03-r1")
    wait_until(lambda: network.get_release(release_id).status == 200)
    assert list(ages.get_counts(network.get_release(release_id))) == network.sites


def test_forced_removal_delays_releases_until_the_site_is_dropped(network):
    operator, statistic = get_operator(network), ages.create_new_count()
    operator.remove_site("site-03", is_forced=True)
    wait_until(
        lambda: network.request_release([statistic], wait_s=0).json()["waiting_for"] == ["site-03"]
    )
    operator.change_roster("people", dropped_sites=["site-03"])
    for site in ("site-01", "site-02"):
        approve_all(network.directory / site)
    assert list(ages.get_counts(network.request_release([statistic]))) == ["site-01", "site-02"]
    assert network.get_ledger("site-03") == []


def test_dropped_site_refunds_the_attempt_that_it_had_prepared(network):
    network.pause_node("site-03-r1")
    network.request_release([ages.create_new_count()], wait_s=0)
    wait_until(lambda: network.get_budget("site-02")["reserved"] != "0")
    get_operator(network).change_roster("people", dropped_sites=["site-02", "site-03"])
    approve_all(network.directory / "site-01")
    wait_until(lambda: [entry.state for entry in network.get_ledger("site-02")] == ["refunded"])


def test_approval_fails_if_the_offer_changed_after_it_was_shown(network):
    operator, directory = get_operator(network), network.directory / "site-01"
    assert list_approvals(directory) == []
    operator.change_roster("people", dropped_sites=["site-02"])
    (shown,) = list_approvals(directory)
    operator.change_roster("people", dropped_sites=["site-03"], discards_proposal=True)
    with pytest.raises(ValueError, match="no pending offer has digest"):
        steward.approve_offer(directory, shown.digest)
    (offered,) = list_approvals(directory)
    assert offered.roster.site_names == ["site-01", "site-02"]
    with pytest.raises(ValueError, match="keeps the budget"):
        steward.approve_offer(directory, offered.digest, parse_cost("epsilon=1"))
    operator.change_roster("people", discards_proposal=True)
    assert list_approvals(directory) == [] and get_pending_steps(network) == {}
    with pytest.raises(ValueError, match="no roster of 'people' lists site-3"):
        operator.change_roster("people", dropped_sites=["site-3"])


def test_second_dataset_has_its_own_roster_and_its_schema_gains_a_column_and_a_value(
    network, tmp_path
):
    text = 'dataset = "trial"\nkey = "id"\n[columns.arm]\ntype = "category"\nvalues = ["a", "b"]\n'
    extended_text = text.replace('"b"]', '"b", "c"]') + '[columns.adult]\ntype = "boolean"\n'
    operator, sites = get_operator(network), ["site-01", "site-02"]
    operator.create_dataset(parse_schema(text), "epsilon")
    network.dataset = "trial"
    assert "no active roster" in network.request_release([ages.create_new_count()]).json()["detail"]
    assert network.call_api("GET", "/v1/datasets/trial").json()["sites"] == []
    operator.change_roster("trial", added_sites=sites)
    assert list_approvals(network.directory / "site-03") == []

    def publish_rows(site, snapshot, content):
        approve_all(network.directory / site, "epsilon=1000")
        (path := tmp_path / f"{site}-{snapshot}.csv").write_text(content)
        network.publish(site, snapshot, path)

    def request_values(statistic):
        response = network.request_release([{**statistic, "epsilon": "100"}])
        assert response.status == 200, response.body
        by_site = response.json()["statistics"][0]["sites"]
        return {site: item["values"] for site, item in by_site.items()}

    (approval,) = list_approvals(network.directory / "site-01")
    with pytest.raises(ValueError, match="requires --budget epsilon=AMOUNT"):
        steward.approve_offer(network.directory / "site-01", approval.digest, parse_cost("rho=1"))
    for site in sites:
        publish_rows(site, "t1", "id,arm\n1,a\n2,b\n3,b\n")
    network.kill_node("site-03-r1")
    histogram = {"kind": "histogram", "by": [{"column": "arm"}]}
    assert request_values(histogram) == {"site-01": [1, 2], "site-02": [1, 2]}

    with pytest.raises(RpcError, match="values cannot change"):
        operator.extend_schema(parse_schema(text.replace('"a", "b"', '"b", "a"')))
    operator.extend_schema(parse_schema(extended_text))
    extended_rows = "id,arm,adult\n1,a,yes\n2,c,yes\n3,c,no\n"
    publish_rows("site-01", "t2", extended_rows)
    assert network.get_budget("site-01")["charged"] == "100"
    assert request_values(histogram) == {"site-01": [1, 0, 2], "site-02": [1, 2, 0]}
    adults = {"kind": "count", "where": "adult"}
    response = network.request_release([{**adults, "epsilon": "100"}])
    ages.assert_refused(response, "site_policy", ["site-02"])
    publish_rows("site-02", "t2", extended_rows)
    assert request_values(adults) == {"site-01": [2], "site-02": [2]}

    network.sites = sites
    for budget in ages.get_settled_budgets(network).values():
        assert (budget["total"], budget["charged"]) == ("1000", "300")
    assert steward.get_budget(network.directory / "site-01", "people")["charged"] == "0"
