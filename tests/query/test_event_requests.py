"""Requests with events: identities, errors, descriptions, and what a site verifies."""

import json
import random
import re
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.coordinator.server.canonicalization import canonicalize_inline
from stickystats.coordinator.server.saved_requests import format_request
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_statistic_id
from stickystats.query.request import Pooling, decode_request, define_request
from stickystats.query.schema.model import encode_schema, parse_schema
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import describe_statistic
from stickystats.query.statistics.model import find_reads
from stickystats.query.statistics.restriction import restrict_definitions
from stickystats.query.statistics.validation import DefinitionValidator
from stickystats.query.statistics.weight import is_heavy_release
from tests.support.events.fixtures import (
    CODE_SETS,
    DEFINITIONS,
    JSON_VALUES,
    SCHEMA,
    SCHEMA_TEXT,
    VOCABULARY,
    list_slots,
)
from tests.support.events.generator import ExpressionGenerator, generate_form, generate_schema

POOLING = Pooling("rho", 2, None, CURRENT_FORM_VERSION)
DEFINE = DEFINITIONS | {"drug": "entry.code", "born": "birth_year", "flag": "first(labs).flag"}
MEAN = {"kind": "mean", "column": "baseline", "lower": 4, "upper": 14, "where": "is_diagnosed"}
AXES = [
    {"cases": ["is_diagnosed", "smoker"]},
    {"column": "drug", "values": ["12", "11"]},
    {"column": "sex"},
    {"cases": ["exists(labs)"]},
    {"column": "flag"},
]


def define_body(body, schema=SCHEMA, validates_codes=True):
    options = {"vocabulary": VOCABULARY, "validates_codes": validates_codes}
    return define_request(decode_request(body), schema, POOLING, **options).statistics


def encode_body(fields, define=DEFINE, code_sets=CODE_SETS):
    statistic = {"kind": "histogram" if "by" in fields else "count", "rho": "0.5"} | fields
    body = {"dataset": "clinical", "code_sets": code_sets, "define": define}
    return json.dumps(body | {"statistics": [statistic]}).encode()


def define_statistic(fields, schema=SCHEMA, **options):
    return define_body(encode_body(fields, **options), schema)[0]


def validate_at_site(definition, schema=SCHEMA):
    statistic = DefinitionValidator(schema).validate_release([definition])[0].statistic
    return statistic.events and bind_statistics([statistic], schema, VOCABULARY)


def define_saved_request(definition, schema=SCHEMA):
    entry = SimpleNamespace(dataset="any", network_snapshot_id=bytes(32), definitions=[definition])
    arguments = ([encode_schema(schema)], b"", CURRENT_FORM_VERSION, lambda _: VOCABULARY)
    return define_body(format_request(entry, *arguments), schema)[0].definition


def test_definition_is_golden():
    assert define_statistic({"where": "exists(labs)"}).definition == (
        b'{"kind":"count","where":{"column":'
        b'"#f71e0f3c37dbd7f67036300c5a6b840afca373480336c3b8206c24ef8be9d527",'
        b'"type":"boolean","values":["true"]},"events":{"inputs":["labs"],"graph":{"nodes":['
        b'[{"op":"table","name":"labs"},[]],[{"op":"count"},[0]],'
        b'[{"op":"in_ranges","ranges":[[1,null]]},[1]]],"outputs":[2],"version":1},'
        b'"types":["","integer","boolean"]},"rho":"0.5","version":1}'
    )
    definition = define_statistic(MEAN | {"by": AXES}).definition
    assert get_statistic_id(definition).hex()[:16] == "802d50a583bc337d"


def test_identity_ignores_names_and_the_order_of_axes():
    first = define_statistic(MEAN | {"by": AXES})
    body = encode_body(MEAN | {"by": AXES[::-1]}, DEFINE | {"unused": "count(periods)"})
    (second,) = define_body(body.replace(b"entry", b"origin").replace(b"metformin", b"biguanide"))
    assert first.definition == second.definition
    assert [4 - index for index in second.axis_indexes] == list(first.axis_indexes)
    assert first.axis_indexes[2] == 2


