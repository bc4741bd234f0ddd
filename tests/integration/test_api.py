"""The HTTP contract, on one shared cluster of real processes."""

import http.client
import json
import socket
import uuid
from contextlib import closing
from urllib.parse import quote, urlsplit

import pytest
import zstandard

from stickystats import Client
from stickystats.client.errors import ConfigurationError
from stickystats.coordinator.api.authentication import BYTES_PER_TOKEN, REQUEST_BURST
from stickystats.coordinator.api.front_end.documents import CHUNK_BYTES, MAX_TRANSFERS_PER_ANALYST
from stickystats.coordinator.state.admission.open_requests import MAX_OPEN_REQUESTS_PER_ANALYST
from stickystats.protocol.document_verification import verify_document
from stickystats.query.limits import MAX_BODY_BYTES
from stickystats.site.state.commands import UpdatePolicy
from stickystats.steward.client import StewardClient
from tests.support.api import (
    build_count,
    check_answers,
    check_problem,
    create_analyst,
    fetch_roster,
    map_concurrently,
)
from tests.support.network import Response, start_network, wait_until

UNKNOWN_ID = "0" * 64


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("api")
    with start_network(directory, budget="rho=1000", replica_count=1) as network:
        network.publish_all()
        yield network


def build_body(*statistics, **fields):
    return {"dataset": "patients", "statistics": list(statistics), **fields}


def send_raw_request(network, data):
    url = urlsplit(next(iter(network.urls.values())))
    with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
        connection.sendall(data)
        with closing(http.client.HTTPResponse(connection)) as reply:
            reply.begin()
            return Response(reply.status, reply.headers, reply.read())


def test_document_has_every_kind_of_statistic_and_verifies(network):
    ages = {"column": "age", "edges": [0, 18, 65, 121]}
    codes = ", ".join(f"'E{number / 100:05.2f}*'" for number in range(1999))
    statistics = [
        {"kind": "count", "where": f"has_code(diagnoses, 'I10*', {codes})", "epsilon": "2"},
        {"kind": "histogram", "where": "NOT smoker", "by": [{"column": "sex"}, ages], "rho": 1},
        {"kind": "histogram", "by": [{"cases": ["age < 18", "smoker"]}], "rho": 0.5},
        {"kind": "mean", "column": "hba1c", "lower": 4, "upper": 14, "by": [ages], "epsilon": 3},
        {"kind": "variance", "column": "bmi", "rho": "1"},
    ]
    response = network.request_release(statistics)
    check_answers(network, (statistics, response))
    assert response.headers["Content-Type"] == "application/json"
    document = response.json()
    assert [axis["column"] for axis in document["statistics"][1]["axes"]] == ["age", "sex"]

    verify_document(response.body, fetch_roster(network))


def test_largest_histogram(network):
    axes = [{"column": "age", "edges": list(range(101))}]
    axes.append({"column": "zip3", "edges": list(range(0, 1000, 5))})
    statistics = [{"kind": "histogram", "by": axes, "rho": "1"}]
    response = network.request_release(statistics)
    check_answers(network, (statistics, response))
    assert len(response.json()["statistics"][0]["pooled"]) == 20_000
    release_id = response.json()["id"]
    bodies = map_concurrently(lambda _: network.get_release(release_id).body, range(20))
    assert set(bodies) == {response.body}


@pytest.mark.parametrize(
    ("accepted", "is_compressed"),
    [
        ("zstd", True),
        ("gzip, br, ZSTD;q=0.5", True),
        ("gzip, zstd;q=0.0", False),
        ("gzip, xzstd", False),
    ],
)
def test_large_document_is_compressed_only_if_the_client_accepts_zstd(
    network, accepted, is_compressed
):
    axes = [{"column": "zip3", "edges": list(range(1000))}, {"column": "sex"}]
    statistics = [{"kind": "histogram", "by": axes, "rho": "1"}]
    expected = network.request_release(statistics).body
    response = network.request_release(statistics, headers={"Accept-Encoding": accepted})
    assert response.headers["Content-Encoding"] == ("zstd" if is_compressed else None)
    assert (zstandard.decompress(response.body) if is_compressed else response.body) == expected
    assert network.create_client().release("patients", statistics).document == expected


