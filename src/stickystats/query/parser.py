"""Parses `where` text by recursive descent.

    disjunction := conjunction (OR conjunction)*
    conjunction := negation (AND negation)*
    negation    := NOT* (primary [truth_test] | operand [comparison | truth_test])
    primary     := "(" disjunction ")" | has_code "(" column ("," string)+ ")"
    comparison  := OPERATOR operand | IS [NOT] NULL | [NOT] BETWEEN operand AND operand
                 | [NOT] IN "(" operand ("," operand)* ")"
    truth_test  := (IS [NOT] | "=" | "<>") (TRUE | FALSE)

Each rule returns both the rows where it is true and those where it is false, so NOT is a swap and
the result is two-valued with no negation left.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress

from stickystats.query import limits
from stickystats.query.comparisons import (
    OPERATORS,
    Condition,
    Operand,
    Value,
    build_code_test,
    build_comparison,
    build_constant,
    build_membership_test,
    build_null_test,
)
from stickystats.query.errors import InvalidRequest, TooLarge, check_limit, quote_input
from stickystats.query.predicate import KEYWORDS, And, Compound, Or, Predicate
from stickystats.query.schema import Column, Schema
from stickystats.query.simplify import Simplifier
from stickystats.query.tokens import (
    END,
    NUMBER_START,
    get_token_offset,
    get_where_size,
    is_quoted,
    match_code_test,
    split_conjuncts,
    tokenize_where,
    unquote_token,
)
from stickystats.query.units import parse_date, parse_number

_TERM_ENDS = ("AND", "OR", END)  # No rule distinguishes these in its lookahead past a whole term.
_TRUTH_VALUES = {"TRUE": True, "FALSE": False}
_HINTS = {
    "'": "this string has no closing quote",
    '"': "this name has no closing quote",
    "&": "use AND",
    "|": "use OR",
    "!": "use NOT",
    "=": "equality is a single =",
    "LIKE": "use IN for categories, and has_code(column, 'PREFIX*') for codes",
    **dict.fromkeys("+-*/%", "arithmetic and comments are not supported"),
}
# Costs of parsing, in the steps of limits.MAX_CANONICALIZATION_STEPS.
_STEPS_PER_COMPARISON = 12
_STEPS_PER_LIST_VALUE = 4
# The expression and each parenthesis add at most two levels of AND and OR, and a comparison one.
_MAX_SHALLOW_PARENTHESES = (limits.MAX_PREDICATE_DEPTH - 3) // 2


class TermCache:
    """The outermost terms of one request's expressions. A hit costs no canonicalization steps."""

    def __init__(self) -> None:
        # The rows for which each result of `split_conjuncts` is true.
        self.by_text: dict[str, tuple[Predicate, ...]] = {}
        # For other expressions, the tokens and the result of the last term at each token index.
        self.by_index: dict[int, tuple[list[str], Condition]] = {}


def parse_where(text: str, simplifier: Simplifier, cache: TermCache | None = None) -> Predicate:
    """Return the simplified predicate for the rows where `text` is true.

    `text` must have passed `check_where_tokens`, which bounds the recursion. Category leaves still
    hold indexes: see Simplifier.name_categories. Expressions of one schema may share
    `cache`, so that those which extend one cohort parse its terms once.
    """
    simplifier.raise_step_limit(limits.CANONICALIZATION_STEPS_PER_BYTE * get_where_size(text))
    terms = [] if cache is None else _parse_conjuncts(text, simplifier, cache)
    if not terms:
        predicate = _Parser(text, simplifier).parse_expression(cache or TermCache()).when_true
    else:
        predicate = And(tuple(terms)) if len(terms) > 1 else terms[0]
    if text.count("(") > _MAX_SHALLOW_PARENTHESES:
        _check_depth(predicate)
    return simplifier.simplify_predicate(predicate)


def check_syntax(text: str, schema: Schema) -> None:
    """Raise the InvalidRequest that `parse_where` would, unless it is for a limit."""
    with suppress(TooLarge):
        _Parser(text, Simplifier(schema)).parse_expression(TermCache())


