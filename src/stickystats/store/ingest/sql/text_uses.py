"""Finding where a bound plan orders, compares or casts text, and which input columns supply it."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

import duckdb

from stickystats.query.codes import COMMON_NULL_TOKENS
from stickystats.query.units import ColumnType
from stickystats.store.ingest.sql.origins import (
    OPERAND_FIELDS,
    PRESERVING_FUNCTION,
    Computed,
    InputColumn,
    Node,
    Origins,
    derive_origins,
    exclude_texts,
    format_expression,
    get_constant,
    get_element_type,
    get_function_name,
    get_input_columns,
    get_type,
    is_computed,
    is_null_constant,
    iterate_operands,
    list_constants,
    list_text_constants,
)
from stickystats.store.ingest.sql.text_formats import ISO_DATE
from stickystats.store.ingest.sql.tokens import get_input_name

PARSED_TYPES: dict[str, ColumnType] = {
    "_parse_integer": "integer",
    "_parse_number": "decimal",
    "_parse_date": "date",
}

_ORDERING_FUNCTION = re.compile(
    r"min|max|least|greatest|median|\w*quantile\w*|(list|array)_(\w*sort|grade_up)|grade_up"
)
_SELECTING_FUNCTION = re.compile(r"arg_?(min|max)\w*|(min|max)_by")  # Orders by argument 2.
_ORDERING_NODE = re.compile(r"COMPARE_(LESS|GREATER|BETWEEN|NOT_BETWEEN)\w*|(A|DE)SCENDING")
_PREDICATE_NODE = re.compile("COMPARE_|CONJUNCTION_")
_MERGEABLE_TESTS = {
    "CONJUNCTION_OR": re.compile(r"COMPARE_(EQUAL|IN)|~~\*?|starts_with|contains|regexp_matches"),
    "CONJUNCTION_AND": re.compile(r"COMPARE_(NOTEQUAL|NOT_IN)|!~~\*?"),
}
_EQUALITY_FUNCTION = re.compile(
    r"(list|array)_(contains|has\w*|position|indexof|intersect|unique)"
    r"|map_(contains|extract)|element_at|&&|@>|<@"
)
_GROUPING_FUNCTION = re.compile(r"mode|histogram|entropy|approx_(count_distinct|top_k)")
_SUBSTRING_FUNCTION = re.compile(
    r"left|right|substr(ing)?|array_slice|regexp_extract(_all)?|\w*split\w*|string_to_array"
)
_OFFSET_FUNCTION = re.compile(r"left|right|substr(ing)?|array_slice")
_PATTERN_FUNCTION = re.compile(
    r"!?~~[*~]?|(not_)?i?like_escape|(starts|ends)_with|prefix|suffix|\^@|contains|instr|strpos"
    r"|position|regexp_(matches|full_match)|try_strptime"
)
# These give a typed result that does not depend on how a value is spelled, or state the format.
_NEUTRAL_FUNCTION = re.compile(
    r"count|(str)?len|(array_|char_|character_)?length|cardinality|typeof|strptime|_parse_boolean"
)
_COLLECTING_FUNCTIONS = ("list", "array_agg", "string_agg", "group_concat", "listagg")
# The result of these is the same, or the same set of codes, for a list in any order.
_UNORDERED_FUNCTION = re.compile(
    r"|__cast|count|len|(array_)?length|string_agg|(list|array)_(distinct|contains|has\w*)"
)
_CONVERTED_TYPE = re.compile(r"\w*INT(EGER)?|FLOAT|DOUBLE|DECIMAL|BOOLEAN|DATE|TIME.*")
# The index of the operand that is an inclusive lower or an exclusive upper bound of the other.
_PERIOD_START_INDEXES = {
    "COMPARE_GREATERTHANOREQUALTO": 1,
    "COMPARE_LESSTHAN": 1,
    "COMPARE_LESSTHANOREQUALTO": 0,
    "COMPARE_GREATERTHAN": 0,
}
_MATCHING_NODES = ("COMPARE_EQUAL", "COMPARE_IN", "COMPARE_NOT_DISTINCT_FROM")
_CONSTANT_TEST = re.compile(r"COMPARE_(EQUAL|NOTEQUAL|IN|NOT_IN)|!?~~\*?|starts_with")
_NULL_TESTS = ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL")
_NULL_PRESERVING_NODES = ("BOUND_REF", "OPERATOR_CAST")
_NULL_PRESERVING_FUNCTION = re.compile(r"_parse_\w+|[lr]?trim|lower|upper|replace|(try_)?strptime")
_CODE_LITERAL = re.compile(r"(?<![\\\w{])([A-Za-z]\d[\d\[]|[1-9]\d\d(\\?\.\??)?\d)")  # E11, 250.0
_MISSING_VALUE_CODE = re.compile(r"\b(999|8888)[\d.]*")
_REFERENCE = re.compile(r'"index": \d+|BOUND_COLUMN_REF')  # In a result of `format_expression`.
_ROW_SENSITIVE_AGGREGATE = re.compile(r"f?sum|count(_star)?|f?avg|mean|median")
_REINDEXING_ALTERATIONS = ("REMOVE_COLUMN", "RENAME_TABLE")
_WRITING_OPERATORS = ("INSERT", "UPDATE", "MERGE_INTO")
# A table's definition is not bound. A write binds its defaults, and a CHECK can only fail.
_UNTRACED_FIELDS = ("children", "info", "table_info")
SET_OPERATORS = ("UNION", "EXCEPT", "INTERSECT", "RECURSIVE_CTE")
_TRANSPARENT_OPERATORS = ("FILTER", "ORDER_BY", "LIMIT", "DISTINCT", "SAMPLE", "CROSS_PRODUCT")
_PROJECTION_MAP_SIDES = {
    "projection_map": 0,
    "projections": 0,
    "left_projection_map": 0,
    "right_projection_map": 1,
}

Columns = list[Origins] | None  # An operator's output. With None, any input may supply any column.


@dataclass(frozen=True)
class TextUse:
    # order, equality, cast, substring, pattern, null, null_safe, presence, constant, other,
    # offset, strptime, or a parsed type.
    kind: str
    origins: Origins
    target_type: Node | None = None  # Of a cast.
    is_comparison: bool = False  # As opposed to sorting or grouping the values of one expression.
    literals: frozenset[str] = frozenset()  # Set if one operand is compared with constants only.
    has_period_start: bool = False  # The comparison is `operand >= constant`, or its negation.
    function: str = ""  # For "pattern" and "other".
    is_partial: bool = False  # It is within an aggregate, and another one counts every row.
    ignores_markers: bool = False  # It is the comparison in `try_cast(nullif(x, '') AS INT)`.
    is_implied: bool = False  # For "constant": the test can match other texts than `literals`.
    time_formats: tuple[str, ...] = ()  # For "strptime".


class PlanTracer:
    """Traces text through the statements of one query, in their order."""

    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        self._input_tables: dict[str | int, Columns] = {
            get_input_name(view): [frozenset([InputColumn(view, name)]) for name in names]
            for view, names in columns_by_view.items()
        }
        self._tables = dict(self._input_tables)  # By a table's name or a CTE's index.
        self._all_origins: Origins = frozenset(
            InputColumn(view, name) for view, names in columns_by_view.items() for name in names
        )
        self._uses: list[TextUse] = []
        self._views_by_table = {get_input_name(view): view for view in columns_by_view}
        self._operator_kind = ""
        self._result: Columns = None
        self.scanned_views: set[str] = set()

    def get_result_origins(self, index: int) -> Origins:
        """Return the origins of a column of the plan that was traced last."""
        return self._get_origins(self._result, index)

    def find_text_uses(self, plan: Node) -> list[TextUse]:
        self._uses = []
        self._tables = {name: it for name, it in self._tables.items() if isinstance(name, str)}
        # The order of the result's rows has no effect on a load.
        final = plan
        while final["type"] in ("LOGICAL_PROJECTION", "LOGICAL_MATERIALIZED_CTE"):
            final = final["children"][-1]
        final.pop("orders", None)
        self._result = self._trace_operator(plan)
        return self._uses

    def _trace_operator(self, node: Node) -> Columns:
        kind = node["type"].removeprefix("LOGICAL_")
        children: list[Columns] = []
        for child in node.get("children", ()):
            children.append(self._trace_child(node, child, children))
            if kind in ("MATERIALIZED_CTE", "RECURSIVE_CTE"):
                self._tables[node["table_index"]] = children[0]
            elif kind == "DELIM_JOIN":
                correlated = node.get("duplicate_eliminated_columns", ())
                self._tables[-1] = [self._trace_expression(it, children[0]) for it in correlated]
        inputs = _concatenate_columns(children)
        self._operator_kind = kind
        for condition in node.pop("conditions", ()):
            if condition.get("right"):
                left = self._trace_expression(condition["left"], children[0])
                right = self._trace_expression(condition["right"], children[1])
                self._add_null_safe_comparison(condition["comparison"], [left, right])
                if condition["comparison"] == "COMPARE_EQUAL" and node.get("join_type") not in (
                    "ANTI",
                    "MARK",
                ):
                    self._add_implied_constants(left, right - left)
                    self._add_implied_constants(right, left - right)
                is_ordering = _ORDERING_NODE.fullmatch(condition["comparison"])
                self._add_comparison("order" if is_ordering else "equality", [left, right])
            else:
                self._trace_expression(condition, inputs)
        if kind == "DISTINCT" and (order_by := node.get("order_by")):
            # In `DISTINCT ON (id) ... ORDER BY id, day`, only `day` selects a row.
            keys = [it["index"] for it in node["distinct_targets"] if "index" in it]
            order_by["orders"] = [
                it for it in order_by["orders"] if it["expression"].get("index") not in keys
            ]
        groups, targets = (
            [self._trace_expression(it, inputs) for it in node.pop(field, ())]
            for field in ("groups", "distinct_targets")
        )
        expressions = self._trace_expressions(node.pop("expressions", ()), inputs)
        self._add_groupings(groups + targets)
        other_origins = self._trace_expression(
            [it for name, it in node.items() if name not in _UNTRACED_FIELDS], inputs
        )
        if kind in _WRITING_OPERATORS:  # The defaults, and the actions of a MERGE.
            expressions.append(other_origins)
        for field, side in _PROJECTION_MAP_SIDES.items():
            if node.get(field) and (columns := children[side]):
                children[side] = [self._get_origins(columns, index) for index in node[field]]
        return self._get_outputs(kind, node, children, groups + expressions)

    def _trace_child(self, parent: Node, child: Node, siblings: list[Columns]) -> Columns:
        """`siblings` has the outputs of the children of `parent` that precede `child`."""
        return self._trace_operator(child)

    def _trace_expressions(self, nodes: Sequence[Node], inputs: Columns) -> list[Origins]:
        """Trace an operator's expressions, and set `is_partial` in their uses."""
        outputs, first_index, is_partial = [], len(self._uses), False
        for node in nodes:
            use_count = len(self._uses)
            outputs.append(self._trace_expression(node, inputs))
            if isinstance(node, dict) and node.get("aggregate_type") == "NON_DISTINCT":
                # A parse macro compares its argument's type with 'VARCHAR'.
                is_conditional = any(it.literals - {"VARCHAR"} for it in self._uses[use_count:])
                is_sensitive = _ROW_SENSITIVE_AGGREGATE.fullmatch(get_function_name(node))
                is_partial |= bool(is_sensitive) and not is_conditional
        if is_partial:
            uses = self._uses[first_index:]
            self._uses[first_index:] = [replace(it, is_partial=True) for it in uses]
        return outputs

    def _get_outputs(
        self, kind: str, node: Node, children: list[Columns], expressions: list[Origins]
    ) -> Columns:
        inputs = _concatenate_columns(children)
        join_type = node.get("join_type", "")
        if kind in ("PROJECTION", "AGGREGATE_AND_GROUP_BY"):
            return None if node.get("grouping_functions") else expressions
        if kind in ("WINDOW", "UNNEST"):
            return None if inputs is None else inputs + expressions
        if kind == "MATERIALIZED_CTE" or join_type in ("RIGHT_SEMI", "RIGHT_ANTI"):
            return children[1]
        if join_type in ("SEMI", "ANTI", "MARK"):
            return children[0] and children[0] + [Origins()] * (join_type == "MARK")
        if kind in _TRANSPARENT_OPERATORS or kind.endswith("_JOIN"):
            return inputs
        if kind in SET_OPERATORS:
            width = node["column_count"]
            inputs = inputs or [self._all_origins] * width
            outputs = [Origins().union(*inputs[index::width]) for index in range(width)]
            if kind in ("EXCEPT", "INTERSECT") or node.get("setop_all") is False:
                self._add_groupings(outputs)
            return outputs
        return self._trace_table(kind, node, inputs, Origins().union(*expressions))

    def _trace_table(self, kind: str, node: Node, inputs: Columns, constants: Origins) -> Columns:
        """Trace an operator that reads or writes a table."""
        if kind == "GET" and node.get("children"):  # A lateral function such as `unnest`.
            return inputs and (
                [Origins().union(*inputs)] * len(node["column_indexes"])
                + [self._get_origins(inputs, index) for index in node.get("projected_input", ())]
            )
        if kind == "GET":
            table_name = (node.get("function_data") or {}).get("table")
            if table_name in self._views_by_table:
                self.scanned_views.add(self._views_by_table[table_name])
            columns = dict(enumerate(self._tables.get(table_name or "") or ()))
            default = self._all_origins if table_name else Origins([Computed.TEXT])
            if get_function_name(node) == "unnest":
                default = Origins(list_text_constants(node.get("parameters")))
            return [columns.get(it["index"], default) for it in node["column_indexes"]] or [default]
        if kind in ("CTE_REF", "DELIM_GET"):
            return self._tables.get(node.get("cte_index", -1))
        if kind in ("EXPRESSION_GET", "DUMMY_SCAN"):
            return [constants] * len(node.get("expr_types", [None]))
        if kind == "SET":  # A variable is a constant in later plans, so its uses cannot be traced.
            self._uses += [TextUse("order", it) for it in inputs or ()]
        elif kind == "CREATE_TABLE" and node["info"]["on_conflict"] != "IGNORE_ON_CONFLICT":
            self._tables[node["info"]["table"]] = inputs
        elif kind == "ALTER" and node["info"].get("alter_table_type") in _REINDEXING_ALTERATIONS:
            self._tables = dict(self._input_tables)
        elif kind == "ALTER" and "new_column" in node["info"]:  # A scan gives it `_all_origins`.
            self._all_origins |= _get_default_origins(node["info"]["new_column"])
        elif kind in _WRITING_OPERATORS:
            table_name = node["table_info"]["table"]
            added = self._all_origins if inputs is None else constants.union(*inputs)
            previous = self._tables.get(table_name)
            if previous is not None:
                previous = previous or [Origins()] * len(node["table_info"]["columns"]["columns"])
                is_positional = kind == "INSERT" and not node.get("column_index_map")
                is_complete = is_positional and inputs and len(inputs) == len(previous)
                additions = inputs if inputs and is_complete else [added] * len(previous)
                self._tables[table_name] = list(map(Origins.union, previous, additions))
        return None

    def _get_origins(self, columns: Columns, index: int) -> Origins:
        return columns[index] if columns and index < len(columns) else self._all_origins

    def _trace_expression(self, node: Any, inputs: Columns) -> Origins:
        """Record the uses in `node`, and return the origins of its value if that contains text."""
        if isinstance(node, list):
            return Origins().union(*(self._trace_expression(it, inputs) for it in node))
        if not isinstance(node, dict):
            return Origins()
        kind, function = str(node.get("type")), get_function_name(node)
        if get_function_name(node.get("else_expr") or {}) in PARSED_TYPES:
            return self._trace_expression(node["else_expr"], inputs)  # A parse macro's own casts.
        if kind in ("CONJUNCTION_OR", "CONJUNCTION_AND"):
            return self._derive_origins(node, [], self._trace_conjunction(node, inputs))
        for comparison in _list_excluding_tests(node):
            comparison["excludes_matches"] = True
        if child := _find_marker_independent_child(node):
            child["ignores_markers"] = True
        if kind == "OPERATOR_COALESCE":
            _merge_coalesced_formats(node)
        _share_time_formats(node)
        operands = []
        if kind == "BOUND_REF":
            origins = self._get_origins(inputs, node["index"])
        elif kind == "BOUND_COLUMN_REF":  # Below a lateral function, references have no index.
            origins = self._all_origins if inputs is None else Origins().union(*inputs)
        elif kind == "VALUE_CONSTANT":
            return Origins(list_text_constants(node["value"]))
        else:
            operands = [self._trace_expression(it, inputs) for it in iterate_operands(node)]
            origins = Origins().union(*operands)
            if Computed.SORTED in origins and not _UNORDERED_FUNCTION.fullmatch(function):
                self._uses.append(TextUse("order", origins))
            if operands and self._is_sorted_collection(node, operands[0], inputs):
                node.pop("order_bys", None)
                origins |= {Computed.SORTED}
            elif operands and _SELECTING_FUNCTION.fullmatch(function):
                self._uses.append(TextUse("order", operands[1]))
                origins = operands[0]
            elif operands:  # A column's definition has none, and may have a function's name.
                self._add_uses(node, operands)
            for field in node.keys() - {"children", "return_type", *OPERAND_FIELDS}:
                # The references of a lambda or a list aggregate denote the function's arguments.
                scope = [origins] * (len(operands) + 2) if field == "function_data" else inputs
                nested = self._trace_expression(node[field], scope)
                if field not in ("orders", "order_bys", "arg_orders", "partitions"):
                    origins |= nested
            for partition in node.get("partitions", ()):
                self._add_groupings([self._trace_expression(partition, inputs)])
        return self._derive_origins(node, operands, origins)

    def _trace_conjunction(self, node: Node, inputs: Columns) -> Origins:
        """Record `x = 'a' OR x = 'b'` as `x IN ('a', 'b')`, and likewise patterns and negations."""
        origins, null_tested, first_index = Origins(), Origins(), len(self._uses)
        literals_by_use: dict[tuple[str, str, Origins, str], frozenset[str]] = {}
        for child in node["children"]:
            use_count = len(self._uses)
            origins |= self._trace_expression(child, inputs)
            if child["type"] == "OPERATOR_IS_NULL":
                null_tested |= self._uses[-1].origins
            names = (get_function_name(child), child["type"])
            is_mergeable = any(map(_MERGEABLE_TESTS[node["type"]].fullmatch, names))
            if is_mergeable and len(self._uses) > use_count and self._uses[-1].literals:
                use = self._uses.pop()
                # Equal origins do not imply equal values, as `x` and `if(y, x, NULL)` show.
                texts = map(format_expression, iterate_operands(child))
                expression = "".join(it for it in texts if "_REF" in it)
                key = (use.kind, use.function, use.origins - use.literals, expression)
                literals_by_use[key] = use.literals.union(literals_by_use.get(key, ()))
        uses = self._uses[first_index:]
        if node["type"] == "CONJUNCTION_OR":  # `x IS NULL OR x = ''` misses no row.
            self._uses[first_index:] = [
                it
                for it in uses
                if it.kind != "constant"
                or null_tested.isdisjoint(
                    [
                        *it.origins,
                        *(column.remove_steps() for column in get_input_columns(it.origins)),
                    ]
                )
            ]
        for (kind, function, operand, _), literals in literals_by_use.items():
            use = TextUse(kind, operand, literals=literals, function=function)
            if kind == "equality":
                use = replace(use, origins=operand | literals, is_comparison=True)
            self._uses.append(use)
        return origins

    def _is_sorted_collection(self, node: Node, origins: Origins, inputs: Columns) -> bool:
        """Return whether `node` is `list_sort(codes)` or like `list(code ORDER BY code)`."""
        function, orders = get_function_name(node), (node.get("order_bys") or {}).get("orders")
        if function in _COLLECTING_FUNCTIONS and orders:
            return all(self._trace_expression(it["expression"], inputs) == origins for it in orders)
        return function in ("list_sort", "array_sort")

    def _derive_origins(self, node: Node, operands: list[Origins], origins: Origins) -> Origins:
        if "return_type" not in node:
            return Origins() if _PREDICATE_NODE.match(str(node.get("type"))) else origins
        if not _has_text(node):
            return Origins()
        origins = derive_origins(node, operands, origins)
        is_offset = _OFFSET_FUNCTION.fullmatch(get_function_name(node))
        if is_offset and get_type(node)["id"] == "VARCHAR" and not is_computed(origins):
            self._uses.append(TextUse("offset", origins))
        return exclude_texts(origins, _list_nulled_dates(node))

    def _add_uses(self, node: Node, operands: list[Origins]) -> None:
        kind, function = str(node.get("type")), get_function_name(node)
        origins = Origins().union(*operands)
        is_list_search = function == "contains" and get_type(node["children"][0])["id"] != "VARCHAR"
        is_distinct = node.get("distinct") or node.get("aggregate_type") == "DISTINCT"
        self._add_presence_tests(node, operands)
        self._add_null_safe_comparison(kind, operands)
        if function.endswith("strptime") and (formats := list_constants(node["children"][1])):
            name = "" if "has_alternative" in node else function
            formats = node.get("coalesced_formats", formats)
            if "case_formats" in node:
                name, formats = "CASE", node["case_formats"]
            self._uses.append(
                TextUse("strptime", operands[0], function=name, time_formats=tuple(formats))
            )
        if function in PARSED_TYPES:
            if not _has_typed_argument(node):
                self._uses.append(TextUse(PARSED_TYPES[function], operands[0]))
        elif "COMPARE_" in kind or _EQUALITY_FUNCTION.match(function) or is_list_search:
            if (kind in _MATCHING_NODES or is_list_search) and not node.get("excludes_matches"):
                variables = Origins().union(*filter(get_input_columns, operands))
                literals = frozenset(it for it in origins if isinstance(it, str)) - variables
                self._uses.append(TextUse("constant", variables, literals=literals))
            use_kind = "order" if _ORDERING_NODE.fullmatch(kind) else "equality"
            self._add_comparison(
                use_kind, operands, _PERIOD_START_INDEXES.get(kind), "ignores_markers" in node
            )
        elif _ORDERING_FUNCTION.fullmatch(function) or _ORDERING_NODE.fullmatch(kind):
            self._uses.append(TextUse("order", origins))
        elif is_distinct or _GROUPING_FUNCTION.fullmatch(function):
            if function not in _COLLECTING_FUNCTIONS:  # These keep each spelling.
                self._add_groupings(operands)
        elif _SUBSTRING_FUNCTION.fullmatch(function):
            self._uses.append(TextUse("substring", operands[0]))
            if function.startswith("regexp_extract"):
                self._add_pattern("regexp_matches", operands)
        elif kind in (*_NULL_TESTS, "OPERATOR_COALESCE"):
            self._uses.append(TextUse("null", origins, is_comparison=kind != "OPERATOR_COALESCE"))
        elif _PATTERN_FUNCTION.fullmatch(function):
            is_constant_like = function in ("~~", "~~*") and not get_input_columns(operands[1])
            if is_constant_like and not node.get("excludes_matches"):
                exact = (it for it in operands[1] if isinstance(it, str) and "%" not in it)
                self._uses.append(TextUse("constant", operands[0], literals=frozenset(exact)))
            if re.match("~~|regexp_", function) and not node.get("excludes_matches"):
                patterns = (it for it in operands[1] if isinstance(it, str))
                parts = (part for it in patterns for part in _list_pattern_words(function, it))
                self._add_implied_constants(operands[0], Origins(parts))
            self._add_pattern(function, operands)
        elif function in ("replace", "regexp_replace") and _replaces_code(node):
            matcher = "contains" if function == "replace" else "regexp_matches"
            self._add_pattern(matcher, operands[:2] + operands[3:])
        elif kind == "OPERATOR_CAST":
            type_name = get_element_type(get_type(node))["id"]
            if _CONVERTED_TYPE.fullmatch(type_name):
                self._uses.append(TextUse("cast", origins, node["return_type"]))
            elif type_name != "UUID" and (type_name == "VARIANT" or not _has_text(node)):
                self._uses.append(TextUse("other", origins, function=f"a cast to {type_name}"))
        elif not (
            _has_text(node)  # Then the uses of the result are checked.
            or _NEUTRAL_FUNCTION.fullmatch(function)
            or PRESERVING_FUNCTION.fullmatch(function)
        ):
            self._uses.append(TextUse("other", origins, function=function))

    def _add_implied_constants(self, subject: Origins, matched: Origins) -> None:
        """Record the words of a pattern or of a joined VALUES list, which `--null` may erase."""
        words = frozenset(it for it in matched if isinstance(it, str) and it[1:].isalpha())
        if words and get_input_columns(subject):
            self._uses.append(TextUse("constant", subject, literals=words, is_implied=True))

    def _add_presence_tests(self, node: Node, operands: list[Origins]) -> None:
        """Record each text operand for which the result of `node` depends on whether it is NULL."""
        kind = node.get("type")
        if kind == "OPERATOR_COALESCE" and "ignores_markers" not in node:
            operands = [Origins() if is_computed(it) else it for it in operands[:-1]]
        elif kind not in _NULL_TESTS and get_function_name(node) != "count":
            return
        for child, origins in zip(iterate_operands(node), operands, strict=False):
            if get_type(child)["id"] == "VARCHAR":
                self._uses.append(TextUse("presence", origins))

    def _add_null_safe_comparison(self, comparison: str, operands: list[Origins]) -> None:
        """`x IS DISTINCT FROM y` treats two NULLs as equal, as a grouping does."""
        if comparison.endswith("DISTINCT_FROM") and all(map(get_input_columns, operands)):
            self._add_groupings([Origins().union(*operands)], "null_safe")

    def _add_groupings(self, keys: list[Origins], kind: str = "equality") -> None:
        self._uses += [TextUse(kind, it) for it in keys]

    def _add_pattern(self, function: str, operands: list[Origins]) -> None:
        function = function.removeprefix("!").removeprefix("not_")
        function = {"like_escape": "~~", "ilike_escape": "~~*"}.get(function, function)
        patterns = frozenset(it for it in operands[1] if isinstance(it, str))
        patterns = patterns if patterns == operands[1] else frozenset()
        flags = "".join(it for operand in operands[2:] for it in operand if isinstance(it, str))
        if function.startswith("regexp") and "l" in flags:
            patterns = frozenset(map(re.escape, patterns))
        if function.startswith("regexp") and "i" in flags:
            patterns = frozenset(f"(?i){it}" for it in patterns)
        self._uses.append(TextUse("pattern", operands[0], literals=patterns, function=function))
        if function == "~~" and (exact := [it for it in patterns if not re.search("[%_]", it)]):
            self._add_comparison("equality", [operands[0], Origins(exact)])

    def _add_comparison(
        self,
        kind: str,
        operands: list[Origins],
        start_index: int | None = None,
        ignores_markers: bool = False,
    ) -> None:
        if Origins([Computed.DECLARED_TEXT]) in operands:
            return
        variables = [it for it in operands if not all(isinstance(origin, str) for origin in it)]
        literals = frozenset(str(text) for it in operands if it not in variables for text in it)
        origins = Origins().union(*operands)
        if len({Computed.CONCATENATION in it for it in variables}) > 1:
            origins |= {Computed.TEXT}
        literals = literals if len(variables) == 1 else frozenset()
        has_period_start = start_index is not None and operands[start_index] not in variables
        use = TextUse(kind, origins, None, True, literals, has_period_start)
        self._uses.append(replace(use, ignores_markers=ignores_markers))


