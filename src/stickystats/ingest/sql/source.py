"""A DuckDB query over the site's own files as a source."""

import contextlib
import glob
import itertools
import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

import duckdb
import pyarrow as pa

from stickystats.ingest.formats.copies import check_copies
from stickystats.ingest.formats.source import Source, SourceBatch, get_batch_limits, group_batches
from stickystats.ingest.problems import InvalidSource
from stickystats.ingest.sql import identifiers, views
from stickystats.ingest.sql.constants import find_constant_errors
from stickystats.ingest.sql.declarations import InputColumn, load_inputs
from stickystats.ingest.sql.inputs import Input, open_declared_input, open_schema_input
from stickystats.ingest.sql.joins import find_compared_identifiers
from stickystats.ingest.sql.staging import StagedInput, stage_inputs
from stickystats.ingest.sql.tokens import load_query, quote_identifier
from stickystats.ingest.values.arrays import is_text_type
from stickystats.ingest.values.nulls import NullTokens, check_null_columns, get_null_tokens
from stickystats.ingest.values.parsing import Conventions
from stickystats.ingest.values.spelling import fold_name
from stickystats.query.schema.model import Column, Schema
from stickystats.store.disk_space import get_usable_bytes
from stickystats.store.options import LoadError, LoadOptions

# DuckDB's own vector size. A fetch is outside its memory limit, and the rows' size is not known.
FETCH_ROW_COUNT = 2048
INTERRUPT_INTERVAL_S = 0.05

_UNKNOWN_NAME = re.compile(r"(Binder|Catalog) Error.*(not found|does not (exist|have))")

Result = TypeVar("Result")


