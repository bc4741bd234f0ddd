"""Refusing possible summary rows in a query's table, such as `1,Total,5` after `1,a,2` and `1,b,3`.

A value marks such a row if it is a label, or if its rows have the sums of the other rows.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain

import duckdb
import pyarrow as pa

from stickystats.query.schema import Schema
from stickystats.store.ingest import summary_rows
from stickystats.store.ingest.spelling import fold_name
from stickystats.store.ingest.sql.origins import format_argument
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.summary_phrases import (
    MIN_PHRASE_KEYS,
    find_summary_phrase,
    format_number,
)
from stickystats.store.ingest.sql.tokens import quote_identifier
from stickystats.store.ingest.summary_keys import find_summary_labels
from stickystats.store.ingest.summary_rows import LABEL_PATTERN, PHRASE_PATTERN, PLAIN_PATTERN
from stickystats.store.options import LoadOptions

MAX_SAMPLE_FIELDS = 50_000  # For the comparison of sums. Labels are searched in every row.


@dataclass
class SubtotalChecker:
    cursor: duckdb.DuckDBPyConnection
    view: StagedView
    key_names: Sequence[str]  # The key, or else the columns that the query joins with it.
    group_names: Sequence[str]  # The key, or else the columns by which the query joins `view`.
    constants: Mapping[str, set[str]]  # What the query compares each column with. NULL is "".
    complete_constants: Mapping[str, set[str]]  # Without those of a use that `is_partial`.
    summed_names: Sequence[str]
    schema: Schema
    options: LoadOptions

    def list_errors(self) -> list[str]:
        """Return a message per column that has a possible label of a summary row."""
        location = ", ".join(it.name for it in self.view.sources[:3])
        errors = []
        for name, label in (dict(self._find_labels()) or dict(self._find_sum_labels())).items():
            description = summary_rows.describe_label(
                name, label, self._describe_exclusion(name, label)
            )
            errors.append(f"{location}, column {name!r}: {description}")
        return errors

    def _describe_exclusion(self, name: str, label: str) -> str:
        """A WHERE clause would also remove the rows from an aggregate that selects `label`."""
        field, text = quote_identifier(name), format_argument(label)
        condition = f"{field} IS DISTINCT FROM {text}" if label else f"{field} IS NOT NULL"
        if self._find_value(name, f"{field} = {text} AND {self._format_named_test(name)}"):
            return f"exclude it from every other aggregate with FILTER ({condition})"
        return f"exclude it with WHERE {condition}"

    @cached_property
    def _text_names(self) -> list[str]:
        names = [name for name, it in self.view.types.items() if it == pa.string()]
        return [name for name in names if [name] != list(self.group_names)]

    @cached_property
    def _unique_name(self) -> str | None:
        """The first of `group_names`, if it has one row per value, as in a table of persons."""
        for name in self.group_names[:1]:
            query = f"SELECT count(DISTINCT {quote_identifier(name)}) = count(*)"
            if self.cursor.execute(f"{query} FROM {self.view.scan}").fetchall() == [(True,)]:
                return name
        return None

    def _find_labels(self) -> Iterator[tuple[str, str]]:
        named_totals = (
            f"({_format_match(it, LABEL_PATTERN)} AND {self._format_named_test(it)})"
            for it in self._text_names
            if self.constants.get(it)
        )
        has_named_total = " OR ".join(["false", *named_totals])
        for name in self._text_names:
            # In the row `Total,All`, naming `Total` also covers `All`, but not the reverse.
            condition = (
                f"{_format_match(name, PHRASE_PATTERN)} AND NOT {self._format_stated_test(name)} "
                f"AND ({_format_match(name, LABEL_PATTERN)} OR ({has_named_total}) IS NOT TRUE)"
            )
            label = self._find_value(name, condition) and self._find_label(name, condition)
            if label := label or self._find_partially_named_label(name):
                yield name, label
        for name in self.key_names:  # The query may change a key, as `md5(id)` does.
            if self.view.types[name] == pa.string():
                condition = _format_match(name, rf"{PLAIN_PATTERN}|^\S*\d\S* Total$")
                condition += f" AND NOT {self._format_stated_test(name)}"
                if label := self._find_value(name, condition):
                    yield name, label

    def _find_partially_named_label(self, name: str) -> str | None:
        """`count(*)` includes the rows that `sum(v) FILTER (ward <> 'Total')` excludes."""
        constants = self.constants.get(name, set()) - self.complete_constants.get(name, set())
        if not constants or self._unique_name:
            return None
        condition = (
            f"{_format_match(name, PHRASE_PATTERN)} AND {self._format_named_test(name)} "
            f"AND NOT {replace(self, constants=self.complete_constants)._format_stated_test(name)}"
        )
        return self._find_value(name, condition) and find_summary_phrase(
            self.cursor, self.view, name, condition, self.group_names
        )

    def _find_label(self, name: str, condition: str) -> str | None:
        """Return a text that satisfies the SQL `condition`, unless its rows are records."""
        field, is_plain = quote_identifier(name), _format_match(name, PLAIN_PATTERN)
        if not (key_name := self._unique_name):
            return self._find_value(name, f"{is_plain} AND {condition}") or find_summary_phrase(
                self.cursor, self.view, name, condition, self.group_names
            )
        # The rules of a direct load apply.
        pattern = summary_rows.choose_label_pattern(list(self.view.types), name, key_name)
        condition += f" AND {_format_match(name, pattern)}"
        if not self._find_value(name, condition):
            return None
        result = self.cursor.execute(
            f"SELECT {quote_identifier(key_name)}::VARCHAR, if({condition}, {field}, NULL), "
            f"{is_plain} FROM {self.view.scan}"
        )
        rows = chain.from_iterable(iter(lambda: result.fetchmany(1 << 14), []))
        return min(find_summary_labels(rows), default=None)

    def _find_value(self, name: str, condition: str) -> str | None:
        query = f"SELECT min({quote_identifier(name)}) FROM {self.view.scan} WHERE {condition}"
        value: str | None = self.cursor.execute(query).fetchall()[0][0]
        return value

    def _find_sum_labels(self) -> Iterator[tuple[str, str]]:
        """Yield a value whose rows have the sum of the other rows, for most keys with 3 rows."""
        for group_name in self.group_names if self._text_names else ():
            if not self._create_sample(group_name):
                continue
            suspects = [
                (name, label, is_stated)
                for name in self._text_names
                for label, is_stated in self._query_sum_labels(name)
            ]
            # A subtotal often differs from the events in several columns, such as an empty date.
            if suspects and not any(is_stated for _, _, is_stated in suspects):
                yield max(suspects, key=lambda it: bool(it[1]))[:2]

    def _create_sample(self, group_name: str) -> int:
        """Fill `_sample` with the rows of some keys that have 3 or more. Return the row count."""
        key, scan = quote_identifier(group_name), self.view.scan
        max_row_count = max(1, MAX_SAMPLE_FIELDS // len(self.view.types))
        ((row_count,),) = self.cursor.execute(f"SELECT count(*) FROM {scan}").fetchall()
        # Each column is read with both decimal separators, and without a currency or a unit.
        types = self.view.types
        names = [it for it in types if it != group_name and not pa.types.is_nested(types[it])]
        numbers = ", ".join(format_number(name, separator) for name in names for separator in ".,")
        flags = [name in self.summed_names for name in names for _ in ".,"]
        texts = ", ".join(map(quote_identifier, self._text_names))
        query = f"""
            CREATE OR REPLACE TEMP TABLE _sample AS
            WITH events AS (
                FROM (FROM {scan} WHERE hash({key}) % {1 + 2 * row_count // max_row_count} = 0
                      AND {key} IS NOT NULL LIMIT {max_row_count})
                QUALIFY count(*) OVER (PARTITION BY {key}) >= 3)
            SELECT {texts}, {key} AS "#key", [{numbers}] AS "#numbers", {flags} AS "#summed"
            FROM events
            """
        return int(self.cursor.execute(query).fetchall()[0][0])

    def _query_sum_labels(self, name: str) -> list[tuple[str, bool]]:
        field = quote_identifier(name)
        query = f"""
            WITH numbers AS (
                SELECT "#key", coalesce({field}, '') AS label, unnest("#numbers") AS number,
                       generate_subscripts("#numbers", 1) AS index,
                       unnest("#summed") AS is_summed
                FROM _sample
            ), matches AS (
                SELECT label, index, sum(number) AS total, count(*) AS row_count,
                       min(number) AS minimum, max(number) AS maximum
                FROM numbers WHERE number <> 0 GROUP BY "#key", label, index
                WINDOW key_rows AS (PARTITION BY "#key", index)
                QUALIFY 2 * row_count < sum(row_count) OVER key_rows
                    AND abs(sum(total) OVER key_rows - 2 * total)  -- At most a rounding error.
                        <= least(0.005 * sum(row_count) OVER key_rows, 0.001 * abs(total))
                    AND (4 * total <> sum(row_count) OVER key_rows  -- No sequence such as 1, 2, 3.
                            * (min(minimum) OVER key_rows + max(maximum) OVER key_rows)
                         -- 10, 20, 30 are no line numbers if the query adds them.
                         OR bool_or(is_summed) AND min(minimum) OVER key_rows <> 1)
            )
            SELECT {field}, {self._format_stated_test(name)} FROM (
                SELECT DISTINCT label AS {field} FROM matches
                WHERE NOT regexp_matches(label, '\\d') GROUP BY matches.label, matches.index
                HAVING 2 * count(*) > (SELECT count(DISTINCT "#key") FROM _sample)
                    AND (count(*) >= {MIN_PHRASE_KEYS}  -- Few of many keys match by chance.
                         OR 2 * (SELECT count(*) FROM _sample) >= least(
                             (SELECT count(*) FROM {self.view.scan}),
                             {MAX_SAMPLE_FIELDS // len(self.view.types) // 4})))
            ORDER BY 1
            """
        return self.cursor.execute(query).fetchall()

    def _format_stated_test(self, name: str) -> str:
        """Return SQL for whether an option, the schema or the query states a value's reading."""
        if fold_name(name) in map(fold_name, self.options.exact_spelling_columns):
            return "true"
        values = ", ".join(
            map(format_argument, summary_rows.get_declared_values(self.schema, name))
        )
        is_declared = f"list_contains([{values}]::VARCHAR[], lower({quote_identifier(name)}))"
        return f"({is_declared} OR {self._format_named_test(name)})"

    def _format_named_test(self, name: str) -> str:
        """A pattern names a label only if it has the label's word, which `LIKE 'T%'` lacks."""
        field, constants = quote_identifier(name), sorted(self.constants.get(name, ()))
        texts = ", ".join(format_argument(it.lower()) for it in constants)
        tests = [f"list_contains([{texts}]::VARCHAR[], lower({field}))"] + [
            f"{field} ILIKE {it} AND regexp_matches({it}, {format_argument(PHRASE_PATTERN)})"
            for it in map(format_argument, constants)
            if "%" in it
        ]
        return f"({' OR '.join(tests)})"


def _format_match(name: str, pattern: str) -> str:
    return f"regexp_matches({quote_identifier(name)}::VARCHAR, {format_argument(pattern)})"
