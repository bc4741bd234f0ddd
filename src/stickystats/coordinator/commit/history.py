"""Answers a site's questions about its own history. No answer names another site's charges."""

from collections.abc import Iterable, Iterator
from functools import partial
from heapq import merge
from itertools import groupby
from operator import attrgetter

from msgspec.structs import replace

from stickystats.coordinator.commit.catalogue_draws import read_catalogue_draws
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.archive import Archive, CatalogueEntry
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.registry.schemas import (
    find_schema_content,
    list_approved_digests,
)
from stickystats.protocol.messages import (
    ChargedStatistics,
    DatasetOffer,
    DatasetView,
    HistoryPage,
    HistoryQuery,
    Position,
    ReleaseOrigin,
    SchemaPart,
    SchemaRange,
    encode,
    get_restricted_ids,
)
from stickystats.protocol.policy import list_policy_roster_ids
from stickystats.protocol.roster import Roster
from stickystats.protocol.schema_transfer import read_schema_part

MAX_PENDING_QUERIES_PER_SITE = 4
MAX_PAGE_ENTRIES = 256
MAX_PAGE_BYTES = 1 << 20  # A page ends with the entry that reaches this size.

# The cursor after an entry, and the entry if it concerns the site.
_Entries = Iterator[tuple[int, ChargedStatistics | None]]


def read_history(
    machine: CoordinatorMachine,
    site: str,
    position: Position | None,
    query: HistoryQuery,
    signer: Signer,
    staged: Iterable[Request] = (),
) -> HistoryPage:
    """`staged` has the decisions that await the gate, from the attempt `query.cursor` on."""
    if query.section == "view":
        views = machine.state.sites[site].datasets
        offers = {
            name: _create_offer(machine, name, view)
            for name, view in views.items()
            if name in machine.state.datasets and machine.registry.get_view(site, name)
        }
        roster_ids = [key for view in views.values() for key in list_policy_roster_ids(view.policy)]
        return HistoryPage(
            position,
            query.query_id,
            views=views,
            offers=offers,
            rosters=tuple(filter(None, map(machine.archive.find_roster, roster_ids))),
        )
    if query.section == "catalogue" and query.omits_definitions:
        size = machine.state.catalogue_size
        draws, cursor = read_catalogue_draws(machine.archive, site, query.cursor, size)
        return HistoryPage(position, query.query_id, (), cursor, cursor >= size, draws=draws)
    entries = (
        _iterate_catalogue(machine, site, query.cursor)
        if query.section == "catalogue"
        else _iterate_open_decisions(machine, site, query.cursor, staged)
    )
    charges, size_bytes, cursor, is_last = [], 0, query.cursor, True
    rosters: dict[bytes, Roster] = {}
    for entry_count, (next_cursor, entry) in enumerate(entries, 1):
        cursor = next_cursor
        if entry is not None:
            if entry.origin and (decision := entry.origin.decision):
                origin = replace(entry.origin, decision=signer.sign_decision(decision))
                entry = replace(entry, origin=origin)
            charges.append(entry)
            size_bytes += len(encode(entry))
            if entry.roster_id and entry.roster_id not in rosters:
                rosters[entry.roster_id] = machine.archive.get_roster(entry.roster_id)
                size_bytes += len(encode(rosters[entry.roster_id]))
        if entry_count >= MAX_PAGE_ENTRIES or size_bytes >= MAX_PAGE_BYTES:
            is_last = False
            break
    fields = (position, query.query_id, tuple(charges), cursor, is_last)
    return HistoryPage(*fields, rosters=tuple(rosters.values()))


def read_requested_schema(machine: CoordinatorMachine, schema_range: SchemaRange) -> SchemaPart:
    dataset = machine.state.datasets.get(schema_range.dataset)
    schema = None if dataset is None else find_schema_content(dataset, schema_range.digest)
    return read_schema_part(schema, schema_range)


def _create_offer(machine: CoordinatorMachine, name: str, view: DatasetView) -> DatasetOffer:
    rosters = []
    for roster_id in view.roster_ids:
        try:
            rosters.append(machine.archive.get_roster(roster_id))
        except KeyError:
            continue  # The ids come from the site, so the coordinator may not know them.
    dataset = machine.state.datasets[name]
    digests = filter(partial(find_schema_content, dataset), list_approved_digests(dataset, view))
    return DatasetOffer(dataset.unit, (), tuple(rosters), tuple(digests))


def _iterate_catalogue(machine: CoordinatorMachine, site: str, start: int) -> _Entries:
    archive = machine.archive
    for number in range(start, machine.state.catalogue_size):
        entry = archive.get_catalogue_entry(number)
        origin = archive.get_origin(number, entry, site)
        yield number + 1, _select_statistics(archive, site, entry, origin)


def _iterate_open_decisions(
    machine: CoordinatorMachine, site: str, start: int, staged: Iterable[Request]
) -> _Entries:
    """A staged decision is in no catalogue until the gate opens, which can await this site."""
    get_attempt = attrgetter("attempt")
    decided = [
        it for it in machine.state.requests.values() if it.is_decided and it.attempt >= start
    ]
    requests = merge(sorted(decided, key=get_attempt), staged, key=get_attempt)
    for number, group in groupby(requests, get_attempt):
        *others, last = group  # Two histories can have used one number.
        for request in (*others, last):
            entry = _select_statistics(machine.archive, site, request, request.create_origin(site))
            yield number + (request is last), entry


def _select_statistics(
    archive: Archive, site: str, release: CatalogueEntry | Request, origin: ReleaseOrigin
) -> ChargedStatistics | None:
    network = archive.get_network(release.network_snapshot_id)
    if (snapshot := network.snapshots_by_site.get(site)) is None:
        return None
    ids, roster_id = get_restricted_ids(release.restrictions, site), network.record.roster_id
    return ChargedStatistics(release.dataset, snapshot, release.definitions, origin, ids, roster_id)
