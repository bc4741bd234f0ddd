"""Finds joins of two formats of identifiers by running the query, whatever its syntax.

A probe respells the identifiers of one format as those of another, so that a join of the two would
match. Its control also appends a character, so that none matches. A column of the result that the
probe changes, and the control does not, depends on a join in which no such identifier matched.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from itertools import permutations

import duckdb
import pyarrow as pa

from stickystats.ingest.problems import quote_value
from stickystats.ingest.sql.joins import ColumnName, Comparison
from stickystats.ingest.sql.staging import StagedInput
from stickystats.ingest.values.key_formats import select_pattern

_SPELLINGS_TABLE = '"#spellings"'  # With the columns `original` and `replacement`.
_CONTROL_SUFFIX = "!"  # It sorts before letters and digits, so it keeps the identifiers' order.
# Identifiers are similar if they differ only in case, punctuation, and leading letters and zeros.
# An identifier that both formats have is matched already, and stays.
_UNMATCHED_QUERY = """
    SELECT value, regexp_replace(lower(value), '^[^1-9]+|[^a-z0-9]', '', 'g') AS stem,
        row_number() OVER (PARTITION BY stem ORDER BY value) AS stem_index
    FROM (({}) EXCEPT ({})) WHERE value IS NOT NULL"""
_SPELLINGS_QUERY = """
    WITH originals AS ({originals}), targets AS ({targets}),
    similar_pairs AS (
        SELECT o.value AS original, t.value AS replacement
        FROM originals o JOIN targets t USING (stem, stem_index)
    )
    FROM similar_pairs UNION ALL SELECT o.value, t.value FROM (
        SELECT value, row_number() OVER (ORDER BY value) AS rank
        FROM originals ANTI JOIN similar_pairs ON value = original
    ) o JOIN (
        SELECT value, row_number() OVER (ORDER BY value) AS rank
        FROM targets ANTI JOIN similar_pairs ON value = replacement
    ) t USING (rank)"""

_Digests = tuple[object, ...]  # Per column of the result. Empty if the query failed.
# Creates the inputs' views, in which an SQL template such as "f({})" can wrap each column, runs
# the query's other statements, and returns its last.
QueryBuilder = Callable[[Mapping[ColumnName, str]], duckdb.DuckDBPyRelation]


class JoinProbes:
    """Create it before `find_format_problems` frees the identifiers."""

    def __init__(
        self,
        connection: duckdb.DuckDBPyConnection,
        inputs: Sequence[StagedInput],
        build_query: QueryBuilder,
        thread_count: int,
    ) -> None:
        self._connection = connection
        self._build_query = build_query
        self._selections: defaultdict[ColumnName, list[str]] = defaultdict(list)
        arrays: defaultdict[ColumnName, list[pa.Array]] = defaultdict(list)
        for staged in inputs:
            for column in staged.input.table.list_identifiers():
                if not column.key_pattern:
                    name = (staged.input.table.name, column.name)
                    arrays[name] += [it.keys for it in staged.key_chunks.get(column.name, ())]
                    stored_name = staged.get_stored_name(column.name)
                    self._selections[name].append(
                        f"SELECT {stored_name} AS value FROM {staged.scan}"
                    )
        patterns = {name: select_pattern(it, thread_count) for name, it in arrays.items()}
        self._formats = {name: pattern for name, pattern in patterns.items() if pattern}

    def is_mapped(self, comparison: Comparison) -> bool:
        """Return whether one format can reach both sides, and no other changes the result.

        That is so if a crosswalk replaces every identifier of the other formats.
        """
        first, second = (
            {self._formats[it] for it in side if it in self._formats} for side in comparison
        )
        return not first.isdisjoint(second) and all(
            any(self._is_irrelevant(*pair) for pair in permutations((left, right)))
            for left in first
            for right in second - {left}
        )

    def describe_unmatched_join(self) -> str | None:
        """Return an error message if the query joins two formats, and they do not match."""
        formats = sorted(set(self._formats.values()))
        for pattern in list(formats):
            if len(formats) > 1 and not self._is_read(pattern):
                formats.remove(pattern)
        for pair in permutations(formats, 2):
            if not self._original_digests:  # The query fails, and the load reports why.
                break
            if (example := self._create_spellings(*pair)) and self._adds_matches(pair[0]):
                source, target = (
                    f"{quote_value(value)} ({', '.join(map('.'.join, self._list_columns(it)))})"
                    for value, it in zip(example, pair, strict=True)
                )
                return (
                    f"the query compares identifiers such as {source} with those of another "
                    f"format, such as {target}, and they do not match; export one format, or "
                    "convert one in the query. If they are unrelated, declare a pattern for one"
                )
        self._connection.execute(f"DROP TABLE IF EXISTS {_SPELLINGS_TABLE}")
        return None

    def _is_read(self, pattern: str) -> bool:
        """DuckDB evaluates `error` only if the query uses the column."""
        templates = dict.fromkeys(self._list_columns(pattern), "error('')::VARCHAR")
        return not self._hash_result(templates)

    def _adds_matches(self, source_format: str) -> bool:
        if (digests := self._run_probe(source_format)) == self._original_digests:
            return False
        control_digests = self._run_probe(source_format, _CONTROL_SUFFIX)
        columns = zip(self._original_digests, control_digests, digests, strict=False)
        indexes = [index for index, it in enumerate(columns) if it[0] == it[1] != it[2]]
        # A query with `first` or `random` can differ by chance, so the difference must repeat.
        repeated_digests = self._run_probe(source_format) if indexes else ()
        return bool(repeated_digests) and any(digests[it] == repeated_digests[it] for it in indexes)

    def _is_irrelevant(self, source_format: str, target_format: str) -> bool:
        self._create_spellings(source_format, target_format)
        return () != self._original_digests == self._run_probe(source_format)

    def _list_columns(self, pattern: str) -> list[ColumnName]:
        return [name for name in self._formats if self._formats[name] == pattern]

    def _create_spellings(self, source_format: str, target_format: str) -> tuple[str, str] | None:
        """Pair similar identifiers, and the others in their order. Return the first pair."""
        source, target = (
            " UNION ALL ".join(
                it for name in self._list_columns(pattern) for it in self._selections[name]
            )
            for pattern in (source_format, target_format)
        )
        query = _SPELLINGS_QUERY.format(
            originals=_UNMATCHED_QUERY.format(source, target),
            targets=_UNMATCHED_QUERY.format(target, source),
        )
        self._connection.execute(f"CREATE OR REPLACE TEMP TABLE {_SPELLINGS_TABLE} AS {query}")
        rows = self._connection.execute(f"FROM {_SPELLINGS_TABLE} ORDER BY ALL LIMIT 1").fetchall()
        return rows[0] if rows else None

    @cached_property
    def _original_digests(self) -> _Digests:
        return self._hash_result({})

    def _run_probe(self, source_format: str, suffix: str = "") -> _Digests:
        template = (
            f"coalesce((SELECT replacement || '{suffix}' FROM {_SPELLINGS_TABLE} "
            "WHERE original = {0}), {0})"
        )
        return self._hash_result(dict.fromkeys(self._list_columns(source_format), template))

    def _hash_result(self, templates: Mapping[ColumnName, str]) -> _Digests:
        """The order of rows and of a list's elements does not count. No change remains."""
        self._connection.execute("BEGIN")
        try:
            result = self._build_query(templates)
            sums = [
                f"sum(hash({'list_sort' if data_type.id == 'list' else ''}(#{index})))"
                for index, data_type in enumerate(result.types, 1)
            ]
            return tuple(result.aggregate(", ".join(sums)).fetchall()[0])
        except (duckdb.InterruptException, duckdb.OutOfMemoryException, duckdb.IOException):
            raise
        except duckdb.Error:  # As from a cast of a respelled identifier.
            return ()
        finally:
            self._connection.execute("ROLLBACK")
