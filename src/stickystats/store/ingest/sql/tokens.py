"""What the text of a query mentions: names and files."""

import re
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import duckdb

from stickystats.store.ingest.spelling import fold_name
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

# These match the output of `_encode_token`. A group is the name of a table.
_POSITIONAL_USE = re.compile(  # An alias list, and `*` in a set operation that compares rows.
    r"(?=[FJ,]([ns])A?n\(|(?:S\*|^|[(;)])F([ns])(?:U(?!L)|E)|(?:U|EL?)(?:S\*)?F([ns]))"
)
_UNATTRIBUTED_POSITIONAL_USE = re.compile(
    r"D\(?(n\.|C\()?\*"  # `DISTINCT *`.
    r"|n\([n,]+\)A(\(|\(?S\*)F"  # `WITH name (a, b) AS (SELECT * FROM ...)`.
    r"|\((S\*)?F[^()]*\)A?n\("  # `(SELECT * FROM ...) AS name (a, b)`.
)
_ALIAS_LIST = r"\([nsC](?:,\w)*,?\)"
_TABLE_ALIAS = re.compile(rf"[ns)](?=A?[ns]{_ALIAS_LIST})")
_DEFINITION = re.compile(  # Of a CTE, a view, a table or a macro. `N?n` is `NOT MATERIALIZED`.
    rf"[ns](?:(?P<aliases>{_ALIAS_LIST})|\(\))?A(?:N?n(?=\([(SFk]))?(?=[(SFk])"
)
# After `DISTINCT ON (id)`, `*` is a wildcard, and a name such as EXCLUDE can follow it.
_MULTIPLICATION = re.compile(r"(?<=[n0])\*|\*[0(]")
_PATTERN_SELECTION = re.compile(r"C\(|\*N?PT?s")
_KEYWORD_CODES = {
    **dict.fromkeys(("except", "intersect"), "E"),
    **dict.fromkeys(("like", "ilike", "glob", "similar"), "P"),
    **{it: it[0].upper() for it in ("as", "columns", "distinct", "from", "into", "join")},
    **{it: it[0].upper() for it in ("not", "select", "to", "union")},
    "all": "L",
}


@dataclass(frozen=True)
class Query:
    sql: str  # With a view's name in place of each reader call.
    names: set[str]  # Identifiers and keywords, many of which can name a column, in lower case.
    files_by_view: dict[str, list[Path]]  # Each path or pattern is a view of that name.
    patterns: set[str]
    union_views: set[str]  # With `union_by_name`: a column that a file lacks is null in its rows.
    created_names: set[str]  # Of the tables and views that the query always creates.
    fallback_names: set[str]  # Of those that it creates `IF NOT EXISTS`.
    positional_names: set[str]  # Of tables whose columns it uses by index, or as a whole row.
    indexed_names: set[str]  # Of tables under an alias list, or beside `#2` or UNION ALL.
    column_patterns: set[str]  # The strings in `COLUMNS(...)` and in `* LIKE ...`.
    words: set[str]  # Every name and string, folded. One of them selects a struct's field.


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
    sql = "".join(parts) + sql[copied_length:]
    codes, words = _split_tokens(sql)
    positional_names = {
        words[it.start(it.lastindex or 0)].lower() for it in _POSITIONAL_USE.finditer(codes)
    }
    indexed_names = _find_aliased_names(codes, words)
    if "#0" in codes:
        indexed_names = set(map(str.lower, words))
    elif _UNATTRIBUTED_POSITIONAL_USE.search(codes):
        positional_names |= _find_expanded_names(codes, words)
    positional_names |= indexed_names
    if any(words[it.end()].lower() != "by" for it in re.finditer("UL(?=.)", codes)):
        indexed_names |= _find_expanded_names(codes, words)
    return Query(
        sql,
        names,
        files_by_view,
        patterns,
        union_views,
        created_names,
        fallback_names,
        positional_names,
        indexed_names,
        _find_column_patterns(codes, words),
        set(map(fold_name, words)),
    )


def _split_tokens(sql: str) -> tuple[str, list[str]]:
    """Return one character per token of `sql`, and each token's text without quotes."""
    encoded, codes, words = sql.encode(), [], []
    for byte_offset, token_type in duckdb.tokenize(sql):
        rest = encoded[byte_offset:].decode(errors="ignore")
        if rest and not rest.startswith(("--", "/*")):
            text = match[0] if (match := _TOKEN.match(rest)) else rest[0]
            codes.append(_encode_token(text, token_type == duckdb.token_type.keyword))
            words.append(_unquote(text))
    return "".join(codes), words


