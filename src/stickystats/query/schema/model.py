"""A dataset's schema: its columns and event tables, in TOML and JSON."""

import re
from collections.abc import Callable
from decimal import Decimal
from functools import cached_property, lru_cache
from itertools import chain
from pathlib import Path
from typing import Any, Literal
from unicodedata import ucd_3_2_0

import msgspec
from msgspec.structs import replace

from stickystats.query.errors import InvalidRequest, quote_input, suggest_name
from stickystats.query.schema.columns import Column as Column
from stickystats.query.schema.columns import InvalidSchema as InvalidSchema
from stickystats.query.schema.columns import (
    build_column,
    check_column_extension,
    encode_columns,
    matches_pattern,
)
from stickystats.query.schema.event_tables import (
    DATE_COLUMNS,
    EventTable,
    build_event_tables,
    check_period_table,
    check_table_extension,
)

SCHEMA_FORMAT = 1
MAX_COLUMNS = 2000
# Each of a row's codes adds to a scan's duration. Far above the default, an analyst can measure it.
DEFAULT_MAX_ROW_CODES = 2000
MAX_ROW_CODES = 100_000
DEFAULT_MAX_EVENTS = 65_535
MAX_EVENTS = 1_000_000

_DATASET_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_COLUMN_NAME = re.compile(r"\w(?:[\w .-]{0,126}\w)?")
# `\w` follows the interpreter's Unicode version, and every replica must decode a schema alike. An
# encoded name may have any other character than ASCII punctuation, controls and invisible ones.
_NAME_CHARACTER = (
    r"[^\x00-/:-@\[-^`{-\xa9\xad\u061c\u1680\u180e\u2000-\u206f\u3000\ud800-\uf8ff\ufeff"
    r"\ufff0-\uffff\U000e0000-\U0010ffff]"
)
_ENCODED_COLUMN_NAME = re.compile(
    f"{_NAME_CHARACTER}(?:(?:{_NAME_CHARACTER}|[ .-]){{0,126}}{_NAME_CHARACTER})?"
)
_DIGEST = re.compile(r"[0-9a-f]{64}")


class Schema(msgspec.Struct, frozen=True, dict=True):
    dataset: str
    key: str
    columns: tuple[Column, ...]
    max_row_codes: int = DEFAULT_MAX_ROW_CODES  # In all columns together.
    tables: tuple[EventTable, ...] = ()
    observation_periods: str | None = None  # The name of one of `tables`.
    max_events: int = DEFAULT_MAX_EVENTS  # Per patient, in all tables together.
    excess_events: Literal["refuse", "thin"] = "refuse"
    vocabulary: str | None = None  # The pinned file's digest, in lower-case hex.

    @cached_property
    def _columns_by_name(self) -> dict[str, Column]:
        return {column.name.lower(): column for column in self.columns}

    @cached_property
    def _tables_by_name(self) -> dict[str, EventTable]:
        return {table.name.lower(): table for table in self.tables}

    def has_column(self, name: str) -> bool:
        return name.lower() in self._columns_by_name

    def get_column(self, name: str) -> Column:
        """Look up a column, ignoring case. Raises InvalidRequest with a suggestion."""
        column = self._columns_by_name.get(name.lower())
        if column is not None:
            return column
        if name.lower() == self.key.lower():
            raise InvalidRequest(f"column {self.key!r} is the key, which cannot be queried")
        suggestion = suggest_name(name, (column.name for column in self.columns))
        raise InvalidRequest(f"unknown column {quote_input(name)}; {suggestion}")

    def list_all_columns(self) -> list[Column]:
        """Return the columns of the patients' table and of every event table."""
        return list(chain(self.columns, *(table.columns for table in self.tables)))

    def is_event_column(self, name: str) -> bool:
        """Return whether an alias of some table has a column `name`, in any case."""
        names = [column.name.lower() for table in self.tables for column in table.columns]
        return bool(names) and name.lower() in {"end", *self.get_period_columns(), *names}

    def find_table(self, name: str) -> EventTable | None:
        """Look up an event table, ignoring case."""
        return self._tables_by_name.get(name.lower())

    def select_table(self, table: EventTable) -> "Schema":
        """Return the schema of a source of `table`: the key and the table's columns."""
        return Schema(self.dataset, self.key, table.columns)

    def get_period_columns(self) -> dict[str, Column]:
        """Return the columns that `observation_periods` adds to every event."""
        table = self.find_table(self.observation_periods or "")
        return {
            f"period_{column.name}": replace(column, name=f"period_{column.name}", nullable=True)
            for column in (table.columns if table else ())
            if column.name in DATE_COLUMNS
        }


class SchemaFields(msgspec.Struct, forbid_unknown_fields=True):
    dataset: str
    key: str
    columns: dict[str, Any]
    format: int = SCHEMA_FORMAT
    max_row_codes: int = DEFAULT_MAX_ROW_CODES
    events: dict[str, dict[str, Any]] = {}
    observation_periods: str | None = None
    max_events: int = DEFAULT_MAX_EVENTS
    excess_events: Literal["refuse", "thin"] = "refuse"
    vocabulary: str | None = None


# The encoding omits a setting that has its default, so that older schemas keep their digests.
SETTING_DEFAULTS = {
    field.name: field.default
    for field in msgspec.structs.fields(Schema)
    if not field.required and field.name != "tables"
}


def parse_schema(toml_text: str) -> Schema:
    """Parse a schema file's text. Raises InvalidSchema."""
    import tomllib

    schema = _read_schema(lambda: tomllib.loads(toml_text, parse_float=Decimal), is_encoded=False)
    for column in schema.list_all_columns():
        try:
            if column.sort_rank:
                raise InvalidSchema("only the coordinator sets the field 'sort_rank'; remove it")
            matches_pattern(column, "")  # Compiles the pattern.
        except InvalidSchema as error:
            raise InvalidSchema(f"invalid schema: column {column.name!r}: {error}") from None
    return schema


