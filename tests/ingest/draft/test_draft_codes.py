"""A draft declares the syntax of well-formed codes, and so refuses damaged ones."""

import json
import re
import tomllib

import pytest

from stickystats.ingest.draft.declarations import declare_codes
from stickystats.ingest.draft.inputs import draft_inputs
from stickystats.store.options import LoadError
from tests.support.loading import load_column
from tests.support.queries import create_files, load_query, write_export

COUNT_QUERY = "SELECT 1 AS id, count(code) AS x FROM t"
DAMAGED_CODES = [
    (["44054006", "15777000", "10939881000119105"], "1.58E+07"),
    (["44054006", "15777000", "38341003"], "1.58E+07"),
    (["44054006", "15777000", "38341003"], "15777000.0"),
    (["E11.9", "I10", "J45.909"], "E11.2 I21.9"),
    (["E11.9", "I10", "J45.909"], "E10-E14"),
    (["E11.9", "I10", "J45.909"], "Diabetes"),
    (["E11.9", "I10", "J45.909"], "{I10"),
    (["250.00", "401.9", "V58.69"], "42"),
]


def create_code_files(codes):
    return {"t.csv": "version,code\n" + "".join(f"1,{code}\n" for code in codes)}


def draft_codes(directory, codes):
    return draft_inputs([write_export(directory, create_code_files(codes))])


@pytest.mark.parametrize("is_list", [False, True])
@pytest.mark.parametrize(("codes", "damaged_code"), DAMAGED_CODES)
def test_inputs_draft_excludes_a_damaged_code(tmp_path, codes, damaged_code, is_list):
    fields = ["|".join(codes)] if is_list else codes
    draft = draft_codes(tmp_path, [*fields, damaged_code])
    (warning,) = draft.warnings
    assert warning.startswith("a load will fail")
    assert repr(damaged_code) in warning
    assert load_query(tmp_path, COUNT_QUERY, create_code_files(fields), draft.text) == [len(fields)]


@pytest.mark.parametrize(("codes", "damaged_code"), DAMAGED_CODES)
def test_schema_draft_excludes_a_damaged_code(tmp_path, codes, damaged_code):
    fields = tomllib.loads(f"x = {declare_codes([*codes, damaged_code])}")["x"]
    declaration = ", ".join(f"{key} = {json.dumps(value)}" for key, value in fields.items())
    assert load_column(tmp_path, declaration, codes) == [[code] for code in codes]
    with pytest.raises(LoadError, match=re.escape(damaged_code)):
        load_column(tmp_path, declaration, [damaged_code])


@pytest.mark.parametrize(
    "codes",
    [
        ["E119", "I10", "J45909", "25000", "4019"],
        ["68115025030", "54868123401", "00093104801"],
        ["ICD10:E11.9", "ICD10:I10", "LOINC:4548-4"],
    ],
)
def test_well_formed_codes_outside_the_majority_system_load(tmp_path, codes):
    assert load_query(tmp_path, COUNT_QUERY, {}, draft_codes(tmp_path, codes).text) == [len(codes)]


@pytest.mark.parametrize("codes", [["00093104801", "68115025030"], ["00100", "99213"]])
def test_draft_of_zero_padded_codes_refuses_a_code_without_its_zeros(tmp_path, codes):
    draft = draft_codes(tmp_path, codes)
    unpadded_code = codes[0].lstrip("0")
    with pytest.raises(LoadError, match=f"'{unpadded_code}'"):
        load_query(tmp_path, COUNT_QUERY, create_code_files([unpadded_code]), draft.text)


@pytest.mark.parametrize("word", ["<0.5", "n.d."])
def test_numbers_beside_a_word_with_a_point_are_not_drafted_as_codes(tmp_path, word):
    draft = draft_inputs([write_export(tmp_path, create_files([*map(str, range(80, 120)), word]))])
    assert re.findall(r'(?m)^# v += . type = "(\w+)"', draft.text) == ["integer", "text"]
    assert repr(word) in draft.warnings[0]


def test_zero_padded_column_leaves_a_reference_unambiguous(tmp_path):
    files = {
        "person.csv": "person_id,unit\n1,02139\n2,00501\n",
        "t.csv": "person_id,code\n1,I10.1\n",
    }
    draft = draft_inputs([write_export(tmp_path, files)])
    assert tomllib.loads(draft.text)["t"]["person_id"]["references"] == "person"
    assert load_query(tmp_path, COUNT_QUERY, {}, draft.text) == [1]
