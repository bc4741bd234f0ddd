"""Patients with events, and the true values of a request from the reference evaluator."""

import random
from bisect import bisect_right
from collections import defaultdict
from datetime import date
from decimal import Decimal

from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.schema.units import convert_to_units, format_units, parse_date
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.exports import write_export

_FIRST_DAY = parse_date(date(2018, 1, 1))
_CODES = {
    "conditions": ("E11.9", "E11.00", "I10", "K92.2"),
    "drugs": ("11", "12", "13", "20"),
    "labs": ("4548-4", "17856-6", "2345-7"),
}


def generate_clinical_patients(seed, count):
    """Return patients of `fixtures.SCHEMA`, in the reference evaluator's format."""
    generator = random.Random(seed)
    choice, randint = generator.choice, generator.randint

    def generate_event(table):
        event = {"start": _FIRST_DAY + 5 * randint(0, 200), "code": choice(_CODES[table])}
        if table == "labs":
            value = choice([None, randint(300, 1500), randint(500, 900)])
            return event | {"value": value, "flag": choice([None, "low", "high"])}
        if table == "drugs":
            event |= {"end": event["start"] + randint(0, 90), "source_code": choice([None, "91"])}
        return event | {"visit": choice([None, 1, 2])}

    return [
        {
            "birth_year": randint(1930, 2000),
            "death_date": choice([None, None, _FIRST_DAY + randint(1000, 1200)]),
            "sex": choice([None, "male", "female"]),
            "smoker": choice([None, 0, 1]),
            "history": generator.sample(_CODES["conditions"], randint(0, 2)),
            "periods": [{"start": _FIRST_DAY + randint(-400, 200), "end": _FIRST_DAY + 900}],
            **{table: [generate_event(table) for _ in range(randint(0, 8))] for table in _CODES},
        }
        for _ in range(count)
    ]


def evaluate_statistic(statistic, definitions, schema, vocabulary, patients):
    """Return the true values by cell. It uses neither a canonical statistic nor its binding.

    A cell has, for each axis in request order, the index of a case or of an edge, or else a label.
    """
    graph = Graph(schema, vocabulary)
    compiler = Compiler(graph, definitions.get("code_sets", {}), definitions.get("define", {}))

    def evaluate_text(text):
        node = compiler.compile_value(text)
        return node.type, [evaluate_outputs([node], schema, patient)[0] for patient in patients]

    def list_cells(axis):
        if "cases" in axis:
            rows = zip(*[evaluate_text(text)[1] for text in axis["cases"]], strict=True)
            return [row.index(1) if 1 in row else None for row in rows]
        column, values = evaluate_text(axis["column"])
        if "edges" in axis:
            edges = [convert_to_units(edge, column.type, column.scale) for edge in axis["edges"]]
            cells = {x: bisect_right(edges, x) - 1 for x in values if x is not None}
            cells = {x: cell for x, cell in cells.items() if 0 <= cell < len(edges) - 1}
        else:
            cells = {0: "false", 1: "true"} | {x: x for x in axis.get("values", column.values)}
        return [None if value is None else cells.get(value, ...) for value in values]

    columns = list(map(list_cells, statistic.get("by", ())))
    measure, values = evaluate_text(statistic.get("column", "0"))
    totals = defaultdict(lambda: [0] * {"mean": 2, "variance": 3}.get(statistic["kind"], 1))
    for index, is_selected in enumerate(evaluate_text(statistic.get("where", "TRUE"))[1]):
        cell, terms = tuple(column[index] for column in columns), [1]
        if not is_selected or ... in cell or values[index] is None:
            continue
        if "column" in statistic:
            lower, upper = (Decimal(statistic[x]).scaleb(measure.scale) for x in ("lower", "upper"))
            a = int(min(max(values[index], lower), upper) - lower)
            b = int(upper - lower) - a
            terms = [a, b] if statistic["kind"] == "mean" else [2 * a * b, a * a, b * b]
        totals[cell] = [total + term for total, term in zip(totals[cell], terms, strict=True)]
    return totals


def list_result_cells(result, statistic):
    """Return the key in `evaluate_statistic` of each cell of a client's result, by axis name."""
    case_names = iter(["case", "case_2", "case_3"])
    keys_by_axis = []
    for axis in statistic.get("by", ()):
        position = result.axis_names.index(axis.get("column") or next(case_names))
        labels = result.axes[position].labels
        is_indexed = "cases" in axis or "edges" in axis
        keys = {x: labels.index(x) if is_indexed and x is not None else x for x in labels}
        keys_by_axis.append((position, keys))
    return [
        tuple(keys[cell.labels[position]] for position, keys in keys_by_axis)
        for cell in result.iterate_cells()
    ]


def write_patients(directory, schema, patients):
    """Write one CSV file per table. Return the patients' paths and the load's options."""

    def format_value(column, value):
        if column.type == "codes":
            return "|".join(value or ())
        if isinstance(value, int):
            return format_units(value, column.type, column.scale)
        return value or ""

    def format_table(columns, rows):
        lines = [[schema.key, *(column.name for column in columns)]]
        for key, row in rows:
            lines.append([str(key + 1), *(format_value(x, row.get(x.name)) for x in columns)])
        return "".join(",".join(line) + "\n" for line in lines)

    texts = {"labs": None, "periods": None}  # `write_export` has defaults for these.
    texts["patients"] = format_table(schema.columns, enumerate(patients))
    for table in schema.tables:
        rows = [(key, row) for key, item in enumerate(patients) for row in item.get(table.name, ())]
        texts[table.name] = format_table(table.columns, rows) if rows else None
    missing_tables = tuple(table.name for table in schema.tables if not texts[table.name])
    return write_export(directory, texts, missing_tables=missing_tables)
