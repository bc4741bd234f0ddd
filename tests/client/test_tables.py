import io

import numpy as np
import pytest

from stickystats.client.columns import Column
from stickystats.client.tables import INTERVAL_COLUMNS, Table, escape_formula
from stickystats.query.schema.model import parse_schema
from tests.support.results import EXACT, create_release, create_result

SCHEMA = parse_schema("""
dataset = "patients"
key = "id"
[columns]
site = {type = "category", values = ["lung", "null"], nullable = true}
case = {type = "boolean"}
otherwise = {type = "boolean"}
day = {type = "date", min = "0001-01-01", max = "9999-12-31"}
""")


@pytest.mark.parametrize("text", ["=1", " +1", "-1", "@a", "\ta", "\u00a0=1", "\uff1d1", "\uff20a"])
def test_formula_is_escaped(text):
    assert escape_formula(text) == f"'{text}"


@pytest.mark.parametrize("text", ["", "a=1", " a", "[0, 18)"])
def test_other_text_is_unchanged(text):
    assert escape_formula(text) == text


def format_rows(rows):
    columns = list(map(Column, INTERVAL_COLUMNS, zip(*rows, strict=True)))
    return [line.split() for line in Table("mean", [], columns).to_text().splitlines()[3:-1]]


def create_histogram(axis):
    return {"kind": "histogram", "by": [axis], **EXACT}


def test_narrow_interval_gets_more_digits():
    rows = [(1965.122873, 1965.122593, 1965.123153), (0.4, -0.0, 1200.0), (2.5, None, None)]
    assert format_rows(rows) == [
        ["1,965.12287", "1,965.12259", "1,965.12316"],
        ["0.4", "0", "1,200"],
        ["2.5", "-", "-"],
    ]


def test_displayed_interval_contains_the_computed_one():
    random = np.random.default_rng(0)
    centers = random.normal(size=2000) * 10 ** random.uniform(-8, 12, 2000)
    margins = abs(centers) * 10 ** random.uniform(-13, 1, 2000)
    rows = np.transpose([centers, centers - margins, centers + margins]).tolist()
    for (_, low, high), texts in zip(rows, format_rows(rows), strict=True):
        estimate, shown_low, shown_high = (float(text.replace(",", "")) for text in texts)
        assert shown_low <= low < estimate < high <= shown_high
        assert shown_high - shown_low <= 1.21 * (high - low)


def test_sites_and_cases_are_not_mixed_with_data_columns_of_their_names():
    frame = create_release(
        ({"kind": "count", **EXACT}, [1]),
        (create_histogram({"cases": ["case"]}), [1, 2]),
        (create_histogram({"column": "site"}), [1, 2, 3]),
        (create_histogram({"column": "case"}), [1, 2]),
        schema=SCHEMA,
    ).to_pandas(per_site=True)
    assert set(frame["site_"]) == {"site-001"} and "site-001" not in set(frame["site"])
    assert set(frame["case"]) == {"", "false", "true"}
    assert set(frame["case_"]) == {"", "case", "otherwise"}


@pytest.mark.parametrize(
    ("axis", "name", "labels"),
    [
        ({"column": "site"}, "site", ["lung", "null", "null_"]),
        ({"cases": ["case", "otherwise"]}, "case", ["case", "otherwise", "otherwise_"]),
    ],
)
def test_last_cell_has_another_label_than_every_value(axis, name, labels):
    result = create_result(create_histogram(axis), [1, 2, 3], schema=SCHEMA)
    assert [line.split()[0] for line in str(result.to_table()).splitlines()[3:6]] == labels
    totals = [result.get_totals(only={name: label})["estimate"] for label in (*labels, None)]
    assert totals == [[1], [2], [3], [3]]


@pytest.mark.parametrize(
    "edges",
    [["0001-01-01", "2000-01-01"], ["0001-01-01", "0001-01-02"], ["2000-01-01", "9999-12-31"]],
)
def test_plot_of_dates_near_the_ends_of_the_calendar(edges):
    pytest.importorskip("matplotlib").use("agg")
    result = create_result(create_histogram({"column": "day", "edges": edges}), [9], schema=SCHEMA)
    figure = result.get_quantiles("day").plot()
    figure.savefig(io.BytesIO(), format="svg")
    labels = [label.get_text() for label in figure.axes[0].get_xticklabels()]
    assert labels[0] <= edges[0] < edges[1] <= labels[-1]
