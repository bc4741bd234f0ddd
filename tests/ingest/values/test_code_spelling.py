"""Codes load in a spelling that a filter can match, or the load names the cause."""

import random
from decimal import Decimal
from unittest.mock import Mock

import pyarrow as pa
import pytest

from stickystats.ingest.load import validate_sources
from stickystats.ingest.values import codes
from stickystats.store.options import LoadError
from tests.support.loading import create_schema, load_column, write_parquet

PLAIN = 'type = "codes"'
NORMALIZED = 'type = "codes", ignore_characters = ".", ignore_case = true'
ICD_10, ICD_9, RXNORM = (f'{PLAIN}, system = "{name}"' for name in ("icd10", "icd9", "rxnorm"))
SUFFIXES = [" Diabetes", "-Diabetes", "(Diabetes)", ": other", "~I10", "^I10", ":I10:J45"]
SUFFIXES += ["\\I10", "\u2020", "!", "-", "+"]


@pytest.mark.parametrize("declaration", [PLAIN, NORMALIZED, ICD_10])
@pytest.mark.parametrize("suffix", SUFFIXES)
def test_code_with_a_suffix_is_refused(tmp_path, declaration, suffix):
    source = random.Random(suffix)
    for subcode in ("", f".{source.randrange(100)}"):
        field = f"{source.choice('AEIJNZ')}{source.randrange(100):02}{subcode}{suffix}"
        with pytest.raises(LoadError, match=r"plain codes|placeholder"):
            load_column(tmp_path, declaration, ["E11.9", field], invalid="null")


@pytest.mark.parametrize(
    ("declaration", "field", "cause"),
    [
        (ICD_9, "250.00 Diabetes", "other characters beside its code"),
        (RXNORM, "860975-metformin", "other characters beside its code"),
        (ICD_10, "E11.9;I10", "several codes"),
        (RXNORM, "860975.0", "floating-point number"),
        (ICD_9, "42", "leading zeros"),
        (ICD_10, "I10|E1", "truncates lists"),
        (ICD_10, "I10|E11.", "truncates lists"),
        (PLAIN, "C09AA03|A10BA0", "truncates lists"),
        (ICD_10, "{I10,E11.9", "several codes"),
        (ICD_10, "{{I10},{E11.9}}", "several codes"),
        (ICD_10, "http://hl7.org/fhir/sid/icd-9-cm|V10.3", "URI of a code system"),
        (PLAIN, "ICD10:E11.9", "official spelling; write 'E11.9'"),
        (PLAIN, "J449", "official spelling; write 'J44.9'"),
        (ICD_10 + ", normalize = false", "j449", "official spelling; write 'J44.9'"),
        (PLAIN, "metformin", "need a declaration"),
        (NORMALIZED, "250.00", "need a declaration"),
    ],
)
def test_field_that_may_hold_a_code_is_never_loaded_as_null(tmp_path, declaration, field, cause):
    with pytest.raises(LoadError, match=cause):
        load_column(tmp_path, declaration, [field], invalid="null")


@pytest.mark.parametrize("field", ["diabetes", "250.00", "ICD9:V10.3", "A10BA02"])
def test_text_outside_the_declared_system_is_invalid(tmp_path, field):
    with pytest.raises(LoadError, match="is not an ICD-10 code"):
        load_column(tmp_path, ICD_10, ["I10", field])
    assert load_column(tmp_path, ICD_10, ["I10", field], invalid="null") == [["I10"], []]


def test_spellings_of_a_code_load_as_one(tmp_path):
    fields = ["E11.9", "e119", " E119 |E11.9", "ICD10:E11.9", "icd10cm:E119"]
    assert load_column(tmp_path, ICD_10, fields) == [["E11.9"]] * len(fields)
    procedures = PLAIN + ', system = "icd9_procedure"'
    assert load_column(tmp_path, procedures, ["4701|470"]) == [["47.0", "47.01"]]
    assert load_column(tmp_path, ICD_9, ["4701|470|250.0"]) == [["250.0", "470", "470.1"]]


