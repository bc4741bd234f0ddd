"""The code declarations that a schema extension adds to existing columns.

They only validate. No canonical form depends on them, so they apply to requests at once, on every
snapshot.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import TypeVar

from msgspec.structs import replace

from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Column, Schema, decode_cached_schema, encode_schema

_Table = TypeVar("_Table", Schema, EventTable)


def keep_code_spellings(previous: bytes, extension: bytes) -> bytes:
    """Return `extension` with `normalize = false` beside each system that it adds to a column."""
    return _merge_code_columns(extension, previous, _keep_spelling)


def get_request_schema(schemas: Sequence[bytes], version: int) -> bytes:
    """Return the schema with number `version`, with the code declarations of the latest."""
    if version == len(schemas):
        return schemas[-1]
    return _merge_code_columns(schemas[version - 1], schemas[-1], _adopt_validation)


def _keep_spelling(column: Column, previous: Column) -> Column:
    if column.system and not previous.is_normalized_by_system:
        return replace(column, normalize=False)
    return column


def _adopt_validation(column: Column, latest: Column) -> Column:
    if column.is_normalized_by_system != latest.is_normalized_by_system:
        return column  # Of a withdrawn version, which the latest need not extend.
    return replace(column, pattern=latest.pattern, system=latest.system, normalize=latest.normalize)


@lru_cache(maxsize=16)
def _merge_code_columns(
    encoded: bytes, other_encoded: bytes, merge_column: Callable[[Column, Column], Column]
) -> bytes:
    """Return `encoded` itself if no column changes, so that it keeps its digest."""
    schema, other_schema = decode_cached_schema(encoded), decode_cached_schema(other_encoded)

    def merge_table(table: _Table, other: _Table | None) -> _Table:
        others = {column.name: column for column in other.columns} if other else {}
        columns = tuple(
            merge_column(column, others[column.name])
            if column.name in others
            and column.type == others[column.name].type in ("codes", "code")
            else column
            for column in table.columns
        )
        return replace(table, columns=columns)

    tables = tuple(merge_table(item, other_schema.find_table(item.name)) for item in schema.tables)
    merged = replace(merge_table(schema, other_schema), tables=tables)
    return encoded if merged == schema else encode_schema(merged)
