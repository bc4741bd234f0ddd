"""The events in a store's data file.

A block has the events of BLOCK_PATIENTS consecutive rows. In each block, a table's events are
sorted by the code of its first index, patient and start, and each column is an array of bit-packed
ordinals. The schema alone gives the widths. All code columns share one sorted dictionary.

An index lists each code's segments. A segment is up to SEGMENT_LENGTH consecutive events that have
one patient and one code. native/machine.h has their two encodings.

The manifest declares this layout as EVENT_LAYOUT_VERSION.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from stickystats.query.events.planning.domains import PATIENT_BITS
from stickystats.query.events.planning.indexes import OBSERVED_COLUMN, list_index_columns
from stickystats.query.events.planning.vectors import CODE_BITS
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.encoding import get_null_ordinal

BLOCK_PATIENTS = 1 << PATIENT_BITS
# The segments [start, stop) of a block have one code. Without an index column, that is 0.
RUN_DTYPE = np.dtype([(name, "<u4") for name in ("code", "block", "start", "stop", "position")])
SEGMENT_DTYPE = np.dtype([(name, "<u4") for name in ("word", "position", "code")])
_MAX_UNALIGNED_BITS = 57  # What one 8-byte load holds at any bit offset.


class IndexLayout(msgspec.Struct, frozen=True):
    run_count: int
    runs_offset: int  # RUN_DTYPE[run_count], sorted by code and block.
    code_starts_offset: int  # uint64[code_count + 2]: the first run of each ordinal, and the end.


class TableLayout(msgspec.Struct, frozen=True):
    indexes: list[IndexLayout]  # As `list_index_columns`.
    column_offsets_offset: int  # uint64[block][each index's segments, and then each packed column]


class EventsLayout(msgspec.Struct, frozen=True):
    code_count: int
    text_offsets_offset: int  # As in CodesColumn.
    tables: dict[str, TableLayout]


class PackedColumn(NamedTuple):
    """The parameters of the kernel `read_column`."""

    column_index: int
    width: int
    minimum: int
    null_ordinal: int  # -1 if there is none.


def count_blocks(row_count: int) -> int:
    return -(-row_count // BLOCK_PATIENTS)


def list_packed_columns(schema: Schema, table: EventTable) -> dict[str, PackedColumn]:
    index_names, packed = list_index_columns(schema, table), dict[str, PackedColumn]()
    for column in (*table.columns, *[OBSERVED_COLUMN] * bool(schema.observation_periods)):
        if column.type != "code":
            width = get_plane_count(column)
            width = width if width <= _MAX_UNALIGNED_BITS else 64
            fields = (width, column.minimum, get_null_ordinal(column) if column.nullable else -1)
            packed[column.name] = PackedColumn(len(index_names) + len(packed), *fields)
        elif column.name != index_names[0]:
            packed[column.name] = PackedColumn(len(index_names) + len(packed), CODE_BITS, -1, 0)
    return packed
