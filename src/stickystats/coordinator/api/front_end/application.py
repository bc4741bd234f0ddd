"""The HTTP application of a front end, which passes each API request on to its replica."""

import time
from collections.abc import Callable, Sequence
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from stickystats.coordinator.api.front_end.bodies import BodyCache, read_body
from stickystats.coordinator.api.front_end.documents import DocumentSender
from stickystats.coordinator.api.front_end.openapi import get_description
from stickystats.coordinator.api.front_end.replica import ReplicaClient
from stickystats.coordinator.api.front_end.server import convert_response, set_authenticated
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    CheckAccess,
    ResponseSample,
)
from stickystats.coordinator.api.requests import parse_call
from stickystats.coordinator.api.responses import Problem, create_problem_response
from stickystats.coordinator.server.canonicalization import MAX_INLINE_BODY_BYTES
from stickystats.coordinator.state.registry.tokens import hash_token
from stickystats.query.limits import MAX_BODY_BYTES

CLIENT_CLOSED_STATUS = 499
ACCESS_CHECK_INTERVAL_S = 60.0
MAX_TRUSTED_TOKENS = 16_384
MAX_PUBLIC_BODY_BYTES = 16 << 10
_PUBLIC_ROUTES = frozenset(
    {
        "GET /healthz",
        "GET /readyz",
        "GET /v1/sign-on",
        "POST /v1/sign-on/authorizations",
        "POST /v1/sign-on/devices",
        "POST /v1/sessions",
    }
)
_RELEASE_REQUEST_ROUTES = ("POST /v1/releases", "POST /v1/estimates")


def _read_token_hash(request: web.Request) -> bytes | None:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return hash_token(token.strip()) if scheme.lower() == "bearer" and token.strip() else None


def _get_upload_size(request: web.Request) -> int:
    """Return the bytes to charge to the rate limit before the body is read; 0 for a small one."""
    size_bytes = request.content_length
    if size_bytes is None:
        size_bytes = request.content.total_bytes if request.content.is_eof() else MAX_BODY_BYTES
    return 0 if size_bytes <= MAX_INLINE_BODY_BYTES else min(size_bytes, MAX_BODY_BYTES)


class RequestForwarder:
    def __init__(self, replica: ReplicaClient) -> None:
        self.bodies = BodyCache()
        self._replica = replica
        self._documents = DocumentSender(replica)
        # By token hash: until when a request with a small body needs no `CheckAccess`.
        # The replica checks every request itself.
        self._trust_deadlines_s: dict[bytes | None, float] = {}

    async def forward_request(self, route: str, request: web.Request) -> web.StreamResponse:
        token_hash = _read_token_hash(request)
        try:
            response = await self._call_replica(route, request, token_hash)
            if response.release_id:
                return await self._documents.send_document(request, response)
        except Problem as problem:
            response = create_problem_response(problem)
        if response.status in (401, 429):
            self._trust_deadlines_s.pop(token_hash, None)
        if response.status == 401:
            set_authenticated(request, False)
        return convert_response(response)

    async def _call_replica(
        self, route: str, request: web.Request, token_hash: bytes | None
    ) -> ApiResponse:
        has_body = request.body_exists and request.method in ("POST", "PUT", "PATCH")
        if route in _PUBLIC_ROUTES:
            # `Call-Id` is ignored, since the outcome of each id takes space on disk.
            body = await read_body(request, MAX_PUBLIC_BODY_BYTES) if has_body else b""
            return await self._replica.call_api(ApiRequest(route, None, {}, {}, None, body))
        prepaid_bytes = _get_upload_size(request) if has_body else 0
        if prepaid_bytes or time.monotonic() >= self._trust_deadlines_s.get(token_hash, 0):
            response = await self._replica.call_api(CheckAccess(token_hash, prepaid_bytes))
            if response.status >= 400:
                return response
            if len(self._trust_deadlines_s) >= MAX_TRUSTED_TOKENS:  # Each session adds one.
                self._trust_deadlines_s.clear()
            self._trust_deadlines_s[token_hash] = time.monotonic() + ACCESS_CHECK_INTERVAL_S
        set_authenticated(request, True)
        body = await read_body(request) if has_body else b""
        # Of a repeated parameter, the first value counts.
        query = (
            {name: request.query[name] for name in request.query} if request.query_string else {}
        )
        key = request.headers.get("Idempotency-Key")
        call = ApiRequest(route, token_hash, dict(request.match_info), query, key, body)
        call.prepaid_bytes = prepaid_bytes
        if (call_id := request.headers.get("Call-Id")) is not None:
            call.call = parse_call(call_id, call)
        if body and route in _RELEASE_REQUEST_ROUTES:
            self.bodies.attach_parsed_body(call)
        response = await self._replica.call_api(call)
        if response.parsed_body is not None:
            self.bodies.add_parsed_body(body, response.parsed_body)
        return response


def create_application(
    routes: Sequence[str],
    forwarder: RequestForwarder,
    on_response: Callable[[ResponseSample], None],
) -> web.Application:
    """`routes` are those of the replica's `Router`."""

    @web.middleware
    async def measure_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        start_s, status = time.monotonic(), CLIENT_CLOSED_STATUS
        try:
            response = await handler(request)
            status = response.status
            return response
        except Exception as error:
            status = error.status if isinstance(error, web.HTTPException) else 500
            raise
        finally:
            # The pattern, not the path: labels are bounded and hold nothing that a client chose.
            matched = request.match_info.route
            route = f"{matched.method} {matched.resource.canonical}" if matched.resource else "none"
            on_response(ResponseSample(route, status, time.monotonic() - start_s))

    application = web.Application(middlewares=[measure_request])
    for route in routes:
        method, path = route.split()
        application.add_routes([web.route(method, path, partial(forwarder.forward_request, route))])
    application.add_routes([web.get("/v1/openapi.json", get_description)])
    return application
