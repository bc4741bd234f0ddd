"""A name or an edge with two readings is refused, and a cohort keeps the names that it defines."""

import pytest

from stickystats.cohorts.model import decode_design
from stickystats.cohorts.study import Study
from stickystats.query.errors import InvalidRequest, UnmatchableCode
from stickystats.query.request import ReleaseRequest, define_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import format_where
from stickystats.query.statistics.naming import name_statistics
from tests.support.events.fixtures import DATE, SCHEMA, SCHEMA_TEXT

COHORT = {"age": "year(first(labs).start) - birth_year", "cohort": "labs e WHERE age >= 65"}


def add_column(name):
    column = f'{name} = {{ type = "integer", min = 0, max = 120 }}'
    return parse_schema(SCHEMA_TEXT.replace("[columns]", f"[columns]\n{column}"))


def add_table(name):
    return parse_schema(f"{SCHEMA_TEXT}\n[events.{name}]\nstart = {{ {DATE} }}")


def get_definition(schema, define, validates_codes=True, **fields):
    statistic = {"kind": "histogram" if "by" in fields else "count", "rho": "1", **fields}
    request = ReleaseRequest(dataset="clinical", define=define, statistics=[statistic])
    return define_request(request, schema, validates_codes=validates_codes).statistics[0].definition


@pytest.mark.parametrize("extend_schema", [add_column, add_table])
@pytest.mark.parametrize("name", COHORT)
def test_cohort_keeps_its_definition_after_an_extension(extend_schema, name):
    expected = get_definition(SCHEMA, COHORT, where="exists(cohort)")
    assert get_definition(extend_schema(name), COHORT, where="exists(cohort)") == expected


@pytest.mark.parametrize(
    ("define", "fields"),
    [
        ({}, {"where": "exists(cohort) AND AGE > 70"}),
        ({}, {"by": [{"column": "age", "edges": [0, 70]}]}),
        ({"is_old": "age > 70"}, {"where": "is_old"}),
    ],
)
def test_name_of_a_definition_and_a_column_is_refused_outside_the_cohort(define, fields):
    with pytest.raises(InvalidRequest, match="both a definition and a column"):
        get_definition(add_column("age"), COHORT | define, **fields)


def test_definition_without_a_cohort_cannot_have_a_columns_name():
    with pytest.raises(InvalidRequest, match="choose another"):
        get_definition(add_column("age"), {"age": COHORT["age"]})


def test_column_of_events_and_patients_needs_an_alias():
    schema, where = add_column("value"), "exists(labs m WHERE value > 7)"
    with pytest.raises(UnmatchableCode, match=r"write 'm\.value'"):
        get_definition(schema, {}, where=where)
    repeat = get_definition(schema, {}, validates_codes=False, where=where)
    assert get_definition(schema, {"own": "value"}, where=where.replace("value", "own")) == repeat


def test_saved_request_has_no_ambiguous_name():
    schema, define = add_column("value"), {"own": "value"}
    where = "exists(labs m WHERE m.value > own)"
    expected = get_definition(schema, define, where=where)
    [statistic], _, define = name_statistics([decode_statistic(expected)], schema)
    assert get_definition(schema, define, where=format_where(statistic)) == expected


def test_builder_reads_a_patients_column_that_the_entry_table_also_has():
    design = b"""{"entry": {"table": "labs", "code_set": {"codes": ["4548-4"]}}, "groups": [
        {"action": "include", "criteria": [{"kind": "patient", "column": "%s", "minimum": 7}]}]}"""
    texts = []
    for name in ("value", "score"):
        study = Study(decode_design(design % name.encode()), add_column(name), lambda *_: None)
        define = {key: text.replace("[cohort_codes1]", "") for key, text in study.define.items()}
        texts.append(get_definition(add_column(name), define, where="exists(cohort)"))
    assert b'"value"' in texts[0] and b"labs.value" not in texts[0]
    assert len(texts[0]) == len(texts[1])


def test_design_keeps_its_text_form_after_an_unused_ambiguous_column():
    design = decode_design(b'{"entry": {"table": "periods"}}')
    studies = [Study(design, schema, lambda *_: None) for schema in (SCHEMA, add_column("value"))]
    assert studies[0].membership.define == studies[1].membership.define


def test_edge_that_an_equal_quotient_would_miss_is_refused():
    def define_axis(text, edge, **options):
        return get_definition(
            SCHEMA, {"x": text}, by=[{"column": "x", "edges": [0, edge]}], **options
        )

    with pytest.raises(UnmatchableCode, match=r"write 0\.333333,"):
        define_axis("count(labs) / 3", "0.3333333333333")
    repeat = define_axis("count(labs) / 3", "0.3333333333333", validates_codes=False)
    assert repeat == define_axis("count(labs) / 3", "0.333334")
    assert b'"0.666667"' in define_axis("count(labs) / 3", "0.6666666666667")
    assert define_axis("count(labs)", "0.3333333333333") == define_axis("count(labs)", 1)
