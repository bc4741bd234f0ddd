"""Idempotency keys. Each is bound to one request and one network snapshot."""

from collections.abc import Sequence

from stickystats.migrations.coordinator.archive import (
    Archive,
    IdempotencyRecord,
    get_idempotency_id,
)
from stickystats.migrations.coordinator.commands import Admit, BindIdempotencyKey
from stickystats.migrations.coordinator.model import Refused, Request
from stickystats.migrations.coordinator.registry.returning_rosters import list_equivalent_networks
from stickystats.query.identity import hash_fields
from stickystats.query.statistics.pooled import read_mechanism


def get_request_digest(dataset: str, definitions: Sequence[bytes]) -> bytes:
    return hash_fields("request", dataset.encode(), *definitions)


def check_idempotency_key(
    archive: Archive, command: Admit, digest: bytes = b""
) -> tuple[bytes, bytes] | None:
    """Return the id of a key that is new or whose request was aborted, and the `digest`."""
    if command.idempotency_key is None:
        return None
    idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
    digest = digest or get_request_digest(command.dataset, command.definitions)
    record = archive.get_idempotency(idempotency_id)
    if record is None:
        return idempotency_id, digest
    pinned = command.network_snapshot_id or record.network_snapshot_id
    is_aborted = archive.is_key_group_aborted(record.key_group)
    is_equal = digest == record.request_digest
    if is_aborted and read_mechanism(command.definitions[0]):
        # A steward's change of `max_colluding` gives the same request other definitions.
        is_equal = archive.get_network(record.network_snapshot_id).record.dataset == command.dataset
    if pinned != record.network_snapshot_id:
        is_equal &= pinned in list_equivalent_networks(archive, record.network_snapshot_id)
    if not is_equal:
        raise create_conflict_error(command.idempotency_key)
    return (idempotency_id, digest) if is_aborted else None


def create_conflict_error(key: str) -> Refused:
    return Refused("idempotency_conflict", f"Idempotency-Key {key!r} was used with another request")


def release_retried_key(archive: Archive, command: Admit, request: Request | None) -> None:
    """Release the bound key of a refused `command`. `request` stays open for other analysts."""
    if command.idempotency_key is None:
        return
    idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
    if archive.get_idempotency(idempotency_id) is not None:
        archive.put_idempotency(idempotency_id, None)
        if request is not None and idempotency_id in request.legacy.idempotency_keys:
            request.legacy.idempotency_keys.remove(idempotency_id)


def bind_idempotency_key(archive: Archive, command: BindIdempotencyKey) -> None:
    previous = archive.get_idempotency(command.idempotency_id)
    if previous is None or archive.is_key_group_aborted(previous.key_group):
        record = IdempotencyRecord(command.request_digest, command.network_snapshot_id)
        archive.put_idempotency(command.idempotency_id, record)
