"""Converting one `timestamp` column of a query's input into Arrow timestamps."""

import dataclasses

import numpy as np
import pyarrow as pa

from stickystats.ingest.values.columns import NormalizedColumn, ScalarNormalizer, split_time_array
from stickystats.ingest.values.spelling import TIME_PATTERN, InvalidValue
from stickystats.ingest.values.times import MICROSECONDS_PER_DAY
from stickystats.store.encoding import get_null_ordinal


class TimestampNormalizer(ScalarNormalizer):
    """Reads the local time as it is written. `column` is a date column, which bounds the dates."""

    def normalize_array(self, array: pa.Array) -> NormalizedColumn:
        """The result's array has the type `timestamp[us]`. A date without a time is midnight."""
        dates, times_us = split_time_array(array, self._null_texts)
        result = self._normalize_values(dates)
        ordinals = result.array.to_numpy()
        days = ordinals.astype(np.int64) + self._column.minimum
        is_null = ordinals == get_null_ordinal(self._column) if result.null_count else None
        timestamps = pa.array(days * MICROSECONDS_PER_DAY + times_us, pa.timestamp("us"), is_null)
        return dataclasses.replace(result, array=timestamps)

    def _parse_ordinal(self, text: str) -> int | None:
        ordinal = super()._parse_ordinal(text)
        if ordinal is not None and TIME_PATTERN.search(text):  # `split_times` rejected the time.
            raise InvalidValue("has an invalid time of day")
        return ordinal
