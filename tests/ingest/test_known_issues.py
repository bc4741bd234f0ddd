"""Inputs that still load with a wrong result, or are refused although they are unambiguous."""

from contextlib import suppress

import pytest

from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.loading import write_csv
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
