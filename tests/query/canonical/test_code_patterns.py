"""Arguments of has_code that would match nobody are refused, with the spelling to use."""

from itertools import product

import pytest

from stickystats.query.canonical.code_patterns import parse_code_patterns
from stickystats.query.canonical.comparisons import build_code_test
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.codes import find_code_error
from stickystats.query.schema.columns import matches_pattern
from stickystats.query.schema.model import Column

PLAIN = Column("diagnoses", "codes")
ICD_10 = Column("diagnoses", "codes", system="icd10")
ICD_9 = Column("x", "codes", system="icd9")
OMOP = Column("x", "codes", system="omop")
VALIDATED = Column("diagnoses", "codes", system="icd10", normalize=False)
PROCEDURES = Column("x", "codes", pattern="[0-9.]+", system="icd9_procedure", normalize=False)
NORMALIZED = Column("diagnoses", "codes", ignore_characters=".-", ignore_case=True)
DECLARED = Column("diagnoses", "codes", ignore_characters=".", ignore_case=True, pattern=r"\w+")
DOTTED = Column("diagnoses", "codes", pattern=r"[A-Z][0-9]{2}(\.[0-9]{1,2})?")
UNDOTTED = Column("diagnoses", "codes", pattern="[0-9A-Z]+")
LOWER_CASE = Column("diagnoses", "codes", pattern="[0-9a-z.]+")
DIABETES = "'E10*', 'E11*', 'E12*', 'E13*', 'E14*'"


def get_error_message(column, pattern):
    with pytest.raises(InvalidRequest) as caught:
        build_code_test(column, [pattern])
    return str(caught.value)


@pytest.mark.parametrize(
    "column", [PLAIN, NORMALIZED, DECLARED, DOTTED, UNDOTTED, ICD_10, VALIDATED]
)
@pytest.mark.parametrize(
    ("patterns", "expected"),
    [
        (["E10-E14", "E10-14", "E10 \u2013 E14", "E10..E14", "E10*-E14*", "E10.x-E14.x"], DIABETES),
        (["E11.2-E11.4"], "4*'"),
        (["C00-C97"], "'C00*', 'C01*', ..., 'C97*'"),
        (["E11.x", "E11.X", "E11.xx", "E11x", "E11.x*"], "(diagnoses, 'E11*'"),
        (["E11.-", "E11-", "E11+", "E11.-*", "E11 *"], "(diagnoses, 'E11*'"),
        (["NaN", "NULL", "None", "N/A"], "NOT has_code(diagnoses, '*'"),
    ],
)
def test_notation_is_refused_whatever_the_column_declares(column, patterns, expected):
    for pattern in patterns:
        assert get_error_message(column, pattern).endswith(f"{expected})")


@pytest.mark.parametrize(
    ("column", "pattern", "expected"),
    [
        (PLAIN, "e11.9", "'E11.9'"),
        (PLAIN, "e11*", "'E11*'"),
        (PLAIN, "i10", "'I10'"),
        (PLAIN, "S72.001a", "'S72.001A'"),
        (PLAIN, "E11.6x", "'E11.6*'"),
        (PLAIN, "E11.6-", "'E11.6*'"),
        (PLAIN, "E119", "'E11.9'"),
        (PLAIN, "E119*", "'E11.9*'"),
        (PLAIN, "W19XXXA", "'W19.XXXA'"),
        (PLAIN, "E11.", "'E11*'"),
        (PLAIN, "a10ba02", "'A10BA02'"),
        (PLAIN, "ICD10:E11.9", "'E11.9'"),
        (VALIDATED, "e119", "'E11.9'"),
        (VALIDATED, "N02A", "'N02.A'"),
        (PROCEDURES, "470*", "'47.0*'"),
        (ICD_10, "E11%", "'E11*'"),
        (ICD_10, "E1", "'E1*'"),
        (ICD_10, "I10, i119", "'I10', 'I11.9'"),
        (ICD_9, "250.xx", "'250*'"),
        (ICD_9, "E950.x", "'E950*'"),
        (ICD_9, "401-403", "'401*', '402*', '403*'"),
        (OMOP, "201826.0", "'201826'"),
        (DOTTED, "E119", "'E11.9'"),
        (DOTTED, "e116*", "'E11.6*'"),
        (UNDOTTED, "E11.9", "'E119'"),
        (UNDOTTED, "E11.6*", "'E116*'"),
        (LOWER_CASE, "E11*", "'e11*'"),
    ],
)
def test_other_spelling_is_refused_with_the_spelling_of_the_column(column, pattern, expected):
    assert get_error_message(column, pattern).endswith(f"has_code({column.name}, {expected})")


@pytest.mark.parametrize("pattern", ["A00-B99", "E14-E10", "A10BA-A10BX"])
def test_range_that_has_no_expansion_is_refused(pattern):
    assert "each in its own quotes" in get_error_message(ICD_10, pattern)


