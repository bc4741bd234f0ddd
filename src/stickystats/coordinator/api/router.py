"""Answers the calls of a replica's front ends, and maps exceptions to problem documents."""

import logging
from collections.abc import Awaitable, Callable
from functools import partial
from hashlib import sha256
from urllib.parse import urlencode

from stickystats.consensus.errors import DamagedState
from stickystats.coordinator.api.access_log import log_administrator_call
from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.cache import SizedCache
from stickystats.coordinator.api.endpoints.analysts import AnalystHandlers
from stickystats.coordinator.api.endpoints.catalogue import CatalogueHandlers
from stickystats.coordinator.api.endpoints.codes import CodeHandlers
from stickystats.coordinator.api.endpoints.cohort_designs import (
    PLAN_ROUTE,
    TABLES_ROUTE,
    CohortDesignHandlers,
)
from stickystats.coordinator.api.endpoints.datasets import DatasetHandlers
from stickystats.coordinator.api.endpoints.estimates import EstimateHandlers
from stickystats.coordinator.api.endpoints.library import LibraryHandlers
from stickystats.coordinator.api.endpoints.releases import ReleaseHandlers
from stickystats.coordinator.api.endpoints.saved_releases import SavedReleaseHandlers
from stickystats.coordinator.api.endpoints.sign_on import SignOnHandlers
from stickystats.coordinator.api.endpoints.status import StatusHandlers
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.indexing import CatalogueIndex
from stickystats.coordinator.api.messages import (
    ApiCall,
    ApiRequest,
    ApiResponse,
    CheckAccess,
    ParsedBody,
    Routes,
)
from stickystats.coordinator.api.parsing import BodyParser, read_target
from stickystats.coordinator.api.responses import Problem, convert_refusal, create_problem_response
from stickystats.coordinator.api.waiting import WaitingSites
from stickystats.coordinator.state.commands import RecordOutcome
from stickystats.coordinator.state.model import Refused
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events.vocabulary import (
    VocabularySource,
    VocabularyUnavailable,
    get_unavailable_vocabulary,
)
from stickystats.runtime.config import MOVED_REPLICAS_HEADER
from stickystats.runtime.net.transport import Transport
from stickystats.runtime.pool import WorkerError, WorkerPool

logger = logging.getLogger(__name__)

EXPANDED_BODY_CACHE_BYTES = 16 << 20
# The final refusals of an authenticated caller that a handler decides without a log entry.
_LOGGED_CODES = ("invalid_request", "not_found", "too_large", "idempotency_conflict")
_READING_POST_ROUTES = (
    PLAN_ROUTE,
    TABLES_ROUTE,
    "POST /v1/estimates",
    "POST /v1/releases/{id}/intervals",
)


def _convert_error(error: Exception) -> Problem:
    match error:
        case Problem():
            return error
        case Refused():
            return convert_refusal(error.refusal)
        case InvalidRequest():
            return Problem(
                "too_large" if isinstance(error, TooLarge) else "invalid_request", str(error)
            )
        case VocabularyUnavailable():
            return Problem("unavailable", str(error))
        case DamagedState() | OSError():
            # The database is damaged, unreadable or closed. Another replica can answer.
            logger.warning("a call failed: %s", error)
            return Problem("unavailable", "this replica cannot read its state")
        case WorkerError():
            logger.error("a worker job failed: %s", error)
            return Problem("unavailable", "a worker process failed")
    logger.error("a call failed", exc_info=error)
    return Problem("internal_error", "the call failed; the coordinator's log has the cause")


