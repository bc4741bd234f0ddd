"""Selects among forms of a request that all answer it, so that the sites' draws are used again."""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ParsedBody
from stickystats.coordinator.state.accounting.restrictions import (
    assign_restrictions,
    list_older_schemas,
    select_statistic,
)
from stickystats.coordinator.state.archive import Saved, get_idempotency_id
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.request_parts import QuotaReservation
from stickystats.query.statistics.restriction import restrict_definitions


def find_repeated_form(
    machine: CoordinatorMachine, target: Admit, forms: Sequence[ParsedBody], network_id: bytes
) -> ParsedBody | None:
    """Return the form to which the key of `target` is bound, or else the oldest release's."""
    if target.idempotency_key is not None:
        idempotency_id = get_idempotency_id(target.analyst, target.idempotency_key)
        record = machine.archive.get_idempotency(idempotency_id)
        for form in forms:
            if record is not None and form.get_request_digest() == record.request_digest:
                return form
    forms_by_order = {}
    for form in forms:
        release = machine.get_release(form.get_release_id(network_id))
        if isinstance(release, Saved):
            forms_by_order[0, release.number] = form
        elif isinstance(release, Request) and release.withdrawal is None:
            forms_by_order[1, release.sequence] = form
    return forms_by_order[min(forms_by_order)] if forms_by_order else None


def merge_forms(sources: Sequence[ParsedBody]) -> ParsedBody:
    """Take each statistic from the form at its index in `sources`."""
    first = sources[0]
    if all(source is first for source in sources):
        return first
    fields = {
        name: tuple([getattr(item.canonical, name)[index] for index, item in enumerate(sources)])
        for name in ("definitions", "statistic_ids", "costs", "axis_indexes")
    }
    merged = first.replace_canonical(replace(first.canonical, **fields))
    if any(source.margin_site_counts for source in sources):
        counts = [(item.margin_site_counts or (item.pooling.site_count,))[0] for item in sources]
        merged.margin_site_counts = tuple(counts)
    return merged


class FormCombiner:
    def __init__(self, backend: Backend, queues: AnalystQueues) -> None:
        self._backend = backend
        self._queues = queues

    async def combine_forms(
        self, analyst: str, forms: Sequence[ParsedBody], network_id: bytes
    ) -> ParsedBody:
        """Take each statistic from the first of `forms` in which it needs the fewest new draws."""
        statistic_ids = zip(*[form.canonical.statistic_ids for form in forms], strict=True)
        indexes = [index for index, ids in enumerate(statistic_ids) if len(set(ids)) > 1]
        if not indexes:
            return forms[0]
        counts = [await self._count_new_draws(analyst, form, network_id, indexes) for form in forms]
        return merge_forms([forms[row.index(min(row))] for row in zip(*counts, strict=True)])

    async def _count_new_draws(
        self, analyst: str, parsed: ParsedBody, network_id: bytes, indexes: Sequence[int]
    ) -> Sequence[int]:
        """Count, for each statistic at `indexes`, the sites without a charge or reservation."""
        machine, definitions = self._backend.machine, parsed.canonical.definitions
        network = machine.archive.get_network(network_id)
        schema = machine.state.datasets[parsed.dataset].schemas[parsed.schema_version - 1]
        older_schemas = list_older_schemas(machine.registry, network)
        job = partial(restrict_definitions, definitions, schema, older_schemas)
        ids_by_schema = await self._queues.run_job(analyst, sum(map(len, definitions)), job)
        machine, costs = self._backend.machine, dict.fromkeys(parsed.canonical.statistic_ids, 1)
        restrictions = assign_restrictions(machine.registry, network, ids_by_schema)
        request = Request(b"", parsed.dataset, network_id, definitions, costs, [])
        request.restrictions, request.quota = restrictions, QuotaReservation(is_per_site=True)
        counts = [0] * len(definitions)
        for index in indexes:
            amounts = machine.admission.ledger.get_demand(select_statistic(request, index))
            counts[index] = sum(map(amounts.unreserved.get_amount, network.record.sites))
        return counts
