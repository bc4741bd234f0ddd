import re

import pytest

from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import InvalidSchema, parse_schema
from tests.support.events.fixtures import DATE, SCHEMA, SCHEMA_TEXT, encode_text

START = f"start = {{ {DATE} }}"
PERIODS = 'observation_periods = "periods"'


def test_tables_keep_their_declared_columns():
    names = [column.name for column in SCHEMA.find_table("LABS").columns]
    assert names == ["start", "code", "value", "flag"]
    assert SCHEMA.max_events == 65_535


@pytest.mark.parametrize(
    ("name", "lines", "message"),
    [
        ("t", [], "event table 't': the date column 'start' is required"),
        ("t", ['start = { type = "boolean" }'], "column 'start': expected type date"),
        ("t", [f"start = {{ {DATE}, nullable = true }}"], "cannot be nullable"),
        ("t", [START, f"End = {{ {DATE} }}"], "write this name as 'end'"),
        ("t", [START, f"period_end = {{ {DATE} }}"], "reserved"),
        ("t", [START, 'patient_id = { type = "boolean" }'], "this is the key"),
        ("t", [START, 'code = { type = "codes" }'], 'use type "code"'),
        ("t", [START, 'value = { type = "integer" }'], "requires the field 'min'"),
        ("t", [START, 'value = "integer"'], "column 'value': Expected `object`"),
        ("Labs", [START], "'labs' and 'Labs' differ only in case"),
        ("sex", [START], "has the same name"),
        ("lab-results", [START], "ASCII letters, digits and underscores"),
    ],
)
def test_invalid_table_is_refused(name, lines, message):
    with pytest.raises(InvalidSchema, match=re.escape(message)):
        parse_schema("\n".join([SCHEMA_TEXT, f"[events.{name}]", *lines]))


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('observation_periods = "period"', "did you mean 'periods'?"),
        ('observation_periods = "labs"', "needs a column 'end'"),
        ("max_events = 0", "max_events must be 1 to"),
    ],
)
def test_invalid_option_is_refused(line, message):
    with pytest.raises(InvalidSchema, match=re.escape(message)):
        parse_schema(SCHEMA_TEXT.replace(PERIODS, line))


def test_period_columns_need_observation_periods():
    schema = parse_schema(SCHEMA_TEXT.replace(PERIODS, ""))
    with pytest.raises(InvalidRequest, match="declares no observation_periods"):
        encode_text("entry.period_start", schema=schema)
