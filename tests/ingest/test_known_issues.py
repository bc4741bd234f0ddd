"""Inputs that still load with a wrong result, or are refused although they are unambiguous."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from stickystats.ingest.draft.schema import draft_schema
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.events.exports import SCHEMA, write_export
from tests.support.loading import write_csv
from tests.support.queries import IDENTIFIER, format_table, load_query


@pytest.mark.xfail(strict=True, raises=LoadError, reason="one row must not set a public bound")
def test_source_with_an_outlier_loads_under_its_draft(tmp_path):
    path = write_csv(tmp_path, "id,x\n0,5000\n" + "".join(f"{it},{it}\n" for it in range(1, 100)))
    assert validate_sources(parse_schema(draft_schema([path]).text), [path]).row_count == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="declared parts are only sampled")
def test_overlapping_parts_are_refused_or_counted_once(tmp_path):
    sources, options = write_export(tmp_path, {"labs": None})
    event_paths = list(options.event_paths)
    for name, years in {"part1": range(2000, 2020), "part2": range(2015, 2030)}.items():
        rows = "".join(f"{key},{year}-01-15,A1,{key}\n" for year in years for key in (1, 2, 3))
        path = write_csv(tmp_path, "id,start,code,value\n" + rows, f"{name}.csv")
        event_paths.append(("labs", path))
    with suppress(LoadError):
        report = validate_sources(SCHEMA, sources, replace(options, event_paths=tuple(event_paths)))
        assert report.events["labs"].event_count == 90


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
