"""Restores of the coordinator that lose a drop. See journal/bug-lost-drop.md."""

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


def test_margin_is_not_charged_again_before_the_repair(network, tmp_path):
    statistics = [{"kind": "count", "margin": 10}]
    with restore_coordinator_on_exit(network, tmp_path):
        network.kill_node(f"{DROPPED_SITE}-r1")
        network.request_release(statistics, wait_s=0)
        drop_site(network)
        expected = network.request_release(statistics)
        assert expected.status == 200
        expected_charge = network.get_budget(SITE)["charged"]
    drop_site(network)
    response = network.request_release(statistics)
    assert response.status == 503 and "reconcile --repair" in response.json()["detail"]
    run_command("cluster", "reconcile", network.directory, "--repair")
    wait_until(lambda: network.request_release(statistics).status != 503)
    assert network.request_release(statistics).body == expected.body
    assert network.get_budget(SITE)["charged"] == expected_charge
    wait_until(lambda: network.request_release([{"kind": "count", "margin": 40}]).status == 200)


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
    result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    assert result.returncode == 1 and "the operator must repeat it" in result.stdout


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
                operations.approve_offer(network.directory / SITE, approval.digest, timeout_s=3)
            wait_until(lambda: is_drop_active(network))
            network.kill_node(f"{SITE}-r1")
            is_open.set()
        result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
        assert result.returncode == 1 and "the operator must repeat it" in result.stdout
        drop_site(network)
        run_command("cluster", "reconcile", network.directory, "--repair")
        assert list(ages.request_new_counts(network)) == [SITE]
