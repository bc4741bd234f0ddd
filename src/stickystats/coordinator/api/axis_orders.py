"""Selects the order of `cases` axes in which the sites have drawn a statistic.

See `query.statistics.axis_orders`. A new statistic gets the order of the first schema version.
Version 0.7.0 used that of the request's version, so its draws can have any. After a drop, that can
be a later version than any remaining snapshot's.
"""

from functools import partial
from itertools import pairwise

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.cheapest_forms import FormCombiner
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ParsedBody
from stickystats.coordinator.server.canonicalization import list_reordered_requests
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION, has_event_restrictions
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.statistics.axis_orders import has_several_cases_axes, has_variable_order
from stickystats.query.statistics.restriction import get_extended_categories


class AxisOrderSelector:
    def __init__(
        self, backend: Backend, queues: AnalystQueues, get_vocabulary: VocabularySource
    ) -> None:
        self._backend = backend
        self._queues = queues
        self._get_vocabulary = get_vocabulary
        self._combiner = FormCombiner(backend, queues)

    async def list_forms(self, analyst: str, parsed: ParsedBody) -> list[ParsedBody]:
        """Return `parsed` in each distinct order, starting with that of a new release."""
        definitions, version = parsed.canonical.definitions, parsed.schema_version
        if (
            parsed.pooling.form_version == ORIGINAL_FORM_VERSION
            or not any(map(has_several_cases_axes, definitions))
            or parsed.is_pooled
        ):
            return [parsed]
        state = self._backend.machine.state
        schemas = state.datasets[parsed.dataset].schemas
        later_schemas = [
            schema
            for previous, schema in pairwise(schemas[version - 1 :])
            if get_extended_categories(previous, schema)
        ]
        if not later_schemas and (version == 1 or not any(map(has_variable_order, definitions))):
            return [parsed]
        arguments = (schemas[:version], later_schemas, parsed.pooling, self._get_vocabulary)
        restricts_events = has_event_restrictions(state.datasets[parsed.dataset].lineage)
        job = partial(list_reordered_requests, parsed.canonical, *arguments, restricts_events)
        requests = await self._queues.run_job(analyst, sum(map(len, definitions)), job)
        return list(map(parsed.replace_canonical, requests))

    async def select_form(self, analyst: str, parsed: ParsedBody, network_id: bytes) -> ParsedBody:
        """Return an admitted release's form, or else give each statistic its cheapest order."""
        forms = await self.list_forms(analyst, parsed)
        if not forms[1:]:
            return forms[0]
        for form in (parsed, *forms):
            if self._backend.machine.admission.checks.is_live(form.get_release_id(network_id)):
                return form
        return await self._combiner.combine_forms(analyst, forms, network_id)
