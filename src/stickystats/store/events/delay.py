"""The times that one patient can add to an event scan and to a load, which delays must hide."""

from typing import NamedTuple

from stickystats.query.events.planning.indexes import list_index_columns
from stickystats.query.events.work import ROW_CODE_WORK
from stickystats.query.schema.model import Schema
from stickystats.store.events import _events
from stickystats.store.events.layout import (
    BLOCK_PATIENTS,
    RUN_DTYPE,
    SEGMENT_DTYPE,
    list_packed_columns,
)
from stickystats.store.scan.delay import sample_fraction

# The weights of query/events/work.py are ns with AVX2 on an AMD Zen 3. Sorts and windows took up to
# 1.45 times those on a busy Xeon, and the portable kernels up to 2.4 times as long as with AVX2.
DURATION_S_PER_WORK = 1.5e-9 * (1 if "avx2" in _events.get_instruction_sets() else 2.5)
_LOAD_TIME_S_PER_BYTE = 1.5e-9  # Reading and hashing took up to 1.1 ns, on a busy machine.
_OFFSET_BYTES = 8
_CODE_BYTES = 32
# The rows are in a random order. So for any data, a block takes more than twice the mean plus c
# patients' times with a probability of at most exp(-1.256 c), which is 0.00004 here.
_BLOCK_MEAN_COUNT, _BLOCK_PATIENT_COUNT = 2, 8
# The other threads wait for the last search, the plan of the listing, and the last slice of runs.
_BINDING_TIME_S, _BINDING_TIME_S_PER_BOUND = 1e-3, 50e-9
# Sorts are bound by memory. On 4, 8, 15 and 31 threads, they took up to 1.4, 1.7, 2.4 and 4.7 times
# the CPU time of one thread. See journal/event-threads.md.
_SLOWDOWN_PER_WORKER = 1 / 8
_MIN_BLOCKS_PER_THREAD = 4  # The final padding then adds at most half of the scan's CPU time.


class WorkerPadding(NamedTuple):
    """The padding that each worker adds, so that no thread idles while one finishes a task."""

    binding_time_s: float = 0
    final_time_s: float = 0  # Per range of blocks, as is the next.
    final_ratio: float = 0  # Of the CPU time of the scan and the delay.
    slowdown: float = 0  # The share by which it raises a patient's time, and so the delay.


def sample_max_thread_count(row_count: int, range_count: int) -> int:
    """The rounding is smooth. At a threshold, one row would change the duration."""
    block_count = row_count / BLOCK_PATIENTS / range_count
    return max(1, int(block_count / _MIN_BLOCKS_PER_THREAD + sample_fraction()))


def get_worker_padding(patient_time_s: float, row_count: int, bound_count: int) -> WorkerPadding:
    """`bound_count` is that of all code sets. Without a `patient_time_s`, there is no padding."""
    if not patient_time_s:
        return WorkerPadding()
    return WorkerPadding(
        _BINDING_TIME_S + bound_count * _BINDING_TIME_S_PER_BOUND,
        _BLOCK_PATIENT_COUNT * patient_time_s,
        _BLOCK_MEAN_COUNT * BLOCK_PATIENTS / max(row_count, 1),
        _SLOWDOWN_PER_WORKER,
    )


def get_patient_bitmap_time_s(schema: Schema) -> float:
    """For each code set that a definition tests on a `codes` column."""
    return schema.max_row_codes * ROW_CODE_WORK * DURATION_S_PER_WORK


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
