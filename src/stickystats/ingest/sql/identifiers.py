"""The checks of identifiers across a query's inputs: one format, and `references`."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import duckdb
import pyarrow as pa

from stickystats.ingest.problems import MAX_EXAMPLES, Problem, quote_value
from stickystats.ingest.sql.conversion import get_key_declaration
from stickystats.ingest.sql.declarations import InputColumn
from stickystats.ingest.sql.joins import ColumnName
from stickystats.ingest.sql.staging import RECORD_COLUMN, SOURCE_COLUMN, StagedInput
from stickystats.ingest.values import key_formats
from stickystats.ingest.values.spelling import fold_name
from stickystats.store.options import LoadOptions

DANGLING_REFERENCE = "does not occur in"


def find_format_problems(
    inputs: Sequence[StagedInput],
    key_name: str,
    compared_pairs: Iterable[tuple[ColumnName, ColumnName]],
    options: LoadOptions,
) -> Iterator[Problem]:
    """The columns named `key_name` share one format, and so does each of `compared_pairs`.

    Any other two can be unrelated, such as two tables' `id`.
    """
    columns: dict[ColumnName, InputColumn] = {}
    chunks: defaultdict[ColumnName, list[key_formats.KeyChunk]] = defaultdict(list)
    for staged in inputs:
        for column in staged.input.table.list_identifiers():
            columns[name := (staged.input.table.name, column.name)] = column
            chunks[name] += staged.key_chunks.pop(column.name, [])
    key_names = [name for name in columns if fold_name(name[1]) == fold_name(key_name)]
    references = [(name, it.references) for name, it in columns.items() if it.references]
    groups = {name: [name] for name in columns}
    for names in (key_names, *compared_pairs, *references):
        names = [name for name in names if name in columns and not columns[name].key_pattern]
        merged = list(dict.fromkeys(other for name in names for other in groups[name]))
        groups |= dict.fromkeys(merged, merged)
    for group in dict.fromkeys(map(tuple, groups.values())):
        yield from key_formats.find_format_problems(
            [replace(chunk, column_name=name[1]) for name in group for chunk in chunks[name]],
            get_key_declaration(columns[group[0]], options),
            options.threads,
        )


def find_reference_problems(
    connection: duckdb.DuckDBPyConnection, inputs: Sequence[StagedInput]
) -> Iterator[Problem]:
    for staged in inputs:
        for column in staged.input.table.columns:
            if column.references is None:
                continue
            table_name, target_name = column.references
            targets = " UNION ALL ".join(
                f"SELECT {target.get_stored_name(target_name)} AS identifier FROM {target.scan}"
                for target in inputs
                if target.input.table.name == table_name
            )
            if not targets:
                error = (
                    f"table {staged.input.table.name!r}, column {column.name!r} references "
                    f"{table_name!r}, but no file or directory among the sources has that name"
                )
                yield Problem(None, error, error)
            else:
                yield from _find_dangling_values(connection, staged, column, targets)


def _find_dangling_values(
    connection: duckdb.DuckDBPyConnection, staged: StagedInput, column: InputColumn, targets: str
) -> Iterator[Problem]:
    """Report the values of `column` that the query `targets` does not return."""
    name = staged.get_stored_name(column.name)
    rows = connection.execute(
        f"SELECT {name}, min([{SOURCE_COLUMN}, {RECORD_COLUMN}]) AS first_record, count(*), "
        f"sum(count(*)) OVER () FROM {staged.scan} ANTI JOIN ({targets}) ON identifier = {name} "
        f"WHERE {name} IS NOT NULL GROUP BY {name} ORDER BY first_record LIMIT {MAX_EXAMPLES}"
    ).fetchall()
    if not rows:
        return
    value, (source_index, record_index), _, total_count = rows[0]
    kind = f"{DANGLING_REFERENCE} {'.'.join(column.references or ())}, which this column references"
    fix = (
        "export both tables completely and with one spelling of the identifier, or if the query "
        "is meant to handle such rows, remove `references`"
    )
    if pattern := key_formats.suggest_pattern(pa.array([text for text, *_ in rows])):
        fix = f"a value is a reference, not an id; to extract ids, declare pattern = '{pattern}'"
    yield Problem(
        column.name,
        kind,
        f"{quote_value(value)} {kind}; {fix}",
        total_count,
        Counter({text: count for text, _, count, _ in rows}),
        record_index,
        staged.input.sources[source_index],
    )
