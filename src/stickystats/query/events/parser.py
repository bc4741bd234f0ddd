"""The grammar of the event language, which extends that of `where`. Needs no schema.

expression  := disjunction [alias [WHERE disjunction] [FROM sum] [UNTIL sum]]
disjunction := conjunction (OR conjunction)*
conjunction := negation (AND negation)*
negation    := NOT* sum [comparison]
comparison  := OPERATOR sum | IS [NOT] (NULL | TRUE | FALSE) | [NOT] BETWEEN sum AND sum
             | [NOT] IN arguments
sum         := product (("+" | "-") product)*
product     := factor (("*" | "/") factor)*
factor      := ["-"] primary ("." name | "[" name "]")*
primary     := literal | NULL | name [arguments] | "(" expression ")"
arguments   := "(" expression ("," expression)* ")"
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

from stickystats.query.canonical.comparisons import OPERATORS, Value
from stickystats.query.errors import InvalidRequest, TooLarge, prefix_error
from stickystats.query.events import limits
from stickystats.query.schema.names import KEYWORDS
from stickystats.query.syntax.parser import SYNTAX_HINTS, TokenCursor, read_literal
from stickystats.query.syntax.tokens import (
    END,
    check_where_size,
    get_token_offset,
    is_quoted,
    unquote_token,
)

_CLAUSES = ("WHERE", "FROM", "UNTIL")
_HINTS = SYNTAX_HINTS | {
    "%": "the arithmetic operators are + - * /",
    "AS": "write an alias without AS, as in labs m WHERE m.value > 7",
    "WHEN": "use if(condition, a, b)",
    **dict.fromkeys(("DAY", "DAYS"), "write days as a plain integer, as in entry.start - 365"),
    **dict.fromkeys(
        _CLAUSES, "the syntax is: events alias [WHERE condition] [FROM date] [UNTIL date]"
    ),
}


class Syntax(NamedTuple):
    """A node of the syntax tree.

    kind        operands               detail
    literal                            a Value, or None for NULL
    name                               the name
    call        the arguments          the function's name
    column      events or an alias     the column's name
    subset      events, a set's name
    selection   events, the clauses    the alias, and the clauses' keywords
    sum         the terms              the sign of each term, 1 or -1
    * /         left, right
    comparison  left, right            a key of OPERATORS
    is          subject                None, True or False
    between     subject, lower, upper
    in          subject, the items
    not and or  the terms
    """

    kind: str
    token_index: int
    operands: Sequence["Syntax"]
    detail: Any
    depth: int


def parse_expression(text: str) -> Syntax:
    """Raises InvalidRequest, or its subclass TooLarge."""
    check_where_size(text)
    return _Parser(text).parse_text()


def locate_error(error: InvalidRequest, text: str, token_index: int) -> InvalidRequest:
    return prefix_error(f"at position {get_token_offset(text, token_index) + 1}", error)


class _Parser(TokenCursor):
    def __init__(self, text: str) -> None:
        super().__init__(text, _HINTS)
        self._parenthesis_depth = 0

    def parse_text(self) -> Syntax:
        root = self._parse_expression()
        self._expect_token(END, "an operator or the end of the expression")
        return root

    def _parse_expression(self) -> Syntax:
        source, index = self._parse_disjunction(), self._index
        if not self._is_name() or self._peek_token(1) not in _CLAUSES:
            return source
        alias = self._parse_name("an alias")
        clauses = {}
        for keyword in _CLAUSES:
            if self._accept_token(keyword):
                parse_clause = self._parse_disjunction if keyword == "WHERE" else self._parse_sum
                clauses[keyword] = parse_clause()
        return self._build_node("selection", index, [source, *clauses.values()], (alias, *clauses))

    def _parse_disjunction(self) -> Syntax:
        alternatives: list[Syntax] = []
        while not alternatives or self._accept_token("OR"):
            terms: list[Syntax] = []
            while not terms or self._accept_token("AND"):
                terms.append(self._parse_negation())
            alternatives.append(self._join_terms("and", terms))
        return self._join_terms("or", alternatives)

    def _parse_negation(self) -> Syntax:
        negation_count = 0
        while self._accept_token("NOT"):
            negation_count += 1
        node = self._parse_comparison(self._parse_sum())
        # Two negations remain of an even number, since their operand must be a condition.
        for _ in range(min(negation_count, 2 - negation_count % 2)):
            node = self._build_node("not", node.token_index, [node])
        return node

    def _parse_comparison(self, subject: Syntax) -> Syntax:
        index, symbol = self._index, self._peek_token().replace("!=", "<>")
        if symbol in OPERATORS:
            self._index += 1
            return self._build_node("comparison", index, [subject, self._parse_sum()], symbol)
        if symbol not in ("IS", "NOT", "BETWEEN", "IN"):
            return subject
        is_test, is_negated = self._accept_token("IS"), self._accept_token("NOT")
        if is_test:
            if (keyword := self._peek_token()) not in ("NULL", "TRUE", "FALSE"):
                raise self._build_syntax_error("NULL, TRUE or FALSE")
            self._index += 1
            truth_value = None if keyword == "NULL" else keyword == "TRUE"
            node = self._build_node("is", index, [subject], truth_value)
        elif self._accept_token("BETWEEN"):
            lower = self._parse_sum()
            self._expect_token("AND", "AND")
            node = self._build_node("between", index, [subject, lower, self._parse_sum()])
        else:
            self._expect_token("IN", "IN or BETWEEN")
            node = self._build_node("in", index, [subject, *self._parse_parentheses(is_list=True)])
        return self._build_node("not", index, [node]) if is_negated else node

    def _parse_sum(self) -> Syntax:
        terms, signs, index = [self._parse_product()], [1], self._index
        while (token := self._peek_token())[:1] in ("+", "-"):
            # In `x -1`, the sign is part of the number's token.
            self._index += len(token) == 1
            signs.append(-1 if token == "-" else 1)
            terms.append(self._parse_product())
        return self._build_node("sum", index, terms, signs) if terms[1:] else terms[0]

    def _parse_product(self) -> Syntax:
        node = self._parse_factor()
        while (symbol := self._peek_token()) in ("*", "/"):
            self._index += 1
            node = self._build_node(symbol, self._index - 1, [node, self._parse_factor()])
        return node

    def _parse_factor(self) -> Syntax:
        start_index = self._index
        if self._peek_token()[:1] == "-" == self._peek_token(-1):
            self._check_comment()
        is_negated = self._accept_token("-")
        node = self._parse_primary()
        while (symbol := self._peek_token()) in (".", "["):
            index = self._index = self._index + 1
            if symbol == ".":
                node = self._build_node("column", index, [node], self._parse_name("a column"))
            else:
                name = self._parse_name("the name of a set in `code_sets`")
                self._expect_token("]", "']'")
                operands = [node, self._build_node("name", index, [], name)]
                node = self._build_node("subset", index, operands)
        return self._build_node("sum", start_index, [node], [-1]) if is_negated else node

    def _check_comment(self) -> None:
        """`x > 1 -- 2` is `x > 1` in SQL, and must not silently mean `x > 3`."""
        if self._has_double_minus:
            raise InvalidRequest("comments (--) are not supported; to subtract -x, write - (-x)")

    @cached_property
    def _has_double_minus(self) -> bool:
        return self._text.count("--") > sum([token.count("--") for token in self._tokens])

    def _parse_primary(self) -> Syntax:
        index, token, following = self._index, *self._tokens[self._index : self._index + 2]
        if token == "(":
            return self._parse_parentheses(is_list=False)[0]
        if self._peek_token() == "DATE" and is_quoted(following, "'"):
            self._index += 2
            return self._build_node("literal", index, [], Value("date", unquote_token(following)))
        if self._is_name():
            name = self._parse_name("a name")
            if following != "(":
                return self._build_node("name", index, [], name)
            return self._build_node("call", index, self._parse_parentheses(is_list=True), name)
        try:
            literal = read_literal(token)
        except InvalidRequest as error:
            raise locate_error(error, self._text, index) from None
        if literal is None and self._peek_token() != "NULL":
            raise self._build_syntax_error("a name, a literal or '('")
        self._index += 1
        return self._build_node("literal", index, [], literal)

    def _parse_parentheses(self, is_list: bool) -> list[Syntax]:
        self._expect_token("(", "'('")
        self._parenthesis_depth += 1
        if self._parenthesis_depth > limits.MAX_PARENTHESIS_DEPTH:
            error = TooLarge(f"parentheses nest deeper than {limits.MAX_PARENTHESIS_DEPTH} levels")
            raise locate_error(error, self._text, self._index - 1)
        items = [self._parse_expression()]
        while is_list and self._accept_token(","):
            items.append(self._parse_expression())
        if self._is_name() and self._peek_token() not in _HINTS:
            raise self._build_syntax_error("an operator, ')', or an alias followed by WHERE")
        self._expect_token(")", "an operator, ',' or ')'" if is_list else "an operator or ')'")
        self._parenthesis_depth -= 1
        return items

    def _is_name(self) -> bool:
        token = self._peek_token()
        is_word = token[:1].isalpha() or token[:1] == "_"
        return is_quoted(token, '"') or (is_word and token not in KEYWORDS)

    def _parse_name(self, description: str) -> str:
        if not self._is_name():
            raise self._build_syntax_error(description)
        token = self._tokens[self._index]
        self._index += 1
        return unquote_token(token) if token[0] == '"' else token

    def _join_terms(self, kind: str, terms: list[Syntax]) -> Syntax:
        return self._build_node(kind, terms[0].token_index, terms) if terms[1:] else terms[0]

    def _build_node(
        self, kind: str, token_index: int, operands: list[Syntax], detail: Any = None
    ) -> Syntax:
        depth = 1 + max([operand.depth for operand in operands], default=0)
        if depth > limits.MAX_SYNTAX_DEPTH:
            error = TooLarge(f"operators nest deeper than {limits.MAX_SYNTAX_DEPTH} levels")
            raise locate_error(error, self._text, token_index)
        return Syntax(kind, token_index, operands, detail, depth)
