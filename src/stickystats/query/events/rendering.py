"""Writes a canonical form in the syntax of a request, with the same meaning."""

from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import count
from typing import Any, NamedTuple

from stickystats.query.canonical.predicate import format_column_name, quote_string
from stickystats.query.errors import check_limit
from stickystats.query.events import operations as ops
from stickystats.query.events.expansion import SetExpression
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.events.value_types import CALENDAR_DAYS
from stickystats.query.limits import MAX_BODY_BYTES
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Schema
from stickystats.query.schema.units import format_units

# Precedences. An operand below the precedence that its position needs gets parentheses.
_SELECTION, _OR, _AND, _COMPARISON, _SUM, _PRODUCT, _PRIMARY = range(7)
_MAX_INLINED_DEPTH = 12  # Of nodes. Each adds up to three levels of parentheses.
_Text = tuple[str, int]


class RenderedForm(NamedTuple):
    code_sets: dict[str, Any]
    definitions: dict[str, str]
    outputs: list[str]  # The text of each output, as a value.


def render_form(outputs: Sequence[Node], schema: Schema) -> RenderedForm:
    """Events and shared values become definitions, so reuse does not multiply the text.

    So does a patients' column in a clause, if events have its name or `schema` omits the tables.
    """
    nodes = list_nodes(outputs)
    use_counts = Counter([operand for node in nodes for operand in node.operands] + [*outputs])
    form, names = RenderedForm({}, {}, []), dict[Node, str]()
    renderer = _Renderer(names, 0)
    free_names = iterate_free_names("d", schema)
    for node in nodes:
        if isinstance(node.operation, ops.InRanges | ops.InValues):
            use_counts[node.operands[0]] += len(_list_tests(node)) - 1
    clause_nodes = _find_clause_nodes(nodes)
    depths: dict[Node, int] = {}  # Of a node's text, in which a name has depth 0.
    for node in nodes:
        depths[node] = 1 + max([depths[it] for it in node.operands if it not in names], default=0)
        needs_name = (
            isinstance(node.operation, ops.EventsOperation)
            or use_counts[node] > 1
            or depths[node] >= _MAX_INLINED_DEPTH
        )
        is_ambiguous = (
            isinstance(node.operation, ops.PatientColumn)
            and node in clause_nodes
            and (not schema.tables or schema.is_event_column(node.operation.name))
        )
        if isinstance(node.operation, ops.CodeSet):
            name = names[node] = f"set{len(form.code_sets) + 1}"
            form.code_sets[name] = _render_set(node.operation.expression) | {"allow_unknown": True}
        elif is_ambiguous or (node.operands and not node.fields and needs_name):
            text = renderer.render_node(node)
            name = names[node] = next(free_names)
            form.definitions[name] = text
    form.outputs.extend(map(renderer.render_value, outputs))
    return form


def iterate_free_names(prefix: str, schema: Schema) -> Iterator[str]:
    names = (f"{prefix}{number}" for number in count(1))
    return (
        name
        for name in names
        if not (schema.has_column(name) or schema.find_table(name) or schema.is_event_column(name))
    )


def _find_clause_nodes(nodes: Sequence[Node]) -> set[Node]:
    """Return the nodes inside a WHERE, FROM or UNTIL. `nodes` are in post-order."""
    clause_nodes: set[Node] = set()
    for node in reversed(nodes):
        if isinstance(node.operation, ops.EventsOperation):
            clause_nodes.update(node.operands[len(node.sources) :])
        elif node in clause_nodes:
            clause_nodes.update(node.operands)
    return clause_nodes


def _render_set(expression: SetExpression) -> dict[str, Any]:
    fields = {
        "codes": sorted([*expression.codes, *(prefix + "*" for prefix in expression.prefixes)]),
        "descendants": list(expression.descendants),
        "mapped": expression.mapped and _render_set(expression.mapped),
        "exclude": expression.exclude and _render_set(expression.exclude),
    }
    return {name: value for name, value in fields.items() if value}


