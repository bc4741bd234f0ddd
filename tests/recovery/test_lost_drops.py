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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the lost release had a larger roster's cost"
)
def test_margin_is_not_charged_again_before_the_repair(network, tmp_path):
    statistics = [{"kind": "count", "margin": 10}]
    with restore_coordinator_on_exit(network, tmp_path):
        network.kill_node(f"{DROPPED_SITE}-r1")
        network.request_release(statistics, wait_s=0)
        drop_site(network)
        expected_id = network.request_release(statistics).json()["id"]
    drop_site(network)
    assert network.request_release(statistics).json()["id"] == expected_id


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no site can tell it from a withdrawn proposal"
)
def test_drop_that_no_site_has_heard_of_is_recovered(network, tmp_path, monkeypatch):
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
        run_command("cluster", "reconcile", network.directory, "--repair")
        assert list(ages.request_new_counts(network)) == [SITE]
