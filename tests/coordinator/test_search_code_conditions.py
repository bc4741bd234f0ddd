"""A search by filter finds a release that combines the filter with another condition by AND."""

import pytest

from stickystats.coordinator.server.search import Search, canonicalize_filter, create_search_entry
from stickystats.query.form_version import CURRENT_FORM_VERSION
from stickystats.query.schema import encode_schema
from tests.query.test_normal_form import create_schema, normalize_where


@pytest.mark.parametrize(
    "other_code",
    [
        "I10",
        pytest.param(
            "E11.2",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="_find_implied_sets ignores HasCode"
            ),
        ),
    ],
)
def test_search_finds_a_distributed_code_condition(other_code):
    schema, condition = create_schema(), "has_code(diagnoses, 'E11*')"
    where = f"{condition} AND (smoker OR has_code(diagnoses, '{other_code}'))"
    entry = create_search_entry([normalize_where(where, schema)], [])
    filters = canonicalize_filter(condition, [(encode_schema(schema), CURRENT_FORM_VERSION)])
    assert Search(filters=filters).matches_entry(entry)
