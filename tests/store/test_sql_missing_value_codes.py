"""Replacing the missing-value code 9999 does not name the number 99.99."""

import pytest

from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query


@pytest.mark.parametrize("replacement", ["0", "NA"])
def test_replaced_9999_is_no_spelling_of_a_number(tmp_path, replacement):
    sql = FLAG_QUERY.format(f"try_cast(replace(v, '9999', '{replacement}') AS DOUBLE) > 0")
    assert load_query(tmp_path, sql, create_table(["99.99", "9999"]), ()) == [1, 0]
