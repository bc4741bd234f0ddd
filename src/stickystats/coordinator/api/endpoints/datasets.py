"""`/v1/datasets` and `/v1/rosters`."""

from collections import defaultdict
from contextlib import suppress
from typing import cast

import msgspec

from stickystats.coordinator.api.authentication import Authenticator, Caller
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import datasets as bodies
from stickystats.coordinator.api.endpoints.analysts import describe_account, parse_quota_total
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.requests import parse_id, read_json
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.commit.site_states import get_site_state
from stickystats.coordinator.state.admission.group_versions import get_group_version
from stickystats.coordinator.state.commands import DEFAULT_QUOTA, SetDefaultMargin, SetDefaultQuota
from stickystats.coordinator.state.model import Account, Refused
from stickystats.coordinator.state.registry.default_margin import get_default_margin
from stickystats.privacy.amounts import convert_rho, format_amount
from stickystats.protocol.analyst_names import get_name_key
from stickystats.protocol.messages import Policy
from stickystats.protocol.policy import get_policy_fields
from stickystats.query.errors import quote_input
from stickystats.query.schema.code_declarations import get_request_schema
from stickystats.runtime.host import get_monotonic_ms

ROSTER_FORMAT = 1
DEFAULT_DELTA = 1e-6


def _describe_policy(policy: Policy, caller: Caller) -> bodies.Policy:
    """An analyst does not learn which other analysts a site has blocked."""
    names = [
        name
        for name in policy.blocked_analysts
        if caller.is_administrator or get_name_key(name) == get_name_key(caller.name)
    ]
    return cast(bodies.Policy, get_policy_fields(policy) | {"blocked_analysts": names})


def _get_delta(request: ApiRequest) -> float:
    if (text := request.query.get("delta")) is None:
        return DEFAULT_DELTA
    with suppress(ValueError):
        if 0 < (delta := float(text)) < 1:
            return delta
    raise Problem("invalid_request", f"`delta` must be between 0 and 1, got {quote_input(text)}")


