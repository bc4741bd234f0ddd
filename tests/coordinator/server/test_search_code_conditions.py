"""A search by filter finds a release that combines the filter with another condition by AND."""

import pickle
from itertools import combinations, permutations

import pytest

from stickystats.coordinator.server import search_index
from stickystats.coordinator.server.search import Search, canonicalize_filter, create_search_entry
from stickystats.coordinator.server.summaries import summarize_release
from stickystats.coordinator.state.archive import CatalogueEntry
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.canonical.predicate import And
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import encode_schema, parse_schema
from tests.query.canonical.test_normal_form import CONDITIONS, MEAN, create_schema, normalize_where
from tests.query.events.test_code_checks import define_count
from tests.support.events.fixtures import SCHEMA, SCHEMA_TEXT, VOCABULARY
from tests.support.query import PATIENTS, build_definition, build_statistic


def create_search(where, *schemas):
    pairs = [(encode_schema(schema), CURRENT_FORM_VERSION) for schema in schemas or [PATIENTS]]
    return pickle.loads(pickle.dumps(Search(filters=canonicalize_filter(where, pairs))))


def create_entry(where, schema=PATIENTS, **fields):
    return create_search_entry([normalize_where(where, schema, **fields)], [])


def list_original_conjuncts(where):
    predicate = build_statistic(where=where).where
    return set(predicate.terms if isinstance(predicate, And) else [predicate])


@pytest.mark.parametrize(
    ("condition", "others"),
    [
        (
            "(age < 65 AND sex = 'f' OR age >= 65 AND smoker)",
            "(smoker OR age < 65) AND (smoker OR age >= 65)",
        ),
        ("has_code(diagnoses, 'E11*')", "(smoker OR has_code(diagnoses, 'I10'))"),
        ("has_code(diagnoses, 'E11*')", "(smoker OR has_code(diagnoses, 'E11.2'))"),
        ("has_code(diagnoses, 'E11*', 'I10')", "(smoker OR has_code(diagnoses, 'I10'))"),
        ("NOT has_code(diagnoses, 'E11.2')", "(smoker OR NOT has_code(diagnoses, 'E11*'))"),
        (
            "has_code(diagnoses, 'I10')",
            "has_code(diagnoses, 'E11*') AND (smoker OR has_code(diagnoses, 'E11.2'))",
        ),
    ],
)
def test_search_finds_a_distributed_code_condition(condition, others):
    schema, where = create_schema(), f"{condition} AND {others}"
    entry = create_search_entry([normalize_where(where, schema)], [])
    filters = canonicalize_filter(condition, [(encode_schema(schema), CURRENT_FORM_VERSION)])
    assert Search(filters=filters).matches_entry(entry)


def test_search_finds_each_condition_of_the_original_form():
    for a, b in combinations(CONDITIONS, 2):
        condition = f"({a} OR {b})"
        search, conjuncts = create_search(condition), list_original_conjuncts(condition)
        for other in [*CONDITIONS, *map(" OR ".join, combinations(CONDITIONS, 2))]:
            where = f"{condition} AND ({other})"
            if conjuncts <= list_original_conjuncts(where):
                assert search.matches_entry(create_entry(where)), where


def test_search_finds_only_filters_that_imply_it():
    searches = {condition: create_search(condition) for condition in CONDITIONS}
    for a, b, c in permutations(CONDITIONS, 3):
        entry = create_entry(where := f"({a} OR {b} AND {c})")
        for condition, search in searches.items():
            if search.matches_entry(entry):
                assert normalize_where(f"{where} AND {condition}") == normalize_where(where)


@pytest.mark.parametrize(
    ("condition", "where", "fields", "is_match"),
    [
        ("smoker AND hba1c IS NOT NULL", "smoker AND hba1c IS NOT NULL", MEAN, True),
        ("hba1c IS NOT NULL", "smoker AND hba1c IS NOT NULL", MEAN | {"kind": "variance"}, True),
        ("hba1c > 7 OR hba1c IS NULL", "hba1c > 7 OR hba1c IS NULL", MEAN, True),
        ("smoker OR hba1c IS NULL", "smoker OR hba1c IS NULL", MEAN, True),
        ("smoker AND hba1c IS NOT NULL", "smoker", {}, False),
        ("smoker AND hba1c IS NOT NULL", "smoker", MEAN | {"column": "age"}, False),
        ("smoker AND hba1c IS NULL", "smoker", MEAN, False),
    ],
)
def test_search_finds_a_filter_that_tests_the_measured_column(condition, where, fields, is_match):
    assert create_search(condition).matches_entry(create_entry(where, **fields)) == is_match


