"""A replica of a restored group starts with its data directory from before the restore."""

import shutil

import pytest

from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.consensus.recovery import OVERRIDE_TERM_INCREMENT
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import roll_back_group, save_group, start_ages_network

PASSPHRASE = "correct horse battery staple"


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)


def get_highest_term(network):
    statuses = get_cluster_status(network.directory / "coordinator")
    return max(status.details.get("term", 0) for status in statuses)


def restore_coordinator(network, backup_path):
    """Return the replicas' earlier disks. The restored replicas stay down."""
    directory = network.directory / "coordinator"
    create_backup(directory, backup_path, PASSPHRASE)
    for _ in range(2):
        run_command("cluster", "restart", directory, "--node", network.get_leader("coordinator"))
    network.create_client().create_analyst("before")
    disks = save_group(network, "coordinator")
    for name in disks:
        network.reboot_node(name)
    shutil.rmtree(directory)
    client_config_path = network.directory / "client.toml"
    restore_backup(backup_path, directory, PASSPHRASE, lambda _: None, client_config_path)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    return disks


def wait_for_trusted_replicas(network):
    expected_states = ["follower", "follower", "leader"]
    wait_until(lambda: sorted(network.get_states("coordinator").values()) == expected_states)


def test_old_disk_stops_until_it_is_resynced(network, tmp_path):
    disks = restore_coordinator(network, tmp_path / "backup")
    network.start_all()
    wait_until(lambda: network.call_api("GET", "/v1/me").status == 200)
    token = network.create_client().create_analyst("after").token
    return_disk(network, disks, token)


def test_old_disk_in_the_first_election_does_not_undo_the_restore(network, tmp_path):
    disks = restore_coordinator(network, tmp_path / "backup")
    network.restore_disk("coordinator-r1", disks["coordinator-r1"])
    network.start_node(*disks)
    wait_until(lambda: list_stopped_names(network) == list(disks))
    resync_replica(network, "coordinator-r1")
    wait_until(lambda: network.call_api("GET", "/v1/me").status == 200)
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}
    for name in disks:
        assert network.call_api("GET", "/v1/analysts/before", node=name).status == 404


def list_stopped_names(network):
    statuses = get_cluster_status(network.directory / "coordinator")
    return [status.name for status in statuses if status.conflicting_replicas]


def resync_replica(network, name):
    directory = network.directory / "coordinator"
    assert (
        "its committed history differs"
        in run_command("cluster", "status", directory, check=False).stdout
    )
    assert not (network.get_data_directory(name) / "damaged").exists()
    output = run_command("cluster", "resync", directory, "--node", name, "--yes").stdout
    assert "have different histories" in output
    wait_for_trusted_replicas(network)
    assert not list_stopped_names(network)


def create_analyst(network, name):
    wait_for_trusted_replicas(network)
    wait_until(lambda: network.call_api("GET", "/v1/me").status == 200)
    return network.create_client().create_analyst(name).token


def return_disk(network, disks, token):
    """Start a follower from `disks`, and require that it alone stops until its resync."""
    name, leader = network.get_followers("coordinator")[0], network.get_leader("coordinator")
    network.restore_disk(name, disks[name])
    network.start_node(name)
    wait_until(lambda: list_stopped_names(network) == [name])
    assert network.call_api("GET", "/v1/me", token=token, node=leader).status == 200
    resync_replica(network, name)
    for node in disks:
        assert network.call_api("GET", "/v1/me", token=token, node=node).status == 200
        assert (network.get_data_directory(node) / "damaged").exists() == (node == name)


def test_disk_from_before_old_copies_of_every_disk_stops(network):
    early_disks = save_group(network, "coordinator")
    for name in early_disks:
        network.reboot_node(name)
    roll_back_group(network, early_disks)
    for number in range(20):
        create_analyst(network, f"lost-{number}")
    late_disks = save_group(network, "coordinator")
    roll_back_group(network, early_disks)
    return_disk(network, late_disks, create_analyst(network, "after"))


def test_disk_of_an_abandoned_override_suspends_no_token(network):
    wait_for_trusted_replicas(network)
    early_disks = save_group(network, "coordinator")
    name, dead_name, _ = early_disks
    network.reboot_node(dead_name)
    network.reboot_node(name)
    network.start_node(name)
    wait_until(lambda: "leader" not in network.get_states("coordinator").values())
    directory = network.directory / "coordinator"
    run_command("cluster", "override-quorum", directory, "--node", name, "--yes")
    network.start_node(dead_name)
    wait_for_trusted_replicas(network)
    late_disks = save_group(network, "coordinator")
    roll_back_group(network, early_disks)
    wait_for_trusted_replicas(network)
    run_command("network", "confirm-sites", directory)
    return_disk(network, late_disks, create_analyst(network, "after"))
    assert get_highest_term(network) < OVERRIDE_TERM_INCREMENT


def test_resync_ends_the_halt_after_an_override_and_a_reboot(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    directory, early_disks = network.directory / "site-01", save_group(network, "site-01")
    for _ in range(2):  # A disk records a commit with its next write.
        ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)
    bypassed_name = network.get_leader("site-01")
    names = sorted(early_disks.keys() - {bypassed_name})
    network.kill_node(bypassed_name)
    for name in names:
        network.reboot_node(name)
        network.restore_disk(name, early_disks[name])
    network.start_node(*names)
    for name in names:
        run_command("cluster", "override-quorum", directory, "--node", name, "--yes")
    wait_until(lambda: "leader" in network.get_states("site-01").values())
    network.reboot_node(names[0])
    network.start_node(names[0], bypassed_name)
    wait_until(lambda: all(status.conflicting_replicas for status in get_cluster_status(directory)))

    arguments = ("cluster", "resync", directory, "--node", bypassed_name)
    refusal = run_command(*arguments, check=False)
    assert refusal.returncode == 1 and f"{bypassed_name} has, and" in refusal.stdout
    assert not (network.get_data_directory(bypassed_name) / "damaged").exists()
    run_command(*arguments, "--yes")
    expected_states = ["follower", "follower", "leader"]
    wait_until(lambda: sorted(network.get_states("site-01").values()) == expected_states)
    run_command("site", "restore", directory, "--yes")
    assert ages.get_settled_budgets(network) == budgets
