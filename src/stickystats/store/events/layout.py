"""The events in a store's data file.

A block has the events of BLOCK_PATIENTS consecutive rows. In each block, a table's events are
sorted by index code, patient and start, and each column is an array of bit-packed ordinals. The
schema alone gives the widths. All code columns share one sorted dictionary.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from stickystats.query.events.planning.indexes import find_index_column
from stickystats.query.events.planning.vectors import PATIENT_BITS
from stickystats.query.schema.event_tables import EventTable
from stickystats.query.schema.model import Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.encoding import get_null_ordinal

BLOCK_PATIENTS = 1 << PATIENT_BITS
CODE_BITS = 24  # A code's ordinal is its index in the dictionary plus 1, or 0 for null.
# The events [start, stop) of a block have one code. Without an index column, that is 0.
RUN_DTYPE = np.dtype([(name, "<u4") for name in ("code", "block", "start", "stop")])
_MAX_UNALIGNED_BITS = 57  # What one 8-byte load holds at any bit offset.


class TableLayout(msgspec.Struct, frozen=True):
    run_count: int
    runs_offset: int  # RUN_DTYPE[run_count], sorted by code and block.
    code_starts_offset: int  # uint64[code_count + 2]: the first run of each ordinal, and the end.
    column_offsets_offset: int  # uint64[block][packed column]


class EventsLayout(msgspec.Struct, frozen=True):
    code_count: int
    text_offsets_offset: int  # As in CodesColumn.
    tables: dict[str, TableLayout]


class PackedColumn(NamedTuple):
    """The parameters of the kernel `read_column`."""

    column_index: int
    width: int
    minimum: int
    null_ordinal: int


def count_blocks(row_count: int) -> int:
    return -(-row_count // BLOCK_PATIENTS)


def list_packed_columns(schema: Schema, table: EventTable) -> dict[str, PackedColumn]:
    """The first has the key's name, and holds each patient's index in the block."""
    packed = {schema.key: PackedColumn(0, PATIENT_BITS, 0, -1)}
    index_name = find_index_column(schema, table)
    for column in table.columns:
        if column.type != "code":
            width = get_plane_count(column)
            width = width if width <= _MAX_UNALIGNED_BITS else 64
            fields = (width, column.minimum, get_null_ordinal(column))
            packed[column.name] = PackedColumn(len(packed), *fields)
        elif column.name != index_name:
            packed[column.name] = PackedColumn(len(packed), CODE_BITS, -1, 0)
    return packed
