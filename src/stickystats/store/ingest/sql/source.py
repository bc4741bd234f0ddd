"""A DuckDB query over the site's own files as a source."""

import contextlib
import glob
import itertools
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

import duckdb
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.query.schema import Column, Schema
from stickystats.store.disk_space import get_usable_bytes
from stickystats.store.ingest.arrays import is_text_type
from stickystats.store.ingest.csv_header import HeaderHints
from stickystats.store.ingest.csv_source import CsvSource
from stickystats.store.ingest.files import open_file
from stickystats.store.ingest.source import (
    Source,
    SourceBatch,
    get_batch_limits,
    get_required_names,
    group_batches,
    match_columns,
)
from stickystats.store.ingest.spelling import fold_name
from stickystats.store.ingest.sql import views
from stickystats.store.ingest.sql.analysis import QueryAnalysis
from stickystats.store.ingest.sql.cleaning import describe_key_token
from stickystats.store.ingest.sql.column_check import check_columns
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.functions import ParseFunctions
from stickystats.store.ingest.sql.origins import InputColumn
from stickystats.store.ingest.sql.plans import get_plans
from stickystats.store.ingest.sql.staging import Stager
from stickystats.store.ingest.sql.subtotals import SubtotalChecker
from stickystats.store.ingest.sql.tokens import analyze_query, get_input_name, quote_identifier
from stickystats.store.ingest.values import Conventions
from stickystats.store.options import LoadError, LoadOptions

# DuckDB's own vector size. A fetch is outside its memory limit, and the rows' size is not known.
FETCH_ROW_COUNT = 2048
INTERRUPT_INTERVAL_S = 0.05

Result = TypeVar("Result")


