"""Canonicalizes the unresolved requests again, on the leader; see `state.supersession`."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from itertools import islice

from msgspec.structs import replace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.server.pool import WorkerError, WorkerPool
from stickystats.coordinator.state.commands import ResolveRequest
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.supersession import get_source_digest
from stickystats.query.errors import InvalidRequest
from stickystats.query.form_version import get_form_version
from stickystats.query.identity import get_release_id, get_statistic_id
from stickystats.query.pricing import get_definition_cost
from stickystats.query.request import Pooling

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.25
MAX_CONCURRENT_REQUESTS = 32


def create_resolution_job(
    machine: CoordinatorMachine, request: Request
) -> Callable[[], ResolveRequest]:
    dataset, network_id = machine.state.datasets[request.dataset], request.target_network_id
    schema_version, site_count = machine.archive.get_network(network_id).record.context
    mechanism = machine.admission.mechanisms.get_current(network_id)
    sources = tuple(request.sources)
    return partial(
        _resolve_in_contexts,
        ResolveRequest(request.release_id, network_id, tuple(map(get_source_digest, sources))),
        sources,
        dataset.schemas[schema_version - 1],
        Pooling(dataset.unit, site_count, mechanism, get_form_version(dataset.lineage)),
        {
            context: dataset.schemas[context[0] - 1]
            for context in machine.archive.list_inherited_contexts(network_id)
        },
    )


def _resolve_in_contexts(
    command: ResolveRequest,
    sources: tuple[bytes, ...],
    schema: bytes,
    pooling: Pooling,
    inherited_schemas: dict[tuple[int, int], bytes],
) -> ResolveRequest:
    inherited_ids = []
    for context, inherited_schema in inherited_schemas.items():
        inherited_pooling = Pooling(pooling.unit, context[1], None, pooling.form_version)
        result = _resolve_sources(command, sources, inherited_schema, inherited_pooling)
        if statistic_ids := list(map(get_statistic_id, result.definitions)):
            release_id = get_release_id(command.network_snapshot_id, statistic_ids)
            inherited_ids.append((release_id, context))
    command = replace(command, inherited_ids=tuple(inherited_ids))
    return _resolve_sources(command, sources, schema, pooling)


def _resolve_sources(
    command: ResolveRequest, sources: tuple[bytes, ...], schema: bytes, pooling: Pooling
) -> ResolveRequest:
    """`sex <> 'male'` and `sex = 'female'` can share a request, and differ under `schema`."""
    if not sources:
        return command
    try:
        first, *others = (canonicalize_body(source, schema, pooling) for source in sources)
        costs = tuple(get_definition_cost(item, pooling.unit) for item in first.definitions)
    except InvalidRequest:
        return command
    if any(other.definitions != first.definitions for other in others):
        return command
    return replace(
        command, definitions=first.definitions, costs=costs, value_count=first.value_count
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
