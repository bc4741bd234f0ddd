import json
import re

import pytest

from stickystats.query import limits
from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.description import get_axis_labels
from tests.support.query import PATIENTS, build_definition, build_statistic

COUNT = {"kind": "count", "epsilon": "0.1"}
SEX = {"column": "sex"}
WIDE_SCHEMA = parse_schema(f"""
dataset = "wide"
key = "id"
[columns]
income = {{ type = "integer", min = 0, max = 4_000_000_000 }}
clinic = {{ type = "category", values = {json.dumps([f"{i:0200}" for i in range(2000)])} }}
""")


def encode_body(statistics=(COUNT,), **fields):
    return json.dumps({"dataset": "patients", "statistics": statistics, **fields}).encode()


def canonicalize_body(body, schema=PATIENTS):
    return canonicalize_request(decode_request(body), schema)


def canonicalize_json(statistic_json):
    body = f'{{"dataset": "patients", "statistics": [{statistic_json}]}}'.encode()
    return canonicalize_body(body)[0]


def build_histogram(*axes):
    return {"kind": "histogram", "by": axes, "epsilon": "0.1"}


def test_request_fields_are_decoded():
    request = decode_request(encode_body(snapshot="ab", purpose="feasibility"))
    assert (request.dataset, request.snapshot, request.purpose) == ("patients", "ab", "feasibility")
    request = decode_request(encode_body(snapshot=None, purpose=None))
    assert (request.snapshot, request.purpose) == (None, "")


def test_statistics_keep_their_order():
    statistics = canonicalize_body(encode_body([build_histogram(SEX), COUNT, COUNT]))
    assert [statistic.kind for statistic in statistics] == ["histogram", "count", "count"]


@pytest.mark.parametrize("spelling", ["0.1", "0.10", "1e-1", '"0.10"', '"1E-1"', "0.1" + "0" * 20])
def test_cost_spellings_are_equivalent(spelling):
    statistic = canonicalize_json(f'{{"kind": "count", "epsilon": {spelling}}}')
    assert encode_statistic(statistic) == build_definition()


def test_numbers_never_pass_through_float():
    statistic = canonicalize_json('{"kind": "count", "rho": 123456.123456789012}')
    assert statistic.cost.amount == 123456_123456789012 * 10**13
    statistic = canonicalize_json(
        '{"kind": "histogram", "rho": 1, '
        '"by": [{"column": "age", "edges": [0, 18.00000000000000000001]}]}'
    )
    assert statistic.axes[0].edges == (0, 19)


def test_mechanism_and_cost_are_part_of_the_definition():
    costs = [{}, {"epsilon": "0.100000000001"}, {"epsilon": None, "rho": "0.1"}]
    assert len({build_definition(**cost) for cost in costs}) == 3


def test_defaults_equal_their_explicit_spelling():
    assert build_definition(where="TRUE", by=[]) == build_definition(where=None)
    explicit = {"column": "HbA1c", "lower": 3, "upper": "20.00", "where": "hba1c IS NOT NULL"}
    assert build_definition(kind="mean", **explicit) == build_definition(
        kind="mean", column="hba1c"
    )


def test_axes_are_sorted_and_labelled():
    axes = [
        {"cases": ["age < 18", "NOT smoker"]},
        {"column": "SMOKER"},
        {"column": "bmi", "edges": [0, "18.50", 24.95, 100]},
    ]
    statistic = build_statistic(kind="histogram", by=axes)
    assert statistic == build_statistic(kind="histogram", by=axes[::-1])
    assert [(axis.column, axis.labels) for axis in get_axis_labels(statistic)] == [
        ("bmi", ["[0, 18.5)", "[18.5, 25)", "[25, 100)", None]),
        ("smoker", ["false", "true", None]),
        (None, ["age BETWEEN 0 AND 17", "NOT smoker", None]),
    ]
    assert (statistic.cell_count, statistic.value_count, statistic.sensitivity) == (36, 36, 1)


def test_case_order_is_part_of_the_definition():
    cases = ["smoker", "age > 1"]
    assert build_definition(kind="histogram", by=[{"cases": cases}]) != build_definition(
        kind="histogram", by=[{"cases": cases[::-1]}]
    )


@pytest.mark.parametrize(
    ("kind", "sensitivity", "value_count"), [("mean", 140, 6), ("variance", 19_600, 9)]
)
def test_clamp_sets_the_sensitivity(kind, sensitivity, value_count):
    statistic = build_statistic(kind=kind, column="hba1c", lower=0, upper=14, by=[SEX])
    assert (statistic.measure.lower, statistic.measure.upper) == (0, 140)
    assert (statistic.sensitivity, statistic.value_count) == (sensitivity, value_count)


