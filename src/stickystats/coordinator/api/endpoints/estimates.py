"""`POST /v1/estimates`: what a release request would cost. It calls no site."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from typing import cast

import msgspec

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import releases as bodies
from stickystats.coordinator.api.endpoints.releases import MAX_SCHEMA_RETRIES
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.api.responses import (
    Problem,
    create_json_response,
    describe_earlier_release,
)
from stickystats.coordinator.server.canonicalization import CanonicalRequest
from stickystats.coordinator.server.precise_answers import PreciseAnswer, select_precise_answer
from stickystats.coordinator.server.summaries import (
    Forecast,
    forecast_binding_error,
    forecast_request,
)
from stickystats.coordinator.state.accounting.ledger import Demand
from stickystats.coordinator.state.admission.question_index import get_question_key
from stickystats.coordinator.state.admission.saved_release_lookup import (
    find_earlier_release,
    select_newest_release,
)
from stickystats.coordinator.state.archive import Archive, Saved, Unpublished
from stickystats.coordinator.state.commands import Admit, RecordEquivalentNetwork
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Refused, Request, get_source_digest
from stickystats.coordinator.state.redirects import follow_source
from stickystats.coordinator.state.registry.returning_rosters import (
    find_active_equivalent,
    list_equivalent_networks,
)
from stickystats.coordinator.state.registry.schemas import (
    find_schema_content,
    find_snapshot_version,
    list_approved_digests,
)
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.messages import DatasetView, Refusal
from stickystats.protocol.policy import check_columns
from stickystats.query.events.form import list_input_names
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.identity import get_release_id
from stickystats.query.schema.code_declarations import get_request_schema
from stickystats.query.schema.model import decode_cached_schema, decode_schema
from stickystats.query.statistics.codec import has_events
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.query.statistics.warnings import StatisticWarning


@lru_cache(maxsize=16)
def _read_column_names(schema: bytes) -> frozenset[str]:
    return frozenset(list_input_names(decode_schema(schema)))


def _iterate_site_views(
    machine: CoordinatorMachine, network_id: bytes
) -> Iterator[tuple[str, DatasetView, bytes]]:
    """Yield each site with its view and the schema of its snapshot, if those are known."""
    record = machine.archive.get_network(network_id).record
    dataset = machine.state.datasets[record.dataset]
    for site, snapshot in zip(record.sites, record.snapshots, strict=True):
        view = machine.registry.get_view(site, record.dataset)
        if (
            view is not None
            and snapshot in view.snapshots
            and (version := find_snapshot_version(dataset, view, snapshot))
        ):
            yield site, view, dataset.schemas[version - 1]


def _find_column_refusals(
    machine: CoordinatorMachine, canonical: CanonicalRequest, network_id: bytes
) -> dict[str, Refusal]:
    refusals = {}
    for site, view, schema in _iterate_site_views(machine, network_id):
        stored_names = _read_column_names(schema)
        order_columns = filter(stored_names.__contains__, canonical.order_columns)
        if names := set(canonical.columns) - stored_names:
            detail = f"unknown column {min(names)!r}: the site's snapshot has an older schema"
            refusals[site] = Refusal("site_policy", detail)
        elif refusal := check_columns(view.policy, order_columns):
            refusals[site] = refusal
    return refusals


def _group_sites_by_binding(
    machine: CoordinatorMachine, command: Admit, network_id: bytes
) -> dict[tuple[bytes, tuple[str | None, ...]], list[str]]:
    """Return the sites by the schema and vocabularies that they try, unless those are `command`'s.

    A site whose steward has not approved the request's vocabulary tries all others.
    """
    dataset, groups = machine.state.datasets[command.dataset], defaultdict(list)
    own_schema = dataset.schemas[command.schema_version - 1]
    own = (decode_cached_schema(own_schema).vocabulary,)
    for site, view, schema in _iterate_site_views(machine, network_id):
        digests = reversed(list_approved_digests(dataset, view))
        schemas = [find_schema_content(dataset, digest) or schema for digest in digests]
        approved = dict.fromkeys([decode_cached_schema(item).vocabulary for item in schemas])
        groups[schema, own if own[0] in approved else tuple(approved)].append(site)
    groups.pop((own_schema, own), None)
    return groups


def _find_policy_refusals(
    machine: CoordinatorMachine,
    command: Admit,
    request: Request,
    site_refusals: Mapping[str, Refusal],
) -> list[Refusal]:
    sites_by_refusal: dict[Refusal, list[str]] = defaultdict(list)
    refusals = dict(site_refusals)
    refusals |= machine.admission.policies.find_refusals(command, request)
    for site, refusal in refusals.items():
        sites_by_refusal[refusal].append(site)
    return [Refusal(key.code, key.detail, tuple(sites)) for key, sites in sites_by_refusal.items()]


def _must_move_pin(machine: CoordinatorMachine, command: Admit, release_id: bytes) -> bool:
    """Return whether admission would move `command` to a returning roster's network snapshot."""
    checks, dataset = machine.admission.checks, machine.state.datasets[command.dataset]
    network_id, is_pooled = checks.resolve_network(command), read_mechanism(command.definitions[0])
    equivalent = find_active_equivalent(machine.archive, dataset, network_id, bool(is_pooled))
    return equivalent is not None and not checks.has_live_target(release_id, command)


