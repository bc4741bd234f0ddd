"""`GET /v1/datasets/NAME/codes`: search in the vocabulary that the dataset's requests use."""

from functools import partial

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ApiRequest, ApiResponse, Routes
from stickystats.coordinator.api.requests import get_integer_parameter, get_text_parameter
from stickystats.coordinator.api.responses import create_json_response
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.protocol.concepts import (
    DEFAULT_CONCEPT_LIMIT,
    MAX_CONCEPT_LIMIT,
    RELATIONS,
    ConceptList,
)
from stickystats.query.errors import InvalidRequest
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.schema.code_declarations import get_request_schema
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.model import Schema, decode_cached_schema
from stickystats.store.vocabulary.reader import VocabularyFile
from stickystats.store.vocabulary.search import find_concepts, search_concepts

MAX_SEARCH_LENGTH = 300
MAX_CODE_LIST_LENGTH = 6000


class CodeHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues
        self._get_vocabulary = get_vocabulary

    def get_routes(self) -> Routes:
        return {"GET /v1/datasets/{name}/codes": self.list_concepts}

    async def list_concepts(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        limit = get_integer_parameter(request, "limit", DEFAULT_CONCEPT_LIMIT, 1, MAX_CONCEPT_LIMIT)
        schema = decode_cached_schema(
            get_current_schema(self._backend.machine, request.match_info["name"])
        )
        codes = get_text_parameter(request, "codes", MAX_CODE_LIST_LENGTH)
        text, relation, system, domain = (
            get_text_parameter(request, name, MAX_SEARCH_LENGTH)
            for name in ("search", "relation", "system", "domain")
        )
        if bool(text) == bool(codes) or (text and relation) or (codes and domain):
            raise InvalidRequest(
                "give `search`, with any `domain`, or `codes`, with any `relation`"
            )
        if relation not in ("", *RELATIONS):
            raise InvalidRequest(f"`relation` must be one of {', '.join(RELATIONS)}")
        if system not in ("", *CODE_SYSTEMS):
            raise InvalidRequest(f"`system` must be one of {', '.join(CODE_SYSTEMS)}")
        if not isinstance(file := self._get_vocabulary(schema.vocabulary), VocabularyFile):
            return create_json_response(ConceptList([], has_vocabulary=False))
        systems = [system] if system else _list_systems(schema)
        job = (
            partial(search_concepts, file, text, systems, domain, limit)
            if text
            else partial(find_concepts, file, codes.split(","), systems, relation, limit)
        )
        concepts = await self._queues.run_job(caller.name, len(text + codes), job)
        known_systems = list(file.header.contents.first_indexes)
        return create_json_response(ConceptList(concepts, True, known_systems))


def get_current_schema(machine: CoordinatorMachine, name: str) -> bytes:
    """Return the encoded schema that a request without a `snapshot` uses."""
    dataset = machine.registry.get_dataset(name)
    version = len(dataset.schemas)
    if dataset.network_snapshot_id is not None:
        version = machine.archive.get_network(dataset.network_snapshot_id).record.schema_version
    return get_request_schema(dataset.schemas, version)


def _list_systems(schema: Schema) -> list[str]:
    columns = [*schema.columns, *(column for table in schema.tables for column in table.columns)]
    return sorted({column.system for column in columns if column.system})
