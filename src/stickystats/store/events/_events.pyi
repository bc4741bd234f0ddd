from mmap import mmap

from stickystats.store.build.output import Array

def pack_values(values: Array, width: int, /) -> bytes:
    """Pack uint64 `values` of `width` bits each, with the padding that the kernel reads."""

def select_runs(runs: Array, bounds: Array, block_count: int, /) -> bytes:
    """Group `runs[bounds[0]:bounds[1]]`, and so on, by block. Raises ValueError."""

def run_program(
    mapping: mmap,
    patient_count: int,
    scans: list[tuple[bytes, Array, int]],
    concatenations: list[tuple[int, ...]],
    register_domains: tuple[int, ...],
    steps: list[tuple[str, tuple[int, ...], tuple[int, ...], object]],
    max_batch_bytes: int,
    next_block: bytearray,
    /,
) -> None:
    """Run without the GIL. Raises ValueError for an invalid program or a damaged `mapping`.

    A scan is (selected runs, column offsets, column count), and a step is (kernel, registers,
    parameters, buffer or None). Calls that share `next_block` divide the patients between them.
    """
