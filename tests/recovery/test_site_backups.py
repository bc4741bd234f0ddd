"""Restores of a site's backup on real processes, by the runbook's steps."""

import json
import re
import shutil
import threading
from contextlib import ExitStack

import pytest

from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.query.schema.model import parse_schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.store.manifest import MANIFEST_NAME
from tests.faults.relay import route_through_relays
from tests.support import ages
from tests.support.api import check_problem
from tests.support.network import run_command, wait_until
from tests.support.organisations import get_operator, list_approvals
from tests.support.recovery import save_group, start_ages_network

PASSPHRASE = "correct horse battery staple"
SITE = "site-01"


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, coordinator_count=1, replica_count=1)


def back_up_group(network, group):
    create_backup(network.directory / group, network.directory.parent / group, PASSPHRASE)


def restore_groups(network, *groups, keeps_stores=False):
    for group in groups:
        (name,), directory = network.get_names(group), network.directory / group
        stores, saved_stores = network.get_data_directory(name) / "stores", directory.with_name("s")
        network.reboot_node(name)
        if keeps_stores:
            stores.rename(saved_stores)
        shutil.rmtree(directory)
        config_path = network.directory / "client.toml" if group == "coordinator" else None
        backup_path = network.directory.parent / group
        restore_backup(backup_path, directory, PASSPHRASE, lambda _: None, config_path)
        if keeps_stores:
            saved_stores.rename(stores)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.start_all()


def run_site_command(network, name, *options, check=True):
    options = ("--yes",) if name == "restore" else ("--dataset", "people", *options)
    return run_command("site", name, network.directory / SITE, *options, check=check)


def has_rollback_note(output):
    return re.search(f"note: .*{SITE}.*was rolled back too", output)


def test_saved_release_is_published_once_the_restored_site_has_its_rows(network):
    run_site_command(network, "budget", "--set", "epsilon=5")
    back_up_group(network, SITE)
    run_site_command(network, "budget", "--set", "epsilon=1000")
    network.pause_node("site-02-r1")
    response = network.request_release([{"kind": "count", "epsilon": "100"}], wait_s=0)
    wait_until(lambda: network.get_budget(SITE)["reserved"] == "100")
    network.kill_node("site-01-r1")
    network.resume_node("site-02-r1")
    wait_until(lambda: network.get_budget("site-02")["charged"] == "100")

    restore_groups(network, SITE)
    assert "charge epsilon 100 for 1 draws" in run_site_command(network, "restore").stdout
    budget = network.get_budget(SITE)
    assert (budget["charged"], budget["reserved"]) == ("100", "0")
    release_id = response.json()["id"]
    assert network.get_release(release_id, wait_s=1).status == 202
    ages.publish_rows(network, SITE, "s1", 10)
    assert ages.get_counts(network.get_release(release_id))[SITE] == ("s1", 10)
    budget = ages.get_settled_budgets(network)[SITE]
    assert (budget["total"], budget["charged"]) == ("1000", "100")


def test_replacing_the_rows_of_earlier_snapshots_keeps_the_current_one(network):
    back_up_group(network, SITE)
    ages.publish_rows(network, SITE, "s2", 12)
    document = network.request_release([ages.create_new_count()]).json()
    ages.publish_rows(network, SITE, "s3", 13)
    restore_groups(network, SITE)
    run_site_command(network, "restore")
    audit = run_command("site", "audit", network.directory / SITE, "--kind", "release", "--json")
    record = json.loads(audit.stdout)
    assert (record["release"], record["analyst"]) == (document["id"], "admin")

    def are_snapshots_named():
        status = run_command("cluster", "status", network.directory / SITE, check=False).stdout
        return all(f"no intact store of people s{index}" in status for index in (1, 2, 3))

    wait_until(are_snapshots_named)
    for snapshot, row_count in (("s3", 13), ("s2", 12), ("s1", 10), ("s1", 10)):
        ages.publish_rows(network, SITE, snapshot, row_count)
    with pytest.raises(ValueError, match="would retire the current snapshot, s3"):
        ages.publish_rows(network, SITE, "s2", 12, retire_previous=True)
    assert ages.request_new_counts(network)[SITE] == ("s3", 13)
    assert ages.request_new_counts(network, snapshot=document["snapshot"])[SITE] == ("s2", 12)
    options = ("--snapshot", "s1", network.directory.parent / f"{SITE}-s1.csv")
    assert "unchanged: s3" in run_site_command(network, "publish", *options).stdout
    run_site_command(network, "publish", *options, "--make-current")
    assert ages.request_new_counts(network)[SITE] == ("s1", 10)


def test_replacing_damaged_rows_beside_an_intact_manifest_keeps_the_current_snapshot(network):
    store_directories = list((network.directory / SITE).glob("*/data/stores/*"))
    ages.publish_rows(network, SITE, "s2", 12)
    for directory in store_directories:
        for path in directory.iterdir():
            if path.name != MANIFEST_NAME:
                path.write_bytes(bytes(value ^ 1 for value in path.read_bytes()))
    with pytest.raises(ValueError, match="would retire the current snapshot, s2"):
        ages.publish_rows(network, SITE, "s1", 10, retire_previous=True)
    ages.publish_rows(network, SITE, "s1", 10)
    assert ages.request_new_counts(network)[SITE] == ("s2", 12)


