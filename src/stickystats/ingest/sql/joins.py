"""Which identifiers of its inputs a query compares for equality."""

import json
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Any, NamedTuple

import duckdb

from stickystats.ingest.sql.inputs import Input

ColumnName = tuple[str, str]  # The declared names of a table and of its identifier.

_EQUALITIES = ("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM", "COMPARE_IN")
_MODIFICATIONS = (duckdb.StatementType.UPDATE, duckdb.StatementType.ALTER)
_TEXT_TYPES = ("varchar", "text", "string")
_TRIMS = ("trim", "ltrim", "rtrim")  # An identifier has no outer spaces.
# Each returns a value of its first argument, or null.
_SELECTING_FUNCTIONS = frozenset().union(
    ["nullif", "min", "max", "first", "last", "any_value", "arbitrary", "mode", "lag", "lead"],
    ["arg_min", "arg_max", "argmin", "argmax", "min_by", "max_by"],
    ["first_value", "last_value", "nth_value"],
)
_QUERY_START = re.compile(rb"(?i)(with|select)\b")
_CREATED_NAME = re.compile(
    r'(?is)\b(?:view|table)\s+(?:if\s+not\s+exists\s+)?(?:\w+\.)*("[^"]+"|\w+)\s*'
    r"(?:\(([^()]*)\)\s*)?as$"
)
_RESULT_KEY = "#origins"  # Added to a traced subquery's node: the origins of each column.
_Node = dict[str, Any]
_Origins = tuple[ColumnName, ...]  # The identifiers whose values an expression has, unchanged.


class _Column(NamedTuple):
    name: str | None  # In lower case. None stands for any number of unknown columns.
    origins: _Origins = ()
    table_name: str = ""
    needs_table_name: bool = False  # The second column of a `USING`.


_Relation = list[_Column]
_Scopes = list[_Relation]  # The innermost is first.
_Tables = Mapping[str, _Relation]


def find_compared_identifiers(
    connection: duckdb.DuckDBPyConnection, sql: str, inputs: Sequence[Input]
) -> list[tuple[ColumnName, ColumnName]]:
    """Return the pairs in `=`, `IN`, `USING` and `NATURAL JOIN`. A converted column is in none."""
    input_tables = {item.view.lower(): _list_input_columns(item) for item in inputs}
    tables, tracer = dict(input_tables), _Tracer()
    for statement in connection.extract_statements(sql):
        if statement.type in _MODIFICATIONS:  # It may convert a column of any created table.
            tables = {name: it for name, it in input_tables.items() if tables.get(name) is it}
        with suppress(RecursionError):  # DuckDB nests deeper than Python.
            prefix, tree = _parse_query(connection, statement.query)
            columns = tracer.trace_query(tree, [], tables)
            if match := _CREATED_NAME.search(prefix):
                aliases = [it.strip().strip('"') for it in (match[2] or "").split(",") if it]
                tables[match[1].strip('"').lower()] = _rename_columns(columns, aliases)
    return tracer.pairs


def _list_input_columns(item: Input) -> _Relation:
    origins = {it.name: ((item.table.name, it.name),) for it in item.table.list_identifiers()}
    return [_Column(it.name.lower(), origins.get(it.name, ())) for it in item.table.columns]


def _parse_query(connection: duckdb.DuckDBPyConnection, statement: str) -> tuple[str, _Node]:
    """Return the text before the statement's SELECT, and its syntax tree.

    DuckDB serialises only a SELECT, so try each text after `AS`, as in CREATE VIEW, and then
    each from a `WITH` or `SELECT`, as in INSERT.
    """
    encoded = statement.encode()
    offsets = [offset for offset, _ in duckdb.tokenize(statement)]
    starts = [0, *(it + 2 for it in offsets if encoded[it : it + 2].lower() == b"as")]
    starts += [it for it in offsets if _QUERY_START.match(encoded, it)]
    for start in starts:
        text = encoded[start:].decode()
        ((result,),) = connection.execute("SELECT json_serialize_sql(?)", [text]).fetchall()
        if statements := json.loads(result).get("statements"):
            return encoded[:start].decode(), dict(statements[0]["node"])
    return "", {}


