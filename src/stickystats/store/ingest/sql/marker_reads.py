"""Finding the expressions whose result may differ between a marker's text and NULL."""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

from stickystats.store.ingest.sql.marker_exclusions import (
    LIST_SEARCH,
    ExclusionTracer,
    exclude_markers,
)
from stickystats.store.ingest.sql.origins import (
    Computed,
    InputColumn,
    Node,
    Origins,
    can_add_null,
    format_argument,
    format_expression,
    get_constant,
    get_function_name,
    get_input_columns,
    get_type,
    is_computed,
    is_null_constant,
    iterate_operands,
    list_predicates,
)
from stickystats.store.ingest.sql.text_uses import SET_OPERATORS, Columns

# Conversions fail or return NULL for a marker. `MarkerChecker` has its own rules for the others.
_EXEMPT_NODE = re.compile(r"OPERATOR_(CAST|IS_NULL|IS_NOT_NULL)|(A|DE)SCENDING")
_EXEMPT_FUNCTION = re.compile(r"_parse_\w+|(try_)?strptime|typeof|error|count|struct_extract")
_NULL_SKIPPING_FUNCTION = re.compile(r"any_value|arg_?(min|max)|(min|max)_by|mode")
_BOOLEAN_FUNCTION = re.compile(
    r"!?~~[*~]?|i?like_escape|(starts|ends)_with|prefix|suffix|\^@|contains"
    r"|regexp_(matches|full_match)"
)
_NULL_EXTENDED_SIDES = {"LEFT": [1], "SINGLE": [1], "RIGHT": [0], "FULL": [0, 1]}
_OPERATORS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
    "COMPARE_IN": "IN",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    # These have the same result for NULL and for each text other than the constant.
    "COMPARE_DISTINCT_FROM": "=",
    "COMPARE_NOT_DISTINCT_FROM": "=",
}


@dataclass(frozen=True)
class MarkerRead:
    origins: Origins
    condition: str = "true"  # SQL that is false for each `value` that has the effect of NULL.
    # If one of these is unique in its table, each group has only one value to select.
    group_columns: tuple[InputColumn, ...] = ()


