"""Refusing subtotals among a table's events, such as `1,Total,5` after `1,a,2` and `1,b,3`.

`Total` can also be a value, as of a resection or of cholesterol. The rows' numbers decide.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from decimal import Decimal
from itertools import accumulate

import duckdb
import pyarrow as pa

from stickystats.store.ingest import spelling
from stickystats.store.ingest.csv_source import CsvSource
from stickystats.store.ingest.keys import TOTAL_LABEL
from stickystats.store.ingest.problems import quote_value
from stickystats.store.ingest.spelling import fold_case, fold_name
from stickystats.store.ingest.sql.origins import format_argument
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.tokens import quote_identifier
from stickystats.store.options import DecimalSeparator, LoadError

MAX_EXAMINED_LABELS = 100
MAX_EXAMINED_KEYS = 100  # Per label.
MAX_FETCHED_KEYS = 1000
MAX_FETCHED_ROWS = 100_000
MIN_SUBTOTAL_SHARE = 0.5  # Of a label's keys. A real value equals a sum for a few, by chance.
# A phrase such as `Total charges` needs more matches, since most are like `Total hip replacement`.
# So does a table without the key, which may be a dictionary of tests.
MIN_PHRASE_SHARE = 0.9
MIN_PHRASE_KEYS = 10

_LABEL = re.compile(TOTAL_LABEL + r"|^(sum|all|overall|average|(sub-?)?total (for|of) .*):?$")
_PHRASE = re.compile(r"(?i)^.*\b(sub)?totals?\b|^\W*(sum|all|overall|average)\b")

_Row = Sequence[str | None]


def check_subtotals(
    cursor: duckdb.DuckDBPyConnection,
    view: StagedView,
    key_names: Sequence[str],
    joined_names: Sequence[str],
    constants: Mapping[str, set[str]],
    exact_names: Collection[str],
) -> None:
    """Raise LoadError for subtotals, unless the `constants` of a column name their label in it.

    The key is the first of `key_names` that `view` has, or of `joined_names`, or its first column.
    """
    names = {fold_name(it): it for it in view.types}
    key = next(filter(None, map(names.get, map(fold_name, key_names))), None)
    for name, cleaners in view.cleaners.items():
        group_name = key or next((it for it in joined_names if it != name), None)
        others = sorted(view.types, key=(group_name or "").__ne__)
        others.remove(name)
        is_exempt = name == key or fold_name(name) in map(fold_name, exact_names)
        if view.types[name] != pa.string() or is_exempt or not (others and cleaners):
            continue
        declared = cleaners[0].column.values if cleaners[0].column else ()
        known_texts = {*constants.get(name, ()), *declared}
        condition = _format_unnamed_condition(view, constants)
        if group_name and not key:  # The join omits a row without a key.
            condition += f" AND {quote_identifier(group_name)} IS NOT NULL"
        label = group_name and _find_last_total(view, name, group_name, known_texts, not key)
        label = label or _find_subtotal_label(
            cursor, view.scan, [name, *others], known_texts, condition, group_name is not None
        )
        file_order = sorted(view.types, key=name.__ne__)
        if not (label or key) and file_order[1] != others[0]:  # Such as subtotals per visit.
            label = _find_subtotal_label(
                cursor, view.scan, file_order, known_texts, condition, has_key=False
            )
        if label:
            raise LoadError(
                f"{', '.join(it.name for it in view.sources[:3])}, column {name!r}: "
                f"{quote_value(label)} marks a summary row, which the query would read as an "
                f"event; remove those rows, select or exclude {quote_value(label)} in the query, "
                f"or if they are events, pass --exact-spelling {name!r}"
            )


def _find_last_total(
    view: StagedView, name: str, key: str, known_texts: set[str], requires_key: bool
) -> str | None:
    """A CSV file's reader does not know a key that the query renames."""
    for source in (it for it in view.sources if isinstance(it, CsvSource)):
        names = list(map(fold_name, source.column_names))
        if names[0] == fold_name(name) and fold_name(key) in names:
            label = source.find_total_label(names.index(fold_name(key)), requires_key)
            if label and not any(_is_named(label, text) for text in known_texts):
                return label
    return None


def _format_unnamed_condition(view: StagedView, constants: Mapping[str, set[str]]) -> str:
    """Return SQL that is false for the row `Total,All` if the query names either label."""
    return (
        " AND ".join(
            f"({quote_identifier(name)} ILIKE {format_argument(text)}) IS NOT TRUE"
            for name, texts in constants.items()
            for text in filter(_PHRASE.match, texts)
            if view.types[name] == pa.string()
        )
        or "true"
    )


