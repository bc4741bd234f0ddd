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

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.query.schema import Column
from stickystats.store.columns import quote_value
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.options import LoadError, Progress, ProgressCallback
from stickystats.store.parallel import map_in_order
from stickystats.store.table import (
    KEY_COLUMN,
    PARTITION_COUNT,
    RECORD_COLUMN,
    NormalizedTable,
    Run,
    get_string_buffers,
)

LABEL = b"stickystats fingerprint 1\0"
NULL_UNITS = -(2**63)

_Slices = list[tuple[Run, int, int]]


def compute_fingerprint(
    table: NormalizedTable, thread_count: int, on_progress: ProgressCallback
) -> bytes:
    """Raises LoadError if a key is repeated."""
    columns = sorted(table.schema.columns, key=lambda column: column.name)
    descriptions = [f"{column.name}:{column.type}:{column.scale}" for column in columns]
    digest = hashlib.sha256(LABEL + _hash_strings(pa.array(descriptions, pa.string())))
    for column in columns:
        if column.type == "codes":
            digest.update(_hash_strings(pa.array(table.vocabularies[column.name], pa.string())))
    partition_digests = map_in_order(
        lambda partition: _hash_partition(table, columns, partition),
        range(PARTITION_COUNT),
        thread_count,
    )
    for partition_count, partition_digest in enumerate(partition_digests, 1):
        digest.update(partition_digest)
        on_progress(Progress("fingerprint", partition_count, PARTITION_COUNT))
    return digest.digest()


def _hash_array(array: npt.NDArray[np.integer], dtype: str) -> bytes:
    return hashlib.sha256(np.ascontiguousarray(array, dtype).data).digest()


def _hash_strings(strings: pa.Array) -> bytes:
    lengths, data = get_string_buffers(strings)
    return _hash_array(lengths, "<u4") + _hash_array(data, "u1")


def _hash_partition(table: NormalizedTable, columns: list[Column], partition: int) -> bytes:
    slices = [
        (run, start, stop)
        for run in table.runs
        for start, stop in [run.partition_offsets[partition : partition + 2]]
        if start < stop
    ]
    if not slices:
        return b""
    names = [KEY_COLUMN, *(column.name for column in columns if column.type != "codes")]
    rows = pa.concat_batches([run.batch.select(names)[start:stop] for run, start, stop in slices])
    order = pc.sort_indices(rows[KEY_COLUMN])
    rows = rows.take(order)
    keys = rows[KEY_COLUMN]
    repeated_index = pc.index(pc.equal(keys[1:], keys[:-1]), True).as_py()
    if repeated_index >= 0:
        raise _describe_repeated_key(slices, table.schema.key, keys[repeated_index].as_py())

    digest = hashlib.sha256(_hash_strings(keys))
    for column in columns:
        if column.type == "codes":
            digest.update(_hash_codes(slices, column.name, order))
        else:
            ordinals = rows[column.name].to_numpy()
            units = ordinals.astype(np.int64) + column.minimum
            if column.nullable:
                units = np.where(ordinals == get_null_ordinal(column), NULL_UNITS, units)
            digest.update(_hash_array(units, "<i8"))
    return digest.digest()


def _hash_codes(slices: _Slices, column_name: str, order: pa.Array) -> bytes:
    parts = [run.get_codes(column_name, start, stop) for run, start, stop in slices]
    counts = np.concatenate([[0], *(part[0] for part in parts)])
    ids = np.concatenate([part[1] for part in parts])
    lists = pa.LargeListArray.from_arrays(np.cumsum(counts), ids).take(order)
    counts = pc.list_value_length(lists).to_numpy()
    return _hash_array(counts, "<u4") + _hash_array(lists.flatten().to_numpy(), "<u4")


def _describe_repeated_key(slices: _Slices, key_name: str, key: str) -> LoadError:
    records = [
        (run.source, record_index)
        for run, start, stop in slices
        for batch in [run.batch[start:stop]]
        for record_index in batch[RECORD_COLUMN].filter(pc.equal(batch[KEY_COLUMN], key))[:2]
    ]
    first, second = (source.locate_record(index.as_py()) for source, index in records[:2])
    return LoadError(
        f"{second}, column {key_name!r}: the key {quote_value(key)} is repeated (first at "
        f"{first}); the key must identify a person, so each must have exactly one row"
    )
