"""Declarations of event tables."""

import re
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from stickystats.query.canonical.predicate import KEYWORDS
from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.events import limits
from stickystats.query.schema.model import Column, InvalidSchema, Schema, parse_column

DATE_COLUMNS = ("start", "end")
PERIOD_COLUMNS = ("period_start", "period_end")
# ASCII, so that no name's validity or case folding depends on the interpreter's Unicode version.
NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,127}")


class EventTable(msgspec.Struct, frozen=True):
    """`columns` are as declared: `start`, optionally `end`, and any scalar columns."""

    name: str
    columns: tuple[Column, ...]


class EventSchema(msgspec.Struct, frozen=True):
    patients: Schema
    tables: tuple[EventTable, ...] = ()
    observation_periods: str | None = None
    max_events: int = limits.DEFAULT_MAX_EVENTS  # Per patient, in all tables together.

    def find_table(self, name: str) -> EventTable | None:
        """Look up a table, ignoring case."""
        return next((table for table in self.tables if table.name.lower() == name.lower()), None)

    def get_period_columns(self) -> dict[str, Column]:
        """Return the columns that `observation_periods` adds to every event."""
        table = self.find_table(self.observation_periods or "")
        return {
            f"period_{column.name}": replace(column, name=f"period_{column.name}", nullable=True)
            for column in (table.columns if table else ())
            if column.name in DATE_COLUMNS
        }


class _EventFields(msgspec.Struct, forbid_unknown_fields=True):
    events: dict[str, dict[str, Any]] = {}
    observation_periods: str | None = None
    max_events: int = limits.DEFAULT_MAX_EVENTS


def build_event_schema(patients: Schema, document: Mapping[str, Any]) -> EventSchema:
    """`document` has a schema file's `events`, `observation_periods` and `max_events`.

    Raises InvalidSchema.
    """
    try:
        fields = msgspec.convert(document, _EventFields)
        if not 1 <= fields.max_events <= limits.MAX_EVENTS:
            raise ValueError(
                f"max_events must be 1 to {limits.MAX_EVENTS}, got {fields.max_events}"
            )
        if len(fields.events) > limits.MAX_TABLES:
            raise ValueError(
                f"expected at most {limits.MAX_TABLES} event tables, got {len(fields.events)}"
            )
        check_names(fields.events, "event table")
        tables = tuple([_build_table(*item, patients) for item in fields.events.items()])
        if fields.observation_periods is not None:
            _check_period_table(fields.observation_periods, tables)
    except (ValueError, ArithmeticError, msgspec.MsgspecError) as error:
        raise InvalidSchema(f"invalid schema: {error}") from None
    return EventSchema(patients, tables, fields.observation_periods, fields.max_events)


def check_names(
    names: Iterable[str], description: str, error_type: type[ValueError] = ValueError
) -> None:
    """Raise `error_type` unless `names` are identifiers that differ in more than case."""
    by_lower_case: dict[str, str] = {}
    for name in names:
        if not NAME.fullmatch(name) or name.upper() in KEYWORDS:
            raise error_type(
                f"{description} name {quote_input(name)} must be 1 to 128 ASCII letters, digits "
                "and underscores, and must neither start with a digit nor be a keyword"
            )
        if (other := by_lower_case.setdefault(name.lower(), name)) != name:
            raise error_type(f"{description} names {other!r} and {name!r} differ only in case")


def _build_table(name: str, declarations: dict[str, Any], patients: Schema) -> EventTable:
    try:
        if patients.has_column(name):
            raise ValueError("a column under [columns] has the same name")
        if "start" not in declarations:
            raise ValueError("the date column 'start' is required")
        if len(declarations) > limits.MAX_TABLE_COLUMNS:
            raise ValueError(
                f"expected at most {limits.MAX_TABLE_COLUMNS} columns, got {len(declarations)}"
            )
        check_names(declarations, "column")
        columns = [_build_column(*item, patients.key) for item in declarations.items()]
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
        column = parse_column(name, declaration)
        if column.type == "codes":
            raise ValueError('an event has one value per column; use type "code"')
        if name in DATE_COLUMNS and column.type != "date":
            raise ValueError(f"expected type date, got {column.type}")
        if name == "start" and column.nullable:
            raise ValueError("an event's start cannot be nullable")
    except (ValueError, msgspec.MsgspecError) as error:
        raise ValueError(f"column {name!r}: {error}") from None
    return column


def _check_period_table(name: str, tables: tuple[EventTable, ...]) -> None:
    by_name = {table.name: table for table in tables}
    if name not in by_name:
        advice = suggest_name(name, by_name) if tables else "declare it under [events]"
        raise ValueError(f"observation_periods: unknown event table {quote_input(name)}; {advice}")
    if not any(column.name == "end" and not column.nullable for column in by_name[name].columns):
        raise ValueError(
            f"observation_periods: event table {name!r} needs a column 'end' that is not nullable"
        )
