"""A site's first start, which may follow the loss of a copy that ran elsewhere."""

import shutil

from stickystats.cluster import processes
from stickystats.cluster.backup import create_backup
from stickystats.cluster.status import list_nodes
from tests.recovery.test_backup import PASSPHRASE, restore_group
from tests.support.network import run_command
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
    processes.stop_cluster(coordinator)
    processes.remove_witnesses(coordinator)
    shutil.rmtree(coordinator)
    restore_group(tmp_path / "backup", coordinator, network.client_config_path)
    processes.start_cluster(coordinator)
    for name in ("earlier", "later"):
        join_site(name)
        network.nodes = {node.name: node for node in list_nodes(network.directory)}
        processes.start_cluster(site := network.directory / name)
        run_command("network", "roster", coordinator, "--dataset", "people", "--add", name)
        approve_all(site, budget)
        status = run_command("cluster", "status", site).stdout
        assert ("site account" in status) == (name == "earlier")