def test_more_large_documents_than_the_transfer_limit_all_arrive(network):
    axes = [{"column": "zip3", "edges": list(range(1000))}, {"column": "sex"}]
    token = create_analyst(network)

    def request_document(index):
        statistics = [{"kind": "histogram", "by": axes, "rho": "1"}, build_count(index)]
        return network.request_release(statistics, token=token)

    responses = map_concurrently(request_document, range(2 * MAX_TRANSFERS_PER_ANALYST))
    assert all(item.status == 200 and len(item.body) > CHUNK_BYTES for item in responses)
    assert len({item.json()["id"] for item in responses}) == len(responses)


def test_dataset_description(network):
    dataset = network.call_api("GET", "/v1/datasets/patients").json()
    assert dataset["schema"]["columns"]["sex"]["values"] == ["female", "male", "other"]
    assert dataset["snapshot"] == network.request_release([build_count(1)]).json()["snapshot"]
    assert [site["name"] for site in dataset["sites"]] == network.sites
    assert dataset["sites"][0]["budget"].keys() == {"unit", "total", "charged", "reserved"}
    assert [item.name for item in network.create_client().list_datasets()] == ["patients"]


@pytest.mark.parametrize("path", ["/healthz", "/readyz"])
def test_probes_need_no_token(network, path):
    for node in network.urls:
        assert network.call_api("GET", path, token="", node=node).status == 200


@pytest.mark.parametrize("token", ["", "unknown", "\xff"])
def test_every_other_endpoint_needs_a_token(network, token):
    for method, path in [
        ("POST", "/v1/releases"),
        ("GET", f"/v1/releases/{UNKNOWN_ID}"),
        ("GET", "/v1/datasets"),
        ("GET", "/v1/datasets/patients"),
        ("GET", f"/v1/rosters/{UNKNOWN_ID}"),
        ("GET", "/v1/me"),
        ("POST", "/v1/analysts"),
    ]:
        response = network.call_api(method, path, token=token)
        check_problem(response, 401, "unauthenticated")
        assert response.headers["WWW-Authenticate"] == "Bearer"


def test_administration_is_forbidden_to_analysts(network):
    token = create_analyst(network)
    for method, path in [
        ("GET", "/v1/analysts"),
        ("POST", "/v1/analysts"),
        ("GET", "/v1/analysts/admin"),
        ("PUT", "/v1/analysts/admin/quota"),
        ("PATCH", "/v1/analysts/admin/quota"),
        ("POST", "/v1/analysts/admin/token"),
        ("DELETE", "/v1/analysts/admin/token"),
    ]:
        check_problem(network.call_api(method, path, {"name": "x"}, token), 403, "forbidden")


@pytest.mark.parametrize(
    "path",
    [
        "/v2/releases",
        f"/v1/releases/{UNKNOWN_ID}",
        "/v1/releases/xyz",
        "/v1/datasets/absent",
        "/v1/datasets/%ff",
        f"/v1/rosters/{UNKNOWN_ID}",
        "/v1/analysts/absent",
    ],
)
def test_not_found(network, path):
    check_problem(network.call_api("GET", path), 404, "not_found")


def test_unsupported_method(network):
    response = network.call_api("DELETE", "/v1/releases")
    check_problem(response, 405, "invalid_request")
    assert "POST" in response.headers["Allow"]


@pytest.mark.parametrize("wait", ["-1", "301", "soon", "nan", "inf", ""])
def test_invalid_wait(network, wait):
    response = network.call_api("POST", f"/v1/releases?wait={wait}", build_body(build_count(2)))
    assert "wait" in check_problem(response, 400, "invalid_request")["detail"]


