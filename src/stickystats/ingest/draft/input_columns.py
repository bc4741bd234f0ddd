"""Declaring one column of a query's input from its values.

An inputs file stays at the site, so unlike a schema's, these declarations cover rare values too.
A column whose values admit several readings is `undecided`, and lists them for the steward.
"""

import datetime
import math
import re
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.draft import ambiguity, code_syntax, declarations, identifiers
from stickystats.ingest.problems import quote_value
from stickystats.ingest.sql.declarations import MAX_TIMESTAMP, MIN_TIMESTAMP
from stickystats.ingest.toml_text import quote_string
from stickystats.ingest.values import key_formats, spelling
from stickystats.ingest.values.array_literals import convert_array_literals
from stickystats.ingest.values.arrays import (
    ColumnTypeError,
    convert_to_text,
    is_list_type,
    is_text_type,
)
from stickystats.ingest.values.codes import CODE_SEPARATOR
from stickystats.ingest.values.nulls import SENTINEL_DATES, get_null_tokens
from stickystats.ingest.values.summary_labels import find_summary_problems
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.columns import MAX_VALUE_LENGTH
from stickystats.query.schema.units import MAX_MAGNITUDE, MAX_SCALE
from stickystats.store.options import DecimalSeparator, LoadOptions

MAX_DISTINCT_VALUES = 2_000
MAX_FORMATS = 10_000
MAX_LISTED_WORDS = 100  # In the `null` of a choice.
MIN_RANGE_VALUES = 10  # With fewer distinct numbers, a gap below 99 can be chance.
FLOAT_SCALE = 6  # More decimal places are kept only for small numbers.

_UNKNOWN_VALUE = re.compile(r"(?i)unk(nown)?|missing|0+[-/.]00[-/.]0+( [0:]+)?")

_CODE_NAME = re.compile(r"(code|icd|(^|_)dx|diag|cpt|ndc|zip)(?!.*id$)")
_FHIR_REFERENCE = re.compile(r"urn:uuid:|(.*/)?(Patient|Encounter)/\S*\d")
_TIME_OF_DAY = r"[ T:]+\d\d?[:.]\d\d([:.]\d\d\b.*| ?[AaPp][Mm]|)$"


@dataclass
class ColumnProfile:
    """A column's distinct values. Past MAX_DISTINCT_VALUES, two represent each format."""

    counts: Counter[str] = field(default_factory=Counter)
    row_count: int = 0
    is_list: bool = False
    is_typed: bool = False  # Whether Arrow, and not the exporter, wrote the values as text.
    is_supported: bool = True
    is_nested: bool = False  # Whether it is a map, or a list of maps, lists or structs.
    _formats: set[str | int] = field(default_factory=set)

    def add_array(self, array: pa.Array) -> None:
        self.row_count += len(array)
        if is_list_type(array.type):
            self.is_list, array = True, array.flatten()
        self.is_nested |= pa.types.is_nested(array.type)
        self.is_typed = not is_text_type(array.type)
        if array.type == pa.uuid():
            array = pa.array([value and str(value) for value in array.to_pylist()], pa.string())
        try:
            texts = pc.utf8_trim_whitespace(convert_to_text(array)).fill_null("")
        except ColumnTypeError:
            self.is_supported = False
            return
        table = pa.table(pc.value_counts(texts).flatten(), ["text", "count"])
        free_count = max(0, MAX_DISTINCT_VALUES - len(self.counts))
        self.counts.update(dict(zip(*table[:free_count].to_pydict().values(), strict=True)))
        self._add_representatives(table["text"][free_count:])

    def _add_representatives(self, texts: pa.ChunkedArray) -> None:
        is_integer = pc.ascii_is_decimal(texts)
        integers, texts = texts.filter(is_integer), texts.filter(pc.invert(is_integer))
        self._add_extremes(integers, pc.binary_length(integers))
        is_token = pc.is_in(pc.utf8_lower(texts), pa.array(["", *COMMON_NULL_TOKENS]))
        self.counts.update(texts.filter(is_token).to_pylist())
        if len(self._formats) >= MAX_FORMATS:
            return  # Free text or random identifiers.
        dates = pc.replace_substring_regex(texts, _TIME_OF_DAY, "")
        is_date = pc.match_substring_regex(dates, r"^\w{1,9}[-/. ]\w{1,9}[-/., ]+\d{2,4}$")
        # A date's format keeps its year, and a number's keeps its sign and its magnitude.
        years = pc.replace_substring_regex(dates.filter(is_date), r"\b\d\d?\b", "")
        self._add_extremes(texts.filter(is_date), years)
        formats = texts = texts.filter(pc.invert(is_date))
        for digit in "123456789":
            formats = pc.replace_substring(formats, digit, "0")
        self._add_extremes(texts, formats)

    def _add_extremes(self, texts: pa.ChunkedArray, formats: pa.ChunkedArray) -> None:
        groups = pa.table({"format": formats, "text": texts}).group_by("format", use_threads=False)
        for row in groups.aggregate([("text", "min_max")])[:MAX_FORMATS].to_pylist():
            self._formats.add(row["format"])
            for text in row["text_min_max"].values():
                self.counts.setdefault(text, 1)