def _select_pin(archive: Archive, network_id: bytes, pinned_id: bytes | None) -> bytes:
    """Clients pin the estimate's `snapshot`, so it must select the request's schema version."""
    pinned_id = pinned_id or network_id
    versions = {archive.get_network(it).record.schema_version for it in (network_id, pinned_id)}
    return network_id if len(versions) == 1 else pinned_id


def _find_admission_refusals(
    machine: CoordinatorMachine, command: Admit, request: Request, demand: Demand
) -> list[Refusal]:
    checks: list[Callable[[], object]] = [
        partial(machine.admission.checks.check_versions, command, request.network_snapshot_id),
        partial(machine.registry.check_snapshots_are_live, request.network_snapshot_id),
        partial(machine.admission.mechanisms.check_request, request),
        partial(machine.admission.check_budgets, request, demand),
        partial(machine.admission.select_payer, request, demand),
    ]
    if request.release_id not in machine.state.requests:  # A waiting one keeps its roster.
        network_id = request.network_snapshot_id
        checks.insert(1, partial(machine.registry.check_roster_is_active, network_id))
    return _collect_refusals(checks)


def _collect_refusals(checks: Sequence[Callable[[], object]]) -> list[Refusal]:
    refusals = []
    for check in checks:
        try:
            check()
        except Refused as error:
            refusals.append(error.refusal)
    return refusals


def create_estimate(
    machine: CoordinatorMachine,
    command: Admit,
    statistic_ids: Sequence[bytes],
    forecasts: Sequence[Forecast],
    site_refusals: Mapping[str, Refusal],
    sufficient_digests: Sequence[bytes] = (),
) -> bodies.Estimate:
    """Changes nothing. `site_refusals` are those that admission does not foresee."""
    admission, network_id = machine.admission, machine.admission.checks.resolve_network(command)
    release_id = get_release_id(network_id, statistic_ids)
    with suppress(Refused):  # `create_request` raises it again.
        source_digest = get_source_digest(command.source)
        release_id = follow_source(machine.archive, release_id, source_digest, command.has_margin)
    release = machine.get_release(release_id)
    if not isinstance(release, Saved):
        admission.gate.check_dataset(command.dataset)  # The repair may still recover it.
    unpaid_costs: dict[bytes, int] = {}
    charged_ids: set[bytes] = set()
    earlier, cost = None, 0
    try:
        request = admission.create_request(command, network_id)
    except Refused as error:
        refusals = [error.refusal]
    else:
        uncharged_ids = admission.ledger.list_uncharged_ids(request)
        for statistic_id, statistic_cost in request.costs.items():
            if isinstance(release, Saved) or statistic_id not in uncharged_ids:
                charged_ids.add(statistic_id)
            else:
                unpaid_costs[statistic_id] = statistic_cost
        refusals = []
        if isinstance(release, Unpublished):
            refusals.append(admission.unpublished.get_refusal(release))
        elif not isinstance(release, Saved):
            earlier = find_earlier_release(machine.archive, request)
            earlier = select_newest_release(machine.archive, earlier, sufficient_digests)
            demand = admission.ledger.get_demand(request)
            cost = demand.uncharged.get_maximum()  # Different sites can pay different statistics.
            # An equal request that holds a reservation is joined without another admission.
            if not (isinstance(release, Request) and release.attempt):
                refusals += _find_admission_refusals(machine, command, request, demand)
            elif not release.active_requesters and release.analyst != command.analyst:
                refusals += _collect_refusals([partial(admission.select_payer, request, demand)])
            refusals += _find_policy_refusals(machine, command, request, site_refusals)
    return {
        "id": release_id.hex(),
        "snapshot": network_id.hex(),
        "saved": isinstance(release, Saved),
        "earlier": describe_earlier_release(earlier),
        "unit": machine.state.datasets[command.dataset].unit,
        "cost": format_amount(cost),
        "statistics": [
            {
                "definition": msgspec.Raw(definition),
                "description": forecast.description,
                "axis_indexes": forecast.axis_indexes,
                "cell_count": forecast.cell_count,
                **cast(bodies.StatisticCost, {forecast.unit: forecast.amount}),
                # A statistic that the request repeats is paid for once.
                "cost": format_amount(unpaid_costs.pop(statistic_id, 0)),
                "is_charged": statistic_id in charged_ids,
                "margin": forecast.margin,
                "site_margin": forecast.site_margin,
                "warnings": forecast.warnings,
            }
            for statistic_id, definition, forecast in zip(
                statistic_ids, command.definitions, forecasts, strict=True
            )
        ],
        "refusals": [
            {"code": item.code, "detail": item.detail, "sites": item.sites} for item in refusals
        ],
        "more_precise": None,
    }


class EstimateHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        parser: BodyParser,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
    ) -> None:
        self._get_vocabulary = get_vocabulary
        self._backend = backend
        self._authenticator = authenticator
        self._parser = parser
        self._queues = queues

    def get_routes(self) -> Routes:
        return {
            "POST /v1/estimates": self.estimate_release,
        }

    async def estimate_release(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        for _ in range(MAX_SCHEMA_RETRIES):
            command, parsed = await self._parser.build_command(caller, request)
            canonical = parsed.canonical
            dataset = self._backend.machine.registry.get_dataset(command.dataset)
            schema = get_request_schema(dataset.schemas, parsed.schema_version)
            network_id = self._backend.machine.admission.checks.resolve_network(command)
            if _must_move_pin(self._backend.machine, command, parsed.get_release_id(network_id)):
                # The analyst may pin the estimate's `snapshot`, so the log must have it.
                self._backend.machine.admission.gate.check_dataset(command.dataset)
                record = RecordEquivalentNetwork(command.dataset, network_id)
                await self._backend.apply_command(record, None)
                continue
            sites = self._backend.machine.archive.get_network(network_id).record.sites
            forecasts = await self._queues.run_job(
                caller.name,
                sum(map(len, canonical.definitions)),
                partial(forecast_request, canonical, len(sites), schema),
            )
            site_refusals = await self._find_site_refusals(command, canonical, network_id)
            machine = self._backend.machine
            if missing_sites := machine.registry.list_missing_sites(network_id):
                detail = f"the release lacks the dropped sites: {', '.join(missing_sites)}"
                forecasts[0].warnings.append(StatisticWarning("missing_sites", detail))
            if not machine.admission.checks.is_stale(
                command, machine.admission.checks.resolve_network(command)
            ):
                estimate = create_estimate(
                    *(machine, command, canonical.statistic_ids, forecasts, site_refusals),
                    parsed.sufficient_digests,
                )
                network_id = bytes.fromhex(estimate["snapshot"])
                pin = _select_pin(machine.archive, network_id, parsed.pinned_id)
                estimate["snapshot"] = pin.hex()
                estimate["more_precise"] = await self._find_precise_answer(
                    caller.name, canonical, network_id, estimate["saved"]
                )
                return create_json_response(estimate)
        raise Problem("unavailable", "the dataset's schema or roster changed during the request")

    async def _find_site_refusals(
        self, command: Admit, canonical: CanonicalRequest, network_id: bytes
    ) -> dict[str, Refusal]:
        """Return the refusals that depend on a site's schema or vocabulary."""
        machine, definitions = self._backend.machine, command.definitions
        if machine.archive.get_network(network_id).record.dataset != command.dataset:
            return {}
        refusals = _find_column_refusals(machine, canonical, network_id)
        if not any(map(has_events, definitions)):
            return refusals
        for binding, sites in _group_sites_by_binding(machine, command, network_id).items():
            job = partial(forecast_binding_error, definitions, *binding, self._get_vocabulary)
            if detail := await self._queues.run_job(
                command.analyst, sum(map(len, definitions)), job
            ):
                refusals = dict.fromkeys(sites, Refusal("site_policy", detail)) | refusals
        return refusals

    async def _find_precise_answer(
        self, analyst: str, request: CanonicalRequest, network_id: bytes, is_saved: bool
    ) -> PreciseAnswer | None:
        archive, definitions = self._backend.machine.archive, request.definitions
        network_ids = list_equivalent_networks(archive, network_id) or [network_id]
        keys = [get_question_key(item, definitions) for item in network_ids]
        if not (answers := [answer for key in keys for answer in archive.list_answers(key)]):
            return None
        site_count = len(archive.get_network(network_id).record.sites)
        arguments = (definitions, request.expected_counts, site_count, answers, is_saved)
        size_bytes = sum(map(len, definitions))
        return await self._queues.run_job(
            analyst, size_bytes, partial(select_precise_answer, *arguments)
        )