def test_store_that_outlived_its_publication_is_used_and_erased(network):
    back_up_group(network, SITE)
    ages.publish_rows(network, SITE, "s2", 12)
    (network.directory.parent / f"{SITE}-s2.csv").unlink()
    restore_groups(network, SITE, keeps_stores=True)
    assert "site unwatch" in run_site_command(network, "restore").stdout
    ages.assert_refused(network.request_release([ages.create_new_count()]), "data_drift", [SITE])
    run_site_command(network, "unwatch", "--yes")
    assert ages.request_new_counts(network)[SITE] == ("s2", 12)
    ages.publish_rows(network, SITE, "s3", 13)
    run_site_command(network, "retire", "--snapshot", "s2")
    assert len(ages.list_stores(network, "site-01-r1")) == 2


def test_budget_is_not_spent_twice_after_both_sides_are_restored(network):
    run_site_command(network, "budget", "--set", "epsilon=8")
    for group in (SITE, "coordinator"):
        back_up_group(network, group)
    assert network.request_release([{"kind": "count", "epsilon": "5"}]).status == 200
    assert (
        "no lost time"
        in run_site_command(network, "account", "--spent", "epsilon=5", check=False).stderr
    )
    lost_options = ("--spent", "epsilon=5", "--lost-snapshot", "s1", "--lost-snapshot", "s2")
    assert "no lost time" in run_site_command(network, "account", *lost_options, check=False).stderr
    restore_groups(network, SITE, "coordinator")

    assert "site account" in run_site_command(network, "restore").stdout
    statistics = [{"kind": "count", "epsilon": "4"}]
    ages.publish_rows(network, SITE, "s1", 10)
    ages.assert_refused(network.request_release(statistics), "site_policy", [SITE])
    with pytest.raises(RpcError, match="site account"):
        ages.publish_rows(network, SITE, "s2", 12)
    run_site_command(network, "account", "--spent", "epsilon=5")
    output = run_site_command(network, "account", *lost_options).stdout
    assert "budget is unchanged" in output
    assert "Snapshot s1 is bound" in output and "Snapshot s2" not in output
    assert network.get_budget(SITE)["total"] == "3"
    with pytest.raises(RpcError, match="is retired"):
        ages.publish_rows(network, SITE, "s2", 12)
    ages.assert_refused(network.request_release(statistics), "budget_exceeded", [SITE])
    assert network.request_release([{"kind": "count", "epsilon": "3"}]).status == 200
    result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    assert result.returncode == 0 and has_rollback_note(result.stdout), result.stdout

    # The recovery has finished, so a new column no longer waits for the reporting site.
    network.stop_node("site-02-r1")
    operator = get_operator(network)
    wait_until(lambda: any(it.state == "disconnected" for it in operator.get_overview().sites))
    schema_text = f'{ages.SCHEMA_TEXT}[columns.smoker]\ntype = "boolean"\n'
    operator.extend_schema(parse_schema(schema_text))
    wait_until(lambda: list_approvals(network.directory / SITE))


def test_earlier_lost_time_does_not_make_a_partial_commit_a_lost_release(network):
    for group in (SITE, "coordinator"):
        back_up_group(network, group)
    restore_groups(network, SITE, "coordinator")
    run_site_command(network, "restore")
    run_site_command(network, "account", "--spent", "epsilon=0")
    ages.publish_rows(network, SITE, "s1", 10)
    with ExitStack() as cleanup:
        gates = {site: threading.Event() for site in network.sites}
        for site, is_open in gates.items():
            is_open.set()
            route_through_relays(network, f"{site}-r1", is_open, cleanup)
        network.start_all()
        assert network.request_release([{"kind": "count", "epsilon": "1"}]).status == 200
        back_up_group(network, "coordinator")
        gates["site-02"].clear()
        pending = network.request_release([{"kind": "count", "epsilon": "7"}], wait_s=0).json()
        wait_until(lambda: network.get_budget(SITE)["reserved"] == "7")
        gates[SITE].clear()  # It has voted, and does not get the commit.
        gates["site-02"].set()
        wait_until(lambda: network.get_budget("site-02")["charged"] == "8")
        network.kill_node("coordinator-r1", "site-01-r1")
        gates[SITE].set()
        restore_groups(network, "coordinator")
        result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
        assert result.returncode == 0 and "note:" not in result.stdout, result.stdout
        assert network.get_budget(SITE)["charged"] == "8"
        assert network.get_release(pending["id"]).status == 200


@pytest.mark.parametrize("is_restored", [False, True])
def test_release_that_two_sites_and_the_coordinator_lost_is_charged_and_reported(
    create_network, tmp_path, is_restored
):
    options = {"site_count": 3, "coordinator_count": 1, "replica_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    if is_restored:
        back_up_group(network, "coordinator")
    network.stop_node(*(names := ("site-01-r1", "site-03-r1")))
    disks = {name: network.save_disk(name) for name in names}
    release_id = network.request_release([ages.create_new_count()], 1).json()["id"]
    disks |= save_group(network, "coordinator")
    network.start_all()
    wait_until(lambda: network.get_release(release_id).status == 200)
    network.kill_node(*disks)
    for name, disk in disks.items():
        network.reboot_node(name)
        network.restore_disk(name, disk)
    network.start_node("coordinator-r1", "site-01-r1")
    status_command = ("cluster", "status", network.directory / SITE)
    wait_until(lambda: "site account" in run_command(*status_command, check=False).stdout)
    run_site_command(network, "account", "--spent", "epsilon=0")
    network.start_all()
    wait_until(lambda: network.get_release(release_id).status != 503)
    problem = check_problem(network.get_release(release_id), 409, "rolled_back")
    assert problem.get("is_charged"), problem
    if is_restored:
        restore_groups(network, "coordinator")
    result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    assert result.returncode == 0 and has_rollback_note(result.stdout), result.stdout