class DependencyTracer(PlanTracer):
    """Traces values of every type, to find the input columns that a query depends on."""

    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        self.used_columns = Origins()  # To filter, join, group, aggregate or order rows.
        self.summed_columns = Origins()

    def find_text_uses(self, plan: Node) -> list[TextUse]:
        uses = super().find_text_uses(plan)
        self.used_columns = self.used_columns.union(*(use.origins for use in uses))
        return uses

    def _derive_origins(self, node: Node, operands: list[Origins], origins: Origins) -> Origins:
        if self._operator_kind != "PROJECTION":
            self.used_columns |= origins
        if get_function_name(node) == "sum":
            self.summed_columns = self.summed_columns.union(*operands)
        if get_function_name(node) in PARSED_TYPES:
            origins = operands[0] | (origins - {Computed.DERIVED})
        elif node.get("type") not in _NULL_PRESERVING_NODES and get_input_columns(origins):
            origins |= {Computed.DERIVED}
        # Only text can pass a constant on to a comparison.
        if _PREDICATE_NODE.match(str(node.get("type"))) or (
            "return_type" in node and not _has_text(node)
        ):
            return Origins(it for it in origins if not isinstance(it, str))
        return origins


def _get_default_origins(column: Node) -> Origins:
    """Return the origins of the text in the unbound DEFAULT of the definition `column`."""
    default = column.get("expression")
    if not default or "VARCHAR" not in str(column["type"]):
        return Origins()
    if default["type"] != "VALUE_CONSTANT":
        return Origins([Computed.TEXT])
    return Origins(list_text_constants([default, default.get("literal", {}).get("text")]))


