"""A query's string constants must spell category values and codes as the query sees them."""

import re

import pytest

from stickystats.store.options import LoadError
from tests.support.queries import BOOLEAN, ICD_10, SEX, TEXT, evaluate_expression

UNDOTTED = 'type = "code", pattern = "[A-Z0-9]+", ignore_characters = "."'
LOWER_CASE_SEX = 'type = "category", values = ["female", "male"], nullable = true'


@pytest.mark.parametrize(
    ("condition", "declaration", "value", "expected_spelling"),
    [
        ("v = 'female'", SEX, "female", "Female"),
        ("lower(v) = 'male' OR v = 'female'", SEX, "Male", "Female"),
        ("list_contains([lower(v) = 'x', v = 'female'], true)", SEX, "Male", "Female"),
        ("(v, lower(v)) = ('female', 'x')", SEX, "Male", "Female"),
        ("lower(v) = 'e119'", ICD_10, "E119", "E11.9"),
        ("v <> 'FEMALE '", SEX, "Male", "Female"),
        ("v IN ('Male', $$female$$)", SEX, "Male", "Female"),
        ("v LIKE e'%female%'", SEX, "Male", "Female"),
        ("v IN (FROM (VALUES ('1.0')))", 'type = "category", values = ["1", "2"]', "1.0", "1"),
        ("v = 'E11.9'", UNDOTTED, "E11.9", "E119"),
        ("v LIKE 'E11.%'", UNDOTTED, "E11.9", "E11"),
        ("v = 'E119'", ICD_10, "E119", "E11.9"),
        ("v LIKE 'E116%'", ICD_10, "E1165", "E11.6"),
        ("v ILIKE 'e116%'", ICD_10, "E1165", "E11.6"),
        ("starts_with(v, 'e11')", ICD_10, "e11.9", "E11"),
        ("regexp_matches(v, '^E119')", ICD_10, "E119", "E11.9"),
        ("'25000' IN v", 'type = "codes", system = "icd9"', "25000|4019", "250.00"),
    ],
)
def test_other_spelling_is_refused(tmp_path, condition, declaration, value, expected_spelling):
    message = rf"query\.sql, line 2: .* t\.v spells it '{re.escape(expected_spelling)}'"
    with pytest.raises(LoadError, match=message):
        evaluate_expression(tmp_path, f"/* é */\n{condition}", declaration, [value], BOOLEAN)


@pytest.mark.parametrize(
    ("condition", "declaration", "value"),
    [
        ("v = 'Female' -- not 'female'\n", SEX, "female"),
        ("v ILIKE 'female'", SEX, "Female"),
        ("v NOT IN ('unknown', '', '%', repeat('a.b', 2))", SEX, "Male"),
        (f"v <> '{'a.b' * 200}'", SEX, "Male"),
        ("lower(v) = 'female'", TEXT, "Female"),
        ("lower(v) = 'female'", SEX, "Female"),
        ("UPPER(trim(t.v))<>'MALE'", SEX, "Female"),
        ("lower(v) IN ('male', 'female')", SEX, "Female"),
        ("lower(v) NOT LIKE 'male%'", SEX, "Female"),
        ("lower(v) = 'e11.9'", ICD_10, "E119"),
        ("v LIKE 'E11.%' OR v = 'J45.909'", ICD_10, "E119"),
        ("v LIKE 'E11.%' OR v = 'E11'", ICD_10, "E11"),
        ("left(v, 3) BETWEEN 'E10' AND 'E14'", ICD_10, "E119"),
        ("left(v, 3) BETWEEN '490' AND '505'", 'type = "code", system = "icd9"', "4910"),
        (
            "date_diff('day', DATE '2024-01-01', DATE '2024-01-02') = 1",
            'type = "category", values = ["Day", "Night"]',
            "Day",
        ),
    ],
)
def test_correct_constant_is_accepted(tmp_path, condition, declaration, value):
    assert evaluate_expression(tmp_path, condition, declaration, [value], BOOLEAN) == [1]


@pytest.mark.parametrize("declaration", [SEX, TEXT])
def test_input_can_be_recoded_to_the_spelling_of_the_result(tmp_path, declaration):
    expression = "CASE v WHEN 'Female' THEN 'female' WHEN 'Male' THEN 'male' END"
    values = ["Male", "Female"]
    assert evaluate_expression(tmp_path, expression, declaration, values, LOWER_CASE_SEX) == [1, 0]


@pytest.mark.parametrize(
    "condition", ["v = 'female'", "'female' = v", "v IN ('female')", "v LIKE 'female%'"]
)
def test_comparison_requires_the_spelling_of_the_input(tmp_path, condition):
    expression = f"CASE WHEN {condition} THEN 'female' END"
    with pytest.raises(LoadError, match=r"t\.v spells it 'Female'"):
        evaluate_expression(tmp_path, expression, SEX, ["Female"], LOWER_CASE_SEX)


@pytest.mark.parametrize(
    "expression",
    ["IF(v IN ('Female'), 'female', 'male')", "coalesce(nullif(v, 'Female'), 'female')"],
)
def test_conditional_function_can_return_the_spelling_of_the_result(tmp_path, expression):
    expected = evaluate_expression(tmp_path, "v", SEX, ["Female"], LOWER_CASE_SEX)
    assert evaluate_expression(tmp_path, expression, SEX, ["Female"], LOWER_CASE_SEX) == expected


@pytest.mark.parametrize(
    "condition", ["'female' = v", "v IN ('Male', 'female')", "v IN ['Male', 'female']"]
)
def test_condition_of_a_function_requires_the_spelling_of_the_input(tmp_path, condition):
    with pytest.raises(LoadError, match=r"t\.v spells it 'Female'"):
        evaluate_expression(tmp_path, f"if({condition}, v, NULL)", SEX, ["Female"], LOWER_CASE_SEX)


@pytest.mark.parametrize("condition", ["lower(v) = 'Female'", "upper(v) IN ('MALE', 'Female')"])
def test_constant_in_another_case_than_its_operand_is_refused(tmp_path, condition):
    with pytest.raises(LoadError, match=r"'Female' matches no result of (lower|upper)"):
        evaluate_expression(tmp_path, condition, SEX, ["Female"], BOOLEAN)


def test_comparison_in_lower_case_can_select_the_spelling_of_the_result(tmp_path):
    expression = "CASE WHEN lower(v) = 'female' THEN 'female' ELSE 'male' END"
    assert evaluate_expression(tmp_path, expression, SEX, ["Male", "Female"], LOWER_CASE_SEX) == [
        1,
        0,
    ]


def test_other_spelling_of_a_result_value_is_refused(tmp_path):
    with pytest.raises(LoadError, match="the schema's x spells it 'female'"):
        evaluate_expression(tmp_path, "if(v, 'Female', NULL)", BOOLEAN, ["Y"], LOWER_CASE_SEX)
