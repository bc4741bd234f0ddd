"""Each group of spellings has one definition, and no two groups share one."""

import pytest

from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.description import format_where
from tests.support.query import build_definition, build_statistic

E11 = "has_code(diagnoses, 'E11')"
I10 = "has_code(diagnoses, 'I10')"
COHORT = f"(age > 50 AND {E11} OR sex = 'male' AND admissions > 2)"

# The first spelling of each group is its rendering by format_where.
EQUIVALENT_SPELLINGS = [
    [
        "TRUE",
        "1 = 1",
        "'a' <> 'b' AND 2 BETWEEN 1 AND 3 AND 1 IN (1, 2) AND 1 IS NOT NULL",
        "DATE '2024-01-01' < '2024-01-02'",
        "NOT FALSE",
        "age >= 0",
        "age < 1e999999999",
        "age > -" + "9" * 10_000,
        "age <> 7.5",
        "age IS NOT NULL",
        "sex IN ('female', 'male', 'other')",
        "bmi > 30 OR bmi <= 30 OR bmi IS NULL",
        "smoker OR NOT smoker OR smoker IS NULL",
        f"{E11} OR NOT {E11}",
        f"has_code(diagnoses, 'E*') OR NOT {E11}",
        f"{COHORT} OR NOT {COHORT}",
    ],
    [
        "FALSE",
        "1 = 0",
        "age IS NULL",
        "age = 7.5",
        "age > 120",
        "age BETWEEN 70 AND 60",
        "age < -1e-999999999",
        "age > 64 AND age < 65",
        "smoker AND NOT smoker",
        "bmi > 30 AND bmi IS NULL",
        "NOT (bmi > 0)",
        f"{E11} AND NOT has_code(diagnoses, 'E1*')",
        f"has_code(diagnoses, 'E11', 'I10') AND NOT {E11} AND NOT {I10}",
        f"{COHORT} AND NOT {COHORT}",
    ],
    [
        "age BETWEEN 65 AND 120",
        "age >= 65",
        "age > 64",
        "age > 64.999999999999999999999999999999999999",
        "age >= 64.000000000000000000000000000000000001",
        "65 <= age",
        "((AGE >= +6.5e1))",
        '"Age" >= (65)',
        "NOT age < 65",
        "age NOT BETWEEN -5 AND 64",
        "age between 65 and 999",
        "age = 65 OR age > 65",
        "age > 10 AND age > 64\n\tAND age > 64",
        "age > 64 AND 1 = 1 OR FALSE",
        "age > 64 AND (bmi > 30 OR bmi <= 30 OR bmi IS NULL)",
        "age > 64 AND (age > 18 OR smoker)",
        "age > 64 OR (age > 80 AND smoker)",
        f"age > 64 AND {E11} OR age > 64 AND NOT {E11}",
        f"age > 64 AND ({COHORT} OR NOT {COHORT})",
    ],
    ["age BETWEEN 1 AND 3", "age IN (3, 1, 2, 2.0, 2.5, 500)", "age = 1 OR age = 2 OR 3 = age"],
    ["age BETWEEN 1 AND 120", "age > 1e-999999999", "age != 0", "age NOT IN (0)"],
    ["bmi BETWEEN 10 AND 80", "bmi IS NOT NULL", "bmi > 30 OR bmi <= 30", "bmi <> 25.55"],
    ["bmi BETWEEN 30.1 AND 80", "bmi > 30", "bmi > 30.05", "bmi >= 30.10", "NOT bmi <= 30.09"],
    ["bmi BETWEEN 30.1 AND 80 OR bmi IS NULL", "(bmi <= 30) IS NOT TRUE"],
    ["bmi IS NULL", "NOT bmi IS NOT NULL"],
    ["smoker", "smoker = TRUE", "smoker <> false", "smoker IS TRUE", "(smoker)", "smoker > FALSE"],
    ["NOT smoker", "smoker = FALSE", "smoker IS FALSE", "smoker NOT IN (TRUE)"],
    ["NOT smoker OR smoker IS NULL", "smoker IS NOT TRUE"],
    ["smoker IS NOT NULL", "smoker OR NOT smoker"],
    ["sex IN ('female', 'other')", "sex <> 'male'", "sex = 'other' OR sex < 'male'"],
    ["ethnicity = 'hispanic'", "ethnicity NOT IN ('non_hispanic')"],
    [
        "last_visit BETWEEN DATE '2024-01-01' AND DATE '2030-12-31'",
        "last_visit >= '2024-01-01'",
        "last_visit > date '2023-12-31'",
    ],
    [
        "has_code(diagnoses, 'E11*', 'I10')",
        "HAS_CODE(Diagnoses, ' I10 ', 'E11.9', 'E11*', 'E11', 'E11.*', 'I10')",
        f"{I10} OR has_code(diagnoses, 'E11*') OR {E11}",
        "has_code(diagnoses, 'E11*', 'I10') = TRUE",
    ],
    [
        "NOT has_code(diagnoses, 'E11', 'I10')",
        f"NOT {E11} AND NOT {I10}",
        f"NOT ({I10} OR {E11})",
    ],
    [f"{E11} AND {I10}", f"NOT (NOT {I10} OR NOT {E11})", f"{I10} AND {E11} AND {I10}"],
    [E11, f"{E11} AND has_code(diagnoses, 'E1*')", f"{E11} AND ({E11} OR smoker)"],
    ["has_code(medications, 'E11')"],
    ["has_code(diagnoses, 'E11*')"],
    ["has_code(medications, 'insulin')"],
    ["has_code(medications, 'Insulin')"],
    ["has_code(diagnoses, '*')", "has_code(diagnoses, 'E11', '*', 'A*')"],
    [
        "age BETWEEN 0 AND 64 OR NOT smoker",
        "NOT (age >= 65 AND smoker)",
        "NOT smoker OR age < 65",
    ],
    [
        "smoker AND (age = 1 OR sex = 'male')",
        "(smoker AND sex = 'male') OR (age = 1 AND smoker)",
    ],
    ["age = 1 OR (sex = 'male' AND smoker)", "(age = 1 OR smoker) AND (age = 1 OR sex = 'male')"],
]


@pytest.mark.parametrize("spellings", EQUIVALENT_SPELLINGS, ids=lambda spellings: spellings[0])
def test_equivalent_spellings_have_one_definition(spellings):
    expected = build_definition(where=spellings[0])
    for text in spellings:
        assert format_where(build_statistic(where=text)) == spellings[0], text[:200]
        assert build_definition(where=text) == expected


def test_different_filters_have_different_definitions():
    definitions = {build_definition(where=spellings[0]) for spellings in EQUIVALENT_SPELLINGS}
    assert len(definitions) == len(EQUIVALENT_SPELLINGS)


def test_category_order_comparison_uses_text_order():
    schema = parse_schema(
        'dataset = "d"\nkey = "id"\ncolumns.stage = { type = "category", values = ["c", "a", "b"] }'
    )
    assert format_where(build_statistic(schema, where="stage >= 'b'")) == "stage IN ('b', 'c')"
