"""Parquet files as sources."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source import (
    Source,
    SourceBatch,
    fold_name,
    get_batch_row_count,
    group_batches,
)


class ParquetSource(Source):
    def __init__(self, path: Path, key_name: str | None, options: LoadOptions) -> None:
        self.name = str(path)
        self._key_name = fold_name(key_name or "")
        self._options = options
        try:
            metadata = pq.read_metadata(path)
            self.column_names = metadata.schema.to_arrow_schema().names
        except (pa.ArrowException, OSError) as error:
            raise LoadError(f"{path} is not a readable Parquet file: {error}") from None
        self.row_count = metadata.num_rows

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        batch_row_count = get_batch_row_count(self._options, len(column_names))
        try:
            # Reading strings as dictionaries skips both decoding and hashing each occurrence.
            dictionary_paths = [
                column.path
                for column in pq.read_metadata(self.name).schema
                if column.physical_type == "BYTE_ARRAY" and fold_name(column.path) != self._key_name
            ]
            with pq.ParquetFile(
                self.name,
                read_dictionary=dictionary_paths,
                buffer_size=1 << 20,
                pre_buffer=False,
                page_checksum_verification=True,
            ) as file:
                # Arrow cannot read a list of dictionaries across row groups in one batch.
                batches = (
                    batch
                    for index in range(file.num_row_groups)
                    for batch in file.iter_batches(
                        batch_row_count, [index], column_names, use_threads=False
                    )
                )
                yield from group_batches(batches, batch_row_count)
        except (pa.ArrowException, OSError) as error:
            raise LoadError(f"{self.name} is not a readable Parquet file: {error}") from None
