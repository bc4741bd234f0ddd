"""Refusing subtotals among a table's events, such as `1,Total,5` after `1,a,2` and `1,b,3`.

`Total` can also be a value, as of a resection or of cholesterol. The rows' numbers decide.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from decimal import Decimal

import duckdb
import pyarrow as pa

from stickystats.store.ingest import spelling
from stickystats.store.ingest.keys import TOTAL_LABEL
from stickystats.store.ingest.problems import quote_value
from stickystats.store.ingest.spelling import fold_case, fold_name
from stickystats.store.ingest.sql.staging import StagedView
from stickystats.store.ingest.sql.tokens import quote_identifier
from stickystats.store.options import DecimalSeparator, LoadError

MAX_EXAMINED_KEYS = 100
MIN_SUBTOTAL_SHARE = 0.5  # Of those keys. A real value equals a sum for a few, by chance.

_LABEL = re.compile(TOTAL_LABEL + r"|^(sum|all|overall|average|(sub-?)?total (for|of) .*):?$")

_Row = Sequence[str | None]


def check_subtotals(
    cursor: duckdb.DuckDBPyConnection,
    view: StagedView,
    key_name: str,
    constants: Collection[str],
    exact_names: Collection[str],
) -> None:
    """Raise LoadError for subtotals, unless one of the query's `constants` names their label."""
    for name, cleaners in view.cleaners.items():
        others = sorted(view.types, key=lambda it: fold_name(it) != fold_name(key_name))
        others.remove(name)
        is_exempt = fold_name(name) in map(fold_name, [key_name, *exact_names])
        if view.types[name] != pa.string() or is_exempt or not (others and cleaners):
            continue
        declared = cleaners[0].column.values if cleaners[0].column else ()
        if label := _find_subtotal_label(
            cursor, view.scan, [name, *others], {*constants, *declared}
        ):
            raise LoadError(
                f"{', '.join(it.name for it in view.sources[:3])}, column {name!r}: "
                f"{quote_value(label)} marks a summary row, which the query would read as an "
                f"event; remove those rows, select or exclude {quote_value(label)} in the query, "
                f"or if they are events, pass --exact-spelling {name!r}"
            )


def _find_subtotal_label(
    cursor: duckdb.DuckDBPyConnection, scan: str, names: list[str], known_texts: set[str]
) -> str | None:
    """`names` has the column of the labels, the key, and then the other columns."""
    fields = [f"{quote_identifier(name)}::VARCHAR" for name in names]
    keys_by_label: dict[str, list[str | None]] = dict(
        cursor.execute(
            f"SELECT {fields[0]}, list_sort(list(DISTINCT {fields[1]}))[:{MAX_EXAMINED_KEYS}] "
            f"FROM {scan} WHERE regexp_matches({fields[0]}, ?) "
            "GROUP BY 1 ORDER BY count(*) DESC, 1",
            [_LABEL.pattern],
        ).fetchmany(MAX_EXAMINED_KEYS)
    )
    labels: list[str] = [
        it for it in keys_by_label if not any(_is_named(it, text) for text in known_texts)
    ]
    if not labels:
        return None
    rows_by_key: dict[str, list[tuple[str | None, _Row]]] = defaultdict(list)
    keys = list({key for label in labels for key in keys_by_label[label]})
    for text, key, *row in cursor.execute(
        f"SELECT {', '.join(fields)} FROM {scan} WHERE list_contains(?::VARCHAR[], {fields[1]})",
        [keys],
    ).fetchall():
        rows_by_key[key].append((text, row))
    for label in labels:
        # A label without a key belongs to no patient, and has the index -1.
        index_counts = Counter(
            index
            for it in keys_by_label[label]
            for index in ([-1] if it is None else _find_subtotals(rows_by_key[it], label))
        )
        key_count = sum(
            it is None or _has_number(rows_by_key[it], label) for it in keys_by_label[label]
        )
        if any(count >= MIN_SUBTOTAL_SHARE * key_count for count in index_counts.values()):
            return label
    return None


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
    events = [row for text, row in rows if not _LABEL.match(text or "")]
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
        if _LABEL.match(text or ""):
            block = []
    return set()


def _find_aggregates(row: _Row, events: list[_Row], separator: DecimalSeparator) -> list[int]:
    """Return the indexes of the fields of `row` that are the sum, mean or count of `events`."""
    is_match_by_index = {}
    for index, text in enumerate(row if events else ()):
        if total := _read_number(text, separator):
            read = (_read_number(event[index], separator) for event in events)
            numbers = [it for it in read if it is not None]
            candidates = [sum(numbers, Decimal()), Decimal(len(events))]
            candidates += [candidates[0] / len(numbers)] if len(set(numbers)) > 1 else []
            # The total may have been rounded to its last decimal place, and so may each number.
            place_count = min(6, -int(total.normalize().as_tuple().exponent))
            is_count = place_count <= 0 and abs(total) < 100 * len(events)
            unit = Decimal(0) if is_count else Decimal(1).scaleb(-max(0, place_count))
            tolerance = unit * len(events) / 2
            is_match_by_index[index] = any(abs(total - it) <= tolerance for it in candidates)
    if len(events) == 1 and not all(is_match_by_index.values()):
        return []  # Any constant, such as a year, equals the sum of one event.
    return [index for index, is_match in is_match_by_index.items() if is_match]


def _read_number(text: str | None, separator: DecimalSeparator) -> Decimal | None:
    """Ignore a currency or a unit."""
    return spelling.parse_number(re.sub(r"^[^\w.,-]+|\D+$", "", text or "")).get(separator)
