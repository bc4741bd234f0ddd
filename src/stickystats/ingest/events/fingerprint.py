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

import numpy as np
import pyarrow as pa

from stickystats.ingest.events.ordering import list_sort_columns
from stickystats.ingest.events.partitions import POSITION_FIELD, join_records, split_records
from stickystats.ingest.fingerprint import hash_strings
from stickystats.store.build.event_input import SortedTable
from stickystats.store.build.output import Array

LABEL = b"stickystats event fingerprint 1\0"
DIGEST_DTYPE = np.dtype("V32")
_DIGESTS_PER_UPDATE = 1 << 16


def hash_patients(tables: Sequence[Array], patient_count: int) -> Array:
    """Return each patient's digest. `tables` has one partition's sorted records per table."""
    positions = np.arange(patient_count + 1, dtype=np.uint16)
    offsets = [records[POSITION_FIELD].copy().searchsorted(positions) for records in tables]
    counts = np.stack(list(map(np.diff, offsets)), 1).astype("<u4")
    parts = [split_records(counts.view(f"V{counts[0].nbytes}"), positions)]
    for records, table_offsets in zip(tables, offsets, strict=True):
        fields = [(POSITION_FIELD, np.uint16), ("values", f"V{records.itemsize - 2}")]
        parts.append(split_records(records.view(fields)["values"].copy(), table_offsets))
    digests = [sha256(content).digest() for content in join_records(parts)]
    return np.frombuffer(b"".join(digests), DIGEST_DTYPE)


def combine_digests(
    row_fingerprint: bytes,
    tables: Iterable[SortedTable],
    missing_tables: Collection[str],
    digests: Array,
    positions_by_key: Array,
) -> bytes:
    """`digests` is indexed by position."""
    headers = b"".join(_hash_header(it, missing_tables) for it in tables)
    digest = sha256(LABEL + row_fingerprint + sha256(headers).digest())
    for start in range(0, len(positions_by_key), _DIGESTS_PER_UPDATE):
        digest.update(digests.take(positions_by_key[start : start + _DIGESTS_PER_UPDATE]).tobytes())
    return digest.digest()


def _hash_header(table: SortedTable, missing_tables: Collection[str]) -> bytes:
    columns = list_sort_columns(table.declaration)
    name = table.declaration.name
    heading = [name, "missing" if name in missing_tables else "present"]
    heading += [f"{it.name}:{it.type}:{it.scale}:{it.minimum}:{it.maximum}" for it in columns]
    texts = [heading, *(table.vocabularies.get(it.name, it.values) for it in columns)]
    return sha256(b"".join(hash_strings(pa.array(it, pa.string())) for it in texts)).digest()
