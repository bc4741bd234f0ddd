"""The canonical form against DuckDB's evaluation of the source text, on random schemas."""

from bisect import bisect_right

import numpy as np
from hypothesis import HealthCheck, assume, given, settings
from hypothesis import strategies as st

from stickystats.query.canonical.predicate import (
    FALSE,
    TRUE,
    And,
    CategorySet,
    Constant,
    HasCode,
    Or,
)
from stickystats.query.request import ReleaseRequest, define_statistics
from stickystats.query.schema.codes import normalize_code
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from stickystats.query.statistics.description import format_where, get_axis_labels
from stickystats.query.statistics.model import CasesAxis, ValuesAxis, check_statistic
from tests.support import strategies
from tests.support.oracle import Oracle, convert_to_units, get_sensitivity
from tests.support.query import build_statistic

property_settings = settings(deadline=None, suppress_health_check=list(HealthCheck))


def get_units(column, value):
    if column.type == "category":
        return column.values.index(value)
    if column.type == "boolean":
        return int(value)
    return convert_to_units({"type": column.type, "scale": column.scale}, value)


def evaluate_predicate(node, row, schema):
    if isinstance(node, Constant):
        return node.value
    if isinstance(node, And | Or):
        results = [evaluate_predicate(term, row, schema) for term in node.terms]
        return all(results) if isinstance(node, And) else any(results)
    column, value = schema.get_column(node.column), row[node.column]
    if isinstance(node, HasCode):
        codes = [normalize_code(column, code) for code in value or []]
        return node.negated != any(x in node.codes or x.startswith(node.prefixes) for x in codes)
    if value is None:
        return node.includes_null
    if isinstance(node, CategorySet):
        return value in node.values
    return any(low <= get_units(column, value) <= high for low, high in node.ranges)


def get_cell_index(axis, row, schema):
    if isinstance(axis, CasesAxis):
        return [*(evaluate_predicate(case, row, schema) for case in axis.cases), True].index(True)
    if row[axis.column] is None:
        return axis.cell_count - 1
    units = get_units(schema.get_column(axis.column), row[axis.column])
    if isinstance(axis, ValuesAxis):
        return units
    return bisect_right(axis.edges, units) - 1 if axis.edges[0] <= units < axis.edges[-1] else None


def evaluate_statistic(statistic, rows, schema):
    shape = [axis.cell_count for axis in statistic.axes]
    totals = np.zeros([*shape, statistic.values_per_cell], np.int64)
    for row in rows:
        cell = tuple(get_cell_index(axis, row, schema) for axis in statistic.axes)
        if None in cell or not evaluate_predicate(statistic.where, row, schema):
            continue
        values = [1]
        if measure := statistic.measure:
            if row[measure.column] is None:
                continue
            units = get_units(schema.get_column(measure.column), row[measure.column])
            clamped = min(max(units, measure.lower), measure.upper)
            a, b = clamped - measure.lower, measure.upper - clamped
            values = [a, b] if statistic.kind == "mean" else [2 * a * b, a * a, b * b]
        assert sum(values) == statistic.sensitivity
        totals[cell] += values
    return totals.reshape(statistic.cell_count, statistic.values_per_cell)


def draw_dataset(data, tmp_path_factory):
    schema_text = data.draw(strategies.schema_texts())
    schema = parse_schema(schema_text)
    rows = data.draw(strategies.row_lists(schema))
    path = tmp_path_factory.getbasetemp() / "query-properties.parquet"
    strategies.write_parquet(path, schema, rows)
    oracle = Oracle(schema_text, path)
    oracle.connection.execute("CREATE TABLE loaded AS FROM source")
    return schema, rows, oracle


@settings(property_settings, max_examples=50)
@given(st.data())
def test_canonical_form_selects_the_same_rows_as_its_source(tmp_path_factory, data):
    schema, rows, oracle = draw_dataset(data, tmp_path_factory)
    for _ in range(5):
        text = data.draw(strategies.where_texts(schema, max_leaf_count=16))
        statistic = build_statistic(schema, where=text)
        actual = [evaluate_predicate(statistic.where, row, schema) for row in rows]
        for spelling in (text, format_where(statistic)):
            query = f"SELECT {oracle.translate_where(spelling)} FROM loaded ORDER BY rowid"
            assert actual == [bool(x) for (x,) in oracle.connection.execute(query).fetchall()]
    oracle.close()


