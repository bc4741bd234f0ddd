"""The `where` grammar: parses text into a syntax tree, by recursive descent.

    disjunction := conjunction (OR conjunction)*
    conjunction := negation (AND negation)*
    negation    := NOT* (primary [truth_test] | operand [comparison | truth_test])
    primary     := "(" disjunction ")" | has_code "(" column ("," string)+ ")"
    comparison  := OPERATOR operand | IS [NOT] NULL | [NOT] BETWEEN operand AND operand
                 | [NOT] IN "(" operand ("," operand)* ")"
    truth_test  := (IS [NOT] | "=" | "<>") (TRUE | FALSE)

Parsing costs far less than `conditions`, which gives the tree its meaning. So a request parses all
its expressions first, and a syntax error, an unknown column or an exceeded limit is found quickly.
"""

from typing import Any, NamedTuple

from stickystats.query import limits
from stickystats.query.canonical.comparisons import OPERATORS, Operand, Value
from stickystats.query.errors import InvalidRequest, check_limit, quote_input
from stickystats.query.schema.model import Column, Schema
from stickystats.query.schema.names import KEYWORDS
from stickystats.query.schema.units import parse_date, parse_number
from stickystats.query.syntax.tokens import (
    END,
    NUMBER_START,
    get_token_offset,
    get_where_size,
    is_quoted,
    tokenize_where,
    unquote_token,
)

# An operator and its arguments. Operands are tokens, so equal subtrees are equal tuples.
#
#     ("AND", node, ...)   ("OR", node, ...)   ("NOT", node)   ("IS", node, truth value)
#     (OPERATOR, left, right)   ("IN", subject, operand, ...)   ("NULL", subject)
#     ("BOOLEAN", subject)   ("HAS_CODE", column, string, ...)
Node = tuple[Any, ...]

NULL_COMPARISON = "a comparison with NULL is never true; use IS NULL or IS NOT NULL"
_TRUTH_VALUES = {"TRUE": True, "FALSE": False}
SYNTAX_HINTS = {
    "'": "this string has no closing quote",
    '"': "this name has no closing quote",
    "&": "use AND",
    "|": "use OR",
    "!": "use NOT",
    "=": "equality is a single =",
    "LIKE": "use IN for categories, and has_code(column, 'PREFIX*') for codes",
}
_HINTS = SYNTAX_HINTS | dict.fromkeys("+-*/%", "arithmetic and comments are not supported")


class Expression(NamedTuple):
    root: Node
    operands: dict[str, Operand]  # By token.
    size_bytes: int


def parse_where(text: str, schema: Schema) -> Expression:
    """Raises InvalidRequest, or its subclass TooLarge."""
    return _Parser(text, schema).parse_expression()


def _join_nodes(operator: str, nodes: list[Node]) -> Node:
    return nodes[0] if len(nodes) == 1 else (operator, *nodes)


def _negate_node(node: Node, is_negated: bool) -> Node:
    if not is_negated:
        return node
    negation: Node = node[1] if node[0] == "NOT" else ("NOT", node)
    return negation


def read_literal(token: str) -> Value | None:
    """Return the string, number or truth value that `token` spells, if any."""
    if is_quoted(token, "'"):
        return Value("string", unquote_token(token))
    if NUMBER_START.match(token):
        return Value("number", parse_number(token))
    truth_value = _TRUTH_VALUES.get(token.upper())
    return None if truth_value is None else Value("boolean", truth_value)


class TokenCursor:
    """The base of a parser. `hints` has the advice for each unexpected token."""

    def __init__(self, text: str, hints: dict[str, str]) -> None:
        self._text = text
        self._hints = hints
        self._tokens = tokenize_where(text)
        self._keywords = list(map(str.upper, self._tokens))
        self._index = 0

    def _peek_token(self, offset: int = 0) -> str:
        return self._keywords[self._index + offset]

    def _accept_token(self, token: str) -> bool:
        is_match = self._keywords[self._index] == token
        self._index += is_match
        return is_match

    def _expect_token(self, token: str, description: str) -> None:
        if not self._accept_token(token):
            raise self._build_syntax_error(description)

    def _build_syntax_error(self, expected: str) -> InvalidRequest:
        token = self._tokens[self._index]
        if token == END:
            return InvalidRequest(f"expected {expected}, but the expression ends")
        hint = self._hints.get(token.upper())
        return InvalidRequest(
            f"expected {expected}, but found {quote_input(token)} at position "
            f"{get_token_offset(self._text, self._index) + 1}{f'; {hint}' if hint else ''}"
        )