@pytest.mark.parametrize("declaration", [PLAIN, ICD_10, PLAIN + ', pattern = "[0-9A-Z.]+"'])
def test_array_literal_loads_as_its_elements(tmp_path, declaration):
    fields = ["{E11.9,I10}", '{"E11.9",NULL,NULL,I10}', '["E11.9", "I10", null]', "E11.9|I10"]
    fields += [" ['I10', 'E11.9'] ", "[NULL, E11.9, I10]"]
    expected = [["E11.9", "I10"]] * len(fields) + [[]] * 4
    array = pa.array([*fields, "{}", "[]", "{NULL}", None])
    assert load_column(tmp_path, declaration, array) == expected


def test_brackets_stay_in_a_code_or_a_null_token(tmp_path):
    assert load_column(tmp_path, PLAIN + ', pattern = ".+"', ["{tbl}"]) == [["{tbl}"]]
    assert load_column(tmp_path, ICD_10, ["[n/a]", "[I10]"], null_tokens=("[n/a]",)) == [
        [],
        ["I10"],
    ]


@pytest.mark.parametrize("marker", [".a", ".Z", "N.A.", "._", "character(0)", "<NULL>", "#VALUE!"])
def test_marker_of_a_missing_value_is_no_code(tmp_path, marker):
    with pytest.raises(LoadError, match=r"is not a code.*--null"):
        load_column(tmp_path, NORMALIZED, ["I10", marker])
    assert load_column(tmp_path, NORMALIZED, ["I10", marker], invalid="null") == [["I10"], []]


@pytest.mark.parametrize("scale", [0, 1, 2, 10])
def test_integer_codes_load_from_decimals_but_not_from_their_text(tmp_path, scale):
    numbers = random.Random(scale).sample(range(1, 1000), 20)
    expected = [[str(number)] for number in numbers]
    array = pa.array(map(Decimal, numbers), pa.decimal128(38, scale))
    assert load_column(tmp_path, RXNORM, array) == expected
    lists = pa.ListArray.from_arrays(list(range(len(array) + 1)), array)
    assert load_column(tmp_path, RXNORM, lists) == expected
    for declaration in (RXNORM, RXNORM + ', ignore_characters = "."') if scale else ():
        with pytest.raises(LoadError, match="not an RxNorm code"):
            load_column(tmp_path, declaration, ["1000", *(f"{it:.{scale}f}" for it in numbers)])


def test_fractional_decimal_is_no_code(tmp_path):
    with pytest.raises(LoadError, match="decimal codes must be integers"):
        load_column(tmp_path, PLAIN, pa.array([Decimal("401.90"), Decimal("250.00")]))


def test_icd_9_is_not_read_from_numbers(tmp_path):
    with pytest.raises(LoadError, match="lost their zeros"):
        load_column(tmp_path, ICD_9, pa.array([389, 4019]))


@pytest.mark.parametrize(("code", "float_type"), [(44054006, "float32"), (2**55 + 1, "float64")])
def test_float_that_may_have_lost_digits_is_no_code(tmp_path, code, float_type):
    array = pa.array([code, None]).cast(float_type, safe=False)
    for values in (array, pa.ListArray.from_arrays([0, 2], array)):
        with pytest.raises(LoadError, match="may have lost digits"):
            load_column(tmp_path, PLAIN, values)


def test_wrong_separator_is_refused_after_a_bounded_number_of_checks(tmp_path, monkeypatch):
    monkeypatch.setattr(codes, "find_code_error", Mock(wraps=codes.find_code_error))
    fields = [f"I10;E11.{index}" for index in range(10_000)]
    path = write_parquet(tmp_path, {"id": range(len(fields)), "x": fields})
    with pytest.raises(LoadError, match=r"(?s)several codes.*the rest were not checked"):
        validate_sources(create_schema(ICD_10), [path])
    assert codes.find_code_error.call_count < 5000


@pytest.mark.parametrize(("pattern", "code"), [("[0-9A-Z.]+", "e11.9"), ("[0-9a-z.]+", "E11.9")])
def test_invalid_null_does_not_drop_a_code_in_another_letter_case(tmp_path, pattern, code):
    declaration = f'type = "codes", pattern = "{pattern}"'
    with pytest.raises(LoadError, match="letter case"):
        load_column(tmp_path, declaration, [code], invalid="null")
