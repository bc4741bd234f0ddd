"""Answers a site's questions about its own history. No answer names another site's charges."""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise

from stickystats.coordinator.commit.driver import Driver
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
    NumberRanges,
    Position,
    ReleaseOrigin,
    SchemaPart,
    SchemaRange,
    encode,
    get_restricted_ids,
)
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
    driver: Driver,
) -> HistoryPage:
    if query.section == "view":
        views = machine.state.sites[site].datasets
        offers = {
            name: _create_offer(machine, name, view)
            for name, view in views.items()
            if name in machine.state.datasets and machine.registry.get_view(site, name)
        }
        pooled_ids = filter(None, (view.policy.pooled_roster_id for view in views.values()))
        return HistoryPage(
            position,
            query.query_id,
            views=views,
            offers=offers,
            rosters=tuple(filter(None, map(machine.archive.find_roster, pooled_ids))),
            closed_ranges={name: _list_closed_ranges(machine, name, driver) for name in offers},
            superseded_attempts=tuple(
                number for item in machine.state.requests.values() for number in item.supersedes
            ),
        )
    entries = (
        _iterate_catalogue(machine, site, query.cursor)
        if query.section == "catalogue"
        else _iterate_open_attempts(machine, site, query.cursor, driver)
    )
    charges, size_bytes, cursor, is_last = [], 0, query.cursor, True
    rosters: dict[bytes, Roster] = {}
    for entry_count, (next_cursor, entry) in enumerate(entries, 1):
        cursor = next_cursor
        if entry is not None:
            charges.append(entry)
            size_bytes += sum(map(len, entry.definitions))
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


def _list_closed_ranges(machine: CoordinatorMachine, dataset: str, driver: Driver) -> NumberRanges:
    """Return the attempt numbers, up to the latest, under which nothing more can be published."""
    open_numbers = sorted(
        request.attempt
        for request in machine.state.requests.values()
        if request.dataset == dataset and request.attempt and not driver.is_aborted(request)
    )
    bounds = pairwise([0, *open_numbers, machine.state.last_attempt + 1])
    return tuple((low + 1, high - 1) for low, high in bounds if high - low > 1)


def _iterate_catalogue(machine: CoordinatorMachine, site: str, start: int) -> _Entries:
    for number in range(start, machine.state.catalogue_size):
        entry = machine.archive.get_catalogue_entry(number)
        network = machine.archive.get_network(entry.network_snapshot_id)
        if (snapshot := network.snapshots_by_site.get(site)) is None:
            yield number + 1, None
        else:
            fields = (entry.dataset, snapshot, entry.definitions)
            origin = machine.archive.get_origin(number, entry, site)
            ids = get_restricted_ids(entry.restrictions, site)
            yield (
                number + 1,
                ChargedStatistics(
                    *fields, origin=origin, restricted_ids=ids, roster_id=network.record.roster_id
                ),
            )


def _iterate_open_attempts(
    machine: CoordinatorMachine, site: str, start: int, driver: Driver
) -> _Entries:
    requests = {item.attempt: item for item in machine.state.requests.values() if item.attempt}
    unsettled = machine.state.sites[site].unsettled_attempts
    void_numbers = machine.state.sites[site].void_attempts
    for number in sorted(number for number in (*requests, *unsettled) if number >= start):
        request = requests.get(number)
        record = request or machine.archive.get_unsettled_attempt(number)
        dataset = unsettled[number] if request is None else request.dataset
        network = machine.archive.get_network(record.network_snapshot_id)
        snapshot = network.snapshots_by_site.get(site)
        if snapshot is not None and (
            driver.may_be_committed(request, site) if request else number not in void_numbers
        ):
            fields = (dataset, snapshot, record.definitions, number)
            ids = get_restricted_ids(record.restrictions, site)
            origin, roster_id = None, b""
            if request and number in request.vote_signatures and not driver.is_aborted(request):
                # It can be published from a reply that the site sent before its rollback.
                origin, roster_id = _create_origin(request, site), network.record.roster_id
            yield number + 1, ChargedStatistics(*fields, origin, ids, roster_id)


def _create_origin(request: Request, site: str) -> ReleaseOrigin:
    time_ms = request.site_times_ms.get(site, request.vote_time_ms)
    purpose = request.requesters[0].purpose
    return ReleaseOrigin(request.release_id, request.attempt, time_ms, request.analyst, purpose)
