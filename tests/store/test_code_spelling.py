"""Codes load in a spelling that a filter can match, or the load names the cause."""

import random
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa
import pytest

from stickystats.query.comparisons import build_code_test
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema import Column, parse_schema
from stickystats.query.sets import contains_code
from stickystats.store.ingest.codes import find_spelling_problems
from stickystats.store.options import LoadError
from tests.support.loading import create_schema, load_column, validate_csv

PLAIN = 'type = "codes"'
NORMALIZED = 'type = "codes", ignore_characters = ".", ignore_case = true'
SUFFIXES = [" Diabetes", "-Diabetes", "(Diabetes)", ": other", "~I10", "^I10", ":I10:J45"]
SUFFIXES += ["\\I10", "\u2020", "!", "-", "+"]


@pytest.mark.parametrize("declaration", [PLAIN, NORMALIZED])
@pytest.mark.parametrize("suffix", SUFFIXES)
def test_code_with_a_suffix_is_refused(tmp_path, declaration, suffix):
    source = random.Random(suffix)
    for subcode in ("", f".{source.randrange(100)}"):
        field = f"{source.choice('AEIJNZ')}{source.randrange(100):02}{subcode}{suffix}"
        with pytest.raises(LoadError, match="write plain codes"):
            load_column(tmp_path, declaration, ["E11.9", field], invalid="null")


@pytest.mark.parametrize("field", ["250.00 Diabetes", "4019 Hypertension", "44054006-diabetes"])
def test_numeric_code_with_a_description_is_refused(tmp_path, field):
    with pytest.raises(LoadError, match="followed by other text"):
        load_column(tmp_path, PLAIN, [field])


@pytest.mark.parametrize("marker", [".a", ".Z", "._", "character(0)", "<NULL>", "#VALUE!"])
def test_marker_of_a_missing_value_is_no_code(tmp_path, marker):
    with pytest.raises(LoadError, match="pass --null"):
        load_column(tmp_path, NORMALIZED, ["470", marker])
    assert load_column(tmp_path, PLAIN, ["470", marker], invalid="null") == [["470"], []]


@pytest.mark.parametrize("scale", [0, 1, 2, 10])
def test_integer_codes_load_from_decimals_but_not_from_their_text(tmp_path, scale):
    numbers = [0, *random.Random(scale).sample(range(1, 1000), 20)]
    expected = [[str(number)] for number in numbers]
    array = pa.array(map(Decimal, numbers), pa.decimal128(38, scale))
    assert load_column(tmp_path, PLAIN, array) == expected
    lists = pa.ListArray.from_arrays(list(range(len(array) + 1)), array)
    assert load_column(tmp_path, PLAIN, lists) == expected
    for declaration in (PLAIN, NORMALIZED) if scale else ():
        with pytest.raises(LoadError, match="only zeros after it"):
            load_column(tmp_path, declaration, ["1000", *(f"{it:.{scale}f}" for it in numbers)])


def test_fractional_decimal_is_no_code(tmp_path):
    with pytest.raises(LoadError, match="decimal codes must be integers"):
        load_column(tmp_path, PLAIN, pa.array([Decimal("401.90"), Decimal("250.00")]))


def test_icd_9_keeps_its_zeros(tmp_path):
    assert load_column(tmp_path, PLAIN, ["250.0", "401.9"]) == [["250.0"], ["401.9"]]
    assert load_column(tmp_path, PLAIN, ["250.0"], exact_spelling_columns=("x",)) == [["250.0"]]


def test_one_diagnosis_without_its_point_is_refused(tmp_path):
    schema = parse_schema(f'dataset = "d"\nkey = "id"\ncolumns.diagnoses = {{ {PLAIN} }}')
    with pytest.raises(LoadError, match="'J449' looks like ICD without the point"):
        validate_csv(tmp_path, "id,diagnoses\n1,E11.9\n2,N18.4\n3,J449\n", schema)


@pytest.mark.parametrize(("name", "pattern"), [("history", "E119"), ("diagnoses", "25000")])
def test_code_without_its_point_is_refused_in_any_undeclared_column(name, pattern):
    with pytest.raises(InvalidRequest):
        build_code_test(Column(name, "codes"), [pattern])


