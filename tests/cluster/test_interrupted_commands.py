"""Commands that write files, with each sync and rename failing in turn."""

import errno
import itertools
import shutil
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import pytest

from stickystats.cluster.certificates import credentials
from stickystats.cluster.certificates.authority import add_authority
from stickystats.cluster.monitoring.status import list_nodes
from stickystats.cluster.network import init_network
from stickystats.cluster.node import check_node_files
from stickystats.cluster.provisioning.groups import AUTHORITY_KEY_NAME, read_authority
from stickystats.cluster.provisioning.layout import init_cluster
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.config import ConfigError, load_group_config, load_node_config
from stickystats.runtime.net.certificates import find_oldest_issuer, list_fingerprints
from stickystats.runtime.net.rpc import GroupClient
from tests.support.file_faults import run_with_fault


def create_cluster(directory):
    init_cluster(directory, 1, SCHEMA_PATH, parse_cost("rho=1"), 2, 1)


def check_group(directory, replica_count):
    GroupClient(load_group_config(directory))
    nodes = list_nodes(directory)
    assert len(nodes) == replica_count
    for node in nodes:
        check_node_files(node.config)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("command", ["cluster init", "network init"])
def test_interrupted_init_is_complete_or_can_be_repeated(tmp_path, command, is_killed):
    directory = tmp_path / "new"
    create, group_directory = {
        "cluster init": (lambda: create_cluster(directory), directory / "site-01"),
        "network init": (lambda: init_network(directory, 2), directory),
    }[command]
    for call_index in itertools.count():
        if not run_with_fault(create, call_index, is_killed):
            break
        try:
            create()
        except FileExistsError:
            assert call_index > 20  # Only the last syncs failed.
        check_group(group_directory, 2)
        assert (directory / "client.toml").exists()
        shutil.rmtree(directory)
    assert call_index > 20


def test_repeated_init_deletes_nothing_that_was_usable(tmp_path):
    directory, refusal_count = tmp_path / "new", 0
    for call_index in itertools.count():
        if not run_with_fault(lambda: create_cluster(directory), call_index, True):
            break
        usable_directories = []
        for path in directory.glob("[!.]*/**/*.toml"):
            try:
                load_node_config(path) if path.stem == "node" else load_group_config(path.parent)
            except ConfigError as error:
                assert "repeat" in str(error)
                refusal_count += 1
            else:
                usable_directories.append(path.parent)
                (path.parent / "later-data").touch()
        with suppress(FileExistsError):
            create_cluster(directory)
        assert all((path / "later-data").exists() for path in usable_directories)
        shutil.rmtree(directory)
    assert refusal_count


def test_staging_directory_of_another_user_blocks_no_group(tmp_path, monkeypatch):
    create_cluster(tmp_path / "cluster")
    read_text = Path.read_text

    def read_unless_staged(path, **options):
        if path.is_relative_to(tmp_path / ".incomplete"):
            raise PermissionError(errno.EACCES, "Permission denied")
        return read_text(path, **options)

    monkeypatch.setattr(Path, "read_text", read_unless_staged)
    check_group(tmp_path / "cluster" / "site-01", 2)


def test_interrupted_renewal_leaves_every_key_with_its_certificate(tmp_path):
    create_cluster(tmp_path)
    directory = tmp_path / "site-01"
    for call_index in itertools.count():
        if not run_with_fault(lambda: credentials.renew_certificates(directory), call_index):
            break
        check_group(directory, 2)
    assert call_index > 10


def test_key_of_another_authority_issues_no_certificate(tmp_path):
    create_cluster(tmp_path)
    directory = tmp_path / "site-01"
    old_key = (directory / "authority.key").read_bytes()
    add_authority(directory)
    (directory / "authority.key").write_bytes(old_key)
    with pytest.raises(ValueError, match="is not the key of the first authority"):
        credentials.renew_certificates(directory)
    check_group(directory, 2)
    add_authority(directory)
    read_authority(directory)


def test_admin_key_that_was_lost_with_the_authority_key_is_issued_again(tmp_path):
    create_cluster(tmp_path)
    directory = tmp_path / "site-01"
    for name in ("admin.key", "authority.key"):
        (directory / name).unlink()
    add_authority(directory)
    credentials.renew_certificates(directory)
    check_group(directory, 2)


def test_replica_whose_directory_is_elsewhere_gets_a_new_certificate(tmp_path):
    create_cluster(tmp_path)
    shutil.rmtree(tmp_path / "site-01" / "site-01-r2")
    credentials.renew_certificates(tmp_path / "site-01", "site-01-r2")
    check_group(tmp_path / "site-01", 2)


def test_restore_issues_no_replica_certificate_from_an_unused_authority(tmp_path):
    create_cluster(tmp_path)
    directory = tmp_path / "site-01"
    authorities = add_authority(directory).read_bytes()
    certificate = (directory / "site-01-r1" / "certificate.pem").read_bytes()
    credentials.replace_restored_certificates(directory, datetime.now(UTC), False)
    new_certificate = (directory / "site-01-r1" / "certificate.pem").read_bytes()
    assert new_certificate != certificate
    assert find_oldest_issuer([new_certificate], authorities) == list_fingerprints(authorities)[1]
    check_group(directory, 2)


def test_restore_replaces_a_damaged_certificate(tmp_path):
    create_cluster(tmp_path)
    (tmp_path / "site-01" / "admin.pem").write_text("damaged")
    credentials.replace_restored_certificates(tmp_path / "site-01", datetime.now(UTC), False)
    check_group(tmp_path / "site-01", 2)


def test_read_error_does_not_discard_the_key_of_a_replaced_authority(tmp_path, monkeypatch):
    init_network(directory := tmp_path / "coordinator", 1)
    contents = {path: path.read_bytes() for path in directory.glob("authority.*")}
    read_bytes = Path.read_bytes

    def fail_key_read(path):
        if path.name == AUTHORITY_KEY_NAME:
            raise OSError(errno.EIO, "Input/output error", str(path))
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", fail_key_read)
    with pytest.raises(OSError, match=AUTHORITY_KEY_NAME):
        add_authority(directory)
    assert len(contents) >= 2 and {path: read_bytes(path) for path in contents} == contents
