"""Refusing a query whose result depends on how staging merged, renamed or omitted columns."""

import re
from pathlib import Path

from stickystats.store.ingest.csv_source import CsvSource
from stickystats.store.ingest.source import Source
from stickystats.store.ingest.spelling import convert_to_identifier, fold_name
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.text_formats import MONTH_NAME
from stickystats.store.ingest.sql.tokens import Query
from stickystats.store.ingest.sql.views import get_column_names
from stickystats.store.options import LoadError

_PART_NUMBER = re.compile(  # Also a month's name, and a UUID's groups.
    rf"(?i:(?<![a-z]){MONTH_NAME}(?![a-z]))|part|[a-f]*\d[\da-f]*|\b[a-f]{{4}}\b|[\W_]"
)


def check_columns(name: str, view: StagedView, query: Query, required_names: list[str]) -> None:
    """Raises LoadError. `required_names` are the schema's key and columns."""
    if name not in query.union_views:
        _check_parts(name, view, required_names)
    if name.lower() in query.positional_names:
        for source in view.sources:
            _check_unnamed_columns(source)
    for pattern in sorted(query.column_patterns):
        _check_column_pattern(view, pattern)


def _check_parts(name: str, view: StagedView, required_names: list[str]) -> None:
    """A part has the first file's columns, or most of them and its name with another number."""
    if all(set(map(fold_name, required_names)) <= get_column_names(it) for it in view.sources):
        return  # A direct load also reads every file.
    first, *others = view.sources
    for other in others:
        first_names, other_names = get_column_names(first), get_column_names(other)
        differences = sorted(first_names ^ other_names)
        stems = {_PART_NUMBER.sub("", Path(it.name).name.split(".")[0]) for it in (first, other)}
        if differences and (len(stems) > 1 or len(differences) >= len(first_names & other_names)):
            raise LoadError(
                f"{first.name} and {other.name} both belong to the table {name}, but only one has "
                f"each of the columns {differences}; if one is not a part of it, move it or start "
                "its name with _, and otherwise export the same columns, or read the files with "
                "union_by_name = true"
            )


def _check_unnamed_columns(source: Source) -> None:
    headers = source.column_names
    for index, header in enumerate(headers):
        if not fold_name(header):
            is_trailing = not any(headers[index:])
            if is_trailing and isinstance(source, CsvSource) and not source.has_fields(index):
                return  # A trailing delimiter is no column.
            raise LoadError(
                f"{source.name}: a query cannot read column {index + 1}, whose header {header!r} "
                "has no letter or digit, and this one uses columns by index or compares whole "
                "rows; select the columns by name instead of * or an alias list, or rename it"
            )


def _check_column_pattern(view: StagedView, pattern: str) -> None:
    """`pattern` is a regular expression, a LIKE pattern or a part of a name."""
    try:
        expression = re.compile(pattern.replace("%", ".*"))
    except re.error:
        expression = re.compile(re.escape(pattern.strip("*")))
    for name, cleaners in view.cleaners.items():
        for cleaner in () if expression.search(name) else cleaners:
            if any(map(expression.search, (cleaner.header, convert_to_identifier(cleaner.header)))):
                raise LoadError(
                    f"{cleaner.source.name}: the column {cleaner.header!r} is named {name!r} in "
                    f"this query, so the pattern {pattern!r} misses it; use a pattern that ignores "
                    "case and punctuation, as in COLUMNS('(?i)^last.visit')"
                )
