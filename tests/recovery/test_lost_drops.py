"""Restores of the coordinator that lose a drop. See journal/bugs/bug-lost-drop.md."""

import re
import threading
from contextlib import ExitStack

import pytest

from stickystats.site.server.methods import SubmitCommand
from stickystats.steward import operations
from stickystats.steward.client import CoordinatorTimeout, StewardClient
from tests.faults.relay import route_through_relays
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all, get_operator, list_approvals
from tests.support.recovery import restore_coordinator_on_exit, start_ages_network
from tests.support.timeouts import shorten_coordinator_timeout

SITE, DROPPED_SITE = "site-01", "site-02"


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, coordinator_count=1, replica_count=1)


def propose_drop(network):
    get_operator(network).change_roster(network.dataset, [], [DROPPED_SITE])


def is_drop_active(network):
    return not get_operator(network).get_dataset(network.dataset).proposed_roster


def drop_site(network):
    propose_drop(network)
    wait_until(lambda: approve_all(network.directory / SITE) or is_drop_active(network))


def test_operator_repeats_the_listed_drop_and_no_steward_acts(network, tmp_path):
    statistics, directory = [{"kind": "count", "margin": 10}], network.directory / "coordinator"
    with network.create_client() as client:
        token = client.create_analyst("ada", quota={network.dataset: "1"}).token
    body = {"dataset": network.dataset, "statistics": statistics}
    with restore_coordinator_on_exit(network, tmp_path):
        drop_site(network)
        expected = network.call_api("POST", "/v1/releases?wait=60", body, token=token)
        assert expected.status == 200
        expected_account = network.call_api("GET", "/v1/me", token=token).json()
        expected_budget = network.get_budget(SITE)
    wait_until(lambda: network.get_release(expected.json()["id"]).body == expected.body)
    assert "network repair" in run_command("cluster", "status", directory, check=False).stdout
    output = run_command("network", "repair", directory).stdout
    [options] = re.findall("`network roster (.*)`", output)
    run_command("network", "roster", directory, *options.split())
    assert is_drop_active(network)
    assert "note:" not in run_command("network", "repair", directory).stdout
    network.call_api("POST", "/v1/analysts/ada/token/confirm")
    assert network.call_api("POST", "/v1/releases", body, token=token).body == expected.body
    assert network.call_api("GET", "/v1/me", token=token).json() == expected_account
    assert network.get_budget(SITE) == expected_budget
    assert list(ages.request_new_counts(network)) == [SITE]
    run_command("cluster", "reconcile", network.directory)


def test_margin_needs_no_repair_if_the_restore_lost_no_charge(network, tmp_path):
    with restore_coordinator_on_exit(network, tmp_path):
        drop_site(network)
    drop_site(network)
    assert network.request_release([{"kind": "count", "margin": 10}]).status == 200


def test_margin_pinned_to_a_removed_site_needs_no_repair(create_network, tmp_path):
    options = {"site_count": 3, "coordinator_count": 1, "replica_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    get_operator(network).change_roster(network.dataset, [], ["site-03"])
    directories = [network.directory / site for site in (SITE, DROPPED_SITE)]
    wait_until(lambda: any(map(approve_all, directories)) or is_drop_active(network))
    snapshot = network.request_release([ages.create_new_count()]).json()["snapshot"]
    drop_site(network)
    with restore_coordinator_on_exit(network, tmp_path, "--removed-site", DROPPED_SITE):
        pass
    assert list(ages.request_new_counts(network)) == [SITE]
    response = network.request_release([{"kind": "count", "margin": 10}], snapshot=snapshot)
    assert response.status == 409, response.body


def test_repair_reports_a_lost_proposal_that_replaced_another(create_network, tmp_path):
    options = {"site_count": 3, "coordinator_count": 1, "replica_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    network.kill_node(f"{SITE}-r1")  # It sees only the second proposal.
    get_operator(network).change_roster(network.dataset, [], ["site-02"])
    with restore_coordinator_on_exit(network, tmp_path):
        get_operator(network).change_roster(network.dataset, ["site-02"], ["site-03"])
        network.start_node(f"{SITE}-r1")
        wait_until(lambda: list_approvals(network.directory / SITE))
        approve_all(network.directory / SITE)
    result = run_command("cluster", "reconcile", network.directory, "--repair")
    assert "--drop site-03" in result.stdout


def test_repair_reports_a_drop_whose_activation_no_site_has_recorded(
    network, tmp_path, monkeypatch
):
    is_open, call_leader = threading.Event(), StewardClient.call_leader

    def call_with_closed_relay(client, request):
        if isinstance(request, SubmitCommand):
            is_open.clear()  # The approval reaches the coordinator, and nothing returns.
        return call_leader(client, request)

    with ExitStack() as cleanup:
        is_open.set()
        route_through_relays(network, f"{SITE}-r1", is_open, cleanup)
        network.start_all()
        with restore_coordinator_on_exit(network, tmp_path):
            propose_drop(network)
            (approval,) = wait_until(lambda: list_approvals(network.directory / SITE))
            with monkeypatch.context() as patch, pytest.raises(CoordinatorTimeout):
                patch.setattr(StewardClient, "call_leader", call_with_closed_relay)
                shorten_coordinator_timeout(patch, 3)
                operations.approve_offer(network.directory / SITE, approval.digest)
            wait_until(lambda: is_drop_active(network))
            network.kill_node(f"{SITE}-r1")
            is_open.set()
        result = run_command("cluster", "reconcile", network.directory, "--repair")
        assert f"--drop {DROPPED_SITE}" in result.stdout
        drop_site(network)
        run_command("cluster", "reconcile", network.directory, "--repair")
        assert list(ages.request_new_counts(network)) == [SITE]