class _Renderer:
    """Renders the nodes inside `depth` WHERE clauses."""

    def __init__(self, names: dict[Node, str], depth: int) -> None:
        self._names = names
        self._depth = depth

    def render_node(self, node: Node, min_precedence: int = _SELECTION) -> str:
        """The text of a condition is true where the condition is, and otherwise false or null."""
        if node in self._names:
            return self._names[node]
        if isinstance(node.operation, ops.EventsOperation):
            text, precedence = self._render_events(node.operation, node.operands)
        elif isinstance(node.operation, ops.ConditionOperation):
            text, precedence = self._render_condition(node)
        else:
            text, precedence = self._render_computation(node)
        check_limit("the length of an expression's text", len(text), MAX_BODY_BYTES)
        return f"({text})" if precedence < min_precedence else text

    def render_value(self, node: Node, min_precedence: int = _SELECTION) -> str:
        if not isinstance(node.operation, ops.ConditionOperation):
            return self.render_node(node, min_precedence)
        text = f"{self.render_node(node, _SUM)} IS TRUE"
        return f"({text})" if min_precedence > _COMPARISON else text

    def _render_events(self, operation: ops.EventsOperation, operands: Sequence[Node]) -> _Text:
        inner, alias = _Renderer(self._names, self._depth + 1), f"e{self._depth + 1}"
        match operation:
            case ops.Table(name):
                return name, _PRIMARY
            case ops.Eras(gap_days):
                return _format_call(operation, [self.render_node(operands[0]), str(gap_days)])
            case ops.Filter():
                clauses = f"WHERE {inner.render_node(operands[1])}"
            case ops.Window():
                bounds = [f"{alias}.{self._render_bound(bound)}" for bound in operands[1:]]
                clauses = f"WHERE {' AND '.join(sorted(bounds, reverse=True))}"
            case ops.SetDates():
                dates = zip(("FROM", "UNTIL"), DATE_COLUMNS, operands[1:], strict=True)
                changes = [
                    f"{keyword} {inner.render_node(value)}"
                    for keyword, name, value in dates
                    if value.operation != ops.Field(name)
                ]
                clauses = " ".join(changes) or "WHERE TRUE"
            case _:
                return _format_call(operation, list(map(self.render_node, operands)))
        return f"{self.render_node(operands[0], _PRIMARY)} {alias} {clauses}", _SELECTION

    def _render_bound(self, bound: Node) -> str:
        assert isinstance(bound.operation, ops.Bound)
        value = self.render_value(bound.operands[0], _SUM)
        return f"{bound.operation.column} {bound.operation.operator} {value}"

    def _render_condition(self, node: Node) -> _Text:
        operation, subject = node.operation, node.operands[0]
        if isinstance(operation, ops.And | ops.Or):
            terms = [self.render_node(operand, _COMPARISON) for operand in node.operands]
            is_conjunction = isinstance(operation, ops.And)
            return (" AND ".join(terms), _AND) if is_conjunction else (" OR ".join(terms), _OR)
        if isinstance(operation, ops.HasCode):
            call = _format_call(operation, list(map(self.render_node, node.operands)))
            return (f"NOT {call[0]}", _COMPARISON) if operation.negated else call
        if subject.operation == ops.Count() and operation == ops.InRanges(((1, None),)):
            return f"exists({self.render_node(subject.operands[0])})", _PRIMARY
        text = self.render_value(subject, _SUM)
        tests = _list_tests(node)
        if _exceeds_calendar(node):
            text = f"{text} - {_format_date(0)}"
        check_limit("the length of an expression's text", len(text) * len(tests), MAX_BODY_BYTES)
        disjunction = " OR ".join([f"{text} {test}" for test in tests])
        return disjunction or "FALSE", _OR if tests[1:] else _COMPARISON

    def _render_computation(self, node: Node) -> _Text:
        operation, operands = node.operation, node.operands
        match operation:
            case ops.Scalar(value=str(text)):
                return quote_string(text), _PRIMARY
            case ops.Scalar(value=int(units)):
                return _format_constant(units, node), _PRIMARY
            case ops.PatientColumn(name):
                return format_column_name(name), _PRIMARY
            case ops.Field(name):
                return f"e{self._depth}.{name}", _PRIMARY
            case ops.Aggregate(function, column):
                text = f"{self.render_node(operands[0], _PRIMARY)}.{column}"
                return text if function == "only" else f"{function}({text})", _PRIMARY
            case ops.Linear():
                return self._render_linear(operation, operands), _SUM
            case ops.Product() | ops.Quotient():
                symbol = " * " if isinstance(operation, ops.Product) else " / "
                factors = [self.render_node(operand, _PRIMARY) for operand in operands]
                return symbol.join(factors), _PRODUCT
            case ops.Round(scale):
                return _format_call(operation, [self.render_node(operands[0]), str(scale)])
            case ops.If():
                branches = [*map(self.render_value, operands[1:]), "NULL"]
                return _format_call(operation, [self.render_node(operands[0]), *branches[:2]])
            case ops.Equal():
                sides = [self.render_value(operand, _SUM) for operand in operands]
                return " = ".join(sides), _COMPARISON
        return _format_call(operation, list(map(self.render_node, operands)))

    def _render_linear(self, linear: ops.Linear, operands: Sequence[Node]) -> str:
        """The language cannot scale a date, so each one is written as its days since a base."""
        terms: list[tuple[int, int, str]] = []  # A factor's units, its scale, and the operand.
        dates: list[tuple[int, str]] = []
        for coefficient, operand in zip(linear.coefficients, operands, strict=True):
            text = self.render_node(operand, _PRIMARY)
            if operand.value_type.type == "date":
                dates.append((coefficient, text))
            else:
                terms.append((coefficient, linear.scale - operand.value_type.scale, text))
        base = _format_date(0)
        is_balanced = sum(coefficient for coefficient, _ in dates) == linear.is_date
        if is_balanced and len(dates) + linear.is_date > 1:
            dates.sort(reverse=not linear.is_date)
            _, base = dates.pop()
        terms += [(coefficient, linear.scale, f"({text} - {base})") for coefficient, text in dates]
        terms.sort(key=lambda term: term[0] < 0)
        parts = [f"+ {base}"] if linear.is_date else []
        for units, scale, text in terms:
            factor = format_units(abs(units), "decimal", scale)
            parts += ["-" if units < 0 else "+", text if factor == "1" else f"{factor} * {text}"]
        if units := linear.constant:
            parts += ["-" if units < 0 else "+", format_units(abs(units), "decimal", linear.scale)]
        return " ".join(parts).removeprefix("+ ")


