import numpy as np
import pytest

from stickystats.store.build.output import StoreOutput, read_array
from stickystats.store.events.layout import RUN_DTYPE
from stickystats.store.events.run_file import RunFile
from stickystats.store.options import LoadOptions

CODE_COUNT, BLOCK_COUNT = 50, 7


@pytest.mark.parametrize("max_pass_bytes", [0, 300, 1 << 20])
def test_index_is_sorted_by_code_and_block_in_any_number_of_passes(tmp_path, max_pass_bytes):
    generator = np.random.default_rng(max_pass_bytes)
    blocks, codes = np.nonzero(generator.random((BLOCK_COUNT, CODE_COUNT + 1)) < 0.3)
    runs = np.frombuffer(generator.bytes(len(codes) * RUN_DTYPE.itemsize), RUN_DTYPE).copy()
    runs["block"], runs["code"] = blocks, codes
    with (tmp_path / "rows").open("wb") as file:
        output = StoreOutput(file, tmp_path, LoadOptions())
        with output.create_temporary_file() as temporary_file:
            run_file = RunFile(temporary_file, CODE_COUNT, output)
            for block in range(BLOCK_COUNT):
                run_file.append_block(runs[blocks == block])
            layout = run_file.write_index(max_pass_bytes)
    content, expected = (tmp_path / "rows").read_bytes(), np.sort(runs, order=["code", "block"])
    actual = read_array(content, layout.runs_offset, RUN_DTYPE, 0, layout.run_count)
    assert actual.tolist() == expected.tolist()
    starts = read_array(content, layout.code_starts_offset, "<u8", 0, CODE_COUNT + 2)
    assert starts.tolist() == expected["code"].searchsorted(range(CODE_COUNT + 2)).tolist()
