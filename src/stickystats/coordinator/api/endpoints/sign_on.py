"""`/v1/sign-on` and `/v1/sessions`: single sign-on for the console and for `stickystats login`.

The caller holds the state of a sign-in in progress, so each step can go to another replica.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from typing import TYPE_CHECKING, cast

import msgspec

from stickystats.coordinator.api.access_log import FailureLog, log_event
from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend, get_time_ms
from stickystats.coordinator.api.bodies import sign_on as bodies
from stickystats.coordinator.api.bodies.outcomes import Status
from stickystats.coordinator.api.limits import RateLimiter
from stickystats.coordinator.api.messages import ApiRequest, ApiResponse, Routes
from stickystats.coordinator.api.requests import read_json
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.state.commands import CloseSession, OpenSession, RemoveRole
from stickystats.coordinator.state.registry.sign_on import get_settings
from stickystats.coordinator.state.registry.tokens import create_token, hash_token
from stickystats.coordinator.state.sign_on_settings import SignOnSettings
from stickystats.protocol.times import format_time

if TYPE_CHECKING:
    from stickystats.coordinator.api.identity_provider import Claims, IdentityProvider

PROVIDER_MODULE = "stickystats.coordinator.api.identity_provider"
# Per replica. These calls need no token, and each makes several calls to the provider.
SIGN_IN_CALLS_PER_S = 20
SIGN_IN_CALL_BURST = 100


class SignOnHandlers:
    def __init__(self, backend: Backend, authenticator: Authenticator) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._limiter = RateLimiter(SIGN_IN_CALLS_PER_S, SIGN_IN_CALL_BURST)
        self._failures = FailureLog()

    def get_routes(self) -> Routes:
        return {
            "GET /v1/sign-on": self.get_sign_on,
            "POST /v1/sign-on/authorizations": self.create_authorization,
            "POST /v1/sign-on/devices": self.authorize_device,
            "POST /v1/sessions": self.open_session,
            "DELETE /v1/sessions/current": self.close_session,
        }

    async def get_sign_on(self, request: ApiRequest) -> ApiResponse:
        await self._backend.wait_for_read_barrier()
        settings = self._backend.machine.state.sign_on
        issuer = None if settings is None else settings.issuer
        return create_json_response(bodies.SignOn(is_enabled=settings is not None, issuer=issuer))

    async def create_authorization(self, request: ApiRequest) -> ApiResponse:
        fields = read_json(request, bodies.NewAuthorization)
        settings = await self._admit_call()
        with self._log_failure({"flow": "code", "issuer": settings.issuer}):
            provider = await _discover_provider(settings)
        state, code_verifier = create_token(), create_token()
        url = provider.build_authorization_url(
            fields.redirect_uri, state, code_verifier, fields.requires_login
        )
        body: bodies.Authorization = {
            "url": url,
            "issuer": settings.issuer,
            "requires_iss": provider.metadata.authorization_response_iss_parameter_supported,
            "state": state,
            "code_verifier": code_verifier,
        }
        return create_json_response(body)

    async def authorize_device(self, request: ApiRequest) -> ApiResponse:
        settings, code_verifier = await self._admit_call(), create_token()
        with self._log_failure({"flow": "device", "issuer": settings.issuer}):
            provider = await _discover_provider(settings)
            fields = msgspec.structs.asdict(await provider.authorize_device(code_verifier))
        body = cast(bodies.DeviceAuthorization, fields | {"code_verifier": code_verifier})
        return create_json_response(body)

    async def open_session(self, request: ApiRequest) -> ApiResponse:
        grant: bodies.Grant = read_json(request, bodies.Grant)  # type: ignore[arg-type]
        settings = await self._admit_call()
        log_fields = {"flow": str(grant.__struct_config__.tag), "issuer": settings.issuer}
        with self._log_failure(log_fields):
            claims = await self._redeem_grant(settings, grant, log_fields)
            if isinstance(claims, str):
                return create_json_response(Status(status=claims), 202)
            log_fields["subject"] = claims.subject
            session = await self._submit_sign_in(settings, claims)
        log_event("signed_in", analyst=session["name"], role=session["role"], **log_fields)
        return create_json_response(session)

    async def close_session(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        if caller.token_hash not in self._backend.machine.state.analyst_sessions:
            raise Problem("invalid_request", "the bearer token is not that of a session")
        await self._backend.apply_command(CloseSession(caller.token_hash), None)
        log_event("signed_out", analyst=caller.name)
        return ApiResponse(204, {}, b"")

    @contextmanager
    def _log_failure(self, fields: dict[str, str]) -> Iterator[None]:
        try:
            yield
        except Problem as problem:
            self._failures.log_failure("sign_in_failed", reason=problem.detail, **fields)
            raise
        except asyncio.CancelledError:
            self._failures.log_failure("sign_in_failed", reason="the caller disconnected", **fields)
            raise

    async def _admit_call(self) -> SignOnSettings:
        if delay_s := self._limiter.acquire_tokens("", 1, self._backend.loop.time()):
            detail = f"this replica serves {SIGN_IN_CALLS_PER_S} sign-in calls a second"
            raise Problem("rate_limited", detail, retry_after_s=delay_s)
        await self._backend.wait_for_revocations()
        return get_settings(self._backend.machine.state)

    async def _redeem_grant(
        self, settings: SignOnSettings, grant: bodies.Grant, log_fields: dict[str, str]
    ) -> "Claims | str":
        if isinstance(grant, bodies.CodeGrant):
            if grant.issuer != settings.issuer:
                detail = f"the code is not from the issuer {settings.issuer!r}"
                raise Problem("unauthenticated", detail)
            provider = await _discover_provider(settings)
            tokens = await provider.redeem_code(grant.code, grant.redirect_uri, grant.code_verifier)
        else:
            try:
                provider = await _discover_provider(settings)
                result = await provider.redeem_device_code(grant.device_code, grant.code_verifier)
            except Problem as problem:
                if problem.code != "unavailable":
                    raise
                # After a 503, a client would poll again at once, which RFC 8628 forbids.
                self._failures.log_failure("sign_in_failed", reason=problem.detail, **log_fields)
                return "slow_down"
            if isinstance(result, str):
                return result
            tokens = result
        find_name = partial(self._backend.machine.registry.sign_on.find_name, settings.issuer)
        return await provider.fetch_claims(tokens, lambda subject: find_name(subject) is not None)

    async def _submit_sign_in(self, settings: SignOnSettings, claims: "Claims") -> bodies.Session:
        backend, token, opened_ms = self._backend, create_token(), get_time_ms()
        name = backend.machine.registry.sign_on.find_name(settings.issuer, claims.subject)
        user = name or claims.name or claims.subject
        if (role := settings.select_role(claims.groups)) is None:
            if name is not None:
                removal = RemoveRole(settings.settings_id, claims.subject, claims.issued_ms)
                await backend.apply_command(removal, None)
            detail = f"the `{settings.groups_claim}` of {user!r} include none with a role"
            raise Problem("forbidden", detail)
        command = OpenSession(
            settings.settings_id,
            claims.subject,
            claims.issued_ms,
            role == "administrator",
            hash_token(token),
            opened_ms,
            claims.name,
            hash_token(create_token()),
        )
        await backend.apply_command(command, None)
        if (session := backend.machine.state.analyst_sessions.get(command.session_hash)) is None:
            name = backend.machine.registry.sign_on.find_name(settings.issuer, claims.subject)
            account = backend.machine.state.analysts.get(name or "")
            if account and account.is_administrator and not command.is_administrator:
                detail = (
                    f"{name!r} is the only administrator, so it cannot be demoted, and the "
                    f"`{settings.groups_claim}` of {user!r} include no administrator group"
                )
                raise Problem("forbidden", detail)
            raise Problem("unauthenticated", "the session was ended as it began; sign in again")
        expires_at = format_time(session.expires_ms)
        return {"name": session.analyst, "role": role, "token": token, "expires_at": expires_at}


async def _discover_provider(settings: SignOnSettings) -> "IdentityProvider":
    # The first import takes long enough to delay heartbeats, so it runs on a thread.
    module = await asyncio.to_thread(import_module, PROVIDER_MODULE)
    provider: IdentityProvider = await module.discover_provider(settings)
    return provider
