"""The load's own parsers, as functions of a query."""

import math
from collections import Counter
from collections.abc import Callable
from functools import lru_cache
from typing import Any

import duckdb.func
import numpy as np
import pyarrow as pa

from stickystats.store.ingest import values
from stickystats.store.ingest.arrays import encode_dictionary
from stickystats.store.ingest.columns import MAX_CACHED_VALUES, describe_value_error
from stickystats.store.ingest.spelling import InvalidValue, ParseError
from stickystats.store.ingest.values import Conventions
from stickystats.store.options import LoadError, LoadOptions

_TYPED_CONVENTIONS = Conventions().convert_to_typed()
# DuckDB itself converts typed values and the spellings that have only one reading.
_MACROS = r"""
CREATE MACRO parse_integer(x) AS CASE
    WHEN x IS NULL OR try_cast(x::VARCHAR AS BIGINT)::VARCHAR = x::VARCHAR
    THEN try_cast(x::VARCHAR AS BIGINT)
    ELSE _parse_integer(x::VARCHAR, typeof(x) = 'VARCHAR') END;
CREATE MACRO parse_number(x) AS CASE
    WHEN x IS NULL OR try_cast(x::VARCHAR AS BIGINT)::VARCHAR = x::VARCHAR
        OR typeof(x) IN ('FLOAT', 'DOUBLE')
    THEN try_cast(x::VARCHAR AS DOUBLE)
    ELSE _parse_number(x::VARCHAR, typeof(x) = 'VARCHAR') END;
CREATE MACRO parse_boolean(x) AS _parse_boolean(x::VARCHAR);
CREATE MACRO _parse_bounded_date(x, earliest, latest) AS CASE
    WHEN x IS NULL
        OR length(x::VARCHAR) = 10 AND try_cast(x::VARCHAR AS DATE)::VARCHAR = x::VARCHAR
    THEN try_cast(x::VARCHAR AS DATE)
    ELSE _parse_date(x::VARCHAR, coalesce(earliest::DATE, DATE '0001-01-01'),
                     coalesce(latest::DATE, DATE '9999-12-31')) END;
CREATE MACRO parse_date(x) AS _parse_bounded_date(x, NULL, NULL),
    (x, earliest, latest) AS _parse_bounded_date(x, earliest, latest);
"""


class ParseFunctions:
    def __init__(self, options: LoadOptions) -> None:
        self.conventions: dict[str, Conventions] = {}  # By type, for the running statement.
        self.error: LoadError | None = None  # DuckDB replaces it with an error of its own.
        self.invalid_counts: Counter[str] = Counter()
        self._options = options
        self._read_value = lru_cache(MAX_CACHED_VALUES)(lambda read, *arguments: read(*arguments))

    def register_functions(self, connection: duckdb.DuckDBPyConnection) -> None:
        signatures: list[tuple[Any, Any, Any]] = [
            (self._parse_integer, ["VARCHAR", "BOOLEAN"], "BIGINT"),
            (self._parse_number, ["VARCHAR", "BOOLEAN"], "DOUBLE"),
            (self._parse_boolean, ["VARCHAR"], "BOOLEAN"),
            (self._parse_date, ["VARCHAR", "DATE", "DATE"], "DATE"),
        ]
        for function, parameters, result in signatures:
            connection.create_function(
                function.__name__,
                function,
                parameters,
                result,
                type=duckdb.func.ARROW,
                null_handling=duckdb.func.SPECIAL,
            )
        # The identity, as a function and not a macro so that its name appears in a bound plan.
        text_type = duckdb.sqltype("VARCHAR")
        connection.create_function(
            "as_text", lambda texts: texts, [text_type], text_type, type=duckdb.func.ARROW
        )
        connection.execute(_MACROS)

    def _parse_integer(self, texts: pa.ChunkedArray, is_text: pa.ChunkedArray) -> pa.Array:
        conventions = self.conventions["integer"] if is_text[0].as_py() else _TYPED_CONVENTIONS
        results, indexes = self._read_texts("parse_integer", texts, _read_int64, conventions)
        return pa.array(results, pa.int64()).take(indexes)

    def _parse_number(self, texts: pa.ChunkedArray, is_text: pa.ChunkedArray) -> pa.Array:
        conventions = self.conventions["decimal"] if is_text[0].as_py() else _TYPED_CONVENTIONS
        results, indexes = self._read_texts("parse_number", texts, _read_float, conventions)
        return pa.array(results, pa.float64()).take(indexes)

    def _parse_boolean(self, texts: pa.ChunkedArray) -> pa.Array:
        results, indexes = self._read_texts("parse_boolean", texts, values.read_boolean)
        return pa.array(results, pa.bool_()).take(indexes)

    def _parse_date(
        self, texts: pa.ChunkedArray, earliest: pa.ChunkedArray, latest: pa.ChunkedArray
    ) -> pa.Array:
        results, indexes = self._read_texts(
            "parse_date", texts, values.read_date, self.conventions["date"]
        )
        first, last = np.array([(it[0], it[-1]) if it else (math.nan,) * 2 for it in results])[
            indexes
        ].T
        low, high = (bound.cast(pa.int32()).to_numpy() for bound in (earliest, latest))
        is_first_valid, is_last_valid = ((low <= days) & (days <= high) for days in (first, last))
        is_ambiguous = (first < last) & (is_first_valid == is_last_valid)
        if is_ambiguous.any():
            self.error = LoadError(
                f"parse_date: {texts[int(is_ambiguous.argmax())].as_py()!r} has an ambiguous "
                "century; call parse_date(text, earliest, latest) with bounds that admit exactly "
                "one, or write the year with four digits"
            )
            raise self.error
        days = pa.array(np.where(is_first_valid, first, last), from_pandas=True)
        return days.cast(pa.int32()).cast(pa.date32())

    def _read_texts(
        self, function_name: str, array: pa.ChunkedArray, read: Callable[..., Any], *arguments: Any
    ) -> tuple[list[Any], Any]:
        """Return the value of each distinct text, and each row's index into them."""
        texts, indexes = encode_dictionary(array.combine_chunks())
        results: list[Any] = [None] * len(texts)
        for index, text in enumerate(map(str.strip, texts)):
            try:
                if text:
                    results[index] = self._read_value(read, text, *arguments)
            except ParseError as error:
                if isinstance(error, InvalidValue) and text in self._options.null_tokens:
                    continue  # Staging leaves it in a column of the key's name.
                if not isinstance(error, InvalidValue) or self._options.invalid != "null":
                    self.error = LoadError(f"{function_name}: {describe_value_error(text, error)}")
                    raise self.error from None
                invalid_count = int(np.count_nonzero(indexes == index))
                self.invalid_counts[f"{function_name}()"] += invalid_count
        return results, indexes


def _read_int64(text: str, conventions: Conventions) -> int:
    value = values.read_integer(text, conventions)
    if value.bit_length() > 63:
        raise InvalidValue("does not fit a 64-bit integer")
    return value


def _read_float(text: str, conventions: Conventions) -> float:
    return float(values.read_number(text, conventions))
