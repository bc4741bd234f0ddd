"""Null tokens, keys, and the report of every problem."""

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.ingest.problems import InvalidSource
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError
from tests.support.loading import (
    CLEAN_CSV,
    SCHEMA,
    create_schema,
    validate_csv,
    write_csv,
)

BOOLEAN_SCHEMA = create_schema('type = "boolean"')
SCORE_SCHEMA = parse_schema("""
dataset = "d"
key = "id"
[columns]
age = { type = "integer", min = 0, max = 120, nullable = true }
score = { type = "integer", min = 0, max = 10, nullable = true }
""")


def test_one_pass_reports_every_kind_by_column_with_counts(tmp_path):
    rows = [f"{index + 10},{121 + index % 2},f,maybe,2024-01-31,NA,a;b" for index in range(7)]
    rows += ["1,x,,,,,", ",1,,,2024-01-31,,", "30,1", "31,1"]
    paths = [
        write_csv(tmp_path, CLEAN_CSV + "\n".join(rows), "1.csv"),
        write_csv(tmp_path, "patient_id,age\n40,121\n2,5\n", "2.csv"),
    ]
    with pytest.raises(InvalidSource) as error_info:
        validate_sources(SCHEMA, paths)
    assert [(problem.column_name, problem.count) for problem in error_info.value.problems] == [
        (None, 0),
        (None, 0),
        ("patient_id", 1),
        ("patient_id", 2),
        ("age", 8),
        ("age", 1),
        ("sex", 7),
        ("smoker", 7),
        ("last_visit", 1),
        ("bmi", 7),
        ("diagnoses", 7),
    ]
    for expected in (
        "the sources have 11 problems",
        "1.csv, line 14: expected 7 fields",
        "2 lines",
        "2.csv: missing columns: 'sex'",
        "1.csv, row 4 (line 5), column 'age': '121' is outside",
        "8 values: '121' (5), '122' (3)\n",
    ):
        assert expected in str(error_info.value)


def test_line_numbers_stay_right_after_a_malformed_line(tmp_path):
    with pytest.raises(LoadError, match=r"\(line 4\), column 'x': 'maybe'"):
        validate_csv(tmp_path, "id,x\n1,true,extra\n2,true\n3,maybe\n", BOOLEAN_SCHEMA)


@pytest.mark.parametrize("score", ["99", "5"])
def test_token_without_a_column_never_erases_a_valid_value(tmp_path, score):
    text = f"id,age,score\n1,99,{score}\n2,40,5\n"
    with pytest.raises(LoadError, match=r"column 'age'.*--null COLUMN=99"):
        validate_csv(tmp_path, text, SCORE_SCHEMA, null_tokens=("99",), invalid="null")
    report = validate_csv(tmp_path, text, SCORE_SCHEMA, null_tokens=("Score=99",))
    assert report.null_counts == {"age": 0, "score": int(score == "99")}


def test_token_never_applies_to_the_key(tmp_path):
    text = "id,age,score\n999,999,999.0\nNA,NA,5\n"
    report = validate_csv(tmp_path, text, SCORE_SCHEMA, null_tokens=("999", "NA"), key_pattern=".+")
    assert (report.row_count, report.null_counts) == (2, {"age": 2, "score": 1})


@pytest.mark.parametrize(
    ("token", "message"), [("id=9", "names the key"), ("aeg=9", "no source has")]
)
def test_token_for_an_impossible_column_is_refused(tmp_path, token, message):
    with pytest.raises(LoadError, match=message):
        validate_csv(tmp_path, "id,age,score\n1,9,9\n", SCORE_SCHEMA, null_tokens=(token,))


def test_rare_value_does_not_absorb_a_common_value(tmp_path):
    schema = create_schema('type = "category", values = ["female", "other"], rare_value = "other"')
    text = "id,x\n" + "".join(f"{index},F\n" for index in range(9))
    report = validate_csv(tmp_path, text, schema)
    assert report.rare_counts == {"x": 9}
    assert (
        report.fingerprint == validate_csv(tmp_path, text.replace("F", "other"), schema).fingerprint
    )
    with pytest.raises(LoadError, match="'F' is not a declared value"):
        validate_csv(tmp_path, text + "9,F\n", schema)


def test_rare_outliers_covers_only_a_few_values_outside_the_bounds(tmp_path):
    declaration = 'type = "integer", min = 0, max = 120, rare_outliers = "null"'
    with pytest.raises(ValueError, match="requires nullable = true"):
        create_schema(declaration)
    schema = create_schema(declaration + ", nullable = true")
    text = "id,x\n" + "".join(f"{index},999\n" for index in range(19))
    report = validate_csv(tmp_path, text, schema)
    assert report.invalid_counts == {"x": 19}
    assert report.fingerprint == validate_csv(tmp_path, text.replace("999", ""), schema).fingerprint
    with pytest.raises(LoadError, match="fewer than 20 rows"):
        validate_csv(tmp_path, text + "19,-1\n", schema)
    with pytest.raises(LoadError, match="'old' is not a number"):
        validate_csv(tmp_path, text + "19,old\n", schema)
