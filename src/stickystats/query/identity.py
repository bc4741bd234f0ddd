"""Identities of statistics, draws, network snapshots and releases. Frozen by golden vectors."""

from collections.abc import Sequence
from functools import lru_cache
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


@lru_cache(maxsize=64)
def _hash_label(label: str, *fields: bytes) -> "HASH":
    """A copy of a hash state costs less than a new one, which looks the algorithm up."""
    return sha256(encode_prefix(label, *fields))


def encode_prefix(label: str, *fields: bytes) -> bytes:
    """Return what `hash_fields` hashes. Further fields can be appended with `encode_fields`."""
    return encode_fields(_VERSION_PREFIX, label.encode(), *fields)


def encode_fields(*fields: bytes) -> bytes:
    return b"".join([_encode_length(len(field)) + field for field in fields])


def get_statistic_id(definition: bytes) -> bytes:
    return hash_fields("statistic", definition)


def list_drawn_ids(definitions: Sequence[bytes], restricted_ids: Sequence[bytes]) -> list[bytes]:
    """Return the ids of the statistics that a site draws for `definitions`; see `restriction`."""
    return list(restricted_ids or map(get_statistic_id, definitions))


def get_draw_id(lineage: bytes, snapshot: str, statistic_id: bytes) -> bytes:
    return get_draw_ids(lineage, snapshot, [statistic_id])[0]


def get_draw_ids(lineage: bytes, snapshot: str, statistic_ids: Sequence[bytes]) -> list[bytes]:
    """As `hash_fields("draw", lineage, snapshot, statistic_id)` for each statistic."""
    prefix_state, draw_ids = _hash_label("draw", lineage, snapshot.encode()), []
    for statistic_id in statistic_ids:
        state = prefix_state.copy()
        state.update(_encode_length(len(statistic_id)) + statistic_id)
        draw_ids.append(state.digest())
    return draw_ids


def get_network_snapshot_id(roster_id: bytes, lineage: bytes, snapshots: Sequence[str]) -> bytes:
    """Identify the vector of the sites' snapshot ids, given in roster order."""
    return hash_fields("network-snapshot", roster_id, lineage, *map(str.encode, snapshots))


def get_release_id(network_snapshot_id: bytes, statistic_ids: Sequence[bytes]) -> bytes:
    return hash_fields("release", network_snapshot_id, *statistic_ids)
