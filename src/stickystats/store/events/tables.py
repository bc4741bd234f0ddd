"""The arrays and columns of a store's event tables, which all of its evaluations share."""

import mmap

import numpy as np

from stickystats.query.schema.model import Schema
from stickystats.store.build.output import Array, read_array
from stickystats.store.events.layout import (
    RUN_DTYPE,
    EventsLayout,
    count_blocks,
    list_packed_columns,
)

# The code starts, runs, column offsets, index number and column count.
IndexFields = tuple[Array, Array, Array, int, int]


class EventTables:
    """It reads no byte of `mapping`, so a table need not be loaded. Raises ValueError."""

    def __init__(
        self, mapping: mmap.mmap, layout: EventsLayout | None, schema: Schema, row_count: int
    ) -> None:
        self.columns = {table.name: list_packed_columns(schema, table) for table in schema.tables}
        self.indexes: dict[tuple[str, int], IndexFields] = {}  # By table and index number.
        self.text_offsets: Array = np.zeros(2, np.uint64)
        if layout is None:
            return
        length = layout.code_count + 2
        self.text_offsets = read_array(mapping, layout.text_offsets_offset, "<u8", 0, length)
        for name, table in layout.tables.items():
            column_count = len(table.indexes) + len(self.columns.get(name, ()))
            offset_count = count_blocks(row_count) * column_count
            offsets = read_array(mapping, table.column_offsets_offset, "<u8", 0, offset_count)
            for number, index in enumerate(table.indexes):
                starts = read_array(mapping, index.code_starts_offset, "<u8", 0, length)
                runs = read_array(mapping, index.runs_offset, RUN_DTYPE, 0, index.run_count)
                self.indexes[name, number] = starts, runs, offsets, number, column_count
