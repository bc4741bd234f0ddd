"""Inputs that still load with a wrong result, or are refused although they are unambiguous."""

from contextlib import suppress

import pytest

from stickystats.query.comparisons import build_code_test
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema import parse_schema
from stickystats.store.ingest.draft.schema import draft_schema
from stickystats.store.ingest.load import validate_sources
from stickystats.store.options import LoadError
from tests.support.loading import create_schema, load_column, write_csv


@pytest.mark.parametrize(
    ("pattern_field", "code"), [("", "N02.A"), (', pattern = "[0-9A-Z.]+|[0-9A-Z]+"', "E11.9")]
)
def test_filter_without_the_point_is_refused_or_matches(tmp_path, pattern_field, code):
    declaration = 'type = "codes"' + pattern_field
    with suppress(LoadError, InvalidRequest):
        ((loaded_code,),) = load_column(tmp_path, declaration, [code])
        condition = build_code_test(create_schema(declaration).columns[0], [code.replace(".", "")])
        assert loaded_code in condition.when_true.codes


@pytest.mark.xfail(strict=True, raises=LoadError, reason="one row must not set a public bound")
def test_source_with_an_outlier_loads_under_its_draft(tmp_path):
    path = write_csv(tmp_path, "id,x\n0,5000\n" + "".join(f"{it},{it}\n" for it in range(1, 100)))
    assert validate_sources(parse_schema(draft_schema([path]).text), [path]).row_count == 100