def test_icd_9_external_cause_is_not_icd_10_without_the_point(tmp_path):
    schema = parse_schema(f'dataset = "d"\nkey = "id"\ncolumns.diagnoses = {{ {PLAIN} }}')
    text = "id,diagnoses\n1,401.9|E887\n2,E950.0|E956|E880.9\n"
    assert validate_csv(tmp_path, text, schema).row_count == 2
    build_code_test(schema.columns[0], ["E950*", "E956", "E887*", "E88.7*", "E880.*"])
    with pytest.raises(InvalidRequest, match=r"'E88\.0\*', 'E880\*'"):
        build_code_test(schema.columns[0], ["E880*"])


@pytest.mark.parametrize("pattern", [None, ".+", "[0-9A-Z]+", "[0-9A-Z]{2,3}([.][0-9A-Z]+)?"])
@pytest.mark.parametrize("code", ["E11.9", "S72.001A", "C4A.0", "250.00", "401.9", "V58.69"])
def test_filter_finds_a_loaded_code_or_one_of_them_is_refused(tmp_path, pattern, code):
    declaration = PLAIN + f', pattern = "{pattern}"' * bool(pattern)
    loaded, requested = set(), set()
    for text in (code, code.replace(".", "")):
        with suppress(LoadError):
            loaded.update(*load_column(tmp_path, declaration, [text]))
        with suppress(InvalidRequest):
            build_code_test(create_schema(declaration).columns[0], [text])
            requested.add(text)
    assert loaded == requested and len(loaded) == 1


@pytest.mark.parametrize("name", ["diagnoses", "history", "medications"])
@pytest.mark.parametrize(
    "pattern",
    [
        *(None, "[0-9A-Z.]+", "[0-9A-Z.]+|[0-9A-Z]+", "[0-9A-Z]+|[0-9A-Z]{3}[.][0-9A-Z]+"),
        "E11[.]9|E119|^[0-9]{3}[.][0-9]{2}$|^[0-9]{5}$",
    ],
)
@pytest.mark.parametrize("code", ["E11.9", "250.00", "N02.A", "G43.B0", "J09.X1", "W19.XXXA"])
def test_accepted_filter_matches_each_spelling_that_loads(name, pattern, code):
    column = Column(name, "codes", pattern=pattern)
    spellings = (code, code.replace(".", ""))
    loaded = [it for it in spellings if not find_spelling_problems([it], column)]
    if name != "diagnoses" and code not in loaded:
        loaded = [it for it in loaded if it != "N02A"]  # It is ATC there.
    for text in spellings:
        for argument in (text, *(text[:end] + "*" for end in range(1, len(text) + 1))):
            with suppress(InvalidRequest):
                leaf = build_code_test(column, [argument]).when_true
                assert all(contains_code(leaf, it) for it in loaded), (argument, loaded)


@pytest.mark.parametrize(
    ("code", "other"), [("E11.9", "E119"), ("E119", "E11.9"), ("E11.*", "E11*")]
)
def test_pattern_with_both_spellings_needs_both_in_a_filter(code, other):
    column = Column("x", "codes", pattern="[0-9A-Z.]+|[0-9A-Z]+")
    with pytest.raises(InvalidRequest, match="pattern also declares") as error:
        build_code_test(column, [code])
    assert f"write has_code(x, {other!r}, {code!r})" in str(error.value)
    build_code_test(column, [code, other, "I10", "E1*"])


@pytest.mark.parametrize(
    ("pattern", "arguments"),
    [
        ("[0-9]{3}([.][0-9]{1,2})?|[0-9]{6,18}", ["250.*", "250.0*", "4405*"]),  # ICD-9, SNOMED.
        ("[0-9]{2}[.][0-9]{1,2}|[0-9]{4}[0-9FTU]", ["47.0*", "9921*"]),  # ICD-9's procedures, CPT.
        ("[0-9]{2}[.][0-9]{1,2}|[0-9A-Z]{7}", ["36.1*", "0210*"]),  # The same, ICD-10-PCS.
        pytest.param(
            "[A-Z][0-9]{2}([.][0-9]+)?|[A-Z][0-9]{4}",  # ICD-10, HCPCS.
            ["E11.65"],
            marks=pytest.mark.xfail(
                strict=True, raises=InvalidRequest, reason="E1165 could be ICD without its point"
            ),
        ),
    ],
)
def test_filter_selects_one_of_two_code_systems(pattern, arguments):
    for argument in arguments:
        leaf = build_code_test(Column("x", "codes", pattern=pattern), [argument]).when_true
        assert (*leaf.codes, *leaf.prefixes) == (argument.rstrip("*"),)


