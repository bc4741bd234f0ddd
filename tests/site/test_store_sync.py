"""Store replication and repair on real processes."""

import os
import shutil
import time

import pytest

from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.server.storage.erasure import UNBOUND_STORE_TIMEOUT_S
from stickystats.steward.client import StewardClient
from stickystats.store.manifest import DamagedStore
from tests.support.ages import (
    assert_refused,
    corrupt_store,
    create_new_count,
    get_counts,
    get_settled_budgets,
    list_stores,
    publish_rows,
    request_new_counts,
)
from tests.support.network import run_command, wait_until
from tests.support.stores import verify_store


def count_intact_stores(network, name):
    intact_count = 0
    for store_directory in list_stores(network, name):
        try:
            verify_store(store_directory)
            intact_count += 1
        except DamagedStore:
            pass
    return intact_count


def wait_for_intact_stores(network, store_count):
    for name in network.get_names("site-01"):
        wait_until(lambda name=name: count_intact_stores(network, name) == store_count)


def make_uploads_fail(network, name):
    uploads_directory = network.get_data_directory(name) / "uploads"
    shutil.rmtree(uploads_directory)
    uploads_directory.touch()


def test_leader_that_cannot_repair_its_store_transfers_leadership(network):
    leader = network.get_leader("site-01")
    make_uploads_fail(network, leader)
    corrupt_store(list_stores(network, leader)[0])
    assert request_new_counts(network)["site-01"] == ("s1", 10)
    assert network.get_leader("site-01") != leader


def test_damaged_and_missing_stores_are_fetched_from_the_one_intact_copy(network):
    request_new_counts(network)
    leader, follower = network.get_leader("site-01"), network.get_followers("site-01")[0]
    corrupt_store(list_stores(network, leader)[0])
    shutil.rmtree(list_stores(network, follower)[0])
    assert request_new_counts(network)["site-01"] == ("s1", 10)
    wait_for_intact_stores(network, 1)


def test_site_without_an_intact_copy_refuses_until_the_rows_are_published_again(network):
    saved_statistic, statistic = create_new_count(), create_new_count()
    saved = network.request_release([saved_statistic])
    budgets = get_settled_budgets(network)
    names = network.get_names("site-01")
    network.kill_node(*names)
    for name in names:
        corrupt_store(list_stores(network, name)[0])
    network.start_all()

    assert_refused(network.request_release([statistic]), "data_drift", ["site-01"])
    assert network.request_release([saved_statistic]).body == saved.body
    assert get_settled_budgets(network) == budgets
    publish_rows(network, "site-01", "s1", 10)
    assert get_counts(network.request_release([statistic]))["site-01"] == ("s1", 10)
    wait_for_intact_stores(network, 1)


def test_replica_with_an_empty_disk_fetches_every_snapshot(network):
    name = network.get_leader("site-01")
    network.wipe_node(name)
    publish_rows(network, "site-01", "s2", 11)
    network.start_node(name)
    wait_for_intact_stores(network, 2)


def test_publication_does_not_wait_for_a_paused_leader(network):
    name = network.get_leader("site-01")
    network.pause_node(name)
    publish_rows(network, "site-01", "s2", 11)
    assert request_new_counts(network)["site-01"] == ("s2", 11)
    network.resume_node(name)
    wait_for_intact_stores(network, 2)


def test_snapshot_is_not_bound_unless_a_majority_stores_it(network):
    for name in network.get_followers("site-01"):
        make_uploads_fail(network, name)
    with pytest.raises(RpcError, match="must reach 2 of 3 replicas"):
        publish_rows(network, "site-01", "s2", 11)
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_publication_whose_stores_were_abandoned_during_a_pause_changes_nothing(
    network, monkeypatch
):
    def list_all_stores():
        return {
            path for name in network.get_names("site-01") for path in list_stores(network, name)
        }

    def upload_and_pause(*arguments, upload_store=StewardClient.upload_store):
        old_stores, failures = list_all_stores(), upload_store(*arguments)
        for path in list_all_stores() - old_stores:
            os.utime(path, (time.time() - 2 * UNBOUND_STORE_TIMEOUT_S,) * 2)
        wait_until(lambda: list_all_stores() == old_stores)
        return failures

    wait_for_intact_stores(network, 1)
    monkeypatch.setattr(StewardClient, "upload_store", upload_and_pause)
    with pytest.raises(RpcError, match="nothing was published"):
        publish_rows(network, "site-01", "s2", 11, retire_previous=True)
    assert request_new_counts(network)["site-01"] == ("s1", 10)


def test_abandoned_stores_and_uploads_are_erased_after_their_timeout(network):
    name = network.get_followers("site-01")[0]
    (bound_store,) = list_stores(network, name)
    recent_store, old_store = bound_store.with_name("recent"), bound_store.with_name("old")
    old_upload = network.get_data_directory(name) / "uploads" / "old"
    for directory in (recent_store, old_store, old_upload):
        shutil.copytree(bound_store, directory)
    expired_at_s = time.time() - 2 * UNBOUND_STORE_TIMEOUT_S
    bound_inode = bound_store.stat().st_ino
    for directory in (bound_store, old_store, old_upload):
        os.utime(directory, (expired_at_s, expired_at_s))
    wait_until(lambda: not old_store.exists() and not old_upload.exists())
    assert recent_store.exists()
    assert bound_store.stat().st_ino == bound_inode


def test_disks_replaced_as_soon_as_the_status_is_healthy_keep_the_rows(network):
    def is_healthy():
        statuses = get_cluster_status(network.directory / "site-01")
        states = sorted(status.state for status in statuses)
        has_problem = any(status.details.get("problems") for status in statuses)
        return states == ["follower", "follower", "leader"] and not has_problem

    publish_rows(network, "site-01", "s2", 11)
    for name in network.get_names("site-01"):
        network.wipe_node(name)
        network.start_node(name)
        wait_until(is_healthy)
        assert count_intact_stores(network, name) == 2
    assert request_new_counts(network)["site-01"] == ("s2", 11)


def test_status_up_and_restart_report_a_replica_that_cannot_get_its_store(network):
    directory, (name, other) = network.directory / "site-01", network.get_followers("site-01")
    network.wipe_node(name)
    obstacle = network.get_data_directory(name) / "uploads"
    obstacle.touch()
    message = "no verified store of people s1 yet"
    assert "replace no other disk" in run_command("cluster", "up", directory, "--node", name).stdout
    wait_until(lambda: message in run_command("cluster", "status", directory, check=False).stdout)
    assert network.get_states("site-01")[name] == "recovering"
    for arguments in (
        ("up", directory, "--timeout", "0.5"),
        ("restart", directory, "--node", other),
    ):
        result = run_command("cluster", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr

    obstacle.unlink()
    run_command("cluster", "up", directory)
    assert count_intact_stores(network, name) == 1
