"""Selects the order of `cases` axes in which the sites have drawn a statistic.

See `query.statistics.axis_orders`. A new statistic gets the order of the first schema version.
Version 0.7.0 used that of the request's version, so its draws can have any.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ParsedBody
from stickystats.coordinator.server.canonicalization import list_reordered_requests
from stickystats.coordinator.state.accounting.restrictions import (
    assign_restrictions,
    list_older_schemas,
    select_statistic,
)
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.request_parts import QuotaReservation
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION
from stickystats.query.statistics.axis_orders import has_variable_order
from stickystats.query.statistics.restriction import restrict_definitions


class AxisOrderSelector:
    def __init__(self, backend: Backend, queues: AnalystQueues) -> None:
        self._backend = backend
        self._queues = queues

    async def list_forms(self, analyst: str, parsed: ParsedBody) -> list[ParsedBody]:
        """Return `parsed` in each distinct order, starting with that of a new release."""
        definitions = parsed.canonical.definitions
        if (
            parsed.schema_version == 1
            or parsed.pooling.form_version == ORIGINAL_FORM_VERSION
            or not any(map(has_variable_order, definitions))
            or parsed.is_pooled
        ):
            return [parsed]
        state = self._backend.machine.state
        schemas = state.datasets[parsed.dataset].schemas[: parsed.schema_version]
        job = partial(list_reordered_requests, parsed.canonical, schemas)
        requests = await self._queues.run_job(analyst, sum(map(len, definitions)), job)
        if state.rules_version < 3:  # A replica of version 0.7.0 finds only the request's order.
            requests.sort(key=lambda request: request.definitions != definitions)
        return list(map(parsed.replace_canonical, requests))

    async def select_form(self, analyst: str, parsed: ParsedBody, network_id: bytes) -> ParsedBody:
        """Return an admitted release's form, or else give each statistic its cheapest order."""
        forms = await self.list_forms(analyst, parsed)
        if not forms[1:]:
            return forms[0]
        for form in (parsed, *forms):
            if self._backend.machine.admission.checks.is_live(form.get_release_id(network_id)):
                return form
        counts = [await self._count_new_draws(analyst, form, network_id) for form in forms]
        sources = [forms[row.index(min(row))].canonical for row in zip(*counts, strict=True)]
        fields = {
            name: tuple([getattr(source, name)[index] for index, source in enumerate(sources)])
            for name in ("definitions", "statistic_ids", "axis_indexes")
        }
        return parsed.replace_canonical(replace(parsed.canonical, **fields))

    async def _count_new_draws(
        self, analyst: str, parsed: ParsedBody, network_id: bytes
    ) -> Sequence[int]:
        """Return, per statistic, how many sites have neither charged nor reserved it."""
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
        for index, definition in enumerate(definitions):
            if has_variable_order(definition):
                amounts = machine.admission.ledger.get_demand(select_statistic(request, index))
                counts[index] = sum(map(amounts.unreserved.get_amount, network.record.sites))
        return counts
