"""Finding the delimiter and the header of a CSV file."""

import csv
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from stickystats.ingest.values.spelling import (
    BOOLEANS,
    fold_name,
    has_digit,
    is_number_or_date,
    parse_date,
    parse_number,
)
from stickystats.query.schema.model import Schema
from stickystats.store.options import LoadError, LoadOptions

DELIMITERS = (",", ";", "\t", "|")
MAX_HEADER_LINE = 100

_LOWERCASE_WORD = re.compile(r"(?<![^\W_])(?![A-Fa-f]+(\b|_))[A-Za-z][a-z]{3,}(?![^\W_])")

Records = list[tuple[int, list[str]]]  # The last line number and the fields of each.


@dataclass(frozen=True)
class HeaderHints:
    """Column names that identify the header. Without a match, the widths of the lines do."""

    names: Collection[str] = ()
    is_match_required: bool = False
    schema: Schema | None = None

    def find_key_index(self, header: Sequence[str]) -> int | None:
        key_name = fold_name(self.schema.key) if self.schema else None
        return next((index for index, it in enumerate(header) if fold_name(it) == key_name), None)


def create_reader(
    lines: Iterable[str], delimiter: str, options: LoadOptions, strict: bool = False
) -> Any:
    return csv.reader(
        lines,
        delimiter=delimiter,
        strict=strict,
        quoting=csv.QUOTE_NONE if options.quoting == "none" else csv.QUOTE_MINIMAL,
    )


def find_header(
    source_name: str, lines: list[str], hints: HeaderHints, options: LoadOptions
) -> tuple[str, int, list[str]]:
    """Return the delimiter, last line number and fields of the best candidate for a header."""
    best_score, best = (0, 0, 0), None
    for delimiter in [options.delimiter] if options.delimiter else DELIMITERS:
        reader = create_reader(lines, delimiter, options)
        try:
            records = [(reader.line_num, fields) for fields in reader]
        except csv.Error:
            continue  # With a wrong delimiter, a field can exceed the parser's limit.
        for index, score in _score_records(records, hints):
            if score > best_score:
                best_score, best = score, (delimiter, index, records)
    if best is None:
        raise LoadError(f"{source_name} is empty: it needs at least a header line")
    if hints.is_match_required and best_score[0] == 0:
        raise LoadError(
            f"{source_name}: no header in the first {MAX_HEADER_LINE} lines; missing columns: "
            f"{', '.join(map(repr, hints.names))}; add a header, or pass --delimiter"
        )
    delimiter, index, records = best
    line, header = records[index]
    rows = [fields for _, fields in records[index:] if len(fields) == len(header)]
    # A draft would publish that patient's values as column names, so none is quoted.
    if best_score[0] == 0 and _is_row(header, [row for row in rows if row[1:] != header[1:]]):
        raise LoadError(
            f"{source_name}, line {line}: the header has a number, a date or a value like those "
            "below it, so it looks like a row; add a header line, or rename that column"
        )
    key_index = hints.find_key_index(header) or 0
    _check_titles(source_name, records[:index], line, header, rows[1:], key_index)
    return delimiter, line, header


def is_other_header(fields: Sequence[str], header: Sequence[str]) -> bool:
    """Return whether `fields` name some columns of `header`, as a second export's header does."""
    names, candidates = list(map(fold_name, header)), list(map(fold_name, fields))
    shared_names = set(candidates).intersection(names) - {""}
    other_fields = [field for field in fields if fold_name(field) not in shared_names]
    if not shared_names or any(map(is_number_or_date, other_fields)):
        return False
    # In the row `P1,asthma,copd` below `id,asthma,copd`, the names are values.
    return candidates[0] == names[0] != "" or (
        len(shared_names) >= 2
        and (names[0] in shared_names or not any(map(has_digit, other_fields)))
    )


def has_key_shape(field: str, key: str) -> bool:
    """Return whether `field` has a digit, and letters, digits and punctuation as `key` does."""
    return has_digit(field) and _get_shape(field) == _get_shape(key)


def _score_records(
    records: Records, hints: HeaderHints
) -> Iterator[tuple[int, tuple[int, int, int]]]:
    """Yield the index and the score of each record that can be the header."""
    expected = set(map(fold_name, hints.names))
    # The right delimiter gives most lines one width, and a title fills few of its fields.
    width_counts = Counter(len(fields) for _, fields in records if len(fields) > 1)
    for index, (_, fields) in enumerate(records):
        match_count = len(expected.intersection(map(fold_name, fields)) - {""})
        if any(map(str.strip, fields)):
            yield index, (match_count, width_counts[len(fields)] * _is_filled(fields), len(fields))


