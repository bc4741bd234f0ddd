import re
from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.query import limits
from stickystats.query.canonical.comparisons import build_code_test
from stickystats.query.canonical.conditions import PredicateBuilder
from stickystats.query.canonical.predicate import HasCode, Predicate
from stickystats.query.canonical.simplify import Simplifier
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.schema.model import Column, parse_schema
from stickystats.query.statistics.description import format_where
from stickystats.query.syntax.parser import parse_where
from stickystats.query.syntax.tokens import check_where_size
from tests.support.query import PATIENTS, build_statistic

CUSTOM_SCHEMA = parse_schema("""
dataset = "custom"
key = "id"
[columns]
icd = { type = "codes", ignore_characters = ".-", ignore_case = true, pattern = '[A-Z][0-9]{2,5}' }
nested = { type = "codes", pattern = '(A+)+B' }
date = { type = "date", min = 2020-01-01, max = 2020-12-31 }
in = { type = "boolean" }
"Body Weight" = { type = "decimal", scale = 2, min = -1.5, max = 1.5 }
""")


def create_builder(schema=PATIENTS):
    return PredicateBuilder(Simplifier(schema))


def parse_text(text, builder=None):
    check_where_size(text)
    return (builder or create_builder()).build_predicate(parse_where(text, PATIENTS))


def parse_or_describe(text, builder):
    try:
        return parse_text(text, builder)
    except InvalidRequest as error:
        return str(error)


def build_alternation(depth):
    text = "smoker"
    for index in range(depth):
        text = f"has_code(diagnoses, 'C{index}') {'AND' if index % 2 else 'OR'} ({text})"
    return text


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "expected a column or a literal, but the expression ends"),
        ("agee > 5", "unknown column 'agee'; did you mean 'age'?"),
        ("qqq > 5", "expected one of 'age', 'sex'"),
        ("patient_id = 5", "is the key"),
        ("sex = 'Female'", "did you mean 'female'?"),
        ("sex IN ('male', 'x')", "expected one of 'female', 'male', 'other'"),
        ("FALSE AND sex = 'x'", "unknown value 'x'"),
        ("sex = female", "takes single quotes: 'female'"),
        ('sex = "female"', "takes single quotes: 'female'"),
        ("bmi = NULL", "use IS NULL"),
        ("NULL <> bmi", "use IS NULL"),
        ("bmi NOT IN (1, NULL)", "use IS NULL"),
        ("age > bmi", "compare a column with a literal"),
        ("age IN (1, bmi)", "compare a column with a literal"),
        ("age = '65'", "a number without quotes"),
        ("smoker = 1", "TRUE or FALSE"),
        ("last_visit > 2024", "a date such as"),
        ("last_visit > '2024-02-30'", "invalid date '2024-02-30': day "),
        ("last_visit > '20240201'", "YYYY-MM-DD"),
        ("1 = 'a'", "a number cannot be compared with a string"),
        ("diagnoses = 'E11'", "use has_code(diagnoses"),
        ("diagnoses IS NULL", "NOT has_code(diagnoses, '*')"),
        ("diagnoses LIKE 'E%'", "has_code(column, 'PREFIX*')"),
        ("has_code(sex, 'male')", "needs a codes column"),
        ("has_code('diagnoses', 'E')", "must be a column"),
        ("has_code(diagnoses)", "a code pattern in single quotes"),
        ("has_code(diagnoses, 'A', E11)", "but found 'E11' at position 26"),
        ("has_code(diagnoses, '')", "is empty"),
        ("has_code(diagnoses, '*E')", "* is allowed only once"),
        ("has_code(diagnoses, 'E**')", "* is allowed only once"),
        ("abs(age) > 1", "function 'abs' is not supported"),
        ("age", "expected a comparison after 'age'"),
        ("age + 1 > 2", "arithmetic"),
        ("age == 1", "single ="),
        ("smoker && age > 1", "use AND"),
        ("sex = 'male", "no closing quote"),
        ("(age > 1", "expected AND, OR or ')'"),
        ("age > 1; DROP TABLE t", "found ';' at position 8"),
        ("age > 1 x", "found 'x'"),
        ("age > 1 > 2", "found '>'"),
        ("age IN ()", "found ')'"),
        ("age BETWEEN 1 2", "expected AND"),
        ("age NOT 5", "expected IN or BETWEEN"),
        ("age IS 5", "expected NULL, TRUE or FALSE"),
        ("age > 1e" + "9" * 30, "expected a decimal number"),
        ("age > \u0663", "expected a column or a literal"),
        ("has_code(diagnoses, 'a\0')", "invalid character '\\x00' at position 23"),
        ("has_code(diagnoses, '\ud800')", "invalid character '\\ud800'"),
    ],
    ids=ascii,
)
def test_invalid_expression_names_the_cause(text, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)) as error:
        parse_text(text)
    assert not isinstance(error.value, TooLarge)


