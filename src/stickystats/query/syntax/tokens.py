"""Splits `where` text into tokens."""

import re
from itertools import islice

from stickystats.query import limits
from stickystats.query.errors import InvalidRequest, check_limit

_TOKEN = re.compile(
    r"""\s*+(
        '[^']*+(?:''[^']*+)*+'
      | [,()]
      | [^\W\d]\w*+
      | [+-]?(?:[0-9]++(?:\.[0-9]*+)?|\.[0-9]++)(?:[eE][+-]?[0-9]++)?
      | <[=>] | [>!]=
      | "[^"]*+(?:""[^"]*+)*+"
      | \S
    )""",
    re.VERBOSE,
)
END = ""
NUMBER_START = re.compile(r"[+-]?\.?[0-9]")
_INVALID_CHARACTER = re.compile("[\0\ud800-\udfff]")


def get_where_size(text: str) -> int:
    """Return the size in bytes."""
    return len(text) if text.isascii() else len(text.encode(errors="surrogatepass"))


def check_where_size(text: str) -> None:
    check_limit("the expression's size in bytes", get_where_size(text), limits.MAX_WHERE_BYTES)


def tokenize_where(text: str) -> list[str]:
    if ("\0" in text or not text.isascii()) and (invalid := _INVALID_CHARACTER.search(text)):
        raise InvalidRequest(f"invalid character {invalid[0]!r} at position {invalid.start() + 1}")
    # Trailing whitespace would be scanned again from each of its characters. Three end markers
    # cover the longest lookahead.
    return [*_TOKEN.findall(text.rstrip()), END, END, END]


def get_token_offset(text: str, token_index: int) -> int:
    return next(islice(_TOKEN.finditer(text), token_index, None)).start(1)


def is_quoted(token: str, quote: str) -> bool:
    return len(token) > 1 and token[0] == quote


def unquote_token(token: str) -> str:
    quote = token[0]
    return token[1:-1].replace(quote + quote, quote)
