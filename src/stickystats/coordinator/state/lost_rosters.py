"""Finds the open requests whose outcome a rollback lost together with a roster change.

A site unpins a roster only once a later one is active, and no request uses it. So the lost entries
have published, refused or superseded such a request. The sites would now refuse it, which would
release its idempotency keys and replace its redirect. Instead it waits, until a repair recovers its
document or the roster. A recovered drop supersedes it again.
"""

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import CoordinatorState, Request


def list_sites_without_roster(
    state: CoordinatorState, archive: Archive, roster_id: bytes
) -> list[str]:
    """Return the members whose logged view lacks `roster_id`."""
    roster = archive.get_roster(roster_id)
    return [
        site
        for site in roster.site_names
        if (view := state.sites[site].datasets.get(roster.dataset)) is not None
        and roster_id not in view.roster_ids
    ]


def has_lost_outcome(state: CoordinatorState, archive: Archive, request: Request) -> bool:
    """Return whether a site's view shows that `request` ended in the lost entries."""
    if not state.predates_rollback(request):
        return False
    network = archive.get_network(request.target_network_id or request.network_snapshot_id)
    return bool(list_sites_without_roster(state, archive, network.record.roster_id))