class _Parser(TokenCursor):
    def __init__(self, text: str, schema: Schema) -> None:
        super().__init__(text, _HINTS)
        self._schema = schema
        self._pattern_count = 0
        self._operands: dict[str, Operand] = {}

    def parse_expression(self) -> Expression:
        root = self._parse_disjunction(0)
        self._expect_token(END, "AND, OR or the end of the expression")
        check_limit("the number of code patterns", self._pattern_count, limits.MAX_CODE_PATTERNS)
        return Expression(root, self._operands, get_where_size(self._text))

    def _parse_disjunction(self, depth: int) -> Node:
        check_limit("the depth of parentheses", depth, limits.MAX_PARENTHESIS_DEPTH)
        alternatives = []
        while True:
            terms = [self._parse_negation(depth)]
            while self._accept_token("AND"):
                terms.append(self._parse_negation(depth))
            alternatives.append(_join_nodes("AND", terms))
            if not self._accept_token("OR"):
                return _join_nodes("OR", alternatives)

    def _parse_negation(self, depth: int) -> Node:
        is_negated = False
        while (keyword := self._keywords[self._index]) == "NOT":
            self._index += 1
            is_negated = not is_negated
        if keyword == "(" and self._peek_token(2) != ")":
            self._index += 1
            node = self._parse_disjunction(depth + 1)
            self._expect_token(")", "AND, OR or ')'")
            node = self._parse_truth_test(node)
        elif keyword == "HAS_CODE" and self._peek_token(1) == "(":
            node = self._parse_truth_test(self._parse_has_code())
        else:
            node = self._parse_comparison(self._parse_operand())
        return _negate_node(node, is_negated)

    def _parse_truth_test(self, node: Node) -> Node:
        keyword = self._keywords[self._index]
        if keyword == "IS":
            self._index += 1
            is_negated = self._accept_token("NOT")
            return _negate_node(("IS", node, self._parse_truth_value()), is_negated)
        if keyword in ("=", "<>", "!="):
            self._index += 1
            return _negate_node(node, self._parse_truth_value() != (keyword == "="))
        return node

    def _parse_truth_value(self) -> bool:
        value = _TRUTH_VALUES.get(self._peek_token())
        if value is None:
            raise self._build_syntax_error("TRUE or FALSE")
        self._index += 1
        return value

    def _parse_comparison(self, subject: str) -> Node:
        symbol = self._keywords[self._index].replace("!=", "<>")
        if symbol in OPERATORS:
            self._index += 1
            return symbol, subject, self._parse_operand(subject)
        if symbol == "IS":
            is_negated = self._peek_token(1) == "NOT"
            if self._peek_token(1 + is_negated) in _TRUTH_VALUES:
                return self._parse_truth_test(self._read_boolean(subject))
            self._index += 1 + is_negated
            self._expect_token("NULL", "NULL, TRUE or FALSE")
            return _negate_node(("NULL", subject), is_negated)
        if symbol not in ("NOT", "BETWEEN", "IN"):
            return self._read_boolean(subject)
        is_negated = self._accept_token("NOT")
        parse = self._parse_between if self._accept_token("BETWEEN") else self._parse_list
        return _negate_node(parse(subject), is_negated)

    def _parse_between(self, subject: str) -> Node:
        lower = self._parse_operand(subject)
        self._expect_token("AND", "AND")
        return "AND", (">=", subject, lower), ("<=", subject, self._parse_operand(subject))

    def _parse_list(self, subject: str) -> Node:
        self._expect_token("IN", "IN or BETWEEN")
        self._expect_token("(", "'('")
        operands = [self._parse_operand(subject)]
        while self._accept_token(","):
            operands.append(self._parse_operand(subject))
        self._expect_token(")", "',' or ')'")
        return "IN", subject, *operands

    def _parse_has_code(self) -> Node:
        self._index += 2
        column = self._parse_operand()
        if not isinstance(self._operands[column], Column):
            raise InvalidRequest("the first argument of has_code must be a column, without quotes")
        tokens, index = self._tokens, self._index
        while tokens[index] == "," and "'" < tokens[index + 1] < "(":  # A quote, and more.
            index += 2
        pattern_tokens = tokens[self._index + 1 : index : 2]
        self._index = index
        if self._accept_token(",") or not pattern_tokens:
            raise self._build_syntax_error("a code pattern in single quotes, such as 'E11*'")
        self._expect_token(")", "',' or ')'")
        self._pattern_count += len(pattern_tokens)
        return "HAS_CODE", column, *pattern_tokens

    def _parse_operand(self, subject: str = "") -> str:
        """Parse a literal or a column, which will be compared with `subject` if that is given."""
        token = self._tokens[self._index]
        if token == "(" and self._peek_token(2) == ")":
            self._index += 1
            token = self._parse_bare_operand(subject)
            self._index += 1
            return token
        return self._parse_bare_operand(subject)

    def _parse_bare_operand(self, subject: str) -> str:
        token, following = self._tokens[self._index], self._tokens[self._index + 1]
        if self._keywords[self._index] == "DATE" and is_quoted(following, "'"):
            parse_date(text := unquote_token(following))
            token = f"DATE {following}"
            self._operands[token] = Value("date", text)
            self._index += 1
        elif token not in self._operands or following == "(":
            self._operands[token] = self._read_operand(token, self._operands.get(subject))
        self._index += 1
        return token

    def _read_operand(self, token: str, subject: Operand | None) -> Operand:
        keyword = token.upper()
        if (literal := read_literal(token)) is not None:
            return literal
        if keyword == "NULL":
            raise InvalidRequest(NULL_COMPARISON)
        if is_quoted(token, '"'):
            return self._get_column(unquote_token(token), subject)
        if keyword in KEYWORDS or not (token[:1].isalpha() or token[:1] == "_"):
            raise self._build_syntax_error("a column or a literal")
        if self._peek_token(1) == "(":
            raise InvalidRequest(
                f"function {quote_input(token)} is not supported here; the only function is "
                "the condition has_code(column, 'PATTERN', ...)"
            )
        return self._get_column(token, subject)

    def _get_column(self, name: str, subject: Operand | None) -> Column:
        try:
            return self._schema.get_column(name)
        except InvalidRequest:
            if not (isinstance(subject, Column) and subject.type == "category"):
                raise
            raise InvalidRequest(
                f"a value of column {subject.name!r} takes single quotes: {quote_input(name)}"
            ) from None

    def _read_boolean(self, token: str) -> Node:
        operand = self._operands[token]
        if operand.type != "boolean":
            name = repr(operand.name) if isinstance(operand, Column) else f"a {operand.type}"
            expected = "has_code(...) around" if operand.type == "codes" else "a comparison after"
            raise self._build_syntax_error(f"{expected} {name}, which is not a boolean")
        return "BOOLEAN", token
