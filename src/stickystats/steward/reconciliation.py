"""Compares a site's ledger with the coordinator's, draw by draw, on a steward's machine."""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from stickystats.privacy.amounts import Unit, parse_amount, parse_cost
from stickystats.protocol.messages import (
    ChargedDraws,
    ChargedStatistics,
    DatasetView,
    HistoryPage,
    ReleaseOrigin,
    Section,
    encode,
)
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.identity import get_draw_id, get_draw_ids, list_drawn_ids
from stickystats.query.statistics.pricing import convert_cost, get_definition_cost
from stickystats.site.server.steward.history_server import (
    FindCharges,
    FindCommits,
    GetLocalState,
    LocalState,
    ReadHistory,
)
from stickystats.site.state.commands import RestoreCharges, RestoredCharge
from stickystats.steward.client import StewardClient

# Where a draw is charged: "open" is a decided release whose commit can still be on its way.
Source = Literal["coordinator", "open", "site"]

CACHE_KIB = 32 << 10
LOOKUP_COUNT = 2048  # Of ids per call, which the site's leader answers on its event loop.

_decode_entry = msgspec.msgpack.Decoder(ChargedStatistics).decode


class Difference(NamedTuple):
    """A draw that only `source` has charged. The site's ledger does not know `definition`."""

    draw_id: bytes
    source: Source
    dataset: str
    snapshot: str
    definition: bytes
    cost: str
    restricted_id: bytes = b""  # Set if its release has a `Restriction` for this site.


def _create_charges(entry: ChargedStatistics, draws: list[Difference]) -> RestoreCharges:
    charges = tuple(RestoredCharge(draw.definition, draw.cost) for draw in draws)
    restricted_ids = tuple(draw.restricted_id for draw in draws if entry.restricted_ids)
    return RestoreCharges(entry.dataset, entry.snapshot, charges, restricted_ids=restricted_ids)


class HistoryChanged(ValueError):
    """Pages from two histories can both omit a decision."""


