"""Converting one codes column of a batch into its normalised form."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.query.codes import (
    EARLIER_NULL_TOKENS,
    FLOAT_SPELLING,
    LOWER_CASE_ERROR,
    UNDOTTED_PATTERN,
    describe_code_error,
    find_atc_spelling,
    is_null_token,
    list_dotted_spellings,
)
from stickystats.query.limits import MAX_CODE_LENGTH
from stickystats.query.schema import MAX_ROW_CODES, Column, is_valid_code, normalize_code
from stickystats.store.ingest import spelling
from stickystats.store.ingest.arrays import (
    ColumnTypeError,
    check_float_precision,
    convert_float_identifiers,
    convert_to_text,
    encode_dictionary,
    format_decimals,
    is_list_type,
)
from stickystats.store.ingest.columns import (
    ABSENT,
    INVALID,
    NormalizedColumn,
    ParseCache,
    collect_problems,
)
from stickystats.store.ingest.problems import Problem, quote_value
from stickystats.store.ingest.spelling import AmbiguousValue, InvalidValue
from stickystats.store.ingest.values import Conventions
from stickystats.store.options import CodeMarkers, LoadOptions

CODE_SEPARATOR = "|"
TOO_MANY_CODES = "has too many codes"
TOO_MANY_UNIQUE_CODES = "has too many codes that no other row has"
ROW_LIMIT_KINDS = (TOO_MANY_CODES, TOO_MANY_UNIQUE_CODES)
# A code that only one row has enlarges the vocabulary and every block's directory.
UNIQUE_CODE_DIVISOR = 8
CODE_UNIT_BYTES = 32  # A longer code counts as several, since a search reads more cache lines.

_OPTIONAL_PUNCTUATION = ".- "
# ICD-9-CM's external causes that have no subdivisions, and so no point.
_COMPLETE_EXTERNAL_CAUSE = re.compile(r"E(?:030|84[678]|85[167]|867|88[27]|89[245679])")
# A filter cannot tell the ICD-9 procedure 47.0 without its point from the code 470.
_ICD_9_PROCEDURE = re.compile(r"\d\d\.\d\d?")
_INTEGER_WITH_ZEROS = re.compile(r"(?:0|[1-9]\d*)\.0+")
_MARKER_ERROR = "is not a code unless it is an alternative of the column's pattern"


class CodeParser:
    def __init__(self, column: Column, conventions: Conventions) -> None:
        self._column = column
        self._null_tokens = conventions.null_tokens

    def is_null(self, text: str) -> bool:
        return self._null_tokens.is_null(
            text, lambda _: spelling.has_digit(text) and not describe_code_error(self._column, text)
        )

    def parse_code(self, text: str) -> str | None:
        """Return the normalised code, or None for null. Raises InvalidValue or AmbiguousValue."""
        text = text.strip()
        if self.is_null(text):
            return None
        code = normalize_code(self._column, text)
        if not code:
            return None
        # Loaded as a code, NaN would match the prefix N*.
        if is_null_token(self._column, text):
            raise InvalidValue(_MARKER_ERROR)
        if FLOAT_SPELLING.fullmatch(text):
            raise AmbiguousValue(
                "was written as a floating-point number, which loses zeros and digits",
                "; export the column as text",
            )
        if error := describe_code_error(self._column, text):
            # Such a field holds real codes, which `--invalid null` must not drop.
            if error == LOWER_CASE_ERROR:
                raise AmbiguousValue(
                    error,
                    "; export upper case, or declare ignore_case = true or a pattern",
                )
            point = "." if "." in self._column.ignore_characters else ""
            plain_column = Column(self._column.name, "codes", ignore_characters=point)
            if cause := describe_code_error(plain_column, text):
                raise AmbiguousValue(
                    cause,
                    f"; write plain codes separated by {CODE_SEPARATOR!r}, or if it is one code, "
                    "declare a pattern that allows it",
                )
            raise InvalidValue(error)
        if len(code) > MAX_CODE_LENGTH:
            raise InvalidValue(f"is longer than {MAX_CODE_LENGTH} characters")
        return code


class RebindingCodeParser(CodeParser):
    """Accepts every spelling that any version has, for a snapshot id that is already bound."""

    def __init__(self, column: Column, conventions: Conventions, markers: CodeMarkers) -> None:
        super().__init__(column, conventions)
        self._markers = markers

    def parse_code(self, text: str) -> str | None:
        text = text.strip()
        code = normalize_code(self._column, text)
        if self.is_null(text) or not code:
            return None
        if self._is_marker(text):
            raise InvalidValue(_MARKER_ERROR)
        if not is_valid_code(self._column, code):
            raise InvalidValue(f"does not match the pattern {self._column.pattern!r}")
        if len(code) > MAX_CODE_LENGTH and self._markers in ("current", "0.5.0"):
            raise InvalidValue(f"is longer than {MAX_CODE_LENGTH} characters")
        return code

    def _is_marker(self, text: str) -> bool:
        if self._markers == "0.3.0":
            tokens = ("NA", "N/A", "#N/A", "NULL", "null", "\\N")
            return self._column.pattern is None and text in tokens
        if self._markers == "0.5.0":
            return is_null_token(self._column, text, EARLIER_NULL_TOKENS)
        return self._markers == "current" and is_null_token(self._column, text)


class CodesNormalizer:
    """Normalises the batches of one codes column.

    Adds each code that has a point to `dotted_texts`, as the source spells it.
    """

    def __init__(
        self,
        column: Column,
        conventions: Conventions,
        options: LoadOptions,
        cache_size: int,
        dotted_texts: set[str],
    ) -> None:
        self._column = column
        markers = options.rebinding_markers
        self._parser = (
            RebindingCodeParser(column, conventions, markers)
            if markers
            else CodeParser(column, conventions)
        )
        self._dotted_texts = dotted_texts
        self._lowest_result = INVALID if options.invalid == "null" else ABSENT
        self._cache = ParseCache(self._parse_code, cache_size)

    def _parse_code(self, text: str) -> str | None:
        code = self._parser.parse_code(text)
        if code and "." in text:
            self._dotted_texts.add(text.strip())
        return code

    def _convert_numbers(self, array: pa.Array) -> pa.Array:
        """Cast numeric codes to integers. A decimal's scale is no part of a code's spelling."""
        if not pa.types.is_decimal(array.type):
            if not isinstance(self._parser, RebindingCodeParser):
                check_float_precision(array)
            return convert_float_identifiers(array)
        texts = format_decimals(array)
        if not pc.match_substring(texts, ".").true_count:
            return texts
        if isinstance(self._parser, RebindingCodeParser):
            return array
        raise ColumnTypeError(
            "decimal codes must be integers, since 250.1 and 250.10 are one number; export the "
            "column as text"
        )

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        array = split_codes(self._convert_numbers(array))
        texts, indexes = encode_dictionary(self._convert_numbers(array.flatten()))
        # A Parquet dictionary may list unused codes, which must not reach the fingerprint.
        is_used = np.zeros(len(texts), np.bool_)
        is_used[indexes] = True
        codes = [
            self._cache[text] if occurs else ABSENT
            for text, occurs in zip(texts, is_used.tolist(), strict=True)
        ]
        vocabulary = sorted({code for code in codes if isinstance(code, str)})
        code_ids = {code: index for index, code in enumerate(vocabulary)}
        results = [code_ids[code] if isinstance(code, str) else code for code in codes]
        ids = np.array(results, np.int32).take(indexes)
        lengths = pc.list_value_length(array).fill_null(0).to_numpy()
        row_indexes = np.repeat(np.arange(len(array), dtype=np.uint32), lengths)
        invalid_count, problems = 0, []
        if ids.min(initial=0) < 0:
            invalid_count = int(np.count_nonzero(ids == INVALID))
            is_error = ids < self._lowest_result
            problems = collect_problems(
                self._column,
                self._parser.parse_code,
                texts,
                indexes[is_error],
                row_indexes[is_error],
            )
            is_code = ids >= 0
            ids, row_indexes = ids[is_code], row_indexes[is_code]
        lists = _build_sorted_lists(row_indexes, ids, len(array), len(vocabulary))
        empty_count = int(np.count_nonzero(pc.list_value_length(lists).to_numpy() == 0))
        return NormalizedColumn(lists, empty_count, invalid_count, vocabulary, problems)


def split_codes(array: pa.Array) -> pa.Array:
    if is_list_type(array.type):
        return array
    return pc.split_pattern(convert_to_text(convert_float_identifiers(array)), CODE_SEPARATOR)


def find_oversized_rows(columns: dict[str, NormalizedColumn], max_row_codes: int) -> list[Problem]:
    code_counts = {
        name: _count_row_codes(item) for name, item in columns.items() if item.vocabulary
    }
    indexes = np.flatnonzero(sum(code_counts.values()) > max_row_codes).tolist()
    if not indexes:
        return []
    row_counts = Counter({name: int(counts[indexes[0]]) for name, counts in code_counts.items()})
    ((name, count),) = row_counts.most_common(1)
    description = (
        f"the row has {row_counts.total():,} codes, {count:,} of them in this column, and the "
        f"schema's max_row_codes is {max_row_codes:,} (a code counts once per {CODE_UNIT_BYTES} "
        "bytes); export fewer codes, or declare a higher max_row_codes, with which response times "
        "can reveal such a row"
    )
    return [Problem(name, TOO_MANY_CODES, description, len(indexes), index=indexes[0])]


def describe_unique_codes(total_count: int, code_count: int, max_row_codes: int) -> str:
    return (
        f"the row has {total_count:,} codes that no other row has, {code_count:,} of them in "
        f"this column, and the limit is {max_row_codes // UNIQUE_CODE_DIVISOR:,} (max_row_codes / "
        f"{UNIQUE_CODE_DIVISOR}; a code counts once per {CODE_UNIT_BYTES} bytes); export fewer or "
        f"coarser codes, or declare max_row_codes = {total_count * UNIQUE_CODE_DIVISOR} or higher "
        f"in the schema (at most {MAX_ROW_CODES}), with which response times can reveal such a row"
    )


def compute_weights(codes: Iterable[str]) -> list[int]:
    """Return how many times each code counts towards the limits on a row's codes."""
    return [-(-len(code.encode()) // CODE_UNIT_BYTES) for code in codes]


def _count_row_codes(column: NormalizedColumn) -> npt.NDArray[np.integer]:
    offsets: npt.NDArray[np.integer] = column.array.offsets.to_numpy()
    weights = compute_weights(column.vocabulary)
    if max(weights) > 1:
        totals = np.cumsum(np.take(weights, column.array.flatten().to_numpy()))
        offsets = np.append(0, totals).take(offsets)
    return np.diff(offsets)


def find_spelling_variants(codes: Iterable[str]) -> list[tuple[str, str]]:
    """Return pairs such as `E11.9` and `e119`. `25.00` and `250.0` are two codes of ICD-9."""
    spellings = defaultdict(list)
    for code in codes:
        spellings[code.upper()].append(code)
    pairs = [(first, other) for first, *others in spellings.values() for other in others]
    for upper_case, (code, *_) in spellings.items():
        bare_code = upper_case.translate(dict.fromkeys(map(ord, _OPTIONAL_PUNCTUATION)))
        if bare_code != upper_case and bare_code in spellings:
            pairs.append((code, spellings[bare_code][0]))
    return pairs


def get_normalization(pairs: Iterable[tuple[str, str]]) -> tuple[str, bool]:
    """Return the `ignore_characters` and `ignore_case` that make each of `pairs` one code."""
    ignored: set[str] = set()
    ignore_case = False
    for first, second in pairs:
        ignored |= (set(first) ^ set(second)) & set(_OPTIONAL_PUNCTUATION)
        ignore_case |= list(filter(str.isalpha, first)) != list(filter(str.isalpha, second))
    return "".join(sorted(ignored)), ignore_case


def format_normalization(ignored: str, ignore_case: bool) -> list[str]:
    return [f'ignore_characters = "{ignored}"'] * bool(ignored) + [
        "ignore_case = true"
    ] * ignore_case


def find_ambiguous_codes(vocabulary: Collection[str], column: Column) -> list[str]:
    """Return the codes that a valid filter could miss, because of its use of the point."""
    # No ICD code has a single digit, so X1 to X9 show that X100 is a serial number.
    counts = Counter(it[0] for it in vocabulary if len(it) == 2 and it[1].isdigit())
    serial_letters = {it for it, count in counts.items() if it.isalpha() and count >= 9}
    return [
        code
        for code in vocabulary
        if code[:1] not in serial_letters and not _COMPLETE_EXTERNAL_CAUSE.fullmatch(code)
        if list_dotted_spellings(column, code)
        or find_atc_spelling(column, code)
        or (column.pattern is None and _ICD_9_PROCEDURE.fullmatch(code))
    ]


def find_float_problems(dotted_texts: set[str], column: Column) -> list[Problem]:
    """Report a column in which only zeros follow a point. One 401.9 shows that 250.0 is ICD-9."""
    if column.pattern and "." not in column.ignore_characters:
        return []  # The pattern allows the point.
    if not dotted_texts or not all(map(_INTEGER_WITH_ZEROS.fullmatch, dotted_texts)):
        return []
    # A number format writes one scale. A single code such as 250.00 is read as ICD-9.
    fractions = [text.partition(".")[2] for text in dotted_texts]
    if len(set(fractions)) > 1 or fractions == ["00"]:
        return []
    description = (
        f"every code with a point has only zeros after it, such as {quote_value(min(dotted_texts))}"
        ", so the codes may be integers that were written as floating-point numbers; export the "
        f"column as text, or if the zeros are part of the codes, pass --exact-spelling "
        f"{column.name!r}"
    )
    return [Problem(column.name, "may be a floating-point number", description)]


def find_spelling_problems(vocabulary: Collection[str], column: Column) -> list[Problem]:
    """Report codes with several spellings, or with one that analysts cannot know."""
    name, pairs = column.name, find_spelling_variants(vocabulary)
    if not pairs:
        return _find_point_problems(vocabulary, column)
    description = (
        f"the codes {' and '.join(map(quote_value, pairs[0]))} differ only in spelling; declare "
        f"{' and '.join(format_normalization(*get_normalization(pairs)))} in the schema, or export "
        f"one spelling, or if they are two codes, pass --exact-spelling {name!r}"
    )
    codes = Counter({code: 1 for pair in pairs for code in pair})
    description += f"\n    {len(codes):,} spellings"
    return [Problem(name, "differs from another only in spelling", description, 0, codes)]


def _find_point_problems(vocabulary: Collection[str], column: Column) -> list[Problem]:
    if not (codes := find_ambiguous_codes(vocabulary, column)):
        return []
    if atc_code := find_atc_spelling(column, codes[0]):
        description = (
            f"the code {quote_value(codes[0])} looks like ICD, but a query for '{atc_code}*' is "
            "accepted as ATC and would miss it; declare a pattern that requires the point, such as "
            "'[0-9A-Z]{3}([.][0-9A-Z]+)?', or for a new dataset ignore_characters = \".\". If "
            f"the column has both systems, pass --exact-spelling {column.name!r}"
        )
        return [Problem(column.name, "needs a declared spelling", description, 0, Counter(codes))]
    if spellings := list_dotted_spellings(column, codes[0]):
        cause = f"looks like ICD without the point, so a query for {spellings[0]!r}"
        pattern = "|".join(filter(None, [column.pattern, UNDOTTED_PATTERN]))
    else:
        cause = f"looks like an ICD-9 procedure, so a query for '{codes[0][:2]}{codes[0][3]}*'"
        pattern = "[0-9]{2}([.][0-9]+)?"
    description = (
        f"the code {quote_value(codes[0])} {cause} would miss it; export the spelling that the "
        "other sites have. If all have this one, declare the column's spelling in the schema, as "
        f"in pattern = '{pattern}' or for a new dataset ignore_characters = \".\". If the codes "
        f"are not ICD, you can also pass --exact-spelling {column.name!r}"
    )
    if column.pattern:  # It allows the point, and no extension can remove that spelling.
        description = (
            f"the code {quote_value(codes[0])} {cause} would miss it; export the point. Only if "
            f"the codes are not ICD, pass --exact-spelling {column.name!r}, or give them a column "
            f"of their own with pattern = {UNDOTTED_PATTERN!r}"
        )
    return [Problem(column.name, "needs a declared spelling", description, 0, Counter(codes))]


def _build_sorted_lists(
    row_indexes: npt.NDArray[np.uint32], ids: npt.NDArray[np.int32], row_count: int, id_count: int
) -> pa.Array:
    """Group (row, code id) pairs into one ascending list of distinct ids per row."""
    id_bits = id_count.bit_length()
    dtype = np.uint32 if (row_count - 1).bit_length() + id_bits <= 32 else np.uint64
    pairs: npt.NDArray[np.unsignedinteger] = row_indexes.astype(dtype)
    pairs <<= id_bits
    pairs |= ids.view(np.uint32)
    pairs.sort()
    is_repeated = pairs[1:] == pairs[:-1]
    if is_repeated.any():
        pairs = pairs[np.concatenate(([True], ~is_repeated))]
    offsets = np.zeros(row_count + 1, np.int32)
    offsets[1:] = np.cumsum(np.bincount((pairs >> id_bits).astype(np.intp), minlength=row_count))
    values = (pairs & ((1 << id_bits) - 1)).astype(np.uint16 if id_bits <= 16 else np.uint32)
    return pa.ListArray.from_arrays(offsets, values)
