"""Identities of statistics, draws, network snapshots and releases. Frozen by golden vectors."""

from collections.abc import Sequence
from hashlib import sha256

_VERSION_PREFIX = b"stickystats/1"


def hash_fields(label: str, *fields: bytes) -> bytes:
    """Return the SHA-256 of the version, `label` and `fields`, each prefixed with its length."""
    parts = (_VERSION_PREFIX, label.encode(), *fields)
    return sha256(b"".join([len(part).to_bytes(8, "big") + part for part in parts])).digest()


def get_statistic_id(definition: bytes) -> bytes:
    return hash_fields("statistic", definition)


def get_draw_id(lineage: bytes, snapshot: str, statistic_id: bytes) -> bytes:
    return hash_fields("draw", lineage, snapshot.encode(), statistic_id)


def get_network_snapshot_id(roster_id: bytes, lineage: bytes, snapshots: Sequence[str]) -> bytes:
    """Identify the vector of the sites' snapshot ids, given in roster order."""
    return hash_fields("network-snapshot", roster_id, lineage, *map(str.encode, snapshots))


def get_release_id(network_snapshot_id: bytes, statistic_ids: Sequence[bytes]) -> bytes:
    return hash_fields("release", network_snapshot_id, *statistic_ids)