class SqlSource(Source):
    """The result of the last statement in `sql_file`.

    DuckDB may open only the copies of `monitored_paths`, so the query cannot depend on a file that
    the drift check does not cover.
    """

    def __init__(
        self,
        sql_file: Path,
        paths: Sequence[Path],
        schema: Schema | None,
        options: LoadOptions,
        work_directory: Path,
    ) -> None:
        self.name = f"the result of {sql_file}"
        self._sql_file = sql_file
        self._options = options
        try:
            query = analyze_query(sql_file.read_text("utf-8-sig"))
        except (OSError, UnicodeError) as error:
            raise LoadError(f"cannot read --sql {sql_file}: {error}") from None
        self._query, names = query, query.names
        self._schema = schema
        self.monitored_paths = [*paths, *itertools.chain(*query.files_by_view.values())]
        self.monitored_patterns = [
            os.path.join(glob.escape(os.getcwd()), pattern)
            for pattern in sorted(query.patterns)
            if glob.escape(pattern) != pattern
        ]
        self._names_by_file = views.list_view_names(paths)
        self._files_by_view = query.files_by_view | views.group_by_view(self._names_by_file, names)
        self._key_name = schema.key if schema else ""
        self._hints = HeaderHints(
            {*names, *(get_required_names(schema) if schema else ())},
            key_name=self._key_name,
            schema=schema,
        )
        self._input_directory = work_directory.absolute() / "inputs"
        self._input_directory.mkdir()
        self._stager = Stager(query, schema, options, self._input_directory)
        self._functions = ParseFunctions(options)
        self._conventions: dict[Column, Conventions] = {}
        self._key_tokens: dict[str, set[str]] = {}  # By the name of the result's key.
        retained_bytes = options.memory_limit_bytes // 16 // options.threads
        self._connection = duckdb.connect(
            config={
                "threads": options.threads,
                "memory_limit": f"{options.memory_limit_bytes // 2}B",
                "temp_directory": str(work_directory / "query"),
                # The other half is for the rows that the query returns.
                "max_temp_directory_size": f"{get_usable_bytes(work_directory) // 2}B",
                "enable_external_file_cache": False,  # The kernel caches the staged copies.
                # Freed memory does not count towards DuckDB's limit, and each thread retains some.
                "allocator_flush_threshold": f"{retained_bytes}B",
                "allocator_bulk_deallocation_flush_threshold": f"{retained_bytes}B",
                "autoinstall_known_extensions": False,
            }
        )
        self._facts_cursor = self._connection.cursor()

    @property
    def input_column_names(self) -> list[str]:
        sources = (source for view in self._stager.views.values() for source in view.sources)
        return [name for source in sources for name in source.column_names]

    def execute_query(self) -> None:
        """Read the inputs and start the query, which sets `column_names`."""
        connection = self._connection
        with self._translate_errors():
            connection.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
            connection.execute("SET allowed_directories = ?", [[str(self._input_directory)]])
            connection.execute("SET enable_external_access = false")
            self._create_views()
            self._functions.register_functions(connection)
            self._call_interruptibly(self._execute_statements)

    def _create_views(self) -> None:
        for view, files in self._files_by_view.items():
            sources = [open_file(it, self._hints, self._key_name, self._options) for it in files]
            staged = self._stager.stage_view(view, sources, view in self._query.union_views)
            if staged.error and view in self._query.created_names:
                del self._stager.views[view]  # The name is that of a directory of several tables.
                continue
            macro = quote_identifier(get_input_name(view))
            self._connection.execute(
                f"CREATE MACRO {macro}() AS TABLE {staged.format_query()}; "
                f"CREATE TABLE {macro} AS FROM {macro}() LIMIT 0; "
                f"CREATE VIEW {quote_identifier(view)} AS FROM {macro}()"
            )

    def _execute_statements(self) -> None:
        connection = self._connection
        statements = connection.extract_statements(self._query.sql)
        if not statements or statements[-1].type != duckdb.StatementType.SELECT:
            raise LoadError(f"--sql {self._sql_file} must end with a SELECT statement")
        staged_views = self._stager.views
        facts = InputFacts(self._facts_cursor, staged_views)
        analysis = QueryAnalysis(staged_views, facts, self._schema, self._options)
        if self._options.detects_csv_types:
            self._detect_csv_types(facts)
        for statement in statements:
            analysis.check_statement(get_plans(connection, statement.query, staged_views))
            if statement is not statements[-1]:
                self._functions.conventions = analysis.infer_parser_conventions()
                connection.execute(statement)
        analysis.check_null_tests()
        result = connection.sql(statements[-1])
        if self._options.rebinding_markers is None:
            key_names = [self._key_name]
            for index, name in enumerate(result.columns):
                if fold_name(name) == fold_name(self._key_name):
                    key_names += analysis.list_input_names(index)
            self._check_files(analysis)
            self._check_subtotals(analysis, key_names)
        self._check_result(analysis, result.columns)
        required_names = get_required_names(self._schema) if self._schema else []
        for view in analysis.scanned_views if self._options.rebinding_markers is None else ():
            check_columns(view, staged_views[view], self._query, required_names)
        self._functions.conventions = analysis.infer_parser_conventions()
        self._reader: pa.RecordBatchReader = result.to_arrow_reader(FETCH_ROW_COUNT)

    def _detect_csv_types(self, facts: InputFacts) -> None:
        for view, staged in self._stager.views.items():
            if staged.error or not all(isinstance(it, CsvSource) for it in staged.sources):
                continue
            casts = (facts.format_detected_cast(InputColumn(view, it)) for it in staged.types)
            self._connection.execute(
                f"CREATE OR REPLACE VIEW {quote_identifier(view)} AS SELECT {', '.join(casts)} "
                f"FROM {quote_identifier(get_input_name(view))}()"
            )

    def _check_subtotals(self, analysis: QueryAnalysis, key_names: list[str]) -> None:
        if self._schema is None:  # A draft validates later, with its schema.
            return
        errors = []
        for view in analysis.scanned_views:
            staged = self._stager.views[view]
            names = {fold_name(it): it for it in staged.types}
            group_names = list(filter(None, map(names.get, map(fold_name, key_names))))[:1]
            joined_keys = group_names or analysis.list_joined_names(view, key_names)
            joined_names = group_names or analysis.list_joined_names(view)
            errors += SubtotalChecker(
                self._facts_cursor,
                staged,
                joined_keys,
                list(dict.fromkeys(joined_keys + joined_names)),
                analysis.get_constants(view),
                analysis.get_constants(view, includes_partial=False),
                analysis.list_summed_names(view),
                self._schema,
                self._options,
            ).list_errors()
        if errors:
            raise LoadError("\n".join(errors))

    def _check_files(self, analysis: QueryAnalysis) -> None:
        sources_by_view: dict[str, Sequence[Source]] = dict.fromkeys(
            sorted(self._query.fallback_names - self._files_by_view.keys()), ()
        )
        for view in analysis.scanned_views:
            views.check_copies(view, self._files_by_view[view])
            views.check_equal_contents(view, self._stager.views[view].nonempty_files)
            sources_by_view[view] = self._stager.views[view].sources
        views.check_unread_files(self._names_by_file, sources_by_view, self._hints, self._options)

    def _check_result(self, analysis: QueryAnalysis, result_names: list[str]) -> None:
        errors = {
            name: analysis.find_result_error(index) for index, name in enumerate(result_names)
        }
        if self._schema is None:  # A draft leaves out the columns that cannot be loaded.
            self.column_names = [name for name in result_names if not errors[name]]
            return
        self.column_names = result_names
        names, _ = match_columns(self, self._schema)
        for error in filter(None, map(errors.get, names.values())):
            raise LoadError(error)
        # A query that does not name the key passes it on, and is checked as a direct load is.
        key = fold_name(self._key_name)
        is_exact = key in map(fold_name, self._options.exact_spelling_columns)
        is_named = key in map(fold_name, self._query.names) and self._key_name in names
        if is_named and not (is_exact or self._options.rebinding_markers):
            header = names[self._key_name]
            self._key_tokens = {header: analysis.list_key_tokens(result_names.index(header))}
        self._conventions = analysis.infer_result_conventions(
            {
                it: result_names.index(names[it.name])
                for it in self._schema.columns
                if it.name in names
            }
        )

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        batches = group_batches(
            (batch.select(column_names) for batch in self._reader),
            get_batch_limits(self._options, len(column_names)),
        )
        with self._translate_errors():
            while batch := self._call_interruptibly(lambda: next(batches, None)):
                self._check_keys(batch.table)
                yield batch

    def _check_keys(self, table: pa.Table) -> None:
        """Events without a patient must not be grouped into one."""
        for name, tokens in self._key_tokens.items():
            if name in table.column_names and is_text_type(table[name].type):
                for text in sorted(tokens):
                    if pc.any(pc.equal(table[name], text)).as_py():
                        raise LoadError(f"{self.name}: the key {describe_key_token(text)}")

    def get_column_type(self, column_name: str) -> pa.DataType:
        return self._reader.schema.field(column_name).type

    def get_conventions(self, headers: Mapping[Column, str]) -> dict[Column, Conventions]:
        return {
            column: it
            if is_text_type(self.get_column_type(headers[column]))
            else it.convert_to_typed()
            for column, it in self._conventions.items()
        }

    def get_invalid_counts(self) -> dict[str, int]:
        return self._functions.invalid_counts

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            message = f"--sql {self._sql_file}: {self._functions.error or error}"
            if isinstance(error, duckdb.PermissionException):
                message += (
                    "\nThe query may read only existing local files that it names in a plain "
                    "string, or that are passed as sources. The load reads them itself, so replace "
                    "any option of read_csv with --delimiter, --encoding, --null or --date-order."
                )
            elif isinstance(error, duckdb.OutOfMemoryException):
                message += "\nThe query gets half of --memory-limit; pass a higher one."
            elif isinstance(error, duckdb.BinderException) and "VARCHAR" in message:
                message += (
                    "\nEvery column of a CSV file is text: convert it with parse_integer, "
                    "parse_number, parse_date or parse_boolean."
                )
            raise LoadError(message) from None

    def close(self) -> None:
        self._facts_cursor.close()
        self._connection.close()

    def _call_interruptibly(self, function: Callable[[], Result]) -> Result:
        """Run `function` on a thread: on Ctrl-C, DuckDB itself waits for its running tasks."""
        with ThreadPoolExecutor(1, thread_name_prefix="query") as executor:
            future = executor.submit(function)
            try:
                return future.result()
            finally:
                while not future.done():  # An interrupt between two statements has no effect.
                    self._connection.interrupt()
                    self._facts_cursor.interrupt()
                    wait([future], timeout=INTERRUPT_INTERVAL_S)
