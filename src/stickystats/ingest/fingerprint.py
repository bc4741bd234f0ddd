"""The fingerprint of a table's rows, and the check that keys are unique.

The fingerprint keys the noise, so this definition is frozen. H is SHA-256, integers are
little-endian, and strings(s) is H(uint32 byte lengths of s) + H(concatenated UTF-8 of s).
Columns are in order of name. Keys are unique, so (partition, key bytes) orders the rows.

    fingerprint = H(LABEL + strings(["name:type:scale" per column])
                    + strings(sorted codes that occur) per codes column
                    + digest per non-empty partition, in order)
    digest      = H(strings(keys) + field per column)
    field       = H(int64 units, with -2**63 for null), or for a codes column
                  H(uint32 code count per row) + H(uint32 ranks of each row's codes, ascending)

Every input to H is either one array or a sequence of fixed-size digests, so the encoding is
injective, and two tables with one fingerprint give a collision of SHA-256.
"""

import hashlib
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.formats.source import Source, get_required_names
from stickystats.ingest.problems import InvalidSource, Problem, quote_value
from stickystats.ingest.table import (
    KEY_COLUMN,
    PARTITION_COUNT,
    RECORD_COLUMN,
    NormalizedTable,
)
from stickystats.ingest.values.arrays import get_string_buffers
from stickystats.ingest.values.keys import REPEATED_KEY
from stickystats.query.schema.model import Column
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.options import Progress, ProgressCallback
from stickystats.store.parallel import map_in_order

LABEL = b"stickystats fingerprint 1\0"
NULL_UNITS = -(2**63)

# Every run's `code_ids`, concatenated, and the index at which each run's part starts.
_CodeMap = tuple[npt.NDArray[np.uint32], npt.NDArray[np.intp]]


@dataclass(frozen=True)
class _Repeats:
    """The rows of one partition whose key an earlier row has, and the first two with `key`."""

    row_count: int
    key: str
    records: list[tuple[Source, int]]


def compute_fingerprint(
    table: NormalizedTable, thread_count: int, on_progress: ProgressCallback
) -> bytes:
    """Raises InvalidSource if `table` has problems or a key is repeated."""
    # With problems, the runs may lack columns, and only the keys remain to be checked.
    columns = [] if table.problems else sorted(table.schema.columns, key=lambda column: column.name)
    descriptions = [f"{column.name}:{column.type}:{column.scale}" for column in columns]
    digest = hashlib.sha256(LABEL + hash_strings(pa.array(descriptions, pa.string())))
    code_maps = {}
    for column in columns:
        if column.type == "codes":
            digest.update(hash_strings(pa.array(table.vocabularies[column.name], pa.string())))
            code_maps[column.name] = _build_code_map(table, column.name)
    results = map_in_order(
        lambda partition: _hash_partition(table, columns, code_maps, partition),
        range(PARTITION_COUNT),
        thread_count,
    )
    repeats: list[_Repeats] = []
    for partition_count, (partition_digest, partition_repeats) in enumerate(results, 1):
        digest.update(partition_digest)
        repeats += partition_repeats
        on_progress(Progress("fingerprint", partition_count, PARTITION_COUNT))
    if repeats:
        table.problems.add_problems([_describe_repeats(table.schema.key, repeats)])
    if table.problems:
        raise InvalidSource(table.problems.values(), get_required_names(table.schema))
    return digest.digest()


def _hash_array(array: npt.NDArray[np.integer], dtype: str) -> bytes:
    return hashlib.sha256(np.ascontiguousarray(array, dtype).data).digest()


def hash_strings(strings: pa.Array) -> bytes:
    lengths, data = get_string_buffers(strings)
    return _hash_array(lengths, "<u4") + _hash_array(data, "u1")


def _hash_partition(
    table: NormalizedTable, columns: list[Column], code_maps: dict[str, _CodeMap], partition: int
) -> tuple[bytes, list[_Repeats]]:
    bounds = [run.partition_offsets[partition : partition + 2] for run in table.runs]
    if all(start == stop for start, stop in bounds):
        return b"", []
    names = [KEY_COLUMN, RECORD_COLUMN, *(column.name for column in columns)]
    slices = [
        pa.Table.from_batches([run.batch.select(names)[start:stop]])
        for run, (start, stop) in zip(table.runs, bounds, strict=True)
    ]
    # Runs differ in the width of their code ids.
    rows = pa.concat_tables(slices, promote_options="permissive").combine_chunks()
    order = pc.sort_indices(rows[KEY_COLUMN])
    batch = rows.take(order).to_batches()[0]
    run_indexes = np.repeat(np.arange(len(slices)), list(map(len, slices))).take(order.to_numpy())

    digest = hashlib.sha256(hash_strings(batch[KEY_COLUMN]))
    for column in columns:
        array = batch[column.name]
        if column.type == "codes":
            ids, run_starts = code_maps[column.name]
            counts = np.diff(array.offsets.to_numpy())
            positions = np.repeat(run_starts.take(run_indexes), counts)
            positions += array.flatten().to_numpy()
            digest.update(_hash_array(counts, "<u4") + _hash_array(ids.take(positions), "<u4"))
        else:
            ordinals = array.to_numpy()
            units = np.add(ordinals, column.minimum, dtype=np.int64)
            if column.nullable:
                units = np.where(ordinals == get_null_ordinal(column), NULL_UNITS, units)
            digest.update(_hash_array(units, "<i8"))
    return digest.digest(), _find_repeats(table, batch, run_indexes)


def _build_code_map(table: NormalizedTable, column_name: str) -> _CodeMap:
    maps = [np.empty(0, np.uint32), *(run.code_ids[column_name] for run in table.runs)]
    return np.concatenate(maps), np.cumsum([len(ids) for ids in maps])


def _find_repeats(
    table: NormalizedTable, batch: pa.RecordBatch, run_indexes: npt.NDArray[np.intp]
) -> list[_Repeats]:
    keys = batch[KEY_COLUMN]
    is_repeated = pc.equal(keys[1:], keys[:-1])
    if not is_repeated.true_count:
        return []
    index = pc.index(is_repeated, True).as_py()
    records = [
        (table.runs[run_indexes[row]].source, batch[RECORD_COLUMN][row].as_py())
        for row in (index, index + 1)
    ]
    return [_Repeats(is_repeated.true_count, keys[index].as_py(), records)]


def _describe_repeats(key_name: str, repeats: list[_Repeats]) -> Problem:
    earliest = min(repeats, key=lambda candidate: candidate.records[1][1])
    (first_source, first_index), (source, index) = earliest.records
    description = (
        f"the key {quote_value(earliest.key)} {REPEATED_KEY} (first at "
        f"{first_source.locate_records([first_index])[first_index]}); the key must identify a "
        "person, so each must have exactly one row"
    )
    row_count = sum(partition.row_count for partition in repeats)
    return Problem(key_name, REPEATED_KEY, description, row_count, index=index, source=source)
