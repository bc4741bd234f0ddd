"""Canonicalizes the unresolved requests again, on the leader; see `state.supersession`."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import NamedTuple

from msgspec.structs import asdict, replace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state.commands import ResolvedForm, ResolveRequest
from stickystats.coordinator.state.lost_rosters import list_successor_network_ids
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request, get_source_digest
from stickystats.coordinator.state.restrictions import list_older_schemas
from stickystats.query.errors import InvalidRequest
from stickystats.query.form_version import get_form_version
from stickystats.query.identity import get_release_id
from stickystats.query.limits import MAX_REQUEST_DEFINITION_BYTES
from stickystats.query.pooled import PooledMechanism
from stickystats.query.pricing import get_definition_cost
from stickystats.query.request import Pooling
from stickystats.query.restriction import restrict_definitions
from stickystats.runtime.pool import WorkerError, WorkerPool

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.25
MAX_CONCURRENT_REQUESTS = 32


class _Target(NamedTuple):
    """What a request's canonical form depends on, on its new network snapshot."""

    schema: bytes
    pooling: Pooling
    inherited_schemas: dict[tuple[int, int], bytes]  # By inherited context.
    older_schemas: dict[bytes, bytes]  # By digest; see `state.restrictions`.
    # Each network snapshot id, schema and pooling of `ResolvedForm.recovered_ids`.
    recovered_targets: list[tuple[bytes, bytes, Pooling]]


def create_resolution_job(
    machine: CoordinatorMachine, request: Request
) -> Callable[[], ResolveRequest]:
    dataset, network_id = machine.state.datasets[request.dataset], request.target_network_id
    network = machine.archive.get_network(network_id)
    schema_version, site_count = network.record.context
    mechanism = machine.admission.mechanisms.get_current(network_id)
    target = _Target(
        dataset.schemas[schema_version - 1],
        Pooling(dataset.unit, site_count, mechanism, get_form_version(dataset.lineage)),
        {
            context: dataset.schemas[context[0] - 1]
            for context in machine.archive.list_inherited_contexts(network_id)
        },
        list_older_schemas(machine.registry, network),
        _list_recovered_targets(machine, request) if request.requires_charged_draws else [],
    )
    empty = ResolvedForm(request.release_id, network_id, ())
    return partial(_resolve_sources, empty, tuple(request.sources), target)


def _list_recovered_targets(
    machine: CoordinatorMachine, request: Request
) -> list[tuple[bytes, bytes, Pooling]]:
    dataset, archive, targets = machine.state.datasets[request.dataset], machine.archive, []
    form_version = get_form_version(dataset.lineage)
    for network_id in list_successor_network_ids(archive, request):
        schema_version, site_count = archive.get_network(network_id).record.context
        for max_colluding in archive.list_pooled_thresholds(network_id) or [0]:
            mechanism = PooledMechanism(network_id.hex(), site_count, max_colluding)
            pooling = Pooling(dataset.unit, site_count, mechanism, form_version)
            targets.append((network_id, dataset.schemas[schema_version - 1], pooling))
    return targets


def _resolve_sources(
    empty: ResolvedForm, sources: tuple[bytes, ...], target: _Target
) -> ResolveRequest:
    """`sex <> 'male'` and `sex = 'female'` can share a request, and differ under a new schema."""
    forms: dict[object, ResolvedForm] = {}
    size_bytes = 0
    for source in sources:
        form = _resolve_source(empty, source, target)
        if (form.definitions, form.inherited_ids) not in forms:
            size_bytes += sum(map(len, form.definitions))
            form = form if size_bytes <= MAX_REQUEST_DEFINITION_BYTES else empty
        form = forms.get(key := (form.definitions, form.inherited_ids), form)
        forms[key] = replace(form, source_digests=(*form.source_digests, get_source_digest(source)))
    first, *others = forms.values() or [empty]
    return ResolveRequest(**asdict(first), other_forms=tuple(others))


def _resolve_source(empty: ResolvedForm, source: bytes, target: _Target) -> ResolvedForm:
    schema, pooling, inherited_schemas, older_schemas, recovered_targets = target
    inherited_ids, recovered_ids = [], []
    for network_id, recovered_schema, recovered_pooling in recovered_targets:
        with suppress(InvalidRequest):
            result = canonicalize_body(source, recovered_schema, recovered_pooling)
            recovered_ids.append(get_release_id(network_id, result.statistic_ids))
    for context, inherited_schema in inherited_schemas.items():
        inherited_pooling = Pooling(pooling.unit, context[1], None, pooling.form_version)
        with suppress(InvalidRequest):
            result = canonicalize_body(source, inherited_schema, inherited_pooling)
            release_id = get_release_id(empty.network_snapshot_id, result.statistic_ids)
            inherited_ids.append((release_id, context))
    form = replace(empty, inherited_ids=tuple(inherited_ids), recovered_ids=tuple(recovered_ids))
    try:
        result = canonicalize_body(source, schema, pooling)
        costs = tuple(get_definition_cost(item, pooling.unit) for item in result.definitions)
        ids = restrict_definitions(result.definitions, schema, older_schemas)
    except InvalidRequest:
        return form
    return replace(
        form,
        definitions=result.definitions,
        costs=costs,
        value_count=result.value_count,
        restricted_ids=tuple(ids.items()),
    )


async def resolve_requests(backend: Backend, pool: WorkerPool) -> None:
    """Run until cancelled."""

    async def submit_result(job: Callable[[], ResolveRequest]) -> None:
        try:
            await backend.submit_command(await pool.run_job(job, is_heavy=True))
        except (WorkerError, Problem) as error:
            logger.warning("resolving a superseded request failed, and is repeated: %s", error)
            await asyncio.sleep(POLL_INTERVAL_S)

    def create_jobs() -> list[Callable[[], ResolveRequest]]:
        machine = backend.machine
        is_sweeping = any(item.is_superseding for item in machine.state.datasets.values())
        if backend.host.application.driver is None or is_sweeping:
            return []
        needs_dropped_site = machine.admission.supersession.needs_dropped_site
        requests = machine.admission.queue.unresolved.values()
        current = (request for request in requests if not needs_dropped_site(request))
        selected = islice(current, MAX_CONCURRENT_REQUESTS)
        return [create_resolution_job(machine, request) for request in selected]

    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        while jobs := create_jobs():
            await asyncio.gather(*map(submit_result, jobs))
