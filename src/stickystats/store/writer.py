"""Writing a normalised table as a store of format 1 (see layout.py)."""

import os
from collections.abc import Iterator
from pathlib import Path

import duckdb
import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa

from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.layout import DATABASE_NAME, ROW_GROUP_ROWS, VOCABULARIES_NAME, get_sql_names
from stickystats.store.options import LoadError, LoadOptions, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order
from stickystats.store.table import NormalizedTable, Run

_POSTINGS_SCHEMA = pa.schema({"code_id": pa.int32(), "row_id": pa.int32()})


def write_store(
    table: NormalizedTable,
    store_directory: Path,
    work_directory: Path,
    options: LoadOptions,
    on_progress: ProgressCallback,
) -> None:
    (store_directory / VOCABULARIES_NAME).write_bytes(msgspec.json.encode(table.vocabularies))
    sql_names = get_sql_names(table.schema)
    step_count = 1 + len(table.vocabularies)
    config: dict[str, str | bool | int | float | list[str]] = {
        "threads": options.threads,
        "memory_limit": f"{max(256 << 20, options.memory_limit_bytes // 2)}B",
        "temp_directory": str(work_directory / "writer"),
    }
    on_progress(Progress("write", 0, step_count))
    try:
        with duckdb.connect(store_directory / DATABASE_NAME, config=config) as connection:
            connection.execute("SET enable_progress_bar = false")
            connection.from_arrow(_read_rows(table, sql_names)).create("patients")
            on_progress(Progress("write", 1, step_count))
            for step, name in enumerate(table.vocabularies, 2):
                postings = _iterate_postings(table, name, work_directory / "postings", options)
                reader = pa.RecordBatchReader.from_batches(_POSTINGS_SCHEMA, postings)
                connection.from_arrow(reader).create(sql_names[name])
                on_progress(Progress("write", step, step_count))
            connection.execute("CHECKPOINT")
    except duckdb.Error as error:
        raise LoadError(f"cannot write the store: {error}") from error


def _read_rows(table: NormalizedTable, sql_names: dict[str, str]) -> pa.RecordBatchReader:
    columns = [column for column in table.schema.columns if column.type != "codes"]
    schema = pa.schema(
        {"row_id": pa.int32()}
        | {
            sql_names[column.name]: pa.from_numpy_dtype(get_ordinal_dtype(column))
            for column in columns
        }
    )

    def iterate_batches() -> Iterator[pa.RecordBatch]:
        """Yield whole row groups: DuckDB rewrites partial ones, which leaves unused blocks."""
        batches = [run.batch.select([column.name for column in columns]) for run in table.runs]
        for start in range(0, table.row_count, ROW_GROUP_ROWS):
            row_ids = np.arange(start, min(start + ROW_GROUP_ROWS, table.row_count), dtype=np.int32)
            rows = pa.Table.from_batches(batches).slice(start, ROW_GROUP_ROWS)
            ordinals = [array.combine_chunks() for array in rows.columns]
            yield pa.record_batch([row_ids, *ordinals], schema=schema)

    return pa.RecordBatchReader.from_batches(schema, iterate_batches())


def _sort_postings(
    run: Run, column_name: str, code_count: int
) -> tuple[npt.NDArray[np.intp], npt.NDArray[np.int32]]:
    """Return the run's row count per code, and its row indexes in order of code."""
    lengths, ids = run.get_codes(column_name)
    # NumPy's stable sort of 16-bit integers is a radix sort.
    order = np.argsort(ids.astype(np.min_scalar_type(code_count)), kind="stable")
    rows = np.repeat(np.arange(len(lengths), dtype=np.int32), lengths)
    return np.bincount(ids, minlength=code_count), rows.take(order)


def _iterate_postings(
    table: NormalizedTable, column_name: str, path: Path, options: LoadOptions
) -> Iterator[pa.RecordBatch]:
    """Yield (code_id, row_id) in order, by a counting sort into a memory-mapped file."""
    code_count = len(table.vocabularies[column_name])
    if code_count == 0:
        return
    totals = np.zeros(code_count, np.int64)
    for run in table.runs:
        local_ids, ids = run.batch[column_name].flatten().to_numpy(), run.code_ids[column_name]
        totals[ids] += np.bincount(local_ids, minlength=len(ids))
    ends: npt.NDArray[np.int64] = np.cumsum(totals)
    with path.open("w+b") as file:
        path.unlink()
        # A write to an unallocated page of a full disk would raise SIGBUS.
        if hasattr(os, "posix_fallocate"):
            os.posix_fallocate(file.fileno(), 0, 4 * int(ends[-1]))
        row_ids = np.memmap(file, np.int32, "r+", shape=int(ends[-1]))
    cursors = ends - totals
    first_row = 0
    sorted_runs = map_in_order(
        lambda run: _sort_postings(run, column_name, code_count), table.runs, options.threads
    )
    for run, (counts, rows) in zip(table.runs, sorted_runs, strict=True):
        positions = np.repeat(cursors - (np.cumsum(counts) - counts), counts)
        positions += np.arange(len(rows))
        row_ids[positions] = rows + first_row
        cursors += counts
        first_row += run.batch.num_rows
    for start in range(0, len(row_ids), ROW_GROUP_ROWS):
        stop = start + ROW_GROUP_ROWS
        lengths = np.diff(np.clip(ends, start, stop), prepend=start).astype(np.int64)
        code_ids = np.repeat(np.arange(code_count, dtype=np.int32), lengths)
        yield pa.record_batch([code_ids, row_ids[start:stop]], schema=_POSTINGS_SCHEMA)