def _list_tests(node: Node) -> list[str]:
    """Return what follows the subject in each alternative of an InRanges or an InValues."""
    operation, subject = node.operation, node.operands[0]
    assert isinstance(operation, ops.InRanges | ops.InValues)
    tests, points = ["IS NULL"] * operation.null, []
    if isinstance(operation, ops.InValues):
        points = list(map(quote_string, operation.values))
        if operation.negated:
            return [*tests, f"NOT IN ({', '.join(points)})" if points else "IS NOT NULL"]
    elif subject.value_type.type == "boolean" and operation.ranges == ((0, 1),):
        tests.append("IS NOT NULL")
    else:
        format_bound = (
            str if _exceeds_calendar(node) else partial(_format_constant, subject=subject)
        )
        for bounds in operation.ranges:
            low, high = ("" if units is None else format_bound(units) for units in bounds)
            if low and low == high:
                points.append(low)
            elif low and high:
                tests.append(f"BETWEEN {low} AND {high}")
            else:
                tests.append(f">= {low}" if low else f"<= {high}" if high else "IS NOT NULL")
    if points and isinstance(subject.operation, ops.ConditionOperation):
        points = [
            f"(0 {'=' if point == 'TRUE' else '<>'} 0)" for point in points
        ]  # A literal folds.
    if points:
        tests.append(f"IN ({', '.join(points)})" if points[1:] else f"= {points[0]}")
    return tests


def _exceeds_calendar(node: Node) -> bool:
    """Return whether `node` tests a date against a bound that no literal can express."""
    if not isinstance(node.operation, ops.InRanges) or node.operands[0].value_type.type != "date":
        return False
    bounds = [units for pair in node.operation.ranges for units in pair if units is not None]
    return any(units not in CALENDAR_DAYS for units in bounds)


def _format_call(operation: ops.Operation, arguments: list[str]) -> _Text:
    return f"{operation.__struct_config__.tag}({', '.join(arguments)})", _PRIMARY


def _format_constant(units: int, subject: Node) -> str:
    column = subject.value_type
    if column.type == "boolean":
        return "TRUE" if units else "FALSE"
    if column.type == "date":
        return _format_date(units)
    return format_units(units, "decimal", column.scale)


def _format_date(units: int) -> str:
    if units in CALENDAR_DAYS:
        return f"DATE '{format_units(units, 'date', 0)}'"
    return f"({_format_date(0)} + {units})"
