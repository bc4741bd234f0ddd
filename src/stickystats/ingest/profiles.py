"""A summary of each loaded column's values, in which a steward can see a mistaken query."""

import numpy as np

from stickystats.ingest.table import NormalizedTable
from stickystats.query.schema.model import Column
from stickystats.query.schema.units import BOOLEAN_VALUES, format_units
from stickystats.store.encoding import get_null_ordinal

MAX_COMMON_VALUES = 5


def describe_values(table: NormalizedTable, column: Column) -> str:
    """Return the range of `column`, or its most common values with their row counts."""
    if column.type in ("integer", "decimal", "date"):
        return _describe_range(table, column)
    if column.type == "codes":
        values = tuple(table.vocabularies[column.name])
        counts = np.zeros(len(values), np.int64)
        for run in table.runs:
            ids = run.code_ids[column.name]
            counts[ids] += np.bincount(run.get_local_ids(column.name), minlength=len(ids))
    else:
        values = column.values or BOOLEAN_VALUES
        counts = np.zeros(len(values), np.int64)
        for run in table.runs:
            ordinals = run.get_ordinals(column.name)
            counts += np.bincount(ordinals, minlength=len(values))[: len(values)]
    indexes = np.argsort(-counts, kind="stable")[:MAX_COMMON_VALUES]
    parts = [f"{values[index]} ({counts[index]:,})" for index in indexes if counts[index]]
    if other_count := np.count_nonzero(counts) - len(parts):
        parts.append(f"{other_count:,} more")
    return ", ".join(parts)


def _describe_range(table: NormalizedTable, column: Column) -> str:
    extremes = []
    for run in table.runs:
        ordinals = run.get_ordinals(column.name)
        if len(ordinals := ordinals[ordinals != get_null_ordinal(column)]):
            extremes += [int(ordinals.min()), int(ordinals.max())]
    return " to ".join(
        format_units(column.minimum + ordinal, column.type, column.scale)
        for ordinal in ([min(extremes), max(extremes)] if extremes else [])
    )
