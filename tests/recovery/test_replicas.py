import shutil
import subprocess
import sys

import pytest

from stickystats.cluster.backup.archives import create_backup
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.processes import ClusterError
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.records.database import DATABASE_NAME
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.records import execute_statement
from tests.support.recovery import start_ages_network


@pytest.fixture
def network(create_network, tmp_path):
    return start_ages_network(create_network, tmp_path, site_count=1)


def test_coordinator_override_needs_confirmation_and_lasts_one_boot(network):
    arguments = ("cluster", "override-quorum", network.directory, "--node", "coordinator-r2")
    assert run_command(*arguments, "--yes", check=False).returncode == 1
    token = network.create_client().create_analyst("ada").token
    network.kill_node("coordinator-r1")
    network.reboot_node("coordinator-r2")
    network.start_node("coordinator-r2")
    wait_until(lambda: "leader" not in network.get_states("coordinator").values())
    restart = run_command("cluster", "restart", network.directory, check=False)
    assert "no quorum" in restart.stderr
    assert "not confirmed" in run_command(*arguments, check=False).stderr
    assert network.get_states("coordinator")["coordinator-r2"] == "recovering"

    run_command(*arguments, "--yes")
    assert "suspended" in network.call_api("GET", "/v1/me", token=token).json()["detail"]
    assert ages.request_new_counts(network) == {"site-01": ("s1", 10)}

    network.kill_node("coordinator-r3")
    network.nodes["coordinator-r2"].config.witness_path.unlink()
    run_command("cluster", "restart", *arguments[2:], "--allow-downtime")
    assert network.get_states("coordinator")["coordinator-r2"] == "recovering"


def test_override_starts_a_damaged_group_of_one_and_the_rollback_is_noticed(
    create_network, tmp_path
):
    network = start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)
    network.check_exceptions = False
    ages.request_new_counts(network)
    budgets = ages.get_settled_budgets(network)
    network.stop_node("site-01-r1")
    for path in network.get_data_directory("site-01-r1").glob(f"{DATABASE_NAME}*"):
        path.write_bytes(b"damaged" * 1000)
    assert "no other replica" in run_command("cluster", "up", network.directory, check=False).stderr
    run_command("cluster", "override-quorum", network.directory, "--node", "site-01-r1", "--yes")
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert ages.get_settled_budgets(network) == budgets


def test_replaced_coordinator_replica_serves_at_its_new_addresses(network):
    group, site, api = (f"127.0.0.2:{port}" for port in allocate_ports(3))
    arguments = ["cluster", "replace", network.directory, "--node", "coordinator-r3"]
    arguments += ["--address", group, "--site-address", site, "--api-address", api]
    assert "still running" in run_command(*arguments, check=False).stderr
    network.wipe_node("coordinator-r3")
    network.nodes["coordinator-r3"].config.witness_path.unlink()
    run_command(*arguments)
    network.start_node("coordinator-r3")
    network.start_all()
    assert f"http://{api}" in network.client_config_path.read_text()

    network.kill_node("coordinator-r1")
    network.urls["coordinator-r3"] = f"http://{api}"
    assert ages.request_new_counts(network, node="coordinator-r3") == {"site-01": ("s1", 10)}
    assert all(
        node.config.coordinators["coordinator-r3"] == site
        for node in list_nodes(network.directory / "site-01")
    )


def test_replica_that_finds_damage_while_running_recovers_in_the_same_process(network):
    ages.request_new_counts(network)
    ledger, site_directory = network.get_ledger("site-01"), network.directory / "site-01"
    name = "site-01-r1"  # The replica from which a backup takes its checkpoint.
    passphrase_file = network.directory.parent / "passphrase.txt"
    passphrase_file.write_text("a long enough passphrase")
    backup_file = network.directory.parent / "site.backup"
    run_command(
        "backup", "create", site_directory, backup_file, "--passphrase-file", passphrase_file
    )
    network.stop_node(name)
    path = network.get_data_directory(name) / DATABASE_NAME
    content = path.read_bytes()
    draw_record = ledger[0].cost.encode() + b"\xa7charged"
    assert draw_record in content
    path.write_bytes(content.replace(draw_record, draw_record.replace(b"charged", b"chargex")))
    network.start_all()
    pid = network.get_pid(name)

    def read_ledger_on_replica():
        if (leader := network.get_leader("site-01")) != name:
            network.stop_node(leader)
            network.start_all()
        assert network.get_ledger("site-01") == ledger
        return "restarting to recover" in "".join(network.read_log(name))

    wait_until(read_ledger_on_replica)
    wait_until(lambda: network.get_states("site-01")[name] in ("leader", "follower"))
    assert network.get_pid(name) == pid
    assert list((network.get_data_directory(name) / "damaged").iterdir())


def test_next_publication_erases_the_rows_that_a_killed_one_left(network):
    site_directory = network.directory / "site-01"
    source = ages.write_rows(network.directory.parent / "large.csv", 1_000_000)
    command = [sys.executable, "-m", "stickystats", "site", "publish", site_directory, source]
    with subprocess.Popen([*command, "--dataset", "people", "--snapshot", "s2"]) as process:
        try:
            wait_until(lambda: list(site_directory.glob(".*/.load-*")))
        finally:
            process.kill()
    assert list(site_directory.rglob(".load-*"))
    ages.publish_rows(network, "site-01", "s2", 5)
    assert not list(site_directory.rglob(".load-*")) and not list(site_directory.glob(".publish-*"))


def test_backup_of_a_record_that_fails_its_checksum_is_refused(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, replica_count=1)
    ages.request_new_counts(network)
    directory, path = network.directory / "site-01", tmp_path / "site.backup"
    create_backup(directory, path, "a long enough passphrase")
    earlier_backup = path.read_bytes()
    statement = "UPDATE contents SET checksum = checksum + 1"
    execute_statement(network.get_data_directory("site-01-r1"), statement)
    with pytest.raises(ClusterError, match=r"checksum.*No backup was written"):
        create_backup(directory, path, "a long enough passphrase")
    assert path.read_bytes() == earlier_backup


def test_restore_of_a_site_says_that_a_backup_lacks_replaced_keys(create_network, tmp_path):
    network = create_network(site_count=1)
    (tmp_path / "passphrase").write_text("correct horse battery staple")
    options, backup = ("--passphrase-file", tmp_path / "passphrase"), tmp_path / "backup"
    run_command("backup", "create", network.directory / "site-01", backup, *options)
    result = run_command("backup", "restore", backup, tmp_path / "restored", *options, "--yes")
    assert "newest site.keys" in result.stdout


def test_machine_with_only_a_follower_starts_and_replaces_for_the_group(network, tmp_path):
    leader, (follower, replaced) = network.get_leader("site-01"), network.get_followers("site-01")
    directory, machine = network.directory / "site-01", tmp_path / "machine"
    shutil.copytree(directory, machine, ignore=shutil.ignore_patterns("site-01-r*"))
    network.stop_node(follower)
    shutil.copytree(directory / follower, machine / follower)
    try:
        run_command("cluster", "up", machine, "--timeout", "30")
        network.stop_node(replaced)
        address = f"127.0.0.2:{allocate_ports(1)[0]}"
        run_command("cluster", "replace", machine, "--node", replaced, "--address", address)
    finally:
        run_command("cluster", "down", machine)
    [config] = [node.config for node in list_nodes(directory) if node.name == leader]
    assert config.peers[replaced] == address
