"""`GET /v1/openapi.json`: the OpenAPI 3.1 description. A test checks it against real responses."""

import re
from collections.abc import Sequence
from functools import cache
from typing import Any, Literal, NamedTuple

from aiohttp import web

from stickystats.coordinator.api import requests
from stickystats.coordinator.api.endpoints import catalogue
from stickystats.coordinator.api.endpoints.datasets import DEFAULT_DELTA
from stickystats.coordinator.api.front_end.schemas import (
    BOOLEAN,
    ID,
    INTEGER,
    NUMBER,
    SCHEMAS,
    STRING,
    Schema,
    create_array,
    create_object,
    get_reference,
)
from stickystats.coordinator.api.front_end.server import convert_response
from stickystats.coordinator.api.responses import PROBLEM_CONTENT_TYPE, create_json_response
from stickystats.protocol.concepts import MAX_CONCEPT_LIMIT, RELATIONS

_ERROR_DESCRIPTIONS = {
    400: "`invalid_request`",
    401: "`unauthenticated`",
    403: "`forbidden`",
    404: "`not_found`",
    409: "Refused, and nothing is charged: `budget_exceeded`, `quota_exceeded`, `data_drift`, "
    "`snapshot_retired`, `site_policy`, `roster_changed`, `rolled_back`, `cancelled` or "
    "`idempotency_conflict`. A cancellation that is too late gets `already_decided`.",
    413: "`too_large`",
    429: "`rate_limited`",
    500: "`internal_error`",
    503: "`unavailable`. A change may still take effect.",
}
_OPEN_RELEASE_DESCRIPTIONS = {
    202: "Pending. The request is durable and finishes without the client.",
    308: "Superseded after a roster change.",
}
_STATUSES_BY_ROLE = {
    "anyone": (500,),
    "analyst": (401, 429, 500, 503),
    "administrator": (401, 403, 429, 500, 503),
}


class _Operation(NamedTuple):
    route: str
    name: str
    summary: str
    result: str | Schema | None  # `None` is status 204.
    statuses: Sequence[int] = ()
    parameters: Sequence[Schema] = ()
    body: str | None = None
    role: Literal["anyone", "analyst", "administrator"] = "analyst"
    is_body_required: bool = True


def _create_parameter(name: str, schema: Schema, text: str, location: str = "query") -> Schema:
    return {"name": name, "in": location, "description": text, "schema": schema}


_WAIT = _create_parameter(
    "wait",
    NUMBER | {"minimum": 0, "maximum": requests.MAX_WAIT_S, "default": requests.DEFAULT_WAIT_S},
    "Seconds to wait for a pending release.",
)
_IDEMPOTENCY_KEY = _create_parameter(
    "Idempotency-Key",
    STRING | {"maxLength": requests.MAX_IDEMPOTENCY_KEY_LENGTH},
    "Binds retries to the snapshot that the key's first use resolved.",
    "header",
)
_CALL_ID = _create_parameter(
    "Call-Id",
    STRING | {"pattern": f"^{requests.CALL_ID_PATTERN.pattern}$"},
    "A random id of this call, and the number of this copy. The call applies at most once.",
    "header",
)
_DELTA = _create_parameter(
    "delta",
    NUMBER | {"exclusiveMinimum": 0, "exclusiveMaximum": 1, "default": DEFAULT_DELTA},
    "The delta at which a budget in rho is shown as an epsilon.",
)
_CATALOGUE_PARAMETERS = (
    _create_parameter("dataset", STRING, "Only this dataset's releases."),
    _create_parameter(
        "id",
        STRING | {"pattern": catalogue.ID_PREFIX_PATTERN},
        "Only the release whose id starts with these digits.",
    ),
    _create_parameter(
        "where",
        STRING | {"maxLength": catalogue.MAX_FILTER_LENGTH},
        "Only releases that have every condition of this filter, in any equivalent spelling.",
    ),
    _create_parameter(
        "search",
        STRING | {"maxLength": catalogue.MAX_SEARCH_LENGTH},
        "Words that must all occur in a release's descriptions, in any case.",
    ),
    _create_parameter(
        "limit",
        INTEGER
        | {"minimum": 1, "maximum": catalogue.MAX_LIMIT, "default": catalogue.DEFAULT_LIMIT},
        "The most releases to return. A page may be shorter and still have a `next`.",
    ),
    _create_parameter("before", INTEGER | {"minimum": 0}, "The `next` of the previous page."),
)
_CONCEPT = create_object(
    system=STRING,
    code=STRING,
    name=STRING,
    domain=STRING,
    source_vocabulary=STRING,
    source_code=STRING,
    concept_class=STRING,
    is_standard=BOOLEAN,
    is_valid=BOOLEAN,
    descendant_count=INTEGER,
    child_count=INTEGER,
)
_CONCEPTS = create_array(_CONCEPT)
_CODE_PARAMETERS = (
    _create_parameter("search", STRING, "A code, or words of a name."),
    _create_parameter("codes", STRING, "Instead of `search`: codes, separated by commas."),
    _create_parameter(
        "relation", STRING | {"enum": list(RELATIONS)}, "List these of `codes` instead."
    ),
    _create_parameter("system", STRING, "By default, the systems of the dataset's columns."),
    _create_parameter("domain", STRING, "With `search`: only concepts of this domain."),
    _create_parameter(
        "limit", INTEGER | {"minimum": 1, "maximum": MAX_CONCEPT_LIMIT}, "The most to return."
    ),
)