INVALID_BODIES = {
    "empty": (b"", 400, "JSON"),
    "truncated": (b'{"dataset": "patients"', 400, "JSON"),
    "not UTF-8": (b'{"dataset": "\xff"}', 400, "JSON"),
    "array": ([], 400, "object"),
    "no statistics": (build_body(), 400, "statistics"),
    "unknown field": (build_body(build_count(3), snapshots="x"), 400, "snapshots"),
    "unknown column": (build_body({"kind": "count", "where": "agee > 1", "rho": 1}), 400, "age"),
    "error in a worker": (build_body(*[build_count(3)] * 40, {"kind": "count"}), 400, "[40]"),
    "zero cost": (build_body(build_count(3, rho="0")), 400, "rho"),
    "malformed snapshot": (build_body(build_count(3), snapshot="s1"), 400, "snapshot"),
    "unknown snapshot": (build_body(build_count(3), snapshot=UNKNOWN_ID), 404, "snapshot"),
    "unknown dataset": (build_body(build_count(3), dataset="absent"), 404, "absent"),
    "51 statistics": (build_body(*map(build_count, range(51))), 413, "50"),
    "deep nesting": (b'{"statistics": ' + b"[" * 100_000, 413, "nested"),
    "oversized": (b" " * (MAX_BODY_BYTES + 1), 413, "1,048,576"),
}


@pytest.mark.parametrize("case", INVALID_BODIES)
def test_invalid_body_names_the_cause_and_costs_nothing(network, case):
    body, status, expected_text = INVALID_BODIES[case]
    code = {400: "invalid_request", 404: "not_found", 413: "too_large"}[status]
    budgets = network.get_coordinator_budgets()
    response = network.call_api("POST", "/v1/releases", body)
    assert expected_text in check_problem(response, status, code)["detail"]
    assert network.get_coordinator_budgets() == budgets


def test_body_at_the_size_limit_is_accepted(network):
    body = json.dumps(build_body(build_count(4))).encode().ljust(MAX_BODY_BYTES)
    assert network.call_api("POST", "/v1/releases", body).status == 200


def test_errors_below_the_handlers_are_problems(network):
    head = f"POST /v1/releases HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {network.token}\r\n"
    chunk = f"{2 * MAX_BODY_BYTES:x}\r\n{' ' * 2 * MAX_BODY_BYTES}\r\n0\r\n\r\n"
    for tail, status, code in [
        ("no colon\r\n\r\n", 400, "invalid_request"),
        ("Expect: unknown\r\n\r\n", 417, "invalid_request"),
        ("Content-Encoding: gzip\r\nContent-Length: 2\r\n\r\n{}", 400, "invalid_request"),
        (f"Idempotency-Key: {'k' * 256}\r\n\r\n", 400, "invalid_request"),
        (f"Transfer-Encoding: chunked\r\n\r\n{chunk}", 413, "too_large"),
    ]:
        check_problem(send_raw_request(network, (head + tail).encode()), status, code)


@pytest.mark.parametrize(
    "data",
    [
        b"GET /healthz HTTP/1.1\r\nHost: x\r\nno colon\r\n\r\n",
        b"GET /healthz HTTP/1.1\r\n\r\n",
        b"\x16\x03\x01 x\r\n\r\n",  # A TLS handshake.
    ],
)
def test_malformed_request_is_not_logged(network, data):
    check_problem(send_raw_request(network, data), 400, "invalid_request")
    logs = [path.read_text() for path in network.directory.glob("coordinator/*/node.log")]
    assert logs and not any("Error handling request" in log for log in logs)


def test_undecodable_host_closes_an_authenticated_connection(network):
    headers = f"HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {network.token}\r\n\r\n"
    url = urlsplit(next(iter(network.urls.values())))
    with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
        connection.sendall(f"GET /v1/datasets {headers}GET http://xn--a/ {headers}".encode())
        with connection.makefile("rb") as stream:
            assert stream.read().startswith(b"HTTP/1.1 200")  # `read` returns at EOF.


