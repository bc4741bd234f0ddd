"""A failed `stat` or directory listing is an error, and never an absent file."""

import errno
import os
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from stickystats.cluster import processes
from stickystats.cluster.certificates.credentials import renew_certificates
from stickystats.cluster.monitoring import status
from stickystats.runtime.reinstatement import reinstate_files
from stickystats.site.server.steward.unconfirmed_changes import read_unconfirmed_events
from stickystats.store.source_listing import list_data_files
from tests.cluster.test_interrupted_commands import create_cluster


def fail_lookups(monkeypatch, failing_path):
    def wrap_call(original):
        def call_or_fail(path, *arguments, **options):
            if str(path) == str(failing_path):
                raise OSError(errno.EIO, "injected")
            return original(path, *arguments, **options)

        return call_or_fail

    for name in ("stat", "lstat", "listdir"):
        monkeypatch.setattr(os, name, wrap_call(getattr(os, name)))
    monkeypatch.setattr(Path, "exists", os.path.exists)  # As from Python 3.14.


@pytest.mark.parametrize("name", ["log", "records.sqlite"])
def test_reinstatement_keeps_its_files(tmp_path, monkeypatch, name):
    (tmp_path / "reinstatement/log").mkdir(parents=True)
    (tmp_path / "reinstatement/records.sqlite").touch()
    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        fail_lookups(patch, tmp_path / "reinstatement" / name)
        reinstate_files(tmp_path)
    reinstate_files(tmp_path)
    assert sorted(os.listdir(tmp_path)) == ["log", "records.sqlite"]


@pytest.mark.parametrize("name", ["_delta_log", "metadata"])
def test_table_with_an_unreadable_marker_is_not_loaded(tmp_path, monkeypatch, name):
    (source := tmp_path / "part.parquet").touch()
    fail_lookups(monkeypatch, tmp_path / name)
    with pytest.raises(OSError, match="injected"):
        list_data_files([source])


def test_unconfirmed_changes_are_not_skipped(tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match="injected"):
        fail_lookups(patch, tmp_path)
        read_unconfirmed_events(tmp_path)


def test_commands_omit_no_replica(tmp_path, monkeypatch):
    create_cluster(tmp_path)
    config_path = tmp_path / "site-01/site-01-r2/node.toml"
    fail_lookups(monkeypatch, config_path)
    with pytest.raises(OSError, match="injected"):
        renew_certificates(tmp_path / "site-01")
    monkeypatch.setattr(processes, "signal_node", lambda *arguments: None)
    monkeypatch.setattr(processes, "get_node_pid", {config_path: os.getpid()}.get)
    with pytest.raises(processes.ClusterError, match="cannot read"):
        processes.stop_cluster(tmp_path)


@pytest.mark.parametrize(("name", "error_number"), [("", errno.EACCES), ("metadata", errno.ELOOP)])
def test_named_source_needs_no_listable_directory(tmp_path, monkeypatch, name, error_number):
    (source := tmp_path / "part.parquet").touch()

    def list_directory(path, original=os.listdir):
        if path == tmp_path / name:
            raise OSError(error_number, "injected")
        return original(path)

    monkeypatch.setattr(os, "listdir", list_directory)
    assert list_data_files([source]) == [source]


def test_failed_disk_blocks_neither_status_nor_renewal_of_admin(tmp_path, monkeypatch):
    create_cluster(tmp_path)
    config_path = tmp_path / "site-01/site-01-r2/node.toml"

    def get_node_pid(path):
        if path == config_path:
            raise OSError(errno.EIO, "injected")

    monkeypatch.setattr(status, "get_node_pid", get_node_pid)
    with pytest.raises(OSError, match="injected"):
        status.get_cluster_status(tmp_path / "site-01")
    fail_lookups(monkeypatch, config_path)
    assert "site-01-r2" in [item.name for item in status.get_cluster_status(tmp_path / "site-01")]
    assert [leaf.holder for leaf in renew_certificates(tmp_path / "site-01", "admin")] == ["admin"]
    monkeypatch.setattr(processes, "get_node_pid", get_node_pid)
    monkeypatch.setattr(processes, "_start_nodes", AsyncMock())
    with pytest.raises(OSError, match="injected"):
        processes.start_cluster(tmp_path)


def test_site_directory_without_read_permission_logs_a_warning(tmp_path, monkeypatch, caplog):
    with monkeypatch.context() as patch:
        patch.setattr(os, "listdir", Mock(side_effect=PermissionError(errno.EACCES, "injected")))
        assert read_unconfirmed_events(tmp_path) == []
    assert f"cannot list {tmp_path}" in caplog.text