def _merge_coalesced_formats(node: Node) -> None:
    """The `strptime` calls on one text in the `coalesce` `node` are checked as one format list."""
    children = list(map(_remove_casts, node["children"]))
    calls_by_subject: dict[str, list[Node]] = {}
    for child in children:
        if get_function_name(child).endswith("strptime") and list_constants(child["children"][1]):
            calls_by_subject.setdefault(format_expression(child["children"][0]), []).append(child)
    for subject, calls in calls_by_subject.items():
        formats = [text for it in calls for text in list_constants(it["children"][1])]
        others = "".join(format_expression(it) for it in children if it not in calls)
        shared_references = set(_REFERENCE.findall(subject)) & set(_REFERENCE.findall(others))
        for call in calls:
            call["coalesced_formats"] = formats
            if shared_references:  # Another operand may parse the text that `formats` reject.
                call["has_alternative"] = True


def _remove_casts(node: Node) -> Node:
    return _remove_casts(next(iterate_operands(node))) if node["type"] == "OPERATOR_CAST" else node


def _share_time_formats(node: Node) -> None:
    """A CASE that chooses among formats for one text is checked with all of them, `%y` first."""
    results = [*(it["then_expr"] for it in node.get("case_checks", ())), node.get("else_expr")]
    branches = [_remove_casts(it) for it in results if it]
    calls = [it for it in branches if get_function_name(it).endswith("strptime")]
    for call in calls:
        others = "".join(format_expression(it) for it in branches if it not in calls)
        if set(_REFERENCE.findall(format_expression(call))) & set(_REFERENCE.findall(others)):
            call["has_alternative"] = True  # Another branch may parse the text that it rejects.
    formats = {text for it in calls for text in list_constants(it["children"][1])}
    if (
        len(calls) > 1
        and len(formats) > 1
        and len({format_expression(it["children"][0]) for it in calls}) == 1
    ):
        for call in calls:
            call["case_formats"] = sorted(formats, key=lambda it: ("%y" not in it, it))


