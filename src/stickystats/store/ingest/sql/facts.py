"""Facts about every value of a query's input columns, computed from the staged copies on demand."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import duckdb
import duckdb.func
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.store.ingest import spelling
from stickystats.store.ingest.arrays import is_list_type, is_numeric_type, is_text_type
from stickystats.store.ingest.keys import BYTES_LITERAL, fold_keys
from stickystats.store.ingest.source import Source
from stickystats.store.ingest.sql.origins import InputColumn, format_argument
from stickystats.store.ingest.sql.staging import PART_COLUMN, StagedView
from stickystats.store.ingest.sql.tokens import quote_identifier

# A superset of the numbers, with or without a unit, and the dates, among texts in lower case.
_SCALAR = (
    r"[^\pL\d]*\d[^\pL]*(e[-+]?\d+)?(\D{0,12}| \D\S*)"
    r"|[^\pL]*\d[t ][\d:.,]+ ?[a-z/_ ]*[-+:\d]*"
    r"|(\pL+,? +)?(\d+\pL{0,2}[-/., ]*)?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)"
    r"\pL{0,6}[-/., ]*\d.{0,50}"
)
_INTEGER = r"0|-?[1-9]\d*"
_DETECTED_TYPES = {
    "BIGINT": _INTEGER,
    "DOUBLE": r"-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?",
    "DATE": r"\d{4}-\d\d-\d\d",
    "TIMESTAMP": r"\d{4}-\d\d-\d\d([ T][\d:.]+)?",
}
# The groups omit the hour's leading zero and zero seconds, so 08:00:00 becomes 8:00.
_TIME_OF_DAY = r"(?i)(^|[ t])0?(\d\d?:\d\d)(?::00(?:\.0+)?|(:[\d.]+))? ?([ap]m)?$"
_GUID = r"^\{?(\w{8})-?(\w{4})-?(\w{4})-?(\w{4})-?(\w{12})\}?$"


class InputFacts:
    def __init__(self, cursor: duckdb.DuckDBPyConnection, views: Mapping[str, StagedView]) -> None:
        self._cursor = cursor
        self._views = views
        self._examples: dict[InputColumn, set[str]] = {}
        text_type = duckdb.sqltype("VARCHAR")
        cursor.create_function(
            "_fold_spellings", _fold_spellings, [text_type] * 2, text_type, type=duckdb.func.ARROW
        )

    def get_examples(self, column: InputColumn) -> set[str]:
        """Return the least and the greatest value of each format that occurs in `column`.

        Numbers and dates of one format differ only in digits, and have their leading and trailing
        zeros in common. Each boolean is a format, and so is all other text with or without digits.
        """
        if column not in self._examples:
            rows = self._cursor.execute(
                f"""
                SELECT min(value), max(value)
                FROM (SELECT DISTINCT value FROM ({self._select_values(column)}))
                GROUP BY CASE
                    WHEN list_contains($booleans, lower(value)) THEN value
                    WHEN regexp_full_match(value, $integer) THEN length(value) || ' digits'
                    WHEN regexp_full_match(lower(value), $scalar) THEN concat(
                        translate(rtrim(value, '0'), '123456789', '000000000'),
                        length(value), value[1] = '0')
                    ELSE 'has digit: ' || regexp_matches(value, '\\d') END
                """,
                {"booleans": list(spelling.BOOLEANS), "integer": _INTEGER, "scalar": _SCALAR},
            ).fetchall()
            self._examples[column] = {text for row in rows for text in row}
        return self._examples[column]

    def iterate_texts(
        self, column: InputColumn, pattern: str
    ) -> Iterator[tuple[Source, list[pa.Array]]]:
        """Yield batches of each file's distinct values with a match of `pattern`, and their counts.

        Typed values that staging formatted are left out, because the file did not spell them.
        """
        view = self._views[column.view]
        typed_sources = [
            it.source
            for it in view.cleaners[column.name]
            if is_numeric_type(it.data_type) and not column.steps
        ]
        result = self._cursor.execute(
            f"SELECT *, count(*) FROM ({self._select_values(column)}) "
            "WHERE regexp_matches(value, ?) GROUP BY ALL",
            [pattern],
        )
        while rows := result.fetchmany(1 << 16):
            texts_by_part = defaultdict(list)
            for part_index, *row in rows:
                texts_by_part[part_index].append(row)
            for part_index, texts in texts_by_part.items():
                if view.sources[part_index] not in typed_sources:
                    yield view.sources[part_index], list(map(pa.array, zip(*texts, strict=True)))

    def iterate_values(self, column: InputColumn) -> Iterator[str]:
        """Yield the distinct values of `column` as text, whatever its type."""
        query = self._select_values(column, includes_typed=True)
        result = self._cursor.execute(f"SELECT DISTINCT value FROM ({query})")
        while rows := result.fetchmany(1 << 16):
            yield from (text for (text,) in rows)

    def format_detected_cast(self, column: InputColumn) -> str:
        """Return a select item that gives `column` the first type that all of its texts have."""
        name, texts = quote_identifier(column.name), self.get_examples(column)
        is_text = is_text_type(self._views[column.view].types[column.name])
        for type_name, pattern in _DETECTED_TYPES.items() if is_text and texts else ():
            if all(re.fullmatch(pattern, text) for text in texts):
                return f"{name}::{type_name} AS {name}"
        return name

    def query_texts(
        self,
        query: str,
        columns: Sequence[InputColumn],
        constants: Collection[str] = (),
        **parameters: object,
    ) -> tuple[Any, ...] | None:
        """Return a row of `query`, whose table `texts` has each distinct `value` of the inputs."""
        selections = [f"SELECT value FROM ({self._select_values(it)})" for it in columns]
        union = " UNION ".join([*selections, "SELECT unnest($constants::VARCHAR[]) AS value"])
        rows = self._cursor.execute(
            f"WITH texts AS ({union}) FROM ({query}) ORDER BY 1 LIMIT 1",
            {"constants": list(constants), **parameters},
        ).fetchall()
        return rows[0] if rows else None

    def is_unique_key(self, key: InputColumn, column: InputColumn) -> bool:
        """Return whether each value of `key` has one row, and thus one text of `column`."""
        view = self._views[key.view]
        if pa.types.is_nested(view.types[key.name]) or not is_text_type(view.types[column.name]):
            return False
        query = f"SELECT count(DISTINCT {quote_identifier(key.name)}) = count(*) FROM {view.scan}"
        return bool(self._cursor.execute(query).fetchall()[0][0])

    def has_nulls(self, column: InputColumn) -> bool:
        query = f"FROM ({self._select_nullable_values(column)}) WHERE value IS NULL LIMIT 1"
        return bool(self._cursor.execute(query).fetchall())

    def has_match(
        self, columns: Sequence[InputColumn], function: str, pattern: str, subject: str = "value"
    ) -> bool:
        """Return whether `function(subject, pattern)` is neither null nor false for some value."""
        call = f"{quote_identifier(function)}({subject}, {format_argument(pattern)})"
        query = f"FROM texts WHERE {call}::VARCHAR NOT IN ('false', '0')"
        return self.query_texts(query, columns) is not None

    def find_two_spellings(
        self,
        columns: Sequence[InputColumn],
        constants: Collection[str],
        literals: Collection[str],
        rules: Collection[str],
    ) -> tuple[str, str] | None:
        """Return two texts that `rules` fold to one. With `literals`, only one is among them."""
        query = f"""
            SELECT min(value), max(value) FROM texts
            GROUP BY _fold_spellings(value, $rules)
            HAVING count(*) > 1
                AND ({not literals} OR count(DISTINCT list_has($literals::VARCHAR[], value)) = 2)
            """
        row = self.query_texts(
            query, columns, constants, literals=[*literals], rules=" ".join(rules)
        )
        return (row[0], row[1]) if row else None

    def has_padded_keys(self, columns: Sequence[InputColumn]) -> bool:
        """Return whether more values of `columns` match without leading zeros than as they are."""
        union = " UNION ".join(
            f"SELECT {index} AS index, value FROM ({self._select_values(column)})"
            for index, column in enumerate(columns)
        )
        query = rf"""
            WITH texts AS (
                SELECT value, min(index) AS index, count(*) > 1 AS is_matched
                FROM ({union}) GROUP BY value)
            SELECT count(*) > greatest(1, (SELECT count_if(is_matched) FROM texts)) FROM (
                SELECT 1 FROM texts WHERE NOT is_matched AND NOT contains(value, '.')
                GROUP BY regexp_replace(value, '^(\pL)0+', '\1') HAVING min(index) < max(index))
            """
        return bool(self._cursor.execute(query).fetchall()[0][0])

    def _select_values(self, column: InputColumn, includes_typed: bool = False) -> str:
        """Return a query with the columns `part` and `value`, and one row per non-empty text."""
        return f"FROM ({self._select_nullable_values(column, includes_typed)}) WHERE value <> ''"

    def _select_nullable_values(self, column: InputColumn, includes_typed: bool = False) -> str:
        view = self._views[column.view]
        data_type, field_names, steps = view.types[column.name], list(column.field_names), []
        while not is_text_type(data_type):
            if is_list_type(data_type):
                data_type = data_type.value_type
                steps.append("unnest(value)")
            elif pa.types.is_map(data_type):
                data_type = data_type.item_type
                steps.append("unnest(map_values(value))")
            elif pa.types.is_struct(data_type) and field_names:
                types, name = {it.name.lower(): it.type for it in data_type}, field_names.pop(0)
                if name in types:
                    data_type = types[name]
                    steps.append(f"value.{quote_identifier(name)}")
            elif includes_typed:
                break
            else:
                return "SELECT 0 AS part, '' AS value LIMIT 0"
        part, value = map(quote_identifier, (PART_COLUMN, column.name))
        query = f"SELECT {part} AS part, {value} AS value FROM {view.scan}"
        exclusions = (f"nullif(value, {format_argument(it)})" for it in column.excluded_texts)
        for step in (*steps, "value::VARCHAR", *exclusions, *column.steps):
            query = f"SELECT part, {step} AS value FROM ({query})"
        return query


def _fold_spellings(chunks: pa.ChunkedArray, rule_names: pa.ChunkedArray) -> pa.Array:
    """Map the spellings of one value to one text.

    The rules are a decimal separator, and optionally `boolean`, `key` and `words` (ignore case).
    """
    texts, rules = chunks.combine_chunks().cast(pa.string()), rule_names[0].as_py().split()
    texts = pc.utf8_trim_whitespace(pc.replace_substring_regex(texts, BYTES_LITERAL, r"\1"))
    if "boolean" in rules:
        digits = {text: str(int(value)) for text, value in spelling.BOOLEANS.items()}
        texts = pa.array([digits.get(it.lower(), it) for it in texts.to_pylist()])
    ignores_case = pc.or_(pc.match_substring_regex(texts, r"^\S*\d\S*$"), "words" in rules)
    texts = pc.if_else(ignores_case, pc.utf8_lower(texts), texts)
    if "words" in rules:
        texts = pc.replace_substring_regex(texts, r"^([a-z]\d\d)\.(\w+)$", r"\1\2")  # ICD-10.
    texts = pc.replace_substring_regex(texts, _GUID, r"\1\2\3\4\5")
    texts = pc.replace_substring_regex(texts, r"^0*(\d+)(?:\.0)?$", r"\1")
    texts = pc.replace_substring_regex(
        texts, r"^0?(\d\d?[-/.]|\d{4}[-/.])0?(\w{1,3}[-/.])0?(\d)", r"\1\2\3"
    )
    texts = pc.replace_substring_regex(texts, _TIME_OF_DAY, r"\1\2\3\4")
    is_number = pc.match_substring_regex(texts, r"^[^\pL]*\d[^\pL]*(e[-+]?\d+)?$")
    is_number = pc.and_not(is_number, pc.match_substring_regex(texts, r"^\d+(e\d+)?$"))
    numbers = []
    for text in texts.filter(is_number).to_pylist():
        if readings := spelling.parse_number(text):
            number = readings.get("," if "," in rules else ".", next(iter(readings.values())))
            text = f"{number.normalize():f}"
        numbers.append(text)
    texts = pc.replace_with_mask(texts, is_number, pa.array(numbers, pa.string()))
    return fold_keys(texts) if "key" in rules else texts
