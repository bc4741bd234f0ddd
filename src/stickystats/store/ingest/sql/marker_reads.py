"""Finding the expressions whose result may differ between a marker's text and NULL."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from stickystats.store.ingest.sql.origins import (
    Node,
    Origins,
    format_argument,
    format_expression,
    get_constant,
    get_function_name,
    get_input_columns,
    get_type,
    is_computed,
    iterate_operands,
)
from stickystats.store.ingest.sql.text_uses import PlanTracer

# Conversions fail or return NULL for a marker. `MarkerChecker` has its own rules for the others.
_EXEMPT_NODE = re.compile(r"OPERATOR_(CAST|IS_NULL|IS_NOT_NULL)|(A|DE)SCENDING")
_EXEMPT_FUNCTION = re.compile(r"_parse_\w+|(try_)?strptime|typeof|error|count|struct_extract")
_BOOLEAN_FUNCTION = re.compile(
    r"!?~~[*~]?|i?like_escape|(starts|ends)_with|prefix|suffix|\^@|contains"
    r"|regexp_(matches|full_match)"
)
_LIST_SEARCH = re.compile(r"(list_|array_)?(contains|has)")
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


class MarkerTracer(PlanTracer):
    """Records every expression that computes another type from text, unless it is exempt."""

    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        self.reads: list[MarkerRead] = []
        # Both are keyed by a node's `id`, and retain the node so that its `id` is not reused.
        self._predicates: dict[int, tuple[Node, list[Node]]] = {}
        self._node_origins: dict[int, tuple[Node, Origins]] = {}

    def _trace_operator(self, node: Node) -> list[Origins] | None:
        conditions = node.get("conditions", ())
        predicates = [it.get("left") for it in conditions if not it.get("right")]
        predicates += node.get("expressions", ()) if node["type"] == "LOGICAL_FILTER" else ()
        for predicate in (*predicates, node.get("condition")):
            self._register_predicate(predicate, list(filter(None, predicates)))
        outputs = super()._trace_operator(node)
        for condition in (it for it in conditions if it.get("right")):
            operands = [self._node_origins[id(condition[it])][1] for it in ("left", "right")]
            self._add_column_comparison(condition["comparison"], operands, is_predicate=True)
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

    def _add_column_comparison(
        self, kind: str, operands: list[Origins], is_predicate: bool
    ) -> None:
        """`MarkerChecker` checks null-safe comparisons, and equality joins of different columns."""
        if kind in ("COMPARE_EQUAL", "COMPARE_IN") and is_predicate:
            others = {it.remove_steps() for it in get_input_columns(Origins().union(*operands[1:]))}
            shared = (it for it in get_input_columns(operands[0]) if it.remove_steps() in others)
            self.reads.append(MarkerRead(Origins(shared)))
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
        return f"value = {arguments[0]}" if _LIST_SEARCH.fullmatch(function) else None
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
    elif _LIST_SEARCH.fullmatch(get_function_name(node)):
        is_list = get_function_name(operand) == "list_value"
        constants = list(map(get_constant, iterate_operands(operand))) if is_list else []
    else:
        return None
    if not constants or not all(isinstance(it, str) for it in constants):
        return None
    return f"value IN ({', '.join(map(format_argument, constants))})"


def _is_false(node: Node) -> bool:
    if node["type"] == "OPERATOR_CAST":
        return get_type(node)["id"] == "BOOLEAN" and _is_false(next(iterate_operands(node)))
    # DuckDB can bind `false` as a cast of 'f'.
    return node["type"] == "VALUE_CONSTANT" and node["value"].get("value") in (False, "f")