@dataclass
class ColumnDraft:
    type: str
    fields: list[str] = field(default_factory=list)
    comment: str = ""
    references: str = ""
    null_tokens: Collection[str] = ()
    is_nullable: bool = False
    reason: str = ""  # Why the column is undecided.
    choices: list["ColumnDraft"] = field(default_factory=list)  # Of an undecided column.

    def format_declaration(self) -> str:
        fields = [f'type = "{self.type}"', *self.fields]
        if self.type != "codes" and (self.is_nullable or self.null_tokens):
            fields.append("nullable = true")
        fields += [f"null = {_format_list(self.null_tokens)}"] * bool(self.null_tokens)
        fields += [f"references = {quote_string(self.references)}"] * bool(self.references)
        fields += [f"reason = {quote_string(self.reason)}"] * bool(self.reason)
        return f"{{ {', '.join(fields)} }}" + f"  # {self.comment}" * bool(self.comment)


def _declare_undecided(reason: str, *drafts: ColumnDraft) -> ColumnDraft:
    choices = [choice for draft in drafts for choice in draft.choices or [draft]]
    return ColumnDraft("undecided", reason=reason, choices=choices)


def declare_input_column(name: str, profile: ColumnProfile, options: LoadOptions) -> ColumnDraft:
    if profile.is_nested:
        reason = "it has maps or nested lists, which a query can read only as unchecked JSON text"
        return _declare_undecided(reason, ColumnDraft("text", is_nullable=True))
    if not profile.is_supported:
        return ColumnDraft("ignored", comment="Its type is not supported.")
    tokens = _find_null_tokens(name, profile.counts, options)
    counts = Counter({text: n for text, n in profile.counts.items() if text and text not in tokens})
    is_key = identifiers.is_key_column(name, counts) or (
        not profile.is_list and 2 * len(list(filter(_FHIR_REFERENCE.match, counts))) > len(counts)
    )
    if name.lower() not in map(spelling.fold_name, options.exact_spelling_columns):
        for problem in find_summary_problems(pa.array(list(counts), pa.string()), name):
            if not is_key:  # As a declared value, the label would load its row as a record.
                return ColumnDraft("ignored", comment=f"A value {problem.kind}.")
    draft = (
        _declare_identifier(counts) if is_key else _declare_values(name, counts, profile, options)
    )
    for choice in draft.choices or [draft]:
        choice.is_nullable = "" in profile.counts or not counts
        choice.null_tokens = [*choice.null_tokens, *tokens]
    return draft


def _format_list(texts: Collection[str]) -> str:
    return f"[{', '.join(map(quote_string, sorted(texts)))}]"


