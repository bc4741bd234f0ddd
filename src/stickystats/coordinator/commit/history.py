"""Answers a site's questions about its own history. No answer names another site's charges."""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise

from msgspec.structs import replace

from stickystats.coordinator.commit.catalogue_draws import read_catalogue_draws
from stickystats.coordinator.commit.driver import Driver
from stickystats.coordinator.commit.signatures import Signer
from stickystats.coordinator.state.accounting.restrictions import list_draws
from stickystats.coordinator.state.drops.settlement import create_settlement_decision
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.registry.schemas import (
    find_schema_content,
    list_approved_digests,
)
from stickystats.protocol.messages import (
    NO_PAYER,
    ChargedStatistics,
    DatasetOffer,
    DatasetView,
    Decision,
    EarlierPayer,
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
from stickystats.protocol.policy import list_policy_roster_ids
from stickystats.protocol.roster import Roster
from stickystats.protocol.schema_transfer import read_schema_part

MAX_PENDING_QUERIES_PER_SITE = 4
MAX_PAGE_ENTRIES = 256
MAX_PAGE_BYTES = 1 << 20  # A page ends with the entry that reaches this size.

# The cursor after an entry, the entry if it concerns the site, and whose quota pays for it.
_Entries = Iterator[tuple[int, ChargedStatistics | None, Decision]]


def read_history(
    machine: CoordinatorMachine,
    site: str,
    position: Position | None,
    query: HistoryQuery,
    driver: Driver,
    signer: Signer,
) -> HistoryPage:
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
            closed_ranges={name: _list_closed_ranges(machine, name, driver) for name in offers},
            superseded_attempts=tuple(
                number for item in machine.state.requests.values() for number in item.supersedes
            ),
        )
    if query.section == "catalogue" and query.omits_definitions:
        size = machine.state.catalogue_size
        draws, cursor = read_catalogue_draws(machine.archive, site, query.cursor, size)
        return HistoryPage(position, query.query_id, (), cursor, cursor >= size, draws=draws)
    entries = (
        _iterate_catalogue(machine, site, query.cursor)
        if query.section == "catalogue"
        else _iterate_open_attempts(machine, site, query.cursor, driver)
    )
    charges, size_bytes, cursor, is_last = [], 0, query.cursor, True
    rosters: dict[bytes, Roster] = {}
    for entry_count, (next_cursor, entry, decision) in enumerate(entries, 1):
        cursor = next_cursor
        if entry is not None:
            payers = signer.sign_payers(
                site, machine.state.datasets[entry.dataset], entry, decision
            )
            charges.append(replace(entry, payers=payers))
            size_bytes += sum(map(len, entry.definitions)) + len(encode(payers))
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
        if request.dataset == dataset
        and request.attempt
        and not driver.progress.is_aborted(request)
    )
    bounds = pairwise([0, *open_numbers, machine.state.last_attempt + 1])
    return tuple((low + 1, high - 1) for low, high in bounds if high - low > 1)


def _iterate_catalogue(machine: CoordinatorMachine, site: str, start: int) -> _Entries:
    for number in range(start, machine.state.catalogue_size):
        entry = machine.archive.get_catalogue_entry(number)
        network = machine.archive.get_network(entry.network_snapshot_id)
        if (snapshot := network.snapshots_by_site.get(site)) is None:
            yield number + 1, None, NO_PAYER
        else:
            fields = (entry.dataset, snapshot, entry.definitions)
            origin = machine.archive.get_origin(number, entry, site)
            ids = get_restricted_ids(entry.restrictions, site)
            yield (
                number + 1,
                ChargedStatistics(
                    *fields, origin=origin, restricted_ids=ids, roster_id=network.record.roster_id
                ),
                machine.archive.get_payers(number, origin),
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
            driver.progress.may_be_committed(request, site)
            if request
            else number not in void_numbers
        ):
            fields = (dataset, snapshot, record.definitions, number)
            ids = get_restricted_ids(record.restrictions, site)
            entry = ChargedStatistics(*fields, restricted_ids=ids)
            if (
                request
                and number in request.votes.signatures
                and not driver.progress.is_aborted(request)
            ):
                # It can be published from a reply that the site sent before its rollback.
                entry = replace(
                    entry,
                    origin=_create_origin(request, site),
                    roster_id=network.record.roster_id,
                    decision=driver.calls.create_decision(request),
                )
            if request is None:
                decision = create_settlement_decision(
                    machine.archive, machine.state.sites[site], number
                )
            else:
                decision = _create_open_decision(machine, request, site)
            yield number + 1, entry, decision


def _create_open_decision(machine: CoordinatorMachine, request: Request, site: str) -> Decision:
    """A charged draw is free, even if a rollback loses the catalogue entry that names its payer."""
    if not request.is_decided:
        return NO_PAYER
    ledger = machine.admission.ledger
    uncharged = ledger.list_uncharged_costs(
        request, machine.archive.get_network(request.network_snapshot_id)
    )
    free_draws = [
        EarlierPayer("", drawn_id, ())
        for drawn_id in list_draws(request, (site,))
        if drawn_id not in uncharged or site not in uncharged[drawn_id][0]
    ]
    decision = ledger.payers.create_decision(request)
    return replace(decision, earlier_payers=(*free_draws, *decision.earlier_payers))


def _create_origin(request: Request, site: str) -> ReleaseOrigin:
    time_ms = request.votes.site_times_ms.get(site, request.votes.time_ms)
    purpose = request.requesters[0].purpose
    return ReleaseOrigin(request.release_id, request.attempt, time_ms, request.analyst, purpose)
