"""A dataset's schema: its columns and their declared domains, in TOML and JSON."""

import re
from collections.abc import Callable, Mapping
from decimal import Decimal
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any, Literal
from unicodedata import ucd_3_2_0

import msgspec

from stickystats.query.errors import InvalidRequest, quote_input, suggest_name
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.units import MAX_SCALE, ColumnType, convert_to_units, format_units

SCHEMA_FORMAT = 1
MAX_COLUMNS = 2000
MAX_CATEGORY_VALUES = 20_000
MAX_VALUE_LENGTH = 256
# Each of a row's codes adds to a scan's duration. Far above the default, an analyst can measure it.
DEFAULT_MAX_ROW_CODES = 2000
MAX_ROW_CODES = 100_000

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
_REQUIRED_FIELDS: dict[str, tuple[str, ...]] = {
    "integer": ("min", "max"),
    "decimal": ("scale", "min", "max"),
    "date": ("min", "max"),
    "boolean": (),
    "category": ("values",),
    "codes": (),
    "code": (),
}
_CODE_FIELDS = ("ignore_characters", "ignore_case", "pattern", "system", "normalize")
_OPTIONAL_FIELDS = {
    "integer": ("rare_outliers",),
    "decimal": ("rare_outliers",),
    "date": ("rare_outliers",),
    "category": ("rare_value",),
    "codes": _CODE_FIELDS,
    "code": (*_CODE_FIELDS, "domain"),
}


class InvalidSchema(ValueError):
    """A schema is malformed, or is not an extension of its predecessor."""


class Column(msgspec.Struct, frozen=True, dict=True):
    """`minimum` and `maximum` are inclusive and in units, for every type but codes."""

    name: str
    type: ColumnType
    nullable: bool = False
    minimum: int = 0
    maximum: int = 0
    scale: int = 0
    values: tuple[str, ...] = ()
    ignore_characters: str = ""
    ignore_case: bool = False
    pattern: str | None = None
    rare_value: str | None = None  # The one of `values` that rare undeclared values load as.
    rare_outliers: Literal["null"] | None = None  # What a few values outside the bounds load as.
    system: str | None = None  # A key of CODE_SYSTEMS.
    # If false, `system` only validates. Stored codes and draw identities then keep their spelling.
    normalize: bool = True
    domain: str | None = None  # Of a `code` column: its domain in the vocabulary, such as Drug.

    @property
    def is_normalized_by_system(self) -> bool:
        return self.system is not None and self.normalize

    @cached_property
    def value_indexes(self) -> dict[str, int]:
        return {value: index for index, value in enumerate(self.values)}

    @cached_property
    def _match_pattern(self) -> Callable[[bytes], object]:
        # RE2 runs in linear time: with backtracking, one code in a request could block a replica.
        import re2  # type: ignore[import-untyped]

        options = re2.Options()
        options.case_sensitive = not self.ignore_case
        options.never_capture = True
        options.log_errors = False
        try:
            match: Callable[[bytes], object] = re2.compile(self.pattern, options).fullmatch
        except re2.error as error:
            raise InvalidSchema(f"pattern is not a valid RE2 expression: {error}") from None
        return match


class Schema(msgspec.Struct, frozen=True, dict=True):
    dataset: str
    key: str
    columns: tuple[Column, ...]
    max_row_codes: int = DEFAULT_MAX_ROW_CODES  # In all columns together.

    @cached_property
    def _columns_by_name(self) -> dict[str, Column]:
        return {column.name.lower(): column for column in self.columns}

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


def matches_pattern(column: Column, code: str) -> bool:
    """Return whether the whole of a normalized code matches the column's pattern, if it has one."""
    return column.pattern is None or column._match_pattern(code.encode()) is not None