def test_wide_variance_and_excessive_noise_are_invalid():
    variance = {"kind": "variance", "column": "income"}
    assert build_statistic(WIDE_SCHEMA, upper=2**16, **variance).sensitivity == 2**32
    with pytest.raises(InvalidRequest, match="narrow it so that upper - lower is at most 65536"):
        build_statistic(WIDE_SCHEMA, upper=2**16 + 1, **variance)
    with pytest.raises(InvalidRequest, match="noise scale"):
        build_statistic(WIDE_SCHEMA, kind="mean", column="income", epsilon="1e-12")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"kind": "histgram"}, "did you mean 'histogram'?"),
        ({"kind": None}, "`kind` is missing"),
        ({"kind": []}, "unknown kind"),
        ({"wher": "smoker"}, "a count has no field 'wher'; did you mean 'where'?"),
        ({"column": "age"}, "a count has no field 'column'"),
        ({"where": True}, "where: expected a SQL expression"),
        ({"where": ""}, "where: expected a column or a literal"),
        ({"epsilon": None}, "exactly one of"),
        ({"rho": 1}, "exactly one of"),
        ({"epsilon": 0}, "must be positive"),
        ({"epsilon": -1}, "epsilon: "),
        ({"epsilon": "NaN"}, "epsilon: "),
        ({"epsilon": "1e999999"}, "epsilon: "),
        ({"epsilon": True}, "must be a number"),
        ({"epsilon": 1e-13}, "more than 12 decimal places"),
        ({"by": [SEX]}, "use kind 'histogram'"),
        ({"kind": "histogram"}, "at least one axis"),
        ({"kind": "histogram", "by": SEX}, "must be an array"),
        (build_histogram("sex"), "by[0]: an axis must be a JSON object"),
        (build_histogram(SEX, {"column": "SEX"}), "appears twice"),
        (build_histogram(*[SEX] * 6), "up to 5 axes"),
        (build_histogram({}), "`column` is required"),
        (build_histogram({"column": "age", "edge": []}), "did you mean 'edges'?"),
        (build_histogram({"column": "age"}), "the column spans 0 to 120"),
        (build_histogram({"column": "age", "edges": [1]}), "at least two"),
        (build_histogram({"column": "age", "edges": [2, 1]}), "2 is followed by 1"),
        (build_histogram({"column": "age", "edges": [1.2, 1.7]}), "1.2 is followed by 1.7"),
        (build_histogram({"column": "age", "edges": [0, 1e30]}), "magnitude"),
        (build_histogram({"column": "age", "edges": [False, True]}), "a decimal number"),
        (build_histogram({"column": "last_visit", "edges": [1, 2]}), "YYYY-MM-DD"),
        (build_histogram({"column": "sex", "edges": [0, 1]}), "takes no `edges`"),
        (build_histogram({"column": "diagnoses"}), '"cases"'),
        (build_histogram({"cases": []}), "one or more"),
        (build_histogram({"cases": ["smoker", "x"]}), "by[0]: cases[1]: unknown column 'x'"),
        (build_histogram({"cases": ["smoker"], **SEX}), "takes no `column`"),
        ({"kind": "mean"}, "`column` is required"),
        ({"kind": "mean", "column": "last_visit"}, "integer or decimal column"),
        ({"kind": "mean", "column": "bmi", "lower": 18.55}, "use 18.5 or 18.6"),
        ({"kind": "mean", "column": "bmi", "lower": 80}, "lower (80) must be less than upper (80)"),
        ({"kind": "mean", "column": "bmi", "upper": 10**10}, "too wide"),
    ],
)
def test_invalid_statistic_names_the_cause(fields, message):
    with pytest.raises(InvalidRequest, match=rf"statistics\[1\]: .*{re.escape(message)}") as error:
        canonicalize_body(encode_body([COUNT, COUNT | fields]))
    assert not isinstance(error.value, TooLarge)


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"[]",
        b"\xff",
        b'{"dataset": "\xff"}',
        b'{"dataset": "patients"}',
        b'{"dataset": 1e99999999999999999999999}',
        b'{"dataset": ' + b"9" * 100_000 + b"}",
        encode_body([]),
        encode_body([1]),
        encode_body(dataset=5),
        encode_body(snapshots="a"),
        encode_body(purpose="\ud800"),
        encode_body([COUNT | {"epsilon": float("inf")}]),
    ],
    ids=lambda body: ascii(body[-40:]),
)
def test_malformed_body_is_invalid(body):
    with pytest.raises(InvalidRequest) as error:
        decode_request(body)
    assert not isinstance(error.value, TooLarge)
    assert len(str(error.value)) < 300


