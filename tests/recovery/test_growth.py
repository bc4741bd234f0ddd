"""`cluster grow` on real processes, with an interruption after each file that it writes."""

import itertools

import pytest

from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.processes import spawn_node, stop_cluster
from stickystats.cluster.provisioning import groups, growth
from stickystats.cluster.provisioning.ports import allocate_ports
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import start_ages_network

SITE = "site-01"
EXPECTED_COUNTS = {SITE: ("s1", 10)}


def allocate_addresses(count):
    return [f"127.0.0.1:{port}" for port in allocate_ports(count)]


def start_grown_network(network):
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    for name in network.get_names("coordinator"):
        network.urls[name] = network.nodes[name].config.format_api_origin()
    network.start_all()


def test_new_replicas_serve_alone_after_both_groups_grow_from_one(create_network, tmp_path):
    network = start_ages_network(
        create_network, tmp_path, site_count=1, replica_count=1, coordinator_count=1
    )
    document = network.request_release([ages.create_new_count()])
    budgets = ages.get_settled_budgets(network)
    first_node = network.nodes["site-01-r1"]
    old_config = first_node.config_path.read_text()
    coordinator_options = ["--addresses", "--site-addresses", "--api-addresses"]
    for group, options in ((SITE, ["--addresses"]), ("coordinator", coordinator_options)):
        addresses = iter(allocate_addresses(6))
        command = ["cluster", "grow", network.directory / group]
        command += [f"{option}={next(addresses)},{next(addresses)}" for option in options]
        assert "still running" in run_command(*command, check=False).stderr
        run_command("cluster", "down", network.directory / group)
        assert run_command(*command).stdout == run_command(*command).stdout
        start_grown_network(network)
    network.kill_node("coordinator-r1", "site-01-r1")
    network.get_leader("coordinator")
    assert network.get_release(document.json()["id"]).body == document.body
    assert ages.get_settled_budgets(network) == budgets
    assert ages.request_new_counts(network) == EXPECTED_COUNTS
    with network.create_client() as client:
        assert client.get_release(document.json()["id"]).document == document.body

    first_node.config_path.write_text(old_config)
    result = run_command("node", "run", first_node.config_path, check=False, timeout_s=60)
    assert "was used with 3" in result.stderr + first_node.log_path.read_text()


def grow_until_write(directory, addresses, write_count):
    """Let `grow_group` write `write_count` configuration files, and fail at the next."""
    write_config, write_numbers = growth.write_config, itertools.count()

    def write_or_fail(*arguments):
        if next(write_numbers) == write_count:
            raise InterruptedError
        return write_config(*arguments)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(growth, "write_config", write_or_fail)
        patch.setattr(groups, "write_config", write_or_fail)
        growth.grow_group(directory, addresses)


@pytest.mark.parametrize("old_count", [1, 3])
def test_start_after_each_interruption_loses_nothing(create_network, tmp_path, old_count):
    network = start_ages_network(
        create_network, tmp_path, site_count=1, replica_count=old_count, coordinator_count=1
    )
    directory, addresses, release_ids = network.directory / SITE, allocate_addresses(2), []
    for write_count in range(1, old_count + 3):
        stop_cluster(directory)
        grow_until_write(directory, addresses, write_count)
        for node in (nodes := list_nodes(directory)):
            node.log_path.write_text("")
            spawn_node(node)
        wait_until(
            lambda nodes=nodes: all("started" in node.log_path.read_text() for node in nodes)
        )
        release_ids.append(
            network.request_release([ages.create_new_count()], wait_s=0).json()["id"]
        )
        if write_count == 4:  # Neither configuration has a quorum of old replicas.
            wait_until(lambda: "different peers" in "".join(network.read_log("site-01-r2")))
            assert all(status.state != "leader" for status in get_cluster_status(directory))
        else:
            assert ages.get_counts(network.get_release(release_ids[-1])) == EXPECTED_COUNTS
    stop_cluster(directory)
    growth.grow_group(directory, addresses)
    start_grown_network(network)
    network.kill_node(*network.get_names(SITE)[: (old_count + 1) // 2])
    for release_id in release_ids:
        assert ages.get_counts(network.get_release(release_id)) == EXPECTED_COUNTS
    assert ages.request_new_counts(network) == EXPECTED_COUNTS
    assert len(network.get_ledger(SITE)) == len(release_ids) + 1
    run_command("cluster", "reconcile", network.directory)
