"""Finds what a coordinator's earlier backup contains, and a rollback has removed from its state."""

from collections.abc import Iterator

from stickystats.consensus.interface import Records
from stickystats.coordinator.state.archive import RELEASE_PREFIX, Archive, Saved
from stickystats.coordinator.state.calls import CALL_PREFIX
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.revocations import select_lost_ids


def may_have_lost_entries(state: CoordinatorState) -> bool:
    """Return whether `state` records a rollback, or has yet to rule one out after a reboot."""
    return bool(state.rollback_id or state.rollback or state.get_open_check())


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
    # A quota has no version, so a difference counts as a loss only until the first repair.
    is_unrepaired = earlier.rollback_id != current.rollback_id and not current.repaired_sites
    if is_unrepaired or current.cold_start is not None:
        for name in sorted(earlier.analysts.keys() & current.analysts.keys()):
            if earlier.analysts[name].quota != current.analysts[name].quota:
                yield f"a quota of {name!r}"


def describe_lost_records(earlier: Records, current: Records) -> Iterator[str]:
    """Describe what `current` lacks. No command deletes a saved release or a call's outcome."""
    earlier_archive, current_archive = Archive(earlier), Archive(current)
    for key, record in earlier.scan(RELEASE_PREFIX):
        release_id = key.removeprefix(RELEASE_PREFIX)
        if (
            current.get(key) != record
            and isinstance(earlier_archive.get_release(release_id), Saved)
            and not isinstance(current_archive.get_release(release_id), Saved)
        ):
            yield f"the release {release_id.hex()}"
    if any(current.get(key) is None for key, _ in earlier.scan(CALL_PREFIX)):
        yield "the outcome of an operator's or a client's command"
