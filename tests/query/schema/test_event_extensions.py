import pytest

from stickystats.query.schema.code_declarations import get_request_schema, keep_code_spellings
from stickystats.query.schema.model import (
    InvalidSchema,
    check_schema_extension,
    decode_schema,
    encode_schema,
    parse_schema,
)

DATE = '{ type = "date", min = 1990-01-01, max = 2030-12-31 }'
LABS = f'events.labs.start = {DATE}\nevents.labs.code = {{ type = "code" }}'
LOINC_LABS = LABS.replace('"code"', '"code", system = "loinc"')
PERIODS = f"events.periods = {{ start = {DATE}, end = {DATE} }}"
PERIOD_SETTING = 'observation_periods = "periods"'
VOCABULARY = f'vocabulary = "{"a" * 64}"'


def create_schema(*lines):
    header = ['dataset = "d"', 'key = "id"', 'columns.x.type = "boolean"']
    return parse_schema("\n".join([*header, *lines]))


def test_default_settings_are_not_encoded():
    schema = create_schema("max_events = 65535", 'excess_events = "refuse"', "events = {}")
    expected = b'{"format":1,"dataset":"d","key":"id","columns":{"x":{"type":"boolean"}}}'
    assert encode_schema(schema) == expected


def test_event_tables_and_settings_round_trip():
    settings = ["max_events = 9", 'excess_events = "thin"', PERIOD_SETTING, VOCABULARY]
    schema = create_schema(LABS, PERIODS, *settings)
    assert decode_schema(encode_schema(schema)) == schema
    assert (schema.max_events, schema.excess_events, schema.vocabulary) == (9, "thin", "a" * 64)


@pytest.mark.parametrize("line", ['vocabulary = "../x"', 'excess_events = "drop"'])
def test_invalid_setting_is_rejected(line):
    with pytest.raises(InvalidSchema, match=line.split()[0]):
        create_schema(LABS, line)


@pytest.mark.parametrize(
    ("old", "new", "reverse_error"),
    [
        ([], [LABS], "event table 'labs' cannot be removed"),
        ([LABS], [LABS, 'events.labs.y.type = "boolean"'], "'labs': column 'y' cannot be removed"),
        ([PERIODS], [PERIODS, PERIOD_SETTING], "observation_periods cannot change"),
        ([LABS], [LABS, VOCABULARY], "vocabulary can be replaced, but not removed"),
    ],
)
def test_extension_is_valid_in_one_direction(old, new, reverse_error):
    check_schema_extension(create_schema(*old), create_schema(*new))
    with pytest.raises(InvalidSchema, match=reverse_error):
        check_schema_extension(create_schema(*new), create_schema(*old))


def test_extension_may_replace_vocabulary_and_limits():
    new = create_schema(LABS, f'vocabulary = "{"b" * 64}"', "max_events = 9")
    assert check_schema_extension(create_schema(LABS, VOCABULARY), new) is None


def test_extension_cannot_add_end():
    with pytest.raises(InvalidSchema, match="'labs': column 'end' cannot be added"):
        check_schema_extension(
            create_schema(LABS), create_schema(LABS, f"events.labs.end = {DATE}")
        )


def test_added_code_system_validates_requests_on_older_versions():
    old = encode_schema(create_schema(LABS))
    new = keep_code_spellings(old, encode_schema(create_schema(LOINC_LABS, PERIODS)))
    check_schema_extension(decode_schema(old), decode_schema(new))
    (table,) = decode_schema(get_request_schema([old, new], 1)).tables
    assert (table.columns[1].system, table.columns[1].normalize) == ("loinc", False)