# fmt: off
_OPERATIONS = (
    _Operation("POST /v1/releases", "createRelease", "Request a release", "Document",
               (202, 404, 409), (_WAIT, _IDEMPOTENCY_KEY), "ReleaseRequest"),
    _Operation("GET /v1/releases/{id}", "getRelease", "Read or wait for a release", "Document",
               (202, 308, 404, 409), (_WAIT,)),
    _Operation("DELETE /v1/releases/{id}", "cancelRelease", "Cancel a pending request", None,
               (403, 404, 409)),
    _Operation("GET /v1/releases/{id}/request", "getReleaseRequest",
               "Get a request that is equivalent to a saved release", "ReleaseRequest",
               (404, 413)),
    _Operation("POST /v1/releases/{id}/intervals", "deriveIntervals",
               "Get intervals for single sites or for an attrition table", "Intervals", (404,),
               body="IntervalRequest"),
    _Operation("GET /v1/releases", "listReleases", "Search saved releases, newest first",
               "CataloguePage", (404,), _CATALOGUE_PARAMETERS),
    _Operation("POST /v1/estimates", "estimateRelease", "Get cost, margins and refusals for free",
               "Estimate", (404,), body="ReleaseRequest"),
    _Operation("GET /v1/pending", "listPendingReleases",
               "List own pending releases, or all for an administrator", "PendingReleases"),
    _Operation("GET /v1/datasets", "listDatasets", "List datasets",
               create_object(datasets=create_array(get_reference("Dataset"))), (), (_DELTA,)),
    _Operation("GET /v1/datasets/{name}", "getDataset", "Get a schema, snapshots and budgets",
               "Dataset", (404,), (_DELTA,)),
    _Operation("PUT /v1/datasets/{name}/default-quota", "setDefaultQuota", "Set the default quota",
               "DefaultQuota", (404,), body="NewDefaultQuota", role="administrator"),
    _Operation("DELETE /v1/datasets/{name}/default-quota", "resetDefaultQuota",
               "Make the default quota automatic", "DefaultQuota", (404,), role="administrator"),
    _Operation("GET /v1/datasets/{name}/codes", "listConcepts", "Search the dataset's vocabulary",
               create_object(concepts=_CONCEPTS, has_vocabulary=BOOLEAN), (404,), _CODE_PARAMETERS),
    _Operation("GET /v1/rosters/{id}", "getRoster", "Get the sites' public keys", "Roster", (404,)),
    _Operation("GET /v1/sites", "listSites", "List sites and whether each is up", "Sites"),
    _Operation("GET /v1/me", "getCaller", "Get the caller's role and quotas", "Analyst"),
    _Operation("GET /v1/analysts", "listAnalysts", "List analysts",
               create_object(analysts=create_array(get_reference("Analyst"))),
               role="administrator"),
    _Operation("POST /v1/analysts", "createAnalyst", "Create an analyst", "Token",
               body="NewAnalyst", role="administrator"),
    _Operation("GET /v1/analysts/{name}", "getAnalyst", "Get an analyst", "Analyst", (404,),
               role="administrator"),
    _Operation("PUT /v1/analysts/{name}/quota", "setQuota", "Replace all quotas", "Analyst",
               (404,), body="Quota", role="administrator"),
    _Operation("PATCH /v1/analysts/{name}/quota", "updateQuota", "Change some quotas", "Analyst",
               (404,), body="Quota", role="administrator"),
    _Operation("POST /v1/analysts/{name}/token", "replaceToken", "Replace the token", "Token",
               (404,), body="NewToken", role="administrator", is_body_required=False),
    _Operation("POST /v1/analysts/{name}/token/confirm", "confirmToken",
               "Reactivate a token after a restore", "Analyst", (400, 404), role="administrator"),
    _Operation("DELETE /v1/analysts/{name}/token", "revokeToken", "Revoke the token", "Analyst",
               (400, 404), role="administrator"),
    _Operation("GET /v1/openapi.json", "getDescription", "Get this description",
               {"type": "object"}, role="anyone"),
    _Operation("GET /healthz", "getLiveness", "Check that the process runs", "Status",
               role="anyone"),
    _Operation("GET /readyz", "getReadiness", "Check that the replica reaches a quorum", "Status",
               (503,), role="anyone"),
)
# fmt: on


