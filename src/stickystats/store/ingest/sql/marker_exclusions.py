"""Tracing the markers that a condition has removed from a value, as `nullif(x, 'NA')` does."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

from stickystats.query.codes import COMMON_NULL_TOKENS
from stickystats.store.ingest.sql.origins import (
    NUMERIC_TYPE,
    Computed,
    InputColumn,
    Node,
    Origins,
    apply_steps,
    derive_origins,
    get_constant,
    get_filter,
    get_function_name,
    get_type,
    is_null_constant,
    iterate_operands,
    list_constants,
    list_predicates,
)
from stickystats.store.ingest.sql.text_formats import DATE_MARKER
from stickystats.store.ingest.sql.text_uses import Columns, PlanTracer

Exclusions = frozenset[tuple[int, str]]  # An input's index, and a marker in lower case.

_ANY_INDEX = -1  # Below a lateral function, references have no index.
LIST_SEARCH = re.compile(r"(list_|array_)?(contains|has)")
# The tests of a text against an equal constant, by their result.
_TESTS_BY_RESULT = {
    True: re.compile(
        rf"COMPARE_(EQUAL|IN|NOT_DISTINCT_FROM)|~~\*?|regexp_(matches|full_match)"
        rf"|{LIST_SEARCH.pattern}"
    ),
    False: re.compile(r"COMPARE_(NOTEQUAL|NOT_IN|DISTINCT_FROM|(LESS|GREATER)THAN)|!~~\*?"),
}
_NULL_TESTS_BY_RESULT = {True: "OPERATOR_IS_NOT_NULL", False: "OPERATOR_IS_NULL"}
_MARKER_PRESERVING_FUNCTION = re.compile(
    r"[lr]?trim|lower|upper|[lu]case|left|(regexp_)?replace|substr(ing)?|strip_accents"
)
# By side, the joins that also return the rows for which their condition is false.
_PRESERVING_JOINS = {
    "left": ("LEFT", "FULL", "SINGLE", "ANTI", "MARK"),
    "right": ("RIGHT", "FULL", "RIGHT_ANTI"),
}


class ExclusionTracer(PlanTracer):
    """Sets `InputColumn.excluded_markers` wherever a row with such a marker has no effect."""

    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        # By a node's `id`, for the inputs of an expression or the outputs of an operator.
        # Each entry retains its node, so that the `id` is not reused.
        self._exclusions: dict[int, tuple[Node, Exclusions]] = {}

    def _get_exclusions(self, node: Node) -> Exclusions:
        return self._exclusions.get(id(node), (node, Exclusions()))[1]

    def _add_exclusions(self, node: Node, exclusions: Exclusions) -> None:
        if exclusions:
            self._exclusions[id(node)] = node, exclusions | self._get_exclusions(node)

    def _trace_child(self, parent: Node, child: Node, siblings: list[Columns]) -> Columns:
        """A filter also applies to the joins and projections below it."""
        kind, join_type, exclusions = parent["type"], parent.get("join_type"), Exclusions()
        has_projection = any(it for name, it in parent.items() if "projection" in name)
        is_transparent = kind in ("LOGICAL_FILTER", "LOGICAL_CROSS_PRODUCT")
        is_transparent |= join_type in ("INNER", "LEFT", "RIGHT", "FULL", "SINGLE")
        is_transparent |= join_type in ("SEMI", "ANTI", "MARK") and not siblings
        if is_transparent and not has_projection:
            exclusions = self._get_exclusions(parent)
        elif kind == "LOGICAL_PROJECTION":
            expressions = dict(enumerate(parent["expressions"]))
            exclusions = Exclusions(
                (expressions[index]["index"], text)
                for index, text in self._get_exclusions(parent)
                if expressions.get(index, {}).get("type") == "BOUND_REF"
            )
        predicates, side = list_predicates(parent), "right" if siblings else "left"
        rejected = Exclusions().union(*(_find_markers_with_result(it, False) for it in predicates))
        if join_type in _PRESERVING_JOINS[side]:  # Only the join's own conditions are exempt.
            for predicate in predicates:
                self._add_exclusions(predicate, rejected)
            for condition in (it for it in parent.get("conditions", ()) if it.get("right")):
                self._add_exclusions(condition[side], _shift_exclusions(rejected, siblings))
        else:
            exclusions |= rejected
        exclusions = _shift_exclusions(exclusions, siblings)
        self._add_exclusions(child, exclusions)
        return _apply_exclusions(super()._trace_child(parent, child, siblings), exclusions)

    def _trace_table(self, kind: str, node: Node, inputs: Columns, constants: Origins) -> Columns:
        """A lateral function returns its arguments' texts, not those of the inputs after them."""
        outputs = super()._trace_table(kind, node, inputs, constants)
        argument_count = len(node.get("input_table_types", ()))
        if kind == "GET" and inputs and outputs and argument_count:
            width = len(node["column_indexes"])
            outputs[:width] = [Origins().union(*inputs[:argument_count])] * width
        return outputs

    def _trace_expression(self, node: Any, inputs: Columns) -> Origins:
        if not isinstance(node, dict):
            return super()._trace_expression(node, inputs)
        matched = named = Exclusions()
        for check in node.get("case_checks", ()):
            self._add_exclusions(check, matched)
            condition = check["when_expr"]
            self._add_exclusions(check["then_expr"], _find_markers_with_result(condition, False))
            matched |= _find_markers_with_result(condition, True)
            named |= _find_markers_with_result(condition, True, include_casts=False)
            self._add_exclusions(node["else_expr"], matched)
        for condition in (it["when_expr"] for it in node.get("case_checks", ())):
            if _is_missing_value_test(condition):
                self._add_exclusions(condition, named)  # A later branch gets the marker.
        exclusions = self._get_exclusions(node).union(
            _find_markers_with_result(node, True),
            _find_markers_with_result(node, False),
            _find_markers_with_result(get_filter(node), False),
        )
        origins = super()._trace_expression(node, _apply_exclusions(inputs, exclusions))
        if get_function_name(node) in ("list_filter", "array_filter", "filter"):
            predicate = (node.get("function_data") or {}).get("lambda_expr") or {}
            rejected = _find_markers_with_result(predicate, False)
            return exclude_markers(origins, (text for index, text in rejected if index == 0))
        return origins


