"""A saved statistic, written as a request, is no longer than the request that it came from."""

import datetime
import json
import random

import pytest

from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.server.saved_requests import format_request
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.query.errors import TooLarge
from stickystats.query.limits import MAX_BODY_BYTES, MAX_WHERE_BYTES
from stickystats.query.request import Pooling
from stickystats.query.request_format import format_statistic
from stickystats.query.schema.model import encode_schema, parse_schema
from stickystats.query.statistics.codec import encode_statistic
from tests.support.query import build_statistic

ZIPS = [f"{index:05d}" for index in random.Random(0).sample(range(20_000), 20_000)]
DAYS = [str(datetime.date(2000, 1, 1) + datetime.timedelta(2 * index)) for index in range(4500)]
SCHEMA = parse_schema(f"""
dataset = "patients"
key = "id"
[columns]
zip = {{type = "category", values = {json.dumps(ZIPS)}, nullable = true}}
size = {{type = "integer", min = -1000000, max = 1000000, nullable = true}}
day = {{type = "date", min = "1900-01-01", max = "2100-01-01"}}
""")


def format_list(values):
    return f"({','.join(map(repr, values))})"


@pytest.mark.parametrize(
    "where",
    [
        "zip <> '00000'",
        "zip < '10000' AND zip <> '00007' OR zip IN ('15000', '17000')",
        "(zip NOT IN ('00005', '12000') OR zip IS NULL) AND size > 3",
        f"size NOT IN {format_list(range(-20_000, 20_000, 7))}",
        f"size IN {format_list(value for value in range(15_000) if value % 3)}",
        f"size IN {format_list(random.Random(1).sample(range(20_000), 10_000))}",
        f"day IN {format_list(DAYS)}",
    ],
    ids=lambda where: where[:30],
)
def test_large_set_round_trips_within_the_limit(where):
    statistic = build_statistic(SCHEMA, kind="histogram", where=where, by=[{"cases": [where]}])
    fields = format_statistic(statistic, SCHEMA)
    assert len(fields["where"]) <= len(where) + 100
    assert build_statistic(SCHEMA, **fields) == statistic


def resend_statistic(where, statistic_count):
    statistic = build_statistic(SCHEMA, where=where)
    statistics = [format_statistic(statistic, SCHEMA)] * statistic_count
    assert len(json.dumps([item | {"where": where} for item in statistics])) < MAX_BODY_BYTES - 200
    assert len(statistics[0]["where"]) > MAX_WHERE_BYTES
    body = json.dumps({"dataset": "patients", "snapshot": "0" * 64, "statistics": statistics})
    result = canonicalize_body(body.encode(), encode_schema(SCHEMA), Pooling("rho", 1))
    assert set(result.definitions) == {encode_statistic(statistic)}


def test_filter_at_the_size_limit_round_trips():
    days = [str(datetime.date(1950, 1, 1) + datetime.timedelta(5 * index)) for index in range(5039)]
    resend_statistic(f"size>3 AND day IN {format_list(days)}", 1)


def test_request_near_the_body_limit_round_trips():
    where = " OR ".join(f"size={i} AND day>'{DAYS[i]}'" for i in range(1200))
    statistic = build_statistic(SCHEMA, where=where + " OR size<-5 AND day<'1950-01-01'")
    entry = CatalogueEntry(b"", "patients", bytes(32), (encode_statistic(statistic),) * 13)
    body = format_request(entry, [encode_schema(SCHEMA)], b"")
    result = canonicalize_body(body, encode_schema(SCHEMA), Pooling("rho", 1))
    assert result.definitions == entry.definitions


def test_request_above_the_body_limit_is_refused():
    where = " OR ".join(f"size={i} AND day>'{DAYS[i]}'" for i in range(1200))
    definition = encode_statistic(build_statistic(SCHEMA, where=where))
    entry = CatalogueEntry(b"", "patients", bytes(32), (definition,) * 50)
    with pytest.raises(TooLarge, match="read the release by its id"):
        format_request(entry, [encode_schema(SCHEMA)], b"")


@pytest.mark.parametrize(
    ("declaration", "literals"),
    [
        ('"integer", min = -2, max = 2', range(-2, 3)),
        ('"decimal", scale = 1, min = 0, max = 0.4', [index / 10 for index in range(5)]),
        ('"date", min = "2000-01-01", max = "2000-01-05"', [f"'2000-01-0{it}'" for it in "12345"]),
    ],
)
def test_terse_form_of_every_set_round_trips(declaration, literals):
    schema = parse_schema(
        f'dataset = "d"\nkey = "id"\ncolumns.x = {{ type = {declaration}, nullable = true }}'
    )
    terms = ["x IS NULL", *(f"x = {it}" for it in literals)]
    for mask in range(1, 1 << len(terms)):
        where = " OR ".join(term for index, term in enumerate(terms) if mask >> index & 1)
        statistic = build_statistic(schema, where=where)
        fields = format_statistic(statistic, schema, is_terse=True)
        assert build_statistic(schema, **fields) == statistic
