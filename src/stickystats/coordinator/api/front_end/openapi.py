"""`GET /v1/openapi.json`: the OpenAPI 3.1 description. A test checks it against real responses."""

import re
from collections.abc import Sequence
from functools import cache
from typing import Any, Literal, NamedTuple

import msgspec
from aiohttp import web

from stickystats.cohorts.model import Design
from stickystats.coordinator.api import requests
from stickystats.coordinator.api.bodies import (
    analysts,
    cohorts,
    datasets,
    documents,
    outcomes,
    releases,
    sign_on,
)
from stickystats.coordinator.api.bodies.fields import REFERENCE_TEMPLATE, Id
from stickystats.coordinator.api.endpoints import catalogue, library
from stickystats.coordinator.api.endpoints.datasets import DEFAULT_DELTA
from stickystats.coordinator.api.front_end.server import convert_response
from stickystats.coordinator.api.responses import PROBLEM_CONTENT_TYPE, create_json_response
from stickystats.coordinator.server.cohort_plans import CohortPlan
from stickystats.coordinator.server.derived_intervals import IntervalRequest
from stickystats.privacy.default_margin import DefaultMargin
from stickystats.protocol.concepts import MAX_CONCEPT_LIMIT, RELATIONS, ConceptList
from stickystats.protocol.library import COLLECTIONS, ItemKind, ItemPage, ItemVersion
from stickystats.protocol.totals import FULL_VIEW, VIEWS
from stickystats.runtime.config import (
    AXIS_INDEXES_HEADER,
    CODE_WARNINGS_HEADER,
    MOVED_REPLICAS_HEADER,
)

Schema = dict[str, Any]

