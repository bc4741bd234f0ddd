"""What follows from a cohort design at no cost: its plan, and the tables of a saved analysis."""

from collections.abc import Callable
from functools import partial

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import cohorts as bodies
from stickystats.coordinator.api.endpoints.codes import get_current_schema
from stickystats.coordinator.api.endpoints.saved_releases import (
    get_saved_release,
    list_schema_versions,
)
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ApiRequest, ApiResponse, Routes
from stickystats.coordinator.api.requests import read_json
from stickystats.coordinator.api.responses import create_json_response
from stickystats.coordinator.server.cohort_plans import create_plan
from stickystats.coordinator.server.cohort_tables import derive_tables
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.schema.code_declarations import get_request_schema

PLAN_ROUTE = "POST /v1/datasets/{name}/cohort-plans"
TABLES_ROUTE = "POST /v1/releases/{id}/cohort-tables"


class CohortDesignHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
        read_document: Callable[[bytes], bytes],
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues
        self._get_vocabulary = get_vocabulary
        self._read_document = read_document

    def get_routes(self) -> Routes:
        return {PLAN_ROUTE: self.create_plan, TABLES_ROUTE: self.derive_tables}

    async def create_plan(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        schema = get_current_schema(self._backend.machine, request.match_info["name"])
        fields = read_json(request, bodies.CohortPlanRequest)
        job = partial(
            create_plan, bytes(fields.design), fields.margin, schema, self._get_vocabulary
        )
        return create_json_response(await self._queues.run_job(caller.name, len(request.body), job))

    async def derive_tables(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        fields, machine = read_json(request, bodies.CohortTableRequest), self._backend.machine
        release_id = request.match_info["id"]
        number = get_saved_release(machine.archive, release_id).number
        entry = machine.archive.get_catalogue_entry(number)
        # The labels, steps and characteristics of a design depend on the schema. A drop can lower
        # the version, so this is the first one and not the least.
        version = list_schema_versions(machine.archive, entry)[0]
        schema = get_request_schema(machine.state.datasets[entry.dataset].schemas, version)
        document = self._read_document(bytes.fromhex(release_id))
        job = partial(
            derive_tables,
            *(bytes(fields.design), fields.analysis, document, schema, self._get_vocabulary),
            machine.registry.list_missing_sites(entry.network_snapshot_id),
        )
        tables = await self._queues.run_job(caller.name, len(request.body) + len(document), job)
        return create_json_response(bodies.CohortTables(tables=tables))
