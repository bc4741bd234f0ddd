"""`POST /v1/releases` and `GET /v1/releases/ID`."""

import asyncio
from functools import partial
from hashlib import sha256

import msgspec
from aiohttp import web

from stickystats.coordinator.admission import STALE_SCHEMA
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.documents import DocumentSender
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.limits import SizedCache
from stickystats.coordinator.api.requests import (
    Authenticator,
    Caller,
    get_idempotency_key,
    get_wait_s,
    parse_id,
    read_body,
)
from stickystats.coordinator.api.responses import Problem, convert_refusal, create_json_response
from stickystats.coordinator.api.waiting import WaitingSites
from stickystats.coordinator.archive import Redirect, RefusedRelease, Saved
from stickystats.coordinator.commands import Admit
from stickystats.coordinator.pool import WorkerPool
from stickystats.coordinator.state import Refused, Request
from stickystats.coordinator.worker import (
    CanonicalRequest,
    canonicalize_inline,
    run_canonicalization,
)
from stickystats.query.errors import quote_input
from stickystats.query.identity import get_release_id
from stickystats.query.request import Pooling, decode_request

REQUEST_CACHE_BYTES = 8 << 20
MAX_SCHEMA_RETRIES = 3


class _Target(msgspec.Struct):
    """The fields of a request that select its schema. The decoder skips the others quickly."""

    dataset: str
    snapshot: str | None = None


_decode_target = msgspec.json.Decoder(_Target).decode


def _read_target(body: bytes) -> tuple[str, bytes | None]:
    """Return the dataset's name and the pinned network snapshot id."""
    try:
        target = _decode_target(body)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        request = decode_request(body)  # Raises the error that describes the cause.
        target = _Target(request.dataset, request.snapshot)
    pinned_id = None if target.snapshot is None else parse_id(target.snapshot)
    if target.snapshot is not None and pinned_id is None:
        raise Problem(
            "invalid_request",
            "`snapshot` must be the 64-digit network snapshot id of a document, "
            f"got {quote_input(target.snapshot)}",
        )
    return target.dataset, pinned_id


def _get_location(release_id: bytes) -> str:
    return f"/v1/releases/{release_id.hex()}"


class ReleaseHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        waiting_sites: WaitingSites,
        pool: WorkerPool,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._waiting_sites = waiting_sites
        self._pool = pool
        self._requests: SizedCache[tuple[bytes, int, int], CanonicalRequest]
        self._requests = SizedCache(REQUEST_CACHE_BYTES)
        self._documents = DocumentSender(backend)
        self.queues = AnalystQueues()

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/releases", self.create_release),
            web.get("/v1/releases/{id}", self.get_release),
        ]

    async def create_release(self, request: web.Request) -> web.StreamResponse:
        start_s = asyncio.get_running_loop().time()
        caller = await self._authenticator.authenticate_caller(request)
        deadline_s = start_s + get_wait_s(request)
        idempotency_key = get_idempotency_key(request)
        release_id = await self._admit_request(
            caller.name, await read_body(request), idempotency_key
        )
        while isinstance(
            result := await self._wait_for_response(request, caller, release_id, deadline_s),
            Redirect,
        ):
            release_id = result.release_id
        return result

    async def get_release(self, request: web.Request) -> web.StreamResponse:
        start_s = asyncio.get_running_loop().time()
        caller = await self._authenticator.authenticate_caller(request)
        deadline_s = start_s + get_wait_s(request)
        release_id = parse_id(request.match_info["id"])
        if release_id is None:
            raise Problem("not_found", "a release id has 64 hexadecimal digits")
        result = await self._wait_for_response(request, caller, release_id, deadline_s)
        if not isinstance(result, Redirect):
            return result
        new_id = self._backend.machine.admission.resolve_release_id(result.release_id)
        wait_s = max(0.0, deadline_s - asyncio.get_running_loop().time())
        return create_json_response(
            {"id": new_id.hex(), "status": "superseded", "waiting_for": []},
            308,
            {"Location": f"{_get_location(new_id)}?wait={wait_s:.3f}"},
        )

    async def build_command(
        self, analyst: str, body: bytes, idempotency_key: str | None = None
    ) -> tuple[Admit, CanonicalRequest]:
        """Canonicalize `body` for the schema and site count of the snapshot that it resolves to."""
        dataset_name, pinned_id = _read_target(body)
        machine = self._backend.machine
        dataset = machine.registry.get_dataset(dataset_name)
        schemas = dataset.schemas
        command = Admit(analyst, dataset_name, pinned_id, 0, (), (), "", idempotency_key)
        try:
            record = machine.archive.get_network(machine.admission.resolve_network(command)).record
        except Refused:
            # An invalid request gets its own error, not one that invites a retry.
            site_count = len(machine.archive.get_roster(dataset.roster_id).members)
            pooling = Pooling(dataset.unit, site_count)
            await self._canonicalize_body(analyst, body, schemas, len(schemas), pooling)
            raise
        version = record.schema_version if record.dataset == dataset_name else len(schemas)
        pooling = Pooling(dataset.unit, len(record.sites))
        canonical = await self._canonicalize_body(analyst, body, schemas, version, pooling)
        command = msgspec.structs.replace(
            command,
            schema_version=version,
            site_count=pooling.site_count,
            definitions=canonical.definitions,
            costs=canonical.costs,
            value_count=canonical.value_count,
            purpose=canonical.purpose,
        )
        return command, canonical

    async def _canonicalize_body(
        self, analyst: str, body: bytes, schemas: list[bytes], version: int, pooling: Pooling
    ) -> CanonicalRequest:
        cache_key = (sha256(body).digest(), version, pooling.site_count)
        if (canonical := self._requests.get(cache_key)) is not None:
            return canonical
        schema = schemas[version - 1]
        canonical = canonicalize_inline(body, schema, pooling) or await self.queues.run_job(
            analyst, len(body), partial(run_canonicalization, self._pool, body, schema, pooling)
        )
        size_bytes = len(canonical.purpose) + sum(len(item) + 200 for item in canonical.definitions)
        self._requests.put(cache_key, canonical, size_bytes)
        return canonical

    async def _admit_request(self, analyst: str, body: bytes, idempotency_key: str | None) -> bytes:
        """Return the id of the release, which is saved or durably open."""
        for _ in range(MAX_SCHEMA_RETRIES):
            command, canonical = await self.build_command(analyst, body, idempotency_key)
            if (release_id := self._find_saved_release(command, canonical)) is not None:
                return release_id
            outcome = await self._backend.submit_command(command)
            if outcome.refusal is None:
                return outcome.release_id
            if outcome.refusal.code != STALE_SCHEMA:
                raise convert_refusal(outcome.refusal)
        raise Problem("unavailable", "the dataset's schema changed during the request")

    def _find_saved_release(self, command: Admit, canonical: CanonicalRequest) -> bytes | None:
        """Return the id if `command` is a repeat that would change nothing, so needs no entry."""
        machine = self._backend.machine
        network_id = machine.admission.resolve_network(command)
        if machine.admission.is_stale(command, network_id):
            return None
        if machine.admission.check_idempotency_key(command) is not None:
            return None  # A new key is bound to its snapshot in the log.
        release_id = get_release_id(network_id, canonical.statistic_ids)
        is_saved = self._documents.is_cached(release_id) or isinstance(
            machine.archive.get_release(release_id), Saved
        )
        return release_id if is_saved else None

    async def _wait_for_response(
        self, request: web.Request, caller: Caller, release_id: bytes, deadline_s: float
    ) -> web.StreamResponse | Redirect:
        if (response := self._documents.get_cached_response(release_id)) is not None:
            return response
        waiting_for: list[str] | None = None
        while isinstance(release := self._backend.machine.get_release(release_id), Request):
            if waiting_for is not None:
                fields = {"id": release_id.hex(), "status": "pending", "waiting_for": waiting_for}
                return create_json_response(fields, 202, {"Location": _get_location(release_id)})
            if not await self._backend.wait_for_release_change(release_id, deadline_s):
                waiting_for = await self._waiting_sites.fetch_sites(release_id)
        if release is None:
            raise Problem("not_found", f"there is no release {release_id.hex()}")
        if isinstance(release, RefusedRelease):
            raise convert_refusal(release.refusal)
        if isinstance(release, Redirect):
            return release
        return await self._documents.send_document(request, caller, release_id, release)
