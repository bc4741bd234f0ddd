"""Correct date conversions that the checks of formats and offsets must accept."""

import pytest

from stickystats.store.options import LoadError
from tests.store.test_sql_misreads import create_table
from tests.store.test_sql_open_issues import FLAG_QUERY, load_query

CASE_CONDITION = "year(if(len(v) = 8, try_strptime(v, '{}'), try_strptime(v, '{}'))) = 2024"


@pytest.mark.parametrize(
    ("condition", "values"),
    [
        (CASE_CONDITION.format("%m/%d/%y", "%m/%d/%y %H:%M"), ["01/15/24", "01/15/24 08:30"]),
        (
            CASE_CONDITION.replace("try_", "").format("%m/%d/%y", "%m/%d/%Y"),
            ["01/15/24", "01/15/2024"],
        ),
        ("year(strptime(v, '%Y-%m-%d %H:%M:%S%z')) > 2024", ["9999-12-31 23:59:59-05"]),
        ("len(string_split(v, ' ')[1:1]) = 1", ["1/5/2024 8:30", "12/15/2024 10:30"]),
    ],
)
def test_correct_date_conversion_loads(tmp_path, condition, values):
    assert load_query(tmp_path, FLAG_QUERY.format(condition), create_table(values), ()) == [
        1
    ] * len(values)


def test_case_without_a_two_digit_year_format_is_refused(tmp_path):
    sql = FLAG_QUERY.format(CASE_CONDITION.format("%m/%d/%Y", "%m/%d/%Y %H:%M"))
    with pytest.raises(LoadError, match="century"):
        load_query(tmp_path, sql, create_table(["01/15/24", "01/15/24 08:30"]), ())


@pytest.mark.parametrize("alternative", ["try_strptime(v, '%m/%d/%Y')::DATE", "parse_date(v)"])
def test_case_with_a_branch_for_dates_without_times_loads(tmp_path, alternative):
    branch = "WHEN len(v) > 10 THEN try_strptime(v, '%m/%d/%Y %H:%M')::DATE"
    sql = FLAG_QUERY.format(f"year(CASE {branch} ELSE {alternative} END) = 2024")
    files = create_table(["01/15/2024", "01/15/2024 08:30"])
    assert load_query(tmp_path, sql, files, ()) == [1, 1]
