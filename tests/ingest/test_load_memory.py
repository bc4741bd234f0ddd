import subprocess
import sys

import numpy as np
import pyarrow as pa

from stickystats.ingest.formats.parquet_source import ParquetSource
from stickystats.store.options import LoadOptions
from tests.support.loading import write_csv, write_parquet
from tests.support.queries import TEXT, format_table

# Prints the anonymous memory, in KiB, after each file in `argv` has been staged for the query.
STAGING_SCRIPT = """
import re, sys, tempfile
from pathlib import Path
from stickystats.ingest.readers import open_sources
from stickystats.store.options import LoadOptions

sql_file, inputs_file, *paths = map(Path, sys.argv[1:])
options = LoadOptions(
    sql_file=sql_file, inputs_file=inputs_file, memory_limit_bytes=256 << 20, threads=4
)
for path in paths:
    with open_sources([path], None, options, Path(tempfile.mkdtemp(dir=sql_file.parent))):
        print(re.search(r"RssAnon:\\s+(\\d+)", Path("/proc/self/status").read_text())[1])
"""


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


def test_staging_leaves_half_of_the_memory_limit_to_the_query(tmp_path):
    paths = [write_csv(tmp_path, "SELECT count(*) FROM t", "query.sql")]
    inputs = format_table("t", **{f"x{index}": TEXT for index in range(12)})
    paths.append(write_csv(tmp_path, inputs, "inputs.toml"))
    for row_count in (10, 500_000):
        texts = pa.array(np.random.default_rng(0).random(row_count)).cast(pa.string())
        columns = dict.fromkeys((f"x{index}" for index in range(12)), texts)
        name = f"t.{row_count}.parquet"
        paths.append(write_parquet(tmp_path, columns, name, row_group_size=100_000))
    output = subprocess.check_output([sys.executable, "-c", STAGING_SCRIPT, *paths])
    paths[-1].unlink()
    initial_kib, final_kib = map(int, output.split())
    assert final_kib - initial_kib < 128 << 10
