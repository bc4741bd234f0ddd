"""Old copies of every disk of a group, which look like a reboot."""

import json
import shutil
from itertools import product

import pytest

from stickystats.cluster import processes
from stickystats.cluster.backup.archives import create_backup
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.runtime.net.rpc import RpcError
from tests.recovery.test_backup import PASSPHRASE, restore_group
from tests.recovery.test_lost_releases import change_roster
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.organisations import approve_all
from tests.support.recovery import roll_back_group, save_group, start_ages_network


@pytest.fixture
def network(create_network, tmp_path):
    options = {"site_count": 2, "replica_count": 1, "coordinator_count": 3}
    return start_ages_network(create_network, tmp_path, **options)


def copy_disks(network, group):
    """Return a function that stops `group`, and reboots its machines with the copies."""
    directory = network.directory / group
    processes.stop_cluster(directory)
    paths = [node.config.data_directory for node in list_nodes(directory)]
    copies = [shutil.copytree(path, path.with_name("copy")) for path in paths]
    network.start_all()

    def roll_back_disks():
        processes.stop_cluster(directory)
        processes.remove_witnesses(directory)
        for path, copy in zip(paths, copies, strict=True):
            shutil.rmtree(path)
            copy.rename(path)

    return roll_back_disks


def request_count(network):
    return network.request_release([ages.create_new_count()])


@pytest.mark.parametrize("coordinator_source", ["backup", "old disks"])
def test_site_asks_if_the_coordinator_lost_the_same_charges(network, tmp_path, coordinator_source):
    coordinator, site = network.directory / "coordinator", network.directory / "site-01"
    create_backup(coordinator, tmp_path / "backup", PASSPHRASE)
    rollbacks = [copy_disks(network, group) for group in ("site-01", "coordinator")]
    assert request_count(network).status == 200
    for roll_back_disks in rollbacks:
        roll_back_disks()
    if coordinator_source == "backup":
        shutil.rmtree(coordinator)
        restore_group(tmp_path / "backup", coordinator, network.client_config_path)
        network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.start_all()
    assert b"must account for the lost time" in request_count(network).body
    spent = f"{network.get_budget('site-02')['unit']}={network.get_budget('site-02')['charged']}"
    run_command("site", "account", site, "--dataset", "people", "--spent", spent)
    assert request_count(network).status == 200


def wait_for_problem(network, group, text):
    command = ("cluster", "status", network.directory / group)
    wait_until(lambda: text in run_command(*command, check=False).stdout)


@pytest.mark.parametrize("is_report_last", [False, True])
def test_site_that_the_lost_time_added_to_a_roster_shows_the_rollback(network, is_report_last):
    change_roster(network, [], ["site-02"])
    rollbacks = [copy_disks(network, group) for group in ("site-01", "coordinator")]
    change_roster(network, ["site-02"], [])
    assert request_count(network).status == 200
    processes.stop_cluster(network.directory)
    for roll_back_disks in rollbacks:
        roll_back_disks()
    processes.start_cluster(network.directory / "coordinator")
    if is_report_last:
        processes.start_cluster(network.directory / "site-01")
        wait_until(lambda: request_count(network).status == 200)
    processes.start_cluster(network.directory / "site-02")
    if is_report_last:
        wait_for_problem(network, "site-01", "site account")
    else:
        wait_for_problem(network, "coordinator", "closed since the rollback")
    network.start_all()
    assert b"must account for the lost time" in request_count(network).body


def test_reboot_needs_no_report_of_a_site_that_is_in_no_roster(network):
    coordinator = network.directory / "coordinator"
    change_roster(network, [], ["site-02"])
    processes.stop_cluster(network.directory)
    processes.remove_witnesses(network.directory)
    processes.start_cluster(coordinator)
    status_command = ("cluster", "status", coordinator)
    wait_until(lambda: "waiting for site-01\n" in run_command(*status_command, check=False).stdout)
    processes.start_cluster(network.directory / "site-01")
    wait_until(lambda: network.call_api("POST", "/v1/analysts", {"name": "eve"}).status == 200)
    assert request_count(network).status == 200


