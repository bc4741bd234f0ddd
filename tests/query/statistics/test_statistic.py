"""A site decodes definitions from a coordinator that it does not trust."""

import json
import re

import pytest
from msgspec.structs import replace

from stickystats.query import limits
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import describe_statistic
from stickystats.query.statistics.model import check_statistic, get_columns
from tests.support.query import PATIENTS, build_definition, build_statistic

AGE = {"column": "age", "type": "integer"}
SEX = {"column": "sex", "type": "category"}
CODES = {"column": "diagnoses", "type": "codes"}
ADULT = AGE | {"ranges": [["18", "120"]]}
SEX_AXIS = SEX | {"values": ["female", "male", "other"]}


def encode_definition(kind="count", epsilon="0.1", version=1, **fields):
    definition = {"kind": kind, **fields, "epsilon": epsilon, "version": version}
    return json.dumps(definition, separators=(",", ":")).encode()


def encode_histogram(*axes):
    return encode_definition("histogram", by=axes)


def test_test_encoder_matches_the_canonical_encoding():
    assert encode_definition(where=ADULT) == build_definition(where="age >= 18")
    assert encode_histogram(SEX_AXIS) == build_definition(kind="histogram", by=[{"column": "sex"}])


@pytest.mark.parametrize(
    ("definition", "message"),
    [
        (encode_definition() + b" ", "not canonical"),
        (encode_definition(extra=1), "not canonical"),
        (encode_definition(where=True), "not canonical"),
        (encode_definition(epsilon="0.10"), "not canonical"),
        (encode_definition(rho="0.1"), "not canonical"),
        (encode_definition(epsilon="0"), "must be positive"),
        (encode_definition(epsilon="-1"), "invalid definition"),
        (encode_definition(epsilon="0.1000000000001"), "12 decimal places"),
        (encode_definition(version=2), "has version 2"),
        (encode_definition("median", version=2), "has version 2"),
        (encode_definition("median"), "invalid definition"),
        (encode_definition("mean"), "`column` is required"),
        (encode_definition("count", **AGE, lower="0", upper="9"), "only for those"),
        (encode_definition("mean", **AGE, lower="9", upper="0"), "less than upper"),
        (encode_definition("mean", **AGE, lower="0", upper=str(2**32)), "too wide"),
        (encode_definition("mean", **AGE, lower=str(2**63), upper=str(2**63 + 1)), "magnitude"),
        (encode_definition("variance", **AGE, lower="0", upper="65537"), "too wide"),
        (encode_definition("mean", **SEX, lower="0", upper="1"), "integer or decimal"),
        (encode_histogram(SEX | {"values": ["male", "male"]}), "duplicate values"),
        (encode_histogram(AGE | {"edges": ["0", "50", "0", "50"]}), "strictly ascending"),
        (encode_histogram(AGE | {"edges": ["0"]}), "at least two edges"),
        (encode_histogram(SEX_AXIS, AGE | {"edges": ["0", "1"]}), "strictly ascending"),
        (encode_histogram({"cases": [ADULT]}, SEX_AXIS), "must follow the other axes"),
        (encode_histogram(*[SEX_AXIS] * 6), "up to 5 axes"),
        (encode_definition(where=AGE | {"ranges": [["0", "5"], ["6", "9"]]}), "adjacent"),
        (encode_definition(where=AGE | {"ranges": [["5", "0"]]}), "ascending"),
        (encode_definition(where=AGE | {"ranges": [["01", "5"]]}), "not canonical"),
        (encode_definition(where=AGE), "non-empty set"),
        (encode_definition(where={"and": [ADULT]}), "two terms"),
        (encode_definition(where={"and": [ADULT, True]}), "invalid definition"),
        (encode_definition(where=SEX | {"values": ["male", "female"]}), "ascending"),
        (encode_definition(where=CODES | {"codes": ["B", "A"]}), "ascending"),
        (encode_definition(where=CODES | {"codes": ["A\0"]}), "NUL"),
        (encode_definition(where=CODES), "non-empty"),
    ],
)
def test_invalid_definition_is_refused(definition, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)):
        decode_statistic(definition)


@pytest.mark.parametrize(
    "definition",
    [
        b" " * (limits.MAX_DEFINITION_BYTES + 1),
        encode_definition(where="x").replace(b'"x"', b'{"and":[' * 100_000 + b"]}" * 100_000),
        encode_definition(where=json.loads('{"or":[' * 60 + "{}" + "]}" * 60)),
        encode_definition(where={"and": [ADULT] * limits.MAX_PREDICATE_NODES}),
        encode_definition(where=CODES | {"codes": [f"{i:04}" for i in range(2001)]}),
        encode_histogram({"cases": [True] * (limits.MAX_CASES + 1)}),
        encode_histogram(AGE | {"edges": [str(i) for i in range(7000)]}, SEX_AXIS),
    ],
    ids=len,
)
def test_definition_beyond_a_limit_is_too_large(definition):
    with pytest.raises(TooLarge):
        decode_statistic(definition)


@pytest.mark.parametrize(
    "definition",
    [
        encode_definition(where=ADULT | {"column": "height"}),
        encode_definition(where=ADULT | {"column": "AGE"}),
        encode_definition(where=ADULT | {"column": "patient_id"}),
        encode_definition(where=ADULT | {"null": True}),
        encode_definition(where=AGE | {"ranges": [["18", "121"]]}),
        encode_definition(where=CODES | {"column": "sex", "codes": ["A"]}),
        encode_definition(where=SEX_AXIS | {"column": "age"}),
        encode_definition("mean", column="bmi", type="decimal", scale=0, lower="0", upper="9"),
        encode_definition("mean", column="bmi", type="integer", lower="0", upper="9"),
        encode_histogram(SEX_AXIS | {"null": True}),
        encode_histogram(SEX | {"values": ["male", "female", "other"]}),
        encode_histogram({"column": "zip3", "type": "integer", "edges": ["0", "1"]}),
        encode_histogram({"cases": [ADULT | {"column": "bmi"}]}),
    ],
)
def test_definition_that_differs_from_the_schema_is_refused(definition):
    statistic = decode_statistic(definition)
    with pytest.raises(InvalidRequest, match="column"):
        check_statistic(statistic, PATIENTS)


def test_statistic_fits_a_schema_version_with_fewer_category_values():
    sex = replace(PATIENTS.get_column("sex"), values=("female", "male"), maximum=1)
    older_schema = replace(PATIENTS, columns=(sex,))
    statistic = build_statistic(kind="histogram", where="sex = 'other'", by=[{"column": "sex"}])
    assert check_statistic(statistic, older_schema) is None


def test_description_and_columns():
    statistic = build_statistic(
        kind="mean",
        column="hba1c",
        upper=14.5,
        where="age > 64",
        by=[{"cases": ["smoker"]}, {"column": "sex"}, {"column": "zip3", "edges": [0, 500]}],
    )
    assert describe_statistic(statistic) == (
        "mean of hba1c in [3, 14.5] by sex, zip3 (edges 0, 500), cases (smoker) "
        "where age BETWEEN 65 AND 120 (epsilon=0.1)"
    )
    assert get_columns(statistic) == {"age", "hba1c", "sex", "smoker", "zip3"}
