"""What `backup create` refuses, and what `backup restore` writes."""

import itertools
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
from base64 import b64encode
from contextlib import ExitStack

import pytest

from stickystats.cluster.backup import archives as backup
from stickystats.cluster.backup import encryption
from stickystats.cluster.certificates.authority import add_authority
from stickystats.cluster.certificates.credentials import list_leaves
from stickystats.cluster.monitoring.status import get_cluster_status, list_nodes
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.node import check_node_files
from stickystats.cluster.processes import ClusterError
from stickystats.runtime.net.certificates import (
    find_oldest_issuer,
    get_fingerprint,
    get_serial,
    list_fingerprints,
)
from stickystats.runtime.net.revocations import RevocationStore
from stickystats.runtime.records.database import RecordDatabase
from tests.support import ages
from tests.support.file_faults import run_with_fault
from tests.support.network import run_command, wait_until
from tests.support.records import create_database
from tests.support.recovery import start_ages_network

PASSPHRASE = "correct horse battery staple"


@pytest.fixture
def network(create_network, tmp_path):
    options = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
    network = start_ages_network(create_network, tmp_path, **options)
    ages.request_new_counts(network)
    return network


def restore_group(path, directory, client_config_path=None):
    backup.restore_backup(path, directory, PASSPHRASE, lambda _: None, client_config_path)


def read_checkpoint(directory):
    with create_database(list_nodes(directory)[0].config.data_directory) as database:
        return database.open()


def test_damaged_key_or_ledger_never_replaces_a_backup(network, tmp_path):
    directory, path = network.directory / "site-01", tmp_path / "backup"
    backup.create_backup(directory, path, PASSPHRASE)
    content, keys_path = path.read_bytes(), directory / "site.keys"
    keys_text = keys_path.read_text()
    for name, has_checksum in [("noise_key", True), ("noise_key", False), ("exchange_key", False)]:
        fields = json.loads(keys_text)
        fields["keys"][name] = b64encode(bytes(range(32))).decode()
        keys_path.write_text(json.dumps(fields if has_checksum else fields | {"checksum": None}))
        with pytest.raises(ClusterError, match=r"keys.*No backup was written"):
            backup.create_backup(directory, path, PASSPHRASE)
    restart = run_command("cluster", "restart", directory, "--allow-downtime", check=False)
    assert "no longer has the keys" in restart.stderr
    wait_until(lambda: "keys_file" in str(get_cluster_status(directory)[0].details["problems"]))

    keys_path.write_text(keys_text)
    network.check_exceptions = False
    for suffix in ("-wal", ""):
        os.truncate(directory / "site-01-r1" / "data" / f"records.sqlite{suffix}", 0)
    with pytest.raises(ClusterError):
        backup.create_backup(directory, path, PASSPHRASE)
    assert path.read_bytes() == content


def test_backup_refuses_a_consistent_but_older_ledger(network, tmp_path, monkeypatch):
    directory, path = network.directory / "coordinator", tmp_path / "backup"
    backup.create_backup(directory, path, PASSPHRASE)
    restore_group(path, tmp_path / "older")
    older_path = tmp_path / "older" / "coordinator-r1" / "data" / "records.sqlite"
    ages.request_new_counts(network)
    monkeypatch.setattr(backup, "_copy_database", lambda _, target: shutil.copy(older_path, target))
    with pytest.raises(ClusterError, match="lacks the committed entry"):
        backup.create_backup(directory, path, PASSPHRASE)


def test_replica_with_a_damaged_roster_key_does_not_start(network, tmp_path):
    directory = network.directory / "site-01"
    backup.create_backup(directory, tmp_path / "backup", PASSPHRASE)  # Writes a checkpoint.
    network.stop_node("site-01-r1")
    network.check_exceptions = False
    keys = json.loads((directory / "site.keys").read_text())["keys"]
    keys["exchange_key"] = b64encode(bytes(range(32))).decode()
    (directory / "site.keys").write_text(json.dumps({"format": 1, "keys": keys}))
    assert run_command("cluster", "up", directory, check=False).returncode == 1
    assert "lacks the keys" in "".join(network.read_log("site-01-r1"))