def test_site_asks_if_both_sides_lost_the_commit_of_a_pending_release(network):
    network.stop_node("site-01-r1")
    disks = {"site-01-r1": network.save_disk("site-01-r1")}
    release_id = network.request_release([ages.create_new_count()], 1).json()["id"]
    disks |= save_group(network, "coordinator")
    network.start_all()
    wait_until(lambda: network.get_release(release_id).status == 200)
    budget = network.get_budget("site-01")
    network.kill_node(*disks)
    ages.write_rows(network.sources["site-01"], 11)
    for name, disk in disks.items():
        network.reboot_node(name)
        network.restore_disk(name, disk)
    network.start_all()
    wait_until(lambda: network.get_release(release_id).status != 202)
    site = network.directory / "site-01"
    wait_until(lambda: "site account" in run_command("cluster", "status", site, check=False).stdout)
    with pytest.raises(RpcError, match="run `site account` first"):
        ages.publish_rows(network, "site-01", "s2", 11)
    spent = f"{budget['unit']}={budget['charged']}"
    run_command("site", "account", site, "--dataset", "people", "--spent", spent)
    ages.publish_rows(network, "site-01", "s2", 11)
    assert request_count(network).status == 200
    result = run_command("cluster", "reconcile", network.directory, "--repair", check=False)
    assert result.returncode == 0 and "returns when its request is sent again" in result.stdout


def test_reboot_of_every_machine_needs_no_command(network):
    assert request_count(network).status == 200
    processes.stop_cluster(network.directory)
    processes.remove_witnesses(network.directory)
    network.start_all()
    assert request_count(network).status == 200


def test_rebooted_coordinator_allows_only_reads_until_its_sites_report(network):
    coordinator, statistic = network.directory / "coordinator", ages.create_new_count()
    document = network.request_release([statistic]).body
    with network.create_client() as client:
        revoked_token = client.create_analyst("ada").token
        leaked_token = client.create_analyst("ben").token
    roll_back_disks = copy_disks(network, "coordinator")
    with network.create_client() as client:
        client.replace_token("ada")
    assert request_count(network).status == 200
    processes.stop_cluster(network.directory / "site-02")
    roll_back_disks()
    processes.start_cluster(coordinator)
    assert network.request_release([statistic]).body == document
    new_release = {"dataset": "people", "statistics": [ages.create_new_count()]}
    status_command = ("cluster", "status", coordinator)
    wait_until(lambda: "waiting for site-02" in run_command(*status_command, check=False).stdout)
    for path, body, expected in [
        ("/v1/releases?wait=0", new_release, b"no current snapshot is known"),
        ("/v1/analysts", {"name": "eve"}, b"confirm-sites"),
    ]:
        response = network.call_api("POST", path, body, node="coordinator-r1")
        assert response.status == 503 and expected in response.body
    assert network.call_api("GET", "/v1/me", token=revoked_token).status == 401
    assert network.call_api("DELETE", "/v1/analysts/ben/token", node="coordinator-r1").status == 200
    assert network.call_api("GET", "/v1/me", token=leaked_token).status == 401
    run_command("network", "confirm-sites", coordinator)
    assert network.call_api("POST", "/v1/analysts", {"name": "eve"}).status == 200
    response = network.call_api("POST", "/v1/releases?wait=0", new_release, node="coordinator-r1")
    assert response.status == 503 and b"no current snapshot is known of site-02" in response.body
    network.start_all()
    wait_until(lambda: network.call_api("POST", "/v1/releases", new_release).status == 200)