class MarkerTracer(ExclusionTracer):
    """Records every expression that computes another type from text, unless it is exempt."""

    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        self.reads: list[MarkerRead] = []
        self._scan_counts: Counter[str] = Counter()  # By view.
        self.joins: list[tuple[Origins, Origins]] = []  # The two sides of each equality.
        # Both are keyed by a node's `id`, and retain the node so that its `id` is not reused.
        self._predicates: dict[int, tuple[Node, list[Node]]] = {}
        self._node_origins: dict[int, tuple[Node, Origins]] = {}

    def _trace_operator(self, node: Node) -> list[Origins] | None:
        if node["type"] == "LOGICAL_EMPTY_RESULT":  # The plan of a scalar subquery can have one.
            return [Origins()] * len(node["return_types"])
        if node.get("groups") and len(node.get("grouping_sets", ())) <= 1:
            for aggregate in node.get("expressions", ()):
                aggregate["group_indexes"] = [it["index"] for it in node["groups"] if "index" in it]
        conditions = node.get("conditions", ())
        predicates = list_predicates(node)
        for predicate in predicates:
            self._register_predicate(predicate, predicates)
        outputs = super()._trace_operator(node)
        for condition in (it for it in conditions if it.get("right")):
            operands = [self._node_origins[id(condition[it])][1] for it in ("left", "right")]
            self._add_column_comparison(condition["comparison"], operands, is_predicate=True)
        return outputs

    def _trace_table(self, kind: str, node: Node, inputs: Columns, constants: Origins) -> Columns:
        outputs = super()._trace_table(kind, node, inputs, constants)
        origins = self._all_origins if outputs is None else Origins().union(*outputs)
        self._scan_counts.update({it.view for it in get_input_columns(origins)})
        return outputs

    def _create_selection(self, node: Node, inputs: Columns) -> MarkerRead:
        """Return the read of the first argument of `node`, a function that skips NULL."""
        origins = self._node_origins[id(node["children"][0])][1]
        columns = get_input_columns(origins)
        if len(columns) != 1 or self._scan_counts[columns[0].view] != 1:
            return MarkerRead(origins)
        groups = (self._get_origins(inputs, it) for it in node.get("group_indexes", ()))
        keys = (key for it in groups if len(it) == 1 for key in get_input_columns(it))
        return MarkerRead(
            origins,
            group_columns=tuple(
                it
                for it in keys
                if it.view == columns[0].view and not it.steps and not columns[0].steps
            ),
        )

    def _get_outputs(
        self, kind: str, node: Node, children: list[Columns], expressions: list[Origins]
    ) -> Columns:
        """Outer joins, grouping sets and another operand of a set operator can add NULL."""
        join_type = "FULL" if kind == "POSITIONAL_JOIN" else node.get("join_type", "")
        for side, columns in enumerate(children):
            if side in _NULL_EXTENDED_SIDES.get(join_type, ()):
                children[side] = columns and list(map(_add_null, columns))
                self._all_origins |= {Computed.NULL}
            elif kind in SET_OPERATORS and columns:
                children[side] = [
                    it if get_input_columns(it) else it | {Computed.NULL} for it in columns
                ]
        if len(node.get("grouping_sets", ())) > 1:
            expressions = list(map(_add_null, expressions))
            self._all_origins |= {Computed.NULL}
        return super()._get_outputs(kind, node, children, expressions)

    def _trace_expressions(self, nodes: Sequence[Node], inputs: Columns) -> list[Origins]:
        """INSERT and UPDATE can write NULL beside a marker. A row of VALUES is a list."""
        outputs = super()._trace_expressions(nodes, inputs)
        for index, node in enumerate(nodes):
            if any(map(is_null_constant, node if isinstance(node, list) else [node])):
                outputs[index] |= {Computed.NULL}
        return outputs

    def _trace_expression(self, node: Any, inputs: list[Origins] | None) -> Origins:
        if not isinstance(node, dict):
            return super()._trace_expression(node, inputs)
        for field in ("when_expr", "filter", "filters"):
            self._register_predicate(node.get(field))
        if node.get("type") == "OPERATOR_COALESCE" and _is_false(node["children"][-1]):
            for child in node["children"][-2:-1]:
                self._register_predicate(child)
        origins = super()._trace_expression(node, inputs)
        if _NULL_SKIPPING_FUNCTION.fullmatch(get_function_name(node)) or node.get("ignore_nulls"):
            self.reads += [self._create_selection(node, inputs)] if node.get("children") else []
        if can_add_null(node):
            origins = _add_null(origins)
        self._node_origins[id(node)] = node, origins
        return origins

    def _register_predicate(self, node: Any, conjuncts: Sequence[Node] = ()) -> None:
        """Record that NULL in `node` has the effect of false, as does any false conjunct."""
        if not isinstance(node, dict):
            return
        self._predicates[id(node)] = node, [node, *conjuncts]
        kind = node.get("type")
        if kind == "CONJUNCTION_AND":
            conjuncts = [*conjuncts, *node["children"]]
        if kind in ("CONJUNCTION_AND", "CONJUNCTION_OR", "OPERATOR_CAST"):
            for child in iterate_operands(node):
                self._register_predicate(child, conjuncts)

    def _add_uses(self, node: Node, operands: list[Origins]) -> None:
        super()._add_uses(node, operands)
        kind, children = str(node.get("type")), list(iterate_operands(node))
        origins = Origins().union(*operands)
        if (
            not get_input_columns(origins)
            or "VARCHAR" in str(node.get("return_type"))  # The reads of the result are recorded.
            or _EXEMPT_NODE.fullmatch(kind)
            or _EXEMPT_FUNCTION.fullmatch(get_function_name(node))
            or any("ignores_markers" in it for it in (node, children[0]))
        ):
            return
        # A test that names a marker states its own result for that marker.
        constants = [str(text) for it in operands if _is_constant(it) for text in it]
        operands = [exclude_markers(it, constants) for it in operands]
        is_predicate = id(node) in self._predicates
        if kind.startswith("COMPARE_") and all(map(get_input_columns, operands)):
            self._add_column_comparison(kind, operands, is_predicate)
            return
        if is_predicate and not is_computed(origins) and (test := _format_reversed_test(node)):
            self.reads += (MarkerRead(it, test) for it in operands[1:])
            return
        tests = []
        if (is_predicate or kind.endswith("DISTINCT_FROM")) and not is_computed(origins):
            _, conjuncts = self._predicates.get(id(node), (node, [node]))
            subject = format_expression(children[0])
            tests = [test for it in conjuncts if (test := _format_test(it, subject))]
        self.reads.append(MarkerRead(operands[0], " AND ".join(tests) or "true"))
        self.reads += map(MarkerRead, operands[1:])

    def _add_comparison(
        self,
        kind: str,
        operands: list[Origins],
        start_index: int | None = None,
        ignores_markers: bool = False,
    ) -> None:
        super()._add_comparison(kind, operands, start_index, ignores_markers)
        others = Origins().union(*operands[1:])
        left, right = (
            {replace(column, excluded_markers=()) for column in get_input_columns(it)}
            for it in (operands[0], others)
        )
        # The plan of a correlated subquery joins a column with itself.
        if kind == "equality" and left and right and left != right:
            self.joins.append((operands[0], others))

    def _add_column_comparison(
        self, kind: str, operands: list[Origins], is_predicate: bool
    ) -> None:
        """`MarkerChecker` checks null-safe comparisons and equality joins."""
        if kind in ("COMPARE_EQUAL", "COMPARE_IN") and is_predicate:
            self.joins.append((operands[0], Origins().union(*operands[1:])))
        elif not kind.endswith("DISTINCT_FROM"):
            self.reads += map(MarkerRead, operands)


