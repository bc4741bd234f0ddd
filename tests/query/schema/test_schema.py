import json
import re

import pytest
from hypothesis import given

from stickystats.query.schema.codes import find_code_error, normalize_code
from stickystats.query.schema.columns import matches_pattern, parse_column
from stickystats.query.schema.model import (
    Column,
    InvalidSchema,
    check_schema_extension,
    decode_schema,
    encode_schema,
    parse_schema,
)
from tests.support import strategies
from tests.support.query import PATIENTS

AGE = 'age = { type = "integer", min = 0, max = 120 }'
SEX = 'sex = { type = "category", values = ["f", "m"] }'


def build_schema(*columns, dataset="d", key="id"):
    return parse_schema(
        "\n".join([f'dataset = "{dataset}"', f'key = "{key}"', "[columns]", *columns])
    )


def test_bounds_are_in_units():
    assert PATIENTS.get_column("BMI") == Column("bmi", "decimal", True, 100, 800, 1)
    assert PATIENTS.get_column("last_visit") == Column("last_visit", "date", False, 10957, 22279)
    assert PATIENTS.get_column("smoker") == Column("smoker", "boolean", True, 0, 1)
    assert PATIENTS.get_column("sex").maximum == 2


def test_decimal_bounds_are_exact():
    schema = build_schema(
        'x = { type = "decimal", scale = 12, min = 100000.000000000001, max = 100000.000000000003 }'
    )
    assert schema.columns[0].minimum == 10**17 + 1
    assert decode_schema(encode_schema(schema)) == schema


def test_json_has_the_structure_of_the_toml_file():
    document = json.loads(encode_schema(PATIENTS))
    assert (document["dataset"], document["key"]) == ("patients", "patient_id")
    assert document["columns"]["last_visit"] == {
        "type": "date",
        "min": "2000-01-01",
        "max": "2030-12-31",
    }
    assert document["columns"]["bmi"] == {
        "type": "decimal",
        "scale": 1,
        "min": 10,
        "max": 80,
        "nullable": True,
    }


@given(strategies.schemas())
def test_encoding_round_trips(schema):
    assert decode_schema(encode_schema(schema)) == schema
    check_schema_extension(schema, schema)


def test_newer_format_is_refused():
    with pytest.raises(InvalidSchema, match="format is 2"):
        decode_schema(encode_schema(PATIENTS).replace(b'"format":1', b'"format":2,"new":0'))


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ("", "expected 1 to"),
        ("x = ", "invalid schema"),
        ('x = { type = "int" }', "did you mean 'integer'?"),
        ('x = { type = "integer", min = 0 }', "column 'x': type integer requires the field 'max'"),
        ('x = { type = "boolean", min = 0 }', "does not take the field 'min'"),
        ('x = { type = "boolean", nulable = true }', "nulable"),
        ('x = { type = "integer", min = 2, max = 1 }', "min 2 exceeds max 1"),
        ('x = { type = "integer", min = 0, max = 1000000000000000001 }', "magnitude"),
        ('x = { type = "integer", min = 0, max = inf }', "expected a decimal number"),
        ('x = { type = "decimal", scale = 1, min = 0.05, max = 1 }', "use 0 or 0.1"),
        ('x = { type = "decimal", scale = 99, min = 0, max = 1 }', "scale must be 0 to 12"),
        ('x = { type = "date", min = 2020-01-01T00:00:00, max = 2021-01-01 }', "YYYY-MM-DD"),
        ('x = { type = "category", values = [] }', "expected 1 to"),
        ('x = { type = "category", values = ["a", "a "] }', "duplicate value 'a'"),
        ('x = { type = "category", values = [""] }', "must be 1 to 256 characters"),
        ('x = { type = "codes", pattern = "(" }', "column 'x': pattern is not a valid RE2"),
        ('x = { type = "codes", ignore_characters = "*" }', "without * and |"),
        ('"../x" = { type = "boolean" }', "column name '../x'"),
        (AGE + '\nAge = { type = "boolean" }', "differ only in case"),
    ],
)
def test_invalid_schema_names_the_cause(columns, message):
    with pytest.raises(InvalidSchema, match=re.escape(message)):
        build_schema(columns)


def test_dataset_name_cannot_be_a_path():
    with pytest.raises(InvalidSchema, match="dataset"):
        build_schema(AGE, dataset="../d")


def test_extension_may_add_columns_and_append_values():
    extended = build_schema('x = { type = "codes" }', SEX.replace('"m"', '"m", "o"'), AGE)
    assert check_schema_extension(build_schema(AGE, SEX), extended) is None


@pytest.mark.parametrize(
    ("schema", "message"),
    [
        (build_schema(AGE), "'sex' cannot be removed"),
        (build_schema(AGE, SEX, key="other"), "key cannot change"),
        (build_schema(AGE.replace("120", "121"), SEX), "max cannot change"),
        (build_schema(AGE.replace(" }", ", nullable = true }"), SEX), "nullable cannot change"),
        (build_schema(AGE, SEX.replace('"f", "m"', '"m", "f"')), "values cannot change"),
        (build_schema(AGE, SEX.replace('"f", "m"', '"f"')), "values cannot change"),
    ],
)
def test_any_other_change_is_not_an_extension(schema, message):
    with pytest.raises(InvalidSchema, match=message):
        check_schema_extension(build_schema(AGE, SEX), schema)


def test_pattern_matches_the_whole_normalized_code():
    column = Column("x", "codes", ignore_characters=".x", ignore_case=True, pattern=r"[a-z]\d+")
    assert normalize_code(column, " n18.4X ") == "N184"
    assert matches_pattern(column, "N184")
    assert not matches_pattern(column, "N184A")
    assert normalize_code(Column("x", "codes"), " n18.4 ") == "n18.4"


def test_column_declaration_has_a_known_system():
    column = parse_column("x", {"type": "code", "system": "loinc", "nullable": True})
    assert column == Column("x", "code", nullable=True, system="loinc")
    with pytest.raises(ValueError, match="unknown system 'ICD-10'; expected one of icd10, icd9"):
        parse_column("x", {"type": "codes", "system": "ICD-10"})
    with pytest.raises(ValueError, match="'normalize' requires the field 'system'"):
        parse_column("x", {"type": "codes", "normalize": False})


def test_prefix_need_not_match_the_pattern():
    column = Column("x", "codes", pattern="[A-Z][0-9]{2}")
    assert "does not match the pattern" in find_code_error(column, "E1").kind
    assert find_code_error(column, "E1", is_prefix=True) is None
    assert find_code_error(column, "E1%", is_prefix=True)


def test_extension_may_add_a_pattern_or_alternatives_but_not_narrow_one():
    def create_version(fields):
        return parse_schema(f'dataset = "d"\nkey = "id"\ncolumns.x = {{ type = "codes"{fields} }}')

    plain, narrow, wide = map(create_version, ["", ', pattern = "K"', ', pattern = "K|NA"'])
    check_schema_extension(plain, narrow)
    check_schema_extension(narrow, wide)
    with pytest.raises(InvalidSchema, match="pattern cannot change"):
        check_schema_extension(wide, narrow)


def test_rare_value_is_declared_and_encoded():
    text = 'dataset = "d"\nkey = "id"\n[columns.x]\ntype = "category"\nvalues = ["a", "b"]\n'
    schema = parse_schema(text + 'rare_value = "b"')
    assert decode_schema(encode_schema(schema)).columns[0].rare_value == "b"
    with pytest.raises(InvalidSchema, match="rare_value 'c' must be one of values"):
        parse_schema(text + 'rare_value = "c"')