def test_value_that_an_older_schema_lacks_implies_nothing():
    schemas = create_schema(), create_schema(("f", "m", "x"))
    entry = create_entry("sex = 'x' OR sex = 'm' AND smoker", schemas[1])
    assert not create_search("sex = 'm'", *schemas).matches_entry(entry)
    assert create_search("sex <> 'f'", *schemas).matches_entry(entry)


def test_scan_of_the_index_bounds_its_truth_tables(tmp_path, monkeypatch):
    monkeypatch.setattr(search_index, "MAX_TABLE_WORK", 1)
    definitions = [build_definition(where=f"age > {age} OR smoker") for age in (70, 10, 20)]
    path, search = str(tmp_path / "index"), create_search("age > 64 OR smoker")
    entries = [CatalogueEntry(b"id", "patients", b"", (item,)) for item in definitions]
    search_index.append_segment(path, 0, entries, b"")
    pages = [search_index.search_segments(path, before, None, search, 50) for before in (3, 2, 1)]
    assert pages == [([], 2), ([], 1), ([0], 0)]


def test_large_condition_is_charged_only_for_its_truth_tables():
    schema = create_schema([f"{index:05d}" for index in range(20_000)])
    texts = [f"age > {age} OR smoker" for age in range(49)]
    statistics = [normalize_where(where, schema) for where in texts]
    matcher = search_index.EntryMatcher(search := create_search("sex <> '00001'", schema))
    assert not matcher.matches_entry(create_search_entry(statistics, []), None)
    assert matcher.table_work < search_index.MAX_TABLE_WORK // 50
    statistics.append(normalize_where("sex <> '00001' AND (sex = '00007' OR smoker)", schema))
    assert search.matches_entry(create_search_entry(statistics, []))


CODE_SETS = {
    "metformin": {"descendants": ["10"]},
    "tablets": {"descendants": ["10"], "exclude": {"descendants": ["12"]}},
    "sources": {"mapped": {"codes": ["11"]}},
}
METFORMIN = "'10', '11', '12', '13'"
ANY_METFORMIN = f"exists(drugs d WHERE has_code(d.code, {METFORMIN}))"


@pytest.mark.parametrize(
    ("condition", "where", "is_match"),
    [
        (ANY_METFORMIN, "exists(drugs[metformin])", True),
        (ANY_METFORMIN, "smoker AND exists(drugs[metformin]) AND NOT exists(labs)", True),
        (f"{ANY_METFORMIN} OR exists(labs)", "exists(labs) OR exists(drugs[metformin])", True),
        ("exists(drugs d WHERE d.code IN ('10', '11'))", "exists(drugs[tablets])", True),
        ("exists(drugs d WHERE d.code IN ('11', '91'))", "exists(drugs[sources])", True),
        (f"has_code(history, {METFORMIN})", "has_code(history, metformin)", True),
        (f"NOT has_code(history, {METFORMIN})", "NOT has_code(history, metformin)", True),
        ("exists(labs)", "exists(labs) AND exists(drugs)", True),
        ("exists(labs) AND smoker", "exists(labs) AND exists(drugs) AND smoker", True),
        ("exists(labs) AND exists(drugs)", "exists(labs) AND exists(periods)", False),
        ("exists(labs)", "exists(labs) OR exists(drugs)", False),
        ("exists(labs)", "NOT (exists(labs) AND exists(drugs))", False),
        ("exists(labs) AND smoker", "exists(labs) AND exists(drugs)", False),
        ("smoker", "exists(labs) AND NOT smoker", False),
        (ANY_METFORMIN, "NOT exists(drugs[metformin])", False),
        ("exists(drugs d WHERE d.code = '10')", "exists(drugs[metformin])", False),
        (f"has_code(history, {METFORMIN})", "NOT has_code(history, metformin)", False),
    ],
)
def test_search_finds_each_event_condition_by_its_codes(condition, where, is_match):
    schema = parse_schema(
        SCHEMA_TEXT.replace('"codes", system = "icd10"', '"codes", system = "omop"')
    )
    result = define_count(where, schema, VOCABULARY, code_sets=CODE_SETS)
    entry = create_search_entry([result.statistics[0].statistic], [])
    assert create_search(condition, schema).matches_entry(entry) == is_match


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a release stores no analyst's names")
def test_title_has_no_generated_name():
    result = define_count("uses_drugs", SCHEMA, None, define={"uses_drugs": "exists(drugs)"})
    [summary] = summarize_release((result.statistics[0].definition,), Search())
    assert "condition1" not in summary.title


@pytest.mark.xfail(strict=True, raises=InvalidRequest, reason="a search has no `code_sets`")
def test_search_finds_a_set_without_a_list_of_its_codes():
    result = define_count(
        where := "exists(drugs[metformin])", SCHEMA, VOCABULARY, code_sets=CODE_SETS
    )
    entry = create_search_entry([result.statistics[0].statistic], [])
    assert create_search(where, SCHEMA).matches_entry(entry)
