"""A summary of each loaded column's values, in which a steward can see a mistaken query."""

from collections.abc import Iterable, Sequence

import numpy as np

from stickystats.ingest.events.sorted_table import SortedEventTable
from stickystats.ingest.table import NormalizedTable
from stickystats.query.schema.model import Column
from stickystats.query.schema.units import BOOLEAN_VALUES, format_units
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_null_ordinal

MAX_COMMON_VALUES = 5


def describe_values(table: NormalizedTable, column: Column) -> str:
    """Return the range of `column`, or its most common values with their row counts."""
    if column.type != "codes":
        return _describe_ordinals(column, (run.get_ordinals(column.name) for run in table.runs))[1]
    values = table.vocabularies[column.name]
    counts = np.zeros(len(values), np.int64)
    for run in table.runs:
        ids = run.code_ids[column.name]
        counts[ids] += np.bincount(run.get_local_ids(column.name), minlength=len(ids))
    return _describe_counts(values, counts)


def describe_events(table: SortedEventTable) -> dict[str, tuple[int, str]]:
    """Return each column's null count, and its range or its most common values."""
    indexes = range(len(table.partition_event_counts))
    return {
        column.name: _describe_ordinals(
            column,
            (table.read_records(index)[column.name] for index in indexes),
            table.vocabularies.get(column.name, ()),
        )
        for column in table.declaration.columns
    }


def _describe_ordinals(
    column: Column, arrays: Iterable[Array], codes: Sequence[str] = ()
) -> tuple[int, str]:
    if column.type in ("integer", "decimal", "date"):
        return _describe_range(column, arrays)
    values = codes if column.type == "code" else column.values or BOOLEAN_VALUES
    counts = np.zeros(len(values) + 1, np.int64)
    for ordinals in arrays:
        counts += np.bincount(ordinals, minlength=len(counts))
    return int(counts[-1]), _describe_counts(values, counts[:-1])


def _describe_counts(values: Sequence[str], counts: Array) -> str:
    indexes = np.argsort(-counts, kind="stable")[:MAX_COMMON_VALUES]
    parts = [f"{values[index]} ({counts[index]:,})" for index in indexes if counts[index]]
    if other_count := np.count_nonzero(counts) - len(parts):
        parts.append(f"{other_count:,} more")
    return ", ".join(parts)


def _describe_range(column: Column, arrays: Iterable[Array]) -> tuple[int, str]:
    null_count, extremes = 0, []
    for array in arrays:
        if len(ordinals := array[array != get_null_ordinal(column)]):
            extremes += [int(ordinals.min()), int(ordinals.max())]
        null_count += len(array) - len(ordinals)
    return null_count, " to ".join(
        format_units(column.minimum + ordinal, column.type, column.scale)
        for ordinal in ([min(extremes), max(extremes)] if extremes else [])
    )
