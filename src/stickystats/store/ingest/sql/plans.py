"""The bound plans of a query's statements."""

import json
from collections.abc import Iterable

import duckdb

from stickystats.store.ingest.sql.origins import Node
from stickystats.store.ingest.sql.tokens import get_input_name, quote_identifier
from stickystats.store.options import LoadError


def get_plans(
    connection: duckdb.DuckDBPyConnection, statement: str, views: Iterable[str]
) -> list[Node]:
    """Raises LoadError if `statement` evaluates an expression that its plans do not show."""
    macros = [quote_identifier(get_input_name(view)) for view in views]
    # DuckDB cannot serialise a scan of Parquet files, so the views read empty tables meanwhile.
    for macro in macros:
        connection.execute(f"CREATE TEMP MACRO {macro}() AS TABLE FROM {macro}")
    query = "SELECT json_serialize_plan(?::VARCHAR, optimize := false)"
    ((encoded,),) = connection.execute(query, [statement]).fetchall()
    for macro in macros:
        connection.execute(f"DROP MACRO TABLE temp.main.{macro}")
    result = json.loads(encoded)
    if not result.get("plans"):
        if statement:  # DuckDB 1.5 expands a PIVOT into statements without text.
            connection.execute(f"EXPLAIN {statement}")  # Raises an invalid statement's error.
        raise LoadError(
            "cannot check how the query compares text "
            f"({result.get('error_message', 'a statement has no plan')}); "
            "if it has a PIVOT, list the values, as in ON name IN ('a', 'b')"
        )
    for plan in result["plans"]:
        _check_column_definitions(plan.get("info") or {})
    return list(result["plans"])


def _check_column_definitions(info: Node) -> None:
    """The expression of a type change or of a generated column is not bound in the plan."""
    columns = info["columns"].get("columns", []) if isinstance(info.get("columns"), dict) else []
    expressions = {
        it["name"]: it["expression"] for it in columns if it.get("category") == "GENERATED"
    }
    if info.get("alter_table_type") == "ALTER_COLUMN_TYPE":
        expressions[info["column_name"]] = info["expression"]
    for name, expression in expressions.items():
        text = json.dumps(expression)
        operand_count = text.count('"class": "COLUMN_REF"') + text.count('"class": "CONSTANT"')
        is_single_call = text.count('"class": ') == operand_count + 1
        if not (is_single_call and expression.get("function_name", "").startswith("parse_")):
            raise LoadError(
                f"cannot check how the definition of column {name!r} converts text; compute it in "
                f"a SELECT, or with only a parser, as in USING parse_number({name})"
            )