@pytest.mark.parametrize("coordinator_source", ["backup", "old disks"])
def test_new_release_waits_for_a_lost_publication(network, tmp_path, coordinator_source):
    coordinator = network.directory / "coordinator"
    create_backup(coordinator, tmp_path / "backup", PASSPHRASE)
    roll_back_disks = copy_disks(network, "coordinator")
    ages.publish_rows(network, "site-02", "s2", 20)
    assert request_count(network).status == 200  # site-01 now holds a later log position too.
    processes.stop_cluster(network.directory / "site-02")
    roll_back_disks()
    if coordinator_source == "backup":
        shutil.rmtree(coordinator)
        restore_group(tmp_path / "backup", coordinator, network.client_config_path)
        network.nodes = {node.name: node for node in list_nodes(network.directory)}
    processes.start_cluster(coordinator)
    early = network.request_release([ages.create_new_count()], 0, node="coordinator-r1")
    assert early.status == 503
    network.start_all()
    wait_until(lambda: request_count(network).status == 200)
    assert ages.request_new_counts(network)["site-02"] == ("s2", 20)


@pytest.mark.parametrize("is_steward_remote", [False, True])
def test_restore_keeps_a_change_that_was_never_confirmed(network, tmp_path, is_steward_remote):
    site = network.directory / "site-01"
    if is_steward_remote:
        site = shutil.copytree(site, tmp_path / "steward", ignore=shutil.ignore_patterns("*-r1"))
    roll_back_disks = copy_disks(network, "site-01")
    processes.stop_cluster(network.directory / "coordinator")
    run_command("site", "policy", site, "--dataset", "people", "--pause", "--timeout", "3")
    roll_back_disks()
    for group in ("coordinator", "site-01"):
        processes.start_cluster(network.directory / group)
    if not is_steward_remote:
        wait_until(
            lambda: "rolled back" in run_command("cluster", "status", site, check=False).stdout
        )
    assert "is_paused from False to True" in run_command("site", "restore", site, "--yes").stdout
    assert request_count(network).json()["code"] == "site_policy"
    assert not list(site.glob("*.unconfirmed-v1"))


def test_rolled_back_ledger_never_replaces_a_backup(network, tmp_path):
    site, path = network.directory / "site-01", tmp_path / "backup"
    roll_back_disks = copy_disks(network, "site-01")
    assert request_count(network).status == 200
    create_backup(site, path, PASSPHRASE)
    roll_back_disks()
    processes.start_cluster(site)
    wait_until(lambda: "rolled back" in run_command("cluster", "status", site, check=False).stdout)
    with pytest.raises(processes.ClusterError, match="may not replace an earlier backup"):
        create_backup(site, path, PASSPHRASE)
    create_backup(site, tmp_path / "other", PASSPHRASE)


def test_confirmed_old_disks_never_replace_a_newer_backup(network, tmp_path):
    coordinator, path = network.directory / "coordinator", tmp_path / "backup"
    roll_back_disks = copy_disks(network, "coordinator")
    assert request_count(network).status == 200
    create_backup(coordinator, path, PASSPHRASE)
    processes.stop_cluster(network.directory)
    roll_back_disks()
    processes.start_cluster(coordinator)
    wait_until(
        lambda: (
            "waiting for site-01"
            in run_command("cluster", "status", coordinator, check=False).stdout
        )
    )
    run_command("network", "confirm-sites", coordinator)
    with pytest.raises(processes.ClusterError, match="it lacks the release"):
        create_backup(coordinator, path, PASSPHRASE)


@pytest.mark.parametrize("lost_item", ["the release", "the analyst"])
def test_rolled_back_coordinator_never_replaces_a_newer_backup(network, tmp_path, lost_item):
    coordinator = network.directory / "coordinator"
    older_path, newer_path = tmp_path / "older", tmp_path / "newer"
    create_backup(coordinator, older_path, PASSPHRASE)
    roll_back_disks = copy_disks(network, "coordinator")
    assert request_count(network).status == 200
    if lost_item == "the analyst":
        with network.create_client() as client:
            client.create_analyst("ada")
        processes.stop_cluster(network.directory / "site-01")
    processes.stop_cluster(network.directory / "site-02")  # Otherwise the repair recovers it.
    create_backup(coordinator, newer_path, PASSPHRASE)
    expected_content = newer_path.read_bytes()
    roll_back_disks()
    processes.start_cluster(coordinator)
    if lost_item == "the release":
        wait_for_problem(network, "coordinator", "closed since the rollback")
    with pytest.raises(processes.ClusterError, match=f"earlier backup: it lacks {lost_item}"):
        create_backup(coordinator, newer_path, PASSPHRASE)
    with pytest.raises(processes.ClusterError, match="cannot be compared"):
        create_backup(coordinator, newer_path, f"another {PASSPHRASE}")
    assert newer_path.read_bytes() == expected_content
    (empty_path := tmp_path / "empty").touch()
    for path in (older_path, older_path, empty_path, tmp_path / "new"):
        create_backup(coordinator, path, PASSPHRASE)


