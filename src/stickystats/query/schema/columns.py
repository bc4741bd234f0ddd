"""The declaration of one column, of the patients' table or of an event table."""

from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import Any, Literal

import msgspec

from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.units import MAX_SCALE, ColumnType, convert_to_units, format_units

MAX_CATEGORY_VALUES = 20_000
MAX_VALUE_LENGTH = 256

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
    # Of an event table's column. Only the coordinator sets it; see `event_order`.
    sort_rank: int = 0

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


def matches_pattern(column: Column, code: str) -> bool:
    """Return whether the whole of a normalized code matches the column's pattern, if it has one."""
    return column.pattern is None or column._match_pattern(code.encode()) is not None


class ColumnFields(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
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
    sort_rank: int | None = None


def parse_column(name: str, fields: Mapping[str, Any]) -> Column:
    """Parse one declaration of any type, as TOML decodes it. Raises ValueError."""
    column = build_column(name, fields)
    matches_pattern(column, "")  # Compiles the pattern.
    return column


def encode_columns(columns: Sequence[Column]) -> dict[str, object]:
    """Return the declarations by name, for msgspec's JSON encoder."""
    return {column.name: _get_column_fields(column) for column in columns}


def check_column_extension(
    old: Sequence[Column], new: Sequence[Column], allows_reordering: bool
) -> None:
    """Raise InvalidSchema unless `new` only adds columns, category values and code validation."""
    new_columns = {column.name: column for column in new}
    for column in old:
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
        new_fields.domain = column.domain  # It only validates requests.
        new_fields.sort_rank = old_fields.sort_rank  # It can differ in a version that was lost.
        for field in ColumnFields.__struct_fields__:
            if getattr(old_fields, field) != getattr(new_fields, field):
                raise InvalidSchema(
                    f"column {column.name!r}: {field} cannot change; a new schema version may "
                    "only add columns and append category values, a code system, a first "
                    "pattern, or alternatives to a pattern"
                )


def build_column(name: str, declaration: object) -> Column:
    """As `parse_column`, but without compiling the pattern."""
    fields = msgspec.convert(declaration, ColumnFields)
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


def _build_code_column(name: str, column_type: ColumnType, fields: ColumnFields) -> Column:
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


def _check_field_presence(fields: ColumnFields) -> None:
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


def _get_column_fields(column: Column) -> ColumnFields:
    fields = ColumnFields(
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
        sort_rank=column.sort_rank or None,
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
