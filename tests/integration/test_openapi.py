"""The OpenAPI description, checked against the routes and the responses of a running server."""

from unittest.mock import AsyncMock, Mock

import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import OpenAPIV31SpecValidator

from stickystats.coordinator.api.authentication import BYTES_PER_TOKEN, REQUEST_BURST
from stickystats.coordinator.api.front_end.application import create_application
from stickystats.coordinator.api.router import Router
from stickystats.demo.events import EVENT_SCHEMA_PATH
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.query.limits import MAX_BODY_BYTES
from tests.support.api import build_count, create_analyst
from tests.support.cohorts import publish_clinical
from tests.support.network import start_network

UNKNOWN_ID = "0" * 64
INTERVAL_REQUEST = {"statistic": 2, "table": "sites", "sums": [[5, 7], [-1, 0]]}
DESIGN = {"entry": {"table": "drugs", "code_set": {"codes": ["M01A*"]}, "prior_days": 365}}
TABLE_REQUEST = {"design": DESIGN, "analysis": "attrition"}
# These succeed only with an identity provider, as in tests/sign_on/test_id_tokens.py.
SIGN_IN_ROUTES = {
    "POST /v1/sign-on/authorizations",
    "POST /v1/sign-on/devices",
    "POST /v1/sessions",
    "DELETE /v1/sessions/current",
    "PUT /v1/analysts/{name}/identity",
}
NEW_ITEMS = {
    "cohorts": {"title": "NSAID users", "dataset": "clinical", "design": DESIGN},
    "code-sets": {"title": "NSAIDs", "dataset": "clinical", "column": "drugs"}
    | {"code_set": {"codes": ["M01A*"]}},
}
STATISTICS = [
    {"kind": "count", "margin": 50},
    {"kind": "histogram", "by": [{"column": "race"}, {"cases": ["smoker"]}], "epsilon": 0.1},
    {"kind": "mean", "column": "bmi", "by": [{"column": "age", "edges": [0, 65]}], "rho": "1e-9"},
    {"kind": "variance", "column": "age", "lower": 18, "margin": "2", "expected_count": 4000},
]


def forbid_extra_fields(schema):
    """Clients must accept new fields, but the server must send none that is not described."""
    if isinstance(schema, list):
        return list(map(forbid_extra_fields, schema))
    if not isinstance(schema, dict):
        return schema
    strict = {key: forbid_extra_fields(value) for key, value in schema.items()}
    return {"additionalProperties": False, **strict} if "properties" in schema else strict


class CheckedApi:
    def __init__(self, network):
        self.network = network
        self.description = network.call_api("GET", "/v1/openapi.json", token="").json()
        self.operations = {
            f"{method.upper()} {path}": operation
            for path, methods in self.description["paths"].items()
            for method, operation in methods.items()
        }
        self.succeeded_routes = set()

    def call_route(self, route, expected_status, value="", body=None, query="", **options):
        """Call `route` with `value` as its path parameter, and validate both bodies."""
        method, path = route.format(id=value, name=value).split()
        response = self.network.call_api(method, f"{path}?{query}", body, **options)
        assert response.status == expected_status, (route, response.body)
        if response.status == 204:
            assert not response.body and "content" not in self.operations[route]["responses"]["204"]
            return self.succeeded_routes.add(route)
        self.check_response(route, response)
        if response.status == 200:
            self.succeeded_routes.add(route)
            if body is not None:
                content = self.operations[route]["requestBody"]["content"]
                self._validate_body(body, content["application/json"])
        return response.json()

    def check_response(self, route, response):
        described = self.operations[route]["responses"][str(response.status)]
        self._validate_body(response.json(), described["content"][response.headers["Content-Type"]])
        for name, header in described.get("headers", {}).items():
            assert name in response.headers or header.get("required") is False

    def _validate_body(self, body, media_type):
        schema = media_type["schema"] | {"components": self.description["components"]}
        Draft202012Validator(forbid_extra_fields(schema)).validate(body)


@pytest.fixture(scope="module")
def api(tmp_path_factory):
    directory = tmp_path_factory.mktemp("openapi")
    schema_paths = [SCHEMA_PATH, EVENT_SCHEMA_PATH]
    with start_network(directory, replica_count=1, schema_path=schema_paths) as network:
        api = CheckedApi(network)
        api.call_route("GET /v1/datasets", 200)
        api.call_route("POST /v1/estimates", 503, body=build_body(build_count(1)))
        network.publish_all()
        publish_clinical(network, directory, row_count=200)
        yield api


def build_body(*statistics):
    return {"dataset": "patients", "statistics": list(statistics)}


def call_cohort_routes(api):
    body = {"design": DESIGN, "margin": 500}
    plan = api.call_route("POST /v1/datasets/{name}/cohort-plans", 200, "clinical", body)
    body = {"dataset": "clinical", "code_sets": plan["code_sets"], "define": plan["define"]}
    body["statistics"] = plan["analyses"]["attrition"]
    release_id = api.call_route("POST /v1/releases", 200, body=body)["id"]
    api.call_route("POST /v1/releases/{id}/cohort-tables", 200, release_id, TABLE_REQUEST)
    for collection, body in NEW_ITEMS.items():
        api.call_route(f"PUT /v1/{collection}/{{name}}", 200, "nsaids", body)
        api.call_route(f"GET /v1/{collection}/{{name}}", 200, "nsaids@1")
        api.call_route(f"GET /v1/{collection}/{{name}}/versions", 200, "nsaids")
        api.call_route(f"GET /v1/{collection}", 200, query="search=nsaid")
        api.call_route(f"DELETE /v1/{collection}/{{name}}", 204, "nsaids")
    body = {"dataset": "clinical", "saved_cohort": "nsaids@1", "code_sets": {"a": "nsaids@1"}}
    body["statistics"] = [{"kind": "count", "where": "exists(drugs[a])", "margin": 500}]
    api.call_route("POST /v1/estimates", 200, body=body)