def _encode_token(text: str, is_keyword: bool) -> str:
    """A name is `n`, a string `s`, a number `0`, and a keyword outside _KEYWORD_CODES `k`."""
    if text.lower() in _KEYWORD_CODES:
        return _KEYWORD_CODES[text.lower()]
    if is_keyword and text.lower() in _list_reserved_keywords():
        return "k"
    if _TOKEN.match(text):
        return "s" if text[0] == "'" else "n"
    return "0" if text.isdigit() else text


@cache
def _list_reserved_keywords() -> set[str]:
    query = (
        "SELECT keyword_name FROM duckdb_keywords() "
        "WHERE keyword_category NOT IN ('unreserved', 'column_name')"
    )
    with duckdb.cursor() as cursor:
        return {name for (name,) in cursor.execute(query).fetchall()}


def _is_multiplication(codes: str, words: list[str], index: int) -> bool:
    if codes[index - 1 : index + 2] == ")*n":
        return words[index + 1].lower() not in ("exclude", "replace", "rename")
    return bool(_MULTIPLICATION.match(codes, index))


def _find_expanded_names(codes: str, words: list[str], is_result_only: bool = False) -> set[str]:
    """Return the words that occur outside every SELECT whose list has no `*` or COLUMNS.

    With `is_result_only`, also skip such a SELECT's subqueries, unless `unnest` may expand a row.
    """
    names, has_named_list = set(), [False]  # Per level of parentheses.
    skips_subqueries = is_result_only and "unnest" not in map(str.lower, words)
    for index, code in enumerate(codes):
        if code == "(":
            has_named_list.append(False)
        elif code == ")":
            has_named_list = has_named_list[:-1] or [False]
        elif code == "C":  # It also expands within a function's arguments.
            has_named_list = [False] * len(has_named_list)
        elif _is_multiplication(codes, words, index):
            continue
        elif code in "S*UE;":
            has_named_list[-1] = code == "S"
        elif skips_subqueries and any(has_named_list):
            continue
        elif not has_named_list[-1] and not codes.startswith(".", index + 1):
            names.add(words[index].lower())
    return names


def _find_aliased_names(codes: str, words: list[str]) -> set[str]:
    """Return the words that may name a table whose columns an alias list renames."""
    closing_indexes, open_indexes = {}, []
    for index, code in enumerate(codes):
        if code == "(":
            open_indexes.append(index)
        elif code == ")" and open_indexes:
            closing_indexes[open_indexes.pop()] = index
    opening_indexes = {end: start for start, end in closing_indexes.items()}
    names: set[str] = set()
    for match in _TABLE_ALIAS.finditer(codes):
        start, end = opening_indexes.get(match.start(), match.start()), match.end()
        if words[start].lower() == "by" or words[end].lower() == "between":
            continue  # A function call, as in `ORDER BY lower(name)`.
        if codes[start - 1 : start + 1] == "n(":  # A table function or a macro.
            names.add(words[start - 1].lower())
        else:
            names |= _find_expanded_names(codes[start:end], words[start:end], is_result_only=True)
    definitions = []
    for match in _DEFINITION.finditer(codes):
        name, start = words[match.start()].lower(), match.end()
        end = closing_indexes.get(start) or f"{codes};".index(";", start)
        body_names = _find_expanded_names(codes[start:end], words[start:end], is_result_only=True)
        definitions.append((name, body_names))
        if match["aliases"] and words[match.start() - 1].lower() not in ("macro", "function"):
            names.add(name)
    for name, expanded_names in reversed(definitions):  # A definition precedes its uses.
        if name in names:
            names |= expanded_names
    return names


def _list_defining_strings(name: str, codes: str, words: list[str]) -> list[str]:
    """Return the strings of the macro `name`, or for `getvariable`, those of every variable."""
    keywords = ["set"] if name == "getvariable" else [f"macro {name}", f"function {name}"]
    strings = []
    for statement in re.finditer("[^;]+", codes):
        indexes = range(*statement.span())
        head = " ".join(words[index].lower() for index in indexes[:6])
        if any(f" {it} " in f" {head} " for it in keywords):
            strings += [words[index] for index in indexes if codes[index] == "s"]
    return strings


def _find_column_patterns(codes: str, words: list[str]) -> set[str]:
    patterns = set()
    for match in _PATTERN_SELECTION.finditer(codes):
        depth = 0
        for index in range(match.end() - 1, len(codes)):
            depth += (codes[index] == "(") - (codes[index] == ")")
            if codes[index] == "s":
                patterns.add(words[index])
            elif codes.startswith("n(", index):
                patterns.update(_list_defining_strings(words[index].lower(), codes, words))
            if depth == 0:
                break
    return patterns


def _unquote(token: str) -> str:
    return token[1:-1].replace(2 * token[0], token[0]) if token[0] in "'\"" else token
