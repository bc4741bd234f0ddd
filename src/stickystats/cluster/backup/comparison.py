"""Finds what a coordinator's earlier backup contains, and a rollback has removed from its state."""

from collections.abc import Iterator

from stickystats.consensus.interface import Records
from stickystats.coordinator.state.archive import RELEASE_PREFIX, Archive, Saved
from stickystats.coordinator.state.calls import CALL_PREFIX
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.registry.library import describe_versions
from stickystats.coordinator.state.registry.revocations import select_lost_ids


def may_have_lost_entries(state: CoordinatorState) -> bool:
    """Return whether `state` records a rollback, or has not ruled one out after a reboot."""
    is_unchecked = state.has_skipped_check or state.get_open_check()
    return bool(state.rollback_id or state.rollback or is_unchecked)


def describe_lost_state(earlier: CoordinatorState, current: CoordinatorState) -> Iterator[str]:
    """Describe what `current` lacks. No command deletes an analyst, a site or a dataset."""
    for kind, names in (
        ("analyst", earlier.analysts.keys() - current.analysts.keys()),
        ("site", earlier.sites.keys() - current.sites.keys()),
        ("dataset", earlier.datasets.keys() - current.datasets.keys()),
    ):
        yield from (f"the {kind} {name!r}" for name in sorted(names))
    if select_lost_ids(current, earlier.revocation_ids):
        yield "a revocation"
    for name in sorted(earlier.analysts.keys() & current.analysts.keys()):
        earlier_analyst, analyst = earlier.analysts[name], current.analysts[name]
        if (
            earlier_analyst.quota_version
            and earlier_analyst.quota_version >= analyst.quota_version
            and earlier_analyst.quota != analyst.quota
        ):
            yield f"a quota of {name!r}"


def describe_lost_records(earlier: Records, current: Records) -> Iterator[str]:
    """Describe what `current` lacks. No command deletes a release, a version or an outcome."""
    earlier_archive, current_archive = Archive(earlier), Archive(current)
    for key, record in earlier.scan(RELEASE_PREFIX):
        release_id = key.removeprefix(RELEASE_PREFIX)
        if (
            current.get(key) != record
            and isinstance(earlier_archive.get_release(release_id), Saved)
            and not isinstance(current_archive.get_release(release_id), Saved)
        ):
            yield f"the release {release_id.hex()}"
    yield from sorted(set(describe_versions(earlier)).difference(describe_versions(current)))
    if any(current.get(key) is None for key, _ in earlier.scan(CALL_PREFIX)):
        yield "the outcome of an operator's or a client's command"