def _check_titles(
    source_name: str,
    titles: Records,
    header_line: int,
    header: list[str],
    rows: list[list[str]],
    key_index: int,
) -> None:
    """Raise LoadError if a record above the header may be a row, which skipping would lose."""
    rows = [row for row in rows if row != header]
    first_shapes = {_get_shape(row[0]) for row in rows}
    header_widths = set()  # Of the other headers above the current record.
    for line, fields in titles:
        if len(fields) == 1:  # Another export may have another delimiter.
            fields = max((fields[0].split(it) for it in DELIMITERS), key=len)
        if len(fields) == 1 < len(header) or not any(map(fold_name, fields)):
            continue
        if is_other_header(fields, header):
            header_widths.add(len(fields))
            continue
        is_row = len(fields) in header_widths or (
            len(fields) == len(header) and _fits_columns(fields, rows, key_index)
        )
        if not is_row and _is_caption(fields, rows, key_index):
            continue
        is_similar = _compare_with_rows(fields, rows)
        if (
            is_row
            or is_similar[0]
            or sum(is_similar) >= 2
            or not _is_title(fields, first_shapes if len(fields) == len(header) else set())
        ):
            raise LoadError(
                f"{source_name}, line {line}: this line above the header looks like a row; if it "
                f"is a title, delete it, and otherwise move the header from line {header_line} to "
                "the top, or if the file has several exports, save each as a separate file"
            )


def _fits_columns(fields: list[str], rows: list[list[str]], key_index: int) -> bool:
    """Return whether `fields` has any text as its key, and another field that fits its column."""
    for index, field in enumerate(map(str.strip, fields)):
        values = [row[index].strip() for row in rows]
        is_date = parse_date(field) and not parse_number(field)
        if is_date and any(map(parse_number, values)) and not any(map(parse_date, values)):
            return False  # No row has a date in a column of numbers.
    key = fields[key_index].strip()
    is_label = not has_digit(key) and any(has_digit(row[key_index]) for row in rows)
    if is_label and not _is_filled(fields):
        return False  # A spreadsheet pads a title such as `Exported on,2024-01-31` to full width.
    is_similar = _compare_with_rows(fields, rows)
    return bool(key and not key.endswith(":")) and any(
        is_similar[index]
        or any(
            parse(field.strip()) and any(parse(row[index].strip()) for row in rows)
            for parse in (parse_number, parse_date)
        )
        for index, field in enumerate(fields)
        if index != key_index
    )


def _is_caption(fields: list[str], rows: list[list[str]], key_index: int) -> bool:
    """Return whether `fields` has no key, and mostly words that no row has, as a title does."""
    texts = list(filter(None, map(str.strip, fields)))
    words = {text for text in texts if re.search(r"[^\W\d]{3}(\W|$)", text)}
    values = {field.strip() for row in rows for field in row}
    key = "".join(fields[key_index : key_index + 1]).strip()
    return (
        any(has_digit(row[key_index]) for row in rows)
        and not any(has_key_shape(key, row[key_index]) for row in rows)
        and (not key or key in words)
        # A GUID or `1001-ICU` has three adjacent letters too, but no word as `Q1-report` does.
        and (" " in key or not has_digit(key) or bool(_LOWERCASE_WORD.search(key)))
        and not any(it in values or it.lower() in BOOLEANS or parse_date(it) for it in words)
        and 2 * len(words) >= len(texts)
        and sum(_compare_with_rows(fields, rows)) < 2
    )


def _is_title(fields: list[str], first_shapes: Collection[str]) -> bool:
    """A title has no number that can be a key, unless that is a label's value or in prose."""
    if not any(map(is_number_or_date, fields)):
        return True
    first, *others = fields
    if _is_filled(fields) and _get_shape(first) in first_shapes:
        return False
    texts = list(map(str.strip, fields))
    if not any(map(_may_be_key, texts, ["", *texts])):
        return True
    if is_number_or_date(first):
        return False
    is_prose = all(field.startswith(" ") for field in others if field)
    is_label = bool(first.strip()) and not re.fullmatch(r"\S*\d\S*", first.strip())
    return is_label and (first.endswith(":") or is_prose or not any(map(str.strip, others[1:])))


def _may_be_key(field: str, previous_field: str) -> bool:
    """Return whether `field` has a digit, and is neither a date, a time nor a label's value."""
    is_date = parse_date(field) and not parse_number(field)
    is_labelled = previous_field.endswith(":") or previous_field.lower() == "page"
    return has_digit(field) and not (is_date or is_labelled or re.match(r"\d\d?:\d\d\b", field))


def _is_filled(fields: Sequence[str]) -> bool:
    return 2 * sum(bool(field.strip()) for field in fields) > len(fields)


def _get_shape(text: str) -> str:
    return re.sub(r"[^\W\d]", "A", re.sub(r"\d+", "0", text.strip()))


def _is_row(candidate: list[str], rows: list[list[str]]) -> bool:
    return any(map(is_number_or_date, candidate)) or any(_compare_with_rows(candidate, rows))


def _compare_with_rows(fields: list[str], rows: list[list[str]]) -> list[bool]:
    """Return, per field, whether it is a value of its column in `rows`, or has their shape."""
    results = []
    for index, field in enumerate(map(str.strip, fields)):
        values = [row[index].strip() for row in rows if index < len(row) and row[index].strip()]
        shape_count = has_digit(field) and list(map(_get_shape, values)).count(_get_shape(field))
        results.append(field in values or 2 * shape_count > len(values))
    return results
