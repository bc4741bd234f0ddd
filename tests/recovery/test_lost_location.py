"""A coordinator in three locations loses one, and replaces it, on real processes."""

import shutil
from decimal import Decimal

import pytest

from stickystats import Client
from stickystats.cluster.backup.archives import create_backup, restore_backup
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.net.addresses import read_learned_addresses
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import run_load, start_ages_network

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]  # With hosts, the API uses TLS.
PASSPHRASE = "correct horse battery staple"


def wait_for_releases(releases, count=10):
    expected_count = len(releases) + count
    wait_until(lambda: len(releases) >= expected_count)


def destroy_replica(network, name):
    network.reboot_node(name)
    shutil.rmtree(network.nodes[name].config_path.parent)


def move_replica(network, name, host):
    """Use only the coordinator's directory, as its operator does. Return the new site address."""
    destroy_replica(network, name)
    group, site, api = (f"{host}:{port}" for port in allocate_ports(3))
    options = ("--node", name, "--address", group, "--site-address", site, "--api-address", api)
    run_command("cluster", "replace", network.directory / "coordinator", *options)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.urls[name] = f"https://{api}"
    network.start_node(name)
    wait_until(lambda: network.get_states("coordinator")[name] in ("leader", "follower"))
    return site


def get_boot_ids(network):
    return {item.name: item.details["boot_id"] for item in get_cluster_status(network.directory)}


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("is_leader", [False, True])
def test_lost_location_loses_no_release(create_network, tmp_path, is_leader, is_silent):
    network = start_ages_network(create_network, tmp_path, replica_count=1, hosts=HOSTS)
    leader, boot_ids = network.get_leader("coordinator"), get_boot_ids(network)
    name = leader if is_leader else network.get_followers("coordinator")[0]
    with run_load(network, thread_count=6) as releases:
        wait_for_releases(releases)
        (network.pause_node if is_silent else network.kill_node)(name)
        wait_for_releases(releases)
        move_replica(network, name, "127.0.0.4")
        wait_for_releases(releases)
    assert {name for name, _ in get_boot_ids(network).items() - boot_ids.items()} == {name}

    network.kill_node(next(other for other in network.urls if other != name))
    for release in releases:
        assert network.get_release(release.id, node=name).body == release.document
    cost = sum(Decimal(release.statistics[0].definition["epsilon"]) for release in releases)
    budgets = ages.get_settled_budgets(network)
    assert [Decimal(budget["charged"]) for budget in budgets.values()] == [cost, cost]


def test_sites_and_clients_follow_every_replica_and_remember_it(create_network, tmp_path):
    options = {"site_count": 1, "replica_count": 1, "hosts": HOSTS}
    network = start_ages_network(create_network, tmp_path, **options)
    site_node, site_addresses = network.nodes["site-01-r1"], {}
    paths = (site_node.config_path, network.client_config_path)
    contents = [path.read_bytes() for path in paths]
    for index, name in enumerate(network.get_names("coordinator")):
        if index == 1:
            network.stop_node(site_node.name)  # It learns this move when it connects.
        site_addresses[name] = move_replica(network, name, f"127.0.0.{4 + index}")
        network.start_all()
        wait_until(lambda: read_learned_addresses(site_node.config) == site_addresses)
        with network.create_client() as client:
            client.release(network.dataset, [ages.create_new_count()])
    assert [path.read_bytes() for path in paths] == contents

    create_backup(network.directory / "site-01", tmp_path / "backup", PASSPHRASE)
    restore_backup(tmp_path / "backup", tmp_path / "restored", PASSPHRASE, lambda _: None)
    assert read_learned_addresses(list_nodes(tmp_path / "restored")[0].config) == site_addresses

    network.kill_node(*network.nodes)
    network.start_all()
    with Client.from_config(network.client_config_path) as client:
        assert client.release(network.dataset, [ages.create_new_count()]).pooled.estimate == 10