def test_restores_on_several_machines_write_equal_checkpoints(network, tmp_path):
    path, link = tmp_path / "backup", tmp_path / "link"
    link.symlink_to(path)
    backup.create_backup(network.directory / "coordinator", link, PASSPHRASE)
    assert link.is_symlink()
    (tmp_path / "second" / "lost+found").mkdir(parents=True)  # As in a mount point.
    restore_group(path, tmp_path / "first", network.client_config_path)
    restore_group(path, tmp_path / "second")
    assert read_checkpoint(tmp_path / "first") == read_checkpoint(tmp_path / "second")


def test_coordinator_restore_fails_if_the_wal_checkpoint_fails(network, tmp_path, monkeypatch):
    path, target = tmp_path / "backup", tmp_path / "restored"
    backup.create_backup(network.directory / "coordinator", path, PASSPHRASE)
    close_database = RecordDatabase.close

    def close_with_write_errors(database):
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
        try:
            close_database(database)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)

    with monkeypatch.context() as patch:
        patch.setattr(RecordDatabase, "close", close_with_write_errors)
        with pytest.raises(OSError, match="WAL checkpoint failed"):
            restore_group(path, target)
    assert not target.exists()
    restore_group(path, target)


def test_comparison_extracts_no_key_of_the_replaced_backup(network, tmp_path, monkeypatch):
    directory, path, file_names = network.directory / "coordinator", tmp_path / "backup", []
    backup.create_backup(directory, path, PASSPHRASE)

    def record_file_names(*states):
        file_names.extend(item.name for item in directory.glob("*/.backup/earlier/*"))
        return iter(())

    monkeypatch.setattr(backup, "may_have_lost_entries", lambda state: True)
    monkeypatch.setattr(backup, "describe_lost_state", record_file_names)
    backup.create_backup(directory, path, PASSPHRASE)
    assert file_names and all(name.startswith("records.sqlite") for name in file_names)


KILLED_BACKUP_SCRIPT = """
import os, pathlib, signal, sys
from stickystats.cluster.backup import archives as backup
backup._verify_ledger = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
backup.create_backup(pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), sys.argv[3])
"""


def test_backup_writes_no_key_to_its_work_directory(network, tmp_path, monkeypatch):
    directory, file_names, delete_tree = network.directory / "site-01", [], shutil.rmtree

    def record_file_names(path, **options):
        file_names.extend(item.name for item in path.rglob("*") if item.is_file())
        delete_tree(path, **options)

    with monkeypatch.context() as patch:
        patch.setattr(shutil, "rmtree", record_file_names)
        backup.create_backup(directory, tmp_path / "backup", PASSPHRASE)
    assert file_names == ["records.sqlite"]


def test_replica_deletes_the_ledger_copy_of_a_killed_backup(network, tmp_path):
    directory = network.directory / "site-01"
    arguments = (KILLED_BACKUP_SCRIPT, directory, tmp_path / "backup", PASSPHRASE)
    assert subprocess.run([sys.executable, "-c", *arguments]).returncode == -signal.SIGKILL
    wait_until(lambda: not list(directory.glob("*/.backup")))


def test_restore_replaces_and_revokes_the_certificates_of_the_backup(network, tmp_path):
    directory, copy, path = network.directory / "site-01", tmp_path / "copy", tmp_path / "backup"
    (directory / "superseded.json").write_text('{"serials": {"admin": ["damaged"]}}')
    backup.create_backup(directory, path, PASSPHRASE)
    network.stop_node("site-01-r1")
    directory.rename(copy)
    restore_group(path, directory)
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.start_all()
    run_command("site", "budget", directory, "--dataset", "people")
    result = run_command(
        "site", "budget", copy, "--dataset", "people", "--timeout", "3", check=False
    )
    assert result.returncode == 1
    wait_until(lambda: "is revoked" in "".join(network.read_log("site-01-r1")))


