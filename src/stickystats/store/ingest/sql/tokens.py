"""What the text of a query mentions: names and files."""

import re
from dataclasses import dataclass
from pathlib import Path

import duckdb

from stickystats.store.source_listing import list_matching_files

_STRING = r"'(?:[^']|'')*'|\"(?:[^\"]|\"\")*\""
_TOKEN = re.compile(rf"{_STRING}|[^\W\d]\w*")
# A call of DuckDB's own reader, with no option but those that describe what a load does.
_READER_CALL = re.compile(
    r"(?:read_csv|read_csv_auto|read_parquet|parquet_scan)\s*\(\s*"
    rf"(?P<patterns>{_STRING}|\[(?:\s*(?:{_STRING})\s*,?)+\s*\])"
    r"(?:\s*,\s*(?:all_varchar|header|union_by_name|hive_partitioning)\s*:?=\s*(?:true|1))*\s*\)",
    re.IGNORECASE,
)
_CREATE_STATEMENT = re.compile(
    r"create\s+(?:(?:or|replace|temp|temporary)\s+)*(?:table|view)\s+"
    rf"(?P<is_fallback>if\s+not\s+exists\s+)?(?P<name>{_TOKEN.pattern})",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Query:
    sql: str  # With a view's name in place of each reader call.
    names: set[str]  # Identifiers and keywords, many of which can name a column, in lower case.
    files_by_view: dict[str, list[Path]]  # Each path or pattern is a view of that name.
    patterns: set[str]
    union_views: set[str]  # With `union_by_name`: a column that a file lacks is null in its rows.
    created_names: set[str]  # Of the tables and views that the query always creates.
    fallback_names: set[str]  # Of those that it creates `IF NOT EXISTS`.


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def get_input_name(view: str) -> str:
    """Return the name of the table macro that `view` reads, and of an empty table like it."""
    return f"input {view}"


def analyze_query(sql: str) -> Query:
    names, files_by_view, patterns = set(), {}, set()
    union_views: set[str] = set()
    created_names: set[str] = set()
    fallback_names: set[str] = set()
    parts, copied_length = [], 0
    encoded = sql.encode()
    for byte_offset, _ in duckdb.tokenize(sql):
        offset = len(encoded[:byte_offset].decode(errors="ignore"))
        if offset < copied_length or not (token := _TOKEN.match(sql, offset)):
            continue
        if not token[0].startswith("'"):
            names.add(_unquote(token[0]).lower())
        if create := _CREATE_STATEMENT.match(sql, offset):
            name = _unquote(create["name"]).lower()
            (fallback_names if create["is_fallback"] else created_names).add(name)
        call = _READER_CALL.match(sql, offset)
        texts = list(map(_unquote, re.findall(_STRING, call["patterns"] if call else token[0])))
        # Elsewhere, a string such as '*' or '.*' is an argument, not a path.
        if not call and not any(re.search(r"[\w*?\]]\.\w|\w/|/\w", text) for text in texts):
            continue
        if all(matches := list(map(list_matching_files, texts))):
            view = ", ".join(texts)
            files_by_view[view] = sorted(set().union(*matches))
            patterns.update(texts)
            if call:
                parts += [sql[copied_length:offset], quote_identifier(view)]
                copied_length = call.end()
                if "union_by_name" in sql[call.end("patterns") : call.end()].lower():
                    union_views.add(view)
    return Query(
        "".join(parts) + sql[copied_length:],
        names,
        files_by_view,
        patterns,
        union_views,
        created_names,
        fallback_names,
    )


def _unquote(token: str) -> str:
    return token[1:-1].replace(2 * token[0], token[0]) if token[0] in "'\"" else token
