"""How version 0.6.0 found the open requests whose outcome a rollback lost with a roster change.

A site unpins a roster only once a later one is active, and no request uses it. So the lost entries
have published, refused or superseded such a request.
"""

from stickystats.migrations.coordinator.archive import Archive
from stickystats.migrations.coordinator.model import CoordinatorState, Request
from stickystats.query.statistics.pooled import read_mechanism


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
    network = archive.get_network(request.legacy.target_network_id or request.network_snapshot_id)
    return bool(list_sites_without_roster(state, archive, network.record.roster_id))


def list_successor_network_ids(archive: Archive, request: Request) -> list[bytes]:
    """Return the recovered network snapshots to which lost drops can have moved `request`."""
    old = archive.get_network(request.network_snapshot_id).snapshots_by_site
    is_pooled, network_ids = read_mechanism(request.definitions[0]) is not None, []
    for network_id in archive.list_recovered_network_ids(request.dataset):
        new = archive.get_network(network_id).snapshots_by_site
        common_sites = old.keys() & new.keys()
        if (
            len(common_sites) < len(old)
            and (is_pooled or len(common_sites) in (0, len(new)))
            and all(old[site] == new[site] for site in common_sites)
        ):
            network_ids.append(network_id)
    return network_ids


def is_replacement_recovered(state: CoordinatorState, archive: Archive, request: Request) -> bool:
    """Return whether a recovered release shows that lost entries dropped every site of `request`.

    Those sites keep its roster pinned, so `has_lost_outcome` is False.
    """
    if not state.predates_rollback(request):
        return False
    old = archive.get_network(
        request.legacy.target_network_id or request.network_snapshot_id
    ).record
    roster_id = state.datasets[request.dataset].roster_id
    return set(old.sites).isdisjoint(archive.get_roster(roster_id).site_names) and any(
        archive.get_network(network_id).record.roster_id == roster_id
        for network_id in list_successor_network_ids(archive, request)
    )