def _parse_conjuncts(text: str, simplifier: Simplifier, cache: TermCache) -> list[Predicate]:
    """Return no terms unless `text` is a valid conjunction."""
    terms: list[Predicate] = []
    step_count, parsed = simplifier.step_count, cache.by_text
    # A duplicate would be simplified again, without the steps of parsing that bound that work.
    for part in dict.fromkeys(split_conjuncts(text)):
        if part not in parsed:
            try:
                predicate = _parse_conjunct(part, simplifier)
            except InvalidRequest:  # The error must describe the expression, not a part.
                simplifier.step_count = step_count
                return []
            parsed[part] = predicate.terms if isinstance(predicate, And) else (predicate,)
        terms += parsed[part]
    return terms


def _parse_conjunct(text: str, simplifier: Simplifier) -> Predicate:
    if (code_test := match_code_test(text)) is None:
        return _Parser(text, simplifier).parse_conjunct().when_true
    is_negated, name, patterns = code_test
    simplifier.add_steps(_STEPS_PER_COMPARISON + len(patterns))
    condition = build_code_test(simplifier.schema.get_column(name), patterns)
    return condition.when_false if is_negated else condition.when_true


class _Parser:
    def __init__(self, text: str, simplifier: Simplifier) -> None:
        self._text = text
        self._tokens = tokenize_where(text)
        self._keywords = list(map(str.upper, self._tokens))
        self._simplifier = simplifier
        self._index = 0
        self._operands: dict[str, Operand] = {}  # Literals and columns, by token.
        self._comparisons: dict[tuple[str, ...], tuple[Condition, int]] = {}

    def parse_expression(self, cache: TermCache) -> Condition:
        condition = self._parse_disjunction(lambda: self._parse_outermost_term(cache))
        self._expect_token(END, "AND, OR or the end of the expression")
        return condition

    def parse_conjunct(self) -> Condition:
        condition = self._parse_negation()
        self._expect_token(END, "the end of the conjunct")
        return condition

    def _parse_outermost_term(self, cache: TermCache) -> Condition:
        start = self._index
        if start in cache.by_index:
            tokens, condition = cache.by_index[start]
            stop = start + len(tokens)
            if self._tokens[start:stop] == tokens and self._keywords[stop] in _TERM_ENDS:
                self._index = stop
                return condition
        condition = self._parse_negation()
        if self._keywords[self._index] in _TERM_ENDS:
            cache.by_index[start] = (self._tokens[start : self._index], condition)
        return condition

    def _parse_disjunction(self, parse_term: Callable[[], Condition]) -> Condition:
        alternatives, keywords = [], self._keywords
        while True:
            terms = [parse_term()]
            while keywords[self._index] == "AND":
                self._index += 1
                terms.append(parse_term())
            alternatives.append(_conjoin_conditions(terms))
            if keywords[self._index] != "OR":
                return _disjoin_conditions(alternatives)
            self._index += 1

    def _parse_negation(self) -> Condition:
        is_negated = False
        while (keyword := self._keywords[self._index]) == "NOT":
            self._index += 1
            is_negated = not is_negated
        if keyword == "(" and self._peek_token(2) != ")":
            self._index += 1
            condition = self._parse_disjunction(self._parse_negation)
            self._expect_token(")", "AND, OR or ')'")
            condition = self._parse_truth_test(condition)
        elif keyword == "HAS_CODE" and self._peek_token(1) == "(":
            condition = self._parse_truth_test(self._parse_has_code())
        elif self._keywords[self._index + 1] in OPERATORS:
            condition = self._parse_binary_comparison()
        else:
            condition = self._parse_comparison(self._parse_operand())
        return condition.negate() if is_negated else condition

    def _parse_binary_comparison(self) -> Condition:
        """A long expression repeats its comparisons, so each is built once, and charged always."""
        start, simplifier = self._index, self._simplifier
        key = tuple(self._tokens[start : start + 4])  # The fourth token is the lookahead.
        if (entry := self._comparisons.get(key)) is not None:
            self._index += 3
            simplifier.add_steps(entry[1])
            return entry[0]
        initial_step_count = simplifier.step_count
        condition = self._parse_comparison(self._parse_operand())
        if self._index == start + 3:
            self._comparisons[key] = (condition, simplifier.step_count - initial_step_count)
        return condition

    def _parse_truth_test(self, condition: Condition) -> Condition:
        keyword = self._keywords[self._index]
        if keyword == "IS":
            self._index += 1
            is_negated = self._accept_token("NOT")
        elif keyword in ("=", "<>", "!="):
            is_equality = keyword == "="
            self._index += 1
            return condition if self._parse_truth_value() == is_equality else condition.negate()
        else:
            return condition
        matches = condition.when_true if self._parse_truth_value() else condition.when_false
        _check_depth(matches)
        condition = Condition(matches, self._simplifier.negate_predicate(matches))
        return condition.negate() if is_negated else condition

    def _parse_truth_value(self) -> bool:
        value = _TRUTH_VALUES.get(self._peek_token())
        if value is None:
            raise self._build_syntax_error("TRUE or FALSE")
        self._index += 1
        return value

    def _parse_comparison(self, subject: Operand) -> Condition:
        symbol = self._peek_token().replace("!=", "<>")
        if symbol in OPERATORS:
            self._index += 1
            return self._compare_operands(subject, symbol, self._parse_operand(subject))
        if symbol == "IS":
            is_negated = self._peek_token(1) == "NOT"
            if self._peek_token(1 + is_negated) in _TRUTH_VALUES:
                return self._parse_truth_test(self._convert_to_condition(subject))
            self._index += 1 + is_negated
            self._expect_token("NULL", "NULL, TRUE or FALSE")
            self._simplifier.add_steps(_STEPS_PER_COMPARISON)
            condition = build_null_test(subject)
        elif symbol in ("NOT", "BETWEEN", "IN"):
            is_negated = self._accept_token("NOT")
            if self._accept_token("BETWEEN"):
                condition = self._parse_between(subject)
            else:
                self._expect_token("IN", "IN or BETWEEN")
                condition = self._parse_list(subject)
        else:
            return self._convert_to_condition(subject)
        return condition.negate() if is_negated else condition

    def _parse_between(self, subject: Operand) -> Condition:
        lower_test = self._compare_operands(subject, ">=", self._parse_operand(subject))
        self._expect_token("AND", "AND")
        upper_test = self._compare_operands(subject, "<=", self._parse_operand(subject))
        return _conjoin_conditions([lower_test, upper_test])

    def _parse_list(self, subject: Operand) -> Condition:
        self._expect_token("(", "'('")
        operands = [self._parse_operand(subject)]
        while self._tokens[self._index] == ",":
            self._index += 1
            operands.append(self._parse_operand(subject))
        self._expect_token(")", "',' or ')'")
        values = [operand for operand in operands if isinstance(operand, Value)]
        if isinstance(subject, Column) and len(values) == len(operands):
            self._simplifier.add_steps(_STEPS_PER_LIST_VALUE * len(values))
            return build_membership_test(subject, values)
        return _disjoin_conditions([self._compare_operands(subject, "=", x) for x in operands])

    def _parse_has_code(self) -> Condition:
        self._index += 2
        column = self._parse_operand()
        if not isinstance(column, Column):
            raise InvalidRequest("the first argument of has_code must be a column, without quotes")
        tokens, index = self._tokens, self._index
        while tokens[index] == "," and "'" < tokens[index + 1] < "(":  # A quote, and more.
            index += 2
        pattern_tokens = tokens[self._index + 1 : index : 2]
        self._index = index
        if self._accept_token(",") or not pattern_tokens:
            raise self._build_syntax_error("a code pattern in single quotes, such as 'E11*'")
        self._expect_token(")", "',' or ')'")
        self._simplifier.add_steps(_STEPS_PER_COMPARISON + len(pattern_tokens))
        # `unquote_token` for all at once. An expression has no NUL.
        joined = "\0".join(pattern_tokens)[1:-1].replace("'\0'", "\0").replace("''", "'")
        return build_code_test(column, joined.split("\0"))

    def _parse_operand(self, subject: Operand | None = None) -> Operand:
        """Parse a literal or a column, which will be compared with `subject` if that is given."""
        index = self._index
        operand = self._operands.get(self._tokens[index])
        if operand is not None and self._tokens[index + 1] != "(":
            self._index = index + 1
            return operand
        if self._tokens[index] == "(" and self._peek_token(2) == ")":
            self._index += 1
            operand = self._parse_bare_operand(subject)
            self._index += 1
            return operand
        return self._parse_bare_operand(subject)

    def _parse_bare_operand(self, subject: Operand | None) -> Operand:
        token, keyword = self._tokens[self._index], self._peek_token()
        operand: Operand
        if is_quoted(token, "'"):
            operand = Value("string", unquote_token(token))
        elif NUMBER_START.match(token):
            operand = Value("number", parse_number(token))
        elif keyword in _TRUTH_VALUES:
            operand = Value("boolean", _TRUTH_VALUES[keyword])
        elif keyword == "DATE" and is_quoted(self._peek_token(1), "'"):
            self._index += 1
            operand = Value("date", unquote_token(self._tokens[self._index]))
            parse_date(operand.content)
        elif keyword == "NULL":
            raise InvalidRequest("a comparison with NULL is never true; use IS NULL or IS NOT NULL")
        elif is_quoted(token, '"'):
            operand = self._get_column(unquote_token(token), subject)
        elif keyword not in KEYWORDS and (token[:1].isalpha() or token[:1] == "_"):
            if self._peek_token(1) == "(":
                raise InvalidRequest(
                    f"function {quote_input(token)} is not supported here; the only function is "
                    "the condition has_code(column, 'PATTERN', ...)"
                )
            operand = self._get_column(token, subject)
        else:
            raise self._build_syntax_error("a column or a literal")
        if keyword != "DATE":  # Its meaning depends on the next token.
            self._operands[token] = operand
        self._index += 1
        return operand

    def _get_column(self, name: str, subject: Operand | None) -> Column:
        try:
            return self._simplifier.schema.get_column(name)
        except InvalidRequest:
            if not (isinstance(subject, Column) and subject.type == "category"):
                raise
            raise InvalidRequest(
                f"a value of column {subject.name!r} takes single quotes: {quote_input(name)}"
            ) from None

    def _compare_operands(self, left: Operand, symbol: str, right: Operand) -> Condition:
        step_count = _STEPS_PER_COMPARISON
        if symbol not in ("=", "<>"):  # An ordering of categories visits every value.
            for operand in (left, right):
                step_count += len(operand.values) if isinstance(operand, Column) else 0
        self._simplifier.add_steps(step_count)
        return build_comparison(left, symbol, right)

    def _convert_to_condition(self, operand: Operand) -> Condition:
        if operand.type != "boolean":
            name = repr(operand.name) if isinstance(operand, Column) else f"a {operand.type}"
            expected = "has_code(...) around" if operand.type == "codes" else "a comparison after"
            raise self._build_syntax_error(f"{expected} {name}, which is not a boolean")
        if isinstance(operand, Value):
            return build_constant(operand.content)
        return self._compare_operands(operand, "=", Value("boolean", True))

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
        hint = _HINTS.get(token.upper())
        return InvalidRequest(
            f"expected {expected}, but found {quote_input(token)} at position "
            f"{get_token_offset(self._text, self._index) + 1}{f'; {hint}' if hint else ''}"
        )


def _conjoin_conditions(conditions: Sequence[Condition]) -> Condition:
    if len(conditions) == 1:
        return conditions[0]
    conjuncts: list[Predicate] = []
    disjuncts: list[Predicate] = []
    for when_true, when_false in conditions:
        conjuncts += when_true.terms if isinstance(when_true, And) else [when_true]
        disjuncts += when_false.terms if isinstance(when_false, Or) else [when_false]
    return Condition(And(tuple(conjuncts)), Or(tuple(disjuncts)))


def _disjoin_conditions(conditions: Sequence[Condition]) -> Condition:
    if len(conditions) == 1:
        return conditions[0]
    return _conjoin_conditions([condition.negate() for condition in conditions]).negate()


def _check_depth(predicate: Predicate) -> None:
    """Bound the recursion of every later pass, without recursing."""
    depth = 0
    level = [predicate]
    while level := [term for node in level if isinstance(node, Compound) for term in node.terms]:
        depth += 1
    check_limit("the nesting depth of AND and OR", depth, limits.MAX_PREDICATE_DEPTH)