class _Tracer:
    """Resolves names by SQL's scoping rules, and records each comparison in `pairs`."""

    def __init__(self) -> None:
        self.pairs: list[tuple[ColumnName, ColumnName]] = []

    def trace_query(self, node: _Node, scopes: _Scopes, tables: _Tables) -> _Relation:
        for item in node.get("cte_map", {}).get("map", ()):
            definition = item["value"]
            tree = definition.get("query_node") or definition.get("query", {}).get("node", {})
            columns = self.trace_query(tree, scopes, tables)
            name, aliases = item["key"].lower(), definition["aliases"]
            tables = {**tables, name: _rename_columns(columns, aliases)}
        if node.get("type") == "SELECT_NODE":
            return self._trace_select(node, scopes, tables)
        if "cte_name" in node:  # A recursive reference hides any other table of that name.
            tables = {**tables, node["cte_name"].lower(): [_Column(None)]}
        children = node.get("children") or [node[it] for it in ("left", "right") if it in node]
        relations = [self.trace_query(child, scopes, tables) for child in children]
        return self._combine_relations(relations, node.get("setop_type", "UNION"))

    def _combine_relations(self, relations: list[_Relation], operation: str) -> _Relation:
        columns = list(relations[0]) if relations else [_Column(None)]
        for relation in relations[1:]:
            for index, column in enumerate(relation):
                names = [it.name for it in columns]
                if operation == "UNION_BY_NAME":
                    if column.name not in names:
                        columns.append(column)
                        continue
                    index = names.index(column.name)
                elif column.name is None or None in names[: index + 1] or index >= len(names):
                    break
                if operation.startswith("UNION"):
                    origins = tuple(dict.fromkeys(columns[index].origins + column.origins))
                    columns[index] = columns[index]._replace(origins=origins)
                else:
                    self._add_pairs(columns[index].origins, column.origins)
        return columns

    def _trace_select(self, node: _Node, scopes: _Scopes, tables: _Tables) -> _Relation:
        source = self._trace_table(node["from_table"], scopes, tables)
        columns: _Relation = []
        for item in node["select_list"]:
            item_scopes = [source, columns, *scopes]
            self._trace_expressions(item, item_scopes, tables)
            if item["class"] == "STAR":
                columns += _expand_star(item, source)
            else:
                name = item["alias"] or item.get("column_names", [""])[-1]
                origins = _get_origins(item, item_scopes)
                columns.append(_Column(name.lower(), origins))
        clauses = [node.get(name) for name in ("where_clause", "having", "qualify", "modifiers")]
        self._trace_expressions(clauses, [source, columns, *scopes], tables)
        return columns

    def _trace_table(self, node: _Node, scopes: _Scopes, tables: _Tables) -> _Relation:
        columns = [_Column(None)]
        if node["type"] == "JOIN":
            return self._trace_join(node, scopes, tables)
        if node["type"] == "EMPTY":
            return []
        if node["type"] == "SUBQUERY":
            columns = self.trace_query(node["subquery"]["node"], scopes, tables)
        elif node["type"] == "BASE_TABLE":
            columns = tables.get(node["table_name"].lower(), columns)
        elif node["type"] == "PIVOT":
            self._trace_table(node["source"], scopes, tables)
        table_name = (node.get("alias") or node.get("table_name", "")).lower()
        columns = _rename_columns(columns, node.get("column_name_alias", ()))
        return [_Column(it.name, it.origins, table_name) for it in columns]

    def _trace_join(self, node: _Node, scopes: _Scopes, tables: _Tables) -> _Relation:
        left = self._trace_table(node["left"], scopes, tables)
        right = self._trace_table(node["right"], [left, *scopes], tables)
        names = [name.lower() for name in node["using_columns"]]
        if node["ref_type"] == "NATURAL":
            names = [it.name for it in left if it.name and it.name in {it.name for it in right}]
        for name in names:
            self._add_pairs(_resolve_name([name], [left]), _resolve_name([name], [right]))
        right = [it._replace(needs_table_name=True) if it.name in names else it for it in right]
        self._trace_expressions(node.get("condition"), [left + right, *scopes], tables)
        return left if node["join_type"] in ("SEMI", "ANTI") else left + right

    def _trace_expressions(self, tree: object, scopes: _Scopes, tables: _Tables) -> None:
        nodes = list(_iterate_expressions(tree))
        for node in (it for it in nodes if it.get("class") == "SUBQUERY"):
            columns = self.trace_query(node["subquery"]["node"], scopes, tables)
            node[_RESULT_KEY] = [it.origins for it in columns] or [()]
        for node in nodes:
            if node.get("type") in _EQUALITIES:
                operands = node.get("children") or (node["left"], node["right"])
                first, *others = (_list_origins(it, scopes) for it in operands)
            elif node.get("subquery_type") == "ANY" and node["comparison_type"] in _EQUALITIES:
                first, others = _list_origins(node["child"], scopes), [node[_RESULT_KEY]]
            else:
                continue
            for other in others:
                for origins in zip(first, other, strict=False):
                    self._add_pairs(*origins)

    def _add_pairs(self, first: _Origins, second: _Origins) -> None:
        if set(first).isdisjoint(second):  # A union that is joined with itself can mix formats.
            self.pairs += [(left, right) for left in first for right in second]


