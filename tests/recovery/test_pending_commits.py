"""Quotas after the restore of a backup in which a release was committed at all sites but one."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from stickystats.cluster import processes
from tests.faults.relay import route_through_relays
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all, get_operator
from tests.support.recovery import restore_coordinator_on_exit

LAST_SITE = "site-03"


@pytest.fixture
def gated_network(create_network, tmp_path):
    options = {"site_count": 3, "replica_count": 1, "coordinator_count": 1}
    network = create_network(schema_path=ages.write_schema(tmp_path), budget="rho=100", **options)
    for site in network.sites:
        ages.publish_rows(network, site, "s1", 10)
    gates = {site: threading.Event() for site in ("site-02", LAST_SITE)}
    with ExitStack() as cleanup:
        for site, is_open in gates.items():
            is_open.set()
            route_through_relays(network, f"{site}-r1", is_open, cleanup)
        network.start_all()
        # The restore must not wait for a site whose relay is closed.
        network.start_all = lambda: processes.start_cluster(network.directory / "coordinator")
        yield network, gates


def create_analyst(network, name):
    """Return the token of a new analyst with a quota of rho 1."""
    with network.create_client() as client:
        return client.create_analyst(name, quota={network.dataset: "1"}).token


def commit_without_last_site(network, gates, token=None, **fields):
    def wait_for_state(site, state):
        wait_until(lambda: [draw.state for draw in network.get_ledger(site)] == [state])

    gates["site-02"].clear()
    body = {"dataset": network.dataset, **fields}
    response = network.call_api("POST", "/v1/releases?wait=0", body, token)
    assert response.status == 202, response.body
    wait_until(
        lambda: network.get_release(response.json()["id"], 0).json()["waiting_for"] == ["site-02"]
    )
    wait_for_state(LAST_SITE, "reserved")
    gates[LAST_SITE].clear()
    gates["site-02"].set()
    for site in ("site-01", "site-02"):
        wait_for_state(site, "charged")
    return response.json()["id"]


def test_pending_commit_does_not_count_against_another_quota(gated_network, tmp_path):
    network, gates = gated_network
    commit_without_last_site(network, gates, statistics=[{"kind": "count", "rho": "0.6"}])
    with restore_coordinator_on_exit(network, tmp_path):
        pass
    token, statistics = create_analyst(network, "ben"), [{"kind": "count", "rho": "0.7"}]

    def request_release():
        response = network.request_release(statistics, token=token)
        return response if response.status != 503 else None

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(wait_until, request_release)
        gates[LAST_SITE].set()
    assert future.result().status == 200, future.result().body


def test_recovery_of_a_dropped_pooled_release_stays_within_the_quota(gated_network, tmp_path):
    network, gates = gated_network
    for site in network.sites:
        options = ("--dataset", network.dataset, "--pooled-max-colluding", "1")
        run_command("site", "policy", network.directory / site, *options)
    fields = {"statistics": [{"kind": "count", "rho": "0.6"}], "output": "pooled"}
    release_id = commit_without_last_site(network, gates, create_analyst(network, "ada"), **fields)
    with restore_coordinator_on_exit(network, tmp_path):
        gates[LAST_SITE].set()
        expected = network.get_release(release_id)
        assert expected.status == 200
        network.kill_node(f"{LAST_SITE}-r1")
    with network.create_client() as client:
        token = client.replace_token("ada").token
    operator = get_operator(network)
    operator.change_roster(network.dataset, [], [LAST_SITE])

    def is_drop_active():
        for site in ("site-01", "site-02"):
            approve_all(network.directory / site)
        return not operator.get_dataset(network.dataset).proposed_roster

    wait_until(is_drop_active)
    response = network.request_release([{"kind": "count", "rho": "0.7"}], token=token)
    assert (response.status, response.json()["code"]) == (409, "quota_exceeded")
    network.start_node(f"{LAST_SITE}-r1")
    repair_command = ("cluster", "reconcile", network.directory, "--repair")
    wait_until(lambda: run_command(*repair_command, check=False).returncode == 0)
    assert network.get_release(release_id).body == expected.body
    quota = network.call_api("GET", "/v1/me", token=token).json()["quota"][network.dataset]
    assert quota["charged"] == "0.6"


def test_restore_keeps_the_quota_charge_of_a_dropped_site(gated_network, tmp_path):
    network, gates = gated_network
    statistics, token = [{"kind": "count", "rho": "0.6"}], create_analyst(network, "ada")

    def change_roster(remaining_sites, added_sites, dropped_sites):
        operator = get_operator(network)
        operator.change_roster(network.dataset, added_sites, dropped_sites)

        def is_roster_active():
            for site in remaining_sites + added_sites:
                approve_all(network.directory / site)
            return not operator.get_dataset(network.dataset).proposed_roster

        wait_until(is_roster_active)

    with restore_coordinator_on_exit(network, tmp_path):
        commit_without_last_site(network, gates, token, statistics=statistics)
        change_roster(["site-01"], [], ["site-02", LAST_SITE])
        gates[LAST_SITE].set()
        change_roster(["site-01"], ["site-02"], [])
        assert network.request_release([{"kind": "count", "rho": "0.1"}]).status == 200
    repair_command = ("cluster", "reconcile", network.directory, "--repair")
    wait_until(lambda: run_command(*repair_command, check=False).returncode == 0)
    change_roster(["site-02"], [], ["site-01", LAST_SITE])
    with network.create_client() as client:
        token = client.replace_token("ada").token
    response = network.request_release([{"kind": "count", "rho": "0.7"}], token=token)
    assert (response.status, response.json().get("code")) == (409, "quota_exceeded")
