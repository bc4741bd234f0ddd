"""Gives the current snapshots another network snapshot id, if theirs has an outdated schema.

An id keeps its schema version, since analysts pin it, and `--make-current` or a restore can make an
earlier one current again. A *renewal* is the active roster under a later version. Its network
snapshots are equivalents with the kept schema version; see `returning_rosters`. Sites must pin it,
so it is proposed only if standing approvals cover it.

It changes the statistics of requests that were saved under the earlier schema, so it is proposed
only if a request has used the later one. A request raises `Dataset.requested_schema_version` at
most to the current network snapshot's version, so no request triggers a renewal.
"""

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import CoordinatorState, Refused, describe_sites
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.schemas import get_kept_version
from stickystats.protocol.messages import DatasetView
from stickystats.protocol.policy import is_roster_covered
from stickystats.protocol.roster import Roster, get_roster_id


def record_request(
    state: CoordinatorState, archive: Archive, network_id: bytes, schema_version: int
) -> None:
    """Call for each request that opens. Only one on the current network snapshot counts."""
    record = archive.get_network(network_id).record
    dataset = state.datasets[record.dataset]
    if state.rules_version >= 3 and network_id == dataset.network_snapshot_id:
        version = min(schema_version, record.schema_version)
        dataset.requested_schema_version = max(dataset.requested_schema_version, version)


def needs_renewal(registry: Registry, archive: Archive, name: str) -> bool:
    """Return whether the schema is outdated, and each member pins a renewal without its steward."""
    if not _has_outdated_schema(registry, archive, name):
        return False
    proposed_id = registry.get_dataset(name).proposed_roster_id
    renewal = archive.get_roster(proposed_id) if proposed_id else registry.create_renewal(name)
    views = (registry.get_view(site, name) for site in renewal.site_names)
    return all(view and _accepts_roster(archive, view, renewal) for view in views)


def has_lost_renewal(registry: Registry, archive: Archive, name: str) -> bool:
    """Return whether each member has pinned a renewal, and no other roster but the active one.

    Only a renewal has the next version and the same members. A larger difference between the
    versions can be a drop and a return, which the stewards resolve unless the schema is outdated.
    """
    active_id, renewal = registry.get_dataset(name).roster_id, registry.create_renewal(name)
    is_next = renewal.version == archive.get_roster(active_id).version + 1
    later_ids = {get_roster_id(renewal)}
    views = (registry.get_view(site, name) for site in renewal.site_names)
    return (is_next or _has_outdated_schema(registry, archive, name)) and all(
        view and set(view.roster_ids) - {active_id} == later_ids for view in views
    )


def check_renewal(registry: Registry, archive: Archive, name: str, network_id: bytes) -> None:
    """Refuse a new release on the current network snapshot until its renewal is active."""
    dataset = registry.get_dataset(name)
    if (proposed_id := dataset.proposed_roster_id) is None:
        return
    proposed, active = map(archive.get_roster, (proposed_id, dataset.roster_id))
    is_current = network_id == dataset.network_snapshot_id
    if is_current and proposed.members == active.members and needs_renewal(registry, archive, name):
        sites = registry.get_unready_sites(name, proposed_id) or active.site_names
        raise Refused(
            "unavailable",
            f"{name!r} has returned to snapshots with an earlier schema; it keeps the later one "
            f"once roster version {proposed.version} is approved by {describe_sites(sites)}",
        )


def _has_outdated_schema(registry: Registry, archive: Archive, name: str) -> bool:
    dataset = registry.get_dataset(name)
    if dataset.requested_schema_version == 1 or dataset.network_snapshot_id is None:
        return False
    record = archive.get_network(dataset.network_snapshot_id).record
    if record.schema_version >= dataset.requested_schema_version:
        return False
    views = (registry.get_view(site, name) for site in record.sites)
    return record.schema_version < get_kept_version(dataset, views)


def _accepts_roster(archive: Archive, view: DatasetView, roster: Roster) -> bool:
    if get_roster_id(roster) in view.roster_ids:
        return True
    approved_id = view.policy.approved_roster_id
    approved = archive.find_roster(approved_id) if approved_id else None
    return approved is not None and is_roster_covered(
        view.policy, approved, roster, len(view.roster_ids)
    )
