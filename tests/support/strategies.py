"""Hypothesis strategies for schemas, rows, `where` text and statistics.

schema_text = data.draw(schema_texts())
schema = parse_schema(schema_text)
write_parquet(path, schema, data.draw(row_lists(schema)))
fields = data.draw(statistic_requests(schema))
expected = Oracle(schema_text, path).evaluate_statistic(fields)
actual = store.evaluate([canonicalize_statistic(fields, schema)])
"""

import json
import random
from datetime import date, timedelta
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from hypothesis import strategies as st

from stickystats.query.request import canonicalize_request, decode_request
from stickystats.query.schema.model import parse_schema

COLUMN_TYPES = ("integer", "decimal", "date", "boolean", "category", "codes")
CATEGORY_VALUES = ("b", "a", "B", "it's", "x y", "null", "é", "10")
CODES = ("A", "A1", "A1.1", "A11", "A2", "a2", "B1", "B1.0", "C")
CODE_PATTERNS = (*CODES, "Z", "*", "A*", "a*", "A1*", "A1.*", "B*", "B1.0*")
COMPARISON_OPERATORS = ("=", "<>", "!=", "<", "<=", ">", ">=")


def canonicalize_statistic(fields, schema):
    """Return the Statistic for one entry of a request's `statistics`."""
    body = json.dumps({"dataset": schema.dataset, "statistics": [fields]}).encode()
    return canonicalize_request(decode_request(body), schema)[0]


def convert_from_units(column, units):
    """Return the Python value that `units` stands for in `column`."""
    if column.type == "date":
        return date(1970, 1, 1) + timedelta(days=units)
    if column.type == "decimal":
        return Decimal(units).scaleb(-column.scale)
    if column.type == "category":
        return column.values[units]
    return bool(units) if column.type == "boolean" else units


def write_parquet(path, schema, rows):
    """Write rows from row_lists, with the row index as the key."""
    arrays = {schema.key: pa.array(range(len(rows)), pa.int64())}
    for column in schema.columns:
        arrow_type = {
            "integer": pa.int64(),
            "decimal": pa.decimal128(18, column.scale),
            "date": pa.date32(),
            "boolean": pa.bool_(),
            "category": pa.string(),
            "codes": pa.list_(pa.string()),
        }[column.type]
        arrays[column.name] = pa.array([row[column.name] for row in rows], arrow_type)
    pq.write_table(pa.table(arrays), path)


@st.composite
def schema_texts(draw, max_column_count=6):
    """TOML text of a schema. Most domains are small, so that conditions on a column interact."""
    types = draw(st.lists(st.sampled_from(COLUMN_TYPES), min_size=1, max_size=max_column_count))
    lines = ['dataset = "test"', 'key = "id"', "[columns]"]
    for index, column_type in enumerate(types):
        fields = [f'type = "{column_type}"', *draw(_column_fields(column_type))]
        lines.append(f"c{index}_{column_type} = {{ {', '.join(fields)} }}")
    return "\n".join(lines)


def schemas(max_column_count=6):
    return schema_texts(max_column_count).map(parse_schema)


@st.composite
def row_lists(draw, schema, max_row_count=200):
    """Rows as dicts of Python values, from one drawn seed. Codes are not normalized."""
    generator = random.Random(draw(st.integers(0, 2**32)))
    row_count = draw(st.one_of(st.just(max_row_count), st.integers(0, max_row_count)))
    return [
        {column.name: _generate_value(column, generator) for column in schema.columns}
        for _ in range(row_count)
    ]


@st.composite
def where_texts(draw, schema, max_leaf_count=10):
    """A valid `where`. It reuses a few comparisons, so that every rewrite rule gets inputs."""
    comparisons = draw(st.lists(_comparison_texts(schema), min_size=1, max_size=5))
    generator = random.Random(draw(st.integers(0, 2**32)))
    return _generate_expression(comparisons, draw(st.integers(1, max_leaf_count)), generator)


@st.composite
def statistic_requests(draw, schema):
    """One valid entry of a request's `statistics`, of any kind that `schema` allows."""
    fields = {draw(st.sampled_from(["epsilon", "rho"])): draw(st.sampled_from(["0.1", "2.50"]))}
    if draw(st.booleans()):
        fields["where"] = draw(where_texts(schema))
    candidates = [None, *(column for column in schema.columns if column.type != "codes")]
    axis_columns = draw(st.lists(st.sampled_from(candidates), max_size=3, unique=True))
    if axis_columns:
        fields["by"] = [draw(_axes(schema, column)) for column in axis_columns]
    fields["kind"] = "histogram" if axis_columns else "count"
    numeric_columns = [column for column in schema.columns if column.type in ("integer", "decimal")]
    if numeric_columns and draw(st.booleans()):
        column = draw(st.sampled_from(numeric_columns))
        clamp = draw(_ascending_units(column, 2))
        fields["kind"] = "mean"
        if clamp[1] - clamp[0] <= 2**16 and draw(st.booleans()):
            fields["kind"] = "variance"
        fields["column"] = column.name
        fields["lower"], fields["upper"] = (str(convert_from_units(column, x)) for x in clamp)
    return fields


