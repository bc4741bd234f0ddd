"""Which identifiers of its inputs a query compares for equality."""

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import duckdb

from stickystats.ingest.sql.inputs import Input

ColumnName = tuple[str, str]  # The declared names of a table and of its identifier.

_EQUALITIES = ("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM")
_Node = dict[str, Any]
_Operand = tuple[list[str], _Node]  # A column's qualified name, and the node that has its table.


def find_compared_identifiers(
    connection: duckdb.DuckDBPyConnection, sql: str, inputs: Sequence[Input]
) -> Iterator[tuple[ColumnName, ColumnName]]:
    """Yield the pairs in `=`, `IN (SELECT ...)`, `USING` and `NATURAL JOIN`.

    A column that may be renamed, computed or of several inputs is in no pair.
    """
    trees = [_parse_query(connection, it.query) for it in connection.extract_statements(sql)]
    resolver = _Resolver(trees, inputs)
    identifier_names = {it.name for item in inputs for it in item.table.list_identifiers()}
    for tree in trees:
        for node in _iterate_nodes(tree):
            for operands in _list_comparisons(node, tree, sorted(identifier_names)):
                first, second = (resolver.resolve_column(*operand) for operand in operands)
                if first and second:
                    yield first, second


def _parse_query(connection: duckdb.DuckDBPyConnection, statement: str) -> _Node:
    """DuckDB serialises only a SELECT, so try each text after `AS`, as in CREATE VIEW."""
    encoded = statement.encode()
    offsets = [offset for offset, _ in duckdb.tokenize(statement)]
    for start in [0, *(it + 2 for it in offsets if encoded[it : it + 2].lower() == b"as")]:
        text = encoded[start:].decode()
        ((result,),) = connection.execute("SELECT json_serialize_sql(?)", [text]).fetchall()
        with suppress(RecursionError):  # DuckDB nests deeper than Python's decoder.
            if statements := json.loads(result).get("statements"):
                return dict(statements[0]["node"])
    return {}


def _iterate_nodes(tree: object) -> Iterator[_Node]:
    pending = [tree]
    while pending:
        if isinstance(item := pending.pop(), dict):
            yield item
            pending += item.values()
        elif isinstance(item, list):
            pending += item


def _list_comparisons(
    node: _Node, tree: _Node, identifier_names: list[str]
) -> list[tuple[_Operand, _Operand]]:
    if node.get("type") == "JOIN":
        names = identifier_names if node["ref_type"] == "NATURAL" else node["using_columns"]
        return [(([name], node["left"]), ([name], node["right"])) for name in names]
    if node.get("type") in _EQUALITIES:
        left, right, right_scope = node["left"], node["right"], tree
    elif node.get("subquery_type") == "ANY" and node["comparison_type"] in _EQUALITIES:
        left, right_scope = node["child"], node["subquery"]["node"]
        right = right_scope.get("select_list", [{}])[0]
    else:
        return []
    if not left.get("type") == right.get("type") == "COLUMN_REF":
        return []
    return [((left["column_names"], tree), (right["column_names"], right_scope))]


class _Resolver:
    def __init__(self, trees: list[_Node], inputs: Sequence[Input]) -> None:
        self._inputs = inputs
        # No comparison reads the result's own aliases in place of an input's column.
        result_ids = {id(it) for tree in trees[-1:] for it in tree.get("select_list", ())}
        nodes = [node for node in _iterate_nodes(trees) if id(node) not in result_ids]
        self._defined_names = {  # Of expressions, replaced columns and common table expressions.
            name.lower()
            for node in nodes
            for name in (
                node["alias"] if "class" in node else node.get("key"),
                *node.get("column_name_alias", ()),
                *node.get("aliases", ()),
            )
            if name and isinstance(name, str)
        }

    def resolve_column(self, names: list[str], scope: _Node) -> ColumnName | None:
        *qualifiers, name = map(str.lower, names)
        tables = [node for node in _iterate_nodes(scope) if node.get("type") == "BASE_TABLE"]
        named = [
            it for it in tables if [(it["alias"] or it["table_name"]).lower()] == qualifiers[-1:]
        ]
        inputs = self._list_inputs([scope] if scope in tables else named)
        if not inputs and name in self._defined_names:
            return None
        candidates = {
            (item.table.name, column.name)
            for item in inputs or self._list_inputs(tables) or self._inputs
            for column in item.table.list_identifiers()
            if column.name.lower() == name
        }
        return candidates.pop() if len(candidates) == 1 else None

    def _list_inputs(self, tables: list[_Node]) -> list[Input]:
        """Return the inputs that `tables` name, or none if one of them may be another table."""
        views = {table["table_name"].lower() for table in tables}
        inputs = [item for item in self._inputs if item.view.lower() in views - self._defined_names]
        return inputs if len(inputs) == len(views) else []
