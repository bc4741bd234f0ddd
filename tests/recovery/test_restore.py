import pytest

from stickystats.coordinator.commit import history
from stickystats.protocol.messages import Policy
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward.client import StewardClient
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.restore import RestorePlan
from tests.support import ages, organisations
from tests.support.api import set_policy
from tests.support.network import run_command, wait_until
from tests.support.recovery import (
    roll_back_group,
    run_load,
    save_group,
    start_ages_network,
    wait_until_stopped,
)


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, coordinator_count=1)


def test_rolled_back_site_stops_until_its_steward_restores_it(network):
    site_directory = network.directory / "site-01"
    ages.request_new_counts(network)
    disks = save_group(network, "site-01")
    statistic = ages.create_new_count()
    ages.get_counts(network.request_release([statistic]))
    run_command("site", "budget", site_directory, "--dataset", "people", "--set", "epsilon=900000")
    set_policy(network, "site-01", Policy(forbidden_columns=("age",)))
    ages.publish_rows(network, "site-01", "s2", 15)
    ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)

    roll_back_group(network, disks)
    wait_until_stopped(network, "site-01")
    assert network.request_release([statistic], wait_s=0.2).status == 202
    assert "site restore" in run_command("site", "ledger", site_directory).stderr
    reconciliation = run_command("cluster", "reconcile", network.directory, check=False)
    assert reconciliation.returncode == 1
    assert "site-01: 2 draws of people" in reconciliation.stdout

    unconfirmed = run_command("site", "restore", site_directory, check=False)
    assert unconfirmed.returncode == 1
    for change in (
        "for 2 draws",
        "total from '100000000' to '900000'",
        "('age',)",
        "snapshot 's2'",
    ):
        assert change in unconfirmed.stdout
    assert network.get_budget("site-01") != budgets["site-01"]

    restore = run_command("site", "restore", site_directory, "--yes")
    assert "publish its current snapshot again" in restore.stdout
    assert ages.get_settled_budgets(network) == budgets
    with pytest.raises(RpcError, match="bound to other rows"):
        ages.publish_rows(network, "site-01", "s2", 16)
    ages.publish_rows(network, "site-01", "s2", 15)
    assert ages.request_new_counts(network) == {"site-01": ("s2", 15), "site-02": ("s1", 20)}
    assert "site-01: 4 draws agree" in run_command("cluster", "reconcile", site_directory).stdout
    assert "lacks nothing" in run_command("site", "restore", site_directory).stdout


def test_reconcile_reports_every_site_if_one_lacks_its_admin_key(network):
    ages.request_new_counts(network)
    ages.get_settled_budgets(network)
    key_path = network.directory / "site-01" / "admin.key"
    moved_path = key_path.rename(key_path.with_suffix(".moved"))
    try:
        result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    finally:
        moved_path.rename(key_path)
    first_line, last_line = result.stdout.splitlines()
    assert first_line.startswith("site-01: not compared: ")
    assert "admin.key" in first_line
    assert last_line == "site-02: 1 draws agree"
    assert result.returncode == 1
    assert "1 of 2 sites" in result.stderr


def test_site_that_lost_every_disk_restores_a_history_of_several_pages(network):
    with run_load(network, thread_count=8) as releases:
        wait_until(lambda: len(releases) > history.MAX_PAGE_ENTRIES)
        assert run_command("cluster", "reconcile", network.directory).stdout.count("agree") == 2
    ledger = network.get_ledger("site-02")
    names = network.get_names("site-02")
    network.kill_node(*names)
    for name in names:
        network.wipe_node(name)
    network.start_all()
    run_command("site", "restore", network.directory / "site-02", "--yes")
    assert network.get_ledger("site-02") == ledger
    ages.publish_rows(network, "site-02", "s1", 20)
    assert ages.request_new_counts(network)["site-02"] == ("s1", 20)
    run_command("cluster", "reconcile", network.directory)


