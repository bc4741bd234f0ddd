"""Which `--null` tokens apply to a column."""

import datetime
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from decimal import Decimal
from functools import cache

from stickystats.ingest.values import spelling
from stickystats.ingest.values.spelling import AmbiguousValue, fold_name, is_same_name
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.model import Schema
from stickystats.store.options import DateOrder, DecimalSeparator, LoadError, LoadOptions

AMBIGUOUS_TOKEN = "is both a valid value and a --null token"

# What spreadsheets and databases write for an empty date, besides any date in the year 1 or 9999.
SENTINEL_DATES = {(1753, 1, 1), (1800, 1, 1), (1899, 12, 30), (1899, 12, 31), (1900, 1, 1)}


@dataclass(frozen=True)
class NullTokens:
    qualified: frozenset[str] = frozenset()  # From `--null COLUMN=TOKEN`.
    unqualified: frozenset[str] = frozenset()  # From `--null TOKEN`.

    def get_texts(self) -> frozenset[str]:
        return self.qualified | self.unqualified

    def get_numbers(self, separators: Iterable[DecimalSeparator] = (".",)) -> set[Decimal]:
        """Return the values that the tokens have with any of the decimal `separators`."""
        texts = self.get_texts()
        return set().union(*(_parse_token_numbers(texts, separator) for separator in separators))

    def is_null(
        self,
        text: str,
        is_valid: Callable[[str], bool],
        separators: Collection[DecimalSeparator] = (),
        date_orders: Collection[DateOrder] = (),
        declared_order: DateOrder | None = None,
    ) -> bool:
        """Raises AmbiguousValue if a token that names no column would erase a valid value.

        With the possible decimal `separators` of `text`, the token 999 also matches 999.0. With
        its possible `date_orders`, 1900-01-01 also matches 01JAN1900:00:00:00.
        """
        if not text or _matches_token(
            text, self.qualified, separators, date_orders, declared_order
        ):
            return True
        if not _matches_token(text, self.unqualified, separators, date_orders, declared_order):
            return False
        if is_valid(text):
            raise AmbiguousValue(
                AMBIGUOUS_TOKEN,
                f"; instead pass --null COLUMN={text} for each column in which it means null",
            )
        return True


def get_null_tokens(options: LoadOptions, column_name: str, schema: Schema | None) -> NullTokens:
    name = fold_name(column_name)
    if schema is not None and name == fold_name(schema.key):
        return NullTokens()
    arguments = list(map(_split_argument, options.null_tokens))
    qualified = frozenset(
        token for column, token in arguments if column and is_same_name(column, column_name)
    )
    unqualified = frozenset(token for column, token in arguments if not column)
    columns = schema.list_all_columns() if schema and unqualified else []
    candidates = [column for column in columns if column.nullable or column.type == "codes"]
    if [fold_name(column.name) for column in candidates] == [name] and not candidates[0].values:
        return NullTokens(qualified | unqualified)  # No other column can be meant.
    return NullTokens(qualified, unqualified)


def check_null_columns(options: LoadOptions, column_names: Iterable[str], key: str | None) -> None:
    """Raise LoadError for a token whose column is the key or is in no source."""
    known_names = set(column_names)
    for argument in options.null_tokens:
        name, _ = _split_argument(argument)
        if name and is_same_name(name, key or ""):
            raise LoadError(f"--null {argument!r} names the key, which cannot be null")
        if name and not any(is_same_name(name, it) for it in known_names):
            raise LoadError(f"--null {argument!r}: no source has a column {name!r}")


def is_null_marker(text: str) -> bool:
    """Return whether exports commonly write `text` for a missing value or an open end."""
    if text.lower() in COMMON_NULL_TOKENS or text.lower().lstrip("+-") == "infinity":
        return True
    return text.startswith("0000-00-00") or any(
        date.year in (1, 9999) or date.timetuple()[:3] in SENTINEL_DATES
        for dates in spelling.parse_date(text).values()
        for date in dates
    )


def get_token_column(argument: str) -> str:
    """Return the column that a `--null` argument names, or an empty string."""
    return _split_argument(argument)[0]


@cache
def _split_argument(argument: str) -> tuple[str, str]:
    """Return the column name, which is empty if there is none, and the token."""
    name, separator, token = argument.partition("=")
    if separator and fold_name(name):
        return name.strip(), token.strip()
    return "", argument.strip()


def _matches_token(
    text: str,
    tokens: frozenset[str],
    separators: Collection[DecimalSeparator],
    date_orders: Collection[DateOrder],
    declared_order: DateOrder | None,
) -> bool:
    """Raises AmbiguousValue if only some readings of `text` equal a token."""
    if text in tokens or not any(map(spelling.has_digit, tokens)):
        return text in tokens
    numbers = spelling.parse_number(text)
    number_matches = {
        number in _parse_token_numbers(tokens, separator)
        for separator, number in numbers.items()
        if separator in separators or (separators and len(numbers) == 1)
    }
    date_matches = set()
    for order in date_orders:
        if token_dates := _parse_token_dates(tokens, order, declared_order):
            dates = _parse_dates(text, order, declared_order)
            date_matches |= {dates in token_dates or {date} in token_dates for date in dates}
    for matches, flag in ((number_matches, "--decimal-separator"), (date_matches, "--date-order")):
        if len(matches) > 1:
            raise AmbiguousValue(
                "is ambiguous, and one of its readings is a --null token",
                f"; pass {flag}, or spell the token as the source does",
            )
    return True in number_matches | date_matches


@cache
def _parse_token_numbers(tokens: frozenset[str], separator: DecimalSeparator) -> set[Decimal]:
    readings = filter(None, map(spelling.parse_number, tokens))
    return {it.get(separator, next(iter(it.values()))) for it in readings}


@cache
def _parse_token_dates(
    tokens: frozenset[str], order: DateOrder, declared_order: DateOrder | None
) -> list[set[datetime.date]]:
    return list(filter(None, (_parse_dates(token, order, declared_order) for token in tokens)))


def _parse_dates(
    text: str, order: DateOrder, declared_order: DateOrder | None
) -> set[datetime.date]:
    readings = spelling.parse_date(text, declared_order)
    return next(iter(readings.values())) if len(readings) == 1 else readings.get(order, set())
