"""A statistic's restriction to an older schema is the statistic that this schema gave it."""

from itertools import permutations

import pytest

from stickystats.query.errors import TooLarge
from stickystats.query.identity import get_statistic_id
from stickystats.query.limits import MAX_CASES
from stickystats.query.request import Pooling, ReleaseRequest, define_statistics
from stickystats.query.schema.model import encode_schema, parse_schema
from stickystats.query.statistics.restriction import Restrictor, restrict_definitions
from tests.query.canonical.test_normal_form import create_schema

OLD_SCHEMA, NEW_SCHEMA = create_schema("fmo"), create_schema("fmoa")
CONDITIONS = [
    "sex <> 'm'",
    "sex = 'm'",
    "sex IN ('f', 'o')",
    "sex < 'o'",
    "age < 50",
    "age < 60",
    "NOT has_code(diagnoses, 'E11*')",
]
TEMPLATES = ["{0} AND ({1} OR {2})", "{0} AND {1} OR NOT ({0}) AND {2}", "{0} OR {1} AND {2}"]


def create_definition(schema, **fields):
    statistics = [{"kind": "count", "rho": 1, **fields}]
    request = ReleaseRequest(dataset=schema.dataset, statistics=statistics)
    return define_statistics(request, schema, Pooling("rho", 1, None, 2))[0][1]


@pytest.mark.parametrize("template", TEMPLATES)
def test_restriction_is_the_form_under_the_older_schema(template):
    restrictor = Restrictor(OLD_SCHEMA, restricts_events=False)
    for conditions in permutations(CONDITIONS, 3):
        where = template.format(*conditions)
        for fields in (
            {"where": where},
            {"where": where, "kind": "mean", "column": "age"},
            {"kind": "histogram", "by": [{"cases": [where, "smoker"]}]},
        ):
            old, new = (create_definition(item, **fields) for item in (OLD_SCHEMA, NEW_SCHEMA))
            assert restrictor.get_restricted_id(new) == get_statistic_id(old), fields


def test_negation_of_the_largest_category_is_restricted():
    old_schema, new_schema = (create_schema(map(str, range(count))) for count in (19_999, 20_000))
    old, new = (create_definition(item, where="sex <> '7'") for item in (old_schema, new_schema))
    assert Restrictor(old_schema, restricts_events=False).get_restricted_id(
        new
    ) == get_statistic_id(old)


def test_unchanged_definitions_have_no_restriction():
    definitions = [create_definition(NEW_SCHEMA, where=text) for text in ("sex = 'm'", "smoker")]
    schemas = (encode_schema(NEW_SCHEMA), {b"old": encode_schema(OLD_SCHEMA)})
    assert restrict_definitions(definitions, *schemas, restricts_events=False) == {}


def assert_same_draw(**fields):
    old, new = (create_definition(item, **fields) for item in (OLD_SCHEMA, NEW_SCHEMA))
    assert Restrictor(OLD_SCHEMA, restricts_events=False).get_restricted_id(
        new
    ) == get_statistic_id(old)


def create_histogram_fields(case_count):
    cases = [f"sex = 'm' AND zip = {n} OR sex <> 'm' AND zip = {n + 5}" for n in range(case_count)]
    return {"kind": "histogram", "by": [{"cases": cases}]}


def test_histogram_with_the_most_cases_is_restricted():
    assert_same_draw(**create_histogram_fields(MAX_CASES))


def test_each_older_schema_has_its_own_step_limit():
    definitions = [create_definition(NEW_SCHEMA, where="sex <> 'm'")]
    older_schemas = {bytes([index]): encode_schema(OLD_SCHEMA) for index in range(200)}
    result = restrict_definitions(
        definitions, encode_schema(NEW_SCHEMA), older_schemas, 100, restricts_events=False
    )
    assert result.keys() == older_schemas.keys()


def test_statistics_share_the_restriction_of_their_cohort():
    codes = [repr(f"C{number // 10}.{number % 10}") for number in range(100, 200)]
    cohort = "NOT ({0} AND {1}) AND ({2} OR {3} AND {0})".format(
        *(f"has_code(diagnoses, {', '.join(codes[it : it + 40])})" for it in (0, 15, 30, 45))
    )
    restrictor, step_counts = Restrictor(OLD_SCHEMA, restricts_events=False), []
    for age in range(2):
        where = f"{cohort} AND sex <> 'm' AND age > {age}"
        old, new = (create_definition(it, where=where) for it in (OLD_SCHEMA, NEW_SCHEMA))
        assert restrictor.get_restricted_id(new) == get_statistic_id(old)
        step_counts.append(restrictor._simplifier.step_count - sum(step_counts))
    assert step_counts[1] < 0.6 * step_counts[0]


def test_step_limit_refuses_the_request_and_changes_no_id():
    definitions = [create_definition(NEW_SCHEMA, **create_histogram_fields(16))]
    schemas = (encode_schema(NEW_SCHEMA), {b"old": encode_schema(OLD_SCHEMA)})
    with pytest.raises(TooLarge, match="older schemas takes more than 5,000 steps"):
        restrict_definitions(definitions, *schemas, 5000, restricts_events=False)


def test_filter_that_is_expanded_under_one_schema_only_is_another_statistic():
    """A documented limit: its truth table exceeds the size limit under one of the schemas."""
    columns = "".join(f'x{it} = {{ type = "integer", min = 0, max = 99 }}\n' for it in "034")
    old_schema, new_schema = (
        parse_schema(f"""
            dataset = "d"
            key = "id"
            [columns]
            bmi = {{ type = "integer", min = 10, max = 60, nullable = true }}
            c = {{ type = "codes" }}
            sex = {{ type = "category", values = {list(values)} }}
            {columns}
        """)
        for values in ("fm", "fmo")
    )
    where = """
        (bmi > 30 OR x3 > 24 OR sex = 'f') AND x4 > 70
        OR (has_code(c, 'A35') AND bmi IS NULL OR has_code(c, 'A29')) AND sex <> 'm'
        AND has_code(c, 'A36') AND (x0 < 64 OR has_code(c, 'A24'))
    """
    old, new = (create_definition(item, where=where) for item in (old_schema, new_schema))
    assert Restrictor(old_schema, restricts_events=False).get_restricted_id(
        new
    ) != get_statistic_id(old)


def test_costly_filter_is_restricted():
    where = """
        (sex IS NULL OR age < 70 AND (age > 65 OR has_code(diagnoses, 'N18*'))
        OR NOT has_code(diagnoses, 'K20') AND has_code(diagnoses, 'E11*')
        OR smoker AND sex = 'f' OR NOT has_code(diagnoses, 'I10'))
        AND (sex <> 'm' OR has_code(diagnoses, 'J45*')) AND age > 20
    """
    assert_same_draw(kind="mean", column="age", where=where)
