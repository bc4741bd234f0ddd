"""Declarations of event tables."""

from collections.abc import Container, Mapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.schema.columns import (
    Column,
    InvalidSchema,
    build_column,
    check_column_extension,
)
from stickystats.query.schema.names import check_names

MAX_TABLES = 64
MAX_TABLE_COLUMNS = 64
DATE_COLUMNS = ("start", "end")
PERIOD_COLUMNS = ("period_start", "period_end")


class EventTable(msgspec.Struct, frozen=True):
    """`columns` are as declared: `start`, optionally `end`, and any scalar columns."""

    name: str
    columns: tuple[Column, ...]

    @property
    def has_end(self) -> bool:
        return any(column.name == "end" for column in self.columns)


def build_event_tables(
    declarations: Mapping[str, dict[str, Any]], key: str, column_names: Container[str]
) -> tuple[EventTable, ...]:
    """`column_names` are those of the patients' table, in lower case. Raises ValueError."""
    if len(declarations) > MAX_TABLES:
        raise ValueError(f"expected at most {MAX_TABLES} event tables, got {len(declarations)}")
    check_names(declarations, "event table")
    return tuple([_build_table(*item, key, column_names) for item in declarations.items()])


def check_table_extension(
    old: Sequence[EventTable], new: Sequence[EventTable], allows_reordering: bool
) -> None:
    """Raise InvalidSchema unless `new` only adds tables and extends their columns."""
    new_tables = {table.name: table for table in new}
    for table in old:
        if table.name not in new_tables:
            raise InvalidSchema(f"event table {table.name!r} cannot be removed or renamed")
        try:
            check_column_extension(table.columns, new_tables[table.name].columns, allows_reordering)
            if new_tables[table.name].has_end and not table.has_end:
                raise InvalidSchema(
                    "column 'end' cannot be added, since existing statistics read it as 'start'; "
                    "add a date column with another name, or a new table"
                )
        except InvalidSchema as error:
            raise InvalidSchema(f"event table {table.name!r}: {error}") from None


def get_order_key(column: Column) -> tuple[int, str]:
    """Events with equal dates are ordered by their other columns, in the order of this key."""
    return column.sort_rank, column.name


def find_code_column(columns: Sequence[Column]) -> Column | None:
    """Return the column that `table[code_set]` reads."""
    columns = [column for column in columns if column.type == "code"]
    columns = [column for column in columns if column.name.lower() == "code"] or columns
    return columns[0] if len(columns) == 1 else None


def check_code_column_extension(old: Sequence[EventTable], new: Sequence[EventTable]) -> None:
    """Raise InvalidSchema if `new`, an extension of `old`, changes what `table[code_set]` reads."""
    new_columns = {table.name: find_code_column(table.columns) for table in new}
    for table in old:
        old_column, new_column = find_code_column(table.columns), new_columns[table.name]
        if old_column and (new_column is None or new_column.name != old_column.name):
            raise InvalidSchema(
                f"event table {table.name!r}: a code column cannot be added, since "
                f"{table.name}[code_set] in requests and saved cohorts would no longer read "
                f"{old_column.name!r}; add a new table"
            )


def _build_table(
    name: str, declarations: dict[str, Any], key: str, column_names: Container[str]
) -> EventTable:
    try:
        if name.lower() in column_names:
            raise ValueError("a column under [columns] has the same name")
        if "start" not in declarations:
            raise ValueError("the date column 'start' is required")
        if len(declarations) > MAX_TABLE_COLUMNS:
            raise ValueError(
                f"expected at most {MAX_TABLE_COLUMNS} columns, got {len(declarations)}"
            )
        check_names(declarations, "column")
        columns = [_build_column(*item, key) for item in declarations.items()]
    except ValueError as error:
        raise ValueError(f"event table {name!r}: {error}") from None
    return EventTable(name, tuple(columns))


def _build_column(name: str, declaration: Mapping[str, Any], key: str) -> Column:
    try:
        if name.lower() == key.lower():
            raise ValueError("this is the key, which every event table has without a declaration")
        if name.lower() in PERIOD_COLUMNS:
            raise ValueError("this name is reserved for the event's observation period")
        if name.lower() in DATE_COLUMNS and name not in DATE_COLUMNS:
            raise ValueError(f"write this name as {name.lower()!r}")
        fields = dict(msgspec.convert(declaration, dict[str, Any]))
        sort_rank = msgspec.convert(fields.pop("sort_rank", 0), int)
        column = replace(build_column(name, fields), sort_rank=sort_rank)
        if column.type == "codes":
            raise ValueError('an event has one value per column; use type "code"')
        if name in DATE_COLUMNS and column.type != "date":
            raise ValueError(f"expected type date, got {column.type}")
        if name == "start" and column.nullable:
            raise ValueError("an event's start cannot be nullable")
    except (ValueError, msgspec.MsgspecError) as error:
        raise ValueError(f"column {name!r}: {error}") from None
    return column


def check_period_table(name: str, tables: tuple[EventTable, ...]) -> None:
    by_name = {table.name: table for table in tables}
    if name not in by_name:
        advice = suggest_name(name, by_name) if tables else "declare it under [events]"
        raise ValueError(f"observation_periods: unknown event table {quote_input(name)}; {advice}")
    if not any(column.name == "end" and not column.nullable for column in by_name[name].columns):
        raise ValueError(
            f"observation_periods: event table {name!r} needs a column 'end' that is not nullable"
        )
