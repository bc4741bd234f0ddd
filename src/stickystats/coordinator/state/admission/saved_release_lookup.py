"""Finds the saved answer to a request on another network snapshot. Reading that is free."""

from collections.abc import Sequence

from msgspec.structs import replace

from stickystats.coordinator.state.admission.idempotency import get_request_digest
from stickystats.coordinator.state.admission.question_index import index_answer
from stickystats.coordinator.state.archive import Archive, Saved
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.registry.returning_rosters import find_release_pin
from stickystats.protocol.messages import Refusal
from stickystats.query.identity import hash_fields
from stickystats.query.statistics.pooled import read_mechanism, remove_mechanism


def has_later_release(archive: Archive, request: Request) -> bool:
    """Return whether the indexed release has a later attempt than the recovered `request`."""
    latest = archive.get_latest_release(_get_request_key(request.dataset, request.definitions))
    saved = latest and archive.get_release(latest[0])
    if not isinstance(saved, Saved):
        return False
    return archive.read_origin(saved.number).attempt > request.attempt


def index_release(archive: Archive, request: Request, is_latest: bool = True) -> None:
    """Call on publication."""
    if is_latest:
        key = _get_request_key(request.dataset, request.definitions)
        archive.put_latest_release(key, request.release_id, request.network_snapshot_id)
    index_answer(archive, request.release_id, request.network_snapshot_id, request.definitions)


def find_earlier_release(archive: Archive, request: Request) -> tuple[bytes, bytes] | None:
    """Return the newest such release's id and its pin. `request` is not saved."""
    return _find_latest_release(archive, _get_request_key(request.dataset, request.definitions))


def select_newest_release(
    archive: Archive, earlier: tuple[bytes, bytes] | None, request_digests: Sequence[bytes]
) -> tuple[bytes, bytes] | None:
    """Return the newest of `earlier` and the latest releases of those per-site requests."""
    if not request_digests:
        return earlier
    ids_by_number = {}
    candidates = [_find_latest_release(archive, digest) for digest in request_digests]
    for ids in filter(None, [earlier, *candidates]):
        if isinstance(release := archive.get_release(ids[0]), Saved):
            ids_by_number[release.number] = ids
    return ids_by_number[max(ids_by_number)] if ids_by_number else earlier


def add_earlier_release(archive: Archive, request: Request, refusal: Refusal) -> Refusal:
    if refusal.code in ("rate_limited", "unavailable"):
        return refusal  # The client retries these.
    return replace(refusal, earlier=find_earlier_release(archive, request))


def _find_latest_release(archive: Archive, request_key: bytes) -> tuple[bytes, bytes] | None:
    latest = archive.get_latest_release(request_key)
    pin = latest and find_release_pin(archive, *latest)
    return (latest[0], pin) if latest and pin else None


def _get_request_key(dataset: str, definitions: tuple[bytes, ...]) -> bytes:
    if read_mechanism(definitions[0]):
        return hash_fields("pooled request", dataset.encode(), *map(remove_mechanism, definitions))
    return get_request_digest(dataset, definitions)
