"""Tells a site's first leader that its ledger came from a backup, or replaces a lost one.

The marker is the head of the backup's audit chain. The leader's `RecordRestore` moves that head, so
the marker takes effect once, on whichever replica leads, and never in a group that has moved on.
"""

from pathlib import Path

from stickystats.runtime.files import write_private_file

MARKER_NAME = "restored-backup.v1"
JOIN_MARKER_NAME = "joined"  # Beside `node.toml`, so that it outlives the data directory.


def write_backup_marker(data_directory: Path, chain_hash: bytes) -> None:
    write_private_file(data_directory / MARKER_NAME, chain_hash)


def write_join_rollback_id(replica_directory: Path, join_rollback_id: bytes) -> None:
    write_private_file(replica_directory / JOIN_MARKER_NAME, join_rollback_id)


def read_join_rollback_id(replica_directory: Path) -> bytes:
    """Return the coordinator's rollback id at the join. With b"", every rollback is a later one."""
    try:
        return (replica_directory / JOIN_MARKER_NAME).read_bytes()
    except OSError:
        return b""


def read_backup_marker(data_directory: Path) -> bytes | None:
    """Return None if the marker is unreadable."""
    try:
        return (data_directory / MARKER_NAME).read_bytes()
    except FileNotFoundError:
        return b""
    except OSError:
        return None