@pytest.mark.parametrize(
    ("column", "patterns"),
    [
        (PLAIN, ["W19.XXXA", "W19.X*", "T36.0X*", "E11*", "A10BA02", "A10B*", "N02A", "*"]),
        (VALIDATED, ["E11.9", "E11.9*", "E1*", "*"]),
        (OMOP, ["201826", "*"]),
        (Column("x", "codes", pattern=".+"), ["insulin glargine", "insulin *", "A12-*", "8140/3"]),
        (Column("x", "codes", pattern="E[0-9]{2}[.][0-9]+|E[0-9]{4}"), ["E11.65", "E1165"]),
        (Column("x", "codes", pattern="[0-9A-Z]+", system="icd10", normalize=False), ["E119"]),
        (Column("x", "codes", ignore_characters="-", system="loinc"), ["45484"]),
        (UNDOTTED, ["E119", "E116*"]),
        (LOWER_CASE, ["e11.9", "e11*"]),
        (Column("x", "codes", pattern=r"[A-Z0-9.-]+|NaN"), ["E10-E14", "I10.X", "NaN"]),
    ],
)
def test_real_code_keeps_its_canonical_form(column, patterns):
    for pattern in patterns:
        leaf = build_code_test(column, [pattern]).when_true
        assert [*leaf.codes, *(f"{prefix}*" for prefix in leaf.prefixes)] == [pattern]


@pytest.mark.parametrize("name", ["diagnoses", "medications", "procedures", "x"])
@pytest.mark.parametrize(
    "pattern", ["metformin", "metformin*", "860975", "250.00", "470*", "4548-4"]
)
def test_column_without_a_declaration_takes_only_icd_10_and_atc(name, pattern):
    assert "need a declaration" in get_error_message(Column(name, "codes"), pattern)


@pytest.mark.parametrize("system", ["loinc", "rxnorm", "snomed", "omop"])
def test_prefix_is_refused_in_a_system_without_prefixes(system):
    assert "has no prefixes" in get_error_message(Column("x", "codes", system=system), "373200*")


def test_system_normalizes_codes_and_prefixes():
    patterns = ["e119", " E11.9 ", "ICD10:E119", "n184*", "I10.*"]
    assert parse_code_patterns(ICD_10, patterns) == (["E11.9"] * 3, ["N18.4", "I10"])
    column = Column("x", "codes", ignore_characters=".", system="icd9")
    assert parse_code_patterns(column, ["v58.69", "250.0*"]) == (["V5869"], ["2500"])
    assert "not an ICD-9 diagnosis code" in get_error_message(column, "47.01")


def test_system_that_only_validates_changes_no_canonical_form():
    patterns = ["E11.9", "E119", "e11*", "E11.*", "metformin"]
    expected = (["E11.9", "E119", "metformin"], ["e11", "E11."])
    for column in (PLAIN, VALIDATED):
        assert parse_code_patterns(column, patterns, validates_codes=False) == expected


@pytest.mark.parametrize(
    "pattern",
    [
        r"A1{2}(\.1)?",
        r"^(?:A|1\.)[]1]$",
        r"(?i)a(?P<name>[[:digit:].]\x41){1,2}?",
        r"\QA.]\E|\pN[^\]A]",
    ],
)
def test_prefix_is_valid_exactly_if_a_valid_code_starts_with_it(pattern):
    column = Column("x", "codes", pattern=pattern)
    texts = ["".join(it) for length in range(6) for it in product("A1.]", repeat=length)]
    codes = [text for text in texts if matches_pattern(column, text)]
    expected = {code[:length] for code in codes for length in range(6)}
    for text in texts:
        if "]" not in text:
            assert (find_code_error(column, text, is_prefix=True) is None) == (text in expected)


@pytest.mark.parametrize("column", [VALIDATED, PLAIN, DOTTED])
def test_prefix_that_ends_in_its_point_is_refused_unless_the_list_has_its_code(column):
    with pytest.raises(InvalidRequest, match=r"write has_code\(diagnoses, 'I10\*'\)"):
        build_code_test(column, ["E11*", "I10.*"])
    for pattern in ("I10", "I10*", "I1*"):
        assert "I10." in parse_code_patterns(column, ["I10.*", pattern])[1]


@pytest.mark.parametrize("code", ["042", "V22", "E887"])
def test_prefix_that_ends_in_the_point_of_an_icd_9_code_is_refused(code):
    column = Column("x", "codes", pattern=r"[0-9EV][0-9]{2,3}(\.[0-9]{1,2})?")
    with pytest.raises(InvalidRequest, match=rf"misses the code .* has_code\(x, '{code}\*'\)"):
        parse_code_patterns(column, [f"{code}.*"])
    assert parse_code_patterns(column, [code, f"{code}.*"]) == ([code], [f"{code}."])


def test_prefix_of_a_local_hierarchy_may_end_in_a_point():
    assert parse_code_patterns(Column("x", "codes", pattern="[0-9.]+"), ["1.*"]) == ([], ["1."])