def _list_excluding_tests(node: Node) -> list[Node]:
    """Return the tests below `node` that give a NULL the result of a match, or never get one."""
    if node.get("type") == "OPERATOR_NOT":
        return _list_alternatives(node["children"][0])
    tests, null_indexes = [], set()
    checks = node.get("case_checks", ())
    for index, check in enumerate(checks):
        results = [*(it["then_expr"] for it in checks[index + 1 :]), node["else_expr"]]
        result_indexes = {_get_reference_index(it) for it in results if not is_null_constant(it)}
        for test in _list_alternatives(check["when_expr"]):
            reference_index = _get_reference_index(next(iterate_operands(test), {}))
            if is_null_constant(check["then_expr"]) and node["else_expr"] in iterate_operands(test):
                tests.append(test)  # This is `nullif`.
            elif reference_index is None:
                continue
            elif test["type"] == "OPERATOR_IS_NULL":
                null_indexes.add(reference_index)
            elif reference_index in null_indexes or (
                is_null_constant(check["then_expr"]) and result_indexes <= {reference_index}
            ):
                tests.append(test)
    return tests


def _find_marker_independent_child(node: Node) -> Node | None:
    """Return a test for missing text below `node` that need not recognise a marker such as `NA`.

    `try_cast(nullif(x, '') AS INT)` converts a marker as `try_cast(x AS INT)` does.
    In `coalesce(x, '') LIKE 'E11%'`, neither the default nor any marker has a digit from 1 to 9.
    In `coalesce(x, '') LIKE 'sep%'`, neither contains `sep`.
    """
    is_cast = node.get("type") == "OPERATOR_CAST" and _CONVERTED_TYPE.fullmatch(
        get_type(node)["id"]
    )
    if is_cast or get_function_name(node) == "_parse_date":
        case = next(iterate_operands(node))
        checks = case.get("case_checks", ())
        if len(checks) != 1 or checks[0]["when_expr"]["type"] != "COMPARE_EQUAL":
            return None
        test: Node = checks[0]["when_expr"]
        operand, constant = iterate_operands(test)
        is_nullif = is_null_constant(checks[0]["then_expr"]) and operand == case["else_expr"]
        return test if is_nullif and get_constant(constant) == "" else None
    if not any(map(_CONSTANT_TEST.fullmatch, (get_function_name(node), str(node.get("type"))))):
        return None
    operand, *others = list(iterate_operands(node)) or [{}]  # A column's definition has a name too.
    if operand.get("type") != "OPERATOR_COALESCE" or len(operand["children"]) != 2:
        return None
    default, *patterns = map(get_constant, [operand["children"][1], *others])
    if not isinstance(default, str) or re.search("[1-9]", default):
        return None
    is_independent = all(isinstance(it, str) and _excludes_markers(it, default) for it in patterns)
    return operand if is_independent else None