def exclude_markers(origins: Origins, texts: Iterable[str]) -> Origins:
    markers = _select_markers(texts)
    if not markers:
        return origins
    return Origins(
        replace(it, excluded_markers=tuple(sorted(_merge_excluded_markers(it, markers))))
        if isinstance(it, InputColumn)
        else it
        for it in origins
    )


def _merge_excluded_markers(column: InputColumn, markers: set[str]) -> set[str]:
    """Add to `column.excluded_markers` the `markers` that its steps map to one of `markers`."""
    return {
        text
        for text in markers
        if any(
            set(map(str.lower, apply_steps(column, it))) <= markers for it in (text.upper(), text)
        )
    }.union(column.excluded_markers)


def _shift_exclusions(exclusions: Exclusions, siblings: list[Columns]) -> Exclusions:
    """Convert indexes of an operator's inputs to indexes of the child after `siblings`."""
    for sibling in siblings:
        exclusions = Exclusions(
            (index - len(sibling), text)
            for index, text in exclusions
            if sibling is not None and index >= len(sibling)
        )
    return exclusions


def _select_markers(texts: Iterable[str]) -> set[str]:
    """Other constants are omitted, since each would multiply the origins of a UNION."""
    return {
        it for it in map(str.lower, texts) if it in COMMON_NULL_TOKENS or DATE_MARKER.fullmatch(it)
    }


def _apply_exclusions(columns: Columns, exclusions: Exclusions) -> Columns:
    if columns is None or not exclusions:
        return columns
    return [
        exclude_markers(origins, (text for it, text in exclusions if it in (index, _ANY_INDEX)))
        for index, origins in enumerate(columns)
    ]