@pytest.mark.parametrize(
    ("fields", "plain_fields"),
    [
        (
            {"where": "born < 1950 AND sex <> 'male'"},
            {"where": "sex = 'female' AND birth_year < 1950"},
        ),
        ({"where": "smoker AND (is_diagnosed OR NOT is_diagnosed)"}, {"where": "smoker"}),
        (
            {"kind": "mean", "column": "born", "lower": 1900, "upper": 2030},
            {"kind": "mean", "column": "birth_year"},
        ),
    ],
)
def test_statistic_without_events_keeps_its_identity(fields, plain_fields):
    schema = replace(SCHEMA, tables=(), observation_periods=None)
    expected = define_statistic(plain_fields, schema, define={}, code_sets={}).definition
    assert define_statistic(fields).definition == expected


def test_event_request_is_heavy_and_never_canonicalized_on_an_event_loop():
    body = encode_body({"where": "exists(labs)"}, {}, {})
    assert canonicalize_inline(body, encode_schema(SCHEMA), POOLING) is None
    assert is_heavy_release([define_body(body)[0].definition], 1)


@pytest.mark.parametrize("axis", [{"column": "is_diagnosed"}, {"column": "born", "edges": [0, 1]}])
def test_axis_on_a_defined_value_has_a_null_cell(axis):
    assert define_statistic({"by": [axis]}).statistic.axes[0].has_null_cell


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"where": "exists(drugs[metformn])"}, "did you mean 'metformin'?"),
        (MEAN | {"column": "baselin"}, "did you mean 'baseline'?"),
        (MEAN | {"upper": None}, "'baseline' needs `lower` and `upper`"),
        (MEAN | {"column": "entry"}, "expected a value, got events"),
        (MEAN | {"column": "drug"}, "'drug' has type code"),
        ({"by": [{"column": "baseline"}]}, "'baseline' needs `edges`"),
        ({"by": [{"column": "drug"}]}, "its axis needs `values`"),
        ({"by": [{"column": "drug", "values": ["11", "11"]}]}, "code '11' appears twice"),
        ({"by": [{"column": "drug", "values": ["77"]}]}, "the vocabulary lacks code '77'"),
        ({"by": [{"column": "sex", "values": ["male"]}]}, "takes no `values`"),
        ({"by": [{"column": "flag"}, {"column": "FLAG"}]}, "the same defined value"),
        ({"where": "has_code(drug, '50')"}, "no code is of domain 'Drug'"),
    ],
)
def test_invalid_request_names_the_cause(fields, message):
    with pytest.raises(InvalidRequest, match=r"^statistics\[0\]: .*" + re.escape(message)):
        define_statistic(fields)


def test_vocabulary_applies_to_a_codes_column_without_definitions():
    schema = parse_schema('dataset="d"\nkey="id"\ncolumns.dx = { type = "codes", system = "omop" }')
    assert define_statistic({"where": "has_code(dx, '50')"}, schema, define={}, code_sets={})
    with pytest.raises(InvalidRequest, match="the vocabulary lacks code '77'"):
        define_statistic({"where": "has_code(dx, '77')"}, schema, define={}, code_sets={})


def test_columns_include_everything_that_a_defined_value_reads():
    where = "smoker AND exists(union(drugs, conditions) e WHERE e.visit > birth_year"
    statistic = define_statistic({"where": f"{where} AND e.period_end > e.start)"}).statistic
    assert find_reads([statistic], SCHEMA).columns == {
        *("smoker", "birth_year", "periods"),
        *("drugs", "drugs.visit", "conditions", "conditions.visit"),
    }


def test_restriction_gives_the_identity_under_the_older_schema():
    text = SCHEMA_TEXT.replace('"female"]', '"female", "other"]').replace('"high"]', '"high", "x"]')
    newer = parse_schema(text)
    fields = MEAN | {"where": "sex <> 'male' AND (flag <> 'low' OR smoker)"}
    definition = define_statistic(fields, newer).definition
    restricted = restrict_definitions(
        [definition], encode_schema(newer), {0: encode_schema(SCHEMA)}, restricts_events=False
    )
    assert restricted == {0: (get_statistic_id(define_statistic(fields).definition),)}
    assert validate_at_site(definition)


def test_description_needs_no_schema():
    statistic = decode_statistic(
        define_statistic({"where": "smoker AND baseline > 6.5"}).definition
    )
    description = describe_statistic(statistic)
    assert description.startswith("count where condition1 AND smoker (rho=0.5) with d1 = ")
    assert (
        ".value BETWEEN 6.51 AND 10000" in description and '{"descendants":["10"]}' in description
    )


