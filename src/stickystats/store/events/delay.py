"""The times that one patient can add to an event scan and to a load, which delays must hide."""

from stickystats.query.events.planning.indexes import list_index_columns
from stickystats.query.schema.model import Schema
from stickystats.store.events import _events
from stickystats.store.events.layout import RUN_DTYPE, SEGMENT_DTYPE, list_packed_columns

# The weights of query/events/work.py are ns with AVX2 on an AMD Zen 3. Sorts and windows took up to
# 1.45 times those on a busy Xeon, and the portable kernels up to 2.4 times as long as with AVX2.
DURATION_S_PER_WORK = 1.5e-9 * (1 if "avx2" in _events.get_instruction_sets() else 2.5)
_LOAD_TIME_S_PER_BYTE = 1.5e-9  # Reading and hashing took up to 1.1 ns, on a busy machine.
_OFFSET_BYTES = 8
_CODE_BYTES = 32


def get_patient_load_time_s(schema: Schema, table_name: str) -> float:
    """`table_name` is "" for the rest of the file. Each code of each event can be a new one."""
    counts = [sum(column.type == "code" for column in table.columns) for table in schema.tables]
    code_count = max(counts, default=0)
    if (table := schema.find_table(table_name)) is None:
        size_bytes = code_count * (_OFFSET_BYTES + _CODE_BYTES)
    else:
        index_bytes = RUN_DTYPE.itemsize + SEGMENT_DTYPE.itemsize + code_count * _OFFSET_BYTES
        size_bytes = len(list_index_columns(schema, table)) * index_bytes
        size_bytes += sum(it.width for it in list_packed_columns(schema, table).values()) // 8 + 1
    return schema.max_events * size_bytes * _LOAD_TIME_S_PER_BYTE
