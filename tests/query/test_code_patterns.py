"""Arguments of has_code that would match nobody are refused, with the spelling to use."""

from itertools import product

import pytest

from stickystats.query.codes import describe_code_error
from stickystats.query.comparisons import build_code_test
from stickystats.query.errors import InvalidRequest
from stickystats.query.schema import Column, is_valid_code

PLAIN = Column("diagnoses", "codes")
LOCAL = Column("wards", "codes")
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


@pytest.mark.parametrize("column", [PLAIN, NORMALIZED, DECLARED, DOTTED, UNDOTTED])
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
        (PLAIN, "250.xx", "'250*'"),
        (PLAIN, "E11.6x", "'E11.6*'"),
        (PLAIN, "401-403", "'401*', '402*', '403*'"),
        (PLAIN, "E119", "'E11.9', 'E119'"),
        (PLAIN, "E1165", "'E11.65', 'E1165'"),
        (PLAIN, "E119*", "'E11.9*', 'E119*'"),
        (PLAIN, "W19XXXA", "'W19.XXXA', 'W19XXXA'"),
        (Column("dx1", "codes", ignore_case=True), "e119", "'E11.9', 'e119'"),
        (LOCAL, "E119", "'E11.9', 'E119'"),
        (LOCAL, "25000", "'250.00', '25000'"),
        (LOCAL, "4019*", "'401.9*', '40.19*', '4019*'"),
        (LOCAL, "E8889", "'E88.89', 'E888.9', 'E8889'"),
        (LOCAL, "E9500", "'E950.0', 'E9500'"),
        (LOCAL, "E950.x", "'E950*'"),
        (LOCAL, "e950.0", "'E950.0'"),
        (LOCAL, "E882", "'E88.2', 'E882'"),
        (LOCAL, "F32A", "'F32.A', 'F32A'"),
        (LOCAL, "M1A00X0", "'M1A.00X0', 'M1A00X0'"),
        (LOCAL, "e11*", "'E11*'"),
        (Column("x", "codes", pattern="[0-9A-Z.]+|NA"), "E119", "'E11.9', 'E119'"),
        (PLAIN, "E11.6-", "'E11.6*'"),
        (PLAIN, "250.-", "'250*'"),
        (PLAIN, "E11.", "'E11'"),
        (LOCAL, "a10ba02", "'A10BA02'"),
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
    assert "give each code its own quotes" in get_error_message(PLAIN, pattern)


@pytest.mark.parametrize(
    ("column", "patterns"),
    [
        (PLAIN, ["W19.XXXA", "W19.X*", "T36.0X*", "M21.6X", "I10X", "NA*"]),
        (PLAIN, ["4548-4", "0002-1433", "0002-1433-80", "50090-347", "9734/3-C04.1", "COVID-19"]),
        (PLAIN, ["insulin glargine", "H33z.", "C10..", "a123.", "A12-345", "100-12"]),
        (LOCAL, ["a1", "470", "44054006", "W12-A", "A12-*", "insulin *", "100+"]),
        (Column("x", "codes", pattern="([0-9A-F.]|-)+|G[0-9]{4}"), ["G8686", "G868*", "E11.9"]),
        (
            Column("medications", "codes"),
            ["A10BA02", "L01XE01", "A10B*", "A10BX", "24 HR metformin", "5-fluorouracil"],
        ),
        (UNDOTTED, ["E119", "E116*"]),
        (LOWER_CASE, ["e11.9", "e11*"]),
        (Column("x", "codes", pattern=r"[A-Z0-9.-]+|NaN"), ["E10-E14", "I10.X", "NaN"]),
    ],
)
def test_real_code_keeps_its_canonical_form(column, patterns):
    for pattern in patterns:
        leaf = build_code_test(column, [pattern]).when_true
        assert [*leaf.codes, *(f"{prefix}*" for prefix in leaf.prefixes)] == [pattern]


def test_list_with_both_spellings_is_accepted():
    assert build_code_test(PLAIN, ["E119", "E11.9"]).when_true.codes == ("E11.9", "E119")


def test_filler_x_loads_and_is_queried_in_its_normalized_spelling():
    assert describe_code_error(NORMALIZED, "I10.X") is None
    assert "if it is one code, write 'I10X'" in get_error_message(NORMALIZED, "I10.X")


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
    codes = [text for text in texts if is_valid_code(column, text)]
    expected = {code[:length] for code in codes for length in range(6)}
    for text in texts:
        if "]" not in text:
            assert (describe_code_error(column, text, is_prefix=True) is None) == (text in expected)
