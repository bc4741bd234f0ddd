"""Standing approval: the rosters that a site pins without its steward.

Every check refers to `Policy.approved_roster_id`, which only a steward's command changes. So a
sequence of offers can omit no more members than one offer can.
"""

from collections.abc import Callable

from msgspec.structs import replace

from stickystats.migrations.site.model import Dataset, SiteState
from stickystats.migrations.site.recovery.settings import APPROVED_ROSTER_SETTING, record_changes
from stickystats.protocol.roster import Roster, get_roster_id

# It bounds the state that a cheating coordinator can add. Further rosters need the steward.
MAX_PINNED_ROSTERS = 64


def can_pin_roster(dataset: Dataset, roster: Roster, get_roster: Callable[[bytes], Roster]) -> bool:
    """Return whether the untrusted `roster` is new, and the standing approval covers it."""
    policy, pinned = dataset.policy, dataset.roster_versions
    if not policy.max_dropped_sites or policy.approved_roster_id is None:
        return False
    if len(pinned) >= MAX_PINNED_ROSTERS or get_roster_id(roster) in pinned:
        return False
    approved, members = get_roster(policy.approved_roster_id), set(roster.members)
    remaining = tuple(member for member in approved.members if member in members)
    return (
        roster == replace(approved, version=roster.version, members=remaining)
        and roster.version >= approved.version
        and len(approved.members) - len(remaining) <= policy.max_dropped_sites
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
        dataset.policy = replace(dataset.policy, approved_roster_id=get_roster_id(roster))
        record_changes(state, dataset, [APPROVED_ROSTER_SETTING])