class Comparison:
    """The differences are kept in `database`, since a lost ledger can have millions of draws."""

    def __init__(
        self, client: StewardClient, database: sqlite3.Connection, omits_definitions: bool
    ) -> None:
        self._client = client
        self._omits_definitions = omits_definitions
        self._database = database
        self._catalogue_cursor = 0
        self.agreed_count = 0
        self.rosters: dict[bytes, Roster] = {}  # Of pooled settings and catalogue entries, by id.
        self.awaited_snapshots: dict[str, dict[int, str]] = {}  # As in `Resume`.
        self._read_views()
        database.execute(
            "CREATE TABLE draws "
            "(draw_id PRIMARY KEY, source, dataset, snapshot, definition, cost, restricted_id)"
        )
        database.execute("CREATE TABLE catalogue (release_id UNIQUE, entry)")
        database.execute("CREATE TABLE audited_releases (release_id PRIMARY KEY)")

    def compare_ledgers(self) -> None:
        """Read the coordinator, the site, and then what the coordinator has added since.

        A site charges after the decision, and before the publication. So a published charge of the
        first read is in the site's ledger, and a charge in that ledger is in one of the two reads,
        however many releases are in flight.
        """
        rollback_id, cursor = self.local.catalogue_cursor
        is_restore = self.local.missing_position is not None and not self._omits_definitions
        if is_restore and cursor and rollback_id == self.remote.rollback_id:
            return self._compare_later_draws(cursor)
        self._insert_draws(self._read_coordinator(is_first_read=True))
        for entry in self._client.read_ledger():
            if entry.state != "charged":
                continue
            draw_id = bytes.fromhex(entry.draw)
            if not self._remove_draw(draw_id, entry.cost, is_site_only=False):
                draw = Difference(draw_id, "site", entry.dataset, entry.snapshot, b"", entry.cost)
                self._insert_draws([draw])
        for draw in self._read_coordinator(is_first_read=False):
            self._remove_draw(draw.draw_id, draw.cost, is_site_only=True)

    def iterate_differences(self, *sources: Source) -> Iterator[Difference]:
        for source in sources:
            query = "SELECT * FROM draws WHERE source = ? ORDER BY dataset, snapshot, draw_id"
            yield from map(Difference._make, self._database.execute(query, (source,)))

    def read_audited_releases(self) -> None:
        """Call before `iterate_lost_releases`. A site logs a commit before it is published."""
        for release_ids in self._select_ids("catalogue", "release_id"):
            rows = [(item,) for item in self._client.call_leader(FindCommits(release_ids))]
            self._database.executemany("INSERT OR IGNORE INTO audited_releases VALUES (?)", rows)

    def iterate_lost_releases(self) -> Iterator[RestoreCharges]:
        """Yield the catalogue entries whose audit event or charges the site lacks, oldest first.

        Only one that needs an audit event has a release id in its `origin`.
        """
        query = "SELECT entry, release_id IN audited_releases FROM catalogue ORDER BY rowid"
        for encoded, is_audited in self._database.execute(query):
            entry = _decode_entry(encoded)
            origin = entry.origin or ReleaseOrigin(b"")
            draws = list(self._derive_draws(entry, "coordinator"))
            if is_audited or not origin.release_id:
                origin = replace(origin, release_id=b"")
                draws = [draw for draw in draws if self._find_draw(draw.draw_id, "coordinator")]
            if draws:
                yield replace(
                    _create_charges(entry, draws), origin=origin, roster_id=entry.roster_id
                )

    def sum_differences(self, *sources: Source) -> dict[str, tuple[int, int]]:
        """Return the draw count and the total cost, by dataset."""
        totals: dict[str, tuple[int, int]] = {}
        for draw in self.iterate_differences(*sources):
            draw_count, cost = totals.get(draw.dataset, (0, 0))
            totals[draw.dataset] = (draw_count + 1, cost + parse_amount(draw.cost))
        return totals

    def get_unit(self, dataset: str) -> Unit:
        return self.local.units.get(dataset) or self.remote.offers[dataset].unit

    def _compare_later_draws(self, cursor: int) -> None:
        """The coordinator has lost nothing, so only the site's ledger can lack a charge."""
        self._catalogue_cursor = cursor
        self._insert_draws(self._read_coordinator(is_first_read=True))
        for draw_ids in self._select_ids("draws", "draw_id"):
            for draw_id, cost in self._client.call_leader(FindCharges(draw_ids)).items():
                self._remove_draw(draw_id, cost, is_site_only=False)

    def _select_ids(self, table: str, column: str) -> Iterator[list[bytes]]:
        """Yield them in pages, between which the table may change."""
        query = f"SELECT {column} FROM {table} WHERE {column} > ? ORDER BY {column} LIMIT ?"
        ids = [b""]
        while ids := [row[0] for row in self._database.execute(query, (ids[-1], LOOKUP_COUNT))]:
            yield ids

    def _find_draw(self, draw_id: bytes, source: Source) -> Difference | None:
        query = "SELECT * FROM draws WHERE draw_id = ? AND source = ?"
        row = self._database.execute(query, (draw_id, source)).fetchone()
        return None if row is None else Difference._make(row)

    def _read_views(self) -> None:
        self.remote: HistoryPage = self._client.call_leader(ReadHistory("view"))
        self.local: LocalState = self._client.call_leader(GetLocalState(self.remote.position))
        self.rosters |= {get_roster_id(roster): roster for roster in self.remote.rosters}

    def _find_view(self, dataset: str) -> DatasetView | None:
        if dataset in self.local.views:
            return self.local.views[dataset]
        return self.remote.views.get(dataset) if dataset in self.remote.offers else None

    def _read_view(self, dataset: str) -> DatasetView:
        if self._find_view(dataset) is None:
            self._read_views()  # The coordinator can log the site's join during the comparison.
        if (view := self._find_view(dataset)) is None:
            raise ValueError(f"the coordinator's history has the unknown dataset {dataset!r}")
        return view

    def _insert_draws(self, draws: Iterable[Difference]) -> None:
        statement = "INSERT OR REPLACE INTO draws VALUES (?, ?, ?, ?, ?, ?, ?)"
        self._database.executemany(statement, draws)

    def _remove_draw(self, draw_id: bytes, cost: str, is_site_only: bool) -> bool:
        query = "DELETE FROM draws WHERE draw_id = ? AND cost = ? AND (source = 'site') = ?"
        row_count = self._database.execute(query, (draw_id, cost, is_site_only)).rowcount
        self.agreed_count += row_count
        return row_count > 0

    def _read_coordinator(self, is_first_read: bool) -> Iterator[Difference]:
        # A site that was rolled back can have lost its commit of an open release, so it pays now.
        is_restore = self.local.missing_position is not None
        saves_entries = is_first_read and not self._omits_definitions
        # Open releases come first: one that closes meanwhile is then found in the catalogue.
        open_entries = [entry for page in self._read_pages("open", 0) for entry in page.charges]
        for entry in open_entries:
            yield from self._derive_draws(entry, "coordinator" if is_restore else "open")
        for page in self._read_pages("catalogue", self._catalogue_cursor):
            self._catalogue_cursor = page.cursor
            for entry in page.charges:
                if saves_entries:
                    self._save_entry(entry)
                yield from self._derive_draws(entry, "coordinator")
            for group in page.draws:
                yield from self._expand_draws(group)
        for entry in open_entries if saves_entries and is_restore else ():
            self._save_entry(entry)
            snapshots = self.awaited_snapshots.setdefault(entry.dataset, {})
            snapshots[entry.origin.attempt if entry.origin else 0] = entry.snapshot

    def _save_entry(self, entry: ChargedStatistics) -> None:
        """A release that got its document late has two entries, and the first counts."""
        row = ((entry.origin and entry.origin.release_id) or None, encode(entry))
        self._database.execute("INSERT OR IGNORE INTO catalogue VALUES (?, ?)", row)

    def _read_pages(self, section: Section, cursor: int) -> Iterator[HistoryPage]:
        while True:
            page = self._client.call_leader(ReadHistory(section, cursor, self._omits_definitions))
            if page.rollback_id != self.remote.rollback_id:
                raise HistoryChanged(
                    "the coordinator was rolled back meanwhile; repeat the command"
                )
            self.rosters |= {get_roster_id(roster): roster for roster in page.rosters}
            yield page
            if page.is_last:
                return
            if page.cursor <= cursor:
                raise ValueError(f"the coordinator's {section} cursor stays at {cursor}")
            cursor = page.cursor

    def _expand_draws(self, group: ChargedDraws) -> Iterator[Difference]:
        if not self._omits_definitions:
            raise ValueError("the coordinator's history has draws without their definitions")
        lineage, unit = self._read_view(group.dataset).lineage, self.get_unit(group.dataset)
        drawn_ids = [group.drawn_ids[i : i + 32] for i in range(0, len(group.drawn_ids), 32)]
        costs = {cost: convert_cost(parse_cost(cost), unit) for cost in set(group.costs)}
        draw_ids = get_draw_ids(lineage, group.snapshot, drawn_ids)
        for draw_id, cost in zip(draw_ids, group.costs, strict=True):
            yield Difference(
                draw_id, "coordinator", group.dataset, group.snapshot, b"", costs[cost]
            )

    def _derive_draws(self, entry: ChargedStatistics, source: Source) -> Iterator[Difference]:
        # The cost comes from the definition. If the coordinator stated a cost, it could have an
        # expensive draw restored as charged, for nothing. A false restricted id gains it nothing,
        # because the ledger refuses every request for a draw that it has at another cost.
        view = self._read_view(entry.dataset)
        drawn_ids = list_drawn_ids(entry.definitions, entry.restricted_ids)
        for definition, drawn_id in zip(entry.definitions, drawn_ids, strict=True):
            cost = get_definition_cost(definition, self.get_unit(entry.dataset))
            draw_id = get_draw_id(view.lineage, entry.snapshot, drawn_id)
            fields = (draw_id, source, entry.dataset, entry.snapshot, definition, cost)
            yield Difference(*fields, drawn_id if entry.restricted_ids else b"")


@contextmanager
def compare_ledgers(client: StewardClient, omits_definitions: bool = False) -> Iterator[Comparison]:
    """`omits_definitions` rules out a restore."""
    # An empty file name is a temporary database, which SQLite deletes itself.
    with closing(sqlite3.connect("")) as database:
        database.execute(f"PRAGMA cache_size = -{CACHE_KIB}")
        comparison = Comparison(client, database, omits_definitions)
        comparison.compare_ledgers()
        yield comparison