def _find_subtotal_label(
    cursor: duckdb.DuckDBPyConnection,
    scan: str,
    names: list[str],
    known_texts: set[str],
    condition: str,
    has_key: bool,
) -> str | None:
    """`names` has the column of the labels, the key, and then the other columns."""
    fields = [f"{quote_identifier(name)}::VARCHAR" for name in names]
    candidates = cursor.execute(
        f"SELECT {fields[0]}, list_sort(list(DISTINCT {fields[1]}))[:{MAX_EXAMINED_KEYS}] "
        f"FROM {scan} WHERE regexp_matches({fields[0]}, ?) AND {condition} "
        f"GROUP BY 1 ORDER BY regexp_matches({fields[0]}, ?) DESC, count(*) DESC, 1",
        [_PHRASE.pattern, _LABEL.pattern],
    ).fetchmany(MAX_EXAMINED_LABELS)
    keys_by_label: dict[str, list[str | None]] = {
        label: keys
        for label, keys in candidates
        if not any(_is_named(label, text) for text in known_texts)
    }
    all_keys = dict.fromkeys(key for keys in keys_by_label.values() for key in keys if key)
    rows_by_key = _fetch_rows(cursor, scan, fields, list(all_keys)[:MAX_FETCHED_KEYS])
    for label, keys in keys_by_label.items():
        is_phrase = not _LABEL.match(label)
        if keys == [None] and has_key and not is_phrase:  # No patient has this value.
            return label
        groups = [rows_by_key[it] for it in keys if it in rows_by_key]
        index_counts = Counter(index for rows in groups for index in _find_subtotals(rows, label))
        key_count = sum(_has_number(rows, label) for rows in groups)
        required_count = MIN_SUBTOTAL_SHARE * key_count
        if is_phrase or not has_key:
            required_count = max(MIN_PHRASE_KEYS, MIN_PHRASE_SHARE * key_count)
        if any(count >= required_count for count in index_counts.values()):
            return label
    return None


def _fetch_rows(
    cursor: duckdb.DuckDBPyConnection, scan: str, fields: list[str], keys: list[str]
) -> dict[str, list[tuple[str | None, _Row]]]:
    """Return the label and the other fields of each row, for the `keys` within MAX_FETCHED_ROWS."""
    rows_by_key: dict[str, list[tuple[str | None, _Row]]] = defaultdict(list)
    if not keys:
        return rows_by_key
    selection = f"FROM {scan} WHERE list_contains(?::VARCHAR[], {fields[1]})"
    query = f"SELECT {fields[1]}, count(*) {selection} GROUP BY 1"
    row_counts = dict(cursor.execute(query, [keys]).fetchall())
    totals = accumulate(map(row_counts.__getitem__, keys))
    keys = [key for key, total in zip(keys, totals, strict=True) if total <= MAX_FETCHED_ROWS]
    query = f"SELECT {', '.join(fields)} {selection}"
    for text, key, *row in cursor.execute(query, [keys]).fetchall():
        rows_by_key[key].append((text, row))
    return rows_by_key


def _is_named(label: str, constant: str) -> bool:
    text = fold_case(constant.strip("%"))
    return text == fold_case(label) or ("%" in constant and "total" in text in fold_case(label))


def _has_number(rows: list[tuple[str | None, _Row]], label: str) -> bool:
    """A total of zero shows nothing either way."""
    fields = next(row for text, row in rows if text == label)
    return any(
        _read_number(it, separator) for it in fields for separator in spelling.DECIMAL_SEPARATORS
    )


def _find_subtotals(rows: list[tuple[str | None, _Row]], label: str) -> set[int]:
    """A subtotal covers all events of its key, or those since the previous subtotal."""
    pattern = _LABEL if _LABEL.match(label) else _PHRASE
    events = [row for text, row in rows if not pattern.match(text or "")]
    block: list[_Row] = []
    for text, row in rows:
        if text == label:
            return {
                index
                for others in (events, block or events)
                for separator in spelling.DECIMAL_SEPARATORS
                for index in _find_aggregates(row, others, separator)
            }
        block.append(row)
        if pattern.match(text or ""):
            block = []
    return set()


def _find_aggregates(row: _Row, events: list[_Row], separator: DecimalSeparator) -> list[int]:
    """Return the indexes of the fields of `row` that are the sum, mean or count of `events`."""
    is_match_by_index = {}
    for index, text in enumerate(row if events else ()):
        if total := _read_number(text, separator):
            read = (_read_number(event[index], separator) for event in events)
            numbers = [it for it in read if it is not None]
            # The total may have been rounded to its last decimal place, and so may each number.
            place_count = min(6, -int(total.normalize().as_tuple().exponent))
            is_count = place_count <= 0 and abs(total) < 100 * len(events)
            unit = Decimal(0) if is_count else Decimal(1).scaleb(-max(0, place_count))
            difference = sum(numbers, Decimal()) - total
            mean_difference = sum((it - total for it in numbers), Decimal())  # Times their count.
            tolerance = unit * len(events) / 2
            # A constant and a serial number can equal the mean too.
            has_mean = bool(numbers) and max(numbers) - min(numbers) not in (0, len(numbers))
            is_match_by_index[index] = (
                abs(difference) <= tolerance
                or (has_mean and abs(mean_difference) <= 2 * tolerance)
                or (total == len(events) and set(numbers) != {total})  # A constant is no count.
            )
    if len(events) == 1 and not all(is_match_by_index.values()):
        return []  # Any constant, such as a year, equals the sum of one event.
    return [index for index, is_match in is_match_by_index.items() if is_match]


def _read_number(text: str | None, separator: DecimalSeparator) -> Decimal | None:
    """Ignore a currency or a unit."""
    return spelling.parse_number(re.sub(r"^[^\w.,-]+|\D+$", "", text or "")).get(separator)