def _excludes_markers(pattern: str, default: str) -> bool:
    """Return whether `pattern` requires a digit or a word that `default` and every marker lack."""
    if re.search("[1-9]", pattern):
        return True
    texts = " ".join([default.lower(), *COMMON_NULL_TOKENS])
    words = re.findall("[A-Za-z]+", pattern)
    return default.isascii() and any(it.lower() not in texts for it in words)


def _list_nulled_dates(node: Node) -> list[str]:
    """Return the ISO dates that `node` replaces with NULL, as `nullif(x, '0000-00-00')` does."""
    checks = node.get("case_checks", ())
    dates: list[str] = []
    for check in checks if all(is_null_constant(it["then_expr"]) for it in checks) else ():
        if check["when_expr"]["type"] in ("COMPARE_EQUAL", "COMPARE_IN"):
            operand, *others = iterate_operands(check["when_expr"])
            if format_expression(operand) == format_expression(node["else_expr"]):
                dates += filter(ISO_DATE.fullmatch, map(str, map(get_constant, others)))
    return dates


def _list_pattern_words(function: str, pattern: str) -> set[str]:
    """Return the parts of `pattern` that it matches alone, so not the `na` of `angi(na|o)`."""
    parts = set(re.split(r"[%^$()|]", pattern))
    if function.startswith("regexp_") and "(" in pattern:
        query = "FROM unnest(?) AS parts(part) WHERE regexp_matches(part, ?, 'i')"
        # The query itself reports an invalid pattern.
        with suppress(duckdb.Error), duckdb.cursor() as cursor:
            return {it for (it,) in cursor.execute(query, [[*parts], pattern]).fetchall()}
    return parts


