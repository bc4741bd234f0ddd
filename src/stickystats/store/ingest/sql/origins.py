"""Where a text value of a query comes from, and how a function of a bound plan changes that."""

import enum
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Any

import duckdb

Node = dict[str, Any]

NUMERIC_TYPE = re.compile("INT(EGER)?$|FLOAT|DOUBLE|DECIMAL")
OPERAND_FIELDS = ("left", "right", "input", "lower", "upper", "expression", "child")

# These return some of their arguments' texts unchanged.
PRESERVING_FUNCTION = re.compile(
    r"|__cast|min|max|least|greatest|median|mode|\w*quantile\w*|arg_?(min|max)\w*|(min|max)_by"
    r"|(first|last|any|nth)(_value)?|arbitrary|lag|lead|list|flatten|row|unnest|unpivot_list|error"
    r"|apply|filter|element_at|map|(list|array|struct|map)_(?!to_|reduce)\w+|remap_struct"
)
# These cannot fail, so they can be applied to every value of a column.
_REPLAYABLE_FUNCTION = re.compile(
    r"[lr]?trim|lower|upper|[lu]case|left|right|substr(ing)?|[lr]pad|replace|translate|concat|\|\|"
    r"|regexp_(replace|extract)|array_(slice|extract)|strip_accents|nfc_normalize|concat_ws"
)
_SHORTENING_FUNCTION = re.compile(r"left|substr(ing)?|array_slice|(regexp_)?(replace|extract)")
_SPLITTING_FUNCTION = re.compile(
    r"(str(ing)?_)?split(_regex)?|string_to_array|regexp_(split_to_array|extract_all)"
)


@dataclass(frozen=True, order=True)
class InputColumn:
    view: str
    name: str
    steps: tuple[str, ...] = ()  # SQL expressions of `value` that the query applies, in order.
    field_names: tuple[str, ...] = ()  # The fields of structs that the query selects.
    excluded_texts: tuple[str, ...] = ()  # The query replaces these with NULL before `steps`.
    excluded_markers: tuple[str, ...] = ()  # In lower case. Only `ExclusionTracer` sets them.

    def remove_steps(self) -> "InputColumn":
        return replace(self, steps=(), excluded_markers=())


class Computed(enum.Enum):
    """Text whose values are not known before the query runs."""

    TEXT = enum.auto()
    CONCATENATION = enum.auto()  # Of several columns, with no further function applied.
    SORTED = enum.auto()  # A sorted list or its text. The order matters only if it is then read.
    DECLARED_TEXT = enum.auto()  # The result of `as_text`.
    DERIVED = enum.auto()  # A value of any type, from more than casts and parsers of a column.
    NULL = enum.auto()  # From `lag` or an outer join, for example. Only `MarkerTracer` adds it.
    EDITED_FRACTION = enum.auto()  # Beside FRACTION, after a function that can remove its `.0`.
    INTEGER = enum.auto()  # This and the following are typed values that were cast to text.
    FRACTION = enum.auto()
    DATE = enum.auto()
    TIMESTAMP = enum.auto()


Origins = frozenset[InputColumn | Computed | str]  # A string is a constant.


def get_input_columns(origins: Origins) -> list[InputColumn]:
    return sorted(it for it in origins if isinstance(it, InputColumn))


def is_computed(origins: Origins) -> bool:
    return not origins.isdisjoint([Computed.TEXT, Computed.CONCATENATION])


def list_text_constants(value: Any) -> list[str]:
    """Return the texts in a plan's constant, which may be a list or a struct."""
    if isinstance(value, dict):
        return list_text_constants([value.get("value"), value.get("children")])
    if isinstance(value, list):
        return [text for item in value for text in list_text_constants(item)]
    return [value] if isinstance(value, str) else []


