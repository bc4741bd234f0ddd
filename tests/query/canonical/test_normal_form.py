"""The canonical form of new lineages: one definition for all spellings of a small filter."""

from itertools import permutations

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.request import Pooling, ReleaseRequest, canonicalize_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.description import format_where
from tests.query.test_properties import draw_dataset, evaluate_predicate, property_settings
from tests.support import strategies
from tests.support.query import PATIENTS, build_statistic

CONDITIONS = [
    "age >= 18",
    "age < 65",
    "hba1c > 7",
    "(hba1c < 9 OR hba1c IS NULL)",
    "smoker",
    "sex <> 'male'",
    "sex <> 'other'",
    "has_code(diagnoses, 'E11*')",
    "has_code(diagnoses, 'I10', 'E11.9')",
    "NOT has_code(diagnoses, 'E11.9')",
    "NOT has_code(diagnoses, 'N18*')",
]
MEAN = {"kind": "mean", "column": "hba1c"}


def create_schema(sexes=("f", "m")):
    return parse_schema(f"""
        dataset = "patients"
        key = "id"
        [columns]
        age = {{type = "integer", min = 0, max = 120}}
        zip = {{type = "integer", min = 0, max = 99999}}
        sex = {{type = "category", values = {list(sexes)}}}
        smoker = {{type = "boolean"}}
        diagnoses = {{type = "codes", pattern = ".+"}}
        drugs = {{type = "codes", pattern = ".+"}}
    """)


def normalize_where(where, schema=PATIENTS, **fields):
    statistics = [{"kind": "count", "epsilon": "0.1", "where": where, **fields}]
    request = ReleaseRequest(dataset=schema.dataset, statistics=statistics)
    return canonicalize_request(request, schema, Pooling("rho", 1, None, CURRENT_FORM_VERSION))[0]


@pytest.mark.parametrize("fields", [{}, MEAN])
@pytest.mark.parametrize(("outer", "inner"), [("AND", "OR"), ("OR", "AND")])
def test_distribution_preserves_the_form(fields, outer, inner):
    for a, b, c in permutations(CONDITIONS, 3):
        expected = normalize_where(f"{a} {outer} ({b} {inner} {c})", **fields)
        for text in (f"({a} {outer} {b}) {inner} ({a} {outer} {c})", format_where(expected)):
            assert normalize_where(text, **fields) == expected, text


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        (
            "age >= 18 AND (age < 65 OR smoker)",
            "age BETWEEN 18 AND 64 OR (age BETWEEN 18 AND 120 AND smoker)",
        ),
        (
            "sex = 'female' AND age < 50 OR sex = 'male' AND age < 60",
            "(age BETWEEN 0 AND 49 AND sex IN ('female', 'male')) OR "
            "(age BETWEEN 0 AND 59 AND sex = 'male')",
        ),
        (
            "has_code(diagnoses, 'I10', 'E11*') AND NOT has_code(diagnoses, 'I10')",
            "has_code(diagnoses, 'E11*') AND NOT has_code(diagnoses, 'I10')",
        ),
        (
            "age > 64 AND (smoker OR sex = 'male')",
            "age BETWEEN 65 AND 120 AND (sex = 'male' OR smoker)",
        ),
    ],
)
def test_golden_forms(where, expected):
    assert format_where(normalize_where(where)) == expected


def test_group_above_the_limits_keeps_its_simplified_form():
    where = " OR ".join(f"age = {value} AND admissions = {value}" for value in range(30))
    assert normalize_where(where) == build_statistic(where=where)


@settings(property_settings, max_examples=50, derandomize=True)
@given(st.data())
def test_form_selects_the_same_rows_as_its_source(tmp_path_factory, data):
    schema, rows, oracle = draw_dataset(data, tmp_path_factory)
    for _ in range(5):
        text = data.draw(strategies.where_texts(schema, max_leaf_count=16))
        statistic = normalize_where(text, schema)
        query = f"SELECT {oracle.translate_where(text)} FROM loaded ORDER BY rowid"
        expected = [bool(value) for (value,) in oracle.connection.execute(query).fetchall()]
        assert [evaluate_predicate(statistic.where, row, schema) for row in rows] == expected
        assert normalize_where(format_where(statistic), schema) == statistic
        assert decode_statistic(encode_statistic(statistic)) == statistic
    oracle.close()


def test_distribution_is_another_statistic_in_an_original_lineage():
    """A documented limit: one form for both would draw saved statistics again."""
    factored = build_statistic(where="age >= 18 AND (age < 65 OR smoker)")
    distributed = build_statistic(where="age >= 18 AND age < 65 OR age >= 18 AND smoker")
    assert factored != distributed
    forms = {
        normalize_where(format_where(item), create_schema()) for item in (factored, distributed)
    }
    assert len(forms) == 1


def test_form_stays_within_the_limit_on_code_patterns():
    first, second = (
        f"has_code(diagnoses, {', '.join(repr(str(start + index)) for index in range(800))})"
        for start in (100_000, 200_000)
    )
    second = second.replace("diagnoses", "drugs")
    where = f"(age >= 65 AND smoker OR age BETWEEN 40 AND 80 AND {first}) AND {second}"
    statistic = normalize_where(where, create_schema())
    assert decode_statistic(encode_statistic(statistic)) == statistic


def test_form_does_not_repeat_a_long_list():
    values = ",".join(map(str, range(10_000, 52_000, 7)))
    where = f"age >= 65 AND smoker OR age BETWEEN 40 AND 80 AND zip IN ({values})"
    statistic = normalize_where(where, create_schema())
    assert normalize_where(format_where(statistic), create_schema()) == statistic


def test_mean_omits_a_null_test_that_results_from_merging_two_leaves():
    where = (
        "sex <> 'male' AND (hba1c < 7 OR "
        "(hba1c >= 7 OR hba1c IS NULL AND age < 80) AND (age > 64 OR hba1c IS NOT NULL))"
    )
    assert normalize_where(where, **MEAN) == normalize_where("sex <> 'male'", **MEAN)


@pytest.mark.parametrize("kind", ["mean", "count"])
def test_statistics_share_the_work_on_a_cohort_of_overlapping_code_lists(kind):
    columns = [f'lab{index} = {{ type = "integer", min = 0, max = 99 }}' for index in range(50)]
    lines = [
        'dataset = "d"',
        'key = "id"',
        "[columns]",
        'dx = { type = "codes", pattern = ".+" }',
        *columns,
    ]
    schema = parse_schema("\n".join(lines))
    codes = [repr(f"C{number // 10}.{number % 10}") for number in range(100, 990)]
    slices = [(429, 579), (354, 504), (311, 348), (297, 447), (53, 203), (258, 295)]
    cohort = "NOT ({0} AND {4} AND {3}) AND ({1} OR ({2} AND {5}))".format(
        *(f"has_code(dx, {', '.join(codes[start:stop])})" for start, stop in slices)
    )
    statistics = [
        {"kind": kind, "rho": 1, "where": cohort}
        | ({"column": f"lab{it}"} if kind == "mean" else {"where": f"{cohort} AND lab{it} > 5"})
        for it in range(50)
    ]

    def define_last_statistic(items):
        request = ReleaseRequest(dataset="d", statistics=items)
        return canonicalize_request(request, schema, Pooling("rho", 1, None, 2))[-1]

    assert define_last_statistic(statistics) == define_last_statistic(statistics[-1:])