class _ColumnFields(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    type: str
    scale: int | None = None
    min: Any = None
    max: Any = None
    values: list[str] | None = None
    nullable: bool | None = None
    ignore_characters: str | None = None
    ignore_case: bool | None = None
    pattern: str | None = None
    rare_value: str | None = None
    rare_outliers: Literal["null"] | None = None
    system: str | None = None
    normalize: bool | None = None
    domain: str | None = None


class _SchemaFields(msgspec.Struct, forbid_unknown_fields=True):
    dataset: str
    key: str
    columns: dict[str, Any]
    format: int = SCHEMA_FORMAT
    max_row_codes: int = DEFAULT_MAX_ROW_CODES


def parse_schema(toml_text: str) -> Schema:
    """Parse a schema file's text. Raises InvalidSchema."""
    import tomllib

    schema = _read_schema(lambda: tomllib.loads(toml_text, parse_float=Decimal), is_encoded=False)
    for column in schema.columns:
        try:
            matches_pattern(column, "")  # Compiles the pattern.
        except InvalidSchema as error:
            raise InvalidSchema(f"invalid schema: column {column.name!r}: {error}") from None
    return schema


def parse_column(name: str, fields: Mapping[str, Any]) -> Column:
    """Parse one declaration of any type, as TOML decodes it. Raises ValueError."""
    column = _build_column(name, msgspec.convert(fields, _ColumnFields))
    matches_pattern(column, "")  # Compiles the pattern.
    return column


def load_schema(path: Path | str) -> Schema:
    return parse_schema(Path(path).read_text(encoding="utf-8-sig"))


def encode_schema(schema: Schema) -> bytes:
    """Return the schema as JSON with the structure of its TOML file."""
    columns = {column.name: _get_column_fields(column) for column in schema.columns}
    fields = {"format": SCHEMA_FORMAT, "dataset": schema.dataset, "key": schema.key}
    if schema.max_row_codes != DEFAULT_MAX_ROW_CODES:
        fields["max_row_codes"] = schema.max_row_codes
    return msgspec.json.encode(fields | {"columns": columns})


def decode_schema(encoded: bytes) -> Schema:
    """Invert encode_schema. Raises InvalidSchema."""
    return _read_schema(
        lambda: msgspec.json.Decoder(float_hook=Decimal).decode(encoded), is_encoded=True
    )


decode_cached_schema = lru_cache(maxsize=16)(decode_schema)


def check_schema_extension(old: Schema, new: Schema, allows_reordering: bool = False) -> None:
    """Raise InvalidSchema unless `new` only adds columns, category values and code validation.

    With `allows_reordering`, new values and alternatives need not follow the old ones.
    """
    for field in ("dataset", "key"):
        if getattr(old, field) != getattr(new, field):
            raise InvalidSchema(
                f"{field} cannot change from {getattr(old, field)!r} to {getattr(new, field)!r}"
            )
    new_columns = {column.name: column for column in new.columns}
    for column in old.columns:
        if column.name not in new_columns:
            raise InvalidSchema(f"column {column.name!r} cannot be removed or renamed")
        old_fields = _get_column_fields(column)
        new_fields = _get_column_fields(new_columns[column.name])
        if allows_reordering and new_fields.values and {*column.values} <= {*new_fields.values}:
            new_fields.values = list(column.values)
        if allows_reordering and f"|{column.pattern}|" in f"|{new_fields.pattern or ''}|":
            new_fields.pattern = column.pattern
        if new_fields.values:
            del new_fields.values[len(column.values) :]
        if column.pattern is None or (new_fields.pattern or "").startswith(column.pattern + "|"):
            new_fields.pattern = column.pattern  # No canonical form depends on the pattern.
        if not (column.is_normalized_by_system or new_columns[column.name].is_normalized_by_system):
            new_fields.system, new_fields.normalize = old_fields.system, old_fields.normalize
        for field in _ColumnFields.__struct_fields__:
            if getattr(old_fields, field) != getattr(new_fields, field):
                raise InvalidSchema(
                    f"column {column.name!r}: {field} cannot change; a new schema version may "
                    "only add columns and append category values, a code system, a first "
                    "pattern, or alternatives to a pattern"
                )


def _read_schema(decode: Callable[[], Any], *, is_encoded: bool) -> Schema:
    try:
        document = decode()
        if isinstance(document, dict) and document.get("format", SCHEMA_FORMAT) != SCHEMA_FORMAT:
            raise ValueError(
                f"format is {quote_input(document['format'])}, and this version of stickystats "
                f"reads format {SCHEMA_FORMAT}"
            )
        return _build_schema(msgspec.convert(document, _SchemaFields), is_encoded)
    except (ValueError, ArithmeticError, RecursionError, msgspec.MsgspecError) as error:
        raise InvalidSchema(f"invalid schema: {error}") from None


def _fold_encoded_name(name: str) -> str:
    """As `str.lower`, but only for a name in Unicode 3.2, which every interpreter knows."""
    if name.isascii():
        return name.lower()
    return name if any(ucd_3_2_0.category(item) == "Cn" for item in name) else name.lower()


def _build_schema(fields: _SchemaFields, is_encoded: bool) -> Schema:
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
            columns[folded_name] = _build_column(
                name, msgspec.convert(column_fields, _ColumnFields)
            )
            if columns[folded_name].type == "code":
                raise ValueError('under [columns], use type "codes", also for one code per row')
        except (ValueError, msgspec.MsgspecError) as error:
            raise ValueError(f"column {name!r}: {error}") from None
    if not 1 <= fields.max_row_codes <= MAX_ROW_CODES:
        raise ValueError(f"max_row_codes must be 1 to {MAX_ROW_CODES}, got {fields.max_row_codes}")
    return Schema(fields.dataset, fields.key, tuple(columns.values()), fields.max_row_codes)


def _build_column(name: str, fields: _ColumnFields) -> Column:
    _check_field_presence(fields)
    column_type: Any = fields.type
    nullable = bool(fields.nullable)
    if column_type == "boolean":
        return Column(name, "boolean", nullable, 0, 1)
    if column_type == "category":
        values = _read_category_values(fields.values or [])
        if fields.rare_value not in (None, *values):
            raise ValueError(f"rare_value {quote_input(fields.rare_value)} must be one of values")
        return Column(
            name,
            "category",
            nullable,
            0,
            len(values) - 1,
            values=values,
            rare_value=fields.rare_value,
        )
    if column_type in ("codes", "code"):
        return _build_code_column(name, column_type, fields)
    scale = fields.scale or 0
    if not 0 <= scale <= MAX_SCALE:
        raise ValueError(f"scale must be 0 to {MAX_SCALE}, got {scale}")
    minimum = convert_to_units(fields.min, column_type, scale)
    maximum = convert_to_units(fields.max, column_type, scale)
    if minimum > maximum:
        raise ValueError(f"min {fields.min} exceeds max {fields.max}")
    if fields.rare_outliers and not nullable:
        raise ValueError('rare_outliers = "null" requires nullable = true')
    return Column(
        name, column_type, nullable, minimum, maximum, scale, rare_outliers=fields.rare_outliers
    )


def _build_code_column(name: str, column_type: ColumnType, fields: _ColumnFields) -> Column:
    ignored = fields.ignore_characters or ""
    if "*" in ignored or "|" in ignored or len(ignored) > 32:
        raise ValueError("ignore_characters must be at most 32 characters, without * and |")
    if fields.system is not None and fields.system not in CODE_SYSTEMS:
        raise ValueError(
            f"unknown system {quote_input(fields.system)}; expected one of "
            f"{', '.join(CODE_SYSTEMS)}, or for other codes a pattern"
        )
    if fields.system is None and fields.normalize is not None:
        raise ValueError("the field 'normalize' requires the field 'system'")
    return Column(
        name,
        column_type,
        nullable=column_type == "code" and bool(fields.nullable),  # In `codes`, null means none.
        ignore_characters=ignored,
        ignore_case=bool(fields.ignore_case),
        pattern=fields.pattern,
        system=fields.system,
        normalize=fields.normalize is not False,
        domain=fields.domain,
    )


def _check_field_presence(fields: _ColumnFields) -> None:
    required = _REQUIRED_FIELDS.get(fields.type)
    if required is None:
        suggestion = suggest_name(fields.type, _REQUIRED_FIELDS)
        raise ValueError(f"unknown type {quote_input(fields.type)}; {suggestion}")
    allowed = ("type", "nullable", *required, *_OPTIONAL_FIELDS.get(fields.type, ()))
    for field in fields.__struct_fields__:
        is_present = getattr(fields, field) is not None
        if field in required and not is_present:
            raise ValueError(f"type {fields.type} requires the field {field!r}")
        if is_present and field not in allowed:
            raise ValueError(f"type {fields.type} does not take the field {field!r}")


def _read_category_values(declared_values: list[str]) -> tuple[str, ...]:
    if not 1 <= len(declared_values) <= MAX_CATEGORY_VALUES:
        raise ValueError(f"expected 1 to {MAX_CATEGORY_VALUES} values, got {len(declared_values)}")
    values: dict[str, None] = {}
    # Loading strips every field, so a value with outer whitespace could never match.
    for value in map(str.strip, declared_values):
        if not 1 <= len(value) <= MAX_VALUE_LENGTH or "\0" in value:
            raise ValueError(
                f"value {quote_input(value)} must be 1 to {MAX_VALUE_LENGTH} characters, "
                "without NUL"
            )
        if value in values:
            raise ValueError(f"duplicate value {quote_input(value)}")
        values[value] = None
    return tuple(values)


def _get_column_fields(column: Column) -> _ColumnFields:
    fields = _ColumnFields(
        column.type,
        scale=column.scale if column.type == "decimal" else None,
        values=list(column.values) or None,
        nullable=column.nullable or None,
        ignore_characters=column.ignore_characters or None,
        ignore_case=column.ignore_case or None,
        pattern=column.pattern,
        rare_value=column.rare_value,
        rare_outliers=column.rare_outliers,
        system=column.system,
        domain=column.domain,
        normalize=None if column.normalize else False,
    )
    if "min" in _REQUIRED_FIELDS[column.type]:
        texts = [
            format_units(x, column.type, column.scale) for x in (column.minimum, column.maximum)
        ]
        fields.min, fields.max = (
            texts if column.type == "date" else [msgspec.Raw(text.encode()) for text in texts]
        )
    return fields


def is_schema_subset(inner: Schema, outer: Schema) -> bool:
    """Return whether `outer` has every column and value of `inner`, in any order."""
    try:
        check_schema_extension(inner, outer, allows_reordering=True)
    except InvalidSchema:
        return False
    return True