def get_function_name(node: Node) -> str:
    name = str(node.get("name") or ((node.get("qname") or {}).get("path") or [""])[-1])
    # `list_max(x)` is `list_aggr(x, 'max')`. A column's definition has no children.
    if "children" in node and re.fullmatch(r"(list_|array_)?aggr(egate)?", name):
        return str(get_constant(node["children"][1]))
    return name


def iterate_operands(node: Node) -> Iterator[Any]:
    yield from node.get("children", ())
    yield from (node[field] for field in OPERAND_FIELDS if node.get(field))


def list_predicates(operator: Node) -> list[Node]:
    """Return the conjuncts of a filter or a join, except a join's comparisons of its two sides."""
    predicates = [it.get("left") for it in operator.get("conditions", ()) if not it.get("right")]
    predicates += operator.get("expressions", ()) if operator["type"] == "LOGICAL_FILTER" else ()
    return list(filter(None, [*predicates, operator.get("condition")]))


def get_filter(node: Node) -> Node:
    """Return the FILTER condition of an aggregate or a window function, or an empty node."""
    condition = node.get("filter") or node.get("filters")
    return condition if isinstance(condition, dict) else {}


def is_null_constant(node: Node) -> bool:
    if node["type"] == "OPERATOR_CAST":
        return is_null_constant(next(iterate_operands(node)))
    return node["type"] == "VALUE_CONSTANT" and bool(node["value"].get("is_null"))


def can_add_null(node: Node) -> bool:
    """Return whether the expression `node` may return NULL although no input is NULL."""
    kind, function = str(node.get("type")), get_function_name(node)
    if kind == "CASE_EXPR":
        branches = [it["then_expr"] for it in node["case_checks"]]
        return any(map(is_null_constant, [*branches, node["else_expr"]]))
    if kind == "BOUND_AGGREGATE":  # `arg_max(x, y)` is NULL if every `y` is.
        return bool(get_filter(node)) or len(node.get("children", ())) > 1
    if kind == "BOUND_FUNCTION" and function != "array_extract":
        return not (
            _REPLAYABLE_FUNCTION.fullmatch(function) or _SPLITTING_FUNCTION.fullmatch(function)
        )
    return kind.startswith(("BOUND_FUNCTION", "WINDOW_", "OPERATOR_TRY"))


def get_constant(node: Node) -> str | int | None:
    """Return the value of a text or integer constant, and None for any other node."""
    if node.get("type") == "OPERATOR_CAST":
        return get_constant(next(iterate_operands(node)))
    if node.get("type") != "VALUE_CONSTANT":
        return None
    is_supported = re.search("VARCHAR|INT(EGER)?$|LITERAL", get_type(node)["id"])
    return (
        None if node["value"].get("is_null") or not is_supported else node["value"].get("value", "")
    )


def list_constants(node: Node) -> list[str]:
    """Return the texts of a constant or of a list of constants, in their order."""
    if node["type"] == "OPERATOR_CAST" or get_function_name(node) == "list_value":
        return [text for it in iterate_operands(node) for text in list_constants(it)]
    constant = get_constant(node)
    return [constant] if isinstance(constant, str) else []


def get_type(node: Node) -> Node:
    return dict(node.get("return_type") or node.get("value", {}).get("type") or {"id": ""})


def get_element_type(data_type: Node) -> Node:
    while data_type["id"] in ("LIST", "ARRAY"):
        data_type = data_type["type_info"]["child_type"]
    return data_type


