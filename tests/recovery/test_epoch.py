"""Releases that are pending at a rollback of the coordinator, on real processes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from stickystats.client.errors import RolledBack
from tests.recovery import test_pending_commits
from tests.recovery.test_pending_commits import LAST_SITE, commit_without_last_site
from tests.support import ages
from tests.support.network import wait_until
from tests.support.recovery import restore_coordinator_on_exit, roll_back_group, save_group

gated_network = test_pending_commits.gated_network
STATISTICS = [{"kind": "count", "rho": "0.6"}]


def list_accounts(network):
    budgets = ages.get_settled_budgets(network).values()
    return {(budget["charged"], budget["reserved"]) for budget in budgets}


def test_old_disks_finish_a_release_whose_commit_a_site_proves(gated_network):
    network, gates = gated_network
    gates["site-02"].clear()
    assert network.request_release(STATISTICS, 0).status == 202
    disks = save_group(network, "coordinator")
    release_id = commit_without_last_site(network, gates, statistics=STATISTICS)
    network.kill_node(f"{LAST_SITE}-r1")  # Discards the commit that its relay holds.
    gates[LAST_SITE].set()
    roll_back_group(network, disks)
    network.start_node(f"{LAST_SITE}-r1")
    network.start_all()
    wait_until(lambda: network.get_release(release_id).status not in (202, 503))
    assert network.get_release(release_id).status == 200
    assert list_accounts(network) == {("0.6", "0")}


def test_restore_aborts_an_undecided_release_and_keeps_its_draws(gated_network, tmp_path):
    network, gates = gated_network
    gates[LAST_SITE].clear()
    release_id = network.request_release(STATISTICS, 0).json()["id"]
    wait_until(lambda: network.get_ledger("site-01"))
    with restore_coordinator_on_exit(network, tmp_path):
        pass
    response = network.request_release([ages.create_new_count()], 0, node="coordinator-r1")
    assert response.status == 503 and LAST_SITE in response.json()["detail"]
    assert network.get_release("0" * 64, 0, node="coordinator-r1").status == 503
    body = {"dataset": network.dataset, "statistics": STATISTICS}
    assert network.call_api("POST", "/v1/estimates", body, node="coordinator-r1").status == 503
    gates[LAST_SITE].set()
    with network.create_client() as client:
        with pytest.raises(RolledBack, match="at no cost"):
            client.get_release(release_id)
        assert list_accounts(network) == {("0", "0")}
        assert [draw.state for draw in network.get_ledger("site-01")] == ["refunded"]
        assert client.release(network.dataset, STATISTICS).id == release_id
    assert network.get_release("0" * 64, 0).status == 404
    assert [draw.state for draw in network.get_ledger("site-01")] == ["charged"]
    assert list_accounts(network) == {("0.6", "0")}


def test_waiting_client_sends_an_aborted_request_again(gated_network, tmp_path):
    network, gates = gated_network
    gates[LAST_SITE].clear()
    is_polling = threading.Event()
    with network.create_client() as client, ThreadPoolExecutor(1) as executor:
        client.timeout_s, client.on_progress = 120, lambda pending: is_polling.set()
        future = executor.submit(client.release, network.dataset, STATISTICS)
        wait_until(is_polling.is_set)
        with restore_coordinator_on_exit(network, tmp_path):
            pass
        gates[LAST_SITE].set()
        assert future.result().id
    assert list_accounts(network) == {("0.6", "0")}
