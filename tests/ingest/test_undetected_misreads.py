"""Headers, bounds and codes that must not be misread without an error."""

import math
from contextlib import suppress
from statistics import NormalDist

from stickystats.ingest.draft.schema import draft_schema
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.loading import write_csv
from tests.support.queries import IDENTIFIER, IGNORED, TEXT, format_table, load_query


def draft_column(directory, values):
    """Return the draft of a table whose column `x` has `values`."""
    rows = "".join(f"{key},{key % 90},{value}\n" for key, value in enumerate(values))
    return draft_schema([write_csv(directory, "id,age,x\n" + rows)])


def test_reordered_second_header_is_not_read_as_a_row(tmp_path):
    sql = "SELECT 1 AS id, count(dx1) AS x FROM person JOIN claims USING (id)"
    files = {
        "person.csv": "id,age\nPT001,50\nPT002,60\n",
        "claims.csv": "id,dx1\nPT001,E11.9\ndx1,id\nE11.9,PT002\n",
    }
    inputs = format_table("person", id=IDENTIFIER, age=IGNORED)
    inputs += format_table("claims", id=IDENTIFIER, dx1=TEXT)
    with suppress(LoadError):  # A refusal is also correct.
        assert load_query(tmp_path, sql, files, inputs) == [2]


def test_draft_warns_of_a_missing_value_code_in_a_skewed_column(tmp_path):
    scores = [int(-3.5 * math.log((index + 0.5) / 2000)) for index in range(2000)]  # 0 to 29.
    assert draft_column(tmp_path, scores + [99] * 5).warnings


def test_draft_declares_a_skewed_column_whose_values_fit_the_width_limit(tmp_path):
    costs = [math.exp(NormalDist(13, 1.2).inv_cdf((index + 0.5) / 2000)) for index in range(2000)]
    draft = draft_column(tmp_path, (f"{cost:.2f}" for cost in costs))  # Up to 29 million.
    assert [column.name for column in parse_schema(draft.text).columns] == ["age", "x"]
