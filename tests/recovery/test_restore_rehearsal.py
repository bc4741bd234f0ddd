"""Testing a backup, by `backup verify` or by a restore, leaves the running group alone."""

import time

import pytest

from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.processes import remove_witnesses, stop_cluster
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.cluster.provisioning.replacement import Addresses, replace_replica
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import start_ages_network

EXPECTED_COUNTS = {"site-01": ("s1", 10)}


@pytest.fixture
def network(create_network, tmp_path):
    (tmp_path / "passphrase").write_text("correct horse battery staple")
    yield start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    if (tmp_path / "copy").exists():
        stop_cluster(tmp_path / "copy")
        remove_witnesses(tmp_path / "copy")


def run_backup_command(tmp_path, *arguments, check=True):
    return run_command(
        "backup", *arguments, "--passphrase-file", tmp_path / "passphrase", check=check
    )


def move_replicas(directory):
    for node, port in zip(list_nodes(directory), allocate_ports(3), strict=True):
        replace_replica(directory, node.name, Addresses(f"127.0.0.1:{port}"))


def test_verify_accepts_intact_backups_and_refuses_damaged_ones(network, tmp_path, monkeypatch):
    (temporary_directory := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    network.request_release([{"kind": "count", "epsilon": "2"}])
    summaries = {"site-01": "people: epsilon 2 charged", "coordinator": "Catalogue entries: 1."}
    for group, summary in summaries.items():
        run_backup_command(tmp_path, "create", network.directory / group, path := tmp_path / group)
        assert summary in run_backup_command(tmp_path, "verify", path).stdout
        path.write_bytes(path.read_bytes()[:-1])
        result = run_backup_command(tmp_path, "verify", path, check=False)
        assert result.returncode == 1 and "damaged" in result.stderr
    assert list(temporary_directory.iterdir()) == []
    assert ages.request_new_counts(network) == EXPECTED_COUNTS


def test_restored_copy_revokes_a_connected_site_only_after_take_over(network, tmp_path):
    copy = tmp_path / "copy"
    run_backup_command(tmp_path, "create", network.directory / "site-01", tmp_path / "backup")
    run_backup_command(tmp_path, "restore", tmp_path / "backup", copy, "--yes")
    move_replicas(copy)
    error = run_command("cluster", "up", copy, check=False).stderr
    assert "exited with status 78" in error and "still connected" in error
    assert ages.request_new_counts(network) == EXPECTED_COUNTS

    # The copy is already dialing when the coordinator returns.
    stop_cluster(copy)
    network.stop_node("coordinator-r1")
    run_command("cluster", "up", copy, "--host", "127.0.0.1")
    network.start_all()
    wait_until(
        lambda: "Replicas up: 0 of 3" in run_command("cluster", "status", copy, check=False).stdout
    )
    assert ages.request_new_counts(network) == EXPECTED_COUNTS
    assert "is revoked" not in "".join(network.read_log("site-01-r1"))

    run_command("backup", "take-over", copy, "--yes")
    run_command("cluster", "up", copy, "--host", "127.0.0.1")
    wait_until(lambda: "is revoked" in "".join(network.read_log("site-01-r1")))


def test_commands_in_a_restored_copy_spare_an_original_with_renewed_certificates(network, tmp_path):
    original, copy = network.directory / "site-01", tmp_path / "copy"
    run_backup_command(tmp_path, "create", original, tmp_path / "backup")
    run_command("certificates", "renew", original)
    renewal_time_s = time.time()
    run_command("cluster", "restart", original)
    wait_until(lambda: time.time() > renewal_time_s + 1)  # Certificates state whole seconds.
    run_backup_command(tmp_path, "restore", tmp_path / "backup", copy, "--yes")
    network.stop_node("site-01-r1")
    address = f"127.0.0.1:{allocate_ports(1)[0]}"
    for arguments in (
        ("certificates", "revoke", copy, "site-01-r2"),
        ("cluster", "replace", copy, "--node", "site-01-r1", "--address", address),
    ):
        assert "still connected" in run_command(*arguments, check=False).stderr
    network.start_all()
    assert ages.request_new_counts(network) == EXPECTED_COUNTS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site that is down looks lost")
def test_restored_copy_spares_a_site_that_is_down(network, tmp_path):
    copy = tmp_path / "copy"
    run_backup_command(tmp_path, "create", network.directory / "site-01", tmp_path / "backup")
    run_backup_command(tmp_path, "restore", tmp_path / "backup", copy, "--yes")
    move_replicas(copy)
    network.stop_node(*network.get_names("site-01"))
    network.stop_node("coordinator-r1")
    network.start_node("coordinator-r1")
    run_command("cluster", "up", copy, check=False)
    stop_cluster(copy)
    run_command("cluster", "up", network.directory / "site-01", "--host", "127.0.0.1")
    count = ages.create_new_count()

    def is_revoked():
        return "is revoked" in "".join(network.read_log("site-01-r1"))

    wait_until(lambda: is_revoked() or network.request_release([count], wait_s=1).status == 200)
    assert not is_revoked()
