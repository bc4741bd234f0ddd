"""Applies the repair's entries that add a dataset, a schema, a roster or a network snapshot."""

from hashlib import sha256

from msgspec.structs import replace

from stickystats.migrations.coordinator import commands
from stickystats.migrations.coordinator.machine import CoordinatorMachine
from stickystats.migrations.coordinator.model import Dataset
from stickystats.migrations.coordinator.registry import schemas
from stickystats.migrations.coordinator.registry.returning_rosters import index_rosters
from stickystats.migrations.protocol.messages import UsedNetwork
from stickystats.protocol.roster import Roster, check_roster, get_roster_id
from stickystats.query.schema.model import Schema, decode_schema

RegistryCommand = commands.RecoverDataset | commands.RecoverSchema | commands.RecoverRoster


def apply_registry_command(machine: CoordinatorMachine, command: RegistryCommand) -> None:
    """Raises `Refused` or `ValueError` before it changes anything, or not at all."""
    if isinstance(command, commands.RecoverDataset):
        _add_dataset(machine, command)
    elif isinstance(command, commands.RecoverRoster):
        _add_roster(machine, command.roster)
    elif command.version:
        machine.registry.get_dataset(command.dataset)
        schemas.append_version(machine.state, command.dataset, command.schema, command.version)
    else:
        machine.registry.get_dataset(command.dataset)
        schemas.recover_schema(machine.state, command.dataset, command.schema, command.may_append)
    machine.state.offer_version += 1


def check_new_columns(machine: CoordinatorMachine, command: commands.ExtendSchema) -> None:
    """A lost schema can define the same column differently, and no version could have both.

    That applies to event tables too. A new vocabulary would precede the lost, earlier ones.
    """
    schema = decode_schema(command.schema)
    dataset, gate = machine.registry.get_dataset(schema.dataset), machine.admission.gate
    latest = decode_schema(dataset.schemas[-1])
    has_new_column = len(schema.columns) > len(latest.columns)
    if machine.state.rules_version < 3:
        if has_new_column and not dataset.is_open:
            machine.registry.check_dataset_is_open(schema.dataset)
    elif (
        gate.awaits_sites(schema.dataset)
        and (has_new_column or _get_event_fields(schema) != _get_event_fields(latest))
        and not _is_needed_for_drop(machine, schema.dataset, command.schema)
    ):
        gate.check_dataset(schema.dataset)


def _is_needed_for_drop(machine: CoordinatorMachine, name: str, schema: bytes) -> bool:
    """Return whether the proposed roster's sites are repaired, and one lacks this lost `schema`.

    Until then its snapshot is unusable, so the site that the dataset awaits cannot be dropped.
    """
    if (roster_id := machine.state.datasets[name].proposed_roster_id) is None:
        return False
    sites, digest = machine.archive.get_roster(roster_id).site_names, sha256(schema).digest()
    views = filter(None, (machine.registry.get_view(site, name) for site in sites))
    return not machine.state.select_suspended_sites(sites) and any(
        item.missing_schema_digest == digest for view in views for item in view.snapshots.values()
    )


def _get_event_fields(schema: Schema) -> tuple[object, ...]:
    return schema.tables, schema.observation_periods, schema.vocabulary


def record_networks(machine: CoordinatorMachine, command: commands.RecordNetworks) -> None:
    for used in command.networks:
        if roster := find_recordable_roster(machine, used):
            roster_id = machine.archive.put_roster(roster)
            machine.registry.create_network(used.dataset, roster_id, used.snapshots)
            if machine.state.rules_version >= 3:  # A rollback can lose a drop and the return.
                active_id = machine.state.datasets[used.dataset].roster_id
                index_rosters(machine.archive, active_id, roster_id)


def find_recordable_roster(machine: CoordinatorMachine, used: UsedNetwork) -> Roster | None:
    """Return the roster of `used` once each snapshot's date and schema version are known."""
    dataset, sites = machine.state.datasets.get(used.dataset), machine.state.sites
    if dataset is None or not used.snapshots or not used.snapshots.keys() <= sites.keys():
        return None
    for site, snapshot in used.snapshots.items():
        if not machine.registry.is_snapshot_usable(site, used.dataset, snapshot):
            return None
    members = tuple(sites[site].member for site in sorted(used.snapshots))
    roster = Roster(used.dataset, dataset.lineage, used.roster_version, members)
    if used.roster_id in (None, get_roster_id(roster)):
        return roster
    # A member has other keys now, so the roster is known only if it was recorded.
    saved = machine.archive.find_roster(used.roster_id or b"")
    is_match = saved and (saved.lineage, saved.site_names) == (roster.lineage, roster.site_names)
    return saved if is_match else None


def _add_dataset(machine: CoordinatorMachine, command: commands.RecoverDataset) -> None:
    """It replaces a dataset that the operator has created again, unless that has served."""
    state, archive, name = machine.state, machine.archive, decode_schema(command.schema).dataset
    existing = state.datasets.get(name)
    if existing is not None and existing.lineage == command.lineage:
        return
    has_served = existing is not None and archive.get_roster(existing.roster_id).members
    if has_served or not machine.registry.is_lineage_unused(command.lineage):
        raise ValueError(f"the coordinator serves another lineage than the site's {name!r}")
    schemas.check_schema_size(state, command.schema)
    roster_id = archive.put_roster(Roster(name, command.lineage, 0, ()))
    dataset = Dataset(command.lineage, command.unit, [command.schema], roster_id)
    state.datasets[name] = dataset
    if existing is not None:
        dataset.default_quota = existing.default_quota
        dataset.default_margin = existing.default_margin
    if existing is not None and existing.proposed_roster_id is not None:
        proposed = archive.get_roster(existing.proposed_roster_id)
        dataset.proposed_roster_id = archive.put_roster(replace(proposed, lineage=command.lineage))


def _add_roster(machine: CoordinatorMachine, roster: Roster) -> None:
    lineage = machine.registry.get_dataset(roster.dataset).lineage
    check_roster(roster)
    if roster.lineage != lineage:
        raise ValueError(f"the roster belongs to another lineage than {roster.dataset!r}")
    if unknown := [site for site in roster.site_names if site not in machine.state.sites]:
        raise ValueError(f"the operator must invite these sites again: {', '.join(unknown)}")
    machine.archive.put_roster(roster)
