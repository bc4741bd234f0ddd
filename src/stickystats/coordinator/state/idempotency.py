"""Idempotency keys. Each is bound to one request and one network snapshot."""

from collections.abc import Sequence

from msgspec.structs import replace

from stickystats.coordinator.state.archive import Archive, IdempotencyRecord, get_idempotency_id
from stickystats.coordinator.state.commands import Admit, BindIdempotencyKey
from stickystats.coordinator.state.model import Refused, Request
from stickystats.query.identity import hash_fields


def get_request_digest(dataset: str, definitions: Sequence[bytes]) -> bytes:
    return hash_fields("request", dataset.encode(), *definitions)


def check_idempotency_key(
    archive: Archive, command: Admit, digest: bytes = b""
) -> tuple[bytes, bytes] | None:
    """Return the id of a key that is used for the first time, and the request's `digest`."""
    if command.idempotency_key is None:
        return None
    idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
    digest = digest or get_request_digest(command.dataset, command.definitions)
    record = archive.get_idempotency(idempotency_id)
    if record is None:
        return idempotency_id, digest
    pinned = command.network_snapshot_id or record.network_snapshot_id
    if (digest, pinned) != (record.request_digest, record.network_snapshot_id):
        raise create_conflict_error(command.idempotency_key)
    return None


def create_conflict_error(key: str) -> Refused:
    return Refused("idempotency_conflict", f"Idempotency-Key {key!r} was used with another request")


def release_retried_key(archive: Archive, command: Admit, request: Request | None) -> None:
    """Release the bound key of a refused `command`. `request` stays open for other analysts."""
    if command.idempotency_key is None:
        return
    idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key)
    if archive.get_idempotency(idempotency_id) is not None:
        archive.put_idempotency(idempotency_id, None)
        if request is not None and idempotency_id in request.idempotency_keys:
            request.idempotency_keys.remove(idempotency_id)


def bind_idempotency_key(archive: Archive, command: BindIdempotencyKey) -> None:
    if archive.get_idempotency(command.idempotency_id) is None:
        record = IdempotencyRecord(command.request_digest, command.network_snapshot_id)
        archive.put_idempotency(command.idempotency_id, record)


def move_key(archive: Archive, command: Admit, key_group: int) -> None:
    """Put the bound key of `command` into `key_group`. A retryable refusal left it in another."""
    idempotency_id = get_idempotency_id(command.analyst, command.idempotency_key or "")
    if (record := archive.get_idempotency(idempotency_id)) and record.key_group != key_group:
        archive.put_idempotency(idempotency_id, replace(record, key_group=key_group))
