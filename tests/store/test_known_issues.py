"""Inputs that still load with a wrong result, or are refused although they are unambiguous."""

from contextlib import suppress

import pytest

from stickystats.query.comparisons import build_code_test
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema import parse_schema
from stickystats.store.ingest.draft.schema import draft_schema
from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, load_column, read_values, write_csv

SCHEMA = create_schema('type = "integer", min = 0, max = 1000, nullable = true')
CONDITION_QUERY = "SELECT id, ({})::INT AS x FROM t"


def load_tables(directory, sql, **texts):
    (export_directory := directory / "export").mkdir()
    for name, text in texts.items():
        write_csv(export_directory, text.replace("|", "\n"), f"{name}.csv")
    options = LoadOptions(sql_file=write_csv(directory, sql, "query.sql"))
    return read_values(export_directory, SCHEMA, options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rule recognises the input")
@pytest.mark.parametrize(
    ("text", "sql", "expected"),
    [
        ("id,v|1,E11.9", CONDITION_QUERY.format("regexp_matches(v, '^E119')"), [1]),
        ("id,v|1,250.01", CONDITION_QUERY.format("v LIKE '%25001%'"), [1]),
        ("id,v,x|1,V9A,1|1,V10,2", "SELECT id, arg_max(x, v) AS x FROM t GROUP BY id", [2]),
    ],
)
def test_input_is_refused_or_loads_correctly(tmp_path, text, sql, expected):
    with suppress(LoadError):
        assert load_tables(tmp_path, sql, t=text) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the schema allows both spellings")
@pytest.mark.parametrize(
    ("pattern_field", "code"), [("", "N02.A"), (', pattern = "[0-9A-Z.]+|[0-9A-Z]+"', "E11.9")]
)
def test_filter_without_the_point_is_refused_or_matches(tmp_path, pattern_field, code):
    declaration = 'type = "codes"' + pattern_field
    with suppress(LoadError, InvalidRequest):
        ((loaded_code,),) = load_column(tmp_path, declaration, [code])
        condition = build_code_test(create_schema(declaration).columns[0], [code.replace(".", "")])
        assert loaded_code in condition.when_true.codes


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a check has a false positive")
@pytest.mark.parametrize(
    ("texts", "sql"),
    [
        ({"t": "id,x|1,1", "other": "id,x|2,2"}, "FROM t"),
        ({"t": "id,v|1,E11.9"}, CONDITION_QUERY.format("v = 'E11.9' OR v = 'E119'")),
        ({"t": "id,v|1,E11.9"}, CONDITION_QUERY.format("left(v, 5) IN ('E11.9', 'E119')")),
    ],
)
def test_ordinary_input_loads(tmp_path, texts, sql):
    assert load_tables(tmp_path, sql, **texts)


@pytest.mark.xfail(strict=True, raises=LoadError, reason="one row must not set a public bound")
def test_source_with_an_outlier_loads_under_its_draft(tmp_path):
    path = write_csv(tmp_path, "id,x\n0,5000\n" + "".join(f"{it},{it}\n" for it in range(1, 100)))
    assert validate_sources(parse_schema(draft_schema([path]).text), [path]).row_count == 100