class Router:
    def __init__(
        self,
        backend: Backend,
        transport: Transport,
        pool: WorkerPool,
        index: CatalogueIndex,
        get_vocabulary: VocabularySource = get_unavailable_vocabulary,
    ) -> None:
        self._backend = backend
        self._moves = transport.addresses.moves
        authenticator = self._authenticator = Authenticator(backend)
        queues = AnalystQueues(pool)
        parser = BodyParser(backend, queues, get_vocabulary)
        waiting_sites = WaitingSites(backend, transport)
        self.releases = ReleaseHandlers(
            backend, authenticator, waiting_sites, parser, queues, get_vocabulary
        )
        # By the digest of a body. Front ends cache the others; see `ParsedBody.is_expanded`.
        self.expanded_bodies: SizedCache[bytes, ParsedBody] = SizedCache(EXPANDED_BODY_CACHE_BYTES)
        library = LibraryHandlers(backend, authenticator, queues, get_vocabulary)
        self.routes: Routes = {
            **self.releases.get_routes(),
            **EstimateHandlers(backend, authenticator, parser, queues, get_vocabulary).get_routes(),
            **CatalogueHandlers(backend, authenticator, queues, index).get_routes(),
            **SavedReleaseHandlers(backend, authenticator, queues, get_vocabulary).get_routes(),
            **StatusHandlers(backend, authenticator, queues).get_routes(),
            **DatasetHandlers(backend, authenticator).get_routes(),
            **CodeHandlers(backend, authenticator, queues, get_vocabulary).get_routes(),
            **CohortDesignHandlers(
                backend, authenticator, queues, get_vocabulary, self.releases.read_document
            ).get_routes(),
            **library.get_routes(),
            **AnalystHandlers(backend, authenticator).get_routes(),
        }
        for route in ("POST /v1/releases", "POST /v1/estimates"):
            checked_handler = partial(self._run_request_handler, self.routes[route])
            self.routes[route] = partial(library.resolve_names, checked_handler)
        for route, handler in self.routes.items():
            self.routes[route] = partial(self._run_handler, handler)
        # These need no token, so they must not get a gate's refusal, which names sites.
        self.routes |= SignOnHandlers(backend, authenticator).get_routes()

    async def _run_request_handler(
        self, handler: Callable[[ApiRequest], Awaitable[ApiResponse]], request: ApiRequest
    ) -> ApiResponse:
        """Until the sites have reported, a lost schema version can make the request valid."""
        try:
            return await handler(request)
        except InvalidRequest:
            machine = self._backend.machine
            names = list(filter(machine.admission.gate.awaits_sites, machine.state.datasets))
            if names and request.body and (name := read_target(request.body)[0]) in names:
                machine.admission.gate.check_dataset(name)
            raise

    async def _run_handler(
        self, handler: Callable[[ApiRequest], Awaitable[ApiResponse]], request: ApiRequest
    ) -> ApiResponse:
        """While a gate is closed, lost entries can have created what `handler` does not find."""
        try:
            return await handler(request)
        except (Problem, Refused) as error:
            if _convert_error(error).code == "not_found":
                self._backend.machine.admission.gate.check_all_datasets()
            raise

    async def handle_call(self, call: ApiCall) -> ApiResponse:
        response = None
        try:
            response = await self._answer_with_body_cache(call)
        finally:  # A change can take effect although its caller disconnects.
            if isinstance(call, ApiRequest) and call.administrator:
                log_administrator_call(call, None if response is None else response.status)
        if self._moves:
            urls = {name: move.api_origin for name, move in sorted(self._moves.items())}
            header = {MOVED_REPLICAS_HEADER: urlencode(urls, safe=":/")}
            response.headers = {**response.headers, **header}
        return response

    async def _answer_with_body_cache(self, call: ApiCall) -> ApiResponse:
        if not isinstance(call, ApiRequest) or not call.body:
            return await self._answer_call(call)
        digest, size_bytes = sha256(call.body).digest(), len(call.body)
        if call.parsed_body is None:
            call.parsed_body = self.expanded_bodies.get(digest)
            call.is_body_cached = call.parsed_body is not None
        proposed_body = call.parsed_body
        response = await self._answer_call(call)
        if (parsed := call.parsed_body) is not None and parsed is not proposed_body:
            if parsed.is_expanded(size_bytes):
                size_bytes += sum(map(len, parsed.canonical.definitions))
                self.expanded_bodies.put(digest, parsed, size_bytes)
            else:
                response.parsed_body = parsed
        return response

    async def _answer_call(self, call: ApiCall) -> ApiResponse:
        try:
            return await self._dispatch_call(call)
        except Exception as error:
            return create_problem_response(_convert_error(error))

    async def _answer_write(self, request: ApiRequest) -> ApiResponse:
        """Log a refusal, so that a late copy of the call has no effect once its cause has ended."""
        try:
            return await self.routes[request.route](request)
        except (Problem, Refused, InvalidRequest) as error:
            problem, call = _convert_error(error), request.call
            if problem.code not in _LOGGED_CODES or self._backend.machine.has_outcome(call):
                raise
            detail = problem.detail.encode(errors="backslashreplace").decode()
            refusal = Refused(problem.code, detail).refusal
            outcome = await self._backend.submit_command(RecordOutcome(refusal=refusal), call)
            if outcome.refusal is not None:
                raise
        raise Problem("unavailable", "another copy of this call has taken effect; send it again")

    async def _dispatch_call(self, call: ApiCall) -> ApiResponse:
        if isinstance(call, ApiRequest):
            is_read = call.route.startswith("GET ") or call.route in _READING_POST_ROUTES
            is_write = call.call is not None and not is_read
            return await (self._answer_write if is_write else self.routes[call.route])(call)
        if isinstance(call, CheckAccess):
            await self._authenticator.check_access(call)
            return ApiResponse(204, {}, b"")
        return ApiResponse(200, {}, self.releases.read_document(call.release_id))
