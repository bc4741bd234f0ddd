"""Two hosts report one `copy_id` only if they read the same directory entries."""

import socket

import pytest
from msgspec.structs import replace

from stickystats.site.commit.sources.source_holders import SourceHolders
from stickystats.site.state.model import Dataset
from stickystats.store import mounts
from stickystats.store.source_files import SourceMonitor, describe_sources
from tests.support.loading import write_csv
from tests.support.mounts import format_mount, replace_mount_table

NFS = {"details": "nfs4 server:/export rw,clientaddr=192.0.2.8,addr=192.0.2.1"}
LOOPBACK_NFS = {"details": "nfs4 localhost:/export rw,addr=127.0.0.1"}


@pytest.fixture
def export_directory(tmp_path):
    (directory := tmp_path.resolve() / "export").mkdir()
    write_csv(directory, "a\n", "1.csv")
    return directory


@pytest.fixture
def read_copy_id(tmp_path, export_directory, monkeypatch):
    """Every host finds equal inode numbers and timestamps, as on cloned disks."""
    sources = describe_sources([export_directory])
    monkeypatch.setattr(mounts, "BOOT_ID_PATH", tmp_path / "boot_id")

    def read_copy_id(*other_lines, boot_id="a", host_name="a", **fields):
        lines = [format_mount(2, 1, export_directory, **fields), *other_lines]
        replace_mount_table(monkeypatch, lambda: lines)
        monkeypatch.setattr(socket, "gethostname", lambda: host_name)
        mounts.BOOT_ID_PATH.write_text(boot_id)
        return SourceMonitor(sources).read_report().copy_id

    return read_copy_id


@pytest.mark.parametrize(
    ("first", "second", "is_shared"),
    [
        ({}, {}, True),
        ({}, {"boot_id": "b"}, False),
        ({}, {"host_name": "b"}, False),
        ({}, {"device": "8:2"}, False),
        ({}, {"root": "/copy"}, False),
        (NFS, NFS | {"boot_id": "b", "host_name": "b", "device": "0:50"}, True),
        (NFS, {"details": NFS["details"].replace("2.8", "2.9")}, True),
        (NFS, {"details": NFS["details"].replace("2.1", "2.2")}, False),
        (NFS, {"details": NFS["details"].replace("export", "copy")}, False),
        (LOOPBACK_NFS, LOOPBACK_NFS | {"boot_id": "b"}, False),
    ],
)
def test_only_the_same_file_system_is_shared_storage(read_copy_id, first, second, is_shared):
    assert (b"" != read_copy_id(**first) == read_copy_id(**second)) == is_shared


def test_unidentified_file_system_has_no_copy_id(read_copy_id):
    assert read_copy_id(boot_id="") == b""


def test_hidden_network_mount_is_not_shared_storage(read_copy_id, export_directory):
    for line in (format_mount(3, 2, export_directory), format_mount(3, 1, export_directory.parent)):
        assert read_copy_id(line, **NFS) != read_copy_id(line, boot_id="b", **NFS)


def test_temporary_file_does_not_separate_shared_storage(read_copy_id, export_directory):
    expected = read_copy_id()
    path = write_csv(export_directory, "b\n", "2.csv")
    assert read_copy_id() == expected
    path.replace(export_directory / "1.csv")
    assert read_copy_id() == expected
    (export_directory / "1.csv").unlink()
    assert read_copy_id() == expected


def test_new_file_on_a_local_mount_is_not_on_shared_storage(read_copy_id, export_directory):
    expected = read_copy_id(**NFS)
    (local_directory := export_directory / "local").mkdir()
    write_csv(local_directory, "b\n", "2.csv")
    assert read_copy_id(format_mount(3, 2, local_directory), **NFS) != expected


def test_deleting_a_local_link_to_shared_storage_ends_the_sharing(export_directory, monkeypatch):
    (link := export_directory.with_name("latest")).symlink_to(export_directory)
    replace_mount_table(monkeypatch, lambda: [format_mount(2, 1, export_directory, **NFS)])
    monitor = SourceMonitor(describe_sources([link]))
    copy_id = monitor.read_report().copy_id
    link.unlink()
    assert b"" != copy_id != monitor.read_report().copy_id


def test_deleting_a_link_on_shared_storage_needs_no_dead_host(export_directory):
    (link := export_directory.with_name("latest")).symlink_to(export_directory)
    monitor = SourceMonitor(sources := tuple(describe_sources([link])))
    holders = SourceHolders(Dataset(b"", (), "rho", 1, sources=sources), ["dead", "running"])
    for host in ("dead", "running"):
        holders.record_result(replace(monitor.read_report(), host=host))
    link.unlink()
    holders.record_result(result := replace(monitor.read_report(), host="running"))
    holders.share_result(result, "dead")
    assert all(holders.has_substitute(host, ["running"]) for host in holders.readers)
