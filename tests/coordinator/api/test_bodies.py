"""Which bodies a front end canonicalizes itself."""

import json
from itertools import count
from types import SimpleNamespace

import pytest

from benchmarks.traffic import Traffic
from stickystats.coordinator.api.front_end import bodies
from stickystats.coordinator.api.messages import ApiRequest, ParsedBody
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.query.request import Pooling
from stickystats.query.schema.model import encode_schema
from tests.support.query import PATIENTS

CONTEXT = (encode_schema(PATIENTS), Pooling("rho", 1))
TABLE_BODY = Traffic(1, 1).generate_requests(1, ["baseline_table"])[0].body


def build_body(**fields):
    return json.dumps({"dataset": "patients", "statistics": [{"kind": "count", **fields}]}).encode()


@pytest.fixture
def cache():
    cache, body = bodies.BodyCache(), build_body(rho=1)
    cache.add_parsed_body(
        body, ParsedBody("patients", None, 1, *CONTEXT, canonicalize_body(body, *CONTEXT))
    )
    return cache


def create_request(cache, body, token_hash=b"a"):
    request = ApiRequest("POST /v1/releases", token_hash, {}, {}, None, body)
    cache.attach_parsed_body(request)
    return request


def test_body_is_parsed_once_the_replica_has_named_the_schema(cache):
    assert create_request(bodies.BodyCache(), TABLE_BODY).parsed_body is None
    first, second = create_request(cache, TABLE_BODY), create_request(cache, TABLE_BODY)
    assert first.parsed_body.canonical == canonicalize_body(TABLE_BODY, *CONTEXT)
    assert (first.is_body_cached, second.is_body_cached) == (False, True)
    assert second.parsed_body == first.parsed_body


def test_one_token_takes_a_bounded_share_of_the_event_loop(cache, monkeypatch):
    readings = count(step=0.03)  # So each body takes 30 ms.
    clock = SimpleNamespace(monotonic=lambda: 0.0, thread_time=readings.__next__)
    monkeypatch.setattr(bodies, "time", clock)

    def is_parsed(age, token_hash):
        return bool(
            create_request(cache, build_body(where=f"age = {age}", rho=1), token_hash).parsed_body
        )

    assert [is_parsed(age, b"a") for age in range(4)] == [True, True, False, False]
    assert is_parsed(4, b"b")
    clock.monotonic = lambda: 1.0
    assert is_parsed(5, b"a")


@pytest.mark.parametrize(
    "fields",
    [
        {"rho": "1", "where": " OR ".join(f"zip3={number}" for number in range(900))},
        {"rho": "1", "where": "smoker".ljust(40_000)},
        {"margin": "10"},
        {"rho": "1", "where": "column_of_a_later_schema"},
    ],
    ids=["steps", "size", "margin", "invalid"],
)
def test_costly_or_invalid_body_is_left_to_the_replica(cache, fields):
    assert create_request(cache, build_body(**fields)).parsed_body is None
