"""The join of events with the patients' table."""

from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.problems import MAX_COUNTED_VALUES, MAX_EXAMPLES, Problem, quote_value
from stickystats.ingest.table import KEY_COLUMN, NormalizedTable, declare_key
from stickystats.ingest.values.arrays import compute_polynomial_hashes
from stickystats.ingest.values.key_formats import OTHER_FORMAT, describe_format_error, infer_format
from stickystats.ingest.values.keys import (
    ANY_KEY_PATTERN,
    NULL_KEY,
    KeyDeclaration,
    find_mismatches,
    normalize_keys,
)
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.store.build.output import Array
from stickystats.store.options import LoadOptions

UNKNOWN_KEY = "is not in the patients' table"
NO_POSITION = np.uint32(2**32 - 1)
_NULL_TOKENS = pa.array(sorted(COMMON_NULL_TOKENS))
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class PatientIndex:
    """Maps keys to store positions. Arrow's `index_in` would rebuild its hash table per batch."""

    def __init__(self, table: NormalizedTable, positions: Array, options: LoadOptions) -> None:
        chunks = [run.batch[KEY_COLUMN] for run in table.runs]
        hashes = np.concatenate([np.empty(0, np.uint64), *map(_hash_keys, chunks)])
        self._declaration = declare_key(table.schema, options)
        self._is_rebinding = options.is_rebinding
        self._keys = pa.chunked_array(chunks, pa.string()).cast(pa.large_string()).combine_chunks()
        self._positions = positions
        self._rows_by_hash = np.argsort(hashes).astype(np.uint32)
        self._sorted_hashes = hashes.take(self._rows_by_hash)

    def get_key(self, position: int) -> str:
        return str(self._keys[int(np.argmax(self._positions == position))].as_py())

    def sort_positions_by_key(self) -> Array:
        return self._positions.take(np.asarray(pc.sort_indices(self._keys), np.int64))

    def join_keys(self, array: pa.Array) -> tuple[Array, list[Problem]]:
        """Return each row's position, or NO_POSITION. Raises ColumnTypeError."""
        if pa.types.is_integer(array.type) or array.type == pa.string():
            # Most exports have few patients in a batch.
            encoded = pc.dictionary_encode(array, null_encoding="encode")
            positions = self._find_positions(encoded.dictionary).take(encoded.indices)
        else:
            positions = self._find_positions(array)
        rows = np.flatnonzero(positions == NO_POSITION)
        return positions, self._describe_keys(array.take(rows), rows) if len(rows) else []

    def _find_positions(self, array: pa.Array) -> Array:
        keys, _ = normalize_keys(array, self._declaration)
        positions = np.full(len(keys), NO_POSITION)
        hashes = _hash_keys(keys.drop_null())
        order = np.argsort(hashes)  # Searches in ascending order stay in the cache.
        rows, hashes = np.flatnonzero(keys.is_valid()).take(order), hashes.take(order)
        slots = self._sorted_hashes.searchsorted(hashes)
        while len(rows):  # It repeats only for keys whose hashes collide.
            is_candidate = slots < len(self._sorted_hashes)
            is_candidate[is_candidate] = (
                self._sorted_hashes.take(slots[is_candidate]) == hashes[is_candidate]
            )
            rows, hashes, slots = rows[is_candidate], hashes[is_candidate], slots[is_candidate]
            patients = self._rows_by_hash.take(slots)
            is_equal = np.asarray(pc.equal(self._keys.take(patients), keys.take(rows)), np.bool_)
            positions[rows[is_equal]] = self._positions.take(patients[is_equal])
            rows, hashes, slots = rows[~is_equal], hashes[~is_equal], slots[~is_equal] + 1
        return positions

    def _describe_keys(self, array: pa.Array, rows: Array) -> list[Problem]:
        """`array` has the keys that matched no patient, and `rows` their indexes in the batch.

        A key in another format can be a patient's, so omitting its row is no remedy.
        """
        declaration = self._declaration
        keys, problems = normalize_keys(array, declaration)
        texts, _ = normalize_keys(array, KeyDeclaration(declaration.name, ANY_KEY_PATTERN))
        is_key = pc.invert(pc.is_in(pc.utf8_lower(texts), _NULL_TOKENS))
        is_key = pc.and_kleene(texts.is_valid(), is_key)
        is_unknown = keys.is_valid()
        if declaration.pattern is None and (key_format := self._key_format):
            is_misspelled = pc.and_(is_key, find_mismatches(keys, key_format[0]))
            if is_misspelled.true_count:
                examples = keys.filter(is_misspelled)[:MAX_EXAMPLES].to_pylist()
                text = describe_format_error(
                    examples[0], examples + key_format[1], *key_format, declaration
                )
                problems.append(self._count_keys(keys, is_misspelled, OTHER_FORMAT, text))
                is_unknown = pc.and_not(is_unknown, is_misspelled)
        else:
            is_misspelled = pc.and_(is_key, keys.is_null())
        if is_unknown.true_count:
            text = f"the key {quote_value(keys.filter(is_unknown)[0].as_py())} {UNKNOWN_KEY}"
            problems.append(self._count_keys(keys, is_unknown, UNKNOWN_KEY, text))
        for problem in problems:
            is_droppable = problem.kind in (UNKNOWN_KEY, NULL_KEY) or not is_misspelled.true_count
            problem.index = int(rows[problem.index])
            problem.invalid_rows = rows if is_droppable or self._is_rebinding else None
        return problems

    @cached_property
    def _key_format(self) -> tuple[str, list[str]] | None:
        return infer_format(self._keys)

    def _count_keys(self, keys: pa.Array, mask: pa.Array, kind: str, description: str) -> Problem:
        problem = Problem(self._declaration.name, kind, description, mask.true_count)
        values, counts = pc.value_counts(keys.filter(mask))[:MAX_COUNTED_VALUES].flatten()
        problem.value_counts.update(dict(zip(values.tolist(), counts.tolist(), strict=True)))
        problem.index = pc.index(mask, True).as_py()
        return problem


def _hash_keys(keys: pa.Array) -> Array:
    if not len(keys):
        return np.empty(0, np.uint64)
    return compute_polynomial_hashes(keys, _HASH_MULTIPLIER)
