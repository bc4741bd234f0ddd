"""Resolves the fields of the provider or the care site that an event's id names."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.events.visits import NULL_ID
from stickystats.ingest.formats.source import Source, match_columns
from stickystats.ingest.omop.export_files import parse_texts
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.store.options import LoadError

Ids = npt.NDArray[np.int64]


def require_headers(source: Source, field_names: Sequence[str]) -> dict[str, str]:
    headers, errors = match_columns(source, field_names)
    if errors:
        raise LoadError("\n".join(errors))
    return headers


def parse_nullable_ids(values: pa.ChunkedArray, source: Source, field_name: str) -> Ids:
    """Return NULL_ID for null. pandas writes 4000000.0, and R writes 4e+06."""
    with suppress(pa.ArrowException):
        return np.asarray(values.cast(pa.int64()).fill_null(NULL_ID))
    try:
        texts = parse_texts(values)
        is_null = pc.is_in(pc.utf8_lower(texts), pa.array(["", *COMMON_NULL_TOKENS]))
        texts = pc.if_else(is_null, str(NULL_ID), texts)
        if not pc.any(pc.match_substring(texts, "E")).as_py():  # Excel's 4.59E+07 has lost digits.
            texts = texts.cast(pa.decimal128(38, 0))
        return np.asarray(texts.cast(pa.int64()))
    except pa.ArrowException as error:
        raise LoadError(
            f"{source.name}, column {field_name!r}: export the ids as 64-bit integers ({error})"
        ) from None


def _iterate_id_rows(sources: Sequence[Source], field_names: Sequence[str]) -> Iterator[Ids]:
    """Yield arrays with one row per field, without the records whose first field is null."""
    yield np.empty((len(field_names), 0), np.int64)
    for source in sources:
        headers = require_headers(source, field_names)
        for batch in source.read_batches(list(headers.values())):
            ids = np.stack(
                [
                    parse_nullable_ids(batch.table[headers[name]], source, name)
                    for name in field_names
                ]
            )
            yield ids[:, ids[0] != NULL_ID]


class References:
    def __init__(self, sources: Mapping[str, list[Source]]) -> None:
        self._sources = sources
        self._fields: dict[str, Ids] = {}

    def lacks_table(self, field: str) -> bool:
        """Return whether `field` is TABLE.FIELD, and the export lacks TABLE."""
        return "." in field and field.partition(".")[0] not in self._sources

    def read_field(self, reference: str) -> None:
        """Prepare `resolve_field` for `reference`, which is TABLE.FIELD."""
        if reference in self._fields:
            return
        table, field = reference.split(".")
        names = [f"{table}_id", field]
        rows = np.concatenate(list(_iterate_id_rows(self._sources[table], names)), axis=1)
        rows = self._fields[reference] = rows[:, rows[0].argsort()]
        if len(repeated_ids := rows[0, 1:][rows[0, 1:] == rows[0, :-1]]):
            raise LoadError(f"table {table} has several rows with {names[0]} {repeated_ids[0]}")

    def resolve_field(self, reference: str, row_ids: Ids) -> Ids:
        keys, values = self._fields[reference]
        if not len(keys):
            return np.full(len(row_ids), NULL_ID)
        indexes = np.minimum(keys.searchsorted(row_ids), len(keys) - 1)
        return np.where(keys[indexes] == row_ids, values[indexes], NULL_ID)
