"""`POST /v1/releases`, and `GET` and `DELETE /v1/releases/ID`."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import lru_cache
from urllib.parse import urlencode

import zstandard
from msgspec.structs import replace

from stickystats.coordinator.api.authentication import Authenticator, Caller
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies.outcomes import OpenRelease
from stickystats.coordinator.api.cache import SizedCache
from stickystats.coordinator.api.disk_limits import create_disk_problem
from stickystats.coordinator.api.endpoints.saved_releases import create_retry_job
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import (
    MAX_INLINE_DOCUMENT_BYTES,
    ApiRequest,
    ApiResponse,
    ParsedBody,
    Routes,
)
from stickystats.coordinator.api.overload import LoadShedder
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.api.requests import (
    get_idempotency_key,
    get_view,
    get_wait_s,
    parse_id,
)
from stickystats.coordinator.api.responses import (
    Problem,
    convert_refusal,
    create_json_response,
    get_http_status,
)
from stickystats.coordinator.api.waiting import WaitingSites
from stickystats.coordinator.state.admission.command_checks import STALE_SCHEMA
from stickystats.coordinator.state.admission.idempotency import check_idempotency_key
from stickystats.coordinator.state.admission.refusals import find_missed_refusal, select_refusal
from stickystats.coordinator.state.admission.saved_release_lookup import select_newest_release
from stickystats.coordinator.state.archive import (
    Redirect,
    RefusedRelease,
    Saved,
    Unpublished,
    get_idempotency_id,
)
from stickystats.coordinator.state.commands import (
    Admit,
    BindIdempotencyKey,
    Call,
    CancelRelease,
    RecordOutcome,
)
from stickystats.coordinator.state.model import Refused, Request
from stickystats.coordinator.state.redirects import (
    follow_analyst,
    follow_source,
)
from stickystats.protocol.messages import Refusal
from stickystats.protocol.totals import FULL_VIEW
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events.vocabulary import VocabularySource

MAX_SCHEMA_RETRIES = 3
SITE_VIEW_TIMEOUT_S = 5.0
REBOOT_REPORT_TIMEOUT_S = 30.0  # After a power failure, the sites can be booting too.
SITE_VIEW_POLL_INTERVAL_S = 0.2
CACHE_BYTES = 16 << 20
MAX_CACHED_NETWORK_IDS = 16_384
UNCONFIRMED_CANCELLATION_DETAIL = (
    "the request is cancelled, but a rollback of the coordinator could undo that until one of its "
    "sites is connected; repeat the call"
)


def _get_location(release_id: bytes, view: str, **query: str) -> str:
    query |= {} if view == FULL_VIEW else {"view": view}
    return f"/v1/releases/{release_id.hex()}?{urlencode(query)}".removesuffix("?")


def _create_pending_response(
    release_id: bytes, view: str, waiting_for: list[str], reasons: dict[str, str] | None = None
) -> ApiResponse:
    fields = OpenRelease(id=release_id.hex(), status="pending", waiting_for=waiting_for)
    if reasons:
        fields["reasons"] = reasons
    return create_json_response(fields, 202, {"Location": _get_location(release_id, view)})


def _parse_release_id(request: ApiRequest) -> bytes:
    if (release_id := parse_id(request.match_info["id"])) is None:
        raise Problem("not_found", "a release id has 64 hexadecimal digits")
    return release_id


def _is_small(stored: bytes) -> bool:
    return bool(stored) and zstandard.frame_content_size(stored) <= MAX_INLINE_DOCUMENT_BYTES


class ReleaseHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        waiting_sites: WaitingSites,
        parser: BodyParser,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
    ) -> None:
        self._queues = queues
        self._get_vocabulary = get_vocabulary
        self._backend = backend
        self._authenticator = authenticator
        self._waiting_sites = waiting_sites
        self._parser = parser
        self._expanded_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # By analyst.
        self._shedder = LoadShedder(lambda: backend.machine, backend.is_network_up)
        self.cache: SizedCache[bytes, bytes] = SizedCache(CACHE_BYTES)  # Of stored documents.
        self._get_network_id = lru_cache(MAX_CACHED_NETWORK_IDS)(self._read_network_id)

    def get_routes(self) -> Routes:
        return {
            "POST /v1/releases": self.create_release,
            "GET /v1/releases/{id}": self.get_release,
            "DELETE /v1/releases/{id}": self.cancel_release,
        }

    async def create_release(self, request: ApiRequest) -> ApiResponse:
        start_s = self._backend.loop.time()
        caller = await self._authenticator.identify_caller(request)
        deadline_s = start_s + get_wait_s(request)
        key, view = get_idempotency_key(request), get_view(request)
        if (release_id := await self._admit_first_time(caller, request, key)) is None:
            await self._authenticator.confirm_token(caller.token_hash)
            release_id = await self._admit_request(caller, request, key)
        request.body = b""  # A long-poll lasts minutes.
        parsed, archive = request.selected_body, self._backend.machine.archive
        try:
            while isinstance(
                result := await self._wait_for_response(caller, release_id, view, deadline_s),
                Redirect,
            ):
                release_id = follow_source(archive, release_id, request.source_digest)
        except Problem as problem:
            if key is not None and parsed and problem.release_id:  # It is charged.
                await self._check_released_key(caller, key, parsed, release_id, is_pending=False)
            raise
        if key is not None and parsed:
            await self._check_released_key(caller, key, parsed, release_id, not result.release_id)
        if result.release_id:
            try:
                self._authenticator.check_local_token(caller.token_hash)
            except Refused:
                # A 401 would deny that the request was admitted. The poll gets it instead.
                result = _create_pending_response(release_id, view, [])
        if request.selected_body and (headers := request.selected_body.create_headers()):
            result.headers = {**result.headers, **headers}
        return result

    async def get_release(self, request: ApiRequest) -> ApiResponse:
        start_s = self._backend.loop.time()
        caller = await self._authenticator.authenticate_caller(request)
        deadline_s = start_s + get_wait_s(request)
        release_id, view = _parse_release_id(request), get_view(request)
        self._discount_repeat(caller, release_id)
        result = await self._wait_for_response(caller, release_id, view, deadline_s, is_poll=True)
        if not isinstance(result, Redirect):
            return result
        new_id = follow_analyst(self._backend.machine.archive, release_id, caller.name)
        wait_s = max(0.0, deadline_s - self._backend.loop.time())
        return create_json_response(
            OpenRelease(id=new_id.hex(), status="superseded", waiting_for=[]),
            308,
            {"Location": _get_location(new_id, view, wait=f"{wait_s:.3f}")},
        )

    async def cancel_release(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        request.administrator = caller.name if caller.is_administrator else ""
        command = CancelRelease(caller.name, _parse_release_id(request))
        cancellations = self._backend.machine.admission.cancellations
        cancellations.check_gate(command.release_id)
        sites = cancellations.list_confirming_sites(command.release_id)
        await self._backend.apply_command(command, request.call)
        if not await self._backend.wait_for_site_confirmation(sites):
            raise Problem("unavailable", UNCONFIRMED_CANCELLATION_DETAIL)
        return ApiResponse(204, {}, b"")

    def read_document(self, release_id: bytes) -> bytes:
        """Return the stored form of a saved release's document."""
        if (stored := self.cache.get(release_id)) is None:
            archive = self._backend.machine.archive
            saved = archive.get_release(release_id)
            assert isinstance(saved, Saved)
            stored = archive.get_document(saved)
            self.cache.put(release_id, stored, len(stored))
        return stored

    async def _check_released_key(
        self, caller: Caller, key: str, parsed: ParsedBody, release_id: bytes, is_pending: bool
    ) -> None:
        """A waiting call misses the refusal that releases its key, if an equal request follows.

        It then gets that refusal, or its key is bound to the release, if that cannot be refused.
        """
        machine, idempotency_id = self._backend.machine, get_idempotency_id(caller.name, key)
        if machine.archive.get_idempotency(idempotency_id) is not None:
            return
        if not is_pending:
            network_id = self._get_network_id(release_id)
        else:
            request = machine.state.requests[release_id]
            if refusal := find_missed_refusal(machine.archive, request, caller.name):
                raise convert_refusal(refusal)
            network_id = request.network_snapshot_id
        binding = BindIdempotencyKey(idempotency_id, parsed.get_request_digest(), network_id)
        await self._backend.apply_command(binding, None)

    def _create_document_response(
        self, caller: Caller, release_id: bytes, stored: bytes
    ) -> ApiResponse:
        analyst, headers = None if caller.is_administrator else caller.name, {}
        registry = self._backend.machine.registry
        if missing_sites := registry.list_missing_sites(self._get_network_id(release_id)):
            headers["Missing-Sites"] = ", ".join(missing_sites)
            headers["Access-Control-Expose-Headers"] = "Missing-Sites"
        return ApiResponse(200, headers, stored if _is_small(stored) else b"", release_id, analyst)

    def _read_network_id(self, release_id: bytes) -> bytes:
        archive = self._backend.machine.archive
        release = archive.get_release(release_id)
        assert isinstance(release, Saved | Unpublished)
        return archive.get_catalogue_entry(release.number).network_snapshot_id

    async def _admit_first_time(
        self, caller: Caller, request: ApiRequest, key: str | None
    ) -> bytes | None:
        """Admit without a read barrier: the log entry checks the token, schema and snapshot again.

        Return None if the answer would rest on the local state alone, which may be stale.
        """
        if request.is_body_cached:
            return None
        closed_datasets = self._list_closed_datasets()
        try:
            command, parsed = await self._parser.build_command(caller, request, key)
            if self._find_saved_release(command, parsed) is not None:
                return None
        except (Refused, InvalidRequest):
            return None
        return await self._submit_request(
            caller, command, parsed, request, closed_datasets, has_barrier=False
        )

    async def _admit_request(self, caller: Caller, request: ApiRequest, key: str | None) -> bytes:
        """Return the id of the release, which is saved or durably open."""
        for _ in range(MAX_SCHEMA_RETRIES):
            closed_datasets = self._list_closed_datasets()
            command, parsed = await self._parser.build_command(caller, request, key)
            if (release_id := self._find_saved_release(command, parsed)) is not None:
                if request.call is not None and key is None and parsed.pinned_id is None:
                    # After a rotation, a late copy of this call would start another release.
                    record = RecordOutcome(release_id)
                    return (await self._backend.apply_command(record, request.call)).release_id
                if request.is_body_cached:
                    self._discount_repeat(caller, release_id)
                return release_id
            release_id = await self._submit_request(
                caller, command, parsed, request, closed_datasets
            )
            if release_id is not None:
                return release_id
        raise Problem("unavailable", "the dataset's schema changed during the request")

    def _list_closed_datasets(self) -> list[str]:
        machine = self._backend.machine
        return [name for name in machine.state.datasets if not machine.admission.gate.is_open(name)]

    def _discount_repeat(self, caller: Caller, release_id: bytes) -> None:
        if (stored := self.cache.get(release_id)) is not None and _is_small(stored):
            self._authenticator.discount_repeat(caller)

    async def _submit_request(
        self,
        caller: Caller,
        command: Admit,
        parsed: ParsedBody,
        request: ApiRequest,
        closed_datasets: list[str],
        has_barrier: bool = True,
    ) -> bytes | None:
        """As `_submit_command`, with one entry of expanded definitions per analyst at a time.

        `closed_datasets` was read before `command` was built.
        """
        if not self._backend.machine.admission.gate.is_open(command.dataset):
            await self._wait_for_gate(command, parsed, get_wait_s(request))
            self._authenticator.check_local_token(caller.token_hash)  # A report can revoke it.
        if command.dataset in closed_datasets and not self._is_saved_or_open(command, parsed):
            return None  # The repair may have recovered this request under other definitions.
        if not parsed.is_expanded(len(request.body)):
            return await self._submit_command(caller, command, parsed, request.call)
        if (binding := self._create_key_binding(command, parsed)) is None:
            async with self._expanded_locks[caller.name]:
                if (binding := self._create_key_binding(command, parsed)) is None:
                    return await self._submit_command(caller, command, parsed, request.call)
        if not has_barrier:
            return None  # Unlike an `Admit`, `binding` does not resolve the snapshot again.
        await self._backend.apply_command(binding, None)
        return self._find_saved_release(command, parsed)

    def _create_key_binding(self, command: Admit, parsed: ParsedBody) -> BindIdempotencyKey | None:
        """Return None unless `command` repeats a saved release with a new key."""
        machine = self._backend.machine
        if self._find_saved_release(replace(command, idempotency_key=None), parsed) is None:
            return None
        new_key = check_idempotency_key(machine.archive, command, parsed.get_request_digest())
        if new_key is None:
            return None
        return BindIdempotencyKey(*new_key, machine.admission.checks.resolve_network(command))

    async def _wait_for_gate(self, command: Admit, parsed: ParsedBody, wait_s: float) -> None:
        """Give the sites time to report, or refuse without an entry. A saved release passes."""
        backend, start_s = self._backend, self._backend.loop.time()
        while not backend.machine.admission.gate.is_open(command.dataset):
            machine = backend.machine
            release_id = parsed.get_release_id(machine.admission.checks.resolve_network(command))
            if isinstance(machine.archive.get_release(release_id), Saved | Redirect):
                return
            is_reboot = machine.state.cold_start and not machine.state.cold_start.has_rollback_id
            timeout_s = REBOOT_REPORT_TIMEOUT_S if is_reboot else SITE_VIEW_TIMEOUT_S
            if backend.loop.time() - start_s >= min(wait_s, timeout_s):
                machine.admission.gate.check_dataset(command.dataset)
            await asyncio.sleep(SITE_VIEW_POLL_INTERVAL_S)

    async def _submit_command(
        self, caller: Caller, command: Admit, parsed: ParsedBody, call: Call | None
    ) -> bytes | None:
        """Return the release id, or None if `command` must be canonicalized again."""
        if self._backend.host.group.disk_level and not self._is_saved_or_open(command, parsed):
            raise create_disk_problem()
        self._shedder.record_throughput(self._backend.machine.state.catalogue_size)
        rejection = self._shedder.find_rejection(caller) or self._check_capacity(command)
        if rejection is not None and not self._is_saved_or_open(command, parsed):
            raise convert_refusal(rejection)
        with self._shedder.count_arrival(caller.name):
            outcome = await self._backend.submit_command(command, call)
        if outcome.refusal is None:
            return outcome.release_id
        if (refusal := outcome.refusal).code != STALE_SCHEMA:
            if get_http_status(refusal.code) == 409 and refusal.code != "idempotency_conflict":
                archive, digests = self._backend.machine.archive, parsed.sufficient_digests
                earlier = select_newest_release(archive, refusal.earlier, digests)
                refusal = replace(refusal, earlier=earlier)
            raise convert_refusal(refusal)
        return None

    def _check_capacity(self, command: Admit) -> Refusal | None:
        """Admission checks this again, but its rejection costs a log entry."""
        size_bytes = sum(map(len, command.definitions)) + len(command.source)
        try:
            self._backend.machine.admission.queue.check_capacity(command.analyst, size_bytes)
        except Refused as error:
            return error.refusal
        return None

    def _find_saved_release(self, command: Admit, parsed: ParsedBody) -> bytes | None:
        """Return the id if `command` is a repeat that would change nothing, so needs no entry."""
        machine = self._backend.machine
        network_id = machine.admission.checks.resolve_network(command)
        # A repeat needs no restrictions, and their check would hash every definition again.
        if machine.admission.checks.is_stale(
            replace(command, older_schema_digests=None), network_id
        ):
            return None
        if command.idempotency_key and check_idempotency_key(
            machine.archive, command, parsed.get_request_digest()
        ):
            return None  # A new key is bound to its snapshot in the log.
        release_id = parsed.get_release_id(network_id)
        is_saved = self.cache.get(release_id) is not None or isinstance(
            machine.archive.get_release(release_id), Saved
        )
        return release_id if is_saved else None

    def _is_saved_or_open(self, command: Admit, parsed: ParsedBody) -> bool:
        machine = self._backend.machine
        release_id = parsed.get_release_id(machine.admission.checks.resolve_network(command))
        return machine.admission.checks.is_admitted(release_id)

    async def _wait_for_response(
        self, caller: Caller, release_id: bytes, view: str, deadline_s: float, is_poll: bool = False
    ) -> ApiResponse | Redirect:
        if (stored := self.cache.get(release_id)) is not None:
            return self._create_document_response(caller, release_id, stored)
        waiting_for: list[str] | None = None
        was_pending = False
        analyst = None if caller.is_administrator else caller.name
        while isinstance(release := self._backend.machine.get_visible_release(release_id), Request):
            was_pending = True
            if waiting_for is not None:
                reasons = self._waiting_sites.get_reasons(release, waiting_for)
                return _create_pending_response(release_id, view, waiting_for, reasons)
            if not await self._backend.wait_for_release_change(release_id, deadline_s, analyst):
                waiting_for = await self._waiting_sites.fetch_sites(release_id)
            if is_poll:  # A revocation that precedes the release's end has been applied too.
                self._authenticator.check_local_token(caller.token_hash)
        if release is None:
            self._backend.machine.admission.gate.check_unknown_release()
            raise Problem("not_found", f"there is no release {release_id.hex()}")
        if isinstance(release, RefusedRelease):
            if is_poll and not was_pending:  # Lost entries can have published it since.
                self._backend.machine.admission.gate.check_all_datasets()
            refusal = select_refusal(release, caller.name, caller.is_administrator)
            if is_poll and refusal.code == "unavailable":
                # Clients repeat a call that got 503, but only a POST starts the release again.
                refusal = replace(refusal, code="rolled_back")
            raise convert_refusal(refusal)
        if isinstance(release, Unpublished):
            raise await self._describe_unpublished_release(caller, release_id, release)
        if isinstance(release, Redirect):
            return release
        stored = b"" if release.part_keys else self.read_document(release_id)
        return self._create_document_response(caller, release_id, stored)

    async def _describe_unpublished_release(
        self, caller: Caller, release_id: bytes, release: Unpublished
    ) -> Problem:
        machine = self._backend.machine
        entry = machine.archive.get_catalogue_entry(release.number)
        machine.admission.gate.check_dataset(entry.dataset)  # Lost entries can have published it.
        problem = convert_refusal(machine.admission.unpublished.get_refusal(release))
        problem.release_id = release_id
        job = create_retry_job(machine, release, self._get_vocabulary)
        if job is not None and problem.code == "roster_changed":
            size_bytes = sum(map(len, entry.definitions))
            with suppress(TooLarge):  # No body has these definitions under that snapshot's schema.
                problem.request_body = await self._queues.run_job(caller.name, size_bytes, job)
        return problem