@pytest.mark.parametrize("event", ["reboot", "restore"])
def test_only_a_lost_quota_change_prevents_replacing_a_backup(network, tmp_path, event):
    coordinator = network.directory / "coordinator"
    older_path, newer_path = tmp_path / "older", tmp_path / "newer"

    def set_quota(amount):
        options = ("--config", network.client_config_path)
        run_command("analyst", "quota", "ada", f"people={amount}", *options)

    with network.create_client() as client:
        client.create_analyst("ada")
    set_quota(1)
    create_backup(coordinator, older_path, PASSPHRASE)
    set_quota(2)
    create_backup(coordinator, newer_path, PASSPHRASE)
    processes.stop_cluster(network.directory)
    processes.remove_witnesses(coordinator)
    if event == "reboot":
        processes.start_cluster(coordinator)
    else:
        shutil.rmtree(coordinator)
        restore_group(older_path, coordinator, network.client_config_path)
        network.nodes = {node.name: node for node in list_nodes(network.directory)}
        network.start_all()
        set_quota(3)
        with pytest.raises(processes.ClusterError, match="it lacks a quota of 'ada'"):
            create_backup(coordinator, newer_path, PASSPHRASE)
    create_backup(coordinator, older_path, PASSPHRASE)


@pytest.mark.parametrize("is_copied_late", [False, True])
def test_second_rollback_keeps_a_change_to_the_stopped_site(network, tmp_path, is_copied_late):
    site = network.directory / "site-01"
    create_backup(site, tmp_path / "backup", PASSPHRASE)
    roll_back_disks = copy_disks(network, "site-01")
    assert request_count(network).status == 200
    roll_back_disks()
    processes.start_cluster(site)
    wait_until(lambda: "rolled back" in run_command("cluster", "status", site, check=False).stdout)
    policy_command = ("site", "policy", site, "--dataset", "people")
    run_command(*policy_command, "--pause")
    [path] = site.glob("*.unconfirmed-v1")
    copy = path.rename(tmp_path / path.name)
    processes.stop_cluster(site)
    shutil.rmtree(site)
    restore_group(tmp_path / "backup", site)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    processes.start_cluster(site)
    if is_copied_late:
        run_command("site", "restore", site, "--yes")
    copy.rename(path)
    if is_copied_late:
        assert "a rollback lost" in run_command(*policy_command, "--require-purpose").stderr
    assert "is_paused from False to True" in run_command("site", "restore", site, "--yes").stdout
    policy = json.loads(run_command(*policy_command, "--json").stdout)
    assert policy["is_paused"] and policy["requires_purpose"] == is_copied_late
    assert not list(site.glob("*.unconfirmed-v1"))


def test_release_waits_for_an_absent_site_whose_drop_needs_confirmation(network):
    coordinator, site = network.directory / "coordinator", network.directory / "site-01"
    processes.stop_cluster(network.directory)
    processes.remove_witnesses(network.directory)
    for directory in (coordinator, site):
        processes.start_cluster(directory)
    body = {"dataset": "people", "statistics": [ages.create_new_count()]}
    response = network.call_api("POST", "/v1/releases?wait=0", body, node="coordinator-r1")
    assert response.status == 503 and "site-02" in response.json()["detail"]
    drop_command = ("network", "roster", coordinator, "--dataset", "people", "--drop", "site-02")
    for command in (drop_command, ("network", "remove", coordinator, "site-02", "--force")):
        result = run_command(*command, check=False)
        assert result.returncode == 1 and "confirm-sites" in result.stderr
    run_command("network", "confirm-sites", coordinator)
    response = network.call_api("POST", "/v1/releases?wait=0", body, node="coordinator-r1")
    assert response.status == 202 and "site-02" in response.json()["waiting_for"]
    run_command(*drop_command)
    approve_all(site)
    path = f"/v1/releases/{response.json()['id']}?wait=60"
    assert network.call_api("GET", path).json()["code"] == "roster_changed"
    assert network.call_api("POST", "/v1/releases?wait=60", body).status == 200