def test_idempotency_key_is_per_analyst_and_request(network):
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    first = network.request_release([build_count(5)], headers=headers)
    reworded = {"kind": "count", "where": "NOT age < 5", "rho": "0.010"}
    for node in network.urls:
        assert network.request_release([reworded], headers=headers, node=node).body == first.body
        response = network.request_release([build_count(6)], headers=headers, node=node)
        check_problem(response, 409, "idempotency_conflict")
    token = create_analyst(network)
    assert network.request_release([build_count(6)], headers=headers, token=token).status == 200


def test_refusal_releases_the_idempotency_key(network):
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    response = network.request_release([build_count(7, rho="2000")], headers=headers)
    assert check_problem(response, 409, "budget_exceeded")["sites"] == network.sites
    assert network.request_release([build_count(7)], headers=headers).status == 200


def test_token_lifecycle_is_visible_at_once_on_every_replica(network):
    client, name = network.create_client(), "Ada / {Lovelace} é"

    def get_statuses(token):
        return {network.call_api("GET", "/v1/me", token=token, node=n).status for n in network.urls}

    first = client.create_analyst(name, {"patients": 0.5}).token
    assert get_statuses(first) == {200}
    second = client.replace_token(name).token
    assert (get_statuses(first), get_statuses(second)) == ({401}, {200})
    assert client.revoke_token(name).is_revoked
    assert get_statuses(second) == {401}
    analyst = network.call_api("GET", f"/v1/analysts/{quote(name, safe='')}").json()
    assert analyst["quota"]["patients"] == {
        "total": "0.5",
        "charged": "0",
        "reserved": "0",
        "is_default": False,
    }
    assert name in [analyst.name for analyst in client.list_analysts()]


def test_tokens_are_not_stored_or_logged(network):
    tokens = [create_analyst(network).encode(), network.token.encode()]
    paths = [path for path in (network.directory / "coordinator").rglob("*") if path.is_file()]
    assert paths
    for path in paths:
        content = path.read_bytes()
        assert not any(token in content for token in tokens), path


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"name": ""},
        {"name": "admin"},
        {"name": "line\nbreak"},
        {"name": "x", "quotas": {}},
        {"name": "x", "quota": {"absent": "1"}},
        {"name": "x", "quota": {"patients": "-1"}},
        {"name": "x", "quota": {"patients": [1]}},
        {"name": "x", "quota": {"patients": True}},
        {"name": "x", "quota": {"patients": "1"}, "is_administrator": True},
    ],
)
def test_invalid_analyst(network, fields):
    check_problem(network.call_api("POST", "/v1/analysts", fields), 400, "invalid_request")


def test_last_administrator_cannot_be_revoked(network):
    check_problem(network.call_api("DELETE", "/v1/analysts/admin/token"), 400, "invalid_request")


def test_rate_limit_applies_per_analyst_and_not_to_administrators(network):
    body = json.dumps(build_body(build_count(8))).encode().ljust(MAX_BODY_BYTES)
    request_count = 4 * REQUEST_BURST * BYTES_PER_TOKEN // MAX_BODY_BYTES

    def send_burst(token):
        return map_concurrently(
            lambda _: network.call_api("POST", "/v1/releases", body, token), range(request_count)
        )

    rejected = [item for item in send_burst(create_analyst(network)) if item.status != 200]
    assert 0 < len(rejected) < request_count
    for response in rejected:
        check_problem(response, 429, "rate_limited")
    assert network.call_api("POST", "/v1/releases", body, create_analyst(network)).status == 200
    assert {response.status for response in send_burst(network.token)} == {200}


