"""The declarations of a query's input tables: the `--inputs` file, or else the schema's columns."""

import datetime
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass, replace
from decimal import Decimal
from pathlib import Path
from typing import Any

import msgspec

from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.schema.columns import parse_column
from stickystats.query.schema.model import Column, Schema
from stickystats.store.options import LoadError

# The bounds of a timestamp that declares none. They exclude the usual markers of a missing value.
MIN_TIMESTAMP = datetime.date(1901, 1, 1)
MAX_TIMESTAMP = datetime.date(2299, 12, 31)

_SCHEMA_TYPES = ("integer", "decimal", "date", "boolean", "category", "code", "codes")
_FIELDS_BY_TYPE = {
    "identifier": ("nullable", "null", "references", "pattern", "optional"),
    "timestamp": ("nullable", "null", "min", "max", "optional"),
    "text": ("nullable", "null", "optional"),
    "ignored": (),
    "undecided": ("reason", "nullable", "optional"),
}


@dataclass(frozen=True)
class InputColumn:
    name: str
    type: str
    nullable: bool = False
    domain: Column | None = None  # None for an identifier and for text. A timestamp's is a date's.
    null_tokens: tuple[str, ...] = ()
    references: tuple[str, str] | None = None  # The names of a table and of its identifier.
    is_optional: bool = False  # Whether a file may lack the column, which is then null.
    key_pattern: str | None = None  # Of an identifier.
    undecided_reason: str | None = None  # If set, the type is text, and a query cannot read it.


@dataclass(frozen=True)
class InputTable:
    name: str
    columns: tuple[InputColumn, ...]  # Those that the query sees.
    ignored_names: tuple[str, ...] | None  # None ignores every other column.

    def list_identifiers(self) -> list[InputColumn]:
        return [column for column in self.columns if column.type == "identifier"]


class _InputFields(msgspec.Struct):
    type: str
    nullable: bool = False
    null: list[Any] = []
    references: str | None = None
    pattern: str | None = None
    optional: bool = False
    reason: str = "its values have several readings"


def load_inputs(path: Path) -> dict[str, InputTable]:
    try:
        return parse_inputs(path.read_text("utf-8-sig"))
    except (OSError, ValueError) as error:
        raise LoadError(f"--inputs {path}: {error}") from None


def parse_inputs(toml_text: str) -> dict[str, InputTable]:
    """Return the tables by their names in lower case. Raises ValueError."""
    tables: dict[str, InputTable] = {}
    for name, declarations in tomllib.loads(toml_text, parse_float=Decimal).items():
        if name.lower() in tables:
            raise ValueError(f"table {name!r} is declared twice, ignoring case")
        tables[name.lower()] = _parse_table(name, declarations)
    return {
        name: replace(
            table,
            columns=tuple(_resolve_reference(table, column, tables) for column in table.columns),
        )
        for name, table in tables.items()
    }


def list_schema_columns(schema: Schema, key_pattern: str | None) -> list[InputColumn]:
    """Return the columns that an input can have without `--inputs`."""
    key = InputColumn(schema.key, "identifier", key_pattern=key_pattern)
    return [key] * (not schema.has_column(schema.key)) + [
        InputColumn(column.name, column.type, column.nullable, column) for column in schema.columns
    ]


def _parse_table(table_name: str, declarations: object) -> InputTable:
    if not isinstance(declarations, dict):
        raise ValueError(
            f"{table_name!r} is not a table; write [TABLE], and below it one "
            'COLUMN = { type = "..." } per column'
        )
    columns: dict[str, InputColumn] = {}
    for name, fields in declarations.items():
        try:
            if not name or name.lower() in columns:
                raise ValueError("the name is empty or is declared twice, ignoring case")
            columns[name.lower()] = _parse_input_column(name, fields)
        except (ValueError, ArithmeticError, msgspec.MsgspecError) as error:
            raise ValueError(f"table {table_name!r}, column {name!r}: {error}") from None
    return InputTable(
        table_name,
        tuple(column for column in columns.values() if column.type != "ignored"),
        tuple(column.name for column in columns.values() if column.type == "ignored"),
    )


def _parse_input_column(name: str, declaration: Mapping[str, Any]) -> InputColumn:
    fields = msgspec.convert(declaration, _InputFields)
    domain_fields = {
        field: value for field, value in declaration.items() if field not in ("null", "optional")
    }
    domain = None
    if fields.references is not None and fields.type != "identifier":
        raise ValueError('references requires type = "identifier"')
    if fields.type in _SCHEMA_TYPES:
        domain = parse_column(name, domain_fields)
    elif fields.type not in _FIELDS_BY_TYPE:
        suggestion = suggest_name(fields.type, [*_SCHEMA_TYPES, *_FIELDS_BY_TYPE])
        raise ValueError(f"unknown type {quote_input(fields.type)}; {suggestion}")
    elif unknown_fields := declaration.keys() - {"type", *_FIELDS_BY_TYPE[fields.type]}:
        raise ValueError(f"type {fields.type} does not take the field {min(unknown_fields)!r}")
    elif fields.type == "timestamp":
        bounds = {"min": MIN_TIMESTAMP, "max": MAX_TIMESTAMP}
        domain = parse_column(name, bounds | domain_fields | {"type": "date"})
    elif fields.type == "undecided":
        return InputColumn(
            name, "text", True, is_optional=fields.optional, undecided_reason=fields.reason
        )
    if fields.optional and not (fields.nullable or fields.type == "codes"):
        raise ValueError("optional = true requires nullable = true")
    if fields.null and "=" in name:
        raise ValueError("null requires a column name without '='; write '_' in its place")
    tokens = tuple(str(token).strip() for token in fields.null)
    references = None if fields.references is None else (fields.references, "")
    key_pattern = None if domain else fields.pattern
    return InputColumn(
        name, fields.type, fields.nullable, domain, tokens, references, fields.optional, key_pattern
    )


def _resolve_reference(
    table: InputTable, column: InputColumn, tables: Mapping[str, InputTable]
) -> InputColumn:
    """Replace `TABLE` or `TABLE.COLUMN` with the declared names of both."""
    if column.references is None:
        return column
    text = column.references[0]
    prefix = f"table {table.name!r}, column {column.name!r}: references = {text!r}"
    table_name, column_name = text.lower(), ""
    if table_name not in tables:
        table_name, _, column_name = table_name.rpartition(".")
    if (target := tables.get(table_name)) is None:
        raise ValueError(f"{prefix} is not a declared table; {suggest_name(text, tables)}")
    identifiers = [other for other in target.list_identifiers() if other is not column]
    expected_name = column_name or column.name.lower()
    candidates = [other for other in identifiers if other.name.lower() == expected_name]
    if not (candidates or column_name):
        candidates = [other for other in identifiers if not other.references] or identifiers
    if len(candidates) != 1:
        raise ValueError(
            f"{prefix} must select one identifier, and that table has "
            f'{[other.name for other in identifiers]}; write "{target.name}.COLUMN"'
        )
    return replace(column, references=(target.name, candidates[0].name))
