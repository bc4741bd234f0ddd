"""Presents the files of a CDM export as sources with the columns and rules of `atlas.omop`."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path

import pyarrow as pa
from msgspec.structs import replace

from stickystats.atlas.omop import (
    CDM_TABLES,
    PERIOD_TABLE,
    PERSON_SOURCES,
    PROCEDURE_END_FIELD,
    build_omop_schema,
)
from stickystats.ingest.events.ends import DURATION_COLUMN
from stickystats.ingest.events.visits import (
    CODE_COLUMN,
    ID_FIELD,
    RANK_COLUMN,
    UNCODED_FIELD,
    VISIT_TABLE,
)
from stickystats.ingest.formats.copies import check_identical_files
from stickystats.ingest.formats.csv_header import HeaderHints
from stickystats.ingest.formats.files import open_file
from stickystats.ingest.formats.source import (
    Source,
    SourceBatch,
    find_headers,
    get_required_names,
    require_headers,
)
from stickystats.ingest.omop.export_files import list_table_files
from stickystats.ingest.omop.references import References, read_ids
from stickystats.ingest.values.conventions import infer_conventions
from stickystats.ingest.values.ids import NULL_ID
from stickystats.ingest.values.nulls import check_null_columns, get_null_tokens
from stickystats.ingest.values.parsing import Conventions
from stickystats.query.schema.model import Column, Schema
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
_FIELD_PREFIX = "#field:"  # Of a column that has the file's field, unconverted.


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
    check_null_columns(options, _list_null_names(schemas), schema.key)
    sources = {}
    for name, paths in files.items():
        hints = HeaderHints([*_FIELDS.get(name, {}).values(), f"{name}_id"], True)
        sources[name] = [open_file(path, hints, None, options) for path in paths]
        check_identical_files(name, sources[name])
    references = References(sources, options)
    cdm_sources: dict[str, list[Source]] = {}
    for name, table_schema in schemas.items():
        end_columns = _list_end_columns(name, table_schema, options)
        fields = _FIELDS[name]
        if name == VISIT_TABLE and options.has_first_omop_ends and table_schema.has_column("code"):
            fields = fields | {UNCODED_FIELD: fields["code"]}
        cdm_sources[name] = [
            CdmSource(source, name, table_schema, fields, end_columns, references, options)
            for source in sources[name]
        ]
    return cdm_sources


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


def _list_null_names(table_names: Iterable[str]) -> set[str]:
    """Return the fields that the tables read, and the columns that stand for one of them."""
    names = set()
    for table_name in table_names:
        for name, field in _FIELDS[table_name].items():
            table, _, own_field = field.rpartition(".")
            names |= {own_field, f"{table}_id" if table else name}
    return names


def _select_null_tokens(options: LoadOptions, fields: Mapping[str, str]) -> LoadOptions:
    """Let a token that names a field or its column apply under both names."""
    tokens = [
        f"{alias}={token}"
        for pair in fields.items()
        if "." not in pair[1]
        for name, alias in (pair, pair[::-1])
        for token in get_null_tokens(options, name, None).qualified
    ]
    return replace(options, null_tokens=(*options.null_tokens, *tokens))


def _list_end_columns(name: str, schema: Schema, options: LoadOptions) -> tuple[Column, ...]:
    """A default end needs DURATION_COLUMN even if the schema does not store it."""
    if not schema.has_column("end") or (name == PERIOD_TABLE and not options.has_first_omop_ends):
        return ()
    end = replace(schema.get_column("end"), nullable=True)
    if schema.has_column(DURATION_COLUMN) or options.has_first_omop_ends:
        return (end,)
    tables = [table for table in build_omop_schema().tables if table.name == name]
    return end, *(it for table in tables for it in table.columns if it.name == DURATION_COLUMN)


class CdmSource(Source):
    """Dates and numbers pass through unparsed, so the load validates them as any others."""

    def __init__(
        self,
        file: Source,
        table_name: str,
        schema: Schema,
        fields: dict[str, str],
        end_columns: tuple[Column, ...],
        references: References,
        options: LoadOptions,
    ) -> None:
        self.name, self.row_count, self.end_columns = file.name, file.row_count, end_columns
        columns = {column.name: column for column in (*schema.columns, *end_columns)}
        self.column_names = list(dict.fromkeys([schema.key, *columns]))
        self._file = file
        self._references = references
        self._options = _select_null_tokens(options, fields)
        self._fields = {name: fields[name] for name in self.column_names if name in fields}
        self.missing_columns = frozenset(
            name for name, field in self._fields.items() if references.lacks_table(field)
        )
        self._fields = {
            name: field for name, field in self._fields.items() if name not in self.missing_columns
        }
        if self._fields.get("end") == PROCEDURE_END_FIELD and (
            options.has_first_omop_ends or not find_headers(file, PROCEDURE_END_FIELD)
        ):
            del self._fields["end"]
        if DURATION_COLUMN in self._fields and not schema.has_column(DURATION_COLUMN):
            self.lacks_durations = not find_headers(file, fields[DURATION_COLUMN])
            if self.lacks_durations:
                del self._fields[DURATION_COLUMN]
        if RANK_COLUMN in fields:
            self.visit_columns = frozenset(self._fields.keys() & {RANK_COLUMN, CODE_COLUMN})
            self._fields[ID_FIELD] = fields[RANK_COLUMN]
            for name in self.visit_columns:
                del self._fields[name]
        if UNCODED_FIELD in fields:
            self.column_names.append(UNCODED_FIELD)
            self._fields[UNCODED_FIELD] = fields[UNCODED_FIELD]
        own_fields = dict(self._fields)
        for name, field in self._fields.items():
            if "." in field:
                references.read_field(field)
                own_fields[name] = field.partition(".")[0] + "_id"
        headers = require_headers(file, dict.fromkeys(own_fields.values()))
        self._headers = {name: headers[field] for name, field in own_fields.items()}
        if find_headers(file, f"{table_name}_id"):
            self.primary_key = f"{table_name}_id"
        self._id_names = {name for name, field in own_fields.items() if field.endswith("_id")}
        parsed_headers = {
            column: self._headers[name]
            for name, column in columns.items()
            if name in self._headers.keys() - self._id_names
        }
        inferred = infer_conventions(file, parsed_headers, None, self._options)
        self._conventions = {column.name: inferred[column] for column in inferred}

    def get_field_name(self, column_name: str) -> str:
        return self._fields.get(column_name, column_name)

    def require_fields(self, field_names: Iterable[str]) -> list[str]:
        return [_FIELD_PREFIX + header for header in self._file.require_fields(field_names)]

    def get_conventions(self, headers: Mapping[Column, str]) -> dict[Column, Conventions]:
        return {
            column: replace(
                self._conventions.get(column.name, Conventions()),
                field_name=self.get_field_name(column.name),
            )
            for column in headers
        }

    def locate_records(self, record_indexes: Collection[int]) -> dict[int, str]:
        return self._file.locate_records(record_indexes)

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        return (convert_batch() for convert_batch in self.defer_batches(column_names))

    def defer_batches(self, column_names: list[str]) -> Iterator[Callable[[], SourceBatch]]:
        self._file.reader_count = self.reader_count
        headers = [it.removeprefix(_FIELD_PREFIX) for it in column_names if _FIELD_PREFIX in it]
        for batch in self._file.read_batches([*dict.fromkeys([*self._headers.values(), *headers])]):
            if batch.table.num_rows:
                yield partial(self._convert_batch, batch, column_names)

    def _convert_batch(self, batch: SourceBatch, column_names: list[str]) -> SourceBatch:
        columns = {name: self._convert_column(batch, name) for name in column_names}
        return SourceBatch(pa.table(columns), batch.record_indexes)

    def _convert_column(self, batch: SourceBatch, name: str) -> pa.Array:
        if name.startswith(_FIELD_PREFIX):
            return batch.table[name.removeprefix(_FIELD_PREFIX)]
        if name not in self._headers:
            return pa.nulls(batch.table.num_rows, pa.date32() if name == "end" else pa.string())
        if name not in self._id_names:
            return batch.table[self._headers[name]]
        ids = read_ids(self._file, batch, self._headers[name], self._options)
        if name == ID_FIELD:
            return pa.array(ids)
        if name == UNCODED_FIELD:
            return pa.array(ids == NULL_ID).cast(pa.int64())
        if "." in (field := self._fields[name]):
            ids = self._references.resolve_field(field, ids)
        values = pa.array(ids, mask=ids == NULL_ID)
        if name in PERSON_SOURCES:
            return values.cast(pa.string())
        return values.fill_null(0) if name == "code" else values