def _create_content(schema: str | Schema, content_type: str = "application/json") -> Schema:
    return {content_type: {"schema": get_reference(schema) if isinstance(schema, str) else schema}}


def _describe_response(status: int) -> Schema:
    if status in _OPEN_RELEASE_DESCRIPTIONS:
        return {
            "description": _OPEN_RELEASE_DESCRIPTIONS[status],
            "headers": {"Location": {"required": True, "schema": STRING}},
            "content": _create_content("OpenRelease"),
        }
    response: Schema = {
        "description": _ERROR_DESCRIPTIONS[status],
        "content": _create_content("Problem", PROBLEM_CONTENT_TYPE),
    }
    if status in (429, 503):
        response["headers"] = {"Retry-After": {"required": True, "schema": INTEGER}}
    return response


def _describe_operation(operation: _Operation) -> Schema:
    statuses = {*operation.statuses, *_STATUSES_BY_ROLE[operation.role]}
    is_read = operation.route.startswith("GET")
    parameters = operation.parameters if is_read else [*operation.parameters, _CALL_ID]
    path_parameters = [
        {"name": name, "in": "path", "required": True, "schema": ID if name == "id" else STRING}
        for name in re.findall(r"\{(\w+)\}", operation.route)
    ]
    fields: Schema = {
        "operationId": operation.name,
        "summary": operation.summary,
        "tags": [operation.role],
        "security": [] if operation.role == "anyone" else [{"token": []}],
        "parameters": [*path_parameters, *parameters],
    }
    if parameters:
        statuses.add(400)
    if operation.body is not None:
        statuses.update((400, 413))
        fields["requestBody"] = {
            "required": operation.is_body_required,
            "content": _create_content(operation.body),
        }
    success: Schema = {"description": "Success."}
    if operation.result is not None:
        success["content"] = _create_content(operation.result)
    fields["responses"] = {
        "204" if operation.result is None else "200": success,
        **{str(status): _describe_response(status) for status in sorted(statuses)},
    }
    return fields


@cache
def build_description() -> dict[str, Any]:
    paths: dict[str, Schema] = {}
    for operation in _OPERATIONS:
        method, path = operation.route.split()
        paths.setdefault(path, {})[method.lower()] = _describe_operation(operation)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "stickystats",
            "version": "1",
            "summary": "Atomic, sticky, differentially private statistics across hospital sites",
        },
        "paths": paths,
        "components": {
            "schemas": SCHEMAS,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


async def get_description(request: web.Request) -> web.Response:
    return convert_response(create_json_response(build_description()))
