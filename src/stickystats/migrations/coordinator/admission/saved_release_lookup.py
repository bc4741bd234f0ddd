"""Finds the saved answer to a request on another network snapshot. Reading that is free."""

from msgspec.structs import replace

from stickystats.migrations.coordinator.admission.idempotency import get_request_digest
from stickystats.migrations.coordinator.admission.question_index import index_answer
from stickystats.migrations.coordinator.archive import Archive, Saved
from stickystats.migrations.coordinator.model import CoordinatorState, Request
from stickystats.migrations.coordinator.registry.returning_rosters import find_release_pin
from stickystats.migrations.protocol.messages import Refusal
from stickystats.query.identity import get_release_id, get_statistic_id, hash_fields
from stickystats.query.statistics.pooled import read_mechanism, remove_mechanism

MAX_SEARCHED_NETWORKS = 64  # Only until the releases of version 0.5.0 or earlier are indexed.
INDEX_STEP_ENTRIES = 64  # Per log entry. A change needs a new `rules_version`.


def has_later_release(archive: Archive, request: Request) -> bool:
    """Return whether the indexed release has a later attempt than the recovered `request`."""
    latest = archive.get_latest_release(_get_request_key(request.dataset, request.definitions))
    saved = latest and archive.get_release(latest[0])
    if not isinstance(saved, Saved):
        return False
    entry = archive.get_catalogue_entry(saved.number)
    return archive.get_origin(saved.number, entry, "").attempt > request.attempt


def index_release(
    state: CoordinatorState, archive: Archive, request: Request, is_latest: bool = True
) -> None:
    """Call on publication. Under `rules_version` 0, only a pooled release is indexed."""
    if is_latest and (state.rules_version or read_mechanism(request.definitions[0])):
        key = _get_request_key(request.dataset, request.definitions)
        archive.put_latest_release(key, request.release_id, request.network_snapshot_id)
    if state.rules_version >= 3:
        index_answer(archive, request.release_id, request.network_snapshot_id, request.definitions)


def index_legacy_releases(state: CoordinatorState, archive: Archive) -> None:
    """Index the newest of the remaining catalogue entries from an earlier `rules_version`."""
    for _ in range(min(INDEX_STEP_ENTRIES, state.unindexed_entry_count)):
        state.unindexed_entry_count -= 1
        entry = archive.get_catalogue_entry(state.unindexed_entry_count)
        key = _get_request_key(entry.dataset, entry.definitions)
        if entry.release_id is not None and archive.get_latest_release(key) is None:
            archive.put_latest_release(key, entry.release_id, entry.network_snapshot_id)
        if entry.release_id is not None and state.rules_version >= 3:
            index_answer(archive, entry.release_id, entry.network_snapshot_id, entry.definitions)


def find_earlier_release(
    state: CoordinatorState, archive: Archive, request: Request
) -> tuple[bytes, bytes] | None:
    """Return the newest such release's id and its pin. `request` is not saved."""
    latest = _find_latest_release(archive, _get_request_key(request.dataset, request.definitions))
    is_index_complete = state.rules_version and not state.unindexed_entry_count
    if latest or is_index_complete or read_mechanism(request.definitions[0]):
        return latest
    statistic_ids = list(map(get_statistic_id, request.definitions))
    network_ids = archive.list_charged_network_ids(request.dataset, statistic_ids[0])
    for network_id in reversed(network_ids[-MAX_SEARCHED_NETWORKS:]):
        release_id = get_release_id(network_id, statistic_ids)
        if isinstance(archive.get_release(release_id), Saved):
            return release_id, network_id
    return None


def add_earlier_release(
    state: CoordinatorState, archive: Archive, request: Request, refusal: Refusal
) -> Refusal:
    if refusal.code in ("rate_limited", "unavailable"):
        return refusal  # The client retries these.
    return replace(refusal, earlier=find_earlier_release(state, archive, request))


def _find_latest_release(archive: Archive, request_key: bytes) -> tuple[bytes, bytes] | None:
    latest = archive.get_latest_release(request_key)
    pin = latest and find_release_pin(archive, *latest)
    return (latest[0], pin) if latest and pin else None


def _get_request_key(dataset: str, definitions: tuple[bytes, ...]) -> bytes:
    if read_mechanism(definitions[0]):
        return hash_fields("pooled request", dataset.encode(), *map(remove_mechanism, definitions))
    return get_request_digest(dataset, definitions)
