"""A DuckDB query over the site's own files as a source."""

import contextlib
import glob
import itertools
import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

import duckdb
import pyarrow as pa

from stickystats.query.schema import Schema
from stickystats.store.ingest.csv_header import HeaderHints
from stickystats.store.ingest.files import open_file
from stickystats.store.ingest.source import (
    Source,
    SourceBatch,
    get_batch_limits,
    get_required_names,
    group_batches,
)
from stickystats.store.ingest.sql.functions import ParseFunctions
from stickystats.store.ingest.sql.staging import DisjointColumnsError, Stager
from stickystats.store.ingest.sql.text_check import TextChecker
from stickystats.store.ingest.sql.tokens import analyze_query, get_input_name, quote_identifier
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.source_listing import list_data_files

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
        self._sql, names, self._files_by_view = query.sql, query.names, dict(query.files_by_view)
        self.monitored_paths = [*paths, *itertools.chain(*query.files_by_view.values())]
        self.monitored_patterns = [
            os.path.join(glob.escape(os.getcwd()), pattern)
            for pattern in sorted(query.patterns)
            if glob.escape(pattern) != pattern
        ]
        self._files_by_view |= {
            view: files for view, files in _group_by_view(paths).items() if view in names
        }
        self._key_name = schema.key if schema else ""
        self._hints = HeaderHints({*names, *(get_required_names(schema) if schema else ())})
        self._input_directory = work_directory.absolute() / "inputs"
        self._input_directory.mkdir()
        self._stager = Stager(names, schema, options, self._input_directory)
        self._samples_by_view: dict[str, dict[str, set[str]]] = {}
        self._errors_by_view: dict[str, LoadError] = {}
        self._functions = ParseFunctions(self._stager.staged_sources, options)
        self._connection = duckdb.connect(
            config={
                "threads": options.threads,
                "memory_limit": f"{options.memory_limit_bytes // 2}B",
                "temp_directory": str(work_directory / "query"),
                "autoinstall_known_extensions": False,
            }
        )

    @property
    def input_column_names(self) -> list[str]:
        return [name for it in self._stager.staged_sources for name in it.source.column_names]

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
        self.column_names = self._reader.schema.names

    def _create_views(self) -> None:
        for view, files in self._files_by_view.items():
            sources = [open_file(it, self._hints, self._key_name, self._options) for it in files]
            try:
                paths, samples = self._stager.stage_view(sources)
            except DisjointColumnsError as error:
                # The query may use a directory's name only as an alias or a column.
                self._errors_by_view[view.lower()] = error
                continue
            self._samples_by_view[view] = samples
            macro = quote_identifier(get_input_name(view))
            self._connection.execute(
                f"CREATE MACRO {macro}() AS TABLE "
                f"SELECT {', '.join(map(quote_identifier, samples))} "
                f"FROM system.main.read_parquet({_format_list(map(glob.escape, paths))}, "
                "union_by_name = true, hive_partitioning = false); "
                f"CREATE TABLE {macro} AS FROM {macro}() LIMIT 0; "
                f"CREATE VIEW {quote_identifier(view)} AS FROM {macro}()"
            )

    def _execute_statements(self) -> None:
        connection = self._connection
        statements = connection.extract_statements(self._sql)
        if not statements or statements[-1].type != duckdb.StatementType.SELECT:
            raise LoadError(f"--sql {self._sql_file} must end with a SELECT statement")
        checker = TextChecker(connection, self._samples_by_view)
        for statement in statements:
            checker.check_statement(statement.query)
            if statement is not statements[-1]:
                connection.execute(statement)
        result = connection.sql(statements[-1])
        self._reader: pa.RecordBatchReader = result.to_arrow_reader(FETCH_ROW_COUNT)

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        batches = group_batches(
            (batch.select(column_names) for batch in self._reader),
            get_batch_limits(self._options, len(column_names)),
        )
        with self._translate_errors():
            while batch := self._call_interruptibly(lambda: next(batches, None)):
                yield batch

    def uses_decimal_point(self) -> bool:
        return self._functions.decimal_separator == "."

    def get_invalid_counts(self) -> dict[str, int]:
        return self._functions.invalid_counts

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            for view, view_error in self._errors_by_view.items():
                if re.search(
                    rf'(table with name |file "){re.escape(view)}[ "]', str(error).lower()
                ):
                    raise view_error from None
            message = f"--sql {self._sql_file}: {self._functions.error or error}"
            if isinstance(error, duckdb.PermissionException):
                message += (
                    "\nThe query may read only existing local files that it names in a plain "
                    "string, or that are passed as sources. The load reads them itself, so replace "
                    "any option of read_csv with --delimiter, --encoding, --null or --date-order."
                )
            elif isinstance(error, duckdb.BinderException) and "VARCHAR" in message:
                message += (
                    "\nEvery column of a CSV file is text: convert it with parse_integer, "
                    "parse_number, parse_date or parse_boolean."
                )
            raise LoadError(message) from None

    def close(self) -> None:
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
                    wait([future], timeout=INTERRUPT_INTERVAL_S)


def _group_by_view(paths: Sequence[Path]) -> dict[str, list[Path]]:
    """`person` is the file `person.csv`, or if there is none, the files of a directory `person`."""
    by_file: dict[str, list[Path]] = {}
    by_directory: dict[str, list[Path]] = {}
    roots = {file: root for root in map(Path.absolute, paths) for file in list_data_files([root])}
    for file, root in roots.items():
        parts = file.relative_to(root.parent).parts
        *directory_names, file_name = (part.partition(".")[0].lower() for part in parts)
        by_file.setdefault(file_name, []).append(file)
        for name in set(directory_names):
            by_directory.setdefault(name, []).append(file)
    return by_directory | by_file


def _format_list(texts: Iterable[str]) -> str:
    return f"[{', '.join(str(duckdb.ConstantExpression(text)) for text in texts)}]"
