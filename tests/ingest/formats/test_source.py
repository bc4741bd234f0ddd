"""Batches are bounded by their codes as well as by their rows."""

import pyarrow as pa
import pytest

from stickystats.ingest.formats.source import BatchLimits, get_batch_limits, group_batches
from stickystats.ingest.readers import open_sources
from stickystats.store.options import LoadOptions
from tests.support.loading import create_schema, write_parquet

CODES = [f"{index:07d}" for index in range(1000)]


@pytest.mark.parametrize(
    "encode_rows",
    [
        pa.array,
        lambda rows: pa.array(map("|".join, rows)),
        lambda rows: pa.array(map("|".join, rows)).dictionary_encode(),
    ],
    ids=["list", "text", "dictionary"],
)
def test_large_batch_is_split_and_keeps_its_rows_and_indexes(encode_rows):
    batch = pa.record_batch({"id": range(100), "x": encode_rows([CODES] * 100)})
    parts = list(group_batches([batch], BatchLimits(row_count=1000, code_count=10_000)))
    assert max(part.table.num_rows for part in parts) <= 15
    assert pa.concat_tables(part.table for part in parts).to_pydict() == batch.to_pydict()
    assert all(part.table["id"].to_pylist() == list(part.record_indexes) for part in parts)


def test_row_above_the_limit_is_its_own_batch():
    batch = pa.record_batch({"x": [CODES, CODES]})
    parts = group_batches([batch], BatchLimits(row_count=1000, code_count=10))
    assert [part.table.num_rows for part in parts] == [1, 1]


@pytest.mark.parametrize("is_query", [False, True])
def test_sources_respect_the_code_limit(tmp_path, is_query):
    path = write_parquet(tmp_path, {"id": range(3000), "x": [CODES] * 3000})
    sql_file = tmp_path / "query.sql"
    sql_file.write_text("FROM source")
    options = LoadOptions(
        sql_file=sql_file if is_query else None, threads=4, memory_limit_bytes=256 << 20
    )
    schema = create_schema('type = "codes", pattern = "[0-9]+"')
    with open_sources([path], schema, options, tmp_path) as (sources, _):
        row_counts = [batch.table.num_rows for batch in sources[0].read_batches(["id", "x"])]
    assert sum(row_counts) == 3000
    assert max(row_counts) * len(CODES) <= 1.5 * get_batch_limits(options, 2).code_count
