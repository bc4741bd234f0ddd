"""Identities of statistics, draws, network snapshots and releases. Frozen by golden vectors."""

from collections.abc import Sequence
from functools import cache
from hashlib import sha256
from struct import Struct
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from _hashlib import HASH

_VERSION_PREFIX = b"stickystats/1"
_encode_length = Struct(">Q").pack


def hash_fields(label: str, *fields: bytes) -> bytes:
    """Return the SHA-256 of the version, `label` and `fields`, each prefixed with its length."""
    state = _hash_label(label).copy()
    for field in fields:
        state.update(_encode_length(len(field)) + field)
    return state.digest()


@cache
def _hash_label(label: str) -> "HASH":
    """A copy of a hash state costs less than a new one, which looks the algorithm up."""
    parts = (_VERSION_PREFIX, label.encode())
    return sha256(b"".join([_encode_length(len(part)) + part for part in parts]))


def get_statistic_id(definition: bytes) -> bytes:
    return hash_fields("statistic", definition)


def get_draw_id(lineage: bytes, snapshot: str, statistic_id: bytes) -> bytes:
    return hash_fields("draw", lineage, snapshot.encode(), statistic_id)


def get_network_snapshot_id(roster_id: bytes, lineage: bytes, snapshots: Sequence[str]) -> bytes:
    """Identify the vector of the sites' snapshot ids, given in roster order."""
    return hash_fields("network-snapshot", roster_id, lineage, *map(str.encode, snapshots))


def get_release_id(network_snapshot_id: bytes, statistic_ids: Sequence[bytes]) -> bytes:
    return hash_fields("release", network_snapshot_id, *statistic_ids)
