"""A query does not count MySQL's missing date as a value."""

import pytest

from stickystats.store.options import LoadError
from tests.store import test_sql_misreads
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_null_markers import FLAG_QUERY

load_query = test_sql_misreads.load_query


@pytest.mark.parametrize("condition", ["v IS NOT NULL", "v <> ''"])
@pytest.mark.parametrize(
    ("date", "marker"),
    [
        ("2023-05-17", "0000-00-00"),
        ("2023-05-17 08:30:00", "0000-00-00 00:00:00"),
        ("17.05.2023", "00.00.0000"),
    ],
)
def test_zero_date_is_not_present(load_query, condition, date, marker):
    sql, files = FLAG_QUERY.format(condition), create_table([date, marker])
    with pytest.raises(LoadError, match=f"pass --null 'v={marker}'"):
        load_query(sql, files)
    assert load_query(sql, files, null_tokens=(f"v={marker}",)) == [10, 0]
    assert load_query(FLAG_QUERY.format(f"nullif(v, '{marker}') IS NOT NULL"), files) == [10, 0]


def test_column_with_only_zero_dates_is_refused(load_query):
    with pytest.raises(LoadError, match="pass --null 'v=0000-00-00'"):
        load_query(FLAG_QUERY.format("v IS NOT NULL"), create_table(["0000-00-00"] * 2))