def test_each_failed_file_operation_leaves_a_usable_backup(network, tmp_path, monkeypatch):
    monkeypatch.setattr(encryption, "ARGON2_MEMORY_BYTES", 8192)
    directory, path, target = network.directory / "site-01", tmp_path / "backup", tmp_path / "new"
    backup.create_backup(directory, path, PASSPHRASE)
    restore_group(path, target)
    index = read_checkpoint(target).index
    for function in (
        lambda: backup.create_backup(directory, path, PASSPHRASE),
        lambda: restore_group(path, target),
    ):
        for call_index in itertools.count():
            shutil.rmtree(target)
            errors = (OSError, ClusterError)
            has_fault = run_with_fault(function, call_index // 2, call_index % 2, errors)
            if not (target / "group.toml").exists() or (target / ".incomplete" / "moved").exists():
                restore_group(path, target)
            assert read_checkpoint(target).index >= index
            assert (target / "site.keys").read_bytes() == (directory / "site.keys").read_bytes()
            if not has_fault:
                break
        assert call_index > 40


def test_machine_with_only_its_own_replica_backs_up_and_invites_for_all(create_network, tmp_path):
    network = create_network(site_count=1, replica_count=1)
    directory, path = network.directory / "coordinator", tmp_path / "backup"
    expected = {
        it.name: (it.config.site_address, it.config.api_address) for it in list_nodes(directory)
    }
    absent_names = [network.get_leader("coordinator"), network.get_followers("coordinator")[0]]
    with ExitStack() as cleanup:
        for name in set(absent_names):
            config_path = network.nodes[name].config_path
            cleanup.callback(config_path.rename(tmp_path / name).rename, config_path)
        backup.create_backup(directory, path, PASSPHRASE)
        invitation = OperatorClient(directory).invite_site("site-02", tmp_path / "invitation")
    assert invitation.coordinators == {name: item[0] for name, item in expected.items()}
    restore_group(path, tmp_path / "restored")
    nodes = list_nodes(tmp_path / "restored")
    assert {it.name: (it.config.site_address, it.config.api_address) for it in nodes} == expected
    for node in nodes:
        check_node_files(node.config)
        assert (node.config.data_directory / "records.sqlite").exists()


def test_restore_asks_before_it_trusts_an_authority_that_was_dropped_since(network, tmp_path):
    directory, path = network.directory / "site-01", tmp_path / "backup"
    backup.create_backup(directory, path, PASSPHRASE)
    old_authority = (directory / "authority.pem").read_bytes()
    network.stop_node("site-01-r1")
    leaked = directory.rename(tmp_path / "leaked")
    run_command("certificates", "renew", leaked)
    (tmp_path / "passphrase").write_text(PASSPHRASE)
    command = ("backup", "restore", path, directory, "--passphrase-file", tmp_path / "passphrase")
    result = run_command(*command, check=False)
    assert result.returncode == 1 and not (directory / "group.toml").exists()
    assert get_fingerprint(old_authority) in result.stdout and "these authorities?" in result.stdout

    run_command(*command, "--replace-authority", "--yes")
    new_authority = (directory / "authority.pem").read_bytes()
    assert old_authority not in new_authority
    run_command("site", "export-keys", directory, tmp_path / "keys")
    coordinator = network.directory / "coordinator"
    run_command("network", "update-site", coordinator, tmp_path / "keys", "--yes")
    network.nodes = {node.name: node for node in list_nodes(network.directory)}
    network.start_all()
    run_command("site", "restore", directory, "--yes")
    (leaked / "authority.pem").write_bytes(old_authority + new_authority)
    arguments = ("site", "budget", leaked, "--dataset", "people", "--timeout", "1")
    assert run_command(*arguments, check=False).returncode == 1


@pytest.mark.parametrize("has_old_key", [True, False])
def test_backup_from_an_authority_replacement_gets_new_certificates(network, tmp_path, has_old_key):
    directory, restored = network.directory / "site-01", tmp_path / "restored"
    if not has_old_key:
        (directory / "authority.key").unlink()
    authority = add_authority(directory).read_bytes()
    backup.create_backup(directory, tmp_path / "backup", PASSPHRASE)
    restore_group(tmp_path / "backup", restored)
    old, new = (
        [leaf.certificate_file.read_bytes() for leaf in list_leaves(item)]
        for item in (directory, restored)
    )
    (store := RevocationStore(restored)).load_lists("site-01", authority)
    assert store.get_revocations("site-01").serials == set(map(get_serial, old))
    assert find_oldest_issuer(new, authority) == list_fingerprints(authority)[has_old_key]
