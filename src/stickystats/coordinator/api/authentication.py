"""Identifies the caller of a request, and applies its rate limit."""

from contextlib import suppress
from typing import NamedTuple

from stickystats.coordinator.api.access_log import FailureLog
from stickystats.coordinator.api.backend import Backend, get_time_ms
from stickystats.coordinator.api.limits import RateLimiter
from stickystats.coordinator.api.messages import ApiRequest, CheckAccess
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.model import Refused
from stickystats.coordinator.state.numbering import is_override_unrecorded

# Per analyst and replica. A body costs one more token per BYTES_PER_TOKEN.
REQUESTS_PER_S = 100
REQUEST_BURST = 1000
BYTES_PER_TOKEN = 8192
REPEAT_TOKEN_COUNT = 0.2  # For a saved release that needs neither parsing nor a log entry.


class Caller(NamedTuple):
    name: str
    is_administrator: bool
    token_hash: bytes = b""


def _require_token(token_hash: bytes | None) -> bytes:
    if token_hash is None:
        raise Problem("unauthenticated", "the header `Authorization: Bearer TOKEN` is missing")
    return token_hash


def _count_unpaid_tokens(request: ApiRequest) -> int:
    """The result is negative if a chunked body was shorter than its `prepaid_bytes`."""
    paid_count = request.prepaid_bytes and 1 + request.prepaid_bytes // BYTES_PER_TOKEN
    return 1 + len(request.body) // BYTES_PER_TOKEN - paid_count


class Authenticator:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._limiter = RateLimiter(REQUESTS_PER_S, REQUEST_BURST)
        self._failures = FailureLog()

    async def authenticate_caller(self, request: ApiRequest) -> Caller:
        """Take the read barrier for `request`, check its token and apply the rate limit."""
        caller = await self.confirm_token(_require_token(request.token_hash))
        self._apply_rate_limit(caller, _count_unpaid_tokens(request))
        return caller

    async def identify_caller(self, request: ApiRequest) -> Caller:
        """As `authenticate_caller`, but from the local state, which may lack a revocation.

        Before anything is disclosed or changed, the token needs `confirm_token` or a log entry.
        """
        caller = await self._identify_token(_require_token(request.token_hash))
        self._apply_rate_limit(caller, _count_unpaid_tokens(request))
        return caller

    async def check_access(self, check: CheckAccess) -> None:
        """Raise what `identify_caller` would, and charge the body before it is buffered."""
        caller = await self._identify_token(_require_token(check.token_hash))
        self._apply_rate_limit(caller, 1 + check.body_size_bytes // BYTES_PER_TOKEN)
        if not check.body_size_bytes:
            self._limiter.refund_tokens(caller.name, 1)

    async def confirm_token(self, token_hash: bytes) -> Caller:
        await self._backend.wait_for_revocations()
        try:
            return self.check_local_token(token_hash)
        except Refused as error:
            if error.refusal.code == "unauthenticated":
                self._failures.log_failure("token_rejected", reason=error.refusal.detail)
            raise

    def discount_repeat(self, caller: Caller) -> None:
        self._limiter.refund_tokens(caller.name, 1 - REPEAT_TOKEN_COUNT)

    async def authenticate_administrator(self, request: ApiRequest) -> Caller:
        caller = await self.authenticate_caller(request)
        if not caller.is_administrator:
            self._failures.log_failure("call_forbidden", analyst=caller.name, route=request.route)
            raise Problem("forbidden", f"analyst {caller.name!r} is not an administrator")
        is_revocation = request.route.startswith("DELETE ") and request.route.endswith("/token")
        if not (request.route.startswith("GET ") or is_revocation):
            self._backend.require_site_reports()
        if not request.route.startswith("GET "):
            request.administrator = caller.name
        return caller

    async def _identify_token(self, token_hash: bytes) -> Caller:
        backend = self._backend
        if backend.has_leader() and not (
            backend.machine.state.cold_start or backend.is_awaiting_sites()
        ):
            with suppress(Refused):  # The local state may lack a new token.
                return self.check_local_token(token_hash)
        return await self.confirm_token(token_hash)

    def check_local_token(self, token_hash: bytes) -> Caller:
        machine = self._backend.machine
        if is_override_unrecorded(machine.state, self._backend.host.group.term):
            raise Refused("unavailable", "the coordinator resumes after an override of its quorum")
        name = machine.registry.analysts.check_token(token_hash, get_time_ms())
        return Caller(name, machine.state.analysts[name].is_administrator, token_hash)

    def _apply_rate_limit(self, caller: Caller, token_count: int) -> None:
        if caller.is_administrator:
            return
        name = caller.name
        delay_s = self._limiter.acquire_tokens(name, token_count, self._backend.loop.time())
        if delay_s:
            detail = (
                f"analyst {name!r} exceeded {REQUESTS_PER_S} requests a second, in bursts of "
                f"{REQUEST_BURST}; each {BYTES_PER_TOKEN} bytes of a body count as one more"
            )
            raise Problem("rate_limited", detail, retry_after_s=delay_s)
