"""Standing approval: the rosters that a site pins without its steward.

Every check refers to a roster that the steward approved manually: `Policy.approved_roster_id`, or
one that it only adds sites to, since the operator can withdraw an addition. So a sequence of offers
can omit no more members than one offer can.
"""

from collections.abc import Callable

from msgspec.structs import replace

from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.site.state.model import Dataset, SiteState
from stickystats.site.state.recovery.settings import APPROVED_ROSTER_SETTING, record_changes

# It bounds the state that a cheating coordinator can add. Further rosters need the steward.
MAX_PINNED_ROSTERS = 64


def can_pin_roster(dataset: Dataset, roster: Roster, get_roster: Callable[[bytes], Roster]) -> bool:
    """Return whether the untrusted `roster` is new, and the standing approval covers it."""
    policy, pinned = dataset.policy, dataset.roster_versions
    if not policy.max_dropped_sites or policy.approved_roster_id is None:
        return False
    if len(pinned) >= MAX_PINNED_ROSTERS or get_roster_id(roster) in pinned:
        return False
    latest = get_roster(policy.approved_roster_id)
    return any(
        _is_covered(roster, approved, policy.max_dropped_sites)
        for approved in (latest, *map(get_roster, dataset.extended_roster_ids))
        # A restore or --confirm-roster can replace `latest`, so this is checked at each use.
        if set(approved.members) <= set(latest.members)
    )


def _is_covered(roster: Roster, approved: Roster, max_dropped_sites: int) -> bool:
    members = set(roster.members)
    remaining = tuple(member for member in approved.members if member in members)
    return (
        roster == replace(approved, version=roster.version, members=remaining)
        and roster.version >= approved.version
        and len(approved.members) - len(remaining) <= max_dropped_sites
    )


def prune_extended_rosters(dataset: Dataset, get_roster: Callable[[bytes], Roster]) -> None:
    """Call after unpinning. An addition is active once every pinned roster has an added site."""
    dataset.extended_roster_ids = tuple(
        extended_id
        for extended_id in dataset.extended_roster_ids
        if any(
            set(get_roster(pinned_id).members) <= set(get_roster(extended_id).members)
            for pinned_id in dataset.roster_versions
        )
    )


def replaces_approved_roster(
    dataset: Dataset, roster: Roster, get_roster: Callable[[bytes], Roster]
) -> bool:
    """Return whether a manual approval of `roster` changes `Policy.approved_roster_id`."""
    if dataset.policy.approved_roster_id is None:
        return False
    approved = get_roster(dataset.policy.approved_roster_id)
    # A coordinator's rollback lowers the version, and `can_pin_roster` covers no lower one.
    return roster.members != approved.members or roster.version < approved.version


def record_manual_approval(
    state: SiteState, roster: Roster, get_roster: Callable[[bytes], Roster]
) -> None:
    """Call after the approval's audit event. As a signed setting, it survives a restore."""
    dataset = state.datasets[roster.dataset]
    if replaces_approved_roster(dataset, roster, get_roster):
        approved_ids = filter(
            None, (dataset.policy.approved_roster_id, *dataset.extended_roster_ids)
        )
        dataset.extended_roster_ids = tuple(
            approved_id
            for approved_id in approved_ids
            if set(get_roster(approved_id).members) < set(roster.members)
        )
        dataset.policy = replace(dataset.policy, approved_roster_id=get_roster_id(roster))
        record_changes(state, dataset, [APPROVED_ROSTER_SETTING])