def _list_origins(node: _Node, scopes: _Scopes) -> list[_Origins]:
    """Return the origins of each field of a row `(a, b)`, or else those of `node`."""
    if node.get("function_name") != "row":
        return [_get_origins(node, scopes)]
    return [_get_origins(it, scopes) for it in _list_arguments(node)]


def _get_origins(node: _Node, scopes: _Scopes) -> _Origins:
    if node["type"] == "COLUMN_REF":
        return _resolve_name(node["column_names"], scopes)
    if node.get("subquery_type") == "SCALAR":
        return tuple(node[_RESULT_KEY][0])
    operands = [it for it in _list_result_operands(node) if it and it["class"] != "CONSTANT"]
    origins = [_get_origins(it, scopes) for it in operands]
    # A computed branch can convert the values whose format differs.
    return tuple(dict.fromkeys(chain(*origins))) if all(origins) else ()


def _list_result_operands(node: _Node) -> list[_Node]:
    """Return the operands of which `node` selects one, or none if it can change an identifier."""
    name, arguments = node.get("function_name", "").lower(), _list_arguments(node)
    if node["class"] == "CASE":
        return [*(it["then_expr"] for it in node["case_checks"]), node["else_expr"]]
    if node["class"] == "CAST":
        type_name = node.get("cast_type", {}).get("id") or node.get("type_expr", {}).get(
            "type_name"
        )
        return [node["child"]] if str(type_name).lower() in _TEXT_TYPES else []
    if node["type"] == "OPERATOR_COALESCE" or (name in _TRIMS and len(arguments) == 1):
        return arguments
    return arguments[1:] if name == "if" else arguments[: name in _SELECTING_FUNCTIONS]


def _list_arguments(node: _Node) -> list[_Node]:
    return node.get("children") or [it["expression"] for it in node.get("arguments", ())]


def _iterate_expressions(tree: object) -> Iterator[_Node]:
    """Yield the nodes of `tree`, but not those inside a subquery."""
    pending = [tree]
    while pending:
        if isinstance(item := pending.pop(), dict):
            yield item
            pending += (value for key, value in item.items() if key != "subquery")
        elif isinstance(item, list):
            pending += item


def _resolve_name(names: Sequence[str], scopes: _Scopes) -> _Origins:
    *qualifiers, name = map(str.lower, names)
    for scope in scopes:
        columns = _select_columns(scope, qualifiers[-1] if qualifiers else "")
        for column in columns:
            if column.name == name:
                return column.origins
        if any(column.name is None for column in columns):
            break
    return ()


def _select_columns(relation: _Relation, table_name: str) -> _Relation:
    if table_name:
        return [it for it in relation if it.table_name == table_name]
    return [it for it in relation if not it.needs_table_name]


def _expand_star(node: _Node, source: _Relation) -> _Relation:
    if node["columns"]:
        return [_Column(None)]
    excluded_names = {name.lower() for name in node["exclude_list"]}
    excluded_names |= {it["column"].lower() for it in node.get("qualified_exclude_list", ())}
    replaced_names = {it["key"].lower() for it in node["replace_list"]}
    aliases = {it["key"]["column"].lower(): it["value"].lower() for it in node["rename_list"]}
    return [
        _Column(aliases.get(it.name, it.name), () if it.name in replaced_names else it.origins)
        for it in _select_columns(source, node["relation_name"].lower())
        if it.name not in excluded_names
    ]


def _rename_columns(columns: _Relation, aliases: Sequence[str]) -> _Relation:
    """Name the first columns, as in `AS t(a, b)`."""
    if any(it.name is None for it in columns[: len(aliases)]):
        return [*(_Column(it.lower()) for it in aliases), _Column(None)]
    renamed = [
        _Column(name.lower(), it.origins) for name, it in zip(aliases, columns, strict=False)
    ]
    return renamed + columns[len(aliases) :]
