"""Inputs that still load with a wrong result, or are refused although they are unambiguous."""

from contextlib import suppress

import pytest

from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.loading import create_schema, write_csv
from tests.support.queries import IDENTIFIER, format_table, load_query


@pytest.mark.xfail(strict=True, raises=LoadError, reason="one row must not set a public bound")
def test_source_with_an_outlier_loads_under_its_draft(tmp_path):
    path = write_csv(tmp_path, "id,x\n0,5000\n" + "".join(f"{it},{it}\n" for it in range(1, 100)))
    assert validate_sources(parse_schema(draft_schema([path]).text), [path]).row_count == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expression hides the format")
def test_join_of_two_formats_through_an_expression_is_refused_or_matches(tmp_path):
    inputs = format_table("person", mrn=IDENTIFIER) + format_table("visits", patient=IDENTIFIER)
    files = {"person.csv": "mrn\n1\n2\n", "visits.csv": "patient\n001\n002\n"}
    sql = (
        "SELECT mrn AS id, count(patient) AS x "
        "FROM person LEFT JOIN visits ON upper(patient) = mrn GROUP BY ALL"
    )
    with suppress(LoadError):
        assert load_query(tmp_path, sql, files, inputs) == [1, 1]


@pytest.mark.xfail(strict=True, raises=LoadError, reason="every branch must have one format")
def test_join_of_two_unions_of_systems_loads(tmp_path):
    files = {f"{name}_a.csv": "mrn\n1\n2\n" for name in ("person", "visits")}
    files |= {f"{name}_b.csv": "mrn\nB-3\nB-4\n" for name in ("person", "visits")}
    inputs = "".join(format_table(it.removesuffix(".csv"), mrn=IDENTIFIER) for it in files)
    persons, visits = (f"(FROM {it}_a UNION ALL FROM {it}_b)" for it in ("person", "visits"))
    sql = f"SELECT mrn[-1] AS id, 1 AS x FROM {persons} p JOIN {visits} v USING (mrn)"
    assert load_query(tmp_path, sql, files, inputs) == [1] * 4


@pytest.mark.xfail(strict=True, raises=LoadError, reason="C writes a rounded value the same way")
def test_integer_with_a_large_exponent_loads(tmp_path):
    schema = create_schema('type = "integer", min = 0, max = 2_000_000')
    assert validate_sources(schema, [write_csv(tmp_path, "id,x\n1,1e+06\n2,5\n")]).row_count == 2


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the steward must choose the value")
def test_source_with_a_word_among_numbers_loads_under_its_draft(tmp_path):
    rows = "".join(f"{it},{it if it < 90 else '> 89'}\n" for it in range(100))
    path = write_csv(tmp_path, f"id,x\n{rows}")
    assert validate_sources(parse_schema(draft_schema([path]).text), [path]).row_count == 100
