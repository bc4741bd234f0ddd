"""Integer ids. They have the rules of an `integer` column, but span all 64 bits."""

import re
from contextlib import suppress

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.problems import Problem, quote_token, quote_value
from stickystats.ingest.values.arrays import (
    check_float_precision,
    convert_to_text,
    encode_dictionary,
    format_decimals,
    format_exact_integers,
    is_text_type,
)
from stickystats.ingest.values.parsing import MAX_EXACT_FLOAT, Conventions, ValueParser
from stickystats.ingest.values.spelling import AmbiguousValue, ParseError
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.model import Column

Ids = npt.NDArray[np.int64]

NULL_ID = -(2**63)

_PLAIN_ID = r"^-?\d{1,18}$|^[1-8]\d{18}$"


class IdParser:
    def __init__(self, field_name: str, conventions: Conventions) -> None:
        column = Column(field_name, "integer", minimum=NULL_ID + 1, maximum=-NULL_ID - 1)
        self._field_name = field_name
        self._parser = ValueParser(column, conventions)
        numbers = conventions.null_tokens.get_numbers()
        self._token_ids = [int(it) for it in numbers if abs(it) < -NULL_ID]

    def parse_array(self, array: pa.Array) -> tuple[Ids, Problem | None]:
        """Return NULL_ID for null, and the first invalid value. Raises ColumnTypeError."""
        check_float_precision(array)
        ids = cast_plain_ids(array)
        is_uncertain = ids == NULL_ID
        if array.null_count:
            is_uncertain &= np.asarray(array.is_valid())
        elif array.type == pa.string():
            is_uncertain &= np.asarray(pc.not_equal(array, ""))
        if self._token_ids:
            is_uncertain |= np.isin(ids, self._token_ids)
        if not len(rows := np.flatnonzero(is_uncertain)):
            return ids, None
        values = format_decimals(format_exact_integers(array.take(rows)))
        texts, indexes = encode_dictionary(values)
        results = np.full(len(texts), NULL_ID)
        for index in dict.fromkeys(indexes.tolist()):
            try:
                results[index] = self._parse_text(texts[index].strip())
            except ParseError as error:
                row = int(rows[np.argmax(indexes == index)])
                description = self._describe_error(texts[index].strip(), error)
                return ids, Problem(self._field_name, error.kind, description, index=row)
        ids = ids.copy()
        ids[rows] = results.take(indexes)
        return ids, None

    def _parse_text(self, text: str) -> int:
        if (value := self._parser.parse_units(text)) is None:
            return NULL_ID
        if abs(value) >= MAX_EXACT_FLOAT and re.search(r"[.,]0$", text):
            raise AmbiguousValue(
                "is a floating-point number, and may have lost digits",
                "; export the column as text or as integers",
            )
        return value

    def _describe_error(self, text: str, error: ParseError) -> str:
        description = f"{quote_value(text)} {error}"
        if isinstance(error, AmbiguousValue):
            return description
        token = text if text.lower() in COMMON_NULL_TOKENS else f"{self._field_name}={text[:80]}"
        return (
            f"{description}; export the ids as integers, or if it marks a missing value, pass "
            f"--null {quote_token(token)}"
        )


def cast_plain_ids(array: pa.Array) -> Ids:
    """Return NULL_ID for each value that is null or needs the parser."""
    if not is_text_type(array.type):
        with suppress(pa.ArrowException):
            return np.asarray(array.cast(pa.int64()).fill_null(NULL_ID))
    texts = convert_to_text(format_exact_integers(array))
    is_plain = pc.and_(pc.ascii_is_decimal(texts), pc.less(pc.binary_length(texts), 19))
    if is_plain.true_count < pc.not_equal(texts, "").true_count:
        texts = pc.replace_substring_regex(texts, r"^ *(-?\d{1,15})(\.0+)? *$", r"\1")
        is_plain = pc.match_substring_regex(texts, _PLAIN_ID)
    return np.asarray(pc.if_else(is_plain, texts, None).cast(pa.int64()).fill_null(NULL_ID))
