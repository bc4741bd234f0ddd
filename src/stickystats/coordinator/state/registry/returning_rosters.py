"""Relates a returning roster to the earlier ones that had the same members and keys.

Their network snapshots with equal site snapshots are *equivalent*: they have the same rows.
"""

from functools import cache

from msgspec.structs import replace

from stickystats.coordinator.state.archive import Archive
from stickystats.query.identity import get_network_snapshot_id


def record_equivalent_networks(
    archive: Archive, roster_id: bytes, missing_sites: tuple[str, ...]
) -> None:
    """Call when `roster_id` becomes active, so that each earlier pin has an equivalent under it."""
    roster = archive.get_roster(roster_id)

    @cache
    def has_equal_members(other_id: bytes) -> bool:
        return replace(archive.get_roster(other_id), version=roster.version) == roster

    records = [
        record
        for record in archive.scan_networks()
        if record.dataset and record.roster_id != roster_id and has_equal_members(record.roster_id)
    ]
    for record in records:
        network_id = get_network_snapshot_id(roster_id, roster.lineage, record.snapshots)
        equivalent = replace(record, roster_id=roster_id, missing_sites=missing_sites)
        archive.put_network(network_id, equivalent)
    if earlier_ids := sorted({record.roster_id for record in records}):
        earlier_ids.sort(key=lambda earlier_id: archive.get_roster(earlier_id).version)
        archive.put_equal_roster_ids([*earlier_ids, roster_id])


def list_equivalent_networks(archive: Archive, network_id: bytes) -> list[bytes]:
    """Return their ids, with `network_id`, oldest roster first; or none if no roster returned."""
    record = archive.get_network(network_id).record
    network_ids = (
        get_network_snapshot_id(roster_id, archive.get_roster(roster_id).lineage, record.snapshots)
        for roster_id in archive.list_equal_roster_ids(record.roster_id)
    )
    return list(filter(archive.find_network, network_ids))
