"""`GET /v1/releases`: the saved releases, newest first, searched with bounded work per call."""

import re
from functools import partial
from typing import TypedDict

from msgspec.structs import replace

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import releases as bodies
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.indexing import CatalogueIndex, read_batch
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.requests import get_integer_parameter, get_text_parameter
from stickystats.coordinator.api.responses import create_json_response
from stickystats.coordinator.server.search import (
    SchemaVersion,
    Search,
    SearchedFilter,
    canonicalize_filter,
)
from stickystats.coordinator.server.search_index import DamagedIndex, search_segments
from stickystats.coordinator.server.summaries import get_release_cost, summarize_releases
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.protocol.times import format_date
from stickystats.query.canonical.form_version import get_form_version

DEFAULT_LIMIT = 50
MAX_LIMIT = 200
MAX_NUMBER = 2**62
MAX_SEARCH_LENGTH = 200
MAX_FILTER_LENGTH = 2000
ID_PREFIX_PATTERN = "^[0-9a-fA-F]{12,64}$"
# For entries that are read from the records: those that are not indexed yet, and the matches.
MAX_SCANNED_ENTRIES = 2048
MAX_SCANNED_BYTES = 2 << 20


class MatchPage(TypedDict):
    releases: list[bodies.CatalogueMatch]
    next: int | None


class CatalogueHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
        index: CatalogueIndex,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues
        self._index = index

    def get_routes(self) -> Routes:
        return {
            "GET /v1/releases": self.list_releases,
        }

    async def list_releases(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        limit = get_integer_parameter(request, "limit", DEFAULT_LIMIT, 1, MAX_LIMIT)
        before = get_integer_parameter(request, "before", MAX_NUMBER, 0, MAX_NUMBER)
        words = get_text_parameter(request, "search", MAX_SEARCH_LENGTH).casefold().split()
        where = get_text_parameter(request, "where", MAX_FILTER_LENGTH)
        if dataset := request.query.get("dataset"):
            self._backend.machine.registry.get_dataset(dataset)
        filters = await self._canonicalize_filter(caller.name, dataset, where) if where else ()
        search = Search(tuple(words), filters)
        numbers = self._select_numbers(request.query.get("id"), before)
        page = await self.scan_catalogue(caller.name, dataset, search, limit, numbers)
        releases = list(map(self._add_charge, page["releases"]))
        for release in () if request.query.get("id") else releases:
            release["statistics"] = [replace(item, legend=[]) for item in release["statistics"]]
        return create_json_response(bodies.CataloguePage(releases=releases, next=page["next"]))

    async def _canonicalize_filter(
        self, analyst: str, dataset: str | None, where: str
    ) -> tuple[SearchedFilter, ...]:
        datasets = self._backend.machine.state.datasets
        # A release is described in search of the schema version that it was made with.
        names = [dataset] if dataset else list(datasets)
        schemas = [
            (schema, get_form_version(datasets[name].lineage))
            for name in names
            for schema in reversed(datasets[name].schemas)
        ]
        return await self._queues.run_job(
            analyst, len(where), partial(canonicalize_filter, where, schemas)
        )

    def _select_numbers(self, id_prefix: str | None, before: int) -> range:
        machine = self._backend.machine
        if not id_prefix:
            return range(min(before, machine.state.catalogue_size))
        if not re.fullmatch(ID_PREFIX_PATTERN, id_prefix):
            return range(0)
        release = machine.archive.find_saved_release(id_prefix.lower())
        return range(0) if release is None else range(release.number, release.number + 1)

    async def scan_catalogue(
        self, analyst: str, dataset: str | None, search: Search, limit: int, numbers: range
    ) -> MatchPage:
        """Return a page. It is short, with a `next` number, if the scan reached its bound."""
        dataset = dataset or None
        candidates, cursor = await self._select_candidates(analyst, dataset, search, limit, numbers)
        releases: list[bodies.CatalogueMatch] = []
        scanned_bytes = 0
        while candidates and len(releases) < limit and scanned_bytes < MAX_SCANNED_BYTES:
            batch = candidates if search or dataset else candidates[: limit - len(releases)]
            entries = await read_batch(self._backend, batch)
            candidates = candidates[len(entries) :]
            size_bytes = sum(len(item) for entry in entries.values() for item in entry.definitions)
            scanned_bytes += size_bytes
            releases += await self._describe_matches(analyst, dataset, search, entries, size_bytes)
        if len(releases) > limit:
            del releases[limit:]
            cursor = releases[-1]["number"]
        elif candidates:
            cursor = candidates[0] + 1
        return {"releases": releases, "next": cursor if cursor > numbers.start else None}

    async def _select_candidates(
        self, analyst: str, dataset: str | None, search: Search, limit: int, numbers: range
    ) -> tuple[list[int], int]:
        """Return descending numbers that include every match from the returned cursor on."""
        cursor = max(numbers.start, numbers.stop - MAX_SCANNED_ENTRIES)
        index_end = min(self._index.size, numbers.stop)
        is_indexed = index_end > cursor and self._index.covers(index_end)
        if numbers.start or not (search or dataset) or not is_indexed:
            return list(reversed(range(cursor, numbers.stop))), cursor
        job = partial(search_segments, str(self._index.path), index_end, dataset, search, limit)
        try:
            matches, cursor = await self._queues.run_job(analyst, 0, job, is_heavy=True)
        except DamagedIndex as error:
            self._index.report_damage(error)
            matches, cursor = [], index_end
        return [*reversed(range(index_end, numbers.stop)), *matches], cursor

    def _get_schema_version(self, entry: CatalogueEntry) -> SchemaVersion:
        """A release that was pending during a drop can have the definitions of an older schema."""
        archive, network_id = self._backend.machine.archive, entry.network_snapshot_id
        numbers = [number for number, _ in archive.list_inherited_contexts(network_id)]
        numbers.append(archive.get_network(network_id).record.schema_version)
        return SchemaVersion(entry.dataset, min(numbers))

    def _add_charge(self, match: bodies.CatalogueMatch) -> bodies.CatalogueRelease:
        """The date has no time of day, since the time of a vote depends on the sites' records."""
        machine, number = self._backend.machine, match["number"]
        entry = machine.archive.get_catalogue_entry(number)
        time_ms = machine.archive.get_origin(number, entry, "").time_ms
        return {
            **match,
            "cost": get_release_cost(entry.definitions, machine.state.datasets[entry.dataset].unit),
            "date": format_date(time_ms / 1000) if time_ms else None,
        }

    async def _describe_matches(
        self,
        analyst: str,
        dataset: str | None,
        search: Search,
        entries: dict[int, CatalogueEntry],
        size_bytes: int,
    ) -> list[bodies.CatalogueMatch]:
        candidates = [
            (number, entry.release_id, entry)
            for number, entry in entries.items()
            if entry.release_id is not None and dataset in (None, entry.dataset)
        ]
        releases = [
            (entry.definitions, self._get_schema_version(entry) if search.filters else None)
            for _, _, entry in candidates
        ]
        summaries = await self._queues.run_job(
            analyst, size_bytes, partial(summarize_releases, releases, search)
        )
        return [
            {
                "number": number,
                "id": release_id.hex(),
                "dataset": entry.dataset,
                "snapshot": entry.network_snapshot_id.hex(),
                "statistics": statistics,
            }
            for (number, release_id, entry), statistics in zip(candidates, summaries, strict=True)
            if statistics is not None
        ]
