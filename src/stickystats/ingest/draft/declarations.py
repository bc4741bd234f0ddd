"""Declaring one column from the counts of its values.

A schema is public, so a declaration avoids whatever describes few patients: bounds come from the
MIN_PUBLIC_COUNT-th most extreme values, and rare values share one declared value, whether or not
any row needs it. A value outside the bounds stops a load until the steward decides what it means.
"""

import datetime
import math
import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Collection
from decimal import Decimal
from itertools import accumulate
from typing import TypeVar

from stickystats.ingest.draft.code_syntax import infer_systems, remove_notation_errors
from stickystats.ingest.table import MIN_PUBLIC_COUNT
from stickystats.ingest.toml_text import quote_string
from stickystats.ingest.values import parsing as values
from stickystats.ingest.values import spelling
from stickystats.ingest.values.spelling import ParseError
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.columns import MAX_VALUE_LENGTH
from stickystats.query.schema.units import EPOCH, MAX_MAGNITUDE, MAX_WIDTH
from stickystats.store.options import DecimalSeparator, LoadOptions

MAX_CATEGORY_VALUES = 300
MAX_DRAFT_SCALE = 3
MAX_TAIL_RANK = 100
MAX_STRAY_WORD_SHARE = 0.05  # Of distinct values. With more, the column may be a category.
RARE_VALUE = "(rare)"

# "None" marks a missing number, but beside "Mild" it is a value, and so is "-" beside "+".
_CATEGORY_VALUE_TOKENS = ("none", "-", "--", "?", ".", "n/a")
_MISSING_VALUE_CODE = re.compile(r"([5-8])\1+|9+[5-9]")
_NULLABLE_FIELD = "nullable = true"

Value = TypeVar("Value", Decimal, int)


class NoDeclaration(Exception):
    """The reason why a column is left out of the draft."""


def declare_codes(vocabulary: Collection[str], column_type: str = "codes") -> str:
    """Declare the only system that fits `vocabulary`, or else a pattern, with a comment."""
    fields = [f'type = "{column_type}"'] + [_NULLABLE_FIELD] * (column_type == "code")
    systems = list(map(quote_string, infer_systems(vocabulary)))
    if len(systems) == 1:
        return _format_fields([*fields, f"system = {systems[0]}"])
    vocabulary = remove_notation_errors(vocabulary)
    punctuation = "".join(mark for mark in "._/-" if any(mark in code for code in vocabulary))
    pattern = f"[0-9A-Z{punctuation}]+" + "|[A-Z -]+" * any(" " in code for code in vocabulary)
    declaration = _format_fields([*fields, f'pattern = "{pattern}"', "ignore_case = true"])
    if systems:
        return f"{declaration}  # Replace the pattern by system = {' or '.join(systems)}."
    return f"{declaration}  # No single code system fits. Give each system its own column."


def declare_scalar(
    counts: Counter[str], is_nullable: bool, options: LoadOptions, code_type: str = "codes"
) -> str:
    """`counts` has no null value. Raises NoDeclaration."""
    words = Counter({text: n for text, n in counts.items() if not spelling.is_number_or_date(text)})
    if words and len(words) <= MAX_STRAY_WORD_SHARE * len(counts):
        if options.invalid != "null":
            raise NoDeclaration(
                "it has words among numbers or dates; fix them, or pass --null or --invalid null"
            )
        counts, is_nullable = counts - words, True
    if counts.total() < MIN_PUBLIC_COUNT:
        raise NoDeclaration(f"fewer than {MIN_PUBLIC_COUNT} rows have a value")
    if all(text.lower() in spelling.BOOLEANS for text in counts):
        fields = 'type = "boolean"'
    elif all(map(spelling.parse_date, counts)):
        return _format_fields([_declare_date(counts, options), _NULLABLE_FIELD])
    elif all(map(spelling.parse_number, counts)):
        return _format_fields([_declare_number(counts, options), _NULLABLE_FIELD])
    elif all(map(CODE_SYSTEMS["icd10"].normalize, counts)) and any("." in text for text in counts):
        return declare_codes(counts, code_type)
    else:
        fields = _declare_category(counts)
    return _format_fields([fields] + [_NULLABLE_FIELD] * is_nullable)


def is_scalar_text(text: str) -> bool:
    return text.lower() in spelling.BOOLEANS or spelling.is_number_or_date(text)


def find_category_tokens(tokens: Collection[str], other_values: Collection[str]) -> set[str]:
    """Return the usual null `tokens` that may be values of a category with `other_values`."""
    # "Na" beside "Ca", and "NA" beside "EU", are abbreviations.
    has_abbreviation = any(len(text) == 2 and text.isalpha() for text in other_values)
    return {
        text
        for text in tokens
        if text.lower() in _CATEGORY_VALUE_TOKENS or (has_abbreviation and text.lower() == "na")
    }


def find_missing_value_codes(numbers: set[Decimal]) -> list[Decimal]:
    """Return the numbers such as 888 and 999 that exceed all others by half."""
    candidates = {number for number in numbers if _MISSING_VALUE_CODE.fullmatch(str(int(number)))}
    largest = max(numbers - candidates, default=min(numbers, default=0))
    codes = []
    for candidate in sorted(candidates):
        if 2 * candidate <= 3 * largest:  # Such as a temperature of 98.6 beside 97.9.
            largest = max(largest, candidate)
        else:
            codes.append(candidate)
    return codes


