"""Tests for the existence of events: their results, and the work that their plans save."""

from collections import Counter

import pytest

from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.work import check_event_work, plan_program
from tests.store.events.test_evaluation import BOUNDS, check_nodes, compile_texts
from tests.support.events import fixtures
from tests.support.events.generator import generate_patients, generate_schema
from tests.support.events.stores import PatientStore

_IN_PERIOD = "b.start BETWEEN a.period_start AND a.period_end"
_OTHER_BOUNDS = [_IN_PERIOD, "b.start >= a.day", "b.end > a.start"]
_OTHER_BOUNDS += ["b.n = a.n AND b.end BETWEEN a.period_start AND a.day"]
_SETS = ["has_code(c.code, '11', '20')", "c.code IN ('10', '11', '12')", "c.code = '91'"]
_UNION = "union({})".format(", ".join(f"spans c WHERE {condition}" for condition in _SETS))
_SOURCES = [
    *(f"(spans c WHERE {condition})" for condition in _SETS),
    *(f"(points c WHERE {condition} AND c.n > 1)" for condition in _SETS[:2]),
    "(points c WHERE c.code = '91' UNTIL c.day)",
    "first(spans)",
]


@pytest.fixture(scope="module", params=range(3))
def check_texts(request, tmp_path_factory):
    schema = generate_schema(request.param)
    patients = generate_patients(schema, request.param, 60)
    store = PatientStore(schema, patients, tmp_path_factory.mktemp("store"))
    return lambda *texts: check_nodes(store, patients, compile_texts(schema, texts))


def count_kernels(text):
    node = Compiler(Graph(fixtures.SCHEMA), {}, {}).compile_value(text)
    return Counter(item.kernel for item in plan_program({node.column_name: node}, fixtures.SCHEMA))


def count_sorts(text):
    kernels = count_kernels(text)
    return kernels["sort_keys"] + kernels["sort_indexes"]


@pytest.mark.parametrize("bounds", [*BOUNDS, *_OTHER_BOUNDS])
def test_windows_with_equal_bounds_match_the_reference(bounds, check_texts):
    tests = [f"exists({source} b WHERE {bounds})" for source in _SOURCES]
    negations = [f"NOT {test}" for test in tests]
    for condition in (
        *tests[-2:],
        " OR ".join(tests),
        " AND ".join(negations),
        " OR ".join([*tests[:2], *negations[2:4]]),
        " AND ".join([*tests[:2], *negations[2:4]]),
        f"({' AND '.join(negations[1:])}) OR a.n = 2",
    ):
        check_texts(f"count(points a WHERE {condition})")
    check_texts(f"count(first(points) a WHERE {' OR '.join(tests)})")


def test_a_union_keeps_its_repeats_wherever_they_count(check_texts):
    window = f"{_UNION} b WHERE b.start BETWEEN a.start - 2 AND a.start"
    uncounted = [f"exists({_UNION} d WHERE d.n > 2)", f"last({_UNION}).x", f"max({_UNION}.n)"]
    uncounted += [f"count_distinct({_UNION}.n)", f"count(points a WHERE exists({window}))"]
    counted = [f"count({_UNION})", f"count({_UNION}) > 2", f"sum({_UNION}.n)"]
    counted += [f"count(eras({_UNION}, 0))", f"count(union(points, {_UNION}) d WHERE d.flag)"]
    counted += [f"count({_UNION} d UNTIL d.day)", f"count(points a WHERE count({window}) = 2)"]
    for text in uncounted + counted:
        check_texts(text)
        check_texts(text, f"exists({_UNION})")


def test_a_union_whose_repeats_do_not_count_is_one_scan():
    union = "union(drugs c WHERE c.code IN ('1', '2'), drugs c WHERE c.code IN ('2', '3'))"
    assert count_kernels(f"first({union}).end")["concatenate_vectors"] == 0
    assert count_kernels(f"sum({union}.visit)")["concatenate_vectors"] > 0


def test_windows_with_equal_bounds_share_their_sort():
    terms = [
        f"NOT exists(drugs b WHERE b.code IN ('{code}', '9') AND b.start BETWEEN a.start AND a.end)"
        for code in range(5)
    ]
    texts = [f"exists(drugs a WHERE {' AND '.join(part)})" for part in (terms[:1], terms)]
    assert count_sorts(texts[0]) == count_sorts(texts[1])


@pytest.mark.parametrize(
    ("outer", "bounds", "sort_count"),
    [
        ("labs", "b.start < a.start", 1),
        ("drugs", "b.visit > 0 AND b.start BETWEEN a.start AND a.end", 2),
        (
            "labs",
            f"{_IN_PERIOD} AND b.start <= a.start AND b.end BETWEEN a.start AND a.period_end",
            2,
        ),
        ("union(labs, first(conditions))", f"{_IN_PERIOD} AND b.start < a.start", 2),
        # The outer events by start, and each side by two words.
        ("conditions", "b.start BETWEEN a.start - 9 AND a.start AND b.visit = a.visit", 5),
    ],
)
def test_a_window_sorts_no_more_than_it_must(outer, bounds, sort_count):
    assert count_sorts(f"exists({outer} a WHERE exists(drugs b WHERE {bounds}))") == sort_count


def compute_work(text):
    node = Compiler(Graph(fixtures.SCHEMA), {}, {}).compile_value(text)
    return check_event_work([node], fixtures.SCHEMA)


@pytest.mark.parametrize("outer", ["first(conditions)", "conditions"])
@pytest.mark.parametrize("condition", ["b.end - b.start > {}", "b.end > b.start"])
def test_equal_bounds_cost_no_more_than_distinct_bounds(outer, condition):
    def build_text(offset_step):
        terms = (
            f"NOT exists(drugs b WHERE b.code IN ('9', '{100 + index}') AND "
            f"{condition.format(index)} AND "
            f"b.start BETWEEN a.start - {30 + index * offset_step} AND a.start)"
            for index in range(80)
        )
        return f"exists({outer} a WHERE {' AND '.join(terms)})"

    assert compute_work(build_text(0)) <= compute_work(build_text(1))