def test_saved_request_has_the_same_definition():
    definition = define_statistic(MEAN | {"by": AXES}).definition
    assert define_saved_request(definition) == definition


@pytest.mark.parametrize(
    "where",
    [
        "(birth_year <= 2030) = exists(labs)",
        "(birth_year > 2030) = (exists(labs) AND exists(drugs))",
        "exists(drugs d WHERE d.end <> '9999-12-31')",
        "first(drugs).start < '0001-01-01' OR first(drugs).end - 9000000 > '2020-01-01'",
        "step60 > 1",
    ],
)
def test_saved_request_of_an_unusual_condition_has_the_same_definition(where):
    define = {"step0": "count(labs)"}
    define |= {f"step{n + 1}": f"if(birth_year = {1900 + n}, {n}, step{n})" for n in range(60)}
    definition = define_statistic({"where": where}, define=define).definition
    assert define_saved_request(definition) == definition


def test_saved_request_whose_text_exceeds_a_limit_is_the_source():
    ranges = [f"v BETWEEN {n} AND {n}.5" for n in range(3000)]
    define = {
        "v": "first(labs).value",
        "a": " OR ".join(ranges[::2]),
        "b": " OR ".join(ranges[1::2]),
    }
    source = encode_body({"where": "a OR b"}, define)
    definition = define_body(source)[0].definition
    entry = SimpleNamespace(dataset="any", network_snapshot_id=bytes(32), definitions=[definition])
    with pytest.raises(InvalidRequest, match="no equivalent request can be written"):
        format_request(entry, [encode_schema(SCHEMA)], b"")
    body = format_request(entry, [encode_schema(SCHEMA)], source)
    assert json.loads(body)["statistics"] == json.loads(source)["statistics"]


def test_saved_requests_of_random_expressions_have_the_same_definitions():
    mismatches, event_count = [], 0
    for seed in range(300):
        schema, generator = generate_schema(seed), ExpressionGenerator(seed)
        text = generator.generate_output(2 + seed % 4).text
        if generate_form(schema, seed)[1] is None:
            continue
        options = {"define": generator.definitions | {"v": text}, "code_sets": generator.code_sets}
        for fields in (
            {"where": "v"},
            {"where": "v IS NULL AND n > 1"},
            {"by": [{"column": "v"}]},
            {"by": [{"column": "v", "edges": [0, 1]}]},
        ):
            try:
                # The generator writes ambiguous names. The saved request must have none.
                [result] = define_body(encode_body(fields, **options), schema, False)
            except InvalidRequest:
                continue  # `v` has another type.
            event_count += bool(result.statistic.events)
            if define_saved_request(result.definition, schema) != result.definition:
                mismatches.append((seed, fields))
    assert event_count > 300 and mismatches == []


def test_site_refuses_a_form_that_hides_an_input():
    definition = define_statistic(MEAN).definition
    with pytest.raises(InvalidRequest, match="not canonical"):
        validate_at_site(definition.replace(b',"labs.value"', b""))


def test_site_refuses_a_column_that_is_not_an_output():
    definition = define_statistic({"where": "exists(labs)"}).definition
    with pytest.raises(InvalidRequest, match="differ from its graph's outputs"):
        validate_at_site(definition.replace(b"labs", b"drugs"))


def test_mutated_definition_is_described_and_then_bound_or_refused():
    definition, refusal_count = define_statistic(MEAN | {"by": AXES}).definition, 0
    for seed in range(1500):
        generator, fields = random.Random(seed), json.loads(definition)
        (container, key), (other, other_key) = generator.sample(list_slots(fields), 2)
        copied = json.loads(json.dumps(other[other_key]))
        container[key] = generator.choice([copied, generator.choice(JSON_VALUES)])
        mutated = json.dumps(fields, separators=(",", ":")).encode()
        try:
            statistic = decode_statistic(mutated)
        except InvalidRequest:
            continue
        assert describe_statistic(statistic)
        try:
            validate_at_site(mutated)
        except InvalidRequest:
            refusal_count += 1
        else:
            assert fields["events"] == json.loads(definition)["events"]
    assert refusal_count > 500
