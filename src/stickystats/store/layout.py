"""The names in a store of format 1. No name comes from a schema or a request.

DATABASE_NAME holds the table `patients` (row_id, and the ordinals of each scalar column) and,
per codes column, a table of (code_id, row_id) sorted by both. VOCABULARIES_NAME maps each codes
column to its sorted codes; a code's id is its index. The key is not stored.
"""

from stickystats.query.schema import Schema

DATABASE_NAME = "rows.duckdb"
VOCABULARIES_NAME = "codes.json"
ROW_GROUP_ROWS = 122_880  # DuckDB's default.


def get_sql_names(schema: Schema) -> dict[str, str]:
    """Map each column to its SQL column, or for a codes column to its table."""
    return {column.name: f"c{index}" for index, column in enumerate(schema.columns)}


def quote_string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
