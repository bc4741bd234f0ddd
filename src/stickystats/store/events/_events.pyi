from collections.abc import Callable
from mmap import mmap

from stickystats.store.build.output import Array

PADDING_BYTES: int
MAX_WORKER_COUNT: int
_Scan = tuple[int | None, Array, Array, Array, int, int, mmap | None]

def pack_values(values: Array, width: int, /) -> bytes:
    """Pack uint64 `values` of `width` bits each, with the padding that the kernel reads."""

def get_instruction_sets() -> tuple[str, ...]:
    """Return those that this CPU supports, fastest first."""

def create_arena() -> object:
    """Return the owner of the memory that one call of `run_program` at a time can reuse."""

def create_thread_grant() -> object:
    """Return the number of workers that one call of `run_program` may have, which starts at 0."""

def grant_workers(thread_grant: object, worker_count: int, /) -> None:
    """Raise that number. Any thread can, before or during the call."""

def run_program(
    arena: object,
    instruction_set: str,
    value_bytes: int,
    mapping: mmap,
    block_count: int,
    domains: list[tuple[_Scan | None, tuple[int, ...], int, int]],
    steps: list[tuple[str, int, tuple[int, ...], tuple[int, ...], object]],
    max_segment_count: int,
    max_batch_bytes: int,
    dictionary: tuple[Array, list[tuple[tuple[bytes, ...], int]]],
    padding_bytes: bytes,
    padding_time_s: float,
    padding_seed: int,
    stop_requested_at_ns: Array,
    stop_duration_s: float,
    scan_blocks: Callable[[object], object] | None,
    ranges: tuple[int, int],
    load_block: Callable[[int], object] | None,
    workers: tuple[object, int, float, float, float, float],
    /,
) -> int:
    """Run without the GIL, and return the arena's size in bytes.

    Raises ValueError for an invalid program or a damaged `mapping`.

    `domains` start at number 1, and each is (scan or None, parts or support, most elements per
    patient, source or 0). A scan is (search number or None, code starts, runs, column offsets,
    index number, column count). A step is (kernel, domain, earlier steps, parameters, buffer or
    search number or None). `dictionary` is (text offsets, searches), and a search is (bounds,
    random shift).

    The call also spends `padding_time_s` of CPU time on synthetic patients, whose values are the
    PADDING_BYTES of `padding_bytes`.

    Another thread can set the one int64 of `stop_requested_at_ns` to this thread's CPU time. The
    call then fails, `stop_duration_s` of CPU time later.

    `ranges` is (count, length in blocks of `_scan.BLOCK_ROWS` rows). With `scan_blocks`, each
    output has one range. It is called with a block source for one call of `_scan.scan_rows`, which
    then runs the program and its padding.

    A scan's last item is None, or the mapping that has its table's blocks. `load_block` is called
    before each block, and with 0 before any index is read. The call raises its exception.

    `workers` is (thread grant, most workers, and the fields of `WorkerPadding` in delay.py).
    """
