"""Results for one patient, against values that were worked out from the language's definition."""

from decimal import Decimal

import pytest

from tests.support.events.fixtures import encode_text, evaluate_form


def build_rows(names, *rows):
    return [dict(zip(names.split(), row, strict=True)) for row in rows]


PATIENT = {
    **{"birth_year": 1920, "death_date": None, "sex": "female", "smoker": None},
    "history": ["I10"],
    "periods": build_rows("start end", (0, 450), (600, 900)),
    "conditions": build_rows(
        "start code visit",
        (34, "E11.9", None),
        (35, "E11.9", 1),
        (400, "E11.00", 2),
        (500, "I10", 2),
    ),
    "drugs": build_rows(
        "start end code source_code visit",
        (440, 470, "13", None, None),
        (400, 430, "12", "91", 2),
        (400, 430, "11", "92", 3),
        (100, 101, "20", None, 1),
    ),
    "labs": build_rows(
        "start code value flag",
        (300, "4548-4", 812, "high"),
        (300, "4548-4", 812, "high"),
        (399, "4548-4", None, None),
        (400, "17856-6", 650, "low"),
    ),
}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("entry.start", 400),
        ("is_diagnosed", True),
        ("baseline", Decimal("8.12")),
        ("year(entry.start) - birth_year", 51),
        ("count(conditions[diabetes] c WHERE c.start BETWEEN entry.start - 365 AND entry.end)", 1),
        ("round(baseline / 7, 1)", Decimal("1.2")),
        ("round(count(labs) / 32, 2)", Decimal("0.12")),
        ("round(-1.5 * count(eras(drugs[metformin], 10)), 0)", -2),
        ("round(0.135, 2) + count(labs)", Decimal("4.14")),
        ("round(baseline / 0, 2)", None),
        # Order.
        ("entry.code", "11"),
        ("last(drugs d WHERE d.start = entry.start).code", "12"),
        ("first(drugs[metformin] d UNTIL d.end - least(d.visit, 9)).visit", 3),
        ("first(drugs[metformin] d UNTIL if(d.visit = 2, d.end, NULL)).visit", 2),
        ("exists(first(drugs)[metformin])", False),
        ("exists(first(drugs[metformin]))", True),
        # Repeated events count.
        ("count(union(labs, labs))", 8),
        ("sum(labs.value)", Decimal("22.74")),
        ("count_distinct((labs).value)", 2),
        ("sum((labs m WHERE m.value IS NULL).value)", None),
        ("count_distinct((labs m WHERE FALSE).value)", 0),
        # Dates, periods and eras.
        ("first(labs).end", 300),
        ("entry.period_end", 450),
        ("last(conditions).period_start", None),
        ("last(conditions c FROM c.start + 100).period_start", 600),
        ("count(eras(drugs[metformin], 10))", 1),
        ("count(eras(drugs[metformin], 9))", 2),
        ("first(eras(drugs[metformin] d UNTIL d.end + 1, 9)).end", 471),
        ("first(drugs d UNTIL death_date).end", None),
        ("first(eras(drugs d UNTIL death_date, 0)).end", 100),
        ("entry.end - '1971-01-01'", 65),
        # Correlation.
        ("count(drugs d WHERE exists(conditions c WHERE c.visit = d.visit))", 2),
        ("count(drugs d WHERE count(labs m WHERE d.start - m.start BETWEEN 1 AND 40) = 1)", 3),
        ("count(labs a WHERE a.value < min((labs b WHERE b.start < a.start).value))", 1),
        ("count(drugs a WHERE exists(drugs b WHERE b.code = a.source_code))", 0),
        # Nulls.
        ("smoker OR sex = 'female'", True),
        ("smoker AND sex = 'female'", None),
        ("(smoker AND sex = 'female') IS NULL", True),
        ("NOT death_date > entry.start", None),
        ("death_date - death_date", None),
        ("least(death_date, entry.start, DATE '2000-01-01')", 400),
        ("greatest(death_date, death_date + 1)", None),
        ("if(smoker, 'yes', 'no')", "no"),
        ("count(drugs d WHERE d.source_code <> '91')", 1),
        ("count(drugs d WHERE NOT has_code(d.source_code, '91'))", 3),
        ("has_code(history, diabetes, 'i1*')", True),
        # Fixed point.
        ("baseline / (birth_year - 1920)", None),
        ("(birth_year - 1919) / 2000000", 0),
        ("(birth_year - 1917) / 2000000", Decimal("0.000002")),
        ("(1915 - birth_year) / 2000000", Decimal("-0.000002")),
        ("5 / 2000000", Decimal("0.000002")),
        ("baseline * baseline -1 * 2 + -baseline", Decimal("55.8144")),
        ("baseline - (-1) - - 1", Decimal("10.12")),
    ],
)
def test_expression_has_the_expected_value(text, expected):
    assert evaluate_form(encode_text(text), [PATIENT]) == [expected]