def test_drop_after_a_detected_rollback_names_the_confirmation_and_its_risk(network):
    coordinator = network.directory / "coordinator"
    roll_back_disks = copy_disks(network, "coordinator")
    request_count(network)
    processes.stop_cluster(network.directory / "site-02")
    roll_back_disks()
    processes.start_cluster(coordinator)
    drop_command = ("network", "roster", coordinator, "--dataset", "people", "--drop", "site-02")

    def is_rollback_named():
        result = run_command(*drop_command, check=False)
        assert result.returncode == 1
        return all(text in result.stderr for text in ("rolled back", "confirm-sites", "revocation"))

    wait_until(is_rollback_named)
    run_command("network", "confirm-sites", coordinator)
    run_command(*drop_command)
    approve_all(network.directory / "site-01")
    body = {"dataset": "people", "statistics": [ages.create_new_count()]}
    wait_until(lambda: network.call_api("POST", "/v1/releases?wait=60", body).status == 200)


def test_limit_revoked_token_reads_on_old_disks_until_a_site_reports(network):
    with network.create_client() as client:
        revoked_token = client.create_analyst("ada").token
    roll_back_disks = copy_disks(network, "coordinator")
    with network.create_client() as client:
        client.replace_token("ada")
    assert request_count(network).status == 200
    processes.stop_cluster(network.directory)
    roll_back_disks()
    processes.start_cluster(network.directory / "coordinator")
    assert network.call_api("GET", "/v1/me", token=revoked_token).status == 200
    options = {"token": revoked_token, "node": "coordinator-r1"}
    assert network.request_release([ages.create_new_count()], 0, **options).status == 503
    network.start_all()
    wait_until(lambda: network.call_api("GET", "/v1/me", token=revoked_token).status == 401)


def test_unknown_or_refused_id_is_unavailable_until_the_sites_report(network):
    processes.stop_cluster(network.directory / "site-02")
    statistics = [ages.create_new_count()]
    cancelled_path = f"/v1/releases/{network.request_release(statistics, 0).json()['id']}"
    assert network.call_api("DELETE", cancelled_path).status == 204
    network.start_all()
    wait_until(lambda: network.get_budget("site-02")["reserved"] == "0")
    roll_back_disks = copy_disks(network, "coordinator")
    documents = [network.request_release(statistics), request_count(network)]
    paths = [f"/v1/releases/{document.json()['id']}" for document in documents]
    assert paths[0] == cancelled_path
    unknown_count = statistics[0] | {"where": "lost_column > 1"}
    processes.stop_cluster(network.directory)
    roll_back_disks()
    for group in ("coordinator", "site-01"):
        processes.start_cluster(network.directory / group)
        wait_until(lambda: network.call_api("GET", "/v1/me", node="coordinator-r1").status == 200)
        for method, path in product(["GET", "DELETE"], paths):
            assert network.call_api(method, path, node="coordinator-r1").status == 503
        response = network.call_api("GET", f"{paths[1]}/request", node="coordinator-r1")
        assert response.status == 503
        assert network.request_release([unknown_count], 0, node="coordinator-r1").status == 503
        response = network.call_api("POST", "/v1/sign-on/devices", token="", node="coordinator-r1")
        assert response.status == 404 and b"site-" not in response.body
    network.start_all()
    wait_until(lambda: network.request_release([unknown_count]).status == 400)
    for path, document in zip(paths, documents, strict=True):
        wait_until(lambda path=path: network.call_api("GET", path).status == 200)
        assert network.call_api("GET", path).body == document.body


