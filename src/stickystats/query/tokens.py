"""Splits `where` text into tokens or conjuncts, and checks the limits that need no parser."""

import re
from itertools import islice

from stickystats.query import limits
from stickystats.query.errors import InvalidRequest, check_limit
from stickystats.query.predicate import KEYWORDS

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
_CODE_TEST_START = re.compile(r"(NOT )?has_code\(([A-Za-z_]\w*), ?'")
_RESERVED_WORDS = KEYWORDS | {"DATE"}

_MAX_CONJUNCT_DEPTH = 6  # Of parentheses. An expression with a deeper conjunct is not split.
_QUOTED = r"""'[^']*+'|"[^"]*+\""""
_QUOTED_TEXT = re.compile(_QUOTED)
_OTHER_BYTES = bytes(set(range(256)) - set(b"()"))
_GROUP = (
    rf"""\((?:[^'"()]++|{_QUOTED}|""" * _MAX_CONJUNCT_DEPTH + "(?!)" + r")*\)" * _MAX_CONJUNCT_DEPTH
)
_ATOM = rf"""[^\w'"()]++|(?!AND\b|OR\b|BETWEEN\b)\w++|{_QUOTED}|{_GROUP}"""
# The alternatives are disjoint, so backtracking is linear. (Before Python 3.11.5, a possessive
# group mismatches around a lookahead.) The last alternative consumes the rest of the text, so that
# a mismatch is not retried at every index.
_CONJUNCT = re.compile(
    rf"((?:{_ATOM}|BETWEEN\b(?:{_ATOM})+AND\b)+)(?:AND\b(?!\Z)|\Z)|.+", re.IGNORECASE | re.DOTALL
)


def get_where_size(text: str) -> int:
    """Return the size in bytes."""
    return len(text) if text.isascii() else len(text.encode(errors="surrogatepass"))


def check_where_size(text: str) -> None:
    check_limit("the expression's size in bytes", get_where_size(text), limits.MAX_WHERE_BYTES)


def check_where_tokens(text: str) -> None:
    """Check the characters, the depth of parentheses and the number of code patterns."""
    if ("\0" in text or not text.isascii()) and (invalid := _INVALID_CHARACTER.search(text)):
        raise InvalidRequest(f"invalid character {invalid[0]!r} at position {invalid.start() + 1}")
    if _may_exceed_depth(text) or (
        text.count(",") > limits.MAX_CODE_PATTERNS and "HAS_CODE" in text.upper()
    ):
        _check_parentheses(list(map(str.upper, tokenize_where(text))))


def _may_exceed_depth(text: str) -> bool:
    """Unlike `_check_parentheses`, this counts every parenthesis, and needs no tokens."""
    if text.count("(") <= limits.MAX_PARENTHESIS_DEPTH:
        return False
    parentheses = _QUOTED_TEXT.sub("", text).encode().translate(None, _OTHER_BYTES)
    for _ in range(limits.MAX_PARENTHESIS_DEPTH):
        parentheses = parentheses.replace(b"()", b"")  # Removes the innermost level.
        if not parentheses:
            return False
    return True


def tokenize_where(text: str) -> list[str]:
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


def match_code_test(text: str) -> tuple[bool, str, list[str]] | None:
    """Read `[NOT] has_code(name, 'A', 'B')`, in its usual spelling, without a token per pattern.

    Return whether it is negated, the column's name and the patterns; or None for any other text.
    """
    match = _CODE_TEST_START.match(text)
    if match is None or not text.endswith("')", match.end()):
        return None
    joined = text[match.end() : -2]
    patterns = joined.split("', '" if "', '" in joined else "','")
    if joined.count("'") != 2 * (len(patterns) - 1) or match[2].upper() in _RESERVED_WORDS:
        return None
    return bool(match[1]), match[2], patterns


def split_conjuncts(text: str) -> list[str]:
    """Return the texts between the outermost ANDs, or none if `text` is not such a conjunction.

    This checks no syntax. If each part parses as a term, then `text` is their conjunction.
    """
    parts = _CONJUNCT.findall(text)
    return list(map(str.strip, parts)) if all(parts) else []


def _check_parentheses(keywords: list[str]) -> None:
    """Bound the parser's recursion, and the code patterns, each of which follows a comma."""
    contexts = [""]  # Per open parenthesis: "(" around a condition, else the token before it.
    depth = max_depth = pattern_count = 0
    for index, keyword in enumerate(keywords):
        if keyword == ",":
            pattern_count += contexts[-1] == "HAS_CODE"
        elif keyword == "(":
            if keywords[index - 1] in ("HAS_CODE", "IN"):
                contexts.append(keywords[index - 1])
            elif keywords[index + 2] == ")":
                contexts.append("")
            else:
                contexts.append("(")
                if (depth := depth + 1) > max_depth:
                    max_depth = depth
        elif keyword == ")" and len(contexts) > 1:
            depth -= contexts.pop() == "("
    check_limit("the depth of parentheses", max_depth, limits.MAX_PARENTHESIS_DEPTH)
    check_limit("the number of code patterns", pattern_count, limits.MAX_CODE_PATTERNS)