def derive_origins(node: Node, operands: list[Origins], origins: Origins) -> Origins:
    """Return the origins of the text that `node` returns. `origins` are those of all its inputs."""
    function, children = get_function_name(node), list(iterate_operands(node))
    constants = list(map(get_constant, children))
    if function in ("as_text", "error"):
        return Origins([Computed.DECLARED_TEXT] if function == "as_text" else [])
    if node.get("type") == "OPERATOR_CAST":
        return origins | _get_cast_origins(get_element_type(get_type(children[0])))
    if function == "struct_extract":
        return _append_to_columns(operands[0], "field_names", str(constants[1]).lower())
    if function == "strftime" and "%Y" in constants:
        return Origins([Computed.INTEGER])
    is_splitting = _SPLITTING_FUNCTION.fullmatch(function)
    if is_splitting or _REPLAYABLE_FUNCTION.fullmatch(function):
        index = constants.index(None) if None in constants else 0
        constants[index] = None
        if get_type(children[index])["id"] != "VARCHAR":
            return origins  # The function's overload for lists.
        if constants.count(None) > 1 or Computed.CONCATENATION in origins:
            is_concatenation = function in ("concat", "concat_ws", "||")
            return origins | {Computed.CONCATENATION if is_concatenation else Computed.TEXT}
        step = f'"{function}"({", ".join(map(format_argument, constants))})'
        step = f"unnest({step})" if is_splitting else step
        texts = frozenset(it for it in operands[index] if isinstance(it, str))
        origins = _append_to_columns(operands[index] - texts, "steps", step)
        if Computed.FRACTION in origins and (
            is_splitting or _SHORTENING_FUNCTION.fullmatch(function)
        ):
            origins |= {Computed.EDITED_FRACTION}
        return origins | _apply_step(texts, step)
    return origins if PRESERVING_FUNCTION.fullmatch(function) else origins | {Computed.TEXT}


def exclude_texts(origins: Origins, texts: list[str]) -> Origins:
    """Return the origins of `nullif(value, text)`, for each of `texts`."""
    if not texts or is_computed(origins):
        return origins
    return Origins(
        replace(it, excluded_texts=(*it.excluded_texts, *texts))
        if isinstance(it, InputColumn) and not it.steps
        else it
        for it in origins
    )


def format_expression(node: Node) -> str:
    """Return a text that is equal for equal expressions, wherever the query has them."""
    return json.dumps(_remove_locations(node))


def _remove_locations(value: Any) -> Any:
    if isinstance(value, dict):
        names = (it for it in value if it != "alias" and not it.startswith("query_location"))
        return {name: _remove_locations(value[name]) for name in names}
    return list(map(_remove_locations, value)) if isinstance(value, list) else value


def apply_steps(column: InputColumn, text: str) -> frozenset[str]:
    """Return the texts that the steps of `column` compute from the input value `text`."""
    texts = frozenset([text])
    for step in column.steps:
        texts = frozenset(map(str, _apply_step(texts, step)))
    return texts


@lru_cache(maxsize=1024)
def _apply_step(constants: frozenset[str], step: str) -> Origins:
    if not constants:
        return Origins()
    with duckdb.cursor() as cursor:
        query = f"SELECT {step} FROM unnest(?::VARCHAR[]) AS constants(value)"
        return Origins(text for (text,) in cursor.execute(query, [[*constants]]).fetchall() if text)


def _get_cast_origins(data_type: Node) -> Origins:
    type_name = data_type["id"]
    if type_name == "DECIMAL" and not data_type["type_info"].get("scale"):
        return Origins([Computed.INTEGER])
    patterns = {
        Computed.INTEGER: r"\w*INT(EGER)?",
        Computed.FRACTION: "FLOAT|DOUBLE|DECIMAL",
        Computed.DATE: "DATE",
        Computed.TIMESTAMP: "TIMESTAMP.*",
    }
    return Origins(it for it, pattern in patterns.items() if re.fullmatch(pattern, type_name))


def _append_to_columns(origins: Origins, attribute: str, item: str) -> Origins:
    return Origins(
        replace(it, **{attribute: getattr(it, attribute) + (item,)})  # noqa: RUF005
        if isinstance(it, InputColumn)
        else it
        for it in origins
    )


def format_argument(constant: str | int | None) -> str:
    if isinstance(constant, str):
        return "'" + constant.replace("'", "''") + "'"
    return "value" if constant is None else str(constant)