class DatasetHandlers:
    def __init__(self, backend: Backend, authenticator: Authenticator) -> None:
        self._backend = backend
        self._authenticator = authenticator

    def get_routes(self) -> Routes:
        return {
            "GET /v1/datasets": self.list_datasets,
            "GET /v1/datasets/{name}": self.get_dataset,
            "PUT /v1/datasets/{name}/default-quota": self.set_default_quota,
            "DELETE /v1/datasets/{name}/default-quota": self.reset_default_quota,
            "PUT /v1/datasets/{name}/default-margin": self.set_default_margin,
            "GET /v1/rosters/{id}": self.get_roster,
        }

    async def list_datasets(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        names, delta = sorted(self._backend.machine.state.datasets), _get_delta(request)
        datasets = [self._describe_dataset(caller, name, delta) for name in names]
        return create_json_response(bodies.Datasets(datasets=datasets))

    async def get_dataset(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        name = request.match_info["name"]
        return create_json_response(self._describe_dataset(caller, name, _get_delta(request)))

    async def set_default_quota(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        self._backend.machine.registry.get_dataset(name)
        fields = read_json(request, bodies.NewDefaultQuota)
        total = parse_quota_total(name, fields.total)
        await self._backend.apply_command(SetDefaultQuota(name, total), request.call)
        return create_json_response(self._describe_default_quota(name))

    async def reset_default_quota(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        await self._backend.apply_command(SetDefaultQuota(name, DEFAULT_QUOTA), request.call)
        return create_json_response(self._describe_default_quota(name))

    async def set_default_margin(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_administrator(request)
        name = request.match_info["name"]
        self._backend.machine.registry.get_dataset(name)
        command = SetDefaultMargin(name, read_json(request, bodies.NewDefaultMargin).margin)
        await self._backend.apply_command(command, request.call)
        return create_json_response(get_default_margin(self._backend.machine, name))

    async def get_roster(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_caller(request)
        text = request.match_info["id"]
        try:
            roster = self._backend.machine.archive.get_roster(parse_id(text) or b"")
        except KeyError:
            raise Problem("not_found", f"there is no roster {quote_input(text)}") from None
        members: list[bodies.Member] = [
            {
                "name": member.name,
                "signing_key": member.signing_key.hex(),
                "exchange_key": member.exchange_key.hex(),
            }
            for member in roster.members
        ]
        body: bodies.Roster = {
            "format": ROSTER_FORMAT,
            "id": text.lower(),
            "dataset": roster.dataset,
            "lineage": roster.lineage.hex(),
            "version": roster.version,
            "members": members,
        }
        return create_json_response(body)

    def _describe_dataset(self, caller: Caller, name: str, delta: float) -> bodies.Dataset:
        machine = self._backend.machine
        dataset = machine.registry.get_dataset(name)
        network_id, schema_version = dataset.network_snapshot_id, len(dataset.schemas)
        if network_id is not None:
            schema_version = machine.archive.get_network(network_id).record.schema_version
        if machine.registry.list_outdated_sites(name) or not machine.admission.gate.is_open(name):
            network_id = None  # A client would pin it as the current snapshot.
        self._backend.host.wake()
        mechanisms = machine.admission.mechanisms
        site_names = machine.archive.get_roster(dataset.roster_id).site_names
        accounts = dataset.accounts
        return {
            "name": name,
            "unit": dataset.unit,
            "schema": msgspec.Raw(get_request_schema(dataset.schemas, schema_version)),
            "snapshot": None if network_id is None else network_id.hex(),
            "unavailable_reason": self._get_unavailable_reason(name),
            "roster": dataset.roster_id.hex(),
            "pooled_max_colluding": mechanisms.get_max_colluding(dataset.roster_id),
            "default_quota": self._describe_default_quota(name),
            "default_margin": get_default_margin(machine, name),
            "sites": [
                self._describe_site(caller, site, name, accounts.get(site), delta)
                for site in site_names
            ],
        }

    def _get_unavailable_reason(self, name: str) -> str | None:
        machine = self._backend.machine
        dataset = machine.registry.get_dataset(name)
        try:
            machine.registry.resolve_network(name, None)
            machine.registry.check_dataset_is_open(name)
            machine.admission.gate.check_dataset(name)
        except Refused as error:
            if machine.archive.get_roster(dataset.roster_id).members:
                return error.refusal.detail
            sites_by_step: dict[str, list[str]] = defaultdict(list)
            for site in error.refusal.sites:
                view = machine.registry.get_view(site, name)
                if view is None or dataset.proposed_roster_id not in view.roster_ids:
                    sites_by_step["approve this dataset"].append(site)
                elif view.current_snapshot is None:
                    sites_by_step["publish a snapshot"].append(site)
            reasons = [
                f"the stewards of {', '.join(sites)} have yet to {step}"
                for step, sites in sites_by_step.items()
            ]
            return "; ".join(reasons) or error.refusal.detail
        return None

    def _describe_default_quota(self, name: str) -> bodies.DefaultQuota:
        machine = self._backend.machine
        total = machine.admission.ledger.quotas.get_default_total(name)
        return {
            "total": None if total is None else format_amount(total),
            "is_automatic": machine.state.datasets[name].default_quota == DEFAULT_QUOTA,
        }

    def _describe_site(
        self, caller: Caller, site: str, dataset_name: str, account: Account | None, delta: float
    ) -> bodies.DatasetSite:
        registry = self._backend.machine.registry
        dataset, view = registry.get_dataset(dataset_name), registry.get_view(site, dataset_name)
        snapshot = None if view is None else view.snapshots.get(view.current_snapshot or "")
        total = dataset.totals.get(site, 0)
        coordinator = self._backend.host.application
        link = coordinator.get_link(site)
        fields: bodies.DatasetSite = {
            "name": site,
            "state": get_site_state(coordinator, site, dataset_name, get_monotonic_ms()),
            "snapshot": None if view is None else view.current_snapshot,
            "as_of": None if snapshot is None else snapshot.as_of,
            "version": link.package_version,
            "protocol_version": get_group_version(self._backend.machine.state, site),
            "is_drifted": dataset_name in link.drifted_datasets,
            "budget": {
                "unit": dataset.unit,
                "total": format_amount(total),
                **describe_account(account),
            },
            "policy": None if view is None else _describe_policy(view.policy, caller),
            "pooled_max_colluding": None if view is None else view.policy.pooled_max_colluding,
        }
        if dataset.unit == "rho":
            fields["approximate"] = {
                "delta": delta,
                "total_epsilon": convert_rho(total, delta),
                "charged_epsilon": convert_rho(account.charged if account else 0, delta),
            }
        return fields
