"""A pattern that cannot match a `--null` token does not name it."""

import pytest

from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


@pytest.mark.parametrize(
    ("pattern", "value"),
    [("angi(na|oplasty)", "angina"), ("(D|R)NA", "HCV RNA"), ("na(proxen|loxone)", "naproxen")],
)
def test_pattern_fragment_is_no_null_token(tmp_path, pattern, value):
    sql = FLAG_QUERY.format(f"regexp_matches(v, '{pattern}')")
    assert load_query(tmp_path, sql, create_table([value, "NA"]), ("NA",)) == [1, 0]