def load_schema(path: Path | str) -> Schema:
    return parse_schema(Path(path).read_text(encoding="utf-8-sig"))


def encode_schema(schema: Schema) -> bytes:
    """Return the schema as JSON with the structure of its TOML file."""
    fields = {"format": SCHEMA_FORMAT, "dataset": schema.dataset, "key": schema.key}
    for name, default in SETTING_DEFAULTS.items():
        if getattr(schema, name) != default:
            fields[name] = getattr(schema, name)
    fields["columns"] = encode_columns(schema.columns)
    if schema.tables:
        fields["events"] = {table.name: encode_columns(table.columns) for table in schema.tables}
    return msgspec.json.encode(fields)


def decode_schema(encoded: bytes) -> Schema:
    """Invert encode_schema. Raises InvalidSchema."""
    return _read_schema(
        lambda: msgspec.json.Decoder(float_hook=Decimal).decode(encoded), is_encoded=True
    )


decode_cached_schema = lru_cache(maxsize=16)(decode_schema)


def check_schema_extension(old: Schema, new: Schema, allows_reordering: bool = False) -> None:
    """Raise InvalidSchema unless `new` only adds tables, columns, values and code validation.

    Limits and the vocabulary may change, since no canonical form depends on them.
    With `allows_reordering`, new values and alternatives need not follow the old ones.
    """
    for field in ("dataset", "key"):
        if getattr(old, field) != getattr(new, field):
            raise InvalidSchema(
                f"{field} cannot change from {getattr(old, field)!r} to {getattr(new, field)!r}"
            )
    check_column_extension(old.columns, new.columns, allows_reordering)
    check_table_extension(old.tables, new.tables, allows_reordering)
    if old.observation_periods not in (None, new.observation_periods):
        raise InvalidSchema(f"observation_periods cannot change from {old.observation_periods!r}")
    if old.vocabulary and not new.vocabulary:
        raise InvalidSchema("vocabulary can be replaced, but not removed")


def _read_schema(decode: Callable[[], Any], *, is_encoded: bool) -> Schema:
    try:
        document = decode()
        if isinstance(document, dict) and document.get("format", SCHEMA_FORMAT) != SCHEMA_FORMAT:
            raise ValueError(
                f"format is {quote_input(document['format'])}, and this version of stickystats "
                f"reads format {SCHEMA_FORMAT}"
            )
        return _build_schema(msgspec.convert(document, SchemaFields), is_encoded)
    except (ValueError, ArithmeticError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidSchema(f"invalid schema: {error}") from None


def _fold_encoded_name(name: str) -> str:
    """As `str.lower`, but only for a name in Unicode 3.2, which every interpreter knows."""
    if name.isascii():
        return name.lower()
    return name if any(ucd_3_2_0.category(item) == "Cn" for item in name) else name.lower()


def _build_schema(fields: SchemaFields, is_encoded: bool) -> Schema:
    if not _DATASET_NAME.fullmatch(fields.dataset):
        raise ValueError(
            f"dataset {quote_input(fields.dataset)} must match {_DATASET_NAME.pattern}"
        )
    if not 1 <= len(fields.columns) <= MAX_COLUMNS:
        raise ValueError(f"expected 1 to {MAX_COLUMNS} columns, got {len(fields.columns)}")
    for name in (fields.key, *fields.columns):
        if not (_ENCODED_COLUMN_NAME if is_encoded else _COLUMN_NAME).fullmatch(name):
            raise ValueError(
                f"column name {quote_input(name)} must be 1 to 128 letters, digits and "
                "underscores, with spaces, dots and hyphens allowed between them"
            )
    columns: dict[str, Column] = {}
    for name, column_fields in fields.columns.items():
        folded_name = _fold_encoded_name(name) if is_encoded else name.lower()
        if folded_name in columns:
            raise ValueError(
                f"columns {columns[folded_name].name!r} and {name!r} differ only in case"
            )
        try:
            columns[folded_name] = build_column(name, column_fields)
            if columns[folded_name].type == "code":
                raise ValueError('under [columns], use type "codes", also for one code per row')
        except (ValueError, msgspec.MsgspecError) as error:
            raise ValueError(f"column {name!r}: {error}") from None
    if not 1 <= fields.max_row_codes <= MAX_ROW_CODES:
        raise ValueError(f"max_row_codes must be 1 to {MAX_ROW_CODES}, got {fields.max_row_codes}")
    if not 1 <= fields.max_events <= MAX_EVENTS:
        raise ValueError(f"max_events must be 1 to {MAX_EVENTS}, got {fields.max_events}")
    if fields.vocabulary is not None and not _DIGEST.fullmatch(fields.vocabulary):
        raise ValueError(
            f"vocabulary must be a digest of 64 lower-case hexadecimal digits, got "
            f"{quote_input(fields.vocabulary)}"
        )
    tables = build_event_tables(fields.events, fields.key, columns)
    if fields.observation_periods is not None:
        check_period_table(fields.observation_periods, tables)
    settings = {name: getattr(fields, name) for name in SETTING_DEFAULTS}
    return Schema(fields.dataset, fields.key, tuple(columns.values()), tables=tables, **settings)


def is_schema_subset(inner: Schema, outer: Schema) -> bool:
    """Return whether `outer` has every column and value of `inner`, in any order."""
    try:
        check_schema_extension(inner, outer, allows_reordering=True)
    except InvalidSchema:
        return False
    return True
