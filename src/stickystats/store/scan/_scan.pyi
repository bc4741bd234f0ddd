from mmap import mmap

import numpy as np
import numpy.typing as npt

LINE_BYTES: int
SORT_KEY_BITS: int
MAX_SORT_COLUMNS: int
NO_WINDOW: int
CHUNK_ROWS: int
BLOCK_ROWS: int
STRIPE_BLOCKS: int
NO_CELL: int
SELECT_VALUES: int
SELECT_CODES: int
SELECT_REGISTER: int
ASSIGN_CASE: int
AGGREGATE: int
ALL_ROWS_REGISTER: int
NO_ROWS_REGISTER: int
FIRST_FREE_REGISTER: int
CLAMP_BELOW: int
CLAMP_INSIDE: int
CLAMP_ABOVE: int

def get_kernel_names() -> tuple[str, ...]:
    """Return the kernels that this CPU supports, fastest first."""

def scan_rows(
    kernel_name: str,
    mapping: mmap,
    zones_offset: int,
    chunk_count: int,
    scanned_chunk_count: int,
    window_offset: int,
    register_count: int,
    instructions: list[tuple[object, ...]],
    output: npt.NDArray[np.int64],
    next_block: bytearray,
    shift: int,
    block_source: object = None,
    /,
) -> bool:
    """Fill `output`, without the GIL. Return False if `mapping` is damaged.

    Calls that share `next_block`, which starts as 8 zero bytes, divide the rows between them.
    A call with a `block_source` of `_events.run_program` must scan all rows itself.
    """
