"""Gives the current snapshots another network snapshot id, if theirs has an outdated schema.

An id keeps its schema version, since analysts pin it, and `--make-current` or a restore can make an
earlier one current again. A *renewal* is the active roster under a later version. Its network
snapshots are equivalents with the kept schema version; see `returning_rosters`. Sites must pin it,
so it is proposed only if standing approvals cover it.
"""

from stickystats.coordinator.state.archive import Archive
from stickystats.coordinator.state.model import Refused, describe_sites
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.coordinator.state.registry.schemas import get_kept_version


def needs_renewal(registry: Registry, archive: Archive, name: str) -> bool:
    dataset = registry.get_dataset(name)
    if dataset.min_schema_version == 1 or dataset.network_snapshot_id is None:
        return False
    record = archive.get_network(dataset.network_snapshot_id).record
    if record.schema_version >= dataset.min_schema_version:
        return False
    required_count = max(1, len(dataset.missing_sites))
    views = (registry.get_view(site, name) for site in record.sites)
    if not all(view and view.policy.max_dropped_sites >= required_count for view in views):
        return False
    views = (registry.get_view(site, name) for site in record.sites)
    return record.schema_version < get_kept_version(dataset, views)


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
