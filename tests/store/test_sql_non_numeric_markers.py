"""A failed numeric `try_cast` does not exempt a marker from a separate test for NULL."""

import pytest

from stickystats.store.options import LoadError
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


@pytest.mark.parametrize(
    "condition",
    [
        "v IS NOT NULL AND try_cast(v AS INT) IS NULL",
        "NOT (v IS NULL OR try_cast(v AS DOUBLE) IS NOT NULL)",
        "CASE WHEN v IS NULL THEN false WHEN try_cast(v AS DOUBLE) IS NULL THEN true END",
    ],
)
def test_marker_counted_as_a_non_numeric_result_is_refused(tmp_path, condition):
    files = create_table(["positive", "NULL", "7"])
    with pytest.raises(LoadError, match="has the text 'NULL'"):
        load_query(tmp_path, FLAG_QUERY.format(condition), files, ())