def read_numbers(texts: Collection[str], separator: DecimalSeparator | None) -> dict[str, Decimal]:
    """Each of `texts` is a number. Without `separator`, it is a point unless they prove a comma."""
    separator = separator or ("," if spelling.find_decimal_separators(texts) == {","} else ".")
    return {
        text: readings.get(separator, next(iter(readings.values())))
        for text, readings in zip(texts, map(spelling.parse_number, texts), strict=True)
    }


def merge_spellings(counts: Counter[str]) -> Counter[str]:
    """Count each category value under its most common spelling."""
    totals: Counter[str] = Counter()
    spellings: dict[str, str] = {}
    for text, count in counts.most_common():
        folded = values.fold_category_value(text)
        totals[
            spellings.setdefault(folded, text if folded == spelling.fold_case(text) else folded)
        ] += count
    return totals


def _format_fields(fields: list[str]) -> str:
    return f"{{ {', '.join(fields)} }}"


def _get_inner_range(counts: Counter[Value], rank: int = MIN_PUBLIC_COUNT) -> tuple[Value, Value]:
    """Return the range without the `rank` - 1 most extreme rows at each end."""
    ordered = sorted(counts)
    totals = list(accumulate(map(counts.__getitem__, ordered)))
    low, high = (ordered[bisect_left(totals, it)] for it in (rank, totals[-1] + 1 - rank))
    return min(low, high), max(low, high)


def _extrapolate_tail(numbers: Counter[Decimal]) -> int:
    """Return a round upper bound for a column with a long right tail, and otherwise 0.

    It continues the growth up to the MIN_PUBLIC_COUNT-th largest value as a power law, to where a
    tenth of a row is expected. A wider bound would admit a missing-value code such as 99.
    """
    positive = Counter({number: count for number, count in numbers.items() if number > 0})
    rank = min(MAX_TAIL_RANK, positive.total() // 2)
    if rank < 2 * MIN_PUBLIC_COUNT:
        return 0
    low, high = _get_inner_range(positive)
    median, inner = (_get_inner_range(positive, it)[1] for it in (positive.total() // 2, rank))
    if high - median <= 2 * (median - low) or re.fullmatch("99+", str(int(high))):
        return 0
    exponent = math.log(10 * MIN_PUBLIC_COUNT, rank / MIN_PUBLIC_COUNT)
    bound = high * (high / inner) ** Decimal(exponent)
    step: int = max(1, 10 ** max(0, bound.adjusted()) // 2)
    return math.ceil(bound / step) * step


def _declare_number(counts: Counter[str], options: LoadOptions) -> str:
    numbers: Counter[Decimal] = Counter()
    for text, number in read_numbers(counts, options.decimal_separator).items():
        numbers[number] += counts[text]
    place_count = max(-int(number.normalize().as_tuple().exponent) for number in numbers)
    scale = max(0, min(MAX_DRAFT_SCALE, place_count))
    low, high = _get_inner_range(numbers)
    # A margin of half the range, rounded outwards to a power of ten.
    margin = max(high - low, Decimal(1)) / 2
    step = 10 ** max(0, margin.adjusted())
    minimum = (math.ceil((low - margin) / step) - 1) * step
    minimum = max(minimum, 0) if low >= 0 else minimum
    maximum = (math.floor((high + margin) / step) + 1) * step
    width, magnitude = (maximum - minimum) * 10**scale, max(maximum, -minimum) * 10**scale
    if width > MAX_WIDTH or magnitude > MAX_MAGNITUDE:
        raise NoDeclaration("its range is too wide; it may be an identifier")
    limit = min(minimum + MAX_WIDTH // 10**scale, MAX_MAGNITUDE // 10**scale)
    maximum = max(maximum, min(limit, _extrapolate_tail(numbers)))
    fields = f'type = "decimal", scale = {scale}' if scale else 'type = "integer"'
    return f"{fields}, min = {minimum}, max = {maximum}"


def _declare_date(counts: Counter[str], options: LoadOptions) -> str:
    conventions = values.Conventions(
        date_order=options.date_order, inferred_date_order=spelling.find_date_order(counts)
    )
    years: Counter[int] = Counter()
    for text, count in counts.items():
        try:
            days = values.select_century(values.read_date(text, conventions), -math.inf, math.inf)
        except ParseError as error:
            raise NoDeclaration(f"a value {error.kind}") from None
        years[(EPOCH + datetime.timedelta(days)).year] += count
    low, high = _get_inner_range(years)
    first, last = max(1, (low - 5) // 10 * 10), min(9999, (high + 5) // 10 * 10 + 9)
    return f'type = "date", min = {first:04}-01-01, max = {last:04}-12-31'


def _declare_category(counts: Counter[str]) -> str:
    totals = merge_spellings(counts)
    declared = sorted(
        text
        for text, count in totals.items()
        if count >= MIN_PUBLIC_COUNT and len(text) <= MAX_VALUE_LENGTH and "\0" not in text
    )
    if (
        len(totals) > MAX_CATEGORY_VALUES
        or 2 * sum(map(totals.__getitem__, declared)) < totals.total()
    ):
        raise NoDeclaration('it looks like free text or an identifier; if not, try type = "codes"')
    listed = ", ".join(map(quote_string, dict.fromkeys([*declared, RARE_VALUE])))
    return f'type = "category", values = [{listed}], rare_value = {quote_string(RARE_VALUE)}'
