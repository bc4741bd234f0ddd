"""Checking that a rewritten store has the rows of the table that it was written from."""

import hashlib

import msgspec
import numpy as np

from stickystats.query.schema.model import Schema
from stickystats.store.build import ordering
from stickystats.store.build.format_4 import Format4Table
from stickystats.store.build.output import Array
from stickystats.store.build.writer import Run, Table, count_rows
from stickystats.store.parallel import map_in_order


def check_equal_rows(
    expected: Table, actual: Format4Table, row_count: int, thread_count: int
) -> None:
    """Raise ValueError unless both have the same `row_count` rows, in any order."""
    if actual.vocabularies != expected.vocabularies:
        raise ValueError("the vocabularies differ")
    masks = ordering.assign_key_bits(actual.schema)
    key_counts = np.zeros(ordering.KEY_COUNT, np.int64)
    for run in actual.runs:
        keys = np.zeros(count_rows(run, actual.schema), np.uint16)
        for column, mask in masks.items():
            keys |= ordering.compute_key_parts(column, mask, run.get_ordinals(column.name))
        key_counts += np.bincount(keys, minlength=len(key_counts))
    zones = ordering.create_zones(key_counts, list(masks.values()), len(actual.zones))
    key_masks = {column.name: mask for column, mask in masks.items()}
    if zones.tobytes() != actual.zones.tobytes() or key_masks != actual.layout.key_masks:
        raise ValueError("the zones do not match the rows")
    checksums = {_sum_row_hashes(table, thread_count) for table in (expected, actual)}
    if key_counts.sum() != row_count or len(checksums) > 1:
        raise ValueError("the rows differ")


def check_invariants(table: Format4Table, row_count: int) -> None:
    """Raise ValueError unless `table` has the properties that every version's load gives it."""
    if table.row_counts.sum() != row_count:
        raise ValueError(f"the zones do not hold {row_count} rows")
    for name, codes in table.vocabularies.items():
        if codes != sorted(set(codes)):
            raise ValueError(f"the vocabulary of {name} has a repeated or unsorted code")
        is_used = np.zeros(len(codes), np.bool_)
        for run in table.runs:
            is_used[run.get_local_ids(name)] = True
        if not is_used.all():
            raise ValueError(f"the vocabulary of {name} has a code that no row has")


def hash_rows(table: Table) -> bytes:
    """Return a checksum that is equal for every store of the same rows."""
    fields = (sorted(table.vocabularies.items()), _sum_row_hashes(table, thread_count=1))
    return hashlib.sha256(msgspec.msgpack.encode(fields)).digest()


def _sum_row_hashes(table: Table, thread_count: int) -> int:
    sums = map_in_order(lambda run: _hash_run(run, table.schema), table.runs, thread_count)
    return sum(sums) % 2**64


def _hash_run(run: Run, schema: Schema) -> int:
    hashes = np.zeros(count_rows(run, schema), np.uint64)
    for column in schema.columns:
        if column.type == "codes":
            ids = run.code_ids[column.name].take(run.get_local_ids(column.name))
            sums = np.zeros(len(ids) + 1, np.uint64)
            np.cumsum(mix_bits(ids.astype(np.uint64)), out=sums[1:])
            counts = run.get_code_counts(column.name)
            stops = np.cumsum(counts)
            values = sums[stops] - sums[stops - counts]
        else:
            values = run.get_ordinals(column.name).astype(np.uint64)
        hashes = mix_bits(hashes + values)
    return int(hashes.sum())


def mix_bits(values: Array) -> Array:
    """A bijection of uint64 in which each input bit affects every output bit."""
    for _ in range(3):
        values = (values + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
        values ^= values >> np.uint64(31)
    return values