def test_description_is_valid_and_has_exactly_the_routes(api):
    OpenAPIV31SpecValidator(api.description).validate()
    assert r"\Z" not in str(api.description)  # Only Python has this anchor.
    application = create_application(
        Router(Mock(), Mock(), Mock(), Mock(), Mock()).routes, AsyncMock(), Mock()
    )
    routes = {
        f"{item.method} {item.resource.canonical}"
        for item in application.router.routes()
        if item.method != "HEAD"
    }
    assert api.operations.keys() == routes


def test_every_operation_succeeds_as_described(api):
    api.call_route("POST /v1/estimates", 200, body=build_body(*STATISTICS, build_count(1, "2")))
    document = api.call_route("POST /v1/releases", 200, body=build_body(*STATISTICS))
    api.call_route("GET /v1/releases/{id}", 200, document["id"])
    api.call_route("GET /v1/releases/{id}/request", 200, document["id"])
    api.call_route("POST /v1/releases/{id}/intervals", 200, document["id"], INTERVAL_REQUEST)
    api.call_route("GET /v1/datasets/{name}/codes", 200, "patients", query="search=aspirin")
    call_cohort_routes(api)
    api.call_route("GET /v1/rosters/{id}", 200, document["roster"])
    api.call_route("GET /v1/datasets/{name}", 200, "patients", query="delta=1e-8")
    api.call_route("POST /v1/analysts", 200, body={"name": "ada", "quota": {"patients": 1}})
    api.call_route("PUT /v1/analysts/{name}/quota", 200, "ada", {"patients": "0.5"})
    api.call_route("PATCH /v1/analysts/{name}/quota", 200, "ada", {"patients": None})
    api.call_route("PATCH /v1/analysts/{name}/quota", 200, "ada", {"patients": "0.5"})
    api.call_route("GET /v1/analysts/{name}", 200, "ada")
    api.call_route("POST /v1/analysts/{name}/token", 200, "ada")
    api.call_route(
        "POST /v1/analysts/{name}/token", 200, "ada", {"expires_at": "2999-01-01T00:00:00Z"}
    )
    api.call_route("POST /v1/analysts/{name}/token/confirm", 200, "ada")
    api.call_route("PUT /v1/datasets/{name}/default-quota", 200, "patients", {"total": None})
    api.call_route("DELETE /v1/datasets/{name}/default-quota", 200, "patients")
    api.call_route("PUT /v1/datasets/{name}/default-margin", 200, "patients", {"margin": None})
    api.call_route("DELETE /v1/analysts/{name}/token", 200, "ada")

    api.network.kill_node("site-02-r1")
    pending = api.call_route("POST /v1/releases", 202, "", build_body(build_count(2)), "wait=0")
    api.call_route("GET /v1/releases/{id}", 202, pending["id"], query="wait=0")
    api.call_route("DELETE /v1/releases/{id}", 409, document["id"])
    for route in api.operations:
        if route.startswith("GET") and "{" not in route:
            api.call_route(route, 200)
    api.call_route("DELETE /v1/releases/{id}", 204, pending["id"])
    api.network.start_node("site-02-r1")
    assert api.succeeded_routes == api.operations.keys() - SIGN_IN_ROUTES


def test_errors_are_as_described(api):
    token = create_analyst(api.network)
    for route, operation in api.operations.items():
        if route in SIGN_IN_ROUTES and not operation["security"]:
            api.call_route(route, 400 if "requestBody" in operation else 404, token="")
            continue
        api.call_route(route, 401 if operation["security"] else 200, UNKNOWN_ID, token="")
        if operation["tags"] == ["administrator"]:
            api.call_route(route, 403, UNKNOWN_ID, token=token)
        if "{" in route:
            body = {"intervals": INTERVAL_REQUEST, "cohort-tables": TABLE_REQUEST}.get(
                route.rpartition("/")[2]
            )
            if route.startswith("PUT") and (item := NEW_ITEMS.get(route.split("/")[2])):
                body = item | {"dataset": "unknown"}
            api.call_route(route, 404, UNKNOWN_ID, body)
        if "requestBody" in operation:
            name = api.call_route("GET /v1/me", 200, token=token)["name"]
            api.call_route(route, 400, "patients" if "/datasets/" in route else name, b"{")
        for parameter in operation["parameters"]:
            if parameter["schema"]["type"] in ("number", "integer"):
                api.call_route(route, 400, UNKNOWN_ID, query=f"{parameter['name']}=-1")
    api.call_route("POST /v1/releases", 409, body=build_body(build_count(3, rho="2")))
    api.call_route("POST /v1/releases", 413, body=build_body(*[build_count(3)] * 51))


def test_rate_limit_is_as_described(api):
    options = {"body": b" " * MAX_BODY_BYTES, "token": create_analyst(api.network)}
    for _ in range(10 * REQUEST_BURST * BYTES_PER_TOKEN // MAX_BODY_BYTES):
        response = api.network.call_api("POST", "/v1/estimates", **options)
        if response.status == 429:
            return api.check_response("POST /v1/estimates", response)
    pytest.fail("no call was rate limited")
