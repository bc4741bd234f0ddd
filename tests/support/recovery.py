"""Faults of a whole group, and a background load, for tests on real processes."""

import shutil
import threading
from contextlib import contextmanager

from stickystats.cluster.monitoring.status import list_nodes
from tests.support import ages
from tests.support.network import run_command, wait_until


def start_ages_network(create_network, tmp_path, **options):
    """Return a network in which site-01 has published 10 rows, site-02 20 rows, and so on."""
    network = create_network(schema_path=ages.write_schema(tmp_path), budget=ages.BUDGET, **options)
    for index, site in enumerate(network.sites, 1):
        ages.publish_rows(network, site, "s1", 10 * index)
    return network


def save_group(network, group):
    names = network.get_names(group)
    network.pause_node(*names)
    disks = {name: network.save_disk(name) for name in names}
    network.resume_node(*names)
    return disks


def roll_back_group(network, disks):
    network.kill_node(*disks)
    for name, disk in disks.items():
        network.restore_disk(name, disk)
    network.start_node(*disks)


@contextmanager
def restore_coordinator_on_exit(network, tmp_path, *restore_options):
    """Back up a coordinator of one replica. Exit destroys it, and restores that backup."""
    directory = network.directory / "coordinator"
    (tmp_path / "passphrase").write_text("correct horse battery staple")
    options, backup = ("--passphrase-file", tmp_path / "passphrase"), tmp_path / "backup"
    run_command("backup", "create", directory, backup, *options)
    yield
    network.reboot_node(network.get_leader("coordinator"))
    shutil.rmtree(directory)
    run_command("backup", "restore", backup, directory, *options, *restore_options, "--yes")
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    if restore_options:  # `start_all` would wait for a removed site.
        run_command("cluster", "up", directory)
    else:
        network.start_all()


def wait_until_stopped(network, site):
    from stickystats.site.server.steward.history_server import GetLocalState
    from stickystats.steward.client import StewardClient

    with StewardClient(network.directory / site, warns_of_rollback=False) as client:
        wait_until(lambda: client.call_leader(GetLocalState()).missing_position)


@contextmanager
def run_load(network, thread_count=3):
    """Request new counts through the client until exit; yield the releases. None may fail."""
    releases, errors, is_finished = [], [], threading.Event()

    def request_counts():
        try:
            with network.create_client() as client:
                while not is_finished.is_set():
                    releases.append(client.release(network.dataset, [ages.create_new_count()]))
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=request_counts, daemon=True) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    try:
        wait_until(lambda: releases or errors)
        yield releases
    finally:
        is_finished.set()
        for thread in threads:
            thread.join(60)
    assert not errors, errors
    assert not any(thread.is_alive() for thread in threads)
