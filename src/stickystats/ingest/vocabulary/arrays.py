"""Converts staged rows to the arrays that `VocabularyFile` reads."""

from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.values.arrays import get_string_buffers
from stickystats.ingest.vocabulary.staging import StagingDatabase
from stickystats.store.options import LoadError

Arrays = dict[str, npt.NDArray[Any]]


def build_index_lists(database: StagingDatabase, name: str, query: str, list_count: int) -> Arrays:
    """`query` gives (list index, value) pairs. Each list is ascending, without repeats."""
    packed = f"SELECT (a::UBIGINT << 32) | b::UBIGINT AS pair FROM ({query}) pairs(a, b)"
    pairs = np.asarray(database.connection.execute(packed).fetchnumpy()["pair"], "<u8")
    pairs.sort()
    pairs = np.delete(pairs, np.flatnonzero(pairs[1:] == pairs[:-1]))
    offsets = pairs.searchsorted(np.arange(list_count + 1, dtype=np.uint64) << np.uint64(32))
    return _name_list_arrays(name, pairs.astype("<u4"), offsets)


def build_text_lists(name: str, texts: pa.ChunkedArray) -> Arrays:
    offsets = np.concatenate([[0], np.cumsum(pc.binary_length(texts).to_numpy(), dtype=np.int64)])
    buffers = [get_string_buffers(chunk)[1] for chunk in texts.chunks]
    return _name_list_arrays(name, np.concatenate([np.empty(0, np.uint8), *buffers]), offsets)


def _name_list_arrays(name: str, values: npt.NDArray[Any], offsets: npt.NDArray[Any]) -> Arrays:
    if len(values) >= 2**32:
        raise LoadError(f"the vocabulary's {name} have {len(values):,} elements; the limit is 2^32")
    return {name: values, f"{name}.offsets": offsets.astype("<u4")}