class SqlSource(Source):
    """The result of the last statement in `sql_file`.

    DuckDB may open only the copies of `monitored_paths`, so the query cannot depend on a file that
    the drift check does not cover. Without `schema`, `options` must have an `inputs_file`.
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
        self._schema = schema
        self._query = query = load_query(sql_file)
        self._tables = load_inputs(options.inputs_file) if options.inputs_file else None
        self.monitored_paths = [*paths, *itertools.chain(*query.files_by_view.values())]
        self.monitored_patterns = [
            os.path.join(glob.escape(os.getcwd()), pattern)
            for pattern in sorted(query.patterns)
            if glob.escape(pattern) != pattern
        ]
        self._names_by_file = views.list_view_names(paths)
        self._inputs: list[Input] = []
        self._staged_inputs: list[StagedInput] = []
        self._input_directory = work_directory.absolute() / "inputs"
        self._input_directory.mkdir()
        retained_bytes = options.memory_limit_bytes // 16 // options.threads
        self._connection = duckdb.connect(
            config={
                "threads": options.threads,
                "memory_limit": f"{options.memory_limit_bytes // 2}B",
                "temp_directory": str(work_directory / "query"),
                "enable_external_file_cache": False,  # The kernel caches the staged copies.
                # Freed memory does not count towards DuckDB's limit, and each thread retains some.
                "allocator_flush_threshold": f"{retained_bytes}B",
                "allocator_bulk_deallocation_flush_threshold": f"{retained_bytes}B",
                "autoinstall_known_extensions": False,
            }
        )

    def execute_query(self, other_headers: Iterable[str] = ()) -> None:
        """Read the inputs and start the query, which sets `column_names`.

        `--null` may also name one of `other_headers`.
        """
        self.read_inputs()
        if self._schema is not None:  # A draft validates later, with its schema.
            self._check_constants(self._schema)
        with self._translate_errors():
            self._create_views()
            self._call_interruptibly(self._execute_statements)
        key = self._schema.key if self._schema and self._tables is None else None
        headers = [*self._list_input_headers(), *self.column_names, *other_headers]
        check_null_columns(self._options, headers, key)

    def read_inputs(self) -> None:
        """Raises InvalidSource for values outside their declarations, or another LoadError."""
        connection, options = self._connection, self._options
        self._inputs = list(self._open_inputs())
        self._check_files()
        constants = {constant.text for constant in self._query.constants}
        self._staged_inputs = stage_inputs(self._inputs, constants, options, self._input_directory)
        with self._translate_errors():
            connection.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
            # Of the space beside the inputs, the other half is for the rows that the query returns.
            spill_bytes = get_usable_bytes(self._input_directory) // 2
            connection.execute("SET max_temp_directory_size = ?", [f"{spill_bytes}B"])
            connection.execute("SET allowed_directories = ?", [[str(self._input_directory)]])
            connection.execute("SET enable_external_access = false; SET lock_configuration = true")
            self._check_values()

    def _open_inputs(self) -> Iterator[Input]:
        names = self._query.names if self._tables is None else self._tables
        files_by_view = self._query.files_by_view | views.group_by_view(self._names_by_file, names)
        for view, files in files_by_view.items():
            if self._tables is not None:
                yield open_declared_input(view, files, self._tables, self._options)
            elif self._schema is not None:
                yield open_schema_input(view, files, self._schema, self._options)

    def _list_input_headers(self) -> set[str]:
        sources = (source for item in self._inputs for source in item.sources)
        return {header for source in sources for header in source.column_names}

    def _list_absent_tables(self) -> list[str]:
        present = {item.table.name.lower() for item in self._inputs}
        return [name for name in self._tables or () if name not in present]

    def _check_files(self) -> None:
        sources_by_view: dict[str, Sequence[Source]] = {
            name: () for name in self._list_absent_tables() if name in self._query.names
        }
        for item in self._inputs:
            if self._query.mentions_view(item.view):
                check_copies(item.view, item.sources)
                sources_by_view[item.view] = item.sources
        views.check_unread_files(self._names_by_file, sources_by_view, self._options)

    def _check_values(self) -> None:
        inputs, key_name = self._staged_inputs, self._schema.key if self._schema else ""
        problems = [problem for staged in inputs for problem in staged.problems.values()]
        pairs = find_compared_identifiers(self._connection, self._query.sql, self._inputs)
        problems += identifiers.find_format_problems(inputs, key_name, pairs, self._options)
        problems += self._call_interruptibly(
            lambda: list(identifiers.find_reference_problems(self._connection, inputs))
        )
        if problems:
            raise InvalidSource(problems, (), self._describe_declarations())

    def _check_constants(self, schema: Schema) -> None:
        query = self._query
        inputs = [
            staged for staged in self._staged_inputs if query.mentions_view(staged.input.view)
        ]
        if errors := list(find_constant_errors(query.constants, inputs, schema)):
            raise LoadError("\n".join(f"--sql {self._sql_file}, {error}" for error in errors))

    def _create_views(self) -> None:
        for staged in self._staged_inputs:
            selections = ", ".join(
                f"{self._format_selection(staged, column)} AS {quote_identifier(column.name)}"
                for column in staged.input.table.columns
            )
            if selections:
                self._connection.execute(
                    f"CREATE VIEW {quote_identifier(staged.input.view)} AS "
                    f"SELECT {selections} FROM {staged.scan}"
                )

    def _format_selection(self, staged: StagedInput, column: InputColumn) -> str:
        """DuckDB evaluates `error` only if the query uses the column, also through `*`."""
        if column.undecided_reason is None:
            return staged.get_stored_name(column.name)
        message = duckdb.ConstantExpression(self._describe_undecided(staged.input, column))
        return f"error({message})::VARCHAR"

    def _describe_undecided(self, item: Input, column: InputColumn) -> str:
        return (
            f"{item.table.name}.{column.name} is undecided: {column.undecided_reason}; in the "
            "--inputs file, replace its line with a choice that `schema draft --inputs` lists"
        )

    def _execute_statements(self) -> None:
        statements = self._connection.extract_statements(self._query.sql)
        if not statements or statements[-1].type != duckdb.StatementType.SELECT:
            raise LoadError(f"--sql {self._sql_file} must end with a SELECT statement")
        for statement in statements[:-1]:
            self._connection.execute(statement)
        result = self._connection.sql(statements[-1])
        self.column_names = result.columns
        self._reader: pa.RecordBatchReader = result.to_arrow_reader(FETCH_ROW_COUNT)

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        batches = group_batches(
            (batch.select(column_names) for batch in self._reader),
            get_batch_limits(self._options, len(column_names)),
        )
        with self._translate_errors():
            while batch := self._call_interruptibly(lambda: next(batches, None)):
                yield batch
        for staged in self._staged_inputs:
            staged.verify_copies()

    def get_column_type(self, column_name: str) -> pa.DataType:
        return self._reader.schema.field(column_name).type

    def get_conventions(self, headers: Mapping[Column, str]) -> dict[Column, Conventions]:
        """A `--null` token applies to the result only if it names a column that no input has."""
        options, input_names = self._options, set(map(fold_name, self._list_input_headers()))
        # Text can come from a file or from DuckDB, which writes a point. So 1.500 has one reading
        # only if the files have a point too.
        separator = options.decimal_separator if options.decimal_separator == "." else None
        conventions = {}
        for column, header in headers.items():
            tokens = NullTokens(get_null_tokens(options, column.name, None).qualified)
            conventions[column] = Conventions(
                NullTokens() if fold_name(column.name) in input_names else tokens,
                separator if is_text_type(self.get_column_type(header)) else ".",
                options.date_order,
            )
        return conventions

    def get_invalid_counts(self) -> dict[str, int]:
        return self._sum_counts(lambda staged: staged.invalid_counts)

    def get_rare_counts(self) -> dict[str, int]:
        return self._sum_counts(lambda staged: staged.rare_counts)

    def _sum_counts(self, get_counts: Callable[[StagedInput], Mapping[str, int]]) -> dict[str, int]:
        totals: Counter[str] = Counter()
        for staged in self._staged_inputs:
            prefix = "" if self._tables is None else f"{staged.input.table.name}."
            totals.update({prefix + name: count for name, count in get_counts(staged).items()})
        return dict(+totals)

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            message = f"--sql {self._sql_file}: {error}"
            if isinstance(error, duckdb.PermissionException):
                message += (
                    "\nThe query may read only existing local files that it names in a plain "
                    "string, or that are passed as sources. The load reads them itself, so replace "
                    "any option of read_csv with --delimiter, --encoding, --null or --date-order."
                )
            elif isinstance(error, duckdb.OutOfMemoryException):
                message = message.partition("\n")[0]  # The rest advises settings that are locked.
                message += (
                    "\nThe query gets half of --memory-limit, and half of the free disk space; "
                    "pass a higher limit, or free space."
                )
            elif _UNKNOWN_NAME.search(message):
                message += f"\n{self._describe_inputs()}"
            elif isinstance(error, duckdb.BinderException):  # It precedes any evaluation.
                message += "".join(
                    f"\n{self._describe_undecided(item, column)}"
                    for item in self._inputs
                    for column in item.table.columns
                    if column.undecided_reason and column.name.lower() in self._query.names
                )
            raise LoadError(message) from None

    def _describe_declarations(self) -> str:
        if self._tables is None:
            return (
                "Without --inputs, an input has only the columns that are named like the schema's, "
                "with the schema's declarations. To declare others, run `stickystats schema draft "
                "--inputs PATH... > inputs.toml`, and pass --inputs inputs.toml."
            )
        return (
            f"The inputs are declared by {self._options.inputs_file or '`schema draft --inputs`'}, "
            'where nullable = true, null = ["TOKEN"] declares a missing value, and '
            "optional = true a column that a file can lack."
        )

    def _describe_inputs(self) -> str:
        lines = [
            f"    {item.view}({', '.join(column.name for column in item.table.columns)})"
            for item in self._inputs
        ]
        lines += [
            f"    {name} is declared, but no file or directory among the sources has that name"
            for name in self._list_absent_tables()
        ]
        heading = ["The query's inputs, which are typed and need no parsing, are:"] * bool(lines)
        return "\n".join([*heading, *lines, self._describe_declarations()])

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
