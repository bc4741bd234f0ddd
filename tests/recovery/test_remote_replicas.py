"""Commands in a copy of a group's directory that lacks some or all of its replicas."""

import shutil
import tomllib
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickystats.cluster.monitoring.metrics import format_metrics
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import init_network
from stickystats.cluster.processes import remove_witnesses, stop_cluster
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from stickystats.runtime.config import write_config
from tests.cluster.test_unreadable_directories import deny_access
from tests.support.network import run_command, wait_until


def copy_group(directory, target, omitted_pattern):
    return shutil.copytree(
        directory, target, ignore=shutil.ignore_patterns("data", omitted_pattern)
    )


def test_metrics_and_a_new_coordinator_address_cover_remote_replicas(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=3, coordinator_count=1)
    machine = copy_group(network.directory / "site-01", tmp_path / "machine", "*-r[23]")
    network.stop_node("site-01-r3")
    assert 'stickystats_up{group="site-01",replica="site-01-r3"} 0.0' in format_metrics(machine)
    result = replace_replica(machine, "coordinator-r1", Addresses(None, "127.0.0.2:1"))
    assert list(result.config_failures) == ["site-01-r3"]
    config = list_nodes(network.directory / "site-01")[1].config
    assert config.coordinators == {"coordinator-r1": "127.0.0.2:1"}


@pytest.mark.parametrize("group", ["site-01", "coordinator"])
def test_replaced_replica_starts_from_the_printed_files_alone(create_network, tmp_path, group):
    network = create_network(site_count=1, hosts=["127.0.0.1", "127.0.0.2", "127.0.0.3"])
    name, directory, machine = f"{group}-r3", network.directory / group, tmp_path / "machine"
    network.stop_node(name)
    address = f"127.0.0.3:{allocate_ports(1)[0]}"
    output = run_command("cluster", "replace", directory, "--node", name, "--address", address)
    for line in output.stdout.partition(f"start {name} there:\n")[2].splitlines():
        source = Path(line.strip())
        target = machine / source.relative_to(directory)
        target.parent.mkdir(exist_ok=True)
        if source.is_dir():
            copy_group(source, target, "*.log")
        else:
            shutil.copy(source, target)
    assert not list(machine.glob("admin.*")) and not (machine / "authority.key").exists()
    try:
        run_command("cluster", "up", machine, "--node", name)
        wait_until(lambda: get_cluster_status(directory)[2].is_trusted)
    finally:
        stop_cluster(machine)
        remove_witnesses(machine)


def test_operator_needs_no_replica_directory(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=1, coordinator_count=3)
    for group in ("site-01", "coordinator"):
        machine = copy_group(network.directory / group, tmp_path / f"{group}-copy", "*-r[0-9]")
        assert "leader" in run_command("cluster", "status", machine).stdout
        assert f'replica="{group}-r1"}} 1.0' in format_metrics(machine)
    run_command("network", "invite", machine, "site-02", "--output", tmp_path / "invitation")
    run_command("cluster", "reset-token", machine, "--config", path := tmp_path / "new.toml")
    assert tomllib.loads(path.read_text())["urls"] == list(network.urls.values())
    run_command("certificates", "revoke", machine, "admin")


def test_replacement_copies_no_port_or_interface_of_a_moved_replica(tmp_path):
    init_network(directory := tmp_path / "coordinator")
    addresses = Addresses(*(f"127.0.0.2:{port}" for port in (2001, 2002, 2003)))
    path, config = replace_replica(directory, "coordinator-r1", addresses).node
    write_config(path, replace(config, listen_host="127.0.0.2"))
    shutil.rmtree(directory / "coordinator-r2")
    addresses = Addresses(*(f"127.0.0.3:{port}" for port in (2001, 2002, 2003)))
    with pytest.raises(ValueError, match="pass --site-address and --api-address"):
        replace_replica(directory, "coordinator-r2", Addresses(addresses.group))
    assert replace_replica(directory, "coordinator-r2", addresses).node.config.listen_host is None


def test_failed_disk_of_one_replica_does_not_fail_the_scrape(create_network):
    network = create_network(site_count=1, replica_count=3, coordinator_count=1)
    with pytest.MonkeyPatch.context() as monkeypatch:
        deny_access(monkeypatch, network.directory / "site-01" / "site-01-r1")
        assert format_metrics(network.directory / "site-01").count("stickystats_up{") == 3


def test_second_replacement_lists_no_outdated_copy_of_a_moved_replica(tmp_path):
    init_network(directory := tmp_path / "coordinator")
    machine = shutil.copytree(directory, tmp_path / "machine")
    replace_replica(directory, "coordinator-r1", Addresses("127.0.0.2:2001"))
    shutil.copy(directory / "group.toml", machine)
    result = replace_replica(machine, "coordinator-r2", Addresses("127.0.0.3:2001"))
    names = {path.parent.name for path in result.changed_files if path.name == "node.toml"}
    assert names == {"coordinator-r2", "coordinator-r3"}
    assert 'set coordinator-r2 = "127.0.0.3:2001"' in result.config_failures["coordinator-r1"]


def test_replacement_lists_no_copy_of_a_replica_that_runs_elsewhere(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=3, coordinator_count=1)
    machine = copy_group(network.directory / "site-01", tmp_path / "machine", "node.lock")
    network.stop_node("site-01-r3")
    result = replace_replica(machine, "site-01-r3", Addresses("127.0.0.2:2001"))
    assert [path.parent.name for path in result.changed_files] == ["site-01-r3", "machine"]
    assert not result.config_failures
