"""A replica refuses a data directory on which SQLite's WAL does not work."""

import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from stickystats.cluster.network import init_network
from stickystats.runtime.config import ConfigError
from stickystats.runtime.records.database import RecordDatabase

NODE_PROGRAM = """
import pathlib, sys
from stickystats.cluster.node import run_node
from stickystats.store import mounts
mounts.MOUNT_TABLE_PATH = pathlib.Path(sys.argv[1])
sys.exit(run_node(pathlib.Path(sys.argv[2])))
"""


def test_replica_does_not_start_on_nfs(tmp_path):
    init_network(tmp_path / "coordinator", 1)
    directory = tmp_path / "coordinator" / "coordinator-r1"
    (table_path := tmp_path / "mountinfo").write_text(
        f"1 1 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 0:50 / {directory} rw - nfs4 files:/export rw\n"
    )
    command = [sys.executable, "-c", NODE_PROGRAM, table_path, directory / "node.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "is on nfs4" in result.stderr
    assert list((directory / "data").iterdir()) == []


def test_database_refuses_a_journal_mode_other_than_wal(tmp_path, monkeypatch):
    def connect_without_shared_memory(self, **_):
        return sqlite3.connect(f"{self._path.as_uri()}?vfs=unix-dotfile", uri=True)

    monkeypatch.setattr(RecordDatabase, "_connect", connect_without_shared_memory)
    database = RecordDatabase(tmp_path, tmp_path, lambda error: None)
    with closing(database), pytest.raises(ConfigError, match="journal_mode 'delete'"):
        database.open()
