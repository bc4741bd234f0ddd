"""What the text of a query mentions: names, string constants and files."""

import errno
import re
from dataclasses import dataclass, field
from pathlib import Path

import duckdb

from stickystats.store.options import LoadError
from stickystats.store.source_listing import list_matching_files

_STRING = r"'(?:[^']|'')*'|\"(?:[^\"]|\"\")*\""
_TOKEN = re.compile(rf"[eE]?({_STRING})|\$(\w*)\$(.*?)\$\2\$|[^\W\d]\w*|.", re.DOTALL)
# A call of DuckDB's own reader, with no option but those that describe what a load does.
_READER_CALL = re.compile(
    r"(?:read_csv|read_csv_auto|read_parquet|parquet_scan)\s*\(\s*"
    rf"(?P<patterns>{_STRING}|\[(?:\s*(?:{_STRING})\s*,?)+\s*\])"
    r"(?:\s*,\s*(?:all_varchar|header|union_by_name|hive_partitioning)\s*:?=\s*(?:true|1))*\s*\)",
    re.IGNORECASE,
)
# The two tokens before a date part such as 'day', which is no value of a column.
_DATE_PART_CONTEXT = re.compile(r"date_?(diff|part|sub|trunc)\(", re.IGNORECASE)
_CONDITIONAL_FUNCTIONS = ("if", "ifnull", "coalesce")
CASE_FUNCTIONS = {"lower": str.lower, "upper": str.upper}
# From the bracket that closes a call to the constant, or the last one so far, that it must match.
_COMPARISON = re.compile(
    rf"\)\s*(?:=|<>|!=|(?:not\s+)?(?:like|in\s*\((?:\s*(?:{_STRING})\s*,)*))\s*", re.IGNORECASE
)


@dataclass(frozen=True)
class Constant:
    text: str
    line_number: int
    previous_token: str  # In lower case.
    is_branch: bool  # Whether it starts a result of CASE or of a conditional function.
    case_function: str | None  # `lower` or `upper`, if the constant is compared with its result.


@dataclass
class Query:
    sql: str = ""  # With a view's name in place of each reader call.
    names: set[str] = field(default_factory=set)  # Identifiers and keywords, in lower case.
    constants: list[Constant] = field(default_factory=list)
    # Each path or pattern is a view of that name.
    files_by_view: dict[str, list[Path]] = field(default_factory=dict)
    patterns: set[str] = field(default_factory=set)

    def mentions_view(self, view: str) -> bool:
        return view in self.names or view in self.files_by_view


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def load_query(path: Path) -> Query:
    try:
        sql = path.read_text("utf-8-sig")
    except (OSError, UnicodeError) as error:
        raise LoadError(f"cannot read --sql {path}: {error}") from None
    query, copied_length = Query(), 0
    encoded, context = sql.encode(), ["", ""]
    offset = previous_byte_offset = 0
    line_number = 1
    call_stack = [""]  # The token before each open bracket.
    case_function: str | None = None  # The last call of `lower` or `upper`.
    case_call_end = 0
    for byte_offset, token_type in duckdb.tokenize(sql):
        skipped = encoded[previous_byte_offset:byte_offset].decode(errors="ignore")
        offset, previous_byte_offset = offset + len(skipped), byte_offset
        line_number += skipped.count("\n")
        if offset < copied_length or not (token := _TOKEN.match(sql, offset)):
            continue
        text = _unquote(token[1]) if token[1] else token[3] or token[0]
        if call := _READER_CALL.match(sql, offset):
            patterns = list(map(_unquote, re.findall(_STRING, call["patterns"])))
            if view := _add_file_view(query, patterns):
                query.sql += sql[copied_length:offset] + quote_identifier(view)
                copied_length = call.end()
        # A string such as '*' or '.*' is an argument, not a path.
        elif re.search(r"[\w*?\]]\.\w|\w/|/\w", text) and _add_file_view(query, [text]):
            pass
        elif token_type != duckdb.token_type.string_const:
            query.names.add(text.lower())
        elif not _DATE_PART_CONTEXT.fullmatch("".join(context)):
            previous_token = context[1].lower()
            is_branch = previous_token in ("then", "else") or (
                previous_token == "," and call_stack[-1] in _CONDITIONAL_FUNCTIONS
            )
            is_compared = bool(_COMPARISON.fullmatch(sql, case_call_end, offset))
            function = case_function if is_compared else None
            query.constants.append(Constant(text, line_number, previous_token, is_branch, function))
        if token[0] in ("(", "[", "{"):
            call_stack.append(context[1].lower())
        elif token[0] in (")", "]", "}") and len(call_stack) > 1:
            name = call_stack.pop()
            if name in CASE_FUNCTIONS:
                case_function, case_call_end = name, offset
        context = [context[1], token[0]]
    query.sql += sql[copied_length:]
    return query


def _add_file_view(query: Query, patterns: list[str]) -> str | None:
    """Return the name of the view, or None if one of `patterns` matches no file."""
    try:
        matches = list(map(list_matching_files, patterns))
    except OSError as error:
        if error.errno != errno.ENAMETOOLONG:
            raise
        return None
    if not all(matches):
        return None
    view = ", ".join(patterns)
    query.files_by_view[view] = sorted(set().union(*matches))
    query.patterns.update(patterns)
    return view


def _unquote(token: str) -> str:
    return token[1:-1].replace(2 * token[0], token[0])
