"""`/v1/analysts` and `/v1/me`: analysts, their quotas and their tokens."""

import secrets
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend, get_time_ms
from stickystats.coordinator.api.bodies import analysts as bodies
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.requests import read_json
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.state.accounting.quotas import get_quota_limit
from stickystats.coordinator.state.commands import (
    DEFAULT_QUOTA,
    ConfirmToken,
    CreateAnalyst,
    LinkIdentity,
    Quota,
    SetQuota,
    SetToken,
    UpdateQuota,
)
from stickystats.coordinator.state.model import Account, Analyst
from stickystats.coordinator.state.registry.analysts import get_token_state
from stickystats.coordinator.state.registry.tokens import create_token, hash_token
from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.times import format_time
from stickystats.query.errors import quote_input

MAX_EXPIRY_YEAR = 9998  # Its times are valid in every zone.
LINK_ID_BYTES = 16


def describe_account(account: Account | None) -> bodies.Account:
    account = account or Account()
    return {"charged": format_amount(account.charged), "reserved": format_amount(account.reserved)}


def parse_quota_total(dataset: str, total: Any) -> str | None:
    if total is None:
        return None
    text = str(total) if isinstance(total, str | int | Decimal) else quote_input(total)
    try:
        return text if text == DEFAULT_QUOTA else format_amount(parse_amount(text))
    except ValueError as error:
        raise Problem("invalid_request", f"quota of {quote_input(dataset)}: {error}") from None


def _parse_quota(quota: Mapping[str, Any], is_administrator: bool) -> Quota:
    if is_administrator and any(total is not None for total in quota.values()):
        raise Problem("invalid_request", "an administrator has no quota")
    return {dataset: parse_quota_total(dataset, total) for dataset, total in quota.items()}


def _get_expiry_ms(fields: bodies.NewToken) -> int | None:
    if fields.expires_at is None:
        return None
    expiry_ms = int(fields.expires_at.timestamp() * 1000)
    if expiry_ms <= get_time_ms() or fields.expires_at.year > MAX_EXPIRY_YEAR:
        raise Problem(
            "invalid_request",
            f"`expires_at` must be in the future, and in {MAX_EXPIRY_YEAR} at the latest, "
            f"got {fields.expires_at.isoformat()}",
        )
    return expiry_ms


