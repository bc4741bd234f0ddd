"""A search by filter finds a release that combines the filter with another condition by AND."""

import pytest

from stickystats.coordinator.server.search import Search, canonicalize_filter, create_search_entry
from stickystats.query.form_version import CURRENT_FORM_VERSION
from stickystats.query.schema import encode_schema
from tests.query.test_normal_form import create_schema, normalize_where


@pytest.mark.parametrize(
    ("condition", "others"),
    [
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
