"""Inferring how a file writes its numbers and dates.

Only a valid value that is no `--null` token is evidence, and every row of the file is examined.
"""

import contextlib
from collections import Counter
from collections.abc import Iterable, Mapping

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.formats.source import Source
from stickystats.ingest.values import spelling
from stickystats.ingest.values.arrays import ColumnTypeError, convert_to_text, is_text_type
from stickystats.ingest.values.nulls import get_null_tokens
from stickystats.ingest.values.parsing import Conventions, ValueParser
from stickystats.ingest.values.times import split_times
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Column, Schema
from stickystats.store.options import DateOrder, DecimalSeparator, LoadError, LoadOptions

INFERRED_TYPES = ("integer", "decimal", "date")
# Three decimal places without trailing zeros prove the separator in a tenth of the rows.
MIN_PROOF_SHARE = 0.05
MAX_PARSED_PROOFS = 1000  # Further numbers with a proven separator are counted without parsing.
# For RE2. Only such a date can be ambiguous or prove an order.
_NUMERIC_DAY_OR_MONTH_FIRST = r"^\D*\d\d?[a-z]*[-/., ]+\d"


class Evidence:
    """What the values of one column of one file prove."""

    def __init__(self, column: Column, conventions: Conventions) -> None:
        self.separators: Counter[DecimalSeparator] = Counter()  # Of the rows that require each.
        self._ambiguous_count = 0
        self._column = column
        self._parser = ValueParser(column, conventions)
        self._null_texts = conventions.null_tokens.get_texts()
        self._proof_count = 0
        self._has_comma = False
        self._orders_by_date: dict[str, set[DateOrder]] = {}

    def add_texts(self, array: pa.Array, counts: pa.Array) -> None:
        """`counts` has the number of rows with each text."""
        texts = pc.utf8_trim_whitespace(convert_to_text(array))
        if self._column.type != "date":
            self._add_numbers(pa.table({"text": texts, "count": counts}))
            return
        mask = pc.match_substring_regex(texts, _NUMERIC_DAY_OR_MONTH_FIRST)
        dates, _ = split_times(texts.filter(mask), self._null_texts)
        for text in pc.unique(dates).to_pylist():
            with contextlib.suppress(spelling.ParseError):
                self._add_date(text)

    def get_separator(
        self, file_evidence: Iterable["Evidence"], is_comma_separated: bool
    ) -> DecimalSeparator | None:
        counts: Counter[DecimalSeparator] = Counter()
        for item in {self, *file_evidence}:
            counts += item.separators
        if separators := list(self.separators or counts):
            # A stray 2,5 must not multiply every 1.250 by 1,000.
            required = max(min(2, self._ambiguous_count), MIN_PROOF_SHARE * self._ambiguous_count)
            is_proven = counts[separators[0]] >= required
            if is_proven or separators != ["."]:
                return separators[0] if len(separators) == 1 and is_proven else None
        # Without evidence, 1.000 in an integer column may be a thousand, and so may 1,000.
        is_plain = is_comma_separated and not self._has_comma and self._column.type == "decimal"
        return "." if is_plain else None

    def get_date_order(self, file_evidence: Iterable["Evidence"]) -> DateOrder | None:
        """An event's start and end are written alike, so either can prove the other's order."""
        orders_by_date = dict(self._orders_by_date)
        if order := spelling.select_date_order(orders_by_date.values()):
            return order
        for item in file_evidence:
            if {self._column.name, item._column.name} == set(DATE_COLUMNS):
                orders_by_date |= item._orders_by_date
        return spelling.select_date_order(orders_by_date.values())

    def _add_numbers(self, table: pa.Table) -> None:
        """`table` has the columns `text` and `count`."""
        table = table.filter(pc.match_substring_regex(table["text"], "[.,]"))
        self._has_comma |= bool(pc.any(pc.match_substring(table["text"], ",")).as_py())
        is_ambiguous = pc.match_substring_regex(table["text"], spelling.AMBIGUOUS_NUMBER_PATTERN)
        table, count = _remove_texts(table, is_ambiguous)
        self._ambiguous_count += count
        while table.num_rows and self._proof_count < MAX_PARSED_PROOFS:
            self._parse_proofs(table[:MAX_PARSED_PROOFS])
            table = table[MAX_PARSED_PROOFS:]
        for separator in self.separators:
            is_proof = pc.equal(pc.ascii_trim(table["text"], "-0123456789"), separator)
            table, count = _remove_texts(table, is_proof)
            self.separators[separator] += count
        self._parse_proofs(table)

    def _parse_proofs(self, table: pa.Table) -> None:
        for text, count in zip(*table.to_pydict().values(), strict=True):
            readings = spelling.parse_number(text)
            with contextlib.suppress(spelling.ParseError):
                if len(readings) == 1 and self._parser.parse_units(text) is not None:
                    self.separators.update(dict.fromkeys(readings, count))
                    self._proof_count += 1

    def _add_date(self, text: str) -> None:
        date_text = spelling.remove_time(text)
        if date_text in self._orders_by_date:
            return
        self._orders_by_date[date_text] = set()
        readings = spelling.parse_date(text)
        dates = [date for candidates in readings.values() for date in candidates]
        if any(map(self._parser.is_date_in_range, dates)) and not self._parser.is_null(text):
            self._orders_by_date[date_text] = set(filter(None, readings))


def _remove_texts(table: pa.Table, mask: pa.ChunkedArray) -> tuple[pa.Table, int]:
    """Return `table` without the texts that `mask` selects, and the sum of their counts."""
    return table.filter(pc.invert(mask)), pc.sum(table["count"].filter(mask), min_count=0).as_py()


def get_declared_conventions(name: str, schema: Schema | None, options: LoadOptions) -> Conventions:
    """Return what `options` state about the column `name`."""
    tokens = get_null_tokens(options, name, schema)
    return Conventions(tokens, options.decimal_separator, options.date_order)


def infer_conventions(
    source: Source, headers: Mapping[Column, str], schema: Schema | None, options: LoadOptions
) -> dict[Column, Conventions]:
    """Take each column's conventions from `options`, or else from a pass over `source`."""
    if (known_conventions := source.get_conventions(headers)) is not None:
        return known_conventions
    conventions = {it: get_declared_conventions(it.name, schema, options) for it in headers}
    evidence = {}
    for column, header in headers.items():
        if not is_text_type(source.get_column_type(header)):
            conventions[column] = conventions[column].convert_to_typed()
        elif needs_inference(column, options):
            evidence[column] = Evidence(column, conventions[column])
    names = list({headers[column] for column in evidence})
    with contextlib.suppress(LoadError, ColumnTypeError):  # The pass that loads reports these.
        for batch in source.read_batches(names) if names else ():
            for column, item in evidence.items():
                item.add_texts(
                    *pc.value_counts(batch.table[headers[column]].combine_chunks()).flatten()
                )
    for column, item in evidence.items():
        conventions[column] = msgspec.structs.replace(
            conventions[column],
            inferred_separator=item.get_separator(evidence.values(), source.uses_decimal_point()),
            inferred_date_order=item.get_date_order(evidence.values()),
        )
    return conventions


def needs_inference(column: Column, options: LoadOptions) -> bool:
    option = options.date_order if column.type == "date" else options.decimal_separator
    return column.type in INFERRED_TYPES and option is None