def test_open_attempt_without_logged_votes_costs_a_restored_site_nothing(network):
    """Also after a restart, the coordinator's log shows that it has sent no commit."""
    disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    charged = int(network.get_budget("site-01")["charged"])
    network.kill_node(*disks)
    statistic = ages.create_new_count()
    release_id = network.request_release([statistic], wait_s=0).json()["id"]
    set_policy(network, "site-02", Policy(is_paused=True))
    network.kill_node("coordinator-r1")
    network.start_node("coordinator-r1")
    roll_back_group(network, disks)

    restore = run_command("site", "restore", network.directory / "site-01", "--yes")
    assert "unfinished" not in restore.stdout
    ages.assert_refused(network.get_release(release_id), "site_policy", ["site-02"])
    budgets = ages.get_settled_budgets(network)
    assert budgets["site-01"]["charged"] == str(charged)
    assert budgets["site-02"]["charged"] == str(charged)
    run_command("cluster", "reconcile", network.directory)


def test_site_that_joined_later_gets_its_dataset_and_roster_back(network):
    organisations.add_site(network, "site-03")
    organisations.get_operator(network).change_roster("people", ["site-03"])
    network.sites.append("site-03")
    for site in network.sites:
        organisations.approve_all(network.directory / site, "epsilon=5000000")
    ages.publish_rows(network, "site-03", "s1", 30)
    wait_until(lambda: "site-03" in ages.request_new_counts(network))
    budgets = ages.get_settled_budgets(network)
    network.wipe_node("site-03-r1")
    network.start_all()
    restore = run_command("site", "restore", network.directory / "site-03", "--yes").stdout
    assert "join the dataset, with a budget of epsilon 5000000" in restore
    assert "of site-01, site-02, site-03" in restore
    assert ages.get_settled_budgets(network) == budgets
    ages.publish_rows(network, "site-03", "s1", 30)
    assert ages.request_new_counts(network)["site-03"] == ("s1", 30)
    run_command("cluster", "reconcile", network.directory)


def test_second_rollback_during_a_restore_leaves_the_site_stopped(network):
    older_disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    newer_disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)
    roll_back_group(network, newer_disks)
    with StewardClient(network.directory / "site-01") as client, compare_ledgers(client) as result:
        plan = RestorePlan(result)
        roll_back_group(network, older_disks)
        with pytest.raises(RpcError, match="rolled back again"):
            plan.apply(client)
    wait_until_stopped(network, "site-01")
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert ages.get_settled_budgets(network) == budgets


def test_repaired_coordinator_notices_a_later_rollback_of_the_site(network):
    coordinator_disks = save_group(network, "coordinator")
    site_disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)
    roll_back_group(network, coordinator_disks)
    run_command("cluster", "reconcile", network.directory, "--repair")
    roll_back_group(network, site_disks)
    wait_until_stopped(network, "site-01")
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert ages.get_settled_budgets(network) == budgets


def test_restored_charges_can_repair_the_coordinator(network):
    coordinator_disks = save_group(network, "coordinator")
    site_disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)
    roll_back_group(network, site_disks)
    wait_until_stopped(network, "site-01")
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert "count" in run_command("site", "audit", network.directory / "site-01").stdout
    run_command("site", "audit", network.directory / "site-01", "--verify")
    roll_back_group(network, coordinator_disks)
    run_command("cluster", "reconcile", network.directory, "--repair")
    assert ages.get_settled_budgets(network) == budgets


def test_charge_that_only_a_restored_site_has_reaches_the_coordinator(network):
    site_directory = network.directory / "site-01"
    coordinator_disks = save_group(network, "coordinator")
    earlier_disks = [save_group(network, site) for site in network.sites]
    statistic = ages.create_new_count()
    assert network.request_release([statistic]).status == 200
    later_disks = save_group(network, "site-01")
    roll_back_group(network, coordinator_disks | earlier_disks[0] | earlier_disks[1])
    for _ in range(2):
        ages.request_new_counts(network)
    roll_back_group(network, later_disks)
    wait_until_stopped(network, "site-01")

    unconfirmed = run_command("site", "restore", site_directory, check=False).stdout
    assert f"report to the coordinator epsilon {statistic['epsilon']} for 1 draws" in unconfirmed
    differences = run_command("cluster", "reconcile", site_directory, check=False).stdout
    assert "charged only at the site" in differences
    assert "charged only at the coordinator" in differences

    run_command("site", "restore", site_directory, "--yes")
    assert "3 draws agree" in run_command("cluster", "reconcile", site_directory).stdout