def _format_test(node: Node, subject: str) -> str | None:
    """Return SQL over `value` if `node` tests the expression `subject` against text constants."""
    operand, *others = list(iterate_operands(node)) or [{}]
    constants, function = list(map(get_constant, others)), get_function_name(node)
    if format_expression(operand) != subject or not all(isinstance(it, str) for it in constants):
        return None
    arguments = list(map(format_argument, constants))
    if get_type(operand)["id"] != "VARCHAR":
        return f"value = {arguments[0]}" if LIST_SEARCH.fullmatch(function) else None
    if node["type"] == "COMPARE_BETWEEN":
        return f"value BETWEEN {' AND '.join(arguments)}"
    if node["type"] in _OPERATORS:
        return f"value {_OPERATORS[node['type']]} ({', '.join(arguments)})"
    if _BOOLEAN_FUNCTION.fullmatch(function):
        return f'"{function}"(value, {", ".join(arguments)})'
    return None


def _format_reversed_test(node: Node) -> str | None:
    """Return SQL over `value` if `node` is like `'a' = x`, `'a' IN (x, y)` or `x IN ['a', 'b']`."""
    operand = next(iterate_operands(node))
    if node["type"] in ("COMPARE_EQUAL", "COMPARE_IN"):
        constants = [get_constant(operand)]
    elif LIST_SEARCH.fullmatch(get_function_name(node)):
        is_list = get_function_name(operand) == "list_value"
        constants = list(map(get_constant, iterate_operands(operand))) if is_list else []
    else:
        return None
    if not constants or not all(isinstance(it, str) for it in constants):
        return None
    return f"value IN ({', '.join(map(format_argument, constants))})"


def _add_null(origins: Origins) -> Origins:
    return origins | {Computed.NULL} if get_input_columns(origins) else origins


def _is_constant(origins: Origins) -> bool:
    return all(isinstance(it, str) for it in origins)


def _is_false(node: Node) -> bool:
    if node["type"] == "OPERATOR_CAST":
        return get_type(node)["id"] == "BOOLEAN" and _is_false(next(iterate_operands(node)))
    # DuckDB can bind `false` as a cast of 'f'.
    return node["type"] == "VALUE_CONSTANT" and node["value"].get("value") in (False, "f")
