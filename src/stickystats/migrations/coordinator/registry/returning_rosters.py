"""Relates a returning roster to the earlier ones that had the same members and keys.

Their network snapshots with equal site snapshots are *equivalent*: they have the same rows. An old
pin gets its equivalent under the active roster at its first use, so no entry reads the history.

Each id selects one schema version, which a pin keeps on every equivalent. So a release can have an
older version than its network snapshot, and then only `find_release_pin`'s id repeats it.
"""

from msgspec.structs import replace

from stickystats.migrations.coordinator.archive import Archive, NetworkRecord
from stickystats.migrations.coordinator.model import Dataset
from stickystats.protocol.roster import get_roster_id
from stickystats.query.identity import get_network_snapshot_id


def index_rosters(archive: Archive, *roster_ids: bytes) -> None:
    """Let `Archive.list_equal_roster_ids` find each of them."""
    for roster_id in roster_ids:
        if not archive.list_equal_roster_ids(roster_id):
            members_id = get_roster_id(replace(archive.get_roster(roster_id), version=-1))
            archive.add_equal_roster_id(members_id, roster_id)


def list_equivalent_networks(archive: Archive, network_id: bytes) -> list[bytes]:
    """Return the recorded ones, with `network_id`; or none if its roster has no equal."""
    record = archive.get_network(network_id).record
    if len(roster_ids := archive.list_equal_roster_ids(record.roster_id)) < 2:
        return []
    lineage = archive.get_roster(record.roster_id).lineage
    network_ids = (get_network_snapshot_id(item, lineage, record.snapshots) for item in roster_ids)
    return list(filter(archive.find_network, network_ids))


def get_request_version(archive: Archive, network_id: bytes, pinned_id: bytes | None) -> int:
    """Return the schema version of a request on `network_id`. An equivalent pin keeps its own."""
    version = archive.get_network(network_id).record.schema_version
    if pinned_id not in (None, network_id) and pinned_id in list_equivalent_networks(
        archive, network_id
    ):
        return min(version, archive.get_network(pinned_id).record.schema_version)
    return version


def find_release_pin(archive: Archive, release_id: bytes, network_id: bytes) -> bytes | None:
    """Return the pin with the schema version of a release on `network_id`, unless it was lost."""
    contexts = archive.list_inherited_contexts(release_id)
    if not contexts or contexts[0][0] >= archive.get_network(network_id).record.schema_version:
        return network_id
    pins = [*list_equivalent_networks(archive, network_id), archive.get_superseded_pin(release_id)]
    for pin in filter(None, pins):
        if archive.get_network(pin).record.schema_version == contexts[0][0]:
            return pin
    return None


def find_active_equivalent(
    archive: Archive, dataset: Dataset, network_id: bytes, is_pooled: bool = False
) -> tuple[bytes, NetworkRecord] | None:
    """Return the equivalent of `network_id` under the active roster. The archive may lack it."""
    record, roster_id = archive.get_network(network_id).record, dataset.roster_id
    if record.roster_id == roster_id or roster_id not in archive.list_equal_roster_ids(
        record.roster_id
    ):
        return None
    version, active_version = (
        archive.get_roster(it).version for it in (record.roster_id, roster_id)
    )
    if is_pooled and version > active_version:
        return None  # After a rollback, sites can hold pooled draws on it that the archive lacks.
    equivalent_id = get_network_snapshot_id(roster_id, dataset.lineage, record.snapshots)
    if equivalent := archive.find_network(equivalent_id):
        # Its own pins would get the definitions of a release with a later version.
        is_outdated = equivalent.record.schema_version < record.schema_version
        return None if is_outdated else (equivalent_id, equivalent.record)
    networks = map(archive.get_network, list_equivalent_networks(archive, network_id))
    return equivalent_id, replace(
        record,
        roster_id=roster_id,
        schema_version=max(network.record.schema_version for network in networks),
        missing_sites=dataset.missing_sites,
    )
