"""The reference evaluator of the canonical form: one patient at a time, with no optimization.

A patient is a dict from each column's name to its value, and from each event table's name to a
list of such dicts, in any order. A value is None, units, the text of a code or category, or for a
`codes` column a collection of texts.
"""

import operator
from datetime import date, timedelta
from fractions import Fraction

from stickystats.query.events import operations as ops
from stickystats.query.schema.model import Column

_BOUND_OPERATORS = {">=": operator.ge, "<=": operator.le, "=": operator.eq}
_AGGREGATES = {"only": min, "min": min, "max": max, "sum": sum}


def evaluate_outputs(outputs, schema, patient):
    """Return each output's value, or its list of events."""
    evaluator = Evaluator(schema, patient)
    return [evaluator.evaluate_node(node, None) for node in outputs]


class Evaluator:
    def __init__(self, schema, patient):
        self.schema = schema
        self.patient = patient
        self.results = {}

    def evaluate_node(self, node, event):
        if node.fields or node not in self.results:
            if isinstance(node.operation, ops.EventsOperation):
                result = self.finish_events(node, self.compute_events(node, event))
            else:
                result = self.compute_value(node, event)
                _check_value(result, node.type)
            self.results[node] = result
        return self.results[node]

    def evaluate_at_scale(self, node, event, scale):
        value = self.evaluate_node(node, event)
        if not isinstance(value, int) or scale == node.type.scale:
            return value
        scaled = Fraction(value * 10**scale, 10**node.type.scale)
        return int(scaled) if scaled.denominator == 1 else scaled

    def compute_events(self, node, event):
        if isinstance(node.operation, ops.Table):
            return [{"end": row["start"]} | row for row in self.patient[node.operation.name]]
        source, *others = node.operands
        events = self.evaluate_node(source, event)
        match node.operation:
            case ops.Filter():
                return [row for row in events if self.evaluate_node(others[0], row)]
            case ops.Window():
                for bound in others:
                    events = self.apply_bound(events, source.type.columns, bound, event)
                return events
            case ops.SetDates():
                start, end = others
                return [
                    row
                    | {"start": self.evaluate_node(start, row), "end": self.evaluate_node(end, row)}
                    for row in events
                ]
            case ops.Union():
                return events + [
                    row for other in others for row in self.evaluate_node(other, event)
                ]
            case ops.First():
                return events[:1]
            case ops.Last():
                return events[-1:]
            case ops.Eras(gap_days):
                return _merge_eras(events, gap_days)
        raise AssertionError(f"unknown operation {node.operation}")

    def apply_bound(self, events, columns, bound, event):
        name, compare = bound.operation.column, _BOUND_OPERATORS[bound.operation.operator]
        limit = self.evaluate_at_scale(bound.operands[0], event, columns[name].scale)
        return [
            row for row in events if None not in (row[name], limit) and compare(row[name], limit)
        ]

    def finish_events(self, node, events):
        """Give the events their periods and the node's columns, and sort them."""
        columns = node.type.columns
        names = sorted(columns.keys() - {"start", "end"})
        names = ["start", "end", *sorted(names, key=lambda name: columns[name].sort_rank)]
        rows = [row | self.find_period(row["start"]) for row in events]
        rows = [{name: row[name] for name in names} for row in rows]
        assert len(rows) <= node.type.max_count
        for row in rows:
            for name, value in row.items():
                _check_value(value, columns[name])
        return sorted(rows, key=lambda row: [(value is None, value) for value in row.values()])

    def find_period(self, day):
        for period in self.patient.get(self.schema.observation_periods, ()):
            if period["start"] <= day <= period["end"]:
                return {"period_start": period["start"], "period_end": period["end"]}
        return {"period_start": None, "period_end": None}

    def compute_value(self, node, event):
        match node.operation:
            case ops.Scalar(value=value):
                return value
            case ops.PatientColumn(name):
                return self.patient[name]
            case ops.Field(name):
                return event[name]
            case ops.CodeSet():
                return node.type
            case ops.If():
                index = 1 if self.evaluate_node(node.operands[0], event) else 2
                if index == len(node.operands):
                    return None
                return self.evaluate_at_scale(node.operands[index], event, node.type.scale)
            case ops.Least() | ops.Greatest():
                scale = node.type.scale
                values = [self.evaluate_at_scale(item, event, scale) for item in node.operands]
                select = min if isinstance(node.operation, ops.Least) else max
                return select([value for value in values if value is not None], default=None)
        values = [self.evaluate_node(operand, event) for operand in node.operands]
        if isinstance(node.operation, ops.ConditionOperation):
            return int(_test_condition(node.operation, *values))
        return None if None in values else _apply_operation(node, *values)


def _test_condition(operation, value, *others):
    match operation:
        case ops.And():
            return value and all(others)
        case ops.Or():
            return value or any(others)
        case ops.HasCode(negated):
            codes = [value] if isinstance(value, str) else value or []
            return any(code in others[0] for code in codes) != negated
        case _ if value is None:
            return operation.null
        case ops.InValues(values, negated):
            return (value in values) != negated
    return any(
        (low is None or low <= value) and (high is None or value <= high)
        for low, high in operation.ranges
    )


def _apply_operation(node, *values):
    match node.operation:
        case ops.Count():
            return len(values[0])
        case ops.Aggregate(function, column):
            items = [row[column] for row in values[0] if row[column] is not None]
            if function == "count_distinct":
                return len(set(items))
            return _AGGREGATES[function](items) if items else None
        case ops.Linear(coefficients, constant):
            return constant + sum(map(operator.mul, coefficients, values))
        case ops.Product():
            return values[0] * values[1]
        case ops.Quotient():
            dividend, divisor = (
                Fraction(value, 10**operand.type.scale)
                for value, operand in zip(values, node.operands, strict=True)
            )
            return round(dividend / divisor * 10**ops.QUOTIENT_SCALE) if divisor else None
        case ops.Round(scale):
            return round(Fraction(values[0], 10 ** (node.operands[0].type.scale - scale)))
        case ops.Year():
            return (date(1970, 1, 1) + timedelta(values[0])).year
        case ops.Equal():
            return int(values[0] == values[1])
    raise AssertionError(f"unknown operation {node.operation}")


def _merge_eras(events, gap_days):
    eras = []
    for event in events:
        end = event["start"] if event["end"] is None else event["end"]
        if eras and event["start"] <= eras[-1]["end"] + gap_days:
            eras[-1]["end"] = max(eras[-1]["end"], end)
        else:
            eras.append({"start": event["start"], "end": end})
    return eras


def _check_value(value, column):
    """A kernel relies on the inferred types, so every result is checked against its own."""
    if not isinstance(column, Column) or column.type == "codes":
        return
    if value is None:
        assert column.nullable, f"null for {column}"
    elif column.type == "category":
        assert value in column.values, f"{value!r} for {column}"
    elif column.type != "code":
        assert type(value) is int and column.minimum <= value <= column.maximum, (value, column)