@settings(property_settings, max_examples=50)
@given(st.data())
def test_canonical_statistic_has_the_same_values_as_its_request(tmp_path_factory, data):
    schema, rows, oracle = draw_dataset(data, tmp_path_factory)
    for _ in range(3):
        fields = data.draw(strategies.statistic_requests(schema))
        statistic = strategies.canonicalize_statistic(fields, schema)
        expected = oracle.evaluate_statistic(fields, "loaded")
        assert evaluate_statistic(statistic, rows, schema).tolist() == expected.tolist()
        assert statistic.value_count == expected.size
        assert statistic.sensitivity == get_sensitivity(oracle.columns, fields)
    oracle.close()


@property_settings
@given(st.data())
def test_definition_round_trips_and_fits_its_schema(data):
    schema = data.draw(strategies.schemas())
    statistic = data.draw(strategies.statistics(schema))
    assert decode_statistic(encode_statistic(statistic)) == statistic
    check_statistic(statistic, schema)
    label_counts = [len(axis.labels) for axis in get_axis_labels(statistic)]
    assert label_counts == [axis.cell_count for axis in statistic.axes]


@property_settings
@given(st.data())
def test_canonicalization_is_idempotent(data):
    schema = data.draw(strategies.schemas())
    statistic = build_statistic(schema, where=data.draw(strategies.where_texts(schema, 24)))
    assert build_statistic(schema, where=format_where(statistic)) == statistic


@property_settings
@given(st.data())
def test_boolean_laws_preserve_the_canonical_form(data):
    schema = data.draw(strategies.schemas())
    a, b, c = (f"({data.draw(strategies.where_texts(schema, 4))})" for _ in range(3))
    for first, second in [
        (f"{a} AND {b}", f"{b} AND {a}"),
        (f"({a} OR {b}) OR {c}", f"{c} OR ({b} OR {a})"),
        (f"NOT ({a} AND {b})", f"NOT {b} OR NOT {a}"),
        (f"NOT ({a} OR {b} OR {c})", f"NOT {a} AND NOT {b} AND NOT {c}"),
        (a, f"NOT NOT {a}"),
        (a, f"{a} AND {a}"),
        (a, f"{a} OR {a} OR 1 = 0"),
        (a, f"{a} AND ({b} OR {b} IS NOT TRUE)"),
    ]:
        assert build_statistic(schema, where=first) == build_statistic(schema, where=second)


@property_settings
@given(st.data())
def test_excluded_middle_holds_only_without_nulls(data):
    schema = data.draw(strategies.schemas())
    text = f"({data.draw(strategies.where_texts(schema, 4))})"
    assert build_statistic(schema, where=f"{text} AND NOT {text}").where == FALSE
    assume(not any(column.nullable and column.name in text.lower() for column in schema.columns))
    assert build_statistic(schema, where=f"{text} OR NOT {text}").where == TRUE


@property_settings
@given(st.data())
def test_statistics_that_share_conjuncts_equal_those_requested_alone(data):
    schema = data.draw(strategies.schemas())
    cohort, *criteria = data.draw(
        st.lists(strategies.where_texts(schema, 3), min_size=2, max_size=4)
    )
    texts = [cohort, *(f"{cohort} AND {criterion}" for criterion in criteria)]
    statistics = [{"kind": "count", "epsilon": "0.1", "where": text} for text in texts]
    request = ReleaseRequest(dataset=schema.dataset, statistics=statistics)
    for text, (statistic, definition) in zip(
        texts, define_statistics(request, schema), strict=True
    ):
        assert statistic == decode_statistic(definition) == build_statistic(schema, where=text)
        # The disjunction keeps this spelling from being simplified by column.
        assert statistic == build_statistic(schema, where=f"({text}) OR FALSE")
