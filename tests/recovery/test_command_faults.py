"""A backup, a restore and a certificate renewal, with each system call failing in turn."""

import itertools
import shutil
from functools import partial
from unittest.mock import patch

import pytest

from stickystats.cluster.backup import archives as backup
from stickystats.cluster.backup import encryption
from stickystats.cluster.certificates import credentials
from stickystats.cluster.processes import ClusterError
from tests.cluster.test_interrupted_commands import check_group, create_cluster
from tests.recovery.test_backup import PASSPHRASE, read_checkpoint, restore_group
from tests.support import ages
from tests.support.recovery import start_ages_network
from tests.support.system_call_faults import start_fault_server

ARGON2_MEMORY_BYTES = 8192


@pytest.fixture
def server(tmp_path):
    with start_fault_server(tmp_path, [__name__]) as server:
        yield server


def call_command(function, *arguments):
    """Return 1 after an expected error."""
    try:
        with patch.object(encryption, "ARGON2_MEMORY_BYTES", ARGON2_MEMORY_BYTES):
            function(*arguments)
    except (OSError, ValueError, ClusterError):
        return 1


def iterate_failures(server, directory, *command):
    """Yield whether `command` succeeded, after each run with a fault."""
    for call_index in itertools.count():
        status = server.run_child(partial(call_command, *command), directory, call_index)
        if not (failed_call := server.get_failed_call()):
            assert status == 0 and call_index > 20
            return
        print(f"call {call_index}: {failed_call}")
        assert status in (0, 1)
        yield status == 0


@pytest.mark.parametrize("command", ["create", "restore"])
def test_backup_stays_usable_and_restore_can_be_repeated(
    server, create_network, tmp_path, monkeypatch, command
):
    monkeypatch.setattr(encryption, "ARGON2_MEMORY_BYTES", ARGON2_MEMORY_BYTES)
    network = start_ages_network(
        create_network, tmp_path, site_count=1, replica_count=1, coordinator_count=1
    )
    ages.request_new_counts(network)
    root, directory = network.directory.parent, network.directory / "site-01"
    path, target = root / "backup", root / "new"
    backup.create_backup(directory, path, PASSPHRASE)
    restore_group(path, target)
    index = read_checkpoint(target).index

    def check_and_delete_target():
        assert read_checkpoint(target).index >= index
        assert (target / "site.keys").read_bytes() == (directory / "site.keys").read_bytes()
        check_group(target, 1)
        shutil.rmtree(target)

    check_and_delete_target()
    if command == "create":
        for _ in iterate_failures(server, root, backup.create_backup, directory, path, PASSPHRASE):
            restore_group(path, target)
            check_and_delete_target()
        return
    for has_succeeded in iterate_failures(server, root, restore_group, path, target):
        if not (target / "group.toml").exists() or (target / ".incomplete" / "moved").exists():
            assert not has_succeeded
            restore_group(path, target)
        check_and_delete_target()


def test_renewal_leaves_every_key_with_its_certificate(server, tmp_path):
    create_cluster(root := tmp_path / "cluster")
    for _ in iterate_failures(server, root, credentials.renew_certificates, root / "site-01"):
        check_group(root / "site-01", 2)
