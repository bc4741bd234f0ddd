"""An event's end: its default in an OMOP export, and the check that it follows the start."""

from collections.abc import Mapping

import numpy as np

from stickystats.ingest.problems import Problem
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.units import format_units
from stickystats.store.build.output import Array
from stickystats.store.encoding import get_null_ordinal

DURATION_COLUMN = "days_supply"
END_BEFORE_START = "is before the event's start"
DEFAULT_OUT_OF_RANGE = "has a default end outside the declared range"
MISSING_DURATIONS = f"is null, and the file has no column {DURATION_COLUMN!r} for a default end"


def mark_null_ends(schema: Schema, columns: Mapping[str, Array]) -> Array:
    return np.asarray(columns["end"] == get_null_ordinal(schema.get_column("end")))


def find_missing_durations(needs_duration: Array) -> list[Problem]:
    """Report the rows of a file without DURATION_COLUMN in the mask. No option omits them."""
    if not len(rows := np.flatnonzero(needs_duration)):
        return []
    text = f"the value {MISSING_DURATIONS}; export that column too"
    return [Problem("end", MISSING_DURATIONS, text, len(rows), index=int(rows[0]))]


def fill_ends(schema: Schema, columns: dict[str, Array]) -> list[Problem]:
    """Replace each null `end` in `columns` by the start plus DURATION_COLUMN, or else one day."""
    end = schema.get_column("end")
    starts, has_start = _decode_ordinals(schema.get_column("start"), columns)
    is_default = has_start & mark_null_ends(schema, columns)
    if not is_default.any():
        return []
    ordinals = starts + (1 - end.minimum)
    if DURATION_COLUMN in columns:
        durations, has_duration = _decode_ordinals(schema.get_column(DURATION_COLUMN), columns)
        ordinals += (durations - 1) * has_duration
    is_in_range = (ordinals >= 0) & (ordinals < get_null_ordinal(end))
    dtype = columns["end"].dtype
    columns["end"] = np.where(is_default & is_in_range, ordinals.astype(dtype), columns["end"])
    if not len(rows := np.flatnonzero(is_default & ~is_in_range)):
        return []
    index = int(rows[0])
    text = f"the event of {_format_day(starts[index])} {DEFAULT_OUT_OF_RANGE}"
    return [Problem("start", DEFAULT_OUT_OF_RANGE, text, len(rows), index=index, invalid_rows=rows)]


def find_reversed_dates(schema: Schema, columns: Mapping[str, Array]) -> list[Problem]:
    starts, has_start = _decode_ordinals(schema.get_column("start"), columns)
    ends, has_end = _decode_ordinals(schema.get_column("end"), columns)
    if not len(rows := np.flatnonzero((ends < starts) & has_start & has_end)):
        return []
    index = int(rows[0])
    text = f"{_format_day(ends[index])} {END_BEFORE_START}, {_format_day(starts[index])}"
    return [Problem("end", END_BEFORE_START, text, len(rows), index=index, invalid_rows=rows)]


def _decode_ordinals(column: Column, columns: Mapping[str, Array]) -> tuple[Array, Array]:
    """Return the values in units, and a mask of those that are not null."""
    ordinals = columns[column.name]
    return np.add(ordinals, column.minimum, dtype=np.int64), ordinals != get_null_ordinal(column)


def _format_day(day: np.integer) -> str:
    return format_units(int(day), "date", 0)