def test_icd_code_with_the_letters_of_an_atc_class_loads_once_it_is_declared(tmp_path):
    assert not find_spelling_problems(["N02.A"], Column("diagnoses", "codes"))
    build_code_test(Column("medications", "codes"), ["N02A", "N02A*", "N02AA*", "L01XX*"])
    with pytest.raises(LoadError, match=r"'N02A\*' is accepted as ATC"):
        load_column(tmp_path, PLAIN, ["N02.A"])
    declaration = PLAIN + ', pattern = "[0-9A-Z]{3}([.][0-9A-Z]+)?"'
    assert load_column(tmp_path, declaration, ["N02.A"]) == [["N02.A"]]


def test_icd_9_procedure_needs_a_declaration_and_a_serial_number_does_not(tmp_path):
    with pytest.raises(LoadError, match=r"a query for '470\*' would miss it"):
        load_column(tmp_path, PLAIN, ["47.01"])
    codes = [f"X{number}" for number in range(1, 200)]
    assert load_column(tmp_path, PLAIN, codes) == [[code] for code in codes]


@pytest.mark.parametrize(("code", "float_type"), [(44054006, "float32"), (2**55 + 1, "float64")])
def test_float_that_may_have_lost_digits_is_no_code(tmp_path, code, float_type):
    array = pa.array([code, None]).cast(float_type, safe=False)
    for values in (array, pa.ListArray.from_arrays([0, 2], array)):
        with pytest.raises(LoadError, match="may have lost digits"):
            load_column(tmp_path, PLAIN, values)


@pytest.mark.xfail(strict=True, reason="only its rows show that an older snapshot lacks the points")
def test_filter_with_the_point_does_not_miss_an_older_snapshot_without_it(tmp_path):
    (codes,) = load_column(tmp_path, PLAIN, ["E119"], rebinding_markers="none")
    with suppress(InvalidRequest):
        assert "E119" in set(codes) & set(
            build_code_test(Column("x", "codes"), ["E11.9"]).when_true.codes
        )


def test_pattern_that_allows_the_point_is_not_extended_for_icd(tmp_path):
    with pytest.raises(LoadError, match=r"export the point\. Only if the codes are not ICD"):
        load_column(tmp_path, PLAIN + ', pattern = "[0-9A-Z.]+"', ["E119"])


@pytest.mark.parametrize(
    "name",
    [
        *("procedures", "icd9_proc", "surgeries"),
        pytest.param(
            "history",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="470 is also a diagnosis"
            ),
        ),
    ],
)
@pytest.mark.parametrize("pattern", [None, "[0-9A-Z.]+", "[0-9]{2}[.][0-9]{1,2}|[0-9]{3,4}"])
def test_three_digits_do_not_miss_an_icd_9_procedure(name, pattern):
    column = Column(name, "codes", pattern=pattern)
    for argument, dotted_argument in (("470*", "47.0*"), ("470", "47.0")):
        with pytest.raises(InvalidRequest) as error:
            build_code_test(column, [argument])
        assert f"{dotted_argument!r}, {argument!r}" in str(error.value)
        build_code_test(column, [argument, dotted_argument])


@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("procedures", "[0-9A-Z]+"),
        ("procedures", "[0-9]{2}[.][0-9]{1,2}|[0-9]{4}[0-9FTU]"),
        ("diagnoses_and_procedures", "[0-9A-Z.]+"),
        ("dx_proc", None),
        ("conditions_and_procedures", None),
        ("processed_codes", None),
    ],
)
def test_three_digits_are_a_prefix_of_other_codes(name, pattern):
    leaf = build_code_test(Column(name, "codes", pattern=pattern), ["250*"]).when_true
    assert leaf.prefixes == ("250",)