def test_api_over_tls(create_network):
    network = create_network(
        site_count=1, replica_count=1, coordinator_count=1, hosts=["127.0.0.1"]
    )
    network.publish_all()
    assert all(url.startswith("https://") for url in network.urls.values())
    release = network.create_client().release("patients", [build_count(1)])
    check_answers(network, ([build_count(1)], network.get_release(release.id)))
    with pytest.raises(ConfigurationError, match="ca_file"):
        Client(list(network.urls.values()), network.token).get_release(release.id)


def test_admission_checks_the_token_of_a_stale_replica(network):
    """The replica is paused through the revocation, so its own state still has the token."""
    name, follower = "revoked-while-paused", network.get_followers("coordinator")[0]
    leader = network.get_leader("coordinator")
    token = network.call_api("POST", "/v1/analysts", {"name": name}).json()["token"]
    assert network.call_api("GET", "/v1/me", token=token, node=follower).status == 200
    budgets = network.get_coordinator_budgets()
    connection = http.client.HTTPConnection(urlsplit(network.urls[follower]).netloc)
    with closing(connection):
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        network.pause_node(follower)
        try:
            path = f"/v1/analysts/{name}/token"
            assert network.call_api("DELETE", path, node=leader).status == 200
            body = json.dumps(build_body(build_count(77, "0.000123")))
            connection.request("POST", "/v1/releases", body, {"Authorization": f"Bearer {token}"})
        finally:
            network.resume_node(follower)
        assert connection.getresponse().status == 401
    assert network.get_coordinator_budgets() == budgets


def test_analyst_sees_only_its_own_name_among_the_blocked(network):
    tokens = {name: create_analyst(network, name=name) for name in ("blocked-1", "blocked-2")}
    with StewardClient(network.directory / "site-01") as steward:
        command = UpdatePolicy("patients", blocked_analysts=tuple(tokens))
        steward.wait_for_coordinator(steward.submit_command(command), "the policy")

    def list_blocked(token):
        dataset = network.call_api("GET", "/v1/datasets/patients", token=token).json()
        return dataset["sites"][0]["policy"]["blocked_analysts"]

    assert list_blocked(network.token) == list(tokens)
    assert list_blocked(tokens["blocked-2"]) == ["blocked-2"]
    response = network.request_release([build_count(6, "0.000321")], token=tokens["blocked-2"])
    assert check_problem(response, 409, "site_policy")["sites"] == ["site-01"]


def test_analyst_at_its_limit_is_rejected_but_still_reads(network):
    token, site_nodes = create_analyst(network), network.get_names(network.sites[0])
    saved = network.request_release([build_count(3, "0.000321")], token=token)
    node = network.get_followers("coordinator")[-1]
    # Too large for a front end to parse, and sent through another replica.
    padded_body = json.dumps(build_body(build_count(5, "0.000321"))).encode().ljust(100_000)
    leader = network.get_leader("coordinator")
    padded = network.call_api("POST", "/v1/releases", padded_body, token, node=leader)
    assert padded.status == 200

    def request_count(index):
        statistics = [build_count(index % 100, f"0.0000{index // 100 + 1}")]
        return network.request_release(statistics, wait_s=0, token=token, node=node)

    network.pause_node(*site_nodes)
    try:
        pending = map_concurrently(request_count, range(MAX_OPEN_REQUESTS_PER_ANALYST - 64))
        assert {response.status for response in pending} == {202}
        rest = list(map(request_count, range(len(pending), MAX_OPEN_REQUESTS_PER_ANALYST + 8)))
        check_problem(rest[-1], 429, "rate_limited")
        assert request_count(0).status == 202
        respelled = build_count(3, "0.0003210")
        assert network.request_release([respelled], token=token, node=node).body == saved.body
        repeat = network.call_api("POST", "/v1/releases", padded_body, token, node=node)
        assert repeat.body == padded.body
        other = network.request_release([build_count(4, "0.000321")], wait_s=0, node=node)
        assert other.status == 202
    finally:
        network.resume_node(*site_nodes)
    wait_until(lambda: not network.call_api("GET", "/v1/pending").json()["count"])
