"""Reads a file's ids, and resolves the fields of the provider or the care site that one names."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from stickystats.ingest.formats.source import Source, SourceBatch, require_headers
from stickystats.ingest.problems import InvalidSource, Problem, locate_problems
from stickystats.ingest.values.arrays import ColumnTypeError
from stickystats.ingest.values.conventions import get_declared_conventions
from stickystats.ingest.values.ids import NULL_ID, IdParser, Ids
from stickystats.store.options import LoadError, LoadOptions


def read_ids(source: Source, batch: SourceBatch, header: str, options: LoadOptions) -> Ids:
    """Return NULL_ID for null. An invalid id raises InvalidSource under any option."""
    parser = IdParser(header, get_declared_conventions(header, None, options))
    try:
        ids, problem = parser.parse_array(batch.table[header].combine_chunks())
        if problem is None:
            return ids
    except ColumnTypeError as error:
        problem = Problem(header, "has an unsupported type", str(error))
    locate_problems([problem], source, batch)
    raise InvalidSource([problem], ())


class References:
    def __init__(self, sources: Mapping[str, list[Source]], options: LoadOptions) -> None:
        self._sources = sources
        self._options = options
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
        rows = np.concatenate(list(self._iterate_id_rows(table, names)), axis=1)
        rows = self._fields[reference] = rows[:, rows[0].argsort()]
        if len(repeated_ids := rows[0, 1:][rows[0, 1:] == rows[0, :-1]]):
            raise LoadError(f"table {table} has several rows with {names[0]} {repeated_ids[0]}")

    def resolve_field(self, reference: str, row_ids: Ids) -> Ids:
        keys, values = self._fields[reference]
        if not len(keys):
            return np.full(len(row_ids), NULL_ID)
        indexes = np.minimum(keys.searchsorted(row_ids), len(keys) - 1)
        return np.where(keys[indexes] == row_ids, values[indexes], NULL_ID)

    def _iterate_id_rows(self, table: str, field_names: Sequence[str]) -> Iterator[Ids]:
        """Yield arrays with one row per field, without the records whose first field is null."""
        yield np.empty((len(field_names), 0), np.int64)
        for source in self._sources[table]:
            headers = list(require_headers(source, field_names).values())
            for batch in source.read_batches(headers):
                ids = np.stack([read_ids(source, batch, it, self._options) for it in headers])
                yield ids[:, ids[0] != NULL_ID]
