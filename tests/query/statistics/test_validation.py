"""Validation by parts agrees with validation of the whole definition."""

import json

import pytest
from hypothesis import given, settings

from benchmarks.traffic import Traffic
from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.query import limits
from stickystats.query.errors import InvalidRequest
from stickystats.query.request import decode_request, define_statistics
from stickystats.query.schema.model import load_schema
from stickystats.query.statistics import validation
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.model import check_statistic, get_columns
from stickystats.query.statistics.validation import DefinitionValidator, ValidStatistic
from stickystats.query.statistics.work import get_aggregation_work, get_filter_work
from tests.query.statistics.test_statistic import ADULT, CODES, SEX_AXIS, encode_definition
from tests.query.test_fuzz import DEFINITIONS, mutated_documents
from tests.support.query import PATIENTS

VALIDATOR = DefinitionValidator(PATIENTS)  # Shared, so that earlier examples fill its caches.
COHORT = {"and": [ADULT, CODES | {"codes": ["E11"]}]}
WIDE_CLAMP = {"column": "age", "type": "integer", "lower": "0", "upper": "1000000"}
COUNT = encode_definition(where=COHORT)


def check_agreement(validator, definition):
    """Return whether `definition` is valid."""
    try:
        statistic = decode_statistic(definition)
        check_statistic(statistic, validator.schema)
    except InvalidRequest as expected:
        with pytest.raises(type(expected)) as raised:
            validator.validate_definition(definition)
        assert str(raised.value) == str(expected)
        return False
    schema = validator.schema
    works = get_aggregation_work(statistic, schema), get_filter_work(statistic.where, schema)
    expected = ValidStatistic(statistic, get_columns(statistic), statistic.cell_count, *works)
    assert validator.validate_definition(definition) == expected
    return True


def nest_conjunctions(depth):
    return {"and": [ADULT, nest_conjunctions(depth - 1)]} if depth else ADULT


@settings(max_examples=1500, deadline=None)
@given(mutated_documents([*DEFINITIONS, COUNT]))
def test_mutated_definition_has_the_same_outcome(definition):
    check_agreement(VALIDATOR, definition)


@pytest.mark.parametrize(
    "definition",
    [
        COUNT.replace(b'"where":', b'"where": '),
        COUNT.replace(b'"where":', b'"wher\\u0065":'),
        COUNT.replace(b'"where":', b'"where":false,"where":'),
        COUNT.replace(b',"epsilon"', b',"where":false,"epsilon"'),
        COUNT.replace(b"},{", b"}, {"),
        json.dumps({"where": COHORT} | json.loads(COUNT), separators=(",", ":")).encode(),
        encode_definition("histogram", by=[SEX_AXIS], where=COHORT),
        COUNT.replace(b'"epsilon"', b'"lower"'),
        COUNT.replace(b',"epsilon"', b',"rho":"1","epsilon"'),
        COUNT.replace(b'"version":1', b'"version":2'),
        encode_definition("mean", **WIDE_CLAMP, where=COHORT, epsilon="0.000000000001"),
        encode_definition(where=True),
        encode_definition(where=None),
        encode_definition(where=COHORT | {"null": True}),
        encode_definition(where={"and": [ADULT]}),
        encode_definition(where={"and": [ADULT, False]}),
        encode_definition(where={"and": [ADULT, ADULT | {"column": "height"}]}),
        encode_definition(where=nest_conjunctions(limits.MAX_PREDICATE_DEPTH + 1)),
        encode_definition(where={"and": [CODES | {"codes": list("ABCDEFGHIJ")}] * 201}),
    ],
    ids=len,
)
def test_invalid_arrangement_of_valid_parts_is_refused(definition):
    assert check_agreement(VALIDATOR, COUNT)
    assert not check_agreement(VALIDATOR, definition)


@pytest.mark.parametrize("where", [False, ADULT, nest_conjunctions(limits.MAX_PREDICATE_DEPTH)])
def test_filter_at_a_boundary_is_accepted(where):
    assert check_agreement(VALIDATOR, encode_definition(where=where))


def test_traffic_is_accepted_and_the_caches_stay_bounded(monkeypatch):
    monkeypatch.setattr(validation, "MAX_CACHE_KEY_BYTES", 8192)
    validator = DefinitionValidator(load_schema(SCHEMA_PATH))
    for request in Traffic(1, 1).generate_requests(200):
        for _, definition in define_statistics(decode_request(request.body), validator.schema):
            assert check_agreement(validator, definition)
    assert 0 < sum(map(len, validator._terms)) <= 8192
    assert 0 < sum(map(len, validator._templates)) <= 8192


def test_large_filter_is_decoded_once_per_release(monkeypatch):
    decoded_sizes, decode_node = [], validation.PredicateDecoder.decode_canonical_node

    def record_decoding(decoder, encoded, depth):
        decoded_sizes.append(len(encoded))
        return decode_node(decoder, encoded, depth)

    monkeypatch.setattr(validation.PredicateDecoder, "decode_canonical_node", record_decoding)
    definitions = [encode_definition(where={"or": [ADULT] * count}) for count in (1000, 1001)]
    assert len(VALIDATOR.validate_release(definitions * 24)) == 48
    assert len(decoded_sizes) == 2


@pytest.mark.parametrize("excess_count", [0, 1])
def test_conditions_of_a_large_filter_and_of_cases_share_their_limit(excess_count):
    where = {"or": [ADULT] * (limits.MAX_PREDICATE_NODES - 2 + excess_count)}
    definition = encode_definition(kind="histogram", where=where, by=[{"cases": [ADULT]}])
    assert check_agreement(VALIDATOR, definition) == (not excess_count)