def _find_null_tokens(name: str, texts: Collection[str], options: LoadOptions) -> list[str]:
    """`unknown` marks a missing number or date, but it is a value of a category."""
    passed = get_null_tokens(options, name, None)
    tokens = {
        text
        for text in texts
        if text and passed.is_null(text, lambda _: False, spelling.DECIMAL_SEPARATORS[:1])
    }
    unknown = set(filter(_UNKNOWN_VALUE.fullmatch, texts))
    others = set(texts) - tokens - unknown - {""}
    tokens |= {text for text in others if text.lower() in COMMON_NULL_TOKENS}
    values = others - tokens
    if values and (all(map(spelling.is_number_or_date, values)) or _propose_systems(values)):
        return list(tokens | unknown)
    if values and all(map(declarations.is_scalar_text, values)):
        return list(tokens)
    passed_tokens = passed.qualified | passed.unqualified
    return list(tokens - declarations.find_category_tokens(tokens - passed_tokens, values))


def _convert_literals(texts: Collection[str]) -> list[str]:
    array = convert_array_literals(pa.array(list(texts), pa.string()), CODE_SEPARATOR, ())
    return list(array.to_pylist())


def _split_codes(texts: Collection[str]) -> set[str]:
    return set(map(str.strip, CODE_SEPARATOR.join(texts).split(CODE_SEPARATOR))) - {""}


def _propose_systems(texts: Collection[str]) -> list[str]:
    codes = _split_codes(_convert_literals(texts))
    return code_syntax.infer_systems(codes) if any(map(spelling.has_digit, codes)) else []


def _declare_values(
    name: str, counts: Counter[str], profile: ColumnProfile, options: LoadOptions
) -> ColumnDraft:
    texts = _convert_literals(counts)
    # Among the intervals [0,10], (10,20] and (20,30], the first has the syntax of an array.
    literal_count = len(counts.keys() - texts)
    is_list = 2 * literal_count > len(counts) or any(CODE_SEPARATOR in text for text in counts)
    systems = _propose_systems(counts)
    if profile.is_list or (is_list and (systems or not any(" " in text for text in counts))):
        return _declare_codes("codes", systems, texts)
    if not counts:
        return ColumnDraft("text", comment="No row has a value.")
    dates = [text for text in counts if spelling.parse_date(text, options.date_order)]
    numbers = [text for text in counts if spelling.parse_number(text)]
    # A room such as A101 has the syntax of a code, and so has a weight such as 102.5.
    is_code = bool(
        _CODE_NAME.search(name.lower())
        or _propose_systems([text for text in counts.keys() - numbers if "." in text])
    )
    # As numbers, 0389 would lose its zero, and 250.0 would equal 250.00.
    has_zeros = any(re.match(r"0\d\d", text) for text in numbers)
    if systems and is_code and (has_zeros or len(dates) < len(counts)):
        return _declare_codes("code", systems, texts)
    if has_zeros:
        return _check_labels(_declare_padded_numbers(counts), counts)
    booleans = {spelling.BOOLEANS.get(text.lower()) for text in counts}
    is_boolean = None not in booleans and (len(booleans) == 2 or max(map(len, counts)) > 1)
    if is_boolean and len(numbers) < len(counts):
        return ColumnDraft("boolean")
    is_identifier = identifiers.is_identifier_name(name)
    labels = _declare_words(counts, profile.row_count)
    if not (scalars := max(dates, numbers, key=len)):
        is_identifier = is_identifier and all(map(spelling.has_digit, counts))
        return _declare_identifier(counts) if is_identifier else _check_labels(labels, counts)
    separator = "." if profile.is_typed else options.decimal_separator
    scalar = (
        _declare_dates(dates, options) if scalars is dates else _declare_numbers(numbers, separator)
    )
    words = sorted(counts.keys() - scalars)
    if scalar and not words:
        reason = ambiguity.describe_mixed_padding(counts)
        return _declare_undecided(reason, scalar, labels) if reason else scalar
    if not words or not _is_mostly_scalar(len(words), len(counts), bool(numbers)):
        if words and is_identifier and all(map(spelling.has_digit, counts)):
            return _declare_identifier(counts)
        is_ordered = labels.type == "category" and ambiguity.are_fixed_width_integers(scalars)
        if is_code or is_identifier or is_ordered:
            return _check_labels(labels, counts)
    if scalar is None:
        return _declare_undecided("its numbers have over 18 digits, and text has no sum", labels)
    for choice in scalar.choices or [scalar]:
        choice.null_tokens = [*choice.null_tokens, *words[:MAX_LISTED_WORDS]]
    reason = ambiguity.describe_mixed_padding(counts) or (
        f"it has {'dates' if scalars is dates else 'numbers'} such as {quote_value(scalars[0])} "
        f"and other text such as {quote_value(words[0])}, and as text '9' exceeds '10'"
    )
    return _declare_undecided(reason, scalar, labels)


