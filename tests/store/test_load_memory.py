import numpy as np
import pyarrow as pa

from stickystats.store.ingest.parquet_source import ParquetSource
from stickystats.store.options import LoadOptions
from tests.support.loading import write_parquet


def test_read_buffers_of_a_wide_file_share_the_memory_limit(tmp_path):
    columns = dict.fromkeys((f"x{index}" for index in range(150)), pa.array(np.arange(140_000)))
    path = write_parquet(
        tmp_path, columns, compression="none", use_dictionary=False, data_page_size=1 << 14
    )
    options = LoadOptions(memory_limit_bytes=256 << 20, threads=4)
    initial_bytes = pa.total_allocated_bytes()
    batches = ParquetSource(path, None, options).read_batches(list(columns))
    peak_bytes = max(pa.total_allocated_bytes() for _ in batches) - initial_bytes
    path.unlink()
    assert peak_bytes < options.memory_limit_bytes // 2
