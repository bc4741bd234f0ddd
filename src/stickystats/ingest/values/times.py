"""Separating a time of day from its date, without parsing each text in Python.

Texts that differ only in their digits have the same layout. The time's pattern is matched once
per layout, and NumPy reads the fields of every text at those offsets.
"""

from collections.abc import Collection

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.values.arrays import encode_dictionary, get_string_buffers
from stickystats.ingest.values.spelling import TIME_PATTERN

MICROSECOND_DIGITS = 6
MICROSECONDS_PER_DAY = 86_400_000_000

_ZERO_DIGITS = bytes.maketrans(b"123456789", b"000000000")
# PostgreSQL and DuckDB store infinity as the largest date, or the largest count of microseconds.
_INFINITE_DAYS = (2**63 - 1) // MICROSECONDS_PER_DAY


def format_dates(array: pa.Array) -> pa.Array:
    """Return typed dates as the text of a CSV export, and any other array unchanged."""
    if array.type != pa.date32():
        return array
    encoded = pc.dictionary_encode(array)
    days = encoded.dictionary.cast(pa.int32()).to_numpy()
    texts = pc.if_else(days >= _INFINITE_DAYS, "infinity", encoded.dictionary.cast(pa.string()))
    texts = pc.if_else(days <= -_INFINITE_DAYS, "-infinity", texts)
    return pa.DictionaryArray.from_arrays(encoded.indices, texts)


def split_times(
    texts: pa.Array, null_tokens: Collection[str]
) -> tuple[pa.Array, npt.NDArray[np.int64]]:
    """Return `texts` without their times of day, and those times in microseconds since midnight.

    A text that has no valid time, or is one of `null_tokens`, is only trimmed. Its time is 0.
    """
    texts = pc.utf8_trim_whitespace(texts.fill_null(""))
    layouts = _Layouts(texts)
    if not any(layouts.matches):
        return texts, np.zeros(len(texts), np.int64)
    hours, minutes, seconds = map(layouts.read_integers, ("hour", "minute", "second"))
    is_am, is_pm = layouts.has_field("am"), layouts.has_field("pm")
    is_split = (hours < np.where(is_am, 13, 24)) & (minutes < 60) & (seconds < 60)
    if null_tokens:
        is_split &= ~pc.is_in(texts, pa.array(null_tokens)).to_numpy(zero_copy_only=False)
    hours = np.where(is_am | is_pm, hours % 12 + 12 * is_pm, hours)
    times_us = ((hours * 60 + minutes) * 60 + seconds) * 10**MICROSECOND_DIGITS
    times_us += layouts.read_microseconds()
    return layouts.remove_times(is_split), times_us * is_split


class _Layouts:
    """The offsets of the groups of TIME_PATTERN in each of `texts`."""

    def __init__(self, texts: pa.Array) -> None:
        lengths, self._data = get_string_buffers(texts)
        self._offsets = np.append(0, np.cumsum(lengths))
        layouts, self._layout_indexes = encode_dictionary(
            _build_strings(self._offsets, self._data.tobytes().translate(_ZERO_DIGITS))
        )
        self.matches = list(map(TIME_PATTERN.search, layouts))

    def has_field(self, field_name: str) -> npt.NDArray[np.bool_]:
        return self._locate_field(field_name)[1] > 0

    def read_integers(self, field_name: str) -> npt.NDArray[np.int64]:
        """Return the first MICROSECOND_DIGITS digits of the field, or 0 where it is absent."""
        starts, lengths = self._locate_field(field_name)
        numbers = np.zeros(len(starts), np.int64)
        for index in range(min(MICROSECOND_DIGITS, lengths.max())):
            digits = self._data.take(starts + index, mode="clip") - ord("0")
            numbers = np.where(index < lengths, 10 * numbers + digits, numbers)
        return numbers

    def read_microseconds(self) -> npt.NDArray[np.int64]:
        digit_counts = np.minimum(self._locate_field("fraction")[1], MICROSECOND_DIGITS)
        factors: npt.NDArray[np.int64] = 10 ** (MICROSECOND_DIGITS - digit_counts)
        return self.read_integers("fraction") * factors

    def remove_times(self, mask: npt.NDArray[np.bool_]) -> pa.Array:
        offsets = np.repeat(self._offsets, 2)[1:]  # Of each text's date, and then of its time.
        offsets[1::2] -= self._locate_field("time")[1] * mask
        return _build_strings(offsets, self._data).take(np.arange(0, len(offsets) - 1, 2))

    def _locate_field(self, field_name: str) -> tuple[npt.NDArray[np.int64], npt.NDArray[np.int64]]:
        """Return the field's byte offset in `_data` and its byte length, per text."""
        spans = np.zeros((2, len(self.matches)), np.int64)
        for index, match in enumerate(self.matches):
            for group_name, text in match.groupdict().items() if match else ():
                if match and text and group_name.rpartition("_")[2] == field_name:
                    prefix = match.string[: match.start(group_name)]
                    spans[:, index] = len(prefix.encode()), len(text.encode())
        starts, lengths = spans.take(self._layout_indexes, axis=1)
        return self._offsets[:-1] + starts, lengths


def _build_strings(offsets: npt.NDArray[np.int64], data: bytes | npt.NDArray[np.uint8]) -> pa.Array:
    buffers = map(pa.py_buffer, (offsets.astype(np.int32), data))
    return pa.StringArray.from_buffers(len(offsets) - 1, *buffers)