@pytest.mark.parametrize(
    ("build_text", "limit"),
    [
        (lambda size: "smoker".ljust(size), limits.MAX_WHERE_BYTES),
        (lambda depth: "(" * depth + "age > 1" + ")" * depth, limits.MAX_PARENTHESIS_DEPTH),
        (lambda depth: "(" * depth + "age > 1" + ") IS TRUE" * depth, limits.MAX_PARENTHESIS_DEPTH),
        (build_alternation, limits.MAX_PREDICATE_DEPTH),
        (lambda length: f"has_code(diagnoses, '{'A' * length}')", limits.MAX_CODE_LENGTH),
        (
            lambda count: "has_code(diagnoses" + "".join(f",'C10.{i}'" for i in range(count)) + ")",
            limits.MAX_CODE_PATTERNS,
        ),
        (
            lambda count: " AND ".join(f"has_code(diagnoses,'AA{i}')" for i in range(count)),
            limits.MAX_CODE_PATTERNS,
        ),
    ],
)
def test_limit_is_exact(build_text, limit):
    assert build_statistic(where=build_text(limit)).cell_count == 1
    with pytest.raises(TooLarge, match=f"the limit is {limit:,}"):
        build_statistic(where=build_text(limit + 1))


def test_long_chain_of_not_does_not_recurse():
    assert parse_text("NOT " * 16_000 + "smoker") == parse_text("smoker")


def test_codes_in_queries_are_normalized_and_checked():
    statistic = build_statistic(CUSTOM_SCHEMA, where="has_code(icd, 'n18.4', 'N-184', 'e1.*')")
    assert statistic.where == HasCode("icd", ("N184",), ("E1",), False)
    with pytest.raises(InvalidRequest, match="does not match the pattern"):
        build_statistic(CUSTOM_SCHEMA, where="has_code(icd, 'N184X')")


def test_schema_pattern_does_not_backtrack():
    with pytest.raises(InvalidRequest, match="does not match the pattern"):
        build_statistic(CUSTOM_SCHEMA, where=f"has_code(nested, '{'A' * 250}')")


def test_unusual_column_names_and_negative_decimals():
    statistic = build_statistic(
        CUSTOM_SCHEMA, where="""date = DATE '2020-02-29' AND "IN" AND "body weight" < -.045"""
    )
    assert format_where(statistic) == (
        '''"Body Weight" BETWEEN -1.5 AND -0.05 AND date = DATE '2020-02-29' AND "in"'''
    )


TOKENS = [
    "age", "bmi", "sex", "smoker", "diagnoses", "last_visit", "has_code", "AND", "OR", "NOT",
    "IN", "IS", "BETWEEN", "NULL", "TRUE", "DATE", "(", "(", ")", ")", ",", "=", "<>", "<", ">=",
    "1", "-2.5", "1e400", ".", "-", "'male'", "'E*'", "'2024-01-01'", "''", "'", '"', '"age"',
]  # fmt: skip


@settings(max_examples=1000, deadline=None)
@given(st.lists(st.sampled_from(TOKENS), max_size=12).map(" ".join) | st.text(st.characters()))
def test_arbitrary_text_raises_only_invalid_request(text):
    with suppress(InvalidRequest):
        assert isinstance(parse_text(text), Predicate)


TERMS = ["smoker", "age > 5", "age BETWEEN 1 AND 9", "NOT smoker", "(smoker OR age = 3)", "(age)"]
TERMS += ["has_code(diagnoses, 'E1*')", "last_visit < DATE '2024-01-01'", "age IN (1, 2)"]
CONTINUATIONS = [" AND ", " or ", " AND NOT ", " IS TRUE AND ", " IS NULL OR ", " = ", " ", "("]
TERMS += ["age=5OR smoker", "age=5AND smoker", "has_code(diagnoses, ') AND ')", "age BETWEEN 1", ""]
CONTINUATIONS += ["AND", " and", "' AND ", ") AND ("]


@settings(deadline=None)
@given(st.lists(st.tuples(st.sampled_from(TERMS), st.sampled_from(CONTINUATIONS)), max_size=5))
def test_shared_terms_change_no_predicate_and_no_error(parts):
    builder = create_builder()
    for count in range(len(parts) + 1):
        for term in TERMS:
            text = "".join(map("".join, parts[:count])) + term
            assert parse_or_describe(text, builder) == parse_or_describe(text, None)


def test_cohort_is_built_once_for_the_expressions_that_extend_it():
    simplifier = Simplifier(PATIENTS)
    builder, cohort = PredicateBuilder(simplifier), f"age IN ({'5,' * 1000}9)"
    parse_text(cohort, builder)
    cohort_step_count = simplifier.step_count
    parse_text(f"smoker AND {cohort}", builder)
    assert simplifier.step_count < 1.1 * cohort_step_count


def test_duplicate_conjunct_is_simplified_once():
    outcomes = []
    for count in (1, 100):
        simplifier = Simplifier(PATIENTS)
        text = " AND ".join(["(sex < 'other' OR smoker)"] * count)
        outcomes.append((parse_text(text, PredicateBuilder(simplifier)), simplifier.step_count))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("E11%", "'E11*'"),
        ("E11?", "'E11*'"),
        ("E11_", "'E11*'"),
        ("E11._", "'E11*'"),
        ("^E11.*", "'E11*'"),
        ("E11.9, E11.2", "'E11.9', 'E11.2'"),
        ("E11.9 I10", "'E11.9', 'I10'"),
        ("E11*|E13*", "'E11*', 'E13*'"),
        ("E11%;I10", "'E11*', 'I10'"),
        ('["E119"]', "'E11.9'"),
    ],
)
def test_pattern_that_can_match_no_code_is_refused_with_its_spelling(pattern, expected):
    with pytest.raises(InvalidRequest) as caught:
        build_code_test(Column("diagnoses", "codes"), ["I10", pattern])
    assert str(caught.value).endswith(f"write has_code(diagnoses, {expected})")
