"""Finds the expression of a large request that is likely to have a syntax error or unknown column.

This takes about a tenth of the time of canonicalization. It only selects what to parse first, so a
wrong guess costs time and never changes which requests are valid.
"""

import re

from stickystats.query.schema import Schema
from stickystats.query.tokens import NUMBER_START, is_quoted, tokenize_where, unquote_token

# One character per token. "s" is a string, "v" a number or a column, and "?" anything else.
_KEYWORD_CLASSES = {
    "": "", "(": "(", ")": ")", ",": ",", "AND": "&", "OR": "|", "NOT": "!", "IS": "i", "NULL": "n",
    "TRUE": "t", "FALSE": "t", "BETWEEN": "b", "IN": "m", "HAS_CODE": "h", "DATE": "d",
    "=": "=", "<>": "=", "!=": "=", "<": "<", "<=": "<", ">": "<", ">=": "<",
}  # fmt: skip
_OPERAND = r"(?:[svth]|ds?|\([svthd]\))"
_TRUTH_TEST = r"(?:i!?t|=t)?"
_COMPARISON = rf"[=<]{_OPERAND}|i!?[nt]|!?b{_OPERAND}&{_OPERAND}|!?m\({_OPERAND}(?:,{_OPERAND})*\)"
_CONDITION = rf"h\({_OPERAND}(?:,s)+\){_TRUTH_TEST}|{_OPERAND}(?:{_COMPARISON})?"
# The group captures the rest of the text after a mismatch.
_TERM = re.compile(rf"[!(]*(?:{_CONDITION})(?:\){_TRUTH_TEST})*[&|]|(.+)")


def is_likely_invalid(text: str, schema: Schema) -> bool:
    tokens = tokenize_where(text)
    classes_by_token = {token: _classify_token(token, schema) for token in set(tokens)}
    classes = "".join(map(classes_by_token.__getitem__, tokens)) + "&"
    return classes.count("(") != classes.count(")") or any(_TERM.findall(classes))


def _classify_token(token: str, schema: Schema) -> str:
    if is_quoted(token, "'"):
        return "s"
    if NUMBER_START.match(token):
        return "v"
    if (keyword := token.upper()) in _KEYWORD_CLASSES:
        return _KEYWORD_CLASSES[keyword]
    name = unquote_token(token) if is_quoted(token, '"') else token
    return "v" if schema.has_column(name) else "?"
