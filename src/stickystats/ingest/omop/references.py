"""Resolves an event's references: its visit's rank, and fields of the rows that its ids name."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.formats.source import Source, match_columns
from stickystats.ingest.omop.export_files import parse_texts
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.store.options import LoadError

Ids = npt.NDArray[np.int64]

NULL_ID = -(2**63)
VISIT_ID = "visit_occurrence_id"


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


def _look_up_values(sorted_keys: Ids, values: Ids, keys: Ids) -> Ids:
    if not len(sorted_keys):
        return np.full(len(keys), NULL_ID)
    positions = np.minimum(sorted_keys.searchsorted(keys), len(sorted_keys) - 1)
    return np.where(sorted_keys[positions] == keys, values[positions], NULL_ID)


def _remove_repeated_pairs(pairs: Ids) -> Ids:
    table = pa.table(list(pairs), ["visit", "person"]).group_by(["visit", "person"]).aggregate([])
    return np.stack([np.asarray(table["visit"]), np.asarray(table["person"])])


class References:
    """`visit_sources` are those with VISIT_ID. Circe compares ids that name no visit too."""

    def __init__(self, sources: Mapping[str, list[Source]], visit_sources: list[Source]) -> None:
        self._sources = sources
        self._fields: dict[str, Ids] = {}
        batches = map(
            _remove_repeated_pairs, _iterate_id_rows(visit_sources, [VISIT_ID, "person_id"])
        )
        visit_ids, person_ids = np.concatenate(list(batches), axis=1)
        self._visit_ids, self._person_ids = np.unique(visit_ids), np.unique(person_ids)
        self._visit_keys = np.unique(self._pack_visit_keys(visit_ids, person_ids))

    def rank_visits(self, visit_ids: Ids, person_ids: Ids) -> Ids:
        keys = self._pack_visit_keys(visit_ids, person_ids)
        ranks = self._visit_keys.searchsorted(keys) - self._visit_keys.searchsorted(
            keys >> 32 << 32
        )
        return np.where(visit_ids == NULL_ID, NULL_ID, ranks)

    def read_field(self, reference: str) -> None:
        """Prepare `resolve_field` for `reference`, which is TABLE.FIELD."""
        if reference in self._fields:
            return
        table, field = reference.split(".")
        names = [f"{table}_id", field] + ["person_id"] * (table == "visit_occurrence")
        rows = np.concatenate(list(_iterate_id_rows(self._sources.get(table, []), names)), axis=1)
        rows = self._fields[reference] = rows[:, rows[0].argsort()]
        if len(repeated_ids := rows[0, 1:][rows[0, 1:] == rows[0, :-1]]):
            raise LoadError(f"table {table} has several rows with {names[0]} {repeated_ids[0]}")

    def resolve_field(self, reference: str, row_ids: Ids, person_ids: Ids) -> Ids:
        keys, values, *owner_ids = self._fields[reference]
        result = _look_up_values(keys, values, row_ids)
        if owner_ids:
            result[_look_up_values(keys, owner_ids[0], row_ids) != person_ids] = NULL_ID
        return result

    def _pack_visit_keys(self, visit_ids: Ids, person_ids: Ids) -> Ids:
        person_indexes = self._person_ids.searchsorted(person_ids)
        return np.asarray(person_indexes << 32 | self._visit_ids.searchsorted(visit_ids), np.int64)
