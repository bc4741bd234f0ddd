"""A directory that cannot be read fails a command, which would otherwise omit its replicas."""

import errno
import os

import pytest

from stickystats.cli.operator.ledgers import reconcile_ledgers
from stickystats.cluster.monitoring.status import list_nodes
from tests.cluster.test_interrupted_commands import create_cluster


def deny_access(monkeypatch, directory):
    """As mode 000 does for a user other than root. `directory` is a path prefix."""

    def wrap_function(function):
        def call_function(path, *arguments, **options):
            if str(path).startswith(str(directory)):
                raise PermissionError(errno.EACCES, "Permission denied", str(path))
            return function(path, *arguments, **options)

        return call_function

    for name in ("stat", "lstat", "listdir", "scandir"):
        monkeypatch.setattr(os, name, wrap_function(getattr(os, name)))


@pytest.mark.parametrize(
    ("command", "name"),
    [(list_nodes, "site-01"), (list_nodes, "site-01/site-01-r"), (reconcile_ledgers, "site-01")],
)
def test_unreadable_directory_is_an_error(tmp_path, command, name):
    create_cluster(tmp_path)
    with pytest.MonkeyPatch.context() as monkeypatch, pytest.raises(PermissionError, match=name):
        deny_access(monkeypatch, tmp_path / name)
        command(tmp_path)


@pytest.mark.parametrize("name", ["lost+found", "site-01/exports"])
def test_unreadable_directory_of_no_replica_is_skipped(tmp_path, name):
    create_cluster(tmp_path)
    expected = list_nodes(tmp_path)
    (tmp_path / name).mkdir()
    with pytest.MonkeyPatch.context() as monkeypatch:
        deny_access(monkeypatch, tmp_path / name)
        assert list_nodes(tmp_path) == expected