class AnalystHandlers:
    def __init__(self, backend: Backend, authenticator: Authenticator) -> None:
        self._backend = backend
        self._authenticator = authenticator

    def get_routes(self) -> Routes:
        return {
            "GET /v1/me": self.get_caller,
            "GET /v1/analysts": self.list_analysts,
            "POST /v1/analysts": self.create_analyst,
            "GET /v1/analysts/{name:[^/]+}": self.get_analyst,
            "PUT /v1/analysts/{name:[^/]+}/quota": self.set_quota,
            "PATCH /v1/analysts/{name:[^/]+}/quota": self.update_quota,
            "POST /v1/analysts/{name:[^/]+}/token": self.replace_token,
            "DELETE /v1/analysts/{name:[^/]+}/token": self.revoke_token,
            "POST /v1/analysts/{name:[^/]+}/token/confirm": self.confirm_token,
            "PUT /v1/analysts/{name:[^/]+}/identity": self.link_identity,
        }

    async def get_caller(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        return create_json_response(self._describe_analyst(caller.name))

    async def list_analysts(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        names = sorted(self._backend.machine.state.analysts)
        return create_json_response(
            bodies.Analysts(analysts=list(map(self._describe_analyst, names)))
        )

    async def create_analyst(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        fields = read_json(request, bodies.NewAnalyst)
        quota = _parse_quota(fields.quota or {}, fields.is_administrator)
        token = create_token()
        command = CreateAnalyst(
            fields.name,
            hash_token(token),
            fields.is_administrator,
            quota,
            has_default_quota=not fields.is_administrator,
            token_expires_ms=_get_expiry_ms(fields),
        )
        await self._backend.apply_command(command, request.call)
        return create_json_response(bodies.Token(name=fields.name, token=token))

    async def get_analyst(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        return create_json_response(self._describe_analyst(request.match_info["name"]))

    async def set_quota(self, request: ApiRequest) -> ApiResponse:
        return await self._change_quota(request, SetQuota)

    async def update_quota(self, request: ApiRequest) -> ApiResponse:
        return await self._change_quota(request, UpdateQuota)

    async def _change_quota(
        self, request: ApiRequest, command_type: type[SetQuota | UpdateQuota]
    ) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        # The log refuses an unknown name, so that a late copy of this call is refused too.
        analyst = self._backend.machine.state.analysts.get(name)
        is_administrator = analyst is not None and analyst.is_administrator
        try:
            quota = _parse_quota(read_json(request, dict[str, Any]), is_administrator)
        except Problem:
            self._get_registered_analyst(name)  # 404 precedes 400.
            raise
        return await self._change_analyst(request, command_type(name, quota))

    async def replace_token(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name, token = request.match_info["name"], create_token()
        fields = read_json(request, bodies.NewToken) if request.body else bodies.NewToken()
        await self._backend.apply_command(
            SetToken(name, hash_token(token), _get_expiry_ms(fields)), request.call
        )
        return create_json_response(bodies.Token(name=name, token=token))

    async def revoke_token(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        # The expiry stays readable, so that a later token can be given the same one.
        expiry_ms = self._get_registered_analyst(name).token_expires_ms
        return await self._change_analyst(request, SetToken(name, None, expiry_ms))

    async def confirm_token(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        return await self._change_analyst(request, ConfirmToken(request.match_info["name"]))

    async def link_identity(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        self._get_registered_analyst(name)  # 404 precedes 400.
        subject, link_id = (
            read_json(request, bodies.NewIdentity).subject,
            secrets.token_bytes(LINK_ID_BYTES),
        )
        return await self._change_analyst(request, LinkIdentity(name, subject, link_id))

    async def _change_analyst(
        self,
        request: ApiRequest,
        command: SetQuota | UpdateQuota | SetToken | ConfirmToken | LinkIdentity,
    ) -> ApiResponse:
        await self._backend.apply_command(command, request.call)
        return create_json_response(self._describe_analyst(command.name))

    def _get_registered_analyst(self, name: str) -> Analyst:
        """The 404 for another spelling of `name` gives the registered one."""
        analysts = self._backend.machine.registry.analysts
        equivalent_name = analysts.find_equivalent_name(name)
        if equivalent_name is not None and name not in self._backend.machine.state.analysts:
            detail = f"there is no analyst {name!r}; did you mean {equivalent_name!r}?"
            raise Problem("not_found", detail)
        return analysts.get_analyst(name)

    def _describe_analyst(self, name: str) -> bodies.Analyst:
        machine = self._backend.machine
        analyst = self._get_registered_analyst(name)
        expiry_ms, identity = analyst.token_expires_ms, analyst.identity
        return {
            "name": name,
            "is_administrator": analyst.is_administrator,
            "is_revoked": analyst.token_hash is None,
            "token_state": get_token_state(analyst, get_time_ms()),
            "token_expires_at": None if expiry_ms is None else format_time(expiry_ms),
            "identity": None
            if identity is None
            else {"issuer": identity.issuer, "subject": identity.subject},
            "quota": {
                dataset: self._describe_quota(name, analyst, dataset)
                for dataset in machine.state.datasets
            },
        }

    def _describe_quota(self, name: str, analyst: Analyst, dataset: str) -> bodies.QuotaAccount:
        ledger = self._backend.machine.admission.ledger
        charged = ledger.quotas.get_account(name, dataset).charged
        account = Account(charged, ledger.quotas.get_pending_amount(name, dataset))
        total = ledger.quotas.get_total(name, dataset)
        return {
            "total": None if total is None else format_amount(total),
            **describe_account(account),
            "is_default": get_quota_limit(analyst, dataset) == DEFAULT_QUOTA,
        }
