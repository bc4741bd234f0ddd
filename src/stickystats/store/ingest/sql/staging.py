"""A query's inputs: source files, read as in a direct load and copied to temporary Parquet files.

DuckDB opens only the copies, so it never guesses a type, a date format or an encoding.
"""

import glob
import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from stickystats.query.schema import Schema
from stickystats.store.disk_space import claim_space
from stickystats.store.ingest import spelling
from stickystats.store.ingest.csv_source import CsvSource
from stickystats.store.ingest.nulls import get_null_tokens
from stickystats.store.ingest.source import (
    Source,
    SourceBatch,
    find_header_conflict,
    find_headers,
    get_required_names,
)
from stickystats.store.ingest.spelling import fold_name
from stickystats.store.ingest.sql.cleaning import ColumnCleaner, unify_types
from stickystats.store.ingest.sql.tokens import Query, quote_identifier
from stickystats.store.ingest.summary_rows import find_summary_problems, list_label_columns
from stickystats.store.options import LoadOptions
from stickystats.store.parallel import map_in_order

PART_COLUMN = "#"  # The index of a row's file in its view. A column's name has a letter or digit.
_LINE_COMMENTS = r"(?:\s|--[^\n]*\n)*"
# Of UNION and INSERT. Comments may precede NAME, and block comments may be nested.
_MATCH_BY_NAME = re.compile(
    r"(?is)(?<!\border )(?<!\bgroup )(?<!\bpartition )"
    rf"\bby\b{_LINE_COMMENTS}(?:/\*.*\*/{_LINE_COMMENTS})?name\b"
)


@dataclass
class StagedView:
    """The dictionaries' keys are the columns' names in the query."""

    sources: Sequence[Source]
    cleaners: dict[str, list[ColumnCleaner]] = field(default_factory=dict)
    types: dict[str, pa.DataType] = field(default_factory=dict)
    column_errors: dict[str, str] = field(default_factory=dict)
    error: str | None = None  # The query may use a directory's name only as an alias or a column.
    nonempty_files: set[Path] = field(default_factory=set)
    scan: str = ""  # The table function that reads the copies.

    def find_column_error(self, name: str) -> str | None:
        errors = [self.column_errors.get(name), *(it.error for it in self.cleaners[name])]
        return next(filter(None, errors), None)

    def format_query(self) -> str:
        # Parquet stores a duration as a plain integer.
        expressions = [
            f"to_microseconds({name}) AS {name}" if pa.types.is_duration(data_type) else name
            for name, data_type in zip(
                map(quote_identifier, self.types), self.types.values(), strict=True
            )
        ]
        return f"SELECT {', '.join(expressions)} FROM {self.scan}"


