"""`GET /v1/releases`: the saved releases, newest first, searched with bounded work per call."""

from functools import partial
from typing import Any

from aiohttp import web

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.requests import Authenticator, get_integer_parameter, parse_id
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.archive import CatalogueEntry, Saved
from stickystats.coordinator.pool import WorkerPool
from stickystats.coordinator.worker import run_summary

DEFAULT_LIMIT = 50
MAX_LIMIT = 200
MAX_NUMBER = 2**62
MAX_SEARCH_LENGTH = 200
# The event loop reads one batch at a time, and a worker decodes and filters it.
BATCH_SIZE = 128
BATCH_SIZE_BYTES = 256 << 10
MAX_SCANNED_ENTRIES = 2048
MAX_SCANNED_BYTES = 2 << 20


class CatalogueHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        pool: WorkerPool,
        queues: AnalystQueues,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._pool = pool
        self._queues = queues

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/releases", self.list_releases)]

    async def list_releases(self, request: web.Request) -> web.Response:
        caller = await self._authenticator.authenticate_caller(request)
        limit = get_integer_parameter(request, "limit", DEFAULT_LIMIT, 1, MAX_LIMIT)
        before = get_integer_parameter(request, "before", MAX_NUMBER, 0, MAX_NUMBER)
        search = request.query.get("search", "")
        if len(search) > MAX_SEARCH_LENGTH or not search.replace("\t", " ").isprintable():
            detail = f"`search` must have at most {MAX_SEARCH_LENGTH} printable characters"
            raise Problem("invalid_request", detail)
        if dataset := request.query.get("dataset"):
            self._backend.machine.registry.get_dataset(dataset)
        numbers = self._select_numbers(request.query.get("id"), before)
        terms = search.casefold().split()
        page = await self.scan_catalogue(caller.name, dataset, terms, limit, numbers)
        return create_json_response(page)

    def _select_numbers(self, release_id: str | None, before: int) -> range:
        machine = self._backend.machine
        if not release_id:
            return range(min(before, machine.state.catalogue_size))
        release = machine.archive.get_release(parse_id(release_id) or b"")
        return range(release.number, release.number + 1) if isinstance(release, Saved) else range(0)

    async def scan_catalogue(
        self, analyst: str, dataset: str | None, terms: list[str], limit: int, numbers: range
    ) -> dict[str, Any]:
        """Return a page. It is short, with a `next` number, if the scan reached its bound."""
        cursor = numbers.stop
        end = max(numbers.start, cursor - MAX_SCANNED_ENTRIES)
        releases: list[dict[str, Any]] = []
        scanned_bytes = 0
        while cursor > end and len(releases) < limit and scanned_bytes < MAX_SCANNED_BYTES:
            batch_size = BATCH_SIZE if terms or dataset else min(BATCH_SIZE, limit - len(releases))
            entries, size_bytes = self._read_batch(cursor, max(end, cursor - batch_size))
            scanned_bytes += size_bytes
            cursor = min(entries)
            candidates = [
                (number, entry.release_id, entry)
                for number, entry in entries.items()
                if entry.release_id is not None and dataset in (None, "", entry.dataset)
            ]
            definitions = [entry.definitions for _, _, entry in candidates]
            summaries = await self._queues.run_job(
                analyst, size_bytes, partial(run_summary, self._pool, definitions, terms)
            )
            releases += [
                {
                    "number": number,
                    "id": release_id.hex(),
                    "dataset": entry.dataset,
                    "snapshot": entry.network_snapshot_id.hex(),
                    "statistics": statistics,
                }
                for (number, release_id, entry), statistics in zip(
                    candidates, summaries, strict=True
                )
                if statistics is not None
            ]
        if len(releases) > limit:
            del releases[limit:]
            cursor = releases[-1]["number"]
        return {"releases": releases, "next": cursor if cursor > numbers.start else None}

    def _read_batch(self, before: int, end: int) -> tuple[dict[int, CatalogueEntry], int]:
        """Return at least one entry, by descending number, and the size of their definitions."""
        archive, entries, size_bytes = self._backend.machine.archive, {}, 0
        for number in range(before - 1, end - 1, -1):
            entry = entries[number] = archive.get_catalogue_entry(number)
            size_bytes += sum(map(len, entry.definitions))
            if size_bytes >= BATCH_SIZE_BYTES:
                break
        return entries, size_bytes