STRING: Schema = {"type": "string"}
INTEGER: Schema = {"type": "integer"}
NUMBER: Schema = {"type": "number"}
# The types that a body names without holding them; see `bodies.fields.refer_to`.
RAW_TYPES = (Design, datasets.DatasetSchema, documents.ColumnAxis, documents.CasesAxis)
_ERROR_DESCRIPTIONS = {
    400: "`invalid_request`",
    401: "`unauthenticated`",
    403: "`forbidden`",
    404: "`not_found`",
    409: "Refused, at no cost unless `is_charged`: `budget_exceeded`, `quota_exceeded`, "
    "`data_drift`, `snapshot_retired`, `site_policy`, `roster_changed`, `rolled_back`, "
    "`cancelled` or `idempotency_conflict`. A late cancellation gets `already_decided`.",
    413: "`too_large`",
    429: "`rate_limited`",
    500: "`internal_error`",
    503: "`unavailable`. A change may still take effect.",
}
_OPEN_RELEASE_DESCRIPTIONS = {
    202: "Pending. The request is durable and finishes without the client.",
    308: "A drop continued the request under another id, before version 0.9.0.",
}
_AXIS_INDEXES = {
    "description": "JSON: per statistic, the index in its `by` of each of the document's `axes`.",
    "required": False,  # A request without axes gets none.
    "schema": STRING,
}
_CODE_WARNINGS = {
    "description": "JSON: the estimate's first warnings about codes.",
    "required": False,
    "schema": STRING,
}
_MISSING_SITES = {
    "description": "The comma-separated sites that a standing approval left out of the release.",
    "required": False,
    "schema": STRING,
}
_MOVED_REPLICAS = {
    "description": "URL-encoded: the API origin of each replaced replica, by its name.",
    "required": False,
    "schema": STRING,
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
    result: object  # A type. `None` is status 204.
    statuses: Sequence[int] = ()
    parameters: Sequence[Schema] = ()
    body: object = None  # A type.
    role: Literal["anyone", "analyst", "administrator"] = "analyst"
    is_body_required: bool = True


def _create_parameter(name: str, schema: Schema, text: str, location: str = "query") -> Schema:
    return {"name": name, "in": location, "description": text, "schema": schema}


_WAIT = _create_parameter(
    "wait",
    NUMBER | {"minimum": 0, "maximum": requests.MAX_WAIT_S, "default": requests.DEFAULT_WAIT_S},
    "Seconds to wait for a pending release.",
)
_VIEW = _create_parameter(
    "view",
    STRING | {"enum": list(VIEWS), "default": FULL_VIEW},
    "`totals` omits every site's values, masked values and signature.",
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
_PENDING_ID = _create_parameter(
    "id", STRING, "Only the release whose id starts with these digits, with its `statistics`."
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
_LIBRARY_PARAMETERS = (
    _create_parameter("search", STRING, "Words that must all occur in name, title or author."),
    _create_parameter("dataset", STRING, "Only those saved for this dataset."),
    _create_parameter(
        "limit",
        INTEGER | {"minimum": 1, "maximum": library.MAX_LIMIT, "default": library.DEFAULT_LIMIT},
        "The most to return. A page may be shorter and still have a `next`.",
    ),
    _create_parameter("after", STRING, "The `next` of the previous page."),
)


# fmt: off
def _list_library_operations(
    kind: ItemKind, type_name: str, item_type: type, new_item_type: type
) -> list[_Operation]:
    path = f"/v1/{COLLECTIONS[kind]}"
    return [
        _Operation(f"GET {path}", f"list{type_name}s", f"Search saved {kind}s, by name",
                   ItemPage, (), _LIBRARY_PARAMETERS),
        _Operation(f"GET {path}/{{name}}", f"get{type_name}",
                   f"Get a {kind}, as NAME or NAME@VERSION", item_type, (400, 404)),
        _Operation(f"GET {path}/{{name}}/versions", f"list{type_name}Versions",
                   f"List a {kind}'s versions, newest first", ItemPage, (400, 404)),
        _Operation(f"PUT {path}/{{name}}", f"save{type_name}", f"Save a version of a {kind}",
                   ItemVersion, (403, 404), body=new_item_type),
        _Operation(f"DELETE {path}/{{name}}", f"withdraw{type_name}",
                   f"Withdraw a {kind}'s name; its versions remain", None, (403, 404)),
    ]


_OPERATIONS = (
    _Operation("POST /v1/releases", "createRelease", "Request a release", documents.Document,
               (202, 404, 409), (_WAIT, _VIEW, _IDEMPOTENCY_KEY), documents.ReleaseRequest),
    _Operation("GET /v1/releases/{id}", "getRelease", "Read or wait for a release",
               documents.Document, (202, 308, 404, 409), (_WAIT, _VIEW)),
    _Operation("DELETE /v1/releases/{id}", "cancelRelease", "Cancel a pending request", None,
               (403, 404, 409)),
    _Operation("GET /v1/releases/{id}/request", "getReleaseRequest",
               "Get a request that is equivalent to a saved release", documents.ReleaseRequest,
               (404, 413)),
    _Operation("POST /v1/releases/{id}/intervals", "deriveIntervals",
               "Get intervals for single sites or for an attrition table", releases.Intervals,
               (404,), body=IntervalRequest),
    _Operation("GET /v1/releases", "listReleases", "Search saved releases, newest first",
               releases.CataloguePage, (404,), _CATALOGUE_PARAMETERS),
    _Operation("POST /v1/estimates", "estimateRelease", "Get cost, margins and refusals for free",
               releases.Estimate, (404,), body=documents.ReleaseRequest),
    _Operation("GET /v1/pending", "listPendingReleases",
               "List own pending releases, or all for an administrator", releases.PendingReleases,
               (), (_PENDING_ID,)),
    _Operation("GET /v1/datasets", "listDatasets", "List datasets",
               datasets.Datasets, (), (_DELTA,)),
    _Operation("GET /v1/datasets/{name}", "getDataset", "Get a schema, snapshots and budgets",
               datasets.Dataset, (404,), (_DELTA,)),
    _Operation("PUT /v1/datasets/{name}/default-quota", "setDefaultQuota", "Set the default quota",
               datasets.DefaultQuota, (404,), body=datasets.NewDefaultQuota, role="administrator"),
    _Operation("DELETE /v1/datasets/{name}/default-quota", "resetDefaultQuota",
               "Make the default quota automatic", datasets.DefaultQuota, (404,),
               role="administrator"),
    _Operation("PUT /v1/datasets/{name}/default-margin", "setDefaultMargin",
               "Set the default margin", DefaultMargin, (404,), body=datasets.NewDefaultMargin,
               role="administrator"),
    _Operation("GET /v1/datasets/{name}/codes", "listConcepts", "Search the dataset's vocabulary",
               ConceptList, (404,), _CODE_PARAMETERS),
    _Operation("POST /v1/datasets/{name}/cohort-plans", "createCohortPlan",
               "Translate a cohort design to sentences, definitions and statistics", CohortPlan,
               (404,), body=cohorts.CohortPlanRequest),
    _Operation("POST /v1/releases/{id}/cohort-tables", "deriveCohortTables",
               "Get the tables of a cohort's saved analysis", cohorts.CohortTables, (404,),
               body=cohorts.CohortTableRequest),
    *_list_library_operations("cohort", "Cohort", cohorts.NamedCohort, cohorts.NewCohort),
    *_list_library_operations("code set", "CodeSet", cohorts.NamedCodeSet, cohorts.NewCodeSet),
    _Operation("GET /v1/rosters/{id}", "getRoster", "Get the sites' public keys", datasets.Roster,
               (404,)),
    _Operation("GET /v1/sites", "listSites", "List sites and whether each is up", datasets.Sites),
    _Operation("GET /v1/me", "getCaller", "Get the caller's role and quotas", analysts.Analyst),
    _Operation("GET /v1/analysts", "listAnalysts", "List analysts",
               analysts.Analysts,
               role="administrator"),
    _Operation("POST /v1/analysts", "createAnalyst", "Create an analyst", analysts.Token,
               body=analysts.NewAnalyst, role="administrator"),
    _Operation("GET /v1/analysts/{name}", "getAnalyst", "Get an analyst", analysts.Analyst, (404,),
               role="administrator"),
    _Operation("PUT /v1/analysts/{name}/quota", "setQuota", "Replace all quotas", analysts.Analyst,
               (404,), body=analysts.Quota, role="administrator"),
    _Operation("PATCH /v1/analysts/{name}/quota", "updateQuota", "Change some quotas",
               analysts.Analyst, (404,), body=analysts.Quota, role="administrator"),
    _Operation("POST /v1/analysts/{name}/token", "replaceToken", "Replace the token",
               analysts.Token, (404,), body=analysts.NewToken, role="administrator",
               is_body_required=False),
    _Operation("POST /v1/analysts/{name}/token/confirm", "confirmToken",
               "Reactivate a token after a restore", analysts.Analyst, (400, 404),
               role="administrator"),
    _Operation("DELETE /v1/analysts/{name}/token", "revokeToken", "Revoke the token",
               analysts.Analyst, (400, 404), role="administrator"),
    _Operation("PUT /v1/analysts/{name}/identity", "linkIdentity",
               "Let a user of the identity provider sign in as this analyst", analysts.Analyst,
               (404,), body=analysts.NewIdentity, role="administrator"),
    _Operation("GET /v1/sign-on", "getSignOn", "Get whether single sign-on is enabled",
               sign_on.SignOn, (503,), role="anyone"),
    _Operation("POST /v1/sign-on/authorizations", "createAuthorization",
               "Start a sign-in with an authorization code", sign_on.Authorization, (404, 429, 503),
               body=sign_on.NewAuthorization, role="anyone"),
    _Operation("POST /v1/sign-on/devices", "authorizeDevice", "Start a sign-in with a device code",
               sign_on.DeviceAuthorization, (401, 404, 429, 503), role="anyone"),
    _Operation("POST /v1/sessions", "openSession", "Exchange a code for a session's token",
               sign_on.Session, (202, 401, 403, 404, 429, 503), body=sign_on.Grant, role="anyone"),
    _Operation("DELETE /v1/sessions/current", "closeSession", "End the caller's session", None),
    _Operation("GET /v1/openapi.json", "getDescription", "Get this description",
               dict[str, Any], role="anyone"),
    _Operation("GET /healthz", "getLiveness", "Check that the process runs", outcomes.Status,
               role="anyone"),
    _Operation("GET /readyz", "getReadiness", "Check that the replica reaches a quorum",
               outcomes.Status, (503,), role="anyone"),
)
# fmt: on


def _get_schema(body_type: object) -> Schema:
    return msgspec.json.schema_components([body_type], ref_template=REFERENCE_TEMPLATE)[0][0]


def _create_content(body_type: object, content_type: str = "application/json") -> Schema:
    return {content_type: {"schema": _get_schema(body_type)}}


def _create_components() -> dict[str, Schema]:
    types: list[object] = [*RAW_TYPES, outcomes.OpenRelease, outcomes.Problem]
    types += [item for operation in _OPERATIONS for item in (operation.result, operation.body)]
    schemas = msgspec.json.schema_components(types, ref_template=REFERENCE_TEMPLATE)[1]
    for schema in schemas.values():
        for field in schema.get("properties", {}).values():
            if "pattern" in field:  # JSON Schema has other anchors than Python.
                field["pattern"] = field["pattern"].replace(r"\A", "^").replace(r"\Z", "$")
    return schemas


def _describe_response(status: int, operation: _Operation) -> Schema:
    if status == 202 and operation.body == sign_on.Grant:
        text = "The device code is not yet confirmed: `authorization_pending` or `slow_down`."
        return {"description": text, "content": _create_content(outcomes.Status)}
    if status in _OPEN_RELEASE_DESCRIPTIONS:
        return {
            "description": _OPEN_RELEASE_DESCRIPTIONS[status],
            "headers": {"Location": {"required": True, "schema": STRING}},
            "content": _create_content(outcomes.OpenRelease),
        }
    response: Schema = {
        "description": _ERROR_DESCRIPTIONS[status],
        "content": _create_content(outcomes.Problem, PROBLEM_CONTENT_TYPE),
    }
    if status in (429, 503):
        response["headers"] = {"Retry-After": {"required": True, "schema": INTEGER}}
    return response


def _describe_operation(operation: _Operation) -> Schema:
    statuses = {*operation.statuses, *_STATUSES_BY_ROLE[operation.role]}
    has_call_id = not operation.route.startswith("GET") and operation.role != "anyone"
    parameters = [*operation.parameters, _CALL_ID] if has_call_id else operation.parameters
    path_parameters = [
        {
            "name": name,
            "in": "path",
            "required": True,
            "schema": _get_schema(Id) if name == "id" else STRING,
        }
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
        **{str(status): _describe_response(status, operation) for status in sorted(statuses)},
    }
    if operation.name == "createRelease":
        for status in ("200", "202"):
            headers = fields["responses"][status].setdefault("headers", {})
            headers[AXIS_INDEXES_HEADER] = _AXIS_INDEXES
            headers[CODE_WARNINGS_HEADER] = _CODE_WARNINGS
    if operation.name in ("createRelease", "getRelease"):
        success.setdefault("headers", {})["Missing-Sites"] = _MISSING_SITES
    for response in fields["responses"].values():
        response.setdefault("headers", {})[MOVED_REPLICAS_HEADER] = _MOVED_REPLICAS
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
            "schemas": _create_components(),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


async def get_description(request: web.Request) -> web.Response:
    return convert_response(create_json_response(build_description()))
