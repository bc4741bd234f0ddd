"""Options, progress reports and errors shared by every step of a load."""

import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

DateOrder = Literal["dmy", "mdy", "ymd"]
DecimalSeparator = Literal[".", ","]


class LoadError(ValueError):
    """The sources cannot be loaded. The message may quote records, so it stays at the site."""


class LoadOptions(msgspec.Struct, frozen=True, kw_only=True):
    """How to read the sources. Error messages name the command-line flag beside each field."""

    event_paths: tuple[tuple[str, Path], ...] = ()  # --events, each a table's name and a path
    omop_directory: Path | None = None  # --omop
    missing_tables: tuple[str, ...] = ()  # --missing-table
    event_ids: tuple[str, ...] = ()  # --event-id, each TABLE=FIELD,FIELD...
    invalid_events: Literal["error", "drop"] = "error"  # --invalid-events
    null_tokens: tuple[str, ...] = ()  # --null, each TOKEN or COLUMN=TOKEN
    exact_spelling_columns: tuple[str, ...] = ()  # --exact-spelling
    key_pattern: str | None = None  # --key-pattern
    invalid: Literal["error", "null"] = "error"  # --invalid
    sql_file: Path | None = None  # --sql
    inputs_file: Path | None = None  # --inputs
    delimiter: str | None = None  # --delimiter
    quoting: Literal["double", "none"] | None = None  # --quoting
    decimal_separator: DecimalSeparator | None = None  # --decimal-separator
    date_order: DateOrder | None = None  # --date-order
    encoding: str = "utf-8"  # --encoding
    threads: int = min(4, os.cpu_count() or 1)  # --threads
    memory_limit_bytes: int = 2 << 30  # --memory-limit
    limits_row_codes: bool = True  # Whether the schema's max_row_codes applies.
    # For a snapshot id that is bound: its fingerprint replaces the checks of keys and codes.
    is_rebinding: bool = False
    # For an id that 0.7.0 bound: it ignored procedure_end_date and a days_supply outside the
    # schema, gave an observation period a default end, and a visit without a concept id a null
    # visit_code.
    has_first_omop_ends: bool = False

    def list_event_id_fields(self, table_name: str) -> list[str]:
        """Return the fields that `event_ids` declares for the table."""
        return [
            field.strip()
            for name, _, fields in (argument.partition("=") for argument in self.event_ids)
            if name.lower() == table_name.lower()
            for field in fields.split(",")
        ]

    def __post_init__(self) -> None:
        for argument in self.event_ids:
            if not re.fullmatch(r"[^=]+=[^,]+(,[^,]+)*", argument):
                raise LoadError(f"--event-id must be TABLE=FIELD, not {argument!r}")
        if self.inputs_file is not None and self.sql_file is None:
            raise LoadError("--inputs declares the tables of a query, so it requires --sql")
        if self.threads < 1:
            raise LoadError(f"--threads must be at least 1, not {self.threads}")
        if self.memory_limit_bytes < 256 << 20:
            raise LoadError(
                f"--memory-limit must be at least 256 MiB, not {self.memory_limit_bytes} bytes"
            )
        if self.delimiter is not None and not (
            len(self.delimiter) == 1 and self.delimiter.isascii() and self.delimiter not in '"\r\n'
        ):
            raise LoadError(f"--delimiter must be one ASCII character, not {self.delimiter!r}")
        for flag, value, choices in (
            ("--invalid", self.invalid, ("error", "null")),
            ("--invalid-events", self.invalid_events, ("error", "drop")),
            ("--quoting", self.quoting, ("double", "none")),
            ("--decimal-separator", self.decimal_separator, (".", ",")),
            ("--date-order", self.date_order, ("dmy", "mdy", "ymd")),
        ):
            if value is not None and value not in choices:
                raise LoadError(f"{flag} must be one of {choices}, not {value!r}")
        try:
            "".encode(self.encoding)
        except LookupError:
            raise LoadError(f"--encoding {self.encoding!r} is not a known encoding") from None


class Progress(msgspec.Struct, frozen=True):
    """The position within one stage of a load. `total` is None when it is not known."""

    stage: Literal["read", "fingerprint", "write", "read_events", "sort_events", "write_events"]
    completed: int
    total: int | None


ProgressCallback = Callable[[Progress], None]


def ignore_progress(progress: Progress) -> None:
    """The callback for callers that display no progress."""
