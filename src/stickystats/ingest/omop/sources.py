"""Presents the files of a CDM export as sources with the columns and rules of `atlas.omop`."""

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from stickystats.atlas.omop import CDM_TABLES, PERSON_SOURCES
from stickystats.ingest.events.visits import (
    CODE_COLUMN,
    ID_FIELD,
    NULL_ID,
    RANK_COLUMN,
    VISIT_TABLE,
)
from stickystats.ingest.formats.source import Source, SourceBatch, get_required_names
from stickystats.ingest.omop.export_files import list_table_files, open_table_file
from stickystats.ingest.omop.references import (
    References,
    parse_nullable_ids,
    require_headers,
)
from stickystats.ingest.values.columns import MAX_CACHED_VALUES, ScalarNormalizer
from stickystats.ingest.values.conventions import infer_conventions
from stickystats.ingest.values.parsing import Conventions
from stickystats.query.schema.model import Column, Schema
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.options import LoadError, LoadOptions

PERSON_TABLE = "person"

# By table, the CDM field of each column.
_FIELDS = {
    name: {"person_id": "person_id"} | fields
    for name, fields in [
        (PERSON_TABLE, PERSON_SOURCES),
        *((name, table.sources) for name, table in CDM_TABLES.items()),
    ]
}
_REFERENCED_TABLES = ("provider", "care_site")  # An export may lack these.
_END_INPUTS = ("start", "end", "days_supply")


def open_export(
    directory: Path, schema: Schema, missing_tables: set[str], options: LoadOptions
) -> dict[str, list[Source]]:
    """Return the sources of PERSON_TABLE, and of each event table that is not missing."""
    schemas = {PERSON_TABLE: schema} | {
        table.name: schema.select_table(table)
        for table in schema.tables
        if table.name not in missing_tables
    }
    for name, table_schema in schemas.items():
        if unknown_names := set(get_required_names(table_schema)) - {
            *_FIELDS.get(name, ()),
            "end",
            "visit",
        }:
            raise LoadError(
                f"--omop has no source for {name}.{min(unknown_names)}; see `schema omop`"
            )
    _check_visit_columns(schemas)
    files = list_table_files(directory, [*schemas, *_REFERENCED_TABLES])
    if PERSON_TABLE not in files:
        raise LoadError(f"{directory} has no table {PERSON_TABLE}")
    if absent_names := [name for name in schemas if name not in files]:
        flags = " ".join(f"--missing-table {name}" for name in absent_names)
        raise LoadError(f"{directory} lacks tables of the schema; export them, or pass {flags}")
    sources = {
        name: [open_table_file(path, ["person_id", f"{name}_id"], options) for path in paths]
        for name, paths in files.items()
    }
    references = References(sources)
    return {
        name: [
            CdmSource(source, table_schema, _FIELDS[name], references, options)
            for source in sources[name]
        ]
        for name, table_schema in schemas.items()
    }


def _check_visit_columns(schemas: Mapping[str, Schema]) -> None:
    """No normalizer validates the columns that are resolved from a visit's id."""
    columns = {(name, column.name): column for name in schemas for column in schemas[name].columns}
    visit_codes = columns.get((VISIT_TABLE, "code"))
    for (name, column_name), column in columns.items():
        if column_name == RANK_COLUMN and RANK_COLUMN in _FIELDS[name]:
            requirement = "a nullable integer with min = 0"
            is_valid = column.type == "integer" and column.minimum == 0
        elif column_name == CODE_COLUMN and VISIT_TABLE in schemas:
            requirement = f"a nullable code, and {VISIT_TABLE}.code a code"
            is_valid = visit_codes is not None and column.type == visit_codes.type == "code"
        else:
            continue
        if not (is_valid and column.nullable):
            raise LoadError(
                f"--omop requires that {name}.{column_name} is {requirement}; see `schema omop`"
            )


