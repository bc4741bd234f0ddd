import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stickystats.runtime.backup_directory import delete_abandoned_backup, lock_backup_directory
from tests.support.network import wait_until


def test_command_waits_while_the_replica_deletes_an_abandoned_backup(tmp_path):
    config_path = tmp_path / "node.toml"

    def acquire_lock():
        with lock_backup_directory(config_path) as directory:
            return directory

    def has_waiter():
        lines = Path("/proc/locks").read_text().splitlines()
        return any("->" in line and f":{tmp_path.stat().st_ino} " in line for line in lines)

    with ThreadPoolExecutor() as executor, lock_backup_directory(config_path) as expected:
        future = executor.submit(acquire_lock)
        wait_until(lambda: future.done() or has_waiter())
    assert future.result() == expected


def test_replica_keeps_the_files_of_a_running_command(tmp_path):
    with lock_backup_directory(tmp_path / "node.toml") as directory:
        directory.mkdir()
        asyncio.run(delete_abandoned_backup(tmp_path / "node.toml"))
        assert directory.exists()