class Stager:
    def __init__(
        self,
        query: Query,
        schema: Schema | None,
        options: LoadOptions,
        directory: Path,
    ) -> None:
        self.views: dict[str, StagedView] = {}
        self._query = query
        self._query_names = query.names
        self._schema = schema
        self._options = options
        self._directory = directory
        self._schema_names = get_required_names(schema) if schema else []
        self._columns = {fold_name(it.name): it for it in (schema.columns if schema else ())}
        self._used_names = {
            fold_name(name): name for name in (*self._schema_names, *sorted(query.names))
        }
        self._field_names = query.words | self._used_names.keys()

    def stage_view(
        self, view_name: str, sources: Sequence[Source], allows_missing: bool
    ) -> StagedView:
        """Copy `sources`. With `allows_missing`, a column that a file lacks is null in its rows."""
        view = self.views[view_name] = self._describe_view(view_name, sources, allows_missing)
        prefix = self._directory / str(len(self.views))
        cleaners: defaultdict[Source, dict[str, ColumnCleaner]] = defaultdict(dict)
        for name, column_cleaners in view.cleaners.items():
            for cleaner in column_cleaners:
                cleaners[cleaner.source][name] = cleaner

        def write_batch(item: tuple[int, tuple[int, SourceBatch]]) -> str:
            batch_index, (part_index, batch) = item
            if error := self._find_label_error(sources[part_index], batch):
                view.error = error
            if batch.table.num_rows:
                view.nonempty_files.add(Path(sources[part_index].name))
            arrays = {PART_COLUMN: pa.repeat(part_index, batch.table.num_rows)}
            for name, data_type in view.types.items():
                cleaner = cleaners[sources[part_index]].get(name)
                is_null = cleaner is None or cleaner.data_type == pa.null()
                arrays[name] = (
                    cleaner.clean_batch(batch)
                    if cleaner and not is_null
                    else pa.nulls(batch.table.num_rows, data_type)
                )
            path = f"{prefix}-{batch_index}.parquet"
            table = pa.table(arrays)
            with claim_space(Path(path).parent, 2 * table.nbytes):  # An upper estimate.
                pq.write_table(table, path, compression="none", write_statistics=False)
            pa.default_memory_pool().release_unused()
            return path

        batches = (
            (index, batch)
            for index, source in enumerate(() if view.error else sources)
            for batch in source.read_batches(
                [it.header for it in cleaners[source].values()] + self._list_unnamed_columns(source)
            )
        )
        paths = list(map_in_order(write_batch, enumerate(batches), self._options.threads))
        pa.default_memory_pool().release_unused()  # DuckDB cannot reuse Arrow's freed memory.
        if not paths:
            paths = [f"{prefix}.parquet"]
            pq.write_table(
                pa.schema({PART_COLUMN: pa.int64()} | view.types).empty_table(), paths[0]
            )
        literals = ", ".join(str(duckdb.ConstantExpression(glob.escape(it))) for it in paths)
        view.scan = (
            f"system.main.read_parquet([{literals}], "
            "union_by_name = true, hive_partitioning = false)"
        )
        return view

    def _list_unnamed_columns(self, source: Source) -> list[str]:
        """The query cannot see these, but the index that pandas writes can have a label."""
        return [it for it in list_label_columns(source, self._options) if not fold_name(it)]

    def _find_label_error(self, source: Source, batch: SourceBatch) -> str | None:
        if self._schema is None:
            return None
        names = self._list_unnamed_columns(source)
        key_names = (
            it for it in find_headers(source, self._schema.key) if it in batch.table.column_names
        )
        problems = find_summary_problems(
            source, batch.table, names, next(key_names, None), self._schema
        )
        return next((f"{source.name}, unnamed column: {it.description}" for it in problems), None)

    def _describe_view(
        self, view_name: str, sources: Sequence[Source], allows_missing: bool
    ) -> StagedView:
        view = StagedView(sources)
        names: dict[str, str] = {}  # By their lower case.
        name_sets = []
        query = self._query
        is_positional = view_name.lower() in query.positional_names
        # For `DISTINCT *`, one unreadable column per name suffices, and `* EXCLUDE` can remove it.
        merges_repeats = is_positional and view_name.lower() not in query.indexed_names
        for source in sources:
            source_headers = self._list_headers(view_name, source, sources)
            headers_by_name = self._name_columns(source_headers)
            name_sets.append(set(map(str.lower, headers_by_name)))
            for name in headers_by_name:
                names.setdefault(name.lower(), name)
            if query.indexed_names or is_positional:
                names_by_header = {
                    header: names[name.lower()]
                    for name, headers in headers_by_name.items()
                    for header in headers
                }
                self._reserve_indexes(view, source, source_headers, names_by_header, merges_repeats)
            for name, headers in headers_by_name.items():
                name = names[name.lower()]
                cleaners = view.cleaners.setdefault(name, [])
                if headers[0] not in source.column_names and fold_name(name) in self._field_names:
                    # DuckDB and pandas give the number 1 to the second column of a header.
                    view.column_errors[name] = (
                        f"{source.name}: {name!r} is ambiguous, because its header appears more "
                        "than once; give each column a unique header"
                    )
                elif len(headers) == 1:
                    cleaners.append(self._create_cleaner(source, headers[0]))
                else:
                    view.column_errors[name] = (
                        f"{source.name}: column {name!r} appears more than once"
                    )
        for source, name_set in zip(sources, name_sets, strict=True):
            for name in map(names.__getitem__, names.keys() - name_set):
                error = f"{source.name}: missing columns: {name!r}"
                if others := sorted(
                    names[it] for it in name_set if spelling.is_same_name(it, name)
                ):
                    error += (
                        f" (found {others[0]!r}); if they are one column, use one spelling "
                        "throughout the query, including its aliases"
                    )
                if others or not allows_missing:
                    view.column_errors.setdefault(name, error)
        if not set.intersection(*name_sets):
            view.error = f"{', '.join(it.name for it in sources)} have no column in common"
        for name, cleaners in view.cleaners.items():
            view.types[name] = unify_types(cleaners)
            if conflict := find_header_conflict(
                name, [it.header for it in cleaners], self._options
            ):
                view.column_errors.setdefault(name, conflict)
        return view

    def _reserve_indexes(
        self,
        view: StagedView,
        source: Source,
        headers: list[str],
        names_by_header: dict[str, str],
        merges_repeats: bool,
    ) -> None:
        """Add the columns in file order, with a placeholder for each one without its own name.

        A placeholder preserves the indexes of later columns, and any use of it is an error.
        """
        added_names: set[str] = set()
        for index, header in enumerate(headers):
            if not fold_name(header):
                continue  # `check_columns` refuses it.
            name = names_by_header.get(header)
            if name is None or (name in added_names and not merges_repeats):
                # An earlier file of `view` can have its placeholder at another index.
                placeholders = {it for it in view.cleaners if not it.strip(PART_COLUMN)}
                name = min(placeholders - added_names, default=PART_COLUMN * (index + 2))
                view.column_errors[name] = (
                    f"{source.name}: the query uses column {index + 1}, whose header {header!r} "
                    "appears more than once, ignoring case and punctuation; give each column a "
                    "unique header"
                )
            added_names.add(name)
            view.cleaners.setdefault(name, [])

    def _create_cleaner(self, source: Source, header: str) -> ColumnCleaner:
        name, schema = fold_name(header), self._schema
        file_header = header
        if isinstance(source, CsvSource):  # A `--null` option has no number after the header.
            file_header = source.column_names[source.get_column_index(header)]
        tokens = get_null_tokens(self._options, file_header, schema)
        column = self._columns.get(name)
        if schema and schema.has_column(header):
            column = schema.get_column(header)
        return ColumnCleaner(
            source, header, column, tokens, schema, self._options, self._field_names
        )

    def _list_headers(self, view_name: str, source: Source, sources: Sequence[Source]) -> list[str]:
        """Number a repeated header if the query uses it only by index or within a whole row."""
        headers, query = source.column_names, self._query
        if not isinstance(source, CsvSource) or view_name.lower() not in query.positional_names:
            return headers
        if query.column_patterns or "natural" in query.names or _MATCH_BY_NAME.search(query.sql):
            return headers  # These also select by name.
        if source.numbered_names == headers:
            return headers
        folded_names = list(map(fold_name, headers))
        if any(list(map(fold_name, it.column_names)) != folded_names for it in sources):
            return headers  # One number could denote different columns in two files.
        return [
            header if fold_name(header) in self._used_names or fold_name(it) in folded_names else it
            for header, it in zip(headers, source.numbered_names, strict=True)
        ]

    def _name_columns(self, source_headers: list[str]) -> dict[str, list[str]]:
        """Name each column as the query spells it, so that `last_visit` finds `Last Visit`."""
        candidates = defaultdict(list)
        headers_by_folded_name = defaultdict(list)
        for header in source_headers:
            headers_by_folded_name[fold_name(header)].append(header)
        for header in filter(fold_name, source_headers):
            name = self._used_names.get(fold_name(header), "")
            if (
                header.lower() in self._query_names
                or header in self._schema_names
                or spelling.have_conflicting_symbols(
                    name, *headers_by_folded_name[fold_name(header)]
                )
            ):
                name = header
            name = name or spelling.convert_to_identifier(header)
            candidates[name.lower()].append((name, header))
        headers = {}
        for name, pairs in candidates.items():
            pairs = [it for it in pairs if it[1] in (name, *self._schema_names)] or pairs
            headers[pairs[0][0]] = [header for _, header in pairs]
        return headers