def test_cancellation_is_confirmed_only_once_a_site_has_logged_it(network):
    for site in ("site-01", "site-02"):
        processes.stop_cluster(network.directory / site)
    path = f"/v1/releases/{network.request_release([ages.create_new_count()], 0).json()['id']}"
    assert network.call_api("DELETE", path, node="coordinator-r1").status == 503
    assert network.call_api("GET", path).json()["code"] == "cancelled"
    processes.start_cluster(network.directory / "site-01")
    wait_until(lambda: network.call_api("DELETE", path).status == 204)


@pytest.mark.parametrize("is_request_lost", [False, True])
def test_confirmed_cancellation_survives_old_disks(network, is_request_lost):
    processes.stop_cluster(network.directory / "site-02")
    disks = save_group(network, "coordinator") if is_request_lost else None
    path = f"/v1/releases/{network.request_release([ages.create_new_count()], 0).json()['id']}"
    disks = disks or save_group(network, "coordinator")
    assert network.call_api("DELETE", path).status == 204
    roll_back_group(network, disks)
    processes.start_cluster(network.directory / "site-02")
    wait_until(lambda: network.call_api("GET", path).status in (200, 404, 409))
    assert network.call_api("GET", path).json()["code"] == "cancelled"
    assert network.get_budget("site-01")["charged"] == "0"


def test_published_release_is_not_reported_as_cancelled_after_a_drop(create_network, tmp_path):
    options = {"site_count": 3, "replica_count": 1, "coordinator_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    absent_directory, statistics = network.directory / "site-03", [ages.create_new_count()]
    processes.stop_cluster(absent_directory)
    disks = save_group(network, "coordinator")
    path = f"/v1/releases/{network.request_release(statistics, 0).json()['id']}"
    assert network.call_api("DELETE", path).status == 204
    network.start_all()
    wait_until(lambda: network.request_release(statistics).status == 200)
    document = network.call_api("GET", path).body
    processes.stop_cluster(absent_directory)
    roll_back_group(network, disks)
    coordinator = network.directory / "coordinator"

    def drop_absent_site():
        run_command("network", "confirm-sites", coordinator, check=False)
        arguments = ("--dataset", "people", "--drop", "site-03")
        return not run_command("network", "roster", coordinator, *arguments, check=False).returncode

    def request_after_approvals():
        for site in ("site-01", "site-02"):
            approve_all(network.directory / site)
        return network.request_release([ages.create_new_count()]).status == 200

    wait_until(drop_absent_site)
    wait_until(request_after_approvals)
    response = network.call_api("GET", path)
    assert response.status == 503 and "site-03" in response.json()["detail"]
    network.start_all()
    wait_until(lambda: network.call_api("GET", path).body == document)


def test_emptied_site_asks_if_the_coordinator_never_knew_it(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=1, coordinator_count=1)
    coordinator, site = network.directory / "coordinator", network.directory / "site-01"
    processes.stop_cluster(network.directory)
    processes.remove_witnesses(network.directory)
    for node in network.nodes.values():
        shutil.rmtree(node.config.data_directory)
    processes.start_cluster(coordinator)
    create_backup(coordinator, tmp_path / "backup", PASSPHRASE)
    processes.stop_cluster(coordinator)
    processes.remove_witnesses(coordinator)
    shutil.rmtree(coordinator)
    restore_group(tmp_path / "backup", coordinator, network.client_config_path)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.start_all()
    wait_until(lambda: "site account" in run_command("cluster", "status", site, check=False).stdout)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the operator needs these routes")
def test_lost_charges_are_not_reported_as_unspent(network):
    disks = save_group(network, "coordinator")
    assert request_count(network).status == 200
    processes.stop_cluster(network.directory)
    roll_back_group(network, disks)
    wait_until(lambda: network.call_api("GET", "/v1/sites").status == 200)
    response = network.call_api("GET", "/v1/datasets/people")
    assert response.status == 503 or response.json()["sites"][0]["budget"]["charged"] != "0"
