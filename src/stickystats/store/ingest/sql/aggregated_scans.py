"""Finding the constants with which a query compares a scan's rows before each aggregate."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from stickystats.store.ingest.sql.origins import (
    InputColumn,
    Node,
    Origins,
    get_filter,
    get_function_name,
    get_input_columns,
    is_null_constant,
    iterate_operands,
    list_predicates,
)
from stickystats.store.ingest.sql.text_uses import (
    PARSED_TYPES,
    Columns,
    DependencyTracer,
    TextUse,
)

# A subtotal only duplicates the joined row of another table, which cannot change their results.
_SELECTING_AGGREGATES = {"min", "max", "any_value", "arbitrary", "first", "bool_or", "bool_and"}
# An argument of 0 or false excludes a row from these, as NULL does.
_ZERO_IGNORING_AGGREGATES = {"sum", "fsum", "max", "count_if", "countif", "bool_or"}


@dataclass(frozen=True)
class Scan:
    view: str
    # What the operators that its rows have passed compare each column with. None is every text.
    constants: frozenset[tuple[InputColumn, str | None]] = frozenset()

    def add_uses(self, uses: Sequence[TextUse]) -> "Scan":
        constants = (
            (column, text)
            for use in uses
            if not use.is_implied
            for column in use.origins
            if use.kind != "cast" and isinstance(column, InputColumn) and column.view == self.view
            for text in ([None] if use.kind in ("selection", "group") else use.literals)
        )
        return Scan(self.view, self.constants.union(constants))

    def covers_constant(self, column: InputColumn, text: str | None) -> bool:
        """Return whether a use compares `column` with `text`, or selects or groups its values."""
        return (column, None) in self.constants or (column, text) in self.constants


def _merge_scans(scans: set[Scan]) -> set[Scan]:
    """Return one scan per view, which covers the constants that all scans of that view cover."""
    scans_by_view: dict[str, Scan] = {}
    for scan in scans:
        other = scans_by_view.get(scan.view, scan)
        constants = {it for it in scan.constants if other.covers_constant(*it)}
        constants |= {it for it in other.constants if scan.covers_constant(*it)}
        scans_by_view[scan.view] = Scan(scan.view, frozenset(constants))
    return set(scans_by_view.values())


class ScanTracer(DependencyTracer):
    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        self.aggregated_scans: set[Scan] = set()
        self._scans: set[Scan] = set()  # The inputs of the current operator.
        self._first_use_index = 0  # Of the current operator's own uses.
        self._scans_by_table: dict[str | int | None, set[Scan]] = {
            table: {Scan(view)} for table, view in self._views_by_table.items()
        }
        self._groups: list[Node] = []
        # By the `id` of a test such as `=` or LIKE. Retaining the node prevents its `id`'s reuse.
        self._matched_columns: dict[int, tuple[Node, Origins]] = {}

    def _trace_operator(self, node: Node) -> Columns:
        kind, children = node["type"].removeprefix("LOGICAL_"), node.get("children", ())
        if kind in ("MATERIALIZED_CTE", "RECURSIVE_CTE"):
            children[0]["defined_cte_index"] = node["table_index"]
            children[0]["has_no_output"] = kind == "MATERIALIZED_CTE"
        elif node.get("join_type") in ("SEMI", "ANTI", "MARK"):
            children[1]["has_no_output"] = True
        sibling_scans, parent_groups = self._scans, self._groups
        self._scans, self._groups = set(), node.get("groups", [])
        self._first_use_index = len(self._uses)
        predicates = list_predicates(node)
        outputs = super()._trace_operator(node)
        uses = self._uses[self._first_use_index :]
        uses += [TextUse("selection", self._find_selected_columns(it)) for it in predicates]
        scans = {it.add_uses(uses) for it in _merge_scans(self._scans)}
        if kind in ("GET", "CTE_REF"):
            table = node.get("cte_index", (node.get("function_data") or {}).get("table"))
            scans |= self._scans_by_table.get(table, set())
        elif kind == "AGGREGATE_AND_GROUP_BY":
            scans = set()
        elif kind in ("CREATE_TABLE", "INSERT"):
            table = node["table_info" if kind == "INSERT" else "info"]["table"]
            previous = self._scans_by_table.get(table, set()) if kind == "INSERT" else set()
            self._scans_by_table[table] = previous | scans
        elif kind == "DELETE":
            self._scans_by_table[node["table_info"]["table"]] = scans
        if "defined_cte_index" in node:
            self._scans_by_table[node["defined_cte_index"]] = scans
        self._scans = sibling_scans if node.get("has_no_output") else sibling_scans | scans
        self._groups, self._first_use_index = parent_groups, len(self._uses)
        return outputs

    def _trace_expressions(self, nodes: Sequence[Node], inputs: Columns) -> list[Origins]:
        outputs = []
        for node in nodes:
            use_count = len(self._uses)
            outputs.append(self._trace_expression(node, inputs))
            if isinstance(node, dict) and _is_row_sensitive(node):
                uses = self._uses[use_count:] + [
                    TextUse("group", self._get_origins(inputs, it["index"]))
                    for it in node.get("partitions", self._groups)
                    if "index" in it
                ]
                ignores_zero = get_function_name(node) in _ZERO_IGNORING_AGGREGATES
                selected_columns = self._find_selected_columns(get_filter(node)).union(
                    *(
                        self._find_selected_columns(it, ignores_zero)
                        for it in iterate_operands(node)
                    )
                )
                uses.append(TextUse("selection", selected_columns))
                views = {it.view for it in get_input_columns(outputs[-1])}
                is_selecting = get_function_name(node) in _SELECTING_AGGREGATES
                is_ordered = node["type"] != "BOUND_AGGREGATE" or node.get("order_bys")
                self.aggregated_scans.update(
                    it.add_uses(uses)
                    for it in self._scans
                    if it.view in views or is_ordered or not is_selecting
                )
        return outputs

    def _add_uses(self, node: Node, operands: list[Origins]) -> None:
        use_count = len(self._uses)
        super()._add_uses(node, operands)
        for use in self._uses[use_count:]:
            if use.kind == "constant" and not use.is_implied:
                self._matched_columns[id(node)] = node, use.origins

    def _find_selected_columns(self, node: Node, ignores_zero: bool = True) -> Origins:
        """Return the columns that must match a test such as `=` for `node` not to be NULL.

        With `ignores_zero`, 0 and false count as NULL.
        """
        kind, function = node.get("type"), get_function_name(node)
        if get_function_name(node.get("else_expr") or {}) in PARSED_TYPES:  # A parse macro.
            return self._find_selected_columns(node["else_expr"]["children"][0], ignores_zero)
        if kind in ("CONJUNCTION_AND", "OPERATOR_CAST") or function == "*":
            operands = iterate_operands(node)
            return Origins().union(
                *(self._find_selected_columns(it, ignores_zero) for it in operands)
            )
        branches: list[tuple[Node, Node]]
        if kind in ("CONJUNCTION_OR", "OPERATOR_COALESCE"):
            branches = [({}, it) for it in iterate_operands(node)]
        elif kind == "CASE_EXPR":
            branches = [(it["when_expr"], it["then_expr"]) for it in node["case_checks"]]
            branches.append(({}, node["else_expr"]))
        else:
            _, columns = self._matched_columns.get(id(node), (node, Origins()))
            return columns if ignores_zero else Origins()
        selections = [
            self._find_selected_columns(condition)
            | self._find_selected_columns(result, ignores_zero)
            for condition, result in branches
            if not (is_null_constant(result) or (ignores_zero and _is_zero(result)))
        ]
        return Origins.intersection(*selections) if selections else Origins()


def _is_zero(node: Node) -> bool:
    if node["type"] == "OPERATOR_CAST":
        return _is_zero(next(iterate_operands(node)))
    # DuckDB can bind `false` as a cast of 'f'.
    return node["type"] == "VALUE_CONSTANT" and node["value"].get("value") in (0, "f")


def _is_row_sensitive(node: Node) -> bool:
    return str(node.get("type")).startswith(("BOUND_AGGREGATE", "WINDOW_"))