def _is_mostly_scalar(word_count: int, value_count: int, has_numbers: bool) -> bool:
    if has_numbers:
        return word_count <= min(3, value_count // 10)
    return 2 * word_count <= value_count


def _check_labels(draft: ColumnDraft, texts: Collection[str]) -> ColumnDraft:
    """Return `draft`, which keeps `texts` as written, or as a choice if some may be damaged."""
    reason = ambiguity.describe_converted_values(texts)
    if not code_syntax.has_both_icd_versions(texts):
        reason = reason or ambiguity.describe_mixed_padding(texts)
    return _declare_undecided(reason, draft) if reason else draft


def _declare_words(counts: Counter[str], row_count: int) -> ColumnDraft:
    values = declarations.merge_spellings(counts)
    max_count = min(declarations.MAX_CATEGORY_VALUES, max(10, row_count // 2))
    is_valid = all(len(text) <= MAX_VALUE_LENGTH and "\0" not in text for text in values)
    if is_valid and len(values) <= max_count:
        return ColumnDraft("category", [f"values = {_format_list(values)}"])
    return ColumnDraft("text")


def _declare_identifier(texts: Collection[str]) -> ColumnDraft:
    pattern = key_formats.suggest_pattern(pa.array(list(texts), pa.string()))
    return ColumnDraft("identifier", [f"pattern = {quote_string(pattern)}"] if pattern else [])


def _declare_padded_numbers(texts: Collection[str]) -> ColumnDraft:
    """Declare a fixed width, so that a later export without the leading zeros stops the load."""
    if pattern := code_syntax.infer_padded_pattern(texts):
        return ColumnDraft("identifier", [f"pattern = {quote_string(pattern)}"])
    return ColumnDraft("text")


def _declare_codes(column_type: str, systems: list[str], texts: Collection[str]) -> ColumnDraft:
    codes = _split_codes(texts)
    if len(systems) == 1:
        draft = ColumnDraft(column_type, [f'system = "{systems[0]}"'])
        # Any 3 to 5 digits fit ICD-9, as do ZIP codes that have lost their zeros.
        reason = all(map(str.isdigit, codes)) and ambiguity.describe_mixed_padding(codes)
        return (
            _declare_undecided(reason, draft, _declare_pattern(column_type, codes))
            if reason
            else draft
        )
    comment = f"Replace the pattern with a system: {' or '.join(systems)}." * bool(systems)
    draft = _declare_pattern(column_type, codes, comment)
    return _check_labels(draft, code_syntax.remove_notation_errors(codes))


def _declare_pattern(column_type: str, codes: Collection[str], comment: str = "") -> ColumnDraft:
    pattern = code_syntax.infer_pattern(codes)
    return ColumnDraft(column_type, [f"pattern = {quote_string(pattern)}"], comment)


def _declare_dates(texts: list[str], options: LoadOptions) -> ColumnDraft:
    order = options.date_order or spelling.find_date_order(texts)
    years, sentinels, has_time, has_short_year = [], [], False, False
    early_dates = []
    for text in texts:
        readings = spelling.parse_date(text, options.date_order)
        dates = sorted(readings.get(order) or next(iter(readings.values())))
        has_short_year |= len(dates) > 1
        if (
            not 1 < dates[0].year <= MAX_TIMESTAMP.year
            or dates[-1].timetuple()[:3] in SENTINEL_DATES
        ):
            sentinels.append(text)
        else:
            years.append(dates[0].year)
            if dates[-1] < MIN_TIMESTAMP:
                early_dates.append(text)
            time_text = text[len(spelling.remove_time(text)) :]
            has_time |= bool(re.search("[1-9]", time_text))
    last = datetime.date.today().year
    first, comment = last - 99, "The bounds decide the century of a two-digit year."
    if not has_short_year:
        first = max(1, min(years, default=last) // 10 * 10)
        last, comment = max([*years, last]) // 10 * 10 + 19, ""
    bounds = [
        f"min = {first:04}-01-{2 if (first, 1, 1) in SENTINEL_DATES else 1:02}",
        f"max = {last:04}-12-31",
    ]
    draft = ColumnDraft(
        "timestamp" if has_time else "date", bounds, _describe_sentinels(sentinels) or comment
    )
    return _check_extremes(draft, early_dates)


def _check_extremes(draft: ColumnDraft, texts: list[str]) -> ColumnDraft:
    """Return `draft`, or a choice if its bounds include `texts` that may mark a missing value."""
    if not texts:
        return draft
    reason = f"the extreme value {quote_value(texts[0])} may mark a missing value"
    return _declare_undecided(reason, replace(draft, null_tokens=texts[:MAX_LISTED_WORDS]), draft)


def _declare_numbers(texts: list[str], separator: DecimalSeparator | None) -> ColumnDraft | None:
    """Return None if the numbers exceed MAX_MAGNITUDE."""
    numbers = declarations.read_numbers(texts, separator)
    markers = _find_markers(set(numbers.values()))
    values = set(numbers.values()) - markers
    # The margin is for later exports.
    minimum, maximum = -_round_up(-2 * min(values)), _round_up(max(Decimal(1), 2 * max(values)))
    minimum = max([minimum, *(math.floor(marker) + 1 for marker in markers if marker < 0)])
    maximum = min([maximum, *(math.ceil(marker) - 1 for marker in markers if marker > 0)])
    place_count = max(-int(value.normalize().as_tuple().exponent) for value in values)
    small_scale = 2 - min(value.adjusted() if value else 0 for value in values)
    scale = max(0, min(place_count, max(FLOAT_SCALE, small_scale), MAX_SCALE))
    while scale > FLOAT_SCALE and max(maximum, -minimum) * 10**scale >= MAX_MAGNITUDE:
        scale -= 1
    if max(maximum, -minimum) * 10**scale > MAX_MAGNITUDE:
        return None
    fields = [f"scale = {scale}"] * bool(scale) + [f"min = {minimum}", f"max = {maximum}"]
    sentinels = [text for text, number in numbers.items() if number in markers]
    draft = ColumnDraft("decimal" if scale else "integer", fields, _describe_sentinels(sentinels))
    codes = declarations.find_missing_value_codes(values) if len(values) >= MIN_RANGE_VALUES else []
    return _check_extremes(draft, [text for text, number in numbers.items() if number in codes])


def _describe_sentinels(texts: list[str]) -> str:
    """9999-12-31 is a missing date of death, but an open end of a period. The steward decides."""
    return f"Declare null = {_format_list(texts)}, or widen the bounds." * bool(texts)


def _round_up(number: Decimal) -> int:
    """Return the least integer from `number` on that has one significant digit, or else 0."""
    step: int = 10 ** max(0, number.adjusted())
    return max(0, math.ceil(number / step) * step)


def _find_markers(numbers: set[Decimal]) -> set[Decimal]:
    """Return the numbers such as 999 and -99 that lie far outside the range of all others."""
    candidates = {
        number for number in numbers if re.fullmatch(r"(-9|99)9*(\.9*|\.0*)?", f"{number:f}")
    }
    if len(numbers) < MIN_RANGE_VALUES:
        candidates = {number for number in candidates if abs(number) >= 999}
    if not (others := numbers - candidates):
        return set()
    low, high = min(Decimal(0), 2 * min(others)), max(Decimal(0), 2 * max(others))
    return {number for number in candidates if not low <= number <= high}