def _replaces_code(call: Node) -> bool:
    """Return whether `call` replaces a constant code with other text than a spelling of it."""
    pattern, replacement = (str(get_constant(it)) for it in call["children"][1:3])
    # `replace(weight, '9999', '')` must not match 99.99.
    if replacement.lower() in ("", "0", *COMMON_NULL_TOKENS):
        pattern = _MISSING_VALUE_CODE.sub("", pattern)
    code = _CODE_LITERAL.search(pattern)
    return code is not None and code[0][:2] not in replacement and "\\" not in replacement


def _list_alternatives(node: Node) -> list[Node]:
    return list(node["children"]) if node["type"] == "CONJUNCTION_OR" else [node]


def _get_reference_index(node: Node) -> int | None:
    """Return the index of an input whose NULL makes `node` NULL."""
    if get_function_name(node.get("else_expr") or {}) in PARSED_TYPES:
        return _get_reference_index(node["else_expr"])
    if node.get("type") == "OPERATOR_CAST" or _NULL_PRESERVING_FUNCTION.fullmatch(
        get_function_name(node)
    ):
        return _get_reference_index(next(iterate_operands(node)))
    return int(node["index"]) if node.get("type") == "BOUND_REF" else None


def _has_text(node: Node) -> bool:
    return "VARCHAR" in str(node.get("return_type"))


def _has_typed_argument(call: Node) -> bool:
    """A parser of numbers gets `typeof(x) = 'VARCHAR'` as its second argument."""
    if len(call["children"]) != 2:
        return False
    type_call = next(iterate_operands(call["children"][1]))
    type_name = get_constant(type_call) or get_type(next(iterate_operands(type_call)))["id"]
    return bool(type_name != "VARCHAR")


def _concatenate_columns(children: list[Columns]) -> Columns:
    return None if None in children else [it for child in children for it in child or ()]
