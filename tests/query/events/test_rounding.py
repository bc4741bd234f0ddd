"""An edge or a comparison is refused if a rounded quotient can make an equal value miss it."""

import operator
import random
from fractions import Fraction
from itertools import product

import pytest

from stickystats.query.errors import InvalidRequest, UnmatchableCode
from tests.query.events.test_ambiguous_input import get_definition
from tests.support.events.fixtures import SCHEMA

COUNTS = {"a": "least(count(drugs), 9)", "n": "least(count(labs), 9)"}
INEXACT_TEXTS = [
    "a / n * n",
    "a / n + n / a",
    "a / 3 + n / 3 + a / 3",
    "least(a / n * 3, 2)",
    "if(smoker, a / n * 3, 0)",
    "greatest(a / n, 0) * 3",
    "a / n * 3 + n",
    "a * (1 / 3)",
    "1 / 3 * 3 * a",
    "a / (2 / n)",
    "a / n / (1 / 3)",
]
EXACT_TEXTS = [
    "(a * a + n * n) / (a * n)",
    "least(3 * a / n, 2)",
    "if(smoker, a / n * 100, 0)",
    "a / n + n",
    "1 - a / n",
    "a / 4 + n / 10",
    "a / 2 * n",
    "a * 0.453592",
    "a / ((n / 100) * (n / 100))",
    "a / (n / 100) / (n / 100)",
]
OPERATIONS = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": operator.truediv}
OPERATIONS |= {"least": min, "greatest": max}


def define_uses(text, threshold="1"):
    """Return the arguments of `get_definition` for each way to test `text`."""
    define = COUNTS | {"x": text}
    tests = [f"x >= {threshold}", f"{threshold} = x", f"x IN ({threshold}, 0)"]
    tests += [f"x BETWEEN 0 AND {threshold}", f"exists(labs m WHERE x < {threshold})"]
    uses = [{"by": [{"column": "x", "edges": [threshold, 10**6]}]}]
    uses += [{"where": test} for test in tests] + [{"by": [{"cases": tests[:1]}]}]
    return [{"schema": SCHEMA, "define": define, **use} for use in uses]


@pytest.mark.parametrize("text", INEXACT_TEXTS)
def test_threshold_that_an_equal_value_can_miss_is_refused_unless_it_is_a_repeat(text):
    for arguments in define_uses(text):
        assert get_definition(**arguments, validates_codes=False)
        with pytest.raises(UnmatchableCode, match="divide last"):
            get_definition(**arguments)


@pytest.mark.parametrize("text", EXACT_TEXTS)
def test_threshold_that_no_equal_value_misses_keeps_its_definition(text):
    for arguments in define_uses(text, "18.5"):
        assert get_definition(**arguments) == get_definition(**arguments, validates_codes=False)


@pytest.mark.parametrize(
    ("where", "advice"),
    [
        ("a / n >= n / a", None),
        ("a / n >= 1 / 3", None),
        ("a / n * n > 0", None),
        ("a > n / 3 * 2", None),
        ("a / n * n IS NULL", None),
        ("a / n * 1 = 1 / 3", None),
        ("a / n * 1.5 >= a", "divide last"),
        ("a / n * 2 >= n / a", "divide last"),
        ("a / n >= 0.3333333333", "such as 1 / 3"),
        ("a / n >= 1e-999999999999", "such as 1 / 3"),
    ],
)
def test_comparison_depends_on_the_rounding_of_both_sides(where, advice):
    if advice:
        with pytest.raises(UnmatchableCode, match=advice):
            get_definition(SCHEMA, COUNTS, where=where)
    else:
        assert get_definition(SCHEMA, COUNTS, where=where)


def test_mean_and_unused_comparison_of_a_rounded_value_are_accepted():
    define = COUNTS | {"x": "a / n + n / a", "unused": "x >= 1"}
    assert get_definition(SCHEMA, define, kind="mean", column="x", lower=0, upper=9)


def generate_tree(source, depth):
    if not depth or source.random() < 0.2:
        return source.choice(["a", "n", "a", "n", "1", "2", "3", "0.5", "1.5", "100"])
    name = source.choice([*OPERATIONS, "/", "/", "*"])
    return name, generate_tree(source, depth - 1), generate_tree(source, depth - 1)


def format_tree(tree):
    if isinstance(tree, str):
        return tree
    name, left, right = tree[0], *map(format_tree, tree[1:])
    return f"{name}({left}, {right})" if name.isalpha() else f"({left} {name} {right})"


def evaluate_tree(tree, values, is_rounded):
    if isinstance(tree, str):
        return Fraction(values.get(tree, tree))
    result = OPERATIONS[tree[0]](*[evaluate_tree(item, values, is_rounded) for item in tree[1:]])
    return round(result, 6) if is_rounded and tree[0] == "/" else result


def test_every_threshold_that_a_random_expression_misses_is_refused():
    source, missed_count = random.Random(1), 0
    for tree in [generate_tree(source, 3) for _ in range(1000)]:
        missed_values = {}
        for a, n in product(range(7), repeat=2):
            try:
                true, computed = (evaluate_tree(tree, {"a": a, "n": n}, it) for it in (False, True))
            except ZeroDivisionError:
                continue
            if computed != true and true * 100 % 1 == 0 and true < 10**6:
                missed_values[f"{float(true):.2f}"] = computed < true
        for threshold, is_below in missed_values.items():
            missed_count += 1
            for arguments in define_uses(format_tree(tree), threshold)[not is_below : 2]:
                with pytest.raises(InvalidRequest, match="decimal places"):
                    get_definition(**arguments)
    assert missed_count > 500