class CdmSource(Source):
    """Dates and numbers pass through unparsed, so the load validates them as any others."""

    def __init__(
        self,
        file: Source,
        schema: Schema,
        fields: dict[str, str],
        references: References,
        options: LoadOptions,
    ) -> None:
        self.name, self.row_count = file.name, file.row_count
        self.column_names = get_required_names(schema)
        self._file = file
        self._references = references
        self._fields = {name: fields[name] for name in self.column_names if name in fields}
        self.missing_columns = frozenset(
            name for name, field in self._fields.items() if references.lacks_table(field)
        )
        self._fields = {
            name: field for name, field in self._fields.items() if name not in self.missing_columns
        }
        if RANK_COLUMN in fields:
            self.visit_columns = frozenset(self._fields.keys() & {RANK_COLUMN, CODE_COLUMN})
            self._fields[ID_FIELD] = fields[RANK_COLUMN]
            for name in self.visit_columns:
                del self._fields[name]
        own_fields = dict(self._fields)
        for name, field in self._fields.items():
            if "." in field:
                references.read_field(field)
                own_fields[name] = field.partition(".")[0] + "_id"
        headers = require_headers(file, list(dict.fromkeys(own_fields.values())))
        self._headers = {name: headers[field] for name, field in own_fields.items()}
        self._id_names = {name for name, field in own_fields.items() if field.endswith("_id")}
        parsed_headers = {
            column: self._headers[column.name]
            for column in schema.columns
            if column.name in self._headers.keys() - self._id_names
        }
        self._conventions = infer_conventions(file, parsed_headers, schema, options)
        self._end_inputs: dict[str, tuple[Column, ScalarNormalizer]] = {}
        for column in (column for column in parsed_headers if column.name in _END_INPUTS):
            nullable = replace(column, nullable=True)
            normalizer = ScalarNormalizer(
                nullable, self._conventions[column], False, MAX_CACHED_VALUES
            )
            self._end_inputs[column.name] = nullable, normalizer

    def get_conventions(self, headers: Mapping[Column, str]) -> dict[Column, Conventions]:
        return {column: self._conventions.get(column, Conventions()) for column in headers}

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        return (convert_batch() for convert_batch in self.defer_batches(column_names))

    def defer_batches(self, column_names: list[str]) -> Iterator[Callable[[], SourceBatch]]:
        self._file.reader_count = self.reader_count
        for batch in self._file.read_batches(list(dict.fromkeys(self._headers.values()))):
            if batch.table.num_rows:
                yield partial(self._convert_batch, batch, column_names)

    def _convert_batch(self, batch: SourceBatch, column_names: list[str]) -> SourceBatch:
        columns = {name: self._convert_column(batch.table, name) for name in column_names}
        return SourceBatch(pa.table(columns), batch.record_indexes)

    def _convert_column(self, table: pa.Table, name: str) -> pa.Array:
        if name == "end":
            return self._compute_ends(table)
        if name not in self._headers:
            return pa.nulls(table.num_rows, pa.string())
        if name not in self._id_names:
            return table[self._headers[name]]
        ids = parse_nullable_ids(table[self._headers[name]], self._file, self._headers[name])
        if name == ID_FIELD:
            return pa.array(ids)
        if "." in (field := self._fields[name]):
            ids = self._references.resolve_field(field, ids)
        values = pa.array(ids, mask=ids == NULL_ID)
        if name in PERSON_SOURCES:
            return values.cast(pa.string())
        return values.fill_null(0) if name == "code" else values

    def _compute_ends(self, table: pa.Table) -> pa.Array:
        """Return dates. An invalid end keeps its text, which the load then reports."""
        values = dict.fromkeys(_END_INPUTS, pa.nulls(table.num_rows, pa.int64()))
        is_invalid = np.zeros(table.num_rows, np.bool_)
        for name, (column, normalizer) in self._end_inputs.items():
            result = normalizer.normalize_array(table[self._headers[name]].combine_chunks())
            ordinals = result.array.to_numpy().astype(np.int64)
            values[name] = pa.array(
                ordinals + column.minimum, mask=ordinals == get_null_ordinal(column)
            )
            for problem in result.problems if name == "end" else ():
                if problem.invalid_rows is None:
                    raise LoadError(
                        f"{self.name}: a value of {self._headers[name]!r} {problem.kind}"
                    )
                is_invalid[problem.invalid_rows] = True
        default_ends = pc.add(values["start"], values["days_supply"].fill_null(1))
        ends = pc.coalesce(values["end"], default_ends).cast(pa.int32()).cast(pa.date32())
        if is_invalid.any():
            texts = table[self._headers["end"]].cast(pa.string())
            return pc.if_else(is_invalid, texts, ends.cast(pa.string()))
        return ends