@pytest.mark.parametrize(
    ("build_body", "limit"),
    [
        (lambda size: encode_body().ljust(size), limits.MAX_BODY_BYTES),
        (lambda count: encode_body([COUNT] * count), limits.MAX_STATISTICS),
        (lambda length: encode_body(purpose="x" * length), limits.MAX_PURPOSE_LENGTH),
        (
            lambda count: encode_body([build_histogram({"cases": ["smoker"] * count})]),
            limits.MAX_CASES,
        ),
        (
            lambda count: encode_body(
                [build_histogram({"column": "age", "edges": [*range(count + 1)]})]
            ),
            limits.MAX_CELLS,
        ),
        (
            lambda count: encode_body(
                [COUNT, build_histogram({"column": "age", "edges": [*range(count)]})]
            ),
            limits.MAX_CELLS,
        ),
    ],
)
def test_limit_is_exact(build_body, limit):
    assert canonicalize_body(build_body(limit))
    with pytest.raises(TooLarge, match=f"the limit is {limit:,}"):
        canonicalize_body(build_body(limit + 1))


def test_full_size_request_of_distinct_code_lists_is_accepted():
    code_lists = ["".join(f",'{j:02}.{i:04}'" for i in range(2000)) for j in range(50)]
    statistics = [COUNT | {"where": f"has_code(diagnoses{codes})"} for codes in code_lists]
    assert [len(x.where.codes) for x in canonicalize_body(encode_body(statistics))] == [2000] * 50


def test_deep_json_is_too_large():
    with pytest.raises(TooLarge, match="nested too deeply"):
        decode_request(b"[" * 1_000_000)


@pytest.mark.parametrize("template", ["{} AND {}", "{} OR {}", "((((((({}))))))) AND {}"])
def test_shared_first_term_counts_once_toward_the_step_limit(template):
    term = f"clinic BETWEEN '{1:0200}' AND '{2:0200}'"
    cases = [template.format(term, f"income = {index}") for index in range(256)]
    [statistic] = canonicalize_body(encode_body([build_histogram({"cases": cases})]), WIDE_SCHEMA)
    assert len(set(statistic.axes[0].cases)) == 256


@pytest.mark.parametrize("operator", ["<>", ">"])
def test_category_expansion_is_bounded(operator):
    cases = [" OR ".join([f"clinic {operator} '{0:0200}'"] * 10) + " " * i for i in range(256)]
    with pytest.raises(TooLarge, match="too complex"):
        canonicalize_body(encode_body([build_histogram({"cases": cases})]), WIDE_SCHEMA)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"epsilon": "0"}, "must be positive"),
        (build_histogram({"column": "age", "edges": [*range(20_001)]}), "request's cell count"),
        (build_histogram({"cases": ["smoker"] * 257}), "number of cases"),
        (build_histogram({"cases": ["smoker", "smoker" + " " * 65_536]}), r"cases\[1\].*size"),
        ({"where": "(" * 129 + "age > 1" + ")" * 129}, "depth of parentheses"),
        ({"where": " OR ".join(["HAS_code((diagnoses), 'A', 'B,C')"] * 1001)}, "code patterns"),
    ],
)
def test_last_statistic_is_refused_before_any_condition_is_built(monkeypatch, fields, message):
    monkeypatch.delattr("stickystats.query.canonical.conditions.PredicateBuilder.build_predicate")
    with pytest.raises(InvalidRequest, match=message):
        canonicalize_body(encode_body([COUNT | {"where": "smoker"}, COUNT | fields]))


@pytest.mark.parametrize(
    "where",
    [
        "(" * 128 + "(age) IN ((1), 2) OR has_code((diagnoses), '((')" + ")" * 128,
        f"age IN ({'1,' * 2001}1) OR has_code(diagnoses, 'A')",
        " OR ".join(["(has_code(diagnoses,'A','B') AND age IN(1,2) AND ','=',')"] * 1000),
    ],
    ids=["parentheses", "list", "patterns"],
)
def test_only_nested_conditions_and_code_patterns_count_toward_their_limits(where):
    assert canonicalize_body(encode_body([COUNT | {"where": where}]))[0].where


@pytest.mark.parametrize(
    ("where", "message"),
    [
        ("smoker AND", "the expression ends"),
        ("(smoker OR age > 1", "expected AND, OR or '\\)'"),
        ("age BETWEEN 1 OR 2", "expected AND, but found 'OR'"),
        ("height > 1", "unknown column 'height'"),
    ],
)
def test_large_request_is_refused_for_its_last_syntax_error_first(monkeypatch, where, message):
    monkeypatch.delattr("stickystats.query.canonical.conditions.PredicateBuilder.build_predicate")
    statistics = [COUNT | {"where": f"age > {index}".ljust(40_000)} for index in range(2)]
    with pytest.raises(InvalidRequest, match=rf"statistics\[2\]: where: .*{message}"):
        canonicalize_body(encode_body([*statistics, COUNT | {"where": where}]))
