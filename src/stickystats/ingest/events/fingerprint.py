"""The fingerprint of a snapshot with event tables.

It keys the noise, so this definition is frozen. H and strings are those of ingest/fingerprint.py.
Tables are in order of name, and columns in the order by which events sort.

    fingerprint = H(LABEL + the fingerprint of the patients' table + H(header per table)
                    + digest per patient, in order of the keys' UTF-8 bytes)
    header      = H(strings([name, "missing" or "present", "name:type:scale:min:max" per column])
                    + strings(category values, or sorted codes that occur, or none) per column)
    digest      = H(uint32 event count per table + sorted records per table, after thinning)

A record has each column's ordinal (see store/build/event_input.py), little-endian, in the fewest
of 1, 2, 4 or 8 bytes that hold the column's null.
"""

from collections.abc import Collection, Iterable, Sequence
from hashlib import sha256
from itertools import pairwise

import numpy as np
import pyarrow as pa
from numpy.lib.recfunctions import repack_fields

from stickystats.ingest.events.ordering import list_sort_columns
from stickystats.ingest.events.partitions import POSITION_FIELD
from stickystats.ingest.fingerprint import hash_strings
from stickystats.store.build.event_input import SortedTable
from stickystats.store.build.output import Array

LABEL = b"stickystats event fingerprint 1\0"
DIGEST_DTYPE = np.dtype("V32")
_DIGESTS_PER_UPDATE = 1 << 16


def hash_patients(tables: Sequence[Array], patient_count: int) -> Array:
    """Return each patient's digest. `tables` has one partition's sorted records per table."""
    counts = [np.bincount(it[POSITION_FIELD], minlength=patient_count) for it in tables]
    parts = [_split_bytes(np.stack(counts, 1).astype("<u4"), np.full(patient_count, len(tables)))]
    for records, event_counts in zip(tables, counts, strict=True):
        names = [name for name in records.dtype.names or () if name != POSITION_FIELD]
        parts.append(_split_bytes(repack_fields(records[names]), event_counts))
    digests = [sha256(b"".join(items)).digest() for items in zip(*parts, strict=True)]
    return np.frombuffer(b"".join(digests), DIGEST_DTYPE)


def combine_digests(
    row_fingerprint: bytes,
    tables: Iterable[SortedTable],
    missing_tables: Collection[str],
    digests: Array,
    positions_by_key: Array,
) -> bytes:
    """`digests` is indexed by position."""
    headers = b"".join(_hash_header(it, it.declaration.name in missing_tables) for it in tables)
    digest = sha256(LABEL + row_fingerprint + sha256(headers).digest())
    for start in range(0, len(positions_by_key), _DIGESTS_PER_UPDATE):
        digest.update(digests.take(positions_by_key[start : start + _DIGESTS_PER_UPDATE]).tobytes())
    return digest.digest()


def _split_bytes(array: Array, item_counts: Array) -> list[memoryview]:
    content = array.reshape(-1).view(np.uint8).data
    offsets = [0, *(np.cumsum(item_counts) * array.itemsize).tolist()]
    return [content[start:stop] for start, stop in pairwise(offsets)]


def _hash_header(table: SortedTable, is_missing: bool) -> bytes:
    columns = list_sort_columns(table.declaration)
    heading = [table.declaration.name, "missing" if is_missing else "present"]
    heading += [f"{it.name}:{it.type}:{it.scale}:{it.minimum}:{it.maximum}" for it in columns]
    texts = [heading, *(table.vocabularies.get(it.name, it.values) for it in columns)]
    return sha256(b"".join(hash_strings(pa.array(it, pa.string())) for it in texts)).digest()
