"""CSV files as sources.

Arrow parses the rows. The standard library's parser, which counts lines and rejects unbalanced
quotes, finds the header and explains errors.
"""

import codecs
import csv
import io
import itertools
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from stickystats.ingest.formats.csv_header import (
    MAX_HEADER_LINE,
    HeaderHints,
    create_reader,
    find_header,
    has_key_shape,
    is_other_header,
)
from stickystats.ingest.formats.source import Source, SourceBatch
from stickystats.ingest.values.arrays import get_string_buffers
from stickystats.ingest.values.spelling import fold_name, is_same_name
from stickystats.store.options import LoadError, LoadOptions

MAX_BLOCK_BYTES = 16 << 20

# What sqlcmd, psql and SQL*Plus print around the rows.
_FOOTER = re.compile(r"\((\d+) row(?:s|\(s\))?(?: affected)?\)|(\d+) rows? selected\.")
_DECORATION = re.compile(r"[-+\s]*|Completion time: \S+")
_FOOTER_LINE = rf"^\s*({_FOOTER.pattern}|Completion time: \S+)\s*$"


class CsvSource(Source):
    def __init__(self, path: Path, hints: HeaderHints, options: LoadOptions) -> None:
        self.name = str(path)
        self._options = options
        self._compression = "gzip" if path.suffix.lower() == ".gz" else "detect"
        # The limit is process-wide, and its default of 128 KiB refuses fields that Arrow reads.
        csv.field_size_limit(max(csv.field_size_limit(), MAX_BLOCK_BYTES))
        is_utf8 = codecs.lookup(options.encoding).name in ("utf-8", "utf-8-sig")
        self._text_encoding = "utf-8-sig" if is_utf8 else options.encoding
        self._arrow_encoding = "utf8" if is_utf8 else options.encoding
        lines = list(itertools.islice(self._iterate_lines(), MAX_HEADER_LINE))
        self._delimiter, self._header_line, header = find_header(self.name, lines, hints, options)
        self.column_names = [name.strip() for name in header]
        self._key_index = hints.find_key_index(header)

    def uses_decimal_point(self) -> bool:
        return self._delimiter == "," and len(self.column_names) > 1

    def is_unquoted_tsv(self) -> bool:
        """Return whether tabs separate the fields, and the quotes cannot be a writer's quoting."""
        if self._delimiter != "\t":
            return False
        with suppress(OSError), self._open_stream() as stream:  # `read_batches` reports damage.
            if not any(b'"' in block for block in iter(partial(stream.read, 1 << 20), b"")):
                return False
        try:
            self._check_records()
        except LoadError:
            return True
        return False

    def read_batches(self, column_names: list[str]) -> Iterator[SourceBatch]:
        indexes = list(map(self.column_names.index, column_names))
        record_count = row_count = 0
        footer_counts: list[int] = []
        needs_check = self._may_be_truncated

        def skip_line(text: str) -> str:
            nonlocal needs_check
            if footer := _FOOTER.fullmatch(text.strip()):
                footer_counts.append(int(footer[1] or footer[2]))
            elif self._is_row_text(text):
                needs_check = True
            return "skip"

        try:
            with (
                self._open_stream() as stream,
                self._open_reader(stream, lambda row: skip_line(row.text)) as reader,
            ):
                for batch in reader:
                    # Arrow reads the rows after a stray quote as one field, which would lose them.
                    if _has_line_break(batch):
                        needs_check = True
                    is_row = self._find_rows(batch, record_count)
                    if batch.num_columns == 1:  # Then a footer has the width of a row.
                        for index in np.flatnonzero(
                            pc.match_substring_regex(batch[0], _FOOTER_LINE)
                        ):
                            skip_line(batch[0][index].as_py())
                            is_row[index] = False
                    table = pa.table([batch[index] for index in indexes], column_names)
                    table = table if is_row.all() else table.filter(is_row)
                    record_indexes = record_count + np.flatnonzero(is_row)
                    yield SourceBatch(table, record_indexes)
                    record_count += batch.num_rows
                    row_count += table.num_rows
        except (pa.ArrowException, UnicodeError, OSError) as error:
            if self._check_records():  # Arrow also rejects a file that ends after its header.
                raise LoadError(f"{self.name} is not a readable CSV file: {error}") from None
        if needs_check:
            self._check_records()
        if footer_counts and row_count not in (footer_counts[-1], sum(footer_counts)):
            raise LoadError(
                f"{self.name} has {row_count:,} rows, but its footer states "
                f"{footer_counts[-1]:,}; export it again, or remove the footer"
            )

    def locate_records(self, record_indexes: Collection[int]) -> dict[int, str]:
        locations = super().locate_records(record_indexes)
        lines = (
            line
            for line, fields in self._iterate_records(strict=False)
            if len(fields) == len(self.column_names)
        )
        for index, line in enumerate(itertools.islice(lines, max(record_indexes) + 1)):
            if index in locations:
                locations[index] += f" (line {line})"
        return locations

    def _has_key(self, batch: pa.RecordBatch, index: int) -> bool:
        """Return whether the record at `index` has a key like that of an adjacent record."""
        if self._key_index is None or batch.num_rows < 2:
            return False
        key, other_key = (batch[self._key_index][it].as_py() for it in (index, abs(index - 1)))
        names = list(map(fold_name, self.column_names))
        matches = {fold_name(it[index].as_py()) for it in batch.columns}.intersection(names)
        # In a header with another order, a name such as `q1` has the shape of the key `P1`.
        if names[self._key_index] in matches and (
            2 * len(matches) > len(names) or re.sub(r"\d", "", key) != re.sub(r"\d", "", other_key)
        ):
            return False
        return has_key_shape(key, other_key)

    @cached_property
    def _may_be_truncated(self) -> bool:
        """Arrow accepts NUL bytes, and a file that ends within a quoted field."""
        quote_count = 0  # Of the last line.
        try:
            with io.TextIOWrapper(self._open_stream(), self._text_encoding) as file:
                while block := file.read(1 << 20):
                    if "\0" in block:
                        return True
                    _, newline, tail = block.rpartition("\n")
                    quote_count = tail.count('"') + (0 if newline else quote_count)
        except (OSError, UnicodeError):
            return True
        return quote_count % 2 == 1

    def _open_stream(self) -> pa.NativeFile:
        return pa.input_stream(self.name, self._compression)

    def _open_reader(self, stream: pa.NativeFile, handle_other_width: Callable[[Any], str]) -> Any:
        names = [str(index) for index in range(len(self.column_names))]
        block_bytes = self._options.memory_limit_bytes // (16 * (self._options.threads + 4))
        return pyarrow.csv.open_csv(
            stream,
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=max(1 << 20, min(MAX_BLOCK_BYTES // self.reader_count, block_bytes)),
                skip_rows=self._header_line,
                column_names=names,
                encoding=self._arrow_encoding,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self._delimiter,
                newlines_in_values=True,
                quote_char=False if self._options.quoting == "none" else '"',
                invalid_row_handler=handle_other_width,
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )

    def _find_rows(self, batch: pa.RecordBatch, first_index: int) -> Any:
        """Return a mask without the empty records, the rulers and the repeated headers."""
        is_empty = is_ruler = pa.array(np.ones(batch.num_rows, np.bool_))
        for array in batch.columns:
            fields = pc.utf8_trim(array, " \t\u00a0\ufeff")
            is_empty = pc.and_(is_empty, pc.equal(fields, ""))
            is_ruler = pc.and_(is_ruler, pc.starts_with(fields, "-"))
            if is_ruler.true_count:
                is_ruler = pc.and_(is_ruler, pc.equal(pc.ascii_trim(fields, "-"), ""))
            is_skipped = pc.or_(is_empty, is_ruler)
            if not is_skipped.true_count:
                break
        is_row = ~is_skipped.to_numpy(zero_copy_only=False)
        for index in self._find_header_candidates(batch):
            record = [array[index].as_py() for array in batch.columns]
            if all(map(is_same_name, record, self.column_names)):
                is_row[index] = False
            elif is_other_header(record, self.column_names) and not self._has_key(batch, index):
                (location,) = self.locate_records([first_index + index]).values()
                raise LoadError(
                    f"{location} is a header that differs from the one on line "
                    f"{self._header_line}; save each export as a separate file"
                )
        return is_row

    def _find_header_candidates(self, batch: pa.RecordBatch) -> list[int]:
        """Return the indexes of the records that have a column's name and no other number."""
        names = _fold_fields(
            pa.array([it for it in self.column_names if fold_name(it)], pa.string())
        )
        indexes = np.arange(batch.num_rows)
        name_counts = np.zeros(batch.num_rows, np.int32)
        for column_index, array in enumerate(batch.columns):
            fields = array.take(indexes)
            is_number = pc.match_substring_regex(fields, r"^\W*\d[\d[:punct:] ]*$")
            is_number = pc.and_not(is_number, pc.is_in(fields, pa.array(self.column_names)))
            is_candidate = ~is_number.to_numpy(zero_copy_only=False)
            indexes, name_counts = indexes[is_candidate], name_counts[is_candidate]
            if not len(indexes):
                break
            encoded = pc.dictionary_encode(fields.filter(is_candidate))
            is_name = pc.is_in(_fold_fields(encoded.dictionary), names).take(encoded.indices)
            name_counts += is_name.to_numpy(zero_copy_only=False) * (1 if column_index else 2)
        return list(indexes[name_counts >= 2].tolist())

    def _is_row_text(self, text: str) -> bool:
        text = text.replace(self._delimiter, "").strip()
        return not (_DECORATION.fullmatch(text) or _FOOTER.fullmatch(text))

    def _check_records(self) -> int:
        """Return the record count. Raises LoadError if any record is malformed."""
        record_count = malformed_count = 0
        description = ""
        for line, fields in self._iterate_records(strict=True):
            if len(fields) == len(self.column_names):
                record_count += 1
            elif self._is_row_text("".join(fields)):
                malformed_count += 1
                description = description or (
                    f"{self.name}, line {line}: expected {len(self.column_names)} fields separated "
                    f"by {self._delimiter!r}, as in the header on line {self._header_line}, but "
                    f"found {len(fields)}, starting with {fields[0][:80]!r}; remove the line if it "
                    "is not a row, or quote the fields that contain the delimiter"
                )
        if malformed_count:
            raise LoadError(
                f"{description}\n    {malformed_count:,} line{'s' * (malformed_count > 1)}"
            )
        return record_count

    def _iterate_lines(self) -> Iterator[str]:
        with io.TextIOWrapper(
            self._open_stream(), self._text_encoding, "surrogateescape", newline=""
        ) as file:
            line_number = 1
            try:
                for line in file:
                    line.encode()  # Raises for the surrogates that stand for undecodable bytes.
                    if "\0" in line:
                        raise UnicodeError
                    yield line
                    line_number += 1
            except UnicodeError:
                self._raise_encoding_error(line_number)
            except OSError as error:
                raise LoadError(f"{self.name} is not a readable CSV file: {error}") from None

    def _raise_encoding_error(self, line: int) -> NoReturn:
        raise LoadError(
            f"{self.name}, line {line}: the bytes are not {self._options.encoding} text; save the "
            "file as CSV in UTF-8, or pass --encoding (such as cp1252 or utf-16)"
        ) from None

    def _iterate_records(self, strict: bool) -> Iterator[tuple[int, list[str]]]:
        """Yield the first line number and the fields of each record after the header."""
        lines, raw_lines = itertools.tee(
            itertools.islice(self._iterate_lines(), self._header_line, None)
        )
        reader = create_reader(lines, self._delimiter, self._options, strict)
        line = self._header_line + 1
        try:
            for fields in reader:
                next_line = self._header_line + reader.line_num + 1
                record_lines = list(itertools.islice(raw_lines, next_line - line))
                if strict and len(record_lines) > 1:
                    self._check_joined_lines(line, record_lines)
                yield line, fields
                line = next_line
        except csv.Error as error:
            raise LoadError(
                f"{self.name}, line {line}: a quoted field is not closed properly ({error}); if "
                "this file does not quote its fields, pass --quoting none"
            ) from None

    def _check_joined_lines(self, first_line: int, lines: list[str]) -> None:
        """In a file without quoting, two stray quotes make one field of the rows between them."""
        widths = {line.count(self._delimiter) + 1 for line in (lines[0], lines[-1])}
        if self._options.quoting is None and widths == {len(self.column_names)}:
            raise LoadError(
                f"{self.name}, lines {first_line} to {first_line + len(lines) - 1} are either "
                "separate rows with stray quotes or one row with a quoted field; pass "
                "--quoting none for separate rows, or --quoting double for one"
            )


def _fold_fields(fields: pa.Array) -> pa.Array:
    return pc.replace_substring_regex(pc.utf8_lower(fields), r"[^\pL\pN]+", "")


def _has_line_break(batch: pa.RecordBatch) -> bool:
    buffers = map(get_string_buffers, batch.columns)
    return any(((data == ord("\n")) | (data == ord("\r"))).any() for _, data in buffers)