def _find_markers_with_result(
    condition: Node, result: bool, include_casts: bool = True
) -> Exclusions:
    """Return the markers that `condition` names, and for which it is `result` in every row.

    `include_casts` adds those that a numeric `try_cast` gives the same result as NULL.
    """
    kind = str(condition.get("type"))
    if kind == "OPERATOR_NOT":
        return _find_markers_with_result(condition["children"][0], not result, include_casts)
    if kind == _NULL_TESTS_BY_RESULT[not result]:
        return _find_nulled_markers(condition["children"][0], include_casts)
    if kind in ("CONJUNCTION_AND", "CONJUNCTION_OR"):
        children = condition["children"]
        requires_all = result != (kind == "CONJUNCTION_OR")  # Every child must have that result.
        if requires_all and any(it["type"] == _NULL_TESTS_BY_RESULT[result] for it in children):
            include_casts = False
        markers = [_find_markers_with_result(it, result, include_casts) for it in children]
        exclusions = Exclusions().union(*markers)
        if requires_all:
            for child, child_markers in zip(children, markers, strict=True):
                if child["type"] == _NULL_TESTS_BY_RESULT[result]:
                    tested_index = _get_input_index(child["children"][0])
                    exclusions = Exclusions(it for it in exclusions if it[0] == tested_index)
                else:
                    exclusions &= child_markers
        return exclusions
    if not any(map(_TESTS_BY_RESULT[result].fullmatch, (kind, get_function_name(condition)))):
        return Exclusions()
    subject, *arguments = list(iterate_operands(condition)) or [{}]
    return Exclusions(
        (index, text)
        for argument in arguments
        for variable, constant in ((subject, argument), (argument, subject))
        if (index := _get_input_index(variable)) is not None
        for text in _select_matched_markers(variable, list_constants(constant))
    )


def _select_matched_markers(node: Node, constants: list[str]) -> set[str]:
    """Return the markers in `constants` that `node` maps to a constant. `left(x, 3)` cuts NULL."""
    folded_constants = set(map(str.lower, constants))
    if get_function_name(node) in ("lower", "lcase"):  # The constant 'null' also matches NULL.
        constants = [*constants, *map(str.upper, constants)]
    return {
        it.lower()
        for it in constants
        if _select_markers([it]) and _transform_marker(node, it).lower() in folded_constants
    }


def _transform_marker(node: Node, text: str) -> str:
    """Return the result of `node`, which `_get_input_index` accepts, for the input `text`."""
    if _is_nullif(node):
        return _transform_marker(node["else_expr"], text)
    operand, function = next(iterate_operands(node), None), get_function_name(node)
    text = _transform_marker(operand, text) if operand else text
    if not _MARKER_PRESERVING_FUNCTION.fullmatch(function):
        return text
    results = derive_origins(node, [Origins([text])], Origins())
    if Computed.TEXT in results:  # An argument is computed, as in `replace(x, chr(13), '')`.
        return "" if function.startswith(("left", "substr")) else text
    return "".join(map(str, results))


def _find_nulled_markers(node: Node, include_casts: bool) -> Exclusions:
    """Return the markers for which `node`, a `try_cast` or a nested `nullif`, is NULL."""
    if node["type"] == "OPERATOR_CAST" and NUMERIC_TYPE.search(get_type(node)["id"]):
        index = next(iterate_operands(node)).get("index")
        texts = (it for it in COMMON_NULL_TOKENS if "nan" not in it)  # NaN is a valid DOUBLE.
        return Exclusions((index, it) for it in texts if include_casts and index is not None)
    if not _is_nullif(node):
        return Exclusions()
    conditions = (it["when_expr"] for it in node["case_checks"])
    matches = (_find_markers_with_result(it, True, include_casts) for it in conditions)
    return _find_nulled_markers(node["else_expr"], include_casts).union(*matches)


def _is_missing_value_test(node: Node) -> bool:
    operands = list(iterate_operands(node))
    if node["type"] == "CONJUNCTION_OR":
        return all(map(_is_missing_value_test, operands))
    if node["type"] in ("COMPARE_EQUAL", "COMPARE_IN"):
        return "" in map(get_constant, operands[1:])
    return bool(node["type"] == "OPERATOR_IS_NULL")


def _is_nullif(node: Node) -> bool:
    checks = node.get("case_checks", ())
    return bool(checks) and all(is_null_constant(it["then_expr"]) for it in checks)


def _get_input_index(node: Node) -> int | None:
    """Return the index of the input whose marker `node` returns, as `trim(nullif(x, ''))` does."""
    operands = list(iterate_operands(node))
    if _is_nullif(node):
        return _get_input_index(node["else_expr"])
    if (
        node["type"] == "OPERATOR_CAST"
        or (node["type"] == "OPERATOR_COALESCE" and all(map(list_constants, operands[1:])))
        or _MARKER_PRESERVING_FUNCTION.fullmatch(get_function_name(node))
    ):
        return _get_input_index(operands[0])
    if node["type"] == "BOUND_COLUMN_REF":
        return _ANY_INDEX
    return int(node["index"]) if node["type"] == "BOUND_REF" else None