def statistics(schema):
    return statistic_requests(schema).map(lambda fields: canonicalize_statistic(fields, schema))


@st.composite
def _column_fields(draw, column_type):
    if column_type == "codes":
        options = st.sampled_from(['ignore_characters = "."', "ignore_case = true"])
        return ['pattern = ".+"', *sorted(draw(st.sets(options)))]
    fields = ["nullable = true"] if draw(st.booleans()) else []
    if column_type == "category":
        values = draw(st.lists(st.sampled_from(CATEGORY_VALUES), min_size=1, unique=True))
        fields.append(f"values = {json.dumps(values)}")
    elif column_type != "boolean":
        minimum = draw(st.sampled_from([0, 1, -3, -300, 19_000]))
        widths = [3, 0, 1, 7, 8, 255, 256, 70_000] + [4_000_000_000] * (column_type != "date")
        bounds = [minimum, minimum + draw(st.sampled_from(widths))]
        if column_type == "date":
            bounds = [date(1970, 1, 1) + timedelta(days=units) for units in bounds]
        elif column_type == "decimal":
            scale = draw(st.integers(0, 3))
            fields.append(f"scale = {scale}")
            bounds = [Decimal(units).scaleb(-scale) for units in bounds]
        fields += [f"min = {bounds[0]}", f"max = {bounds[1]}"]
    return fields


def _generate_value(column, generator):
    if column.type == "codes":
        return None if generator.random() < 0.1 else generator.sample(CODES, generator.randrange(4))
    if column.nullable and generator.random() < 0.2:
        return None
    low, high = column.minimum, column.maximum
    low, high = generator.choice(
        [(low, high), (low, min(low + 3, high)), (max(low, high - 3), high)]
    )
    return convert_from_units(column, generator.randint(low, high))


def _generate_expression(comparisons, leaf_count, generator):
    if leaf_count == 1:
        text = generator.choice(comparisons)
    else:
        left_count = generator.randrange(1, leaf_count)
        left = _generate_expression(comparisons, left_count, generator)
        right = _generate_expression(comparisons, leaf_count - left_count, generator)
        text = f"{left} {generator.choice(['AND', 'OR', 'and', 'Or'])} {right}"
    templates = ["{}"] * 4 + ["({})"] * 8 + ["NOT ({})", "not {}"] * 3
    templates += ["({}) IS NOT TRUE", "({}) IS FALSE", "({}) = FALSE"]
    return generator.choice(templates).format(text)


def _nearby_units(column):
    """Units in the column's domain or just outside it, mostly near a bound."""
    low, high = column.minimum, column.maximum
    return st.integers(low - 2, low + 3) | st.integers(high - 3, high + 2) | st.integers(low, high)


def _ascending_units(column, max_count):
    return st.lists(_nearby_units(column), min_size=2, max_size=max_count, unique=True).map(sorted)


@st.composite
def _literal_texts(draw, column):
    if column.type == "boolean":
        return draw(st.sampled_from(["TRUE", "false"]))
    if column.type == "category":
        return "'" + draw(st.sampled_from(column.values)).replace("'", "''") + "'"
    value = convert_from_units(column, draw(_nearby_units(column)))
    if column.type == "date":
        return draw(st.sampled_from(["DATE '{}'", "'{}'"])).format(value)
    fraction = draw(st.sampled_from(["0", "0", "0.00", "0.5", "-0.01"]))
    return f"{value + Decimal(fraction).scaleb(-column.scale):f}"


@st.composite
def _comparison_texts(draw, schema):
    column = draw(st.sampled_from(schema.columns))
    name = draw(st.sampled_from([column.name, column.name.upper(), f'"{column.name}"']))
    if column.type == "codes":
        patterns = draw(st.lists(st.sampled_from(CODE_PATTERNS), min_size=1, max_size=3))
        return f"has_code({name}, {', '.join(map(repr, patterns))})"
    templates = [
        *["{name} {operator} {0}"] * 3,
        "{0} {operator} {name}",
        "{name} {negation}BETWEEN {0} AND {1}",
        "{name} {negation}IN ({0})",
        "{name} {negation}IN ({0}, {1}, {2})",
        "{name} IS {negation}NULL",
        "1 {operator} 1.0",
    ]
    if column.type == "boolean":
        templates += ["{name}", "{name}", "{name} IS {negation}{0}", "{0}"]
    return draw(st.sampled_from(templates)).format(
        *(draw(_literal_texts(column)) for _ in range(3)),
        name=name,
        operator=draw(st.sampled_from(COMPARISON_OPERATORS)),
        negation=draw(st.sampled_from(["", "NOT "])),
    )


@st.composite
def _axes(draw, schema, column):
    if column is None:
        return {"cases": draw(st.lists(where_texts(schema, 3), min_size=1, max_size=3))}
    if column.type in ("category", "boolean"):
        return {"column": column.name}
    edges = draw(_ascending_units(column, 6))
    return {"column": column.name, "edges": [str(convert_from_units(column, x)) for x in edges]}
