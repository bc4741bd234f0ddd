"""Copies the sites' lineages, schemas and approved rosters. A copied roster stays inactive.

Lineages and schema versions are the operator's decisions, so a site can add them only in its first
repair of an epoch.
"""

from stickystats.coordinator.recovery.repair.run import RepairError, RepairRun
from stickystats.coordinator.recovery.repair.tasks import Task
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.admission.gate import describe_roster_remedy, describe_withdrawal
from stickystats.coordinator.state.registry.schemas import get_schema_versions
from stickystats.protocol import repair_messages as recovery
from stickystats.protocol.messages import Name, SchemaPart
from stickystats.protocol.policy import list_policy_roster_ids
from stickystats.protocol.repair_messages import JoinedDataset
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.schema_transfer import SchemaDownload, get_schema_digest


def copy_datasets(run: RepairRun, sites: list[str]) -> Task[None]:
    queries = dict.fromkeys(sites, recovery.ListDatasets())
    answers = yield from run.query_sites(queries, dict[Name, JoinedDataset])
    for site, datasets in answers.items():
        for name, joined in datasets.items():
            try:
                yield from _copy_lineage(run, site, name, joined)
                yield from _copy_approved_rosters(run, site, name, joined)
                yield from _copy_schemas(run, site, name, joined.schema_digests)
            except RepairError as error:
                run.add_problem([site], f"dataset {name!r} is not fully recovered: {error}")


def copy_roster(run: RepairRun, site: str, roster_id: bytes) -> Task[Roster]:
    """Return the roster, which the archive then has unless it lists an unknown site."""
    if (roster := run.machine.archive.find_roster(roster_id)) is None:
        roster = yield from run.query_site(site, recovery.ReadRoster(roster_id), Roster)
        if get_roster_id(roster) != roster_id or site not in roster.site_names:
            raise RepairError(f"{site} sent another roster than {roster_id.hex()}")
        if run.machine.state.sites.keys() >= set(roster.site_names):
            yield from run.submit_command(commands.RecoverRoster(roster), site)
    return roster


def _copy_lineage(run: RepairRun, site: str, name: str, joined: JoinedDataset) -> Task[None]:
    dataset = run.machine.state.datasets.get(name)
    if dataset is None or dataset.lineage != joined.lineage:
        if not run.machine.state.needs_repair(site):
            raise RepairError("the operator must run `network create-dataset` again")
        schema = yield from _fetch_schema(run, site, name, joined.schema_digests[0])
        yield from run.submit_command(commands.RecoverDataset(joined.lineage, schema, joined.unit))


def _copy_schemas(run: RepairRun, site: str, name: str, digests: tuple[bytes, ...]) -> Task[None]:
    is_trusted = run.machine.state.needs_repair(site)
    for index, digest in enumerate(digests):
        versions = run.machine.state.datasets[name].schemas
        is_next = len(versions) == index and digests[:index] == tuple(
            map(get_schema_digest, versions)
        )
        if is_next and is_trusted:
            # A digest does not identify it: a return to an earlier vocabulary repeats one.
            schema = yield from _fetch_schema(run, site, name, digest)
            yield from run.submit_command(commands.RecoverSchema(name, schema, True, index + 1))
        known_digests = get_schema_versions(run.machine.state.datasets[name]).keys()
        if digest not in known_digests:
            schema = yield from _fetch_schema(run, site, name, digest)
            may_append = is_trusted and known_digests.isdisjoint(digests[index:])
            command = commands.RecoverSchema(name, schema, may_append)
            yield from run.submit_command(command, None if is_trusted else site)


def _fetch_schema(run: RepairRun, site: str, name: str, digest: bytes) -> Task[bytes]:
    download, schema = SchemaDownload(name, digest), None
    while schema is None:
        part = yield from run.query_site(site, recovery.ReadSchema(download.range), SchemaPart)
        try:
            schema = download.add_content(part.content)
        except ValueError as error:
            raise RepairError(str(error)) from None
    return schema


def _copy_approved_rosters(
    run: RepairRun, site: str, name: str, joined: JoinedDataset
) -> Task[None]:
    """The site's own restore needs them, and also those that its policy names."""
    machine = run.machine
    if view := machine.registry.get_view(site, name):
        for roster_id in list_policy_roster_ids(view.policy):
            yield from copy_roster(run, site, roster_id)
    for roster_id in joined.roster_versions:
        roster = yield from copy_roster(run, site, roster_id)
        dataset = machine.state.datasets[name]
        active = machine.archive.get_roster(dataset.roster_id)
        is_later = roster.version >= active.version and roster != active
        if is_later and roster_id != dataset.proposed_roster_id and machine.state.rollback_id:
            remedy = describe_roster_remedy(roster, active)
            if roster_id == dataset.lost_roster_id:
                remedy += f"; {describe_withdrawal(name)}"
            run.add_notice(
                f"roster version {roster.version} of {name!r} is approved, but not active now; "
                + remedy
            )
