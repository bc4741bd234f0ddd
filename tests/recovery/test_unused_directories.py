"""A site's first start, which may follow the loss of a copy that ran elsewhere."""

import shutil
from contextlib import closing

from stickystats.cluster import processes
from stickystats.cluster.backup.archives import create_backup
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.privacy.amounts import parse_cost
from stickystats.site.server.backup_marker import JOIN_MARKER_NAME
from tests.recovery.test_backup import PASSPHRASE, restore_group
from tests.support import ages
from tests.support.network import Network, run_command, wait_until
from tests.support.organisations import approve_all
from tests.support.recovery import start_ages_network


def test_empty_site_asks_only_for_a_restore_after_its_first_join(create_network, tmp_path):
    options = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    coordinator, invitation = network.directory / "coordinator", tmp_path / "invitation"

    def join_site(name):
        run_command("network", "invite", coordinator, name, "--output", invitation)
        site = network.directory / name
        run_command("site", "init", site, "--invitation", invitation, "--replicas", "1")
        invitation.unlink()

    budget = f"{network.get_budget('site-01')['unit']}=1"
    create_backup(coordinator, tmp_path / "backup", PASSPHRASE)
    join_site("earlier")
    join_site("legacy")
    (network.directory / "legacy" / "legacy-r1" / JOIN_MARKER_NAME).unlink()  # As up to 0.5.0.
    processes.stop_cluster(coordinator)
    processes.remove_witnesses(coordinator)
    shutil.rmtree(coordinator)
    restore_group(tmp_path / "backup", coordinator, network.client_config_path)
    processes.start_cluster(coordinator)
    for name in ("earlier", "legacy", "later"):
        join_site(name)
        network.nodes = {node.name: node for node in list_nodes(network.directory)}
        processes.start_cluster(site := network.directory / name)
        run_command("network", "roster", coordinator, "--dataset", "people", "--add", name)
        approve_all(site, budget)
        status = run_command("cluster", "status", site, check=False).stdout
        assert ("site account" in status) == (name != "later")


def test_unused_copy_of_an_initial_site_asks_after_a_restore(tmp_path):
    directory = tmp_path / "cluster"
    coordinator, site = directory / "coordinator", directory / "site-01"
    options = {"replica_count": 1, "coordinator_count": 1}
    init_cluster(directory, 1, ages.write_schema(tmp_path), parse_cost(ages.BUDGET), **options)
    shutil.copytree(site, tmp_path / "unused")
    with closing(Network(directory, 1, "people")) as network:
        processes.start_cluster(coordinator)
        create_backup(coordinator, tmp_path / "backup", PASSPHRASE)
        processes.start_cluster(site)
        ages.publish_rows(network, "site-01", "s1", 10)
        assert network.request_release([ages.create_new_count()]).status == 200
        processes.stop_cluster(directory)
        processes.remove_witnesses(directory)
        for path in (coordinator, site):
            shutil.rmtree(path)
        shutil.copytree(tmp_path / "unused", site)
        restore_group(tmp_path / "backup", coordinator, network.client_config_path)
        network.nodes = {node.name: node for node in list_nodes(directory)}
        processes.start_cluster(coordinator)
        processes.start_cluster(site)
        wait_until(
            lambda: "site account" in run_command("cluster", "status", site, check=False).stdout
        )
