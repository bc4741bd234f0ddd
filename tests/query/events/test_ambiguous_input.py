"""A name or an edge with two readings is refused, and a cohort keeps the names that it defines."""

import pytest

from stickystats.cohorts.model import decode_design
from stickystats.cohorts.study import Study
from stickystats.query.errors import InvalidRequest, UnmatchableCode
from stickystats.query.request import ReleaseRequest, define_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import decode_statistic
from stickystats.query.statistics.description import format_where, make_readable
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


def test_unused_later_definition_does_not_invalidate_a_cohort():
    define = COHORT | {"is_old": "age > 70", "is_young": "NOT is_old"}
    expected = get_definition(SCHEMA, define, where="exists(cohort)")
    assert get_definition(add_column("age"), define, where="exists(cohort)") == expected
    with pytest.raises(InvalidRequest, match=r"^define\.is_old: 'age' is both"):
        get_definition(add_column("age"), define, where="is_young")


def test_definition_with_an_event_columns_name_is_refused_inside_where():
    where, define = "exists(labs m WHERE value > 7)", {"value": "count(drugs)"}
    with pytest.raises(UnmatchableCode, match=r"write 'm\.value', or give the definition"):
        get_definition(SCHEMA, define, where=where)
    expected = get_definition(SCHEMA, {}, where=where.replace("value", "count(drugs)"))
    assert get_definition(SCHEMA, define, validates_codes=False, where=where) == expected
    assert get_definition(SCHEMA, define, where="value > 7")
    where = "exists(drugs d WHERE d.start > visit.start)"
    assert get_definition(SCHEMA, {"visit": "first(labs)"}, where=where)


@pytest.mark.parametrize("clause", ["WHERE own > 7", "WHERE m.value > own", "UNTIL m.start + own"])
def test_legend_is_a_valid_request_with_the_same_definition(clause):
    schema = add_column("value")
    expected = get_definition(schema, {"own": "value"}, where=f"exists(labs m {clause})")
    [(statistic, legend)] = make_readable([decode_statistic(expected)])
    define = dict(line.split(" = ", 1) for line in legend)
    assert get_definition(schema, define, where=format_where(statistic)) == expected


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


@pytest.mark.parametrize(
    ("text", "edge", "advice"),
    [
        ("count(drugs) / count(labs) * 100", "33.333333333", "divide last"),
        ("count(drugs) / count(labs) * 100", "33.333333", "divide last"),
        ("count(drugs) / count(labs) * 365", "2", "divide last"),
        ("1 - count(drugs) / count(labs)", "0.3333333333", "divide last"),
        ("count(drugs) / count(labs) * first(labs).value", "0.3333333333", "divide last"),
        ("if(smoker, count(drugs) / count(labs) * 100, 0)", "33.333333", "divide last"),
        ("100 * count(drugs) / count(labs)", "33.333333333", "write 33.333333,"),
        ("least(count(drugs) / count(labs), 1)", "0.3333333333", "write 0.333333,"),
        ("count(drugs) / count(labs)", "1e-999999999999", "write 0,"),
        ("if(smoker, 1 / 3, 0)", "0.3333333333", "write 0.333333,"),
        ("100 * count(drugs) / count(labs)", "33.333333", None),
        ("count(drugs) / count(labs) * 100", "12.5", None),
        ("count(drugs) / count(labs) / count(labs)", "18.5", None),
        ("ratio + 1", "1.3333333333", None),
    ],
)
def test_advice_for_an_edge_depends_on_the_operations_after_a_division(text, edge, advice):
    column = 'ratio = { type = "decimal", scale = 6, min = 0, max = 1 }'
    schema = parse_schema(SCHEMA_TEXT.replace("[columns]", f"[columns]\n{column}"))
    axes = [{"column": "x", "edges": [0, edge]}]
    repeat = get_definition(schema, {"x": text}, validates_codes=False, by=axes)
    if advice:
        with pytest.raises(UnmatchableCode, match=advice):
            get_definition(schema, {"x": text}, by=axes)
    else:
        assert get_definition(schema, {"x": text}, by=axes) == repeat
